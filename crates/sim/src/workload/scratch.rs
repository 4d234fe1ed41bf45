//! Matches with private or temporary records, which their writers create and delete.

use leasehold_client_core::Transaction;
use leasehold_protocol::{Delegate, KeyList, Remainder};
use rand::Rng;

use crate::checker::{Scratch, get_scratch_prefix};
use crate::cluster::ProcessIndex;
use crate::context::Context;
use crate::genesis::{ACCOUNT_COUNT, get_balance_key, get_principal_id};

const UNIT_COUNT: usize = 3;

pub fn get_unit_key(match_name: &str, index: usize) -> String {
    format!("{}unit-{index}", get_scratch_prefix(match_name))
}

pub fn get_scratch_pool_key(match_name: &str) -> String {
    format!("{}fee", get_scratch_prefix(match_name))
}

/// Gives half of the matches a scratch prefix.
pub fn draw_scratch(context: &mut Context, owner: ProcessIndex, match_name: &str) {
    let rng = &mut context.rng;
    let remainder_account = rng.random::<bool>().then(|| rng.random_range(0..ACCOUNT_COUNT));
    let scratch =
        Scratch { owner: get_principal_id(owner), is_private: rng.random(), remainder_account };
    if rng.random() {
        context.checker.model.scratch.0.insert(match_name.to_owned(), scratch);
    }
}

pub fn declare_scratch(context: &Context, mut request: Delegate) -> Delegate {
    let Some(scratch) = context.checker.model.scratch.0.get(&request.name) else { return request };
    let prefix = get_scratch_prefix(&request.name);
    let append_prefix =
        |list: &KeyList| KeyList::new(list.iter().chain([&*prefix])).expect("the prefix is valid");
    request.prefixes = append_prefix(&request.prefixes);
    if scratch.is_private {
        request.private_prefixes = append_prefix(&request.private_prefixes);
        // The checks read the accounts of joined players anonymously.
        request.public = Some(leasehold_protocol::KeySet::from_prefix("").into());
    }
    if let Some(account) = scratch.remainder_account {
        let (pool, target) = (get_scratch_pool_key(&request.name), get_balance_key(account));
        request.temporary.remainders.push(Remainder { prefix: pool, target });
        request.temporary.prefixes.push(prefix);
    }
    request
}

/// Sometimes makes `transaction` create or delete a unit.
pub fn draw_unit_change(
    context: &mut Context,
    match_name: &str,
    transaction: Transaction,
) -> Transaction {
    let key = get_unit_key(match_name, context.rng.random_range(0..UNIT_COUNT));
    match context.rng.random_range(0..8) {
        _ if !context.checker.model.scratch.0.contains_key(match_name) => transaction,
        0 => transaction.delete(key),
        1 => transaction.put(key, b"archer"),
        _ => transaction,
    }
}
