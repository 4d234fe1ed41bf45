//! What the client knows about one lease: its address, and whether its executor is reachable.

use std::time::Duration;

use leasehold_protocol::limits::BLOCK_TIME;
use leasehold_protocol::{Height, LeaseInfo, Time};

use super::health::STALL_DELAY;
use super::link::IDLE_TIMEOUT;
use crate::{AddressScope, HandleId, SortedMap};

/// Long enough for the stall to be noticed, and for a new connection to fail too.
const UNREACHABLE_DELAY: Duration = Duration::from_secs(3);
/// Covers a distant client's lookup, its handshakes and its open, before the executor first serves it.
const SETUP_ROUND_TRIPS: u32 = 7;
/// Leaves a revoke its TTL within the 15 s.
const MAX_SETUP_TIME: Duration = Duration::from_secs(7);
/// The client must have reached the ledger throughout this much of the silence. Otherwise the
/// client itself was cut off, and its executor connection gets time to recover.
const MIN_LEDGER_CONTACT: Duration = Duration::from_millis(1200);
/// A longer interval between two answers may be an outage of the client's own link. The first one
/// postpones the report by as much. Later ones do not, because a slow link delays every answer.
const MAX_LEDGER_ANSWER_INTERVAL: Duration = Duration::from_secs(2);
/// If blocks take longer, neither the executor's renewals nor a report in a block come in time.
const SLOW_BLOCK_TIME: Duration = BLOCK_TIME.saturating_mul(2);
/// How long placement avoids a lease that was unreachable.
const AVOIDANCE_TIME: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Reachability {
    /// The executor serves this client, or may be dead, in which case its lease expires.
    Undetermined,
    /// The executor renews its lease, but serves none of this client's connections.
    Unreachable,
    /// It serves none of them, and blocks are too slow to show whether it renews its lease.
    Suspected,
    Ended,
}

/// The ledger's answers about a lease since its executor became silent.
struct Silence {
    first_height: Height,
    last_height: Height,
    first_answer_time: Time,
    last_answer_time: Time,
    postponed_until: Option<Time>,
}

impl Silence {
    fn has_slow_blocks(&self) -> bool {
        let block_count = self.last_height.count_since(self.first_height).max(2);
        let duration = self.last_answer_time - self.first_answer_time;
        duration.as_millis() as u64 / SLOW_BLOCK_TIME.as_millis() as u64 >= block_count
    }
}

pub(crate) struct Lease {
    /// The executor's name and address. `None` until the ledger or a primary has supplied them.
    endpoint: Option<(String, String)>,
    renewal_height: Height,
    reachability: Reachability,
    /// The handles that wait for `endpoint`.
    waiting: SortedMap<HandleId, ()>,
    is_querying: bool,
    query_time: Time,
    /// A query has waited long for a block, so the others of this silence wait for none.
    is_polling: bool,
    /// The least height of the next query.
    query_height: Height,
    /// The duration of the fastest query, at most `MAX_SETUP_TIME`.
    round_trip: Duration,
    first_use_time: Time,
    service_time: Time,
    use_time: Time,
    avoided_until: Time,
    silence: Option<Silence>,
}

impl Lease {
    pub(super) fn new(now: Time) -> Self {
        Self {
            endpoint: None,
            renewal_height: Height::ZERO,
            reachability: Reachability::Undetermined,
            waiting: SortedMap::default(),
            is_querying: false,
            query_time: now,
            is_polling: false,
            query_height: Height::ZERO,
            round_trip: MAX_SETUP_TIME,
            first_use_time: now,
            service_time: now,
            use_time: now,
            avoided_until: Time::ZERO,
            silence: None,
        }
    }

    pub fn get_executor(&self) -> Option<&str> {
        self.endpoint.as_ref().map(|(executor, _)| executor.as_str())
    }

    pub(super) fn set_endpoint(&mut self, executor: &str, address: &str) {
        self.endpoint.get_or_insert_with(|| (executor.to_owned(), address.to_owned()));
    }

    pub fn get_reachability(&self) -> Reachability {
        self.reachability
    }

    pub(super) fn is_unreachable(&self) -> bool {
        matches!(self.reachability, Reachability::Unreachable | Reachability::Suspected)
    }

    pub(super) fn get_address(&self) -> Option<&str> {
        let (_, address) =
            self.endpoint.as_ref().filter(|_| self.reachability != Reachability::Ended)?;
        Some(address)
    }

    /// Returns `None` for a linearizable query. A node without a quorum would answer any other at once.
    pub(super) fn get_query_height(&self) -> Option<Height> {
        (!self.is_polling).then_some(self.query_height)
    }

    pub(super) fn is_avoided(&self, now: Time) -> bool {
        now < self.avoided_until && self.reachability != Reachability::Ended
    }

    /// Records that `handle` needs the lease, which existed at `height`. Returns whether to query
    /// the ledger, because the address is unknown or the executor is silent.
    pub(super) fn observe_use(&mut self, now: Time, height: Height, handle: HandleId) -> bool {
        self.use_time = now;
        self.query_height = self.query_height.max(height);
        if self.reachability == Reachability::Ended {
            return false;
        }
        if self.endpoint.is_none() {
            self.waiting.insert(handle, ());
        }
        let (is_silent, age) = (self.is_silent(now), now - self.query_time);
        let is_due = match (self.is_querying, self.is_polling) {
            (false, false) => is_silent || self.endpoint.is_none(),
            (false, true) => age >= BLOCK_TIME,
            (true, false) => is_silent && age >= SLOW_BLOCK_TIME,
            (true, true) => false,
        };
        if is_due {
            self.is_polling |= self.is_querying;
            (self.is_querying, self.query_time) = (true, now);
        }
        is_due
    }

    /// Records one of the lease's connections, and when the executor last served it.
    pub(super) fn observe_link(&mut self, now: Time, service_time: Option<Time>) {
        self.use_time = now;
        self.service_time = self.service_time.max(service_time.unwrap_or_default());
    }

    /// Records the ledger's answer, or a failed query. Returns the handles that waited for it.
    pub(super) fn complete_query(
        &mut self,
        now: Time,
        scope: AddressScope,
        answer: Option<(Height, Option<&LeaseInfo>)>,
    ) -> SortedMap<HandleId, ()> {
        self.is_querying = false;
        let Some((height, info)) = answer else { return SortedMap::default() };
        self.query_height = height + 1;
        // While polling, this may be the answer to an earlier query.
        if !self.is_polling {
            self.round_trip = self.round_trip.min(now - self.query_time);
        }
        match info {
            Some(info) => {
                let address = scope.choose_address(&info.address, &info.public_address);
                self.set_endpoint(&info.executor, address);
                self.renewal_height = info.renewal_height;
            }
            None => self.reachability = Reachability::Ended,
        }
        if self.is_silent(now) {
            let silence = self.silence.get_or_insert(Silence {
                first_height: height,
                last_height: height,
                first_answer_time: now,
                last_answer_time: now,
                postponed_until: None,
            });
            if now - silence.last_answer_time > MAX_LEDGER_ANSWER_INTERVAL {
                silence.postponed_until.get_or_insert(now + MAX_LEDGER_ANSWER_INTERVAL);
            }
            (silence.last_answer_time, silence.last_height) =
                (now, height.max(silence.last_height));
        }
        std::mem::take(&mut self.waiting)
    }

    /// Discounts time for which this process did not run.
    pub(super) fn restart_timers(&mut self) {
        self.silence = None;
    }

    /// Returns false if nothing needs the lease any more.
    pub(super) fn handle_tick(&mut self, now: Time) -> bool {
        let is_silent = self.is_silent(now);
        self.silence.take_if(|_| !is_silent);
        self.is_polling &= is_silent;
        let silence = self.silence.as_ref().filter(|silence| {
            now - self.service_time >= UNREACHABLE_DELAY
                && silence.postponed_until.is_none_or(|time| now >= time)
                && silence.last_answer_time - silence.first_answer_time >= MIN_LEDGER_CONTACT
        });
        let is_connecting = self.service_time == self.first_use_time
            && now - self.first_use_time < MAX_SETUP_TIME.min(self.round_trip * SETUP_ROUND_TRIPS);
        self.reachability = match silence {
            _ if self.reachability == Reachability::Ended => Reachability::Ended,
            Some(silence) if silence.has_slow_blocks() => Reachability::Suspected,
            Some(silence) if self.renewal_height > silence.first_height && !is_connecting => {
                Reachability::Unreachable
            }
            _ => Reachability::Undetermined,
        };
        if self.is_unreachable() {
            self.avoided_until = now + AVOIDANCE_TIME;
        } else if !is_silent {
            self.avoided_until = Time::ZERO;
        }
        self.is_querying || now < (self.use_time + IDLE_TIMEOUT).max(self.avoided_until)
    }

    pub fn is_silent(&self, now: Time) -> bool {
        now - self.service_time >= STALL_DELAY
    }
}
