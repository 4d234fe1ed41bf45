//! The contract between ledger nodes, executors and clients: types, limits and encodings.
//!
//! Serialized types use postcard, so the order of fields and variants is part of the format.
//! A change needs a new [`wire::WIRE_VERSION`] or [`TRANSACTION_VERSION`].

mod block;
mod budget;
mod checkpoint;
mod delegation;
mod error;
mod feed;
mod genesis;
mod group;
mod ids;
pub mod import;
mod key_list;
mod key_preamble;
mod key_table;
pub mod limits;
mod log;
mod operation;
pub mod prefetch;
mod principal;
mod program;
mod query;
mod quota;
mod record_credit;
mod record_set;
mod scope;
mod signing;
mod sorting;
mod temporary;
mod time;
mod token;
mod transaction;
mod unreachable;
pub mod varint;
pub mod wire;
mod write_credit;

pub use block::*;
pub use budget::*;
pub use checkpoint::*;
pub use delegation::*;
pub use error::*;
pub use feed::*;
pub use genesis::*;
pub use group::*;
pub use ids::*;
pub use key_list::*;
pub use key_preamble::*;
pub use key_table::*;
pub use log::*;
pub use operation::*;
pub use principal::*;
pub use program::*;
pub use query::*;
pub use quota::*;
pub use record_credit::*;
pub use record_set::*;
pub use scope::*;
pub use signing::*;
pub use sorting::sort_items;
pub use temporary::*;
pub use time::*;
pub use token::*;
pub use transaction::*;
pub use unreachable::*;
pub use write_credit::*;
