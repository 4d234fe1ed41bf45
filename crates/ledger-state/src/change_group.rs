//! Finds the keys under a watch's prefix among one block's changes of many delegations.
//!
//! Delegations whose keys have a short common prefix, or none, may all have a key that a watch
//! wants. A scan for each watch would take the product of the numbers of watches and of keys.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering};

use crate::logged_changes::DelegationChange;

/// Sorting takes about as long as this many scans, so a node with few watches does not sort.
const MAX_SCAN_COUNT: usize = 16;

/// An index into the block's changes, and an argument of that change's `get_key`.
type KeyPosition = (u32, u32);

/// The changes of the delegations that have the same common prefix.
#[derive(Default)]
pub(crate) struct ChangeGroup {
    /// Indexes into the block's changes, which every method gets as `changes`.
    pub indexes: Vec<usize>,
    scan_count: AtomicUsize,
    sorted_positions: OnceLock<Vec<KeyPosition>>,
}

impl ChangeGroup {
    pub fn iterate_keys<'a>(
        &self,
        changes: &'a [DelegationChange],
    ) -> impl Iterator<Item = (&'a str, &'a DelegationChange)> {
        self.iterate_positions(changes).map(|position| resolve_position(changes, position))
    }

    /// Returns the keys that start with `prefix`, each with its change.
    pub fn find_keys<'a>(
        &self,
        changes: &'a [DelegationChange],
        prefix: &str,
    ) -> Vec<(&'a str, &'a DelegationChange)> {
        if self.scan_count.fetch_add(1, Ordering::Relaxed) < MAX_SCAN_COUNT {
            return self.iterate_keys(changes).filter(|(key, _)| key.starts_with(prefix)).collect();
        }
        let resolve = |&position: &KeyPosition| resolve_position(changes, position);
        let positions = self.sorted_positions.get_or_init(|| {
            let mut positions = Vec::from_iter(self.iterate_positions(changes));
            positions.sort_by_cached_key(|position| resolve(position).0);
            positions
        });
        let start = positions.partition_point(|position| resolve(position).0 < prefix);
        positions[start..].iter().map(resolve).take_while(|it| it.0.starts_with(prefix)).collect()
    }

    fn iterate_positions(&self, changes: &[DelegationChange]) -> impl Iterator<Item = KeyPosition> {
        self.indexes.iter().flat_map(|&index| {
            (0..changes[index].count_keys() as u32).map(move |key_index| (index as u32, key_index))
        })
    }
}

fn resolve_position(
    changes: &[DelegationChange],
    (index, key_index): KeyPosition,
) -> (&str, &DelegationChange) {
    #[cfg(test)]
    tests::VISIT_COUNT.set(tests::VISIT_COUNT.get() + 1);
    let change = &changes[index as usize];
    (change.get_key(key_index as usize), change)
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use leasehold_protocol::{
        Assignment, DelegationNumber, Height, KeyList, KeyTable, LeaseId, PrincipalId,
    };

    use super::*;
    use crate::lineage::Lineage;
    use crate::logged_changes::ChangedRecords;

    const MATCH_COUNT: usize = 500;
    const UNIT_COUNT: usize = 9;

    thread_local!(pub static VISIT_COUNT: Cell<usize> = const { Cell::new(0) });

    fn create_change(index: usize) -> DelegationChange {
        let units = (0..UNIT_COUNT).map(|unit| format!("unit/{unit}/{index}"));
        let table = KeyTable::new(KeyList::new(units.chain([format!("pool/{index}/")])).unwrap());
        let lineage = Lineage::new(
            PrincipalId(0),
            String::new(),
            table,
            Default::default(),
            Default::default(),
        );
        let number = DelegationNumber(index as u64);
        DelegationChange {
            has_private_keys: false,
            assignment: Assignment {
                number,
                origin: number,
                lease: LeaseId(1),
                start_height: Height(0),
            },
            lineage: lineage.into(),
            records: match index % 3 {
                0 => ChangedRecords::Values(vec![2, UNIT_COUNT as u16]),
                1 => ChangedRecords::Locks,
                _ => ChangedRecords::None,
            },
        }
    }

    #[test]
    fn one_watch_per_match_visits_each_key_a_bounded_number_of_times() {
        let changes = Vec::from_iter((0..MATCH_COUNT).map(create_change));
        let group = ChangeGroup { indexes: (0..MATCH_COUNT).collect(), ..Default::default() };
        for index in 0..MATCH_COUNT {
            let prefix = format!("pool/{index}/");
            let found = group.find_keys(&changes, &prefix).into_iter();
            let found =
                Vec::from_iter(found.map(|(key, change)| (key, change.assignment.number.0)));
            assert_eq!(found, [(prefix.as_str(), index as u64)]);
        }
        let key_count = MATCH_COUNT * (UNIT_COUNT + 1);
        assert!(VISIT_COUNT.get() < 20 * key_count, "{} visits", VISIT_COUNT.get());
        assert_eq!(group.find_keys(&changes, "unit/2/").len(), MATCH_COUNT);
        assert_eq!(group.find_keys(&changes, "unit/3/").len(), MATCH_COUNT * 2 / 3);
        assert!(group.find_keys(&changes, "wallet/").is_empty());
    }
}
