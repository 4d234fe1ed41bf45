//! Passes each of a delegation's updates to its subscribers, encoded once per read filter.

use std::time::Duration;

use leasehold_protocol::wire::{
    MemberIndex, StreamRecord, append_update_header, append_value, get_update_cost,
};
use leasehold_protocol::{KeySet, LogEntry, Time, UpdateCause, UpdateEntry, UpdatePosition};

use super::authorization::Authorization;
use super::channels::{Channels, UpdateBuffers};
use super::connection::ChannelAddress;
use super::gate::GateMember;
use super::message_kind::{MessageKind, Priority, select_priority};
use crate::engine::state::delegation::Delegation;
use crate::engine::state::update_log::UpdateLog;

/// They share a message with a snapshot, and are not charged to a window.
const MAX_MISSED_BYTES: usize = 32 * 1024;

/// One update for the subscribers with the `readable` of the one at `address`.
struct FilteredEncoding {
    address: ChannelAddress,
    range: std::ops::Range<usize>,
    cost: u32,
}

impl Channels {
    pub fn add_subscriber(&mut self, delegation: &mut Delegation, address: ChannelAddress) {
        delegation.subscribers.push(address);
        if let Some(log) = &mut delegation.update_log {
            log.check_demand(true);
        } else {
            let log = UpdateLog::new(&delegation.machine).with_base(Some(&delegation.machine));
            self.set_update_log(delegation, Some(log));
        }
        let reset = self.connections.get_channel(address).authorization.get_access().find_reset();
        if let Some((reset @ (slot, generation), log)) = reset.zip(delegation.update_log.as_mut())
            && log.record_subscription(reset)
        {
            let create_record = |member| StreamRecord::SlotSubscribed { member, slot, generation };
            self.replicate_record(delegation, create_record);
        }
    }

    fn set_update_log(&mut self, delegation: &mut Delegation, log: Option<Box<UpdateLog>>) {
        let is_enabled = log.is_some();
        self.replicate_record(delegation, |member| StreamRecord::KeepUpdates {
            member,
            is_enabled,
        });
        delegation.update_log = log;
    }

    /// Precedes `replicate_entry` for each transaction and each addition. `input` is that of a call.
    #[inline(always)]
    pub fn annotate_entry(&mut self, delegation: &mut Delegation, input: Option<&[u8]>, now: Time) {
        if let Some((recorder, _)) = delegation.borrow_recorder() {
            let time_ms = recorder.read_clock_ms(now);
            recorder.annotate_entry(time_ms, input);
            let create_record = |member| StreamRecord::Annotation { member, time_ms, input };
            self.replicate_record(delegation, create_record);
        }
    }

    /// Passes a record about the delegation to its standby.
    pub fn replicate_record<'a>(
        &mut self,
        delegation: &Delegation,
        create_record: impl FnOnce(MemberIndex) -> StreamRecord<'a>,
    ) {
        if let Some(GateMember { gate, member }) = delegation.gate_member {
            self.gates[gate.into()].append_record(member, &create_record(member));
        }
    }

    /// Follows `replicate_entry` for each transaction and each addition. Returns the work in bytes.
    /// `close_slow_consumers` must follow.
    #[inline(always)]
    pub fn publish_update(
        &mut self,
        delegation: &mut Delegation,
        entry: LogEntry<'_>,
        now: Time,
    ) -> usize {
        match delegation.update_log.take() {
            Some(log) => self.publish_from_log(delegation, log, &entry, now),
            None => 0,
        }
    }

    #[inline(never)]
    fn publish_from_log(
        &mut self,
        delegation: &mut Delegation,
        mut log: Box<UpdateLog>,
        entry: &LogEntry<'_>,
        now: Time,
    ) -> usize {
        let mut buffers = std::mem::take(&mut self.update_buffers);
        let UpdateBuffers { delta, filtered_delta, filtered } = &mut buffers;
        self.prefetch_receivers(&delegation.subscribers, 0);
        let (update, encoding) = log.append_applied(entry, delta).expect("the entry has an update");
        let priority =
            select_priority(delegation, matches!(update.cause, UpdateCause::Timer { .. }));
        let (mut work_bytes, mut variants) = (0, Vec::<FilteredEncoding>::new());
        filtered.clear();
        for &address in &delegation.subscribers {
            if !self.admit_update(address, update.delta, &mut work_bytes) {
                continue;
            }
            let channel = self.connections.get_channel(address);
            let (mut encoding, mut cost) = (encoding, get_update_cost(update.delta));
            if let Some(filter) = channel.authorization.get_read_filter() {
                let readable = self.get_readable(address);
                let is_same =
                    |other: &FilteredEncoding| self.get_readable(other.address) == readable;
                let position = variants.iter().position(is_same).unwrap_or_else(|| {
                    filter
                        .filter_delta(delegation.machine.get_keys(), update.delta, filtered_delta)
                        .expect("the executor has encoded the delta");
                    let (start, cost) = (filtered.len(), get_update_cost(filtered_delta));
                    append_value(filtered, &UpdateEntry { delta: filtered_delta, ..update });
                    variants.push(FilteredEncoding { address, range: start..filtered.len(), cost });
                    variants.len() - 1
                });
                (encoding, cost) =
                    (&filtered[variants[position].range.clone()], variants[position].cost);
            }
            let priority = match channel.update_interval_ms {
                0 => priority.demote_for_observer(channel.slot.is_none()),
                delay_ms => Priority::Deadline(now + Duration::from_millis(delay_ms.into())),
            };
            let kind = MessageKind::Update { cost, priority, is_optional: false };
            self.send_encoding(channel.gate, address, kind, |output| {
                append_update_header(output, address.channel);
                output.extend_from_slice(encoding);
            });
        }
        self.update_buffers = buffers;
        if log.recorder.as_ref().is_some_and(|recorder| recorder.has_just_sealed()) {
            self.due_recordings.push(delegation.assignment.number);
        }
        match log.check_demand(!delegation.subscribers.is_empty()) {
            true => delegation.update_log = Some(log),
            false => self.set_update_log(delegation, None),
        }
        work_bytes
    }

    fn get_readable(&self, address: ChannelAddress) -> Option<&KeySet> {
        self.connections
            .get_channel(address)
            .authorization
            .get_access()
            .get_scope()?
            .readable
            .as_ref()
    }
}

/// Returns `Opened::missed_updates` for a subscriber whose state is at `position`.
pub(in crate::engine) fn encode_missed_updates(
    delegation: &Delegation,
    authorization: &Authorization,
    position: UpdatePosition,
) -> Vec<u8> {
    let (mut output, mut filtered_delta) = (Vec::new(), Vec::new());
    let reset = authorization.get_access().find_reset();
    for mut update in delegation.update_log.iter().flat_map(|log| log.list_updates(position, reset))
    {
        if let Some(filter) = authorization.get_read_filter() {
            filter
                .filter_delta(delegation.machine.get_keys(), update.delta, &mut filtered_delta)
                .expect("the executor has encoded the delta");
            update.delta = &filtered_delta;
        }
        if output.len() + update.delta.len() > MAX_MISSED_BYTES {
            break;
        }
        append_value(&mut output, &update);
    }
    output
}
