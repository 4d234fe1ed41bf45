//! A relay keeps a lineage's spectators only while it can show that no other relay has more for them.
//!
//! An open channel shows that. Without one, the ledger must keep confirming that there is nothing to
//! follow. A timeout alone would send every spectator around all relays whenever an executor dies.

use std::time::Duration;

use leasehold_client_core::{Core, Reply, Result, Source};
use leasehold_protocol::limits::BLOCK_TIME;
use leasehold_protocol::wire::RequestId;
use leasehold_protocol::{Answer, Height, LeaseId, Query, Time};
use rustc_hash::{FxHashMap, FxHashSet};

use super::Context;
use super::rights::QUERY_OPTIONS;

/// The time for opening a channel, and for a confirmation by the ledger.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_millis(1500);
/// The relay's height may be one block old, and a dead executor's last commit may be in the next.
const IN_FLIGHT_BLOCKS: u64 = 2;

pub(super) struct Freshness {
    /// `None` if nothing can confirm the copy.
    pub source: Option<Source>,
    /// The relay's height when `source` began.
    start_height: Height,
    confirmed_time: Time,
}

impl Freshness {
    pub fn new(context: &Context, source: Option<Source>) -> Self {
        Self { source, start_height: context.rights.height, confirmed_time: context.now }
    }

    /// Returns whether the lineage, which now depends on `source`, may keep its spectators.
    pub fn confirm_source(&mut self, context: &mut Context, source: Option<Source>) -> bool {
        if source != self.source {
            *self = Self::new(context, source);
        }
        let time = match source {
            None => Time::ZERO,
            Some(Source::Channel) => context.now,
            Some(Source::Ledger) => context.rights.answered_poll_time,
            Some(Source::UnreachedLease(lease)) => {
                context.renewals.find_silence_time(lease, self.start_height + IN_FLIGHT_BLOCKS)
            }
        };
        self.confirmed_time = self.confirmed_time.max(time);
        context.now - self.confirmed_time <= CONFIRMATION_TIMEOUT
    }
}

/// The last renewals of the leases that the relay does not reach. One query per block reads them all.
#[derive(Default)]
pub(super) struct Renewals {
    next_leases: FxHashSet<LeaseId>,
    pending_poll: Option<(RequestId, Vec<LeaseId>)>,
    /// When the last poll started, and the last one that was answered.
    poll_time: Time,
    answered_poll_time: Time,
    /// Zero for a lease that has ended.
    heights: FxHashMap<LeaseId, Height>,
}

impl Renewals {
    /// Returns a time at which `lease` had no renewal after `height`, or zero. The next poll includes it.
    fn find_silence_time(&mut self, lease: LeaseId, height: Height) -> Time {
        self.next_leases.insert(lease);
        let is_silent = self.heights.get(&lease).is_some_and(|&renewal| renewal <= height);
        if is_silent { self.answered_poll_time } else { Time::ZERO }
    }

    pub fn start_due_poll(&mut self, now: Time, core: &mut Core) {
        if self.pending_poll.is_none()
            && now >= self.poll_time + BLOCK_TIME
            && !self.next_leases.is_empty()
        {
            let leases = Vec::from_iter(self.next_leases.drain());
            let query = Query::Leases(Some(leases.clone()));
            let request = core.start_query(now, query, None, Default::default(), QUERY_OPTIONS);
            (self.pending_poll, self.poll_time) = (Some((request, leases)), now);
        }
    }

    pub fn is_pending(&self, request: RequestId) -> bool {
        self.pending_poll.as_ref().is_some_and(|(pending, _)| *pending == request)
    }

    pub fn complete_poll(&mut self, reply: Result<Reply>) {
        if let (Some((_, leases)), Ok(Reply::Answer(_, Answer::Leases(live)))) =
            (self.pending_poll.take(), reply)
        {
            self.heights = leases.into_iter().map(|lease| (lease, Height(0))).collect();
            self.heights.extend(live.iter().map(|info| (info.id, info.renewal_height)));
            self.answered_poll_time = self.poll_time;
        }
    }
}
