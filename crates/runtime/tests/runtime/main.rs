mod calls;
mod fuel;
mod isolation;
mod random_modules;
mod validation;

use leasehold_protocol::limits::DEFAULT_FUEL;
use leasehold_protocol::{Error, KeyList, KeyTable, RecordSet, Sequence, apply_write_set};
use leasehold_runtime::{Call, Cause, Output, Program, derive_call_seed};

/// `$value` is the address of record 0, and `$input` the input's first byte.
fn assemble_module(declarations: &str, body: &str) -> Vec<u8> {
    wat::parse_str(format!(
        r#"(module {declarations} (memory (export "memory") 2)
            (func (export "leasehold_call_v1") (param $frame i32)
              (local $value i32) (local $input i32) (local $index i32)
              (local.set $value (i32.load offset=48 (local.get $frame)))
              (local.set $input (i32.load8_u (i32.load offset=40 (local.get $frame))))
              {body}))"#
    ))
    .unwrap()
}

fn compile_text(declarations: &str, body: &str) -> Program {
    Program::compile(&assemble_module(declarations, body)).unwrap()
}

/// For the tests with random modules.
fn get_seed_count() -> u64 {
    std::env::var("LEASEHOLD_MODULE_SEEDS").map_or(100, |text| text.parse().unwrap())
}

struct Match {
    keys: KeyTable,
    records: RecordSet,
    sequence: Sequence,
    output: Output,
}

impl Match {
    fn new<V: AsRef<[u8]>>(values: impl IntoIterator<Item = Option<V>>) -> Self {
        let records: RecordSet = values.into_iter().collect();
        let keys = KeyList::new((0..records.len()).map(|index| format!("key/{index}"))).unwrap();
        Self {
            keys: KeyTable::new(keys),
            records,
            sequence: Sequence(0),
            output: Output::default(),
        }
    }

    fn run_call(&mut self, program: &mut Program, cause: Cause<'_>) -> Result<(), Error> {
        let Self { keys, records, sequence, output } = self;
        let call = Call {
            cause,
            sequence: *sequence + 1,
            random_seed: derive_call_seed(7, *sequence),
            fuel_limit: DEFAULT_FUEL.into(),
            connected_slots: 0,
            keys,
            records,
        };
        program.run_call(&call, output)?;
        *sequence += 1;
        let versions = &mut vec![(); records.len()];
        apply_write_set(keys, records, (versions, ()), &output.operations, |_, _, _| {})
    }

    fn send_input(&mut self, program: &mut Program, input: &[u8]) -> Result<(), Error> {
        self.run_call(program, Cause::Input { slot: 0, input })
    }
}

#[track_caller]
fn assert_error<T>(result: Result<T, impl ToString>, expected: &str) {
    let message = result.err().expect("the call must fail").to_string();
    assert!(message.contains(expected), "{message:?} lacks {expected:?}");
}
