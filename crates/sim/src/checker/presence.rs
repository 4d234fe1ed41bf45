//! Presence events alternate, a disconnect has a cause at the slot's holder, and every view becomes
//! true in time: those of the handles, and the committed one of the program.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use leasehold_client_core::HandleId;
use leasehold_protocol::wire::LedgerResponse;
use leasehold_protocol::{
    DelegationInfo, DelegationNumber, LeaseEvent, LeaseId, SlotIndex, Time,
    UNREACHABLE_REPORT_LIFETIME, iterate_slots,
};

use super::Checker;
use crate::cluster::ProcessIndex;
use crate::context::Counters;
use crate::program::TRAPPING_SLOT_BIT;

/// The promised 5 s, and the time in which a client notices that its own connection has stalled.
const TRUTH_TIMEOUT: Duration = Duration::from_millis(6500);
/// The same for a checkpoint, with the longest interval of the workload and an election.
const COMMIT_TIMEOUT: Duration = Duration::from_secs(14);
/// A cause may precede the handle that learns of its disconnect by the executor's timeouts.
const MAX_CAUSE_AGE: Duration = Duration::from_secs(30);
/// After a longer wait for a block, an executor may have missed a report, and restarts its timeouts.
const MAX_FEED_GAP: Duration = Duration::from_millis(1250);
/// The workload uses only these.
const SLOT_COUNT: SlotIndex = 3;

type Handle = (ProcessIndex, HandleId);

/// A handle at one moment.
pub struct PresenceSample {
    pub handle: Handle,
    pub origin: DelegationNumber,
    pub slot: Option<SlotIndex>,
    /// It has a writer's token, and not the owner's key.
    pub is_player: bool,
    /// `None` for an observer's token.
    pub view: Option<u64>,
    /// It holds its slot, runs, and has a fault neither of its own nor on its own paths. A fault of
    /// its executor, also one that cuts all clients from it, does not count.
    pub is_faultless: bool,
    /// Its requests may be arriving.
    pub is_audible: bool,
    /// Present while it is connected to an executor that serves it, over a path without any fault.
    pub service: Option<(DelegationNumber, LeaseId)>,
}

#[derive(Default)]
struct SlotHistory {
    /// The faultless holders at the last sample.
    holders: Vec<Handle>,
    /// The last time at which it had lost such a holder, or had a faulty one.
    cause_time: Option<Time>,
    audible_time: Time,
    /// The last block that reset or closed it, of which a witness can learn before the holder.
    reset_time: Time,
    /// It has been in the committed view of its program.
    was_committed: bool,
}

#[derive(Default)]
struct HandleHistory {
    start_time: Time,
    view: u64,
    /// Its uninterrupted service, and the start of that.
    service: Option<((DelegationNumber, LeaseId), Time)>,
}

#[derive(Default)]
pub struct PresenceHistory {
    slots: BTreeMap<(DelegationNumber, SlotIndex), SlotHistory>,
    handles: BTreeMap<Handle, HandleHistory>,
    /// The last report of each delegation that has reached an executor.
    report_times: BTreeMap<DelegationNumber, Time>,
    /// The same for stalls, each of which shows that a writer was alive.
    stall_times: BTreeMap<DelegationNumber, Time>,
    /// The end of the last gap above `MAX_FEED_GAP` in each lease's feed.
    feed_resume_times: BTreeMap<LeaseId, Time>,
}

/// Returns the delegations that `response` reports as unreachable. A withdrawn revoke restores its report.
pub(super) fn list_reports(response: &LedgerResponse) -> Vec<DelegationNumber> {
    let find_number = |event: &LeaseEvent| match *event {
        LeaseEvent::ReportedUnreachable(number) | LeaseEvent::RevokeWithdrawn(number) => {
            Some(number)
        }
        _ => None,
    };
    match response {
        LedgerResponse::ReportedUnreachable(numbers) => numbers.clone(),
        LedgerResponse::FeedBlock { block, .. } => {
            block.events.iter().filter_map(find_number).collect()
        }
        _ => Vec::new(),
    }
}

impl PresenceHistory {
    pub fn add_handle(&mut self, handle: Handle, now: Time) {
        self.handles.insert(handle, HandleHistory { start_time: now, ..HandleHistory::default() });
    }

    /// `response` has reached an executor.
    pub fn record_reports(&mut self, response: &LedgerResponse, now: Time) {
        self.report_times.extend(list_reports(response).into_iter().map(|number| (number, now)));
        if let LedgerResponse::ReportedStalled(numbers) = response {
            self.stall_times.extend(numbers.iter().map(|&number| (number, now)));
        }
    }

    /// Notes a cause that may begin and end between two samples.
    pub fn record_cause(&mut self, origin: DelegationNumber, slot: SlotIndex, now: Time) {
        self.slots.entry((origin, slot)).or_default().cause_time = Some(now);
    }

    /// Follows each change of the handle's connection state.
    pub fn interrupt_service(&mut self, handle: Handle) {
        self.handles.entry(handle).or_default().service = None;
    }

    /// The executor of `lease` has received no block during `gap`. The samples of the ledger miss the
    /// delay of its own feed.
    pub(super) fn record_feed_gap(&mut self, lease: LeaseId, gap: Range<Time>) {
        if gap.end - gap.start > MAX_FEED_GAP {
            self.feed_resume_times.insert(lease, gap.end);
        }
    }

    pub fn check_event(
        &mut self,
        (handle, origin): (Handle, DelegationNumber),
        slot: SlotIndex,
        is_connected: bool,
    ) {
        let history = self.handles.get_mut(&handle).expect("the handle was added");
        history.view ^= 1 << slot;
        assert!(
            (history.view >> slot & 1 == 1) == is_connected,
            "presence: two events of slot {slot} have is_connected = {is_connected}"
        );
        let SlotHistory { holders, cause_time, .. } = self.slots.entry((origin, slot)).or_default();
        assert!(
            is_connected
                || holders.is_empty()
                || *cause_time >= Some(history.start_time - MAX_CAUSE_AGE),
            "presence: slot {slot} of {origin} disconnects although {holders:?} has had no fault"
        );
    }

    fn check_committed_view(&mut self, origin: DelegationNumber, view: u64) {
        for slot in 0..SLOT_COUNT {
            let SlotHistory { holders, cause_time, was_committed, .. } =
                self.slots.entry((origin, slot)).or_default();
            let is_connected = view >> slot & 1 == 1;
            *was_committed |= is_connected;
            assert!(
                is_connected || !*was_committed || holders.is_empty() || cause_time.is_some(),
                "presence: the program of {origin} loses slot {slot} although {holders:?} has had no fault"
            );
        }
    }

    fn record_samples(&mut self, now: Time, samples: &[PresenceSample]) {
        let mut holders = BTreeMap::<_, Vec<Handle>>::new();
        for sample @ &PresenceSample { handle, origin, slot, .. } in samples {
            let history = self.handles.entry(handle).or_default();
            let start = history.service.filter(|(service, _)| Some(*service) == sample.service);
            history.service = start.or(sample.service.map(|service| (service, now)));
            let Some(slot) = slot else { continue };
            let history = self.slots.entry((origin, slot)).or_default();
            history.audible_time = if sample.is_audible { now } else { history.audible_time };
            match sample.is_faultless {
                true => holders.entry((origin, slot)).or_default().push(handle),
                false => history.cause_time = Some(now),
            }
        }
        for (key, history) in &mut self.slots {
            let holders = holders.remove(key).unwrap_or_default();
            if history.holders.iter().any(|holder| !holders.contains(holder)) {
                history.cause_time = Some(now);
            }
            history.holders = holders;
        }
    }

    fn get_service_time(&self, sample: &PresenceSample, now: Time) -> Duration {
        self.handles[&sample.handle].service.map_or(Duration::ZERO, |(_, start)| now - start)
    }

    /// Returns the state that `slot` has had for `timeout`, in all of which `witness` was served.
    fn find_truth(
        &self,
        (witness, samples): (&PresenceSample, &[PresenceSample]),
        slot: SlotIndex,
        timeout: Duration,
        now: Time,
    ) -> Option<bool> {
        let (number, lease) =
            witness.service.filter(|_| self.get_service_time(witness, now) >= timeout)?;
        let history = self.slots.get(&(witness.origin, slot));
        let mut served = samples.iter().filter(|other| {
            other.service == witness.service && self.get_service_time(other, now) >= timeout
        });
        if served.clone().any(|holder| holder.slot == Some(slot)) {
            return history
                .is_none_or(|history| now - history.reset_time >= timeout)
                .then_some(true);
        }
        // An executor that hears a player waits neither for the ledger nor after a stall's report.
        let ledger_time = match served.any(|other| other.is_player) {
            true => None,
            false => self.stall_times.get(&number).max(self.feed_resume_times.get(&lease)).copied(),
        };
        let audible_time = history.map(|history| history.audible_time).max(ledger_time);
        let report_end =
            self.report_times.get(&number).map(|&time| time + UNREACHABLE_REPORT_LIFETIME);
        (now - audible_time.max(report_end).unwrap_or_default() >= timeout).then_some(false)
    }
}

impl Checker {
    pub fn check_presence(
        &mut self,
        now: Time,
        samples: &[PresenceSample],
        counters: &mut Counters,
    ) {
        self.presence.record_samples(now, samples);
        for witness in samples {
            let Some((number, _)) = witness.service else { continue };
            for slot in 0..SLOT_COUNT {
                let find_truth =
                    |timeout| self.presence.find_truth((witness, samples), slot, timeout, now);
                if let Some((view, truth)) = witness.view.zip(find_truth(TRUTH_TIMEOUT))
                    && witness.slot != Some(slot)
                {
                    assert!(
                        (view >> slot & 1 == 1) == truth,
                        "presence: {:?} does not see is_connected = {truth} for slot {slot} of {number}",
                        witness.handle
                    );
                    *counters.entry("presence.view_checked").or_default() += 1;
                }
                if let Some(truth) = find_truth(COMMIT_TIMEOUT)
                    && let Some(view) = self.find_program_view(number)
                {
                    assert!(
                        (view >> slot & 1 == 1) == truth,
                        "presence: the program of {number} does not see is_connected = {truth} for slot {slot}"
                    );
                    *counters.entry("presence.program_view_checked").or_default() += 1;
                }
            }
        }
    }

    /// `infos` are the delegations that were active before the latest block, as of that block.
    pub(super) fn record_slot_resets(&mut self, infos: &[DelegationInfo], now: Time) {
        for DelegationInfo { assignment, terms, .. } in infos {
            let state = self.get_state_at(self.get_height() - 1);
            let previous = super::find_delegation(state, assignment.number).expect("it was active");
            let slots = (terms.closed_slots & !previous.terms.closed_slots)
                | terms.slot_generations.find_raised_slots(&previous.terms.slot_generations);
            for slot in iterate_slots(slots) {
                self.presence.slots.entry((assignment.origin, slot)).or_default().reset_time = now;
            }
        }
    }

    /// Returns the committed view of an active match, if the last block has one of its ticks.
    fn find_program_view(&self, number: DelegationNumber) -> Option<u64> {
        let info = self.find_delegation(number)?;
        let (_, tick_height) = self.timers.find_timer(&info.name)?;
        let grant = self.get_state().find_grant(info.assignment.lease, number)?;
        (tick_height == self.get_height()).then_some(grant.connected_slots)
    }

    /// The ledger's view is that which the handlers have left in the same checkpoint's records, and
    /// no slot leaves it without a cause.
    pub(super) fn check_program_views(&mut self, counters: &mut Counters) {
        let mut views = Vec::new();
        for &number in self.list_active_delegations() {
            let info = self.find_delegation(number).expect("the delegation is active");
            if info.terms.program.is_none() || info.committed_height < self.get_height() {
                continue;
            }
            let (record, _) = self.timers.find_timer(&info.name).expect("a match has a timer");
            let grant = self.get_state().find_grant(info.assignment.lease, number);
            let view = grant.expect("the delegation is active").connected_slots;
            assert!(
                view & !TRAPPING_SLOT_BIT == record.connected_slots,
                "presence: delegation {number} has the view {view:#b}, but its records have {record:?}"
            );
            if view & TRAPPING_SLOT_BIT != 0 {
                *counters.entry("presence.committed_after_trap").or_default() += 1;
            }
            views.push((info.assignment.origin, view));
        }
        views
            .into_iter()
            .for_each(|(origin, view)| self.presence.check_committed_view(origin, view));
    }
}
