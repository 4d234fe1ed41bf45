//! The commits in flight, which only the feed resolves.

use leasehold_protocol::wire::RequestId;
use leasehold_protocol::{DelegationNumber, Error, Height, Time, TransactionId};

use super::refusals::{RefusalMonitor, is_content_error};
use super::upload::UploadMonitor;
use crate::engine::clients::gate::{Barrier, Gates};
use crate::engine::ledger::lease::Renewal;
use crate::engine::ledger::uplink::{
    Arrival, EncodedCommit, PACKET_BYTES, Uplink, UploadClass, UploadPriority,
};
use crate::engine::ledger::voters::Voters;
use crate::engine::state::committed::PendingState;
use crate::engine::state::delegations::{Delegations, Incarnation};
use crate::engine::state::schedule::Urgency;

/// A commit that is valid for longer is repeated after this many blocks, as a shorter one is replaced.
const RESEND_BLOCKS: u64 = 4;

pub(in crate::engine) struct SentCheckpoint {
    pub number: DelegationNumber,
    pub incarnation: Incarnation,
    pub state: PendingState,
}

pub(in crate::engine) struct SentCommit {
    pub encoded: EncodedCommit,
    pub target_height: Height,
    pub intake_limit: u64,
    pub commit_lag_ms: u32,
    pub class: UploadClass,
    pub renewal: Renewal,
    pub checkpoints: Vec<SentCheckpoint>,
    /// The commit is not sent until the standbys have the entries behind its checkpoints.
    pub barriers: Vec<Barrier>,
}

impl From<Urgency> for UploadPriority {
    fn from(urgency: Urgency) -> Self {
        match urgency {
            Urgency::Silent | Urgency::Revoked => Self::Deadline,
            Urgency::Final => Self::Final,
            _ => Self::Normal,
        }
    }
}

/// Returns `None` if the delegations of all `checkpoints` have left.
pub(super) fn find_priority(
    checkpoints: &[SentCheckpoint],
    delegations: &Delegations,
) -> Option<UploadPriority> {
    let indexes = checkpoints.iter().filter_map(|it| delegations.find_incarnation(it.incarnation));
    indexes.map(|index| delegations.schedule.get_upload_urgency(index).into()).max()
}

#[derive(Clone, Copy)]
pub(in crate::engine) enum UploadState {
    /// For a standby's acknowledgement, or for a block.
    Waiting,
    /// Only a slow link delays this request.
    Progressing(RequestId),
    /// It was refused for its content, or is unconfirmed on a link that shows no progress.
    Stalled,
}

struct Transmission {
    commit: SentCommit,
    request_id: RequestId,
    is_refused: bool,
    /// A refusal concerned the commit's content.
    is_invalid: bool,
    /// The blocks that it has missed since a voter last received all of it.
    missed_blocks: u64,
}

impl Transmission {
    fn send_request(&self, voters: &mut Voters, now: Time) {
        let SentCommit { encoded, class, barriers, .. } = &self.commit;
        if barriers.is_empty() {
            voters.send_commit(self.request_id, encoded.clone(), *class, now);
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
        voters
            .transfers
            .uplink
            .unsent_ids
            .extend((!commit.checkpoints.is_empty()).then_some(request_id));
        let transmission = Transmission {
            commit,
            request_id,
            is_refused: false,
            is_invalid: false,
            missed_blocks: 0,
        };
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

    /// Sends the refused and the lost commits again, or all of them to a new leader.
    pub fn resend_commits(&mut self, voters: &mut Voters, is_new_leader: bool, now: Time) {
        if is_new_leader {
            // A large commit may be what blocked the previous connection.
            self.transmissions.sort_by_key(|it| it.commit.encoded.encoding.len() >= PACKET_BYTES);
        }
        for transmission in &mut self.transmissions {
            let is_lost = transmission.missed_blocks > RESEND_BLOCKS;
            if std::mem::take(&mut transmission.is_refused) || is_lost || is_new_leader {
                transmission.missed_blocks = 0;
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

    /// Once the leader has the whole commit, any further wait is the ledger's overload. Each
    /// repetition after `RESEND_BLOCKS` confirms that again.
    pub fn handle_arrival(
        &mut self,
        voters: &mut Voters,
        id: RequestId,
        arrival: Arrival,
        now: Time,
    ) {
        let Some(sent) = self.transmissions.iter().find(|sent| sent.request_id == id) else {
            return;
        };
        match arrival {
            Arrival::Incomplete => {}
            Arrival::Gap => sent.send_request(voters, now),
            Arrival::Complete => {
                let checkpoints = sent.commit.checkpoints.iter();
                checkpoints.for_each(|checkpoint| self.upload.record_arrival(checkpoint.number));
            }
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
    pub fn take_included(
        &mut self,
        voters: &mut Voters,
        id: TransactionId,
        height: Height,
    ) -> Option<SentCommit> {
        let position = self.iter().position(|commit| commit.encoded.header.id == id)?;
        let Transmission { commit, request_id, .. } = self.transmissions.remove(position);
        voters.transfers.uplink.cancel_commit(request_id);
        self.has_missed_deadline |= height > commit.target_height;
        commit.checkpoints.iter().for_each(|sent| self.upload.record_answer(sent.number));
        Some(commit)
    }

    /// Withdraws the unsent commits in which a checkpoint with a deadline waits for others, and
    /// reschedules their checkpoints. The next plan gives those with a deadline their own commits.
    pub fn withdraw_mixed(&mut self, voters: &mut Voters, delegations: &mut Delegations) {
        let is_mixed = |Transmission { commit, request_id, .. }: &mut Transmission| {
            let has_deadline = |sent: &&SentCheckpoint| {
                find_priority(std::slice::from_ref(sent), delegations)
                    == Some(UploadPriority::Deadline)
            };
            commit.class.priority == UploadPriority::Deadline && {
                let count = commit.checkpoints.iter().filter(has_deadline).count();
                let byte_count = commit.encoded.encoding.len() * count / commit.checkpoints.len();
                voters.transfers.uplink.is_replaceable(*request_id, byte_count)
            }
        };
        let withdrawn: Vec<_> = self.transmissions.extract_if(.., is_mixed).collect();
        for Transmission { commit, request_id, .. } in withdrawn {
            voters.transfers.uplink.cancel_commit(request_id);
            delegations.schedule.record_commit_lag(commit.commit_lag_ms);
            delegations.schedule.request_demand_report();
            for sent in commit.checkpoints {
                if let Some(index) = delegations.find_incarnation(sent.incarnation) {
                    delegations.schedule.finish_checkpoint(index, false);
                }
            }
        }
    }

    /// Reorders the commits that wait for the link, and drops those whose delegations have left.
    /// Returns whether one with a deadline has yet to arrive.
    pub fn update_uploads(&mut self, voters: &mut Voters, delegations: &Delegations) -> bool {
        let mut has_deadline = false;
        for Transmission { commit, request_id, .. } in &mut self.transmissions {
            if !commit.checkpoints.is_empty() && voters.transfers.uplink.is_incomplete(*request_id)
            {
                match find_priority(&commit.checkpoints, delegations) {
                    Some(priority) => {
                        has_deadline |= priority == UploadPriority::Deadline;
                        commit.class.priority = priority;
                        voters.transfers.uplink.set_priority(*request_id, priority);
                    }
                    None => voters.transfers.uplink.cancel_commit(*request_id),
                }
            }
        }
        has_deadline
    }

    /// Yields the state of each delegation's checkpoint in flight.
    pub fn iterate_uploads(
        &self,
        uplink: &Uplink,
        now: Time,
    ) -> impl Iterator<Item = (DelegationNumber, UploadState)> {
        self.transmissions.iter().flat_map(move |transmission| {
            let Transmission { commit, request_id, is_invalid, .. } = transmission;
            let byte_count = commit.encoded.header.byte_count;
            let state = match uplink.is_incomplete(*request_id) {
                _ if *is_invalid => UploadState::Stalled,
                true if uplink.find_progress_offset(*request_id, byte_count, now).is_some() => {
                    UploadState::Progressing(*request_id)
                }
                true => UploadState::Stalled,
                false => UploadState::Waiting,
            };
            commit.checkpoints.iter().map(move |sent| (sent.number, state))
        })
    }

    /// Counts the block at `height` against each commit that has missed it for no known reason.
    pub fn count_stalls(
        &mut self,
        uplink: &Uplink,
        delegations: &Delegations,
        height: Height,
        now: Time,
    ) {
        for Transmission { commit, request_id, is_refused, .. } in &self.transmissions {
            let is_late = height >= commit.target_height + uplink.count_round_trip_blocks();
            let is_blocked =
                commit.encoded.encoding.len() < PACKET_BYTES && uplink.is_behind_other(*request_id);
            if !is_late || is_blocked || *is_refused || !commit.barriers.is_empty() {
                continue;
            }
            let byte_count = commit.encoded.header.byte_count;
            let progress_offset = uplink.find_progress_offset(*request_id, byte_count, now);
            for sent in &commit.checkpoints {
                match progress_offset {
                    _ if delegations.find_incarnation(sent.incarnation).is_none() => {}
                    Some(offset) => self.upload.record_offset(sent.number, offset),
                    None => self.upload.record_stall(sent.number),
                }
            }
        }
    }

    /// Reschedules the checkpoints of the commits that no block after `height` can include.
    /// Returns the number of those commits.
    pub fn release_expired(
        &mut self,
        voters: &mut Voters,
        delegations: &mut Delegations,
        height: Height,
    ) -> u64 {
        for sent in self.transmissions.iter_mut().filter(|it| height >= it.commit.target_height) {
            let is_received = !voters.transfers.uplink.is_incomplete(sent.request_id);
            sent.missed_blocks += u64::from(is_received && sent.commit.barriers.is_empty());
            // The retries of an invalid commit are bounded whatever its validity is.
            if sent.commit.encoded.header.valid_until_height > height + RESEND_BLOCKS
                && (height - sent.commit.target_height + 1).is_multiple_of(RESEND_BLOCKS)
                && std::mem::take(&mut sent.is_invalid)
            {
                let numbers = (sent.commit.checkpoints.iter())
                    .filter(|it| delegations.find_incarnation(it.incarnation).is_some());
                numbers.for_each(|checkpoint| self.refusals.record_refusal(checkpoint.number));
            }
        }
        let is_expired =
            |sent: &mut Transmission| sent.commit.encoded.header.valid_until_height <= height;
        let mut expired_count = 0;
        for Transmission { commit, request_id, is_invalid, .. } in
            self.transmissions.extract_if(.., is_expired)
        {
            expired_count += 1;
            delegations.schedule.record_commit_lag(commit.commit_lag_ms);
            let is_incomplete = voters.transfers.uplink.is_incomplete(request_id);
            voters.transfers.uplink.cancel_commit(request_id);
            for SentCheckpoint { number, incarnation, .. } in commit.checkpoints {
                if let Some(index) = delegations.find_incarnation(incarnation) {
                    delegations.schedule.finish_checkpoint(index, false);
                    if is_invalid {
                        self.refusals.record_refusal(number);
                    } else {
                        self.upload.record_expiry(number, is_incomplete);
                    }
                }
            }
        }
        expired_count
    }
}
