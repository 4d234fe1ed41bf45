//! Principals and their permissions.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::{Error, PrincipalId, PublicKey};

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
        // An empty string has a dangling pointer, with which glibc's masked `memcmp` takes 150 ns.
        let is_prefix = |prefix: &str| prefix.is_empty() || key.starts_with(prefix);
        (self.permissions.iter())
            .any(|permission| matches!(permission, Permission::Write(prefix) if is_prefix(prefix)))
    }
}

impl fmt::Display for Permission {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Administer => formatter.write_str("administer"),
            Self::Execute => formatter.write_str("execute"),
            Self::Write(prefix) => write!(formatter, "write:{prefix}"),
        }
    }
}

impl FromStr for Permission {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        match (text, text.strip_prefix("write:")) {
            ("administer", _) => Ok(Self::Administer),
            ("execute", _) => Ok(Self::Execute),
            (_, Some(prefix)) => Ok(Self::Write(prefix.to_owned())),
            _ => Err(Error::Invalid(format!(
                "permission {text:?} is not administer, execute or write:PREFIX"
            ))),
        }
    }
}
