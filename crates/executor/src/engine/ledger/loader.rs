//! Reads the state of new delegations, and the keys that are added to them, from a voter.
//!
//! The feed only announces a grant. Its state follows on the same connection, in ranges that this
//! side requests within a window, so it delays a block by a bounded time on a link of any speed.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use leasehold_protocol::limits::{BLOCK_TIME, INITIAL_INTAKE_BYTES, MAX_GRANT_READ_BYTES};
use leasehold_protocol::wire::{RequestId, decode_value};
use leasehold_protocol::{
    AdditionGrant, AdditionNotice, DelegationNumber, Error, Grant, GrantNotice, GrantRange, Height,
    Terms, Time,
};

use super::download_monitor::{DownloadMark, DownloadMonitor};
use super::flow_window::{FlowWindow, MIN_WINDOW_BYTES};
use super::timers::DOWNLOAD_STALL_BLOCKS;

/// A credit that is delayed by this much still reaches the executor before its deadline.
const TARGET_DELAY: Duration = Duration::from_millis(100);
/// The ledger may grant this many windows ahead of the loading, which take about 1.6 s.
const INTAKE_WINDOWS: u64 = 16;
const MIN_INTAKE_BYTES: u64 = 256 * 1024;

/// Revoked delegations have a deadline, so they are first. Within a block, small ones are.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct QueueKey {
    is_unrevoked: bool,
    height: Height,
    byte_count: u32,
    id: ReadId,
}

/// A delegation, and the number of one of its additions or 0 for its grant.
type ReadId = (DelegationNumber, u32);

/// Reads the encoding of one grant or addition.
struct Read {
    key: QueueKey,
    /// The start of the encoding.
    received: Vec<u8>,
    /// Where the next range starts, or `GrantRange::END` if the last one has been requested.
    next_offset: u32,
}

/// Collects one delegation's grant and additions, which are read concurrently and delivered in order.
struct Load {
    is_revoked: bool,
    height: Height,
    /// When it started, or last completed a read.
    start: DownloadMark,
    /// That of the grant, with the feed's events since. `None` once only additions remain.
    notice: Option<GrantNotice>,
    announced: AdditionNotice,
    /// The last addition that is delivered or has a `Read`. `None` until the grant has told the first.
    requested_count: Option<u32>,
    grant: Option<Grant>,
    /// The number of the next addition to deliver.
    next_addition: u32,
    additions: BTreeMap<u32, AdditionGrant>,
}

impl Load {
    fn new(
        (height, start): (Height, DownloadMark),
        notice: Option<GrantNotice>,
        announced: AdditionNotice,
    ) -> Self {
        Self {
            is_revoked: false,
            height,
            start,
            requested_count: notice.is_none().then(|| announced.count - 1),
            notice,
            announced,
            grant: None,
            next_addition: announced.count,
            additions: BTreeMap::new(),
        }
    }

    fn decode_read(&mut self, addition: u32, encoding: &[u8]) -> Result<(), Error> {
        if addition == 0 {
            let count = self.grant.insert(decode_value(encoding)?).keys.get_addition_count();
            (self.requested_count, self.next_addition) = (Some(count), count + 1);
        } else {
            self.additions.insert(addition, decode_value(encoding)?);
        }
        Ok(())
    }

    /// Returns what is complete, unless that is nothing.
    fn take_loaded(&mut self, number: DelegationNumber) -> Option<Loaded> {
        self.requested_count?;
        let is_consecutive = |&(expected, &number): &(u32, &u32)| expected == number;
        let count = (self.next_addition..).zip(self.additions.keys()).take_while(is_consecutive);
        let end = self.next_addition + count.count() as u32;
        let required =
            self.notice.as_ref().map_or(self.next_addition, |notice| notice.additions.count);
        if end <= required {
            return None;
        }
        self.next_addition = end;
        let additions = self.additions.extract_if(..end, |_, _| true).collect();
        let grant = self.grant.take().zip(self.notice.take());
        Some(Loaded { number, grant, is_revoked: self.is_revoked, additions })
    }
}

/// What has arrived for one delegation. A grant comes with all additions that preceded it, so that a
/// replay finds its keys.
pub(in crate::engine) struct Loaded {
    pub number: DelegationNumber,
    /// The terms, and whether it is revoked, reflect the feed's events since the grant.
    pub grant: Option<(Grant, GrantNotice)>,
    pub is_revoked: bool,
    /// With their numbers, which ascend.
    pub additions: Vec<(u32, AdditionGrant)>,
}

/// Lives as long as one lease.
pub(in crate::engine) struct Loader {
    window: FlowWindow,
    pub monitor: DownloadMonitor,
    loads: BTreeMap<DelegationNumber, Load>,
    reads: BTreeMap<ReadId, Read>,
    /// The reads that have ranges left to request.
    queue: BTreeSet<QueueKey>,
    requests: VecDeque<(RequestId, Vec<GrantRange>)>,
    /// The reads that have their whole encoding.
    completed: VecDeque<ReadId>,
    /// The reads that a voter had no state for. The next block ends them, or queues them again.
    failed: Vec<ReadId>,
    /// The sums of `GrantNotice::byte_count` over all notices, and over those delivered or dropped.
    granted_bytes: u64,
    loaded_bytes: u64,
    /// The greatest `Commit::intake_limit` that the ledger has included.
    intake_limit: u64,
    /// Nothing is requested while this is set.
    pub resume_at: Option<Time>,
    /// No stalled load is revoked before this height, because earlier revokes may be on their way.
    pub revoke_height: Height,
}

impl Default for Loader {
    fn default() -> Self {
        Self {
            window: FlowWindow::new(TARGET_DELAY),
            monitor: DownloadMonitor::default(),
            loads: BTreeMap::new(),
            reads: BTreeMap::new(),
            queue: BTreeSet::new(),
            requests: VecDeque::new(),
            completed: VecDeque::new(),
            failed: Vec::new(),
            granted_bytes: 0,
            loaded_bytes: 0,
            intake_limit: INITIAL_INTAKE_BYTES,
            resume_at: None,
            revoke_height: Height::ZERO,
        }
    }
}

impl Loader {
    pub fn count_loads(&self) -> usize {
        self.loads.len()
    }

    pub fn is_loading(&self, number: DelegationNumber) -> bool {
        self.loads.contains_key(&number)
    }

    pub fn is_loading_grant(&self, number: DelegationNumber) -> bool {
        self.loads.get(&number).is_some_and(|load| load.notice.is_some())
    }

    /// Returns the notices of the grants that are being read.
    pub fn iterate_grants(&self) -> impl Iterator<Item = &GrantNotice> {
        self.loads.values().filter_map(|load| load.notice.as_ref())
    }

    /// Returns the unrevoked delegations whose load has stalled, with the blocks since an answer.
    pub fn list_stalled_loads(&self) -> Vec<(DelegationNumber, u64)> {
        if !self.monitor.has_repeated_failures() {
            return Vec::new();
        }
        (self.loads.iter().filter(|(_, load)| !load.is_revoked))
            .map(|(&number, load)| (number, self.monitor.count_stalled_blocks(load.start)))
            .filter(|&(_, block_count)| block_count >= DOWNLOAD_STALL_BLOCKS)
            .collect()
    }

    pub fn has_completed_loads(&self) -> bool {
        !self.completed.is_empty()
    }

    /// Returns when the connection should be replaced.
    pub fn get_deadline(&self) -> Time {
        self.window.get_deadline()
    }

    pub fn has_backlog(&self) -> bool {
        self.window.has_backlog()
    }

    pub fn add_grant(&mut self, height: Height, notice: GrantNotice) {
        let GrantNotice { number, byte_count, additions, .. } = notice;
        self.cancel_load(number);
        let start = (height, self.monitor.get_mark());
        self.loads.insert(number, Load::new(start, Some(notice), additions));
        self.start_read(QueueKey { is_unrevoked: true, height, byte_count, id: (number, 0) });
        self.granted_bytes += u64::from(byte_count);
    }

    fn start_read(&mut self, key: QueueKey) {
        self.reads.insert(key.id, Read { key, received: Vec::new(), next_offset: 0 });
        self.queue.insert(key);
    }

    /// Starts the reads of the delegation's announced additions, once it is known which it lacks.
    fn request_additions(&mut self, number: DelegationNumber) {
        let Some(load) = self.loads.get_mut(&number) else { return };
        let Some(requested_count) = &mut load.requested_count else { return };
        let AdditionNotice { count, byte_count } = load.announced;
        let first = std::mem::replace(requested_count, count.max(*requested_count)) + 1;
        let (is_unrevoked, height) = (!load.is_revoked, load.height);
        for addition in first..=count {
            self.start_read(QueueKey { is_unrevoked, height, byte_count, id: (number, addition) });
        }
    }

    /// Counts a grant that will not be read as loaded, because the ledger has added it to the intake.
    pub fn skip_grant(&mut self, notice: &GrantNotice) {
        self.granted_bytes += u64::from(notice.byte_count);
        self.loaded_bytes += u64::from(notice.byte_count);
    }

    /// Reads the last announced addition, beside whatever is being read already.
    pub fn add_addition(
        &mut self,
        height: Height,
        number: DelegationNumber,
        announced: AdditionNotice,
    ) {
        let start = (height, self.monitor.get_mark());
        let load = self.loads.entry(number).or_insert_with(|| Load::new(start, None, announced));
        load.announced = announced;
        if load.notice.is_none() {
            load.height = height;
        }
        self.request_additions(number);
    }

    pub fn set_terms(&mut self, number: DelegationNumber, terms: &Terms) {
        let notice = self.loads.get_mut(&number).and_then(|load| load.notice.as_mut());
        notice.into_iter().for_each(|notice| notice.terms = terms.clone());
    }

    /// Returns false if it cancels the read of an addition.
    pub fn mark_revoked(&mut self, number: DelegationNumber) -> bool {
        let Some(load) = self.loads.get_mut(&number) else { return true };
        // The final checkpoint needs no addition, and this one may be blocking the connection.
        if load.notice.is_none() && self.monitor.has_repeated_failures() {
            self.cancel_load(number);
            return false;
        }
        load.is_revoked = true;
        self.raise_priority(number);
        true
    }

    pub fn clear_revoked(&mut self, number: DelegationNumber) {
        self.loads.entry(number).and_modify(|load| load.is_revoked = false);
    }

    /// Reads the delegation ahead of those without a deadline.
    pub fn raise_priority(&mut self, number: DelegationNumber) {
        for (_, read) in self.reads.range_mut((number, 0)..=(number, u32::MAX)) {
            let was_queued = self.queue.remove(&read.key);
            read.key.is_unrevoked = false;
            self.queue.extend(was_queued.then_some(read.key));
        }
    }

    pub fn cancel_load(&mut self, number: DelegationNumber) {
        let Some(load) = self.loads.remove(&number) else { return };
        self.loaded_bytes += load.notice.map_or(0, |notice| notice.byte_count.into());
        for (_, read) in self.reads.extract_if((number, 0)..=(number, u32::MAX), |_, _| true) {
            self.queue.remove(&read.key);
        }
        self.completed.retain(|id| id.0 != number);
    }

    /// Requests the unanswered ranges again, because the voter or the connection has changed.
    /// Every voter has the same encoding, so what has arrived is kept. Returns whether a request
    /// had timed out, and not for the first time since the last progress.
    pub fn reset(&mut self, now: Time) -> bool {
        let is_timeout = self.window.is_delayed_by(BLOCK_TIME, now);
        self.monitor.reset_connection(is_timeout);
        self.window.reset(now);
        let unanswered = self.requests.drain(..).flat_map(|(_, ranges)| ranges);
        self.failed.extend(unanswered.map(|range| (range.number, range.addition)));
        self.retry_failed_loads();
        is_timeout && self.monitor.has_repeated_failures()
    }

    pub fn complete_block(&mut self) {
        self.monitor.record_block();
        if !self.failed.is_empty() {
            self.monitor.record_failure();
        }
        self.retry_failed_loads();
    }

    fn retry_failed_loads(&mut self) {
        for id in self.failed.drain(..) {
            if let Some(read) = self.reads.get_mut(&id) {
                read.next_offset = read.received.len() as u32;
                self.queue.insert(read.key);
            }
        }
    }

    /// Returns the ranges of request `id`, or `None` if there is nothing to request now.
    /// `round_trip` is that of the renewals, which is known also while nothing is loaded.
    pub fn poll_request(
        &mut self,
        id: RequestId,
        round_trip: Duration,
        now: Time,
    ) -> Option<Vec<GrantRange>> {
        if self.resume_at.is_some() {
            return None;
        }
        // A backlog in this process counts like one on the link.
        let max_bytes = self.window.get_transfer_bytes().filter(|_| self.completed.is_empty())?;
        let max_bytes = match self.monitor.needs_small_answers() {
            false => max_bytes.min(MAX_GRANT_READ_BYTES / 2) as u32,
            // Two answers could share one large packet.
            true if !self.requests.is_empty() => return None,
            true => MIN_WINDOW_BYTES as u32 / 2,
        };
        let (mut ranges, mut byte_count) = (Vec::new(), 0);
        while byte_count < max_bytes
            && let Some(&key) = self.queue.first()
        {
            let read = self.reads.get_mut(&key.id).expect("a queued read exists");
            let (start, (number, addition)) = (read.next_offset, key.id);
            let length = key.byte_count.saturating_sub(start).min(max_bytes - byte_count);
            byte_count += length;
            read.next_offset += length;
            // `byte_count` is an estimate, so the last range is open.
            if read.next_offset >= key.byte_count {
                read.next_offset = GrantRange::END;
                self.queue.pop_first();
            }
            ranges.push(GrantRange { number, addition, start, end: read.next_offset });
        }
        ranges.first()?;
        self.window.raise_round_trip(round_trip);
        self.window.record_transfer(id, byte_count as usize, now);
        self.requests.push_back((id, ranges.clone()));
        Some(ranges)
    }

    pub fn handle_parts(&mut self, id: RequestId, parts: Vec<Option<Bytes>>, now: Time) {
        let Some((_, ranges)) = self.requests.pop_front_if(|(awaited, _)| *awaited == id) else {
            return;
        };
        self.window.record_answer(id, now);
        self.monitor.record_answer(parts.iter().flatten().map(Bytes::len).sum());
        let parts = parts.into_iter().chain(std::iter::repeat(None));
        for (GrantRange { number, addition, start, end }, part) in ranges.into_iter().zip(parts) {
            let Some(read) = self.reads.get_mut(&(number, addition)) else { continue };
            match part {
                None => self.failed.push((number, addition)),
                // An earlier range failed, or a retry has already supplied this one.
                Some(_) if read.received.len() != start as usize => {}
                Some(bytes) => {
                    read.received.extend_from_slice(&bytes);
                    if bytes.len() < (end - start) as usize {
                        self.queue.remove(&read.key);
                        self.completed.push_back((number, addition));
                    }
                }
            }
        }
    }

    /// Returns the next grant or additions that can be applied.
    pub fn poll_loaded(&mut self) -> Option<Loaded> {
        loop {
            let id @ (number, addition) = self.completed.pop_front()?;
            let Some((read, load)) = self.reads.get_mut(&id).zip(self.loads.get_mut(&number))
            else {
                continue;
            };
            self.queue.remove(&read.key);
            if let Err(error) = load.decode_read(addition, &std::mem::take(&mut read.received)) {
                tracing::error!(%number, %error, "cannot decode a grant");
                self.failed.push(id);
                continue;
            }
            self.reads.remove(&id);
            let loaded = load.take_loaded(number);
            load.start = self.monitor.get_mark();
            if load.notice.is_none() && load.next_addition > load.announced.count {
                self.loads.remove(&number);
            }
            self.request_additions(number);
            if let Some(loaded) = loaded {
                self.loaded_bytes += loaded.grant.as_ref().map_or(0, |it| it.1.byte_count.into());
                return Some(loaded);
            }
        }
    }

    /// Returns the value for `Commit::intake_limit`.
    pub fn get_intake_limit(&self) -> u64 {
        self.loaded_bytes + self.get_intake_bytes()
    }

    pub fn confirm_intake_limit(&mut self, intake_limit: u64) {
        self.intake_limit = self.intake_limit.max(intake_limit);
    }

    /// Whether placement could stop before the next periodic renewal raises the limit.
    pub fn is_intake_low(&self) -> bool {
        self.intake_limit.saturating_sub(self.granted_bytes) < self.get_intake_bytes() / 2
    }

    /// Whether a renewal should be sent only to raise the limit.
    pub fn needs_intake_update(&self) -> bool {
        self.is_intake_low() && self.get_intake_limit() > self.intake_limit.max(self.granted_bytes)
    }

    fn get_intake_bytes(&self) -> u64 {
        let is_limited = self.window.get_limiting_bytes_per_s().is_some();
        let min_bytes = if is_limited { MIN_INTAKE_BYTES } else { INITIAL_INTAKE_BYTES };
        (self.window.get_window_bytes() as u64 * INTAKE_WINDOWS).max(min_bytes)
    }
}
