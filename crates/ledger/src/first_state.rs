//! Binds a data directory to the state from which its log was first executed.
//!
//! Until its first snapshot, a node replays the whole log on the genesis at each start. After an
//! edit of the genesis, the same blocks would have results other than those that clients received.
//! For the same reason, peers compare the recorded hash when they connect.

use std::path::{Path, PathBuf};
use std::{fs, io};

use anyhow::{Context, Result, bail, ensure};
use leasehold_config::{GenesisFile, LedgerConfig, PUBLIC_FILE_MODE, write_durable_file};
use leasehold_os::is_unreadable_data;
use leasehold_protocol::StateHash;

const FORMAT_VERSION: u32 = 2;

fn get_hash_path(config: &LedgerConfig) -> PathBuf {
    config.data_dir.join("first-state-hash")
}

/// Without the checksum, a corrupt file would look like an edited genesis.
fn encode_hash(version: u32, hash: StateHash) -> String {
    format!("{version} {hash} {:08x}\n", crc32fast::hash(&hash.0))
}

fn write_hash(path: &Path, hash: StateHash) -> Result<()> {
    Ok(write_durable_file(path, encode_hash(FORMAT_VERSION, hash).as_bytes(), PUBLIC_FILE_MODE)?)
}

/// Returns `None` for a corrupt file too, which is replaced as a corrupt log is fetched again.
pub(crate) fn read_first_state_hash(
    config: &LedgerConfig,
    genesis: &GenesisFile,
) -> Result<Option<StateHash>> {
    // Version 1 has the state hash of the changed backup, which only its own release can compute.
    let is_backup_changed =
        genesis.backup.is_some() && (genesis.generation > 0 || !genesis.principals.is_empty());
    read_hash(&get_hash_path(config), if is_backup_changed { 2 } else { 1 })
}

fn read_hash(path: &Path, min_version: u32) -> Result<Option<StateHash>> {
    let contents = match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound || is_unreadable_data(&error) => {
            Vec::new()
        }
        result => result.with_context(|| format!("cannot read {}", path.display()))?,
    };
    let text = String::from_utf8_lossy(&contents);
    // Before version 1, the file had only the hash.
    if let Ok(hash) = text.trim().parse() {
        return write_hash(path, hash).map(|()| Some(hash));
    }
    let version = text.split_once(' ').and_then(|(field, _)| field.parse::<u32>().ok());
    let hash = text.split(' ').nth(1).and_then(|field| field.parse().ok());
    // The checksum omits the version, so a later version must change the rest of the line too.
    if let Some(version) = version.filter(|&version| version > FORMAT_VERSION)
        && hash.is_none_or(|hash| text != encode_hash(version, hash))
    {
        bail!(
            "{} has format version {version}, and this program reads {FORMAT_VERSION}: run the \
             release that wrote it, or delete the file if it is corrupt",
            path.display()
        );
    }
    Ok(hash.filter(|&hash| {
        (min_version..=FORMAT_VERSION).any(|version| text == encode_hash(version, hash))
    }))
}

/// Requires that `hash` equals `recorded_hash`, or records it if there is none.
pub(crate) fn check_first_state(
    config: &LedgerConfig,
    recorded_hash: Option<StateHash>,
    hash: StateHash,
) -> Result<StateHash> {
    let path = get_hash_path(config);
    match recorded_hash {
        None => write_hash(&path, hash)?,
        Some(recorded_hash) => ensure!(
            recorded_hash == hash,
            "{} gives state hash {hash}, but {} has {recorded_hash}: undo the edit of the genesis \
             file, or start a new chain in an empty data_dir",
            config.genesis.display(),
            path.display()
        ),
    }
    Ok(hash)
}

#[cfg(test)]
mod tests {
    use super::*;

    const HASH: StateHash = StateHash([0x5a; 16]);

    #[test]
    fn first_state_format_is_pinned() {
        let format = leasehold_formats::Format::new("first-state-hash", FORMAT_VERSION);
        format.add_sample("file", encode_hash(FORMAT_VERSION, HASH)).assert_pinned();
    }

    #[test]
    fn ignores_a_file_with_any_inverted_bit() {
        let file = tempfile::NamedTempFile::new().unwrap();
        write_hash(file.path(), HASH).unwrap();
        assert_eq!(read_hash(file.path(), 1).unwrap(), Some(HASH));
        let contents = fs::read(file.path()).unwrap();
        for bit in 0..contents.len() * 8 {
            let mut corrupt = contents.clone();
            corrupt[bit / 8] ^= 1 << (bit % 8);
            fs::write(file.path(), corrupt).unwrap();
            assert!(matches!(read_hash(file.path(), 1), Ok(None)), "bit {bit}");
        }
    }

    #[test]
    fn refuses_a_later_version_and_leaves_its_file() {
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(file.path(), "3 later layout\n").unwrap();
        assert!(read_hash(file.path(), 1).unwrap_err().to_string().contains("format version 3"));
        assert_eq!(fs::read_to_string(file.path()).unwrap(), "3 later layout\n");
    }

    #[test]
    fn reads_version_1_only_if_its_hash_is_comparable() {
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(file.path(), encode_hash(1, HASH)).unwrap();
        assert_eq!(read_hash(file.path(), 1).unwrap(), Some(HASH));
        assert_eq!(read_hash(file.path(), 2).unwrap(), None);
    }

    #[test]
    fn migrates_a_file_without_a_version() {
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(file.path(), "5a".repeat(16) + "\n").unwrap();
        assert_eq!(read_hash(file.path(), 1).unwrap(), Some(HASH));
        assert_eq!(fs::read_to_string(file.path()).unwrap(), encode_hash(FORMAT_VERSION, HASH));
    }
}
