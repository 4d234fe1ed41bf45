//! Limits in bytes: a principal's quota and an executor's capacity.

use std::fs;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::Result;
use futures_util::future::try_join_all;
use leasehold_client::{Client, Delegation, ReadOptions, Transaction};
use leasehold_cluster::{ClusterOptions, NodeId};
use leasehold_protocol::limits::MAX_RECORD_BYTES;
use leasehold_protocol::{Permission, QuotaChange};

use crate::command_line::Cli;
use crate::support::*;

#[test]
fn warns_of_a_nearly_full_quota_and_then_refuses_growth() {
    run_system(keep_defaults, async |system| {
        let (client, admin) = (Cli::new(system), Cli(system.get_profile_path("admin")));
        client.assert_fails("quota client 1GiB", "unauthorized", "administer");
        admin.assert_fails("quota nobody 1GiB", "not_found", "nobody");
        admin.assert_fails("quota client much", "invalid", "much");
        let quotas = admin.run_json("quota client 150KiB");
        assert_eq!(quotas["principals"]["client"]["limit_bytes"], 150 * 1024);
        assert!(!client.run_text("status").contains("warning"));

        let write = |key| system.client.write(Transaction::new().put(key, [0; MAX_RECORD_BYTES]));
        write("a").await?;
        write("b").await?;
        assert_eq!(get_error_code(write("c").await), "quota_exceeded");
        let status = client.run_text("status");
        assert!(status.contains("warning: principal \"client\" uses 128."), "{status}");
        let http = system.create_http(NodeId::Ledger(0));
        let quota = &http.get_json("/v1/quotas")?["principals"]["client"];
        let series = "leasehold_ledger_principal_state_bytes{principal=\"client\"}";
        assert_eq!(quota["used_bytes"].as_f64(), Some(http.get_metric(series)?));
        assert_eq!(quota["usage"]["records"], 2 * (MAX_RECORD_BYTES + 33));

        admin.run_json("quota client default");
        assert_eq!(admin.run_json("quota --chain 100kB")["chain"]["limit_bytes"], 100_000);
        client.assert_fails("put c value", "quota_exceeded", "the chain's state");
        system.client.write(Transaction::new().delete("a")).await?;
        client.run_json("put c value");
        Ok(())
    });
}

/// Sets the length of `serves_others_at_a_full_quota_and_a_full_executor`, for a measured run.
const DURATION_VARIABLE: &str = "LEASEHOLD_SOAK_SECONDS";
const QUOTA_BYTES: u64 = 8 << 20;
const CAPACITY_BYTES: u64 = 4 << 20;
const SAMPLE_COUNT: u32 = 10;

fn add_limits(options: &mut ClusterOptions) {
    options.executor_capacity_bytes = CAPACITY_BYTES;
    options.snapshot_interval_bytes = Some(4 << 20);
    for name in ["full", "large"] {
        options.principals.push((name.to_owned(), vec![Permission::Write(format!("{name}/"))]));
    }
}

/// Returns delegations of 8 absent records each.
async fn delegate_empty(client: &Client, name: &str, executor: NodeId) -> Result<Vec<Delegation>> {
    let delegate = async |index| {
        let keys = (0..8).map(|record| format!("{name}/{index}/{record}"));
        client.delegate(format!("{index}")).keys(keys).placement(require_executor(executor)).await
    };
    Ok(try_join_all((0..20).map(delegate)).await?)
}

/// Tries to fill every record in turn, 50 times a second.
fn start_growth(delegations: Vec<Delegation>) -> Flood {
    Flood::start(50, move |number| {
        let delegation = &delegations[number as usize % delegations.len()];
        let key = delegation.get_keys().get_key((number as usize / delegations.len() % 8) as u16);
        let applied = delegation.apply(Transaction::new().put(key, [1; MAX_RECORD_BYTES]));
        async move { applied.await.map(drop) }
    })
}

fn measure_disk_bytes(path: &Path) -> u64 {
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().map(|entry| measure_disk_bytes(&entry.path())).sum(),
        Err(_) => path.metadata().map_or(0, |metadata| metadata.len()),
    }
}

#[test]
fn serves_others_at_a_full_quota_and_a_full_executor() {
    let duration_s = std::env::var(DURATION_VARIABLE).map_or(10, |text| text.parse().unwrap());
    let duration = Duration::from_secs(duration_s);
    run_system_for(duration, add_limits, async |system| {
        let name = "full".to_owned();
        let change = QuotaChange::Principal { name, limit_bytes: Some(QUOTA_BYTES) };
        system.create_client("admin")?.set_quota(change).await?;
        let bystanders = Matches::start(&system.client, MatchOptions::default()).await?;
        let (full, large) = (system.create_client("full")?, system.create_client("large")?);
        let delegations = delegate_empty(&full, "full", EXECUTORS[1]).await?;
        let own_delegation = delegations[0].clone();
        let floods = [
            start_growth(delegate_empty(&large, "large", EXECUTORS[0]).await?),
            start_growth(delegations),
            Flood::start(50, move |number| {
                let write = Transaction::new().put(format!("full/{number}"), [1; MAX_RECORD_BYTES]);
                let client = full.clone();
                async move { client.write(write).await.map(drop) }
            }),
        ];
        let count_refusals = || floods.each_ref().map(|flood| flood.count_code("quota_exceeded"));
        let probe = async || Ok(count_refusals().iter().all(|&count| count > 20).then_some(()));
        wait_until("all three limits", probe).await?;

        let (start_time, mut match_count) = (Instant::now(), 0);
        println!("time_s matches quota_bytes executor_bytes ledger_mib executor_mib disk_mib");
        for sample in 1..=SAMPLE_COUNT {
            while start_time.elapsed() < duration * sample / SAMPLE_COUNT {
                match_count += 1;
                let game = system.client.delegate(format!("short/{match_count}")).keys(["short"]);
                game.await?.finish(Transaction::new().add("short", 1)).await?;
                system.client.wait_until_writable(["short"]).await?;
            }
            bystanders.wait_for_progress().await?;
            let (_, report) = system.client.read_quotas(ReadOptions::default()).await?;
            let (_, quota) = report.principals.iter().find(|(name, _)| name == "full").unwrap();
            let quota_bytes = quota.usage.get_total_bytes();
            // Direct writes can use the room of the growth that the executor has yet to commit.
            assert!(quota_bytes <= QUOTA_BYTES + CAPACITY_BYTES, "{quota:?}");
            let executor_bytes = system.find_lease(EXECUTORS[0]).await?.byte_count;
            assert!(executor_bytes <= CAPACITY_BYTES + 4096, "{executor_bytes}");
            let memory_mib = |node| system.get_usage(node).memory_bytes >> 20;
            let directories =
                system.list_nodes().iter().filter_map(|node| node.data_dir.as_deref());
            println!(
                "{} {match_count} {quota_bytes} {executor_bytes} {} {} {}",
                start_time.elapsed().as_secs(),
                system.list_ledgers().map(memory_mib).max().unwrap(),
                memory_mib(EXECUTORS[0]),
                directories.map(measure_disk_bytes).max().unwrap() >> 20,
            );
        }
        println!("refusals: {:?}", count_refusals());
        drop(floods);
        own_delegation.finish(Transaction::new()).await?;
        assert_eq!(system.client.read(["short"]).await?.get_integer("short"), Some(match_count));
        bystanders.stop_without_reverts().await
    });
}
