//! The table of client connections, and the queues that say which to serve next.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::ops::{Index, IndexMut};
use std::time::Duration;

use bytes::Bytes;
use leasehold_protocol::limits::HEARTBEAT_INTERVAL;
use leasehold_protocol::wire::ExecutorResponse;
use leasehold_protocol::{GroupId, Time};
use slab::Slab;

use super::connection::{Channel, ChannelAddress, Connection, ConnectionId, OutputTiming};
use super::message_kind::Priority;

/// From this age on, a heartbeat accompanies other output, where it costs no system call.
const HEARTBEAT_MIN_AGE: Duration = Duration::from_millis(200);
/// Heartbeats that are due within this time are sent together.
const HEARTBEAT_SCAN_PERIOD: Duration = Duration::from_millis(100);
/// Above this many connections, a write for each `Committed` would be a burst of milliseconds.
const MAX_EAGER_CONNECTIONS: usize = 128;
/// How long after a connection's last output a `Committed` may then wait for the next response.
const WATERMARK_DELAY: Duration = Duration::from_millis(120);

/// Each retry handles all deferred opens, so it is not repeated for every loaded delegation.
const OPEN_RETRY_PERIOD: Duration = Duration::from_millis(50);

const MAX_UNPACED_SNAPSHOT_BYTES: usize = 2048;
const SNAPSHOT_BYTES_PER_S: f64 = 32_000.0;

/// The queues may hold stale IDs: only a connection's own flag makes an entry count.
#[derive(Default)]
pub(in crate::engine) struct Connections {
    table: Slab<Connection>,
    response_queue: VecDeque<ConnectionId>,
    notice_queue: VecDeque<ConnectionId>,
    tick_queue: VecDeque<ConnectionId>,
    backlog_queue: VecDeque<ConnectionId>,
    /// An entry counts only if it equals its connection's `output_deadline`.
    deadlines: BinaryHeap<Reverse<(Time, ConnectionId)>>,
    /// Connections with deferred opens.
    deferring_queue: VecDeque<ConnectionId>,
    last_serial: u32,
    next_open_retry_at: Time,
    /// Set while the link is congested: the earliest time of the next open with a large snapshot.
    pub next_snapshot_at: Option<Time>,
    heartbeat_scan_at: Time,
}

impl Connections {
    pub fn insert(&mut self, now: Time) -> ConnectionId {
        self.last_serial = self.last_serial.wrapping_add(1);
        let id = self.table.insert(Connection::new(self.last_serial, now));
        self.heartbeat_scan_at = self.heartbeat_scan_at.min(now + HEARTBEAT_SCAN_PERIOD);
        self.queue_output(id, Priority::Notice);
        id
    }

    pub fn remove(&mut self, id: ConnectionId) {
        self.table.remove(id);
    }

    /// Whether a write for each connection takes too little time to delay others.
    pub fn is_eager(&self) -> bool {
        self.table.len() <= MAX_EAGER_CONNECTIONS
    }

    pub fn len(&self) -> usize {
        self.table.len()
    }

    pub fn get(&self, id: ConnectionId) -> Option<&Connection> {
        self.table.get(id)
    }

    /// Returns the connection, unless it has closed since it had `serial`.
    pub fn find_serial(&mut self, id: ConnectionId, serial: u32) -> Option<&mut Connection> {
        self.table.get_mut(id).filter(|connection| connection.serial == serial)
    }

    /// Returns the connections that await a promotion in `group`, which they then no longer do.
    pub fn take_awaiting(&mut self, group: GroupId) -> Vec<ConnectionId> {
        let take_request = |(id, connection): (_, &mut Connection)| {
            let position = connection.awaited_groups.iter().position(|&other| other == group)?;
            connection.awaited_groups.remove(position);
            (!connection.is_disconnecting).then_some(id)
        };
        self.table.iter_mut().filter_map(take_request).collect()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Connection> {
        self.table.iter().map(|(_, connection)| connection)
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Connection> {
        self.table.iter_mut().map(|(_, connection)| connection)
    }

    /// Panics unless `address` is in a delegation's `channels`.
    pub fn get_channel(&self, address: ChannelAddress) -> &Channel {
        self.table[address.connection]
            .get_channel(address.channel)
            .expect("a delegation lists only open channels")
    }

    /// For a message that belongs to no open channel.
    pub fn send_response(&mut self, id: ConnectionId, message: &ExecutorResponse<'_>) {
        self.table[id].append_message(message);
        self.queue_output(id, Priority::Response);
    }

    #[inline(always)]
    pub fn queue_output(&mut self, id: ConnectionId, priority: Priority) {
        let is_eager = self.is_eager();
        let timing = &mut self.table[id].timing;
        let (is_queued, queue) = match priority {
            Priority::Tick if !is_eager => (&mut timing.is_in_tick_queue, &mut self.tick_queue),
            Priority::Response | Priority::Tick => {
                (&mut timing.is_in_response_queue, &mut self.response_queue)
            }
            Priority::BeforeTick if !is_eager => return,
            Priority::Deadline(deadline) => {
                if timing.output_deadline.is_none_or(|earliest| deadline < earliest) {
                    timing.output_deadline = Some(deadline);
                    self.deadlines.push(Reverse((deadline, id)));
                }
                return;
            }
            Priority::Watermark if !is_eager => {
                timing.has_delayed_output = true;
                self.heartbeat_scan_at =
                    self.heartbeat_scan_at.min(timing.output_time + WATERMARK_DELAY);
                return;
            }
            _ => (&mut timing.is_in_notice_queue, &mut self.notice_queue),
        };
        if !std::mem::replace(is_queued, true) {
            queue.push_back(id);
        }
    }

    pub fn append_backlog(&mut self, id: ConnectionId, requests: &[u8]) {
        let connection = &mut self.table[id];
        if !requests.is_empty() && !connection.is_disconnecting {
            let mut backlog = Vec::from(std::mem::take(&mut connection.backlog));
            backlog.extend_from_slice(requests);
            connection.backlog = backlog.into();
            self.queue_backlog(id);
        }
    }

    /// Makes the connection's backlog runnable, unless its output must drain first.
    fn queue_backlog(&mut self, id: ConnectionId) {
        let connection = &mut self.table[id];
        if !connection.backlog.is_empty()
            && !connection.is_output_full()
            && !std::mem::replace(&mut connection.timing.is_in_backlog_queue, true)
        {
            self.backlog_queue.push_back(id);
        }
    }

    /// Takes a runnable backlog. The caller passes what it leaves to `restore_backlog`.
    pub fn poll_backlog(&mut self) -> Option<(ConnectionId, Bytes)> {
        let id =
            pop_flagged(&mut self.backlog_queue, &mut self.table, |t| &mut t.is_in_backlog_queue)?;
        Some((id, std::mem::take(&mut self.table[id].backlog)))
    }

    pub fn restore_backlog(&mut self, id: ConnectionId, remainder: Bytes) {
        self.table[id].backlog = remainder;
        self.queue_backlog(id);
        // This tells the driver that the connection may accept input again.
        self.queue_output(id, Priority::Response);
    }

    /// Returns the buffer of the connection's opens that wait for `retry_deferred_opens`.
    pub fn get_deferred_opens(&mut self, id: ConnectionId) -> &mut Vec<u8> {
        let deferred_opens = &mut self.table[id].deferred_opens;
        if deferred_opens.is_empty() {
            self.deferring_queue.push_back(id);
        }
        deferred_opens
    }

    /// Returns false if an open with a snapshot of `byte_count` bytes must wait. On a congested link,
    /// the replacements of stalled connections would otherwise leave no room for checkpoints.
    pub fn is_snapshot_due(&self, byte_count: usize, now: Time) -> bool {
        byte_count <= MAX_UNPACED_SNAPSHOT_BYTES || self.next_snapshot_at <= Some(now)
    }

    pub fn record_snapshot(&mut self, byte_count: usize, now: Time) {
        if self.next_snapshot_at.is_some() && byte_count > MAX_UNPACED_SNAPSHOT_BYTES {
            let duration = Duration::from_secs_f64(byte_count as f64 / SNAPSHOT_BYTES_PER_S);
            self.next_snapshot_at = Some(now + duration);
        }
    }

    /// Handles the deferred opens again. Those that are still early are deferred again.
    pub fn retry_deferred_opens(&mut self) {
        while let Some(id) = self.deferring_queue.pop_front() {
            if let Some(connection) = self.table.get_mut(id) {
                let opens = std::mem::take(&mut connection.deferred_opens);
                self.append_backlog(id, &opens);
            }
        }
    }

    /// As `retry_deferred_opens`, but at most once per `OPEN_RETRY_PERIOD`.
    pub fn retry_opens_periodically(&mut self, now: Time) {
        if now >= self.next_open_retry_at {
            self.next_open_retry_at = now + OPEN_RETRY_PERIOD;
            self.retry_deferred_opens();
        }
    }

    pub fn poll_responses(&mut self) -> Option<ConnectionId> {
        pop_flagged(&mut self.response_queue, &mut self.table, |t| &mut t.is_in_response_queue)
    }

    pub fn poll_notices(&mut self) -> Option<ConnectionId> {
        pop_flagged(&mut self.notice_queue, &mut self.table, |t| &mut t.is_in_notice_queue)
    }

    pub fn poll_ticks(&mut self) -> Option<ConnectionId> {
        pop_flagged(&mut self.tick_queue, &mut self.table, |t| &mut t.is_in_tick_queue)
    }

    pub fn has_notices(&self) -> bool {
        !self.notice_queue.is_empty() || self.has_waiting_ticks()
    }

    pub fn has_waiting_ticks(&self) -> bool {
        !self.tick_queue.is_empty()
    }

    pub fn has_runnable_backlog(&self) -> bool {
        !self.backlog_queue.is_empty()
    }

    /// `create_heartbeat` receives the connection's received bytes, if a heartbeat is due.
    pub fn take_output(
        &mut self,
        id: ConnectionId,
        now: Time,
        create_heartbeat: impl FnOnce(&Connection) -> ExecutorResponse<'static>,
        output: &mut Vec<u8>,
    ) {
        let connection = &mut self.table[id];
        if connection.timing.heartbeat_time.is_none_or(|time| now >= time + HEARTBEAT_MIN_AGE) {
            connection.timing.heartbeat_time = Some(now);
            if !connection.is_disconnecting {
                connection.append_message(&create_heartbeat(connection));
            }
        }
        connection.move_output(output);
        let timing = &mut connection.timing;
        (timing.output_time, timing.has_delayed_output) = (now, false);
        (timing.is_in_response_queue, timing.is_in_notice_queue) = (false, false);
        (timing.is_in_tick_queue, timing.output_deadline) = (false, None);
        self.queue_backlog(id);
    }

    /// Sends every connection a heartbeat at once, because its content has changed.
    pub fn force_heartbeats(&mut self) {
        self.table.iter_mut().for_each(|(_, connection)| connection.timing.heartbeat_time = None);
        self.heartbeat_scan_at = Time::ZERO;
    }

    /// Queues the connections whose heartbeat or delayed output is due.
    pub fn schedule_output(&mut self, now: Time) {
        while let Some(&Reverse((deadline, id))) = self.deadlines.peek() {
            let is_current = self
                .table
                .get(id)
                .is_some_and(|entry| entry.timing.output_deadline == Some(deadline));
            if is_current && deadline > now {
                break;
            }
            self.deadlines.pop();
            if is_current {
                self.queue_output(id, Priority::Tick);
            }
        }
        if now < self.heartbeat_scan_at {
            return;
        }
        let max_age = HEARTBEAT_INTERVAL - HEARTBEAT_SCAN_PERIOD;
        let mut next_due = now + max_age;
        for (id, Connection { timing, .. }) in &mut self.table {
            let mut due = timing.heartbeat_time.map_or(Time::ZERO, |time| time + max_age);
            if timing.has_delayed_output {
                due = due.min(timing.output_time + WATERMARK_DELAY);
            }
            if due > now {
                next_due = next_due.min(due);
            } else if !std::mem::replace(&mut timing.is_in_notice_queue, true) {
                self.notice_queue.push_back(id);
            }
        }
        self.heartbeat_scan_at = next_due.max(now + HEARTBEAT_SCAN_PERIOD);
    }

    pub fn get_output_deadline(&self) -> Time {
        let deadline = self.deadlines.peek().map_or(Time::MAX, |&Reverse((deadline, _))| deadline);
        if self.table.is_empty() { Time::MAX } else { self.heartbeat_scan_at.min(deadline) }
    }
}

fn pop_flagged(
    queue: &mut VecDeque<ConnectionId>,
    table: &mut Slab<Connection>,
    get_flag: impl Fn(&mut OutputTiming) -> &mut bool,
) -> Option<ConnectionId> {
    std::iter::from_fn(|| queue.pop_front()).find(|&id| {
        table.get_mut(id).is_some_and(|entry| std::mem::take(get_flag(&mut entry.timing)))
    })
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
