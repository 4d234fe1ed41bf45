//! The rate limits of tokens. They belong to a slot or a token, and not to a connection.

use std::time::Duration;

use leasehold_protocol::limits::ASSURED_MESSAGE_BYTES_PER_S;
use leasehold_protocol::{DelegationNumber, Error, Scope, SlotGeneration, SlotIndex, Time};
use rustc_hash::FxHashMap;

/// A holder that was idle may use this much of its rate at once, such as after a reconnect.
const BURST: Duration = Duration::from_secs(2);
/// A refused client retries no sooner, so that it sends several transactions at a time.
const MIN_RETRY_DELAY: Duration = Duration::from_millis(100);
/// The snapshots of opens and reads: 16 per second of the largest delegation.
const READ_BYTES_PER_S: u32 = 8 * 1024 * 1024;
/// Each connect and disconnect costs a call of the program, and an event for every player.
const CONNECTS_PER_S: u32 = 5;
const MIN_PRUNE_LENGTH: usize = 1024;

/// Whose limits a channel uses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(in crate::engine) enum Holder {
    /// Every token of one slot, until its reset.
    Writer { origin: DelegationNumber, slot: SlotIndex, generation: SlotGeneration },
    /// Every copy of one token, which a part of its signature identifies.
    Observer { token_id: u64 },
}

/// A token bucket, stored as the time at which it is full again (the generic cell rate algorithm).
/// It admits any amount until it is empty, so no single request is too large for it.
#[derive(Clone, Copy, Default)]
struct Bucket {
    full_at: Time,
}

impl Bucket {
    fn get_delay(self, now: Time) -> Duration {
        self.full_at - (now + BURST)
    }

    fn charge_amount(&mut self, amount: usize, rate_per_s: u32, now: Time) {
        let nanos = amount as u64 * 1_000_000_000 / u64::from(rate_per_s.max(1));
        self.full_at = self.full_at.max(now) + Duration::from_nanos(nanos);
    }
}

#[derive(Default)]
struct Usage {
    transactions: Bucket,
    written_bytes: Bucket,
    read_bytes: Bucket,
    connects: Bucket,
    assured_messages: Bucket,
}

#[derive(Default)]
pub(in crate::engine) struct RateLimiter {
    /// A holder without an entry has full buckets.
    usages: FxHashMap<Holder, Usage>,
    /// The entries of idle holders are removed when the table has this length.
    prune_length: usize,
}

impl RateLimiter {
    /// Charges a transaction with `byte_count` bytes of operations, whether or not it applies.
    #[inline]
    pub fn admit_transaction(
        &mut self,
        holder: Holder,
        scope: &Scope,
        byte_count: usize,
        now: Time,
    ) -> Result<(), Error> {
        let Usage { transactions, written_bytes, .. } = self.get_usage(holder, now);
        check_delay(transactions.get_delay(now), scope.transactions_per_s, "transactions")?;
        check_delay(written_bytes.get_delay(now), scope.bytes_per_s, "bytes")?;
        transactions.charge_amount(1, scope.transactions_per_s, now);
        written_bytes.charge_amount(byte_count, scope.bytes_per_s, now);
        Ok(())
    }

    pub fn admit_read(
        &mut self,
        holder: Holder,
        byte_count: usize,
        now: Time,
    ) -> Result<(), Error> {
        let bucket = &mut self.get_usage(holder, now).read_bytes;
        check_delay(bucket.get_delay(now), READ_BYTES_PER_S, "bytes of snapshots")?;
        bucket.charge_amount(byte_count, READ_BYTES_PER_S, now);
        Ok(())
    }

    pub fn admit_connect(&mut self, holder: Holder, now: Time) -> Result<(), Error> {
        let bucket = &mut self.get_usage(holder, now).connects;
        check_delay(bucket.get_delay(now), CONNECTS_PER_S, "reconnects")?;
        bucket.charge_amount(1, CONNECTS_PER_S, now);
        Ok(())
    }

    /// Returns whether a message with `cost` is within `ASSURED_MESSAGE_BYTES_PER_S`.
    pub fn assure_message(&mut self, holder: Holder, cost: u32, now: Time) -> bool {
        let bucket = &mut self.get_usage(holder, now).assured_messages;
        let is_assured = bucket.get_delay(now).is_zero();
        if is_assured {
            bucket.charge_amount(cost as usize, ASSURED_MESSAGE_BYTES_PER_S, now);
        }
        is_assured
    }

    #[inline]
    fn get_usage(&mut self, holder: Holder, now: Time) -> &mut Usage {
        if self.usages.len() >= self.prune_length {
            self.usages.retain(|_, usage| {
                let Usage { transactions, written_bytes, read_bytes, connects, assured_messages } =
                    usage;
                [transactions, written_bytes, read_bytes, connects, assured_messages]
                    .iter()
                    .any(|bucket| bucket.full_at > now)
            });
            // Pruning scans the capacity, so it must not repeat before as many insertions.
            self.prune_length = MIN_PRUNE_LENGTH.max(self.prune_length).max(2 * self.usages.len());
        }
        self.usages.entry(holder).or_default()
    }
}

#[inline]
fn check_delay(delay: Duration, rate_per_s: u32, unit: &str) -> Result<(), Error> {
    if delay.is_zero() {
        return Ok(());
    }
    Err(Error::Overloaded {
        reason: format!("the token is limited to {rate_per_s} {unit} per second"),
        retry_after_ms: u32::try_from(delay.max(MIN_RETRY_DELAY).as_millis()).unwrap_or(u32::MAX),
    })
}
