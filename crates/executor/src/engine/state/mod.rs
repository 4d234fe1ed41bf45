//! The delegations that this executor serves, with their schedule and capacity.

pub(super) mod capacity;
pub(super) mod code_key;
pub(super) mod committed;
pub(super) mod delegation;
pub(super) mod delegations;
pub(super) mod ids;
pub(super) mod prefetch;
pub(super) mod presence;
pub(super) mod recorder;
pub(super) mod schedule;
pub(super) mod timer;
pub(super) mod update_log;
pub(super) mod write_costs;
