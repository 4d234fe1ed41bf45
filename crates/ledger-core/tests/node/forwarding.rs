//! An executor commits through a follower, whose messages to and from the leader are lost.

use std::time::Duration;

use bytes::Bytes;
use leasehold_consensus::{Event, ForwardMode};
use leasehold_ledger_core::Output;
use leasehold_protocol::limits::BLOCK_TIME;
use leasehold_protocol::wire::{
    LedgerRequest, LedgerResponse, RequestId, UploadHeader, UploadPart,
};
use leasehold_protocol::{LeaseId, NodeIndex, SignedTransaction};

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

fn create_upload(part: UploadPart, needs_copies: bool) -> LedgerRequest {
    LedgerRequest::Upload { id: 7, part, is_renewal: false, needs_copies }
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

    /// Returns a commit in three parts.
    fn create_parts(&mut self) -> [UploadPart; 3] {
        let signed = SignedTransaction::decode(self.follower.sign_commit(self.lease)).unwrap();
        [0..40, 40..80, 80..signed.encoding.len()].map(|range| UploadPart {
            header: UploadHeader::from(&signed),
            offset: range.start as u32,
            bytes: signed.encoding.slice(range),
        })
    }

    /// Sends the first two parts of commit 7, and returns its last part.
    fn send_first_parts(&mut self) -> UploadPart {
        let [first, second, last] = self.create_parts();
        [first, second].into_iter().for_each(|part| self.send_part(part));
        last
    }

    fn send_part(&mut self, part: UploadPart) {
        self.follower.send_request(EXECUTOR, create_upload(part, false));
    }

    /// Sends one commit in three parts, and one whole.
    fn send_commits(&mut self) {
        let last_part = self.send_first_parts();
        self.send_part(last_part);
        let transaction = self.follower.sign_commit(self.lease);
        let request = LedgerRequest::Commit { id: 8, transaction, is_renewal: false };
        self.follower.send_request(EXECUTOR, request);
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
            LedgerResponse::Received { id }
            | LedgerResponse::Uploaded { id, has_gap: false, .. } => id,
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
fn confirms_no_commit_that_expires_before_it_reaches_the_leader() {
    let mut route = Route::new();
    let transaction = route.follower.sign_commit(route.lease);
    let header = UploadHeader::from(&SignedTransaction::decode(transaction.clone()).unwrap());
    let request = LedgerRequest::Commit { id: 8, transaction, is_renewal: false };
    route.follower.send_request(EXECUTOR, request);
    while route.follower.get_view().get_height() <= header.valid_until_height {
        route.leader.send_renewal(route.lease);
        route.leader.open_block();
        route.follower.append_entry(route.leader.seal_block());
        route.leader.commit_log();
        route.follower.commit_log();
    }
    assert!(!route.follower.take_kinds(EXECUTOR).contains(&"received"));
}

#[test]
fn forwards_in_small_packets_after_an_executors_request_or_2_s_without_an_answer() {
    for (is_requested, delay_ms, expected_mode) in [
        (false, 1700, ForwardMode::Ordered),
        (false, 2200, ForwardMode::SmallPackets),
        (true, 0, ForwardMode::SmallPackets),
    ] {
        let mut route = Route::new();
        route
            .follower
            .send_request(EXECUTOR, LedgerRequest::SetSegmentLimit { is_enabled: is_requested });
        route.send_commits();
        route.exchange_messages(Duration::from_millis(delay_ms), |_| 0);
        route.follower.sequencer.handle_timeout(route.follower.now + BLOCK_TIME / 4, 0);
        let Some(Output::Forward { mode, .. }) = route.follower.sequencer.poll_output() else {
            panic!("expected a probe after {delay_ms} ms");
        };
        assert_eq!(mode, expected_mode, "{delay_ms} ms");
    }
}

#[test]
fn ignores_duplicates_of_earlier_parts() {
    let mut route = Route::new();
    let last_part = route.send_first_parts();
    route.exchange_messages(STEP, |_| 2);
    let data = route.messages[1].clone();
    route.leader.deliver_event(Event::Forwarded { from: FOLLOWER, data });
    route.send_part(last_part);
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
fn sends_the_first_parts_again_that_only_the_previous_leader_has() {
    let mut route = Route::new();
    let last_part = route.send_first_parts();
    route.exchange_messages(STEP, |_| 1);
    (route.leader, route.leader_index) = (Route::new().leader, 2);
    route.follower.deliver_event(Event::Following { leader: Some(2) });
    route.send_part(last_part);
    route.exchange_messages(BLOCK_TIME, |_| 1);
    assert_eq!((route.take_confirmations(), route.count_included_commits()), (vec![7; 3], 1));
}

#[test]
fn continues_after_a_restart_of_the_leader() {
    let mut route = Route::new();
    let last_part = route.send_first_parts();
    route.exchange_messages(STEP, |_| 1);
    route.leader = Route::new().leader;
    route.send_part(last_part);
    route.exchange_messages(BLOCK_TIME, |_| 1);
    assert_eq!((route.take_confirmations(), route.count_included_commits()), (vec![7; 3], 1));
}

/// Restarts the follower after the leader has received two commits. Returns the leader's answers.
fn restart_follower(route: &mut Route) -> Vec<Event> {
    route.send_commits();
    for (_, data) in std::mem::take(&mut route.follower.forwarded) {
        route.leader.deliver_event(Event::Forwarded { from: FOLLOWER, data });
    }
    route.follower = Route::new().follower;
    // Skips the nonces of the two commits.
    (0..2).for_each(|_| drop(route.follower.sign_commit(route.lease)));
    let (from, answers) = (route.leader_index, route.leader.forwarded.drain(..));
    answers.map(|(_, data)| Event::Forwarded { from, data }).collect()
}

#[test]
fn continues_after_a_restart_of_the_follower_and_ignores_answers_beyond_its_sequence() {
    let mut route = Route::new();
    let stale_answer = restart_follower(&mut route).pop().unwrap();
    let last_part = route.send_first_parts();
    route.exchange_messages(STEP, |_| 0);
    route.follower.deliver_event(stale_answer);
    assert_eq!(route.follower.forwarded, []);
    assert_eq!(route.take_confirmations(), [0; 0]);
    route.send_part(last_part);
    route.exchange_messages(BLOCK_TIME, |_| 1);
    assert_eq!((route.take_confirmations(), route.count_included_commits()), (vec![7; 3], 3));
}

#[test]
fn confirms_no_lost_commit_on_the_answers_to_its_previous_process() {
    let mut route = Route::new();
    let stale_answers = restart_follower(&mut route);
    route.send_commits();
    route.follower.forwarded.clear();
    stale_answers.into_iter().for_each(|answer| route.follower.deliver_event(answer));
    assert_eq!(route.take_confirmations(), [0; 0]);
    route.exchange_messages(BLOCK_TIME, |_| 1);
    let result = (route.take_confirmations(), route.count_included_commits());
    assert_eq!(result, (EXPECTED_CONFIRMATIONS.to_vec(), 4));
}

#[test]
fn discards_the_uploads_for_a_leader_that_is_unreachable_for_15_s() {
    for (outage_s, expected_count) in [(14, 2), (16, 0)] {
        for knows_leader in [true, false] {
            let mut route = Route::new();
            route.send_commits();
            route.exchange_messages(Duration::from_secs(3), |_| 0);
            route.follower.deliver_event(Event::Following { leader: knows_leader.then_some(3) });
            route.exchange_messages(Duration::from_secs(outage_s - 3), |_| 0);
            route.follower.take_responses(EXECUTOR);
            route.follower.deliver_event(Event::Following { leader: Some(3) });
            route.exchange_messages(BLOCK_TIME, |_| 1);
            let context = format!("{outage_s} s, knows_leader: {knows_leader}");
            assert_eq!(route.count_included_commits(), expected_count, "{context}");
            let expected_confirmations = if knows_leader { 2 * expected_count } else { 0 };
            assert_eq!(route.take_confirmations().len(), expected_confirmations, "{context}");

            route.send_commits();
            route.exchange_messages(BLOCK_TIME, |_| 1);
            let result = (route.take_confirmations(), route.count_included_commits());
            assert_eq!(result, (EXPECTED_CONFIRMATIONS.to_vec(), 2), "{context}");
        }
    }
}

#[test]
fn continues_an_upload_on_another_voter_only_from_a_copy() {
    for (needs_copies, expected_count) in [(true, 1), (false, 0)] {
        let mut route = Route::new();
        let [first, second, last] = route.create_parts();
        route.follower.send_request(EXECUTOR, create_upload(first, false));
        route.follower.send_request(EXECUTOR, create_upload(second, needs_copies));
        // Voter 2 gets its own messages, and then wins an election.
        for _ in 0..3 {
            for (_, data) in route.follower.forwarded.extract_if(.., |(to, _)| *to == 2) {
                route.leader.deliver_event(Event::Forwarded { from: FOLLOWER, data });
            }
            for (_, data) in std::mem::take(&mut route.leader.forwarded) {
                route.follower.deliver_event(Event::Forwarded { from: 2, data });
            }
        }
        route.leader.take_responses(EXECUTOR);
        let offset = if needs_copies { last.get_end_offset() } else { 0 };
        route.leader.send_request(EXECUTOR, create_upload(last, false));
        let expected = LedgerResponse::Uploaded { id: 7, offset, has_gap: !needs_copies };
        assert_eq!(route.leader.take_responses(EXECUTOR), [expected]);
        assert_eq!(route.count_included_commits(), expected_count);
    }
}

#[test]
fn sends_only_one_window_of_an_upload_whose_executor_leaves() {
    let mut route = Route::new();
    let header = UploadHeader { byte_count: 900_000, ..route.create_parts()[0].header };
    route.send_part(UploadPart { header, offset: 0, bytes: vec![0; 800_000].into() });
    let (lease, height) = (route.lease, route.follower.get_view().get_height());
    route.follower.follow_lease(EXECUTOR, lease, height);
    route.exchange_messages(BLOCK_TIME, |_| 1);
    let byte_count: usize = route.messages.iter().map(Bytes::len).sum();
    assert!((60_000..70_000).contains(&byte_count), "{byte_count} bytes");
    assert_eq!(route.follower.sequencer.get_deadline(), None);
}

#[test]
fn refuses_an_upload_without_a_lease_or_of_other_bytes() {
    let mut route = Route::new();
    let [first, mut second, last] = route.create_parts();
    route.leader.send_request(0, create_upload(first.clone(), true));
    assert_eq!(route.leader.take_kinds(0), ["received", "unauthorized"]);
    route.leader.take_responses(EXECUTOR);
    second.bytes = vec![0xff; 40].into();
    for part in [first, second, last] {
        route.leader.send_request(EXECUTOR, create_upload(part, false));
    }
    assert_eq!(
        route.leader.take_kinds(EXECUTOR),
        ["received", "received", "received", "unavailable"]
    );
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
        let part = route.send_first_parts();
        let request = LedgerRequest::Upload { id: 7, part, is_renewal, needs_copies: false };
        route.follower.send_request(EXECUTOR, request);
        route.exchange_messages(BLOCK_TIME, |index| usize::from(index != 1));
        let expected_kinds = [&["received"; 3], expected_refusals].concat();
        assert_eq!(route.follower.take_kinds(EXECUTOR), expected_kinds);
    }
}
