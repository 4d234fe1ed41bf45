//! A state apart from its record store: the file of a restart point, and the transfer to a peer.
//!
//! Both begin with `MAGIC`, a snapshot that omits the store's sections, and a frame with the
//! [`RecordTotals`]. A restart point then has a frame that names its store, and the changes that the
//! store lacked. So the store is merged only after the file is durable, and a start repeats a merge
//! that a crash has prevented. A transfer has all entries instead, from which the peer creates a store.

use std::io::{self, Read, Write};
use std::sync::Arc;

use leasehold_protocol::Height;
use serde::{Deserialize, Serialize};

use super::frames::{copy_frames, iterate_frames, write_last_frame};
use super::page_stream::{CreateStore, RecordTotals, create_memory_store, stream_pages};
use super::{
    Mismatch, Pages, SECTION_HEADER, check_hash, read_header, read_tables, read_version,
    to_io_error, write_pages, write_rows,
};
use crate::State;
use crate::store::{RecordStore, SharedPage, UnmergedChanges};

/// The last byte is the format version.
pub(super) const MAGIC: [u8; 8] = *b"LSHDROW\x01";
const SECTION_VALUES: u8 = 0;
const SECTION_DELETIONS: u8 = 1;

/// Identifies a store through all of its batches.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StoreId(pub u64);

/// Tells a restart point from the whole snapshot that an earlier release has in its place.
pub fn has_rows_format(prefix: &[u8]) -> bool {
    prefix.starts_with(&MAGIC[..MAGIC.len() - 1])
}

fn read_magic(input: &mut impl Read) -> io::Result<()> {
    let mut magic = [0; MAGIC.len()];
    input.read_exact(&mut magic)?;
    if magic != MAGIC {
        let (found, expected) = (magic.escape_ascii(), MAGIC.escape_ascii());
        return Err(to_io_error(format!(
            "the rows have format {found}, and this program reads {expected}"
        )));
    }
    Ok(())
}

fn write_value(output: &mut impl Write, value: &impl Serialize) -> io::Result<()> {
    write_rows(output, SECTION_HEADER, [value].into_iter())
}

impl State {
    fn write_common_part(&self, output: &mut impl Write) -> io::Result<()> {
        output.write_all(&MAGIC)?;
        self.write_tables(&mut *output, false)?;
        write_value(output, &RecordTotals::from_state(self))
    }

    /// Writes a restart point, without reading the store. `store_id` is that of this state's store.
    pub fn write_rows(&self, store_id: StoreId, mut output: impl Write) -> io::Result<()> {
        self.write_common_part(&mut output)?;
        let (store_height, [values, deletions]) = self.maps.records.iterate_unmerged();
        write_value(&mut output, &(store_id, store_height))?;
        write_pages(&mut output, SECTION_VALUES, values)?;
        write_pages(&mut output, SECTION_DELETIONS, deletions)?;
        write_last_frame(&mut output)
    }

    /// Reads a restart point. Only `verify_records` compares the store's entries with the state hash.
    pub fn read_rows(
        mut input: impl Read,
        open_store: impl FnOnce(StoreId) -> io::Result<Arc<dyn RecordStore>>,
    ) -> io::Result<Self> {
        read_magic(&mut input)?;
        let version = read_version(&mut input)?;
        let (mut state, expected_hash) =
            read_tables(&mut input, version, &mut create_memory_store)?;
        let totals: RecordTotals = read_header(&mut input)?;
        let (store_id, min_height): (StoreId, Option<Height>) = read_header(&mut input)?;
        let mut sections = [Pages::default(), Pages::default()];
        for pages in iterate_frames(&mut input, |section, input| Pages::decode(section, 2, input)) {
            let pages = pages?;
            sections[pages.map_index].append_pages(pages);
        }
        let [values, deletions] = sections.map(Pages::into_map);
        let (store, height) = (open_store(store_id)?, state.get_height());
        if !(min_height..=Some(height)).contains(&store.find_height()) {
            let found =
                store.find_height().map_or("no files".to_owned(), |own| format!("height {own}"));
            return Err(to_io_error(Mismatch(format!(
                "the record store has {found}, and the rows need one with a height from {} to {height}",
                min_height.unwrap_or_default()
            ))));
        }
        let changes = UnmergedChanges { height, values: values?, deletions: deletions? };
        totals.attach_store(&mut state, store, Some(changes));
        check_hash(state.get_hash(), expected_hash).map(|()| state)
    }

    /// Writes the input of `receive_transfer`. Fails as `verify_records` does, before the last frame.
    pub fn write_transfer(self, mut output: impl Write) -> io::Result<()> {
        self.write_common_part(&mut output)?;
        // The records take long, and need not keep this version of the delegations allocated.
        let records = self.to_records_only();
        drop(self);
        records.scan_records(|pages| write_pages(&mut output, SECTION_VALUES, pages))?;
        write_last_frame(&mut output)?;
        output.flush()
    }

    /// Returns what `merge_changes` and `verify_records` need of this state.
    pub fn to_records_only(&self) -> Self {
        let mut state = self.to_empty();
        (state.header.height, state.maps.records) = (self.get_height(), self.maps.records.clone());
        state
    }

    /// Returns the number and the size of the change sets of the blocks after `height`, which stay
    /// in memory until `merge_changes`.
    pub fn measure_change_sets(&self, height: Height) -> (usize, u64) {
        self.maps.records.measure_sets_after(height)
    }

    /// Reads every record, and fails as a corrupt snapshot does unless they have the digest that the
    /// state hash covers. A failed read is another error. Calls `report_progress` with the size of each page.
    pub fn verify_records(&self, mut report_progress: impl FnMut(usize)) -> io::Result<()> {
        self.scan_records(|pages| {
            pages.for_each(|page| report_progress(page.count_bytes()));
            Ok(())
        })
    }

    fn scan_records(
        &self,
        consume_pages: impl FnOnce(&mut dyn Iterator<Item = SharedPage>) -> io::Result<()>,
    ) -> io::Result<()> {
        let (mut totals, mut read_result) = (RecordTotals::from_state(self).to_empty(), Ok(()));
        let add_page =
            |page: &SharedPage| totals.add_pages(page.compute_digest(), std::slice::from_ref(page));
        let pages = self.maps.records.try_iterate_pages();
        let pages = pages.map_while(|page| page.map_err(|error| read_result = Err(error)).ok());
        consume_pages(&mut pages.inspect(add_page))?;
        read_result?;
        totals.check_equal(RecordTotals::from_state(self))
    }
}

/// Turns a transfer into a new store and the restart point that names it. The rows are copied, not
/// decoded, so the node need not have freed its own state yet.
pub fn receive_transfer(
    mut input: impl Read,
    mut output: impl Write,
    store_id: StoreId,
    create_store: &mut CreateStore,
) -> io::Result<Arc<dyn RecordStore>> {
    read_magic(&mut input)?;
    output.write_all(&[&MAGIC[..], &super::MAGIC, &[read_version(&mut input)?]].concat())?;
    copy_frames(&mut input, &mut output)?;
    let expected_totals: RecordTotals = read_header(&mut input)?;
    let runs = iterate_frames(&mut input, |section, input| Pages::decode(section, 1, input));
    let (store, totals) = stream_pages(runs, expected_totals.to_empty(), create_store)?;
    totals.check_equal(expected_totals)?;
    write_value(&mut output, &expected_totals)?;
    write_value(&mut output, &(store_id, store.find_height()))?;
    write_last_frame(&mut output).map(|()| store)
}
