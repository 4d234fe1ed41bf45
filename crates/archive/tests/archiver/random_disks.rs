//! A consumer continues on archives that are wiped, given old disks, added and removed at random.

use std::collections::BTreeMap;
use std::process::Command;
use std::sync::Arc;

use leasehold_ledger_core::BlockRecord;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tempfile::TempDir;

use crate::fixture::*;
use crate::node::*;

const ROUND_COUNT: usize = 12;
const BLOCKS_PER_ROUND: usize = 10;

/// One match runs throughout, and commits in each block. So each start has another view of its record.
fn build_chain() -> Vec<Arc<BlockRecord>> {
    let (mut ledger, mut assignment) = (Ledger::new(), None::<Assignment>);
    let build_block = |index: usize| {
        let (signer, body) = match (index, assignment) {
            (0, _) => (EXECUTOR, create_register("first", 10)),
            (_, None) => (OWNER, Body::Delegate(create_delegate("match", &["item"]))),
            (_, Some(Assignment { number, lease, .. })) => {
                let checkpoint = ledger.create_update(number, &index.to_string(), None);
                (EXECUTOR, ledger.create_commit(lease, vec![checkpoint]))
            }
        };
        let write = (OWNER, create_put(&format!("key/{}", index % 7), &index.to_string()));
        let mut pending = ledger.state.begin_block();
        for (signer, body) in [(signer, body), write] {
            let receipt = pending.apply_transaction(&ledger.create_transaction(signer, body));
            receipt.unwrap().result.unwrap();
        }
        let (state, block, effects) = pending.finish(0);
        ledger.state = state;
        assignment = ledger.find_info(DelegationNumber(1)).map(|info| info.assignment);
        Arc::new(BlockRecord::new(block, effects))
    };
    (0..ROUND_COUNT * BLOCKS_PER_ROUND).map(build_block).collect()
}

fn copy_directory(source: Option<&TempDir>) -> TempDir {
    let target = tempfile::tempdir().unwrap();
    if let Some(source) = source {
        let mut command = Command::new("cp");
        command.arg("-R").arg(source.path().join(".")).arg(target.path());
        assert!(command.status().unwrap().success());
    }
    target
}

fn apply_changes(copy: &mut BTreeMap<String, Change>, blocks: Vec<ChangeBlock>) {
    for change in blocks.into_iter().flat_map(|block| block.changes) {
        let record = Change { cause: ChangeCause::Existing, principal: None, ..change };
        copy.insert(record.key.clone(), record);
    }
}

#[test]
fn a_consumer_gets_the_right_changes_or_a_gap_on_any_disk() {
    let (chain, mut gap_count, mut continuation_count) = (build_chain(), 0, 0);
    for seed in 0..6 {
        let (mut random, registry) = (StdRng::seed_from_u64(seed), Arc::default());
        let (mut disks, mut copy) = (Vec::<TempDir>::new(), BTreeMap::new());
        for start in (0..chain.len()).step_by(BLOCKS_PER_ROUND) {
            let (height, end) = (Height(start as u64), start + BLOCKS_PER_ROUND);
            let is_pair = random.random_bool(0.3);
            let mut choose_disk = || match random.random_range(0..3) {
                0 => copy_directory(None),
                1 => copy_directory(disks.choose(&mut random)),
                _ => copy_directory(disks.last()),
            };
            let nodes = match is_pair {
                true => Vec::from(start_nodes_in(
                    [choose_disk(), choose_disk()],
                    height,
                    &registry,
                    |_| {},
                )),
                false => Vec::from(start_nodes_in([choose_disk()], height, &registry, |_| {})),
            };
            // The voters have their whole logs, or only the last blocks.
            for node in &nodes {
                node.send_blocks(&chain[*[0, start].choose(&mut random).unwrap()..end]);
            }
            nodes.iter().for_each(|node| _ = node.wait_for_height(end as u64));
            let source = nodes.choose(&mut random).unwrap();
            match source.read_changes(height) {
                Err(Error::Gap { .. }) => {
                    gap_count += 1;
                    apply_changes(&mut copy, source.read_view(Height(end as u64)));
                }
                blocks => {
                    continuation_count += 1;
                    apply_changes(&mut copy, blocks.unwrap());
                }
            }
            for node in &nodes {
                let mut view = BTreeMap::new();
                apply_changes(&mut view, node.read_view(Height(end as u64)));
                assert_eq!(copy, view, "seed {seed}, height {end}");
            }
            disks.extend(nodes.into_iter().map(Node::stop_archiver));
        }
    }
    assert!(gap_count > 0 && continuation_count > 0, "{gap_count} and {continuation_count}");
}
