//! Times every operation through the SDK, the command line and HTTP, on an idle local cluster.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::Path;
use std::process::Command;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use leasehold_client::{Client, Transaction};
use leasehold_cluster::{Cluster, ClusterOptions, NodeId};
use leasehold_protocol::limits::{MAX_DELEGATION_BYTES, MAX_RECORDS};
use rand::Rng;
use rand::distr::Alphanumeric;

use crate::workload::{RECORD_BYTES, RECORD_COUNT};

/// The record count and the record size of a small and of a maximum-size delegation.
const SIZES: [(usize, usize); 2] =
    [(RECORD_COUNT, RECORD_BYTES), (MAX_RECORDS, MAX_DELEGATION_BYTES / MAX_RECORDS)];
const ROUND_COUNT: usize = 5;

/// Per operation and size, the milliseconds of each round.
#[derive(Default)]
struct Timings {
    rows: Vec<(&'static str, [Vec<f64>; 2])>,
    size_index: usize,
}

struct Round<'a> {
    binary: &'a Path,
    cluster: &'a Cluster,
    client: &'a Client,
    name: String,
    keys: Vec<String>,
    record_bytes: usize,
}

impl Timings {
    async fn time_operation<T, E: Into<anyhow::Error>>(
        &mut self,
        name: &'static str,
        operation: impl AsyncFnOnce() -> Result<T, E>,
    ) -> Result<T> {
        let start = Instant::now();
        let result = operation().await.map_err(Into::into).context(name)?;
        let elapsed_ms = start.elapsed().as_secs_f64() * 1e3;
        let position = self.rows.iter().position(|row| row.0 == name).unwrap_or_else(|| {
            self.rows.push((name, Default::default()));
            self.rows.len() - 1
        });
        self.rows[position].1[self.size_index].push(elapsed_ms);
        Ok(result)
    }
}

impl Round<'_> {
    fn create_values(&self) -> Vec<(&String, String)> {
        let create_value = || rand::rng().sample_iter(Alphanumeric).take(self.record_bytes);
        self.keys.iter().map(|key| (key, create_value().map(char::from).collect())).collect()
    }

    fn create_rewrite(&self) -> Transaction {
        let values = self.create_values().into_iter();
        values.fold(Transaction::new(), |transaction, (key, value)| transaction.put(key, value))
    }

    fn run_command(&self, name: &str, arguments: &[String]) -> Result<serde_json::Value> {
        let output = Command::new(self.binary)
            .args([name, "--json", "--profile"])
            .arg(self.cluster.get_profile_path("client"))
            .args(arguments)
            .output()?;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stdout));
        Ok(serde_json::from_slice(&output.stdout)?)
    }

    fn request_path(&self, node: NodeId, path: &str) -> Result<()> {
        let address = self.cluster.get_node(node).http.trim_start_matches("http://");
        let (mut socket, mut response) = (TcpStream::connect(address)?, String::new());
        socket.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes())?;
        socket.read_to_string(&mut response)?;
        ensure!(response.starts_with("HTTP/1.0 200"), "{response}");
        Ok(())
    }

    async fn time_sdk(&self, timings: &mut Timings) -> Result<()> {
        let Self { client, name, keys, .. } = self;
        let [first, second] = [(); 2].map(|()| self.create_rewrite());
        timings.time_operation("SDK write", async || client.write(first).await).await?;
        let delegate = async || client.delegate(name).keys(keys).await;
        let handle = timings.time_operation("SDK delegate", delegate).await?;
        let patch = Transaction::new().patch(&keys[0], 0, [0; 12]);
        timings.time_operation("SDK apply, one patch", async || handle.apply(patch).await).await?;
        let apply = async || handle.apply(second).await;
        let applied = timings.time_operation("SDK apply, every record", apply).await?;
        handle.request_checkpoint();
        timings
            .time_operation("SDK explicit checkpoint", async || applied.committed().await)
            .await?;
        timings.time_operation("SDK read, executor", async || handle.read().await).await?;
        timings.time_operation("SDK read, ledger", async || client.read(keys).await).await?;
        let number = handle.get_number();
        timings
            .time_operation("SDK get_delegation", async || client.get_delegation(number).await)
            .await?;
        timings
            .time_operation("SDK get_checkpoint", async || client.get_checkpoint(number).await)
            .await?;
        self.time_http(timings, number.0).await?;
        let handle =
            timings.time_operation("SDK attach", async || client.attach(name).await).await?;
        let extend = async || handle.extend(std::time::Duration::from_secs(7200)).await;
        timings.time_operation("SDK extend", extend).await?;
        let revoke = async || {
            handle.revoke().await?;
            client.wait_until_writable(keys).await
        };
        timings.time_operation("SDK revoke, until writable", revoke).await?;
        timings.time_operation("SDK resume", async || handle.resume().await).await?;
        let last = self.create_rewrite();
        timings.time_operation("SDK finish", async || handle.finish(last).await).await?;
        Ok(())
    }

    async fn time_http(&self, timings: &mut Timings, number: u64) -> Result<()> {
        let (ledger, name) = (NodeId::Ledger(0), &self.name);
        let height = self.client.get_delegation_by_name(name).await?.committed_height;
        for (label, node, path) in [
            ("HTTP records", ledger, format!("/v1/records?key={}", self.keys.join("&key="))),
            ("HTTP record list", ledger, format!("/v1/records/list?prefix={name}/&limit=1000")),
            ("HTTP delegation", ledger, format!("/v1/delegations/{number}")),
            ("HTTP checkpoint", ledger, format!("/v1/delegations/{number}/checkpoint")),
            ("HTTP block", ledger, format!("/v1/blocks/{height}")),
            ("HTTP leases", ledger, "/v1/leases".to_owned()),
            ("HTTP outcomes", ledger, "/v1/outcomes".to_owned()),
            ("HTTP status", ledger, "/v1/status".to_owned()),
            ("HTTP metrics, ledger", ledger, "/metrics".to_owned()),
            ("HTTP metrics, executor", NodeId::Executor(0), "/metrics".to_owned()),
        ] {
            timings.time_operation(label, async || self.request_path(node, &path)).await?;
        }
        Ok(())
    }

    async fn time_commands(&self, timings: &mut Timings) -> Result<()> {
        let pairs: Vec<_> =
            self.create_values().into_iter().flat_map(|(k, v)| [k.clone(), v]).collect();
        timings.time_operation("CLI put", async || self.run_command("put", &pairs)).await?;
        let delegate = async || self.run_command("delegate", &self.keys);
        let number = timings.time_operation("CLI delegate", delegate).await?["number"].to_string();
        let create_apply = |wait: &str| {
            let puts =
                self.create_values().into_iter().map(|(key, value)| format!("--put={key}={value}"));
            [number.clone(), format!("--wait={wait}")].into_iter().chain(puts).collect()
        };
        for (label, name, arguments) in [
            ("CLI apply", "apply", create_apply("applied")),
            ("CLI apply, committed", "apply", create_apply("committed")),
            ("CLI get", "get", self.keys.clone()),
            ("CLI delegation", "delegation", vec![number.clone()]),
            ("CLI status", "status", Vec::new()),
            ("CLI undelegate", "undelegate", vec![number.clone()]),
        ] {
            timings.time_operation(label, async || self.run_command(name, &arguments)).await?;
        }
        Ok(())
    }
}

#[tokio::main]
pub async fn time_operations(binary: &Path) -> Result<()> {
    let directory = tempfile::tempdir()?;
    let cluster = &Cluster::start(ClusterOptions::new(binary, directory.path()))?;
    let client = &Client::new(&cluster.get_profile())?;
    let mut timings = Timings::default();
    for round_index in 0..ROUND_COUNT {
        for (size_index, (record_count, record_bytes)) in SIZES.into_iter().enumerate() {
            timings.size_index = size_index;
            let name = format!("m{round_index}-{size_index}");
            let keys = (0..record_count).map(|index| format!("{name}/{index}")).collect();
            let round = Round { binary, cluster, client, name, keys, record_bytes };
            round.time_sdk(&mut timings).await?;
            round.time_commands(&mut timings).await?;
        }
    }
    println!("Milliseconds: the median (and the maximum) of {ROUND_COUNT} rounds\n");
    let [small, large] = SIZES.map(|(count, bytes)| format!("{count} records of {bytes} B"));
    println!("| Operation | {small} | {large} |\n|---|---|---|");
    for (name, columns) in timings.rows {
        let [small, large] = columns.map(|mut samples| {
            samples.sort_by(f64::total_cmp);
            format!("{:.2} ({:.2})", samples[ROUND_COUNT / 2], samples[ROUND_COUNT - 1])
        });
        println!("| {name} | {small} | {large} |");
    }
    Ok(())
}
