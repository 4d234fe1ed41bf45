//! P6: while a delegation has an attached standby, the failure of one of its two executors rolls
//! nothing back. That includes a failed executor that removes its healthy partner from the group.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use leasehold_protocol::{
    DelegationInfo, DelegationNumber, EndReason, GroupAction, GroupChange, GroupEpoch, GroupId,
    GroupInfo, LeaseEvent, LeaseId, Time,
};

use super::Checker;
use crate::cluster::{ProcessIndex, parse_executor_name};

/// A fault that ended this long before a group change can still have caused it.
const FAULT_EFFECT_DURATION: Duration = Duration::from_secs(6);
/// A link is unblocked up to one step after its fault's `end_time`, and its held messages arrive later.
const PARTITION_EFFECT_DURATION: Duration = Duration::from_millis(500);

/// A shorter silence of a stream removes no partner.
const MIN_STREAM_TIMEOUT: Duration = Duration::from_millis(225);

/// One injected fault, with the executors that it targets.
pub struct ExecutorFault {
    pub executors: Vec<ProcessIndex>,
    pub start_time: Time,
    pub end_time: Time,
    /// The executors that it has made unhealthy so far.
    pub failed_executors: BTreeSet<ProcessIndex>,
    /// The sender and the receiver of each link that it blocks.
    pub blocked_links: Vec<[ProcessIndex; 2]>,
    /// A drain lets a partner remove the executor although that is healthy.
    pub is_drain: bool,
}

/// The last state of a delegation's group in which it had a standby.
struct Protection {
    group: GroupInfo,
    executors: [ProcessIndex; 2],
    /// When the first block without it was sealed.
    end_time: Time,
}

#[derive(Default)]
pub struct FailoverHistory {
    pub faults: Vec<ExecutorFault>,
    /// When each executor first asked to continue a group's epoch without its partner.
    request_times: BTreeMap<(ProcessIndex, GroupId, GroupEpoch), (Time, GroupAction)>,
    protections: BTreeMap<DelegationNumber, Protection>,
    /// The messages between two executors that a delay or a pause has held beyond the timeout of a
    /// stream, each with the delayed executor and its peer.
    stream_delays: Vec<([ProcessIndex; 2], Range<Time>)>,
    /// When a process was last seen to hold each lease.
    pub holding_times: BTreeMap<LeaseId, Time>,
}

impl FailoverHistory {
    pub fn record_request(&mut self, now: Time, executor: ProcessIndex, change: &GroupChange) {
        if matches!(change.action, GroupAction::Promote | GroupAction::Detach) {
            self.request_times
                .entry((executor, change.group, change.epoch))
                .or_insert((now, change.action));
        }
    }

    pub fn record_stream_delay(&mut self, executors: [ProcessIndex; 2], period: Range<Time>) {
        if period.end - period.start >= MIN_STREAM_TIMEOUT {
            self.stream_delays.push((executors, period));
        }
    }

    /// The fault of `executor` that ends at `end_time` has made it unhealthy.
    pub fn record_failure(&mut self, executor: ProcessIndex, end_time: Time) {
        for fault in &mut self.faults {
            if fault.end_time == end_time && fault.executors.contains(&executor) {
                fault.failed_executors.insert(executor);
            }
        }
    }

    /// Losing a transaction by breaking this rule takes several further faults, so it is checked
    /// directly.
    pub fn check_acknowledgement(
        &self,
        now: Time,
        standby: ProcessIndex,
        (group, number): (GroupId, GroupEpoch),
    ) {
        assert!(
            !matches!(self.request_times.get(&(standby, group, number)), Some(&(time, GroupAction::Promote)) if time < now),
            "P6: executor {standby} acknowledges stream {number} of group {group} after its `Promote`"
        );
    }

    /// Whether `standby` requested its promotion in `group` while a fault of `primary` blocked a link
    /// between the two.
    pub(super) fn is_promoted_during_partition(
        &self,
        group: &GroupInfo,
        [primary, standby]: [ProcessIndex; 2],
    ) -> bool {
        let Some(&(request_time, GroupAction::Promote)) =
            self.request_times.get(&(standby, group.id, group.epoch))
        else {
            return false;
        };
        self.faults.iter().any(|fault| {
            (fault.start_time..=fault.end_time + PARTITION_EFFECT_DURATION).contains(&request_time)
                && fault.executors.contains(&primary)
                && (fault.blocked_links.contains(&[primary, standby])
                    || fault.blocked_links.contains(&[standby, primary]))
        })
    }

    /// Whether a fault that began after `standby` requested its promotion in `group` made it unhealthy.
    pub(super) fn has_failed_after_promotion(
        &self,
        group: &GroupInfo,
        standby: ProcessIndex,
    ) -> bool {
        self.request_times.get(&(standby, group.id, group.epoch)).is_some_and(|&(time, _)| {
            (self.faults.iter())
                .any(|fault| fault.start_time > time && fault.failed_executors.contains(&standby))
        })
    }

    /// `info` has just reverted, at its lease's expiry or its revoke's deadline. If its executor removed a healthy partner,
    /// it must have been healthy too, and have failed later. With `has_own_fault`, which no partner can notice, a cut
    /// between the two was its second fault.
    pub(super) fn check_partner_removal(&self, info: &DelegationInfo, has_own_fault: bool) {
        let (number, failed) = (info.assignment.number, parse_executor_name(&info.executor));
        let Some(Protection { group, executors, end_time }) = self.protections.get(&number) else {
            return;
        };
        // Without a request, the standby's lease has expired.
        let request = self.request_times.get(&(failed, group.id, group.epoch));
        let request_time = request.map_or(*end_time, |request| request.0);
        let is_cause = |fault: &ExecutorFault| {
            let is_partner_fault = fault.start_time <= request_time
                && fault.end_time > request_time - FAULT_EFFECT_DURATION
                && executors.iter().any(|&partner| {
                    partner != failed
                        && (has_own_fault || fault.executors.contains(&partner))
                        && (fault.failed_executors.contains(&partner)
                            || (fault.is_drain && fault.executors.contains(&partner))
                            || fault.blocked_links.contains(&[failed, partner])
                            || fault.blocked_links.contains(&[partner, failed]))
                });
            let is_later_failure =
                fault.failed_executors.contains(&failed) && fault.start_time > request_time;
            is_partner_fault || is_later_failure
        };
        // A partner that has restarted has lost its copy, however long ago that was.
        let is_lost = |lease: LeaseId| {
            lease != info.assignment.lease
                && (self.holding_times.get(&lease))
                    .is_some_and(|&time| time + FAULT_EFFECT_DURATION < request_time)
        };
        let is_silenced = self.stream_delays.iter().any(|([delayed, peer], period)| {
            *peer == failed
                && executors.contains(delayed)
                && (period.start..period.end + PARTITION_EFFECT_DURATION).contains(&request_time)
        });
        assert!(
            is_silenced
                || self.faults.iter().any(is_cause)
                || group.standby.into_iter().chain([group.primary]).any(is_lost),
            "P6: delegation {number} reverts after faulty executor {failed} removed its healthy \
             partner from {group:?}"
        );
    }
}

impl Checker {
    /// `infos` are the delegations that were active before the latest block, as of that block.
    pub(super) fn check_failovers(&mut self, seal_time: Time, infos: &[DelegationInfo]) {
        for info in infos {
            let number = info.assignment.number;
            if let (Some(group), Some(standby)) = (info.group, &info.standby) {
                let executors = [&info.executor, standby].map(|name| parse_executor_name(name));
                self.failovers
                    .protections
                    .insert(number, Protection { group, executors, end_time: Time::MAX });
                continue;
            }
            if let Some(protection) = self.failovers.protections.get_mut(&number) {
                protection.end_time = protection.end_time.min(seal_time);
            }
            if info.end.as_ref().is_some_and(|end| end.reason == EndReason::LeaseExpired) {
                self.check_standby_has_expired(number);
                self.failovers.check_partner_removal(info, false);
            }
        }
    }

    fn check_standby_has_expired(&self, number: DelegationNumber) {
        let previous = super::find_delegation(self.get_state_at(self.get_height() - 1), number);
        if let Some(group) = previous.and_then(|info| info.group)
            && let Some(standby) = group.standby
            && !self.has_reconfiguration(group.primary, group.id)
        {
            assert!(
                self.get_state().has_lease_ended(standby),
                "P6: delegation {number} reverts although its standby's lease {standby} is live"
            );
        }
    }

    /// Whether the latest block changed the group while `lease` stayed its primary, which may have
    /// detached its standby.
    fn has_reconfiguration(&self, lease: LeaseId, id: GroupId) -> bool {
        let events = self.get_block(self.get_height()).effects.to_feed_block(lease).events;
        events.iter().any(|event| {
            matches!(event, LeaseEvent::GroupChanged(it) if (it.id, it.primary) == (id, lease))
        })
    }
}
