//! The conservation workload, and a model of it that shares no logic with the servers.
//!
//! Each transaction moves money, and perhaps an item, between two accounts. It also adds 1 to a
//! two-bit counter of its own in a *marks* record. So any state shows exactly which transactions it
//! includes and how often, and these determine every balance and the location of every item.

use std::collections::BTreeMap;

use leasehold_ledger_core::BlockRecord;
use leasehold_ledger_state::{State, Viewer};
use leasehold_protocol::{Answer, Body, Effect, KeyList, Query, Records, WatchFilter};

use super::fees::Fees;
use super::keys::{Deposit, KeyHistory, list_held_keys};
use super::scratch::ScratchHistory;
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
}

/// What a transfer adds to its marks record.
#[derive(Clone, Copy)]
pub struct Mark {
    pub id: TransferId,
    pub offset: u32,
    pub addend: i64,
}

struct TransferHistory {
    transfer: Transfer,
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
    pub keys: KeyHistory,
    pub fees: Fees,
    pub scratch: ScratchHistory,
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

pub(super) fn read_records(state: &State, query: &Query) -> Records {
    match state.answer_query(query) {
        Ok(Answer::Records(records)) => records,
        answer => panic!("a read gives {answer:?}"),
    }
}

/// A credit is held only for an account of an active or a resumable delegation.
fn check_held_credits(
    state: &State,
    accounts: &Records,
    keys: &KeyHistory,
    counters: &mut Counters,
) {
    let metadata = accounts.metadata.iter().enumerate();
    for (account, record) in metadata.filter(|(_, record)| record.held_credit > 0) {
        *counters.entry("ledger.held_credit").or_default() += 1;
        let has_account = |owner| {
            let query = Query::ListDelegations { owner, after: None, limit: 1024 };
            let Ok(Answer::DelegationPage { delegations, .. }) = state.answer_query(&query) else {
                return false;
            };
            delegations.iter().any(|info| {
                let held_keys = list_held_keys(state, info.assignment.number);
                held_keys.iter().any(|key| key == get_balance_key(account))
            })
        };
        assert!(
            record.delegation.is_some()
                || keys.has_pending_deposit(&get_balance_key(account))
                || CLIENTS.map(get_principal_id).any(has_account),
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
            keys: KeyHistory::default(),
            fees: Fees::default(),
            scratch: ScratchHistory::default(),
            balances: [INITIAL_BALANCE as i64; ACCOUNT_COUNT],
            item_counts: std::array::from_fn(|account| has_initial_item(account).into()),
            query: Query::Records(KeyList::new(keys).expect("the keys are valid")),
        }
    }

    pub fn is_included(&self, id: TransferId) -> bool {
        self.transfers[id].is_included
    }

    pub fn get_transfer(&self, id: TransferId) -> Transfer {
        self.transfers[id].transfer
    }

    pub fn get_transfer_count(&self) -> usize {
        self.transfers.len()
    }

    /// Returns `None` if the record `marks_key` is full.
    pub fn add_transfer(&mut self, marks_key: &str, transfer: Transfer) -> Option<Mark> {
        let marks = self.marks.entry(marks_key.to_owned()).or_default();
        let mark_index = marks.transfers.len();
        let offset = mark_index / MARKS_PER_INTEGER * 8;
        if offset >= MARKS_BYTES {
            return None;
        }
        marks.transfers.push(self.transfers.len());
        let history = TransferHistory { transfer, is_included: false, reported_inclusion: None };
        self.transfers.push(history);
        let addend = 1 << (mark_index % MARKS_PER_INTEGER * 2);
        Some(Mark { id: self.transfers.len() - 1, offset: offset as u32, addend })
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

    /// Returns the value of a match's record `marks_key` that includes each of `marked` once.
    pub fn encode_marks(&self, marks_key: &str, marked: &[TransferId]) -> Vec<u8> {
        let mut value = vec![0; MARKS_BYTES];
        for id in marked {
            let mark_index = self.marks[marks_key].transfers.binary_search(id);
            let index = get_counter_index(mark_index.expect("the transfer is of this record"));
            value[index / MARKS_PER_BYTE] |= 1 << (index % MARKS_PER_BYTE * 2);
        }
        value
    }

    pub(super) fn check_block(
        &mut self,
        previous_state: &State,
        (block, transactions): (&BlockRecord, &[(Body, Effect)]),
        counters: &mut Counters,
    ) {
        let changes = block
            .effects
            .to_watch_block(&WatchFilter::Prefix("marks/".to_owned()), Viewer::Unrestricted);
        let mut included = Vec::new();
        for (key, value) in changes.keys.iter().zip(changes.records.values.iter()) {
            self.diff_marks(key, value.unwrap_or_default(), &mut included);
        }
        let accounts = read_records(block.effects.get_state(), &self.query);
        let states = [previous_state, block.effects.get_state()];
        self.keys.check_block(states, transactions);
        included.into_iter().for_each(|id| self.include_transfer(id));
        let pools = block
            .effects
            .to_watch_block(&WatchFilter::Prefix("pool/".to_owned()), Viewer::Unrestricted);
        for (payer, amount) in
            self.fees.check_block(states, &pools.keys, (&self.keys, &self.scratch), counters)
        {
            self.balances[payer] += amount;
        }
        for Deposit { source, target, amount } in self.keys.returned_deposits.drain(..) {
            *counters.entry("fee.deposit_returned").or_default() += 1;
            for (key, sign) in [(source, 1), (target, -1)] {
                let account = (0..ACCOUNT_COUNT).find(|&it| get_balance_key(it) == key);
                self.balances[account.expect("a trade is between accounts")] +=
                    sign * amount as i64;
            }
        }
        check_held_credits(block.effects.get_state(), &accounts, &self.keys, counters);
        let values: Vec<_> = accounts.values.iter().collect();
        for account in 0..ACCOUNT_COUNT {
            let (balance, item_count) = (self.balances[account], self.item_counts[account]);
            let balance = balance - accounts.metadata[account].held_credit as i64;
            assert!(
                balance >= 0 && values[account] == Some(&balance.to_le_bytes()),
                "conservation: at height {}, account {account} should have balance {balance}, not {:?}",
                block.height,
                values[account]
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
