//! The tokens that an owner signs for its own channels and reads.

use bytes::Bytes;
use leasehold_protocol::{Access, ChainId, Height, LeaseId, PublicKey, SigningKey, Token};
use rustc_hash::FxHashMap;

/// 10 minutes. A token is replaced after half of that.
const VALIDITY_BLOCKS: u64 = 1500;

/// One token per key and lease, so that a node verifies it once per connection.
#[derive(Default)]
pub(crate) struct OwnerTokens {
    /// Each with the height from which it is replaced.
    tokens: FxHashMap<(PublicKey, Option<LeaseId>), (Height, Bytes)>,
}

impl OwnerTokens {
    /// `height` is the latest that the client knows of. Without a `lease`, the token is for the ledger.
    pub fn get_token(
        &mut self,
        key: &SigningKey,
        chain_id: ChainId,
        lease: Option<LeaseId>,
        height: Height,
    ) -> Bytes {
        let signer = key.get_public_key();
        match self.tokens.get(&(signer, lease)) {
            Some((renewal_height, token)) if height < *renewal_height => return token.clone(),
            _ => self.tokens.retain(|_, (renewal_height, _)| height < *renewal_height),
        }
        let (valid_until_height, access) = (
            height + VALIDITY_BLOCKS,
            lease.map_or(Access::Reader, |lease| Access::Owner { lease }),
        );
        let token = Token { chain_id, signer, valid_until_height, access }.sign(key);
        self.tokens.insert((signer, lease), (height + VALIDITY_BLOCKS / 2, token.clone()));
        token
    }
}
