//! The classes of work that share a block's write budget.

use std::ops::{Index, IndexMut};

use leasehold_protocol::{Footprint, TransactionKind};

/// Declared in the order in which surplus writes are distributed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Class {
    /// Expiries, empty renewals and the changes of groups. They precede all shares.
    Lease,
    /// Registrations, administration, and an owner's changes to its delegations.
    Control,
    /// Final and explicit checkpoints.
    Urgent,
    Resume,
    /// Added keys. A player of a running match must not wait behind a burst of new matches.
    Join,
    Delegate,
    Periodic,
    Direct,
}

impl Class {
    pub const COUNT: usize = Self::ALL.len();
    pub const ALL: [Self; 8] = [
        Self::Lease,
        Self::Control,
        Self::Urgent,
        Self::Resume,
        Self::Join,
        Self::Delegate,
        Self::Periodic,
        Self::Direct,
    ];

    /// A commit with checkpoints is `Periodic` as a whole, because its bytes do not say which of
    /// them were urgent.
    pub fn classify(kind: TransactionKind, footprint: Footprint) -> Self {
        use TransactionKind as Kind;
        match kind {
            Kind::Commit if footprint.delegations > 0 => Self::Periodic,
            Kind::Commit | Kind::Expire | Kind::Reconfigure => Self::Lease,
            Kind::Resume | Kind::Reassign => Self::Resume,
            Kind::AddKeys => Self::Join,
            Kind::Delegate => Self::Delegate,
            Kind::Write | Kind::DeployProgram | Kind::RemoveProgram | Kind::ReplaceProgram => {
                Self::Direct
            }
            Kind::Extend
            | Kind::Revoke
            | Kind::WithdrawRevoke
            | Kind::Close
            | Kind::CloseSlots
            | Kind::ResetSlot
            | Kind::Register
            | Kind::Administer
            | Kind::Cordon
            | Kind::SetQuota
            | Kind::FinalizeUpgrade
            | Kind::PublishModel
            | Kind::ReportUnreachable
            | Kind::DeclineRecoveries
            | Kind::RetireNames => Self::Control,
        }
    }

    pub fn get_name(self) -> &'static str {
        match self {
            Self::Lease => "lease",
            Self::Control => "control",
            Self::Urgent => "urgent",
            Self::Resume => "resume",
            Self::Join => "join",
            Self::Delegate => "delegate",
            Self::Periodic => "periodic",
            Self::Direct => "direct",
        }
    }

    /// Returns the writes per block that the class receives whatever the other classes demand.
    pub fn get_guaranteed_writes(self, block_writes: u32) -> u32 {
        let percent = match self {
            Self::Lease => return 0,
            Self::Control => 3,
            Self::Urgent => 7,
            Self::Resume => 5,
            Self::Join => 5,
            Self::Delegate => 10,
            Self::Periodic => 30,
            Self::Direct => 15,
        };
        (u64::from(block_writes) * percent).div_ceil(100) as u32
    }
}

/// One value per class.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PerClass<T>(pub [T; Class::COUNT]);

impl<T> Index<Class> for PerClass<T> {
    type Output = T;

    fn index(&self, class: Class) -> &T {
        &self.0[class as usize]
    }
}

impl<T> IndexMut<Class> for PerClass<T> {
    fn index_mut(&mut self, class: Class) -> &mut T {
        &mut self.0[class as usize]
    }
}
