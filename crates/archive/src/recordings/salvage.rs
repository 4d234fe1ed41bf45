//! Copies all that is readable from corrupt stores into the one that has replaced them.
//!
//! A corrupt store may be the only copy, whatever the peers say. It is renamed to
//! `recordings.replaced`, or `recordings.replaced-2` and so on, and after its copy to
//! `recordings.salvaged`. The previous one of that name is deleted, once it has been copied again.

use std::path::{Path, PathBuf};
use std::time::Instant;
use std::{fs, io};

use leasehold_protocol::wire::{ChunkSource, ChunkUpload};
use leasehold_protocol::{ChainId, DelegationNumber, Height};

use super::Recordings;
use super::catalog::Recording;
use super::store::{ChunkKind, Store, View};
use super::writer::StoreChange;
use crate::files::{is_corruption, remove_directory, sync_directory};

const REPLACED_EXTENSION: &str = "replaced";
const SALVAGED_EXTENSION: &str = "salvaged";
const RECORDINGS_PER_STEP: usize = 2048;
const BYTES_PER_STEP: usize = 4 * 1024 * 1024;

/// Renames `directory` to a name that is not in use, which it returns.
pub fn move_corrupt_store(directory: &Path) -> io::Result<PathBuf> {
    let mut target = directory.with_added_extension(REPLACED_EXTENSION);
    for number in 2.. {
        if !target.try_exists()? {
            break;
        }
        target = directory.with_added_extension(format!("{REPLACED_EXTENSION}-{number}"));
    }
    fs::rename(directory, &target)?;
    sync_directory(&target.join(".."))?;
    Ok(target)
}

pub fn list_replaced_stores(directory: &Path) -> io::Result<Vec<PathBuf>> {
    let prefix = directory.with_added_extension(REPLACED_EXTENSION);
    let mut paths = Vec::new();
    for entry in fs::read_dir(directory.parent().unwrap_or(directory))? {
        let path = entry?.path();
        let is_replaced =
            path.as_os_str().as_encoded_bytes().starts_with(prefix.as_os_str().as_encoded_bytes());
        paths.extend(is_replaced.then_some(path));
    }
    paths.sort_unstable();
    Ok(paths)
}

/// Yields what `iterate_from(first)` would, without the corrupt parts. That function yields the
/// items from a position on, each with its own.
fn skip_corruption<T, I: Iterator<Item = io::Result<(u64, T)>>>(
    first: u64,
    iterate_from: impl Fn(u64) -> I,
) -> impl Iterator<Item = io::Result<(u64, T)>> {
    let (mut position, mut items) = (first, iterate_from(first));
    std::iter::from_fn(move || {
        loop {
            match items.next()? {
                Err(error) if is_corruption(&error) => {
                    position = find_readable_position(
                        position,
                        |position| !matches!(iterate_from(position).next(), Some(Err(error)) if is_corruption(&error)),
                    )?;
                    items = iterate_from(position);
                }
                item => {
                    position = item.as_ref().map_or(position, |item| item.0.saturating_add(1));
                    return Some(item);
                }
            }
        }
    })
}

/// Returns the end of the unreadable positions that follow `unreadable`.
fn find_readable_position(mut unreadable: u64, is_readable: impl Fn(u64) -> bool) -> Option<u64> {
    let mut candidates = (0..u64::BITS).map_while(|shift| unreadable.checked_add(1 << shift));
    let mut readable = candidates.find(|&position| is_readable(position))?;
    while readable - unreadable > 1 {
        let middle = unreadable.midpoint(readable);
        *(if is_readable(middle) { &mut readable } else { &mut unreadable }) = middle;
    }
    Some(readable)
}

fn iterate_recordings(
    view: &View<'_>,
    first_origin: u64,
) -> impl Iterator<Item = io::Result<(u64, Recording)>> {
    skip_corruption(first_origin, |origin| view.iterate_recordings(origin))
}

/// Collects chunks, so that one sync covers many.
struct ChunkWriter<'a> {
    recordings: &'a Recordings,
    uploads: Vec<ChunkUpload>,
    /// Of all chunks so far, and of those in `uploads`.
    byte_counts: (usize, usize),
}

impl<'a> ChunkWriter<'a> {
    fn new(recordings: &'a Recordings) -> Self {
        Self { recordings, uploads: Vec::new(), byte_counts: (0, 0) }
    }

    /// Includes the uncommitted chunks, which their executor has dropped.
    fn copy_recording(
        &mut self,
        view: &View<'_>,
        (origin, recording): (u64, Recording),
    ) -> io::Result<()> {
        let (owner, origin) = (recording.owner, DelegationNumber(origin));
        for segment in &recording.segments {
            let source = ChunkSource { owner, origin, delegation: segment.number };
            for kind in [ChunkKind::State, ChunkKind::Entries] {
                let chunks = skip_corruption(0, |index| {
                    let id = ((origin, segment.number), kind);
                    let chunks = view.iterate_chunks(id, index..=u64::MAX);
                    chunks.map(|stored| stored.map(|(chunk, _)| (chunk.get_end_index(), chunk)))
                });
                for chunk in chunks {
                    let ((_, chunk), clock_ms) = (chunk?, segment.read_clock_ms(view.clock_ms));
                    self.byte_counts.0 += chunk.count_bytes();
                    self.byte_counts.1 += chunk.count_bytes();
                    self.uploads.push(ChunkUpload { source, clock_ms, chunk });
                    if self.byte_counts.1 >= BYTES_PER_STEP {
                        self.flush_chunks()?;
                    }
                }
            }
        }
        Ok(())
    }

    fn flush_chunks(&mut self) -> io::Result<()> {
        if std::mem::take(&mut self.byte_counts.1) == 0 {
            return Ok(());
        }
        let (uploads, arrival_time) = (std::mem::take(&mut self.uploads), Instant::now());
        let change = StoreChange::Uploads { uploads, is_copy: true, arrival_time };
        self.recordings.apply_change(change).map_err(io::Error::other)
    }
}

struct Source {
    path: PathBuf,
    store: Store,
    /// That of its last block.
    height: Height,
    /// The first origin whose row, and whose chunks, are not copied yet. `None` after the last.
    next_row: Option<u64>,
    next_chunks: Option<u64>,
}

impl Source {
    /// One that cannot be used stays where it is.
    fn open(path: PathBuf, chain_id: ChainId) -> Option<Self> {
        let open_store = || {
            let store = Store::open_corrupt(&path)?;
            // Those of an earlier chain may have transactions that a restore has lost.
            let header = store.take_view().read_header()?;
            match header.chain_id {
                stored_id if stored_id == chain_id => Ok((store, header.height)),
                stored_id => Err(io::Error::other(format!("they are of chain {stored_id}"))),
            }
        };
        let result = open_store().inspect_err(|error| {
            tracing::error!(%error, "cannot copy the recordings in {}", path.display());
        });
        let (store, height) = result.ok()?;
        Some(Self { store, height, path, next_row: Some(0), next_chunks: Some(0) })
    }

    /// `expiry_height` is that of `Salvage`.
    fn copy_rows(&mut self, recordings: &Recordings, expiry_height: Height) -> io::Result<()> {
        let Some(first_origin) = self.next_row else { return Ok(()) };
        let view = self.store.take_view();
        let rows = iterate_recordings(&view, first_origin).take(RECORDINGS_PER_STEP);
        let rows = rows.map(|row| row.map(|(origin, row)| (DelegationNumber(origin), row)));
        let rows = rows.collect::<io::Result<Vec<_>>>()?;
        let next_row = rows.last().and_then(|(origin, _)| origin.0.checked_add(1));
        let (outdated, retained): (Vec<_>, _) = rows.into_iter().partition(|(_, row)| {
            // A live one may have ended in the next block. A restore skips heights, but no time.
            let height = row.end_height.unwrap_or(self.height);
            height.get_generation() == expiry_height.get_generation()
                && height < expiry_height.saturating_sub(recordings.settings.retained_blocks)
        });
        recordings.apply_change(StoreChange::Catalog(retained)).map_err(io::Error::other)?;
        if !outdated.is_empty() {
            let change = StoreChange::OutdatedCatalog(outdated);
            recordings.apply_change(change).map_err(io::Error::other)?;
        }
        self.next_row = next_row;
        Ok(())
    }

    fn copy_chunks(&mut self, recordings: &Recordings) -> io::Result<()> {
        let Some(first_origin) = self.next_chunks else { return Ok(()) };
        let (view, mut writer, mut next_origin) =
            (self.store.take_view(), ChunkWriter::new(recordings), None);
        for row in iterate_recordings(&view, first_origin).take(RECORDINGS_PER_STEP) {
            let row = row?;
            next_origin = row.0.checked_add(1);
            writer.copy_recording(&view, row)?;
            if writer.byte_counts.0 >= BYTES_PER_STEP {
                break;
            }
        }
        writer.flush_chunks()?;
        self.next_chunks = next_origin;
        Ok(())
    }
}

/// The copy of the stores that were replaced when it started.
pub struct Salvage {
    /// By ascending height.
    sources: Vec<Source>,
    /// The last height at which one of this archive's stores has expired recordings.
    expiry_height: Height,
    /// That of `Repairs` at its start.
    pub replacement_count: u64,
}

impl Salvage {
    pub fn start(recordings: &Recordings) -> io::Result<Self> {
        let (replacement_count, settings) =
            (recordings.lock_repairs().replacement_count, &recordings.settings);
        let open_source = |path| Source::open(path, settings.chain_id);
        let paths = list_replaced_stores(&settings.directory)?;
        let mut sources = Vec::from_iter(paths.into_iter().filter_map(open_source));
        let salvaged_path = settings.directory.with_added_extension(SALVAGED_EXTENSION);
        if (replacement_count > 0 || !sources.is_empty()) && salvaged_path.try_exists()? {
            sources.splice(..0, open_source(salvaged_path));
        }
        sources.sort_by_key(|source| source.height);
        let header = recordings.read_view(|view| view.read_header()).map_err(io::Error::other)?;
        let own_height = header.skipped_heights.map_or(header.height, |skipped| skipped.0);
        let expiry_height = sources.last().map_or(own_height, |last| last.height.max(own_height));
        Ok(Self { sources, expiry_height, replacement_count })
    }

    pub fn has_copied_catalog(&self) -> bool {
        self.sources.iter().all(|source| source.next_row.is_none())
    }

    /// Copies the chunks of `origins` ahead of the others.
    pub fn copy_awaited(
        &self,
        recordings: &Recordings,
        origins: &[DelegationNumber],
    ) -> io::Result<()> {
        let mut writer = ChunkWriter::new(recordings);
        for source in &self.sources {
            let view = source.store.take_view();
            for origin in origins {
                let row = iterate_recordings(&view, origin.0).next().transpose()?;
                let row = row.filter(|row| row.0 == origin.0);
                row.map_or(Ok(()), |row| writer.copy_recording(&view, row))?;
            }
        }
        writer.flush_chunks()
    }

    /// Returns whether the copy has ended.
    pub fn run_step(&mut self, recordings: &Recordings) -> io::Result<bool> {
        // The latest catalog comes first, because it determines which outdated rows have expired.
        if let Some(source) = self.sources.iter_mut().rfind(|source| source.next_row.is_some()) {
            return source.copy_rows(recordings, self.expiry_height).map(|()| false);
        }
        if let Some(source) = self.sources.iter_mut().find(|source| source.next_chunks.is_some()) {
            return source.copy_chunks(recordings).map(|()| false);
        }
        // The lock keeps the store that has the copies from being replaced.
        let _store = recordings.lock_store();
        if recordings.lock_repairs().replacement_count != self.replacement_count {
            return Ok(true);
        }
        let salvaged_path = recordings.settings.directory.with_added_extension(SALVAGED_EXTENSION);
        let paths = Vec::from_iter(self.sources.drain(..).map(|source| source.path));
        for path in paths.iter().filter(|&path| *path != salvaged_path) {
            remove_directory(&salvaged_path)?;
            fs::rename(path, &salvaged_path)?;
            tracing::warn!("copied the readable recordings of {}", salvaged_path.display());
        }
        recordings.lock_repairs().is_salvaging = false;
        Ok(true)
    }
}
