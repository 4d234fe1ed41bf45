//! The ledger's state at one height.

use std::sync::Arc;

use leasehold_protocol::limits::RENEWAL_BLOCKS;
use leasehold_protocol::{
    BlockVersion, ChainId, DelegationInfo, DelegationNumber, GroupId, Height, LeaseId, LeaseInfo,
    Parameters, Principal, PrincipalId, PrincipalInfo, PublicKey, StateHash, Usage,
};
use serde::{Deserialize, Serialize};

use crate::delegation::Delegation;
use crate::load::{FleetLoad, RecentReports};
use crate::rules::Rules;
use crate::store::{Digest, Row, Table, compute_digest};
use crate::tables::Maps;

/// A lease with no commit for longer is late. A punctual renewal can miss two blocks in transit.
pub const LATE_RENEWAL_BLOCKS: u64 = RENEWAL_BLOCKS + 2;

/// One transaction changes several tables atomically, and the hash and the snapshot cover all.
#[derive(Clone)]
pub struct State {
    pub(crate) chain: Chain,
    pub(crate) header: Header,
    pub(crate) principals: Table<PrincipalInfo>,
    pub(crate) leases: Table<Lease>,
    /// Those that are active, and ended ones until cleanup moves them to the archive.
    pub(crate) delegations: Table<Delegation>,
    pub(crate) maps: Maps,
    /// A summary of the leases at the start of the last block, or empty after a load.
    pub(crate) fleet: Arc<FleetLoad>,
    /// Replaces the state hash in `get_recorded_hash`.
    pub(crate) recorded_hash: Option<StateHash>,
}

/// Outside the state hash, so that a restored backup has the hash of its original.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Chain {
    pub id: ChainId,
    /// The height of the chain's first state: 0, or that of the backup that it continues.
    pub start_height: Height,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Header {
    pub parameters: Parameters,
    /// That of the last block. It is the oldest version before the first block.
    pub block_version: BlockVersion,
    pub height: Height,
    pub last_delegation_number: u64,
    pub last_lease_id: u64,
    pub last_group_id: u64,
    pub last_outcome_cursor: u64,
    pub usage: Usage,
    /// These begin as the parameters of the same names.
    pub max_state_bytes: u64,
    pub default_quota_bytes: u64,
    /// That of the latest outcome that is no longer retained.
    pub last_dropped_cursor: u64,
    /// Blocks of version 2 dropped the outcomes up to here without recording their owners.
    pub last_unattributed_cursor: u64,
    /// Covers the previous state's hash, and the last block's receipts and feed events. Equal state
    /// hashes thus imply equal results of every block of version 4 so far. It is 0 before the first.
    pub history_digest: Digest,
}

impl Header {
    pub fn new(parameters: Parameters) -> Self {
        Self {
            parameters,
            block_version: BlockVersion::Two,
            height: Height(0),
            last_delegation_number: 0,
            last_lease_id: 0,
            last_group_id: 0,
            last_outcome_cursor: 0,
            usage: Usage::default(),
            max_state_bytes: parameters.max_state_bytes,
            default_quota_bytes: parameters.default_quota_bytes,
            last_dropped_cursor: 0,
            last_unattributed_cursor: 0,
            history_digest: 0,
        }
    }
}

/// A live lease.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lease {
    pub info: LeaseInfo,
    /// The key that registered the lease, and that signs its commits.
    pub key: PublicKey,
    pub principal: PrincipalId,
    /// The total bytes of all its grants.
    pub granted_bytes: u64,
    /// The greatest of its commits.
    pub intake_limit: u64,
    /// After a standby has replaced it, the executor is probably dead. It gets no delegations until
    /// it renews with a later height.
    pub min_usable_expiry_height: Height,
    pub(crate) recent_reports: RecentReports,
    /// Counts its delegations that have `has_standby` or `reassigns`.
    pub protected_count: u32,
    /// The recent requests to give one of its groups away.
    pub(crate) requested_switches: Vec<RequestedSwitch>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RequestedSwitch {
    pub group: GroupId,
    pub target: LeaseId,
    pub height: Height,
}

impl Lease {
    /// Whether block `height` may place a delegation on this lease.
    pub(crate) fn is_usable(&self, height: Height) -> bool {
        self.is_serving(height) && self.info.delegation_count < self.info.capacity
    }

    /// Whether it is usable in block `height`, or only full.
    pub(crate) fn is_serving(&self, height: Height) -> bool {
        let info = &self.info;
        !info.is_draining
            && !info.is_cordoned
            && height <= info.renewal_height + LATE_RENEWAL_BLOCKS
            && height < info.expiry_height
            && self.min_usable_expiry_height <= info.expiry_height
    }
}

impl Row for Lease {
    fn get_id(&self) -> u64 {
        self.info.id.0
    }

    fn compute_digest(&self) -> Digest {
        compute_digest(self)
    }
}

impl Row for PrincipalInfo {
    fn get_id(&self) -> u64 {
        self.id.0.into()
    }

    fn compute_digest(&self) -> Digest {
        compute_digest(self)
    }
}

impl State {
    pub(crate) fn new(chain: Chain, header: Header) -> Self {
        Self {
            chain,
            header,
            principals: Table::default(),
            leases: Table::default(),
            delegations: Table::default(),
            maps: Maps::default(),
            fleet: Arc::default(),
            recorded_hash: None,
        }
    }

    /// Returns this state, a backup, as the first state of a new chain, with the same height and
    /// hash. No executor follows the new chain, so its first block expires every lease.
    pub fn restore_as_chain(&self, id: ChainId) -> Self {
        Self { chain: Chain { id, start_height: self.get_height() }, ..self.clone() }
    }

    /// Returns a state at height 0 with this one's chain and parameters, and nothing else.
    pub fn to_empty(&self) -> Self {
        Self::new(self.chain, Header::new(self.header.parameters))
    }

    pub fn get_height(&self) -> Height {
        self.header.height
    }

    /// Returns the height of the chain's first state.
    pub fn get_start_height(&self) -> Height {
        self.chain.start_height
    }

    /// Returns that of the last block.
    pub fn get_block_version(&self) -> BlockVersion {
        self.header.block_version
    }

    pub fn get_chain_id(&self) -> ChainId {
        self.chain.id
    }

    pub fn get_parameters(&self) -> &Parameters {
        &self.header.parameters
    }

    /// Returns the hash by which other files and nodes know a genesis or a loaded backup. It is
    /// that of the oldest format version that can express the state, so an upgrade keeps it.
    pub fn get_recorded_hash(&self) -> StateHash {
        self.recorded_hash.unwrap_or_else(|| self.get_hash())
    }

    /// Identifies this state by its recorded hash so far and by `change`, which is about to be
    /// applied. Unlike a state hash, the result is the same in every later release.
    pub(crate) fn extend_recorded_hash(&mut self, change: &impl Serialize) {
        let digest = compute_digest(&(self.get_recorded_hash(), change));
        self.recorded_hash = Some(StateHash(digest.to_le_bytes()));
    }

    /// Returns the rules of the block in progress, or else of the last block.
    #[inline(always)]
    pub fn get_rules(&self) -> Rules {
        Rules::new(self.header.block_version)
    }

    /// Counts the keys that have a value or a lock.
    pub fn get_key_count(&self) -> usize {
        self.maps.records.get_tables().count_records()
    }

    pub fn get_active_delegation_count(&self) -> usize {
        self.maps.indexes.count_active()
    }

    pub fn get_last_outcome_cursor(&self) -> u64 {
        self.header.last_outcome_cursor
    }

    pub fn find_lease(&self, id: LeaseId) -> Option<&Lease> {
        self.leases.get_row(id.0).map(|shared| &shared.row)
    }

    pub fn iterate_leases(&self) -> impl Iterator<Item = &Lease> {
        self.leases.iterate_rows()
    }

    /// Returns false for a live lease, and for an ID that has not been issued yet.
    pub fn has_lease_ended(&self, id: LeaseId) -> bool {
        id.0 <= self.header.last_lease_id && self.find_lease(id).is_none()
    }

    /// If true, a `Delegate` with this name starts no delegation.
    pub fn has_name(&self, owner: PrincipalId, name: &str) -> bool {
        self.find_name(owner, name).is_some()
    }

    pub fn is_active(&self, number: DelegationNumber) -> bool {
        self.find_delegation(number).is_some_and(Delegation::is_active)
    }

    /// Whether the delegation is active and revoked.
    pub fn is_revoked(&self, number: DelegationNumber) -> bool {
        self.find_delegation(number)
            .is_some_and(|row| row.is_active() && row.revoke_height.is_some())
    }

    pub(crate) fn get_principal(&self, id: PrincipalId) -> &Principal {
        &self.principals.get_row(id.0.into()).expect("principals are never removed").principal
    }

    pub fn find_delegation(&self, number: DelegationNumber) -> Option<&Delegation> {
        self.delegations.get_row(number.0).map(|shared| &shared.row)
    }

    /// Also finds archived delegations, which have no keys.
    pub(crate) fn find_info(
        &self,
        number: DelegationNumber,
        with_keys: bool,
    ) -> Option<DelegationInfo> {
        match self.find_delegation(number) {
            Some(row) => {
                let membership = row.membership.filter(|_| row.is_active());
                let group = membership.and_then(|it| self.find_group(it.group));
                let standby = group.and_then(|group| self.find_lease(group.standby?));
                let standby = standby.map(|lease| lease.info.executor.clone());
                Some(DelegationInfo { group, standby, ..row.to_info(with_keys) })
            }
            None => self.find_archived_info(number),
        }
    }

    /// Returns `number` itself if that delegation is unknown, since an origin outlives its row.
    pub(crate) fn find_origin(&self, number: DelegationNumber) -> DelegationNumber {
        self.find_info(number, false).map_or(number, |info| info.assignment.origin)
    }
}
