//! The voters whose handshake names another chain or wire version.
//!
//! Only an operator ends such a mismatch, so the executor logs it once and backs off. It keeps its
//! delegations: if the voters were merely misconfigured, this is an outage, which reverts nothing.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use leasehold_protocol::limits::VOTER_COUNT;
use leasehold_protocol::{Error, NodeIndex};

const FIRST_RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(30);

struct Mismatch {
    error: Error,
    retry_delay: Duration,
    retry_at: Instant,
}

#[derive(Clone, Default)]
pub(super) struct Mismatches(Arc<Mutex<BTreeMap<NodeIndex, Mismatch>>>);

impl Mismatches {
    /// `error` is that of the voter's handshake, or `None` if it matched.
    pub fn record_handshake(&self, node: NodeIndex, error: Option<&Error>) {
        let mut mismatches = self.lock_entries();
        let previous = mismatches.remove(&node);
        let Some(error) = error else { return };
        let retry_delay = match previous.filter(|previous| previous.error == *error) {
            Some(previous) => MAX_RETRY_DELAY.min(2 * previous.retry_delay),
            None => {
                tracing::error!(node, %error, "cannot use a voter; install this executor again");
                FIRST_RETRY_DELAY
            }
        };
        let retry_at = Instant::now() + retry_delay;
        mismatches.insert(node, Mismatch { error: error.clone(), retry_delay, retry_at });
    }

    pub fn is_backing_off(&self, node: NodeIndex) -> bool {
        self.lock_entries().get(&node).is_some_and(|mismatch| Instant::now() < mismatch.retry_at)
    }

    /// Returns an error if the remaining voters are too few for a quorum.
    pub fn find_quorum_error(&self) -> Option<Error> {
        self.lock_entries().values().nth(VOTER_COUNT / 2).map(|mismatch| mismatch.error.clone())
    }

    fn lock_entries(&self) -> MutexGuard<'_, BTreeMap<NodeIndex, Mismatch>> {
        self.0.lock().expect("no holder of the lock panics")
    }
}
