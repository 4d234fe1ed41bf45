//! Principals and their permissions.

use serde::{Deserialize, Serialize};

use crate::{PrincipalId, PublicKey};

/// A named set of keys with permissions. A key belongs to at most one principal.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Principal {
    pub name: String,
    pub keys: Vec<PublicKey>,
    pub permissions: Vec<Permission>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Permission {
    Administer,
    Execute,
    /// Writing and delegating the keys that start with this prefix.
    Write(String),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PrincipalInfo {
    pub id: PrincipalId,
    pub principal: Principal,
}

/// One step of an `Administer` transaction. Adding to an unknown name creates the principal.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PrincipalChange {
    AddKey(PublicKey),
    RemoveKey(PublicKey),
    Grant(Permission),
    Withdraw(Permission),
}

impl Principal {
    pub fn may_write(&self, key: &str) -> bool {
        self.permissions.iter().any(
            |permission| matches!(permission, Permission::Write(prefix) if key.starts_with(prefix)),
        )
    }
}
