//! The grants that leave an executor's connection in parts. The executor decides their sizes, so
//! that they do not delay its feed.

use bytes::Bytes;
use leasehold_ledger_state::State;
use leasehold_protocol::limits::MAX_GRANT_READ_BYTES;
use leasehold_protocol::wire::encode_value;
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
    /// The encoding of a grant or an addition whose last range has not been read.
    grant: Option<(GrantKey, Bytes)>,
}

impl Transfers {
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
