//! Runs programs. A call is a pure function from a delegation's records and one input or tick to
//! the operations of a transaction, which the caller then applies like any other.
//!
//! One instance serves all matches of a program. `leasehold_module` instruments it, so that it
//! can be reset after each call at a cost in proportion to what the call wrote.

mod frame;
mod imports;
mod instance;
mod reset;
mod write_set;

use leasehold_protocol::{KeyTable, RecordSet, Sequence, SlotIndex};

pub use self::instance::Program;

/// About one unit per WebAssembly instruction.
pub const MAX_FUEL: u64 = 1_000_000;

#[derive(Clone, Copy, Debug)]
pub struct Call<'a> {
    pub cause: Cause<'a>,
    /// The sequence that the transaction will take.
    pub sequence: Sequence,
    /// Is the same for all calls of a match. With `sequence`, it determines the random numbers.
    pub match_seed: u64,
    pub keys: &'a KeyTable,
    pub records: &'a RecordSet,
}

#[derive(Clone, Copy, Debug)]
pub enum Cause<'a> {
    Input { slot: SlotIndex, input: &'a [u8] },
    Tick { number: u64, elapsed_periods: u32, period_ms: u32 },
}

/// What a call produced. After an error, only `log_lines` and `fuel` have a meaning.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Output {
    pub operations: Vec<u8>,
    /// Present if the call finishes the match.
    pub result: Option<Vec<u8>>,
    pub reply: Option<Vec<u8>>,
    pub log_lines: Vec<String>,
    pub fuel: u64,
}
