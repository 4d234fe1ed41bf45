//! What spectators got, and what the owners of their matches expected. The two may come from
//! different processes, so they are compared only in the merged report.

use std::collections::BTreeMap;

use leasehold_checker::{Nanos, ViolationKind};
use serde::{Deserialize, Serialize};

use super::faults::Exclusions;
use super::{Metric, Partial};
use crate::clock::{SECOND, to_nanos};
use crate::plan::Timeline;
use crate::scenario::Scenario;

/// Arrival times are rounded up to this.
const ARRIVAL_RESOLUTION: Nanos = SECOND / 1000;
const SILENCE_RESOLUTION: Nanos = SECOND / 10;
/// Between the machines of a distributed run.
const MAX_CLOCK_OFFSET: Nanos = SECOND;

/// By delegation and sequence.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Broadcasts(BTreeMap<u64, BTreeMap<u64, BroadcastState>>);

/// A time, and the start of the silence that the spectator had just before.
type Arrival = (Nanos, Option<Nanos>);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct BroadcastState {
    /// `None` if the state was rolled back, or the model could not compute it.
    pub expected_digest: Option<u64>,
    /// Of the tick that produced it.
    pub scheduled_at: Option<Nanos>,
    /// When the first spectator had it.
    first_copy_at: Option<Nanos>,
    /// Each entry of these two has its number of spectators.
    digests: Vec<(u64, u64)>,
    arrivals: Vec<(Arrival, u64)>,
    /// The spectators that had got no later state by the end of the drain.
    last_copy_count: u64,
}

fn increment_count<T: PartialEq>(counts: &mut Vec<(T, u64)>, key: T) {
    match counts.iter_mut().rfind(|(other, _)| *other == key) {
        Some((_, count)) => *count += 1,
        None => counts.push((key, 1)),
    }
}

impl BroadcastState {
    pub fn add_copy(&mut self, digest: u64, at: Nanos) {
        self.first_copy_at.get_or_insert(at);
        increment_count(&mut self.digests, digest);
    }

    pub fn add_arrival(&mut self, at: Nanos, silent_since: Option<Nanos>) {
        let silent_since = silent_since.map(|time| time.next_multiple_of(SILENCE_RESOLUTION));
        increment_count(
            &mut self.arrivals,
            (at.next_multiple_of(ARRIVAL_RESOLUTION), silent_since),
        );
    }
}

impl Broadcasts {
    pub fn get_state_mut(&mut self, delegation: u64, sequence: u64) -> &mut BroadcastState {
        self.0.entry(delegation).or_default().entry(sequence).or_default()
    }

    pub fn add_last_copy(&mut self, delegation: u64, sequence: u64) {
        self.get_state_mut(delegation, sequence).last_copy_count += 1;
    }

    pub fn merge(&mut self, other: Self) {
        for (delegation, states) in other.0 {
            for (sequence, other_state) in states {
                let state = self.get_state_mut(delegation, sequence);
                state.expected_digest = state.expected_digest.or(other_state.expected_digest);
                state.scheduled_at = state.scheduled_at.or(other_state.scheduled_at);
                state.first_copy_at =
                    state.first_copy_at.into_iter().chain(other_state.first_copy_at).min();
                state.digests.extend(other_state.digests);
                state.arrivals.extend(other_state.arrivals);
                state.last_copy_count += other_state.last_copy_count;
            }
        }
    }

    /// Adds the wrong and the early copies and the delivery times to `partial`.
    pub(super) fn evaluate(
        self,
        scenario: &Scenario,
        timeline: &Timeline,
        exclusions: &Exclusions,
        partial: &mut Partial,
    ) {
        let delay = to_nanos(scenario.spectators.delay_s);
        let tolerance = MAX_CLOCK_OFFSET * u64::from(scenario.cluster.machine_count > 1);
        // A relay's fault silences a spectator at once, and an executor's after the delay.
        let is_explained = |time: Nanos| {
            exclusions.explains_silence(time)
                || exclusions.explains_silence(time.saturating_sub(delay))
        };
        for (delegation, states) in self.0 {
            let mut stalled_count = 0;
            for (sequence, state) in states {
                for (digest, count) in state.digests {
                    let is_checked = state.expected_digest.is_some();
                    partial.add_count(
                        if is_checked { "checked_copies" } else { "unchecked_copies" },
                        count,
                    );
                    if is_checked && state.expected_digest != Some(digest) {
                        let message = format!(
                            "the copies of {count} spectators differ from the model at sequence \
                             {sequence} of delegation {delegation}"
                        );
                        partial.violations.add(ViolationKind::WrongCopy, message);
                    }
                }
                if let (Some(scheduled_at), Some(at)) = (state.scheduled_at, state.first_copy_at)
                    && at.saturating_sub(scheduled_at) + tolerance < delay
                {
                    let age = at.saturating_sub(scheduled_at);
                    let message = format!(
                        "a spectator had sequence {sequence} of delegation {delegation} after {age} ns"
                    );
                    partial.violations.add(ViolationKind::EarlyCopy, message);
                }
                let missing = ((Nanos::MAX, None), stalled_count);
                stalled_count += state.last_copy_count;
                let is_measured = |time: &Nanos| timeline.window.contains(time);
                let Some(scheduled_at) = state.scheduled_at.filter(is_measured) else { continue };
                for ((at, silent_since), count) in state.arrivals.into_iter().chain([missing]) {
                    if silent_since.is_some_and(is_explained) {
                        partial.add_count("excluded_spectator_deliveries", count);
                    } else if count > 0 {
                        let latency = if at == Nanos::MAX {
                            at
                        } else {
                            at.saturating_sub(scheduled_at + delay)
                        };
                        let samples = &mut partial.get_bucket_mut(timeline.get_bucket(at)).samples;
                        samples
                            .0
                            .entry(Metric::SpectatorDelivery)
                            .or_default()
                            .record_many(latency, count);
                    }
                }
            }
        }
    }
}
