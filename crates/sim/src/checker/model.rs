//! The conservation workload, and a model of it that shares no logic with the servers.
//!
//! Each transaction moves money, and perhaps an item, between two accounts. It also adds 1 to a
//! two-bit counter of its own in a *marks* record. So any state shows exactly which transactions it
//! includes and how often, and these determine every balance and the location of every item.

use std::collections::BTreeMap;

use leasehold_ledger_core::BlockRecord;
use leasehold_ledger_state::State;
use leasehold_protocol::{Answer, KeyList, Outcome, Query, Records, WatchFilter};

use crate::cluster::CLIENTS;
use crate::context::Counters;
use crate::genesis::{
    ACCOUNT_COUNT, INITIAL_BALANCE, ITEM_VALUE, get_balance_key, get_item_key, get_principal_id,
    has_initial_item,
};

/// The size of a match's marks record. A direct write has a record of 8 bytes to itself.
pub const MARKS_BYTES: usize = 256;
const MARKS_PER_BYTE: usize = 4;
/// The top counter of each integer stays unused, so that no addend is negative.
const MARKS_PER_INTEGER: usize = 31;

pub type TransferId = usize;

#[derive(Clone, Copy, Debug)]
pub struct Transfer {
    pub source: usize,
    pub target: usize,
    pub amount: u64,
    pub moves_item: bool,
    /// The target may be locked, and the ledger then holds the amount.
    pub is_credit: bool,
}

/// An entry fee, which stays in its pool unless it is refunded.
struct Fee {
    pool_key: String,
    payer: usize,
    amount: u64,
}

struct TransferHistory {
    transfer: Transfer,
    is_direct: bool,
    is_included: bool,
    /// Whether its client was told that it committed, or that it has no effect.
    reported_inclusion: Option<bool>,
}

#[derive(Default)]
struct Marks {
    transfers: Vec<TransferId>,
    value: Vec<u8>,
}

pub struct Model {
    transfers: Vec<TransferHistory>,
    marks: BTreeMap<String, Marks>,
    /// By the name of their match.
    fees: BTreeMap<String, Fee>,
    /// Each includes the account's held credit.
    balances: [i64; ACCOUNT_COUNT],
    item_counts: [i64; ACCOUNT_COUNT],
    /// All balances, then all items.
    query: Query,
}

fn get_counter_index(mark_index: usize) -> usize {
    mark_index + mark_index / MARKS_PER_INTEGER
}

fn read_mark(value: &[u8], mark_index: usize) -> u8 {
    let index = get_counter_index(mark_index);
    value.get(index / MARKS_PER_BYTE).map_or(0, |byte| byte >> (index % MARKS_PER_BYTE * 2) & 3)
}

fn read_records(state: &State, query: &Query) -> Records {
    match state.answer_query(query) {
        Ok(Answer::Records(records)) => records,
        answer => panic!("a read gives {answer:?}"),
    }
}

/// A credit is held only for an account of an active or a resumable delegation.
fn check_held_credits(state: &State, accounts: &Records, counters: &mut Counters) {
    let metadata = accounts.metadata.iter().enumerate();
    for (account, record) in metadata.filter(|(_, record)| record.held_credit > 0) {
        *counters.entry("ledger.held_credit").or_default() += 1;
        let has_account = |owner| {
            let query = Query::ListDelegations { owner, after: None, limit: 1024 };
            let Ok(Answer::DelegationPage { delegations, .. }) = state.answer_query(&query) else {
                return false;
            };
            delegations.iter().any(|info| {
                let answer = state.answer_query(&Query::Checkpoint(info.assignment.number));
                matches!(answer, Ok(Answer::Checkpoint(Some(committed)))
                    if committed.keys.find_key(&get_balance_key(account)).is_some())
            })
        };
        assert!(
            record.delegation.is_some() || CLIENTS.map(get_principal_id).any(has_account),
            "conservation: at height {}, free account {account} has a held credit",
            state.get_height()
        );
    }
}

impl Model {
    pub fn new() -> Self {
        let keys =
            (0..ACCOUNT_COUNT).map(get_balance_key).chain((0..ACCOUNT_COUNT).map(get_item_key));
        Self {
            transfers: Vec::new(),
            marks: BTreeMap::new(),
            fees: BTreeMap::new(),
            balances: [INITIAL_BALANCE as i64; ACCOUNT_COUNT],
            item_counts: std::array::from_fn(|account| has_initial_item(account).into()),
            query: Query::Records(KeyList::new(keys).expect("the keys are valid")),
        }
    }

    pub fn get_transfer_count(&self) -> usize {
        self.transfers.len()
    }

    /// Returns the new transfer's ID, and the offset and the addend that mark it in `marks_key`.
    /// Returns `None` if that record is full.
    pub fn add_transfer(
        &mut self,
        marks_key: &str,
        transfer: Transfer,
        is_direct: bool,
    ) -> Option<(TransferId, u32, i64)> {
        let marks = self.marks.entry(marks_key.to_owned()).or_default();
        let mark_index = marks.transfers.len();
        let offset = mark_index / MARKS_PER_INTEGER * 8;
        if offset >= MARKS_BYTES {
            return None;
        }
        marks.transfers.push(self.transfers.len());
        let history =
            TransferHistory { transfer, is_direct, is_included: false, reported_inclusion: None };
        self.transfers.push(history);
        Some((self.transfers.len() - 1, offset as u32, 1 << (mark_index % MARKS_PER_INTEGER * 2)))
    }

    /// The fee is paid by the transaction that creates the marks record `name`.
    pub fn add_fee(&mut self, name: &str, pool_key: String, payer: usize, amount: u64) {
        self.marks.entry(name.to_owned()).or_default();
        self.fees.insert(name.to_owned(), Fee { pool_key, payer, amount });
    }

    /// Called when a client is told that a transfer committed, or that it has no effect.
    pub fn check_outcome(&mut self, id: TransferId, is_included: bool) {
        let history = &mut self.transfers[id];
        let earlier = history.reported_inclusion.replace(is_included);
        assert_eq!(earlier, None, "P1: transfer {id} has a second outcome");
        assert!(
            history.is_included == is_included,
            "P1: transfer {id} is reported with committed = {is_included}, and the ledger differs"
        );
    }

    /// Returns the transfers that `value`, a state of the record `marks_key`, includes.
    pub fn list_marked(&self, marks_key: &str, value: &[u8]) -> Vec<TransferId> {
        let transfers = self.marks.get(marks_key).map_or(&[][..], |marks| &marks.transfers);
        let marked = transfers.iter().enumerate().filter(|(index, _)| read_mark(value, *index) > 0);
        marked.map(|(_, id)| *id).collect()
    }

    pub(super) fn check_block(
        &mut self,
        previous_state: &State,
        block: &BlockRecord,
        counters: &mut Counters,
    ) {
        let changes = block.effects.to_watch_block(&WatchFilter::Prefix("marks/".to_owned()));
        let mut included = Vec::new();
        for (key, value) in changes.keys.iter().zip(changes.records.values.iter()) {
            self.diff_marks(key, value.unwrap_or_default(), &mut included);
        }
        let accounts = read_records(block.effects.get_state(), &self.query);
        if included.iter().any(|id| self.transfers[*id].is_direct) {
            let joins = block.effects.to_watch_block(&WatchFilter::Prefix("joined/".to_owned()));
            self.check_locks(
                &included,
                &joins.keys,
                &read_records(previous_state, &self.query),
                &accounts,
            );
        }
        included.into_iter().for_each(|id| self.include_transfer(id));
        self.refund_fees(previous_state, block.effects.get_state(), counters);
        check_held_credits(block.effects.get_state(), &accounts, counters);
        let values: Vec<_> = accounts.values.iter().collect();
        for account in 0..ACCOUNT_COUNT {
            let (balance, item_count) = (self.balances[account], self.item_counts[account]);
            let balance = balance - accounts.metadata[account].held_credit as i64;
            assert!(
                balance >= 0 && values[account] == Some(&balance.to_le_bytes()),
                "conservation: at height {}, account {account} should have balance {balance}",
                block.height
            );
            assert!(
                (0..=1).contains(&item_count)
                    && values[ACCOUNT_COUNT + account] == (item_count == 1).then_some(ITEM_VALUE),
                "conservation: at height {}, account {account} should have {item_count} items",
                block.height
            );
        }
    }

    fn diff_marks(&mut self, key: &str, value: &[u8], included: &mut Vec<TransferId>) {
        let Some(marks) = self.marks.get_mut(key) else { return };
        if let Some(fee) =
            self.fees.get(key).filter(|_| marks.value.is_empty() && !value.is_empty())
        {
            self.balances[fee.payer] -= fee.amount as i64;
        }
        for (index, id) in marks.transfers.iter().enumerate() {
            match (read_mark(&marks.value, index), read_mark(value, index)) {
                (0, 0) | (1, 1) => {}
                (0, 1) => included.push(*id),
                (_, 0) => panic!("P1: committed transfer {id} is lost"),
                _ => panic!("P1: transfer {id} takes effect twice"),
            }
        }
        marks.value = value.to_vec();
    }

    /// Exactly the matches that ended without a finish in this block return their fee.
    fn refund_fees(&mut self, previous_state: &State, state: &State, counters: &mut Counters) {
        let after_cursor = Some(previous_state.get_last_outcome_cursor());
        let answer =
            state.answer_query(&Query::Outcomes { owner: None, after_cursor, limit: 1024 });
        let Ok(Answer::Outcomes { entries, .. }) = answer else { panic!("{answer:?}") };
        for entry in entries {
            let Some(Fee { pool_key, payer, amount }) = self.fees.remove(&entry.name) else {
                continue;
            };
            let is_refunded = !matches!(entry.outcome, Outcome::Finished { .. });
            let refund = if is_refunded { amount } else { 0 };
            self.balances[payer] += refund as i64;
            *counters.entry("ledger.refund").or_default() += u64::from(is_refunded);
            let query = Query::Records(KeyList::new([&pool_key]).expect("the key is valid"));
            assert!(
                read_records(state, &query).values.get_value(0)
                    == Some(&(amount - refund).to_le_bytes()),
                "conservation: {pool_key} should have paid a refund of {refund}"
            );
        }
    }

    /// `joins` are the keys that this block's additions wrote. An account that joins may have left
    /// the same delegation earlier in the block.
    fn check_locks(
        &self,
        included: &[TransferId],
        joins: &[String],
        before: &Records,
        after: &Records,
    ) {
        for &id in included.iter().filter(|id| self.transfers[**id].is_direct) {
            let transfer = self.transfers[id].transfer;
            let target = Some(transfer.target).filter(|_| !transfer.is_credit);
            for account in [transfer.source].into_iter().chain(target) {
                let [before, after] = [before, after]
                    .map(|records| records.metadata[account].delegation.map(|lock| lock.0));
                assert!(
                    before.is_none()
                        || before != after
                        || joins.iter().any(|key| key.ends_with(&format!("/{account}"))),
                    "P2: direct transfer {id} changes account {account} of delegation {before:?}"
                );
            }
        }
    }

    fn include_transfer(&mut self, id: TransferId) {
        let history = &mut self.transfers[id];
        assert_eq!(history.reported_inclusion, None, "P1: transfer {id} commits after its outcome");
        history.is_included = true;
        let Transfer { source, target, amount, moves_item, .. } = history.transfer;
        self.balances[source] -= amount as i64;
        self.balances[target] += amount as i64;
        self.item_counts[source] -= i64::from(moves_item);
        self.item_counts[target] += i64::from(moves_item);
    }
}
