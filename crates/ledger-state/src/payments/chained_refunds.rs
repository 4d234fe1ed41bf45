//! The refunds of a join that did not happen, in which one fee was paid out of another.

use super::Payment;

/// Raises each refund from its debited amount toward the declared one, with which it is paired. The
/// difference is taken from the `deposits` and `refunds` that return to its source, so the sum of
/// all amounts does not change.
pub(crate) fn fund_chained_refunds(refunds: Vec<(&mut Payment, u64)>, deposits: &mut [Payment]) {
    let targets = refunds.iter().map(|(refund, _)| &refund.target);
    let recipients = Vec::from_iter(targets.chain(deposits.iter().map(|it| &it.source)));
    let mut shortfalls = Vec::new();
    for (index, (refund, declared_amount)) in refunds.iter().enumerate() {
        if refund.amount < *declared_amount {
            let funders = (0..recipients.len()).filter(|&it| *recipients[it] == refund.source);
            shortfalls.push((index, declared_amount - refund.amount, Vec::from_iter(funders)));
        }
    }
    let payments = refunds.into_iter().map(|(refund, _)| refund).chain(deposits);
    let mut amounts = Vec::from_iter(payments.map(|payment| &mut payment.amount));
    // Each round moves an amount through at least one more refund of its chain.
    for _ in 0..shortfalls.len() {
        for (index, shortfall, funders) in &mut shortfalls {
            for &funder in &*funders {
                let amount = (*shortfall).min(*amounts[funder]);
                *amounts[funder] -= amount;
                *amounts[*index] += amount;
                *shortfall -= amount;
            }
        }
    }
}
