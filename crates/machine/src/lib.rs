//! Applies transactions, deterministically and without I/O.
//!
//! [`Transition`] applies one transaction's operations, on the ledger and on executors.
//! [`DelegationMachine`] holds one delegation's applied state, and describes each change to it
//! with a log entry. Neither knows of leases, connections, tokens or time.

mod delegation;
mod slots;
mod transition;
mod undo;
mod version;

pub use delegation::{
    Applied, DelegationMachine, DelegationSize, Submission, Writer, count_key_charge,
};
pub use slots::{Slot, SlotPosition, SlotProgress};
pub use transition::{Changes, Constraints, Transition};
