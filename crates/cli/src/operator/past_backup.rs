//! Computes the state at a past height from an archive's snapshot and blocks.

use std::fs::File;
use std::io::{self, BufReader, Seek};
use std::time::{Duration, Instant};

use leasehold_archive::read_recovery_stream;
use leasehold_ledger_state::{State, StoreId};
use leasehold_protocol::Height;
use leasehold_store::StoreDirectory;

use super::pending_backup::PendingBackup;

const REPORT_INTERVAL: Duration = Duration::from_secs(10);
/// The replayed changes stay in memory until they exceed one of these.
const MAX_UNMERGED_BLOCKS: usize = 256;
const MAX_UNMERGED_BYTES: u64 = 512 << 20;

/// `stream` is what the archive has sent. The records pass through a store beside the backup.
pub(super) fn replay_stream(mut stream: File, backup: &mut PendingBackup) -> io::Result<()> {
    let (directory, _remover) = backup.create_scratch_directory()?;
    let store = StoreDirectory::new(StoreId(0), directory.path().join("records"));
    let read_snapshot = |input: &mut dyn io::Read| {
        State::load_snapshot(input, &mut |pages| store.create_store(pages))
    };
    let mut report_time = Instant::now();
    let handle_state = |state: &State, remaining_count| {
        if report_time.elapsed() >= REPORT_INTERVAL {
            report_time = Instant::now();
            print_line!("replayed height {}; {remaining_count} blocks remain", state.get_height());
        }
        let (block_count, byte_count) = state.measure_change_sets(Height::ZERO);
        let is_due = block_count > MAX_UNMERGED_BLOCKS || byte_count > MAX_UNMERGED_BYTES;
        if is_due { state.merge_changes() } else { Ok(()) }
    };
    stream.rewind()?;
    read_recovery_stream(BufReader::new(stream), read_snapshot, handle_state)?
        .write_snapshot(&mut backup.file)
}
