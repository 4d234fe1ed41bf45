//! Changes to principals.

use leasehold_protocol::limits::MAX_KEY_BYTES;
use leasehold_protocol::{
    Effect, Error, LeaseEvent, Permission, Principal, PrincipalChange, PrincipalId, PrincipalInfo,
    check_limit,
};

use super::PendingBlock;
use crate::State;
use crate::fixed_limits::{MAX_PERMISSIONS, MAX_PRINCIPAL_KEYS};

impl State {
    /// Returns the principal as `changes` leave it.
    pub(crate) fn change_principal(
        &self,
        name: &str,
        changes: &[PrincipalChange],
    ) -> Result<PrincipalInfo, Error> {
        let existing = self.find_named_principal(name);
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
        if is_withdrawal && self.state.get_rules().revokes_on_withdrawal {
            self.state.maps.indexes.start_withdrawal(changed.id);
        }
        let id = changed.id;
        if self.state.store_principal(changed) {
            self.changed_principals.insert(id);
        }
        Ok(Effect::Done)
    }

    /// Runs once per block, because each event has all keys of its principal.
    pub(super) fn announce_changed_principals(&mut self) {
        for &id in &self.changed_principals {
            let event = LeaseEvent::describe_owner(id, self.state.get_principal(id));
            for lease in self.state.iterate_leases() {
                self.log.push_event(lease.info.id, event.clone());
            }
        }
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
