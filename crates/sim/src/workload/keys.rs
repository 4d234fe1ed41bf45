//! Accounts that join and leave a live match, and matches that own their items through prefixes.

use leasehold_client_core::Transaction;
use leasehold_protocol::{AddKeys, Answer, Body, DelegationNumber, KeyList, Query, Time};
use rand::Rng;
use rand::seq::IndexedRandom;

use super::payments::{Admission, draw_admission};
use super::{Match, Request, Workload, draw_transfer};
use crate::context::Context;
use crate::genesis::{ACCOUNT_COUNT, get_balance_key, get_item_key};

/// Returns no prefix for most matches. An item's key is a prefix of that item alone, and without
/// its last digit it overlaps the keys and prefixes of ten.
pub fn draw_item_prefixes(context: &mut Context, accounts: &[usize]) -> KeyList {
    let cut_length = match context.rng.random_range(0..20) {
        0 => 1,
        1..5 => 0,
        _ => return KeyList::default(),
    };
    let keys = accounts.iter().map(|&account| get_item_key(account));
    let mut prefixes: Vec<_> = keys.map(|key| key[..key.len() - cut_length].to_owned()).collect();
    prefixes.sort_unstable();
    prefixes.dedup();
    KeyList::new(prefixes).expect("the prefixes are valid")
}

/// Returns the accounts that the ledger has locked for `number`. The executor may not have a new
/// one yet, and may have released another.
pub fn list_locked_accounts(context: &Context, number: DelegationNumber) -> Vec<usize> {
    let keys = KeyList::new((0..ACCOUNT_COUNT).map(get_balance_key)).expect("the keys are valid");
    let answer = context.checker.get_state().answer_query(&Query::Records(keys));
    let Ok(Answer::Records(records)) = answer else { panic!("a read gives {answer:?}") };
    let is_locked = |&account: &usize| {
        records.metadata[account].delegation.is_some_and(|(holder, _)| holder == number)
    };
    (0..ACCOUNT_COUNT).filter(is_locked).collect()
}

/// Sometimes makes `transaction` release one of `accounts`, and leaves two for the match.
pub fn draw_release(
    context: &mut Context,
    accounts: &[usize],
    transaction: Transaction,
) -> Transaction {
    match accounts.choose(&mut context.rng) {
        Some(&account) if accounts.len() > 2 && context.rng.random_ratio(1, 25) => {
            context.increment_counter("client.release_submitted");
            transaction.release(get_balance_key(account)).release(get_item_key(account))
        }
        _ => transaction,
    }
}

impl Workload {
    /// Adds a random account to a match, with a trade between it and an unlocked one. It also adds a
    /// record of `extra_bytes`, unless that is 0.
    pub(super) fn add_account(
        &mut self,
        context: &mut Context,
        now: Time,
        (target, delegation): (&Match, DelegationNumber),
        extra_bytes: usize,
    ) {
        let joiner = context.rng.random_range(0..ACCOUNT_COUNT);
        let trader = (joiner + context.rng.random_range(1..ACCOUNT_COUNT)) % ACCOUNT_COUNT;
        let (mut keys, mut base) =
            (vec![get_balance_key(joiner), get_item_key(joiner)], Transaction::new());
        if extra_bytes > 0 {
            let key = format!("extra/{}", context.allocate_id());
            base = base.put(&key, vec![0; extra_bytes]);
            keys.push(key);
        }
        let marks_key = format!("marks/direct-{}", context.checker.model.get_transfer_count());
        let (id, trade) = draw_transfer(context, &marks_key, &[joiner, trader], base)
            .expect("the marks record is new");
        let Admission { keys, unlocked_keys, operations, refunds } =
            draw_admission(context, (&target.name, true), keys, trade);
        let request = AddKeys {
            delegation,
            keys,
            unlocked_keys,
            operations,
            refunds,
            request_id: String::new(),
        };
        self.additions.push((id, request.clone()));
        self.submit_body(context, now, Body::AddKeys(request), Request::DirectWrite(id));
    }

    /// Sends an addition again that has taken effect. Its trade must not run twice, although its
    /// keys may have been released.
    pub(super) fn repeat_addition(&mut self, context: &mut Context, now: Time) {
        let recent = &self.additions[self.additions.len().saturating_sub(8)..];
        if let Some((id, request)) = recent.choose(&mut context.rng)
            && context.checker.model.is_included(*id)
        {
            context.increment_counter("client.addition_repeated");
            self.submit_body(context, now, Body::AddKeys(request.clone()), Request::Control);
        }
    }
}
