//! Spectators and watchers. Each tick or block reaches thousands of them at once, so they have
//! threads of their own, on which that burst delays no request.

mod spectators;
mod watchers;

use leasehold_checker::{HeldCopy, Nanos, ViolationKind, compute_digest};
use leasehold_client::{Event, State};

pub use spectators::{Broadcast, divide_spectators, run_spectators};
pub use watchers::{WatchBoard, WatchedMatch, run_watchers};

use crate::clock::to_seconds;
use crate::plan::Timeline;
use crate::report::{Download, Partial, Receiver};

/// Applies a subscriber's event to its copy, as an application does. Returns the changed copy.
pub fn update_copy(
    copy: &mut Option<Box<State>>,
    event: &Event,
    statistics: &mut Partial,
) -> Option<HeldCopy> {
    match event {
        Event::Opened(state) => *copy = Some(Box::new(State::clone(state))),
        Event::RolledBack { rollback, .. } => *copy = Some(Box::new(rollback.state.clone())),
        Event::Update(update) => {
            let state = copy.as_mut()?;
            let result = match state.includes_update(update) {
                true => Err(format!("it repeats sequence {}", update.sequence)),
                false => state.apply_update(update).map_err(|error| error.to_string()),
            };
            if let Err(problem) = result {
                let message = format!("an update of delegation {}: {problem}", state.delegation);
                statistics.violations.add(ViolationKind::WrongCopy, message);
                *copy = None;
            }
        }
        _ => return None,
    }
    let state = copy.as_ref()?;
    // The checker models only the original keys.
    let values = state.values.iter().take(state.key_table.get_original_keys().len());
    let (delegation, sequence) = (state.delegation.0, state.sequence.0);
    Some(HeldCopy { delegation, sequence, digest: compute_digest(values), player: None })
}

/// Turns the samples of a byte counter into the download of the measured window.
pub struct DownloadMeter {
    receiver: Receiver,
    sampled_at: Nanos,
    byte_count: u64,
}

impl DownloadMeter {
    pub fn new(receiver: Receiver) -> Self {
        Self { receiver, sampled_at: 0, byte_count: 0 }
    }

    pub fn record_sample(
        &mut self,
        timeline: &Timeline,
        now: Nanos,
        (byte_count, receiver_count): (u64, usize),
        statistics: &mut Partial,
    ) {
        if timeline.window.contains(&self.sampled_at) {
            let download = Download {
                byte_count: byte_count - self.byte_count,
                receiver_s: receiver_count as f64 * to_seconds(now - self.sampled_at),
            };
            statistics.add_download(self.receiver, download);
        }
        (self.sampled_at, self.byte_count) = (now, byte_count);
    }
}
