//! Expresses a long list of delegations to revoke as ranges with exceptions, which cost fewer writes.

use std::collections::BTreeMap;

use leasehold_protocol::limits::ITEMS_PER_WRITE;
use leasehold_protocol::{Budget, DelegationNumber};

/// As in [`leasehold_protocol::Body::RevokeRange`].
#[derive(Debug, PartialEq, Eq)]
pub(super) struct NumberRange {
    pub first: DelegationNumber,
    pub last: DelegationNumber,
    pub kept: Vec<DelegationNumber>,
}

/// Returns the most delegations that one revoke names.
pub(super) fn get_max_list_length(budget: &Budget) -> usize {
    (budget.get_max_transaction_writes() * budget.max_delegations_per_write).min(ITEMS_PER_WRITE)
        as usize
}

/// `selection` says for each unrevoked delegation that may be the owner's whether to revoke it.
/// Returns ranges and single numbers that together cover exactly the selected ones.
pub(super) fn split_into_ranges(
    selection: &BTreeMap<DelegationNumber, bool>,
    budget: &Budget,
) -> (Vec<NumberRange>, Vec<DelegationNumber>) {
    let max_length = get_max_list_length(budget);
    let count_writes = |length: usize| {
        length.div_ceil(budget.max_delegations_per_write.min(ITEMS_PER_WRITE) as usize)
    };
    let (mut ranges, mut singles) = (Vec::new(), Vec::new());
    let mut entries = selection.iter();
    while let Some((&first, _)) = entries.find(|(_, is_selected)| **is_selected) {
        let (mut selected, mut kept) = (vec![first], Vec::new());
        while kept.len() + 2 <= max_length
            && let Some((&number, &is_selected)) = entries.next()
        {
            if is_selected { &mut selected } else { &mut kept }.push(number);
        }
        let last = selected[selected.len() - 1];
        kept.retain(|&number| number < last);
        if count_writes(kept.len() + 2) < count_writes(selected.len()) {
            ranges.push(NumberRange { first, last, kept });
        } else {
            singles.append(&mut selected);
        }
    }
    (ranges, singles)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn covers_exactly_the_selection_within_the_cost_of_a_transaction() {
        for (writes_per_s, max_delegations_per_write) in
            [(5, 1), (10, 1), (15, 1), (25, 1), (25, 2)]
        {
            let budget = Budget { writes_per_s, max_delegations_per_write, ..Budget::default() };
            for mask in 0..1 << 14 {
                let selection = BTreeMap::from_iter(
                    (0..14).map(|bit| (DelegationNumber(bit), mask >> bit & 1 == 1)),
                );
                let (ranges, mut numbers) = split_into_ranges(&selection, &budget);
                for NumberRange { first, last, kept } in ranges {
                    assert!(kept.len() + 2 <= get_max_list_length(&budget), "{mask:b}");
                    assert!(first < last && kept.iter().all(|&it| first < it && it < last));
                    let covered = selection.range(first..=last).map(|(&number, _)| number);
                    numbers.extend(covered.filter(|number| !kept.contains(number)));
                }
                assert_eq!(numbers.iter().map(|number| 1 << number.0).sum::<u64>(), mask);
            }
        }
    }
}
