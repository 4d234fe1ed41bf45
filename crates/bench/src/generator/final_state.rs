//! Reads all of a shard's records from every ledger node, for the checker to compare.

use anyhow::Result;
use futures_util::future::join_all;
use leasehold_checker::ViolationKind;
use leasehold_client::{NodeChoice, ReadOptions};
use leasehold_protocol::limits::MAX_RECORDS;

use super::Generator;
use super::traffic::to_read_event;

/// Bounds one answer, and with it the meter's queue.
const MAX_READ_BYTES: u32 = 128 * 1024;

impl Generator<'_> {
    pub(super) async fn compare_final_state(&mut self) -> Result<()> {
        // The private records of a delegation that a probe has abandoned are still withheld.
        let (run, client) =
            (self.run, self.client.with_key(self.run.environment.auditor_key.clone()));
        let mut nodes: Vec<u16> =
            (0..run.environment.profile.list_ledger_addresses().len() as u16).collect();
        let mut remaining = run.plan.list_records(self.shard..self.shard + 1).peekable();
        while remaining.peek().is_some() && !run.is_over() {
            let (mut records, mut byte_count) = (Vec::new(), 0);
            while records.len() < MAX_RECORDS
                && byte_count < MAX_READ_BYTES
                && let Some(record) = remaining.next()
            {
                byte_count += run.plan.contents.get_record_bytes(record);
                records.push(record);
            }
            let (keys, started_at) = (run.plan.create_key_list(&records)?, run.clock.read());
            let read_from = |&node| {
                let options =
                    ReadOptions { node: NodeChoice::Only(node), ..ReadOptions::default() };
                client.read_with_options(keys.clone(), options)
            };
            let results = join_all(nodes.iter().map(read_from)).await;
            self.now = run.clock.read();
            for (node, result) in nodes.clone().into_iter().zip(results) {
                match result {
                    Ok(answer) => {
                        self.output
                            .statistics
                            .add_count("final_records_compared", records.len() as u64);
                        self.record_event(to_read_event(
                            started_at,
                            node,
                            records.clone(),
                            &answer,
                            true,
                        ));
                    }
                    Err(error) => {
                        let message =
                            format!("node {node} did not return its final state: {error}");
                        self.output.statistics.violations.add(ViolationKind::FinalState, message);
                        nodes.retain(|&other| other != node);
                    }
                }
            }
            self.output.send_batch();
        }
        Ok(())
    }
}
