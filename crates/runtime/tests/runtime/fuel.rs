//! Fuzzes the metering: it must count what wasmtime's own does on the original module.

use std::sync::atomic::{AtomicU32, Ordering};

use leasehold_protocol::Sequence;
use leasehold_protocol::limits::DEFAULT_FUEL;
use leasehold_runtime::{Call, Cause, CodeOptions, CompiledModule, MemoryProtection, Program};
use rand::prelude::*;
use wasmtime::{Config, Engine, Instance, Module, OperatorCost, Store};

use crate::{Match, assemble_module, assert_error, compile_text};

/// Steps a random generator, and yields its two highest bits.
const DRAW: &str = "(global.set $state (i32.add (i32.mul (global.get $state) (i32.const 1664525)) (i32.const 1013904223)))
    (i32.shr_u (global.get $state) (i32.const 30))";

/// `depth` counts the enclosing blocks, so a branch to it returns.
fn generate_statements(random: &mut StdRng, depth: u32, call: &str) -> String {
    let statement_count = random.random_range(0..4) + u32::from(depth < 2);
    let generate_statement = |_| {
        let [first, second, third] = [(); 3].map(|()| random.random_range(0..=depth));
        let kind = random.random_range([8..16, 0..16, 0..16, 0..16, 0..8][depth as usize].clone());
        let mut generate_body = || generate_statements(random, depth + 1, call);
        match kind {
            0 => format!("{DRAW} drop "),
            1 => call.to_owned(),
            2 | 3 => format!("{DRAW} i32.eqz br_if {first} "),
            4 => format!("{DRAW} br_table {first} {second} {third} "),
            5 => format!("br {first} "),
            6 => format!("{DRAW} (if (then) (else return)) "),
            7 => format!("(block (result i32) {DRAW} {DRAW} br_if 0 i32.clz) drop "),
            8 | 9 => format!("(block {}) ", generate_body()),
            10 | 11 => format!("(loop {} {DRAW} br_if 0) ", generate_body()),
            12 | 13 => format!("{DRAW} (if (then {})) ", generate_body()),
            _ => format!("{DRAW} (if (then {}) (else {})) ", generate_body(), generate_body()),
        }
    };
    (0..statement_count).map(generate_statement).collect()
}

fn generate_module(random: &mut StdRng) -> Vec<u8> {
    let [inner, outer] = ["", "call $inner "].map(|call| generate_statements(random, 0, call));
    wat::parse_str(format!(
        r#"(module (memory (export "memory") 1) (global $state (mut i32) (i32.const 1))
            (func $inner {inner}) (func $outer {outer})
            (func (export "leasehold_call_v1") (param i32) {}))"#,
        "call $outer ".repeat(20)
    ))
    .unwrap()
}

#[test]
fn counts_the_same_fuel_as_wasmtime_on_random_control_flow() {
    let prices = OperatorCost { Br: 4, BrIf: 2, BrTable: 8, ..OperatorCost::new() };
    let engine = Engine::new(Config::new().consume_fuel(true).operator_cost(prices)).unwrap();
    let (seed_count, mut outcome_counts) = (3 * crate::get_seed_count(), [0; 2]);
    for seed in 0..seed_count {
        let module = generate_module(&mut StdRng::seed_from_u64(seed));
        let (mut store, original) =
            (Store::new(&engine, ()), Module::new(&engine, &module).unwrap());
        let instance = Instance::new(&mut store, &original, &[]).unwrap();
        store.set_fuel(DEFAULT_FUEL.into()).unwrap();
        let call = instance.get_typed_func::<u32, ()>(&mut store, "leasehold_call_v1").unwrap();
        let status = call.call(&mut store, 0);
        let expected = status.ok().map(|()| u64::from(DEFAULT_FUEL) - store.get_fuel().unwrap());

        let mut game = Match::new([Some([0])]);
        let status = game.send_input(&mut Program::compile(&module).unwrap(), &[]);
        assert_eq!(status.ok().map(|()| game.output.fuel), expected, "seed {seed}");
        outcome_counts[usize::from(expected.is_some())] += 1;
    }
    assert!(outcome_counts.iter().all(|&count| count > seed_count / 20), "{outcome_counts:?}");
}

/// No loop and no function starts while the recursion returns.
#[test]
fn limits_the_work_after_a_deep_recursion() {
    let declarations = format!(
        "(global $sum (mut i32) (i32.const 0))
         (func $recurse (param $depth i32)
           (if (local.get $depth) (then (call $recurse (i32.sub (local.get $depth) (i32.const 1))))) {})",
        "(global.set $sum (i32.add (global.get $sum) (local.get $depth)))".repeat(500)
    );
    let mut program = compile_text(&declarations, "(call $recurse (i32.const 1000))");
    assert_error(Match::new([Some([0])]).send_input(&mut program, &[]), "units of fuel");
}

#[test]
fn traps_a_call_that_exceeds_the_time_limit() {
    let module = assemble_module("", "(loop $again (br_if $again (local.get $input)))");
    let options = CodeOptions { protection: MemoryProtection::GuardRegions, has_time_limit: true };
    let program = &mut Program::instantiate(&CompiledModule::compile(&module, options).unwrap());
    let (program, mut game) = (program.as_mut().unwrap(), Match::new([Some(b"")]));
    let call = Call {
        cause: Cause::Input { slot: 0, input: &[1] },
        sequence: Sequence(1),
        random_seed: 0,
        fuel_limit: 1 << 50,
        connected_slots: 0,
        keys: &game.keys,
        records: &game.records,
    };
    static EPOCH_COUNT: AtomicU32 = AtomicU32::new(0);
    leasehold_runtime::set_epoch_handler(|| _ = EPOCH_COUNT.fetch_add(1, Ordering::Relaxed));
    assert_error(program.run_call(&call, &mut game.output), "took more than 2s");
    assert!(EPOCH_COUNT.load(Ordering::Relaxed) > 1);
    game.send_input(program, &[0]).unwrap();
}
