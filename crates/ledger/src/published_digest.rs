//! Records the hash of the last state that this node published.
//!
//! The log has a block's result only in its successor. Without this record, voters that restart
//! before that successor could agree on another result than the one that clients received.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::thread;

use anyhow::{Context, Result};
use leasehold_consensus::{AgreedDigest, LogPosition};
use leasehold_ledger_core::View;
use leasehold_protocol::StateHash;
use tokio::sync::watch;

const FORMAT_VERSION: u32 = 1;

/// Every record has the same length, so one overwrites another. The checksum covers `first_hash`,
/// which makes a record of another chain or generation invalid.
fn encode_record(first_hash: StateHash, record: AgreedDigest) -> String {
    let AgreedDigest { position: LogPosition { term, index }, digest } = record;
    let fields = format!("{FORMAT_VERSION} {term:020} {index:020} {digest}");
    format!("{fields} {:08x}\n", crc32fast::hash(&[&first_hash.0, fields.as_bytes()].concat()))
}

fn decode_record(first_hash: StateHash, contents: &[u8]) -> Option<AgreedDigest> {
    let text = str::from_utf8(contents).ok()?;
    let [_, term, index, digest, _] = text.split(' ').collect::<Vec<_>>()[..] else { return None };
    let position = LogPosition { term: term.parse().ok()?, index: index.parse().ok()? };
    let record = AgreedDigest { position, digest: digest.parse().ok()? };
    (text == encode_record(first_hash, record)).then_some(record)
}

/// Writes on its own thread, so that a slow disk delays no publication.
pub(crate) struct DigestRecorder(watch::Sender<Option<AgreedDigest>>);

impl DigestRecorder {
    /// An invalid record counts as none, since the other voters have theirs. So does one without
    /// a log, which may be of a chain that was deleted.
    pub fn open(
        data_directory: &Path,
        first_hash: Option<StateHash>,
        has_log: bool,
    ) -> Result<Self> {
        let first_hash = first_hash.unwrap_or(StateHash([0; 16]));
        let path = data_directory.join("published-digest");
        let open_file = || {
            let file = File::options().write(true).create(true).truncate(false).open(&path)?;
            let record = decode_record(first_hash, &std::fs::read(&path)?).filter(|_| has_log);
            if record.is_none() {
                file.set_len(0)?;
            }
            io::Result::Ok((file, record))
        };
        let (file, record) =
            open_file().with_context(|| format!("cannot open {}", path.display()))?;
        let (sender, mut records) = watch::channel(record);
        let runtime = tokio::runtime::Builder::new_current_thread().build()?;
        thread::Builder::new().name("digest".to_owned()).spawn(move || {
            while runtime.block_on(records.changed()).is_ok() {
                let record = records.borrow_and_update().expect("only records are sent");
                let result = file.write_all_at(encode_record(first_hash, record).as_bytes(), 0);
                if let Err(error) = result.and_then(|()| file.sync_data()) {
                    tracing::warn!(%error, path = %path.display(), "cannot record a state hash");
                }
            }
        })?;
        Ok(Self(sender))
    }

    pub fn get_record(&self) -> Option<AgreedDigest> {
        *self.0.borrow()
    }

    /// Ignores a view that serves nobody, and one of a replay.
    pub fn record_view(&self, view: &View) {
        let position = view.position;
        if view.is_recovered && self.get_record().is_none_or(|last| last.position < position) {
            self.0.send_replace(Some(AgreedDigest { position, digest: view.state.get_hash() }));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FIRST_HASH: StateHash = StateHash([0x5a; 16]);
    const RECORD: AgreedDigest =
        AgreedDigest { position: LogPosition { term: 3, index: 70 }, digest: StateHash([7; 16]) };

    #[test]
    fn published_digest_format_is_pinned() {
        let format = leasehold_formats::Format::new("published-digest", FORMAT_VERSION);
        format.add_sample("file", encode_record(FIRST_HASH, RECORD)).assert_pinned();
    }

    #[test]
    fn ignores_a_record_of_another_chain_or_with_any_inverted_bit() {
        let contents = encode_record(FIRST_HASH, RECORD).into_bytes();
        assert_eq!(decode_record(FIRST_HASH, &contents), Some(RECORD));
        assert_eq!(decode_record(StateHash([1; 16]), &contents), None);
        for bit in 0..contents.len() * 8 {
            let mut corrupt = contents.clone();
            corrupt[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(decode_record(FIRST_HASH, &corrupt), None, "bit {bit}");
        }
    }
}
