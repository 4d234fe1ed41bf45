//! What every mechanism of a node works on: raft-rs, the time, and the outgoing actions.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use leasehold_protocol::{NodeIndex, Time, limits::VOTER_COUNT};
use raft::eraftpb::{self, MessageType};
use raft::{Raft, StateRole};

use crate::log::Log;
use crate::message::from_raft_id;
use crate::{Action, Body, Config, Event, LogPosition, Message, ProcessId, Term};

pub(crate) const QUORUM: usize = VOTER_COUNT / 2 + 1;

pub(crate) fn is_voter(node: NodeIndex) -> bool {
    usize::from(node) < VOTER_COUNT
}

pub(crate) fn list_voters() -> impl Iterator<Item = NodeIndex> {
    0..VOTER_COUNT as NodeIndex
}

/// Each mechanism owns its state and borrows this. The fields are shared because raft-rs has no
/// extension points: a mechanism that adds a rule to it must read and change it directly.
pub(crate) struct LocalNode {
    pub(crate) config: Config,
    pub(crate) raft: Raft<Log>,
    /// The time of the latest input that had one.
    pub(crate) now: Time,
    /// The process of each peer from which this node last heard.
    pub(crate) peer_processes: BTreeMap<NodeIndex, ProcessId>,
    /// The term in which this node began to transfer its leadership. It proposes no more in it.
    pub(crate) transfer_term: Option<Term>,
    pub(crate) actions: VecDeque<Action>,
}

impl LocalNode {
    pub(crate) fn step_raft(&mut self, message: eraftpb::Message) {
        self.raft.step(message).expect("raft-rs refuses only proposals, which are checked first");
    }

    pub(crate) fn append_entry(&mut self, data: Bytes) {
        self.step_raft(eraftpb::Message {
            msg_type: MessageType::MsgPropose,
            entries: vec![eraftpb::Entry { data, ..Default::default() }].into(),
            ..Default::default()
        });
    }

    pub(crate) fn build_send(&self, to: NodeIndex, body: Body) -> Action {
        let receiver_process = self.peer_processes.get(&to).copied();
        let message = Message { sender_process: self.config.process_id, receiver_process, body };
        Action::Send { to, message }
    }

    pub(crate) fn send(&mut self, to: NodeIndex, body: Body) {
        self.actions.push_back(self.build_send(to, body));
    }

    pub(crate) fn send_to_voters(&mut self, body: &Body) {
        self.list_other_voters().for_each(|voter| self.send(voter, body.clone()));
    }

    pub(crate) fn list_other_voters(&self) -> impl Iterator<Item = NodeIndex> + use<> {
        let node = self.config.node;
        list_voters().filter(move |voter| *voter != node)
    }

    pub(crate) fn get_log(&self) -> &Log {
        self.raft.store()
    }

    pub(crate) fn is_leader(&self) -> bool {
        self.raft.state == StateRole::Leader
    }

    pub(crate) fn get_leader(&self) -> Option<NodeIndex> {
        from_raft_id(self.raft.leader_id)
    }

    pub(crate) fn get_commit_position(&self) -> LogPosition {
        let (index, term) = self.raft.raft_log.commit_info();
        LogPosition { term, index }
    }

    pub(crate) fn accepts_proposals(&self) -> bool {
        self.is_leader() && self.transfer_term != Some(self.raft.term)
    }

    pub(crate) fn deliver(&mut self, event: Event) {
        self.actions.push_back(Action::Deliver(event));
    }
}
