//! The promises about the ends of delegations: P2's last sentence, P4 and P5.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use leasehold_executor::engine::EngineStatus;
use leasehold_ledger_state::{RevokeAuthor, State};
use leasehold_protocol::limits::LEADER_GRACE_BLOCKS;
use leasehold_protocol::revoke_budget::{RECENT_BLOCK_COUNT, STANDBY_EXTENSION_BLOCKS};
use leasehold_protocol::{
    Answer, Body, Continuation, DelegationInfo, DelegationNumber, Effect, End, EndReason, Expiry,
    Height, LeaseId, Query, Time,
};

use super::Checker;
use super::deadline::{Deadline, LedgerSample, MAX_BLOCK_TIME, MAX_LOCKED_TIME};
use crate::cluster::{ProcessIndex, get_executor_name};
use crate::context::Counters;

/// The registration of a process that has died can still be included for this many blocks.
const REGISTER_VALIDITY_BLOCKS: u64 = 10;
/// Indexed by the whole seconds that a silence had left. A sweep shows a shrinking margin in these
/// long before a run fails.
const MARGIN_COUNTERS: [&str; 4] =
    ["p4_margin.0_to_1_s", "p4_margin.1_to_2_s", "p4_margin.2_to_3_s", "p4_margin.3_to_4_s"];

/// `transactions` are those of the block after `parent`.
pub(super) fn count_timed_expiries(
    parent: &State,
    transactions: &[(Body, Effect)],
    counters: &mut Counters,
) {
    for (body, _) in transactions {
        if let Body::Expire(Expiry::TimedRevokes { .. }) = body {
            *counters.entry("delegation.revoke_expired_by_time").or_default() += 1;
        }
        if let Body::Expire(Expiry::Lease(lease)) = body
            && parent
                .find_lease(*lease)
                .is_some_and(|it| parent.get_height() + 1 < it.info.expiry_height)
        {
            *counters.entry("lease.expired_by_time").or_default() += 1;
        }
    }
}

fn has_two_slow_gaps(times: impl Iterator<Item = Time> + Clone) -> bool {
    const MIN_SLOW_GAP: Duration = Duration::from_millis(750);
    let gaps = times.clone().zip(times.skip(1));
    gaps.filter(|&(time, next)| next >= time + MIN_SLOW_GAP).count() >= 2
}

struct Silence {
    deadline: Deadline,
    /// The least time that was left until the limit.
    min_margin: Duration,
    /// Counts every election, because an expiry, unlike a reservation, does not count blocks.
    live_time: Duration,
}

#[derive(Default)]
pub struct LeaseHistory {
    delegation_count: u64,
    active_delegations: BTreeSet<DelegationNumber>,
    reserved_delegations: BTreeSet<DelegationNumber>,
    end_times: BTreeMap<DelegationNumber, Time>,
    publication_times: BTreeMap<Height, Time>,
    /// The time at which each executor's feed first showed a height.
    feed_times: BTreeMap<(ProcessIndex, Height), Time>,
    /// The leases that an executor learned of.
    held_leases: BTreeSet<LeaseId>,
    /// The last height at which each executor had a fault, by name.
    fault_heights: BTreeMap<String, Height>,
    silences: BTreeMap<LeaseId, Silence>,
    /// The available time since the publication of each pending revoke.
    revoke_ages: BTreeMap<(DelegationNumber, Height), Duration>,
    /// For each lease, the greatest height of a revoke that has reverted a delegation.
    enforced_revoke_heights: BTreeMap<LeaseId, Height>,
}

impl Checker {
    pub fn find_delegation(&self, number: DelegationNumber) -> Option<DelegationInfo> {
        super::find_delegation(self.get_state(), number)
    }

    pub(super) fn check_delegations(&mut self, now: Time, counters: &mut Counters) {
        self.leases.publication_times.insert(self.get_height(), now);
        loop {
            let number = DelegationNumber(self.leases.delegation_count + 1);
            if self.recoveries.find_reverted(number).is_some() {
                self.leases.delegation_count += 1;
                continue;
            }
            let Some(new) = self.find_delegation(number) else { break };
            self.leases.delegation_count += 1;
            self.leases.active_delegations.insert(new.assignment.number);
            if new.assignment.origin != new.assignment.number {
                *counters.entry("delegation.successor").or_default() += 1;
            }
        }
        let mut reserved = std::mem::take(&mut self.leases.reserved_delegations);
        let active = self.leases.active_delegations.iter().copied();
        for number in active.filter(|it| !self.get_state().is_active(*it)).collect::<Vec<_>>() {
            self.leases.active_delegations.remove(&number);
            self.leases.end_times.insert(number, now);
            let delegation = self.find_delegation(number).expect("an ended delegation is retained");
            *counters.entry(self.check_end(&delegation)).or_default() += 1;
            reserved.extend(delegation.end.is_some_and(|end| end.is_reverted).then_some(number));
        }
        reserved.retain(|&number| self.check_reservation(number, counters));
        self.leases.reserved_delegations = reserved;
    }

    /// Returns the name of the counter for this kind of end.
    fn check_end(&mut self, delegation: &DelegationInfo) -> &'static str {
        let end = delegation.end.as_ref().expect("an inactive delegation has an end");
        let (number, lease) = (delegation.assignment.number, delegation.assignment.lease);
        let ttl_blocks = self.get_state().get_parameters().lease_ttl_blocks;
        let max_delay_blocks = ttl_blocks + LEADER_GRACE_BLOCKS + 1;
        if let Some(revoke_height) = delegation.revoke_height {
            // Only a revoke that began as a final one is extended, and no leader's grace adds to that.
            let first_revoke = self.get_state_at(revoke_height).find_revoke(number);
            let is_final = first_revoke.is_some_and(|it| it.author == RevokeAuthor::Principal);
            let max_delay_blocks = match delegation.terms.has_standby && is_final {
                true => max_delay_blocks.max(ttl_blocks + STANDBY_EXTENSION_BLOCKS + 1),
                false => max_delay_blocks,
            };
            assert!(
                end.height <= revoke_height + max_delay_blocks,
                "P4: delegation {number} outlives its revoke at height {revoke_height}"
            );
            if end.reason == EndReason::Revoked
                && end.is_reverted
                && !self.revoke_requests.is_reverted_on_request(number)
            {
                let revoke = self.get_state_at(end.height - 1).find_revoke(number);
                // A revoke that closes the recovery in the same block replaces the row's height.
                let revoke_height = revoke.map_or(revoke_height, |revoke| revoke.height);
                // The leader counts from the revoke's arrival, which followed the previous seal.
                let times = &self.leases.publication_times;
                let start_time = times.get(&revoke_height.saturating_sub(2)).unwrap_or(&Time::ZERO);
                let ttl = self.get_state().get_parameters().get_lease_ttl();
                assert!(
                    end.height >= revoke_height + ttl_blocks
                        || times[&end.height] - *start_time >= ttl,
                    "P5: delegation {number} reverts before the deadline of its revoke"
                );
                let height = self.leases.enforced_revoke_heights.entry(lease).or_default();
                *height = revoke_height.max(*height);
            }
        } else if end.is_reverted {
            let is_held = self.leases.held_leases.contains(&lease);
            let delay_blocks = max_delay_blocks + REGISTER_VALIDITY_BLOCKS * u64::from(!is_held);
            let fault_height = self.leases.fault_heights.get(&delegation.executor);
            assert!(
                fault_height.is_some_and(|&height| end.height <= height + delay_blocks),
                "P5: delegation {number} of healthy {} reverts at height {} (last fault at \
                 {fault_height:?}, lease {lease}, held: {is_held})",
                delegation.executor,
                end.height,
            );
        }
        match (end.reason, end.is_reverted, &end.continuation) {
            (EndReason::Finished, ..) => "delegation.finished",
            (EndReason::TimedOut, ..) => "delegation.timed_out",
            (EndReason::Moved, _, Continuation::Successor(_)) => "delegation.moved",
            (EndReason::Moved, ..) => "delegation.moved_without_successor",
            (EndReason::Revoked, false, _) => "delegation.revoked_and_returned",
            (EndReason::Revoked, true, _) => "delegation.revoked_and_reverted",
            (EndReason::LeaseExpired, ..) => "delegation.lease_expired",
            (EndReason::ProgramFailed, ..) => "delegation.program_failed",
        }
    }

    /// `successor` may report as applied only what was sent before delegation `number` reverted.
    pub(super) fn record_recovered_successor(
        &mut self,
        number: DelegationNumber,
        successor: DelegationNumber,
    ) {
        self.leases.end_times.insert(successor, self.leases.end_times[&number]);
    }

    /// Whether two blocks after `height` were slow.
    pub(super) fn has_slow_blocks_since(&self, height: Height) -> bool {
        has_two_slow_gaps(self.leases.publication_times.range(height..).map(|(_, &time)| time))
    }

    /// Whether `executor` has waited long for two of the blocks that it had just received at
    /// `height`, or later ones until `now`. That includes the block that it waits for then.
    pub(super) fn has_slow_feed(&self, executor: ProcessIndex, height: Height, now: Time) -> bool {
        let times = &self.leases.feed_times;
        let earlier = times.range((executor, Height::ZERO)..(executor, height));
        let start =
            earlier.rev().take(RECENT_BLOCK_COUNT).last().map_or((executor, height), |it| *it.0);
        let recent = times.range(start..(executor + 1, Height::ZERO));
        has_two_slow_gaps(recent.map(|(_, &time)| time).filter(|&time| time <= now).chain([now]))
    }

    pub fn record_feed_time(&mut self, executor: ProcessIndex, status: &EngineStatus, now: Time) {
        let (times, key) = (&mut self.leases.feed_times, (executor, status.height));
        if times.contains_key(&key) {
            return;
        }
        if let Some((_, &previous_time)) = times.range((executor, Height::ZERO)..key).next_back()
            && let Some(lease) = status.lease
        {
            self.presence.record_feed_gap(lease, previous_time..now);
        }
        times.insert(key, now);
    }

    pub fn record_lease_holder(&mut self, lease: Option<LeaseId>) {
        self.leases.held_leases.extend(lease);
    }

    pub fn record_executor_fault(&mut self, executor: ProcessIndex) {
        self.leases.fault_heights.insert(get_executor_name(executor), self.get_height());
    }

    /// Called when an executor has applied a transaction under `lease`.
    pub fn check_lease_is_live(&self, lease: Option<LeaseId>) {
        let has_ended = lease.is_some_and(|lease| self.get_state().has_lease_ended(lease));
        assert!(!has_ended, "P2: an executor applies a transaction after {lease:?} ended");
    }

    /// Called for each executor when a block is first published, and after each of its inputs.
    pub fn check_self_fence(&self, status: &EngineStatus) {
        let EngineStatus { lease, lease_margin, .. } = *status;
        let has_ended = lease.is_some_and(|lease| self.get_state().has_lease_ended(lease));
        assert!(
            !has_ended || lease_margin.is_zero(),
            "P2: {lease:?} ends {lease_margin:?} before its executor's self-fence"
        );
        let revoke_height = lease.and_then(|lease| self.leases.enforced_revoke_heights.get(&lease));
        assert!(
            revoke_height.is_none_or(|&height| height <= status.height) || lease_margin.is_zero(),
            "P2: a revoke reverts {lease_margin:?} before the self-fence of {lease:?}, whose executor has not seen it"
        );
    }

    /// Called when a client is told that a transaction was applied.
    pub fn check_applied(&mut self, delegation: DelegationNumber, send_time: Time) {
        assert!(
            self.leases.end_times.get(&delegation).is_none_or(|end_time| send_time <= *end_time),
            "P2: a transaction is applied that was sent after delegation {delegation} ended"
        );
    }

    /// Advances the P4 deadline of each live lease that no responsive executor holds, and of each
    /// ended one whose records are still reserved.
    pub fn check_silent_leases(
        &mut self,
        sample: LedgerSample,
        responsive: &[LeaseId],
        counters: &mut Counters,
    ) {
        let leases = self.get_state().iterate_leases().map(|lease| lease.info.id);
        let reserved = self.leases.reserved_delegations.iter();
        let reserved = reserved.filter_map(|&it| Some(self.find_delegation(it)?.assignment.lease));
        let silent: BTreeSet<_> =
            leases.filter(|lease| !responsive.contains(lease)).chain(reserved).collect();
        for (_, silence) in self.leases.silences.extract_if(.., |lease, _| !silent.contains(lease))
        {
            if let Some(name) = MARGIN_COUNTERS.get(silence.min_margin.as_secs() as usize) {
                *counters.entry(name).or_default() += 1;
            }
        }
        for lease in silent {
            let new = Silence {
                deadline: Deadline::new(sample),
                min_margin: Duration::MAX,
                live_time: Duration::ZERO,
            };
            let is_live = !self.get_state().has_lease_ended(lease);
            let Silence { deadline, min_margin, live_time } =
                self.leases.silences.entry(lease).or_insert(new);
            if is_live && sample.block_age <= MAX_BLOCK_TIME {
                *live_time += sample.available_time;
            }
            assert!(
                *live_time <= MAX_LOCKED_TIME,
                "P4: lease {lease} is live {live_time:?} after its executor stopped"
            );
            let Some(margin) = deadline.advance_time(sample) else {
                let elapsed = deadline.elapsed;
                panic!("P4: lease {lease} locks records {elapsed:?} after its executor stopped");
            };
            *min_margin = margin.min(*min_margin);
        }
    }

    /// Advances the P4 deadline of each pending revoke. Every election counts.
    pub fn check_revoked_delegations(&mut self, sample: LedgerSample) {
        let (previous, state) = (std::mem::take(&mut self.leases.revoke_ages), self.get_state());
        let counted_time = sample.available_time * u32::from(sample.block_age <= MAX_BLOCK_TIME);
        let revokes = (self.leases.active_delegations.iter())
            .filter_map(|&number| Some((number, state.find_revoke(number)?.height)));
        let ages = revokes.map(|revoke @ (number, _)| {
            let age = previous.get(&revoke).map_or(Duration::ZERO, |&age| age + counted_time);
            assert!(
                age <= MAX_LOCKED_TIME,
                "P4: delegation {number} outlives its revoke by {age:?}"
            );
            (revoke, age)
        });
        self.leases.revoke_ages = ages.collect();
    }

    /// A name whose last delegation is terminal is in the outcome feed once, and no other is.
    pub fn check_outcome_feed(&self) {
        let numbers = (1..=self.leases.delegation_count).map(DelegationNumber);
        let get_outcome = |number| match self.find_delegation(number)? {
            DelegationInfo {
                name,
                end: Some(End { continuation: Continuation::Terminal(outcome), .. }),
                ..
            } => Some((name, outcome)),
            _ => None,
        };
        let mut expected: Vec<_> = numbers.filter_map(get_outcome).collect();
        let query = Query::Outcomes { owner: None, after_cursor: None, limit: 1000 };
        let Ok(Answer::Outcomes { entries, .. }) = self.get_state().answer_query(&query) else {
            panic!("the query for the outcomes has no answer");
        };
        let mut actual: Vec<_> = entries.into_iter().map(|it| (it.name, it.outcome)).collect();
        for outcomes in [&mut expected, &mut actual] {
            outcomes.sort_by(|first, second| first.0.cmp(&second.0));
        }
        assert_eq!(actual, expected, "outcomes: the feed differs from the delegations");
        assert!(actual.windows(2).all(|pair| pair[0].0 != pair[1].0), "outcomes: a name has two");
    }

    pub fn list_active_delegations(&self) -> &BTreeSet<DelegationNumber> {
        &self.leases.active_delegations
    }
}
