//! Moves or revokes the delegations that a client has reported as unreachable, and that no other writer
//! reaches either. [`leasehold_protocol::UnreachableReport`] starts that exchange.

use std::collections::BTreeMap;
use std::time::Duration;

use leasehold_protocol::limits::BLOCK_TIME;
use leasehold_protocol::revoke_budget::BlockTimes;
use leasehold_protocol::{
    DelegationNumber, Height, PrincipalId, Time, UNREACHABLE_REPORT_LIFETIME,
    WRITER_SILENCE_TIMEOUT,
};

use super::clients::channels::Channels;
use super::ledger::timers::REVOKE_RETRY_BLOCKS;
use super::revoke_ranges::get_max_list_length;
use super::state::delegation::Delegation;
use super::state::delegations::{DelegationIndex, Delegations};
use super::state::schedule::Urgency;

const CHECK_PERIOD: Duration = Duration::from_millis(200);
/// A longer time between two checks is a pause of this process, during which clients stop pinging.
/// They then get as long again.
const MAX_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// Just above an idle writer's ping interval. The upload of a delegation that may be revoked starts
/// this early, because the revoke's deadline is fixed.
const SUSPICION_TIMEOUT: Duration = Duration::from_millis(1700);
/// The last pings before one outage are less than this far apart.
const MAX_MASS_REVOKE_DELAY: Duration = Duration::from_secs(2);
/// A final checkpoint that overtook its revoke would move the delegation. An open block takes it at
/// once, and the revoke only at the seal.
const FINAL_CHECKPOINT_DELAY: Duration = Duration::from_millis(150);

/// A client that has reported this executor pings only after a heartbeat on its new connection.
const FIRST_PING_TIMEOUT: Duration = Duration::from_millis(1500);

struct Report {
    expires_at: Time,
    /// The end of the wait for the delegation's move, or for its last revoke.
    retry_height: Height,
    /// With slow blocks the wait ends at this time, if half of its blocks have passed.
    retry_at: Time,
    is_move_requested: bool,
    /// When its revoke was first requested.
    revoke_time: Option<Time>,
    /// The end of its one wait for the first ping of a writer that has reopened.
    ping_deadline: Option<Time>,
}

impl Report {
    fn is_retry_due(&self, height: Height, now: Time) -> bool {
        let skipped_blocks = if now >= self.retry_at { REVOKE_RETRY_BLOCKS / 2 } else { 0 };
        height + skipped_blocks >= self.retry_height
    }

    /// It waits once, because a faulty path may pass the open of each new connection and no more.
    fn poll_ping_wait(&mut self, delegation: &Delegation, channels: &Channels, now: Time) -> bool {
        let open_time = channels.iterate_writers(delegation).filter_map(|it| it.open_time).max();
        let deadline = open_time.map(|time| time + FIRST_PING_TIMEOUT).filter(|&time| now < time);
        self.ping_deadline = self.ping_deadline.or(deadline);
        self.ping_deadline.is_some_and(|time| now < time)
    }

    /// Whether the last writer has released its slot since the report. One that is cut off repeats it.
    fn is_obsolete(&self, delegation: &Delegation, channels: &Channels) -> bool {
        self.expires_at <= delegation.release_time + UNREACHABLE_REPORT_LIFETIME
            && !self.is_move_requested
            && self.revoke_time.is_none()
            && channels.iterate_writers(delegation).next().is_none()
    }
}

#[derive(Default)]
pub(super) struct UnreachableReports {
    reports: BTreeMap<DelegationNumber, Report>,
    check_time: Time,
    decide_at: Time,
    /// The connections whose last input precedes this time have been examined.
    scanned_until: Time,
}

impl UnreachableReports {
    pub fn add_report(&mut self, number: DelegationNumber) {
        // The next check sets the expiry, so that a paused process does not shorten it.
        let report = Report {
            expires_at: Time::MAX,
            retry_height: Height::ZERO,
            retry_at: Time::ZERO,
            is_move_requested: false,
            revoke_time: None,
            ping_deadline: None,
        };
        self.reports.entry(number).or_insert(report).expires_at = Time::MAX;
    }

    pub fn has_report(&self, number: DelegationNumber) -> bool {
        self.reports.contains_key(&number)
    }

    pub fn remove_report(&mut self, number: DelegationNumber) {
        self.reports.remove(&number);
    }

    /// The next check repeats each revoke whose cause persists.
    pub fn repeat_revokes(&mut self) {
        let revoked = self.reports.values_mut().filter(|report| report.revoke_time.is_some());
        revoked.for_each(|report| report.retry_height = Height::ZERO);
        self.check_time = self.check_time - CHECK_PERIOD;
    }

    pub fn get_deadline(&self) -> Time {
        self.check_time + CHECK_PERIOD
    }

    /// Returns the owners for which more delegations are about to be revoked than a slow list can
    /// name. Their revokes wait for those, because ranges would have to name them as exceptions.
    pub fn list_mass_silences(
        &self,
        delegations: &Delegations,
        channels: &Channels,
        now: Time,
    ) -> Vec<PrincipalId> {
        let budget = delegations.get_budget();
        if !budget.has_slow_lists() {
            return Vec::new();
        }
        let imminent = WRITER_SILENCE_TIMEOUT - MAX_MASS_REVOKE_DELAY..WRITER_SILENCE_TIMEOUT;
        let mut counts: BTreeMap<PrincipalId, usize> = BTreeMap::new();
        for index in self.reports.keys().filter_map(|&number| delegations.find_index(number)) {
            let delegation = &delegations[index];
            if imminent.contains(&(now - channels.get_writer_contact_time(delegation))) {
                *counts.entry(delegation.owner).or_default() += 1;
            }
        }
        counts.retain(|_, count| *count > get_max_list_length(&budget));
        counts.into_keys().collect()
    }

    /// `height` is that of the feed. Returns the delegations to revoke. They include some that are
    /// already ending, because only a revoke sets a deadline for the final checkpoint.
    pub fn check_writers(
        &mut self,
        (height, block_times): (Height, BlockTimes),
        delayed_owners: &[PrincipalId],
        delegations: &mut Delegations,
        channels: &mut Channels,
        now: Time,
    ) -> Vec<DelegationIndex> {
        if now - std::mem::replace(&mut self.check_time, now) > MAX_CHECK_INTERVAL {
            self.decide_at = now + MAX_CHECK_INTERVAL;
        }
        if now < self.decide_at {
            return Vec::new();
        }
        self.mark_silent_delegations(delegations, channels, now);
        let (mut revoked, permits_move) = (Vec::new(), !block_times.are_slow());
        self.reports.retain(|&number, report| {
            report.expires_at = report.expires_at.min(now + UNREACHABLE_REPORT_LIFETIME);
            if (report.is_move_requested || report.revoke_time.is_some())
                && let Some(index) = delegations.find_index(number)
            {
                // An echo ends the discount of the input that follows a gap.
                channels.poll_confirmed_contact(&delegations[index]);
                if now - channels.get_writer_contact_time(&delegations[index]) < SUSPICION_TIMEOUT {
                    report.revoke_time = None;
                    if std::mem::take(&mut report.is_move_requested) {
                        delegations.cancel_move(index);
                    }
                }
            }
            let index = delegations.find_index(number);
            if index.is_some_and(|index| report.is_obsolete(&delegations[index], channels)) {
                return false;
            }
            if let Some(index) = index
                && let delegation = &delegations[index]
                && let contact_time = channels.get_writer_contact_time(delegation)
                && (report.is_retry_due(height, now)
                    || !(permits_move || report.revoke_time.is_some()))
                && let silence = now - contact_time.max(delegation.start_time)
                && silence >= WRITER_SILENCE_TIMEOUT
                && (silence >= WRITER_SILENCE_TIMEOUT + MAX_MASS_REVOKE_DELAY
                    || !delayed_owners.contains(&delegation.owner)
                    || prefers_move(delegation, contact_time))
                && !(permits_move && report.poll_ping_wait(delegation, channels, now))
            {
                report.retry_height = height + REVOKE_RETRY_BLOCKS;
                report.retry_at = now + BLOCK_TIME * REVOKE_RETRY_BLOCKS as u32;
                if permits_move
                    && prefers_move(delegation, contact_time)
                    && !std::mem::replace(&mut report.is_move_requested, true)
                {
                    delegations.schedule.raise_urgency(index, Urgency::Moved);
                } else {
                    revoked.push(index);
                    report.revoke_time.get_or_insert(now);
                }
                delegations.schedule.mark_silent(index);
            }
            // The final checkpoint then follows the revoke without waiting for its block.
            if !permits_move
                && report.revoke_time.is_some_and(|time| now >= time + FINAL_CHECKPOINT_DELAY)
                && let Some(index) = delegations.find_index(number)
                && !std::mem::replace(&mut report.is_move_requested, true)
            {
                delegations.schedule.raise_urgency(index, Urgency::Moved);
                delegations.schedule.mark_silent(index);
            }
            now < report.expires_at
        });
        revoked
    }

    /// Gives priority to the checkpoints of the delegations whose last writer has just become silent.
    fn mark_silent_delegations(
        &mut self,
        delegations: &mut Delegations,
        channels: &Channels,
        now: Time,
    ) {
        let end = now - SUSPICION_TIMEOUT;
        let period = std::mem::replace(&mut self.scanned_until, end)..end;
        let silent = (channels.connections.iter())
            .filter(|connection| connection.contact_time.is_some_and(|it| period.contains(&it)));
        for (_, channel) in silent.flat_map(|connection| connection.iterate_channels()) {
            if channel.slot.is_some()
                && channels.get_writer_contact_time(&delegations[channel.delegation]) < end
            {
                delegations.schedule.mark_silent(channel.delegation);
            }
        }
    }
}

/// An owner that asked for a standby or `reassign` wants another executor, not the records. But a
/// successor that lost its writers from the start may have come from another unreachable executor,
/// and a further move could return it there. A promotion that has served a writer was no such move.
fn prefers_move(delegation: &Delegation, contact_time: Time) -> bool {
    let Delegation { terms, assignment, start_time, .. } = delegation;
    (terms.has_standby || terms.reassigns)
        && (assignment.number == assignment.origin
            || (delegation.is_promoted && delegation.has_served_writer())
            || contact_time - *start_time >= WRITER_SILENCE_TIMEOUT)
}
