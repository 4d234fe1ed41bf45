//! A standby's copy of one group: the machines that a stream's records build.

use std::rc::Rc;

use bytes::Bytes;
use leasehold_machine::{DelegationMachine, Transition};
use leasehold_protocol::prefetch::prefetch_memory;
use leasehold_protocol::wire::{
    ChunkSource, MemberIndex, StreamHeartbeat, StreamRecord, decode_value, take_frame,
};
use leasehold_protocol::{
    Assignment, DelegationNumber, Error, GroupEpoch, LogEntry, Time, check_limit,
};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::engine::programs::{Module, Modules, PendingModules};
use crate::engine::requests::lookahead::{BATCH_LENGTH, prefetch_written_buffers};
use crate::engine::state::delegation::MemberState;
use crate::engine::state::prefetch::prefetch_written_pages;
use crate::engine::state::recorder::Recorder;
use crate::engine::state::timer::Timer;
use crate::engine::state::update_log::UpdateLog;

/// Above any member's state, and any write set: a transfer of 6 bytes becomes two patches.
const MAX_RECORD_BYTES: usize = 4 * 1024 * 1024;
/// A primary reuses the indexes of removed members, and first inserts in ascending order. So it
/// skips only as many as it once had members.
const MAX_MEMBER_INDEX: usize = 1 << 21;

/// Has all that serving the delegation takes, so that a promotion waits for nothing.
pub(in crate::engine) struct ReplicaMember {
    pub state: MemberState,
    /// On this executor's clock.
    pub timer: Option<Timer>,
    pub modules: [Option<Rc<Module>>; 2],
}

impl ReplicaMember {
    pub fn new(mut state: MemberState, modules: &mut Modules, now: Time) -> Self {
        // No entry of the stream undoes an ending, as the withdrawal of a revoke does.
        state.machine.resume_applying();
        if state.has_update_log && state.update_log.is_none() {
            let log = state.update_log.insert(UpdateLog::new(&state.machine));
            state.subscribed_resets.drain(..).for_each(|reset| _ = log.record_subscription(reset));
        }
        if let Some(((time_ms, generations), log)) =
            state.recording.take().zip(state.update_log.as_mut())
        {
            let (owner, Assignment { origin, number, .. }) = (state.owner, state.assignment);
            let source = ChunkSource { owner, origin, delegation: number };
            log.recorder = Some(Recorder::new(source, &state.machine, generations, (time_ms, now)));
        }
        let timer = state.timer.map(|position| Timer::from_position(position, now));
        let modules = modules.acquire_programs(state.owner, state.programs);
        Self { state, timer, modules }
    }

    fn find_recorder(&mut self) -> Option<&mut Recorder> {
        self.state.update_log.as_mut()?.recorder.as_deref_mut()
    }

    pub fn take_recorder(&mut self) -> Option<Recorder> {
        self.state.update_log.as_mut()?.recorder.take().map(|recorder| *recorder)
    }

    fn get_value_bytes(&self) -> u64 {
        self.state.machine.get_records().get_value_bytes() as u64
    }
}

pub(in crate::engine) struct Replica {
    members: Vec<Option<ReplicaMember>>,
    pub member_count: usize,
    pub value_bytes: u64,
    /// The length of the records that have been applied.
    pub position: u64,
    pub heartbeat: StreamHeartbeat,
    /// The number and the proof of the stream that the primary has asked this executor to open.
    pub switch_request: Option<(GroupEpoch, Bytes)>,
    /// The primary has ended its term, and has the same state.
    pub has_marker: bool,
    /// The start of a record whose rest has not arrived.
    partial_record: Vec<u8>,
    transition: Transition,
    /// A reused buffer.
    delta: Vec<u8>,
    pub pending_modules: PendingModules,
    /// Those of the members that have ended, for the outbox.
    pub ended_recorders: Vec<Recorder>,
    /// Some member has been recorded.
    has_recorders: bool,
}

impl Replica {
    pub fn new() -> Self {
        Self {
            members: Vec::new(),
            member_count: 0,
            value_bytes: 0,
            position: 0,
            heartbeat: StreamHeartbeat::default(),
            switch_request: None,
            has_marker: false,
            partial_record: Vec::new(),
            transition: Transition::default(),
            delta: Vec::new(),
            pending_modules: PendingModules::default(),
            ended_recorders: Vec::new(),
            has_recorders: false,
        }
    }

    pub fn get_member_indexes(&self) -> FxHashMap<DelegationNumber, MemberIndex> {
        let members = self.members.iter().zip(0..);
        members
            .filter_map(|(it, member)| Some((it.as_ref()?.state.assignment.number, member)))
            .collect()
    }

    pub fn into_members(self) -> FxHashMap<DelegationNumber, ReplicaMember> {
        self.members.into_iter().flatten().map(|it| (it.state.assignment.number, it)).collect()
    }

    pub fn iterate_recorders(&mut self) -> impl Iterator<Item = &mut Recorder> {
        let members = if self.has_recorders { &mut self.members[..] } else { &mut [] };
        members.iter_mut().flatten().filter_map(ReplicaMember::find_recorder)
    }

    pub fn take_recorders(&mut self) -> impl Iterator<Item = Recorder> {
        self.members.iter_mut().flatten().filter_map(ReplicaMember::take_recorder)
    }

    /// Applies the records that `bytes` completes. After an error the replica is unusable.
    pub fn apply_bytes(
        &mut self,
        bytes: &[u8],
        modules: &mut Modules,
        now: Time,
    ) -> Result<(), Error> {
        if self.partial_record.is_empty() {
            let length = self.apply_records(bytes, modules, now)?;
            self.partial_record = bytes[length..].to_vec();
        } else {
            let mut buffer = std::mem::take(&mut self.partial_record);
            buffer.extend_from_slice(bytes);
            buffer.drain(..self.apply_records(&buffer, modules, now)?);
            self.partial_record = buffer;
        }
        Ok(())
    }

    /// Returns the length of the whole records. It prefetches as `Lookahead` does on a primary.
    fn apply_records(
        &mut self,
        bytes: &[u8],
        modules: &mut Modules,
        now: Time,
    ) -> Result<usize, Error> {
        let mut rest = bytes;
        loop {
            let mut batch = SmallVec::<[StreamRecord<'_>; BATCH_LENGTH]>::new();
            while batch.len() < BATCH_LENGTH
                && let Some(encoding) = take_frame(&mut rest, MAX_RECORD_BYTES)?
            {
                batch.push(decode_value(encoding)?);
            }
            if batch.is_empty() {
                self.position += (bytes.len() - rest.len()) as u64;
                return Ok(bytes.len() - rest.len());
            }
            let written =
                batch.iter().filter_map(|record| Some(find_written(&self.members, record)?.0));
            written.clone().for_each(prefetch_memory);
            written.for_each(prefetch_written_pages);
            for (index, record) in batch.iter().enumerate() {
                let next = batch.get(index + 1).and_then(|next| find_written(&self.members, next));
                let values =
                    next.map(|(machine, length)| prefetch_written_buffers(machine, length));
                self.transition.prefetch_during_writes(values.unwrap_or_default());
                self.apply_record(record, modules, now)?;
            }
        }
    }

    #[inline]
    fn apply_record(
        &mut self,
        record: &StreamRecord<'_>,
        modules: &mut Modules,
        now: Time,
    ) -> Result<(), Error> {
        match *record {
            StreamRecord::Entry { member, ref entry } => {
                let member = find_member(&mut self.members, member)?;
                if let Some(log) = &mut member.state.update_log {
                    log.append_replayed(&member.state.machine, entry, &mut self.delta)?;
                }
                self.value_bytes -= member.get_value_bytes();
                let result = member.state.machine.replay_entry(&mut self.transition, entry);
                self.value_bytes += member.get_value_bytes();
                return result;
            }
            StreamRecord::Timer { member, position } => {
                find_member(&mut self.members, member)?.timer =
                    Some(Timer::from_position(position, now));
            }
            StreamRecord::Insert { member, state } => {
                self.insert_member(member, ReplicaMember::new(decode_value(state)?, modules, now))?;
            }
            StreamRecord::Programs { member, encoding } => {
                let member = find_member(&mut self.members, member)?;
                member.state.programs = decode_value(encoding)?;
                member.modules =
                    modules.acquire_programs(member.state.owner, member.state.programs);
                member
                    .modules
                    .iter()
                    .flatten()
                    .for_each(|module| self.pending_modules.add_module(module));
            }
            StreamRecord::KeepUpdates { member, is_enabled } => {
                let state = &mut find_member(&mut self.members, member)?.state;
                state.update_log = is_enabled.then(|| UpdateLog::new(&state.machine));
            }
            StreamRecord::SlotSubscribed { member, slot, generation } => {
                if let Some(log) = &mut find_member(&mut self.members, member)?.state.update_log {
                    log.record_subscription((slot, generation));
                }
            }
            StreamRecord::Annotation { member, time_ms, input } => {
                if let Some(recorder) = find_member(&mut self.members, member)?.find_recorder() {
                    recorder.set_clock(time_ms, now);
                    recorder.annotate_entry(time_ms, input);
                }
            }
            StreamRecord::Archived { member, index } => {
                if let Some(recorder) = find_member(&mut self.members, member)?.find_recorder() {
                    recorder.remove_archived(index);
                }
            }
            StreamRecord::SlotGenerations { member, encoding } => {
                if let Some(recorder) = find_member(&mut self.members, member)?.find_recorder() {
                    recorder.set_slot_generations(&decode_value(encoding)?);
                }
            }
            StreamRecord::EndRecording { member } => {
                self.ended_recorders
                    .extend(find_member(&mut self.members, member)?.take_recorder());
            }
            StreamRecord::Remove { member } => self.replace_member(member, None)?,
            StreamRecord::Heartbeat(heartbeat) => self.heartbeat = heartbeat,
            StreamRecord::Empty => {}
            StreamRecord::SwitchRequest { number, proof } => {
                self.switch_request = Some((number, Bytes::copy_from_slice(proof)));
            }
            StreamRecord::End => self.has_marker = true,
        }
        Ok(())
    }

    pub fn insert_member(
        &mut self,
        member: MemberIndex,
        mut new: ReplicaMember,
    ) -> Result<(), Error> {
        self.has_recorders |= new.find_recorder().is_some();
        new.modules.iter().flatten().for_each(|module| self.pending_modules.add_module(module));
        self.replace_member(member, Some(new))
    }

    fn replace_member(
        &mut self,
        member: MemberIndex,
        new: Option<ReplicaMember>,
    ) -> Result<(), Error> {
        let member = member as usize;
        check_limit("the member index", member, MAX_MEMBER_INDEX)?;
        self.members.resize_with(self.members.len().max(member + 1), || None);
        self.member_count += usize::from(new.is_some());
        self.value_bytes += new.as_ref().map_or(0, ReplicaMember::get_value_bytes);
        if let Some(old) = std::mem::replace(&mut self.members[member], new) {
            self.member_count -= 1;
            self.value_bytes -= old.get_value_bytes();
        }
        Ok(())
    }
}

#[inline]
fn find_member(
    members: &mut [Option<ReplicaMember>],
    member: MemberIndex,
) -> Result<&mut ReplicaMember, Error> {
    let found = members.get_mut(member as usize).and_then(Option::as_mut);
    found.ok_or_else(|| Error::NotFound(format!("member {member} of the stream")))
}

/// Returns the machine that a transaction's record changes, and the size of its write set.
#[inline]
fn find_written<'a>(
    members: &'a [Option<ReplicaMember>],
    record: &StreamRecord<'_>,
) -> Option<(&'a DelegationMachine, usize)> {
    let StreamRecord::Entry { member, entry: LogEntry::Transaction(entry) } = record else {
        return None;
    };
    Some((&members.get(*member as usize)?.as_ref()?.state.machine, entry.writes.len()))
}
