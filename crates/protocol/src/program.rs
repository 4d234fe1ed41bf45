//! Programs: WebAssembly modules that an executor runs for a delegation.

use serde::{Deserialize, Serialize};

use crate::limits::{MAX_MODULE_BYTES, MIN_TICK_PERIOD_MS};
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
    pub tick_period_ms: Option<u32>,
}

impl ProgramTerms {
    pub fn check_limits(&self) -> Result<(), Error> {
        match self.tick_period_ms {
            Some(period_ms) if period_ms < MIN_TICK_PERIOD_MS => Err(Error::Invalid(format!(
                "the tick period is {period_ms} ms, below the minimum of {MIN_TICK_PERIOD_MS}"
            ))),
            _ => Ok(()),
        }
    }
}
