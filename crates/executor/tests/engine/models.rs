//! Learning, publishing and replacing checkpoint models.

use std::collections::VecDeque;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use leasehold_protocol::*;

use crate::client::*;
use crate::fixture::*;

const RECORD_COUNT: u16 = 40;

/// Rewrites every record before each block, and returns the last checkpoint that was sent.
fn play_blocks(
    fixture: &mut Fixture,
    writer: &mut Writer,
    block_count: u64,
    format_record: fn(u64, u16) -> String,
) -> Checkpoint {
    let mut last_value = String::new();
    for _ in 0..block_count {
        let time = fixture.state.get_height().0;
        let encode_record = |index| encode_put(index, format_record(time, index).as_bytes());
        let operations: Vec<_> = (0..RECORD_COUNT).flat_map(encode_record).collect();
        fixture.apply(writer, &operations).unwrap();
        last_value = format_record(time, 0);
        fixture.run_blocks(1);
        if let Some(job) = fixture.engine.poll_training_job() {
            fixture.engine.finish_training(job.run());
        }
    }
    fixture.run_blocks(4);
    assert_eq!(fixture.read_value("m/0"), Some(last_value.into()));
    assert_eq!(fixture.engine.get_status(fixture.now).counters.failed_checkpoints, 0);
    let get_checkpoint = |(_, signed): &(_, SignedTransaction)| match &signed.transaction.body {
        Body::Commit(commit) => commit.checkpoints.last().cloned(),
        _ => None,
    };
    fixture.sent_commits.iter().rev().find_map(get_checkpoint).unwrap()
}

fn format_unit(time: u64, index: u16) -> String {
    format!(r#"{{"x":{},"y":{}}}"#, time * 37 * u64::from(index + 1), time * 1009)
}

fn format_card(time: u64, index: u16) -> String {
    format!("card {index}; drawn {}; score {}", time * 7919, time * 104_729 * u64::from(index % 4))
}

#[test]
fn learns_a_model_and_replaces_it_when_the_records_change_shape() {
    let mut fixture = Fixture::new();
    let request =
        Delegate { checkpoint_interval_ms: 1, ..create_delegate("m", RECORD_COUNT.into()) };
    let assignment = fixture.delegate_with(request);
    let mut writer = fixture.open_writer(assignment);
    for format_record in [format_unit, format_card] {
        let before = play_blocks(&mut fixture, &mut writer, 4, format_record);
        let after = play_blocks(&mut fixture, &mut writer, 160, format_record);
        assert!(after.model.is_some());
        assert!(after.delta.len() * 3 < before.delta.len(), "{before:?} and {after:?}");
    }
}

#[test]
fn publishes_no_model_if_the_budget_charges_a_write_per_checkpoint() {
    let mut fixture =
        Fixture::with_budget(Budget { max_delegations_per_write: 1, ..Budget::default() });
    let assignment = fixture.delegate("m", RECORD_COUNT.into());
    let mut writer = fixture.open_writer(assignment);
    assert_eq!(play_blocks(&mut fixture, &mut writer, 240, format_unit).model, None);
    assert_eq!(fixture.engine.get_status(fixture.now).counters.published_model_bytes, 0);
}

#[test]
fn predicts_prompt_checkpoints_with_a_model_from_a_time_of_late_ones() {
    let mut fixture = Fixture::new();
    let assignment = fixture.delegate("m", RECORD_COUNT.into());
    let mut matches = Matches::open(&mut fixture, &[assignment]);
    let create_record = |_, time, index| format_unit(time, index).into_bytes();
    while fixture.engine.get_status(fixture.now).model_bytes == 0 {
        for credit in [0, 0, 0, 0, 0, 0, 0, 400] {
            fixture.credit = credit;
            matches.play_blocks(&mut fixture, 1, RECORD_COUNT, create_record);
        }
    }
    matches.play_blocks(&mut fixture, 2, RECORD_COUNT, create_record);
    let Sizes { sent_bytes, plain_bytes, .. } =
        matches.play_blocks(&mut fixture, 4, RECORD_COUNT, create_record);
    assert!(sent_bytes * 4 < plain_bytes, "{sent_bytes} bytes instead of {plain_bytes}");
}

/// Returns a record of `game`, whose number selects an encoding, the field names and a length.
fn create_game_record(game: usize, time: u64, index: u16) -> Vec<u8> {
    let (index, word_count) = (u64::from(index), 16 + game as u64 / 5 % 64);
    let create_struct = |compute_word: &dyn Fn(u64) -> u64| {
        (0..word_count).flat_map(|word| (compute_word(word) as u32).to_le_bytes()).collect()
    };
    let hash_word = |word| BuildHasherDefault::<DefaultHasher>::new().hash_one((time, index, word));
    match game % 5 {
        0 => format!(r#"{{"x{game}":{},"y":{}}}"#, time * 37 * (index * index + 1), time * 1009)
            .into(),
        // The plain delta's tables need far fewer bytes than change here.
        1 => create_struct(&|word| index * 1000 + word + time),
        2 => create_struct(&|word| (index + 1) * (word + 3) * time * 104_729),
        3 => create_struct(&hash_word),
        _ => (0..time % 16 + index).flat_map(|it| format!("{game}:{it};").into_bytes()).collect(),
    }
}

#[derive(Default)]
struct Sizes {
    sent_bytes: usize,
    plain_bytes: usize,
    /// The checkpoints that exceed their plain delta.
    oversized_count: usize,
}

/// Matches whose every checkpoint is compared with the plain delta.
struct Matches {
    /// Each has the states from its last checkpoint on.
    members: Vec<(DelegationNumber, Writer, VecDeque<RecordSet>)>,
    is_training: bool,
    training_count: usize,
}

impl Matches {
    fn open(fixture: &mut Fixture, assignments: &[Assignment]) -> Self {
        let open_match = |&it: &Assignment| (it.number, fixture.open_writer(it), VecDeque::new());
        Self {
            members: assignments.iter().map(open_match).collect(),
            is_training: true,
            training_count: 0,
        }
    }

    /// Rewrites all records before each block. `create_record` takes a match, a time and an index.
    fn play_blocks(
        &mut self,
        fixture: &mut Fixture,
        block_count: u64,
        record_count: u16,
        create_record: impl Fn(usize, u64, u16) -> Vec<u8>,
    ) -> Sizes {
        let mut sizes = Sizes::default();
        for _ in 0..block_count {
            let time = fixture.state.get_height().0;
            for (position, (_, writer, states)) in self.members.iter_mut().enumerate() {
                if states.is_empty() {
                    states.push_back((0..record_count).map(|_| None::<&[u8]>).collect());
                }
                let values = (0..record_count).map(|index| create_record(position, time, index));
                let records: RecordSet = values.map(Some).collect();
                let puts =
                    (0..).zip(records.iter()).map(|(index, it)| encode_put(index, it.unwrap()));
                fixture.receive_messages(writer.connection);
                fixture.apply(writer, &puts.collect::<Vec<_>>().concat()).unwrap();
                states.push_back(records);
            }
            fixture.run_blocks(1);
            if self.is_training
                && let Some(job) = fixture.engine.poll_training_job()
            {
                self.training_count += 1;
                fixture.engine.finish_training(job.run());
            }
            for (_, signed) in std::mem::take(&mut fixture.sent_commits) {
                let Body::Commit(commit) = &signed.transaction.body else { continue };
                commit.checkpoints.iter().for_each(|it| self.check_size(it, &mut sizes));
            }
        }
        assert_eq!(fixture.engine.get_status(fixture.now).counters.failed_checkpoints, 0);
        sizes
    }

    fn check_size(&mut self, checkpoint: &Checkpoint, sizes: &mut Sizes) {
        let position =
            self.members.binary_search_by_key(&checkpoint.delegation, |it| it.0).unwrap();
        let (states, mut plain) = (&mut self.members[position].2, Vec::new());
        let count = checkpoint.transaction_count as usize;
        DeltaEncoder::default().encode_delta(&states[0], &states[count], &mut plain);
        states.drain(..count);
        let (sent_bytes, plain_bytes) = (checkpoint.delta.len(), plain.len());
        sizes.oversized_count += usize::from(sent_bytes > plain_bytes);
        sizes.sent_bytes += sent_bytes;
        sizes.plain_bytes += plain_bytes;
    }

    /// Compares the ledger with the last states. The matches are named by their positions.
    fn check_ledger(&self, fixture: &Fixture) {
        for (position, (_, _, states)) in self.members.iter().enumerate() {
            for (index, expected) in states.back().unwrap().iter().enumerate() {
                let value = fixture.read_value(&format!("{position}/{index}"));
                assert_eq!(value.as_deref(), expected, "match {position}, record {index}");
            }
        }
    }
}

#[test]
fn never_exceeds_the_plain_delta_when_the_records_change_shape() {
    let mut fixture = Fixture::new();
    let assignments = ["0", "1"].map(|name| fixture.delegate(name, RECORD_COUNT.into()));
    let mut matches = Matches::open(&mut fixture, &assignments);
    // A game that gets a model precedes each of the others.
    for game in [0, 1, 2, 3, 0, 4, 2, 1, 2, 6] {
        let create_record = |_, time, index| create_game_record(game, time, index);
        let sizes = matches.play_blocks(&mut fixture, 160, RECORD_COUNT, create_record);
        assert_eq!(sizes.oversized_count, 0, "game {game}");
        let Sizes { sent_bytes, plain_bytes, .. } =
            matches.play_blocks(&mut fixture, 4, RECORD_COUNT, create_record);
        assert!(
            ![0, 2].contains(&game) || sent_bytes * 4 < plain_bytes,
            "game {game}: {sent_bytes} bytes instead of {plain_bytes}"
        );
        matches.check_ledger(&fixture);
    }
}

#[test]
fn notices_within_32_checkpoints_that_a_fitting_model_is_longer_than_the_plain_delta() {
    let mut fixture = Fixture::new();
    let assignment = fixture.delegate("0", RECORD_COUNT.into());
    let mut matches = Matches::open(&mut fixture, &[assignment]);
    // All 4 bytes of a word change. The model needs about 9 bits for that, with or without noise.
    let create_game = |noise_count: u64| {
        move |_, time: u64, index: u16| {
            let hasher = BuildHasherDefault::<DefaultHasher>::new();
            let compute_word =
                |word| time * 0x0101_0101 + hasher.hash_one((time, index, word)) % noise_count;
            (0..4).flat_map(|word| (compute_word(word) as u32).to_le_bytes()).collect()
        }
    };
    while fixture.engine.get_status(fixture.now).model_bytes == 0 {
        assert!(fixture.state.get_height().0 < 200, "no model was published");
        matches.play_blocks(&mut fixture, 1, RECORD_COUNT, create_game(300));
    }
    // Without further training, the model stays.
    matches.is_training = false;
    let sizes = matches.play_blocks(&mut fixture, 100, RECORD_COUNT, create_game(1));
    assert!((1..32).contains(&sizes.oversized_count), "{} checkpoints", sizes.oversized_count);
    matches.check_ledger(&fixture);
}

#[test]
fn trains_and_publishes_rarely_for_a_thousand_different_games() {
    const RECORD_COUNT: u16 = 8;
    let mut fixture = Fixture::new();
    let assignments: Vec<_> =
        (0..1000).map(|game| fixture.delegate(&game.to_string(), RECORD_COUNT.into())).collect();
    let mut matches = Matches::open(&mut fixture, &assignments);
    fixture.credit = 700;
    let sizes = matches.play_blocks(&mut fixture, 100, RECORD_COUNT, create_game_record);
    // The audit can miss a rare game whose structs have the length of a modeled one's.
    assert!(sizes.oversized_count < 50, "{} of 100,000 checkpoints", sizes.oversized_count);
    assert!(sizes.sent_bytes <= sizes.plain_bytes);
    matches.check_ledger(&fixture);
    let counters = fixture.engine.get_status(fixture.now).counters;
    assert!((1..=3).contains(&matches.training_count), "{} trainings", matches.training_count);
    assert!(counters.published_model_bytes * 200 < counters.commit_bytes, "{counters:?}");
}

#[test]
fn receives_a_large_model_in_small_messages() {
    const MAX_MESSAGE_BYTES: usize = 1200;
    let mut fixture = Fixture::new();
    let assignments: Vec<_> = (0..40).map(|game| fixture.delegate(&game.to_string(), 8)).collect();
    let mut matches = Matches::open(&mut fixture, &assignments);
    fixture.max_message_bytes[1] = MAX_MESSAGE_BYTES;
    matches.play_blocks(&mut fixture, 60, 8, create_game_record);
    matches.check_ledger(&fixture);
    let status = fixture.engine.get_status(fixture.now);
    assert!(status.model_bytes > 2 * MAX_MESSAGE_BYTES, "{} bytes", status.model_bytes);
    assert!(status.counters.modeled_checkpoints > 0);
}
