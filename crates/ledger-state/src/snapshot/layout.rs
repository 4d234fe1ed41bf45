//! The maps that a state's hash and snapshot cover. Both follow the version of its last block.

use leasehold_protocol::StateHash;

use super::VERSION;
use crate::State;
use crate::store::{MapRef, compute_digest};

/// Version 3 identifies a map by its index in this list, and covers the empty ones too.
#[rustfmt::skip]
pub(super) const VERSION_3_MAP_NAMES: [&str; 39] = [
    "records", "prefixes", "private_prefixes", "held_credits", "waiting_credits", "refunds",
    "pending_payments", "deposit_totals", "addition_history", "lease_delegations", "revocations",
    "reclaimed", "owner_delegations", "withdrawals", "reservations", "archive", "latest_numbers",
    "names", "used_names", "retired_names", "outcomes", "owner_outcomes", "dropped_outcomes",
    "receipts", "tasks", "principal_keys", "principal_names", "accounts", "executor_names",
    "cordons", "regions", "groups", "lease_groups", "group_members", "models", "lease_models",
    "programs", "program_users", "restores",
];

pub(crate) struct Layout<'a> {
    pub(super) version: u8,
    /// In the order of the snapshot's sections. From version 4 on, these are the nonempty maps by
    /// name, so a release that adds a map changes neither a hash nor a snapshot until it uses it.
    pub(super) maps: Vec<(&'static str, MapRef<'a>)>,
}

impl<'a> Layout<'a> {
    pub fn new(state: &'a State) -> Self {
        let mut maps = state.maps.list_maps();
        // An old block that wrongly writes a later map changes the hash, instead of losing the entry.
        let fits_version_3 =
            |(name, map): &(&str, MapRef<'_>)| map.len() == 0 || VERSION_3_MAP_NAMES.contains(name);
        if !state.get_rules().hashes_tables_by_name && maps.iter().all(fits_version_3) {
            let find_map =
                |name| *maps.iter().find(|map| map.0 == name).expect("no map is removed");
            return Self { version: 3, maps: VERSION_3_MAP_NAMES.map(find_map).into() };
        }
        maps.retain(|(_, map)| map.len() > 0);
        maps.sort_unstable_by_key(|&(name, _)| name);
        Self { version: VERSION, maps }
    }

    pub fn compute_hash(&self, state: &State) -> StateHash {
        let State { header, principals, leases, delegations, .. } = state;
        let tables = [principals.get_digest(), leases.get_digest(), delegations.get_digest()];
        let maps = self.maps.iter();
        let digest = if self.version == 3 {
            let digests = Vec::from_iter(maps.map(|(_, map)| map.get_digest()));
            compute_digest(&(self.version, header, tables, digests))
        } else {
            let digests =
                Vec::from_iter(maps.map(|(name, map)| (name, map.get_digest().to_le_bytes())));
            compute_digest(&(self.version, header, tables, digests))
        };
        StateHash(digest.to_le_bytes())
    }
}

impl State {
    /// Takes constant time.
    pub fn get_hash(&self) -> StateHash {
        Layout::new(self).compute_hash(self)
    }
}
