//! A thread that moves the change sets of each restart point into the record store, and compacts that.

use std::time::Instant;
use std::{io, thread};

use anyhow::Context;
use crossbeam_channel::Sender;
use leasehold_ledger_state::State;

#[derive(Clone)]
pub(crate) struct Merger(Sender<State>);

impl Merger {
    pub fn start(report_failure: impl FnOnce(anyhow::Error) + Send + 'static) -> io::Result<Self> {
        let (sender, states) = crossbeam_channel::unbounded::<State>();
        thread::Builder::new().name("merger".to_owned()).spawn(move || {
            leasehold_os::mark_background();
            let result = states.iter().try_for_each(|state| {
                let (state, start_time) =
                    (states.try_iter().last().unwrap_or(state), Instant::now());
                state.merge_changes().map(|()| {
                    let (height, duration) = (state.get_height(), start_time.elapsed());
                    tracing::info!(%height, ?duration, "merged the changes into the record store");
                })
            });
            result.context("cannot write to the record store").unwrap_or_else(report_failure);
        })?;
        Ok(Self(sender))
    }

    /// `state` is that of the durable restart point, so the store is never ahead of that.
    pub fn request_merge(&self, state: State) {
        drop(self.0.send(state));
    }
}
