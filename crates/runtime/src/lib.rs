//! Runs programs. A call is a pure function from a delegation's records and one input or tick to
//! the operations of a transaction, which the caller then applies like any other.
//!
//! One instance serves all matches of a program. `leasehold_module` instruments it, so that it
//! can be reset after each call at a cost in proportion to what the call wrote.

mod compilation;
mod frame;
mod header;
mod imports;
mod instance;
mod reset;
mod time_limit;
mod traps;
mod write_set;

use std::time::Duration;

use leasehold_protocol::{KeyTable, Recipients, RecordSet, Sequence, SlotIndex};

pub use self::compilation::{
    CodeOptions, CompileError, CompiledModule, MemoryProtection, generate_code,
};
pub use self::instance::Program;
pub use self::time_limit::{MAX_UNTIMED_FUEL, set_epoch_handler, start_epoch_thread};

/// Allocates the calling thread's signal stack of 256 KiB. Otherwise its first call into a program
/// does, and panics if the programs have used up a limit on address space.
pub fn prepare_thread() {
    wasmtime::Engine::tls_eager_initialize();
}

/// Returns the seed of a call in a match with a public seed. It applies the finalizer of
/// MurmurHash3, so that the streams of consecutive calls are unrelated.
pub fn derive_call_seed(match_seed: u64, sequence: Sequence) -> u64 {
    let mut value = match_seed ^ sequence.0.wrapping_mul(0x9e37_79b9_7f4a_7c15);
    value = (value ^ (value >> 33)).wrapping_mul(0xff51_afd7_ed55_8ccd);
    value = (value ^ (value >> 33)).wrapping_mul(0xc4ce_b9fe_1a85_ec53);
    value ^ (value >> 33)
}

#[derive(Clone, Copy, Debug)]
pub struct Call<'a> {
    pub cause: Cause<'a>,
    /// The sequence that the transaction will take.
    pub sequence: Sequence,
    pub random_seed: u64,
    pub fuel_limit: u64,
    /// The program's view of presence. It includes the change of a `Cause::Presence`.
    pub connected_slots: u64,
    pub keys: &'a KeyTable,
    pub records: &'a RecordSet,
}

#[derive(Clone, Copy, Debug)]
pub enum Cause<'a> {
    Input {
        slot: SlotIndex,
        input: &'a [u8],
    },
    Tick {
        number: u64,
        elapsed_periods: u32,
        period: Duration,
    },
    /// The first call of a program that replaces another.
    Upgrade,
    Presence {
        slot: SlotIndex,
        is_connected: bool,
    },
}

/// What a call produced. After an error, only `log_lines` and `fuel` have a meaning.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Output {
    pub operations: Vec<u8>,
    /// Present if the call finishes the match.
    pub result: Option<Vec<u8>>,
    pub reply: Option<Vec<u8>>,
    pub messages: Vec<(Recipients, Vec<u8>)>,
    pub log_lines: Vec<String>,
    pub fuel: u64,
}
