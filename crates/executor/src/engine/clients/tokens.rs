//! What the validity of tokens depends on: the owners' keys, the height and the rate limits.

use std::sync::Arc;

use bytes::Bytes;
use leasehold_protocol::{ChainId, Error, Height, PrincipalId, PublicKey};
use rustc_hash::FxHashMap;

use super::authorization::{Authorization, VerifiedToken};
use super::connection::Connection;
use super::connections::Connections;
use super::rate_limit::RateLimiter;
use crate::engine::state::delegation::Delegation;
use crate::engine::state::delegations::DelegationIndex;

/// What a signature verification counts toward a connection's turn.
const VERIFICATION_BYTES: usize = 32 * 1024;

pub(in crate::engine) struct Tokens {
    chain_id: ChainId,
    owner_keys: FxHashMap<PrincipalId, Vec<PublicKey>>,
    /// No open channel has a lower `Authorization::get_last_height`.
    min_last_height: Height,
    pub limiter: RateLimiter,
}

impl Tokens {
    pub fn new(chain_id: ChainId) -> Self {
        Self {
            chain_id,
            owner_keys: FxHashMap::default(),
            min_last_height: Height::MAX,
            limiter: RateLimiter::default(),
        }
    }

    /// Adds its work to `work_bytes`.
    pub fn verify_token(
        &self,
        connection: &mut Connection,
        encoding: &Bytes,
        work_bytes: &mut usize,
    ) -> Result<Arc<VerifiedToken>, Error> {
        let last_token = &mut connection.verified_token;
        if let Some(token) = last_token.as_ref().filter(|token| token.encoding == encoding) {
            return Ok(token.clone());
        }
        *work_bytes += VERIFICATION_BYTES;
        let token = VerifiedToken::verify_encoding(encoding, self.chain_id)?;
        Ok(last_token.insert(Arc::new(token)).clone())
    }

    /// Checks what can change while a channel is open, and notes when a valid token expires.
    pub fn check_validity(
        &mut self,
        authorization: &Authorization,
        delegation: &Delegation,
        height: Height,
    ) -> Result<(), Error> {
        let owner_keys = self.owner_keys.get(&delegation.owner).map_or(&[][..], Vec::as_slice);
        authorization.check_validity(owner_keys, &delegation.terms, height)?;
        self.min_last_height = self.min_last_height.min(authorization.get_last_height());
        Ok(())
    }

    /// Returns the delegations with a channel whose signer `keys` withdraws.
    pub fn set_owner_keys(
        &mut self,
        connections: &Connections,
        owner: PrincipalId,
        keys: Vec<PublicKey>,
    ) -> Vec<DelegationIndex> {
        let mut withdrawn = self.owner_keys.insert(owner, keys).unwrap_or_default();
        withdrawn.retain(|key| !self.owner_keys[&owner].contains(key));
        if withdrawn.is_empty() {
            return Vec::new();
        }
        self.find_suspects(connections, |token| withdrawn.contains(token.get_signer()))
    }

    pub fn clear_owner_keys(&mut self) {
        self.owner_keys.clear();
    }

    /// Returns the delegations with a channel whose token has expired at `height`.
    pub fn find_expired(
        &mut self,
        connections: &Connections,
        height: Height,
    ) -> Vec<DelegationIndex> {
        if height <= self.min_last_height {
            return Vec::new();
        }
        self.find_suspects(connections, |token| token.get_last_height() < height)
    }

    /// The caller must pass each channel of the returned delegations to `check_validity`.
    fn find_suspects(
        &mut self,
        connections: &Connections,
        is_suspect: impl Fn(&Authorization) -> bool,
    ) -> Vec<DelegationIndex> {
        self.min_last_height = Height::MAX;
        let mut suspects = Vec::new();
        for (_, channel) in connections.iter().flat_map(Connection::iterate_channels) {
            if is_suspect(&channel.authorization) {
                suspects.push(channel.delegation);
            } else {
                self.min_last_height =
                    self.min_last_height.min(channel.authorization.get_last_height());
            }
        }
        suspects.sort_unstable();
        suspects.dedup();
        suspects
    }
}
