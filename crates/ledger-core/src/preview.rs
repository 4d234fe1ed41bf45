//! Lets the other nodes execute a block's transactions before it is sealed.
//!
//! Decoding 40,000 modeled checkpoints takes a good part of a block time. After the seal it would
//! add itself to the commit lag twice, on the leader and then on the followers. A preview is only a
//! hint: `State::continue_block` discards one that is not the start of the logged block.

use bytes::Bytes;
use leasehold_ledger_state::{BlockPrefix, State};
use leasehold_protocol::StateHash;
use leasehold_protocol::wire::{decode_value, encode_value};
use serde::{Deserialize, Serialize};

/// The transactions from `first_index` on of the block that the leader is building.
#[derive(Serialize, Deserialize)]
pub(crate) struct Preview {
    pub parent_hash: StateHash,
    pub first_index: u32,
    pub transactions: Vec<Bytes>,
}

impl Preview {
    pub fn encode(&self) -> Bytes {
        encode_value(self).into()
    }
}

/// Executes the preview in `data`, unless it continues neither `parent` nor `prefix`.
pub(crate) fn extend_prefix(prefix: &mut Option<BlockPrefix>, parent: &State, data: &[u8]) {
    let Ok(Preview { parent_hash, first_index, transactions }) = decode_value(data) else { return };
    if parent_hash != parent.get_hash() {
        return;
    }
    if first_index == 0 {
        *prefix = parent.find_next_block_version().map(|version| parent.begin_prefix(version));
    }
    if let Some(continued) =
        prefix.as_mut().filter(|it| it.count_transactions() == first_index as usize)
        && continued.apply_transactions(&transactions).is_err()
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
