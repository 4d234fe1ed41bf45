//! Limits and timing constants that more than one kind of node depends on.

use std::time::Duration;

/// The least time between the sealing of two blocks.
pub const BLOCK_TIME: Duration = Duration::from_millis(400);
/// Each restore continues the heights at a multiple of this, which is 12 years of blocks. A counter
/// that outgrows its range only makes the next restore skip one.
pub const GENERATION_HEIGHTS: u64 = 1_000_000_000;
pub const VOTER_COUNT: usize = 5;
/// The node index of `archive-1`. The read replicas have those between the voters and this one.
pub const FIRST_ARCHIVE_INDEX: crate::NodeIndex = 1000;
/// The keys and delegation numbers that one write pays for.
pub const ITEMS_PER_WRITE: u32 = 64;
/// Bounds the delegations that one write can start, and thereby the work of a block.
pub const MAX_BATCH_DELEGATES: usize = 8;

pub const MAX_KEY_BYTES: usize = 256;
/// Applies to the names of delegations, principals and executors, and to executor addresses.
pub const MAX_NAME_BYTES: usize = 256;
pub const MAX_RECORD_BYTES: usize = 64 * 1024;
/// The keys of one delegation, direct write or read.
pub const MAX_RECORDS: usize = 1024;
/// The sum of a delegation's value lengths. A small budget lowers it: see `Budget`.
pub const MAX_DELEGATION_BYTES: usize = 512 * 1024;
/// The prefixes that one delegation owns.
pub const MAX_PREFIXES: usize = 16;
/// The keys in a delegation's list of public ones, which may also have `MAX_PREFIXES` prefixes.
pub const MAX_PUBLIC_KEYS: usize = 64;
pub const MAX_SLOTS: usize = 64;
/// The sum over all slots of one delegation.
pub const MAX_SLOT_EPOCHS: usize = 1024;
pub const MAX_RESULT_BYTES: usize = 256;
/// The credits to records in one transaction.
pub const MAX_CREDITS: usize = 1024;
/// The refunds of one delegation.
pub const MAX_REFUNDS: usize = 128;
pub const MAX_WEIGHT: u8 = 8;
/// The encoded operations of one transaction: enough to replace every record of a delegation.
pub const MAX_OPERATION_BYTES: usize = MAX_DELEGATION_BYTES + 64 * 1024;
/// The delegations that one transaction or query names.
pub const MAX_BATCH_DELEGATIONS: usize = 4096;
pub const MAX_TOKEN_BYTES: usize = 32 * 1024;
/// An executor tries each rule of a token for each operation, and each prefix for each key.
pub const MAX_SCOPE_RULES: usize = 64;
pub const MAX_SCOPE_PREFIXES: usize = 64;
pub const MAX_TRANSACTION_BYTES: usize = 1024 * 1024;
/// Everything in a commit except record values, for its one largest possible checkpoint.
pub const MAX_CHECKPOINT_OVERHEAD_BYTES: usize = 20 * 1024;
/// The values of the delegations that the ledger has time to checkpoint in one block.
pub const MAX_CHECKPOINT_COPY_BYTES: u64 = 192 * 1024 * 1024;

pub const MAX_MODULE_BYTES: usize = 512 * 1024;
/// A module is stored in parts of this size, and one read returns at most the rest of a part.
pub const MODULE_PART_BYTES: usize = 16 * 1024;
/// A larger checkpoint model is read in parts of this size, each of which takes 0.13 s at 64 kbit/s.
pub const MODEL_PART_BYTES: usize = 1024;
/// Exceeds Ethernet's MTU.
pub const ECHO_BYTES: usize = 1600;
/// Applies to the input of a call, and to its reply.
pub const MAX_CALL_BYTES: usize = 16 * 1024;
pub const MAX_MESSAGE_BYTES: usize = 16 * 1024;
/// The messages of one call, and the sum of their sizes.
pub const MAX_CALL_MESSAGES: usize = 256;
pub const MAX_CALL_MESSAGE_BYTES: usize = 64 * 1024;
/// Each checkpoint repeats the error of a program whose ticks fail.
pub const MAX_PROGRAM_ERROR_BYTES: usize = 256;
pub const MIN_TICK_PERIOD: Duration = Duration::from_millis(10);
/// A program receives its period as 32 bits of milliseconds.
pub const MAX_TICK_PERIOD: Duration = Duration::from_millis(u32::MAX as u64);
/// The fuel of one call: about one unit per WebAssembly instruction.
pub const DEFAULT_FUEL: u32 = 1_000_000;
/// The most that a chain may allow. A call is never interrupted, and must not cost a lease.
pub const MAX_FUEL: u32 = 100_000_000;

/// A frame that a server accepts.
pub const MAX_REQUEST_FRAME_BYTES: usize = MAX_TRANSACTION_BYTES + 1024;
/// A frame that a client accepts: a read of `MAX_RECORDS` full records, or a block of a watch.
pub const MAX_RESPONSE_FRAME_BYTES: usize = 1024 * 1024 * 1024;

/// A node leaves the ranges of one `ReadGrants` unanswered that start beyond this many bytes.
pub const MAX_GRANT_READ_BYTES: usize = 1024 * 1024;
/// The grants that a lease takes before its executor has measured its link: 1.3 s at 100 Mbit/s.
pub const INITIAL_INTAKE_BYTES: u64 = 16 * 1024 * 1024;

/// A holder's messages beyond this rate do not reach a client that cannot keep up with them.
pub const ASSURED_MESSAGE_BYTES_PER_S: u32 = 4 * 1024;

/// An executor renews its lease after this many blocks.
pub const RENEWAL_BLOCKS: u64 = 3;
/// In its first `LEADER_GRACE_BLOCKS` a leader expires only leases that are overdue by as many.
pub const LEADER_GRACE_BLOCKS: u64 = 5;
pub const DEFAULT_LEASE_TTL_BLOCKS: u64 = 15;
pub const MAX_LEASE_TTL_BLOCKS: u64 = 25;
/// Each voter probes each executor this often.
pub const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// Every node can replay lease feeds and watches over at least this many blocks.
pub const FEED_RETENTION_BLOCKS: u64 = 40;
/// `valid_until_height` is at most this far above the including block.
pub const MAX_VALIDITY_BLOCKS: u64 = 150;
/// The same for a commit: 5 minutes, in which the largest one uploads at a quarter of 64 kbit/s.
pub const MAX_COMMIT_VALIDITY_BLOCKS: u64 = 750;
/// An executor that renews its lease revokes a delegation whose upload has made no progress for this long.
pub const MAX_UPLOAD_STALL_BLOCKS: u64 = 150;
/// A receipt is queryable until this many blocks after its `valid_until_height`: 5 minutes.
pub const RECEIPT_RETENTION_BLOCKS: u64 = 750;
/// `end_height` is at most this far above the block that sets it: 7 days.
pub const MAX_DURATION_BLOCKS: u64 = 1_512_000;
/// A resumable delegation is abandoned after this many blocks: 10 minutes.
pub const RESUMABLE_BLOCKS: u64 = 1500;
/// A delegation is recoverable for at most this long after its revert, whatever its timeout.
pub const MAX_RECOVERY_TIMEOUT: Duration = Duration::from_secs(300);
/// The default with a standby. Without one it is 0, so that nothing delays a dead executor's rollback.
pub const STANDBY_RECOVERY_TIMEOUT: Duration = Duration::from_secs(8);
/// What a quota is charged for a delegated record, besides its value and twice its key.
pub const DELEGATED_RECORD_BYTES: usize = 64;
/// Ended delegations and their outcomes stay queryable for this many blocks: 24 hours.
pub const OUTCOME_RETENTION_BLOCKS: u64 = 216_000;

/// An executor sends each client connection a heartbeat at least this often.
pub const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(500);

// The feed must reach back to the oldest height that a live lease can have processed.
const _: () = assert!(FEED_RETENTION_BLOCKS > MAX_LEASE_TTL_BLOCKS + LEADER_GRACE_BLOCKS);
const _: () = assert!(MAX_RECORDS <= crate::RecordIndex::MAX as usize);
const _: () = assert!(MAX_SLOTS <= u64::BITS as usize);

/// Returns the number of blocks that take at least `duration`.
pub fn count_blocks(duration: Duration) -> u64 {
    u64::try_from(duration.as_millis().div_ceil(BLOCK_TIME.as_millis())).unwrap_or(u64::MAX)
}
