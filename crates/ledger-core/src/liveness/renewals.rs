//! Accepts the renewals that executors send as datagrams. See `journal/datagram-renewals.md`.

use std::collections::BTreeMap;

use bytes::Bytes;
use leasehold_protocol::limits::BLOCK_TIME;
use leasehold_protocol::wire::{RenewalAnswer, RenewalDatagram, RenewalRequest};
use leasehold_protocol::{Body, Height, LeaseId, SignedTransaction, Time};

use crate::{Command, Requester, View};

/// Per `BLOCK_TIME`, in which an executor sends one request. Delays can deliver several at once.
const MAX_LEASE_VERIFICATIONS: u32 = 4;
/// Per `BLOCK_TIME`. They take about an eighth of it.
const MAX_VERIFICATIONS: u32 = 1024;
/// A request has one renewal for the known height, and a postdated one.
const MAX_REQUEST_TRANSACTIONS: usize = 2;

/// What the driver does for a request.
pub struct RenewalOutput {
    /// For the request's source address.
    pub answer: Vec<u8>,
    /// For the sequencer. It may be dropped, because the executor repeats its request.
    pub command: Option<Command>,
}

/// It is not part of the monitor, so that no other thread waits for a verification.
#[derive(Default)]
pub struct RenewalReceiver {
    /// When the counts start again.
    reset_at: Time,
    verification_count: u32,
    verification_counts: BTreeMap<LeaseId, u32>,
}

impl RenewalReceiver {
    /// Returns `None` unless `datagram` is a request for a live lease.
    pub fn handle_datagram(
        &mut self,
        now: Time,
        view: &View,
        datagram: &[u8],
    ) -> Option<RenewalOutput> {
        let RenewalRequest { token, transactions } = RenewalRequest::from_datagram(datagram)
            .filter(|it| view.is_recovered && it.transactions.len() <= MAX_REQUEST_TRANSACTIONS)?;
        let height = view.get_height();
        let mut renewals = transactions.into_iter().filter_map(|it| decode_renewal(view, it));
        let first = renewals.next()?;
        let renewal = std::iter::once(first).chain(renewals).find(|it| it.1 <= height);
        let command = renewal.and_then(|renewal| self.verify_renewal(now, view, renewal));
        let clock_ms = view.liveness.lock_monitor().get_clock().as_millis() as u64;
        Some(RenewalOutput {
            answer: RenewalAnswer { token, height, clock_ms }.to_datagram(),
            command,
        })
    }

    /// A renewal that extends nothing is dropped, so that its replay is no sign of life.
    fn verify_renewal(
        &mut self,
        now: Time,
        view: &View,
        (lease, reference_height, transaction): (LeaseId, Height, SignedTransaction),
    ) -> Option<Command> {
        let expiry_height = reference_height + view.state.get_parameters().lease_ttl_blocks;
        let is_accepted = view.leader.is_some()
            && expiry_height > view.state.find_lease(lease)?.info.expiry_height
            && self.admit_verification(now, lease)
            && transaction.verify_signature().is_ok();
        is_accepted.then_some(Command::Commit {
            requester: Requester::DATAGRAM,
            lease,
            transaction,
            is_renewal: true,
            is_uploaded: false,
        })
    }

    fn admit_verification(&mut self, now: Time, lease: LeaseId) -> bool {
        if now >= self.reset_at {
            *self = Self { reset_at: now + BLOCK_TIME, ..Self::default() };
        }
        let count = self.verification_counts.entry(lease).or_default();
        let is_admitted =
            *count < MAX_LEASE_VERIFICATIONS && self.verification_count < MAX_VERIFICATIONS;
        *count += u32::from(is_admitted);
        self.verification_count += u32::from(is_admitted);
        is_admitted
    }
}

/// Also returns the renewal's lease and `reference_height`. It checks all but the signature.
fn decode_renewal(view: &View, encoding: Bytes) -> Option<(LeaseId, Height, SignedTransaction)> {
    let signed = SignedTransaction::decode(encoding).ok()?;
    let Body::Commit(commit) = &signed.transaction.body else { return None };
    (commit.checkpoints.is_empty() && view.state.check_transaction(&signed).is_ok()).then_some((
        commit.lease,
        commit.reference_height,
        signed,
    ))
}
