//! Chooses a standby among the ledger's candidates, and backs off from those that failed.

use std::collections::BTreeMap;
use std::time::Duration;

use leasehold_protocol::{LeaseId, LeaseInfo, Time};

use super::{MAX_SETUP_TIMEOUT_PERIODS, SETUP_TIMEOUT_PERIODS};

const MIN_BACKOFF: Duration = Duration::from_secs(1);
const MAX_BACKOFF: Duration = Duration::from_secs(16);
/// A lease that has not failed for this long starts again at `MIN_BACKOFF`.
const FAILURE_RETENTION: Duration = Duration::from_secs(60);

struct Failure {
    time: Time,
    backoff: Duration,
}

#[derive(Default)]
pub(super) struct Candidates {
    failures: BTreeMap<LeaseId, Failure>,
}

impl Candidates {
    /// The streams of several groups fail together, which counts once.
    pub fn record_failure(&mut self, lease: LeaseId, now: Time) {
        self.failures.retain(|_, failure| now < failure.time + FAILURE_RETENTION);
        let backoff = match self.failures.get(&lease) {
            Some(last) if now < last.time + last.backoff => return,
            Some(last) => (last.backoff * 2).min(MAX_BACKOFF),
            None => MIN_BACKOFF,
        };
        self.failures.insert(lease, Failure { time: now, backoff });
    }

    /// Doubles with each recent failure, because the executor may only be distant.
    pub fn get_setup_timeout_periods(&self, lease: LeaseId) -> u32 {
        let backoff = self.failures.get(&lease).map(|failure| failure.backoff);
        let factor = backoff.map_or(1, |it| 2 * it.div_duration_f32(MIN_BACKOFF) as u32);
        MAX_SETUP_TIMEOUT_PERIODS.min(SETUP_TIMEOUT_PERIODS * factor)
    }

    /// A dead executor stays a candidate until its lease expires, so one that has failed is
    /// chosen only if there is no other.
    pub fn choose_candidate<'a>(
        &self,
        candidates: impl Iterator<Item = &'a LeaseInfo>,
        now: Time,
    ) -> Option<&'a LeaseInfo> {
        let get_failure = |candidate: &LeaseInfo| self.failures.get(&candidate.id);
        candidates
            .filter(|it| get_failure(it).is_none_or(|last| now >= last.time + last.backoff))
            .min_by_key(|it| {
                get_failure(it).map(|last| last.time).filter(|&time| now < time + MAX_BACKOFF)
            })
    }
}
