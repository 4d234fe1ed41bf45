//! The settled view of the ledger and its changes, which archives store and serve.
//!
//! The settled view has the records of an anonymous listing, without the periodic checkpoints: a
//! locked record keeps its value until its delegation settles. Every query is stateless, so its
//! next page may come from any archive.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::limits::MAX_KEY_BYTES;
use crate::{DelegationNumber, Error, Height, PrincipalId, Version, check_key, check_limit};

/// A page ends with the change that brings it to this size.
pub const MAX_HISTORY_PAGE_BYTES: usize = 1024 * 1024;

/// One record of the settled view after a block.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Change {
    pub key: String,
    /// `None` if the record is absent or private.
    pub value: Option<Bytes>,
    /// Present with `value`.
    pub version: Option<Version>,
    /// The first delegation of the lineage that locks the record.
    pub delegation: Option<DelegationNumber>,
    /// The sum of the credits that have yet to be added to the record, up to `u64::MAX`.
    pub held_credit: u64,
    pub cause: ChangeCause,
    /// The signer of a write, or the owner of the delegation that locked, changed or paid the record.
    pub principal: Option<PrincipalId>,
}

impl Change {
    /// Whether the record has left the settled view, so that a mirror deletes it.
    pub fn is_removal(&self) -> bool {
        self.value.is_none() && self.held_credit == 0
    }

    /// Returns about the size of its encoding.
    pub fn count_bytes(&self) -> usize {
        const OTHER_FIELD_BYTES: usize = 32;
        self.key.len() + self.value.as_ref().map_or(0, Bytes::len) + OTHER_FIELD_BYTES
    }
}

/// If a block changes a record several times, this is the cause of the last change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum ChangeCause {
    /// No change: the record is part of a listing of the settled view.
    Existing,
    /// A direct write, or an operation of a request that delegates or adds keys.
    Write,
    /// A delegation has locked the record: at its start, at a resume, or as an added key.
    Lock,
    /// Its delegation has handed the record back.
    Return,
    /// Its delegation has reverted to its last checkpoint.
    Revert,
    /// Its delegation has released the record, and continues.
    Release,
    /// The record stays locked, and has its value of a checkpoint that settles its delegation.
    Checkpoint,
    /// A credit, a refund, a late fee or the remainder of a temporary record was paid or is held.
    Payment,
    /// An outcome has deleted a temporary record.
    Cleanup,
    /// The record has become private.
    Private,
    /// The record is no longer private.
    Public,
}

impl ChangeCause {
    /// Returns the name that the command line and the HTTP API report.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Existing => "existing",
            Self::Write => "write",
            Self::Lock => "lock",
            Self::Return => "return",
            Self::Revert => "revert",
            Self::Release => "release",
            Self::Checkpoint => "checkpoint",
            Self::Payment => "payment",
            Self::Cleanup => "cleanup",
            Self::Private => "private",
            Self::Public => "public",
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangeBlock {
    pub height: Height,
    /// The leader's wall clock at the seal, or 0 in a listing of the settled view.
    pub sealed_unix_ms: u64,
    /// At most one for each key, in key order.
    pub changes: Vec<Change>,
}

/// An archive answers each with a [`ChangePage`] of at most `limit` changes, which may be shorter.
/// A height before its oldest one is `Error::Gap`, and one that a restore has lost is
/// `Error::ChainMismatch`. After `Error::Unavailable`, another archive may have the answer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HistoryQuery {
    /// The changes of the blocks after `after_height`. Of the first of them, only those after
    /// `after_key`. Waits for that block.
    Changes { prefix: String, after_height: Height, after_key: Option<String>, limit: u32 },
    /// The settled view at `height`, or at the archive's last height, as one block. It is complete
    /// once a page has no `next_key`.
    Records { prefix: String, height: Option<Height>, after_key: Option<String>, limit: u32 },
    /// The changes of one key after `after_height`, or all that are retained. They are complete
    /// once `next_height` is the answer's height.
    Key { key: String, after_height: Option<Height>, limit: u32 },
}

impl HistoryQuery {
    /// Returns the height after which the changes start, or that of the view.
    pub fn get_height(&self) -> Option<Height> {
        match *self {
            Self::Changes { after_height, .. } => Some(after_height),
            Self::Records { height, .. } | Self::Key { after_height: height, .. } => height,
        }
    }

    pub fn check_fields(&self) -> Result<(), Error> {
        let limit = match self {
            Self::Changes { prefix, after_key, limit, .. }
            | Self::Records { prefix, after_key, limit, .. } => {
                check_limit("the prefix's size in bytes", prefix.len(), MAX_KEY_BYTES)?;
                after_key.as_deref().map_or(Ok(()), check_key).map(|()| *limit)?
            }
            Self::Key { key, limit, .. } => check_key(key).map(|()| *limit)?,
        };
        match limit {
            0 => Err(Error::Invalid("limit must not be 0".to_owned())),
            _ => Ok(()),
        }
    }
}

/// The height of its answer is the archive's last one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangePage {
    /// By ascending height. None of them is empty.
    pub blocks: Vec<ChangeBlock>,
    /// The `after_height` of the next query, or the `height` of `HistoryQuery::Records`.
    pub next_height: Height,
    /// The `after_key` of the next query. If it is present, the block after `next_height`, or the
    /// settled view, is incomplete.
    pub next_key: Option<String>,
    /// The archive has every change after this height.
    pub oldest_height: Height,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchiveStatus {
    /// False while it loads the settled view, or copies what it lacks from another archive.
    pub is_serving: bool,
    /// Its history does not reach its node's blocks, so only a copy or a new start can continue it.
    pub lacks_history: bool,
    /// It has the settled view at this height and every change from there through `height`. Both
    /// are `None` while it has no history.
    pub oldest_height: Option<Height>,
    pub height: Option<Height>,
    pub history_bytes: u64,
    /// The byte limit, or a loss of history, has moved `oldest_height` into the retention period.
    pub has_gap: bool,
    /// It can produce a backup as of any height from this one through `height`.
    pub oldest_backup_height: Option<Height>,
    /// It has synced the changes of the voters' log entries up to this index.
    pub stored_log_index: u64,
    /// The first half of the key that signs its `NodeOperation::CopyRecordings`.
    pub copy_key_prefix: [u8; 16],
    /// It has yet to copy what the other archives have of its recordings' gaps.
    pub lacks_recordings: bool,
}

/// `archives` are the addresses of those that the caller knows.
pub fn create_no_archive_error(archives: &[&str]) -> Error {
    Error::Invalid(match archives {
        [] => {
            "history needs an archive, and none is configured: name it in the client's profile or \
             options, add `[[archive]]` to the host list, or start `leasehold dev` with `--archives 1`"
                .to_owned()
        }
        _ => ["this node is no archive: request history from ", &archives.join(" or ")].concat(),
    })
}
