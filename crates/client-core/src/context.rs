//! The mechanisms that handles share.

use crate::batches::Batches;
use crate::environment::Environment;
use crate::executors::Executors;
use crate::ledger::Ledger;
use crate::relays::Relays;

/// Everything that a handle can act on.
pub(crate) struct Context {
    pub environment: Environment,
    pub ledger: Ledger,
    pub executors: Executors,
    pub batches: Batches,
    pub relays: Relays,
}
