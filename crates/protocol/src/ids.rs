//! Identifiers and counters.

use std::cmp::Ordering;
use std::fmt;
use std::ops::{Add, AddAssign, Sub};
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// A ledger node's position in the deployment: the voters first, then the read replicas.
pub type NodeIndex = u16;
/// A key's position in the key list of a delegation or of a direct write.
pub type RecordIndex = u16;
/// Names a record in operations and write sets. A `KeyTable` maps it to a `RecordIndex`.
pub type RecordId = u16;
/// A writer slot's position in its delegation, below `MAX_SLOTS`.
pub type SlotIndex = u8;

macro_rules! define_number {
    ($(#[$attribute:meta])* $name:ident($inner:ty)) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        #[serde(transparent)]
        pub struct $name(pub $inner);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }

        impl FromStr for $name {
            type Err = std::num::ParseIntError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                text.parse().map(Self)
            }
        }
    };
}

/// Defines a position on a counter. A distance between two positions is a plain `u64`, and
/// positions of different counters neither compare nor combine.
macro_rules! define_position {
    ($(#[$attribute:meta])* $name:ident) => {
        define_number! {
            $(#[$attribute])*
            #[derive(Default)]
            $name(u64)
        }

        impl $name {
            pub const ZERO: Self = Self(0);
            pub const MAX: Self = Self(u64::MAX);

            pub const fn saturating_add(self, distance: u64) -> Self {
                Self(self.0.saturating_add(distance))
            }

            pub const fn saturating_sub(self, distance: u64) -> Self {
                Self(self.0.saturating_sub(distance))
            }

            /// Returns the distance from `earlier`, or 0 if that is not earlier.
            pub const fn count_since(self, earlier: Self) -> u64 {
                self.0.saturating_sub(earlier.0)
            }

            /// Iterates from this position through `last`.
            pub fn iterate_through(self, last: Self) -> impl DoubleEndedIterator<Item = Self> {
                (self.0..=last.0).map(Self)
            }
        }

        impl Add<u64> for $name {
            type Output = Self;

            fn add(self, distance: u64) -> Self {
                Self(self.0 + distance)
            }
        }

        impl AddAssign<u64> for $name {
            fn add_assign(&mut self, distance: u64) {
                self.0 += distance;
            }
        }

        impl Sub<u64> for $name {
            type Output = Self;

            fn sub(self, distance: u64) -> Self {
                Self(self.0 - distance)
            }
        }

        impl Sub for $name {
            type Output = u64;

            fn sub(self, earlier: Self) -> u64 {
                self.0 - earlier.0
            }
        }

        impl PartialEq<u64> for $name {
            fn eq(&self, number: &u64) -> bool {
                self.0 == *number
            }
        }

        impl PartialOrd<u64> for $name {
            fn partial_cmp(&self, number: &u64) -> Option<Ordering> {
                self.0.partial_cmp(number)
            }
        }
    };
}

/// Defines a fixed-size byte string: hexadecimal in text formats, raw bytes in binary ones.
macro_rules! define_byte_array {
    ($(#[$attribute:meta])* $name:ident($length:expr)) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub struct $name(pub [u8; $length]);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.write_str(&hex::encode(self.0))
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Display::fmt(self, formatter)
            }
        }

        impl FromStr for $name {
            type Err = hex::FromHexError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                hex::FromHex::from_hex(text).map(Self)
            }
        }

        impl Serialize for $name {
            fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                if serializer.is_human_readable() {
                    serializer.collect_str(self)
                } else {
                    self.0.serialize(serializer)
                }
            }
        }

        impl<'de> Deserialize<'de> for $name {
            fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                if deserializer.is_human_readable() {
                    hex::serde::deserialize(deserializer).map(Self)
                } else {
                    Deserialize::deserialize(deserializer).map(Self)
                }
            }
        }
    };
}

define_position! {
    /// The position of a block in the chain. Genesis is 0.
    Height
}

impl Height {
    /// Each restore starts a generation, which has its own range of heights.
    pub fn get_generation(self) -> u32 {
        (self.0 / crate::limits::GENERATION_HEIGHTS) as u32
    }
}

define_position! {
    /// The number of transactions applied to a delegation and its predecessors.
    Sequence
}
define_number! {
    /// Starts at 1 and is never reused.
    DelegationNumber(u64)
}
define_number! {
    /// Identifies one lease of one executor process. Starts at 1 and is never reused.
    LeaseId(u64)
}
define_number! {
    /// Identifies a group across its failovers. Starts at 1 and is never reused.
    GroupId(u64)
}
define_number! {
    /// Counts the changes of one group, from 0.
    GroupEpoch(u64)
}
define_number! {
    /// Delegations with the same value are placed on the same few executors. Each client draws one.
    Affinity(u32)
}
define_number! {
    /// Identifies a principal across key rotations. Never reused.
    PrincipalId(u32)
}
define_byte_array! {
    /// Random per genesis, except for the prefix that a restore keeps. Every signature covers it.
    ChainId(8)
}

impl ChainId {
    const ANCESTRY_BYTES: usize = 4;

    /// Returns the ID of a chain that is restored from a backup of this one.
    pub fn derive_restored_id(self, random: ChainId) -> ChainId {
        let mut id = random;
        id.0[..Self::ANCESTRY_BYTES].copy_from_slice(&self.0[..Self::ANCESTRY_BYTES]);
        id
    }

    /// Whether restores connect the two chains. Those of release 0.1.0 and earlier do not.
    pub fn has_common_ancestor(self, other: ChainId) -> bool {
        self.0[..Self::ANCESTRY_BYTES] == other.0[..Self::ANCESTRY_BYTES]
    }
}

define_byte_array! {
    /// The BLAKE3 hash of a transaction's encoding without its signature.
    TransactionId(32)
}
define_byte_array! {
    /// An ed25519 public key.
    PublicKey(32)
}
define_byte_array! {
    /// The incremental hash of the ledger's state at one height.
    StateHash(16)
}
define_byte_array! {
    /// The BLAKE3 hash of a program's WebAssembly module.
    ProgramHash(32)
}
define_byte_array! {
    /// A BLAKE3 hash of a file.
    FileHash(32)
}

/// Identifies the change that produced a record's value. No record has the same version twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Version {
    /// The ledger transaction at `index` of block `height`. Imported records have (0, 0).
    Ledger { height: Height, index: u32 },
    /// A transaction on an executor. The ledger assigns its own version to the checkpoint.
    Executor { delegation: DelegationNumber, sequence: Sequence },
}

impl fmt::Display for Version {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Ledger { height, index } => write!(formatter, "{height}.{index}"),
            Self::Executor { delegation, sequence } => {
                write!(formatter, "d{delegation}.{sequence}")
            }
        }
    }
}

impl FromStr for Version {
    type Err = crate::Error;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = || {
            let (first, second) = text.split_once('.')?;
            Some(match first.strip_prefix('d') {
                Some(number) => Self::Executor {
                    delegation: number.parse().ok()?,
                    sequence: second.parse().ok()?,
                },
                None => Self::Ledger { height: first.parse().ok()?, index: second.parse().ok()? },
            })
        };
        parse().ok_or_else(|| {
            crate::Error::Invalid(format!(
                "version {text:?} is neither HEIGHT.INDEX nor dDELEGATION.SEQUENCE"
            ))
        })
    }
}

/// What a ledger node does. Each kind has a range of indexes, in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LedgerKind {
    Voter,
    Replica,
    /// A replica that also stores the history of changes.
    Archive,
}

impl LedgerKind {
    pub fn from_index(index: usize) -> Self {
        let mut kinds = [Self::Archive, Self::Replica].into_iter();
        kinds.find(|kind| index >= kind.get_first_index()).unwrap_or(Self::Voter)
    }

    pub fn get_first_index(self) -> usize {
        match self {
            Self::Voter => 0,
            Self::Replica => crate::limits::VOTER_COUNT,
            Self::Archive => crate::limits::FIRST_ARCHIVE_INDEX.into(),
        }
    }

    /// Returns what precedes the number in the names of its nodes.
    pub fn get_name_prefix(self) -> &'static str {
        match self {
            Self::Voter => "ledger",
            Self::Replica => "replica",
            Self::Archive => "archive",
        }
    }
}

pub fn format_ledger_name(index: usize) -> String {
    let kind = LedgerKind::from_index(index);
    format!("{}-{}", kind.get_name_prefix(), index - kind.get_first_index() + 1)
}
