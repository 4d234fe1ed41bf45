use std::time::Duration;

use leasehold_protocol::limits::DEFAULT_FUEL;
use leasehold_protocol::{Operation, decode_operations};
use leasehold_runtime::{Cause, Program};
use leasehold_skirmish::{MODULE, rules};
use rand::prelude::*;

use crate::{Match, assert_error, compile_text};

const RACE: &[u8] = include_bytes!("../../../program/examples/race.wasm");
const TICK: Cause =
    Cause::Tick { number: 1, elapsed_periods: 1, period: Duration::from_millis(100) };

#[test]
fn computes_the_same_game_as_the_native_rules() {
    compare_with_native_rules(MODULE);
}

#[test]
fn computes_the_same_game_with_the_released_module() {
    compare_with_native_rules(include_bytes!("../skirmish-released.wasm"));
}

fn compare_with_native_rules(module: &[u8]) {
    let (mut random, mut program) = (StdRng::seed_from_u64(1), Program::compile(module).unwrap());
    for (record_count, lengths) in [(50, 64..65), (70, 0..40), (1, 12..13)] {
        let create_value = |_| {
            let length = random.random_range(lengths.clone());
            (length != 20).then(|| (0..length).map(|_| random.random()).collect())
        };
        let mut expected: Vec<Option<Vec<u8>>> = (0..record_count).map(create_value).collect();
        let mut game = Match::new(expected.clone());
        for _ in 0..500 {
            let (slot, input) = (random.random_range(0..5), &random.random::<[u8; 5]>());
            game.run_call(&mut program, Cause::Input { slot, input }).unwrap();
            rules::apply_input(expected.iter_mut().flatten().map(|it| &mut it[..]), slot, input)
                .unwrap();
            game.run_call(&mut program, TICK).unwrap();
            rules::apply_tick(expected.iter_mut().flatten().map(|it| &mut it[..]));
            assert_eq!(game.records, expected.iter().map(Option::as_ref).collect());
        }
    }
}

#[test]
fn gives_two_instances_the_same_replies_and_result() {
    let play_race = || {
        let (mut program, mut game) =
            (Program::compile(RACE).unwrap(), Match::new([None::<[u8; 1]>]));
        let mut outputs = Vec::new();
        while game.output.result.is_none() {
            game.send_input(&mut program, b"roll").unwrap();
            outputs.push(game.output.clone());
        }
        outputs
    };
    let outputs = play_race();
    assert_eq!(outputs, play_race());
    assert_eq!(outputs.last().unwrap().result.as_deref(), Some(&b"key/0"[..]));
    let get_roll = |index: usize| outputs[index].reply.as_ref().unwrap()["rolled ".len()];
    assert!((1..outputs.len()).any(|index| get_roll(index) != get_roll(0)));
}

#[test]
fn reports_a_rejection_and_the_message_of_a_panic() {
    let (mut program, mut game) = (Program::compile(RACE).unwrap(), Match::new([Some([])]));
    assert_error(game.send_input(&mut program, b"fly"), "rejected the call: expected the input");
    assert_error(game.send_input(&mut program, b"roll"), "examples/race.rs:");
    assert_error(game.send_input(&mut program, b"roll"), "index out of bounds: the len is 0");
    assert_error(game.send_input(&mut program, &[0; 20_000]), "the input's size");
}

/// x86 gives 0 / 0 a sign bit and ARM does not, and both may keep an operand's payload.
#[test]
fn reveals_only_canonical_nans() {
    let body = "
        (f32.store (local.get $value) (f32.div (f32.const 0) (f32.load (i32.const 0))))
        (i32.store offset=4 (local.get $value) (i32.reinterpret_f32 (f32.add (f32.const -nan:0x1234) (f32.load (i32.const 0)))))
        (f32.store offset=8 (local.get $value) (f32.copysign (f32.const 1) (f32.div (f32.const 0) (f32.load (i32.const 0)))))
        (f32.store offset=12 (local.get $value) (f32.const -0))
        (f64.store offset=16 (local.get $value) (f64.sqrt (f64.sub (f64.load (i32.const 0)) (f64.const 1))))
        (i64.store offset=24 (local.get $value) (i64.reinterpret_f64 (f64.promote_f32 (f32.const -nan:0x1234))))
        (f64.store offset=32 (local.get $value) (f64.copysign (f64.const 1) (f64.div (f64.const 0) (f64.load (i32.const 0)))))";
    let mut game = Match::new([Some([0; 40])]);
    game.send_input(&mut compile_text("", body), &[]).unwrap();
    let singles = [0x7fc0_0000, 0x7fc0_0000, 1f32.to_bits(), 1 << 31].map(u32::to_le_bytes);
    let doubles = [0x7ff8 << 48, 0x7ff8 << 48, 1f64.to_bits()].map(u64::to_le_bytes);
    assert_eq!(
        game.records.get_value(0).unwrap(),
        [singles.as_flattened(), doubles.as_flattened()].concat()
    );
}

#[test]
fn reveals_only_canonical_nans_in_vectors() {
    let (singles, doubles) = (0x7fc0_0000_7fc0_0000_u64, 0x7ff8 << 48);
    let operand = "(v128.load (local.get $value))";
    let mut cases = vec![
        (format!("(f32x4.demote_f64x2_zero {operand})"), singles),
        (format!("(f64x2.promote_low_f32x4 {operand})"), doubles),
        (format!("(f32x4.replace_lane 0 {operand} (f32.const -nan:0x12))"), singles | !0 << 32),
        (format!("(f64x2.replace_lane 0 {operand} (f64.const -nan:0x12))"), doubles),
    ];
    for (shape, expected) in [("f32x4", singles), ("f64x2", doubles)] {
        cases.push((format!("({shape}.splat ({shape}.extract_lane 0 {operand}))"), expected));
        for name in ["sqrt", "ceil", "floor", "trunc", "nearest"] {
            cases.push((format!("({shape}.{name} {operand})"), expected));
        }
        for name in ["add", "sub", "mul", "div", "min", "max"] {
            cases.push((format!("({shape}.{name} {operand} {operand})"), expected));
        }
    }
    for (expression, expected) in cases {
        let body = format!("(v128.store (local.get $value) {expression})");
        let mut game = Match::new([Some([0xff; 16])]);
        game.send_input(&mut compile_text("", &body), &[]).unwrap();
        assert_eq!(game.records.get_value(0).unwrap()[..8], expected.to_le_bytes(), "{expression}");
    }
}

#[test]
fn shows_the_same_frame_whatever_the_history_of_the_record_set() {
    let reply = r#"(import "leasehold_v1" "reply" (func $reply (param i32 i32)))"#;
    let mut program = compile_text(reply, "(call $reply (local.get $frame) (i32.const 1000))");
    let mut compact =
        Match::new([Some(&[1; 100][..]), None, Some(b"abc"), Some(b""), Some(b"defgh")]);
    let mut fragmented =
        Match::new([Some(&[1; 100][..]), Some(b"old"), None, None, Some(b"defgh")]);
    for (index, value) in [(3, Some(&b""[..])), (2, Some(b"abc")), (1, None)] {
        fragmented.records.set_value(index, value);
    }
    compact.send_input(&mut program, b"x").unwrap();
    fragmented.send_input(&mut program, b"x").unwrap();
    assert_eq!(compact.output, fragmented.output);
}

#[test]
fn runs_a_program_in_assemblyscript() {
    let module = include_bytes!("../../../../examples/assemblyscript/tally.wasm");
    let (mut program, mut game) =
        (Program::compile(module).unwrap(), Match::new([None::<[u8; 0]>]));
    for vote in [b"a", b"b", b"a"] {
        game.send_input(&mut program, vote).unwrap();
    }
    assert_eq!(game.output.reply.as_deref(), Some(&b"2 of 3 votes"[..]));
    assert_eq!(game.records.get_value(0), Some(&b"aba"[..]));
    assert_error(game.send_input(&mut program, b""), "a vote has one byte");
}

#[test]
fn writes_exactly_the_words_that_changed() {
    let copy_input = "(memory.copy (local.get $value) (i32.load offset=40 (local.get $frame))
        (i32.load offset=44 (local.get $frame)))";
    let (mut random, mut program) = (StdRng::seed_from_u64(2), compile_text("", copy_input));
    for length in (0..300).cycle().take(3000) {
        let (mut game, density) = (Match::new([Some(vec![0; length])]), random.random_range(1..40));
        let value: Vec<u8> = (0..length).map(|_| random.random_ratio(1, density).into()).collect();
        game.send_input(&mut program, &value).unwrap();
        assert_eq!(game.records.get_value(0).unwrap(), value);
        let patches = decode_operations(&game.output.operations).map(|patch| match patch {
            Ok(Operation::Patch { bytes, .. }) => bytes,
            other => panic!("expected a patch, not {other:?}"),
        });
        let words: Vec<_> = value.chunks(8).collect();
        let runs = words.split(|word| !word.contains(&1)).filter(|run| !run.is_empty());
        assert_eq!(Vec::from_iter(patches), Vec::from_iter(runs.map(<[_]>::concat)));
    }
}

/// A store marks only the block in which it starts.
#[test]
fn notices_a_store_at_every_offset_of_the_values() {
    let body =
        "(i64.store (i32.add (local.get $value) (i32.load (i32.load offset=40 (local.get $frame))))
        (i64.const -1))";
    let mut program = compile_text("", body);
    for offset in 0..2000 {
        let mut game =
            Match::new([8, 600].repeat(4).into_iter().map(|length| Some(vec![0; length])));
        game.send_input(&mut program, &(offset as u32).to_le_bytes()).unwrap();
        let bytes = game.records.iter().flatten().flatten();
        let changed = bytes.enumerate().filter(|(_, byte)| **byte != 0).map(|(index, _)| index);
        assert_eq!(Vec::from_iter(changed), Vec::from_iter(offset..offset + 8));
    }
}

#[test]
fn reports_periods_that_add_up_to_the_elapsed_time() {
    let body = "(i32.store (local.get $value) (i32.add (i32.load (local.get $value)) (i32.load offset=28 (local.get $frame))))";
    let mut program = compile_text("", body);
    for period in [16_666_667, 100_000_000, 10_000_001, 33_999_999].map(Duration::from_nanos) {
        let mut game = Match::new([Some([0; 4])]);
        for number in 1..=600 {
            game.run_call(&mut program, Cause::Tick { number, elapsed_periods: 1, period })
                .unwrap();
            let expected = (period * number as u32).as_millis() as u32;
            assert_eq!(game.records.get_value(0).unwrap(), expected.to_le_bytes());
        }
    }
}

#[test]
fn a_call_reads_its_remaining_fuel_and_stops_in_time() {
    let import = r#"(import "leasehold_v1" "get_remaining_fuel" (func $get_fuel (result i32)))"#;
    let body = "(loop (br_if 0 (i32.gt_u (call $get_fuel) (i32.const 5000))))";
    let (mut program, mut game) = (compile_text(import, body), Match::new([Some([0])]));
    game.send_input(&mut program, b"x").unwrap();
    let remaining_fuel = u64::from(DEFAULT_FUEL) - game.output.fuel;
    assert!((4500..=5000).contains(&remaining_fuel), "{remaining_fuel}");
}

/// Aligned values are compared all at once, so a run of changed words can cross several of them.
#[test]
fn splits_a_change_among_adjacent_values() {
    let fill = "(local.set $index (i32.load offset=40 (local.get $frame)))
        (memory.fill (i32.add (local.get $value) (i32.load (local.get $index))) (i32.const 1)
          (i32.load offset=4 (local.get $index)))";
    let (mut random, mut program) = (StdRng::seed_from_u64(3), compile_text("", fill));
    for _ in 0..3000 {
        let lengths = Vec::from_iter(
            (0..random.random_range(1..200)).map(|_| 8 * random.random_range(0..20)),
        );
        let mut expected = vec![0; lengths.iter().sum()];
        let start = random.random_range(0..=expected.len());
        let length =
            random.random_range(0..=expected.len() - start).min(random.random_range(0..600));
        expected[start..][..length].fill(1);
        let mut game = Match::new(lengths.iter().map(|&length| Some(vec![0; length])));
        let input = [start, length].map(|it| (it as u32).to_le_bytes());
        game.send_input(&mut program, input.as_flattened()).unwrap();
        assert_eq!(Vec::from_iter(game.records.iter().flatten()).concat(), expected);
    }
}
