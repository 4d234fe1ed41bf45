//! Standbys: this executor's groups as their primary, and its replicas of other executors' groups.
//!
//! The ledger decides who has which role, by a compare-and-swap on a group's epoch. Both sides
//! only request a change, and act on it when their own feed shows it. `journal/standby.md` has the
//! rules and their reasons.

mod candidates;
mod coalescer;
mod flow_meter;
mod group;
mod groups;
mod lost_members;
mod monitor;
mod pending_switches;
mod receiver;
mod replica;
mod replicas;
mod stream;
mod switch;
mod writer_probe;

use std::time::Duration;

use leasehold_protocol::limits::ITEMS_PER_WRITE;
use leasehold_protocol::wire::{LedgerRequest, OpenStream, RequestId};
use leasehold_protocol::{
    Body, Consistency, GroupChange, GroupEpoch, GroupId, Height, LeaseId, LeaseInfo, Location,
    Query, Time, Transaction,
};

pub(super) use self::group::Role;
use self::groups::Groups;
pub(super) use self::groups::Succession;
use self::monitor::{Isolation, LedgerPing};
pub(super) use self::replica::{Replica, ReplicaMember};
use self::replicas::Replicas;
pub use self::stream::StreamAction;
use super::clients::channels::Channels;
pub use super::clients::stream_buffer::StreamId;
use super::ledger::uplink::UploadClass;
use super::ledger::voters::Voters;
use super::programs::Programs;
use super::state::delegations::Delegations;
use super::{Counters, EngineConfig};

/// Every timeout of a stream counts periods. One that ends late counts once, and the driver reads
/// its sockets in between, so a pause of this process never looks like a peer's silence.
const PERIOD: Duration = Duration::from_millis(25);
/// For a query, a connection attempt, and progress in the copying of a group.
const SETUP_TIMEOUT_PERIODS: u32 = 40;
/// The same after failed attempts, and where giving up early gains nothing. It covers the handshakes
/// of TCP, TLS and `Hello` at a round trip of 2 s.
const MAX_SETUP_TIMEOUT_PERIODS: u32 = 320;
/// A change that the feed has not shown is submitted again after each block, or this long.
const RESUBMIT_INTERVAL: Duration = Duration::from_millis(500);
const CHANGE_VALIDITY_BLOCKS: u64 = 10;

/// What the standby logic borrows from the engine for one call.
pub(super) struct StandbyContext<'a> {
    pub now: Time,
    pub lease: LeaseId,
    /// The last block that the executor has processed.
    pub height: Height,
    /// The height from which this executor counts as unable to renew its lease.
    pub handover_height: Height,
    pub is_draining: bool,
    pub config: &'a EngineConfig,
    pub voters: &'a mut Voters,
    pub channels: &'a mut Channels,
    pub delegations: &'a mut Delegations,
    pub programs: &'a mut Programs,
    pub counters: &'a mut Counters,
}

impl StandbyContext<'_> {
    fn query_group(&mut self, group: GroupId) -> RequestId {
        let id = self.voters.allocate_request_id();
        let (consistency, query) = (Consistency::Linearizable, Query::Group(group));
        self.voters.send_to_leader(LedgerRequest::Query { id, consistency, query });
        id
    }

    fn rank_location(&self, lease: &LeaseInfo) -> usize {
        self.get_location().rank_standby(lease.get_location())
    }

    fn get_location(&self) -> Location<'_> {
        let EngineConfig { region, zone, address, .. } = self.config;
        Location { region: region.as_deref(), zone: zone.as_deref(), address }
    }

    /// Nobody else can compute this signature, and no stream has it, since its receiver is this lease.
    fn derive_report_key(&self, group: GroupId, term: GroupEpoch) -> u64 {
        let proof = self.sign_open(group, term, self.lease).proof;
        u64::from_le_bytes(*proof.first_chunk().expect("a signature has 64 bytes"))
    }

    fn sign_open(&self, group: GroupId, number: GroupEpoch, receiver: LeaseId) -> OpenStream {
        let open = OpenStream { group, number, proof: Default::default() };
        let digest = open.compute_digest(self.config.chain_id, receiver);
        OpenStream { proof: self.config.key.sign_digest(&digest).to_vec().into(), ..open }
    }
}

#[derive(Default)]
pub(super) struct Standby {
    pub groups: Groups,
    pub replicas: Replicas,
    ping: LedgerPing,
    period_at: Time,
    /// The changes that were last submitted.
    submitted: Vec<GroupChange>,
    resubmit_at: Time,
    submission_count: u64,
}

impl Standby {
    pub fn get_deadline(&self) -> Time {
        if self.groups.has_copy_work() || self.replicas.has_new_failure() {
            Time::ZERO
        } else if self.groups.is_empty() && self.replicas.is_empty() {
            Time::MAX
        } else {
            self.period_at.min(self.groups.write_at.unwrap_or(Time::MAX))
        }
    }

    pub fn run_tasks(&mut self, context: &mut StandbyContext<'_>) {
        if context.now >= self.period_at {
            self.period_at = context.now + PERIOD;
            self.groups.run_period(context);
            self.replicas.run_period(context);
            self.advance_switches(context);
        }
        self.groups.copy_members(context);
        self.groups.write_at.take_if(|time| *time <= context.now);
    }

    /// Follows the events of a block.
    pub fn complete_block(&mut self, context: &mut StandbyContext<'_>) {
        self.replicas.complete_block(context);
        // The block may have lost the changes. No echo is due: after a pause, many blocks arrive at once.
        self.resubmit_at = Time::ZERO;
    }

    /// The next `submit_changes` repeats all changes, because the last route may have lost them.
    pub fn request_resubmission(&mut self) {
        self.resubmit_at = Time::ZERO;
        self.ping.request_echo();
    }

    /// Takes the ID of any linearizable query for this executor's lease.
    pub fn record_ping_answer(&mut self, id: RequestId) {
        self.ping.record_answer(id);
    }

    pub fn record_echo(&mut self, id: RequestId) {
        self.ping.record_echo(id);
    }

    /// Gives up on the peers that have timed out, and submits the changes that are now needed.
    pub fn request_changes(&mut self, context: &mut StandbyContext<'_>) {
        let peers = self.groups.iterate_peers().chain(self.replicas.iterate_peers());
        let isolation = Isolation::from_peers(context.get_location(), peers);
        self.groups.check_streams(context, &mut self.ping, isolation);
        self.replicas.check_primaries(context, &mut self.ping, isolation);
        self.ping.send_due_ping(context);
        self.submit_changes(context);
    }

    /// A repeated change fails on the ledger, where it uses no budget.
    fn submit_changes(&mut self, context: &mut StandbyContext<'_>) {
        let iterate_changes =
            || self.replicas.iterate_changes().chain(self.groups.iterate_changes());
        let is_due = context.now >= self.resubmit_at;
        if !iterate_changes().any(|change| is_due || !self.submitted.contains(&change)) {
            return;
        }
        (self.submitted, self.resubmit_at) =
            (iterate_changes().collect(), context.now + RESUBMIT_INTERVAL);
        for changes in self.submitted.chunks(ITEMS_PER_WRITE as usize) {
            self.submission_count += 1;
            let transaction = Transaction {
                chain_id: context.config.chain_id,
                signer: context.config.key.get_public_key(),
                valid_until_height: context.height + CHANGE_VALIDITY_BLOCKS,
                nonce: self.submission_count,
                body: Body::Reconfigure { lease: context.lease, changes: changes.to_vec() },
            };
            let commit = transaction.sign(&context.config.key).into();
            let id = context.voters.allocate_request_id();
            context.voters.send_commit(id, commit, UploadClass::RENEWAL, context.now);
        }
    }
}
