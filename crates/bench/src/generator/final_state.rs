//! Reads all of a shard's records from every ledger node, for the checker to compare.

use std::cell::RefCell;

use anyhow::Result;
use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use leasehold_checker::{RecordId, ViolationKind};
use leasehold_client::{NodeChoice, ReadOptions};
use leasehold_protocol::limits::MAX_RECORDS;

use super::Generator;
use super::traffic::to_read_event;
use crate::plan::Plan;

/// Bounds one answer, and with it the meter's queue.
const MAX_READ_BYTES: u32 = 128 * 1024;
/// With one, the nodes would idle while the generator formats keys or waits for the slowest node.
const MAX_BATCHES_IN_FLIGHT: usize = 8;

impl Generator<'_> {
    pub(super) async fn compare_final_state(&mut self) -> Result<()> {
        // The private records of a delegation that a probe has abandoned are still withheld.
        let (run, client) =
            (self.run, &self.client.with_key(self.run.environment.auditor_key.clone()));
        let node_count = run.environment.profile.list_ledger_addresses().len() as u16;
        let responsive_nodes = &RefCell::new(Vec::from_iter(0..node_count));
        let read_batch = |records: Vec<RecordId>| async move {
            let (keys, started_at) = (&run.plan.create_key_list(&records)?, run.clock.read());
            let read_from = |node| async move {
                let options =
                    ReadOptions { node: NodeChoice::Only(node), ..ReadOptions::default() };
                (node, client.read_with_options(keys.clone(), options).await)
            };
            let nodes = responsive_nodes.borrow().clone();
            let results = join_all(nodes.into_iter().map(read_from)).await;
            anyhow::Ok((records, started_at, results))
        };
        let batches = list_batches(&run.plan, self.shard).take_while(|_| !run.is_over());
        let mut reads = stream::iter(batches).map(read_batch).buffered(MAX_BATCHES_IN_FLIGHT);
        while let Some(read) = reads.next().await {
            let (records, started_at, results) = read?;
            self.now = run.clock.read();
            for (node, result) in results {
                match result {
                    Ok(answer) => {
                        self.output
                            .statistics
                            .add_count("final_records_compared", records.len() as u64);
                        let event = to_read_event(started_at, node, records.clone(), &answer, true);
                        self.record_event(event);
                    }
                    Err(error) => {
                        let message =
                            format!("node {node} did not return its final state: {error}");
                        self.output.statistics.violations.add(ViolationKind::FinalState, message);
                        responsive_nodes.borrow_mut().retain(|&other| other != node);
                    }
                }
            }
            self.output.send_batch();
        }
        Ok(())
    }
}

/// Divides the records of `shard` into batches that each fit one read.
fn list_batches(plan: &Plan, shard: u32) -> impl Iterator<Item = Vec<RecordId>> {
    let mut remaining = plan.list_records(shard..shard + 1);
    std::iter::from_fn(move || {
        let (mut records, mut byte_count) = (Vec::new(), 0);
        while records.len() < MAX_RECORDS
            && byte_count < MAX_READ_BYTES
            && let Some(record) = remaining.next()
        {
            byte_count += plan.contents.get_record_bytes(record);
            records.push(record);
        }
        (!records.is_empty()).then_some(records)
    })
}
