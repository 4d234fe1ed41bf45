//! Timeouts for the async API, which cannot use a runtime's timers. They have the resolution of the
//! core's tick.

use std::future::{Future, poll_fn};
use std::pin::pin;
use std::task::{Poll, Waker};

use leasehold_protocol::Time;
use slotmap::{DefaultKey, SlotMap};

use super::Driver;

#[derive(Default)]
pub(super) struct Sleepers {
    wakers: SlotMap<DefaultKey, (Time, Waker)>,
    /// No deadline in `wakers` that has not been reported precedes it.
    next_deadline: Time,
}

impl Sleepers {
    pub fn wake_due(&mut self, now: Time) {
        if now < self.next_deadline {
            return;
        }
        self.next_deadline = Time::MAX;
        for (deadline, waker) in self.wakers.values() {
            if *deadline <= now {
                waker.wake_by_ref();
            } else {
                self.next_deadline = self.next_deadline.min(*deadline);
            }
        }
    }
}

/// Removes its waker when the future completes or is cancelled.
struct Registration<'a> {
    driver: &'a Driver,
    key: DefaultKey,
}

impl Drop for Registration<'_> {
    fn drop(&mut self) {
        if let Ok(mut shared) = self.driver.shared.lock() {
            shared.sleepers.wakers.remove(self.key);
        }
    }
}

impl Driver {
    pub async fn sleep_until(&self, deadline: Time) {
        let mut registration = Registration { driver: self, key: DefaultKey::default() };
        poll_fn(|context| {
            let mut shared = self.lock();
            if shared.read_clock() >= deadline {
                return Poll::Ready(());
            }
            let Sleepers { wakers, next_deadline } = &mut shared.sleepers;
            wakers.remove(registration.key);
            registration.key = wakers.insert((deadline, context.waker().clone()));
            *next_deadline = deadline.min(*next_deadline);
            Poll::Pending
        })
        .await;
    }

    /// Returns `None` if `future` has not completed at `deadline`.
    pub async fn run_until<T>(&self, deadline: Time, future: impl Future<Output = T>) -> Option<T> {
        let (mut future, mut timer) = (pin!(future), pin!(self.sleep_until(deadline)));
        poll_fn(|context| match future.as_mut().poll(context) {
            Poll::Ready(output) => Poll::Ready(Some(output)),
            Poll::Pending => timer.as_mut().poll(context).map(|()| None),
        })
        .await
    }
}
