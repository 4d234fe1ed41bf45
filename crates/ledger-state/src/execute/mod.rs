//! The execution of blocks.
//!
//! Execution is a function of the parent state and the block. A handler makes its checks before its
//! first change, so a refused transaction needs no undo. One that fails after a change, as
//! `take_records` can, is not refused: it is in the block, with the error in its receipt.

mod additions;
mod administrator;
mod affinity;
mod change;
mod checkpoint;
mod cleanup;
mod commit;
mod credits;
mod group;
mod key_changes;
mod lease;
mod life_cycle;
mod models;
mod names;
mod owner;
mod placement;
mod prefetch;
mod prefixes;
mod principal;
mod programs;
mod projection;
mod quota;
mod ranking;
mod reassignment;
mod rebalancing;
mod recovery;
mod replay;
mod revocation;
mod revoke_deadlines;
mod settlement;
mod slots;
mod temporary;
mod unreachable;
mod upgrades;
mod write;

use std::collections::BTreeSet;

use leasehold_protocol::{
    Block, BlockVersion, Body, Bundler, Effect, Error, Height, LeaseId, Part, PrincipalId, Receipt,
    SignedTransaction,
};

use self::checkpoint::PreparedCommit;
pub use self::prefetch::ReadSet;
use self::ranking::LeaseRanking;
pub use self::replay::BlockPrefix;
pub use self::revocation::{Revoke, RevokeAuthor};
use crate::effects::{EffectLog, IncludedTransaction};
use crate::load::FleetLoad;
use crate::packed_version::{MAX_BLOCK_TRANSACTIONS, PackedVersion, pack_version};
use crate::store::Digest;
use crate::tables::receipts::StoredReceipt;
use crate::{BlockEffects, State};

/// A block in progress. Dropping it discards all of its changes.
///
/// Each kind of transaction has its own file. All of them change the one state and the one log.
pub struct PendingBlock {
    /// Its height is already that of this block.
    state: State,
    /// `None` in a trial, which never finishes.
    parent: Option<State>,
    block: Block,
    remaining_writes: u32,
    bundler: Bundler,
    log: EffectLog,
    /// Built on demand, even for a refused transaction, so it must be a function of the leases.
    ranking: Option<LeaseRanking>,
    /// The leases whose feed has an owner's current keys in this block.
    announced_owners: BTreeSet<(LeaseId, PrincipalId)>,
    /// The owners that have reported a whole lease as unreachable in this block.
    reported_owners: BTreeSet<(LeaseId, PrincipalId)>,
    /// The reservations up to this `reserved_until` end with the block, whatever its height.
    expired_reservation_height: Height,
    changed_principals: BTreeSet<PrincipalId>,
    /// The cleanup work that this block has created: see [`cleanup`].
    created_work: usize,
    /// The payments that this block may still make without a charge: see [`settlement`].
    payment_quota: usize,
    reserved_payments: settlement::ReservedPayments,
    /// As `payment_quota`, for the payments that transactions need before their own operations.
    prerequisite_quota: usize,
    /// The full pages of the records that payments have rewritten: see [`settlement`].
    rewritten_page_count: usize,
    /// The keys under prefixes that this block has taken without a charge: see [`prefixes`].
    prefix_key_count: usize,
    /// False while executing a block that a leader has built.
    checks_quotas: bool,
    /// A commit of this block has started the drain of its lease.
    has_new_drain: bool,
}

impl State {
    /// Panics if this program does not support the active version.
    pub fn begin_block(&self) -> PendingBlock {
        self.begin_versioned_block(self.find_next_block_version().expect("an outdated node stops"))
    }

    fn begin_versioned_block(&self, version: BlockVersion) -> PendingBlock {
        let mut state = Self { recorded_hash: None, ..self.clone() };
        state.header.block_version = version;
        state.header.height += 1;
        let rules = state.get_rules();
        if rules.records_history {
            state.header.history_digest = Digest::from_le_bytes(self.get_hash().0);
        }
        if rules.skips_lost_ids {
            state.skip_lost_ids();
        }
        if !self.get_rules().separates_memory_limits && rules.separates_memory_limits {
            state.separate_memory_limits();
        }
        state.maps.models.index_models();
        if rules.summarizes_fleet_load {
            state.fleet = FleetLoad::new(&state).into();
        }
        let block_writes = self.get_parameters().budget.get_block_writes();
        let mut pending = PendingBlock::new(state, block_writes.min(MAX_BLOCK_TRANSACTIONS));
        pending.parent = Some(self.clone());
        pending.reserve_payments();
        if !self.get_rules().fits_default_limits && rules.fits_default_limits {
            pending.fit_default_limits();
        }
        if self.get_height() == self.chain.start_height {
            self.iterate_leases().for_each(|lease| pending.end_lease(lease.info.id, true));
        }
        pending
    }
}

impl PendingBlock {
    /// `state` already has the height and the version of the block.
    fn new(state: State, remaining_writes: u32) -> Self {
        let (version, height) = (state.header.block_version, state.get_height());
        Self {
            block: Block {
                version,
                height,
                sealed_unix_ms: 0,
                parent_hash: None,
                transactions: Vec::new(),
            },
            payment_quota: state.limit_page_quota(state.get_payment_quota()),
            reserved_payments: Default::default(),
            prerequisite_quota: state.get_payment_quota(),
            rewritten_page_count: 0,
            prefix_key_count: 0,
            bundler: Bundler::new(state.get_parameters().budget),
            state,
            parent: None,
            remaining_writes,
            log: EffectLog::default(),
            ranking: None,
            announced_owners: BTreeSet::new(),
            reported_owners: BTreeSet::new(),
            expired_reservation_height: Height::ZERO,
            changed_principals: BTreeSet::new(),
            created_work: 0,
            checks_quotas: true,
            has_new_drain: false,
        }
    }

    /// Returns a copy on which a transaction has the same result, and whose changes are discarded.
    fn create_trial(&self) -> Self {
        let Self { remaining_writes, payment_quota, prerequisite_quota, prefix_key_count, .. } =
            *self;
        Self {
            payment_quota,
            prerequisite_quota,
            prefix_key_count,
            ..Self::new(self.state.clone(), remaining_writes)
        }
    }

    pub fn get_height(&self) -> Height {
        self.state.get_height()
    }

    /// Returns the state with the transactions applied so far.
    pub fn get_state(&self) -> &State {
        &self.state
    }

    /// Returns the encodings of the transactions that are in the block so far.
    pub fn get_transactions(&self) -> &[bytes::Bytes] {
        &self.block.transactions
    }

    pub fn get_remaining_writes(&self) -> u32 {
        self.remaining_writes
    }

    /// Returns what determines the charges of the next transactions.
    pub fn get_bundler(&self) -> &Bundler {
        &self.bundler
    }

    /// Adds a transaction to the block. After an error, the block is unchanged. So it is after a
    /// duplicate, for which the original receipt is returned. The signature is not checked.
    pub fn apply_transaction(&mut self, signed: &SignedTransaction) -> Result<Receipt, Error> {
        self.apply_transactions(&[signed]).pop().expect("each transaction has a result")
    }

    /// Returns at least what `apply_transaction` would add to [`State::get_copied_bytes`]. It takes
    /// as long as that, but retains no memory.
    pub fn measure_copied_bytes(&self, signed: &SignedTransaction) -> u64 {
        let mut trial = self.create_trial();
        // A transaction that fails can copy too.
        drop(trial.apply_transaction(signed));
        trial.state.get_copied_bytes() - self.state.get_copied_bytes()
    }

    /// Has the results of `apply_transaction` on each, but applies their deltas in parallel.
    pub fn apply_transactions(
        &mut self,
        transactions: &[&SignedTransaction],
    ) -> Vec<Result<Receipt, Error>> {
        // A leader has prefetched for the others, which wait in their queues meanwhile.
        let is_commit =
            |signed: &&SignedTransaction| matches!(signed.transaction.body, Body::Commit(_));
        self.state.prefetch_transactions(transactions.iter().copied().filter(is_commit));
        let prepared = self.prepare_commits(transactions);
        let results = transactions.iter().zip(prepared);
        results.map(|(signed, prepared)| self.include_transaction(signed, prepared)).collect()
    }

    /// Runs the cleanup, and returns the next state with the block that leads to it. The leader
    /// adds that block's `parent_hash`.
    pub fn finish(mut self, sealed_unix_ms: u64) -> (State, Block, BlockEffects) {
        self.run_deferred_work();
        if self.state.get_rules().tracks_allowances {
            let leases = self.log.lease_events.keys().copied();
            self.log.allowances = self.state.grant_allowances(leases, &self.log.allowance_changes);
        }
        self.state.maps.records.seal_changes(self.block.height);
        if self.state.get_rules().records_history {
            let digest = &mut self.state.header.history_digest;
            *digest = self.log.extend_digest(*digest);
        }
        let block = Block { sealed_unix_ms, ..self.block };
        let parent = self.parent.expect("a block has a parent");
        (self.state.clone(), block, BlockEffects::new(parent, self.state, self.log))
    }

    /// Follows the block's transactions.
    fn run_deferred_work(&mut self) {
        self.announce_changed_principals();
        self.cancel_expired_reservations();
        self.continue_withdrawals();
        self.continue_recoveries();
        self.request_rebalancing();
        self.continue_settlements();
        self.run_cleanup();
    }

    fn get_next_index(&self) -> u32 {
        self.block.transactions.len() as u32
    }

    /// Returns the version of the records that the current transaction changes.
    fn get_version(&self) -> PackedVersion {
        pack_version(self.get_height(), self.get_next_index())
    }

    fn include_transaction(
        &mut self,
        signed: &SignedTransaction,
        prepared: Option<PreparedCommit>,
    ) -> Result<Receipt, Error> {
        if let Some(receipt) = self.state.find_receipt(&signed.id) {
            return Ok(receipt);
        }
        self.state.check_transaction_version(signed)?;
        self.state.check_envelope(signed, self.get_height())?;
        let write_count = self.bundler.compute_charge(self.create_part(signed)).write_count;
        if write_count > self.remaining_writes {
            return Err(create_overload_error(format!(
                "the transaction costs {write_count} writes, and the block has {} left",
                self.remaining_writes
            )));
        }
        let transaction = &signed.transaction;
        let signer = match transaction.body {
            Body::Expire(_) if transaction.signer == lease::BUILDER_KEY => None,
            _ => Some(self.state.check_request(transaction)?),
        };
        if let Some(signer) = signer.filter(|_| self.checks_quotas) {
            self.check_quotas(signed, signer)?;
        }
        let receipt = self.execute_transaction(signed, signer, prepared)?;
        self.created_work += cleanup::count_transaction_work(signed);
        self.charge_transaction(signed, receipt.clone());
        Ok(receipt)
    }

    /// Blocks before version 4 have no bundles.
    fn create_part(&self, signed: &SignedTransaction) -> Part {
        let part = Part::from(signed);
        Part { lease: part.lease.filter(|_| self.state.get_rules().bundles_commits), ..part }
    }

    fn charge_transaction(&mut self, signed: &SignedTransaction, receipt: Receipt) {
        let part = self.create_part(signed);
        let charge = self.bundler.push_part(part);
        self.remaining_writes = self.remaining_writes.saturating_sub(charge.write_count);
        self.block.transactions.push(signed.encoding.clone());
        self.log.transactions.push(IncludedTransaction {
            id: signed.id,
            kind: signed.transaction.body.get_kind(),
            footprint: part.footprint,
            charge,
            receipt,
        });
    }

    /// Changes with everything that a later transaction or a result can depend on.
    fn compute_fingerprint(&self) -> impl PartialEq + use<> {
        let work_counts =
            [self.created_work, self.payment_quota, self.prerequisite_quota, self.prefix_key_count];
        let owner_counts = [self.announced_owners.len(), self.reported_owners.len()];
        (self.state.get_hash(), self.log.count_entries(), owner_counts, work_counts)
    }

    /// Executes the body, and stores the receipt. Only an expiry has no `signer`.
    fn execute_transaction(
        &mut self,
        signed: &SignedTransaction,
        signer: Option<PrincipalId>,
        prepared: Option<PreparedCommit>,
    ) -> Result<Receipt, Error> {
        let body = &signed.transaction.body;
        let fingerprint = self.compute_fingerprint();
        let result = match body {
            Body::Expire(expiry) => self.apply_expiry(expiry),
            _ => self.execute_body(signed, signer.expect("the caller found it"), prepared),
        };
        if let Err(error) = &result
            && self.compute_fingerprint() == fingerprint
        {
            return Err(error.clone());
        }
        let receipt = Receipt { height: self.get_height(), index: self.get_next_index(), result };
        let payer = signer.filter(|_| self.state.get_rules().charges_receipts);
        let stored = StoredReceipt { payer, receipt };
        self.state.insert_receipt(signed, &stored);
        Ok(stored.receipt)
    }

    fn execute_body(
        &mut self,
        signed: &SignedTransaction,
        signer: PrincipalId,
        prepared: Option<PreparedCommit>,
    ) -> Result<Effect, Error> {
        let transaction = &signed.transaction;
        let effect = match &transaction.body {
            Body::Write { keys, operations } => self.apply_write(signer, keys, operations),
            Body::Delegate(request) => self.apply_delegate(signer, request),
            Body::DelegateBatch(requests) => self.apply_delegate_batch(signer, requests),
            Body::AddKeys(request) => self.apply_add_keys(signer, request),
            Body::Extend(extensions) => Ok(self.apply_extend(signer, extensions)),
            Body::Revoke(numbers) => Ok(self.apply_revoke(signer, numbers)),
            Body::RevokeLease(lease) => self.apply_revoke_lease(signer, *lease),
            Body::ReportUnreachable(report) => self.apply_unreachable_report(signer, report),
            Body::RevokeUnreachable(revoke) => self.apply_unreachable_revoke(revoke),
            Body::RevertUnreachable { lease, owner, height, numbers } => {
                self.apply_unreachable_revert(*lease, *owner, *height, numbers)
            }
            Body::WithdrawRevokes(withdrawal) => self.apply_revoke_withdrawal(withdrawal),
            Body::RevokeRange { lease, owner, height, first, last, kept } => {
                self.apply_range_revoke(*lease, *owner, *height, *first..=*last, kept)
            }
            Body::Resume { delegations, placement, program_change } => {
                self.apply_resume(signer, delegations, placement, *program_change)
            }
            Body::Close(numbers) => Ok(self.apply_close(signer, numbers)),
            &Body::ResetSlot { delegation, slot, generation } => {
                self.apply_slot_reset(signer, delegation, slot, generation)
            }
            Body::CloseSlots { delegation, slots } => {
                self.apply_close_slots(signer, *delegation, *slots)
            }
            Body::Register(registration) => {
                self.apply_register((signer, transaction.signer), registration)
            }
            Body::DeclineRecoveries { lease, numbers } => self.apply_decline(*lease, numbers),
            Body::Reconfigure { lease, changes } => self.apply_reconfiguration(*lease, changes),
            Body::Commit(commit) => self.apply_commit(signed.id, commit, prepared),
            Body::Administer { principal, changes } => self.apply_administer(principal, changes),
            Body::Cordon { executor, is_cordoned } => Ok(self.apply_cordon(executor, *is_cordoned)),
            Body::RetireNames { prefix } => {
                self.state.retire_names(signer, prefix);
                Ok(Effect::Done)
            }
            Body::PublishModel { lease, slot, encoding } => {
                self.apply_publish_model(*lease, *slot, encoding)
            }
            Body::DeployProgram(module) => self.apply_deploy_program(signer, module),
            Body::RemoveProgram(hash) => self.apply_remove_program(signer, *hash),
            Body::FinalizeUpgrade(version) => self.state.finalize_upgrade(*version),
            Body::ReplaceProgram { delegations, expected_hash, hash } => {
                self.apply_replace_program(signer, delegations, *expected_hash, *hash)
            }
            Body::SetQuota(change) => self.apply_quota_change(change),
            Body::Expire(_) => unreachable!("an expiry has no signer"),
        }?;
        match &transaction.body {
            Body::Extend(extensions) => self.check_batch(effect, extensions.len()),
            Body::Revoke(delegations)
            | Body::Close(delegations)
            | Body::ReplaceProgram { delegations, .. }
            | Body::Resume { delegations, .. } => self.check_batch(effect, delegations.len()),
            _ => Ok(effect),
        }
    }
}

/// The retry time is one block, the earliest at which anything can have changed.
fn create_overload_error(reason: String) -> Error {
    let retry_after_ms = leasehold_protocol::limits::BLOCK_TIME.as_millis() as u32;
    Error::Overloaded { reason, retry_after_ms }
}
