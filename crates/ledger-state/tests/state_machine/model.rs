//! A plain model of records and names: values always stay in one map, and a lock ends with its
//! delegation. It learns leases and numbers from receipts, and predicts everything else.

use std::collections::{BTreeMap, BTreeSet};

use crate::fixture::*;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Status {
    Active,
    Resumable { end_height: Height },
    Continued,
    Terminal,
}

#[derive(Clone)]
pub struct ModelDelegation {
    pub name: String,
    pub keys: Vec<String>,
    pub lease: LeaseId,
    pub sequence: Sequence,
    pub revoke_height: Option<Height>,
    pub status: Status,
}

#[derive(Clone, Default)]
pub struct Model {
    pub records: BTreeMap<String, (Vec<u8>, Version)>,
    pub delegations: BTreeMap<DelegationNumber, ModelDelegation>,
    pub expiry_heights: BTreeMap<LeaseId, Height>,
    /// The delegations with an outcome.
    pub outcomes: BTreeSet<DelegationNumber>,
    /// The keys whose value or lock changed in the current block.
    pub changed_keys: BTreeSet<String>,
    pub height: Height,
    /// The numbers that offers of recoveries have reserved.
    offer_count: usize,
}

impl Model {
    pub fn find_lock(&self, key: &str) -> Option<(DelegationNumber, Sequence)> {
        let mut active = self.delegations.iter().filter(|(_, each)| each.status == Status::Active);
        let lock = active.find(|(_, each)| each.keys.iter().any(|held| held == key));
        lock.map(|(&number, each)| (number, each.sequence))
    }

    pub fn read_records(&self, keys: &[String]) -> Records {
        let records = keys.iter().map(|key| self.records.get(key));
        let metadata = records.clone().zip(keys).map(|(record, key)| RecordMetadata {
            version: record.map(|&(_, version)| version),
            delegation: self.find_lock(key),
            held_credit: 0,
            held_credit_excess: 0,
            hold_reason: None,
            is_private: false,
        });
        let values = records.clone().map(|record| record.map(|(value, _)| value)).collect();
        Records { values, metadata: metadata.collect() }
    }

    pub fn set_value(&mut self, key: &str, value: Option<&[u8]>, index: u32) {
        let version = Version::Ledger { height: self.height, index };
        match value {
            Some(value) => self.records.insert(key.to_owned(), (value.to_vec(), version)),
            None => self.records.remove(key),
        };
        self.changed_keys.insert(key.to_owned());
    }

    /// Abandons the resumable delegation that has `key`.
    pub fn take_key(&mut self, key: &str) {
        self.change_statuses(Status::Terminal, |each| {
            matches!(each.status, Status::Resumable { .. })
                && each.keys.iter().any(|held| held == key)
        });
    }

    pub fn start_delegation(&mut self, assignment: Assignment, template: ModelDelegation) {
        assert_eq!(assignment.number.0, (self.delegations.len() + self.offer_count) as u64 + 1);
        assert!(self.expiry_heights.contains_key(&assignment.lease));
        assert!(template.keys.iter().all(|key| self.find_lock(key).is_none()));
        self.changed_keys.extend(template.keys.iter().cloned());
        let (lease, status) = (assignment.lease, Status::Active);
        let started = ModelDelegation { lease, status, revoke_height: None, ..template };
        self.delegations.insert(assignment.number, started);
    }

    pub fn set_status(&mut self, number: DelegationNumber, status: Status) {
        let delegation = self.delegations.get_mut(&number).unwrap();
        if std::mem::replace(&mut delegation.status, status) == Status::Active {
            self.changed_keys.extend(delegation.keys.iter().cloned());
        }
        if status == Status::Terminal {
            self.outcomes.insert(number);
        }
    }

    pub fn finish_block(&mut self) {
        let height = self.height;
        self.expiry_heights.retain(|_, expiry_height| *expiry_height > height);
        let leases = self.expiry_heights.clone();
        let is_overdue = |each: &ModelDelegation| {
            each.revoke_height.is_some_and(|revoked| revoked + TTL <= height)
        };
        self.offer_count += (self.delegations.values())
            .filter(|each| {
                each.status == Status::Active
                    && is_overdue(each)
                    && leases.contains_key(&each.lease)
            })
            .count();
        self.change_statuses(Status::Resumable { end_height: height }, |each| {
            each.status == Status::Active && (is_overdue(each) || !leases.contains_key(&each.lease))
        });
        self.change_statuses(Status::Terminal, |each| {
            matches!(each.status, Status::Resumable { end_height } if end_height + RESUMABLE_BLOCKS <= height)
        });
    }

    fn change_statuses(&mut self, status: Status, is_selected: impl Fn(&ModelDelegation) -> bool) {
        let selected = self.delegations.iter().filter(|(_, each)| is_selected(each));
        for number in selected.map(|(&number, _)| number).collect::<Vec<_>>() {
            self.set_status(number, status);
        }
    }
}
