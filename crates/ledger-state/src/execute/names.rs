//! Repeated `Delegate` requests, and the names that can never start a delegation again.
//!
//! A name identifies a `Delegate` request across retries, and is forgotten a day after its outcome.
//! If the request wrote records, as an entry fee does, a later retry would write them again. Such a
//! name stays in `Maps::used_names` until its owner retires a prefix of it, which refuses all names
//! with that prefix in one entry.

use leasehold_protocol::{BlockVersion, Delegate, Effect, Error, PrincipalId};

use super::PendingBlock;
use super::cleanup::Task;
use crate::State;
use crate::state::{NameEntry, encode_name};
use crate::store::{Digest, compute_digest};
use crate::usage::ChargedMap;

/// Returns the digest of a `Delegate` in a block before version 4, which covers only its keys.
fn compute_key_digest(owner: PrincipalId, request: &Delegate) -> Digest {
    let Delegate { name, keys, prefixes, .. } = request;
    match prefixes.is_empty() {
        true => compute_digest(&(owner, name, keys)),
        false => compute_digest(&(owner, name, keys, prefixes)),
    }
}

impl State {
    /// Covers all of `request` but its hints for the choice of an executor, which a retry may change.
    pub(super) fn compute_request_digest(&self, owner: PrincipalId, request: &Delegate) -> Digest {
        if !self.uses_rules_of(BlockVersion::Four) {
            return compute_key_digest(owner, request);
        }
        let mut terms = Delegate { affinity: None, ..request.clone() };
        terms.placement.avoid.clear();
        terms.placement.executor.take_if(|_| !request.placement.is_required);
        compute_digest(&(owner, terms))
    }

    /// Answers a `Delegate` whose name has `entry`.
    pub(super) fn repeat_delegate(
        &self,
        owner: PrincipalId,
        request: &Delegate,
        entry: &NameEntry,
    ) -> Result<Effect, Error> {
        let delegation = self.find_latest_number(entry.origin);
        let digests =
            [self.compute_request_digest(owner, request), compute_key_digest(owner, request)];
        if !digests.contains(&entry.lineage_digest) {
            return Err(Error::NameConflict { name: request.name.clone(), delegation });
        }
        let info = self.find_info(delegation, false).expect("a name goes with its last row");
        Ok(Effect::Delegated { assignment: info.assignment, is_new: false })
    }

    /// Checks a name that has no delegation.
    pub(super) fn check_unused_name(&self, owner: PrincipalId, name: &str) -> Result<(), Error> {
        let reason = if self.maps.used_names.get_value(&encode_name(owner, name)).is_some() {
            "its delegation charged a fee or wrote other records with a lock, and has ended"
                .to_owned()
        } else if let Some(prefix) = self.find_retired_prefix(owner, name) {
            format!("its owner has retired the prefix {prefix:?}")
        } else {
            return Ok(());
        };
        Err(Error::NameUsed { name: name.to_owned(), reason })
    }

    fn find_retired_prefix<'a>(&self, owner: PrincipalId, name: &'a str) -> Option<&'a str> {
        let (key, mut cursor) = (encode_name(owner, name), self.maps.retired_names.create_cursor());
        let name_offset = key.len() - name.len();
        let length = (1..=name.len())
            .find(|length| cursor.get_value(&key[..name_offset + length]).is_some())?;
        Some(&name[..length])
    }
}

impl PendingBlock {
    pub(super) fn apply_retire_names(&mut self, owner: PrincipalId, prefix: &str) -> Effect {
        if self.state.find_retired_prefix(owner, prefix).is_none() {
            let key = encode_name(owner, prefix);
            self.state.insert_charged(&ChargedMap::RETIRED_NAMES, &key, &());
            self.schedule_task(Task::ForgetUsedNames, self.get_height(), &key);
        }
        Effect::Done
    }

    /// Notes that keys were added with writes, which a server that repeats the match would repeat.
    pub(super) fn record_name_writes(&mut self, owner: PrincipalId, name: &str) {
        if let Some(entry) = self.state.find_name(owner, name).filter(|entry| !entry.has_writes) {
            let entry = NameEntry { has_writes: true, ..entry };
            self.state.insert_charged(&ChargedMap::NAMES, &encode_name(owner, name), &entry);
        }
    }

    /// Follows the removal of the last delegation with `name`.
    pub(super) fn forget_name(&mut self, owner: PrincipalId, name: &str) {
        let key = encode_name(owner, name);
        let entry: Option<NameEntry> = self.state.maps.names.get_decoded(&key);
        self.state.remove_charged(&ChargedMap::NAMES, &key);
        if entry.is_some_and(|entry| entry.has_writes)
            && self.state.uses_rules_of(BlockVersion::Three)
            && self.state.find_retired_prefix(owner, name).is_none()
        {
            self.state.insert_charged(&ChargedMap::USED_NAMES, &key, &());
        }
    }
}
