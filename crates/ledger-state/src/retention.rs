//! Measures the memory that old states keep allocated.

use crate::State;
use crate::store::ByteMap;

/// Old states may take this fraction of `max_state_bytes`, beyond the [`crate::CopyQuotas`].
const RETENTION_DIVISOR: u64 = 8;

fn list_paged_maps(state: &State) -> Vec<&ByteMap> {
    let maps = state.maps.list_maps().into_iter();
    maps.filter_map(|(_, map)| map.find_memory_part()).collect()
}

impl State {
    pub fn get_max_retained_bytes(&self) -> u64 {
        self.header.max_state_bytes / RETENTION_DIVISOR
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
