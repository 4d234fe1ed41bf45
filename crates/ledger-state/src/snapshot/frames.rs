//! The frames of a snapshot, which all format versions have in common.
//!
//! A frame is a payload length (`u32`), a checksum of the payload (`u64`), both little-endian, and
//! the payload, whose first byte is its section. The last frame is empty. Frames decode
//! independently, and so in parallel.

use std::io::{self, Read, Write};

use leasehold_protocol::Error;
use xxhash_rust::xxh3::xxh3_64;

pub const CHECKSUM_MISMATCH: &str = "a snapshot frame does not match its checksum";
use super::to_io_error;
use crate::parallel::PendingMap;

const FRAME_HEADER_BYTES: usize = 12;
/// A frame ends with the element that brings it to this size.
const FRAME_BYTES: usize = 1 << 20;
/// One batch is decoded while the next is read.
const BATCH_BYTES: usize = 32 * FRAME_BYTES;

pub struct Frame {
    checksum: u64,
    payload: Vec<u8>,
}

impl Frame {
    /// Returns the section and the elements' encoding.
    pub fn verify_payload(&self) -> Result<(u8, &[u8]), Error> {
        match self.payload.split_first() {
            Some((&section, rest)) if xxh3_64(&self.payload) == self.checksum => {
                Ok((section, rest))
            }
            _ => Err(Error::Malformed(CHECKSUM_MISMATCH.to_owned())),
        }
    }
}

pub fn write_section<T>(
    output: &mut impl Write,
    section: u8,
    elements: impl Iterator<Item = T>,
    mut encode: impl FnMut(T, &mut Vec<u8>),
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

pub fn write_last_frame(output: &mut impl Write) -> io::Result<()> {
    output.write_all(&[0; FRAME_HEADER_BYTES])
}

/// Calls `visit`, in order, with what `decode` returns for each remaining frame.
pub fn read_frames<T: Send + 'static>(
    input: &mut impl Read,
    decode: impl Fn(u8, &[u8]) -> Result<T, Error> + Copy + Send + Sync + 'static,
    mut visit: impl FnMut(T) -> Result<(), Error>,
) -> io::Result<()> {
    iterate_frames(input, decode).try_for_each(|elements| visit(elements?).map_err(to_io_error))
}

/// Yields what `decode` returns for each remaining frame. The caller stops at an error.
pub fn iterate_frames<T: Send + 'static>(
    input: &mut impl Read,
    decode: impl Fn(u8, &[u8]) -> Result<T, Error> + Copy + Send + Sync + 'static,
) -> impl Iterator<Item = io::Result<T>> {
    let decode_frame = move |frame: &Frame| {
        frame.verify_payload().and_then(|(section, elements)| decode(section, elements))
    };
    let mut next_batch = Some(read_batch(input));
    let decode_batch = move || {
        let decoded = match next_batch.take()? {
            Err(error) => return Some(vec![Err(error)]),
            // A small state is all in this batch, and so uses no other thread.
            Ok((batch, true)) => batch.iter().map(decode_frame).collect(),
            Ok((batch, false)) => {
                let pending =
                    PendingMap::start(batch, BATCH_BYTES, move |frame, _| decode_frame(frame));
                next_batch = Some(read_batch(input));
                pending.finish()
            }
        };
        Some(decoded.into_iter().map(|elements| elements.map_err(to_io_error)).collect())
    };
    std::iter::from_fn(decode_batch).flatten()
}

/// Copies the remaining frames, with the last one, after verifying their checksums.
pub fn copy_frames(input: &mut impl Read, output: &mut impl Write) -> io::Result<()> {
    while let Some(frame) = read_frame(input)? {
        let (section, elements) = frame.verify_payload().map_err(to_io_error)?;
        write_section(output, section, [elements].into_iter(), |bytes, copy| copy.extend(bytes))?;
    }
    write_last_frame(output)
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

pub fn read_frame(input: &mut impl Read) -> io::Result<Option<Frame>> {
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
