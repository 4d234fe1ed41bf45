//! Wakes a generator at a fixed rate.

use std::io;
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

    /// Cancel safe.
    pub async fn wait(&mut self) -> io::Result<()> {
        // The count has 8 bytes. A short read tells tokio that no second read is needed.
        tokio::io::AsyncReadExt::read(&mut self.0, &mut [0; 16]).await.map(drop)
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

    pub async fn wait(&mut self) -> io::Result<()> {
        self.0.tick().await;
        Ok(())
    }
}
