//! Entry fees from unlocked accounts, their refunds, and credits to any account.

use bytes::Bytes;
use leasehold_client_core::Transaction;
use leasehold_protocol::KeyList;
use rand::Rng;
use rand::seq::IndexedRandom;

use super::scratch::get_scratch_pool_key;
use crate::checker::{FEE_AMOUNT, Fee, Mark, Transfer, TransferId};
use crate::context::Context;
use crate::genesis::{ACCOUNT_COUNT, get_balance_key};

/// The fields that `Delegate` and `AddKeys` share.
pub struct Admission {
    pub keys: KeyList,
    pub unlocked_keys: KeyList,
    pub operations: Bytes,
    pub refunds: Bytes,
}

/// Locks `keys`, and runs `transaction` with the lock. Half of the results also lock a pool, and
/// take a refundable fee from any account, which may be in another match.
pub fn draw_admission(
    context: &mut Context,
    (match_name, is_join): (&str, bool),
    mut keys: Vec<String>,
    mut transaction: Transaction,
) -> Admission {
    let mut refunds = Transaction::new();
    if context.rng.random() {
        let payer = context.rng.random_range(0..ACCOUNT_COUNT);
        let pool = match context.checker.model.scratch.0.contains_key(match_name) && !is_join {
            true => get_scratch_pool_key(match_name),
            false => format!("pool/{}", context.allocate_id()),
        };
        let wallet = get_balance_key(payer);
        let fee = Fee { match_name: match_name.to_owned(), payer, is_join };
        context.checker.model.fees.add_fee(pool.clone(), fee);
        transaction = transaction.transfer(&wallet, &pool, FEE_AMOUNT);
        refunds = refunds.credit(&pool, wallet, FEE_AMOUNT);
        keys.push(pool);
    }
    let keys = KeyList::new(keys).expect("the keys are valid");
    let [(unlocked_keys, operations), (_, refunds)] = [transaction, refunds].map(|transaction| {
        let (keys, operations) =
            transaction.resolve_with_unlocked_keys(&keys).expect("the keys are valid");
        (keys, Bytes::copy_from_slice(operations.as_bytes()))
    });
    Admission { keys, unlocked_keys, operations, refunds }
}

/// Returns a credit from one of `accounts` to any account, or `None` if `marks_key` is full.
pub fn draw_credit(
    context: &mut Context,
    marks_key: &str,
    accounts: &[usize],
    base: Transaction,
) -> Option<(TransferId, Transaction)> {
    let source = *accounts.choose(&mut context.rng)?;
    let (target, amount) =
        (context.rng.random_range(0..ACCOUNT_COUNT), context.rng.random_range(1..12));
    let transfer = Transfer { source, target, amount, moves_item: false };
    let Mark { id, offset, addend } = context.checker.model.add_transfer(marks_key, transfer)?;
    let transaction = base.add_at(marks_key, offset, addend);
    Some((id, transaction.credit(get_balance_key(source), get_balance_key(target), amount)))
}
