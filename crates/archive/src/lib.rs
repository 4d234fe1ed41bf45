//! What an archive keeps on disk: the changes of the settled view, recent blocks and snapshots, and
//! [`recordings`].
//!
//! One thread runs the [`Archiver`], which stores the node's confirmed blocks or copies from another
//! archive. Any thread reads through the [`Archive`]. An error of the kind `InvalidData` means that
//! a file is corrupt.

mod archive;
mod archiver;
mod blocks;
mod change_log;
mod copying;
mod database;
mod files;
#[cfg(test)]
mod format_test;
mod height_log;
mod history;
mod key_index;
mod log_repair;
mod page;
pub mod recordings;
mod recovery_stream;

pub use archive::{Archive, Progress, Settings};
pub use archiver::{Archiver, FetchLedgerHeight, Input};
pub use copying::{Peer, StartRegistry};
pub use database::MAX_OPEN_FILES;
pub use history::History;
pub use recovery_stream::{RecoveryStream, read_recovery_stream};
