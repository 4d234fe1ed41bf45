//! Ledger transactions and their receipts.
//!
//! The encoding is a version, the postcard encoding of [`Transaction`], and a signature.

mod commit_encoding;
mod kind;
mod version_1;
mod version_2;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub use self::kind::TransactionKind;
use crate::limits::MAX_TRANSACTION_BYTES;
use crate::signing::split_signature;
use crate::wire::{decode_value, encode_value};
use crate::{
    Affinity, Assignment, BlockVersion, ChainId, Checkpoint, DelegationNumber, Error, Footprint,
    GroupChange, Height, KeyList, LeaseId, ModelSlot, Placement, PrincipalChange, PrincipalId,
    ProgramChange, ProgramHash, PublicKey, QuotaChange, SIGNATURE_BYTES, SignaturePurpose,
    SigningKey, TransactionId, UnreachableReport, UnreachableRevoke, check_limit,
};

/// Versions 3 and 4 have the same layout, with fewer bodies and without the added fields.
pub const TRANSACTION_VERSION: u8 = 5;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Transaction {
    pub chain_id: ChainId,
    /// All zero in `Expire`, which the block builder creates and nobody signs.
    pub signer: PublicKey,
    /// The last block that may include the transaction.
    pub valid_until_height: Height,
    /// Gives otherwise equal transactions different IDs.
    pub nonce: u64,
    pub body: Body,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "a body is decoded in place, and rarely moved")]
pub enum Body {
    /// The operations index `keys`.
    Write {
        keys: KeyList,
        operations: Bytes,
    },
    Delegate(Delegate),
    AddKeys(AddKeys),
    /// Sets each `end_height`.
    Extend(Vec<(DelegationNumber, Height)>),
    /// An administrator's revoke of another principal's delegation also abandons it.
    Revoke(Vec<DelegationNumber>),
    /// Revokes all of the signer's delegations on one lease.
    RevokeLease(LeaseId),
    ReportUnreachable(UnreachableReport),
    RevokeUnreachable(UnreachableRevoke),
    Resume {
        delegations: Vec<DelegationNumber>,
        placement: Placement,
        program_change: ProgramChange,
    },
    /// Abandons resumable delegations.
    Close(Vec<DelegationNumber>),
    /// Adds to `Terms::closed_slots` of the latest delegation with this one's name.
    CloseSlots {
        delegation: DelegationNumber,
        slots: u64,
    },
    Register(Registration),
    /// Signed with the key that registered the lease.
    Commit(Commit),
    Expire(Expiry),
    Administer {
        principal: String,
        changes: Vec<PrincipalChange>,
    },
    /// Stops or allows placement on the present and future leases of a named executor.
    Cordon {
        executor: String,
        is_cordoned: bool,
    },
    SetQuota(QuotaChange),
    /// Replaces one of a lease's checkpoint models. Signed with the key that registered the lease.
    PublishModel {
        lease: LeaseId,
        slot: ModelSlot,
        encoding: Bytes,
    },
    /// Refuses, for good, every new delegation of the signer whose name has this prefix.
    RetireNames {
        prefix: String,
    },
    /// Signed with the key that registered the lease. Each change succeeds or fails alone.
    Reconfigure {
        lease: LeaseId,
        changes: Vec<GroupChange>,
    },
    /// Stores a WebAssembly module under the signer and its [`ProgramHash`].
    DeployProgram(Bytes),
    /// Is refused while a delegation that names the program is active or resumable.
    RemoveProgram(ProgramHash),
    /// Requests that name distinct keys and prefixes, and share writes. Each succeeds or fails alone.
    DelegateBatch(Vec<Delegate>),
    /// As an [`UnreachableRevoke`] of all delegations from `first` to `last` inclusive, except `kept`.
    /// It is charged for the numbers that it names.
    RevokeRange {
        lease: LeaseId,
        owner: crate::PrincipalId,
        /// Delegations that started or were promoted after this block are not revoked.
        height: Height,
        first: DelegationNumber,
        last: DelegationNumber,
        /// In ascending order, between `first` and `last`.
        kept: Vec<DelegationNumber>,
    },
    WithdrawRevokes(crate::RevokeWithdrawal),
    /// Makes this the active version from the next block on. It must follow the active one.
    FinalizeUpgrade(crate::ClusterVersion),
    /// Starts the upgrade to `hash` of the latest delegation with each one's name.
    ReplaceProgram {
        delegations: Vec<DelegationNumber>,
        /// If present, a delegation fails unless it has this program, or `hash` already.
        expected_hash: Option<ProgramHash>,
        hash: ProgramHash,
    },
    /// Closes the recoveries that are offered to `lease` under `numbers`. Signed with the key that
    /// registered the lease.
    DeclineRecoveries {
        lease: LeaseId,
        numbers: Vec<DelegationNumber>,
    },
    /// Ends `generation` of a slot of the latest delegation with this one's name, and opens the slot
    /// if it is closed. It succeeds without a change if that was the last generation to end.
    ResetSlot {
        delegation: DelegationNumber,
        slot: crate::SlotIndex,
        generation: crate::SlotGeneration,
    },
    /// As an [`UnreachableRevoke`] whose deadline has passed. The executor has stopped these
    /// delegations for good. One with a final revoke keeps its deadline.
    RevertUnreachable {
        lease: LeaseId,
        owner: crate::PrincipalId,
        /// Delegations that started or were promoted after this block are not reverted.
        height: Height,
        numbers: Vec<DelegationNumber>,
    },
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Delegate {
    pub name: String,
    pub keys: KeyList,
    /// Each locks the records under it, and all absent keys under it.
    pub prefixes: KeyList,
    pub temporary: crate::TemporaryRecords,
    /// Until the outcome, ledger nodes withhold the delegation's records under these. They lock
    /// nothing.
    pub private_prefixes: KeyList,
    /// Makes every other record private too. See [`crate::PublicKeys`] for the default.
    pub public: Option<std::sync::Arc<crate::KeySet>>,
    /// The other keys that `operations` name, such as the wallets that pay a fee.
    pub unlocked_keys: KeyList,
    /// Index `keys` followed by `unlocked_keys`, and run before the lock.
    pub operations: Bytes,
    /// Encoded credits from `keys`, which the ledger pays if the name times out or is abandoned.
    pub refunds: Bytes,
    pub placement: Placement,
    /// `end_height` is this far above the including block.
    pub duration_blocks: u64,
    pub checkpoint_interval_ms: u32,
    pub weight: u8,
    pub has_standby: bool,
    pub reassigns: bool,
    /// Successors inherit it. An SDK replaces `None` with its own.
    pub affinity: Option<Affinity>,
    pub program: Option<crate::ProgramTerms>,
    /// As in [`crate::Terms`].
    pub recovery_timeout_ms: Option<u32>,
    pub is_recorded: bool,
}

crate::define_layout!(Delegate {
    released: [name, keys, prefixes, temporary, private_prefixes, unlocked_keys, operations,
        refunds, placement, duration_blocks, checkpoint_interval_ms, weight, has_standby, reassigns,
        affinity] program [],
    added: [
        public,
        recovery_timeout_ms,
        is_recorded,
    ],
});

impl Delegate {
    pub fn count_items(&self) -> usize {
        self.keys.len()
            + self.prefixes.len()
            + self.temporary.count_items()
            + self.unlocked_keys.len()
            + crate::iterate_credits(&self.operations).count()
            + crate::iterate_credits(&self.refunds).count()
    }
}

/// The request for a new lease.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Registration {
    pub executor: String,
    pub address: String,
    pub capacity: u32,
    /// The limit on `LeaseInfo::byte_count`.
    pub capacity_bytes: u64,
    /// The first lease of a process that is known to be dead. If the signer's principal registered
    /// it, the live leases of that process expire first.
    pub predecessor: Option<LeaseId>,
    pub region: Option<String>,
    /// As in `Commit`.
    pub utilization_percent: u8,
    pub versions: crate::VersionRange,
    /// A failure domain above the host.
    pub zone: Option<String>,
    /// The first lease of this process, if it has had one. It identifies the holder of recoveries.
    pub first_lease: Option<LeaseId>,
    /// The lease serves only recoveries, and receives no other delegation.
    pub is_draining: bool,
    /// As in `LeaseInfo`.
    pub public_address: Option<String>,
}

crate::define_layout!(Registration {
    released: [executor, address, capacity, capacity_bytes, predecessor] region
        [utilization_percent],
    added: [
        versions,
        zone,
        first_lease,
        is_draining,
        public_address,
    ],
});

/// Locks more keys for the latest delegation with this one's name. The other fields are as in
/// [`Delegate`], except that a transfer's target and a refund's source may also be a key in
/// `unlocked_keys` that the delegation holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AddKeys {
    pub delegation: DelegationNumber,
    pub keys: KeyList,
    pub unlocked_keys: KeyList,
    pub operations: Bytes,
    pub refunds: Bytes,
    /// A name runs the request with one ID once. If this is empty and the operations change a
    /// balance, the other fields identify the request.
    pub request_id: String,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Commit {
    pub lease: LeaseId,
    /// The last block that the executor has processed.
    pub reference_height: Height,
    /// Once true, the lease gets no new delegations.
    pub is_draining: bool,
    /// The total bytes of grants up to which the executor can receive them.
    pub intake_limit: u64,
    /// The longest time from applied to committed that the executor has measured since its last
    /// report, or 0. It is only for monitoring, and changes no state.
    pub commit_lag_ms: u32,
    /// The recent busy share of the executor's event loop. It is 100 only while that falls behind,
    /// and 0 only if the executor does not measure it.
    pub utilization_percent: u8,
    /// The executor has processed the block at `reference_height`, and its uncommitted growth is
    /// within the allowances that it has.
    pub confirms_allowances: bool,
    /// For distinct delegations. Ascending order has the shortest encoding.
    pub checkpoints: Vec<Checkpoint>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Expiry {
    /// Ends a lease that is overdue, by height or on the leader's clock, and reverts all its delegations.
    Lease(LeaseId),
    /// Reverts those of one owner's delegations on one lease that are revoked and overdue. It
    /// leaves out those that a withdrawal has revoked, unless there are no others.
    Revoked { lease: LeaseId, owner: PrincipalId },
    /// Starts the successors of these reserved delegations, as far as executors take them.
    Reassign(Vec<DelegationNumber>),
    /// Reverts those of one owner's delegations on one lease whose deadline has passed on the leader's
    /// clock. It leaves out those that a withdrawal has revoked.
    TimedRevokes { lease: LeaseId, owner: PrincipalId, heights: RevokeHeights },
    /// The reservations that would last up to this height end with the block, because blocks are slow.
    TimedReservations(Height),
}

/// For each kind of revoke, the greatest height of one whose deadline has passed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RevokeHeights {
    pub automatic: Height,
    /// The final revokes without `STANDBY_EXTENSION_BLOCKS`.
    pub unprotected: Height,
    /// Those with it.
    pub protected: Height,
}

impl Body {
    /// Returns the lease whose key must sign this body.
    pub fn get_signing_lease(&self) -> Option<LeaseId> {
        match self {
            Self::PublishModel { lease, .. } => Some(*lease),
            Self::Commit(Commit { lease, .. })
            | Self::RevokeUnreachable(UnreachableRevoke { lease, .. })
            | Self::RevokeRange { lease, .. }
            | Self::RevertUnreachable { lease, .. }
            | Self::WithdrawRevokes(crate::RevokeWithdrawal { lease, .. })
            | Self::DeclineRecoveries { lease, .. }
            | Self::Reconfigure { lease, .. } => Some(*lease),
            _ => None,
        }
    }

    /// Returns the requests for new delegations.
    pub fn get_delegates(&self) -> &[Delegate] {
        match self {
            Self::Delegate(request) => std::slice::from_ref(request),
            Self::DelegateBatch(requests) => requests,
            _ => &[],
        }
    }

    pub fn get_kind(&self) -> TransactionKind {
        match self {
            Self::Write { .. } => TransactionKind::Write,
            Self::Delegate(_) | Self::DelegateBatch(_) => TransactionKind::Delegate,
            Self::AddKeys(_) => TransactionKind::AddKeys,
            Self::Extend(_) => TransactionKind::Extend,
            Self::Revoke(_)
            | Self::RevokeLease(_)
            | Self::RevokeUnreachable(_)
            | Self::RevertUnreachable { .. }
            | Self::RevokeRange { .. } => TransactionKind::Revoke,
            Self::WithdrawRevokes(_) => TransactionKind::WithdrawRevoke,
            Self::DeclineRecoveries { .. } => TransactionKind::DeclineRecoveries,
            Self::ReportUnreachable(_) => TransactionKind::ReportUnreachable,
            Self::DeployProgram(_) => TransactionKind::DeployProgram,
            Self::RemoveProgram(_) => TransactionKind::RemoveProgram,
            Self::ReplaceProgram { .. } => TransactionKind::ReplaceProgram,
            Self::RetireNames { .. } => TransactionKind::RetireNames,
            Self::Resume { .. } => TransactionKind::Resume,
            Self::Close(_) => TransactionKind::Close,
            Self::CloseSlots { .. } => TransactionKind::CloseSlots,
            Self::ResetSlot { .. } => TransactionKind::ResetSlot,
            Self::Register(_) => TransactionKind::Register,
            Self::Commit(_) => TransactionKind::Commit,
            Self::Expire(Expiry::Reassign(_)) => TransactionKind::Reassign,
            Self::Reconfigure { .. } => TransactionKind::Reconfigure,
            Self::Expire(_) => TransactionKind::Expire,
            Self::Administer { .. } => TransactionKind::Administer,
            Self::Cordon { .. } => TransactionKind::Cordon,
            Self::PublishModel { .. } => TransactionKind::PublishModel,
            Self::FinalizeUpgrade(_) => TransactionKind::FinalizeUpgrade,
            Self::SetQuota(_) => TransactionKind::SetQuota,
        }
    }

    /// Returns the counts of items and of delegations. A body that repeats one is invalid.
    fn count_items(&self) -> (usize, usize) {
        let count_credits = |operations| crate::iterate_credits(operations).count();
        let delegation_count = match self {
            Self::Write { keys, operations } => return (keys.len() + count_credits(operations), 0),
            Self::Delegate(_) | Self::DelegateBatch(_) => {
                return (self.get_delegates().iter().map(Delegate::count_items).sum(), 0);
            }
            Self::AddKeys(AddKeys { keys, unlocked_keys, operations, refunds, .. }) => {
                let credit_count = count_credits(operations) + count_credits(refunds);
                return (1 + keys.len() + unlocked_keys.len() + credit_count, 1);
            }
            Self::Reconfigure { changes, .. } => return (changes.len(), 0),
            Self::Extend(extensions) => extensions.len(),
            Self::RevokeRange { kept, .. } => kept.len() + 2,
            Self::WithdrawRevokes(withdrawal) => withdrawal.selection.count_named(),
            Self::Revoke(delegations)
            | Self::ReportUnreachable(UnreachableReport::Delegations(delegations))
            | Self::RevokeUnreachable(UnreachableRevoke { numbers: Some(delegations), .. })
            | Self::Resume { delegations, .. }
            | Self::ReplaceProgram { delegations, .. }
            | Self::DeclineRecoveries { numbers: delegations, .. }
            | Self::RevertUnreachable { numbers: delegations, .. }
            | Self::Expire(Expiry::Reassign(delegations))
            | Self::Close(delegations) => delegations.len(),
            Self::Commit(Commit { checkpoints, .. }) => {
                return (checkpoints.iter().map(Checkpoint::count_items).sum(), checkpoints.len());
            }
            Self::RevokeLease(_)
            | Self::ReportUnreachable(UnreachableReport::Lease(_))
            | Self::RevokeUnreachable(UnreachableRevoke { numbers: None, .. })
            | Self::CloseSlots { .. }
            | Self::ResetSlot { .. }
            | Self::Expire(Expiry::Revoked { .. } | Expiry::TimedRevokes { .. }) => 1,
            Self::Register(_)
            | Self::Expire(Expiry::Lease(_) | Expiry::TimedReservations(_))
            | Self::Administer { .. }
            | Self::SetQuota(_)
            | Self::FinalizeUpgrade(_)
            | Self::PublishModel { .. }
            | Self::RetireNames { .. }
            | Self::DeployProgram(_)
            | Self::RemoveProgram(_)
            | Self::Cordon { .. } => 0,
        };
        (delegation_count, delegation_count)
    }
}

impl Transaction {
    /// `key` must be that of `signer`.
    pub fn sign(self, key: &SigningKey) -> SignedTransaction {
        self.encode_with(|digest| key.sign_digest(digest))
    }

    /// Encodes the transaction with a signature of zeros, as `Expire` has.
    pub fn leave_unsigned(self) -> SignedTransaction {
        self.encode_with(|_| [0; SIGNATURE_BYTES])
    }

    fn encode_with(
        self,
        sign: impl FnOnce(&[u8; 32]) -> [u8; SIGNATURE_BYTES],
    ) -> SignedTransaction {
        let mut encoding = encode_value(&(TRANSACTION_VERSION, &self));
        let digest = SignaturePurpose::Transaction.compute_digest(&encoding);
        encoding.extend(sign(&digest));
        SignedTransaction {
            id: TransactionId(digest),
            transaction: self,
            encoding: encoding.into(),
        }
    }
}

/// A transaction together with its encoding, which is what a block holds and is charged for.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SignedTransaction {
    pub id: TransactionId,
    pub transaction: Transaction,
    pub encoding: Bytes,
}

impl SignedTransaction {
    /// Does not check the signature: the leader calls `verify_signature`, and followers trust it.
    pub fn decode(encoding: Bytes) -> Result<Self, Error> {
        Self::decode_logged(encoding, BlockVersion::CURRENT)
    }

    /// Decodes a transaction of a block that has `block_version`.
    pub fn decode_logged(encoding: Bytes, block_version: BlockVersion) -> Result<Self, Error> {
        check_limit("the transaction's size in bytes", encoding.len(), MAX_TRANSACTION_BYTES)?;
        let (message, _) = split_signature(&encoding)?;
        let transaction = match (block_version, message) {
            (_, [version @ 3..=u8::MAX, fields @ ..])
                if *version <= block_version.get_max_transaction_version() =>
            {
                decode_value(fields)?
            }
            (BlockVersion::Three, [version_2::VERSION, fields @ ..]) => {
                version_2::decode_transaction::<version_2::Body>(fields)?
            }
            (BlockVersion::Two, [version_1::VERSION, fields @ ..]) => {
                version_2::decode_transaction::<version_1::Body>(fields)?
            }
            _ => {
                return Err(Error::Malformed(format!(
                    "the transaction has format version {}, outside 3 to {}: sign it with an SDK \
                     of the ledger's release",
                    encoding[0],
                    block_version.get_max_transaction_version()
                )));
            }
        };
        let id = TransactionId(SignaturePurpose::Transaction.compute_digest(message));
        Ok(Self { id, transaction, encoding })
    }

    pub fn verify_signature(&self) -> Result<(), Error> {
        self.transaction.signer.verify_digest(&self.id.0, split_signature(&self.encoding)?.1)
    }

    pub fn get_footprint(&self) -> Footprint {
        let (items, delegations) = self.transaction.body.count_items();
        Footprint {
            bytes: self.encoding.len() as u32,
            items: items as u32,
            delegations: delegations as u32,
        }
    }
}

/// The result of a transaction that is in a block.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    pub height: Height,
    pub index: u32,
    pub result: Result<Effect, Error>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Effect {
    Done,
    /// If the name existed, nothing changed, and this is its latest delegation, active or not.
    Delegated {
        assignment: Assignment,
        is_new: bool,
    },
    /// The successor of each named delegation, including one that existed already.
    Resumed(Vec<Result<Assignment, Error>>),
    /// The named delegations that an `Extend`, `Revoke` or `Close` could not change.
    Batch {
        failures: Vec<(DelegationNumber, Error)>,
    },
    Registered {
        lease: LeaseId,
        expiry_height: Height,
    },
    /// The keys are usable on an executor once its key table has `addition_count`.
    KeysAdded {
        delegation: DelegationNumber,
        addition_count: u32,
    },
    /// The fields of `Delegated` for each request, or `None` if it failed. Errors are omitted to
    /// bound the receipt's size: a request that is repeated alone gets its own.
    DelegatedBatch(Vec<Option<(Assignment, bool)>>),
    /// The `KeysAdded` of an earlier transaction with the same request. This one changed nothing.
    KeysAddedBefore {
        delegation: DelegationNumber,
        addition_count: u32,
    },
}
