//! Times a consumer's catch-up against an etcd watch, a key's history, and the sink's first load.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, BufWriter, Read, Write};
use std::net::{SocketAddr, TcpListener};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use clap::Args;
use futures_util::{StreamExt, TryStreamExt, stream};
use leasehold_client::{Client, Transaction};
use leasehold_cluster::{Cluster, ClusterOptions, NodeId};
use leasehold_protocol::import::ImportWriter;
use leasehold_protocol::{Budget, Height};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde_json::json;

use crate::probe::ServerProcess;

const PREFIX: &str = "item/";
const TRANSACTION_CHANGES: usize = 1000;
/// One transaction in flight for this many writes per second fills every block.
const BUDGET_PER_CONCURRENT_WRITE: u32 = 32;
const ROUND_COUNT: usize = 3;
const HISTORY_SAMPLE_COUNT: usize = 5000;
/// Follows all other changes in etcd.
const LAST_KEY: &str = "item/last";

#[derive(Args)]
pub struct FeedOptions {
    /// The imported records, each of 64 bytes.
    #[arg(long, default_value_t = 2_000_000, value_parser = clap::value_parser!(u64).range(1000..))]
    records: u64,
    /// The writes of random records that a consumer catches up with, in thousands.
    #[arg(long, default_value_t = 2000)]
    transactions: u64,
    /// Further such writes, which only the ledger gets, so that a key's history has more to search.
    #[arg(long, default_value_t = 0)]
    earlier_transactions: u64,
    /// The ledger's budget.
    #[arg(long, default_value_t = Budget::default().writes_per_s, value_parser = clap::value_parser!(u32).range(1..))]
    writes_per_s: u32,
    /// The cores that a server and its consumer share, as for `taskset`.
    #[arg(long, default_value = "2-3")]
    cores: String,
    #[arg(long, default_value = "etcd")]
    etcd: PathBuf,
    /// A database in which the sink creates the tables `capacity_ROUND`.
    #[arg(long)]
    postgres_url: String,
}

fn format_key(index: u64) -> String {
    format!("{PREFIX}{index:015}")
}

impl FeedOptions {
    pub fn print_comparison(&self, binary: &Path) -> Result<()> {
        let directory = tempfile::tempdir()?;
        let import = directory.path().join("records.import");
        let mut writer = ImportWriter::new(BufWriter::new(File::create(&import)?))?;
        for index in 0..self.records {
            writer.write_record(&format_key(index), &rand::random::<[u8; 64]>())?;
        }
        writer.finish()?.flush()?;
        let mut options = ClusterOptions::new(binary, directory.path());
        options.parameters.budget.writes_per_s = self.writes_per_s;
        let cluster =
            Cluster::start(ClusterOptions { archive_count: 1, import: Some(import), ..options })?;
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let _context = runtime.enter();
        let client = Client::new(&cluster.get_profile())?.with_timeout(Duration::from_secs(600));
        let earlier_range = self.transactions..self.transactions + self.earlier_transactions;
        runtime.block_on(self.write_ledger(&client, earlier_range))?;
        let heights = runtime.block_on(self.write_ledger(&client, 0..self.transactions))?;
        let (etcd, address) = self.write_etcd(directory.path())?;
        for round in 0..ROUND_COUNT {
            let rate = self.measure_sink(binary, &cluster, round)?;
            println!("the sink's first load: {rate:.0} records/s");
        }
        let archive_pid = cluster.get_pid(NodeId::Archive(0)).context("the archive has exited")?;
        for pid in [archive_pid, etcd.0.id(), std::process::id()] {
            let arguments = ["--all-tasks", "--pid", "--cpu-list", &self.cores, &pid.to_string()];
            ensure!(
                Command::new("taskset").args(arguments).output()?.status.success(),
                "--cores is invalid"
            );
        }
        for _ in 0..ROUND_COUNT {
            let rate = runtime.block_on(measure_catch_up(&client, heights))?;
            let etcd_rate = self.measure_watch(address)?;
            println!(
                "catch-up: {rate:.0} changes/s, and {etcd_rate:.0} for etcd: {:.1} times",
                rate / etcd_rate
            );
        }
        runtime.block_on(self.print_history_times(&client))
    }

    /// Both systems get the same changes.
    fn create_changes(&self, transaction: u64) -> impl Iterator<Item = (String, [u8; 64])> + use<> {
        let mut random = SmallRng::seed_from_u64(transaction);
        let indexes =
            rand::seq::index::sample(&mut random, self.records as usize, TRANSACTION_CHANGES);
        indexes.into_iter().map(move |index| (format_key(index as u64), random.random()))
    }

    /// Returns the heights before and after the writes.
    async fn write_ledger(
        &self,
        client: &Client,
        transactions: Range<u64>,
    ) -> Result<(Height, Height)> {
        let first_height = client.get_height().await?;
        let write_changes = |transaction| {
            let put = |all: Transaction, (key, value)| all.put(key, value);
            client.write(self.create_changes(transaction).fold(Transaction::new(), put))
        };
        let writes = stream::iter(transactions).map(write_changes);
        let concurrency = self.writes_per_s.div_ceil(BUDGET_PER_CONCURRENT_WRITE) as usize;
        writes.buffer_unordered(concurrency).try_collect::<Vec<_>>().await?;
        Ok((first_height, client.get_height().await?))
    }

    fn write_etcd(&self, directory: &Path) -> Result<(ServerProcess, SocketAddr)> {
        let listeners = [TcpListener::bind("127.0.0.1:0")?, TcpListener::bind("127.0.0.1:0")?];
        let (address, peer_address) = (listeners[0].local_addr()?, listeners[1].local_addr()?);
        drop(listeners);
        let mut command = Command::new(&self.etcd);
        command.current_dir(directory).stderr(File::create(directory.join("etcd.log"))?).args([
            format!("--listen-client-urls=http://{address}"),
            format!("--advertise-client-urls=http://{address}"),
            format!("--listen-peer-urls=http://{peer_address}"),
            format!("--max-txn-ops={TRANSACTION_CHANGES}"),
            "--quota-backend-bytes=8000000000".to_owned(),
        ]);
        let server = ServerProcess::start(command, address)?;
        let last = vec![(LAST_KEY.to_owned(), [0; 64])];
        let transactions =
            (0..self.transactions).map(|index| Vec::from_iter(self.create_changes(index)));
        let body_path = directory.join("transaction.json");
        for changes in transactions.chain([last]) {
            let puts = changes.iter().map(|(key, value)| {
                let (key, value) = (BASE64_STANDARD.encode(key), BASE64_STANDARD.encode(value));
                json!({ "requestPut": { "key": key, "value": value } })
            });
            fs::write(&body_path, json!({ "success": puts.collect::<Vec<_>>() }).to_string())?;
            let mut request = create_curl(address, "v3/kv/txn");
            let output =
                request.arg("--data-binary").arg(format!("@{}", body_path.display())).output()?;
            ensure!(output.status.success(), "etcd refused a transaction: {output:?}");
        }
        Ok((server, address))
    }

    /// Only searches the bytes of the gRPC stream, so etcd's figure omits the decoding.
    fn measure_watch(&self, address: SocketAddr) -> Result<f64> {
        // `WatchRequest { create_request: { key: "item/", range_end: "item0", start_revision: 1 } }`
        const REQUEST: &[u8] = b"\0\0\0\0\x12\x0a\x10\x0a\x05item/\x12\x05item0\x18\x01";
        let start_time = Instant::now();
        let mut command = create_curl(address, "etcdserverpb.Watch/Watch");
        command.args(["--http2-prior-knowledge", "--no-buffer", "--data-binary", "@-"]);
        command.args(["--header", "content-type: application/grpc"]);
        let mut curl = ServerProcess(command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?);
        curl.0.stdin.take().context("no input")?.write_all(REQUEST)?;
        let (output, mut buffer) = (curl.0.stdout.as_mut().context("no output")?, vec![0; 1 << 20]);
        let (mut tail, mut byte_count) = (Vec::<u8>::new(), 0);
        while !tail.windows(LAST_KEY.len()).any(|bytes| bytes == LAST_KEY.as_bytes()) {
            let length = output.read(&mut buffer)?;
            ensure!(length > 0, "the watch ended after {byte_count} bytes");
            tail.extend(&buffer[length.saturating_sub(256)..length]);
            tail.drain(..tail.len().saturating_sub(256));
            byte_count += length as u64;
        }
        let change_count = self.transactions * TRANSACTION_CHANGES as u64;
        ensure!(byte_count > 84 * change_count, "the watch had only {byte_count} bytes");
        Ok(change_count as f64 / start_time.elapsed().as_secs_f64())
    }

    /// From the start of the process until its commit.
    fn measure_sink(&self, binary: &Path, cluster: &Cluster, round: usize) -> Result<f64> {
        let (start_time, mut command) = (Instant::now(), Command::new(binary));
        command.args(["sink", "postgres", "--log-format=json", "--url", &self.postgres_url]);
        command.arg(format!("--table=capacity_{round}")).stderr(Stdio::piped());
        let mut sink = ServerProcess(
            command.env("LEASEHOLD_PROFILE", cluster.get_profile_path("client")).spawn()?,
        );
        let expected = format!("\"loaded the table\",\"record_count\":{},", self.records);
        let mut log = String::new();
        for line in BufReader::new(sink.0.stderr.as_mut().context("no log")?).lines() {
            log = line?;
            if log.contains(&expected) {
                return Ok(self.records as f64 / start_time.elapsed().as_secs_f64());
            }
            ensure!(
                !log.contains("following the changes"),
                "capacity_{round} exists, or lacks records"
            );
        }
        anyhow::bail!("the sink has exited: {log}")
    }

    async fn print_history_times(&self, client: &Client) -> Result<()> {
        let mut times = Vec::new();
        for _ in 0..HISTORY_SAMPLE_COUNT {
            let changes = self.create_changes(rand::random_range(0..self.transactions));
            let (key, _) = changes.last().context("a transaction is empty")?;
            let start_time = Instant::now();
            let page = client.read_history(&key, None).await?;
            times.push(start_time.elapsed());
            ensure!(!page.blocks.is_empty() && page.next_after.is_none(), "{key} has {page:?}");
        }
        times.sort();
        let [median, p99] = [50, 99].map(|percent| times[times.len() * percent / 100]);
        println!("a key's history: {median:.2?} at the median, and {p99:.2?} at p99");
        Ok(())
    }
}

fn create_curl(address: SocketAddr, path: &str) -> Command {
    let mut command = Command::new("curl");
    command.args(["--silent", "--fail", "--noproxy", "*", &format!("http://{address}/{path}")]);
    command
}

/// A block has one change for a record that it wrote twice, so this counts what arrives.
async fn measure_catch_up(client: &Client, (first, last): (Height, Height)) -> Result<f64> {
    let (start_time, mut change_count) = (Instant::now(), 0);
    let mut feed = client.follow_changes(PREFIX, Some(first));
    loop {
        let block = feed.next_batch().await?.block;
        change_count += block.changes.len();
        if block.height >= last {
            return Ok(change_count as f64 / start_time.elapsed().as_secs_f64());
        }
    }
}
