//! The lease: when it must be renewed, and the self-fence.
//!
//! Any included commit renews it. A `pending_reference` parameter is the greatest
//! `reference_height` of the commits that are in flight and not late.

use std::time::Duration;

use leasehold_protocol::limits::{BLOCK_TIME, MAX_RECOVERY_TIMEOUT, RENEWAL_BLOCKS};
use leasehold_protocol::wire::RequestId;
use leasehold_protocol::{Effect, Height, LeaseId, Receipt, Time, is_promotion_provisional};

use super::loader::Loader;
use super::registration::Registration;
use super::timers::{LATE_RENEWAL_AGE, OVERDUE_RENEWAL_BLOCKS, POSTDATED_BLOCKS};
use super::voters::Voters;
use crate::engine::EngineConfig;

/// A block time on this clock if it runs 1% slow and the leader's 1% fast, less a margin.
const SAFE_BLOCK_TIME: Duration = Duration::from_micros(BLOCK_TIME.as_micros() as u64 * 975 / 1000);
/// A higher intake limit should arrive just before the leader executes the queued transactions.
const INTAKE_UPDATE_DELAY: Duration = Duration::from_millis(120);
/// A promotion that is requested this far ahead of the expiry precedes the primary's self-fence.
const HANDOVER_BLOCKS: u64 = 5;

/// What a commit means for the lease.
#[derive(Clone, Copy)]
pub(in crate::engine) struct Renewal {
    /// Read before the first transmission.
    pub send_time: Time,
    pub reference_height: Height,
    pub is_draining: bool,
}

struct Lease {
    id: LeaseId,
    /// The ledger cannot have expired the lease before this time.
    fence: Time,
    /// Replaces `fence` after the block's other events, so that its revokes take effect first.
    next_fence: Time,
    /// The greatest `reference_height` of an included commit, or the height of the registration.
    reference_height: Height,
    expiry_height: Height,
    /// The latest `send_time` of an included commit.
    renewal_time: Time,
    /// That of the last `poll_early_renewal`.
    early_height: Height,
    /// That of the last `poll_postdated_renewal`.
    postdated_height: Height,
    /// `Time::MAX` unless a renewal is due.
    renew_at: Time,
    is_drain_committed: bool,
    /// A provisional promotion holds `fence` in the past until the next included commit.
    awaits_commit: bool,
    /// What `poll_suspension_change` last reported.
    was_suspended: bool,
}

impl Lease {
    /// It has none until the feed has shown the block of its registration.
    fn has_fence(&self) -> bool {
        self.fence > Time::ZERO
    }

    /// A credit's commits renew the lease too, but an overdue renewal waits for nothing.
    fn get_renewal_time(&self, has_plan: bool) -> Time {
        if has_plan && self.renew_at > Time::ZERO { Time::MAX } else { self.renew_at }
    }

    fn count_unrenewed_blocks(&self, height: Height, pending_reference: Option<Height>) -> u64 {
        height.count_since(self.reference_height.max(pending_reference.unwrap_or_default()))
    }
}

pub(in crate::engine) struct LeaseKeeper {
    pub registration: Registration,
    lease: Option<Lease>,
    is_draining: bool,
    /// The last lease has left retained states, for whose offers even a drain registers another.
    needs_recovery_lease: bool,
    /// When a drain stops that registration.
    recovery_deadline: Option<Time>,
}

impl LeaseKeeper {
    pub fn new(config: EngineConfig) -> Self {
        Self {
            registration: Registration::new(config),
            lease: None,
            is_draining: false,
            needs_recovery_lease: false,
            recovery_deadline: None,
        }
    }

    #[inline]
    pub fn get_id(&self) -> Option<LeaseId> {
        self.lease.as_ref().map(|lease| lease.id)
    }

    /// Whether the delegations may have ended on the ledger by `now`.
    #[inline]
    pub fn is_suspended(&self, now: Time) -> bool {
        self.lease.as_ref().is_none_or(|lease| now >= lease.fence)
    }

    /// Returns what `poll_suspension_change` last found.
    pub fn is_reported_suspended(&self) -> bool {
        self.lease.as_ref().is_none_or(|lease| lease.was_suspended)
    }

    /// Returns the time until the self-fence.
    pub fn get_margin(&self, now: Time) -> Duration {
        self.lease.as_ref().map_or(Duration::ZERO, |lease| lease.fence - now)
    }

    /// Returns the height from which a standby takes over, unless a renewal is included first.
    pub fn get_handover_height(&self) -> Height {
        self.lease.as_ref().map_or(Height::ZERO, |lease| {
            let overdue_height = lease.reference_height + RENEWAL_BLOCKS + 4;
            lease.expiry_height.saturating_sub(HANDOVER_BLOCKS).max(overdue_height)
        })
    }

    pub fn is_draining(&self) -> bool {
        self.is_draining
    }

    pub fn start_drain(&mut self) {
        self.is_draining = true;
        self.registration.is_draining = true;
        if let Some(lease) = &mut self.lease {
            lease.renew_at = Time::ZERO;
        }
    }

    /// Whether a drain has started, and the ledger places nothing more here.
    pub fn is_drained(&self) -> bool {
        self.is_draining
            && !self.needs_recovery_lease
            && !self.registration.is_pending()
            && self.lease.as_ref().is_none_or(|lease| lease.is_drain_committed)
    }

    /// `has_plan` says that a credit is about to be spent.
    pub fn get_deadline(&self, voters: &Voters, has_plan: bool) -> Time {
        match &self.lease {
            None if self.is_draining && self.needs_recovery_lease => {
                self.get_registration_time(voters).min(self.recovery_deadline.unwrap_or(Time::ZERO))
            }
            None => self.get_registration_time(voters),
            Some(lease) if lease.was_suspended || !lease.has_fence() => {
                lease.get_renewal_time(has_plan)
            }
            Some(lease) => lease.get_renewal_time(has_plan).min(lease.fence),
        }
    }

    fn get_registration_time(&self, voters: &Voters) -> Time {
        let can_register = voters.has_relay() && !self.is_drained();
        if can_register { self.registration.get_deadline() } else { Time::MAX }
    }

    pub fn run_registration(&mut self, voters: &mut Voters, now: Time) {
        // A ledger that runs has closed every recovery of the last lease by this deadline.
        if self.is_draining
            && self.needs_recovery_lease
            && now >= *self.recovery_deadline.get_or_insert(now + MAX_RECOVERY_TIMEOUT)
        {
            tracing::warn!(timeout = ?MAX_RECOVERY_TIMEOUT, "the drain obtained no lease; discarding the retained states");
            self.needs_recovery_lease = false;
            self.registration.cancel_request();
        }
        if self.lease.is_none() && now >= self.get_registration_time(voters) {
            self.registration.send_step(voters, now);
        }
    }

    /// Returns the new lease, if `receipt` is that of the registration.
    pub fn handle_receipt(
        &mut self,
        id: RequestId,
        receipt: &Receipt,
        now: Time,
    ) -> Option<LeaseId> {
        if let Err(error) = &receipt.result {
            self.registration.handle_refusal(id, error, now);
        }
        let Ok(Effect::Registered { lease, expiry_height }) = receipt.result else { return None };
        let send_time = self.registration.handle_success(id, lease)?;
        tracing::info!(%lease, height = %receipt.height, "registered a lease");
        (self.needs_recovery_lease, self.recovery_deadline) = (false, None);
        self.lease = Some(Lease {
            id: lease,
            fence: Time::ZERO,
            next_fence: Time::ZERO,
            reference_height: receipt.height,
            expiry_height,
            renewal_time: send_time,
            early_height: Height::ZERO,
            postdated_height: Height::ZERO,
            renew_at: Time::MAX,
            is_drain_committed: false,
            awaits_commit: false,
            was_suspended: false,
        });
        let renewal = Renewal { send_time, reference_height: receipt.height, is_draining: false };
        self.confirm_renewal(&renewal, receipt.height, expiry_height);
        Some(lease)
    }

    /// The block at `height` was sealed after `send_time`, and blocks are a block time apart.
    pub fn confirm_renewal(&mut self, renewal: &Renewal, height: Height, expiry_height: Height) {
        let Some(lease) = &mut self.lease else { return };
        let block_count = expiry_height.count_since(height) as u32;
        lease.next_fence = lease.next_fence.max(renewal.send_time + SAFE_BLOCK_TIME * block_count);
        lease.reference_height = lease.reference_height.max(renewal.reference_height);
        lease.renewal_time = lease.renewal_time.max(renewal.send_time);
        lease.expiry_height = lease.expiry_height.max(expiry_height);
        lease.is_drain_committed |= renewal.is_draining;
        lease.awaits_commit = false;
    }

    /// Precedes a failover in the block at `height`. The known expiry is never after the ledger's, so
    /// this covers every promotion that the ledger considers provisional.
    pub fn handle_promotion(&mut self, height: Height, now: Time) {
        if let Some(lease) = &mut self.lease
            && is_promotion_provisional(height, lease.expiry_height)
        {
            (lease.fence, lease.awaits_commit) = (lease.fence.min(now), true);
        }
    }

    /// Follows the events of each block.
    pub fn complete_block(&mut self) {
        if let Some(lease) = self.lease.as_mut().filter(|lease| !lease.awaits_commit) {
            lease.fence = lease.next_fence;
        }
    }

    /// Returns `is_suspended`, if it has changed since the last call.
    pub fn poll_suspension_change(&mut self, now: Time) -> Option<bool> {
        let is_suspended = self.is_suspended(now);
        let lease = (self.lease.as_mut())
            .filter(|lease| lease.has_fence() && lease.was_suspended != is_suspended)?;
        tracing::warn!(lease = %lease.id, is_suspended, "the self-fence changed state");
        lease.was_suspended = is_suspended;
        Some(is_suspended)
    }

    /// Returns whether the caller must send a renewal now.
    pub fn poll_renewal(
        &mut self,
        height: Height,
        pending_reference: Option<Height>,
        has_plan: bool,
        loader: &Loader,
        now: Time,
    ) -> bool {
        let Some(lease) = self.lease.as_mut().filter(|l| now >= l.get_renewal_time(has_plan))
        else {
            return false;
        };
        lease.renew_at = Time::MAX;
        (self.is_draining && !lease.is_drain_committed)
            || loader.needs_intake_update()
            || lease.count_unrenewed_blocks(height, pending_reference) >= RENEWAL_BLOCKS
    }

    /// Returns whether the caller must renew with `height`, because no later one may be known, or
    /// reach the ledger, for seconds. That happens once per height.
    pub fn poll_early_renewal(&mut self, height: Height) -> bool {
        self.lease.as_mut().is_some_and(|lease| {
            height > std::mem::replace(&mut lease.early_height, height).max(lease.reference_height)
        })
    }

    /// Returns whether the caller must send a postdated renewal, because the feed has been stalled at
    /// `height` for `duration`. A pause may begin before an answer brings a later height, and the
    /// link's queue and that pause can together outlast the lease. That happens once per height.
    pub fn poll_postdated_renewal(&mut self, height: Height, duration: Duration) -> bool {
        duration >= BLOCK_TIME * (POSTDATED_BLOCKS / 2) as u32
            && (self.lease.as_mut()).is_some_and(|lease| {
                height > std::mem::replace(&mut lease.postdated_height, height)
            })
    }

    /// Decides, after the block at `height`, when the next renewal goes out.
    pub fn schedule_renewal(
        &mut self,
        height: Height,
        pending_reference: Option<Height>,
        loader: &Loader,
        now: Time,
    ) {
        let Some(lease) = &mut self.lease else { return };
        lease.renew_at = match lease.count_unrenewed_blocks(height, pending_reference) {
            _ if self.is_draining && !lease.is_drain_committed => Time::ZERO,
            ..=RENEWAL_BLOCKS if loader.is_intake_low() => now + INTAKE_UPDATE_DELAY,
            ..RENEWAL_BLOCKS => Time::MAX,
            _ => Time::ZERO,
        };
    }

    pub fn is_renewal_overdue(&self, height: Height) -> bool {
        self.lease.as_ref().is_some_and(|l| height >= l.reference_height + OVERDUE_RENEWAL_BLOCKS)
    }

    /// Also counts the time, because after a pause the known `height` can be old.
    pub fn is_renewal_late(&self, height: Height, now: Time) -> bool {
        self.is_renewal_overdue(height)
            || self.lease.as_ref().is_some_and(|it| now >= it.renewal_time + LATE_RENEWAL_AGE)
    }

    /// Forgets a lease that has ended on the ledger, and starts to register another.
    pub fn abandon_lease(&mut self, has_retained_states: bool) {
        self.needs_recovery_lease = has_retained_states;
        self.lease = None;
        self.registration.retry_now();
    }
}
