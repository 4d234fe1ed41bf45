//! Entry fees from unlocked accounts, their refunds, and credits to any account.

use leasehold_client_core::Transaction;
use leasehold_protocol::{Delegate, KeyList};
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::checker::{Transfer, TransferId};
use crate::context::Context;
use crate::genesis::{ACCOUNT_COUNT, get_balance_key};

pub fn get_pool_key(name: &str) -> String {
    format!("pool/{name}")
}

/// Completes a request whose keys include its pool. `opening` runs with the lock. Half of the
/// requests also take a refundable fee from any account, which may be in another match.
pub fn add_entry_fee(context: &mut Context, request: Delegate, opening: Transaction) -> Delegate {
    let (mut opening, mut refunds) = (opening, Transaction::new());
    if context.rng.random() {
        let (payer, amount) = (context.rng.random_range(0..ACCOUNT_COUNT), 2);
        let (wallet, pool) = (get_balance_key(payer), get_pool_key(&request.name));
        context.checker.model.add_fee(&request.name, pool.clone(), payer, amount);
        opening = opening.transfer(&wallet, &pool, amount);
        refunds = refunds.credit(pool, wallet, amount);
    }
    let resolve = |transaction: Transaction| -> (KeyList, _) {
        let (keys, operations) =
            transaction.resolve_with_unlocked_keys(&request.keys).expect("the keys are valid");
        (keys, operations.as_bytes().to_vec().into())
    };
    let ((unlocked_keys, operations), (_, refunds)) = (resolve(opening), resolve(refunds));
    Delegate { unlocked_keys, operations, refunds, ..request }
}

/// Returns a credit from one of `accounts` to any account, or `None` if `marks_key` is full.
pub fn draw_credit(
    context: &mut Context,
    marks_key: &str,
    accounts: &[usize],
    is_direct: bool,
    base: Transaction,
) -> Option<(TransferId, Transaction)> {
    let source = *accounts.choose(&mut context.rng)?;
    let (target, amount) =
        (context.rng.random_range(0..ACCOUNT_COUNT), context.rng.random_range(1..12));
    let transfer = Transfer { source, target, amount, moves_item: false, is_credit: true };
    let (id, offset, addend) =
        context.checker.model.add_transfer(marks_key, transfer, is_direct)?;
    let transaction = base.add_at(marks_key, offset, addend);
    Some((id, transaction.credit(get_balance_key(source), get_balance_key(target), amount)))
}
