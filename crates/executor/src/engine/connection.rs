//! Client connections: their channels, their buffers and their heartbeats.

use std::collections::VecDeque;
use std::ops::{Index, IndexMut};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use leasehold_protocol::limits::HEARTBEAT_INTERVAL;
use leasehold_protocol::wire::{ChannelId, ExecutorResponse, append_value};
use leasehold_protocol::{Time, prefetch_address, prefetch_memory};
use slab::Slab;

use super::authorization::{Authorization, VerifiedToken};
use super::delegation::DelegationIndex;

/// Reused after `Engine::close_connection`.
pub type ConnectionId = usize;

/// Above this much unsent output, a connection's requests wait.
pub(super) const PAUSE_OUTPUT_BYTES: usize = 256 * 1024;
/// Notices cannot wait, so above this much the connection is closed.
pub(super) const MAX_OUTPUT_BYTES: usize = 8 * 1024 * 1024;
/// An empty buffer keeps at most this capacity.
const RETAINED_BUFFER_BYTES: usize = 32 * 1024;
/// From this age on, a heartbeat accompanies other output, where it costs no system call.
const HEARTBEAT_MIN_AGE: Duration = Duration::from_millis(200);
/// Heartbeats that are due within this time are sent together.
const HEARTBEAT_SCAN_PERIOD: Duration = Duration::from_millis(100);
/// Above this many connections, a write for each `Committed` would be a burst of milliseconds.
const MAX_EAGER_CONNECTIONS: usize = 128;
/// How long after a connection's last output a `Committed` may then wait for the next response.
const WATERMARK_DELAY: Duration = Duration::from_millis(120);

pub(super) struct Channel {
    pub delegation: DelegationIndex,
    /// An index into the delegation's `slots`. `None` for an observer.
    pub slot_index: Option<u8>,
    pub authorization: Authorization,
}

#[derive(Default)]
pub(super) struct Connection {
    pub channels: Vec<Option<Channel>>,
    output: Vec<u8>,
    /// Whole requests that were received but not handled yet.
    pub backlog: Bytes,
    /// Encoded `Open` requests for delegations that the feed has not reached.
    pub deferred_opens: Vec<u8>,
    /// The last valid token, so that its signature is verified once.
    pub verified_token: Option<Arc<VerifiedToken>>,
    pub is_disconnecting: bool,
    heartbeat_time: Option<Time>,
    output_time: Time,
    /// The output has a `Committed` for which the connection is in no queue.
    has_delayed_output: bool,
    is_in_response_queue: bool,
    is_in_notice_queue: bool,
    is_in_backlog_queue: bool,
}

impl Connection {
    #[inline]
    pub fn get_channel(&self, channel: ChannelId) -> Option<&Channel> {
        self.channels.get(channel as usize)?.as_ref()
    }

    #[inline]
    pub fn append_message(&mut self, message: &ExecutorResponse<'_>) {
        append_value(&mut self.output, message);
    }

    #[inline]
    pub fn get_output_bytes(&self) -> usize {
        self.output.len()
    }

    /// Prefetches the first channel, and the position of the next output.
    pub fn prefetch_buffers(&self) {
        self.channels.first().inspect(|channel| prefetch_memory(*channel));
        prefetch_address(self.output.as_ptr().wrapping_add(self.output.len()));
    }

    pub fn get_buffered_bytes(&self) -> usize {
        self.output.capacity()
            + self.backlog.len()
            + self.deferred_opens.capacity()
            + self.channels.capacity() * size_of::<Option<Channel>>()
    }
}

/// The queues may hold stale IDs: only a connection's own flag makes an entry count.
#[derive(Default)]
pub(super) struct Connections {
    table: Slab<Connection>,
    response_queue: VecDeque<ConnectionId>,
    notice_queue: VecDeque<ConnectionId>,
    backlog_queue: VecDeque<ConnectionId>,
    heartbeat_scan_at: Time,
}

impl Connections {
    pub fn insert(&mut self, now: Time) -> ConnectionId {
        let id = self.table.insert(Connection::default());
        self.heartbeat_scan_at = self.heartbeat_scan_at.min(now + HEARTBEAT_SCAN_PERIOD);
        self.queue_notice(id);
        id
    }

    pub fn remove(&mut self, id: ConnectionId) {
        self.table.remove(id);
    }

    pub fn len(&self) -> usize {
        self.table.len()
    }

    pub fn get_mut(&mut self, id: ConnectionId) -> Option<&mut Connection> {
        self.table.get_mut(id)
    }

    pub fn iter(&self) -> impl Iterator<Item = (ConnectionId, &Connection)> {
        self.table.iter()
    }

    #[inline]
    pub fn send_response(&mut self, id: ConnectionId, message: &ExecutorResponse<'_>) {
        self.table[id].append_message(message);
        self.queue_response(id);
    }

    pub fn send_notice(&mut self, id: ConnectionId, message: &ExecutorResponse<'_>) {
        self.table[id].append_message(message);
        self.queue_notice(id);
    }

    /// Sends a `Committed`. With many connections, it preferably accompanies a response.
    pub fn send_watermark(&mut self, id: ConnectionId, message: &ExecutorResponse<'_>) {
        if self.table.len() <= MAX_EAGER_CONNECTIONS {
            return self.send_notice(id, message);
        }
        let connection = &mut self.table[id];
        connection.append_message(message);
        connection.has_delayed_output = true;
        self.heartbeat_scan_at =
            self.heartbeat_scan_at.min(connection.output_time + WATERMARK_DELAY);
    }

    fn queue_notice(&mut self, id: ConnectionId) {
        if !std::mem::replace(&mut self.table[id].is_in_notice_queue, true) {
            self.notice_queue.push_back(id);
        }
    }

    /// Makes the connection's backlog runnable, unless its output must drain first.
    pub fn queue_backlog(&mut self, id: ConnectionId) {
        let connection = &mut self.table[id];
        if !connection.backlog.is_empty()
            && connection.output.len() < PAUSE_OUTPUT_BYTES
            && !std::mem::replace(&mut connection.is_in_backlog_queue, true)
        {
            self.backlog_queue.push_back(id);
        }
    }

    /// Also serves to tell the driver that the connection accepts input again.
    #[inline]
    pub fn queue_response(&mut self, id: ConnectionId) {
        if !std::mem::replace(&mut self.table[id].is_in_response_queue, true) {
            self.response_queue.push_back(id);
        }
    }

    pub fn poll_responses(&mut self) -> Option<ConnectionId> {
        pop_flagged(&mut self.response_queue, &mut self.table, |c| &mut c.is_in_response_queue)
    }

    pub fn poll_notices(&mut self) -> Option<ConnectionId> {
        pop_flagged(&mut self.notice_queue, &mut self.table, |c| &mut c.is_in_notice_queue)
    }

    pub fn poll_backlog(&mut self) -> Option<ConnectionId> {
        pop_flagged(&mut self.backlog_queue, &mut self.table, |c| &mut c.is_in_backlog_queue)
    }

    pub fn has_notices(&self) -> bool {
        !self.notice_queue.is_empty()
    }

    pub fn has_runnable_backlog(&self) -> bool {
        !self.backlog_queue.is_empty()
    }

    pub fn take_output(&mut self, id: ConnectionId, now: Time, output: &mut Vec<u8>) {
        let connection = &mut self.table[id];
        output.append(&mut connection.output);
        (connection.output_time, connection.has_delayed_output) = (now, false);
        (connection.is_in_response_queue, connection.is_in_notice_queue) = (false, false);
        if connection.output.capacity() > RETAINED_BUFFER_BYTES {
            connection.output = Vec::new();
        }
        self.queue_backlog(id);
    }

    /// Returns whether the output that is being taken must include a heartbeat.
    pub fn claim_heartbeat(&mut self, id: ConnectionId, now: Time) -> bool {
        let connection = &mut self.table[id];
        let is_due = connection.heartbeat_time.is_none_or(|time| now >= time + HEARTBEAT_MIN_AGE);
        if is_due {
            connection.heartbeat_time = Some(now);
        }
        is_due && !connection.is_disconnecting
    }

    /// Sends every connection a heartbeat at once, because its content has changed.
    pub fn force_heartbeats(&mut self) {
        self.table.iter_mut().for_each(|(_, connection)| connection.heartbeat_time = None);
        self.heartbeat_scan_at = Time::ZERO;
    }

    /// Queues the connections whose heartbeat or delayed output is due.
    pub fn schedule_heartbeats(&mut self, now: Time) {
        if now < self.get_heartbeat_deadline() {
            return;
        }
        let max_age = HEARTBEAT_INTERVAL - HEARTBEAT_SCAN_PERIOD;
        let mut next_due = now + max_age;
        for (id, connection) in &mut self.table {
            let mut due = connection.heartbeat_time.map_or(Time::ZERO, |time| time + max_age);
            if connection.has_delayed_output {
                due = due.min(connection.output_time + WATERMARK_DELAY);
            }
            if due > now {
                next_due = next_due.min(due);
            } else if !std::mem::replace(&mut connection.is_in_notice_queue, true) {
                self.notice_queue.push_back(id);
            }
        }
        self.heartbeat_scan_at = next_due.max(now + HEARTBEAT_SCAN_PERIOD);
    }

    pub fn get_heartbeat_deadline(&self) -> Time {
        if self.table.is_empty() { Time::MAX } else { self.heartbeat_scan_at }
    }
}

fn pop_flagged(
    queue: &mut VecDeque<ConnectionId>,
    table: &mut Slab<Connection>,
    get_flag: impl Fn(&mut Connection) -> &mut bool,
) -> Option<ConnectionId> {
    std::iter::from_fn(|| queue.pop_front())
        .find(|&id| table.get_mut(id).is_some_and(|entry| std::mem::take(get_flag(entry))))
}

impl Index<ConnectionId> for Connections {
    type Output = Connection;

    #[inline]
    fn index(&self, id: ConnectionId) -> &Connection {
        &self.table[id]
    }
}

impl IndexMut<ConnectionId> for Connections {
    #[inline]
    fn index_mut(&mut self, id: ConnectionId) -> &mut Connection {
        &mut self.table[id]
    }
}
