//! Applies random calls to a `TestMatch`, and with the executor's code. The results must agree.

use std::cell::RefCell;

use leasehold_machine::{DelegationMachine, DelegationSize, Submission, Transition, Writer};
use leasehold_program::{Context, Program, TestMatch};
use leasehold_protocol::limits::*;
use leasehold_protocol::*;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

const KEYS: [&str; 5] = ["pool", "state", "item", "unit/a", "seat"];
const WRITE_PREFIXES: [&str; 2] = ["wallet/", "unit/"];

#[derive(Clone, Debug)]
enum Step {
    Set(usize, Option<usize>),
    Create(String, usize),
    Release(usize),
    Credit(usize, String, u64),
    Finish(usize),
    Reply(usize),
    Send(usize),
}

thread_local! {
    static STEPS: RefCell<Vec<Step>> = const { RefCell::new(Vec::new()) };
    /// The keys that the last call saw, in the order of their indexes.
    static SEEN_KEYS: RefCell<Vec<String>> = const { RefCell::new(Vec::new()) };
}

struct Script;

impl Program for Script {
    fn handle_input(context: &mut Context, _: u8, _: &[u8]) -> leasehold_program::Result {
        SEEN_KEYS.set((0..context.count_records()).map(|index| context.get_key(index)).collect());
        for step in STEPS.take() {
            match step {
                Step::Set(index, Some(length)) => context.set_value(index, vec![1; length]),
                Step::Set(index, None) => context.delete_value(index),
                Step::Create(key, length) => context.create_record(&key, &vec![2; length]),
                Step::Release(index) => context.release_key(index),
                Step::Credit(source, target, amount) => context.add_credit(source, &target, amount),
                Step::Finish(length) => context.finish(&vec![0; length]),
                Step::Reply(length) => context.reply(&vec![0; length]),
                Step::Send(length) => {
                    context.send_message(leasehold_program::Recipients::EVERYONE, &vec![0; length])
                }
            }
        }
        Ok(())
    }
}

fn create_machine() -> DelegationMachine {
    let (number, start_height) = (DelegationNumber(1), Height(0));
    let remainder = Remainder { prefix: "unit/paid/".into(), target: "wallet/house".into() };
    DelegationMachine::new(&Grant {
        assignment: Assignment { number, origin: number, lease: LeaseId(1), start_height },
        owner: PrincipalId(0),
        sequence: Sequence(0),
        last_tick: 0,
        next_tick_ms: None,
        connected_slots: 0,
        slots: Vec::new(),
        keys: KeyTable::with_prefixes(
            KeyList::new(KEYS).unwrap(),
            KeyList::new(["unit/"]).unwrap(),
        ),
        refund_sources: vec!["pool".to_owned()],
        deposit_targets: Vec::new(),
        temporary: TemporaryRecords {
            prefixes: vec!["unit/paid/".into(), "unit/lost/".into()],
            remainders: vec![remainder],
        },
        versions: vec![Version::Ledger { height: start_height, index: 0 }; KEYS.len()],
        records: std::sync::Arc::new(KEYS.iter().map(|_| None::<[u8; 0]>).collect()),
    })
}

/// Does what the runtime and the executor do with a call of `steps`.
fn apply_steps(machine: &mut DelegationMachine, steps: &[Step]) -> Result<(), Error> {
    let (keys, mut effects) = (machine.get_keys().clone(), CallEffects::default());
    let mut values = std::collections::BTreeMap::new();
    for step in steps.iter().cloned() {
        match step {
            Step::Set(index, length) => _ = values.insert(index, length),
            Step::Create(key, length) => effects.create_record(key, vec![2; length])?,
            Step::Release(index) => effects.release_key(index as RecordIndex),
            Step::Credit(source, target, amount) => {
                effects.add_credit(source as RecordIndex, target, amount)?;
            }
            Step::Finish(length) => effects.set_result(vec![0; length])?,
            Step::Reply(length) => effects.set_reply(vec![0; length])?,
            Step::Send(length) => effects.add_message(Recipients::EVERYONE, vec![0; length])?,
        }
    }
    let (mut encoder, mut operations) = (CallEncoder::new(&keys), Vec::new());
    for (index, length) in values {
        let (record, value) =
            (encoder.identify_record(index as RecordIndex)?, length.map(|length| vec![1; length]));
        CallEncoder::encode_value(record, value.as_deref(), &mut operations)?;
    }
    encoder.encode_effects(&effects, &mut operations)?;
    let may_write = |key: &str| WRITE_PREFIXES.iter().any(|prefix| key.starts_with(prefix));
    check_credits(KeyPreamble::split(&operations)?.1, may_write)?;
    let (old_size, result) = (machine.get_size(), effects.result.as_deref());
    let check_size = |size: DelegationSize| {
        size.check_limits(old_size, &Budget::default(), result.map(|_| &operations[..]))
    };
    let number = machine.get_sequence().0 + 1;
    let submission = Submission { number, operations: &operations, result };
    machine.apply_transaction(
        &mut Transition::default(),
        Writer::Timer,
        &submission,
        check_size,
    )?;
    machine.complete_releases(machine.get_sequence());
    Ok(())
}

fn draw_steps(random: &mut StdRng, record_count: usize) -> Vec<Step> {
    let (index, other) = (random.random_range(0..record_count.min(8)), random.random_range(0..3));
    let mut draw_length = |limit| *[0, 3, 8, 8, limit, limit, limit + 1].choose(random).unwrap();
    let [value_bytes, result_bytes, reply_bytes, key_bytes] =
        [MAX_RECORD_BYTES, MAX_RESULT_BYTES, MAX_CALL_BYTES, MAX_KEY_BYTES].map(&mut draw_length);
    let prefixes = ["unit/", "unit/", "unit/paid/", "unit/lost/", "wallet/", "wallet/", "bank/"];
    let key = match random.random_range(0..8) {
        0 => format!("unit/{}", "k".repeat(MAX_KEY_BYTES))[..key_bytes].to_owned(),
        1 => (*KEYS.choose(random).unwrap()).to_owned(),
        _ => format!("{}{}", prefixes.choose(random).unwrap(), random.random_range(0..9)),
    };
    match random.random_range(0..40) {
        0..8 => vec![Step::Set(index, Some(value_bytes))],
        8..11 => vec![Step::Set(index, None)],
        11..28 => vec![Step::Create(key, value_bytes)],
        28..31 => vec![Step::Release(index)],
        31..34 => vec![Step::Credit(index, key, other), Step::Finish(result_bytes)],
        34 => vec![Step::Credit(index, key, other)],
        35 => vec![Step::Credit(0, "wallet/a".into(), 0); MAX_CREDITS + other as usize % 2]
            .into_iter()
            .chain([Step::Finish(0)])
            .collect(),
        36 => (0..(MAX_RECORDS + other as usize).saturating_sub(record_count + 1))
            .map(|number| Step::Create(format!("unit/n{number}"), 0))
            .collect(),
        37 => match random.random() {
            true => vec![Step::Send(reply_bytes); 4 + other as usize % 2],
            false => vec![Step::Send(0); MAX_CALL_MESSAGES + other as usize % 2],
        },
        _ => vec![Step::Reply(reply_bytes)],
    }
}

#[test]
fn test_match_has_the_results_of_an_executor() {
    let mut error_codes = std::collections::BTreeSet::new();
    for seed in 0..300 {
        let (random, mut machine) = (&mut StdRng::seed_from_u64(seed), create_machine());
        let mut game = TestMatch::<Script>::new(KEYS.map(|key| (key, None)))
            .with_prefixes(&["unit/"])
            .with_temporary_prefix("unit/paid/", true)
            .with_temporary_prefix("unit/lost/", false)
            .with_refund_sources(&["pool"])
            .with_write_permissions(&WRITE_PREFIXES);
        while machine.get_ending().is_none() && machine.get_sequence().0 < 60 {
            let keys = machine.get_keys().get_keys().clone();
            let groups = 0..random.random_range(1..4);
            let steps = Vec::from_iter(groups.flat_map(|_| draw_steps(random, keys.len())));
            let expected = apply_steps(&mut machine, &steps);
            STEPS.set(steps.clone());
            let result = game.send_input(0, b"").map(drop);
            let first_steps = &steps[..steps.len().min(6)];
            assert_eq!(
                result.is_ok(),
                expected.is_ok(),
                "{result:?}, {expected:?}: {first_steps:?}"
            );
            assert!(keys.iter().eq(SEEN_KEYS.take().iter().map(String::as_str)), "seed {seed}");
            error_codes.extend(expected.err().map(|error| error.get_code()));
            for key in machine.get_keys().get_keys().iter().take(12) {
                let index = machine.get_keys().find_key(key).unwrap();
                assert!(game.get_value(key) == machine.get_records().get_value(index), "{key}");
            }
        }
        assert_eq!(game.get_result().is_some(), machine.get_ending().is_some());
    }
    assert_eq!(
        Vec::from_iter(error_codes),
        ["invalid", "operation_failed", "too_large", "unauthorized"]
    );
}
