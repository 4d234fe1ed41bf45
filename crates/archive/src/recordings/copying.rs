//! How an archive gets from its peers what the blocks and the executors have not given it.
//!
//! After skipped blocks it merges the part of their catalogs that has changed since. It then asks for
//! the gaps of every recording, in rounds, and first for those at which a reader waits. A store that
//! was replaced is copied meanwhile.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use leasehold_protocol::wire::{ChunkSource, ChunkUpload, decode_value, encode_value};
use leasehold_protocol::{DelegationNumber, EntryIndex, Error, Height, NodeIndex};
use serde::{Deserialize, Serialize};

use super::Recordings;
use super::catalog::Recording;
use super::chunks::check_chunk;
use super::salvage::Salvage;
use super::store::{ChunkKind, GAP_TABLE, Header, RETENTION_TABLE, SegmentId, View};
use super::writer::StoreChange;
use crate::FetchLedgerHeight;
use crate::files::sync_directory;

const CATALOG_PAGE_LENGTH: usize = 2048;
const RECORDINGS_PER_STEP: usize = 256;
/// Keeps a request far below the limit of a frame.
const MAX_REQUESTED_GAPS: usize = 4096;
const MAX_ANSWER_BYTES: usize = 1024 * 1024;
const POLL_INTERVAL: Duration = Duration::from_millis(100);
const MIN_ROUND_DELAY: Duration = Duration::from_secs(1);
const MAX_ROUND_DELAY: Duration = Duration::from_secs(10);
/// Every round asks for all holes again, so a long one delays the next by this multiple.
const ROUND_DELAY_FACTOR: u32 = 10;

/// Exists once blocks were skipped, and has the index of each peer whose catalog has made up for all.
const CATALOG_PEERS_FILE: &str = "catalog-peers";

/// A retention height and an origin.
type CatalogPosition = (u64, u64);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CopyRequest {
    /// The recordings that were live in the skipped `heights` or later, from `last` downward. One
    /// that ends meanwhile moves down, and so is not missed.
    Catalog {
        heights: (Height, Height),
        last: CatalogPosition,
    },
    Chunks(Vec<(SegmentId, Range<EntryIndex>)>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CopyAnswer {
    Catalog {
        recordings: Vec<(DelegationNumber, Recording)>,
        next: Option<CatalogPosition>,
    },
    /// All that it has of the first `complete_count` ranges, and a part of the next.
    Chunks {
        uploads: Vec<ChunkUpload>,
        complete_count: u32,
    },
}

/// Another archive.
pub trait RecordingPeer: Send {
    fn get_index(&self) -> NodeIndex;

    fn send_request(&mut self, request: &CopyRequest) -> Result<CopyAnswer, Error>;
}

pub(super) fn answer_request(
    view: &View<'_>,
    request: &CopyRequest,
) -> io::Result<Result<CopyAnswer, Error>> {
    match *request {
        CopyRequest::Catalog { heights: (first_height, last_height), last } => {
            if view.read_header()?.height < last_height {
                return Ok(Err(Error::Unavailable(format!("the peer lacks height {last_height}"))));
            }
            let mut entries =
                view.iterate_index(RETENTION_TABLE, &[first_height.0], &[last.0, last.1]).rev();
            let mut recordings = Vec::new();
            for entry in entries.by_ref().take(CATALOG_PAGE_LENGTH) {
                let origin = DelegationNumber(entry?.1);
                recordings.extend(view.find_recording(origin)?.map(|found| (origin, found)));
            }
            Ok(Ok(CopyAnswer::Catalog { recordings, next: entries.next().transpose()? }))
        }
        CopyRequest::Chunks(ref ranges) => read_chunks(view, ranges).map(Ok),
    }
}

fn read_chunks(
    view: &View<'_>,
    ranges: &[(SegmentId, Range<EntryIndex>)],
) -> io::Result<CopyAnswer> {
    let (mut uploads, mut byte_count, mut complete_count) = (Vec::new(), 0, 0);
    for &(id @ (origin, delegation), ref range) in ranges {
        if byte_count >= MAX_ANSWER_BYTES {
            break;
        }
        let (mut chunks, mut last_index) = (Vec::new(), range.end);
        for chunk in
            view.iterate_chunks((id, ChunkKind::Entries), range.start.saturating_add(1)..=u64::MAX)
        {
            let (chunk, chunk_bytes) = chunk?;
            if chunk.start_index >= range.end || byte_count >= MAX_ANSWER_BYTES {
                last_index = chunk.start_index.min(range.end);
                break;
            }
            byte_count += chunk_bytes;
            chunks.push(chunk);
        }
        for state in view.iterate_chunks((id, ChunkKind::State), range.start..=last_index) {
            let (state, state_bytes) = state?;
            byte_count += state_bytes;
            chunks.push(state);
        }
        if let Some(mut recording) = view.find_recording(origin)? {
            let source = ChunkSource { owner: recording.owner, origin, delegation };
            let clock_ms = recording.borrow_segment(delegation).read_clock_ms(view.clock_ms);
            uploads.extend(chunks.into_iter().map(|chunk| ChunkUpload { source, clock_ms, chunk }));
        }
        complete_count += u32::from(last_index == range.end);
    }
    Ok(CopyAnswer::Chunks { uploads, complete_count })
}

struct Peer {
    client: Box<dyn RecordingPeer>,
    /// It is not asked again in this round, since each request could wait for a timeout.
    error: Option<Error>,
}

/// A round is one pass over the recordings with gaps, from the latest.
pub struct Copier {
    recordings: Arc<Recordings>,
    peers: Vec<Peer>,
    salvage: Option<Salvage>,
    fetch_ledger_height: FetchLedgerHeight,
    /// A `Repairs::epoch`, and a height that the ledger had during it.
    ledger_height: Option<(u64, Height)>,
    /// `Repairs::epoch` at the start of this round, if the archive then had caught up and had its
    /// whole catalog. An earlier round would not find every gap.
    round_epoch: Option<u64>,
    /// That of the present round, or of the next.
    start_time: Instant,
    /// `None` between two rounds.
    last_origin: Option<u64>,
    hole_count: u64,
}

fn create_response_error() -> Error {
    Error::Malformed("the peer's answer does not match the request".to_owned())
}

impl Copier {
    pub fn new(
        recordings: Arc<Recordings>,
        peers: Vec<Box<dyn RecordingPeer>>,
        fetch_ledger_height: FetchLedgerHeight,
    ) -> Self {
        Self {
            recordings,
            peers: peers.into_iter().map(|client| Peer { client, error: None }).collect(),
            salvage: None,
            fetch_ledger_height,
            ledger_height: None,
            round_epoch: None,
            start_time: Instant::now(),
            last_origin: None,
            hole_count: 0,
        }
    }

    pub fn run(mut self) {
        loop {
            // Only a block shows whether the archive has skipped any.
            let has_block = self.recordings.get_height() > Height::ZERO;
            let is_salvaging = has_block && self.continue_salvage();
            if has_block && self.last_origin.is_none() && Instant::now() >= self.start_time {
                self.start_round();
            }
            self.fill_awaited_gaps();
            if !self.continue_round().unwrap_or(false) && !is_salvaging {
                thread::sleep(POLL_INTERVAL);
            }
        }
    }

    /// Returns whether another step is due at once.
    pub(super) fn continue_salvage(&mut self) -> bool {
        if !self.recordings.lock_repairs().is_salvaging {
            return false;
        }
        let mut run_step = || {
            let replacement_count = self.recordings.lock_repairs().replacement_count;
            self.salvage.take_if(|salvage| salvage.replacement_count != replacement_count);
            let salvage = match &mut self.salvage {
                Some(salvage) => salvage,
                slot => slot.insert(Salvage::start(&self.recordings)?),
            };
            if salvage.run_step(&self.recordings)? {
                self.salvage = None;
            }
            io::Result::Ok(())
        };
        run_step()
            .inspect_err(|error| tracing::warn!(%error, "cannot copy the replaced recordings"))
            .is_ok()
    }

    /// Returns whether `test` holds for the copy of the replaced stores, if one is due.
    fn test_salvage(&self, test: impl FnOnce(&Salvage) -> bool) -> bool {
        let repairs = self.recordings.lock_repairs();
        let (is_salvaging, count) = (repairs.is_salvaging, repairs.replacement_count);
        drop(repairs);
        let salvage = self.salvage.as_ref().filter(|salvage| salvage.replacement_count == count);
        !is_salvaging || salvage.is_some_and(test)
    }

    /// Returns whether every peer has succeeded throughout this round.
    fn ask_peers(
        &mut self,
        ask: impl Fn(&Recordings, &mut dyn RecordingPeer) -> Result<(), Error>,
    ) -> bool {
        for peer in self.peers.iter_mut().filter(|peer| peer.error.is_none()) {
            peer.error = ask(&self.recordings, &mut *peer.client).err();
        }
        self.peers.iter().all(|peer| peer.error.is_none())
    }

    /// Returns whether every peer has answered.
    fn fill_gaps(&mut self, origins: &[DelegationNumber]) -> bool {
        let height = self.recordings.get_height();
        let is_answered = self.ask_peers(|recordings, peer| copy_gaps(recordings, peer, origins));
        if is_answered {
            self.recordings.lock_repairs().record_answers(origins, height);
        }
        is_answered
    }

    /// Whether the recordings have a height that the ledger had during `epoch`.
    fn has_caught_up(&mut self, epoch: u64) -> bool {
        if self.ledger_height.is_none_or(|(other, _)| other != epoch) {
            self.ledger_height = (self.fetch_ledger_height)().ok().map(|height| (epoch, height));
        }
        self.ledger_height.is_some_and(|(_, height)| self.recordings.get_height() >= height)
    }

    /// Returns whether the catalog has what every peer knows of the blocks that were ever skipped.
    fn complete_catalog(&mut self) -> io::Result<bool> {
        let header = self.recordings.read_view(|view| view.read_header());
        let Header { height, skipped_heights, .. } = header.map_err(io::Error::other)?;
        let directory = self.recordings.settings.directory.clone();
        let path = directory.join(CATALOG_PEERS_FILE);
        let indexes = Vec::from_iter(self.peers.iter().map(|peer| peer.client.get_index()));
        let known_indexes: Vec<NodeIndex> = match path.try_exists()? {
            true => {
                fs::read(&path).ok().and_then(|bytes| decode_value(&bytes).ok()).unwrap_or_default()
            }
            false => indexes.clone(),
        };
        if skipped_heights.is_none() && indexes.iter().all(|index| known_indexes.contains(index)) {
            return Ok(true);
        }
        let copy_missing = |recordings: &Recordings, peer: &mut dyn RecordingPeer| {
            let heights = match known_indexes.contains(&peer.get_index()) {
                true => skipped_heights,
                false => Some((Height::ZERO, height)),
            };
            heights.map_or(Ok(()), |heights| copy_catalog(recordings, peer, heights))
        };
        if !self.test_salvage(Salvage::has_copied_catalog) || !self.ask_peers(copy_missing) {
            return Ok(false);
        }
        // If a power loss empties the file, all peers are asked again.
        fs::write(&path, encode_value(&indexes))?;
        sync_directory(&directory)?;
        let end = skipped_heights.map(StoreChange::CatalogEnd);
        Ok(end.is_none_or(|end| self.recordings.apply_change(end).is_ok()))
    }

    pub(super) fn start_round(&mut self) {
        self.peers.iter_mut().for_each(|peer| peer.error = None);
        // Without a peer, a copy would gain nothing, and readers would wait for it.
        if self.recordings.is_corrupt.load(Ordering::Relaxed)
            && !self.peers.is_empty()
            && self
                .ask_peers(|_, peer| peer.send_request(&CopyRequest::Chunks(Vec::new())).map(drop))
        {
            return drop(self.recordings.apply_change(StoreChange::Discard));
        }
        let epoch = self.recordings.lock_repairs().epoch;
        let has_catalog = self.complete_catalog().unwrap_or(false);
        let is_conclusive =
            has_catalog && self.test_salvage(|_| false) && self.has_caught_up(epoch);
        self.round_epoch = is_conclusive.then_some(epoch);
        (self.start_time, self.last_origin, self.hole_count) = (Instant::now(), Some(u64::MAX), 0);
    }

    pub(super) fn fill_awaited_gaps(&mut self) {
        let origins = self.recordings.lock_repairs().take_awaited(RECORDINGS_PER_STEP);
        let is_salvaged =
            self.test_salvage(|salvage| salvage.copy_awaited(&self.recordings, &origins).is_ok());
        let is_answered = self.fill_gaps(&origins);
        let mut repairs = self.recordings.lock_repairs();
        if is_salvaged && is_answered || repairs.is_reconciled {
            repairs.record_asked(&origins);
        }
    }

    /// Returns whether the round has another step. One that cannot read the disk ends.
    pub(super) fn continue_round(&mut self) -> Result<bool, Error> {
        let Some(last_origin) = self.last_origin.take() else { return Ok(false) };
        let origins: Vec<_> = self.recordings.read_view(|view| {
            let entries = view.iterate_index(GAP_TABLE, &[], &[last_origin]).rev();
            entries.take(RECORDINGS_PER_STEP).map(|entry| Ok(DelegationNumber(entry?.1))).collect()
        })?;
        let is_answered = self.fill_gaps(&origins);
        self.hole_count += self.recordings.read_view(|view| count_holes(view, &origins))?;
        self.last_origin = origins.last().and_then(|origin| origin.0.checked_sub(1));
        if self.last_origin.is_none() {
            self.finish_round(is_answered);
        }
        Ok(self.last_origin.is_some())
    }

    fn finish_round(&mut self, is_answered: bool) {
        let mut repairs = self.recordings.lock_repairs();
        repairs.is_reconciled |= is_answered && self.round_epoch == Some(repairs.epoch);
        repairs.hole_count = repairs.is_reconciled.then_some(self.hole_count);
        let error = self.peers.iter().find_map(|peer| peer.error.clone());
        if let (Some(error), None) = (&error, &repairs.peer_error) {
            tracing::warn!(%error, "cannot copy recordings from another archive");
        }
        repairs.peer_error = error;
        let delay = (ROUND_DELAY_FACTOR * self.start_time.elapsed())
            .clamp(MIN_ROUND_DELAY, MAX_ROUND_DELAY);
        let is_urgent = is_answered && !repairs.is_reconciled;
        self.start_time = Instant::now() + if is_urgent { MIN_ROUND_DELAY } else { delay };
    }
}

fn copy_catalog(
    recordings: &Recordings,
    peer: &mut dyn RecordingPeer,
    heights: (Height, Height),
) -> Result<(), Error> {
    let mut position = Some((u64::MAX, u64::MAX));
    while let Some(last) = position {
        let CopyAnswer::Catalog { recordings: entries, next } =
            peer.send_request(&CopyRequest::Catalog { heights, last })?
        else {
            return Err(create_response_error());
        };
        recordings.apply_change(StoreChange::Catalog(entries))?;
        position = next;
    }
    Ok(())
}

fn copy_gaps(
    recordings: &Recordings,
    peer: &mut dyn RecordingPeer,
    origins: &[DelegationNumber],
) -> Result<(), Error> {
    let mut ranges = Vec::new();
    for &origin in origins {
        let recording = recordings.read_view(|view| view.find_recording(origin))?;
        let gaps = recording.iter().flat_map(Recording::list_gaps);
        ranges.extend(gaps.map(|gap| ((origin, gap.delegation), gap.range)));
    }
    while !ranges.is_empty() {
        let requested = ranges[..ranges.len().min(MAX_REQUESTED_GAPS)].to_vec();
        let CopyAnswer::Chunks { uploads, complete_count } =
            peer.send_request(&CopyRequest::Chunks(requested))?
        else {
            return Err(create_response_error());
        };
        uploads.iter().try_for_each(|upload| check_chunk(&upload.chunk))?;
        ranges.drain(..ranges.len().min(complete_count as usize));
        if let Some((id, range)) = ranges.first_mut() {
            let received = uploads.iter().filter(|upload| {
                (upload.source.origin, upload.source.delegation) == *id
                    && upload.chunk.start_index < range.end
            });
            let ends = received.map(|upload| upload.chunk.get_end_index());
            range.start = ends.fold(range.start, EntryIndex::max).min(range.end);
        }
        if !uploads.is_empty() {
            recordings
                .counters
                .copied_chunk_count
                .fetch_add(uploads.len() as u64, Ordering::Relaxed);
            recordings.apply_change(StoreChange::Uploads {
                uploads,
                is_copy: true,
                arrival_time: Instant::now(),
            })?;
        }
    }
    Ok(())
}

fn count_holes(view: &View<'_>, origins: &[DelegationNumber]) -> io::Result<u64> {
    origins.iter().try_fold(0, |hole_count, &origin| {
        let has_hole = view.find_recording(origin)?.is_some_and(|recording| {
            recording.is_started()
                && recording.list_gaps().iter().any(|gap| recording.is_overdue(gap, view.clock_ms))
        });
        Ok(hole_count + u64::from(has_hole))
    })
}
