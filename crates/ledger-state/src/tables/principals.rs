//! The indexes of `State::principals`.

use leasehold_protocol::{PrincipalId, PrincipalInfo, PublicKey};

use crate::State;
use crate::store::{ByteMap, Row, define_map_set};

define_map_set! {
    struct PrincipalIndexes {
        /// Public key to `PrincipalId`.
        principal_keys: ByteMap,
        /// Name to `PrincipalId`.
        principal_names: ByteMap,
    }
}

impl State {
    pub fn find_principal(&self, key: &PublicKey) -> Option<PrincipalId> {
        self.maps.principals.principal_keys.get_decoded(&key.0)
    }

    pub(crate) fn find_named_principal(&self, name: &str) -> Option<PrincipalId> {
        self.maps.principals.principal_names.get_decoded(name.as_bytes())
    }

    /// Returns whether the principal existed with other keys or permissions.
    pub(crate) fn store_principal(&mut self, info: PrincipalInfo) -> bool {
        let old = self.principals.get_row(info.id.0.into()).map(|old| &old.principal);
        let has_changed = old.is_some_and(|old| *old != info.principal);
        let maps = &mut self.maps.principals;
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
