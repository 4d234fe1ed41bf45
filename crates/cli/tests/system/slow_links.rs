//! Bulk state on an executor's link to the ledger costs time, and never a lease.
//!
//! Each test sends more over the link than it carries in a lease's duration. The ignored tests
//! are the full-size cases, which need a release build and several GB of memory.

use std::fs::File;
use std::io::BufWriter;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures_util::stream::{self, StreamExt, TryStreamExt};
use leasehold_client::{Delegation, Transaction};
use leasehold_cluster::NodeId;
use leasehold_protocol::import::ImportWriter;
use rand::RngCore;

use crate::support::*;

const SOURCE: NodeId = EXECUTORS[0];
const TARGET: NodeId = EXECUTORS[1];
const MBIT_PER_S: u64 = 125_000;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(200);

#[derive(Clone, Copy, Debug)]
struct Load {
    match_count: usize,
    record_count: usize,
    record_bytes: usize,
}

const fn create_large_load(match_count: usize) -> Load {
    Load { match_count, record_count: 8, record_bytes: 64 * 1024 }
}

const fn create_ordinary_load(match_count: usize) -> Load {
    Load { match_count, record_count: 50, record_bytes: 64 }
}

/// How the load reaches the executor behind the slow link.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Cause {
    Drain,
    MassResume,
    Burst,
}

fn get_key(match_index: usize, record_index: usize) -> String {
    format!("bulk/{match_index:06}/{record_index:02}")
}

fn write_import(load: Load, file: &File) -> Result<()> {
    let mut writer = ImportWriter::new(BufWriter::new(file))?;
    let mut value = vec![0; load.record_bytes];
    for match_index in 0..load.match_count {
        for record_index in 0..load.record_count {
            rand::rng().fill_bytes(&mut value);
            writer.write_record(&get_key(match_index, record_index), &value)?;
        }
    }
    writer.finish()?;
    Ok(())
}

async fn delegate_load(system: &System, load: Load, executor: NodeId) -> Result<Vec<Delegation>> {
    let client = system.client.with_timeout(REQUEST_TIMEOUT);
    let delegate = |index| {
        (client.delegate(format!("bulk/{index}")))
            .keys((0..load.record_count).map(|record| get_key(index, record)))
            .placement(require_executor(executor))
            .resume_placement(Default::default())
            .replay(true)
            .replay_timeout(REQUEST_TIMEOUT)
            .into_future()
    };
    Ok(stream::iter(0..load.match_count).map(delegate).buffered(2000).try_collect().await?)
}

/// Waits until each match has committed a transaction.
async fn commit_transactions(handles: &[Delegation]) -> Result<()> {
    let commit = async |handle: &Delegation| {
        let transaction = Transaction::new().patch(handle.get_keys().get_key(0), 0, b"changed");
        handle.apply(transaction).await?.committed().await.map(drop)
    };
    Ok(stream::iter(handles).map(commit).buffer_unordered(usize::MAX).try_collect().await?)
}

fn create_rewrite(keys: &[String]) -> Transaction {
    let mut value = vec![0; 64 * 1024];
    keys.iter().fold(Transaction::new(), |transaction, key| {
        rand::rng().fill_bytes(&mut value);
        transaction.put(key, &value)
    })
}

fn check_transfer(cause: Cause, load: Load, bytes_per_s: Option<u64>) {
    let import = tempfile::NamedTempFile::new().unwrap();
    write_import(load, import.as_file()).unwrap();
    let configure = |options: &mut leasehold_cluster::ClusterOptions| {
        options.import = Some(import.path().to_owned());
    };
    run_system(configure, async |system| {
        let interceptor = Interceptor::install(system, TARGET).await?;
        let lease = system.find_lease(TARGET).await?.id;
        let options = MatchOptions { count: 3, executor: Some(TARGET), ..MatchOptions::default() };
        let bystanders = Matches::start(&system.client, options).await?;
        let mut handles = Vec::new();
        if cause != Cause::Burst {
            handles = delegate_load(system, load, SOURCE).await?;
        }
        interceptor.set_bandwidth(bytes_per_s);
        let start_time = Instant::now();
        let transfer = async {
            match cause {
                Cause::Drain => system.drain_node(SOURCE)?,
                Cause::MassResume => system.kill_node(SOURCE)?,
                Cause::Burst => handles = delegate_load(system, load, TARGET).await?,
            }
            while system.find_lease(SOURCE).await.is_ok_and(|lease| lease.delegation_count > 0) {
                system.wait_for_blocks(1).await?;
            }
            commit_transactions(&handles).await
        };
        let mut min_margin_blocks = u64::MAX;
        let watch_lease = async {
            loop {
                let height = system.wait_for_blocks(1).await?;
                let current = system.find_lease(TARGET).await?;
                ensure!(current.id == lease, "the healthy executor lost lease {lease}");
                min_margin_blocks =
                    min_margin_blocks.min(current.expiry_height.count_since(height));
            }
        };
        tokio::select! {
            result = transfer => result?,
            result = watch_lease => return result,
        }
        let duration = start_time.elapsed();
        println!("{cause:?} {load:?} {bytes_per_s:?}: {duration:.1?}, margin {min_margin_blocks}");
        // A revoke would have given a match one more delegation.
        let successor_count = if cause == Cause::Burst { 0 } else { load.match_count };
        let max_number = bystanders.all.len() + load.match_count + successor_count;
        for handle in &handles {
            let placement = handle.get_placement();
            assert_eq!(placement.assignment.lease, lease);
            assert!(placement.assignment.number.0 <= max_number as u64, "{handle:?} was revoked");
        }
        bystanders.stop_without_reverts().await
    });
}

#[test]
fn keeps_the_lease_during_a_drain_onto_a_slow_link() {
    check_transfer(Cause::Drain, create_large_load(20), Some(8 * MBIT_PER_S));
}

#[test]
fn keeps_the_lease_during_a_mass_resume_onto_a_slow_link() {
    check_transfer(Cause::MassResume, create_ordinary_load(1000), Some(4 * MBIT_PER_S));
}

#[test]
fn keeps_the_lease_during_a_burst_of_delegations_onto_a_slow_link() {
    check_transfer(Cause::Burst, create_large_load(20), Some(8 * MBIT_PER_S));
}

#[test]
fn renews_the_lease_while_a_checkpoint_takes_longer_to_upload_than_the_lease_lasts() {
    run_system(keep_defaults, async |system| {
        let interceptor = Interceptor::install(system, TARGET).await?;
        let options = MatchOptions { count: 3, executor: Some(TARGET), ..MatchOptions::default() };
        let bystanders = Matches::start(&system.client, options).await?;
        let keys: Vec<_> = (0..8).map(|record| get_key(0, record)).collect();
        let builder = system.client.delegate("large").keys(&keys);
        let handle = builder.placement(require_executor(TARGET)).await?;
        interceptor.set_bandwidth(Some(MBIT_PER_S / 2));
        handle.apply(create_rewrite(&keys)).await?.committed().await?;
        bystanders.stop_without_reverts().await
    });
}

#[test]
fn keeps_the_lease_on_a_slow_link_to_a_follower() {
    run_system(keep_defaults, async |system| {
        let interceptor = Interceptor::install(system, TARGET).await?;
        let options = MatchOptions { count: 3, executor: Some(TARGET), ..MatchOptions::default() };
        let bystanders = Matches::start(&system.client, options).await?;
        interceptor.set_bandwidth(Some(MBIT_PER_S / 2));
        interceptor.block_voter(system.find_leader(TIMEOUT)?);
        let keys: Vec<_> = (0..8).map(|record| get_key(0, record)).collect();
        let builder =
            system.client.delegate("large").keys(&keys).transaction(create_rewrite(&keys));
        let handle = builder.placement(require_executor(TARGET)).await?;
        handle.apply(create_rewrite(&keys)).await?.committed().await?;
        bystanders.stop_without_reverts().await
    });
}

/// Runs the cases whose description contains `$CASE`, such as `Drain 300 Some(100)`.
#[test]
#[ignore = "takes many minutes"]
fn keeps_the_lease_at_full_size() {
    let filter = std::env::var("CASE").unwrap_or_default();
    let loads = [create_ordinary_load(20_000), create_large_load(300)];
    let cases = [Cause::Drain, Cause::MassResume, Cause::Burst]
        .into_iter()
        .flat_map(|cause| loads.map(|load| (cause, load)))
        .chain([(Cause::Burst, create_large_load(2000))]);
    for (cause, load) in cases {
        for mbit_per_s in [Some(100), Some(1000), None] {
            if format!("{cause:?} {} {mbit_per_s:?}", load.match_count).contains(&filter) {
                check_transfer(cause, load, mbit_per_s.map(|rate| rate * MBIT_PER_S));
            }
        }
    }
}
