//! Changes to principals.

use leasehold_protocol::limits::MAX_KEY_BYTES;
use leasehold_protocol::{
    BlockVersion, Effect, Error, LeaseEvent, Permission, Principal, PrincipalChange, PrincipalId,
    PrincipalInfo, check_limit,
};

use super::PendingBlock;
use crate::State;
use crate::store::Row;

/// A change of keys sends all of them to every lease.
const MAX_PRINCIPAL_KEYS: usize = 2048;
/// A write checks each key against each permission.
const MAX_PERMISSIONS: usize = 256;

impl State {
    /// Returns the principal as `changes` leave it.
    pub(crate) fn change_principal(
        &self,
        name: &str,
        changes: &[PrincipalChange],
    ) -> Result<PrincipalInfo, Error> {
        let existing: Option<PrincipalId> = self.maps.principal_names.get_decoded(name.as_bytes());
        let id = existing.unwrap_or(PrincipalId(self.principals.len() as u32));
        let mut principal = match (existing, changes.first()) {
            (Some(id), _) => self.get_principal(id).clone(),
            (None, Some(PrincipalChange::RemoveKey(_) | PrincipalChange::Withdraw(_))) => {
                return Err(Error::NotFound(format!("principal {name:?}")));
            }
            (None, _) => Principal { name: name.to_owned(), keys: vec![], permissions: vec![] },
        };
        for change in changes {
            self.change_field(id, &mut principal, change)?;
            check_limit("the principal's key count", principal.keys.len(), MAX_PRINCIPAL_KEYS)?;
            let permission_count = principal.permissions.len();
            check_limit("the principal's permission count", permission_count, MAX_PERMISSIONS)?;
        }
        Ok(PrincipalInfo { id, principal })
    }

    /// Removing what the principal lacks is an error, so that a mistyped withdrawal is noticed.
    fn change_field(
        &self,
        id: PrincipalId,
        principal: &mut Principal,
        change: &PrincipalChange,
    ) -> Result<(), Error> {
        let Principal { name, keys, permissions } = principal;
        match change {
            PrincipalChange::AddKey(key) => {
                if let Some(other) = self.find_principal(key).filter(|&other| other != id) {
                    let other = &self.get_principal(other).name;
                    return Err(Error::Invalid(format!(
                        "key {key} belongs to principal {other:?}"
                    )));
                }
                add_element(keys, key);
            }
            PrincipalChange::Grant(permission) => {
                if let Permission::Write(prefix) = permission {
                    check_limit("the prefix's size in bytes", prefix.len(), MAX_KEY_BYTES)?;
                }
                add_element(permissions, permission);
            }
            PrincipalChange::RemoveKey(key) => remove_element(keys, key)
                .ok_or_else(|| Error::NotFound(format!("key {key} of principal {name:?}")))?,
            PrincipalChange::Withdraw(held) => {
                remove_element(permissions, held).ok_or_else(|| {
                    Error::NotFound(format!(
                        "permission {:?} of principal {name:?}",
                        held.to_string()
                    ))
                })?
            }
        }
        Ok(())
    }

    /// Returns whether the principal existed with other keys or permissions.
    pub(crate) fn store_principal(&mut self, info: PrincipalInfo) -> bool {
        let old = self.principals.get_row(info.id.0.into()).map(|old| &old.principal);
        let has_changed = old.is_some_and(|old| *old != info.principal);
        let maps = &mut self.maps;
        old.into_iter()
            .flat_map(|old| &old.keys)
            .for_each(|key| maps.principal_keys.remove(&key.0));
        for key in &info.principal.keys {
            maps.principal_keys.insert_encoded(&key.0, &info.id);
        }
        maps.principal_names.insert_encoded(info.principal.name.as_bytes(), &info.id);
        self.principals.insert_row(info.into_shared());
        has_changed
    }
}

impl PendingBlock {
    pub(super) fn apply_administer(
        &mut self,
        name: &str,
        changes: &[PrincipalChange],
    ) -> Result<Effect, Error> {
        let changed = self.state.change_principal(name, changes)?;
        let others = self.state.principals.iterate_rows().filter(|other| other.id != changed.id);
        let has_administrator =
            others.chain([&changed]).any(|PrincipalInfo { principal, .. }| {
                !principal.keys.is_empty()
                    && principal.permissions.contains(&Permission::Administer)
            });
        if !has_administrator {
            return Err(Error::Invalid("the change leaves no administrator with a key".to_owned()));
        }
        let loses_prefix =
            |change: &_| matches!(change, PrincipalChange::Withdraw(Permission::Write(_)));
        let is_withdrawal = changed.principal.keys.is_empty() || changes.iter().any(loses_prefix);
        if is_withdrawal && self.state.uses_rules_of(BlockVersion::Three) {
            self.start_withdrawal(changed.id);
        }
        let event = LeaseEvent::describe_owner(changed.id, &changed.principal);
        if self.state.store_principal(changed) {
            for lease in self.state.iterate_leases() {
                self.log.push_event(lease.info.id, event.clone());
            }
        }
        Ok(Effect::Done)
    }
}

fn add_element<T: PartialEq + Clone>(elements: &mut Vec<T>, element: &T) {
    if !elements.contains(element) {
        elements.push(element.clone());
    }
}

fn remove_element<T: PartialEq>(elements: &mut Vec<T>, element: &T) -> Option<()> {
    elements.remove(elements.iter().position(|held| held == element)?);
    Some(())
}
