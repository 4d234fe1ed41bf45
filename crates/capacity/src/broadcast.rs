//! Finds the largest audience that one core of a relay, of NATS and of Colyseus sustains.
//!
//! Each gets the same messages and the same receivers. A message consists of its tick's number, so a
//! receiver recognizes it in any protocol.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Args;
use leasehold_client::{Client, Delegation, Transaction};
use leasehold_cluster::{Cluster, ClusterOptions, NodeId};

use crate::fan_out::{Receivers, TICK_COUNT, run_ticks};
use crate::probe::ServerProcess;
use crate::relay::{VALUE_BYTES, connect_spectators};
use crate::search_capacity;

const MAX_DELAY: Duration = Duration::from_millis(150);
/// A relay's default `max_connections`.
const MAX_AUDIENCE: usize = 16_384;
/// A message that two reads split has such a run at a multiple of this offset in one of them.
const RUN_BYTES: usize = VALUE_BYTES / 4;
const SUBSCRIPTION_DELAY: Duration = Duration::from_secs(3);

#[derive(Args)]
pub struct BroadcastOptions {
    #[arg(long, default_value = "nats-server")]
    nats: PathBuf,
    /// The first audience of each search.
    #[arg(long, default_value_t = 7000)]
    start: usize,
}

type Publisher<'a> = Box<dyn FnMut(&[u8]) -> Result<()> + 'a>;

struct Broadcaster<'a> {
    process: ServerProcess,
    sockets: Vec<TcpStream>,
    publish: Publisher<'a>,
}

impl BroadcastOptions {
    pub fn print_comparison(&self, binary: &Path, core: usize) -> Result<()> {
        let directory = tempfile::tempdir()?;
        let options = ClusterOptions::new(binary, directory.path());
        let cluster =
            Cluster::start(ClusterOptions { executor_count: 1, relay_count: 1, ..options })?;
        cluster.kill_node(NodeId::Relay(0))?;
        let runtime = tokio::runtime::Runtime::new()?;
        let _context = runtime.enter();
        let client = Client::new(&cluster.get_profile())?;
        let game = runtime.block_on(client.delegate("match").keys(["state"]).into_future())?;
        println!("| Server | Spectators on one core |\n|---|---|");
        for name in ["Relay", "NATS", "Colyseus"] {
            let is_sustained = |count| {
                if count > MAX_AUDIENCE {
                    return Ok(false);
                }
                let mut command = Command::new("taskset");
                command.args(["-c", &core.to_string()]).stdout(Stdio::null()).stderr(Stdio::null());
                let share = measure_timely_share(match name {
                    "Relay" => start_relay(command, &cluster, &game, count)?,
                    "NATS" => start_nats(command, &self.nats, count)?,
                    _ => start_colyseus(command, count)?,
                })?;
                eprintln!("{name}: {count} spectators, {:.2}% within {MAX_DELAY:?}", 100.0 * share);
                Ok(share >= 0.99)
            };
            println!("| {name} | {} |", search_capacity(self.start, is_sustained)?);
        }
        Ok(())
    }
}

/// Returns the share of all deliveries that arrive within `MAX_DELAY`.
fn measure_timely_share(broadcaster: Broadcaster<'_>) -> Result<f64> {
    let Broadcaster { process, sockets, mut publish } = broadcaster;
    let delivery_count = sockets.len() * TICK_COUNT as usize;
    let send_times: Arc<[OnceLock<Instant>]> = (0..=TICK_COUNT).map(|_| OnceLock::new()).collect();
    let timely_count = Arc::new(AtomicUsize::new(0));
    let (times, count, mut last_tick) = (send_times.clone(), timely_count.clone(), 0);
    let receivers = Receivers::start(sockets, move |bytes| {
        for run in bytes.chunks_exact(RUN_BYTES).filter(|run| run[1..] == run[..RUN_BYTES - 1]) {
            if let Some(time) = times.get(usize::from(run[0])).and_then(OnceLock::get)
                && run[0] > last_tick
            {
                last_tick = run[0];
                count.fetch_add(usize::from(time.elapsed() <= MAX_DELAY), Ordering::Relaxed);
            }
        }
        Ok(())
    });
    thread::sleep(SUBSCRIPTION_DELAY);
    run_ticks(|tick| {
        send_times[tick as usize].get_or_init(Instant::now);
        publish(&[tick as u8; VALUE_BYTES])
    })?;
    thread::sleep(MAX_DELAY);
    drop(process);
    receivers.join_threads()?;
    Ok(timely_count.load(Ordering::Relaxed) as f64 / delivery_count as f64)
}

fn find_free_address() -> Result<SocketAddr> {
    Ok(TcpListener::bind("127.0.0.1:0")?.local_addr()?)
}

fn open_socket(address: SocketAddr, request: &str) -> Result<TcpStream> {
    let mut socket = TcpStream::connect(address)?;
    socket.set_nodelay(true)?;
    socket.write_all(request.as_bytes())?;
    Ok(socket)
}

/// Its delay includes the executor's, which the others do not have.
fn start_relay<'a>(
    mut command: Command,
    cluster: &Cluster,
    game: &'a Delegation,
    count: usize,
) -> Result<Broadcaster<'a>> {
    let runtime = tokio::runtime::Handle::current();
    let publish = move |value: &[u8]| {
        Ok(runtime.block_on(game.apply(Transaction::new().put("state", value))).map(drop)?)
    };
    // A snapshot must not look like a tick.
    publish(b"")?;
    let node = cluster.get_node(NodeId::Relay(0));
    command.args(&node.command);
    let process = ServerProcess::start(command, node.address.parse()?)?;
    thread::sleep(SUBSCRIPTION_DELAY);
    Ok(Broadcaster {
        process,
        sockets: connect_spectators(cluster, game, count)?,
        publish: Box::new(publish),
    })
}

fn start_nats(mut command: Command, program: &Path, count: usize) -> Result<Broadcaster<'static>> {
    const CONNECT: &str = "CONNECT {\"verbose\":false}\r\n";
    let address = find_free_address()?;
    command.arg(program).args(["--addr", "127.0.0.1", "--port", &address.port().to_string()]);
    let process = ServerProcess::start(command, address)?;
    let subscribe = |_| open_socket(address, &format!("{CONNECT}SUB match 1\r\n"));
    let sockets = (0..count).map(subscribe).collect::<Result<_>>()?;
    let mut publisher = open_socket(address, CONNECT)?;
    let publish = move |value: &[u8]| {
        let header = format!("PUB match {}\r\n", value.len());
        Ok(publisher.write_all(&[header.as_bytes(), value, b"\r\n"].concat())?)
    };
    Ok(Broadcaster { process, sockets, publish: Box::new(publish) })
}

fn start_colyseus(mut command: Command, count: usize) -> Result<Broadcaster<'static>> {
    /// A masked binary message with the protocol's `JOIN_ROOM`.
    const JOIN_ACKNOWLEDGEMENT: [u8; 7] = [0x82, 0x81, 0, 0, 0, 0, 10];
    let address = find_free_address()?;
    command.args(["node", concat!(env!("CARGO_MANIFEST_DIR"), "/colyseus/broadcast.js")]);
    command.args([address.port().to_string(), count.to_string()]);
    command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::inherit());
    let mut process = ServerProcess::start(command, address)?;
    let join_room = |path: std::io::Result<String>| {
        let mut socket = open_socket(
            address,
            &format!(
                "GET {} HTTP/1.1\r\nhost: {address}\r\nconnection: upgrade\r\nupgrade: websocket\r\n\
             sec-websocket-version: 13\r\nsec-websocket-key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n",
                path?
            ),
        )?;
        let (mut input, mut buffer) = (Vec::new(), [0; 1024]);
        while !input.windows(5).any(|bytes| bytes == b"\r\n\r\n\x82") {
            let length = socket.read(&mut buffer)?;
            ensure!(length > 0, "Colyseus answered {:?}", String::from_utf8_lossy(&input));
            input.extend_from_slice(&buffer[..length]);
        }
        socket.write_all(&JOIN_ACKNOWLEDGEMENT)?;
        Ok(socket)
    };
    let paths = BufReader::new(process.0.stdout.as_mut().context("no output")?).lines();
    let sockets: Vec<_> = paths.take(count).map(join_room).collect::<Result<_>>()?;
    ensure!(sockets.len() == count, "Colyseus reserved {} of {count} seats", sockets.len());
    let mut input = process.0.stdin.take().context("no input")?;
    let publish = move |value: &[u8]| Ok(writeln!(input, "{} {}", value[0], value.len())?);
    Ok(Broadcaster { process, sockets, publish: Box::new(publish) })
}
