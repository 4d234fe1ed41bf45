//! Recent blocks and periodic snapshots, from which the state at any of their heights follows.
//!
//! A *run* is a directory with consecutive blocks and the snapshots among them. A node that loads a
//! peer's state starts a new one. Blocks hold private records, so archives do not copy them.

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread;

use leasehold_ledger_core::BlockRecord;
use leasehold_ledger_state::State;
use leasehold_protocol::{Error, Height};

use crate::RecoveryStream;
use crate::files::{format_name, is_corruption, list_heights, remove_directory, sync_directory};
use crate::height_log::HeightLog;

const RUN_EXTENSION: &str = "run";
const SNAPSHOT_EXTENSION: &str = "snapshot";
const NEW_SNAPSHOT_FILE: &str = "snapshot.new";
/// The retention and the byte limit each hold at least this many intervals between snapshots.
const MIN_INTERVAL_COUNT: u64 = 4;
/// Between two snapshots, the blocks take this many times the size of one, which bounds both the
/// cost of snapshots and the replay for a backup.
const BLOCK_BYTES_PER_SNAPSHOT_BYTE: u64 = 4;
const MIN_INTERVAL_BYTES: u64 = 1 << 30;

struct Run {
    directory: PathBuf,
    /// An entry's parts are the block and the hash of its state.
    log: Arc<HeightLog>,
    /// Their heights and sizes, in ascending order.
    snapshots: VecDeque<(Height, u64)>,
}

struct SnapshotWriter {
    height: Height,
    is_cancelled: Arc<AtomicBool>,
    thread: thread::JoinHandle<io::Result<u64>>,
}

pub struct BlockStore {
    directory: PathBuf,
    retained_count: u64,
    max_bytes: u64,
    runs: Mutex<VecDeque<Run>>,
    /// Writes a snapshot of the last run.
    writer: Mutex<Option<SnapshotWriter>>,
}

struct CancellableFile(File, Arc<AtomicBool>);

impl Write for CancellableFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        match self.1.load(Ordering::Relaxed) {
            true => Err(io::Error::other("the snapshot was cancelled")),
            false => self.0.write(bytes),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder of the lock panics")
}

impl Run {
    fn open(directory: PathBuf, max_bytes: u64) -> io::Result<Self> {
        let log = Arc::new(HeightLog::open(&directory, max_bytes)?);
        let mut run = Self { directory, log, snapshots: VecDeque::new() };
        for height in list_heights(&run.directory, SNAPSHOT_EXTENSION)? {
            let path = run.get_snapshot_path(height);
            match (run.log.get_first_height() - 1..=run.log.get_last_height()).contains(&height) {
                true => run.snapshots.push_back((height, fs::metadata(path)?.len())),
                false => fs::remove_file(path)?,
            }
        }
        Ok(run)
    }

    fn get_snapshot_path(&self, height: Height) -> PathBuf {
        self.directory.join(format_name(height, SNAPSHOT_EXTENSION))
    }

    fn count_bytes(&self) -> u64 {
        self.log.get_byte_count() + self.snapshots.iter().map(|snapshot| snapshot.1).sum::<u64>()
    }
}

impl BlockStore {
    pub fn open(directory: PathBuf, retained_count: u64, max_bytes: u64) -> io::Result<Self> {
        fs::DirBuilder::new().recursive(true).mode(0o700).create(&directory)?;
        let mut runs = VecDeque::new();
        for height in list_heights(&directory, RUN_EXTENSION)? {
            let path = directory.join(format_name(height, RUN_EXTENSION));
            match Run::open(path.clone(), max_bytes) {
                Ok(run) if retained_count > 0 => runs.push_back(run),
                Err(error) if !is_corruption(&error) => return Err(error),
                _ => remove_directory(&path)?,
            }
        }
        let (runs, writer) = (Mutex::new(runs), Mutex::default());
        Ok(Self { directory, retained_count, max_bytes, runs, writer })
    }

    /// Returns the range of heights in the last run whose states it can produce, and its total size.
    pub fn get_extent(&self) -> (Option<(Height, Height)>, u64) {
        let runs = lock(&self.runs);
        let heights =
            runs.back().and_then(|run| Some((run.snapshots.front()?.0, run.log.get_last_height())));
        (heights, runs.iter().map(Run::count_bytes).sum())
    }

    pub fn count_corrupt_runs(&self) -> u64 {
        lock(&self.runs).iter().filter(|run| run.log.was_corrupt).count() as u64
    }

    /// Ignores a block that it has.
    pub fn append_block(&self, block: &BlockRecord) -> io::Result<()> {
        let last_log = lock(&self.runs).back().map(|run| run.log.clone());
        let log = match last_log {
            _ if self.retained_count == 0 => return Ok(()),
            Some(log) if block.height <= log.get_last_height() => return Ok(()),
            Some(log) if block.height == log.get_last_height() + 1 => log,
            _ => self.start_run(block.height)?,
        };
        let [parent, state] = block.effects.get_states();
        if self.is_snapshot_due(parent.get_height()) {
            // A snapshot beyond the end of the log would be of no use after a crash.
            log.sync_entries()?;
            self.start_snapshot(parent.clone())?;
        }
        log.append_entry(block.height, &[&block.to_block().encode()[..], &state.get_hash().0])
    }

    fn start_run(&self, first_height: Height) -> io::Result<Arc<HeightLog>> {
        self.cancel_snapshot()?;
        self.sync_blocks()?;
        let directory = self.directory.join(format_name(first_height, RUN_EXTENSION));
        HeightLog::create(&directory, first_height)?;
        sync_directory(&self.directory)?;
        let run = Run::open(directory, self.max_bytes)?;
        let log = run.log.clone();
        lock(&self.runs).push_back(run);
        Ok(log)
    }

    fn is_snapshot_due(&self, height: Height) -> bool {
        let is_writing = lock(&self.writer).is_some();
        let runs = lock(&self.runs);
        let run = runs.back().expect("the caller has started one");
        !is_writing
            && run.snapshots.back().is_none_or(|&(snapshot_height, snapshot_bytes)| {
                let interval_bytes = (BLOCK_BYTES_PER_SNAPSHOT_BYTE * snapshot_bytes)
                    .max(MIN_INTERVAL_BYTES)
                    .min(self.max_bytes / MIN_INTERVAL_COUNT);
                height - snapshot_height > self.retained_count / MIN_INTERVAL_COUNT
                    || run.log.find_excess_end(interval_bytes) > snapshot_height
            })
    }

    fn start_snapshot(&self, state: State) -> io::Result<()> {
        let (height, is_cancelled) = (state.get_height(), Arc::<AtomicBool>::default());
        let path = self.directory.join(NEW_SNAPSHOT_FILE);
        let file = CancellableFile(File::create(path)?, is_cancelled.clone());
        let thread =
            thread::Builder::new().name("archive-snapshot".to_owned()).spawn(move || {
                leasehold_os::mark_background();
                let mut output = BufWriter::new(file);
                state.write_snapshot(&mut output)?;
                let CancellableFile(file, _) =
                    output.into_inner().map_err(|error| error.into_error())?;
                file.sync_all()?;
                Ok(file.metadata()?.len())
            })?;
        *lock(&self.writer) = Some(SnapshotWriter { height, is_cancelled, thread });
        Ok(())
    }

    /// Afterwards the store holds no state.
    pub fn cancel_snapshot(&self) -> io::Result<()> {
        let Some(writer) = lock(&self.writer).take() else { return Ok(()) };
        writer.is_cancelled.store(true, Ordering::Relaxed);
        match writer.thread.join().expect("the thread does not panic") {
            Ok(byte_count) => self.add_snapshot(writer.height, byte_count),
            Err(_) => fs::remove_file(self.directory.join(NEW_SNAPSHOT_FILE)),
        }
    }

    fn add_snapshot(&self, height: Height, byte_count: u64) -> io::Result<()> {
        let mut runs = lock(&self.runs);
        let run = runs.back_mut().expect("a new run cancels the snapshot");
        fs::rename(self.directory.join(NEW_SNAPSHOT_FILE), run.get_snapshot_path(height))?;
        run.snapshots.push_back((height, byte_count));
        sync_directory(&run.directory)
    }

    /// Also completes a written snapshot, and deletes what is beyond the retention or the limit.
    pub fn sync_blocks(&self) -> io::Result<()> {
        let Some(log) = lock(&self.runs).back().map(|run| run.log.clone()) else { return Ok(()) };
        log.sync_entries()?;
        let written = lock(&self.writer).take_if(|writer| writer.thread.is_finished());
        if let Some(SnapshotWriter { height, thread, .. }) = written {
            self.add_snapshot(height, thread.join().expect("the thread does not panic")?)?;
        }
        while self.expire_snapshot(log.get_last_height().saturating_sub(self.retained_count))? {}
        Ok(())
    }

    /// Deletes the oldest snapshot with its blocks if they are not needed from `min_height` on, or
    /// exceed the limit. The last snapshot stays. Returns whether it has deleted anything.
    fn expire_snapshot(&self, min_height: Height) -> io::Result<bool> {
        let mut runs = lock(&self.runs);
        let is_full = runs.iter().map(Run::count_bytes).sum::<u64>() > self.max_bytes;
        let has_later_snapshot = runs.iter().skip(1).any(|run| !run.snapshots.is_empty());
        let is_last_run = runs.len() == 1;
        let run = &mut runs[0];
        match run.snapshots.get(1) {
            Some(&(next_height, _)) if is_full || next_height <= min_height => {
                let (height, _) = run.snapshots.pop_front().expect("it has two");
                let (path, log) = (run.get_snapshot_path(height), run.log.clone());
                drop(runs);
                fs::remove_file(path)?;
                log.remove_entries_through(next_height).map(|()| true)
            }
            None if (!is_last_run && run.snapshots.is_empty())
                || (has_later_snapshot && (is_full || run.log.get_last_height() < min_height)) =>
            {
                let run = runs.pop_front().expect("it has two");
                drop(runs);
                remove_directory(&run.directory).map(|()| true)
            }
            _ => Ok(false),
        }
    }

    /// The inner error is a refusal.
    pub fn open_stream(&self, height: Height) -> io::Result<Result<RecoveryStream, Error>> {
        let runs = lock(&self.runs);
        for run in runs.iter().filter(|run| height <= run.log.get_last_height()) {
            match run.snapshots.iter().rev().find(|snapshot| snapshot.0 <= height) {
                Some(&(snapshot_height, _)) => {
                    let snapshot = File::open(run.get_snapshot_path(snapshot_height))?;
                    let log = run.log.clone();
                    return Ok(Ok(RecoveryStream { snapshot, snapshot_height, log, height }));
                }
                None if let Some(&(oldest, _)) = run.snapshots.front() => {
                    return Ok(Err(Error::Gap { oldest: oldest.0 }));
                }
                None => {}
            }
        }
        Ok(Err(match runs.back().map(|run| run.log.get_last_height()) {
            _ if self.retained_count == 0 => {
                Error::Invalid("this archive keeps no blocks: its block_retention is 0".to_owned())
            }
            Some(last_height) if last_height < height => Error::Unavailable(format!(
                "this archive has blocks only up to height {last_height}, below {height}"
            )),
            _ => {
                Error::Unavailable(format!("this archive has no snapshot for height {height} yet"))
            }
        }))
    }
}
