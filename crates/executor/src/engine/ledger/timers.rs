//! The timers of the executor's link to the ledger, and the bounds that their sums must meet.

use std::time::Duration;

use leasehold_protocol::limits::{
    BLOCK_TIME, DEFAULT_LEASE_TTL_BLOCKS, LEADER_GRACE_BLOCKS, MAX_UPLOAD_STALL_BLOCKS,
    RENEWAL_BLOCKS, VOTER_COUNT,
};
use leasehold_protocol::revoke_budget::MAX_LOCKED_TIME;

// Connections.

pub const PROBE_PERIOD: Duration = Duration::from_millis(200);
/// Replaces `PROBE_PERIOD` while the feed delivers blocks, because probes load a slow link.
pub const LIVE_PROBE_PERIOD: Duration = FEED_TIMEOUT;
/// While a renewal is late, one voter gets a TCP probe this often if its link is unanswered.
pub const TCP_PROBE_PERIOD: Duration = Duration::from_millis(100);
/// Precedes the first retransmission of a SYN, which would add to the load of a slow link.
pub const TCP_PROBE_TIMEOUT: Duration = Duration::from_millis(900);
/// A silent link is replaced, because TCP's own retransmissions back off beyond a lease. An
/// established one also gets the last round trip.
pub const LINK_TIMEOUT: Duration = Duration::from_millis(1200);
/// Any message on a very slow link looks like silence, so the timeout of an established link doubles
/// up to this many times until it delivers something.
pub const MAX_TIMEOUT_DOUBLINGS: u32 = 3;
/// After a backlog has timed out, some links wait for as long as a lease can survive its queue.
pub const RETAINED_LINK_DOUBLINGS: u32 = 2;
/// A connection attempt takes those of TCP, TLS and `Hello`, and may need a name lookup.
pub const CONNECT_ROUND_TRIPS: u32 = 5;
/// Until a round trip has been measured, the timeout of an attempt doubles up to this many times.
pub const MAX_CONNECT_DOUBLINGS: u32 = 2;
/// A longer time between two runs of the timers is a pause of this process. The links then get
/// `PROBE_PERIOD` to deliver the answers that arrived meanwhile.
pub const MAX_RUN_INTERVAL: Duration = Duration::from_secs(1);

// The feed and its route.

/// Applies at the normal block rate. Slower blocks lengthen the feed's timeout by their excess.
pub const FEED_TIMEOUT: Duration = BLOCK_TIME.saturating_mul(2);
pub const MAX_FEED_TIMEOUT: Duration = Duration::from_secs(6);
/// A lease survives a sudden delay of this long in each direction.
pub const MAX_PATH_DELAY: Duration = Duration::from_millis(2500);
/// The source's link is kept for this long without a block, unless another voter answers.
pub const DELAYED_FEED_TIMEOUT: Duration = MAX_PATH_DELAY.saturating_add(FEED_TIMEOUT);
/// Lets another voter supply the blocks that this one no longer has.
pub const FEED_RETRY_DELAY: Duration = Duration::from_millis(300);
/// A working follower stays the route until the leader's link has been prompt for this long.
pub const AVOIDANCE_TIME: Duration = Duration::from_secs(10);
/// A voter whose upload timed out is not refused as the source once the feed has been silent this long.
pub const MAX_REROUTE_TIME: Duration = Duration::from_secs(2);
/// A follower may hear the leader and not reach it. While a renewal is overdue, each follower gets
/// this long to forward one.
pub const FORWARD_TIMEOUT: Duration = Duration::from_millis(900);

// Renewals.

/// A renewal that is in none of these blocks after the previous one's height is overdue.
pub const OVERDUE_RENEWAL_BLOCKS: u64 = RENEWAL_BLOCKS + 2;
/// Twice the interval between renewals.
pub const LATE_RENEWAL_AGE: Duration = BLOCK_TIME.saturating_mul(2 * RENEWAL_BLOCKS as u32);
/// A renewal names a block this far ahead once a backlog has stopped the feed for half as many. The
/// ledger accepts it only if it arrives that late, so it extends no lease whose requests are prompt.
pub const POSTDATED_BLOCKS: u64 = 6;
/// Datagrams supply heights for this long after the feed's last block, on the connected clock.
pub const MAX_PROMPT_FEED_STALL: Duration = BLOCK_TIME.saturating_mul(9);
/// Their round trip lengthens that, up to this much.
pub const MAX_FEED_STALL: Duration = BLOCK_TIME.saturating_mul(DEFAULT_LEASE_TTL_BLOCKS as u32);

// Transfers.

/// A backlog that has had no answer for this long was sent before the link became much slower.
pub const BACKLOG_TIMEOUT: Duration = Duration::from_millis(1600);
/// A small backlog costs little while TCP retransmits it, but a path that drops only large packets
/// never delivers it.
pub const SMALL_BACKLOG_TIMEOUT: Duration = Duration::from_millis(2400);
/// After a transfer timed out, all links use small packets for this long, because the path may drop
/// larger ones silently.
pub const SMALL_PACKET_TIME: Duration = Duration::from_secs(60);
/// After repeated timeouts, the uploads that caused them wait this long, which lets a demand, its
/// credit and an upload that is too short for copies pass.
pub const UPLOAD_BACKOFF_TIME: Duration = BLOCK_TIME.saturating_mul(8);
/// After repeated interruptions, long uploads leave a new connection this long for a demand, its
/// credit and the short commits.
pub const INTERRUPTION_PAUSE: Duration = BLOCK_TIME.saturating_mul(2);
/// An upload's timeout is forgotten if no other follows within this time.
pub const UPLOAD_BACKOFF_RESET_TIME: Duration = Duration::from_secs(20);
/// An upload is making progress for this long, plus a round trip, after a voter received a large transfer.
pub const PROGRESS_TIMEOUT: Duration = Duration::from_secs(2);
/// A stalled upload is handed over to the standby after this many blocks.
pub const HANDOVER_STALL_BLOCKS: u64 = 12;
/// A download has stalled after this many blocks without an answer.
pub const DOWNLOAD_STALL_BLOCKS: u64 = 12;
/// A move or a revoke that the feed has not shown after this many blocks is followed by a revoke.
pub const REVOKE_RETRY_BLOCKS: u64 = 4;

/// The bounds hold at the default TTL and the normal block time.
const _: () = {
    const fn convert_blocks(block_count: u64) -> u128 {
        BLOCK_TIME.as_millis() * block_count as u128
    }
    let (max_locked_ms, max_election_ms) = (MAX_LOCKED_TIME.as_millis(), 3_000);
    let (ttl_ms, block_ms) = (convert_blocks(DEFAULT_LEASE_TTL_BLOCKS), convert_blocks(1));
    let max_expiry_ms = ttl_ms + convert_blocks(LEADER_GRACE_BLOCKS) + block_ms;
    let reconnect_ms = PROBE_PERIOD.as_millis() + LINK_TIMEOUT.as_millis();
    let reroute_ms = SMALL_BACKLOG_TIMEOUT.as_millis() + reconnect_ms;

    // P4: a lease ends in time although its executor's last renewal was postdated.
    assert!(convert_blocks(POSTDATED_BLOCKS) + max_expiry_ms + max_election_ms <= max_locked_ms);
    // P4: so does one whose executor has only datagrams.
    assert!(MAX_PROMPT_FEED_STALL.as_millis() + max_expiry_ms + max_election_ms <= max_locked_ms);
    assert!(MAX_FEED_STALL.as_millis() + ttl_ms + max_election_ms <= max_locked_ms);
    // P4: so does a delegation whose grant does not arrive, also if its revoke has to wait.
    assert!(
        convert_blocks(DOWNLOAD_STALL_BLOCKS + REVOKE_RETRY_BLOCKS) + max_expiry_ms
            <= max_locked_ms
    );
    // P5: a renewal commits before the expiry although its route is silent or blocked.
    assert!(FEED_TIMEOUT.as_millis() <= BACKLOG_TIMEOUT.as_millis());
    assert!(BACKLOG_TIMEOUT.as_millis() <= SMALL_BACKLOG_TIMEOUT.as_millis());
    assert!(convert_blocks(RENEWAL_BLOCKS) + reroute_ms + block_ms <= ttl_ms);
    assert!(LATE_RENEWAL_AGE.as_millis() + reconnect_ms + block_ms <= ttl_ms);
    // P5: so does one whose only route is silent, which no other link can show.
    let retry_ms = convert_blocks(RENEWAL_BLOCKS) + PROBE_PERIOD.as_millis() + block_ms;
    assert!(DELAYED_FEED_TIMEOUT.as_millis() + retry_ms <= ttl_ms);
    // P5: on a delayed path, a renewal for each block arrives in time.
    assert!(2 * MAX_PATH_DELAY.as_millis() + 2 * block_ms <= ttl_ms);
    // P5: every follower gets a turn to forward an overdue renewal.
    let forward_ms = FORWARD_TIMEOUT.as_millis() * (VOTER_COUNT as u128 - 1);
    assert!(convert_blocks(OVERDUE_RENEWAL_BLOCKS) + forward_ms + block_ms <= ttl_ms);
    // P5: an upload gets a second route before its handover, and every route before its revoke.
    assert!(reroute_ms <= convert_blocks(HANDOVER_STALL_BLOCKS));
    let retry_ms = reroute_ms + UPLOAD_BACKOFF_TIME.as_millis();
    assert!(retry_ms * VOTER_COUNT as u128 <= convert_blocks(MAX_UPLOAD_STALL_BLOCKS));
    assert!(retry_ms <= UPLOAD_BACKOFF_RESET_TIME.as_millis());
    // P5: an upload that advances on each connection does not count as stalled in between.
    assert!(
        INTERRUPTION_PAUSE.as_millis() + FEED_TIMEOUT.as_millis() <= PROGRESS_TIMEOUT.as_millis()
    );
};
