//! Measures the memory that old states keep allocated.

use std::collections::BTreeMap;

use crate::State;
use crate::store::ByteMap;

/// Old states may take this fraction of the memory limit, beyond the [`crate::CopyQuotas`].
const RETENTION_DIVISOR: u64 = 8;
/// And this fraction of the state's size on disk, but at least `MIN_FILE_BYTES`.
const FILE_DIVISOR: u64 = 2;
const MIN_FILE_BYTES: u64 = 1 << 30;

fn list_paged_maps(state: &State) -> Vec<&ByteMap> {
    let maps = state.maps.list_maps().into_iter();
    maps.filter_map(|(_, map)| map.find_memory_part()).collect()
}

impl State {
    pub fn get_max_retained_bytes(&self) -> u64 {
        self.get_chain_quota().memory_limit_bytes / RETENTION_DIVISOR
    }

    /// Whether the files that an `earlier` state and its successors keep may exceed their part of the
    /// disk. At worst they are all that the store has replaced since.
    pub fn retains_too_many_files(&self, earlier: &Self) -> bool {
        let [new_bytes, old_bytes] =
            [self, earlier].map(|state| state.maps.records.get_replaced_bytes());
        let max_bytes =
            (self.get_chain_quota().usage.get_total_bytes() / FILE_DIVISOR).max(MIN_FILE_BYTES);
        new_bytes.saturating_sub(old_bytes) > max_bytes
    }

    /// Returns the size of the change sets that `ancestors` keep allocated, although this state's
    /// durable store has them. Those with one version of the store share their sets.
    pub fn measure_retained_sets<'a>(&self, ancestors: impl Iterator<Item = &'a Self>) -> u64 {
        let mut byte_counts = BTreeMap::<_, u64>::new();
        for state in ancestors.filter(|_| self.has_durable_store()) {
            let (base_address, byte_count) = state.maps.records.measure_unmerged_sets();
            let max_count = byte_counts.entry(base_address).or_default();
            *max_count = byte_count.max(*max_count);
        }
        byte_counts.remove(&self.maps.records.measure_unmerged_sets().0);
        byte_counts.values().sum()
    }

    /// Returns the size of the change sets that this state's durable store lacks.
    pub fn count_unmerged_bytes(&self) -> u64 {
        if self.has_durable_store() { self.maps.records.measure_unmerged_sets().1 } else { 0 }
    }

    /// Measures the pages and delegations that `successor` has replaced, and that `ancestors` keep
    /// allocated. Those ascend by height, and may end with this state. Returns for each the bytes
    /// that it shares with all later ones, and with no earlier one. The time is proportional to the
    /// changes. The sizes differ between nodes, so no result may depend on them.
    pub fn measure_retained_bytes(&self, successor: &Self, ancestors: &[&Self]) -> Vec<u64> {
        let mut byte_counts = vec![0; ancestors.len()];
        let indexes = Vec::from_iter(0..ancestors.len());
        let mut add_bytes = |byte_count: u64, is_in_ancestor: &dyn Fn(usize) -> bool| {
            if indexes.last().is_some_and(|&index| is_in_ancestor(index)) {
                byte_counts[indexes.partition_point(|&index| !is_in_ancestor(index))] += byte_count;
            }
        };
        let ancestor_maps = Vec::from_iter(ancestors.iter().map(|state| list_paged_maps(state)));
        let pairs = list_paged_maps(self).into_iter().zip(list_paged_maps(successor));
        for (map_index, (map, next_map)) in pairs.enumerate() {
            map.get_root().visit_replaced_nodes(next_map.get_root(), &mut |node| {
                add_bytes(node.count_bytes(), &|index| {
                    ancestor_maps[index][map_index].get_root().contains_node(node)
                });
            });
        }
        self.maps.records.visit_replaced_pages(&successor.maps.records, |byte_count, has_page| {
            add_bytes(byte_count, &|index| has_page(&ancestors[index].maps.records));
        });
        self.delegations.visit_replaced_rows(&successor.delegations, |row| {
            add_bytes(row.count_charged_bytes(), &|index| {
                ancestors[index].delegations.contains_row(row)
            });
        });
        byte_counts
    }
}
