//! Output commit, promotion, detachment and attachment.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use leasehold_protocol::wire::*;
use leasehold_protocol::*;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::client::*;
use crate::cluster::Cluster;
use crate::fixture::*;

pub const PRIMARY: usize = 0;
pub const STANDBY: usize = 1;

/// Returns a delegation with an attached standby, and its writer on the primary.
pub fn start_match(executor_count: usize) -> (Cluster, Assignment, Writer) {
    let mut cluster = Cluster::new(executor_count);
    let assignment = cluster.delegate("m");
    cluster.run_blocks(2);
    let (writer, opened) = cluster.open_channel(PRIMARY, create_open(assignment)).unwrap();
    assert_eq!(opened.standby.unwrap().lease, cluster.get_group(assignment).standby.unwrap());
    (cluster, assignment, writer)
}

impl Cluster {
    pub fn open_channel(&mut self, executor: usize, open: Open) -> Result<(Writer, Opened), Error> {
        let fixture = &mut self.executors[executor];
        let connection = fixture.engine.open_connection(fixture.now);
        fixture.send_requests(connection, &[ExecutorRequest::Open(Box::new(open))]);
        self.exchange_messages();
        self.executors[executor].await_opened(connection)
    }

    /// Opens the first writer's slot again, on the executor that the ledger now names.
    pub fn reopen_writer(&mut self, assignment: Assignment) -> (usize, Writer, Opened) {
        let assignment = self.executors[0].get_info(assignment).assignment;
        let executor = self.find_executor(assignment.lease);
        let open = Open { writer: Some(create_claim(1, 2)), ..create_open(assignment) };
        let (writer, opened) = self.open_channel(executor, open).unwrap();
        (executor, writer, opened)
    }

    pub fn find_executor(&self, lease: LeaseId) -> usize {
        self.executors.iter().position(|it| it.get_lease() == Some(lease)).unwrap()
    }

    pub fn send_put(&mut self, executor: usize, writer: &mut Writer, value: &[u8]) {
        writer.count += 1;
        let (number, operations) = (writer.count, &encode_put(0, value));
        let request = ExecutorRequest::Apply { channel: 0, number, operations };
        self.executors[executor].send_requests(writer.connection, &[request]);
    }

    pub fn apply_put(&mut self, executor: usize, writer: &mut Writer, value: &[u8]) {
        self.send_put(executor, writer, value);
        self.exchange_messages();
        let responses = self.executors[executor].receive_responses(writer.connection);
        assert!(responses.iter().any(is_applied), "{responses:?}");
    }

    fn receive_responses(&mut self, writer: &Writer) -> Vec<Response> {
        self.executors[PRIMARY].receive_responses(writer.connection)
    }

    pub fn read_value(&self) -> Option<Vec<u8>> {
        self.executors[0].read_value("m/0")
    }
}

fn is_applied(response: &Response) -> bool {
    matches!(response, Response::Applied { .. })
}

#[test]
fn holds_acknowledgements_updates_and_checkpoints_until_the_standby_has_the_entry() {
    let (mut cluster, assignment, mut writer) = start_match(2);
    let open =
        Open { writer: None, subscription: Some(Default::default()), ..create_open(assignment) };
    let subscriber = cluster.open_channel(PRIMARY, open).unwrap().0;
    cluster.holds_answers = true;
    cluster.send_put(PRIMARY, &mut writer, b"a");
    cluster.executors[PRIMARY].send_credit();
    cluster.advance_time(Duration::from_millis(200));
    cluster.seal_block(None);
    assert_eq!(cluster.receive_responses(&writer), []);
    assert_eq!(cluster.receive_responses(&subscriber), []);
    assert_eq!(cluster.read_value(), None);

    cluster.holds_answers = false;
    cluster.exchange_messages();
    assert!(matches!(cluster.receive_responses(&writer)[..], [Response::Applied { .. }]));
    assert!(matches!(cluster.receive_responses(&subscriber)[..], [Response::Update { .. }]));
    cluster.seal_block(None);
    assert_eq!(cluster.read_value().unwrap(), b"a");
    assert_eq!(cluster.get_group(assignment).epoch, GroupEpoch(1));
}

#[test]
fn answers_a_read_and_a_rejection_only_after_a_later_round_trip() {
    let (mut cluster, _, writer) = start_match(2);
    let rejected = ExecutorRequest::Apply { channel: 0, number: 9, operations: &[] };
    for request in [ExecutorRequest::Read { channel: 0 }, rejected] {
        // The standby's answers to everything before the request are on their way.
        cluster.holds_answers = true;
        cluster.advance_time(Duration::from_millis(50));
        (cluster.holds_streams, cluster.holds_answers) = (true, false);
        cluster.executors[PRIMARY].send_requests(writer.connection, &[request]);
        cluster.exchange_messages();
        assert_eq!(cluster.receive_responses(&writer), []);
        cluster.holds_streams = false;
        cluster.exchange_messages();
        assert_eq!(cluster.receive_responses(&writer).len(), 1);
    }
}

#[test]
fn continues_on_the_standby_after_a_kill_and_is_protected_again() {
    let (mut cluster, assignment, mut writer) = start_match(3);
    cluster.apply_put(PRIMARY, &mut writer, b"committed");
    cluster.run_blocks(1);
    cluster.apply_put(PRIMARY, &mut writer, b"applied");
    let group = cluster.get_group(assignment);
    let standby = cluster.find_executor(group.standby.unwrap());
    let fixture = &mut cluster.executors[standby];
    let waiter = fixture.engine.open_connection(fixture.now);
    fixture.send_requests(waiter, &[ExecutorRequest::AwaitPromotion { group: group.id }]);
    // The standby serves before it has read the committed state.
    fixture.holds_grants = true;
    cluster.kill_executor(PRIMARY);
    cluster.exchange_messages();
    assert_eq!(cluster.executors[standby].receive_responses(waiter), []);
    cluster.seal_block(None);
    let promoted =
        Response::Promoted { group: group.id, term: GroupEpoch(2), lease: group.standby.unwrap() };
    assert_eq!(cluster.executors[standby].receive_responses(waiter), [promoted]);

    let (executor, mut writer, opened) = cluster.reopen_writer(assignment);
    assert_eq!((executor, writer.count, opened.writer.unwrap().epoch), (standby, 2, 0));
    assert_eq!((opened.watermark.sequence, opened.watermark.count), (Sequence(1), 1));
    assert_eq!(opened.snapshot.records.get_value(0).unwrap(), b"applied");
    cluster.apply_put(standby, &mut writer, b"continued");
    cluster.run_blocks(4);
    assert_eq!(cluster.read_value().unwrap(), b"committed");
    cluster.executors[standby].holds_grants = false;
    cluster.run_blocks(2);
    assert_eq!(cluster.read_value().unwrap(), b"continued");

    cluster.apply_put(standby, &mut writer, b"again");
    cluster.kill_executor(standby);
    cluster.run_blocks(3);
    assert_eq!(cluster.read_value().unwrap(), b"again");
    let info = cluster.executors[0].get_info(assignment);
    assert_eq!(
        (info.end, info.slots[0].count, &info.slots[0].epoch_starts[..]),
        (None, 4, &[0][..])
    );
}

#[test]
fn releases_nothing_from_a_paused_primary_that_was_replaced() {
    let (mut cluster, assignment, mut writer) = start_match(2);
    cluster.executors[PRIMARY].is_paused = true;
    cluster.run_blocks(1);
    let (executor, mut successor, _) = cluster.reopen_writer(assignment);
    cluster.apply_put(executor, &mut successor, b"new");

    cluster.executors[PRIMARY].is_paused = false;
    cluster.send_put(PRIMARY, &mut writer, b"stale");
    cluster.executors[PRIMARY]
        .send_requests(writer.connection, &[ExecutorRequest::Read { channel: 0 }]);
    cluster.run_blocks(2);
    let responses = cluster.receive_responses(&writer);
    let reason = CloseReason::Error(Error::StaleDelegation(assignment.number));
    assert_eq!(responses.iter().map(find_close_reason).collect::<Vec<_>>(), [Some(reason)]);
    assert_eq!(cluster.read_value().unwrap(), b"new");
}

#[test]
fn holds_its_outputs_until_the_ledger_has_detached_a_silent_standby() {
    let (mut cluster, assignment, mut writer) = start_match(2);
    cluster.executors[STANDBY].is_paused = true;
    cluster.send_put(PRIMARY, &mut writer, b"a");
    cluster.advance_time(Duration::from_millis(200));
    cluster.executors[PRIMARY].send_requests(writer.connection, &[ExecutorRequest::Ping]);
    cluster.advance_time(Duration::from_millis(150));
    assert_eq!(cluster.receive_responses(&writer), []);
    cluster.seal_block(None);
    let responses = cluster.receive_responses(&writer);
    assert!(matches!(
        responses[..],
        [Response::Applied { .. }, Response::Standby { standby: None, .. }]
    ));

    cluster.executors[STANDBY].is_paused = false;
    cluster.run_blocks(6);
    let group = cluster.get_group(assignment);
    assert_eq!(
        (group.primary, group.standby),
        (assignment.lease, cluster.executors[STANDBY].get_lease())
    );
}

#[test]
fn keeps_every_acknowledged_transaction_whichever_side_wins_after_a_reset() {
    for slow_executor in [PRIMARY, STANDBY] {
        let (mut cluster, assignment, mut writer) = start_match(2);
        cluster.apply_put(PRIMARY, &mut writer, b"acknowledged");
        cluster.executors[slow_executor].holds_commits = true;
        cluster.reset_streams();
        cluster.send_put(PRIMARY, &mut writer, b"held");
        cluster.run_blocks(1);
        cluster.executors[slow_executor].holds_commits = false;
        let is_applied = cluster.receive_responses(&writer).iter().any(is_applied);
        assert_eq!(is_applied, slow_executor == STANDBY);
        cluster.run_blocks(6);
        assert_eq!(
            cluster.read_value().unwrap(),
            if is_applied { &b"held"[..] } else { b"acknowledged" }
        );
        assert!(cluster.get_group(assignment).standby.is_some());
    }
}

#[test]
fn counts_no_pause_of_its_own_as_silence() {
    let (mut cluster, assignment, mut writer) = start_match(2);
    cluster.executors.iter_mut().for_each(|executor| executor.is_paused = true);
    cluster.advance_time(Duration::from_secs(2));
    cluster.executors.iter_mut().for_each(|executor| executor.is_paused = false);
    // Both run their timers before they read their sockets.
    cluster.executors.iter_mut().for_each(|executor| executor.advance_time(Duration::ZERO));
    cluster.run_blocks(2);
    cluster.apply_put(PRIMARY, &mut writer, b"a");
    assert_eq!(cluster.get_group(assignment).epoch, GroupEpoch(1));
}

#[test]
fn takes_over_from_a_primary_without_a_ledger_before_its_fence() {
    let (mut cluster, assignment, mut writer) = start_match(2);
    cluster.executors[PRIMARY].is_partitioned = true;
    while cluster.get_group(assignment).primary == assignment.lease {
        let primary = &cluster.executors[PRIMARY];
        assert!(primary.engine.get_status(primary.now).lease_margin > Duration::from_millis(400));
        cluster.run_blocks(1);
    }
    // The old primary learns of it from the standby.
    let reason = cluster.executors[PRIMARY].expect_close(&writer);
    assert_eq!(reason, CloseReason::Error(Error::StaleDelegation(assignment.number)));
    (_, writer, _) = cluster.reopen_writer(assignment);
    cluster.apply_put(STANDBY, &mut writer, b"a");
}

#[test]
fn keeps_a_finish_and_a_revocation_across_a_promotion() {
    let (mut cluster, finished, writer) = start_match(2);
    let revoked = cluster.delegate("revoked");
    let mut other = cluster.open_channel(PRIMARY, create_open(revoked)).unwrap().0;
    cluster.apply_put(PRIMARY, &mut other, b"last");
    let finish = ExecutorRequest::Finish { channel: 0, number: 1, operations: &[], result: b"won" };
    cluster.executors[PRIMARY].send_requests(writer.connection, &[finish]);
    cluster.exchange_messages();
    cluster.kill_executor(PRIMARY);
    cluster.submit(Body::Revoke(vec![revoked.number]));
    cluster.run_blocks(2);
    let ends = [finished, revoked].map(|it| cluster.executors[0].get_info(it).end.unwrap());
    let expected = [(false, EndReason::Finished), (false, EndReason::Revoked)];
    assert_eq!(ends.map(|end| (end.is_reverted, end.reason)), expected);
    assert_eq!(cluster.executors[0].read_value("revoked/0").unwrap(), b"last");
}

#[test]
fn detaches_a_draining_standby_without_holding_an_output() {
    let (mut cluster, assignment, mut writer) = start_match(2);
    cluster.executors[STANDBY].engine.start_drain();
    while cluster.get_group(assignment).standby.is_some() {
        assert!(!cluster.executors[STANDBY].engine.is_drained());
        cluster.apply_put(PRIMARY, &mut writer, b"a");
        cluster.apply_put(PRIMARY, &mut writer, b"b");
        cluster.run_blocks(1);
    }
    cluster.run_blocks(1);
    assert!(cluster.executors[STANDBY].engine.is_drained());
}

#[test]
fn copies_large_members_while_they_are_written() {
    let mut cluster = Cluster::new(2);
    cluster.holds_streams = true;
    let assignment = cluster.delegate("m");
    let mut writer = cluster.executors[PRIMARY].open_writer(assignment);
    cluster.holds_streams = false;
    let mut value = Vec::new();
    for step in 0..200 {
        value = vec![step; 60_000 + usize::from(step)];
        (0..5).for_each(|_| cluster.send_put(PRIMARY, &mut writer, &value));
        cluster.advance_time(Duration::from_millis(5));
        (step % 80 == 79).then(|| cluster.seal_block(None));
    }
    cluster.kill_executor(PRIMARY);
    cluster.run_blocks(3);
    assert_eq!(cluster.read_value(), Some(value));
}

#[test]
fn refuses_a_stream_without_the_primarys_proof_or_for_another_epoch() {
    let mut cluster = Cluster::new(2);
    cluster.holds_streams = true;
    let assignment = cluster.delegate("m");
    let group = cluster.get_group(assignment).id;
    let fixture = &mut cluster.executors[STANDBY];
    for (key_seed, number, code) in [(1, 1, "unauthorized"), (2, 2, "invalid")] {
        let mut open = OpenStream { group, number: GroupEpoch(number), proof: Default::default() };
        let digest = open.compute_digest(CHAIN_ID, fixture.get_lease().unwrap());
        open.proof = create_key(key_seed).sign_digest(&digest).to_vec().into();
        let connection = fixture.engine.open_connection(fixture.now);
        fixture.send_requests(connection, &[ExecutorRequest::OpenStream(Box::new(open))]);
        fixture.advance_time(Duration::ZERO);
        let responses = fixture.receive_responses(connection);
        assert!(
            matches!(&responses[..], [Response::Disconnect(error)] if error.get_code() == code),
            "{responses:?}"
        );
    }
}

#[test]
fn accepts_a_stream_behind_more_anonymous_ones_than_it_queries_at_once() {
    let mut cluster = Cluster::new(2);
    cluster.blocked_links.insert((PRIMARY, STANDBY));
    let assignment = cluster.delegate("m");
    let group = cluster.get_group(assignment).id;
    let fixture = &mut cluster.executors[STANDBY];
    let mut open = OpenStream { group, number: GroupEpoch(1), proof: vec![0; 64].into() };
    for _ in 0..1000 {
        fixture.send_on_new_connection(ExecutorRequest::OpenStream(open.clone().into()));
    }
    let digest = open.compute_digest(CHAIN_ID, fixture.get_lease().unwrap());
    open.proof = create_key(2).sign_digest(&digest).to_vec().into();
    let connection = fixture.engine.open_connection(fixture.now);
    fixture.send_requests(connection, &[ExecutorRequest::OpenStream(open.into())]);
    fixture.advance_time(Duration::from_millis(5));
    let responses = fixture.receive_responses(connection);
    assert!(matches!(responses[..], [Response::Replicated(_)]), "{responses:?}");
}

#[test]
fn discards_the_replica_of_a_candidate_that_was_never_attached() {
    let mut cluster = Cluster::new(2);
    cluster.executors[PRIMARY].holds_commits = true;
    cluster.delegate("m");
    cluster.run_blocks(1);
    let count_replicas =
        |cluster: &Cluster| cluster.executors[STANDBY].engine.get_status(Time::ZERO).replica_count;
    cluster.kill_executor(PRIMARY);
    // The primary's `Attach` may still be included.
    cluster.run_blocks(6);
    assert_eq!(count_replicas(&cluster), 1);
    cluster.run_blocks(14);
    assert_eq!(count_replicas(&cluster), 0);
}

/// A match with an owned prefix, and the keys and values that were acknowledged to its writer.
struct KeyedMatch {
    cluster: Cluster,
    assignment: Assignment,
    primary: usize,
    writer: Writer,
    values: BTreeMap<String, Option<Vec<u8>>>,
    added_keys: BTreeSet<String>,
}

impl KeyedMatch {
    fn start() -> Self {
        let mut cluster = Cluster::new(4);
        let prefixes = KeyList::new(["unit/"]).unwrap();
        let delegate = Delegate { has_standby: true, prefixes, ..create_delegate("m", 1) };
        let Effect::Delegated { assignment, .. } = cluster.submit(Body::Delegate(delegate)) else {
            panic!("expected Delegated");
        };
        cluster.run_blocks(2);
        let primary = cluster.find_executor(assignment.lease);
        let writer = cluster.open_channel(primary, create_open(assignment)).unwrap().0;
        let (values, added_keys) = Default::default();
        Self { cluster, assignment, primary, writer, values, added_keys }
    }

    fn is_locked(&self, key: &str) -> bool {
        let query = Query::Records(KeyList::new([key]).unwrap());
        match self.cluster.executors[0].state.answer_query(&query).unwrap() {
            Answer::Records(records) => records.metadata[0].delegation.is_some(),
            answer => panic!("expected Records, not {answer:?}"),
        }
    }

    fn add_key(&mut self, key: String) {
        if !self.is_locked(&key) {
            let (keys, delegation) = (KeyList::new([&key]).unwrap(), self.assignment.number);
            let (unlocked_keys, operations, refunds) = Default::default();
            let request = AddKeys {
                delegation,
                keys,
                unlocked_keys,
                operations,
                refunds,
                request_id: String::new(),
            };
            // No time passes, so that a primary whose stream is held does not detach its standby.
            let transaction = self.cluster.executors[0].sign_as_owner(Body::AddKeys(request));
            self.cluster.seal_block(Some(&transaction)).unwrap().unwrap().result.unwrap();
            self.added_keys.insert(key);
        }
    }

    fn write_key(&mut self, key: String, value: Option<Vec<u8>>, is_released: bool) {
        let (mut preamble, mut operations) = (KeyPreamble::default(), Vec::new());
        let record = preamble.push_name(&key).unwrap();
        preamble.releases.extend(is_released.then_some(record));
        preamble.encode(&mut operations);
        let put = value.as_deref().map(|value| Operation::Put { record, value });
        put.unwrap_or(Operation::Delete { record }).encode(&mut operations);
        drop(preamble);
        let (number, operations) = (self.writer.count + 1, &operations);
        let request = ExecutorRequest::Apply { channel: 0, number, operations };
        self.cluster.executors[self.primary].send_requests(self.writer.connection, &[request]);
        self.cluster.exchange_messages();
        let responses =
            self.cluster.executors[self.primary].receive_responses(self.writer.connection);
        let is_held = key.starts_with("unit/") || self.added_keys.contains(&key);
        assert_eq!(responses.iter().any(is_applied), is_held, "{key}: {responses:?}");
        if is_held {
            self.writer.count = number;
            self.added_keys.retain(|added| !is_released || *added != key);
            self.values.insert(key, value);
        }
    }

    /// `missed_key` is added when the standby no longer receives the primary's entries.
    fn replace_primary(&mut self, missed_key: Option<String>, is_killed_first: bool) {
        self.cluster.holds_streams = true;
        if is_killed_first {
            self.cluster.kill_executor(self.primary);
        }
        missed_key.into_iter().for_each(|key| self.add_key(key));
        self.cluster.kill_executor(self.primary);
        self.cluster.holds_streams = false;
        self.cluster.run_blocks(6);
        assert!(self.cluster.get_group(self.assignment).standby.is_some());
        let assignment = self.cluster.executors[0].get_info(self.assignment).assignment;
        let claim = create_claim(1, self.cluster.executors[0].state.get_height().0 as u32);
        let open = Open { writer: Some(claim), ..create_open(assignment) };
        self.primary = self.cluster.find_executor(assignment.lease);
        let writer = self.cluster.open_channel(self.primary, open).unwrap().0;
        assert_eq!(writer.count, self.writer.count);
        self.writer = writer;
    }
}

#[test]
fn keeps_additions_releases_and_created_keys_through_failovers() {
    for seed in 0..200 {
        println!("seed {seed}");
        let (mut random, mut game) = (SmallRng::seed_from_u64(seed), KeyedMatch::start());
        for step in 1..=45_u8 {
            let index = random.random_range(0..3);
            let (player, unit) = (format!("player/{index}"), format!("unit/{index}"));
            let value = random.random_bool(0.7).then(|| vec![step]);
            match random.random_range(0..7) {
                _ if step % 20 == 0 => {
                    game.replace_primary(random.random_bool(0.7).then_some(player), random.random())
                }
                0 | 1 => game.add_key(player),
                2 | 3 => game.write_key(player, value, random.random()),
                4 | 5 => game.write_key(unit, value, false),
                _ => game.cluster.run_blocks(1),
            }
        }
        game.cluster.run_blocks(3);
        for (key, value) in &game.values {
            assert_eq!(game.cluster.executors[0].read_value(key), *value, "{key}");
        }
        for key in (0..3).map(|index| format!("player/{index}")) {
            assert_eq!(game.is_locked(&key), game.added_keys.contains(&key), "{key}");
        }
        assert_eq!(game.cluster.executors[0].get_info(game.assignment).end, None);
    }
}

#[test]
fn acknowledges_nothing_after_it_has_requested_its_promotion() {
    let (mut cluster, assignment, mut writer) = start_match(2);
    let group = cluster.get_group(assignment).id;
    cluster.executors[STANDBY].send_on_new_connection(ExecutorRequest::AwaitPromotion { group });
    cluster.holds_streams = true;
    cluster.advance_time(Duration::from_millis(350));
    // No block has decided between the standby's `Promote` and the primary's `Detach`.
    cluster.holds_streams = false;
    cluster.send_put(PRIMARY, &mut writer, b"a");
    cluster.advance_time(Duration::from_millis(100));
    assert_eq!(cluster.receive_responses(&writer), []);
}

#[test]
fn hands_back_a_member_that_was_revoked_before_the_promotion() {
    let (mut cluster, assignment, mut writer) = start_match(2);
    cluster.apply_put(PRIMARY, &mut writer, b"last");
    cluster.executors[PRIMARY].holds_commits = true;
    cluster.submit(Body::Revoke(vec![assignment.number]));
    cluster.run_blocks(1);
    cluster.kill_executor(PRIMARY);
    cluster.run_blocks(4);
    let end = cluster.executors[0].get_info(assignment).end.unwrap();
    assert_eq!((end.is_reverted, end.reason), (false, EndReason::Revoked));
    assert_eq!(cluster.read_value().unwrap(), b"last");
}
