//! The lease whose executor a connection belongs to, whether or not it follows the feed.

use bytes::Bytes;
use leasehold_protocol::wire::ProbeKey;
use leasehold_protocol::{LeaseId, SIGNATURE_BYTES, SignaturePurpose};

use crate::View;

/// The fields of `LedgerRequest::IdentifyLease`.
struct Claim {
    lease: LeaseId,
    proof: [u8; SIGNATURE_BYTES],
    probe_key: ProbeKey,
    echo_number: u64,
}

pub(super) struct Identity {
    nonce: [u8; 16],
    /// Remains until this node has the block that tells it the lease's key.
    claim: Option<Claim>,
    lease: Option<LeaseId>,
}

impl Identity {
    pub fn new(nonce: [u8; 16]) -> Self {
        Self { nonce, claim: None, lease: None }
    }

    pub fn needs_view(&self) -> bool {
        self.claim.is_some()
    }

    pub fn set_claim(
        &mut self,
        lease: LeaseId,
        proof: &Bytes,
        probe_key: ProbeKey,
        echo_number: u64,
    ) {
        let proof = proof[..].try_into().ok();
        self.claim = proof.map(|proof| Claim { lease, proof, probe_key, echo_number });
        self.lease = None;
    }

    /// Drops a claim whose proof is wrong, or whose lease has ended.
    pub fn verify_claim(&mut self, view: &View) {
        let is_known = |claim: &mut Claim| {
            view.state.find_lease(claim.lease).is_some() || view.state.has_lease_ended(claim.lease)
        };
        let Some(claim) = self.claim.take_if(is_known) else { return };
        let digest = SignaturePurpose::Connection.compute_digest(&self.nonce);
        if let Some(lease) = view.state.find_lease(claim.lease)
            && lease.key.verify_digest(&digest, &claim.proof).is_ok()
        {
            self.lease = Some(claim.lease);
            let mut monitor = view.liveness.lock_monitor();
            monitor.add_probe_target(claim.lease, claim.probe_key, claim.echo_number);
        }
    }

    /// An executor asks for a status only after an answer, so the request proves both directions.
    pub fn record_status_request(&mut self, view: &View) {
        self.verify_claim(view);
        if let Some(lease) = self.lease {
            view.liveness.lock_monitor().record_contact(lease);
        }
    }
}
