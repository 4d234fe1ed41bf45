//! What the log and the snapshots share: the file header, errors, and durable directory changes.

use std::fmt::Display;
use std::fs::File;
use std::io::{self, Read};
use std::path::Path;
use std::sync::{Mutex, MutexGuard};

use leasehold_os::is_unreadable_data;
use leasehold_protocol::ChainId;

pub(crate) const FORMAT_VERSION: u32 = 1;
/// Magic, version, chain ID, two fields and a checksum. Later versions keep this layout.
pub(crate) const HEADER_BYTES: usize = 40;

pub(crate) fn encode_header(magic: [u8; 8], chain_id: ChainId, fields: [u64; 2]) -> Vec<u8> {
    let [first, second] = fields.map(u64::to_le_bytes);
    let mut header =
        [&magic[..], &FORMAT_VERSION.to_le_bytes(), &chain_id.0, &first, &second].concat();
    header.extend(crc32fast::hash(&header).to_le_bytes());
    header
}

/// Returns `None` for a corrupt header, and an error for an intact one of another version or chain.
pub(crate) fn read_header(
    input: &mut impl Read,
    magic: [u8; 8],
    chain_id: ChainId,
) -> io::Result<Option<[u64; 2]>> {
    let mut header = [0; HEADER_BYTES];
    if !read_if_complete(input, &mut header)?
        || header[..8] != magic
        || crc32fast::hash(&header[..36]).to_le_bytes() != header[36..]
    {
        return Ok(None);
    }
    let version = u32::from_le_bytes(get_array(&header, 8));
    if version != FORMAT_VERSION {
        return Err(io::Error::other(format!(
            "the file has format version {version}, and this program has {FORMAT_VERSION}"
        )));
    }
    let file_chain_id = ChainId(get_array(&header, 12));
    if file_chain_id != chain_id {
        return Err(io::Error::other(format!(
            "the file belongs to chain {file_chain_id}, and the genesis file names {chain_id}"
        )));
    }
    Ok(Some([20, 28].map(|offset| u64::from_le_bytes(get_array(&header, offset)))))
}

pub(crate) fn compute_checksum(prefix: &[u8], data: &[u8]) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(prefix);
    hasher.update(data);
    hasher.finalize().to_le_bytes()
}

pub(crate) fn get_array<const N: usize>(bytes: &[u8], offset: usize) -> [u8; N] {
    *bytes[offset..].first_chunk().expect("the offset is a constant within the header")
}

/// Returns false if the input ends first.
pub(crate) fn read_if_complete(input: &mut impl Read, buffer: &mut [u8]) -> io::Result<bool> {
    match input.read_exact(buffer) {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(false),
        result => result.map(|()| true).map_err(classify_read_error),
    }
}

/// Unreadable data counts as corrupt, since each start would fail at it again.
pub(crate) fn classify_read_error(error: io::Error) -> io::Error {
    if is_unreadable_data(&error) { describe_corruption(error) } else { error }
}

pub(crate) trait PathContext<T> {
    fn with_path(self, path: &Path) -> io::Result<T>;
}

impl<T> PathContext<T> for io::Result<T> {
    fn with_path(self, path: &Path) -> Self {
        self.map_err(|error| io::Error::new(error.kind(), format!("{}: {error}", path.display())))
    }
}

pub(crate) fn describe_corruption(cause: impl Display) -> io::Error {
    let advice = "at its next start the node copies the data from its peers";
    io::Error::new(io::ErrorKind::InvalidData, format!("{cause}; {advice}"))
}

/// Whether an error of this crate's readers came from `describe_corruption`.
pub(crate) fn is_corruption(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::InvalidData
}

pub(crate) fn sync_directory(directory: &Path) -> io::Result<()> {
    File::open(directory).and_then(|file| file.sync_all()).with_path(directory)
}

/// The last close of an unlinked file frees its blocks, which is too slow for the log writer.
pub(crate) fn close_in_background(files: impl Send + 'static) {
    std::thread::spawn(move || drop(files));
}

pub(crate) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder of the lock panics")
}
