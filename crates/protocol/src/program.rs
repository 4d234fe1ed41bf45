//! Programs: WebAssembly modules that an executor runs for a delegation.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::limits::{DEFAULT_FUEL, MAX_MODULE_BYTES, MAX_TICK_PERIOD, MIN_TICK_PERIOD};
use crate::{Error, ProgramHash, check_limit};

/// Starts a transaction that is a call, whose other bytes are the input. No operation has this kind.
pub const CALL_MARKER: u8 = 0x7e;

/// Returns the input, if `transaction` is a call.
#[inline]
pub fn parse_call(transaction: &[u8]) -> Option<&[u8]> {
    transaction.strip_prefix(&[CALL_MARKER])
}

pub fn check_module_size(byte_count: usize) -> Result<(), Error> {
    check_limit("the module's size in bytes", byte_count, MAX_MODULE_BYTES).map_err(|error| {
        error.add_remedy("build it with --release, and with strip = \"debuginfo\" in the profile")
    })
}

impl ProgramHash {
    pub fn compute(module: &[u8]) -> Self {
        Self(blake3::hash(module).into())
    }

    /// Returns the first 8 bytes.
    pub fn truncate(self) -> u64 {
        u64::from_be_bytes(*self.0.first_chunk().expect("a hash has 32 bytes"))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProgramInfo {
    pub hash: ProgramHash,
    /// The size of its module.
    pub byte_count: u32,
}

/// The program of a delegation and of all its successors.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProgramTerms {
    /// The delegation's owner has deployed it.
    pub hash: ProgramHash,
    pub tick_period_ns: Option<u64>,
    /// Makes the random numbers a function of this and the sequence, which anyone can compute.
    /// Without it, each call's seed comes from the executor's secure generator.
    pub random_seed: Option<u64>,
    /// Per call.
    pub fuel_limit: u32,
}

/// What a resume replaces in the successor's `ProgramTerms`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProgramChange {
    pub hash: Option<ProgramHash>,
    pub fuel_limit: Option<u32>,
}

impl ProgramChange {
    pub fn apply_to(self, terms: ProgramTerms) -> ProgramTerms {
        let (hash, fuel_limit) =
            (self.hash.unwrap_or(terms.hash), self.fuel_limit.unwrap_or(terms.fuel_limit));
        ProgramTerms { hash, fuel_limit, ..terms }
    }
}

/// The last replacement of a name's program. Its successors inherit it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProgramUpgrade {
    /// Counts the name's replacements.
    pub number: u32,
    /// Until a checkpoint has the result: the program of the committed state. `ProgramTerms::hash`
    /// is the new one meanwhile, and becomes this again if the upgrade fails.
    pub previous: Option<ProgramHash>,
    /// The previous program runs nothing more, because it may be why a predecessor was resumed.
    pub stops_previous: bool,
}

/// A checkpoint with a success has the upgrade's transaction, and no earlier checkpoint has.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UpgradeResult {
    /// That of the [`ProgramUpgrade`].
    pub number: u32,
    /// Has at most `MAX_PROGRAM_ERROR_BYTES`.
    pub error: Option<String>,
}

impl crate::Terms {
    /// Returns the program that wrote the committed state.
    pub fn get_committed_program(&self) -> Option<ProgramHash> {
        self.upgrade.previous.or(self.program.map(|program| program.hash))
    }
}

/// Starts a `ProgramStatus::error` for which the executor's host is at fault, and not the program.
/// The ledger moves such a match only to executors on which it has not failed.
pub const HOST_FAILURE_PREFIX: &str = "the executor cannot run the program: ";

/// What a checkpoint says of its delegation's program. It replaces the previous checkpoint's.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ProgramStatus {
    /// When the next tick is due, counting `BLOCK_TIME` per height. A successor keeps that phase.
    pub next_tick_ms: Option<u64>,
    /// Why its ticks are not applied. Has at most `MAX_PROGRAM_ERROR_BYTES`.
    pub error: Option<String>,
    /// The ledger does not store it.
    pub upgrade: Option<UpgradeResult>,
    /// The program's view of presence, unless the committed state is known to have it.
    pub connected_slots: Option<u64>,
}

crate::define_layout!(ProgramStatus {
    released: [next_tick_ms] error [],
    added: [
        upgrade,
        connected_slots,
    ],
});

impl ProgramTerms {
    /// A `tick_period` above the maximum becomes the maximum.
    pub fn new(hash: ProgramHash, tick_period: Option<Duration>) -> Self {
        let tick_period_ns =
            tick_period.map(|period| period.min(MAX_TICK_PERIOD).as_nanos() as u64);
        Self { hash, tick_period_ns, random_seed: None, fuel_limit: DEFAULT_FUEL }
    }

    pub fn get_tick_period(&self) -> Option<Duration> {
        self.tick_period_ns.map(Duration::from_nanos)
    }

    pub fn check_limits(&self) -> Result<(), Error> {
        match self.get_tick_period() {
            Some(period) if !(MIN_TICK_PERIOD..=MAX_TICK_PERIOD).contains(&period) => {
                Err(Error::Invalid(format!(
                    "the tick period is {period:?}, but must be from {MIN_TICK_PERIOD:?} to {MAX_TICK_PERIOD:?}"
                )))
            }
            _ => Ok(()),
        }
    }
}
