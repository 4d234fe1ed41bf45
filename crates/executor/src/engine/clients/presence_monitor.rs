//! When the slots' presence is checked, and whether this executor was reachable during a silence.

use std::collections::BTreeSet;
use std::time::Duration;

use leasehold_protocol::{Height, Time};

use super::connection::{Channel, Connection};
use crate::engine::state::delegation::Delegation;
use crate::engine::state::delegations::DelegationIndex;
use crate::engine::state::presence::LostChannel;

/// A writer that has lost this executor reports the stall within 2.75 s of its last request.
pub(super) const SILENCE_TIMEOUT: Duration = Duration::from_millis(4500);
/// Some client must be heard this shortly before a timeout, or after it. An idle one pings as often.
const MAX_PING_INTERVAL: Duration = Duration::from_millis(1500);
pub(super) const SCAN_PERIOD: Duration = Duration::from_millis(200);
/// Connections that close within this time of each other may have been reset by a proxy.
const COMMON_LOSS_INTERVAL: Duration = Duration::from_millis(500);
/// With an older last block, a report may be waiting for the ledger.
const MAX_BLOCK_AGE: Duration = Duration::from_millis(700);
/// After a longer time between two blocks, the players need time to repeat their reports.
const MAX_BLOCK_INTERVAL: Duration = Duration::from_millis(1500);

#[derive(Default)]
pub(in crate::engine) struct PresenceMonitor {
    /// The delegations whose presence has changed, for their programs.
    pub changed: Vec<DelegationIndex>,
    /// An entry counts only if it equals its delegation's `check_time`.
    pub(super) checks: BTreeSet<(Time, DelegationIndex)>,
    pub(super) scan_time: Time,
    /// The last input from a client that has a channel, and hears this executor.
    pub(super) heard_time: Time,
    /// No earlier silence counts.
    pub(super) restart_time: Time,
    /// The last scan found a connection with a channel.
    pub(super) has_clients: bool,
    /// When a connection that was not silent last closed, and whether no other did at that time.
    last_loss: (Time, bool),
    /// The feed's height, when it was first seen, and whether it came late.
    last_block: (Height, Time, bool),
    /// The end of the last interruption of the feed. A run of slow blocks is only one.
    feed_resume_time: Time,
}

impl PresenceMonitor {
    pub fn get_deadline(&self) -> Time {
        let check_time = self.checks.first().map_or(Time::MAX, |&(time, _)| time);
        check_time.min(self.scan_time + SCAN_PERIOD)
    }

    pub(super) fn request_check(
        &mut self,
        (index, delegation): (DelegationIndex, &mut Delegation),
        time: Time,
    ) {
        if delegation.presence.check_time.is_none_or(|scheduled| time < scheduled) {
            delegation.presence.check_time = Some(time);
            self.checks.insert((time, index));
        }
    }

    /// Follows the start of a delegation on this executor.
    pub fn add_delegation(&mut self, index: DelegationIndex, delegation: &mut Delegation) {
        let Delegation { assignment, start_time, .. } = *delegation;
        delegation.presence.restart_time = start_time;
        if delegation.is_promoted || assignment.number != assignment.origin {
            delegation.presence.state.undecided = u64::MAX;
            self.request_check((index, delegation), start_time + SILENCE_TIMEOUT);
        }
    }

    /// Returns the time from which the slots of a closing connection or channel are silent.
    pub(super) fn get_loss_time(&self, connection: &Connection) -> Time {
        connection.input_time.max(if connection.is_silent { Time::ZERO } else { self.scan_time })
    }

    /// Precedes the removal of a closed connection's channels.
    pub(super) fn record_connection_loss(&mut self, connection: &Connection) {
        if !connection.is_silent && connection.has_channels() {
            let time = self.get_loss_time(connection);
            self.last_loss = (time, time - self.last_loss.0 > COMMON_LOSS_INTERVAL);
        }
    }

    /// Follows the closing of `channel`. Its slot stays connected until the timeout.
    pub(super) fn record_channel_loss(
        &mut self,
        delegation: &mut Delegation,
        channel: &Channel,
        heard_time: Time,
    ) {
        if let Some(slot) = channel.slot.map(|position| delegation.get_slot_index(position))
            && delegation.presence.is_connected(slot)
        {
            delegation.presence.lost_channels.push(LostChannel { slot, heard_time });
            self.request_check((channel.delegation, delegation), heard_time + SILENCE_TIMEOUT);
        }
    }

    pub(super) fn record_height(&mut self, height: Height, now: Time) {
        let (last_height, time, was_late) = self.last_block;
        if height != last_height {
            let is_late = now - time > MAX_BLOCK_INTERVAL;
            self.last_block = (height, now, is_late);
            if is_late && !was_late {
                self.feed_resume_time = now;
            }
        }
    }

    pub(super) fn is_feed_interrupted(&self, now: Time) -> bool {
        now - self.last_block.1 > MAX_BLOCK_AGE || now < self.feed_resume_time + SILENCE_TIMEOUT
    }

    /// Whether this executor is known to have been reachable during a silence from `start` to `end`.
    /// If its last client has left by itself, there is nobody whom it could have heard.
    pub(super) fn was_reachable(&self, start: Time, end: Time) -> bool {
        let (loss_time, is_single_loss) = self.last_loss;
        end <= self.heard_time + MAX_PING_INTERVAL
            || (!self.has_clients && is_single_loss && start <= loss_time)
    }
}
