//! Lets a standby send the final checkpoints that its primary cannot send before a revoke's deadline.
//!
//! Each block must show that a revoked delegation advances, or that it waits only for the ledger or
//! the standby. The primary's heartbeats name the height at which that evidence expires. The standby
//! compares it with its own feed, so the handover also happens if the primary's feed stops.

use std::collections::BTreeMap;

use leasehold_protocol::limits::BLOCK_TIME;
use leasehold_protocol::revoke_budget::{STALL_BLOCKS, STANDBY_EXTENSION_BLOCKS, TAKEOVER_BLOCKS};
use leasehold_protocol::{DelegationNumber, GroupId, Height, Time};

use super::Engine;
use super::checkpoints::commits::UploadState;

/// The last handover that still meets the deadline needs only this many blocks without evidence.
const MIN_STALL_BLOCKS: u64 = 2;
/// An upload is in time if it ends this many blocks before the TTL does, or within as many from now.
const COMMIT_BLOCKS: u64 = 2;

struct HandBack {
    /// The block that revoked the delegation, or that promoted this executor after the revoke.
    start_height: Height,
    /// The last block with evidence.
    progress_height: Height,
    /// It began as an automatic revoke, and so has no extension.
    was_automatic: bool,
}

#[derive(Default)]
pub(super) struct HandBacks {
    pending: BTreeMap<DelegationNumber, HandBack>,
    /// That of the last credit. An overloaded leader answers a revoked delegation's demand with 0 writes.
    pub credit_height: Height,
    pub ttl_blocks: u64,
}

impl HandBacks {
    /// A repeated revoke keeps its deadline.
    pub fn insert_revoke(&mut self, number: DelegationNumber, height: Height, is_automatic: bool) {
        let hand_back =
            HandBack { start_height: height, progress_height: height, was_automatic: is_automatic };
        self.pending.entry(number).or_insert(hand_back);
    }

    pub fn remove_revoke(&mut self, number: DelegationNumber) {
        self.pending.remove(&number);
    }
}

impl Engine {
    /// Follows the block at `height`.
    pub(super) fn plan_handovers(&mut self, height: Height, now: Time) {
        let heights = match self.hand_backs.pending.is_empty() {
            true => BTreeMap::new(),
            false => self.compute_handover_heights(height, now),
        };
        self.standby.groups.set_revoke_handovers(&heights);
    }

    fn compute_handover_heights(&mut self, height: Height, now: Time) -> BTreeMap<GroupId, Height> {
        let Self { hand_backs, delegations, channels, voters, checkpointer, .. } = self;
        let HandBacks { pending, credit_height, ttl_blocks } = hand_backs;
        let (commits, uplink) = (&checkpointer.commits, &voters.transfers.uplink);
        let uploads = BTreeMap::from_iter(commits.iterate_uploads(uplink, now));
        let loading_groups = BTreeMap::from_iter(
            voters.transfers.loader.iterate_grants().map(|notice| (notice.number, notice.group)),
        );
        let round_trip_blocks = uplink.count_round_trip_blocks();
        let mut heights = BTreeMap::new();
        pending.retain(|&number, HandBack { start_height, progress_height, was_automatic }| {
            let ttl_height = *start_height + *ttl_blocks;
            // Interrupted attempts can each show progress, so none holds a group beyond the TTL
            // if the standby has the extension after it.
            let (deadline, upload_height) = match was_automatic {
                true => (ttl_height, height),
                false => (
                    ttl_height + STANDBY_EXTENSION_BLOCKS,
                    height.min(ttl_height.saturating_sub(STALL_BLOCKS)),
                ),
            };
            let mut cannot_commit = false;
            let group = match (loading_groups.get(&number), delegations.find_index(number)) {
                (None, None) => return false,
                (Some(&group), _) => group,
                (None, Some(index)) => {
                    let evidence_height = match uploads.get(&number) {
                        _ if delegations.schedule.is_held(index) => height,
                        _ if commits.refusals.has_refusal(number) => {
                            cannot_commit = commits.refusals.has_reached_threshold(number);
                            Height::ZERO
                        }
                        Some(&UploadState::Progressing(id)) => {
                            let block_count =
                                ttl_height.count_since(height + COMMIT_BLOCKS).max(COMMIT_BLOCKS);
                            cannot_commit =
                                uplink.exceeds_upload_time(id, BLOCK_TIME * block_count as u32);
                            upload_height
                        }
                        _ if commits.upload.has_expired(number) => Height::ZERO,
                        Some(UploadState::Stalled) => Height::ZERO,
                        Some(UploadState::Waiting) => upload_height,
                        None => height.min(*credit_height),
                    };
                    *progress_height = evidence_height.max(*progress_height);
                    delegations[index].get_gate().map(|gate| channels.gates[gate.into()].group)
                }
            };
            let last_height = deadline.saturating_sub(TAKEOVER_BLOCKS);
            let stall_height = *progress_height + round_trip_blocks;
            // A stalled primary hands over even later, because the standby then holds the recovery.
            let handover_height = match cannot_commit && height <= last_height {
                true => height,
                false => {
                    last_height.clamp(stall_height + MIN_STALL_BLOCKS, stall_height + STALL_BLOCKS)
                }
            };
            if let Some(group) = group {
                let earliest = heights.entry(group).or_insert(handover_height);
                *earliest = handover_height.min(*earliest);
            }
            true
        });
        heights
    }
}
