//! The record file that a chain starts with.
//!
//! After `MAGIC`, each record is its key length (`u16`), its value length (`u32`), the key and the
//! value. Integers are little-endian. Keys are distinct; ascending order loads fastest.

use std::io::{self, BufRead, Write};

use crate::limits::MAX_RECORD_BYTES;
use crate::{Error, FileHash, check_key, check_limit};

/// The last byte is the format version.
const MAGIC: [u8; 8] = *b"LSHDIMP\x01";

pub struct ImportWriter<W: Write> {
    output: W,
}

impl<W: Write> ImportWriter<W> {
    pub fn new(mut output: W) -> io::Result<Self> {
        output.write_all(&MAGIC)?;
        Ok(Self { output })
    }

    pub fn write_record(&mut self, key: &str, value: &[u8]) -> io::Result<()> {
        check_record(key, value.len())?;
        self.output.write_all(&(key.len() as u16).to_le_bytes())?;
        self.output.write_all(&(value.len() as u32).to_le_bytes())?;
        self.output.write_all(key.as_bytes())?;
        self.output.write_all(value)
    }

    pub fn finish(mut self) -> io::Result<W> {
        self.output.flush()?;
        Ok(self.output)
    }
}

pub struct ImportReader<R: BufRead> {
    input: R,
    key: Vec<u8>,
    value: Vec<u8>,
    record_count: u64,
}

impl<R: BufRead> ImportReader<R> {
    pub fn new(mut input: R) -> io::Result<Self> {
        let mut magic = [0; MAGIC.len()];
        match input.read_exact(&mut magic) {
            Ok(()) if magic == MAGIC => {}
            Err(error) if error.kind() != io::ErrorKind::UnexpectedEof => return Err(error),
            _ => return Err(to_io_error("the file is not a version 1 Leasehold import file")),
        }
        Ok(Self { input, key: Vec::new(), value: Vec::new(), record_count: 0 })
    }

    /// Returns the next key and its value, or `None` at the end of the input.
    pub fn read_record(&mut self) -> io::Result<Option<(&str, &[u8])>> {
        if self.input.fill_buf()?.is_empty() {
            return Ok(None);
        }
        self.record_count += 1;
        let record_count = self.record_count;
        let key =
            read_record(&mut self.input, &mut self.key, &mut self.value).map_err(|error| {
                let message = match error.kind() {
                    io::ErrorKind::UnexpectedEof => format!("record {record_count} is truncated"),
                    _ => format!("record {record_count} is invalid: {error}"),
                };
                io::Error::new(error.kind(), message)
            })?;
        Ok(Some((key, &self.value)))
    }

    /// Returns the key and the value of the last `read_record`.
    pub fn get_record(&self) -> (&[u8], &[u8]) {
        (&self.key, &self.value)
    }

    pub fn get_input(&self) -> &R {
        &self.input
    }
}

/// Calls `visit` with each key and value of `input`.
pub fn read_records(
    input: impl BufRead,
    mut visit: impl FnMut(&str, &[u8]) -> io::Result<()>,
) -> io::Result<()> {
    let mut reader = ImportReader::new(input)?;
    while let Some((key, value)) = reader.read_record()? {
        visit(key, value)?;
    }
    Ok(())
}

/// Fills both buffers, and returns the key.
fn read_record<'a>(
    input: &mut impl BufRead,
    key: &'a mut Vec<u8>,
    value: &mut Vec<u8>,
) -> io::Result<&'a str> {
    let mut header = [0; 6];
    input.read_exact(&mut header)?;
    let [key_low, key_high, value_length @ ..] = header;
    let value_length = u32::from_le_bytes(value_length) as usize;
    key.resize(usize::from(u16::from_le_bytes([key_low, key_high])), 0);
    input.read_exact(key)?;
    let key = str::from_utf8(key).map_err(to_io_error)?;
    check_record(key, value_length)?;
    value.resize(value_length, 0);
    input.read_exact(value)?;
    Ok(key)
}

/// Returns the value for `Genesis::import_hash`.
pub fn compute_hash(input: impl io::Read) -> io::Result<FileHash> {
    Ok(FileHash(blake3::Hasher::new().update_reader(input)?.finalize().into()))
}

fn check_record(key: &str, value_length: usize) -> io::Result<()> {
    check_key(key)
        .and_then(|()| check_limit("the value's size in bytes", value_length, MAX_RECORD_BYTES))
        .map_err(|error: Error| to_io_error(format!("key {key:?}: {error}")))
}

fn to_io_error(error: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, error)
}
