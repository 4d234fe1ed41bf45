//! The received blocks of the lease's feed, which are consumed in order and in slices.

use std::collections::VecDeque;

use leasehold_protocol::limits::{
    FEED_RETENTION_BLOCKS, LEADER_GRACE_BLOCKS, MAX_LEASE_TTL_BLOCKS,
};
use leasehold_protocol::{FeedBlock, GroupId, Height, LeaseEvent};

/// A drain ends within the 30 s that service managers commonly allow. After these 20 s its
/// remaining delegations move at once, and wait on their new executors until they are loaded.
const MAX_PACED_DRAIN_BLOCKS: u64 = 50;
/// How far a renewal may be ahead of the feed. The voters still have the next block of a live lease's
/// feed, and an executor whose feed has stopped loses its lease.
const MAX_RENEWAL_LEAD_BLOCKS: u64 =
    FEED_RETENTION_BLOCKS - MAX_LEASE_TTL_BLOCKS - LEADER_GRACE_BLOCKS - 1;

#[allow(clippy::large_enum_variant, reason = "an item is only a return value")]
pub(in crate::engine) enum FeedItem {
    Event(Height, LeaseEvent),
    EndOfBlock(Height),
}

#[derive(Default)]
pub(in crate::engine) struct Feed {
    /// The last block whose events have all been consumed.
    height: Height,
    /// The greatest published height that a voter has reported outside the feed.
    reported_height: Height,
    /// Received blocks, from `height + 1` on, with their remaining events.
    blocks: VecDeque<(Height, std::vec::IntoIter<LeaseEvent>)>,
    /// Those of the last received block.
    move_bytes: u64,
    copy_bytes: u64,
    drain_height: Option<Height>,
}

impl Feed {
    pub fn new(height: Height) -> Self {
        Self { height, ..Self::default() }
    }

    pub fn get_height(&self) -> Height {
        self.height
    }

    /// Returns the greatest height that the ledger is known to have published.
    pub fn get_ledger_height(&self) -> Height {
        self.reported_height.max(self.height)
    }

    /// Returns the `reference_height` for a commit without checkpoints. It may name a block that is
    /// not consumed yet, because the self-fence moves only when the feed shows the commit, and so
    /// after every revoke up to that block.
    pub fn get_renewal_height(&self) -> Height {
        self.get_ledger_height().min(self.height + MAX_RENEWAL_LEAD_BLOCKS)
    }

    /// Returns the greatest `reference_height` for a datagram: one TTL ahead, as far as the voters
    /// then keep the feed's next block.
    pub fn get_max_renewal_height(&self, ttl_blocks: u64) -> Height {
        let spare_blocks = MAX_LEASE_TTL_BLOCKS.saturating_sub(ttl_blocks);
        self.height + ttl_blocks.min(MAX_RENEWAL_LEAD_BLOCKS + spare_blocks)
    }

    /// Returns whether `height` is new, and shows that more than one block has yet to arrive.
    pub fn record_ledger_height(&mut self, height: Height) -> bool {
        let next_height = self.height + self.blocks.len() as u64 + 1;
        let is_behind = height > self.reported_height.max(next_height);
        self.reported_height = self.reported_height.max(height);
        is_behind
    }

    pub fn push_block(&mut self, mut block: FeedBlock) {
        // Requests run between a block's events. Once its checkpoints count as committed, they must
        // not use the previous allowance again.
        if matches!(block.events.last(), Some(LeaseEvent::Allowances(_))) {
            block.events.rotate_right(1);
        }
        (self.move_bytes, self.copy_bytes) = (block.move_bytes, block.copy_bytes);
        self.blocks.push_back((block.height, block.events.into_iter()));
    }

    pub fn start_drain(&mut self) {
        self.drain_height.get_or_insert(self.height);
    }

    /// Returns the bytes of grants that may be on their way from this executor to others.
    pub fn get_move_bytes(&self) -> u64 {
        let is_paced = |start| self.height < start + MAX_PACED_DRAIN_BLOCKS;
        if self.drain_height.is_some_and(is_paced) { self.move_bytes } else { u64::MAX }
    }

    /// Returns that of the last block, whether or not the executor drains.
    pub fn get_block_move_bytes(&self) -> u64 {
        self.move_bytes
    }

    pub fn get_copy_bytes(&self) -> u64 {
        self.copy_bytes
    }

    pub fn has_pending_blocks(&self) -> bool {
        !self.blocks.is_empty()
    }

    /// Returns the group, if the next event makes this lease its primary by a switch.
    pub fn peek_switch(&self) -> Option<GroupId> {
        match self.blocks.front()?.1.as_slice().first()? {
            LeaseEvent::Promoted { group, .. } => group.standby.map(|_| group.id),
            _ => None,
        }
    }

    pub fn poll_item(&mut self) -> Option<FeedItem> {
        let (height, events) = self.blocks.front_mut()?;
        if let Some(event) = events.next() {
            return Some(FeedItem::Event(*height, event));
        }
        self.height = *height;
        self.blocks.pop_front();
        Some(FeedItem::EndOfBlock(self.height))
    }
}
