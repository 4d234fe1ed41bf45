//! The bulk data of an executor's connection: commits that arrive in parts, and grants that leave
//! in parts. The executor decides the sizes, so that neither delays its feed or its renewals.

use std::collections::BTreeMap;

use bytes::Bytes;
use leasehold_ledger_state::State;
use leasehold_protocol::limits::{
    MAX_GRANT_READ_BYTES, MAX_PARTIAL_COMMITS, MAX_TRANSACTION_BYTES,
};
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
    /// The first parts of each incomplete commit. An urgent commit interrupts the upload of others.
    commits: BTreeMap<RequestId, Vec<u8>>,
    /// The encoding of a grant or an addition whose last range has not been read.
    grant: Option<(GrantKey, Bytes)>,
}

impl Transfers {
    /// Beyond `MAX_PARTIAL_COMMITS`, a new commit replaces the incomplete one with the least ID.
    pub fn add_commit_part(&mut self, id: RequestId, bytes: &[u8]) {
        if self.commits.len() >= MAX_PARTIAL_COMMITS && !self.commits.contains_key(&id) {
            self.commits.pop_first();
        }
        let encoding = self.commits.entry(id).or_default();
        // Decoding refuses a commit that is above the limit, so its other bytes are not needed.
        if encoding.len() <= MAX_TRANSACTION_BYTES {
            encoding.extend_from_slice(bytes);
        }
    }

    /// Returns the length of the parts that have arrived.
    pub fn count_commit_bytes(&self, id: RequestId) -> usize {
        self.commits.get(&id).map_or(0, Vec::len)
    }

    /// Returns the whole encoding of the commit that ends with `last_part`.
    pub fn complete_commit(&mut self, id: RequestId, last_part: Bytes) -> Bytes {
        match self.commits.remove(&id) {
            Some(first_parts) => [&first_parts[..], &last_part].concat().into(),
            None => last_part,
        }
    }

    pub fn cancel_commit(&mut self, id: RequestId) {
        self.commits.remove(&id);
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
