//! The schedule of a program's ticks, and its forms for a standby and for a successor.
//!
//! Tick `n + 1` is due exactly one period after tick `n` was due, so lateness does not accumulate.
//! A tick that is a whole period late is skipped, and its number with it.

use std::time::Duration;

use leasehold_protocol::limits::BLOCK_TIME;
use leasehold_protocol::wire::TimerPosition;
use leasehold_protocol::{Grant, Height, Time};

/// Executors share no clock, but each knows when the last block arrived. The ledger's time counts
/// `BLOCK_TIME` per block, so it is comparable between them.
#[derive(Clone, Copy, Default)]
pub(in crate::engine) struct LedgerClock {
    pub height: Height,
    pub arrival_time: Time,
}

impl LedgerClock {
    fn get_block_ms(self) -> u64 {
        self.height.0 * BLOCK_TIME.as_millis() as u64
    }

    fn to_ledger_ms(self, time: Time) -> u64 {
        self.get_block_ms()
            .saturating_add_signed(measure_offset(self.arrival_time, time) / 1_000_000)
    }

    fn to_local_time(self, ledger_ms: u64) -> Time {
        let offset_ms = ledger_ms.wrapping_sub(self.get_block_ms()) as i64;
        add_offset(self.arrival_time, offset_ms.saturating_mul(1_000_000))
    }
}

/// Returns `time - origin` in nanoseconds.
fn measure_offset(origin: Time, time: Time) -> i64 {
    time.as_nanos().wrapping_sub(origin.as_nanos()) as i64
}

fn add_offset(origin: Time, offset_ns: i64) -> Time {
    Time::from_nanos(origin.as_nanos().saturating_add_signed(offset_ns))
}

#[derive(Clone, Copy)]
pub(in crate::engine) struct Timer {
    pub period: Duration,
    next_number: u64,
    next_due: Time,
    /// Until a delegation's first tick, skipped periods take no number. So a successor continues
    /// with the tick after the checkpoint's, however long its program takes to compile.
    has_run: bool,
}

impl Timer {
    pub fn from_grant(period: Duration, grant: &Grant, clock: LedgerClock, now: Time) -> Self {
        let next_due = match grant.next_tick_ms {
            // The ledger's time stands still during an outage, and a checkpoint's does not.
            Some(ledger_ms) => clock.to_local_time(ledger_ms).min(now + period),
            // Matches start in batches, so their phases are spread over the period.
            None => {
                let fraction = grant.assignment.number.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 48;
                now + (period - period * fraction as u32 / (1 << 16))
            }
        };
        Self { period, next_number: grant.last_tick + 1, next_due, has_run: false }
    }

    pub fn from_position(position: TimerPosition, arrival_time: Time) -> Self {
        let TimerPosition { period_ns, next_number, due_in_ns, has_run } = position;
        let next_due = add_offset(arrival_time, due_in_ns);
        Self { period: Duration::from_nanos(period_ns), next_number, next_due, has_run }
    }

    #[inline]
    pub fn to_position(self, now: Time) -> TimerPosition {
        let Self { period, next_number, next_due, has_run } = self;
        let (period_ns, due_in_ns) = (period.as_nanos() as u64, measure_offset(now, next_due));
        TimerPosition { period_ns, next_number, due_in_ns, has_run }
    }

    /// Returns the value of `ProgramStatus::next_tick_ms`. A move takes longer than a period of up
    /// to a block, so such a timer's phase is not worth the bytes.
    pub fn to_ledger_ms(self, clock: LedgerClock) -> Option<u64> {
        (self.period > BLOCK_TIME).then(|| clock.to_ledger_ms(self.next_due))
    }

    pub fn get_deadline(&self) -> Time {
        self.next_due
    }

    /// Takes the latest tick that is due. Returns its number, and how many it skips.
    #[inline]
    pub fn poll_tick(&mut self, now: Time) -> Option<(u64, u64)> {
        let period_ns = self.period.as_nanos() as u64;
        let late_periods = now.as_nanos().checked_sub(self.next_due.as_nanos())? / period_ns;
        let missed_count = if self.has_run { late_periods } else { 0 };
        let number = self.next_number + missed_count;
        let next_due = self.next_due + Duration::from_nanos(period_ns * (late_periods + 1));
        *self = Self { next_number: number + 1, next_due, has_run: true, ..*self };
        Some((number, missed_count))
    }
}
