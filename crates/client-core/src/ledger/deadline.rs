//! The deadline of a request, which does not approach while a large frame crosses a slow link.

use std::time::Duration;

use leasehold_protocol::Time;

#[derive(Clone, Copy)]
pub(super) struct Deadline {
    initial: Time,
    current: Time,
}

impl Deadline {
    pub fn new(time: Time) -> Self {
        Self { initial: time, current: time }
    }

    pub fn get_time(self) -> Time {
        self.current
    }

    pub fn extend_by(&mut self, duration: Duration) {
        self.current += duration;
    }

    /// For a transfer that starts again. If each attempt kept its time, the request would never end.
    pub fn remove_extensions(&mut self) {
        self.current = self.initial;
    }
}
