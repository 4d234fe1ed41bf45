//! Sorting for the code that the SDK shares with the nodes.

/// Is a heapsort in WebAssembly, where each instance of the library's sort would add up to 9 kB to
/// the browser bundle. Elsewhere it is the sort that merges ascending runs.
#[inline]
pub fn sort_items<T: Ord + Clone>(items: &mut [T]) {
    if cfg!(target_family = "wasm") {
        items.swap_with_slice(
            &mut std::collections::BinaryHeap::from(items.to_vec()).into_sorted_vec(),
        );
    } else {
        items.sort();
    }
}
