//! A request leaves the ledger nodes that cannot serve it. Node 0 leads.

use std::time::Duration;

use leasehold_protocol::wire::LedgerRequest;
use leasehold_protocol::{Height, NodeIndex, WatchFilter};

use crate::fixture::{Fixture, STEP};

const SECOND: Duration = Duration::from_secs(1);

/// Returns the time until a watch reaches `healthy_node`, the only one of 12 that has blocks.
fn measure_watch_delay(healthy_node: NodeIndex, answers_status: bool) -> Duration {
    let mut fixture = Fixture::with_node_count(12);
    fixture.silent_nodes = (0..12).filter(|&node| node != healthy_node).collect();
    let start_time = fixture.now;
    fixture.core.start_watch(fixture.now, WatchFilter::Prefix(String::new()), None, Height(1));
    while fixture.watches.is_empty() && fixture.now - start_time < 60 * SECOND {
        fixture.advance_time(STEP);
        // A node without a quorum answers a status, but no linearizable read.
        fixture.requests.retain(|(_, node, request)| {
            *node == healthy_node
                || answers_status && matches!(request, LedgerRequest::Status { .. })
        });
        let silent_nodes = std::mem::take(&mut fixture.silent_nodes);
        fixture.exchange_messages();
        fixture.silent_nodes = silent_nodes;
    }
    fixture.now - start_time
}

#[test]
fn moves_a_watch_past_any_number_of_failed_nodes_within_the_retained_blocks() {
    for (node, answers_status) in (0..12).flat_map(|node| [(node, false), (node, true)]) {
        let delay = measure_watch_delay(node, answers_status);
        assert!(delay < 9 * SECOND, "{delay:?} to node {node}, answers_status {answers_status}");
    }
}
