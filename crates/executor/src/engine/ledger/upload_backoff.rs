//! Keeps the uploads that a path does not carry from blocking everything else.
//!
//! A lost part blocks its connection until that is replaced, and its repetition would at once block
//! the next one. So after repeated timeouts, each is followed by a pause of all commits that reach
//! the lost offset. Demand, renewals and shorter commits pass meanwhile.
//!
//! A path may instead end each connection after some bytes. An upload then advances in small parts,
//! and regularly leaves a new connection to the other requests.

use leasehold_protocol::Time;

use super::timers::{INTERRUPTION_PAUSE, UPLOAD_BACKOFF_RESET_TIME, UPLOAD_BACKOFF_TIME};

/// Another route or small packets usually end the loss, so the first repetitions do not wait.
const MIN_TIMEOUT_COUNT: u32 = 3;
/// A shorter upload costs few connections, and may be the one for which the others pause.
const MIN_PAUSED_BYTES: usize = 8 * 1024;

/// Describes the recent timeouts since a part last arrived that reached `end_offset`.
#[derive(Default)]
pub(super) struct UploadBackoff {
    timeout_count: u32,
    /// The least end offset of their parts.
    end_offset: u32,
    timeout_time: Time,
}

impl UploadBackoff {
    pub fn record_timeout(&mut self, end_offset: u32, now: Time) {
        self.remove_expired(now);
        let end_offset =
            if self.timeout_count == 0 { end_offset } else { end_offset.min(self.end_offset) };
        *self = Self { timeout_count: self.timeout_count + 1, end_offset, timeout_time: now };
    }

    pub fn record_arrival(&mut self, end_offset: u32) {
        if end_offset >= self.end_offset {
            self.timeout_count = 0;
        }
    }

    pub fn remove_expired(&mut self, now: Time) {
        if now >= self.timeout_time + UPLOAD_BACKOFF_RESET_TIME {
            self.timeout_count = 0;
        }
    }

    /// Returns the size from which commits do not arrive, if there is one.
    pub fn find_blocked_bytes(&self) -> Option<u32> {
        (self.timeout_count >= MIN_TIMEOUT_COUNT).then_some(self.end_offset)
    }

    pub fn is_blocked(&self, byte_count: u32) -> bool {
        self.find_blocked_bytes().is_some_and(|blocked_bytes| byte_count >= blocked_bytes)
    }

    pub fn is_paused(&self, byte_count: u32, now: Time) -> bool {
        self.is_blocked(byte_count) && now < self.timeout_time + UPLOAD_BACKOFF_TIME
    }
}

/// Counts the recent connections that have ended with a large part unanswered.
#[derive(Default)]
pub(super) struct Interruptions {
    count: u32,
    /// When the connection after the last one started.
    restart_time: Time,
    pause_end_time: Time,
}

impl Interruptions {
    pub fn record_interruption(&mut self, now: Time) {
        self.remove_expired(now);
        (self.count, self.restart_time) = (self.count + 1, now);
        // Pauses and uploads get equal time.
        if self.count >= MIN_TIMEOUT_COUNT && now >= self.pause_end_time + INTERRUPTION_PAUSE {
            self.pause_end_time = now + INTERRUPTION_PAUSE;
        }
    }

    pub fn remove_expired(&mut self, now: Time) {
        if now >= self.restart_time + UPLOAD_BACKOFF_RESET_TIME {
            self.count = 0;
        }
    }

    /// One interruption is usually an election.
    pub fn is_repeated(&self) -> bool {
        self.count >= 2
    }

    pub fn is_paused(&self, unsent_bytes: usize, now: Time) -> bool {
        unsent_bytes >= MIN_PAUSED_BYTES && now < self.pause_end_time
    }
}
