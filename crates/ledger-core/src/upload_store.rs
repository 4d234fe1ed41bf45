//! The parts of commits that have reached this voter, from executors and from other voters.
//!
//! They belong to no connection and no term, so an upload continues on any route that has them.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;
use leasehold_ledger_state::State;
use leasehold_protocol::limits::MAX_TRANSACTION_BYTES;
use leasehold_protocol::wire::{UploadHeader, UploadPart};
use leasehold_protocol::{Error, LeaseId, SignedTransaction, check_limit};

/// The largest commit can interrupt another one.
const MAX_LEASE_BYTES: usize = 2 * MAX_TRANSACTION_BYTES;
const MAX_LEASE_UPLOAD_COUNT: usize = 32;

struct Upload {
    header: UploadHeader,
    bytes: Vec<u8>,
}

/// The sessions and the sequencer of one node share it. The most recently used upload of a lease
/// is its last.
#[derive(Clone, Default)]
pub struct UploadStore(Arc<Mutex<BTreeMap<LeaseId, Vec<Upload>>>>);

/// Whether no later block can include the upload.
pub(crate) fn is_obsolete(state: &State, lease: LeaseId, header: &UploadHeader) -> bool {
    header.valid_until_height <= state.get_height()
        || state.has_lease_ended(lease)
        || state.find_receipt(&header.id).is_some()
}

impl UploadStore {
    fn lock_leases(&self) -> MutexGuard<'_, BTreeMap<LeaseId, Vec<Upload>>> {
        self.0.lock().expect("no holder panics")
    }

    /// Returns the number of bytes that have arrived. Ignores a part that starts beyond them.
    pub fn add_part(&self, lease: LeaseId, part: &UploadPart) -> Result<u32, Error> {
        let (header, offset) = (part.header, part.offset as usize);
        let byte_count = header.byte_count as usize;
        check_limit("the transaction's size in bytes", byte_count, MAX_TRANSACTION_BYTES)?;
        check_limit("the part's end offset", part.get_end_offset() as usize, byte_count)?;
        let mut leases = self.lock_leases();
        let uploads = leases.entry(lease).or_default();
        let mut upload = match uploads.iter().position(|upload| upload.header == header) {
            Some(index) => uploads.remove(index),
            None if offset > 0 => return Ok(0),
            None => Upload { header, bytes: Vec::with_capacity(byte_count) },
        };
        if let Some(known_count) = upload.bytes.len().checked_sub(offset) {
            upload.bytes.extend_from_slice(part.bytes.get(known_count..).unwrap_or_default());
        }
        let received_offset = upload.bytes.len() as u32;
        uploads.push(upload);
        let count_bytes = |upload: &Upload| upload.header.byte_count as usize;
        while uploads.len() > MAX_LEASE_UPLOAD_COUNT
            || uploads.iter().map(count_bytes).sum::<usize>() > MAX_LEASE_BYTES
        {
            uploads.remove(0);
        }
        Ok(received_offset)
    }

    /// Returns `None` unless all of `range` is here.
    pub fn read_bytes(
        &self,
        lease: LeaseId,
        header: &UploadHeader,
        range: Range<u32>,
    ) -> Option<Bytes> {
        let leases = self.lock_leases();
        let upload = leases.get(&lease)?.iter().find(|upload| upload.header == *header)?;
        upload.bytes.get(range.start as usize..range.end as usize).map(Bytes::copy_from_slice)
    }

    /// Keeps a valid upload, so that its repetition needs no bytes, and discards any other.
    pub fn decode_upload(
        &self,
        lease: LeaseId,
        header: &UploadHeader,
    ) -> Result<SignedTransaction, Error> {
        let encoding = self.read_bytes(lease, header, 0..header.byte_count);
        let signed = encoding.and_then(|encoding| SignedTransaction::decode(encoding).ok());
        signed.filter(|signed| UploadHeader::from(signed) == *header).ok_or_else(|| {
            self.discard_upload(lease, header);
            Error::Unavailable(format!("the uploaded parts do not form transaction {}", header.id))
        })
    }

    fn discard_upload(&self, lease: LeaseId, header: &UploadHeader) {
        if let Some(uploads) = self.lock_leases().get_mut(&lease) {
            uploads.retain(|upload| upload.header != *header);
        }
    }

    pub(crate) fn remove_obsolete(&self, state: &State) {
        self.lock_leases().retain(|&lease, uploads| {
            uploads.retain(|upload| !is_obsolete(state, lease, &upload.header));
            !uploads.is_empty()
        });
    }
}

#[cfg(test)]
mod tests {
    use leasehold_protocol::{Height, TransactionId};

    use super::*;

    const LEASE: LeaseId = LeaseId(1);

    fn create_part(id: u8, byte_count: usize, range: Range<u32>) -> UploadPart {
        let (id, byte_count) = (TransactionId([id; 32]), byte_count as u32);
        let header = UploadHeader { id, byte_count, valid_until_height: Height(9) };
        UploadPart {
            header,
            offset: range.start,
            bytes: range.map(|offset| offset as u8).collect(),
        }
    }

    #[test]
    fn joins_overlapping_parts_and_ignores_one_after_a_gap() {
        let store = UploadStore::default();
        for (range, expected_offset) in
            [(5..9, 0), (0..4, 4), (5..9, 4), (2..7, 7), (0..3, 7), (7..10, 10), (10..10, 10)]
        {
            assert_eq!(store.add_part(LEASE, &create_part(1, 10, range)), Ok(expected_offset));
        }
        let whole = create_part(1, 10, 0..10);
        assert_eq!(store.read_bytes(LEASE, &whole.header, 0..10), Some(whole.bytes));
        assert_eq!(store.read_bytes(LeaseId(2), &whole.header, 0..10), None);
    }

    #[test]
    fn refuses_a_part_beyond_the_limits_and_discards_an_invalid_upload() {
        let store = UploadStore::default();
        assert!(store.add_part(LEASE, &create_part(1, MAX_TRANSACTION_BYTES + 1, 0..1)).is_err());
        assert!(store.add_part(LEASE, &create_part(1, 10, 0..11)).is_err());
        let whole = create_part(1, 10, 0..10);
        assert_eq!(store.add_part(LEASE, &whole), Ok(10));
        assert!(store.decode_upload(LEASE, &whole.header).is_err());
        assert_eq!(store.add_part(LEASE, &create_part(1, 10, 10..10)), Ok(0));
    }

    #[test]
    fn evicts_the_least_recently_used_upload_of_the_same_lease() {
        for (byte_count, max_count) in
            [(MAX_TRANSACTION_BYTES, 2), (10, MAX_LEASE_UPLOAD_COUNT as u8)]
        {
            let store = UploadStore::default();
            let add_part =
                |lease, id, range| store.add_part(lease, &create_part(id, byte_count, range));
            add_part(LeaseId(2), 1, 0..1).unwrap();
            for id in (0..max_count).chain([0, max_count]) {
                add_part(LEASE, id, 0..1).unwrap();
            }
            let offsets = [(LEASE, 0), (LEASE, 1), (LeaseId(2), 1)]
                .map(|(lease, id)| add_part(lease, id, 1..2));
            assert_eq!(offsets, [Ok(2), Ok(0), Ok(2)]);
        }
    }
}
