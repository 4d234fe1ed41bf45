//! The settled view and its changes.

use leasehold_protocol::{self as protocol, ChangeBlock, ChangeCause};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::Base64;

/// One record of the settled view after a block. Without a `value` and a `held_credit`, the record
/// has left the view.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Change {
    pub height: u64,
    /// The leader's wall clock when it sealed the block. Null with the cause `existing`.
    pub sealed_unix_ms: Option<u64>,
    pub key: String,
    /// Null if the record is absent or private.
    pub value: Option<Base64>,
    /// `HEIGHT.INDEX` of the transaction that last changed the value.
    #[schema(example = "1042.7")]
    pub version: Option<String>,
    /// The number of the first delegation of the lineage that locks the record.
    pub delegation: Option<u64>,
    /// The sum of the credits that have yet to be added to the record, in decimal. Null if it is 0.
    #[schema(example = "250")]
    pub held_credit: Option<String>,
    pub cause: ChangeCause,
    /// The ID of a write's signer, or of the owner of the delegation that caused the change.
    pub principal: Option<u32>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ChangesResponse {
    /// By height, and then by key.
    pub changes: Vec<Change>,
    /// The `after` of the next request.
    pub next_height: u64,
    /// The archive's last height. More changes may exist if it exceeds `next_height`.
    pub height: u64,
    /// The archive has every change after this height.
    pub oldest_height: u64,
}

/// A part of the settled view at one height.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SettledPage {
    /// The `height` of the next request. Changes continue after it.
    pub height: u64,
    /// In key order, with the cause `existing`.
    pub records: Vec<Change>,
    /// The `after` of the next request. Null on the last page.
    pub next_key: Option<String>,
}

/// All changes of one block under a prefix.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ChangeEvent {
    pub height: u64,
    pub changes: Vec<Change>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ArchiveStatus {
    /// False while it loads the settled view, or copies what it lacks from another archive.
    pub is_serving: bool,
    /// It has yet to copy what the other archives have of the gaps in its recordings.
    pub lacks_recordings: bool,
    /// It has every change after this height. Null while it has no history.
    pub oldest_height: Option<u64>,
    /// The last height whose changes it has.
    pub height: Option<u64>,
    pub history_bytes: u64,
    /// The byte limit, or a loss of history, has moved `oldest_height` into the retention period.
    pub has_gap: bool,
    /// The least height as of which it can produce a backup.
    pub oldest_backup_height: Option<u64>,
}

impl Change {
    /// `change` is one of those of `block`.
    pub fn new(block: &ChangeBlock, change: &protocol::Change) -> Self {
        Self {
            height: block.height.0,
            sealed_unix_ms: (change.cause != ChangeCause::Existing).then_some(block.sealed_unix_ms),
            key: change.key.clone(),
            value: change.value.as_deref().map(Base64::from),
            version: change.version.map(|version| version.to_string()),
            delegation: change.delegation.map(|number| number.0),
            held_credit: (change.held_credit > 0).then(|| change.held_credit.to_string()),
            cause: change.cause,
            principal: change.principal.map(|id| id.0),
        }
    }
}

pub fn convert_changes(blocks: &[ChangeBlock]) -> impl Iterator<Item = Change> {
    blocks.iter().flat_map(|block| block.changes.iter().map(|change| Change::new(block, change)))
}

impl From<protocol::ArchiveStatus> for ArchiveStatus {
    fn from(status: protocol::ArchiveStatus) -> Self {
        Self {
            is_serving: status.is_serving,
            lacks_recordings: status.lacks_recordings,
            oldest_height: status.oldest_height.map(|height| height.0),
            height: status.height.map(|height| height.0),
            history_bytes: status.history_bytes,
            has_gap: status.has_gap,
            oldest_backup_height: status.oldest_backup_height.map(|height| height.0),
        }
    }
}
