//! Expresses a long list of delegations as ranges with exceptions, which cost fewer writes.

use std::collections::BTreeMap;

use leasehold_protocol::limits::ITEMS_PER_WRITE;
use leasehold_protocol::{Budget, DelegationNumber, NumberRange};

/// Returns the most delegations that one revoke names.
pub(super) fn get_max_list_length(budget: &Budget) -> usize {
    (budget.get_max_transaction_writes() * budget.max_delegations_per_write).min(ITEMS_PER_WRITE)
        as usize
}

/// Returns the cost of a transaction that names `length` delegations.
pub(super) fn count_list_writes(budget: &Budget, length: usize) -> usize {
    length.div_ceil(budget.max_delegations_per_write.min(ITEMS_PER_WRITE) as usize)
}

/// `selection` says for each delegation that a range could affect whether it should.
/// Returns ranges and single numbers that together cover exactly the selected ones.
pub(super) fn split_into_ranges(
    selection: &BTreeMap<DelegationNumber, bool>,
    budget: &Budget,
) -> (Vec<NumberRange>, Vec<DelegationNumber>) {
    let max_length = get_max_list_length(budget);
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
        if count_list_writes(budget, kept.len() + 2) < count_list_writes(budget, selected.len()) {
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
