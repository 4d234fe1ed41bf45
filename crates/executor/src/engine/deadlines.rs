//! Keeps a revoke within P4's 15 s while blocks are slow, by the times of `revoke_budget`.
//!
//! The leader times an owner's revoke. Only this executor knows when its writers fell silent, so it
//! times an automatic one, and requests the revert itself if the ledger's deadline would be too late.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use leasehold_protocol::revoke_budget::{BlockTimes, FINAL_UPLOAD_TIME, RECENT_BLOCK_COUNT};
use leasehold_protocol::{Body, DelegationNumber, Ending, Height, PrincipalId, Time};

use super::Engine;
use super::checkpoints::commits::UploadState;
use super::ledger::timers::REVOKE_RETRY_BLOCKS;
use super::revoke_ranges::get_max_list_length;
use super::state::schedule::Urgency;
use super::withdrawals::MAX_CONTACT_AGE;

/// An echo takes twice as long in each direction of the slowest supported link.
const MAX_ECHO_DELAY: Duration = Duration::from_millis(100);

struct SilentRevoke {
    request_time: Time,
    /// The feed's height at the last request for its revert.
    revert_height: Option<Height>,
}

#[derive(Default)]
pub(super) struct RevokeDeadlines {
    /// When the last blocks were processed, the newest first.
    block_times: VecDeque<Time>,
    /// The delegations that this executor has revoked because no writer reaches them.
    revokes: BTreeMap<DelegationNumber, SilentRevoke>,
    /// The delegations with a standby whose revoke the leader has announced.
    announced: BTreeSet<DelegationNumber>,
    /// When the echo for those left, and when it returned.
    echo: Option<(Time, Option<Time>)>,
}

impl RevokeDeadlines {
    pub fn record_block(&mut self, now: Time) {
        self.block_times.truncate(RECENT_BLOCK_COUNT - 1);
        self.block_times.push_front(now);
    }

    pub fn get_block_times(&self, now: Time) -> BlockTimes {
        BlockTimes::from_ages(self.block_times.iter().map(|&time| now - time))
    }

    pub fn record_echo(&mut self, now: Time) {
        self.echo.iter_mut().for_each(|(_, answer_time)| _ = answer_time.get_or_insert(now));
    }

    /// A repeated revoke keeps its time.
    pub fn insert_revoke(&mut self, number: DelegationNumber, now: Time) {
        self.revokes
            .entry(number)
            .or_insert(SilentRevoke { request_time: now, revert_height: None });
    }
}

impl Engine {
    /// Starts the final checkpoints of delegations whose revoke has only reached the leader. The
    /// ledger ends a revoked delegation whatever that checkpoint says. If the revoke is lost, it moves.
    pub(super) fn prepare_hand_backs(&mut self, numbers: &[DelegationNumber]) {
        for &number in numbers {
            let Some(index) = self.delegations.find_index(number) else { continue };
            if !self.delegations.schedule.is_ending(index) {
                self.delegations[index].move_ending = Ending::Rebalanced;
                self.delegations.schedule.raise_urgency(index, Urgency::Moved);
            }
            self.delegations.schedule.mark_silent(index);
            self.deadlines.announced.extend(self.delegations[index].get_gate().map(|_| number));
        }
    }

    /// The leader requests no handover while an earlier checkpoint waits for its block, although a
    /// slow link would then leave no time for the final one. An echo measures a link that is idle.
    pub(super) fn hand_over_announced(&mut self, now: Time) {
        let Self { deadlines, delegations, voters, .. } = self;
        let find_unsent = |number| {
            delegations.find_index(number).filter(|&index| !delegations[index].has_sent_final)
        };
        deadlines.announced.retain(|&number| find_unsent(number).is_some());
        if deadlines.announced.is_empty() || deadlines.get_block_times(now).permits_late_handover()
        {
            deadlines.echo = None;
            return;
        }
        let (send_time, answer_time) = *deadlines.echo.get_or_insert_with(|| {
            voters.send_path_echo(now);
            (now, None)
        });
        let uplink = &voters.transfers.uplink;
        if uplink.is_slow()
            || answer_time.unwrap_or(now) - send_time > uplink.get_round_trip() + MAX_ECHO_DELAY
        {
            let indexes =
                Vec::from_iter(deadlines.announced.iter().copied().filter_map(find_unsent));
            indexes.into_iter().for_each(|index| _ = self.request_handover(index, now));
        }
    }

    /// Requests the revert of each delegation without writers whose final checkpoint is too late.
    /// It stops for good first, because no self-fence covers that revert. Its recovery follows.
    pub(super) fn revert_overdue(&mut self, now: Time) {
        let (Some(lease), height) = (self.lease.get_id(), self.feed.get_height()) else { return };
        let Self { deadlines, delegations, channels, checkpointer, voters, .. } = self;
        let max_silence = deadlines.get_block_times(now).find_max_silence();
        let mut uploads = None;
        let mut overdue = BTreeMap::<PrincipalId, Vec<_>>::new();
        deadlines.revokes.retain(|&number, SilentRevoke { request_time, revert_height }| {
            let Some(index) = delegations.find_index(number) else { return false };
            let delegation = &delegations[index];
            let contact_time = channels.get_writer_contact_time(delegation);
            let silence = now - contact_time.max(delegation.start_time);
            if revert_height.is_none() && silence < MAX_CONTACT_AGE {
                return false;
            }
            let is_due = match *revert_height {
                Some(last_height) => height >= last_height + REVOKE_RETRY_BLOCKS / 2,
                None => {
                    max_silence.is_some_and(|max_silence| silence >= max_silence)
                        && now >= *request_time + FINAL_UPLOAD_TIME
                }
            };
            if !is_due {
                return true;
            }
            let uploads = uploads.get_or_insert_with(|| {
                let uplink = &voters.transfers.uplink;
                BTreeMap::from_iter(checkpointer.commits.iterate_uploads(uplink, now))
            });
            if !delegation.has_sent_final
                || !matches!(uploads.get(&number), Some(UploadState::Waiting))
            {
                *revert_height = Some(height);
                overdue.entry(delegation.owner).or_default().push(number);
                delegations.end_delegation(index, Ending::Moved, Urgency::Revoked);
            }
            true
        });
        let max_length = get_max_list_length(&self.delegations.get_budget());
        for (owner, numbers) in overdue {
            tracing::warn!(%owner, ?numbers, "blocks are too slow to wait for these final checkpoints; reverting");
            for numbers in numbers.chunks(max_length).map(Vec::from) {
                let body = Body::RevertUnreachable { lease, owner, height, numbers };
                self.relay_transaction(body, height);
            }
        }
    }
}
