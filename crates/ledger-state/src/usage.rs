//! Charges every byte of state that transactions can add, to the chain and to one principal.
//!
//! Usage is a function of the rest of the state: see [`State::recount_usage`]. Changes keep it
//! current by going through the methods here, and those of [`crate::records`].

use leasehold_protocol::wire::encode_value;
use leasehold_protocol::{DelegationNumber, PrincipalId, Quota, QuotaReport, Usage, UsageKind};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::State;
use crate::delegation::Delegation;
use crate::limits::LimitSubject;
use crate::store::{ByteMap, SharedRow, StoredTable, define_map_set, encode_tuple};

/// What a retained entry costs beyond its key and value: its cleanup task, its index entry, and
/// their share of partly filled pages.
const RETAINED_ENTRY_BYTES: u64 = 96;
/// The same for an entry that has no task and no index.
const SET_ENTRY_BYTES: u64 = 16;

/// The principal that is charged, if any, and the bytes.
pub(crate) type Charge = (Option<PrincipalId>, u64);

/// A principal without an entry in [`Accounts`] has the default one.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Account {
    pub usage: Usage,
    pub active_delegation_count: u64,
    /// Replaces `Header::default_quota_bytes`.
    pub quota_bytes: Option<u64>,
}

/// A map whose entries are charged. Only its table names it.
pub(crate) struct ChargedMap {
    /// See [`State::get_memory_kind`].
    pub kind: UsageKind,
    pub select: fn(&mut State) -> &mut ByteMap,
    /// Takes a key and its value.
    pub measure: fn(&[u8], &[u8]) -> Charge,
}

/// The same for a stored table.
pub(crate) struct ChargedTable {
    pub kind: UsageKind,
    pub table: StoredTable,
    pub measure: fn(&[u8], &[u8]) -> Charge,
}

define_map_set! {
    struct Accounts {
        /// `(principal)` to [`Account`]. Beyond every principal, it has the entries of
        /// [`crate::allowances`].
        pub(crate) accounts: ByteMap,
    }
}

pub(crate) fn count_retained_bytes(key: &[u8], value: &[u8]) -> u64 {
    (key.len() + value.len()) as u64 + RETAINED_ENTRY_BYTES
}

/// Measures an entry whose key begins with its owner, as that of `encode_name` does.
pub(crate) fn measure_owned(key: &[u8], value: &[u8]) -> Charge {
    let owner = key.first_chunk().map(|&id| PrincipalId(u32::from_be_bytes(id)));
    (owner, count_retained_bytes(key, value))
}

/// As `measure_owned`, for an entry that has no task and no index.
pub(crate) fn measure_unindexed(key: &[u8], value: &[u8]) -> Charge {
    (measure_owned(key, value).0, (key.len() + value.len()) as u64 + SET_ENTRY_BYTES)
}

/// What a delegation's row adds to its owner's account.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct RowCharge {
    byte_count: u64,
    is_active: bool,
}

impl From<&Delegation> for RowCharge {
    fn from(row: &Delegation) -> Self {
        Self { byte_count: row.count_charged_bytes(), is_active: row.is_active() }
    }
}

impl State {
    pub fn get_chain_quota(&self) -> Quota {
        self.create_quota(LimitSubject::Chain, self.header.usage, self.header.max_state_bytes)
    }

    pub fn get_quota(&self, id: PrincipalId) -> Quota {
        let Account { usage, quota_bytes, .. } = self.get_account(id);
        let limit_bytes = quota_bytes.unwrap_or(self.header.default_quota_bytes);
        self.create_quota(LimitSubject::Principal(id), usage, limit_bytes)
    }

    pub fn get_quota_report(&self) -> QuotaReport {
        let infos = self.principals.iterate_rows();
        QuotaReport {
            chain: self.get_chain_quota(),
            default_quota_bytes: self.header.default_quota_bytes,
            default_memory_bytes: self.maps.limits.get_limit(LimitSubject::Default),
            principals: infos
                .map(|it| (it.principal.name.clone(), self.get_quota(it.id)))
                .collect(),
        }
    }

    pub(crate) fn insert_charged(&mut self, map: &ChargedMap, key: &[u8], value: &impl Serialize) {
        self.set_charged_entry(map, key, Some(&encode_value(value)));
    }

    pub(crate) fn remove_charged(&mut self, map: &ChargedMap, key: &[u8]) {
        self.set_charged_entry(map, key, None);
    }

    pub(crate) fn find_stored<V: DeserializeOwned>(
        &self,
        table: &ChargedTable,
        key: &[u8],
    ) -> Option<V> {
        let entry = self.maps.records.get_tables().find_entry(table.table, key)?;
        Some(ByteMap::decode_stored(entry.get_value()))
    }

    pub(crate) fn insert_stored(
        &mut self,
        table: &ChargedTable,
        key: &[u8],
        value: &impl Serialize,
    ) {
        self.set_stored_entry(table, key, Some(&encode_value(value)));
    }

    pub(crate) fn remove_stored(&mut self, table: &ChargedTable, key: &[u8]) {
        self.set_stored_entry(table, key, None);
    }

    fn set_stored_entry(&mut self, table: &ChargedTable, key: &[u8], value: Option<&[u8]>) {
        let (measure_value, mut old) = (|value: &[u8]| (table.measure)(key, value), None);
        let tables = self.maps.records.get_tables_mut();
        tables.set_entry(table.table, key, value, |value| old = Some(measure_value(value)));
        self.add_charges(table.kind, old, -1);
        self.add_charges(table.kind, value.map(measure_value), 1);
    }

    /// Removes up to `max_count` entries whose key has `key_prefix`, and returns their number.
    pub(crate) fn remove_charged_range(
        &mut self,
        map: &ChargedMap,
        key_prefix: &[u8],
        max_count: usize,
    ) -> usize {
        let entries = (map.select)(self).iterate_from(key_prefix);
        let keys = entries.map_while(|(key, _)| key.starts_with(key_prefix).then(|| key.to_vec()));
        let keys: Vec<_> = keys.take(max_count).collect();
        keys.iter().for_each(|key| self.remove_charged(map, key));
        keys.len()
    }

    /// Returns the changed row. Panics if the delegation has none.
    pub(crate) fn update_charged_row(
        &mut self,
        number: DelegationNumber,
        update: impl FnOnce(&mut Delegation),
    ) -> SharedRow<Delegation> {
        let mut old_charge = RowCharge::default();
        let row = self.delegations.update_row(number.0, |row| {
            old_charge = (&*row).into();
            update(row);
        });
        self.charge_row(row.lineage.owner, old_charge, (&row.row).into());
        row
    }

    fn set_charged_entry(&mut self, map: &ChargedMap, key: &[u8], value: Option<&[u8]>) {
        let entries = (map.select)(self);
        let old = entries.get_value(key).map(|value| (map.measure)(key, value));
        entries.set_values([(key, value.map(|value| ([], value)))]);
        let kind = self.get_memory_kind(map.kind);
        self.add_charges(kind, old, -1);
        self.add_charges(kind, value.map(|value| (map.measure)(key, value)), 1);
    }

    /// Adds each of `charges`, multiplied by `sign`. A run with one payer costs one update.
    pub(crate) fn add_charges(
        &mut self,
        kind: UsageKind,
        charges: impl IntoIterator<Item = Charge>,
        sign: i64,
    ) {
        let mut charges = charges.into_iter().peekable();
        while let Some((payer, mut byte_count)) = charges.next() {
            while let Some((_, more)) = charges.next_if(|&(next, _)| next == payer) {
                byte_count += more;
            }
            let add = |usage: &mut Usage| {
                usage[kind] = usage[kind].strict_add_signed(sign * byte_count as i64);
            };
            add(&mut self.header.usage);
            payer.into_iter().for_each(|id| self.update_account(id, |it| add(&mut it.usage)));
        }
    }

    /// Replaces the charge of one of `owner`'s rows. An absent row has the default charge.
    pub(crate) fn charge_row(&mut self, owner: PrincipalId, old: RowCharge, new: RowCharge) {
        if old == new {
            return;
        }
        let replace = |usage: &mut Usage| {
            let byte_count = &mut usage[UsageKind::Delegations];
            *byte_count = (*byte_count + new.byte_count).strict_sub(old.byte_count);
        };
        replace(&mut self.header.usage);
        self.update_account(owner, |account| {
            replace(&mut account.usage);
            account.active_delegation_count += u64::from(new.is_active);
            account.active_delegation_count -= u64::from(old.is_active);
        });
    }

    pub(crate) fn update_account(&mut self, id: PrincipalId, update: impl FnOnce(&mut Account)) {
        let (key, mut account) = (encode_tuple(&[id.0.into()]), self.get_account(id));
        update(&mut account);
        match account == Account::default() {
            true => self.maps.accounts.accounts.remove(&key),
            false => self.maps.accounts.accounts.insert_encoded(&key, &account),
        }
    }

    pub(crate) fn get_account(&self, id: PrincipalId) -> Account {
        self.maps.accounts.accounts.get_decoded(&encode_tuple(&[id.0.into()])).unwrap_or_default()
    }
}

pub(crate) fn encode_owner(owner: PrincipalId) -> [u8; 4] {
    owner.0.to_be_bytes()
}
