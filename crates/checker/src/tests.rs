//! Each test makes one error in an otherwise correct history, and expects that violation alone.

mod audience;

use std::ops::Range;

use leasehold_skirmish::rules;

use crate::ViolationKind::*;
use crate::*;

const LINEAGE: LineageId = 1;
const RECORD_COUNT: u32 = 10;
const STEP: Nanos = 1_000_000_000;

/// Plays a correct server: it applies ticks to its own copy of the records.
struct Fixture {
    checker: Checker,
    contents: Contents,
    source: TickSource,
    records: Vec<RecordId>,
    now: Nanos,
    height: u64,
    delegation: u64,
    /// By sequence.
    states: Vec<Vec<Vec<u8>>>,
    /// By writer.
    submitted_counts: [u64; PLAYER_COUNT],
    next_tick: u32,
}

impl Fixture {
    fn new(client: ClientShape) -> Self {
        let update_offset = UpdateOffset::Random;
        let pattern = TickPattern {
            update_fraction: 1.0,
            skew: 0.0,
            update_bytes: 4,
            update_offset,
            client,
            ..TickPattern::default()
        };
        let contents = Contents { seed: 3, record_bytes: vec![[16, 32]], patterns: vec![pattern] };
        let records: Vec<_> = (0..RECORD_COUNT).map(|index| RecordId { pool: 0, index }).collect();
        let mut state = vec![Vec::new(); records.len()];
        records
            .iter()
            .zip(&mut state)
            .for_each(|(&id, value)| contents.fill_initial_value(id, value));
        let mut fixture = Self {
            checker: Checker::new(contents.clone()),
            source: contents.create_tick_source(0, 1, &records),
            contents,
            records,
            now: 0,
            height: 1,
            delegation: 1,
            states: vec![state],
            submitted_counts: [0; PLAYER_COUNT],
            next_tick: 0,
        };
        fixture.send_event(fixture.create_grant(LINEAGE, 1, 0));
        fixture
    }

    fn send_event(&mut self, event: Event) {
        self.now += STEP;
        self.checker.handle_event(self.now, event);
    }

    fn get_values(&self, sequence: u64) -> Values {
        Values::new(self.states[sequence as usize].iter().map(|value| Some(&value[..])))
    }

    fn create_grant(&self, lineage: LineageId, delegation: u64, sequence: u64) -> Event {
        let (records, height, values) =
            (self.records.clone(), self.height, self.get_values(sequence));
        Event::Delegated(Box::new(Grant {
            sequence: 0,
            lineage,
            group: 0,
            match_id: 1,
            records,
            delegation,
            height,
            values,
        }))
    }

    /// Submits and applies a tick. Returns the acks, which the caller delivers or loses.
    fn apply_tick(&mut self) -> Vec<Event> {
        let mut tick = Tick::default();
        self.source.generate_tick(self.next_tick, &mut tick);
        let updates: Vec<_> = self.source.iterate_updates(&tick).collect();
        let select =
            |player| updates.iter().copied().filter(|u| u.get_player() == player).collect();
        let transactions: Vec<(usize, Vec<Update>)> = match self.source.client {
            ClientShape::MatchServer => vec![(0, updates.clone())],
            ClientShape::SingleUpdate => updates.iter().map(|&update| (0, vec![update])).collect(),
            ClientShape::PerPlayer => (0..PLAYER_COUNT).rev().map(|p| (p, select(p))).collect(),
            ClientShape::Program => vec![(0, updates.clone())],
            client => panic!("this fixture does not run {client:?}"),
        };
        let (mut acks, mut transaction_counts) = (Vec::new(), [0; PLAYER_COUNT]);
        for (writer, updates) in transactions {
            let mut state = self.states[self.states.len() - 1].clone();
            for Update { record_index, change, bytes } in updates {
                if matches!(change, Change::Call) {
                    let values = state.iter_mut().map(|value| &mut value[..]);
                    rules::apply_input(values, 0, bytes).unwrap();
                    continue;
                }
                let Change::Patch { offset } = change else { panic!("{change:?}") };
                state[usize::from(record_index)][offset as usize..][..bytes.len()]
                    .copy_from_slice(bytes);
            }
            let (number, first_sequence) =
                (self.submitted_counts[writer], Some(self.states.len() as u64));
            let transactions = create_range(writer, number..number + 1);
            acks.push(Event::Applied { transactions, delegation: self.delegation, first_sequence });
            self.states.push(state);
            self.submitted_counts[writer] += 1;
            transaction_counts[writer] += 1;
        }
        let (tick, scheduled_at, is_complete) = (Some(self.next_tick), self.now + STEP, true);
        self.send_event(Event::Submitted {
            lineage: LINEAGE,
            tick,
            scheduled_at,
            transaction_counts,
            is_complete,
        });
        self.next_tick += 1;
        acks
    }

    /// Applies ticks of a program's timer, which the client does not see.
    fn apply_timer_ticks(&mut self, count: usize) {
        for _ in 0..count {
            let mut state = self.states[self.states.len() - 1].clone();
            rules::apply_tick(state.iter_mut().map(|value| &mut value[..]));
            self.states.push(state);
        }
    }

    fn play_ticks(&mut self, count: usize) {
        for _ in 0..count {
            self.apply_tick().into_iter().for_each(|ack| self.send_event(ack));
        }
    }

    fn commit(&mut self, writer: usize, count: u64, sequence: u64) {
        self.height += 1;
        let (transactions, height) = (create_range(writer, 0..count), self.height);
        self.send_event(Event::Committed { transactions, sequence, height });
    }

    fn end_delegation(&mut self, sequence: u64) {
        self.end_with_reservation(sequence, 0);
    }

    fn end_with_reservation(&mut self, sequence: u64, reserved_block_count: u64) {
        self.height += 1;
        let Self { delegation, height, .. } = *self;
        self.send_event(Event::Ended {
            lineage: LINEAGE,
            delegation,
            height,
            sequence,
            reserved_block_count,
            is_recovered: false,
        });
    }

    /// Reverts to `sequence`. One block later, a successor starts and ends at `recovered_sequence`.
    fn recover(&mut self, sequence: u64, recovered_sequence: u64) {
        self.height += 1;
        let Self { delegation, height, .. } = *self;
        self.send_event(Event::Ended {
            lineage: LINEAGE,
            delegation,
            height,
            sequence,
            reserved_block_count: 0,
            is_recovered: true,
        });
        self.resume();
        self.height -= 1;
        self.end_delegation(recovered_sequence);
    }

    fn roll_back(&mut self, numbers: Range<u64>, sequence: u64) {
        self.states.truncate(sequence as usize + 1);
        self.send_event(Event::RolledBack { transactions: create_range(0, numbers), sequence });
    }

    fn resume(&mut self) {
        (self.delegation, self.height) = (self.delegation + 1, self.height + 1);
        let Self { delegation, height, .. } = *self;
        self.send_event(Event::Resumed { lineage: LINEAGE, delegation, height });
    }

    fn create_read(&self, sequence: u64, is_delegated: bool) -> Read {
        Read {
            started_at: self.now + 1,
            node: 0,
            height: self.height,
            records: self.records.clone(),
            values: self.get_values(sequence),
            locks: vec![is_delegated.then_some((self.delegation, sequence)); self.records.len()],
            is_final: false,
        }
    }

    fn send_read(&mut self, read: Read) {
        self.send_event(Event::Read(Box::new(read)));
    }

    fn read(&mut self, sequence: u64, is_delegated: bool) {
        self.send_read(self.create_read(sequence, is_delegated));
    }

    fn write_first_record(&mut self) {
        self.height += 1;
        self.send_event(Event::Written {
            record: self.records[0],
            write_id: 9,
            height: self.height,
            index: 0,
        });
    }

    /// Lets the checker forget all that it may.
    fn advance_watermark(&mut self) {
        (0..10).for_each(|_| self.send_event(Event::Watermark { oldest_request_at: self.now }));
    }

    #[track_caller]
    fn expect_violations(mut self, expected: &[ViolationKind]) -> Checker {
        self.checker.finish(self.now);
        let actual: Vec<_> = self.checker.violations.0.keys().copied().collect();
        assert_eq!(actual, expected, "{:#?}", self.checker.violations);
        assert_eq!(self.checker.undetermined_count, 0);
        self.checker
    }
}

fn create_range(writer: usize, numbers: Range<u64>) -> Transactions {
    Transactions { lineage: LINEAGE, writer: writer as u8, numbers }
}

/// Returns a match whose three ticks have committed.
fn create_committed_match() -> Fixture {
    let mut fixture = Fixture::new(ClientShape::MatchServer);
    fixture.play_ticks(3);
    fixture.commit(0, 3, 3);
    fixture
}

fn list_outcomes(checker: &Checker) -> Vec<TickOutcome> {
    let to_outcome = |observation: &Observation| match observation.kind {
        ObservationKind::Resolved(outcome) => Some(outcome),
        _ => None,
    };
    checker.observations.iter().filter_map(to_outcome).collect()
}

#[test]
fn accepts_a_rollback_a_resume_and_the_reuse_of_records() {
    let mut fixture = create_committed_match();
    fixture.play_ticks(2);
    fixture.read(3, true);
    fixture.end_delegation(3);
    fixture.roll_back(3..5, 3);
    fixture.read(3, false);
    fixture.resume();
    fixture.play_ticks(1);
    fixture.advance_watermark();
    fixture.commit(0, 6, 4);
    fixture.read(4, true);
    fixture.end_delegation(4);
    fixture.send_event(Event::Closed { lineage: LINEAGE });
    fixture.advance_watermark();
    fixture.read(4, false);
    fixture.send_event(fixture.create_grant(2, 7, 4));
    let checker = fixture.expect_violations(&[]);
    assert_eq!(checker.verified_read_count, 4);
    let is_lost =
        |outcome: &&TickOutcome| matches!(outcome, TickOutcome::Reverted { is_lost: true, .. });
    assert_eq!(
        (list_outcomes(&checker).iter().filter(is_lost).count(), list_outcomes(&checker).len()),
        (2, 6)
    );
}

#[test]
fn accepts_a_replay_and_reports_its_tick_as_reverted_but_not_lost() {
    let mut fixture = create_committed_match();
    fixture.play_ticks(1);
    fixture.end_delegation(3);
    fixture.resume();
    fixture.send_event(Event::Replayed { transactions: create_range(0, 3..4) });
    fixture.send_event(Event::Applied {
        transactions: create_range(0, 3..4),
        delegation: 2,
        first_sequence: Some(4),
    });
    fixture.commit(0, 4, 4);
    fixture.read(4, true);
    let outcomes = list_outcomes(&fixture.expect_violations(&[]));
    assert!(
        matches!(outcomes[3..], [TickOutcome::Reverted { is_lost: false, .. }]),
        "{outcomes:?}"
    );
}

#[test]
fn accepts_a_checkpoint_and_a_rollback_inside_a_tick_of_single_updates() {
    let mut fixture = Fixture::new(ClientShape::SingleUpdate);
    fixture.play_ticks(2);
    fixture.read(13, true);
    fixture.commit(0, 13, 13);
    fixture.end_delegation(13);
    fixture.roll_back(13..20, 13);
    fixture.resume();
    fixture.play_ticks(1);
    fixture.advance_watermark();
    fixture.commit(0, 30, 23);
    fixture.read(23, true);
    assert_eq!(fixture.expect_violations(&[]).verified_read_count, 2);
}

#[test]
fn accepts_a_read_that_precedes_the_acks_of_several_writers_or_their_loss() {
    let mut fixture = Fixture::new(ClientShape::PerPlayer);
    let acks = fixture.apply_tick();
    fixture.read(2, true);
    acks.into_iter().for_each(|ack| fixture.send_event(ack));
    drop(fixture.apply_tick());
    fixture.read(10, true);
    (0..PLAYER_COUNT).for_each(|player| fixture.commit(player, 2, 10));
    assert_eq!(fixture.expect_violations(&[]).verified_read_count, 2);
}

#[test]
fn accepts_an_older_checkpoint_in_a_concurrent_read_and_measures_its_staleness() {
    let mut fixture = create_committed_match();
    fixture.play_ticks(1);
    let (applied_at, read) = (fixture.now, fixture.create_read(3, true));
    fixture.commit(0, 4, 4);
    fixture.send_read(read);
    let age = fixture.now - applied_at;
    let last = fixture.expect_violations(&[]).observations.pop();
    assert_eq!(last.map(|observation| observation.kind), Some(ObservationKind::Staleness { age }));
}

#[test]
fn detects_a_read_that_mixes_two_checkpoints() {
    let mut fixture = create_committed_match();
    fixture.states[3][9] = fixture.states[2][9].clone();
    fixture.read(3, true);
    fixture.expect_violations(&[WrongRead]);
}

#[test]
fn detects_a_read_with_a_wrong_or_missing_lock() {
    for lock in [None, Some((2, 3)), Some((1, 4))] {
        let mut fixture = create_committed_match();
        fixture.send_read(Read { locks: vec![lock; 10], ..fixture.create_read(3, true) });
        fixture.expect_violations(&[WrongRead]);
    }
}

#[test]
fn detects_a_read_older_than_a_commit_notice_or_an_earlier_read() {
    let mut fixture = create_committed_match();
    fixture.read(2, true);
    fixture.expect_violations(&[StaleRead]);

    let mut fixture = Fixture::new(ClientShape::MatchServer);
    fixture.play_ticks(2);
    fixture.read(2, true);
    fixture.read(1, true);
    fixture.commit(0, 2, 2);
    fixture.expect_violations(&[StaleRead]);

    let mut fixture = create_committed_match();
    fixture.send_read(Read { height: fixture.height - 1, ..fixture.create_read(3, true) });
    fixture.expect_violations(&[StaleRead]);
}

#[test]
fn detects_a_revert_below_a_checkpoint_that_a_read_showed() {
    let mut fixture = create_committed_match();
    fixture.play_ticks(1);
    fixture.read(4, true);
    fixture.end_delegation(3);
    fixture.roll_back(3..4, 3);
    fixture.expect_violations(&[LostCommit]);
}

#[test]
fn detects_wrong_missing_and_repeated_outcomes() {
    let errors: [fn(&mut Fixture); 6] = [
        |_| {},
        |fixture| fixture.commit(0, 4, 3),
        |fixture| fixture.roll_back(3..4, 4),
        |fixture| fixture.roll_back(2..4, 3),
        |fixture| fixture.send_event(Event::Rejected { transactions: create_range(0, 3..4) }),
        |fixture| {
            fixture.end_delegation(4);
            fixture.roll_back(3..4, 3);
        },
    ];
    for inject_error in errors {
        let mut fixture = create_committed_match();
        fixture.play_ticks(1);
        inject_error(&mut fixture);
        fixture.expect_violations(&[WrongOutcome]);
    }
}

#[test]
fn detects_a_transaction_that_was_applied_twice() {
    let mut fixture = create_committed_match();
    drop(fixture.apply_tick());
    fixture.send_event(Event::Applied {
        transactions: create_range(0, 3..4),
        delegation: 1,
        first_sequence: Some(5),
    });
    fixture.commit(0, 4, 5);
    fixture.expect_violations(&[WrongOutcome]);
}

#[test]
fn detects_a_snapshot_that_differs_from_the_ledger() {
    let mut fixture = create_committed_match();
    let values = Box::new(fixture.get_values(2));
    fixture.send_event(Event::Snapshot { lineage: LINEAGE, sequence: 3, values });
    fixture.expect_violations(&[WrongSnapshot]);

    let mut fixture = create_committed_match();
    fixture.end_delegation(3);
    fixture.send_event(fixture.create_grant(2, 2, 2));
    fixture.expect_violations(&[WrongSnapshot]);
}

#[test]
fn detects_a_second_writer() {
    let errors: [fn(&mut Fixture); 3] = [
        Fixture::write_first_record,
        |fixture| {
            fixture.height += 1;
            fixture.send_event(fixture.create_grant(2, 2, 3));
        },
        |fixture| {
            fixture.end_delegation(3);
            fixture.write_first_record();
            fixture.resume();
        },
    ];
    for inject_error in errors {
        let mut fixture = create_committed_match();
        inject_error(&mut fixture);
        fixture.expect_violations(&[SecondWriter]);
    }
}

#[test]
fn accepts_a_write_whose_receipt_precedes_the_notice_of_the_revert() {
    let mut fixture = create_committed_match();
    fixture.write_first_record();
    fixture.height -= 1;
    fixture.end_delegation(3);
    fixture.contents.fill_written_value(fixture.records[0], 9, &mut fixture.states[3][0]);
    fixture.read(3, false);
    assert_eq!(fixture.expect_violations(&[]).verified_read_count, 1);
}

#[test]
fn detects_an_ack_for_a_transaction_sent_after_the_end() {
    let mut fixture = create_committed_match();
    fixture.height += 1;
    fixture.read(3, false);
    fixture.play_ticks(1);
    fixture.height -= 1;
    fixture.end_delegation(3);
    fixture.roll_back(3..4, 3);
    fixture.expect_violations(&[AckAfterEnd]);
}

#[test]
fn detects_the_refusal_of_a_free_record() {
    let mut fixture = create_committed_match();
    fixture.send_event(Event::Refused { record: fixture.records[0] });
    assert_eq!(fixture.checker.violations.count(), 0);
    fixture.send_event(Event::Refused { record: RecordId { pool: 0, index: RECORD_COUNT } });
    fixture.expect_violations(&[WrongRefusal]);
}

#[test]
fn detects_a_final_state_that_lacks_a_write() {
    let mut fixture = create_committed_match();
    fixture.end_delegation(3);
    fixture.write_first_record();
    fixture.send_read(Read { is_final: true, ..fixture.create_read(3, false) });
    fixture.expect_violations(&[FinalState]);
}

#[test]
fn detects_heights_that_outrun_the_block_time() {
    let mut fixture = create_committed_match();
    fixture.read(3, true);
    fixture.height += 10;
    fixture.read(3, true);
    fixture.expect_violations(&[BlockSpacing]);
}

/// Lets the timeout of every deferred check pass.
fn exceed_explanation_timeout(fixture: &mut Fixture) {
    fixture.now += 300 * STEP;
    fixture.advance_watermark();
}

/// Reads `sequence` as free, and reports the end at sequence 3 only after the timeout. The records
/// then get two more writers, which would prune the state at the read's height.
fn create_late_end(sequence: u64, end_height_offset: u64) -> Fixture {
    let mut fixture = create_committed_match();
    fixture.height += 1;
    fixture.read(sequence, false);
    exceed_explanation_timeout(&mut fixture);
    fixture.height = fixture.height - 1 + end_height_offset;
    fixture.end_delegation(3);
    fixture.send_event(Event::Closed { lineage: LINEAGE });
    for _ in 0..2 {
        fixture.write_first_record();
        fixture.advance_watermark();
    }
    fixture
}

#[test]
fn counts_a_read_that_precedes_its_explanation_by_minutes_as_late() {
    let checker = create_late_end(3, 0).expect_violations(&[]);
    assert_eq!((checker.late_explanation_count, checker.unjudged_count), (1, 0));
}

#[test]
fn detects_a_wrong_read_whose_delegation_ends_minutes_later() {
    // The values are wrong, or the records were not free yet.
    for (sequence, end_height_offset) in [(2, 0), (3, 1)] {
        let checker = create_late_end(sequence, end_height_offset).expect_violations(&[WrongRead]);
        assert_eq!((checker.late_explanation_count, checker.unjudged_count), (0, 0));
    }
}

#[test]
fn keeps_the_checkpoint_of_an_overdue_read() {
    let mut fixture = create_committed_match();
    fixture.end_delegation(3);
    (fixture.delegation, fixture.height) = (2, fixture.height + 1);
    fixture.read(3, true);
    exceed_explanation_timeout(&mut fixture);
    (fixture.delegation, fixture.height) = (1, fixture.height - 1);
    fixture.resume();
    fixture.play_ticks(1);
    fixture.commit(0, 4, 4);
    fixture.advance_watermark();
    assert_eq!(fixture.expect_violations(&[]).late_explanation_count, 1);
}

#[test]
fn counts_overdue_reads_beyond_the_limit_as_unjudged() {
    let mut fixture = create_committed_match();
    for _ in 0..MAX_OVERDUE_CHECKS + 2 {
        let read = Box::new(Read { started_at: fixture.now, ..fixture.create_read(3, false) });
        fixture.checker.handle_event(fixture.now, Event::Read(read));
    }
    exceed_explanation_timeout(&mut fixture);
    let checker = fixture.expect_violations(&[WrongRead]);
    assert_eq!(
        (checker.violations.count(), checker.unjudged_count),
        (MAX_OVERDUE_CHECKS as u64, 2)
    );
}

#[test]
fn counts_a_lock_of_an_undecided_delegation_as_unjudged() {
    for is_overdue in [false, true] {
        for (index, expected) in [(0, &[][..]), (RECORD_COUNT, &[WrongRead])] {
            let mut fixture = create_committed_match();
            fixture.end_delegation(3);
            fixture
                .send_read(Read { locks: vec![Some((9, 0)); 10], ..fixture.create_read(3, true) });
            if is_overdue {
                exceed_explanation_timeout(&mut fixture);
            }
            fixture.send_event(Event::DelegationUndecided {
                records: vec![RecordId { pool: 0, index }],
            });
            assert_eq!(fixture.expect_violations(expected).unjudged_count, u64::from(index == 0));
        }
    }
}

/// The write's receipt arrives before the start of a successor that runs from height 10 to 20.
fn write_before_a_late_successor(write_height: u64) -> Fixture {
    let mut fixture = create_committed_match();
    fixture.end_delegation(3);
    for height in [write_height, 30, 31] {
        fixture.height = height - 1;
        fixture.write_first_record();
        fixture.advance_watermark();
    }
    fixture.height = 9;
    fixture.resume();
    fixture.height = 19;
    fixture.end_delegation(3);
    fixture
}

#[test]
fn orders_a_write_and_a_successor_by_height_and_not_by_arrival() {
    write_before_a_late_successor(21).expect_violations(&[]);
    for write_height in [9, 10, 11, 19] {
        write_before_a_late_successor(write_height).expect_violations(&[SecondWriter]);
    }
}

#[test]
fn accepts_the_lock_of_a_reserved_record_only_at_its_end_sequence_and_in_time() {
    for (block_count, age, lock, expected) in [
        (10, 0, Some((1, 3)), &[][..]),
        (10, 9, Some((1, 3)), &[]),
        (10, 9, None, &[]),
        (10, 10, Some((1, 3)), &[WrongRead]),
        (10, 0, Some((1, 2)), &[WrongRead]),
        (10, 0, Some((2, 3)), &[WrongRead]),
        (0, 0, Some((1, 3)), &[WrongRead]),
    ] {
        let mut fixture = create_committed_match();
        fixture.end_with_reservation(3, block_count);
        (fixture.height, fixture.now) = (fixture.height + age, fixture.now + age * STEP);
        fixture.send_read(Read { locks: vec![lock; 10], ..fixture.create_read(3, true) });
        fixture.expect_violations(expected);
    }
}

#[test]
fn requires_a_recovery_to_commit_every_acknowledged_transaction() {
    for (recovered_sequence, expected) in [(5, &[][..]), (4, &[LostCommit])] {
        let mut fixture = create_committed_match();
        fixture.play_ticks(2);
        fixture.recover(3, recovered_sequence);
        fixture.commit(0, recovered_sequence, recovered_sequence);
        if recovered_sequence < 5 {
            fixture.roll_back(recovered_sequence..5, recovered_sequence);
        }
        fixture.expect_violations(expected);
    }
}

#[test]
fn keeps_the_order_of_several_writers_across_a_recovery() {
    let sequence = 2 * PLAYER_COUNT as u64;
    for (read_sequence, expected) in [(sequence, &[][..]), (sequence - 1, &[WrongRead])] {
        let mut fixture = Fixture::new(ClientShape::PerPlayer);
        fixture.play_ticks(2);
        fixture.recover(0, sequence);
        (0..PLAYER_COUNT).for_each(|writer| fixture.commit(writer, 2, sequence));
        fixture.send_read(fixture.create_read(read_sequence, false));
        fixture.expect_violations(expected);
    }
}

/// Returns a program's match and its committed sequence. The acks of `lost_count` inputs were lost.
fn create_program_with_lost_acks(lost_count: u64) -> (Fixture, u64) {
    let mut fixture = Fixture::new(ClientShape::Program);
    fixture.play_ticks(1);
    for _ in 0..lost_count {
        fixture.apply_timer_ticks(2);
        drop(fixture.apply_tick());
    }
    fixture.apply_timer_ticks(2);
    fixture.play_ticks(1);
    fixture.apply_timer_ticks(3);
    let sequence = fixture.states.len() as u64 - 1;
    fixture.commit(0, lost_count + 2, sequence);
    (fixture, sequence)
}

#[test]
fn checks_a_program_after_lost_acks() {
    for is_corrupt in [false, true] {
        let (mut fixture, sequence) = create_program_with_lost_acks(2);
        fixture.advance_watermark();
        fixture.play_ticks(1);
        fixture.apply_timer_ticks(1);
        fixture.commit(0, 5, sequence + 2);
        fixture.states[sequence as usize + 2][4][0] ^= u8::from(is_corrupt);
        fixture.read(sequence + 2, true);
        let checker = fixture.expect_violations(if is_corrupt { &[WrongRead] } else { &[] });
        assert_eq!(checker.verified_read_count, u64::from(!is_corrupt));
    }
}

#[test]
fn accepts_a_read_between_two_inputs_whose_acks_were_lost() {
    let mut fixture = Fixture::new(ClientShape::Program);
    for _ in 0..2 {
        fixture.apply_timer_ticks(2);
        drop(fixture.apply_tick());
    }
    fixture.read(4, true);
    fixture.commit(0, 2, 6);
    fixture.advance_watermark();
    fixture.read(6, true);
    assert_eq!(fixture.expect_violations(&[]).verified_read_count, 2);
}

#[test]
fn detects_a_committed_input_without_an_ack_that_was_never_applied() {
    let mut fixture = Fixture::new(ClientShape::Program);
    drop(fixture.apply_tick());
    fixture.states.pop();
    fixture.apply_timer_ticks(4);
    fixture.commit(0, 1, 4);
    fixture.read(4, true);
    fixture.expect_violations(&[WrongRead]);
}

#[test]
fn continues_from_a_whole_read_after_too_many_possible_orders() {
    for is_corrupt in [false, true] {
        let (mut fixture, sequence) = create_program_with_lost_acks(20);
        fixture.read(sequence, true);
        assert_eq!(std::mem::take(&mut fixture.checker.undetermined_count), 1);
        fixture.advance_watermark();
        fixture.apply_timer_ticks(1);
        fixture.states[sequence as usize + 1][4][0] ^= u8::from(is_corrupt);
        fixture.read(sequence + 1, true);
        let checker = fixture.expect_violations(if is_corrupt { &[WrongRead] } else { &[] });
        assert_eq!(checker.unjudged_count, 0);
    }
}

#[test]
fn counts_a_program_whose_state_stays_unknown_as_unjudged() {
    let (fixture, _) = create_program_with_lost_acks(20);
    assert_eq!(fixture.expect_violations(&[]).unjudged_count, 1);
}
