//! Lets the other nodes execute a block's transactions before it is sealed.
//!
//! Decoding 40,000 modeled checkpoints takes a good part of a block time. After the seal it would
//! add itself to the commit lag twice, on the leader and then on the followers. A preview is only a
//! hint: `State::continue_block` discards one that is not the start of the logged block.

use std::collections::VecDeque;

use bytes::Bytes;
use leasehold_ledger_state::{BlockPrefix, ReadSet, State};
use leasehold_protocol::wire::{decode_value, encode_value};
use leasehold_protocol::{Checkpoint, StateHash};
use serde::{Deserialize, Serialize};

use crate::Output;
use crate::prefetch::create_prefetches;

/// Previews send a block's bytes a second time, which pays only if they are slow to execute. These
/// are the bytes that each kind of work is worth, at about 50 per microsecond.
const BYTES_PER_MODELED_CHECKPOINT: usize = 512;
const BYTES_PER_KEY_CHANGE: usize = 256;

#[derive(Serialize, Deserialize)]
pub(crate) enum Preview {
    /// Those from `first_index` on of the block that the leader is building.
    Transactions { parent_hash: StateHash, first_index: u32, transactions: Vec<Bytes> },
    /// Those of transactions that the leader has queued.
    Reads(ReadSet),
}

impl Preview {
    pub fn encode(&self) -> Bytes {
        encode_value(self).into()
    }
}

/// Returns the bytes of previews that the execution time of `checkpoint` justifies.
pub(crate) fn compute_preview_allowance(checkpoint: &Checkpoint) -> usize {
    let key_change_count = (checkpoint.key_changes.as_ref())
        .map_or(0, |changes| changes.removed.len() + changes.inserted.len());
    usize::from(checkpoint.model.is_some()) * BYTES_PER_MODELED_CHECKPOINT
        + key_change_count * BYTES_PER_KEY_CHANGE
}

/// Ignores transactions that continue neither `parent` nor `prefix`.
pub(crate) fn handle_preview(
    prefix: &mut Option<BlockPrefix>,
    parent: &State,
    data: &[u8],
    outputs: &mut VecDeque<Output>,
) {
    match decode_value(data) {
        Ok(Preview::Transactions { parent_hash, first_index, transactions })
            if parent_hash == parent.get_hash() =>
        {
            extend_prefix(prefix, parent, first_index, &transactions);
        }
        Ok(Preview::Reads(reads)) => outputs.extend(create_prefetches(&reads)),
        _ => {}
    }
}

fn extend_prefix(
    prefix: &mut Option<BlockPrefix>,
    parent: &State,
    first_index: u32,
    transactions: &[Bytes],
) {
    if first_index == 0 {
        *prefix = parent.find_next_block_version().map(|version| parent.begin_prefix(version));
    }
    if let Some(continued) =
        prefix.as_mut().filter(|it| it.count_transactions() == first_index as usize)
        && continued.apply_transactions(transactions).is_err()
    {
        *prefix = None;
    }
}

#[test]
fn preview_format_is_pinned() {
    leasehold_formats::Format::new("peer-preview", leasehold_protocol::wire::PEER_VERSION)
        .add_type::<Preview>("preview")
        .assert_pinned_since(leasehold_protocol::VersionRange::SUPPORTED.min.into());
}
