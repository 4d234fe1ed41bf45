//! The ledger's state machine. It is deterministic, does no I/O, and has the height as its clock.
//!
//! [`State`] is a persistent value: a clone is O(1) and never changes with its original. A leader
//! derives the next state through a [`PendingBlock`], and a follower with [`State::apply_block`].

mod admission;
mod allowances;
mod change_group;
mod changes;
mod contents;
mod copy_quotas;
mod delegation;
mod effects;
mod execute;
mod fixed_limits;
mod generation;
mod genesis;
mod groups;
mod import;
mod intake;
mod limits;
mod lineage;
mod listing;
mod load;
mod logged_changes;
mod packed_version;
mod parallel;
mod payload;
mod payments;
mod prefix_keys;
mod prefixes;
mod privacy;
mod query;
mod recordings;
mod records;
mod recount;
mod restore;
mod retention;
mod rules;
mod snapshot;
mod state;
mod store;
mod tables;
mod token_rights;
mod upgrade;
mod usage;
mod watches;

pub use changes::SettledView;
pub use copy_quotas::CopyQuotas;
pub use effects::{BlockEffects, Expiries, IncludedTransaction, Revert};
pub use execute::{BlockPrefix, PendingBlock, ReadSet, Revoke, RevokeAuthor};
pub use fixed_limits::list_fixed_limits;
pub use import::check_import;
pub use listing::Listing;
pub use parallel::limit_execution_cores;
pub use payload::{has_payload, validate_payload};
pub use prefix_keys::PrefixKeys;
pub use privacy::Viewer;
pub use query::estimate_max_answer_bytes;
pub use recordings::RecordedDelegation;
pub use rules::Rules;
pub use snapshot::{
    CreateStore, StoreId, create_memory_store, discard_pages, has_rows_format, is_corrupt_snapshot,
    receive_transfer,
};
pub use state::{LATE_RENEWAL_BLOCKS, Lease, State};
pub use store::{
    MAX_RANGE_DELETIONS, Page, RangePart, RecordStore, SharedPage, StoreChange,
    count_uncached_reads, read_range_pages,
};
pub use watches::{CheckpointChange, WatchKeys};
