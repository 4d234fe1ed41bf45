//! The file for `Action::RecordDigests`: the hashes of the last results that may have been published.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use leasehold_consensus::{AgreedDigest, LogPosition};
use leasehold_protocol::StateHash;

/// Version 1 had a single line.
const FORMAT_VERSION: u32 = 2;
/// One sector, which a power loss does not tear. Empty lines fill it.
const FILE_BYTES: usize = 512;

/// The checksum covers `first_hash`, which makes a record of another chain or generation invalid.
fn encode_record(version: u32, first_hash: StateHash, record: AgreedDigest) -> String {
    let AgreedDigest { position: LogPosition { term, index }, digest } = record;
    let fields = format!("{version} {term:020} {index:020} {digest}");
    format!("{fields} {:08x}\n", crc32fast::hash(&[&first_hash.0, fields.as_bytes()].concat()))
}

fn decode_record(first_hash: StateHash, line: &[u8]) -> Option<AgreedDigest> {
    let text = str::from_utf8(line).ok()?;
    let [_, term, index, digest, _] = text.split(' ').collect::<Vec<_>>()[..] else { return None };
    let position = LogPosition { term: term.parse().ok()?, index: index.parse().ok()? };
    let record = AgreedDigest { position, digest: digest.parse().ok()? };
    let mut versions = 1..=FORMAT_VERSION;
    versions.any(|version| text == encode_record(version, first_hash, record)).then_some(record)
}

fn encode_records(first_hash: StateHash, records: &[AgreedDigest]) -> String {
    let lines = records.iter().map(|&record| encode_record(FORMAT_VERSION, first_hash, record));
    format!("{:\n<FILE_BYTES$}", lines.collect::<String>())
}

fn decode_records(first_hash: StateHash, contents: &[u8]) -> Vec<AgreedDigest> {
    let lines = contents.split_inclusive(|byte| *byte == b'\n');
    lines.filter_map(|line| decode_record(first_hash, line)).collect()
}

pub(crate) struct DigestFile {
    path: PathBuf,
    file: File,
    first_hash: StateHash,
}

impl DigestFile {
    /// Also returns the records. An invalid or unreadable one counts as none, since the other
    /// voters have theirs. So does one without a log, which may be of a chain that was deleted.
    pub fn open(
        data_directory: &Path,
        first_hash: Option<StateHash>,
        has_log: bool,
    ) -> Result<(Self, Vec<AgreedDigest>)> {
        let first_hash = first_hash.unwrap_or(StateHash([0; 16]));
        let path = data_directory.join("published-digest");
        let open_file = || {
            let file = File::options().write(true).create(true).truncate(false).open(&path)?;
            let contents = fs::read(&path).ok().filter(|_| has_log).unwrap_or_default();
            let records = decode_records(first_hash, &contents);
            if records.is_empty() {
                file.set_len(0)?;
            }
            File::open(data_directory)?.sync_all()?;
            io::Result::Ok((file, records))
        };
        let (file, records) =
            open_file().with_context(|| format!("cannot open {}", path.display()))?;
        Ok((Self { path, file, first_hash }, records))
    }

    /// Replaces the contents, and syncs them.
    pub fn write_records(&self, records: &[AgreedDigest]) -> io::Result<()> {
        let result = self.file.write_all_at(encode_records(self.first_hash, records).as_bytes(), 0);
        result.and_then(|()| self.file.sync_data()).map_err(|error| {
            io::Error::new(error.kind(), format!("{}: {error}", self.path.display()))
        })
    }
}

#[cfg(test)]
mod tests {
    use leasehold_consensus::MAX_RECORDED_DIGESTS;

    use super::*;

    const FIRST_HASH: StateHash = StateHash([0x5a; 16]);
    const RECORD: AgreedDigest =
        AgreedDigest { position: LogPosition { term: 3, index: 70 }, digest: StateHash([7; 16]) };

    #[test]
    fn published_digest_format_is_pinned() {
        let format = leasehold_formats::Format::new("published-digest", FORMAT_VERSION);
        format.add_sample("file", encode_records(FIRST_HASH, &[RECORD; 2])).assert_pinned();
    }

    #[test]
    fn reads_version_1_and_replaces_it_with_one_sector() {
        let format = leasehold_formats::Format::new("published-digest", 1);
        let released_contents = encode_record(1, FIRST_HASH, RECORD);
        format.add_sample("file", &released_contents).assert_pinned();
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("published-digest");
        fs::write(&path, released_contents).unwrap();
        let open_file = || DigestFile::open(directory.path(), Some(FIRST_HASH), true).unwrap();
        assert_eq!(open_file().1, [RECORD]);
        for record_count in [MAX_RECORDED_DIGESTS, 2] {
            open_file().0.write_records(&vec![RECORD; record_count]).unwrap();
            assert_eq!(open_file().1, vec![RECORD; record_count]);
            assert_eq!(fs::read(&path).unwrap().len(), FILE_BYTES);
        }
    }

    #[test]
    fn ignores_a_record_of_another_chain_or_with_any_inverted_bit() {
        let contents = encode_record(FORMAT_VERSION, FIRST_HASH, RECORD).into_bytes();
        assert_eq!(decode_records(FIRST_HASH, &contents), [RECORD]);
        assert_eq!(decode_records(StateHash([1; 16]), &contents), []);
        for bit in 0..contents.len() * 8 {
            let mut corrupt = contents.clone();
            corrupt[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(decode_records(FIRST_HASH, &corrupt), [], "bit {bit}");
        }
    }
}
