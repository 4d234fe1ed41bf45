//! Times the benchmark's game natively and as a program, over 10,000 matches of 50 records.

use std::hint::black_box;
use std::time::{Duration, Instant};

use leasehold_protocol::limits::DEFAULT_FUEL;
use leasehold_protocol::{KeyList, KeyTable, RecordSet, Sequence, apply_write_set};
use leasehold_runtime::{Call, Cause, CompiledModule, MemoryProtection, Output, Program};
use leasehold_skirmish::{MODULE, rules};
use rand::prelude::*;

const MATCH_COUNT: usize = 10_000;
const ROUND_COUNT: usize = 20;
const TICK: Cause =
    Cause::Tick { number: 1, elapsed_periods: 1, period: Duration::from_millis(100) };

/// Prints the fastest round, since noise only adds time.
fn measure_rounds(name: &str, matches: &mut [RecordSet], mut run_call: impl FnMut(&mut RecordSet)) {
    let durations = (0..ROUND_COUNT).map(|_| {
        let start = Instant::now();
        matches.iter_mut().for_each(&mut run_call);
        start.elapsed() / MATCH_COUNT as u32
    });
    println!("{name}: {:?}", durations.min().unwrap_or_default());
}

fn apply_output(keys: &mut KeyTable, records: &mut RecordSet, output: &Output) {
    apply_write_set(keys, records, (&mut Vec::new(), ()), &output.operations, |_, _, _| {})
        .expect("the writes fit");
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let mut random = StdRng::seed_from_u64(1);
    let mut keys = KeyTable::new(KeyList::new((0..50).map(|index| format!("unit/{index}")))?);
    let mut create_match = || (0..50).map(|_| Some(random.random::<[u8; 64]>())).collect();
    let mut matches: Vec<RecordSet> = (0..MATCH_COUNT).map(|_| create_match()).collect();
    let start = Instant::now();
    let protection = match std::env::args().any(|argument| argument == "--bounds-checks") {
        true => MemoryProtection::BoundsChecks,
        false => MemoryProtection::GuardRegions,
    };
    let mut program = Program::instantiate(&CompiledModule::compile(MODULE, protection)?)?;
    let mut output = Output::default();
    println!("compilation: {:?}", start.elapsed());

    measure_rounds("native tick", &mut matches, |records| {
        rules::apply_tick(records.get_buffers_mut().1.chunks_mut(64));
    });
    measure_rounds("native input", &mut matches, |records| {
        _ = rules::apply_input(records.get_buffers_mut().1.chunks_mut(64), 1, black_box(&[1; 5]));
    });
    for (name, is_tick) in [("program tick", true), ("program input", false)] {
        measure_rounds(name, &mut matches, |records| {
            let input = &random.random::<u64>().to_le_bytes()[..rules::INPUT_BYTES];
            let cause = if is_tick { TICK } else { Cause::Input { slot: 1, input } };
            let call = Call {
                cause,
                sequence: Sequence(1),
                random_seed: 0,
                fuel_limit: DEFAULT_FUEL.into(),
                connected_slots: 0,
                keys: &keys,
                records,
            };
            program.run_call(&call, &mut output).expect("the game does not fail");
            apply_output(&mut keys, records, &output);
        });
        println!("  fuel: {}, write set: {} bytes", output.fuel, output.operations.len());
    }
    // What a standby does instead of running the tick.
    let call = Call {
        cause: TICK,
        sequence: Sequence(1),
        random_seed: 0,
        fuel_limit: DEFAULT_FUEL.into(),
        connected_slots: 0,
        keys: &keys,
        records: &matches[0],
    };
    program.run_call(&call, &mut output)?;
    measure_rounds("write set of a tick", &mut matches, |records| {
        apply_output(&mut keys, records, &output)
    });
    Ok(())
}
