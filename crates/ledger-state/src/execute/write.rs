//! The transactions that name keys: `Write` and `Delegate`.

use std::collections::BTreeMap;
use std::sync::Arc;

use leasehold_protocol::{
    Delegate, DelegationNumber, Effect, Error, KeyList, KeyTable, PrincipalId, RecordSet, Sequence,
    Terms, check_limit,
};

use super::change::{Change, Evaluation, check_permission, join_keys};
use super::cleanup::count_release_work;
use super::placement::PlacementRequest;
use super::prefixes::PrefixClaim;
use super::ranking::Size;
use super::settlement::decode_refunds;
use super::temporary::check_own_payments;
use super::{PendingBlock, create_overload_error};
use crate::State;
use crate::contents::Contents;
use crate::delegation::{Delegation, Locality};
use crate::lineage::Lineage;
use crate::packed_version::{PackedVersion, get_version_height};
use crate::payments::LineageKey;
use crate::records::RecordView;
use crate::tables::names::NameEntry;

/// Abandonments take one round, and the payments that they cause another. Each round doubles the
/// work, because it first runs on a trial block.
const MAX_SETTLEMENT_ROUNDS: u32 = 4;

/// The records of a `Delegate` after its operations.
struct InitialRecords {
    evaluation: Evaluation,
    contents: Contents,
    size: Size,
    /// The result of `count_transferred_bytes`.
    transfers: BTreeMap<DelegationNumber, u32>,
}

impl InitialRecords {
    /// `version` is that of the records that `change` writes.
    fn new(
        state: &State,
        (change, views): (&Change<'_>, &[RecordView<'_>]),
        table: &KeyTable,
        version: PackedVersion,
    ) -> Result<Self, Error> {
        let evaluation = change.run_operations(state, views)?;
        let (keys, original_count) = (table.get_keys(), table.get_original_keys().len());
        let mut views = views[..original_count].to_vec();
        views.extend(state.read_views(keys.iter().skip(original_count)));
        let mut values: Vec<_> = evaluation.values.iter().take(original_count).collect();
        values.extend(views[original_count..].iter().map(RecordView::get_value));
        let byte_count = values.iter().flatten().map(|value| value.len()).sum::<usize>()
            + table.get_named_bytes();
        let max_bytes = state.get_parameters().budget.get_max_delegation_bytes();
        if byte_count > max_bytes {
            let prefixes =
                table.iterate_prefixes().map(|prefix| format!(", with the prefix {prefix:?},"));
            let subject =
                format!("the total size of the records in bytes{}", prefixes.collect::<String>());
            check_limit(&subject, byte_count, max_bytes)?;
        }
        let values = RecordSet::copy_values(values.into_iter());
        let mut versions: Vec<_> = views.iter().map(|view| view.version).collect();
        for &index in change.written.iter().take_while(|&&it| usize::from(it) < original_count) {
            versions[usize::from(index)] = version;
        }
        let size = Size::new(keys, values.get_value_bytes());
        let checksum = values.compute_checksum();
        let contents = Contents::new(values, checksum, versions.as_slice().into(), |index| {
            let view = &views[usize::from(index)];
            let is_unchanged = versions[usize::from(index)] == view.version;
            view.holder.filter(|_| is_unchanged)?.contents.find_shared(view.index)
        });
        Ok(Self {
            transfers: count_transferred_bytes(&views, &contents),
            evaluation,
            contents,
            size,
        })
    }
}

impl PendingBlock {
    pub(super) fn apply_write(
        &mut self,
        signer: PrincipalId,
        keys: &KeyList,
        operations: &[u8],
    ) -> Result<Effect, Error> {
        let change = Change::new(&self.state, signer, (keys, 0), operations)?;
        let evaluation = self.take_records(
            &change,
            |state, views| change.run_operations(state, views),
            |_, evaluation| Ok(evaluation),
        )?;
        self.store_change(&change, &evaluation);
        Ok(Effect::Done)
    }

    pub(super) fn apply_delegate_batch(
        &mut self,
        owner: PrincipalId,
        requests: &[Delegate],
    ) -> Result<Effect, Error> {
        let mut results: Vec<_> =
            requests.iter().map(|request| self.apply_delegate(owner, request)).collect();
        if results.iter().all(Result::is_err) {
            // `Overloaded` asks for a retry of the whole batch, so any other error precedes it.
            results.sort_by_key(|result| matches!(result, Err(Error::Overloaded { .. })));
            return results.swap_remove(0);
        }
        let find_fields = |result| match result {
            Ok(Effect::Delegated { assignment, is_new }) => Some((assignment, is_new)),
            _ => None,
        };
        Ok(Effect::DelegatedBatch(results.into_iter().map(find_fields).collect()))
    }

    pub(super) fn apply_delegate(
        &mut self,
        owner: PrincipalId,
        request: &Delegate,
    ) -> Result<Effect, Error> {
        self.delegate_within(owner, request, MAX_SETTLEMENT_ROUNDS)
    }

    fn delegate_within(
        &mut self,
        owner: PrincipalId,
        request: &Delegate,
        max_rounds: u32,
    ) -> Result<Effect, Error> {
        let Delegate { name, keys, prefixes, temporary, .. } = request;
        let principal = self.state.get_principal(owner);
        let targets = temporary.remainders.iter().map(|remainder| remainder.target.as_str());
        let claims = keys.iter().chain(prefixes.iter()).chain(request.private_prefixes.iter());
        check_permission(principal, claims.chain(targets).find(|key| !principal.may_write(key)))?;
        if let Some(entry) = self.state.find_name(owner, name) {
            return self.state.repeat_delegate(owner, request, &entry);
        }
        if let Some(program) = request.program {
            self.state.read_module_part(owner, program.hash, 0)?;
        }
        self.state.check_unused_name(owner, name)?;
        let all_keys = join_keys(keys, &request.unlocked_keys)?;
        let change = Change::new(&self.state, owner, (&all_keys, keys.len()), &request.operations)?;
        let refunds = decode_refunds(&self.state, principal, (keys, temporary), &request.refunds)?;
        check_own_payments(request, &all_keys)?;
        if !prefixes.is_empty() {
            self.state.maps.records.prepare_scan();
        }
        let mut claim = self.state.claim_prefixes(owner, request)?;
        let uncharged_count = self.check_prefix_quota(&claim)?;
        if !prefixes.is_empty() {
            let views = self.state.read_views(all_keys.iter());
            change.collect_prerequisites(&self.state, &views, &mut claim.prerequisites)?;
        }
        if !claim.prerequisites.is_empty() {
            return self.settle_and_delegate(
                owner,
                (request, &change),
                &claim,
                uncharged_count,
                max_rounds,
            );
        }
        let table = claim.table;
        self.state.check_temporary_absent(temporary, &table)?;
        let (placement, version) = (PlacementRequest::new(&request.placement), self.get_version());
        let (lease, InitialRecords { evaluation, contents, transfers, .. }) = self.take_records(
            &change,
            |state, views| InitialRecords::new(state, (&change, views), &table, version),
            |block, records| {
                Ok((block.choose_first_lease(&placement, request.affinity, records.size)?, records))
            },
        )?;

        if self.state.get_rules().counts_transferred_bytes {
            for (number, byte_count) in transfers {
                let transfer = |row: &mut Delegation| row.contents.transferred_bytes += byte_count;
                self.state.update_charged_row(number, transfer);
            }
        }
        let (assignment, executor) = self.assign_lease(lease, None);
        self.state.store_locks(&table, assignment.origin);
        self.state.insert_prefixes(&table, assignment.origin);
        let has_writes = !change.written.is_empty() || !self.state.get_rules().tracks_used_names;
        let lineage_digest = self.state.compute_request_digest(owner, request);
        let entry = NameEntry { origin: assignment.origin, lineage_digest, has_writes };
        self.state.insert_name(owner, name, &entry);
        let row = Delegation {
            lineage: Arc::new(Lineage::new(
                owner,
                name.clone(),
                table.clone(),
                temporary.clone(),
                request.private_prefixes.clone(),
            )),
            public: match self.state.get_rules().fixes_public_keys {
                true => leasehold_protocol::PublicKeys::from_request(request),
                false => Default::default(),
            },
            assignment,
            executor,
            terms: Terms {
                end_height: assignment.start_height.saturating_add(request.duration_blocks),
                checkpoint_interval_ms: request.checkpoint_interval_ms,
                weight: request.weight,
                closed_slots: 0,
                slot_generations: Default::default(),
                has_standby: request.has_standby,
                reassigns: request.reassigns,
                program: request.program,
                upgrade: Default::default(),
                recovery_timeout_ms: request.recovery_timeout_ms,
                is_recorded: request.is_recorded,
            },
            revoke_height: None,
            sequence: Sequence(0),
            last_tick: 0,
            program_status: None,
            upgrade_error: None,
            connected_slots: 0,
            unopened_slots: 0,
            committed_height: assignment.start_height,
            slots: Arc::default(),
            contents,
            end: None,
            affinity: request.affinity,
            membership: None,
            reserved_until: None,
            reassignment_count: 0,
            has_deleted_temporary: false,
            locality: Locality::default().with_placement(&request.placement),
        };
        self.created_work += count_release_work(&row) + 1;
        self.prefix_key_count += uncharged_count;
        self.state.maps.private.count_declaration(&row, 1);
        self.start_delegation(row);
        self.state.restore_credit_reserves(owner);
        self.declare_refunds(LineageKey { owner, origin: assignment.origin }, refunds);
        self.retry_credits(table.get_keys().iter().skip(keys.len()));
        self.store_change(&change, &evaluation);
        Ok(Effect::Delegated { assignment, is_new: true })
    }

    /// An abandonment or a queued payment can create records under a prefix, so the request starts
    /// again after them. The last of `max_rounds` keeps its progress, and asks for a retry.
    fn settle_and_delegate(
        &mut self,
        owner: PrincipalId,
        (request, change): (&Delegate, &Change<'_>),
        claim: &PrefixClaim,
        uncharged_count: usize,
        max_rounds: u32,
    ) -> Result<Effect, Error> {
        let settle = |block: &mut Self| {
            block.meet_prerequisites(&claim.prerequisites, change)?;
            block.prefix_key_count += uncharged_count;
            let reason = "the locks of ended delegations under the prefixes are being removed";
            let can_continue = claim.is_complete && max_rounds > 1;
            can_continue.then_some(()).ok_or_else(|| create_overload_error(reason.to_owned()))
        };
        // As in `take_records`, what only the prerequisites break does not prevent them.
        let views = self.state.read_views(change.keys.iter());
        let mut trial = self.create_trial();
        match settle(&mut trial).map(|()| trial.delegate_within(owner, request, max_rounds - 1)) {
            Err(_) | Ok(Err(Error::OperationFailed { .. }))
                if change.run_operations(&self.state, &views).is_ok() => {}
            result => drop(result??),
        }
        settle(self)?;
        self.delegate_within(owner, request, max_rounds - 1)
    }
}

/// Returns the bytes that `contents` shares with each ended delegation in `views`. A value that
/// such a delegation wrote itself stays charged to it, in place of the one that it replaced.
fn count_transferred_bytes(
    views: &[RecordView<'_>],
    contents: &Contents,
) -> BTreeMap<DelegationNumber, u32> {
    let mut byte_counts = BTreeMap::new();
    for (view, version) in views.iter().zip(contents.get_versions().iter()) {
        if let Some((holder, value)) = view.holder.zip(view.get_value())
            && contents.is_split()
            && holder.contents.find_shared(view.index).is_some()
            && get_version_height(version) < holder.assignment.start_height
        {
            *byte_counts.entry(holder.get_number()).or_default() += value.len() as u32;
        }
    }
    byte_counts
}

#[cfg(test)]
mod tests {
    use leasehold_protocol::{ChainId, Genesis, Permission, Principal, PublicKey};

    use super::*;
    use crate::payments::HeldCredit;

    #[test]
    fn last_settlement_round_keeps_its_progress_and_asks_for_a_retry() {
        let key = PublicKey([7; 32]);
        let permissions = vec![Permission::Administer, Permission::Write(String::new())];
        let genesis = Genesis {
            chain_id: ChainId([1; 8]),
            parameters: Default::default(),
            principals: vec![Principal { name: "owner".to_owned(), keys: vec![key], permissions }],
            import_hash: None,
        };
        let mut block = State::from_genesis(&genesis, None).unwrap().begin_block();
        let owner = block.state.find_principal(&key).unwrap();
        block.state.store_held_credit("zone/a", &HeldCredit { payer: owner, amount: 1 }, None);
        let request = Delegate {
            name: "zone".to_owned(),
            keys: KeyList::default(),
            unlocked_keys: KeyList::default(),
            operations: Default::default(),
            refunds: Default::default(),
            placement: Default::default(),
            duration_blocks: 100,
            checkpoint_interval_ms: 1000,
            weight: 1,
            has_standby: false,
            reassigns: false,
            recovery_timeout_ms: None,
            is_recorded: false,
            prefixes: KeyList::new(["zone/"]).unwrap(),
            temporary: Default::default(),
            private_prefixes: KeyList::default(),
            public: Default::default(),
            program: None,
            affinity: None,
        };
        let result = block.delegate_within(owner, &request, 1);
        assert!(
            matches!(&result, Err(Error::Overloaded { reason, .. }) if reason.contains("prefixes")),
            "{result:?}"
        );
        assert!(!block.state.has_held_credits());
    }
}
