//! An executor commits through a follower, whose messages to and from the leader are lost.

use std::time::Duration;

use bytes::Bytes;
use leasehold_consensus::Event;
use leasehold_protocol::limits::BLOCK_TIME;
use leasehold_protocol::wire::{LedgerRequest, LedgerResponse, RequestId};
use leasehold_protocol::{LeaseId, NodeIndex};

use crate::fixture::*;

const FOLLOWER: NodeIndex = 4;
const STEP: Duration = Duration::from_millis(10);
/// Those of `Route::send_commits`.
const EXPECTED_CONFIRMATIONS: [RequestId; 4] = [7, 7, 7, 8];

/// Two nodes with the same state.
struct Route {
    follower: Node,
    leader: Node,
    leader_index: NodeIndex,
    lease: LeaseId,
    /// Every message that either node has sent.
    messages: Vec<Bytes>,
}

impl Route {
    fn new() -> Self {
        let (mut follower, mut leader) = (Node::start_leading(), Node::start_leading());
        let lease = follower.register_lease();
        assert_eq!(leader.register_lease(), lease);
        follower.deliver_event(Event::Following { leader: Some(3) });
        follower.take_responses(EXECUTOR);
        Self { follower, leader, leader_index: 3, lease, messages: Vec::new() }
    }

    /// Sends the first two parts of commit 7, and returns its last part.
    fn send_first_parts(&mut self) -> Bytes {
        let mut transaction = self.follower.sign_commit(self.lease);
        for _ in 0..2 {
            let bytes = transaction.split_to(40);
            self.follower.send_request(EXECUTOR, LedgerRequest::CommitPart { id: 7, bytes });
        }
        transaction
    }

    fn send_last_part(&mut self, id: RequestId, transaction: Bytes) {
        let request = LedgerRequest::Commit { id, transaction, is_renewal: false };
        self.follower.send_request(EXECUTOR, request);
    }

    /// Sends one commit in three parts, and one whole.
    fn send_commits(&mut self) {
        let last_part = self.send_first_parts();
        self.send_last_part(7, last_part);
        let transaction = self.follower.sign_commit(self.lease);
        self.send_last_part(8, transaction);
    }

    /// Runs the follower's timers. `count_copies` says how often the message at an index of
    /// `messages` arrives.
    fn exchange_messages(&mut self, duration: Duration, count_copies: impl Fn(usize) -> usize) {
        let Self { follower, leader, leader_index, messages, .. } = self;
        let mut deliver = |sender: &mut Node, from, receiver: &mut Node| {
            for (_, data) in std::mem::take(&mut sender.forwarded) {
                for _ in 0..count_copies(messages.len()) {
                    receiver.deliver_event(Event::Forwarded { from, data: data.clone() });
                }
                messages.push(data);
            }
        };
        let end_time = follower.now + duration;
        while follower.now < end_time {
            deliver(follower, FOLLOWER, leader);
            deliver(leader, *leader_index, follower);
            follower.now += STEP;
            if follower.sequencer.get_deadline().is_some_and(|time| time <= follower.now) {
                follower.sequencer.handle_timeout(follower.now, 0);
                follower.dispatch_outputs();
            }
        }
    }

    fn take_confirmations(&mut self) -> Vec<RequestId> {
        let get_id = |response| match response {
            LedgerResponse::Received { id } => id,
            response => panic!("expected Received, not {response:?}"),
        };
        self.follower.take_responses(EXECUTOR).into_iter().map(get_id).collect()
    }

    fn count_included_commits(&mut self) -> usize {
        self.leader.run_block().transactions.len()
    }
}

#[test]
fn delivers_commits_within_a_block_whichever_three_messages_are_lost() {
    const MESSAGE_COUNT: usize = 18;
    for mask in (0..1u32 << MESSAGE_COUNT).filter(|mask| mask.count_ones() <= 3) {
        let lost_indexes: Vec<_> = (0..MESSAGE_COUNT).filter(|it| mask >> it & 1 == 1).collect();
        let mut route = Route::new();
        route.send_commits();
        route.exchange_messages(BLOCK_TIME, |index| usize::from(!lost_indexes.contains(&index)));
        let result = (route.take_confirmations(), route.count_included_commits());
        assert_eq!(result, (EXPECTED_CONFIRMATIONS.to_vec(), 2), "lost: {lost_indexes:?}");
        assert_eq!(route.follower.sequencer.get_deadline(), None);
    }
}

#[test]
fn confirms_only_what_the_leader_has_and_continues_after_an_outage() {
    let mut route = Route::new();
    route.send_commits();
    route.exchange_messages(3 * BLOCK_TIME, |_| 0);
    assert_eq!(route.take_confirmations(), [0; 0]);
    route.exchange_messages(BLOCK_TIME / 2, |_| 1);
    assert_eq!(route.take_confirmations(), EXPECTED_CONFIRMATIONS);
    assert_eq!(route.count_included_commits(), 2);
}

#[test]
fn ignores_duplicates_of_earlier_parts() {
    let mut route = Route::new();
    let last_part = route.send_first_parts();
    route.exchange_messages(STEP, |_| 2);
    let data = route.messages[0].clone();
    route.leader.deliver_event(Event::Forwarded { from: FOLLOWER, data });
    route.send_last_part(7, last_part);
    route.exchange_messages(STEP, |_| 2);
    assert_eq!((route.take_confirmations(), route.count_included_commits()), (vec![7; 3], 1));
}

#[test]
fn sends_no_part_twice_on_a_slow_link() {
    let mut route = Route::new();
    route.send_commits();
    let originals = std::mem::take(&mut route.follower.forwarded);
    route.exchange_messages(3 * BLOCK_TIME, |_| 0);
    let probes = std::mem::take(&mut route.messages);
    route.follower.forwarded = originals.clone();
    route.follower.forwarded.extend(probes.into_iter().map(|data| (3, data)));
    route.exchange_messages(BLOCK_TIME, |_| 1);
    for (_, original) in originals {
        let has_ending = |data: &&Bytes| data.ends_with(&original[original.len() - 4..]);
        assert_eq!(route.messages.iter().filter(has_ending).count(), 1);
    }
    assert_eq!(route.take_confirmations(), EXPECTED_CONFIRMATIONS);
}

#[test]
fn sends_unconfirmed_commits_to_the_next_leader() {
    let mut route = Route::new();
    route.send_commits();
    route.exchange_messages(STEP, |_| 0);
    route.leader_index = 2;
    route.follower.deliver_event(Event::Following { leader: Some(2) });
    route.exchange_messages(BLOCK_TIME, |_| 1);
    assert_eq!(route.take_confirmations(), EXPECTED_CONFIRMATIONS);
    assert_eq!(route.count_included_commits(), 2);
}

#[test]
fn refuses_a_commit_whose_first_parts_only_the_previous_leader_has() {
    let mut route = Route::new();
    let last_part = route.send_first_parts();
    route.exchange_messages(STEP, |_| 1);
    (route.leader, route.leader_index) = (Route::new().leader, 2);
    route.follower.deliver_event(Event::Following { leader: Some(2) });
    route.send_last_part(7, last_part);
    route.exchange_messages(BLOCK_TIME, |_| 1);
    let kinds = route.follower.take_kinds(EXECUTOR);
    assert_eq!(kinds, ["received", "received", "received", "unavailable"]);
    assert_eq!(route.count_included_commits(), 0);
}

#[test]
fn exempts_a_renewal_in_parts_from_the_limit_of_the_commit_queue() {
    for (is_renewal, expected_refusals) in [(true, &[][..]), (false, &["overloaded"])] {
        let mut route = Route::new();
        for id in 0..u64::from(2 * BLOCK_WRITES) {
            let transaction = route.follower.sign_commit(route.lease);
            let request = LedgerRequest::Commit { id, transaction, is_renewal: false };
            route.leader.send_request(EXECUTOR, request);
        }
        let transaction = route.send_first_parts();
        let request = LedgerRequest::Commit { id: 7, transaction, is_renewal };
        route.follower.send_request(EXECUTOR, request);
        route.exchange_messages(BLOCK_TIME, |index| usize::from(index != 1));
        let expected_kinds = [&["received"; 3], expected_refusals].concat();
        assert_eq!(route.follower.take_kinds(EXECUTOR), expected_kinds);
    }
}
