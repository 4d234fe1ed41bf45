//! Decides which slots are connected, and tells the owner and the players.
//!
//! A release, a reset and the end of a token disconnect a slot at once. Anything else, a closed connection
//! included, is silence, and may be this executor's own fault. So silence counts only while the
//! executor applies transactions, hears some client, and has no report that it is unreachable.
//! Unless it hears another player, it must also hear the ledger, through which reports arrive,
//! and a writer's report of a stall restarts the silence.

use std::time::Duration;

use leasehold_protocol::wire::ExecutorResponse;
use leasehold_protocol::{DelegationNumber, Height, Presence, SlotIndex, Time, iterate_slots};
use smallvec::SmallVec;

use super::channels::Channels;
use super::connection::Channel;
use super::presence_monitor::{SCAN_PERIOD, SILENCE_TIMEOUT};
use crate::engine::state::delegation::Delegation;
use crate::engine::state::delegations::{DelegationIndex, Delegations};

/// A connection without input for this long is silent.
const MIN_SILENCE: Duration = Duration::from_secs(2);
/// A longer time between two scans is a pause of this process, during which clients stop pinging.
const MAX_SCAN_INTERVAL: Duration = Duration::from_secs(1);
/// A failover gives thousands of delegations the same deadline.
const MAX_CHECKS_PER_TURN: usize = 128;

/// The engine's state that decides whether silence counts.
pub(in crate::engine) struct PresenceContext<'a> {
    pub now: Time,
    pub height: Height,
    pub is_suspended: bool,
    pub is_reported: &'a dyn Fn(DelegationNumber) -> bool,
}

impl Channels {
    /// Follows an open or an input of the slot's holder. `close_slow_consumers` must follow.
    pub fn connect_slot(
        &mut self,
        (index, delegation): (DelegationIndex, &mut Delegation),
        slot: SlotIndex,
    ) {
        delegation.presence.lost_channels.retain(|lost| lost.slot != slot);
        let Presence { connected, undecided } = delegation.presence.state;
        let state =
            Presence { connected: connected | 1 << slot, undecided: undecided & !(1 << slot) };
        self.publish_presence((index, delegation), state);
    }

    /// `slots` has one bit per slot. `close_slow_consumers` must follow.
    pub fn disconnect_slots(
        &mut self,
        (index, delegation): (DelegationIndex, &mut Delegation),
        slots: u64,
    ) {
        delegation.presence.lost_channels.retain(|lost| slots >> lost.slot & 1 == 0);
        let Presence { connected, undecided } = delegation.presence.state;
        delegation.presence.departed |= slots & (connected | undecided);
        let state = Presence { connected: connected & !slots, undecided: undecided & !slots };
        self.publish_presence((index, delegation), state);
    }

    /// Follows a reset of `slots`, which has closed their tokens' channels. No holder can return.
    pub fn disconnect_vacant_slots(
        &mut self,
        (index, delegation): (DelegationIndex, &mut Delegation),
        slots: u64,
    ) {
        let held = delegation
            .channels
            .iter()
            .filter_map(|&address| self.connections.get_channel(address).slot);
        let slots =
            held.fold(slots, |slots, position| slots & !(1 << delegation.get_slot_index(position)));
        self.disconnect_slots((index, delegation), slots);
    }

    fn publish_presence(
        &mut self,
        (index, delegation): (DelegationIndex, &mut Delegation),
        presence: Presence,
    ) {
        if std::mem::replace(&mut delegation.presence.state, presence) == presence {
            return;
        }
        self.presence.changed.push(index);
        for &address in &delegation.channels {
            if self.connections.get_channel(address).authorization.may_see_presence() {
                let channel = address.channel;
                self.send_message(address, &ExecutorResponse::Presence { channel, presence });
            }
        }
    }

    /// Does what `PresenceMonitor::get_deadline` has announced.
    pub fn check_presence(&mut self, delegations: &mut Delegations, context: &PresenceContext<'_>) {
        self.presence.record_height(context.height, context.now);
        if context.now >= self.presence.scan_time + SCAN_PERIOD {
            self.scan_connections(delegations, context.now);
        }
        // A client whose input this executor slows down holds its requests.
        if context.is_suspended || self.connections.next_snapshot_at.is_some() {
            self.presence.restart_time = context.now + SCAN_PERIOD;
        }
        for _ in 0..MAX_CHECKS_PER_TURN {
            let checks = &mut self.presence.checks;
            let Some(&(time, index)) = checks.first().filter(|check| check.0 <= context.now) else {
                break;
            };
            checks.pop_first();
            if delegations.get(index).is_some_and(|other| other.presence.check_time == Some(time)) {
                delegations[index].presence.check_time = None;
                self.check_slots((index, &mut delegations[index]), context);
            }
        }
        self.close_slow_consumers(delegations);
    }

    /// Requests a check of each delegation with a writer that has become silent, or is heard again.
    fn scan_connections(&mut self, delegations: &mut Delegations, now: Time) {
        let monitor = &mut self.presence;
        let previous_heard_time = monitor.heard_time;
        monitor.has_clients = false;
        for connection in self.connections.iter_mut().filter(|other| other.has_had_channels()) {
            let heard_time = connection.get_heard_time(now);
            let is_heard = connection.contact_time.is_some() && heard_time > monitor.heard_time;
            if (is_heard || !monitor.has_clients) && connection.has_channels() {
                monitor.has_clients = true;
                monitor.heard_time = if is_heard { heard_time } else { monitor.heard_time };
            }
            let is_silent = now - heard_time >= MIN_SILENCE;
            if std::mem::replace(&mut connection.is_silent, is_silent) != is_silent {
                for (_, &Channel { delegation: index, slot, .. }) in connection.iterate_channels() {
                    slot.inspect(|_| monitor.request_check((index, &mut delegations[index]), now));
                }
            }
        }
        if now - std::mem::replace(&mut monitor.scan_time, now) > MAX_SCAN_INTERVAL
            || monitor.heard_time - previous_heard_time > MIN_SILENCE
        {
            monitor.restart_time =
                monitor.restart_time.max(monitor.heard_time).max(now - SCAN_PERIOD);
        }
    }

    /// Connects the slots that are heard, disconnects those whose timeout has passed, and requests
    /// a check for the other silent ones.
    fn check_slots(
        &mut self,
        (index, delegation): (DelegationIndex, &mut Delegation),
        &PresenceContext { now, height, is_reported, .. }: &PresenceContext<'_>,
    ) {
        // Each has its slots, and the start of their silence.
        let mut silences = SmallVec::<[(u64, Time); 8]>::new();
        let (mut heard_slots, mut is_player_heard) = (0, false);
        for &address in &delegation.channels {
            let heard_time = self.connections[address.connection].get_heard_time(now);
            let is_heard = now - heard_time < MIN_SILENCE;
            let channel = self.connections.get_channel(address);
            is_player_heard |= is_heard && channel.authorization.is_player();
            match channel.slot.map(|slot| delegation.get_slot_index(slot)) {
                Some(slot) if is_heard => heard_slots |= 1 << slot,
                Some(slot) if delegation.presence.is_connected(slot) => {
                    silences.push((1 << slot, heard_time));
                }
                _ => {}
            }
        }
        for slot in iterate_slots(heard_slots & !delegation.presence.state.connected) {
            self.connect_slot((index, delegation), slot);
        }
        let presence = &delegation.presence;
        silences
            .extend(presence.lost_channels.iter().map(|lost| (1 << lost.slot, lost.heard_time)));
        silences.push((presence.state.undecided, Time::ZERO));
        // The open of a slot's next holder may wait for the ledger.
        let awaited_slots = (delegation.waiting_slots.keys())
            .filter(|&&slot| delegation.has_waiting_open(slot, height))
            .fold(0, |slots, slot| slots | 1u64.unbounded_shl((*slot).into()));
        let is_excused =
            is_reported(delegation.assignment.number) || delegation.machine.get_ending().is_some();
        if is_excused {
            delegation.presence.restart_time = now + SCAN_PERIOD;
        }
        let stall_time = if is_player_heard { Time::ZERO } else { delegation.presence.stall_time };
        let restart_time =
            delegation.presence.restart_time.max(self.presence.restart_time).max(stall_time);
        let may_miss_report = !is_player_heard && self.presence.is_feed_interrupted(now);
        let (mut expired_slots, mut check_time) = (0, Time::MAX);
        for (slots, heard_time) in silences.into_iter().filter(|silence| silence.0 != 0) {
            let start = heard_time.max(restart_time);
            let timeout = start + SILENCE_TIMEOUT;
            let is_expired =
                now >= timeout && !may_miss_report && self.presence.was_reachable(start, timeout);
            expired_slots |= if is_expired { slots & !awaited_slots } else { 0 };
            check_time = check_time.min(match now {
                _ if is_expired && slots & awaited_slots == 0 => Time::MAX,
                _ if now < timeout && !is_excused => timeout,
                // The next input restarts every timeout.
                _ if now - self.presence.heard_time > MIN_SILENCE + SCAN_PERIOD => {
                    now + MIN_SILENCE
                }
                _ => now + SCAN_PERIOD,
            });
        }
        self.disconnect_slots((index, delegation), expired_slots);
        if check_time < Time::MAX {
            self.presence.request_check((index, delegation), check_time);
        }
    }
}
