//! The entries of a chunk.

use std::ops::Range;

use bytes::Bytes;
use leasehold_protocol::wire::{ChunkContents, RecordingChunk, decode_value, take_value};
use leasehold_protocol::{EntryIndex, Error, RecordedEntry};

/// Yields each entry with its encoding. The iterator ends after an error.
pub fn iterate_entries(
    mut encodings: &[u8],
) -> impl Iterator<Item = Result<(RecordedEntry<'_>, &[u8]), Error>> {
    std::iter::from_fn(move || {
        let input = Some(std::mem::take(&mut encodings)).filter(|input| !input.is_empty())?;
        Some(take_value(input).map(|(entry, rest)| {
            encodings = rest;
            (entry, &input[..input.len() - rest.len()])
        }))
    })
}

/// Checks what storing and cutting `chunk` depend on.
pub fn check_chunk(chunk: &RecordingChunk) -> Result<(), Error> {
    let is_consistent = match &chunk.contents {
        ChunkContents::State { snapshot, .. } => {
            let state: leasehold_protocol::wire::Snapshot = decode_value(snapshot)?;
            let key_count = state.keys.get_keys().len();
            leasehold_protocol::compute_entry_index(state.sequence, &state.keys)
                == chunk.start_index
                && [state.records.len(), state.versions.len()] == [key_count; 2]
        }
        ChunkContents::Entries { count, encodings } => {
            let found_count =
                iterate_entries(encodings).try_fold(0_u32, |sum, entry| entry.map(|_| sum + 1))?;
            found_count == *count && chunk.get_end_index() < EntryIndex::MAX
        }
    };
    is_consistent.then_some(()).ok_or_else(|| {
        Error::Malformed(format!("the chunk at index {} has other contents", chunk.start_index))
    })
}

/// Returns the entries of `chunk` that lead from the state `range.start` to `range.end`.
pub fn cut_chunk(chunk: &RecordingChunk, range: Range<EntryIndex>) -> RecordingChunk {
    let encodings = match &chunk.contents {
        ChunkContents::Entries { encodings, .. } => encodings,
        ChunkContents::State { .. } => &Bytes::new(),
    };
    let find_offset = |index: EntryIndex| match index == chunk.get_end_index() {
        true => encodings.len(),
        false => (iterate_entries(encodings).flatten().take((index - chunk.start_index) as usize))
            .map(|(_, encoding)| encoding.len())
            .sum(),
    };
    let encodings = encodings.slice(find_offset(range.start)..find_offset(range.end));
    let contents = ChunkContents::Entries { count: (range.end - range.start) as u32, encodings };
    let slot_generations = chunk.slot_generations.clone();
    RecordingChunk { term: chunk.term, slot_generations, start_index: range.start, contents }
}
