//! The refunds of fees of which one was paid out of the target of another.

use std::collections::BTreeMap;

use super::Payment;

/// A refund whose amount has left its source.
pub(crate) struct DebitedRefund {
    pub payment: Payment,
    /// The part of the declared amount that the source's balance did not cover.
    pub shortfall: u64,
}

impl DebitedRefund {
    /// `amount` is at most that of `declared`.
    pub fn new(declared: Payment, amount: u64) -> Self {
        Self { shortfall: declared.amount - amount, payment: Payment { amount, ..declared } }
    }
}

/// Returns the amount for each key that `refunds` and the returned `deposits` pay. A shortfall is
/// covered from the amounts that return to its source, so the sum of all amounts does not change.
pub(crate) fn fund_chained_refunds<'a>(
    refunds: &'a [DebitedRefund],
    deposits: &'a [Payment],
) -> Vec<(&'a str, u128)> {
    let (mut credits, mut indexes) = (Vec::new(), BTreeMap::new());
    let mut add_credit = |key: &'a str, amount: u64| {
        let index = *indexes.entry(key).or_insert_with(|| {
            credits.push((key, 0));
            credits.len() - 1
        });
        credits[index].1 += u128::from(amount);
        index
    };
    let mut shortfalls = Vec::new();
    for &DebitedRefund { ref payment, shortfall } in refunds {
        let target = add_credit(&payment.target, payment.amount);
        if shortfall > 0 {
            shortfalls.push((add_credit(&payment.source, 0), target, u128::from(shortfall)));
        }
    }
    for deposit in deposits {
        add_credit(&deposit.source, deposit.amount);
    }
    // Each round moves an amount through at least one more refund of its chain.
    for _ in 0..shortfalls.len() {
        for (source, target, shortfall) in &mut shortfalls {
            let amount = (*shortfall).min(credits[*source].1);
            credits[*source].1 -= amount;
            credits[*target].1 += amount;
            *shortfall -= amount;
        }
    }
    credits
}
