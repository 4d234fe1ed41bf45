//! P4's 15 s, and how the steps of a revoke divide them. See `journal/revoke-budget.md`.
//!
//! A request can just miss a seal, so one step through the ledger takes up to two blocks. Only a
//! revoke's last step may therefore wait for a block. While blocks are slow, the leader drives the
//! other steps by the voters' connected clock.

use std::time::Duration;

use crate::WRITER_SILENCE_TIMEOUT;
use crate::limits::{BLOCK_TIME, DEFAULT_LEASE_TTL_BLOCKS};

/// From a revoke, or from the start of the writers' silence, until the records are writable.
pub const MAX_LOCKED_TIME: Duration = Duration::from_secs(15);
/// P4 assumes that some leader commits a block at least this often.
pub const MAX_BLOCK_TIME: Duration = Duration::from_millis(4500);
/// A block that is unpublished this long after its seal is slow.
pub const SLOW_PUBLICATION_TIME: Duration = BLOCK_TIME;
/// The least time that an executor gets for a final checkpoint before another step replaces it.
pub const FINAL_UPLOAD_TIME: Duration = Duration::from_secs(1);
/// For a promoted standby to load its base and send the final checkpoint.
pub const TAKEOVER_TIME: Duration = Duration::from_millis(600);
/// A primary hands a revoked delegation over after this many blocks without progress, besides a round
/// trip. It covers a change of the route.
pub const STALL_BLOCKS: u64 = 5;
/// A standby needs this long for its promotion, the base, a credit and the commit.
pub const TAKEOVER_BLOCKS: u64 = 4;
/// A principal's revoke of a delegation with `standby` waits this much longer than a TTL, unless it
/// follows an automatic one. So the primary can fail at the end of the TTL, and the standby still takes over.
pub const STANDBY_EXTENSION_BLOCKS: u64 = STALL_BLOCKS + TAKEOVER_BLOCKS;
/// For a timer's period and one exchange between an executor and the leader.
const REQUEST_TIME: Duration = Duration::from_millis(500);
/// A `BlockTimes` describes the times between this many blocks.
pub const RECENT_BLOCK_COUNT: usize = 5;

/// The recent times between blocks, which predict the next ones.
#[derive(Clone, Copy, Debug, Default)]
pub struct BlockTimes {
    longest: Duration,
    /// The second longest, which one election or outage does not raise.
    repeated: Duration,
}

impl BlockTimes {
    /// `ages` are those of the last blocks, the newest first. The wait for the next one counts too.
    pub fn from_ages(ages: impl Iterator<Item = Duration>) -> Self {
        let (mut times, mut previous_age) = (Self::default(), Duration::ZERO);
        for age in ages.take(RECENT_BLOCK_COUNT) {
            let gap = age.saturating_sub(previous_age).min(MAX_BLOCK_TIME);
            times.repeated = times.repeated.max(gap.min(times.longest));
            (times.longest, previous_age) = (times.longest.max(gap), age);
        }
        times
    }

    /// Whether a deadline in blocks would be too late, and so would a revoke after a move.
    pub fn are_slow(self) -> bool {
        self.repeated > BLOCK_TIME + SLOW_PUBLICATION_TIME
    }

    /// Returns the age of a revoke from which its standby takes over. The promotion is then in a
    /// block before the one that opens after `ttl`, also if blocks become a quarter slower.
    pub fn get_handover_age(self, ttl: Duration) -> Duration {
        let block_time = (self.longest * 5 / 4).min(MAX_BLOCK_TIME);
        ttl.saturating_sub(block_time + REQUEST_TIME).max(FINAL_UPLOAD_TIME)
    }

    /// Returns how long after its deadline a revoke can still wait for a promotion's block.
    pub fn get_promotion_extension(self) -> Duration {
        (2 * MAX_BLOCK_TIME).saturating_sub(2 * self.longest + TAKEOVER_TIME)
    }

    /// Returns the part of `STANDBY_EXTENSION_BLOCKS` that leaves time for one election.
    pub fn get_standby_extension(self) -> Duration {
        MAX_BLOCK_TIME.saturating_sub(2 * self.repeated).min(self.get_promotion_extension())
    }

    /// Returns the extension for a new leader's first blocks. It leaves time for another election,
    /// unless the last one has outlasted P4's assumption, and with it the executors' time.
    pub fn get_election_extension(self) -> Duration {
        match self.longest < MAX_BLOCK_TIME {
            true => MAX_BLOCK_TIME.saturating_sub(2 * self.repeated),
            false => Duration::from_secs(u32::MAX.into()),
        }
    }

    /// Returns the time after the publication of a lease's expiry from which a block must end its
    /// reservations, or `None` if their count of blocks is early enough. Both steps take two blocks.
    pub fn find_max_reservation_age(self, ttl: Duration) -> Option<Duration> {
        let steps_time = ttl + 2 * (self.repeated + self.longest) + REQUEST_TIME;
        self.are_slow().then(|| MAX_LOCKED_TIME.saturating_sub(steps_time))
    }

    /// Whether a standby can still take over after the block of a checkpoint in flight.
    pub fn permits_late_handover(self) -> bool {
        4 * self.longest + TAKEOVER_TIME <= MAX_LOCKED_TIME
    }

    /// Returns the silence of its writers after which a delegation must be reverted, or `None` if
    /// the deadline of its revoke is early enough.
    pub fn find_max_silence(self) -> Option<Duration> {
        self.are_slow().then(|| MAX_LOCKED_TIME - 2 * self.longest - REQUEST_TIME)
    }
}

/// The sums hold at the default TTL.
const _: () = {
    let (budget_ms, block_ms) = (MAX_LOCKED_TIME.as_millis(), MAX_BLOCK_TIME.as_millis());
    let ttl_ms = BLOCK_TIME.as_millis() * DEFAULT_LEASE_TTL_BLOCKS as u128;
    let (upload_ms, request_ms) = (FINAL_UPLOAD_TIME.as_millis(), REQUEST_TIME.as_millis());
    let silence_ms = WRITER_SILENCE_TIMEOUT.as_millis();

    // P4: the first block that opens after a revoke's deadline is published in time.
    assert!(ttl_ms + 2 * block_ms <= budget_ms);
    // P4: so is the one after the standby's extension, if one of the two blocks is slow.
    let extension_ms = BLOCK_TIME.as_millis() * STANDBY_EXTENSION_BLOCKS as u128;
    assert!(ttl_ms + extension_ms + BLOCK_TIME.as_millis() + block_ms <= budget_ms);
    // P6: the primary is told and has its time, and the promotion still precedes that block.
    assert!(SLOW_PUBLICATION_TIME.as_millis() + request_ms <= upload_ms);
    assert!(upload_ms + request_ms + block_ms <= ttl_ms);
    // P4: an executor without writers has that time too before it requests the revert.
    assert!(silence_ms + upload_ms + request_ms + 2 * block_ms <= budget_ms);
    // P4: while it requests none, there is time for a move, a revoke and its deadline.
    let fast_ms = BLOCK_TIME.as_millis() + SLOW_PUBLICATION_TIME.as_millis();
    assert!(silence_ms + request_ms + 2 * fast_ms + ttl_ms + 2 * fast_ms <= budget_ms);
    // P4: or for a move, and the same silence and a revoke on its successor, with three blocks each.
    assert!(2 * (silence_ms + request_ms + 3 * fast_ms) <= budget_ms);
};

#[test]
fn one_long_gap_is_not_repeated() {
    for (ages_ms, expected_ms) in [
        (&[100, 500, 60_500, 60_900, 61_300][..], [4500, 400]),
        (&[2000, 5000, 5400], [3000, 2000]),
        (&[0, 400, 800, 1200, 1600, 5000, 9000], [400, 400]),
    ] {
        let times = BlockTimes::from_ages(ages_ms.iter().map(|&ms| Duration::from_millis(ms)));
        assert_eq!([times.longest, times.repeated], expected_ms.map(Duration::from_millis));
    }
}
