//! Wakes a generator at a fixed rate.

use std::io;
use std::task::{Context, Poll};
use std::time::Duration;

/// Requests that become due within one period share a write to each socket. The period is also the
/// least possible p99 scheduling delay, whose limit is 2 ms.
const PERIOD: Duration = Duration::from_micros(500);

/// tokio's timers round up to whole milliseconds, so Linux gets a timerfd. It reads like a pipe.
#[cfg(target_os = "linux")]
pub struct Pulse(tokio::net::unix::pipe::Receiver);

#[cfg(target_os = "linux")]
impl Pulse {
    /// The shards' phases are spread over the period.
    pub fn start(shard: u32, shard_count: u32) -> io::Result<Self> {
        use rustix::time::{self, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags};

        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        let timer = time::timerfd_create(TimerfdClockId::Monotonic, flags)?;
        let convert = |duration: Duration| duration.try_into().map_err(io::Error::other);
        let phase = PERIOD + PERIOD * shard / shard_count;
        // An absolute time in the past fixes the phase whenever the thread starts.
        let setting = Itimerspec { it_interval: convert(PERIOD)?, it_value: convert(phase)? };
        time::timerfd_settime(&timer, TimerfdTimerFlags::ABSTIME, &setting)?;
        tokio::net::unix::pipe::Receiver::from_owned_fd_unchecked(timer).map(Self)
    }

    pub fn poll_wait(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        std::task::ready!(self.0.poll_read_ready(context))?;
        // One read drains the timer. Reporting `WouldBlock` clears its readiness without a second.
        let read =
            || rustix::io::read(&self.0, &mut [0; 8]).and(Err::<(), _>(rustix::io::Errno::AGAIN));
        match self.0.try_io(|| Ok(read()?)) {
            Err(error) if error.kind() != io::ErrorKind::WouldBlock => Poll::Ready(Err(error)),
            _ => Poll::Ready(Ok(())),
        }
    }
}

#[cfg(not(target_os = "linux"))]
pub struct Pulse(tokio::time::Interval);

#[cfg(not(target_os = "linux"))]
impl Pulse {
    pub fn start(_shard: u32, _shard_count: u32) -> io::Result<Self> {
        let mut interval = tokio::time::interval(PERIOD);
        interval.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        Ok(Self(interval))
    }

    pub fn poll_wait(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        self.0.poll_tick(context).map(|_| Ok(()))
    }
}
