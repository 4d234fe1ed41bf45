//! The lease: registration, renewal, the self-fence, and its loss.

use std::time::Duration;

use bytes::Bytes;
use leasehold_protocol::limits::{BLOCK_TIME, RENEWAL_BLOCKS};
use leasehold_protocol::wire::{CloseReason, LedgerRequest, RequestId};
use leasehold_protocol::{
    Body, Consistency, Effect, Error, Height, LeaseId, NodeIndex, Parameters, Query, Receipt, Time,
    Transaction,
};

use super::Engine;
use super::checkpoints::Checkpointer;
use super::feed::Feed;

/// A block time on this clock if it runs 1% slow and the leader's 1% fast, less a margin.
const SAFE_BLOCK_TIME: Duration = Duration::from_micros(BLOCK_TIME.as_micros() as u64 * 975 / 1000);
/// How long after a block a due renewal waits for a credit, so that one commit can serve both.
const CREDIT_TIMEOUT: Duration = Duration::from_millis(260);
/// A higher intake limit should arrive just before the leader executes the queued transactions.
const INTAKE_UPDATE_DELAY: Duration = Duration::from_millis(120);
const REGISTER_VALIDITY_BLOCKS: u64 = 10;
const REGISTER_RETRY_PERIOD: Duration = Duration::from_secs(2);
const REGISTER_BACKOFF: Duration = Duration::from_millis(500);

pub(super) struct Lease {
    pub id: LeaseId,
    /// The ledger cannot have expired the lease before this time.
    pub fence: Time,
    /// The greatest `reference_height` of an included commit, or the height of the registration.
    pub reference_height: Height,
    /// `Time::MAX` unless a renewal is due.
    pub renew_at: Time,
    pub is_drain_committed: bool,
    /// What the last heartbeats said.
    pub was_suspended: bool,
}

impl Lease {
    /// The including block was sealed after `send_time`, and blocks are a block time apart.
    pub fn extend_fence(&mut self, send_time: Time, inclusion_height: Height, expiry: Height) {
        let block_count = expiry.count_since(inclusion_height) as u32;
        self.fence = self.fence.max(send_time + SAFE_BLOCK_TIME * block_count);
    }
}

/// The steps to a lease: a query for the parameters and the height, then a `Register`.
pub(super) struct Registration {
    /// The request whose response is awaited.
    request_id: Option<RequestId>,
    /// The signed transaction, and the time before its first transmission.
    transaction: Option<(Bytes, Time)>,
    retry_at: Time,
    nonce: u64,
}

impl Registration {
    pub fn new(nonce: u64) -> Self {
        Self { request_id: None, transaction: None, retry_at: Time::ZERO, nonce }
    }

    /// Whether a `Register` was sent that may still create a lease, and receive delegations.
    pub fn is_pending(&self) -> bool {
        self.transaction.is_some()
    }

    pub fn retry_now(&mut self) {
        self.retry_at = Time::ZERO;
    }

    /// If an earlier copy was included after all, that lease is never renewed, and expires.
    pub fn handle_refusal(&mut self, id: RequestId, error: &Error, now: Time) {
        // These two describe the voter, and say nothing about the registration.
        let is_transient = matches!(error, Error::NotLeader { .. } | Error::Unavailable(_));
        if self.request_id == Some(id) && !is_transient {
            tracing::warn!(%error, "cannot register a lease");
            (self.request_id, self.transaction) = (None, None);
            self.retry_at = now + REGISTER_BACKOFF;
        }
    }
}

impl Engine {
    /// Whether the delegations may have ended on the ledger by `now`.
    #[inline]
    pub(super) fn is_suspended(&self, now: Time) -> bool {
        self.lease.as_ref().is_none_or(|lease| now >= lease.fence)
    }

    pub(super) fn get_lease_deadline(&self) -> Time {
        match &self.lease {
            None if self.is_draining && !self.registration.is_pending() => Time::MAX,
            None if !self.voters.has_leader() => Time::MAX,
            None => self.registration.retry_at,
            Some(lease) => {
                let renew_at = if self.is_renewal_planned() { Time::MAX } else { lease.renew_at };
                renew_at.min(if lease.was_suspended { Time::MAX } else { lease.fence })
            }
        }
    }

    /// A credit's commits renew the lease too, but an overdue renewal waits for nothing.
    fn is_renewal_planned(&self) -> bool {
        self.checkpointer.has_plan() && self.lease.as_ref().is_some_and(|l| l.renew_at > Time::ZERO)
    }

    pub(super) fn maintain_lease(&mut self, now: Time) {
        let (is_suspended, is_planned) = (self.is_suspended(now), self.is_renewal_planned());
        let Some(lease) = &mut self.lease else {
            if now >= self.get_lease_deadline() {
                self.send_registration_step(now);
            }
            return;
        };
        if std::mem::replace(&mut lease.was_suspended, is_suspended) != is_suspended {
            tracing::warn!(lease = %lease.id, is_suspended, "the self-fence changed state");
            self.counters.suspensions += u64::from(is_suspended);
            self.connections.force_heartbeats();
        }
        if now >= lease.renew_at && !is_planned {
            lease.renew_at = Time::MAX;
            let is_drain_pending = self.is_draining && !lease.is_drain_committed;
            if is_drain_pending
                || self.voters.loader.needs_intake_update()
                || self.count_unrenewed_blocks() >= RENEWAL_BLOCKS
            {
                self.send_renewal(now);
            }
        }
    }

    fn count_unrenewed_blocks(&self) -> u64 {
        let included = self.lease.as_ref().map(|lease| lease.reference_height);
        let pending = self.checkpointer.get_pending_reference(self.feed.height);
        included.max(pending).map_or(0, |reference| self.feed.height.count_since(reference))
    }

    /// Decides, after a block, when the next renewal goes out.
    pub(super) fn schedule_renewal(&mut self, has_demand: bool, now: Time) {
        let block_count = self.count_unrenewed_blocks();
        let Some(lease) = &mut self.lease else { return };
        let overdue_height = lease.reference_height + RENEWAL_BLOCKS + 2;
        self.voters.set_renewal_overdue(self.feed.height >= overdue_height);
        lease.renew_at = match block_count {
            _ if self.is_draining && !lease.is_drain_committed => Time::ZERO,
            ..=RENEWAL_BLOCKS if self.voters.loader.is_intake_low() => now + INTAKE_UPDATE_DELAY,
            ..RENEWAL_BLOCKS => Time::MAX,
            RENEWAL_BLOCKS if has_demand => now + CREDIT_TIMEOUT,
            _ => Time::ZERO,
        };
    }

    fn send_registration_step(&mut self, now: Time) {
        let registration = &mut self.registration;
        registration.retry_at = now + REGISTER_RETRY_PERIOD;
        let id = *registration.request_id.get_or_insert_with(|| self.voters.allocate_request_id());
        self.voters.send_to_leader(match &registration.transaction {
            Some((encoding, _)) => LedgerRequest::Submit { id, transaction: encoding.clone() },
            None => LedgerRequest::Query {
                id,
                consistency: Consistency::Linearizable,
                query: Query::Parameters,
            },
        });
    }

    /// The leader may have created the lease before it became unreachable. A follower answers a
    /// committed transaction with its receipt.
    pub(super) fn request_registration_receipt(&mut self, follower: NodeIndex) {
        if let (Some(id), Some((encoding, _))) =
            (self.registration.request_id, &self.registration.transaction)
        {
            let request = LedgerRequest::Submit { id, transaction: encoding.clone() };
            self.voters.send_request(follower, request);
        }
    }

    pub(super) fn start_registration(
        &mut self,
        id: RequestId,
        height: Height,
        parameters: Parameters,
        now: Time,
    ) {
        if self.registration.request_id.take_if(|awaited| *awaited == id).is_none() {
            return;
        }
        self.parameters = parameters;
        self.registration.nonce = self.registration.nonce.wrapping_add(1);
        let transaction = Transaction {
            chain_id: self.config.chain_id,
            signer: self.config.key.get_public_key(),
            valid_until_height: height + REGISTER_VALIDITY_BLOCKS,
            nonce: self.registration.nonce,
            body: Body::Register {
                executor: self.config.name.clone(),
                address: self.config.address.clone(),
                capacity: self.config.capacity,
                capacity_bytes: u64::MAX,
            },
        };
        self.registration.transaction = Some((transaction.sign(&self.config.key).encoding, now));
        self.registration.retry_now();
    }

    pub(super) fn finish_registration(&mut self, id: RequestId, receipt: Receipt, now: Time) {
        let registration = &mut self.registration;
        if let Err(error) = &receipt.result {
            return registration.handle_refusal(id, error, now);
        }
        if let Ok(Effect::Registered { lease: lease_id, expiry_height }) = receipt.result
            && registration.request_id.take_if(|awaited| *awaited == id).is_some()
            && let Some((_, send_time)) = registration.transaction.take()
        {
            tracing::info!(lease = %lease_id, height = %receipt.height, "registered a lease");
            let mut lease = Lease {
                id: lease_id,
                fence: Time::ZERO,
                reference_height: receipt.height,
                renew_at: Time::MAX,
                is_drain_committed: false,
                was_suspended: false,
            };
            lease.extend_fence(send_time, receipt.height, expiry_height);
            self.lease = Some(lease);
            // The block of the registration can already hold grants.
            self.feed = Feed::new(receipt.height - 1);
            self.voters.start_feed(lease_id, self.feed.height, now);
            self.connections.force_heartbeats();
        }
    }

    /// Drops all state of a lease that has ended on the ledger, and registers another.
    pub(super) fn abandon_lease(&mut self) {
        let Some(lease) = self.lease.take() else { return };
        let delegation_count = self.delegations.len();
        tracing::warn!(lease = %lease.id, delegation_count, "the lease has ended");
        self.counters.lost_leases += 1;
        self.counters.reverted_delegations += delegation_count as u64;
        let indexes: Vec<_> = self.delegations.iter().map(|(index, _)| index).collect();
        for index in indexes {
            self.remove_delegation(index, &CloseReason::Error(Error::LeaseEnded(lease.id)));
        }
        self.owner_keys.clear();
        self.checkpointer = Checkpointer::default();
        self.feed = Feed::new(self.feed.height);
        self.voters.stop_feed();
        self.registration.retry_now();
        self.retry_deferred_opens();
        self.connections.force_heartbeats();
    }
}
