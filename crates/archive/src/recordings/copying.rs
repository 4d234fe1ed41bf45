//! How an archive gets from its peers what the blocks and the executors have not given it.
//!
//! After skipped blocks it merges the part of their catalogs that has changed since. It then asks for
//! the gaps of every recording, in rounds, and first for those at which a reader waits.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};
use std::{io, thread};

use leasehold_protocol::wire::{ChunkSource, ChunkUpload};
use leasehold_protocol::{DelegationNumber, EntryIndex, Error, Height};
use serde::{Deserialize, Serialize};

use super::Recordings;
use super::catalog::Recording;
use super::chunks::check_chunk;
use super::store::{ChunkKind, GAP_TABLE, RETENTION_TABLE, SegmentId, View};
use super::writer::StoreChange;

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
    has_failed: bool,
}

/// A round is one pass over the recordings with gaps, from the latest.
pub struct Copier {
    recordings: Arc<Recordings>,
    peers: Vec<Peer>,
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
    pub fn new(recordings: Arc<Recordings>, peers: Vec<Box<dyn RecordingPeer>>) -> Self {
        let peers = peers.into_iter().map(|client| Peer { client, has_failed: false }).collect();
        Self { recordings, peers, start_time: Instant::now(), last_origin: None, hole_count: 0 }
    }

    pub fn run(mut self) {
        loop {
            // Only a block shows whether the archive has skipped any.
            let has_block = self.recordings.get_height() > Height::ZERO;
            if has_block && self.last_origin.is_none() && Instant::now() >= self.start_time {
                self.start_round();
            }
            self.fill_awaited_gaps();
            if !self.continue_round().unwrap_or(false) {
                thread::sleep(POLL_INTERVAL);
            }
        }
    }

    /// Returns whether every peer has succeeded throughout this round.
    fn ask_peers(
        &mut self,
        ask: impl Fn(&Recordings, &mut dyn RecordingPeer) -> Result<(), Error>,
    ) -> bool {
        for peer in self.peers.iter_mut().filter(|peer| !peer.has_failed) {
            if let Err(error) = ask(&self.recordings, &mut *peer.client) {
                tracing::debug!(%error, "cannot copy recordings from another archive");
                peer.has_failed = true;
            }
        }
        self.peers.iter().all(|peer| !peer.has_failed)
    }

    pub(super) fn start_round(&mut self) {
        self.peers.iter_mut().for_each(|peer| peer.has_failed = false);
        let is_reachable =
            self.ask_peers(|_, peer| peer.send_request(&CopyRequest::Chunks(Vec::new())).map(drop));
        let header = self.recordings.read_view(|view| view.read_header());
        // Without a peer, the rest of a corrupt database is better than none.
        if is_reachable
            && !self.peers.is_empty()
            && self.recordings.is_corrupt.load(Ordering::Relaxed)
        {
            return drop(self.recordings.apply_change(StoreChange::Discard));
        }
        if let Some(heights) = header.ok().and_then(|header| header.skipped_heights)
            && self.ask_peers(|recordings, peer| copy_catalog(recordings, peer, heights))
        {
            drop(self.recordings.apply_change(StoreChange::CatalogEnd(heights)));
        }
        (self.start_time, self.last_origin, self.hole_count) = (Instant::now(), Some(u64::MAX), 0);
    }

    pub(super) fn fill_awaited_gaps(&mut self) {
        let origins = self.recordings.take_awaited(RECORDINGS_PER_STEP);
        let is_answered = self.ask_peers(|recordings, peer| copy_gaps(recordings, peer, &origins));
        if is_answered || self.recordings.is_reconciled() {
            self.recordings.record_asked(&origins);
        }
    }

    /// Returns whether the round has another step. One that cannot read the disk ends.
    pub(super) fn continue_round(&mut self) -> Result<bool, Error> {
        let Some(last_origin) = self.last_origin.take() else { return Ok(false) };
        let origins: Vec<_> = self.recordings.read_view(|view| {
            let entries = view.iterate_index(GAP_TABLE, &[], &[last_origin]).rev();
            entries.take(RECORDINGS_PER_STEP).map(|entry| Ok(DelegationNumber(entry?.1))).collect()
        })?;
        let is_answered = self.ask_peers(|recordings, peer| copy_gaps(recordings, peer, &origins));
        self.hole_count += self.recordings.read_view(|view| count_holes(view, &origins))?;
        self.last_origin = origins.last().and_then(|origin| origin.0.checked_sub(1));
        if self.last_origin.is_none() {
            let header = self.recordings.read_view(|view| view.read_header())?;
            let has_catalog = header.height > Height::ZERO && header.skipped_heights.is_none();
            self.recordings.finish_round(is_answered && has_catalog, self.hole_count);
            let delay = (ROUND_DELAY_FACTOR * self.start_time.elapsed())
                .clamp(MIN_ROUND_DELAY, MAX_ROUND_DELAY);
            self.start_time = Instant::now() + delay;
        }
        Ok(self.last_origin.is_some())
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
            // A delegation that ended before it was loaded has no start.
            let is_started =
                recording.find_committed().is_some_and(|committed| committed.index > 0);
            is_started
                && recording.list_gaps().iter().any(|gap| recording.is_overdue(gap, view.clock_ms))
        });
        Ok(hole_count + u64::from(has_hole))
    })
}
