//! What a voter keeps across a restart, so that a restart of all voters loses no more than a pause.
//!
//! Every value in a record stays true, and merges by its maximum. So an old or missing record only
//! delays an expiry.

use std::time::Duration;

use bytes::Bytes;
use leasehold_ledger_state::State;
use leasehold_protocol::wire::{decode_value, encode_value};
use leasehold_protocol::{Height, LeaseId, Time};
use serde::{Deserialize, Serialize};

use super::{ConnectedClock, LivenessMonitor, Publication};

pub const LIVENESS_RECORD_VERSION: u8 = 1;
/// A healthy executor's contact is more recent, so a voter writes no record in the steady state.
const MIN_RECORDED_SILENCE: Duration = Duration::from_secs(2);
/// A healthy executor returns a revoked delegation in fewer blocks.
const MIN_RECORDED_REVOKE_BLOCKS: u64 = 3;
/// Another outage is likely after a start, and must not lose a shorter silence each time.
const RECORDED_TIME_AFTER_START: Duration = Duration::from_secs(10);

/// The times are in milliseconds.
#[derive(Serialize, Deserialize)]
struct Record {
    clock: u64,
    settled_at: u64,
    elapsed_height: Height,
    /// Each height, what remains of its TTL on the monotonic clock, and its end on the connected one.
    publications: Vec<(Height, u64, u64)>,
    contact_ages: Vec<(LeaseId, u64)>,
}

#[derive(Default)]
pub(super) struct Recorder {
    /// The first tick after the recovery.
    start_time: Option<Time>,
    /// The clock in the last record, unless that was a final one.
    recorded_clock: Option<Duration>,
}

fn round_up_to_ms(duration: Duration) -> u64 {
    duration.as_nanos().div_ceil(1_000_000) as u64
}

impl LivenessMonitor {
    /// Precedes the first tick. `record` is the last `LivenessOutput::record` of this chain.
    pub fn restore_record(&mut self, now: Time, record: &[u8]) {
        let Ok(record) = decode_value::<Record>(record) else { return };
        let [clock, settled_at] = [record.clock, record.settled_at].map(Duration::from_millis);
        self.clock = ConnectedClock::restore(clock, settled_at);
        self.elapsed_height = record.elapsed_height;
        for (height, remaining_ms, end_ms) in record.publications {
            let [remaining, end_clock] = [remaining_ms, end_ms].map(Duration::from_millis);
            self.publications.push_back(Publication {
                height,
                end_time: now + remaining,
                end_clock,
            });
        }
        for (lease, age_ms) in record.contact_ages {
            self.contacts.insert(lease, clock.saturating_sub(Duration::from_millis(age_ms)));
        }
    }

    pub(super) fn take_due_record(&mut self, now: Time, state: &State) -> Option<Bytes> {
        let clock = self.clock.get_reading();
        let is_new = now < *self.recorder.start_time.get_or_insert(now) + RECORDED_TIME_AFTER_START;
        let is_needed = (self.contacts.values())
            .any(|&contact| is_new || clock - contact >= MIN_RECORDED_SILENCE)
            || (state.find_first_revoke_height())
                .is_some_and(|height| height + MIN_RECORDED_REVOKE_BLOCKS <= state.get_height());
        let recorded_clock = is_needed.then_some(clock);
        if std::mem::replace(&mut self.recorder.recorded_clock, recorded_clock) == recorded_clock {
            return None;
        }
        let publications = self.iterate_publications().map(|publication| {
            let Publication { height, end_time, end_clock } = *publication;
            (height, round_up_to_ms(end_time - now), round_up_to_ms(end_clock))
        });
        // A final record can be days old when it is read, so it has no silence.
        let contact_ages = self.contacts.iter().map(|(&lease, &contact)| {
            (lease, if is_needed { (clock - contact).as_millis() as u64 } else { 0 })
        });
        let record = Record {
            clock: clock.as_millis() as u64,
            settled_at: self.clock.get_settled_at().as_millis() as u64,
            elapsed_height: self.elapsed_height,
            publications: publications.collect(),
            contact_ages: contact_ages.collect(),
        };
        Some(encode_value(&record).into())
    }
}

#[test]
fn liveness_record_format_is_pinned() {
    leasehold_formats::Format::new("liveness-record", LIVENESS_RECORD_VERSION)
        .add_type::<Record>("record")
        .assert_pinned();
}
