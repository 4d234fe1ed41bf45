//! Chooses the clients to disconnect when their buffers together exceed the executor's limit.
//!
//! Each class has a share of the limit, and loses a connection only while it exceeds that. So no
//! number of anonymous connections or observers disconnects a writer, nor the reverse.

use std::cmp::Reverse;

use crate::engine::ClientClass;

/// Eviction continues to this total, so that it does not rank all clients for each one.
const TARGET_BYTES: usize = 448 << 20;
/// For the buffers of all clients together.
pub(super) const MAX_BUFFERED_BYTES: usize = 512 << 20;
/// In the order of eviction. They sum to `TARGET_BYTES`.
const CLASS_SHARES: [(ClientClass, usize); 4] = [
    (ClientClass::Anonymous, 32 << 20),
    (ClientClass::Observer, 96 << 20),
    (ClientClass::Player, 96 << 20),
    (ClientClass::Owner, 224 << 20),
];

pub(super) struct BufferUsage {
    pub client_index: usize,
    pub class: ClientClass,
    pub byte_count: usize,
    pub channel_count: usize,
    /// Increases with each accepted connection.
    pub serial_number: u64,
}

/// Returns the `client_index` of each client to disconnect.
pub(super) fn select_evictions(usages: &[BufferUsage]) -> Vec<usize> {
    let mut total_bytes: usize = usages.iter().map(|usage| usage.byte_count).sum();
    let mut evicted = Vec::new();
    for (class, share_bytes) in CLASS_SHARES {
        let mut members = Vec::from_iter(usages.iter().filter(|usage| usage.class == class));
        let mut class_bytes: usize = members.iter().map(|usage| usage.byte_count).sum();
        // A client with a small buffer goes last, because its eviction frees little.
        let min_bytes = class_bytes / members.len().max(1) / 2;
        members.sort_by_cached_key(|usage| {
            let rank = match class {
                // A match server that has just reconnected is anonymous until its first open.
                ClientClass::Anonymous => u64::MAX - usage.serial_number,
                // A match server or a relay has a large buffer because it has many channels.
                _ => (usage.byte_count / usage.channel_count.max(1)) as u64,
            };
            Reverse((usage.byte_count >= min_bytes, rank))
        });
        for usage in members {
            if total_bytes <= TARGET_BYTES || class_bytes <= share_bytes {
                break;
            }
            total_bytes -= usage.byte_count;
            class_bytes -= usage.byte_count;
            evicted.push(usage.client_index);
        }
    }
    evicted
}

#[cfg(test)]
mod tests {
    use super::*;
    use ClientClass::*;

    /// Each group has a number of clients, and their class, kibibytes and channels. Returns each group's evictions.
    fn count_evictions<const N: usize>(
        groups: [(usize, ClientClass, usize, usize); N],
    ) -> [usize; N] {
        let mut usages = Vec::new();
        for (client_index, (count, class, kibibytes, channel_count)) in
            groups.into_iter().enumerate()
        {
            for _ in 0..count {
                let (byte_count, serial_number) = (kibibytes << 10, usages.len() as u64);
                usages.push(BufferUsage {
                    client_index,
                    class,
                    byte_count,
                    channel_count,
                    serial_number,
                });
            }
        }
        let evicted = select_evictions(&usages);
        std::array::from_fn(|group| evicted.iter().filter(|&&index| index == group).count())
    }

    #[test]
    fn flood_of_one_class_evicts_only_that_class() {
        for flood_class in [Anonymous, Observer, Player, Owner] {
            let [flood_count, other_counts @ ..] = count_evictions([
                (2200, flood_class, 256, 1),
                (1, Owner, 4096, 5000),
                (1, Observer, 4096, 500),
                (1, Anonymous, 1024, 0),
                (100, Player, 32, 1),
                (100, Observer, 32, 1),
            ]);
            assert_eq!((flood_count, other_counts), (469, [0; 5]), "{flood_class:?}");
        }
    }

    #[test]
    fn observers_go_before_players_and_keep_their_share() {
        assert_eq!(count_evictions([(300, Observer, 1024, 1), (220, Player, 1024, 1)]), [72, 0]);
        assert_eq!(count_evictions([(100, Observer, 1024, 1), (420, Player, 1024, 1)]), [4, 68]);
    }
}
