//! The leader's copies of the commits that followers forward in parts.

use std::collections::BTreeMap;

use leasehold_protocol::limits::MAX_TRANSACTION_BYTES;
use leasehold_protocol::wire::RequestId;
use leasehold_protocol::{SignedTransaction, TransactionId};

use crate::{ConnectionId, Requester};

/// Per sender. It also covers commits that have expired, of which the leader is not told.
const MAX_UPLOAD_COUNT: usize = 16;

#[derive(Default)]
pub(crate) struct Uploads {
    /// The most recently extended is last.
    senders: BTreeMap<ConnectionId, Vec<(RequestId, Vec<u8>)>>,
}

impl Uploads {
    /// Ignores a part that is a duplicate, or that follows a lost one. Offset 0 starts again.
    pub fn add_part(&mut self, requester: Requester, offset: u32, bytes: &[u8]) {
        let mut encoding = self.take_encoding(requester).filter(|_| offset > 0).unwrap_or_default();
        if encoding.len() == offset as usize && encoding.len() <= MAX_TRANSACTION_BYTES {
            encoding.extend_from_slice(bytes);
        }
        let uploads = self.senders.entry(requester.connection).or_default();
        if uploads.len() == MAX_UPLOAD_COUNT {
            uploads.remove(0);
        }
        uploads.push((requester.request, encoding));
    }

    /// Returns `None` unless the parts form the transaction that the follower has verified.
    pub fn take_commit(
        &mut self,
        requester: Requester,
        id: TransactionId,
    ) -> Option<SignedTransaction> {
        let transaction = SignedTransaction::decode(self.take_encoding(requester)?.into());
        transaction.ok().filter(|transaction| transaction.id == id)
    }

    pub fn retain_senders(&mut self, is_kept: impl Fn(ConnectionId) -> bool) {
        self.senders.retain(|&connection, uploads| !uploads.is_empty() && is_kept(connection));
    }

    fn take_encoding(&mut self, Requester { connection, request }: Requester) -> Option<Vec<u8>> {
        let uploads = self.senders.get_mut(&connection)?;
        let index = uploads.iter().position(|upload| upload.0 == request)?;
        Some(uploads.remove(index).1)
    }
}
