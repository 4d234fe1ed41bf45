//! A state without its records, which a [`RecordStore`] of the same height has.
//!
//! After `MAGIC` come the records' digest and count, a checksum of both, and then a snapshot that
//! has no pages of records. Its state hash covers that digest.

use std::io::{self, Read, Write};
use std::sync::Arc;

use leasehold_protocol::Height;
use xxhash_rust::xxh3::xxh3_64;

use super::{RecordSource, check_hash, read_any_version, to_io_error};
use crate::State;
use crate::store::{Digest, LayeredMap, RecordStore, SharedPage};

/// The last byte is the format version.
const MAGIC: [u8; 8] = *b"LSHDROW\x01";

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct RecordTotals {
    pub digest: Digest,
    pub count: usize,
}

impl RecordTotals {
    fn from_state(state: &State) -> Self {
        Self { digest: state.maps.records.get_digest(), count: state.maps.records.len() }
    }

    /// Returns a map that gives a state its hash, but that has no entries to read.
    pub fn to_detached_map(self) -> LayeredMap {
        LayeredMap::new(Arc::new(crate::store::ByteMap::default()), self.digest, self.count)
    }

    fn encode(self) -> Vec<u8> {
        let fields = [&self.digest.to_le_bytes()[..], &(self.count as u64).to_le_bytes()].concat();
        [&MAGIC[..], &fields, &xxh3_64(&fields).to_le_bytes()].concat()
    }
}

pub struct StateRows(State);

impl StateRows {
    /// Reads what `State::write_rows` wrote.
    pub fn read(mut input: impl Read) -> io::Result<Self> {
        let mut prefix = [0; 40];
        input.read_exact(&mut prefix)?;
        let totals = RecordTotals {
            digest: Digest::from_le_bytes(*prefix[8..].first_chunk().expect("it has 40 bytes")),
            count: u64::from_le_bytes(*prefix[24..].first_chunk().expect("it has 40 bytes"))
                as usize,
        };
        if totals.encode() != prefix {
            return Err(to_io_error("the input is not an intact file of rows of format version 1"));
        }
        read_any_version(input, RecordSource::Totals(totals)).map(Self)
    }

    /// Reads a whole snapshot, and passes its records to `write_page` in ascending order instead of
    /// keeping them. They are verified only once this succeeds.
    pub fn split_snapshot(
        input: impl Read,
        write_page: &mut dyn FnMut(SharedPage) -> io::Result<()>,
    ) -> io::Result<Self> {
        let mut state = read_any_version(input, RecordSource::Stream(write_page))?;
        // Only the readers of versions 1 and 2 leave records in the state.
        state.iterate_record_pages().try_for_each(write_page)?;
        state.maps.records = RecordTotals::from_state(&state).to_detached_map().into();
        Ok(Self(state))
    }

    pub fn get_height(&self) -> Height {
        self.0.get_height()
    }

    /// `store` has the records of that height. `State::verify_records` checks it.
    pub fn into_state(self, store: Arc<dyn RecordStore>) -> State {
        self.0.with_record_store(store)
    }
}

impl State {
    pub fn write_rows(&self, mut output: impl Write) -> io::Result<()> {
        let (mut state, totals) = (self.clone(), RecordTotals::from_state(self));
        output.write_all(&totals.encode())?;
        state.maps.records = totals.to_detached_map().into();
        state.write_snapshot(output)
    }

    /// Reads every record, and fails as a corrupt snapshot does unless they give the state's hash.
    pub fn verify_records(&self) -> io::Result<()> {
        let (mut state, mut totals) = (self.clone(), RecordTotals::default());
        for page in self.iterate_record_pages() {
            totals.digest = totals.digest.wrapping_add(page.compute_digest());
            totals.count += page.len();
        }
        state.maps.records = totals.to_detached_map().into();
        check_hash(state.get_hash(), self.get_hash())
    }
}
