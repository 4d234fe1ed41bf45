//! Passes the recordings of delegations to the archives. No transaction, checkpoint or renewal
//! waits for that.
//!
//! An archive serves only committed entries, so a recorder is sealed when a checkpoint is taken. Its
//! chunks wait for the standby as that checkpoint does, and a driver sends them ahead of the commit.
//! The outbox then keeps them, whatever becomes of their delegation, until every archive has them.

mod outbox;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use leasehold_protocol::wire::{
    ChunkSource, ChunkUpload, StreamRecord, UploadAcknowledgement, encode_value,
};
use leasehold_protocol::{DelegationNumber, EntryIndex, Time};

use self::outbox::Outbox;
use super::Engine;
use super::clients::gate::{Barrier, GateIndex};
use super::state::delegations::{DelegationIndex, Incarnation};
use super::state::recorder::Recorder;
use super::state::update_log::UpdateLog;
use super::status::RecordingStatus;

#[derive(Default)]
pub(super) struct Recordings {
    outbox: Outbox,
    /// For each gate in order, the recorders that may release their chunks up to an index.
    waiting: BTreeMap<GateIndex, VecDeque<(Barrier, Incarnation, EntryIndex)>>,
    /// The delegations whose recorder needs a state, which waits until the outbox has room for it.
    interrupted: BTreeSet<DelegationNumber>,
    /// The size of the replicas' recorders at the last block.
    replica_bytes: usize,
    dropped_bytes: u64,
}

impl Recordings {
    fn release_chunks(&mut self, recorder: &mut Recorder, max_index: EntryIndex, now: Time) {
        while let Some(chunk) = recorder.pop_chunk(max_index) {
            let (source, clock_ms) = (recorder.source, recorder.read_clock_ms(now));
            self.outbox.push_upload(ChunkUpload { source, clock_ms, chunk }, now);
        }
    }

    /// For a recorder whose delegation no other executor can continue.
    fn release_recorder(&mut self, recorder: &mut Recorder, now: Time) {
        recorder.seal_entries();
        self.release_chunks(recorder, EntryIndex::MAX, now);
    }

    pub fn get_status(&self) -> RecordingStatus {
        RecordingStatus {
            connected_archive_count: self.outbox.count_connections(),
            retained_bytes: self.outbox.get_byte_count() + self.replica_bytes,
            unarchived_bytes: self.outbox.get_unstored_bytes(),
            dropped_bytes: self.dropped_bytes,
        }
    }
}

/// A driver keeps a connection to each archive. It calls [`Engine::collect_recordings`] and then
/// [`Engine::take_archive_payload`] whenever it is about to poll the ledger's actions.
impl Engine {
    /// `max_bytes` limits the chunks that some archive lacks, and again those of the replicas.
    pub fn configure_archives(&mut self, archive_count: usize, max_bytes: usize) {
        self.recordings.outbox = Outbox::new(archive_count, max_bytes);
    }

    /// It gets the next index, and every chunk that the outbox still has.
    pub fn add_archive(&mut self) {
        self.recordings.outbox.add_archive();
    }

    /// A connection counts once the archive has accepted its `NodeOperation::UploadRecordings`.
    pub fn set_archive_connected(&mut self, archive_index: usize, is_connected: bool) {
        self.recordings.outbox.set_connected(archive_index, is_connected);
    }

    pub fn take_archive_payload(&mut self, archive_index: usize, now: Time) -> Option<Vec<u8>> {
        if self.has_urgent_upload(now) {
            return None;
        }
        self.recordings.outbox.take_payload(archive_index, now)
    }

    pub fn handle_archive_acknowledgement(
        &mut self,
        archive_index: usize,
        acknowledgement: UploadAcknowledgement,
        now: Time,
    ) {
        let Self { recordings, delegations, channels, .. } = self;
        recordings.outbox.handle_acknowledgement(archive_index, acknowledgement, now, |upload| {
            if let Some(served) = delegations.find_index(upload.source.delegation) {
                let index = upload.chunk.get_end_index();
                channels.replicate_record(&delegations[served], |member| StreamRecord::Archived {
                    member,
                    index,
                });
            }
        });
    }

    /// Whether an exit would leave a hole in some recording.
    pub fn has_unarchived_chunks(&self) -> bool {
        self.recordings.outbox.get_unstored_bytes() > 0
    }

    /// Moves the chunks that are due into the outbox, and keeps that within its limit.
    pub fn collect_recordings(&mut self, now: Time) {
        let outbox = &self.recordings.outbox;
        if !self.recordings.interrupted.is_empty()
            && outbox.count_connections() > 0
            && outbox.get_unstored_bytes() <= outbox.get_max_bytes() / 2
        {
            let number = self.recordings.interrupted.pop_first();
            if let Some(index) = number.and_then(|number| self.delegations.find_index(number)) {
                self.seal_recorder(index, true, now);
            }
        }
        while let Some(number) =
            self.delegations.due_recordings.pop().or_else(|| self.channels.due_recordings.pop())
        {
            if let Some(index) = self.delegations.find_index(number) {
                self.seal_recorder(index, false, now);
            }
        }
        self.release_waiting_chunks(now);
        for mut recorder in self.channels.ended_recorders.drain(..) {
            self.recordings.release_recorder(&mut recorder, now);
        }
        while let Some(ChunkUpload { source, chunk, .. }) = self.recordings.outbox.pop_lost_upload()
        {
            if self.recordings.dropped_bytes == 0 {
                tracing::error!("dropping recorded transactions that no archive has stored");
            }
            self.recordings.dropped_bytes += chunk.count_bytes() as u64;
            let index = self.delegations.find_index(source.delegation);
            if let Some((recorder, _)) =
                index.and_then(|index| self.delegations[index].borrow_recorder())
            {
                recorder.record_loss(&chunk);
                self.recordings
                    .interrupted
                    .extend(recorder.needs_state.then_some(source.delegation));
            }
        }
    }

    fn seal_recorder(&mut self, index: DelegationIndex, has_room: bool, now: Time) {
        let incarnation = self.delegations.get_incarnation(index);
        let delegation = &mut self.delegations[index];
        let (gate_index, state_bytes) = (delegation.get_gate(), delegation.count_snapshot_bytes());
        let Some((recorder, machine)) = delegation.borrow_recorder() else { return };
        recorder.seal_entries();
        if recorder.is_state_due(state_bytes) || (recorder.needs_state && has_room) {
            recorder.append_state(machine, now);
        }
        let gate = gate_index.map(|gate| &self.channels.gates[gate.into()]);
        recorder.term = gate.map_or(recorder.term, |gate| gate.term);
        match gate_index.zip(gate.and_then(|gate| gate.find_barrier())) {
            Some((gate_index, barrier)) => {
                self.channels.gates[gate_index.into()].recording_barrier = Some(barrier);
                let queue = self.recordings.waiting.entry(gate_index).or_default();
                queue.push_back((barrier, incarnation, recorder.get_end_index()));
            }
            None => self.recordings.release_chunks(recorder, EntryIndex::MAX, now),
        }
    }

    /// A term ends only after its members have left the table, so its barriers release nothing.
    fn release_waiting_chunks(&mut self, now: Time) {
        let mut waiting = std::mem::take(&mut self.recordings.waiting);
        waiting.retain(|_, queue| {
            while let Some((_, incarnation, max_index)) =
                queue.pop_front_if(|(barrier, ..)| barrier.is_passed(&self.channels.gates))
            {
                if let Some(index) = self.delegations.find_incarnation(incarnation)
                    && let Some((recorder, _)) = self.delegations[index].borrow_recorder()
                {
                    self.recordings.release_chunks(recorder, max_index, now);
                }
            }
            !queue.is_empty()
        });
        self.recordings.waiting = waiting;
    }

    /// Starts the recording of a new row of the table, or continues that of its replica.
    pub(super) fn start_recording(&mut self, index: DelegationIndex, now: Time) {
        let delegation = &mut self.delegations[index];
        if !delegation.terms.is_recorded {
            return;
        }
        let (number, generations) =
            (delegation.assignment.number, &delegation.terms.slot_generations);
        let (owner, origin, machine) =
            (delegation.owner, delegation.assignment.origin, &delegation.machine);
        let log = (delegation.update_log)
            .get_or_insert_with(|| UpdateLog::new(machine).with_base(Some(machine)));
        let recorder = log.recorder.get_or_insert_with(|| {
            let source = ChunkSource { owner, origin, delegation: number };
            Recorder::new(source, machine, generations.clone(), (0, now))
        });
        recorder.set_slot_generations(generations);
        self.recordings.interrupted.extend(recorder.needs_state.then_some(number));
        self.delegations.flush_recording(index);
    }

    /// Follows a slot's reset, so that the standby's chunks show it at the same index.
    pub(super) fn replicate_slot_generations(&mut self, index: DelegationIndex) {
        let delegation = &self.delegations[index];
        if delegation.terms.is_recorded {
            let encoding = &encode_value(&delegation.terms.slot_generations);
            self.channels.replicate_record(delegation, |member| StreamRecord::SlotGenerations {
                member,
                encoding,
            });
        }
    }

    /// Follows the ledger's word that this executor was the last primary of the row `number`: its
    /// end, or the offer of a recovery. So its standby may upload what it holds, too.
    pub(super) fn finish_recording(&mut self, number: DelegationNumber, now: Time) {
        self.recordings.interrupted.remove(&number);
        let Some(index) = self.delegations.find_index(number) else { return };
        let delegation = &mut self.delegations[index];
        // A promoted standby may have sealed nothing in its term.
        let gate_term = delegation.get_gate().map(|gate| self.channels.gates[gate.into()].term);
        let term = gate_term.or(delegation.offer.as_ref().and_then(|offer| Some(offer.term?.1)));
        let Some((recorder, machine)) = delegation.borrow_recorder() else { return };
        recorder.term = term.unwrap_or(recorder.term);
        if recorder.needs_state {
            recorder.append_state(machine, now);
        }
        self.recordings.release_recorder(recorder, now);
        self.channels.replicate_record(delegation, |member| StreamRecord::EndRecording { member });
    }

    /// Follows each block.
    pub(super) fn limit_replica_recordings(&mut self) {
        let (recordings, replicas) = (&mut self.recordings, &mut self.standby.replicas);
        let (mut byte_count, mut recorder_count) = (0, 0);
        for recorder in replicas.iterate_recorders() {
            (byte_count, recorder_count) =
                (byte_count + recorder.count_bytes(), recorder_count + 1);
        }
        if byte_count > recordings.outbox.get_max_bytes() {
            let share_bytes = recordings.outbox.get_max_bytes() / recorder_count;
            let recorders = replicas.iterate_recorders();
            byte_count -=
                recorders.map(|recorder| recorder.drop_oldest(share_bytes)).sum::<usize>();
        }
        recordings.replica_bytes = byte_count;
    }
}
