//! Fees and their refunds. Each fee has a pool record to itself, which only a refund debits.

use std::collections::BTreeMap;

use leasehold_ledger_state::State;
use leasehold_protocol::{Answer, KeyList, Outcome, Query};

use super::keys::KeyHistory;
use super::model::read_records;
use super::scratch::ScratchHistory;
use crate::context::Counters;

pub const FEE_AMOUNT: u64 = 2;

pub struct Fee {
    pub match_name: String,
    pub payer: usize,
    /// The pool is an added key, so the executor may decline it or never get it.
    pub is_join: bool,
}

#[derive(Default)]
pub struct Fees {
    /// By their pool's key. A fee is paid when that record appears.
    requested: BTreeMap<String, Fee>,
    /// The paid fees that are neither earned nor refunded.
    open: BTreeMap<String, Fee>,
}

impl Fees {
    pub fn add_fee(&mut self, pool_key: String, fee: Fee) {
        self.requested.insert(pool_key, fee);
    }

    pub fn find_open_pool(&self) -> Option<&String> {
        self.open.keys().next()
    }

    /// Returns what the block between the two states must add to each account's balance.
    /// `pool_keys` are the pools that it changed.
    pub(super) fn check_block(
        &mut self,
        [previous_state, state]: [&State; 2],
        pool_keys: &[String],
        (keys, scratch): (&KeyHistory, &ScratchHistory),
        counters: &mut Counters,
    ) -> Vec<(usize, i64)> {
        let mut changes = Vec::new();
        for (key, fee) in pool_keys.iter().filter_map(|key| self.requested.remove_entry(key)) {
            changes.push((fee.payer, -(FEE_AMOUNT as i64)));
            self.open.insert(key, fee);
        }
        let after_cursor = Some(previous_state.get_last_outcome_cursor());
        let answer =
            state.answer_query(&Query::Outcomes { owner: None, after_cursor, limit: 1024 });
        let Ok(Answer::Outcomes { entries, .. }) = answer else { panic!("{answer:?}") };
        entries.iter().for_each(|entry| scratch.check_deletion(state, &entry.name, counters));
        self.open.retain(|pool_key, fee| {
            let outcome = entries.iter().find(|entry| entry.name == fee.match_name);
            let has_joined = !fee.is_join || keys.accepted_keys.contains(pool_key);
            let (counter, is_refunded) = match outcome.map(|entry| &entry.outcome) {
                _ if keys.declined_keys.contains(pool_key) => ("fee.declined", true),
                Some(Outcome::Finished { .. }) if has_joined => ("fee.earned", false),
                Some(Outcome::Finished { .. }) => ("fee.overtaken_by_finish", true),
                Some(_) => ("fee.refunded", true),
                None => return true,
            };
            *counters.entry(counter).or_default() += 1;
            let refund = FEE_AMOUNT * u64::from(is_refunded);
            changes.push((fee.payer, refund as i64));
            let temporary = scratch.0.get(&fee.match_name).filter(|_| !fee.is_join);
            if let Some(account) = temporary.and_then(|it| it.remainder_account) {
                changes.push((account, (FEE_AMOUNT - refund) as i64));
                return false;
            }
            let query = Query::Records(KeyList::new([pool_key]).expect("the key is valid"));
            assert!(
                read_records(state, &query).values.get_value(0)
                    == Some(&(FEE_AMOUNT - refund).to_le_bytes()),
                "fees: at height {}, {pool_key} should have refunded {refund} ({counter})",
                state.get_height()
            );
            false
        });
        changes
    }
}
