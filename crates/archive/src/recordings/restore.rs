//! Takes back what the recordings of an earlier chain have beyond the backup that a restore continues.

use std::io;

use leasehold_ledger_state::{RecordedDelegation, State};
use leasehold_protocol::wire::ChunkContents;
use leasehold_protocol::{DelegationNumber, EntryIndex, Height, Sequence, UpdateCause};

use super::batch::Batch;
use super::catalog::{Committed, Phase, Recording};
use super::chunks::iterate_entries;
use super::store::{ChunkKind, RETENTION_TABLE, SegmentId, View};
use crate::files::create_corruption_error;

/// `state` is of the restored chain, at any height. The store has no chunk of that chain.
pub fn follow_restore(batch: &mut Batch<'_>, state: &State) -> io::Result<()> {
    let backup_height = state.find_shared_height(batch.header.height);
    tracing::warn!(%backup_height, "truncating the recordings of chain {}", batch.header.chain_id);
    let entries = batch.view.iterate_index(RETENTION_TABLE, &[backup_height.0 + 1], &[u64::MAX; 2]);
    for entry in entries {
        let origin = DelegationNumber(entry?.1);
        batch.update_recording((origin, None), |batch, recording| {
            // The ledger has forgotten the earlier ones, and has never had the later ones.
            while let Some(last) = recording.segments.last() {
                if let Some(delegation) = state.find_recorded(last.number) {
                    reset_last_segment(
                        &batch.view,
                        (origin, recording),
                        delegation,
                        (backup_height, state.get_height()),
                    )?;
                    recording.merge_lineage(origin, state);
                    break;
                }
                let position = recording.segments.len() - 1;
                batch.retain_chunks((origin, recording), position, u64::MAX..=u64::MAX)?;
                recording.segments.pop();
            }
            remove_lost_resets(batch, origin, recording)
        })?;
    }
    (batch.header.chain_id, batch.header.height) = (state.get_chain_id(), backup_height);
    Ok(())
}

/// Replaces what the lost chain has said about the last segment with `delegation`, which is as of `height`.
fn reset_last_segment(
    view: &View<'_>,
    (origin, recording): (DelegationNumber, &mut Recording),
    delegation: RecordedDelegation,
    (backup_height, height): (Height, Height),
) -> io::Result<()> {
    let (info, is_summary) = (&delegation.info, delegation.addition_count.is_none());
    let (number, sequence) = (info.assignment.number, info.committed_sequence);
    let has_ended = info.end.as_ref().is_some_and(|end| end.height <= backup_height);
    let segment = recording.borrow_segment(number);
    let known = segment.committed.take().filter(|old| has_ended && old.sequence == sequence);
    (segment.phase, recording.end_height, recording.description) = (Phase::Active, None, None);
    recording.merge_delegation(delegation, height);
    // A summary lacks the addition count.
    if is_summary {
        let stored = find_committed_index(view, (origin, number), sequence)?;
        let segment = recording.borrow_segment(number);
        segment.committed = segment.committed.max(known).max(stored);
    }
    Ok(())
}

/// Finds the stored transaction `sequence`. Whether an addition after it has committed is unknown.
fn find_committed_index(
    view: &View<'_>,
    id: SegmentId,
    sequence: Sequence,
) -> io::Result<Option<Committed>> {
    let mut found = None;
    for stored in view.iterate_chunks((id, ChunkKind::Entries), sequence.0..=EntryIndex::MAX) {
        let (chunk, _) = stored?;
        let ChunkContents::Entries { encodings, .. } = &chunk.contents else { continue };
        for (index, entry) in (chunk.start_index + 1..).zip(iterate_entries(encodings)) {
            let update = entry.map_err(create_corruption_error)?.0.update;
            let is_addition = matches!(update.cause, UpdateCause::Addition(_));
            if update.sequence == sequence && !is_addition {
                found = Some(Committed { sequence, index, is_exact: false });
            } else if update.sequence == sequence + 1 && !is_addition {
                // Additions share the sequence of the transaction before them.
                let is_exact = |found: Committed| found.index + 1 == index;
                return Ok(found.map(|found| Committed { is_exact: is_exact(found), ..found }));
            } else if update.sequence > sequence {
                return Ok(found);
            }
        }
    }
    Ok(found)
}

/// The restored chain repeats the generations of the resets that it has lost. Such a reset has also
/// replaced its slot's previous one in the catalog, so that is read from the chunks again.
fn remove_lost_resets(
    batch: &Batch<'_>,
    origin: DelegationNumber,
    recording: &mut Recording,
) -> io::Result<()> {
    let Some(description) = &recording.description else { return Ok(()) };
    let kept = &description.terms.slot_generations;
    for segment in &mut recording.segments {
        let old_count = segment.resets.len();
        segment.resets.retain(|&(slot, generation, _)| generation <= kept.get_generation(slot));
        if segment.resets.len() == old_count {
            continue;
        }
        for kind in [ChunkKind::State, ChunkKind::Entries] {
            let id = ((origin, segment.number), kind);
            for stored in batch.view.iterate_chunks(id, 0..=EntryIndex::MAX) {
                let (chunk, _) = stored?;
                if chunk.slot_generations.find_raised_slots(kept) == 0 {
                    segment.record_resets(&chunk);
                }
            }
        }
    }
    Ok(())
}
