//! The connections that replicas open to a voter. The network carries only datagrams between ledger
//! nodes, so this decides whether the voter's real routing table would choose a live connection.

use std::collections::BTreeMap;
use std::time::Duration;

use leasehold_consensus::Routes;
use leasehold_protocol::limits::VOTER_COUNT;
use leasehold_protocol::{NodeIndex, Time};
use rand::Rng;
use rand::seq::SliceRandom;

/// After this long without an answer, a replica abandons a connection and opens another.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct ReplicaConnections {
    routes: Routes<NodeIndex, u32>,
    /// Each replica numbers its connections, and uses only the last.
    live_connections: BTreeMap<NodeIndex, u32>,
    last_run_time: Time,
}

impl ReplicaConnections {
    /// After a pause, the voter accepts the connections in its backlog in any order, and then finds
    /// the abandoned ones closed.
    pub fn accept_backlog(&mut self, now: Time, rng: &mut impl Rng) {
        let pause = now - std::mem::replace(&mut self.last_run_time, now);
        let opened_count = pause.div_duration_f64(CONNECTION_TIMEOUT) as u32;
        for (&replica, live) in self.live_connections.iter_mut().filter(|_| opened_count > 0) {
            let abandoned = *live..*live + opened_count;
            let mut backlog: Vec<_> = abandoned.clone().map(|number| number + 1).collect();
            backlog.shuffle(rng);
            backlog.into_iter().for_each(|number| self.routes.add_connection(replica, number));
            *live = abandoned.end;
            abandoned.for_each(|number| self.routes.remove_connection(&replica, &number));
        }
    }

    pub fn record_message(&mut self, from: NodeIndex) {
        if usize::from(from) >= VOTER_COUNT {
            let live = self.live_connections.entry(from).or_insert_with(|| {
                self.routes.add_connection(from, 0);
                0
            });
            self.routes.record_frame(&from, live);
        }
    }

    pub fn has_route(&self, to: NodeIndex) -> bool {
        self.routes.find_connection(&to) == self.live_connections.get(&to)
    }
}
