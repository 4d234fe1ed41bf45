//! Reads the state of new delegations, and the keys that are added to them, from a voter.
//!
//! The feed only announces a grant. Its state follows on the same connection, in ranges that this
//! side requests within a window, so it delays a block by a bounded time on a link of any speed.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use leasehold_protocol::limits::{INITIAL_INTAKE_BYTES, MAX_GRANT_READ_BYTES};
use leasehold_protocol::wire::{RequestId, decode_value};
use leasehold_protocol::{
    AdditionGrant, AdditionNotice, DelegationNumber, Error, Grant, GrantNotice, GrantRange, Height,
    Terms, Time,
};

use super::flow_window::FlowWindow;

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
    number: DelegationNumber,
}

/// Reads one delegation's grant or additions, one after the other.
struct Load {
    key: QueueKey,
    /// That of the grant, with the feed's events since. `None` for additions alone.
    notice: Option<GrantNotice>,
    announced: AdditionNotice,
    /// The number of the addition that is being read, or 0 for the grant.
    addition: u32,
    /// The start of its encoding.
    received: Vec<u8>,
    /// Where the next range starts, or `GrantRange::END` if the last one has been requested.
    next_offset: u32,
    grant: Option<Grant>,
    additions: Vec<(u32, AdditionGrant)>,
}

impl Load {
    fn new(
        key: QueueKey,
        notice: Option<GrantNotice>,
        announced: AdditionNotice,
        addition: u32,
    ) -> Self {
        let (received, additions) = (Vec::new(), Vec::new());
        Self { key, notice, announced, addition, received, next_offset: 0, grant: None, additions }
    }

    /// Decodes what has been received, and moves on to the next addition.
    fn decode_received(&mut self) -> Result<(), Error> {
        let encoding = std::mem::take(&mut self.received);
        if self.addition == 0 {
            self.addition = self.grant.insert(decode_value(&encoding)?).keys.get_addition_count();
        } else {
            self.additions.push((self.addition, decode_value(&encoding)?));
        }
        (self.addition, self.next_offset) = (self.addition + 1, 0);
        self.key.byte_count = self.announced.byte_count;
        Ok(())
    }
}

/// What has arrived for one delegation. A grant comes with all additions that were announced, so
/// that a replay finds its keys.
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
    loads: BTreeMap<DelegationNumber, Load>,
    /// The loads that have ranges left to request.
    queue: BTreeSet<QueueKey>,
    requests: VecDeque<(RequestId, Vec<GrantRange>)>,
    /// The loads that have the whole encoding of this `Load::addition`.
    completed: VecDeque<(DelegationNumber, u32)>,
    /// The loads that a voter had no state for. The next block ends them, or queues them again.
    failed: Vec<DelegationNumber>,
    /// The sums of `GrantNotice::byte_count` over all notices, and over those no longer in `loads`.
    granted_bytes: u64,
    loaded_bytes: u64,
    /// The greatest `Commit::intake_limit` that the ledger has included.
    intake_limit: u64,
    /// Nothing is requested while this is set.
    pub resume_at: Option<Time>,
}

impl Default for Loader {
    fn default() -> Self {
        Self {
            window: FlowWindow::new(TARGET_DELAY),
            loads: BTreeMap::new(),
            queue: BTreeSet::new(),
            requests: VecDeque::new(),
            completed: VecDeque::new(),
            failed: Vec::new(),
            granted_bytes: 0,
            loaded_bytes: 0,
            intake_limit: INITIAL_INTAKE_BYTES,
            resume_at: None,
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

    /// Returns the notices of the grants that are being read.
    pub fn iterate_grants(&self) -> impl Iterator<Item = &GrantNotice> {
        self.loads.values().filter_map(|load| load.notice.as_ref())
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
        let key = QueueKey { is_unrevoked: true, height, byte_count, number };
        self.loads.insert(number, Load::new(key, Some(notice), additions, 0));
        self.queue.insert(key);
        self.granted_bytes += u64::from(byte_count);
    }

    /// Counts a grant that will not be read as loaded, because the ledger has added it to the intake.
    pub fn skip_grant(&mut self, notice: GrantNotice) {
        self.granted_bytes += u64::from(notice.byte_count);
        self.loaded_bytes += u64::from(notice.byte_count);
    }

    /// Reads the last announced addition, after whatever is being read already.
    pub fn add_addition(
        &mut self,
        height: Height,
        number: DelegationNumber,
        announced: AdditionNotice,
    ) {
        if let Some(load) = self.loads.get_mut(&number) {
            load.announced = announced;
        } else {
            let key =
                QueueKey { is_unrevoked: true, height, byte_count: announced.byte_count, number };
            self.loads.insert(number, Load::new(key, None, announced, announced.count));
            self.queue.insert(key);
        }
    }

    pub fn set_terms(&mut self, number: DelegationNumber, terms: Terms) {
        let notice = self.loads.get_mut(&number).and_then(|load| load.notice.as_mut());
        notice.into_iter().for_each(|notice| notice.terms = terms);
    }

    pub fn mark_revoked(&mut self, number: DelegationNumber) {
        let Some(load) = self.loads.get_mut(&number) else { return };
        let was_queued = self.queue.remove(&load.key);
        load.key.is_unrevoked = false;
        self.queue.extend(was_queued.then_some(load.key));
    }

    pub fn cancel_load(&mut self, number: DelegationNumber) {
        self.remove_load(number);
    }

    fn remove_load(&mut self, number: DelegationNumber) -> Option<Load> {
        let load = self.loads.remove(&number)?;
        self.queue.remove(&load.key);
        self.loaded_bytes += load.notice.map_or(0, |notice| notice.byte_count.into());
        Some(load)
    }

    /// Requests the unanswered ranges again, because the voter or the connection has changed.
    /// Every voter has the same encoding, so what has arrived is kept.
    pub fn reset(&mut self, now: Time) {
        self.window.reset(now);
        let unanswered = self.requests.drain(..).flat_map(|(_, ranges)| ranges);
        self.failed.extend(unanswered.map(|range| range.number));
        self.retry_failed_loads();
    }

    pub fn retry_failed_loads(&mut self) {
        for number in self.failed.drain(..) {
            if let Some(load) = self.loads.get_mut(&number) {
                load.next_offset = load.received.len() as u32;
                self.queue.insert(load.key);
            }
        }
    }

    /// Returns the ranges of request `id`, or `None` if there is nothing to request now.
    pub fn poll_request(&mut self, id: RequestId, now: Time) -> Option<Vec<GrantRange>> {
        if self.resume_at.is_some() {
            return None;
        }
        // A backlog in this process counts like one on the link.
        let max_bytes = self.window.get_transfer_bytes().filter(|_| self.completed.is_empty())?;
        let max_bytes = max_bytes.min(MAX_GRANT_READ_BYTES / 2) as u32;
        let (mut ranges, mut byte_count) = (Vec::new(), 0);
        while byte_count < max_bytes
            && let Some(&key) = self.queue.first()
        {
            let load = self.loads.get_mut(&key.number).expect("a queued load exists");
            let start = load.next_offset;
            let length = key.byte_count.saturating_sub(start).min(max_bytes - byte_count);
            byte_count += length;
            load.next_offset += length;
            // `byte_count` is an estimate, so the last range is open.
            if load.next_offset >= key.byte_count {
                load.next_offset = GrantRange::END;
                self.queue.pop_first();
            }
            ranges.push(GrantRange {
                number: key.number,
                addition: load.addition,
                start,
                end: load.next_offset,
            });
        }
        ranges.first()?;
        self.window.record_transfer(id, byte_count as usize, now);
        self.requests.push_back((id, ranges.clone()));
        Some(ranges)
    }

    pub fn handle_parts(&mut self, id: RequestId, parts: Vec<Option<Bytes>>, now: Time) {
        let Some((_, ranges)) = self.requests.pop_front_if(|(awaited, _)| *awaited == id) else {
            return;
        };
        self.window.record_answer(id, now);
        let parts = parts.into_iter().chain(std::iter::repeat(None));
        for (GrantRange { number, addition, start, end }, part) in ranges.into_iter().zip(parts) {
            let load = self.loads.get_mut(&number).filter(|load| load.addition == addition);
            let Some(load) = load else { continue };
            match part {
                None => self.failed.push(number),
                // An earlier range failed, or a retry has already supplied this one.
                Some(_) if load.received.len() != start as usize => {}
                Some(bytes) => {
                    load.received.extend_from_slice(&bytes);
                    if bytes.len() < (end - start) as usize {
                        self.queue.remove(&load.key);
                        self.completed.push_back((number, addition));
                    }
                }
            }
        }
    }

    /// Returns the next load that is complete.
    pub fn poll_loaded(&mut self) -> Option<Loaded> {
        loop {
            let (number, addition) = self.completed.pop_front()?;
            let load = self.loads.get_mut(&number).filter(|load| load.addition == addition);
            let Some(load) = load else { continue };
            self.queue.remove(&load.key);
            match load.decode_received() {
                Ok(()) if load.addition <= load.announced.count => _ = self.queue.insert(load.key),
                Ok(()) => {
                    let Load { key, notice, grant, additions, .. } = self.remove_load(number)?;
                    let grant = grant.zip(notice);
                    return Some(Loaded {
                        number,
                        grant,
                        is_revoked: !key.is_unrevoked,
                        additions,
                    });
                }
                Err(error) => {
                    tracing::error!(%number, %error, "cannot decode a grant");
                    self.failed.push(number);
                }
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
