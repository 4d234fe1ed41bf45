//! Gives each client its own order of the executors, so that its delegations share a few of them.
//!
//! The order is that of rendezvous hashing on the executors' names. So it needs no stored state,
//! survives restarts, and changes by one entry when an executor is added or removed.

use std::collections::BTreeMap;

use leasehold_protocol::{Affinity, LeaseId, LeaseInfo};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// A client's delegations go to this many executors while those have capacity. Fewer would balance the
/// load worse, and lose more of one client's matches with one executor.
pub(super) const AFFINITY_SET_SIZE: usize = 8;
/// A client that fills this many sets is so large that the least loaded lease serves it as well.
const MAX_AFFINITY_SETS: usize = 16;

struct Member {
    lease: LeaseId,
    name_hash: u64,
    host_index: usize,
}

/// Lives for one block.
#[derive(Default)]
pub(super) struct AffinityOrders {
    members: Vec<Member>,
    host_indexes: BTreeMap<String, usize>,
    orders: BTreeMap<Affinity, Vec<LeaseId>>,
}

impl AffinityOrders {
    pub fn insert_lease(&mut self, info: &LeaseInfo) {
        let host_count = self.host_indexes.len();
        let host_index = *self.host_indexes.entry(info.get_host().to_owned()).or_insert(host_count);
        self.members.push(Member {
            lease: info.id,
            name_hash: xxh3_64(info.executor.as_bytes()),
            host_index,
        });
        self.orders.clear();
    }

    pub fn remove_lease(&mut self, id: LeaseId) {
        self.members.retain(|member| member.lease != id);
        self.orders.clear();
    }

    /// Returns the leases of the first sets, in order. No host repeats until every host has appeared.
    pub fn get_order(&mut self, affinity: Affinity) -> &[LeaseId] {
        self.orders.entry(affinity).or_insert_with(|| {
            let score = |member: &Member| {
                xxh3_64_with_seed(&member.name_hash.to_le_bytes(), affinity.0.into())
            };
            let mut order: Vec<_> =
                self.members.iter().map(|it| (score(it), it.lease, it.host_index)).collect();
            order.sort_unstable();
            let mut counts = vec![0; self.host_indexes.len()];
            let count_earlier = |(_, lease, host_index): (u64, LeaseId, usize)| {
                counts[host_index] += 1;
                (counts[host_index], lease)
            };
            let mut rounds: Vec<(u32, LeaseId)> = order.into_iter().map(count_earlier).collect();
            rounds.sort_by_key(|&(round, _)| round);
            rounds
                .iter()
                .take(MAX_AFFINITY_SETS * AFFINITY_SET_SIZE)
                .map(|&(_, lease)| lease)
                .collect()
        })
    }
}
