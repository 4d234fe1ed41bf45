//! The serialization of a state.
//!
//! After `MAGIC` come frames: a payload length (`u32`), a checksum of the payload (`u64`), both
//! little-endian, and the payload, whose first byte is its section. The first frame has the header
//! and the state hash, and the last is empty. Frames decode independently, and so in parallel. The
//! reader recomputes the state hash from the contents, which also detects a missing frame.

use std::io::{self, Read, Write};

use leasehold_protocol::varint::Reader;
use leasehold_protocol::wire::{append_value, decode_messages, decode_value};
use leasehold_protocol::{Error, PrincipalInfo, StateHash};
use serde::Serialize;
use xxhash_rust::xxh3::xxh3_64;

use crate::delegation::Delegation;
use crate::parallel::{map_inputs, run_concurrently};
use crate::state::{Chain, Header, Maps};
use crate::store::{ByteMap, Digest, Page, Row};
use crate::{Lease, State};

/// The last byte is the format version.
const MAGIC: [u8; 8] = *b"LSHDSTA\x01";
const FRAME_HEADER_BYTES: usize = 12;
/// A frame ends with the element that brings it to this size.
const FRAME_BYTES: usize = 1 << 20;
/// One batch is decoded while the next is read.
const BATCH_BYTES: usize = 32 * FRAME_BYTES;

/// The sections below `Maps::COUNT` are the pages of those maps.
const SECTION_HEADER: u8 = 128;
const SECTION_PRINCIPALS: u8 = 129;
const SECTION_LEASES: u8 = 130;
const SECTION_DELEGATIONS: u8 = 131;

struct Frame {
    checksum: u64,
    payload: Vec<u8>,
}

enum Elements {
    Pages { map_index: usize, pages: Vec<Page>, digest: Digest },
    Principals(Vec<PrincipalInfo>),
    Leases(Vec<Lease>),
    Delegations(Vec<Delegation>),
}

pub(crate) fn to_io_error(error: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, error)
}

impl State {
    /// Writes in chunks of about 1 MiB from the calling thread alone, so that it does not compete
    /// with the execution of blocks.
    pub fn write_snapshot(&self, mut output: impl Write) -> io::Result<()> {
        output.write_all(&MAGIC)?;
        write_rows(
            &mut output,
            SECTION_HEADER,
            [(self.chain, &self.header, self.get_hash())].iter(),
        )?;
        write_rows(&mut output, SECTION_PRINCIPALS, self.principals.iterate_rows())?;
        write_rows(&mut output, SECTION_LEASES, self.leases.iterate_rows())?;
        write_rows(&mut output, SECTION_DELEGATIONS, self.delegations.iterate_rows())?;
        for (section, map) in (0..).zip(self.maps.clone().into_array()) {
            write_section(&mut output, section, map.iterate_pages(), Page::encode)?;
        }
        output.write_all(&[0; FRAME_HEADER_BYTES])?;
        output.flush()
    }

    /// Reads exactly what `write_snapshot` wrote. A corrupt snapshot is an `InvalidData` or an
    /// `UnexpectedEof` error.
    pub fn read_snapshot(mut input: impl Read) -> io::Result<Self> {
        let (chain, header, expected_hash) = read_header(&mut input)?;
        let mut state = Self::new(chain, header);
        let mut pages: [(Vec<Page>, Digest); Maps::COUNT] = Default::default();
        read_frames(&mut input, |elements| match elements {
            Elements::Pages { map_index, pages: more, digest } => {
                let (pages, sum) = &mut pages[map_index];
                pages.extend(more);
                *sum = sum.wrapping_add(digest);
            }
            Elements::Principals(rows) => {
                rows.into_iter().for_each(|row| state.principals.insert_row(row.into_shared()))
            }
            Elements::Leases(rows) => {
                rows.into_iter().for_each(|row| state.leases.insert_row(row.into_shared()))
            }
            Elements::Delegations(rows) => {
                rows.into_iter().for_each(|row| state.delegations.insert_row(row.into_shared()))
            }
        })?;
        for (map, (pages, digest)) in state.maps.list_fields().into_iter().zip(pages) {
            *map = ByteMap::from_pages(pages, digest)
                .ok_or_else(|| to_io_error("the snapshot's pages are out of order"))?;
        }
        let hash = state.get_hash();
        if hash != expected_hash {
            return Err(to_io_error(format!(
                "the snapshot's contents have state hash {hash}, not {expected_hash}"
            )));
        }
        Ok(state)
    }
}

fn write_rows<'a, R: Serialize + 'a>(
    output: &mut impl Write,
    section: u8,
    rows: impl Iterator<Item = &'a R>,
) -> io::Result<()> {
    write_section(output, section, rows, |row, frame| append_value(frame, row))
}

fn write_section<T>(
    output: &mut impl Write,
    section: u8,
    elements: impl Iterator<Item = T>,
    encode: impl Fn(T, &mut Vec<u8>),
) -> io::Result<()> {
    let mut elements = elements.peekable();
    let mut frame = Vec::new();
    while elements.peek().is_some() {
        frame.clear();
        frame.resize(FRAME_HEADER_BYTES, 0);
        frame.push(section);
        while frame.len() < FRAME_BYTES
            && let Some(element) = elements.next()
        {
            encode(element, &mut frame);
        }
        let (header, payload) = frame.split_at_mut(FRAME_HEADER_BYTES);
        header[..4].copy_from_slice(&(payload.len() as u32).to_le_bytes());
        header[4..].copy_from_slice(&xxh3_64(payload).to_le_bytes());
        output.write_all(&frame)?;
    }
    Ok(())
}

fn read_header(input: &mut impl Read) -> io::Result<(Chain, Header, StateHash)> {
    let mut magic = [0; MAGIC.len()];
    input.read_exact(&mut magic)?;
    let ([name @ .., version], [expected_name @ .., expected_version]) = (magic, MAGIC);
    if name != expected_name {
        return Err(to_io_error("the input is not a Leasehold state snapshot"));
    }
    if version != expected_version {
        return Err(to_io_error(format!(
            "the snapshot has format version {version}, and this program reads {expected_version}"
        )));
    }
    let frame = read_frame(input)?;
    match frame.as_ref().map(Frame::verify_payload).transpose().map_err(to_io_error)? {
        Some((SECTION_HEADER, fields)) => decode_value(fields).map_err(to_io_error),
        _ => Err(to_io_error("the snapshot does not begin with its header")),
    }
}

/// Calls `visit` with the elements of each remaining frame, in order.
fn read_frames(input: &mut impl Read, mut visit: impl FnMut(Elements)) -> io::Result<()> {
    let (mut batch, mut is_last) = read_batch(input)?;
    while !is_last {
        let decode_batch = || map_inputs(&batch, BATCH_BYTES, Frame::decode_elements);
        let (decoded, next) = run_concurrently(decode_batch, || read_batch(input));
        decoded
            .into_iter()
            .try_for_each(|elements| elements.map(&mut visit))
            .map_err(to_io_error)?;
        (batch, is_last) = next?;
    }
    // A small state is all in this batch, and so uses no other thread.
    batch.iter().try_for_each(|frame| frame.decode_elements().map(&mut visit)).map_err(to_io_error)
}

/// Returns frames, and whether they are the last.
fn read_batch(input: &mut impl Read) -> io::Result<(Vec<Frame>, bool)> {
    let (mut frames, mut byte_count) = (Vec::new(), 0);
    while byte_count < BATCH_BYTES {
        let Some(frame) = read_frame(input)? else { return Ok((frames, true)) };
        byte_count += frame.payload.len();
        frames.push(frame);
    }
    Ok((frames, false))
}

fn read_frame(input: &mut impl Read) -> io::Result<Option<Frame>> {
    let (mut length, mut checksum) = ([0; 4], [0; 8]);
    input.read_exact(&mut length)?;
    input.read_exact(&mut checksum)?;
    let (length, checksum) = (u32::from_le_bytes(length) as usize, u64::from_le_bytes(checksum));
    if (length, checksum) == (0, 0) {
        return Ok(None);
    }
    // The length is not verified yet, so only bytes that arrive may grow the buffer further.
    let mut payload = Vec::with_capacity(length.min(2 * FRAME_BYTES));
    if input.take(length as u64).read_to_end(&mut payload)? < length {
        return Err(io::Error::new(io::ErrorKind::UnexpectedEof, "the snapshot is truncated"));
    }
    Ok(Some(Frame { checksum, payload }))
}

impl Frame {
    /// Returns the section and the elements' encoding.
    fn verify_payload(&self) -> Result<(u8, &[u8]), Error> {
        match self.payload.split_first() {
            Some((&section, rest)) if xxh3_64(&self.payload) == self.checksum => {
                Ok((section, rest))
            }
            _ => Err(Error::Malformed("a snapshot frame does not match its checksum".to_owned())),
        }
    }

    fn decode_elements(&self) -> Result<Elements, Error> {
        fn decode_rows<'a, R: serde::Deserialize<'a>>(input: &'a [u8]) -> Result<Vec<R>, Error> {
            decode_messages(input).collect()
        }
        match self.verify_payload()? {
            (SECTION_PRINCIPALS, input) => decode_rows(input).map(Elements::Principals),
            (SECTION_LEASES, input) => decode_rows(input).map(Elements::Leases),
            (SECTION_DELEGATIONS, input) => decode_rows(input).map(Elements::Delegations),
            (section, input) if usize::from(section) < Maps::COUNT => {
                let (mut reader, mut pages, mut digest) = (Reader(input), Vec::new(), 0);
                while !reader.0.is_empty() {
                    let page = Page::decode(&mut reader)?;
                    digest = page.compute_digest().wrapping_add(digest);
                    pages.push(page);
                }
                Ok(Elements::Pages { map_index: section.into(), pages, digest })
            }
            (section, _) => Err(Error::Malformed(format!("unknown snapshot section {section}"))),
        }
    }
}
