//! Random faults, on an executor and on the ledger at the same time.

use std::thread::{scope, sleep};
use std::time::{Duration, Instant};

use anyhow::Result;
use leasehold_client::protocol::limits::VOTER_COUNT;
use leasehold_cluster::{Cluster, Endpoint, NodeId};
use rand::rngs::StdRng;
use rand::seq::{IteratorRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use crate::{Run, TIMEOUT};

#[derive(Clone, Copy)]
enum Fault {
    Kill,
    Pause,
    Drain,
    Wipe,
    PowerLoss,
    CutFromLedger,
    CutFromClients,
    LoseResponses,
}

pub fn inject_faults(
    cluster: &Cluster,
    run: &Run,
    duration: Duration,
    random: &mut StdRng,
) -> Result<()> {
    use Fault::*;
    let deadline = Instant::now() + duration;
    let run_faults = |mut faults: Vec<Fault>, is_ledger: bool, mut random: StdRng| -> Result<()> {
        // Each round has every fault once. The first starts with a kill, so even a short run has one.
        loop {
            for &fault in &faults {
                sleep(Duration::from_millis(random.random_range(1500..4000)));
                if Instant::now() >= deadline {
                    return Ok(());
                }
                let node = match is_ledger {
                    true if random.random_bool(0.7) => Some(cluster.find_leader(TIMEOUT)?),
                    true => list_voters().choose(&mut random),
                    false => cluster.list_executors().choose(&mut random),
                };
                let duration = Duration::from_millis(random.random_range(500..9000));
                inject_fault(cluster, fault, node.expect("the cluster has nodes"), duration)?;
                run.count_event(if is_ledger { "ledger faults" } else { "executor faults" });
            }
            faults.shuffle(&mut random);
        }
    };
    let (ledger_random, executor_random) = (StdRng::from_rng(random), StdRng::from_rng(random));
    scope(|scope| {
        let ledger_faults = vec![Kill, LoseResponses, Pause, Wipe, CutFromLedger, PowerLoss];
        let ledger = scope.spawn(|| run_faults(ledger_faults, true, ledger_random));
        let executor_faults =
            vec![Kill, LoseResponses, Drain, Pause, CutFromLedger, CutFromClients];
        run_faults(executor_faults, false, executor_random)?;
        ledger.join().expect("the fault thread does not panic")
    })
}

/// The archives get their faults together with the sink.
fn list_voters() -> impl Iterator<Item = NodeId> {
    (0..VOTER_COUNT).map(NodeId::Ledger)
}

/// Returns after the fault has been repaired.
fn inject_fault(cluster: &Cluster, fault: Fault, node: NodeId, duration: Duration) -> Result<()> {
    let ledgers: Vec<NodeId> = list_voters().collect();
    let mut partition = None;
    match fault {
        Fault::Kill => cluster.kill_node(node)?,
        Fault::Pause => cluster.pause_node(node)?,
        Fault::Drain => cluster.drain_node(node)?,
        Fault::Wipe => cluster.wipe_node(node)?,
        Fault::PowerLoss => cluster.kill_nodes(&ledgers)?,
        Fault::CutFromLedger => partition = Some(cluster.isolate_from_ledger(node)?),
        Fault::CutFromClients => partition = Some(cluster.isolate_from_clients(node)?),
        Fault::LoseResponses => {
            partition = Some(cluster.partition_one_way(&[node.into()], &[Endpoint::Clients])?);
        }
    }
    sleep(duration);
    drop(partition);
    match fault {
        Fault::Kill | Fault::Wipe => cluster.restart_node(node),
        Fault::Pause => cluster.resume_node(node),
        Fault::Drain => {
            cluster.wait_for_exit(node, TIMEOUT).and_then(|()| cluster.restart_node(node))
        }
        Fault::PowerLoss => ledgers.iter().try_for_each(|&node| cluster.restart_node(node)),
        Fault::CutFromLedger | Fault::CutFromClients | Fault::LoseResponses => Ok(()),
    }
}
