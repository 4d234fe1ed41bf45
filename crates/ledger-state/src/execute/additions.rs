//! The `AddKeys` transaction, and the return of an addition that its executor declines.

use leasehold_protocol::limits::{MAX_RECORDS, MAX_REFUNDS};
use leasehold_protocol::{
    AddKeys, AdditionStatus, Effect, Error, KeyAddition, KeyList, LeaseEvent, LeaseInfo, Operation,
    PrincipalId, RecordIndex, RecordSet, check_limit, decode_operations,
};

use super::change::{Change, check_permission, join_keys};
use super::cleanup::count_record_work;
use super::settlement::decode_refunds;
use super::{PendingBlock, create_overload_error};
use crate::State;
use crate::delegation::Delegation;
use crate::lineage::Deposit;
use crate::logged_changes::ChangedRecords;
use crate::payments::{AdditionRequest, LineageKey, Payment, PendingPayments};
use crate::store::{Digest, compute_digest};

/// The operations and the payments of an `AddKeys`.
struct AdditionPayments {
    /// The request's, with each deposit replaced by the debit of its source.
    operations: Vec<u8>,
    /// Those from the added keys.
    refunds: Vec<Payment>,
    pending: PendingPayments,
    /// Whether every operation is a deposit, or a transfer that one of `refunds` reverses.
    is_refundable: bool,
}

impl AdditionPayments {
    /// `all_keys` are the added keys, followed by the other ones of `request`.
    fn new(
        state: &State,
        row: &Delegation,
        request: &AddKeys,
        all_keys: &KeyList,
    ) -> Result<Self, Error> {
        let views = state.read_views(request.unlocked_keys.iter());
        let is_held = |index: RecordIndex| {
            let view =
                usize::from(index).checked_sub(request.keys.len()).and_then(|i| views.get(i));
            view.and_then(|view| view.holder).is_some_and(|it| it.get_number() == row.get_number())
        };
        let owner = state.get_principal(row.lineage.owner);
        let (refunds, pending_refunds): (Vec<_>, Vec<_>) =
            decode_refunds(state, owner, (all_keys, &row.lineage.temporary), &request.refunds)?
                .into_iter()
                .partition(|refund| request.keys.iter().any(|key| key == refund.source));
        for Payment { source, .. } in &pending_refunds {
            if !(0..).zip(all_keys.iter()).any(|(index, key)| key == source && is_held(index)) {
                return Err(Error::Invalid(format!(
                    "key {source:?} pays a refund, so it must be an added key or one that \
                     delegation {} holds",
                    row.get_number()
                )));
            }
        }

        let (mut operations, mut deposits, mut is_refundable) = (Vec::new(), Vec::new(), true);
        let mut unmatched: Vec<_> = refunds.iter().collect();
        for operation in decode_operations(&request.operations) {
            let mut operation = operation?;
            match operation {
                Operation::Transfer { record, offset: 0, target, target_offset: 0, amount }
                    if usize::from(record.max(target)) < all_keys.len() =>
                {
                    let [source, target_key] = [record, target].map(|it| all_keys.get_key(it));
                    let is_reverse = |it: &&Payment| {
                        (&*it.source, &*it.target, it.amount) == (target_key, source, amount)
                    };
                    if is_held(target) {
                        operation = Operation::Credit { record, target: target_key, amount };
                        let (source, target) = (source.to_owned(), target_key.to_owned());
                        deposits.push(Payment { source, target, amount });
                    } else if let Some(position) = unmatched.iter().position(is_reverse) {
                        unmatched.swap_remove(position);
                    } else {
                        is_refundable = false;
                    }
                }
                _ => is_refundable &= is_idempotent(&operation),
            }
            operation.encode(&mut operations);
        }

        let earlier = state.list_pending_payments(row.into());
        let refund_count = state.list_refunds(row.into()).len()
            + earlier.iter().map(|it| it.refunds.len()).sum::<usize>();
        let refund_count = refund_count + refunds.len() + pending_refunds.len();
        check_limit("the number of refunds", refund_count, MAX_REFUNDS)?;
        let deposit_count = earlier.iter().map(|it| it.deposits.len()).sum::<usize>();
        let subject = "the number of uncommitted transfers to the delegation's keys";
        check_limit(subject, deposit_count + deposits.len(), MAX_REFUNDS)?;
        let addition = row.lineage.count_additions() + 1;
        let pending = PendingPayments { addition, deposits, refunds: pending_refunds };
        Ok(Self { operations, refunds, pending, is_refundable })
    }
}

fn is_idempotent(operation: &Operation<'_>) -> bool {
    !matches!(
        operation,
        Operation::Add { .. } | Operation::Transfer { .. } | Operation::Credit { .. }
    )
}

fn compute_content_digest(request: &AddKeys) -> Digest {
    let AddKeys { keys, unlocked_keys, operations, refunds, .. } = request;
    compute_digest(&(keys, unlocked_keys, operations, refunds))
}

/// Returns what recognizes a repetition of `request`, or `None` if it may run any number of times.
fn compute_identity(request: &AddKeys) -> Option<Digest> {
    if !request.request_id.is_empty() {
        return Some(compute_digest(&request.request_id));
    }
    let mut operations = decode_operations(&request.operations).flatten();
    operations.any(|it| !is_idempotent(&it)).then(|| compute_content_digest(request))
}

impl PendingBlock {
    pub(super) fn apply_add_keys(
        &mut self,
        owner: PrincipalId,
        request: &AddKeys,
    ) -> Result<Effect, Error> {
        let lineage = LineageKey { owner, origin: self.state.find_origin(request.delegation) };
        let number = self.state.find_latest_number(lineage.origin);
        let identity =
            compute_identity(request).filter(|_| self.state.get_rules().remembers_additions);
        if let Some(earlier) = identity.and_then(|it| self.state.find_addition_request(lineage, it))
            && let Some(effect) = self.state.repeat_add_keys(lineage, request, &earlier)?
        {
            return Ok(effect);
        }
        let row = self.find_active_row(owner, number)?;
        if row.revoke_height.is_some() || row.terms.end_height <= self.get_height() {
            return Err(Error::Ending(number));
        }
        let (row, keys) = (self.get_row(number), &request.keys);
        let principal = self.state.get_principal(owner);
        check_permission(principal, keys.iter().find(|key| !principal.may_write(key)))?;
        let all_keys = join_keys(keys, &request.unlocked_keys)?;
        let AdditionPayments { operations, refunds, pending, is_refundable } =
            AdditionPayments::new(&self.state, &row, request, &all_keys)?;
        let mut change = Change::new(&self.state, owner, (&all_keys, keys.len()), &operations)?;
        change.credits = &request.operations;
        let (height, index) = (self.get_height(), self.get_next_index());
        let (evaluation, addition) = self.take_records(
            &change,
            |state, views| {
                let evaluation = change.run_operations(state, views)?;
                let all_refunds = refunds.iter().chain(&pending.refunds);
                let addition = KeyAddition {
                    keys: keys.clone(),
                    records: RecordSet::copy_values(evaluation.values.iter().take(keys.len())),
                    version: (height, index),
                    refund_sources: all_refunds.map(|refund| refund.source.clone()).collect(),
                };
                check_capacity(state, &row, &addition).map(|()| (evaluation, addition))
            },
            |_, prepared| Ok(prepared),
        )?;

        let value_bytes = addition.records.get_value_bytes() as u64;
        self.created_work += count_record_work(keys.len(), value_bytes);
        self.state.store_named_locks(keys.iter(), lineage.origin);
        let additions = [&row.lineage.additions[..], &[addition.into()]].concat();
        let deposits = pending.deposits.iter().map(|Payment { target, amount, .. }| Deposit {
            addition: pending.addition,
            target: target.clone(),
            amount: *amount,
        });
        let new_lineage = row.lineage.with_keys(row.lineage.table.clone(), additions, deposits);
        let targets = pending.deposits.iter().map(|deposit| deposit.target.as_str());
        let changed = ChangedRecords::Keys(keys.iter().chain(targets).map(str::to_owned).collect());
        let row = self.update_delegation(number, changed, |row| row.lineage = new_lineage);
        let (lease, additions) = (row.assignment.lease, row.to_addition_notice());
        self.update_lease(lease, |info| info.byte_count += value_bytes);
        self.log.push_event(lease, LeaseEvent::KeysAdded { number, additions });
        if !change.written.is_empty() {
            self.state.record_name_writes(owner, &row.lineage.name);
        }
        self.created_work += self.state.record_added_keys(lineage, keys, additions.count);
        if let Some(identity) = identity {
            let checksum = compute_content_digest(request) as u32;
            let entry = AdditionRequest { addition: additions.count, checksum, is_refundable };
            self.state.record_addition_request(lineage, identity, &entry);
            self.created_work += 1;
        }
        self.declare_refunds(lineage, refunds);
        self.state.append_pending_payments(lineage, pending);
        self.store_change(&change, &evaluation);
        Ok(Effect::KeysAdded { delegation: number, addition_count: additions.count })
    }

    /// Follows a checkpoint of `row` that covered additions or unlocked `released_keys`. `declined`
    /// are the numbers of the additions that it returned unchanged.
    pub(super) fn settle_key_changes(
        &mut self,
        row: &Delegation,
        declined: &[u32],
        released_keys: &[&str],
    ) {
        let lineage = LineageKey::from(row);
        if !self.state.get_rules().remembers_additions {
            return released_keys.iter().for_each(|key| self.drop_refunds(row, key));
        }
        let mut deposits = Vec::new();
        let last_addition = row.lineage.table.get_addition_count();
        for payments in self.state.take_pending_payments(lineage, last_addition) {
            if declined.contains(&payments.addition) {
                deposits.extend(payments.deposits);
            } else {
                for Payment { target, .. } in &payments.deposits {
                    self.log.push_payment(target, lineage.owner);
                    self.state.record_deposit_target(lineage, target);
                }
                self.declare_refunds(lineage, payments.refunds);
            }
        }
        // An executor releases no source of a refund, so only a declined addition unlocks one.
        let refunds = match declined {
            [] => Vec::new(),
            _ => self.state.take_refunds(lineage, |it| released_keys.contains(&&*it.source)),
        };
        declined.iter().for_each(|&it| self.state.record_declined_addition(lineage, it));
        let debit = |refund| self.debit_refund(lineage.owner, refund, true);
        let refunds = refunds.into_iter().map(debit).collect();
        self.pay_refunds(row, refunds, deposits, |block| {
            released_keys.iter().for_each(|key| block.apply_released_credit(row, key));
        });
    }

    /// Before block version 4, an unlocked source kept its balance and lost its refunds.
    fn drop_refunds(&mut self, row: &Delegation, key: &str) {
        if !self.state.take_refunds(row.into(), |refund| refund.source == key).is_empty() {
            let remaining = self.state.take_refunds(row.into(), |_| true);
            self.declare_refunds(row.into(), remaining);
        }
        self.apply_released_credit(row, key);
    }
}

impl State {
    /// Answers a request that has run before. Returns `None` if it may run again.
    fn repeat_add_keys(
        &self,
        lineage: LineageKey,
        request: &AddKeys,
        earlier: &AdditionRequest,
    ) -> Result<Option<Effect>, Error> {
        let delegation = self.find_latest_number(lineage.origin);
        if earlier.checksum != compute_content_digest(request) as u32 {
            return Err(Error::NameConflict { name: request.request_id.clone(), delegation });
        }
        let addition_count = earlier.addition;
        let effect = match self.get_rules().marks_repeated_joins {
            true => Effect::KeysAddedBefore { delegation, addition_count },
            false => Effect::KeysAdded { delegation, addition_count },
        };
        match self.get_addition_status(delegation, earlier.addition)? {
            AdditionStatus::Returned(_) if earlier.is_refundable => Ok(None),
            AdditionStatus::Returned(cause) => Err(Error::JoinRefunded { delegation, cause }),
            AdditionStatus::Pending => Ok(Some(effect)),
            AdditionStatus::Applied => {
                let views = self.read_views(request.keys.iter());
                let released = request.keys.iter().zip(views).find(|(key, view)| {
                    view.holder.is_none_or(|it| it.get_number() != delegation || !it.is_active())
                        || self.is_added_again(lineage, key, earlier.addition)
                });
                match released {
                    Some((key, _)) => Err(Error::AlreadyAdded { delegation, key: key.to_owned() }),
                    None => Ok(Some(effect)),
                }
            }
        }
    }
}

/// Checks the committed size. The executor declines an addition that does not fit its applied state.
fn check_capacity(state: &State, row: &Delegation, addition: &KeyAddition) -> Result<(), Error> {
    let (lineage, key) = (&row.lineage, addition.keys.get_key(0));
    let key_count = lineage.count_keys() + addition.keys.len();
    check_limit(&format!("the delegation's number of keys with {key:?}"), key_count, MAX_RECORDS)?;
    let additions = lineage.additions.iter().map(|it| &**it).chain([addition]);
    let byte_count = row.contents.get_value_bytes() as usize
        + lineage.table.get_named_bytes()
        + additions.map(|addition| addition.count_bytes(&lineage.table)).sum::<usize>();
    let max_bytes = state.get_parameters().budget.get_max_delegation_bytes();
    check_limit(&format!("the delegation's size in bytes with {key:?}"), byte_count, max_bytes)?;
    let info = &state.get_live_lease(row.assignment.lease)?.info;
    let byte_count = info.byte_count + addition.records.get_value_bytes() as u64;
    if byte_count <= info.capacity_bytes.saturating_add(estimate_promoted_bytes(state, info)) {
        return Ok(());
    }
    let (executor, capacity_bytes) = (&info.executor, info.capacity_bytes);
    Err(create_overload_error(match state.get_rules().reports_needed_capacity {
        true => format!(
            "with {key:?}, the records on executor {executor:?} would take {byte_count} bytes, \
             and its capacity_bytes is {capacity_bytes}"
        ),
        // A receipt can hold the message.
        false => format!("executor {executor:?} has no room for {key:?}"),
    }))
}

/// Returns the capacity that failovers have added to a lease, whose promoted delegations keep the
/// memory of their replicas. It assumes that they have the mean size.
fn estimate_promoted_bytes(state: &State, lease: &LeaseInfo) -> u64 {
    if !state.get_rules().counts_promoted_bytes {
        return 0;
    }
    let groups = state.maps.groups.list_primary_groups(lease.id);
    let count: u32 = groups.iter().filter(|it| it.term.0 > 0).map(|it| it.member_count).sum();
    let mean_bytes = lease.byte_count.div_ceil(lease.delegation_count.into());
    (mean_bytes * u64::from(count)).min(lease.capacity_bytes)
}
