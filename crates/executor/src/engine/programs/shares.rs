//! Divides the core's time between the programs of different owners.
//!
//! An owner may use what the others leave of `PROGRAM_PERMILLE`, and always an equal part of it.
//! Beyond its share, its ticks wait and its calls are refused as overload.

use std::time::Duration;

use leasehold_protocol::{DelegationNumber, Error, PrincipalId, Sequence, Time};

use super::timer_queue::TimerQueue;
use crate::engine::Counters;
use crate::engine::state::delegations::Incarnation;

/// The rest of the core is for sockets, checkpoints, and delegations without a program.
const PROGRAM_PERMILLE: u32 = 800;
/// The limit on the calls of one match, which protects the other matches of its owner.
pub(super) const MATCH_PERMILLE: u32 = 250;
const WINDOW: Duration = Duration::from_millis(100);
/// Ticks stop before calls do, so an owner whose ticks are late still gets its inputs applied.
const TICK_BURST: Duration = Duration::from_millis(2);
pub(super) const CALL_BURST: Duration = Duration::from_millis(4);
/// A call this long has kept the feed and the renewals waiting, which need several turns of the loop.
const LONG_CALL: Duration = Duration::from_millis(50);
/// For this long after a long call, its owner's next call is expected to be long too.
const LONG_CALL_PERIOD: Duration = Duration::from_secs(10);
const LOG_LINE_INTERVAL: Duration = Duration::from_millis(50);
const LOG_BURST: Duration = Duration::from_secs(5);

/// A token bucket, stored as the time at which it is full again.
#[derive(Clone, Copy, Default)]
pub(super) struct Bucket(Time);

impl Bucket {
    #[inline]
    pub fn charge_time(&mut self, cost: Duration, permille: u32, now: Time) {
        let nanos = cost.as_nanos() as u64 * 1000 / u64::from(permille);
        self.0 = self.0.max(now) + Duration::from_nanos(nanos);
    }

    #[inline]
    pub fn check_burst(self, subject: &str, burst: Duration, now: Time) -> Result<(), Error> {
        if self.0 <= now + burst {
            return Ok(());
        }
        Err(Error::Overloaded {
            reason: format!("{subject} have used their share of the executor's time"),
            retry_after_ms: (self.0 - now).as_millis() as u32,
        })
    }
}

pub(super) struct Share {
    pub owner: PrincipalId,
    pub match_count: usize,
    /// An entry whose delegation has ended is dropped when it is due, or by `Programs::remove_match`.
    pub timers: TimerQueue<Incarnation>,
    /// The matches with a `PendingUpgrade`.
    pub upgrades: TimerQueue<Incarnation>,
    /// The matches whose program may need a presence handler.
    pub presence_changes: TimerQueue<Incarnation>,
    /// From then on, an upgrade runs although ticks are due.
    pub forced_upgrade_at: Time,
    pub bucket: Bucket,
    /// Until then, the owner's calls are expected to be slow.
    pub slow_until: Time,
    /// Until then, the owner's programs wait for the pause after any owner's long call.
    long_until: Time,
    /// No program of the owner runs before this time.
    resume_at: Time,
    /// `None` while the owner is alone on the executor.
    permille: Option<u32>,
    window_cost: Duration,
    log_bucket: Bucket,
}

impl Share {
    #[inline]
    pub fn charge_time(&mut self, cost: Duration, now: Time) {
        self.window_cost += cost;
        if let Some(permille) = self.permille {
            self.bucket.charge_time(cost, permille, now);
        }
    }

    /// Returns when the owner's next tick, upgrade or presence handler may run.
    #[inline]
    pub fn get_deadline(&self) -> Time {
        self.get_queue_deadline(&self.timers)
            .min(self.get_queue_deadline(&self.upgrades))
            .min(self.get_queue_deadline(&self.presence_changes))
    }

    /// `queue` is one of its own.
    #[inline]
    pub fn get_queue_deadline(&self, queue: &TimerQueue<Incarnation>) -> Time {
        let start = self.resume_at.max(self.bucket.0 - TICK_BURST);
        queue.get_deadline().map_or(Time::MAX, |due| due.max(start))
    }

    #[inline]
    pub fn get_tick_deadline(&self) -> Time {
        self.get_queue_deadline(&self.timers)
    }

    /// Logs a line about the call at `sequence`, within the owner's rate limit.
    pub fn log_line(
        &mut self,
        delegation: DelegationNumber,
        sequence: Sequence,
        line: &str,
        counters: &mut Counters,
        now: Time,
    ) {
        if self.log_bucket.0 < now + LOG_BURST {
            self.log_bucket.charge_time(LOG_LINE_INTERVAL, 1000, now);
            tracing::info!(target: "program", %delegation, %sequence, "{line}");
        } else {
            counters.dropped_program_log_lines += 1;
        }
    }
}

/// Follows a long call, and keeps another long call from starting.
#[derive(Default)]
struct Pause {
    /// The share that made the call.
    index: usize,
    end: Time,
    /// Replaces `end` for that share if the pause delays another, which so gets an equal part.
    extended_end: Time,
}

#[derive(Default)]
pub(super) struct Shares {
    /// One per owner that has had a program here.
    pub table: Vec<Share>,
    /// The owners of all delegations on the lease, with or without a program.
    pub owner_count: usize,
    window_start: Time,
    /// The share whose ticks ran last.
    cursor: usize,
    pause: Pause,
}

impl Shares {
    pub fn find_or_insert(&mut self, owner: PrincipalId) -> usize {
        self.table.iter().position(|share| share.owner == owner).unwrap_or_else(|| {
            self.table.push(Share {
                owner,
                match_count: 0,
                timers: TimerQueue::default(),
                upgrades: TimerQueue::default(),
                presence_changes: TimerQueue::default(),
                forced_upgrade_at: Time::ZERO,
                bucket: Bucket::default(),
                slow_until: Time::ZERO,
                long_until: Time::ZERO,
                resume_at: Time::ZERO,
                permille: None,
                window_cost: Duration::ZERO,
                log_bucket: Bucket::default(),
            });
            self.table.len() - 1
        })
    }

    pub fn get_deadline(&self) -> Time {
        self.table.iter().map(Share::get_deadline).min().unwrap_or(Time::MAX)
    }

    /// Leaves the rest of the core free after a long call. The owners without a recent long call may
    /// continue, unless this call started during a pause: at most two long calls are consecutive.
    #[inline]
    pub fn record_call(&mut self, index: usize, cost: Duration, start: Time, end: Time) {
        if cost < LONG_CALL {
            return;
        }
        let stops_all = start < self.pause.end;
        let compute_end = |permille| end + cost * (1000 - permille) / permille;
        self.pause = Pause {
            index,
            end: compute_end(PROGRAM_PERMILLE).max(self.pause.end),
            extended_end: compute_end(PROGRAM_PERMILLE / 2),
        };
        self.table[index].long_until = end + LONG_CALL_PERIOD;
        for other in 0..self.table.len() {
            let share = &mut self.table[other];
            if stops_all || end < share.long_until {
                let has_due_tick = share.get_deadline() < self.pause.end;
                share.resume_at = share.resume_at.max(self.pause.end);
                if has_due_tick {
                    self.record_delay(other);
                }
            }
        }
    }

    /// The pause has delayed a tick or a call of the share at `index`.
    fn record_delay(&mut self, index: usize) {
        if index != self.pause.index {
            let resume_at = &mut self.table[self.pause.index].resume_at;
            *resume_at = self.pause.extended_end.max(*resume_at);
        }
    }

    #[inline]
    pub fn check_resumed(&mut self, index: usize, now: Time) -> Result<(), Error> {
        let resume_at = self.table[index].resume_at;
        if now < resume_at && resume_at <= self.pause.end {
            self.record_delay(index);
        }
        Bucket(resume_at).check_burst("the programs", Duration::ZERO, now)
    }

    /// Returns the next share in rotation that has a tick to run.
    pub fn find_due(&mut self, now: Time) -> Option<usize> {
        let mut indexes = (self.cursor + 1..self.table.len()).chain(0..=self.cursor);
        self.cursor = indexes
            .find(|&index| self.table.get(index).is_some_and(|it| it.get_deadline() <= now))?;
        Some(self.cursor)
    }

    /// Sets the rates from the use in the last window, if that has ended.
    #[inline]
    pub fn update_rates(&mut self, now: Time) {
        let elapsed = now - self.window_start;
        if elapsed < WINDOW {
            return;
        }
        self.window_start = now;
        let get_use = |share: &Share| (share.window_cost.div_duration_f32(elapsed) * 1000.0) as u32;
        let total_use: u32 = self.table.iter().map(get_use).sum();
        let active_count = self.table.iter().filter(|share| !share.window_cost.is_zero()).count();
        for share in &mut self.table {
            let rival_count = active_count - usize::from(!share.window_cost.is_zero());
            let equal_part = (PROGRAM_PERMILLE / (rival_count as u32 + 1)).max(1);
            let remainder = PROGRAM_PERMILLE.saturating_sub(total_use - get_use(share));
            share.permille = (self.owner_count > 1).then_some(equal_part.max(remainder));
            share.window_cost = Duration::ZERO;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each owner asks for its `demands` of 100 calls of 100 µs per 10 ms. Returns the permille of
    /// the last second that each one got.
    fn simulate_calls<const N: usize>(demands: [u64; N]) -> [u64; N] {
        let (mut shares, mut counts) = (Shares { owner_count: N, ..Shares::default() }, [0; N]);
        for step in 0..20_000 {
            let now = Time::from_nanos(step * 100_000);
            shares.update_rates(now);
            for owner in (0..N).filter(|&owner| step * demands[owner] % 100 < demands[owner]) {
                let index = shares.find_or_insert(PrincipalId(owner as u32));
                let share = &mut shares.table[index];
                if share.bucket.check_burst("calls", CALL_BURST, now).is_ok() {
                    share.charge_time(Duration::from_micros(100), now);
                    counts[owner] += u64::from(step >= 10_000);
                }
            }
        }
        counts.map(|count| (count + 50) / 100 * 10)
    }

    /// Owner 0 has ticks of 100 ms that are always due. Owner 1 has just made a long call, and then
    /// tries one short call at a time, `retry_delay_ms` after it may. Returns how many ran in 5 s.
    fn count_calls_beside_long_ticks(retry_delay_ms: u64) -> u32 {
        let (cost, step) = (Duration::from_millis(100), Duration::from_millis(1));
        let mut shares = Shares { owner_count: 2, ..Shares::default() };
        let [busy, other] = [0, 1].map(|owner| shares.find_or_insert(PrincipalId(owner)));
        shares.record_call(other, cost, Time::ZERO, Time::ZERO + cost);
        let (mut now, mut call_at, mut call_count) = (Time::ZERO + 2 * cost, Time::ZERO, 0);
        while now < Time::ZERO + Duration::from_secs(5) {
            if shares.check_resumed(busy, now).is_ok() {
                shares.record_call(busy, cost, now, now + cost);
                now += cost;
            }
            if now >= call_at {
                let delay_ms = match shares.check_resumed(other, now) {
                    Err(Error::Overloaded { retry_after_ms, .. }) => u64::from(retry_after_ms),
                    result => {
                        call_count += u32::from(result.is_ok());
                        0
                    }
                };
                call_at = now + Duration::from_millis(delay_ms + retry_delay_ms);
            }
            now += step;
        }
        call_count
    }

    #[test]
    fn leaves_time_after_the_pause_for_an_owner_that_it_delayed() {
        for retry_delay_ms in [1, 10, 50, 100] {
            let call_count = count_calls_beside_long_ticks(retry_delay_ms);
            assert!(call_count >= 15, "{call_count} calls with a delay of {retry_delay_ms} ms");
        }
    }

    #[test]
    fn gives_each_owner_an_equal_part_and_what_the_others_leave() {
        assert_eq!(simulate_calls([100]), [1000]);
        assert_eq!(simulate_calls([100, 0]), [800, 0]);
        assert_eq!(simulate_calls([100, 10]), [700, 100]);
        assert_eq!(simulate_calls([100, 100]), [400, 400]);
    }
}
