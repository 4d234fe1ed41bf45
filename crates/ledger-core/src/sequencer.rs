//! Executes blocks on receipt, publishes them on commit, and decides when to write a snapshot.

use std::collections::VecDeque;
use std::sync::Arc;

use leasehold_consensus::{Entry, Event, LogIndex, LogPosition};
use leasehold_ledger_state::State;
use leasehold_protocol::limits::FEED_RETENTION_BLOCKS;
use leasehold_protocol::{Block, Error, Height, NodeIndex, Time};

use crate::forwarding::{Forwarder, Received};
use crate::leader::{Leader, refuse_request};
use crate::{BlockRecord, Command, Output, PerClass, View};

/// A log entry that has been executed and has not committed.
struct ExecutedEntry {
    position: LogPosition,
    block: Option<Arc<BlockRecord>>,
}

/// A snapshot that is not yet the restart point. It becomes one only after
/// `FEED_RETENTION_BLOCKS` more blocks, so that a restarted node can serve every live lease's feed.
struct PendingSnapshot {
    position: LogPosition,
    height: Height,
    is_written: bool,
}

/// After each `handle_*` call, the driver takes all outputs with `poll_output`. It calls
/// `handle_timeout` at `get_deadline`, with a time that it read after the last command.
pub struct Sequencer {
    view: Arc<View>,
    uncommitted: VecDeque<ExecutedEntry>,
    leader: Option<Leader>,
    forwarder: Forwarder,
    snapshot: Option<PendingSnapshot>,
    /// `Event::Recovered` has occurred. The view denies it while its state is released.
    is_recovered: bool,
    outputs: VecDeque<Output>,
}

impl Sequencer {
    /// `state` is that of the restart point at `position`, or of genesis at the default position.
    pub fn new(name: &str, node: NodeIndex, position: LogPosition, state: State) -> Self {
        let view = View {
            name: name.into(),
            node,
            is_recovered: false,
            leader: None,
            leading_term: None,
            position,
            state,
            blocks: VecDeque::new(),
        };
        Self {
            view: Arc::new(view),
            uncommitted: VecDeque::new(),
            leader: None,
            forwarder: Forwarder::default(),
            snapshot: None,
            is_recovered: false,
            outputs: VecDeque::new(),
        }
    }

    pub fn get_view(&self) -> &Arc<View> {
        &self.view
    }

    pub fn get_deadline(&self) -> Option<Time> {
        self.leader.as_ref()?.get_deadline()
    }

    pub fn get_queued_writes(&self) -> PerClass<u32> {
        self.leader.as_ref().map(Leader::get_queued_writes).unwrap_or_default()
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front().map(|output| self.forwarder.route_output(output))
    }

    /// An error means that this node cannot execute its leader's block, and must stop.
    pub fn handle_event(&mut self, now: Time, event: Event) -> Result<(), Error> {
        match event {
            Event::Appended(entry) => self.execute_entry(&entry)?,
            Event::Committed { index } => self.commit_entries(now, index),
            Event::Truncated { first_index } => {
                self.uncommitted.retain(|entry| entry.position.index < first_index);
                if self.leader.is_some() {
                    self.follow_leader(None);
                }
            }
            Event::Leading { term } => {
                assert!(
                    self.uncommitted.iter().all(|entry| entry.block.is_none()),
                    "the blocks of earlier terms commit before term {term} builds on them"
                );
                self.step_down(None);
                self.leader = Some(Leader::new(now, term, &self.view.state));
                self.publish(|view| {
                    (view.leader, view.leading_term) = (Some(view.node), Some(term))
                });
            }
            Event::Following { leader } => self.follow_leader(leader),
            Event::Recovered => {
                self.is_recovered = true;
                self.publish(|view| view.is_recovered = true);
            }
            Event::Forwarded { from, data } => {
                // The sender repeats what is lost, so a message that does not decode is dropped.
                match self.forwarder.receive_message(&self.view, from, &data) {
                    Ok(Some(Received::Command(command))) => self.execute_command(now, command),
                    Ok(Some(Received::Response(output))) => self.outputs.push_back(output),
                    Ok(None) | Err(_) => {}
                }
            }
            Event::SnapshotDue => {
                let (position, height) = (self.view.position, self.view.get_height());
                self.snapshot = Some(PendingSnapshot { position, height, is_written: false });
                let state = Box::new(self.view.state.clone());
                self.outputs.push_back(Output::WriteSnapshot { position, state });
            }
        }
        Ok(())
    }

    /// Drops every version of the state, so that a restore does not hold two states in memory.
    /// The node answers no client until `handle_restore`, and takes no event before it.
    pub fn release_state(&mut self) {
        self.step_down(None);
        self.uncommitted.clear();
        self.snapshot = None;
        self.publish(|view| {
            (view.position, view.state) = (LogPosition::default(), view.state.to_empty());
            (view.is_recovered, view.leading_term) = (false, None);
            view.blocks.clear();
        });
    }

    /// Follows `release_state`, with the state of a peer's snapshot.
    pub fn handle_restore(&mut self, position: LogPosition, state: State) {
        let is_recovered = self.is_recovered;
        self.publish(|view| {
            (view.position, view.state, view.is_recovered) = (position, state, is_recovered);
        });
    }

    /// Returns false if a restore has made the snapshot obsolete.
    pub fn handle_snapshot_written(&mut self, position: LogPosition) -> bool {
        let Some(snapshot) = self.snapshot.as_mut().filter(|it| it.position == position) else {
            return false;
        };
        snapshot.is_written = true;
        self.advance_restart_point();
        true
    }

    pub fn handle_command(&mut self, now: Time, command: Command) {
        match self.forwarder.forward_command(&self.view, &command) {
            Some(output) => self.outputs.push_back(output),
            None => self.execute_command(now, command),
        }
    }

    fn execute_command(&mut self, now: Time, command: Command) {
        match (&mut self.leader, command) {
            (Some(leader), command) => {
                leader.handle_command(now, &self.view.state, command, &mut self.outputs);
            }
            (None, Command::Submit { requester, .. } | Command::Commit { requester, .. }) => {
                let error = Error::NotLeader { leader: self.view.leader };
                self.outputs.push_back(refuse_request(requester, error));
            }
            (None, Command::Demand { .. } | Command::Detach { .. }) => {}
        }
    }

    /// `unix_ms` is the wall clock at `now`. It is only recorded in the block.
    pub fn handle_timeout(&mut self, now: Time, unix_ms: u64) {
        if let Some(leader) = &mut self.leader {
            leader.handle_timeout(now, unix_ms, &self.view.state, &mut self.outputs);
        }
    }

    fn execute_entry(&mut self, entry: &Entry) -> Result<(), Error> {
        let block = if entry.data.is_empty() {
            None
        } else if let Some(block) = self.leader.as_ref().and_then(|it| it.find_proposal(entry)) {
            Some(block)
        } else {
            let parent = self.uncommitted.iter().rev().find_map(|entry| entry.block.as_ref());
            let state = parent.map_or(&self.view.state, |block| block.effects.get_state());
            let block = Block::decode(&entry.data)?;
            let (_, effects) = state.apply_block(&block)?;
            Some(Arc::new(BlockRecord::new(block, effects)))
        };
        self.uncommitted.push_back(ExecutedEntry { position: entry.position, block });
        Ok(())
    }

    fn commit_entries(&mut self, now: Time, index: LogIndex) {
        let count = self.uncommitted.partition_point(|entry| entry.position.index <= index);
        if count == 0 {
            return;
        }
        let entries: Vec<_> = self.uncommitted.drain(..count).collect();
        self.publish(|view| {
            for entry in entries {
                view.position = entry.position;
                entry.block.into_iter().for_each(|block| view.push_block(block));
            }
        });
        if let Some(leader) = &mut self.leader {
            leader.handle_published(now, &self.view.state, &mut self.outputs);
        }
        self.forwarder.handle_commit(&self.view, &mut self.outputs);
        self.advance_restart_point();
    }

    fn advance_restart_point(&mut self) {
        let height = self.view.get_height();
        let snapshot = self.snapshot.take_if(|snapshot| {
            snapshot.is_written && snapshot.height + FEED_RETENTION_BLOCKS <= height
        });
        self.outputs.extend(snapshot.map(|snapshot| Output::SetRestartPoint(snapshot.position)));
    }

    fn follow_leader(&mut self, leader: Option<NodeIndex>) {
        self.publish(|view| (view.leader, view.leading_term) = (leader, None));
        self.step_down(leader);
    }

    fn step_down(&mut self, successor: Option<NodeIndex>) {
        self.forwarder.handle_leader_change(&self.view, &mut self.outputs);
        if let Some(leader) = self.leader.take() {
            leader.step_down(successor, &mut self.outputs);
        }
    }

    fn publish(&mut self, change: impl FnOnce(&mut View)) {
        change(Arc::make_mut(&mut self.view));
        self.outputs.push_back(Output::Publish(self.view.clone()));
    }
}
