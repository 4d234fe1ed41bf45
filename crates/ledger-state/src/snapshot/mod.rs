//! The serialization of a state.
//!
//! After `MAGIC` and the format version come [`frames`]. The first has the header, the state hash
//! and the maps' names. The reader recomputes the hash from the contents, which also detects a
//! missing frame.

#[cfg(test)]
mod format_test;
mod frames;
mod layout;
pub(crate) mod migration;
mod page_stream;
mod rows;
mod sharing;

use std::io::{self, Read, Write};
use std::sync::Arc;

use leasehold_protocol::varint::Reader;
use leasehold_protocol::wire::{append_value, decode_messages, decode_value};
use leasehold_protocol::{Error, PrincipalInfo, StateHash};
use serde::Serialize;
use serde::de::DeserializeOwned;

use self::frames::{Frame, iterate_frames, read_frame, write_last_frame, write_section};
pub(crate) use self::layout::Layout;
use self::layout::VERSION_3_MAP_NAMES;
use self::page_stream::stream_pages;
pub use self::page_stream::{CreateStore, create_memory_store, discard_pages};
pub use self::rows::{StoreId, has_rows_format, receive_transfer};
use self::sharing::{RowDecoder, RowEncoder, SharedParts};
use crate::delegation::Delegation;
use crate::state::{Chain, Header};
use crate::store::{
    ByteMap, Digest, DurableMemoryStore, MapRef, Page, Row, SharedPage, StoredTable, Table,
};
use crate::{Lease, State};

const MAGIC: [u8; 7] = *b"LSHDSTA";
/// The state hash covers it.
const VERSION: u8 = 4;

/// The lower sections are the pages of the maps, in the order of `Layout::maps`.
const SECTION_HEADER: u8 = 128;
const SECTION_PRINCIPALS: u8 = 129;
const SECTION_LEASES: u8 = 130;
const SECTION_DELEGATIONS: u8 = 131;

const PAGE_ORDER_ERROR: &str = "the snapshot's pages are out of order";

/// The contents of one frame, with the layouts of one format version.
enum Elements<P, L, D> {
    Pages(Pages),
    Principals(Vec<P>),
    Leases(Vec<L>),
    Delegations(Vec<D>),
}

impl<P: DeserializeOwned, L: DeserializeOwned, D: DeserializeOwned> Elements<P, L, D> {
    fn decode(section: u8, map_count: usize, input: &[u8]) -> Result<Self, Error> {
        match section {
            SECTION_PRINCIPALS => decode_rows(input).map(Self::Principals),
            SECTION_LEASES => decode_rows(input).map(Self::Leases),
            SECTION_DELEGATIONS => decode_rows(input).map(Self::Delegations),
            _ => Pages::decode(section, map_count, input).map(Self::Pages),
        }
    }
}

/// Consecutive pages of one map, with the sum of their digests.
#[derive(Default)]
struct Pages {
    map_index: usize,
    pages: Vec<Page>,
    digest: Digest,
}

pub(crate) fn to_io_error(error: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, error)
}

impl State {
    /// Writes in chunks of about 1 MiB from the calling thread alone, so that it does not compete
    /// with the execution of blocks.
    pub fn write_snapshot(&self, output: impl Write) -> io::Result<()> {
        self.write_tables(output, true)
    }

    /// Without `includes_store`, omits the sections whose entries are in the record store.
    fn write_tables(&self, mut output: impl Write, includes_store: bool) -> io::Result<()> {
        let layout = Layout::new(self);
        output.write_all(&[&MAGIC[..], &[layout.version]].concat())?;
        let header = (self.chain, &self.header, layout.compute_hash(self));
        if layout.version == 3 {
            write_rows(&mut output, SECTION_HEADER, [header].iter())?;
        } else {
            let names = Vec::from_iter(layout.maps.iter().map(|&(name, _)| name));
            write_rows(&mut output, SECTION_HEADER, [(header, names)].iter())?;
        }
        write_rows(&mut output, SECTION_PRINCIPALS, self.principals.iterate_rows())?;
        write_rows(&mut output, SECTION_LEASES, self.leases.iterate_rows())?;
        let (rows, mut encoder) = (self.delegations.iterate_rows(), RowEncoder::default());
        write_section(&mut output, SECTION_DELEGATIONS, rows, |row, frame| {
            encoder.encode_row(row, frame);
        })?;
        // A reader passes the stored maps into a store as they come, so their raw keys must ascend.
        let mut sections = Vec::from_iter((0..).zip(layout.maps));
        sections.sort_by_key(|(_, (_, map))| match map {
            MapRef::Stored(map) => Ok(map.table),
            MapRef::Paged(_) => Err(()),
        });
        for (section, (_, map)) in sections {
            let map =
                if includes_store { Some(map) } else { map.find_memory_part().map(MapRef::Paged) };
            write_pages(&mut output, section, map.into_iter().flat_map(MapRef::iterate_pages))?;
        }
        write_last_frame(&mut output)?;
        output.flush()
    }

    /// Reads what `write_snapshot` of this or an earlier release wrote. A corrupt snapshot is an
    /// `InvalidData` or an `UnexpectedEof` error.
    pub fn read_snapshot(input: impl Read) -> io::Result<Self> {
        Self::load_snapshot(input, &mut create_memory_store)
    }

    /// Like `read_snapshot`, but the records pass into a new store, which an error leaves unverified.
    /// Only the format versions 1 and 2 need the memory for all of them.
    pub fn load_snapshot(mut input: impl Read, create_store: &mut CreateStore) -> io::Result<Self> {
        match read_version(&mut input)? {
            1 => migration::read_version_1(&mut input)?.move_records(create_store),
            2 => migration::read_version_2(&mut input)?.move_records(create_store),
            version => {
                let (state, expected_hash) = read_tables(&mut input, version, create_store)?;
                check_hash(state.get_hash(), expected_hash).map(|()| state)
            }
        }
    }

    /// Verifies all of a snapshot, and returns its state with the right hash but without records.
    pub fn verify_snapshot(input: impl Read) -> io::Result<Self> {
        Self::load_snapshot(input, &mut discard_pages)
    }

    /// For tests: returns this state on a [`DurableMemoryStore`], of which nothing is cached.
    pub fn to_uncached(&self) -> Self {
        let store = create_memory_store(&mut self.iterate_record_pages().map(Ok));
        self.with_record_store(Arc::new(DurableMemoryStore(store.expect("the keys ascend"))))
    }

    /// Returns this state with a copy of its records in a new store.
    pub fn move_records(&self, create_store: &mut CreateStore) -> io::Result<Self> {
        Ok(self.with_record_store(create_store(&mut self.iterate_record_pages().map(Ok))?))
    }
}

fn read_version(input: &mut impl Read) -> io::Result<u8> {
    let mut prefix = [0; MAGIC.len() + 1];
    input.read_exact(&mut prefix)?;
    match prefix.strip_prefix(&MAGIC) {
        Some(&[version @ 1..=VERSION]) => Ok(version),
        Some([version]) => Err(to_io_error(format!(
            "the snapshot has format version {version}, and this program reads up to {VERSION}"
        ))),
        _ => Err(to_io_error("the input is not a Leasehold state snapshot")),
    }
}

fn write_pages(
    output: &mut impl Write,
    section: u8,
    pages: impl Iterator<Item = SharedPage>,
) -> io::Result<()> {
    write_section(output, section, pages, |page, frame| page.encode(frame))
}

fn write_rows<'a, R: Serialize + 'a>(
    output: &mut impl Write,
    section: u8,
    rows: impl Iterator<Item = &'a R>,
) -> io::Result<()> {
    write_section(output, section, rows, |row, frame| append_value(frame, row))
}

/// Reads what follows `version`, which is at least 3. Also returns the hash that the state must have.
fn read_tables(
    input: &mut impl Read,
    version: u8,
    create_store: &mut CreateStore,
) -> io::Result<(State, StateHash)> {
    let ((chain, header, expected_hash), names): ((Chain, Header, _), Vec<String>) = match version {
        3 => (read_header(input)?, VERSION_3_MAP_NAMES.map(String::from).into()),
        _ => read_header(input)?,
    };
    let mut state = State::new(chain, header);
    let maps = state.maps.list_maps();
    if let Some(name) = names.iter().find(|&name| maps.iter().all(|map| map.0 != name)) {
        return Err(to_io_error(format!("the snapshot has the unknown table {name:?}")));
    }
    let mut pages: Vec<_> = names.iter().map(|_| Pages::default()).collect();
    let map_count = names.len();
    let decode_elements = move |section, input: &[u8]| {
        Elements::<PrincipalInfo, Lease, (Delegation, SharedParts)>::decode(
            section, map_count, input,
        )
    };
    let mut decoder = RowDecoder::default();
    // Returns the pages that belong in the store.
    let mut route_elements = |elements: Elements<_, _, (Delegation, SharedParts)>| {
        match elements {
            Elements::Pages(more) if names[more.map_index] == "records" => return Ok(more),
            Elements::Pages(more)
                if let Some(table) = StoredTable::from_name(&names[more.map_index]) =>
            {
                let [stored, unstored] = table.split_pages(&more.pages).map(Pages::new);
                pages[more.map_index].append_pages(unstored);
                return Ok(stored);
            }
            Elements::Pages(more) => pages[more.map_index].append_pages(more),
            Elements::Principals(rows) => insert_rows(&mut state.principals, rows),
            Elements::Leases(rows) => insert_rows(&mut state.leases, rows),
            Elements::Delegations(rows) => {
                for (mut row, parts) in rows {
                    (row.lineage, row.contents) = decoder.load_parts(parts)?;
                    state.delegations.insert_row(row.into_shared());
                }
            }
        }
        Ok::<_, Error>(Pages::default())
    };
    let store_pages = iterate_frames(input, decode_elements)
        .map(|elements| route_elements(elements?).map_err(to_io_error));
    let (store, totals) = stream_pages(store_pages, Default::default(), create_store)?;
    for (name, pages) in names.iter().zip(pages) {
        state.maps.set_raw_map(name, pages.into_map()?);
    }
    totals.attach_store(&mut state, store, None);
    Ok((state, expected_hash))
}

fn read_header<H: DeserializeOwned>(input: &mut impl Read) -> io::Result<H> {
    let frame = read_frame(input)?;
    match frame.as_ref().map(Frame::verify_payload).transpose().map_err(to_io_error)? {
        Some((SECTION_HEADER, fields)) => decode_value(fields).map_err(to_io_error),
        _ => Err(to_io_error("the snapshot does not begin with its header")),
    }
}

fn decode_rows<R: DeserializeOwned>(input: &[u8]) -> Result<Vec<R>, Error> {
    decode_messages(input).collect()
}

fn insert_rows<R: Row>(table: &mut Table<R>, rows: impl IntoIterator<Item = R>) {
    rows.into_iter().for_each(|row| table.insert_row(row.into_shared()));
}

fn check_hash(hash: StateHash, expected_hash: StateHash) -> io::Result<()> {
    if hash == expected_hash {
        return Ok(());
    }
    let message = format!("the snapshot's contents have state hash {hash}, not {expected_hash}");
    Err(to_io_error(Mismatch(message)))
}

/// Whether an error of `State::read_snapshot` shows that the bytes are wrong. Another one may be
/// that of a snapshot from a later release.
pub fn is_corrupt_snapshot(error: &io::Error) -> bool {
    let is_mismatch = |cause: &(dyn std::error::Error + Send + Sync + 'static)| {
        cause.is::<Mismatch>()
            || matches!(cause.downcast_ref(), Some(Error::Malformed(it)) if it == frames::CHECKSUM_MISMATCH)
    };
    error.kind() == io::ErrorKind::UnexpectedEof || error.get_ref().is_some_and(is_mismatch)
}

/// Parts of a state contradict each other, although their checksums are valid.
#[derive(Debug)]
struct Mismatch(String);

impl std::fmt::Display for Mismatch {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(&self.0)
    }
}

impl std::error::Error for Mismatch {}

impl Pages {
    fn new(pages: Vec<Page>) -> Self {
        let digest = pages.iter().map(Page::compute_digest).fold(0, Digest::wrapping_add);
        Self { map_index: 0, pages, digest }
    }

    fn decode(section: u8, map_count: usize, input: &[u8]) -> Result<Self, Error> {
        if usize::from(section) >= map_count {
            return Err(Error::Malformed(format!("unknown snapshot section {section}")));
        }
        let (mut reader, mut pages, mut digest) = (Reader(input), Vec::new(), 0);
        while !reader.0.is_empty() {
            let page = Page::decode(&mut reader)?;
            digest = page.compute_digest().wrapping_add(digest);
            pages.push(page);
        }
        Ok(Self { map_index: section.into(), pages, digest })
    }

    fn append_pages(&mut self, more: Self) {
        self.pages.extend(more.pages);
        self.digest = self.digest.wrapping_add(more.digest);
    }

    fn into_map(self) -> io::Result<ByteMap> {
        ByteMap::from_pages(self.pages, self.digest).ok_or_else(|| to_io_error(PAGE_ORDER_ERROR))
    }
}
