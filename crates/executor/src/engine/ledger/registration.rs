//! The steps to a lease: a query for the parameters and the height, then a `Register`.

use std::time::Duration;

use bytes::Bytes;
use leasehold_protocol::wire::{LedgerRequest, RequestId};
use leasehold_protocol::{
    Body, Consistency, Error, Height, LeaseId, NodeIndex, Query, Time, Transaction,
};

use super::voters::Voters;
use crate::engine::EngineConfig;

const VALIDITY_BLOCKS: u64 = 10;
const RETRY_PERIOD: Duration = Duration::from_secs(2);
const REFUSAL_BACKOFF: Duration = Duration::from_millis(500);

pub(in crate::engine) struct Registration {
    config: EngineConfig,
    /// The request whose response is awaited.
    request_id: Option<RequestId>,
    /// The signed transaction, and the time before its first transmission.
    transaction: Option<(Bytes, Time)>,
    retry_at: Time,
    nonce: u64,
    /// The ledger's refusal of this program's versions, which no retry changes.
    pub version_error: Option<Error>,
    pub is_draining: bool,
    /// Identifies this process as the holder of its reverted delegations.
    first_lease: Option<LeaseId>,
}

impl Registration {
    pub fn new(config: EngineConfig) -> Self {
        let nonce = config.seed;
        Self {
            config,
            request_id: None,
            transaction: None,
            retry_at: Time::ZERO,
            nonce,
            version_error: None,
            is_draining: false,
            first_lease: None,
        }
    }

    /// Whether a `Register` was sent that may still create a lease, and receive delegations.
    pub fn is_pending(&self) -> bool {
        self.transaction.is_some()
    }

    pub fn get_deadline(&self) -> Time {
        self.retry_at
    }

    pub fn retry_now(&mut self) {
        self.retry_at = Time::ZERO;
    }

    pub fn cancel_request(&mut self) {
        (self.request_id, self.transaction) = (None, None);
    }

    pub fn send_step(&mut self, voters: &mut Voters, now: Time) {
        self.retry_at = now + RETRY_PERIOD;
        let id = *self.request_id.get_or_insert_with(|| voters.allocate_request_id());
        voters.send_to_any(match &self.transaction {
            Some((encoding, _)) => LedgerRequest::Relay { id, transaction: encoding.clone() },
            None => LedgerRequest::Query {
                id,
                consistency: Consistency::Linearizable,
                query: Query::Parameters,
            },
        });
    }

    /// The leader may have created the lease before it became unreachable. A follower answers a
    /// committed transaction with its receipt.
    pub fn request_receipt(&self, voters: &mut Voters, follower: NodeIndex) {
        if let (Some(id), Some((encoding, _))) = (self.request_id, &self.transaction) {
            let request = LedgerRequest::Submit { id, transaction: encoding.clone() };
            voters.send_request(follower, request);
        }
    }

    /// Returns whether `id` is the awaited query, which the ledger answered at `height`.
    pub fn handle_parameters(
        &mut self,
        id: RequestId,
        height: Height,
        utilization_percent: u8,
        now: Time,
    ) -> bool {
        if self.request_id.take_if(|awaited| *awaited == id).is_none() {
            return false;
        }
        self.nonce = self.nonce.wrapping_add(1);
        let transaction = Transaction {
            chain_id: self.config.chain_id,
            signer: self.config.key.get_public_key(),
            valid_until_height: height + VALIDITY_BLOCKS,
            nonce: self.nonce,
            body: Body::Register(leasehold_protocol::Registration {
                executor: self.config.name.clone(),
                address: self.config.address.clone(),
                capacity: self.config.capacity,
                capacity_bytes: self.config.capacity_bytes,
                predecessor: self.config.predecessor,
                region: self.config.region.clone(),
                zone: self.config.zone.clone(),
                public_address: self.config.public_address.clone(),
                utilization_percent,
                versions: self.config.versions,
                first_lease: self.first_lease,
                is_draining: self.is_draining,
            }),
        };
        self.transaction = Some((transaction.sign(&self.config.key).encoding, now));
        self.retry_now();
        true
    }

    /// If `id` is the awaited `Register`, returns the time before its first transmission.
    pub fn handle_success(&mut self, id: RequestId, lease: LeaseId) -> Option<Time> {
        self.request_id.take_if(|awaited| *awaited == id)?;
        self.first_lease.get_or_insert(lease);
        Some(self.transaction.take()?.1)
    }

    /// If an earlier copy was included after all, that lease is never renewed, and expires.
    pub fn handle_refusal(&mut self, id: RequestId, error: &Error, now: Time) {
        // These two describe the voter, and say nothing about the registration.
        let is_transient = matches!(error, Error::NotLeader { .. } | Error::Unavailable(_));
        if self.request_id == Some(id) && !is_transient {
            tracing::warn!(%error, "cannot register a lease");
            if matches!(error, Error::Other { code, .. } if code == leasehold_protocol::UNSUPPORTED_VERSION_CODE)
            {
                self.version_error = Some(error.clone());
            }
            self.cancel_request();
            self.retry_at = now + REFUSAL_BACKOFF;
        }
    }
}
