//! Fuzzes the instrumentation: a reused instance must equal a new instance of the original module.

use leasehold_module::{MAX_GUEST_PAGES, MEMORY_PAGES, PAGE_BYTES};
use leasehold_runtime::{CompiledModule, MemoryProtection, Program};
use rand::prelude::*;
use wasmtime::{Engine, Instance, Module, Store};

use crate::Match;

const FRAME_START: usize = MAX_GUEST_PAGES * PAGE_BYTES;
const WINDOW_BYTES: usize = 4096;
const TYPES: [&str; 5] = ["i32", "i64", "f32", "f64", "v128"];

/// Prefers the boundaries of blocks, pages, the frame and the memory. Depends on the input.
fn generate_address(random: &mut StdRng) -> String {
    let base = match random.random_range(0..40) {
        0 => MEMORY_PAGES * PAGE_BYTES,
        1 => random.random::<u32>() as usize,
        2..6 => FRAME_START + PAGE_BYTES,
        6..16 => PAGE_BYTES * random.random_range(1..MAX_GUEST_PAGES - 1),
        _ => 256 * random.random_range(1..WINDOW_BYTES / 256),
    };
    let base = base.saturating_sub(random.random_range(0..20));
    format!("(i32.add (i32.const {base}) (i32.and (local.get $input) (i32.const 7)))")
}

/// Floats are finite, since the original module does not canonicalize NaNs.
fn generate_value(random: &mut StdRng, value_type: &str) -> String {
    let integer = match random.random_range(0..3) {
        0 => format!("(i64.const {})", random.random::<i64>()),
        1 => {
            format!("(i64.load offset={} {})", random.random_range(0..3), generate_address(random))
        }
        _ => "(i64.add (global.get $i64) (i64.extend_i32_u (local.get $input)))".to_owned(),
    };
    match value_type {
        "i64" => integer,
        "v128" => format!(
            "(i64x2.add (global.get $v128) (v128.load32_lane 1 {} (i64x2.splat {integer})))",
            generate_address(random)
        ),
        "i32" => format!("(i32.wrap_i64 {integer})"),
        _ => format!(
            "({value_type}.add (global.get ${value_type}) ({value_type}.convert_i64_s {integer}))"
        ),
    }
}

fn generate_statement(random: &mut StdRng) -> String {
    let (address, value_type) = (generate_address(random), *TYPES.choose(random).unwrap());
    let value = generate_value(random, value_type);
    let length = [0, 1, 9, 255, 256, 257, 700, 66_000].choose(random).unwrap();
    match random.random_range(0..8) {
        0 => format!("(memory.fill {address} (local.get $input) (i32.const {length}))"),
        1 => format!("(memory.copy {address} {} (i32.const {length}))", generate_address(random)),
        2 => format!("(global.set ${value_type} {value})"),
        3 => format!(
            "(if (i32.and (local.get $input) (i32.const {})) (then {}))",
            8 << random.random_range(0..4),
            generate_statement(random)
        ),
        _ => {
            let widths: &[&str] = match value_type {
                "i32" => &["", "8", "16"],
                "i64" => &["", "8", "16", "32"],
                "v128" => &["", "", "8_lane", "16_lane", "32_lane", "64_lane"],
                _ => &[""],
            };
            let (width, offset) = (
                widths.choose(random).unwrap(),
                [0, 0, 1, 48, 49, 60, 250, 300].choose(random).unwrap(),
            );
            let lane = if width.ends_with("lane") { "1" } else { "" };
            format!("({value_type}.store{width} offset={offset} {lane} {address} {value})")
        }
    }
}

/// The module ends by making the first `WINDOW_BYTES` of its memory the value of record 0.
fn generate_module(random: &mut StdRng, page_count: usize) -> Vec<u8> {
    let mut generate_body = || (0..6).map(|_| generate_statement(random)).collect::<String>();
    let (callee, body) = (generate_body(), generate_body());
    let globals = TYPES.map(|name| {
        let value = if name == "v128" { "i64x2 3 4" } else { "3" };
        format!("(global ${name} (mut {name}) ({name}.const {value}))")
    });
    let globals = globals.concat();
    let data = "initial data".repeat(200);
    wat::parse_str(format!(
        r#"(module (memory (export "memory") {page_count}) {globals}
            (data (i32.sub (i32.const 120) (i32.mul (i32.const 4) (i32.const 5))) "{data}")
            (func $callee (param $input i32) (local f64 i64) {callee})
            (func (export "leasehold_call_v1") (param $frame i32) (local $input i32)
              (local.set $input (i32.load8_u offset=56 (local.get $frame)))
              {body} (call $callee (local.get $input))
              (i64.store offset=48 (local.get $frame) (i64.const {}))))"#,
        WINDOW_BYTES << 32
    ))
    .unwrap()
}

#[test]
fn equals_a_new_instance_of_the_original_module() {
    let seed_count = crate::get_seed_count();
    let (engine, mut outcome_counts) = (Engine::default(), [0; 2]);
    for seed in 0..seed_count {
        let create_module =
            |page_count| generate_module(&mut StdRng::seed_from_u64(seed), page_count);
        let protection =
            [MemoryProtection::GuardRegions, MemoryProtection::BoundsChecks][seed as usize % 2];
        let compiled = CompiledModule::compile(&create_module(2), protection).unwrap();
        let mut program = Program::instantiate(&compiled).unwrap();
        let original = Module::new(&engine, create_module(MEMORY_PAGES)).unwrap();
        let initial_memory = program.get_memory().to_vec();
        for input in StdRng::seed_from_u64(seed).random::<[u8; 4]>() {
            let mut store = Store::new(&engine, ());
            let instance = Instance::new(&mut store, &original, &[]).unwrap();
            let memory = instance.get_memory(&mut store, "memory").unwrap();
            memory.data_mut(&mut store)[FRAME_START + 56] = input;
            let call = instance.get_typed_func::<u32, ()>(&mut store, "leasehold_call_v1").unwrap();
            let status = call.call(&mut store, FRAME_START as u32);
            let expected = status.ok().map(|()| &memory.data(&store)[..WINDOW_BYTES]);

            let mut game = Match::new([None::<[u8; 0]>]);
            let actual =
                game.send_input(&mut program, &[input]).ok().and(game.records.get_value(0));
            assert!(actual == expected, "seed {seed}: the results differ");
            assert!(program.get_memory() == initial_memory, "seed {seed}: a write survived");
            outcome_counts[usize::from(expected.is_some())] += 1;
        }
    }
    assert!(outcome_counts.iter().all(|&count| count > seed_count / 2), "{outcome_counts:?}");
}
