//! The identity of a program's compiled code.

use leasehold_protocol::{ProgramHash, ProgramTerms};
use leasehold_runtime::MAX_UNTIMED_FUEL;
use serde::{Deserialize, Serialize};

/// Identifies the machine code of a match.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(in crate::engine) struct CodeKey {
    pub hash: ProgramHash,
    pub has_time_limit: bool,
}

impl From<ProgramTerms> for CodeKey {
    fn from(terms: ProgramTerms) -> Self {
        Self { hash: terms.hash, has_time_limit: terms.fuel_limit > MAX_UNTIMED_FUEL }
    }
}
