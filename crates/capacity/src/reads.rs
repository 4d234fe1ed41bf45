//! Measures a follower's processor time per linearizable HTTP read and per message to a watcher,
//! beside that of a bare server that sends as many bytes.
//!
//! The time is that of the whole process, less what it uses for its blocks without that load.

use std::io::Write;
use std::net::{SocketAddr, TcpStream};
use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Args;
use futures_util::future::try_join_all;
use leasehold_client::{Client, Delegation, Transaction};
use leasehold_cluster::{Cluster, ClusterOptions, NodeId};
use leasehold_os::read_thread_clock;
use leasehold_protocol::wire::{Hello, LedgerRequest, append_frame, append_value};
use leasehold_protocol::{DelegationNumber, WatchFilter};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::runtime::Runtime;

use crate::fan_out::{Receivers, TICK_COUNT, measure_bare_sends};
use crate::workload::{RECORD_BYTES, RECORD_COUNT};

const UPDATE_INTERVAL: Duration = Duration::from_millis(200);
const LISTING_LENGTH: usize = 1000;
/// A watch gets its snapshot within its first blocks.
const WATCH_WARM_UP: Duration = Duration::from_secs(4);

#[derive(Args)]
pub struct ReadOptions {
    #[arg(long, default_value_t = 2000)]
    matches: usize,
    /// Each has one HTTP request in flight.
    #[arg(long, default_value_t = 256)]
    connections: usize,
    /// The connections that watch one match each. 0 skips them.
    #[arg(long, default_value_t = 10_000)]
    watchers: usize,
    /// The duration of each measurement.
    #[arg(long, default_value_t = 8)]
    seconds: u64,
    /// Confine the follower to this core. Otherwise its threads also spend time on waking each other.
    #[arg(long)]
    core: Option<usize>,
}

struct Follower<'a> {
    cluster: &'a Cluster,
    node: NodeId,
    core: Option<usize>,
    /// The share of a core that its blocks take.
    base_load: f64,
}

impl Follower<'_> {
    fn pin_threads(&self) -> Result<()> {
        let Some(core) = self.core else { return Ok(()) };
        let pid = self.cluster.get_pid(self.node).context("the follower has exited")?;
        let output =
            Command::new("taskset").args(["-apc", &core.to_string(), &pid.to_string()]).output()?;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        Ok(())
    }

    fn measure_time<T>(&self, run: impl FnOnce() -> T) -> (Duration, T) {
        let read_cpu_time = || self.cluster.get_usage(self.node).cpu_time;
        let (start_time, start_cpu_time) = (Instant::now(), read_cpu_time());
        let result = run();
        let base_time = start_time.elapsed().mul_f64(self.base_load);
        ((read_cpu_time() - start_cpu_time).saturating_sub(base_time), result)
    }
}

fn format_key(match_index: usize, record_index: usize) -> String {
    format!("match/{match_index:06}/unit/{record_index:02}")
}

fn print_row(name: &str, byte_count: u64, cost: Duration, bare_cost: Duration) {
    let [cost_us, bare_us] = [cost, bare_cost].map(|cost| cost.as_secs_f64() * 1e6);
    let (rate, ratio) = (1e6 / cost_us, cost_us / bare_us);
    println!("| {name} | {byte_count} | {cost_us:.1} | {rate:.0} | {bare_us:.1} | {ratio:.2} |");
}

impl ReadOptions {
    pub fn print_costs(&self, binary: &Path) -> Result<()> {
        let directory = tempfile::tempdir()?;
        let options = ClusterOptions::new(binary, directory.path());
        let cluster = Cluster::start(ClusterOptions { executor_count: 1, ..options })?;
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_all().build()?;
        let _context = runtime.enter();
        let client = Client::new(&cluster.get_profile())?;
        let starts = (0..self.matches).map(|index| start_match(&client, index));
        let numbers = runtime.block_on(try_join_all(starts))?;
        let node = runtime.block_on(find_follower(&cluster))?;
        let mut follower = Follower { cluster: &cluster, node, core: self.core, base_load: 0.0 };
        follower.pin_threads()?;
        let (base_time, ()) = follower.measure_time(|| thread::sleep(self.get_duration()));
        follower.base_load = base_time.div_duration_f64(self.get_duration());

        println!(
            "| Request | Bytes | µs | Per core and second | Bare, µs | Ratio |\n|---|---|---|---|---|---|"
        );
        let format_listing = |index| {
            format!("/v1/records/list?limit={LISTING_LENGTH}&after={}", format_key(index / 2, 0))
        };
        let workloads: [(_, &dyn Fn(usize) -> String); 3] = [
            ("HTTP, one record", &|index| {
                format!("/v1/records?key={}", format_key(index, index % RECORD_COUNT))
            }),
            ("HTTP, a whole match", &|index| {
                let keys = (0..RECORD_COUNT).map(|record| format_key(index, record));
                format!("/v1/records?key={}", Vec::from_iter(keys).join("&key="))
            }),
            ("HTTP, a listing of 1,000", &format_listing),
        ];
        for (name, format_target) in workloads {
            let format_request =
                |index| format!("GET {} HTTP/1.1\r\nhost: ledger\r\n\r\n", format_target(index));
            self.print_http_row(
                &runtime,
                &follower,
                name,
                (0..self.matches).map(format_request).collect(),
            )?;
        }
        if self.watchers > 0 {
            self.print_watch_row(&follower, "Watchers of one match", &numbers[..1])?;
            self.print_watch_row(&follower, "Watchers of all matches", &numbers)?;
        }
        Ok(())
    }

    fn get_duration(&self) -> Duration {
        Duration::from_secs(self.seconds)
    }

    fn print_http_row(
        &self,
        runtime: &Runtime,
        follower: &Follower<'_>,
        name: &str,
        requests: Arc<[String]>,
    ) -> Result<()> {
        let address = get_http_address(follower.cluster, follower.node)?;
        let run_load = |address| runtime.block_on(self.run_http_load(address, &requests));
        // The heap grows in the first run.
        run_load(address)?;
        let (time, counts) = follower.measure_time(|| run_load(address));
        let (response_count, byte_count) = counts?;
        let body_bytes = byte_count / u64::from(response_count);
        let listener = std::net::TcpListener::bind("127.0.0.1:0")?;
        let (bare_address, connection_count) = (listener.local_addr()?, self.connections);
        let server =
            thread::spawn(move || run_bare_server(listener, connection_count, body_bytes as usize));
        let (bare_count, _) = run_load(bare_address)?;
        let bare_time = server.join().expect("it does not panic")?;
        print_row(name, body_bytes, time / response_count, bare_time / bare_count);
        Ok(())
    }

    /// Returns the number of responses, and the size of their bodies.
    async fn run_http_load(
        &self,
        address: SocketAddr,
        requests: &Arc<[String]>,
    ) -> Result<(u32, u64)> {
        let deadline = Instant::now() + self.get_duration();
        let run_connection = |requests: Arc<[String]>| async move {
            let mut stream = BufReader::new(tokio::net::TcpStream::connect(address).await?);
            let (mut response_count, mut byte_count, mut body) = (0, 0, Vec::new());
            while Instant::now() < deadline {
                let request = &requests[rand::random_range(0..requests.len())];
                exchange_request(&mut stream, request, &mut body).await?;
                (response_count, byte_count) = (response_count + 1, byte_count + body.len() as u64);
            }
            anyhow::Ok((response_count, byte_count))
        };
        let tasks = (0..self.connections).map(|_| tokio::spawn(run_connection(requests.clone())));
        let mut totals = (0, 0);
        for counts in try_join_all(tasks).await? {
            let (response_count, byte_count) = counts?;
            totals = (totals.0 + response_count, totals.1 + byte_count);
        }
        Ok(totals)
    }

    fn print_watch_row(
        &self,
        follower: &Follower<'_>,
        name: &str,
        numbers: &[DelegationNumber],
    ) -> Result<()> {
        let hello = Hello { chain_id: follower.cluster.get_profile().chain_id, nonce: [0; 16] };
        let connect = |&number| {
            let (mut request, filter) = (Vec::new(), WatchFilter::Delegation(number));
            append_frame(&mut request, |output| output.extend(hello.encode()));
            append_frame(&mut request, |output| {
                append_value(output, &LedgerRequest::Watch { id: 1, filter, after_height: None })
            });
            let mut socket = TcpStream::connect(&follower.cluster.get_node(follower.node).address)?;
            socket.write_all(&request).map(|()| socket)
        };
        let sockets =
            numbers.iter().cycle().take(self.watchers).map(connect).collect::<Result<_, _>>()?;
        let (totals, receivers) = Receivers::count_frames(sockets);
        follower.pin_threads()?;
        thread::sleep(WATCH_WARM_UP);
        let start_counts = totals.read_counts();
        let (time, ()) = follower.measure_time(|| thread::sleep(self.get_duration()));
        let counts = totals.read_counts();
        let [frame_count, byte_count] = [0, 1].map(|index| counts[index] - start_counts[index]);
        let expected_count = self.watchers as u64 * self.seconds * 2;
        ensure!(
            frame_count >= expected_count,
            "{frame_count} of {expected_count} messages arrived"
        );
        follower.cluster.kill_node(follower.node)?;
        receivers.join_threads()?;
        follower.cluster.restart_node(follower.node)?;
        // The bare sender has both ends of its connections.
        let bare_count = self.watchers.div_ceil(2);
        let bare_time = measure_bare_sends(bare_count, (byte_count / frame_count) as usize)?;
        print_row(
            name,
            byte_count / frame_count,
            time / frame_count as u32,
            bare_time / (bare_count as u32 * TICK_COUNT),
        );
        Ok(())
    }
}

/// Leaves a task that changes a tenth of the records in each interval.
async fn start_match(client: &Client, index: usize) -> Result<DelegationNumber> {
    let keys = Vec::from_iter((0..RECORD_COUNT).map(|record| format_key(index, record)));
    let request = client.delegate(format!("match/{index}")).keys(&keys);
    let game: Delegation = request.checkpoint_interval(2 * UPDATE_INTERVAL).await?;
    let put_value = |all: Transaction, key| all.put(key, rand::random::<[u8; RECORD_BYTES]>());
    game.apply(keys.iter().fold(Transaction::new(), put_value)).await?.committed().await?;
    let number = game.get_number();
    tokio::spawn(async move {
        let add_one = |all: Transaction, key| all.add(key, 1);
        while game.apply(keys.iter().step_by(10).fold(Transaction::new(), add_one)).await.is_ok() {
            tokio::time::sleep(UPDATE_INTERVAL).await;
        }
    });
    Ok(number)
}

fn get_http_address(cluster: &Cluster, node: NodeId) -> Result<SocketAddr> {
    Ok(cluster.get_node(node).http.trim_start_matches("http://").parse()?)
}

async fn find_follower(cluster: &Cluster) -> Result<NodeId> {
    for node in cluster.list_ledgers() {
        let mut stream =
            BufReader::new(tokio::net::TcpStream::connect(get_http_address(cluster, node)?).await?);
        let mut body = Vec::new();
        exchange_request(&mut stream, "GET /v1/status HTTP/1.1\r\nhost: ledger\r\n\r\n", &mut body)
            .await?;
        if serde_json::from_slice::<serde_json::Value>(&body)?["role"] == "follower" {
            return Ok(node);
        }
    }
    anyhow::bail!("the cluster has no follower")
}

/// Fails unless the status is 200.
async fn exchange_request(
    stream: &mut BufReader<tokio::net::TcpStream>,
    request: &str,
    body: &mut Vec<u8>,
) -> Result<()> {
    stream.write_all(request.as_bytes()).await?;
    let mut head = String::new();
    while !head.ends_with("\r\n\r\n") {
        ensure!(stream.read_line(&mut head).await? > 0, "the server closed the connection");
    }
    ensure!(head.starts_with("HTTP/1.1 200"), "the server answered {head}");
    let length = head.lines().find_map(|line| line.strip_prefix("content-length: "));
    body.resize(length.context("the response has no content-length")?.parse()?, 0);
    Ok(stream.read_exact(body).await.map(drop)?)
}

/// Answers each read of a socket with one response. Returns its processor time once all connections have ended.
fn run_bare_server(
    listener: std::net::TcpListener,
    connection_count: usize,
    body_bytes: usize,
) -> Result<Duration> {
    let response = format!(
        "HTTP/1.1 200 OK\r\ncontent-length: {body_bytes}\r\n\r\n{}",
        " ".repeat(body_bytes)
    );
    let (response, start_time) = (Arc::<str>::from(response), read_thread_clock());
    tokio::runtime::Builder::new_current_thread().enable_io().build()?.block_on(async {
        listener.set_nonblocking(true)?;
        let (listener, mut tasks) = (tokio::net::TcpListener::from_std(listener)?, Vec::new());
        for _ in 0..connection_count {
            let (mut stream, response) = (listener.accept().await?.0, response.clone());
            stream.set_nodelay(true)?;
            tasks.push(tokio::spawn(async move {
                let mut request = [0; 4096];
                while stream.read(&mut request).await? > 0 {
                    stream.write_all(response.as_bytes()).await?;
                }
                anyhow::Ok(())
            }));
        }
        try_join_all(tasks).await?.into_iter().collect::<Result<()>>()
    })?;
    Ok(read_thread_clock() - start_time)
}
