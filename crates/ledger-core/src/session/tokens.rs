//! The tokens with which one connection reads private records.

use std::collections::HashMap;
use std::sync::Arc;

use bytes::Bytes;
use leasehold_ledger_state::{BlockEffects, State, Viewer};
use leasehold_protocol::{Access, Error, Token};

/// The encodings in a connection's cache, which is cleared beyond this size.
const MAX_CACHED_BYTES: usize = 64 * 1024;

/// Verifies each signature once.
#[derive(Default)]
pub struct Tokens {
    /// `None` for an invalid encoding.
    verified: HashMap<Box<[u8]>, Option<Arc<Token>>>,
    cached_bytes: usize,
}

impl Tokens {
    /// Returns `None` for an invalid token, which reads as no token does. Fails for a principal's
    /// token that has expired, because its SDK signs another from the error's height.
    pub fn verify_token(
        &mut self,
        encoding: Option<&Bytes>,
        state: &State,
    ) -> Result<Option<Arc<Token>>, Error> {
        let Some(encoding) = encoding else { return Ok(None) };
        let token = self.verified.get(&encoding[..]).cloned().unwrap_or_else(|| {
            self.cached_bytes += encoding.len();
            if self.cached_bytes > MAX_CACHED_BYTES {
                (self.verified, self.cached_bytes) = (HashMap::new(), encoding.len());
            }
            let token = Token::verify(encoding, state.get_chain_id()).ok().map(Arc::new);
            self.verified.insert(encoding[..].into(), token.clone());
            token
        });
        Self::check_expiry(token.as_deref(), state).map(|()| token)
    }

    /// Returns the viewer for which a watch continues with the block of `effects`. A watch can
    /// outlast its token's rights. `state` is the latest.
    pub fn find_continued_viewer<'a>(
        token: Option<&'a Token>,
        effects: &BlockEffects,
        state: &'a State,
    ) -> Result<Viewer<'a>, Error> {
        Self::check_expiry(token, state)?;
        let [parent, block_state] = effects.get_states();
        state.check_unchanged_rights(parent, token)?;
        state.check_previous_player(block_state, token)?;
        Ok(state.find_viewer(token))
    }

    fn check_expiry(token: Option<&Token>, state: &State) -> Result<(), Error> {
        let height = state.get_height();
        match token {
            Some(&Token { access: Access::Reader, valid_until_height, .. })
                if valid_until_height < height =>
            {
                Err(Error::Expired { valid_until_height, height })
            }
            _ => Ok(()),
        }
    }
}
