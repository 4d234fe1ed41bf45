//! Replaces the keys and permissions of a backup before its chain starts.

use leasehold_protocol::{Error, Permission, Principal, PrincipalChange};

use crate::State;

impl State {
    pub fn copy_principals(&self) -> Vec<Principal> {
        self.principals.iterate_rows().map(|info| info.principal.clone()).collect()
    }

    /// Leaves exactly the keys and permissions of `principals`. Any other principal keeps its name
    /// and what it owns. After an error, the state must be discarded.
    pub fn replace_principals(&mut self, principals: &[Principal]) -> Result<(), Error> {
        self.extend_recorded_hash(&principals);
        // All removals come first, because a key may have moved to another principal.
        for Principal { name, keys, permissions } in self.copy_principals() {
            let kept = principals.iter().find(|principal| principal.name == name);
            let keys = (keys.into_iter())
                .filter(|key| kept.is_none_or(|kept| !kept.keys.contains(key)))
                .map(PrincipalChange::RemoveKey);
            let permissions = (permissions.into_iter())
                .filter(|held| kept.is_none_or(|kept| !kept.permissions.contains(held)))
                .map(PrincipalChange::Withdraw);
            let changes: Vec<_> = keys.chain(permissions).collect();
            self.store_principal(self.change_principal(&name, &changes)?);
        }
        for Principal { name, keys, permissions } in principals {
            crate::admission::check_name("principal name", name)?;
            let keys = keys.iter().copied().map(PrincipalChange::AddKey);
            let permissions = permissions.iter().cloned().map(PrincipalChange::Grant);
            let changes: Vec<_> = keys.chain(permissions).collect();
            self.store_principal(self.change_principal(name, &changes)?);
        }
        let can_administer = |principal: &Principal| {
            !principal.keys.is_empty() && principal.permissions.contains(&Permission::Administer)
        };
        if !principals.iter().any(can_administer) {
            return Err(Error::Invalid("no administrator has a key".to_owned()));
        }
        Ok(())
    }
}
