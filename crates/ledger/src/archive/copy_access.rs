//! Who may copy an archive's recordings: another archive, which shows that in one of two ways.
//!
//! With TLS it appends its index and a proof of its certificate to its signature, so that an archive
//! which was started before it was added serves it too. Without TLS, and with release 0.2.0, its key
//! must be in the status of a listed archive.

use std::io;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use leasehold_config::LedgerConfig;
use leasehold_net::{IdentityProver, NodeIdentity};
use leasehold_protocol::limits::FIRST_ARCHIVE_INDEX;
use leasehold_protocol::wire::{LedgerRequest, NodeOperation, encode_value, take_value};
use leasehold_protocol::{ChainId, Error, NodeIndex, PublicKey, SignaturePurpose, SigningKey};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until};

use super::peers::{ArchiveClient, create_clients};

const SIGNATURE_BYTES: usize = 64;
/// Unknown keys cause at most one request for a peer's status in this time.
const REFRESH_INTERVAL: Duration = Duration::from_millis(250);

pub(super) struct CopyAccess {
    /// Random per process. Peers learn it from this node's status, on a connection that they have opened.
    key: SigningKey,
    index: NodeIndex,
    prover: Option<IdentityProver>,
    peers: Vec<(Mutex<PeerKey>, Mutex<ArchiveClient>)>,
}

#[derive(Default)]
struct PeerKey {
    prefix: Option<[u8; 16]>,
    /// The start of the last request that has ended.
    request_time: Option<Instant>,
}

impl PeerKey {
    /// One call of `fetch_prefix` answers all callers that were waiting at its start.
    async fn matches_key(
        cache: &Mutex<Self>,
        key: PublicKey,
        fetch_prefix: impl Future<Output = Option<[u8; 16]>>,
    ) -> bool {
        let arrival_time = Instant::now();
        let mut cache = cache.lock().await;
        let is_match = |cache: &Self| cache.prefix.is_some_and(|prefix| key.0.starts_with(&prefix));
        if !is_match(&cache) && cache.request_time.is_none_or(|time| time <= arrival_time) {
            sleep_until(cache.request_time.map_or(arrival_time, |time| time + REFRESH_INTERVAL))
                .await;
            let request_time = Some(Instant::now());
            *cache = Self { prefix: fetch_prefix.await, request_time };
        }
        is_match(&cache)
    }
}

impl CopyAccess {
    pub fn load(config: &LedgerConfig, chain_id: ChainId) -> io::Result<Self> {
        let clients = create_clients(config, chain_id)?.into_iter();
        Ok(Self {
            key: SigningKey::from_seed(rand::random()),
            index: config.index,
            prover: config.tls.as_ref().map(IdentityProver::load).transpose()?,
            peers: clients.map(|client| (Mutex::default(), Mutex::new(client))).collect(),
        })
    }

    pub fn get_key_prefix(&self) -> [u8; 16] {
        std::array::from_fn(|index| self.key.get_public_key().0[index])
    }

    pub fn has_certificate(&self) -> bool {
        self.prover.is_some()
    }

    /// Release 0.2.0 refuses a request `with_certificate` as unauthorized.
    pub fn sign_request(
        &self,
        nonce: &[u8; 16],
        with_certificate: bool,
    ) -> io::Result<LedgerRequest> {
        let mut request =
            LedgerRequest::sign_operation(&self.key, nonce, NodeOperation::CopyRecordings);
        if let LedgerRequest::Operate { proof, .. } = &mut request
            && let Some(prover) = self.prover.as_ref().filter(|_| with_certificate)
        {
            let parts = [proof.to_vec(), encode_value(&self.index), prover.create_proof(nonce)?];
            *proof = parts.concat().into();
        }
        Ok(request)
    }

    /// `nonce` is that of this node's `Hello`.
    pub async fn check_request(
        &self,
        nonce: &[u8; 16],
        key: PublicKey,
        proof: &[u8],
    ) -> Result<(), Error> {
        let (signature, identity_proof) = proof.split_at(proof.len().min(SIGNATURE_BYTES));
        key.verify_digest(&SignaturePurpose::Connection.compute_digest(nonce), signature)?;
        let is_archive = match identity_proof {
            [] => self.is_listed_key(key).await,
            _ => self.is_archive_certificate(nonce, identity_proof),
        };
        is_archive
            .then_some(())
            .ok_or_else(|| Error::Unauthorized(format!("key {key} is not an archive's")))
    }

    fn is_archive_certificate(&self, nonce: &[u8; 16], identity_proof: &[u8]) -> bool {
        let fields = take_value::<NodeIndex>(identity_proof).ok();
        self.prover.as_ref().zip(fields).is_some_and(|(prover, (index, proof))| {
            index >= FIRST_ARCHIVE_INDEX
                && prover.verify_proof(proof, nonce, NodeIdentity::Ledger(index)).is_ok()
        })
    }

    /// A peer that is down does not delay the others.
    async fn is_listed_key(&self, key: PublicKey) -> bool {
        let mut checks = FuturesUnordered::new();
        for (cache, client) in &self.peers {
            let fetch_prefix =
                async { Some(client.lock().await.fetch_status().await.ok()?.copy_key_prefix) };
            checks.push(PeerKey::matches_key(cache, key, fetch_prefix));
        }
        while let Some(is_match) = checks.next().await {
            if is_match {
                return true;
            }
        }
        false
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures_util::future::join_all;

    use super::*;

    #[tokio::test]
    async fn unknown_keys_share_their_requests_and_do_not_hide_a_new_key() {
        let (cache, request_count) = (Mutex::default(), Cell::new(0));
        let check_key = |key_byte, peer_byte| {
            let request_count = &request_count;
            PeerKey::matches_key(&cache, PublicKey([key_byte; 32]), async move {
                request_count.set(request_count.get() + 1);
                tokio::task::yield_now().await;
                Some([peer_byte; 16])
            })
        };
        assert!(!join_all((0..20).map(|_| check_key(0, 1))).await.contains(&true));
        assert!(request_count.get() <= 2, "{request_count:?}");
        assert!(check_key(1, 1).await);
        assert!(check_key(2, 2).await);
        assert!(!check_key(1, 2).await);
    }
}
