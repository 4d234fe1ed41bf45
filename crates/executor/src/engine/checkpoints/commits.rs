//! The commits in flight, which only the feed resolves.

use bytes::Bytes;
use leasehold_protocol::wire::RequestId;
use leasehold_protocol::{DelegationNumber, Error, Height, Time, TransactionId};

use super::refusals::{RefusalMonitor, is_content_error};
use super::upload::UploadMonitor;
use crate::engine::clients::gate::{Barrier, Gates};
use crate::engine::ledger::lease::Renewal;
use crate::engine::ledger::voters::Voters;
use crate::engine::state::committed::PendingState;
use crate::engine::state::delegations::{Delegations, Incarnation};

pub(in crate::engine) struct SentCheckpoint {
    pub number: DelegationNumber,
    pub incarnation: Incarnation,
    pub state: PendingState,
}

pub(in crate::engine) struct SentCommit {
    pub id: TransactionId,
    pub encoding: Bytes,
    pub target_height: Height,
    pub valid_until_height: Height,
    pub intake_limit: u64,
    pub commit_lag_ms: u32,
    /// The commit needs no credit.
    pub is_renewal: bool,
    pub renewal: Renewal,
    pub checkpoints: Vec<SentCheckpoint>,
    /// The commit is not sent until the standbys have the entries behind its checkpoints.
    pub barriers: Vec<Barrier>,
}

struct Transmission {
    commit: SentCommit,
    request_id: RequestId,
    is_refused: bool,
    /// A refusal concerned the commit's content.
    is_invalid: bool,
}

impl Transmission {
    fn send_request(&self, voters: &mut Voters, now: Time) {
        let SentCommit { encoding, is_renewal, barriers, .. } = &self.commit;
        if barriers.is_empty() {
            voters.send_commit(self.request_id, encoding.clone(), *is_renewal, now);
        }
    }
}

#[derive(Default)]
pub(in crate::engine) struct Commits {
    transmissions: Vec<Transmission>,
    pub upload: UploadMonitor,
    pub refusals: RefusalMonitor,
    /// Since the last `take_missed_deadline`, a commit missed its block.
    has_missed_deadline: bool,
}

impl Commits {
    pub fn send_commit(&mut self, voters: &mut Voters, commit: SentCommit, now: Time) {
        let request_id = voters.allocate_request_id();
        let transmission =
            Transmission { commit, request_id, is_refused: false, is_invalid: false };
        transmission.send_request(voters, now);
        self.transmissions.push(transmission);
    }

    /// Sends the commits whose last barrier has been passed.
    pub fn send_released(&mut self, voters: &mut Voters, gates: &Gates, now: Time) {
        for waiting in self.transmissions.iter_mut().filter(|it| !it.commit.barriers.is_empty()) {
            waiting.commit.barriers.retain(|barrier| !barrier.is_passed(gates));
            waiting.send_request(voters, now);
        }
    }

    /// Sends the refused commits again, or all of them to a new leader.
    pub fn resend_commits(&mut self, voters: &mut Voters, is_new_leader: bool, now: Time) {
        for transmission in &mut self.transmissions {
            if std::mem::take(&mut transmission.is_refused) || is_new_leader {
                transmission.send_request(voters, now);
            }
        }
    }

    /// The commit stays in flight, because another copy of it may still be included.
    pub fn handle_refusal(&mut self, id: RequestId, error: &Error) {
        if let Some(refused) = self.transmissions.iter_mut().find(|sent| sent.request_id == id) {
            tracing::debug!(%error, "a voter refused a commit");
            refused.is_refused = true;
            refused.is_invalid |= is_content_error(error);
            refused
                .commit
                .checkpoints
                .iter()
                .for_each(|sent| self.upload.record_answer(sent.number));
        }
    }

    fn iter(&self) -> impl Iterator<Item = &SentCommit> {
        self.transmissions.iter().map(|transmission| &transmission.commit)
    }

    /// Returns the greatest `reference_height` among the commits that are not late at `height`.
    pub fn get_pending_reference(&self, height: Height) -> Option<Height> {
        let timely = self.iter().filter(|commit| commit.target_height > height);
        timely.map(|commit| commit.renewal.reference_height).max()
    }

    pub fn take_missed_deadline(&mut self) -> bool {
        std::mem::take(&mut self.has_missed_deadline)
    }

    /// Removes the commit that the block at `height` included.
    pub fn take_included(&mut self, id: TransactionId, height: Height) -> Option<SentCommit> {
        let position = self.iter().position(|commit| commit.id == id)?;
        let commit = self.transmissions.remove(position).commit;
        self.has_missed_deadline |= height > commit.target_height;
        commit.checkpoints.iter().for_each(|sent| self.upload.record_answer(sent.number));
        Some(commit)
    }

    /// Reschedules the checkpoints of the commits that no block after `height` can include.
    /// Returns the number of those commits.
    pub fn release_expired(
        &mut self,
        voters: &mut Voters,
        delegations: &mut Delegations,
        height: Height,
        now: Time,
    ) -> u64 {
        let is_expired = |sent: &mut Transmission| sent.commit.valid_until_height <= height;
        let mut expired_count = 0;
        for Transmission { commit, request_id, is_invalid, .. } in
            self.transmissions.extract_if(.., is_expired)
        {
            expired_count += 1;
            delegations.schedule.record_commit_lag(commit.commit_lag_ms);
            let is_link_slow = voters.uplink.cancel_commit(request_id, now);
            for SentCheckpoint { number, incarnation, .. } in commit.checkpoints {
                if let Some(index) = delegations.find_incarnation(incarnation) {
                    delegations.schedule.finish_checkpoint(index, false);
                    if is_invalid {
                        self.refusals.record_refusal(number);
                    }
                    if is_link_slow {
                        self.upload.record_answer(number);
                    } else {
                        self.upload.record_loss(number, commit.renewal.reference_height, height);
                    }
                }
            }
        }
        self.upload.complete_block(height);
        expired_count
    }
}
