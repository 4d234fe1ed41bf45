//! Renews the lease by UDP while its renewal is late, which needs neither a connection nor the
//! feed. See `journal/datagram-renewals.md`.
//!
//! A height from a datagram is used only here. As any commit, these renewals move the self-fence
//! only when the feed shows them.

use std::collections::VecDeque;
use std::time::Duration;

use leasehold_protocol::limits::{BLOCK_TIME, MAX_LEASE_TTL_BLOCKS};
use leasehold_protocol::wire::{Probe, RenewalAnswer, RenewalDatagram, RenewalRequest};
use leasehold_protocol::{Height, NodeIndex, SignedTransaction, Time, TransactionId};

use super::echoes::PROBE_TIMEOUT;
use super::lease::Renewal;
use super::timers::{MAX_FEED_STALL, MAX_PATH_DELAY, MAX_PROMPT_FEED_STALL, POSTDATED_BLOCKS};

/// Covers twice the longest round trip.
const MAX_UNANSWERED_REQUESTS: usize = 25;

#[derive(Default)]
pub(in crate::engine) struct DatagramRenewals {
    /// The greatest known height, and when it became known.
    height: Height,
    height_time: Time,
    /// The connected clock in the first datagram since the feed's last block.
    stall_clock: Option<Duration>,
    /// `None` unless the renewal is late.
    send_at: Option<Time>,
    request_count: u32,
    /// The last voter whose height was current.
    preferred_voter: NodeIndex,
    /// The token, the voter and the time of each request since the last answered one.
    requests: VecDeque<(u64, NodeIndex, Time)>,
    /// The `reference_height`s of the last request, and its transactions. Copies keep their ID.
    reference_heights: [Height; 2],
    transactions: Vec<SignedTransaction>,
    /// Those that a block can still include.
    unconfirmed: Vec<(TransactionId, Renewal)>,
    /// That of the last answer, and its arrival. An old one counts only while the renewal is late.
    round_trip: Duration,
    answer_time: Time,
    /// The last arrival of a probe or an answer.
    arrival_time: Option<Time>,
    /// The silence that preceded a probe since the last answer, and when it ended.
    probe_gap: Option<(Duration, Time)>,
}

impl DatagramRenewals {
    pub fn get_deadline(&self) -> Time {
        self.send_at.unwrap_or(Time::MAX)
    }

    pub fn get_round_trip(&self) -> Duration {
        self.round_trip.min(2 * MAX_PATH_DELAY)
    }

    /// Also covers a delay that began too recently for any answer. Without UDP, it is zero.
    pub fn estimate_round_trip(&self, now: Time) -> Duration {
        let past_gap = self.probe_gap.filter(|&(_, time)| now < time + 2 * MAX_PATH_DELAY);
        let delay = past_gap.map(|it| it.0).max(self.measure_gap(now)).unwrap_or_default();
        self.round_trip.max(2 * delay).min(2 * MAX_PATH_DELAY)
    }

    /// Returns the time since the last datagram, if a delay explains it and `PROBE_INTERVAL` does not.
    fn measure_gap(&self, now: Time) -> Option<Duration> {
        let gaps = PROBE_TIMEOUT..PROBE_TIMEOUT + MAX_PATH_DELAY;
        self.arrival_time.map(|time| now - time).filter(|gap| gaps.contains(gap))
    }

    pub fn record_probe(&mut self, probe: &Probe, now: Time) {
        self.probe_gap = self.measure_gap(now).map(|gap| (gap, now)).or(self.probe_gap);
        self.record_report(probe.voter, probe.height, probe.clock_ms, now);
    }

    /// Ignores a datagram that answers no request, or one before the last answered request.
    pub fn handle_answer(&mut self, datagram: &[u8], now: Time) {
        let Some(answer) = RenewalAnswer::from_datagram(datagram) else { return };
        let Some(index) = self.requests.iter().position(|it| it.0 == answer.token) else { return };
        let (_, voter, send_time) = self.requests[index];
        self.requests.drain(..=index);
        (self.round_trip, self.answer_time, self.probe_gap) = (now - send_time, now, None);
        self.record_report(voter, answer.height, answer.clock_ms, now);
    }

    /// An executor whose feed has stopped must lose its lease in time, also while blocks are slow.
    fn record_report(&mut self, voter: NodeIndex, height: Height, clock_ms: u64, now: Time) {
        self.arrival_time = Some(now);
        if height < self.height {
            return;
        }
        self.preferred_voter = voter;
        let clock = Duration::from_millis(clock_ms);
        let stall = clock.saturating_sub(*self.stall_clock.get_or_insert(clock));
        if stall < MAX_FEED_STALL.min(MAX_PROMPT_FEED_STALL + self.estimate_round_trip(now)) {
            self.raise_height(height, now);
        }
    }

    /// `height` is published.
    pub fn raise_height(&mut self, height: Height, now: Time) {
        if height > self.height {
            (self.height, self.height_time) = (height, now);
        }
    }

    /// Follows the feed's block at `height`.
    pub fn complete_block(&mut self, height: Height) {
        self.stall_clock = None;
        self.unconfirmed.retain(|(_, it)| height < it.reference_height + MAX_LEASE_TTL_BLOCKS);
    }

    pub fn take_included(&mut self, id: TransactionId) -> Option<Renewal> {
        let index = self.unconfirmed.iter().position(|entry| entry.0 == id)?;
        Some(self.unconfirmed.swap_remove(index).1)
    }

    /// Returns whether the caller must call `create_request`.
    pub fn poll_request(&mut self, is_renewal_late: bool, now: Time) -> bool {
        if !is_renewal_late {
            self.send_at = None;
            if now >= self.answer_time + 2 * MAX_PATH_DELAY {
                self.round_trip = Duration::ZERO;
            }
            return false;
        }
        let is_due = self.send_at.is_none_or(|time| now >= time);
        if is_due {
            self.send_at = Some(now + BLOCK_TIME);
        }
        is_due
    }

    /// Returns a voter and its datagram. `sign_renewal` gets a `reference_height` up to `max_height`.
    pub fn create_request(
        &mut self,
        (token, voter_count): (u64, usize),
        max_height: Height,
        mut sign_renewal: impl FnMut(Height) -> (SignedTransaction, Renewal),
        now: Time,
    ) -> (NodeIndex, Vec<u8>) {
        let heights = [POSTDATED_BLOCKS, 0].map(|lead| max_height.min(self.height + lead));
        if std::mem::replace(&mut self.reference_heights, heights) != heights {
            self.transactions.clear();
            for &height in &heights[usize::from(heights[0] == heights[1])..] {
                let (transaction, renewal) = sign_renewal(height);
                self.unconfirmed.push((transaction.id, renewal));
                self.transactions.push(transaction);
            }
        }
        // Later, a prompt path would deliver a valid one for an executor that receives nothing.
        let is_postdated = now < self.height_time + BLOCK_TIME * POSTDATED_BLOCKS as u32;
        let first_index = if is_postdated { 0 } else { self.transactions.len() - 1 };
        let transactions = self.transactions[first_index..].iter().map(|it| it.encoding.clone());
        let request = RenewalRequest { token, transactions: transactions.collect() };

        // One request per block time suits a slow link. The preferred voter may not reach the leader.
        let voter = match self.request_count % 2 {
            0 => self.preferred_voter,
            _ => (self.request_count as usize / 2 % voter_count) as NodeIndex,
        };
        self.request_count = self.request_count.wrapping_add(1);
        if self.requests.len() == MAX_UNANSWERED_REQUESTS {
            self.requests.pop_front();
        }
        self.requests.push_back((token, voter, now));
        (voter, request.to_datagram())
    }
}
