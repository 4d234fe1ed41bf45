//! The bulk data of an executor's connection: commits that arrive in parts, and grants that leave
//! in parts. The executor decides the sizes, so that neither delays its feed or its renewals.

use bytes::Bytes;
use leasehold_ledger_state::State;
use leasehold_protocol::limits::{MAX_GRANT_READ_BYTES, MAX_TRANSACTION_BYTES};
use leasehold_protocol::wire::{RequestId, encode_value};
use leasehold_protocol::{DelegationNumber, GrantRange, Height, LeaseId};

/// A grant is encoded whole, so a short range counts as this fraction of it.
const MIN_ENCODING_FRACTION: usize = 4;

#[derive(PartialEq)]
struct GrantKey {
    number: DelegationNumber,
    addition: u32,
    /// A delegation can leave in the middle of a load, commit elsewhere, and return to the lease.
    committed_height: Height,
}

#[derive(Default)]
pub struct Transfers {
    /// The first parts of one commit.
    commit: Option<(RequestId, Vec<u8>)>,
    /// The encoding of a grant or an addition whose last range has not been read.
    grant: Option<(GrantKey, Bytes)>,
}

impl Transfers {
    /// A part of another commit replaces the incomplete one, which has then expired.
    pub fn add_commit_part(&mut self, id: RequestId, bytes: &[u8]) {
        self.commit.take_if(|(pending_id, _)| *pending_id != id);
        let (_, encoding) = self.commit.get_or_insert((id, Vec::new()));
        // Decoding refuses a commit that is above the limit, so its other bytes are not needed.
        if encoding.len() <= MAX_TRANSACTION_BYTES {
            encoding.extend_from_slice(bytes);
        }
    }

    /// Returns the length of the parts that have arrived.
    pub fn count_commit_bytes(&self, id: RequestId) -> usize {
        self.commit.as_ref().filter(|commit| commit.0 == id).map_or(0, |commit| commit.1.len())
    }

    /// Returns the whole encoding of the commit that ends with `last_part`.
    pub fn complete_commit(&mut self, id: RequestId, last_part: Bytes) -> Bytes {
        match self.commit.take_if(|(pending_id, _)| *pending_id == id) {
            Some((_, first_parts)) => [&first_parts[..], &last_part].concat().into(),
            None => last_part,
        }
    }

    pub fn read_grants(
        &mut self,
        state: &State,
        lease: LeaseId,
        ranges: &[GrantRange],
    ) -> Vec<Option<Bytes>> {
        let mut work_bytes = 0;
        let read_range = |&GrantRange { number, addition, start, end }| {
            if work_bytes >= MAX_GRANT_READ_BYTES {
                return None;
            }
            let committed_height = state.find_committed_height(lease, number)?;
            let key = GrantKey { number, addition, committed_height };
            let encoding = match self.grant.take() {
                Some((cached, encoding)) if cached == key => encoding,
                _ if addition == 0 => encode_value(&state.find_grant(lease, number)?).into(),
                _ => encode_value(&state.find_addition(lease, number, addition)?).into(),
            };
            let [start, end] = [start, end].map(|offset| encoding.len().min(offset as usize));
            let part = encoding.slice(start.min(end)..end);
            work_bytes += part.len().max(encoding.len() / MIN_ENCODING_FRACTION);
            self.grant = (end < encoding.len()).then_some((key, encoding));
            Some(part)
        };
        ranges.iter().map(read_range).collect()
    }
}
