//! The file for `LivenessOutput::record`. A missing or corrupt one only delays an expiry.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use bytes::Bytes;
use crossbeam_channel::Sender;
use leasehold_ledger_core::LIVENESS_RECORD_VERSION;
use leasehold_protocol::ChainId;

const FILE_NAME: &str = "liveness";

/// The checksum covers `chain_id`, which makes the record of another chain invalid.
fn encode_file(chain_id: ChainId, record: &[u8]) -> Vec<u8> {
    let checksum = crc32fast::hash(&[&chain_id.0, record].concat());
    let length = record.len() as u32;
    [&[LIVENESS_RECORD_VERSION][..], &length.to_le_bytes(), record, &checksum.to_le_bytes()]
        .concat()
}

/// The end of a longer, earlier record may follow the checksum.
fn decode_file(chain_id: ChainId, contents: &[u8]) -> Option<&[u8]> {
    let (length, rest) = contents.get(1..)?.split_first_chunk()?;
    let record = rest.get(..u32::from_le_bytes(*length) as usize)?;
    contents.starts_with(&encode_file(chain_id, record)).then_some(record)
}

/// Without a log the file may be of a chain that was deleted, so it is removed.
pub(crate) fn read_record(
    data_directory: &Path,
    chain_id: ChainId,
    has_log: bool,
) -> Option<Vec<u8>> {
    let path = data_directory.join(FILE_NAME);
    if !has_log {
        fs::remove_file(&path).ok()?;
    }
    decode_file(chain_id, &fs::read(path).ok()?).map(<[u8]>::to_vec)
}

/// Starts a thread that writes and syncs the latest record, so that a slow disk delays no tick.
pub(crate) fn start_writer(data_directory: &Path, chain_id: ChainId) -> io::Result<Sender<Bytes>> {
    let path = data_directory.join(FILE_NAME);
    let file = File::options().write(true).create(true).truncate(false).open(&path)?;
    let (sender, records) = crossbeam_channel::unbounded::<Bytes>();
    std::thread::Builder::new().name("liveness-file".to_owned()).spawn(move || {
        let mut has_failed = false;
        while let Ok(record) = records.recv() {
            let contents = encode_file(chain_id, &records.try_iter().last().unwrap_or(record));
            let result = file.write_all_at(&contents, 0).and_then(|()| file.sync_data());
            if let (false, Err(error)) = (has_failed, &result) {
                tracing::warn!(%error, path = %path.display(), "cannot record the connected clock");
            }
            has_failed = result.is_err();
        }
    })?;
    Ok(sender)
}

#[test]
fn liveness_file_format_is_pinned() {
    leasehold_formats::Format::new("liveness-file", LIVENESS_RECORD_VERSION)
        .add_sample("file", encode_file(ChainId([7; 8]), b"record"))
        .assert_pinned();
}

#[test]
fn reads_only_an_intact_record_of_this_chain_beside_its_log() {
    let (directory, chain_id) = (tempfile::tempdir().unwrap(), ChainId([7; 8]));
    let contents = encode_file(chain_id, b"record");
    for bit in 0..contents.len() * 8 {
        let mut corrupt = contents.clone();
        corrupt[bit / 8] ^= 1 << (bit % 8);
        assert_eq!(decode_file(chain_id, &corrupt), None, "bit {bit}");
    }
    fs::write(directory.path().join(FILE_NAME), [&contents[..], b"earlier"].concat()).unwrap();
    assert_eq!(read_record(directory.path(), chain_id, true).unwrap(), b"record");
    assert_eq!(read_record(directory.path(), ChainId([8; 8]), true), None);
    assert_eq!(read_record(directory.path(), chain_id, false), None);
    assert_eq!(read_record(directory.path(), chain_id, true), None);
}
