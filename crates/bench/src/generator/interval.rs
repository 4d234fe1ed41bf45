//! Wakes a generator at a fixed rate.

use std::io;
use std::task::{Context, Poll};
use std::time::Duration;

use tokio::runtime::{Builder, Runtime};

/// Requests that become due within one period share a write to each socket. The period is also the
/// least possible p99 scheduling delay, whose limit is 2 ms.
const PERIOD: Duration = Duration::from_micros(500);

/// tokio's timers round up to whole milliseconds, so Linux gets a timerfd. It reads like a pipe.
#[cfg(target_os = "linux")]
pub struct IntervalTimer(tokio::net::unix::pipe::Receiver);

#[cfg(target_os = "linux")]
impl IntervalTimer {
    /// Returns a timer and the runtime that serves it. The shards' phases are spread over the period.
    ///
    /// When the runtime is idle, it waits for the next interval and not for its sockets. On loopback a
    /// server pays for waking its client, which a client on another machine never costs it. The
    /// wait counts toward every measured latency: see `journal/executor-event-loop.md`.
    pub fn start(shard: u32, shard_count: u32) -> io::Result<(Self, Runtime)> {
        use rustix::event::{PollFd, PollFlags, poll};
        use rustix::time::{self, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags};

        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        let timer = time::timerfd_create(TimerfdClockId::Monotonic, flags)?;
        let convert = |duration: Duration| duration.try_into().map_err(io::Error::other);
        let phase = PERIOD + PERIOD * shard / shard_count;
        // An absolute time in the past fixes the phase whenever the thread starts.
        let setting = Itimerspec { it_interval: convert(PERIOD)?, it_value: convert(phase)? };
        time::timerfd_settime(&timer, TimerfdTimerFlags::ABSTIME, &setting)?;
        // While nothing reads the timer, it stays readable and this returns at once. An error only
        // ends the wait early.
        let idle_timer = timer.try_clone()?;
        let wait_for_interval =
            move || _ = poll(&mut [PollFd::new(&idle_timer, PollFlags::IN)], None);
        let runtime =
            Builder::new_current_thread().enable_all().on_thread_park(wait_for_interval).build()?;
        let receiver = {
            let _context = runtime.enter();
            tokio::net::unix::pipe::Receiver::from_owned_fd_unchecked(timer)?
        };
        Ok((Self(receiver), runtime))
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
pub struct IntervalTimer(tokio::time::Interval);

#[cfg(not(target_os = "linux"))]
impl IntervalTimer {
    pub fn start(_shard: u32, _shard_count: u32) -> io::Result<(Self, Runtime)> {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let mut interval = runtime.block_on(async { tokio::time::interval(PERIOD) });
        interval.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        Ok((Self(interval), runtime))
    }

    pub fn poll_wait(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        self.0.poll_tick(context).map(|_| Ok(()))
    }
}
