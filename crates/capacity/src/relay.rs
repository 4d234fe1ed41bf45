//! Compares a relay's processor time per delivery with that of a bare `send` of as many bytes.
//!
//! Both have the same receivers, which only count frames. Loopback charges a packet's whole path to
//! its sender.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::Args;
use leasehold_client::{Client, Delegation, Transaction};
use leasehold_cluster::{Cluster, ClusterOptions, NodeId};
use leasehold_os::read_thread_clock;
use leasehold_protocol::parse_token;
use leasehold_protocol::wire::{
    Hello, ObserverStart, RelayRequest, append_frame, append_value, take_frame,
};
use mio::{Events, Interest, Poll, Token};

const TICK_INTERVAL: Duration = Duration::from_millis(100);
const TICK_COUNT: u32 = 100;
/// What changes in a recorded tick of 50 units.
const VALUE_BYTES: usize = 180;
/// For each receiving thread, and for each thread of the bare sender.
const CONNECTIONS_PER_THREAD: usize = 512;

#[derive(Args)]
pub struct RelayOptions {
    /// The bare sender has both ends of its connections, so it needs twice as many open files.
    #[arg(long, default_value_t = 8000)]
    spectators: usize,
    #[arg(long, default_value_t = 3)]
    runs: usize,
}

#[derive(Default)]
struct Totals {
    frame_count: AtomicU64,
    byte_count: AtomicU64,
}

impl Totals {
    fn read_counts(&self) -> [u64; 2] {
        [&self.frame_count, &self.byte_count].map(|count| count.load(Ordering::Relaxed))
    }
}

/// Starts threads that read `sockets` until those have ended.
fn start_receivers(
    mut sockets: Vec<TcpStream>,
) -> (Arc<Totals>, Vec<thread::JoinHandle<Result<()>>>) {
    let (totals, mut threads) = (Arc::<Totals>::default(), Vec::new());
    while !sockets.is_empty() {
        let share = sockets.split_off(sockets.len().saturating_sub(CONNECTIONS_PER_THREAD));
        let totals = totals.clone();
        threads.push(thread::spawn(move || count_frames(share, &totals)));
    }
    (totals, threads)
}

fn count_frames(sockets: Vec<TcpStream>, totals: &Totals) -> Result<()> {
    let (mut poll, mut events, mut buffer) =
        (Poll::new()?, Events::with_capacity(1024), [0; 1 << 16]);
    let mut connections = Vec::new();
    for socket in sockets {
        socket.set_nonblocking(true)?;
        let mut socket = mio::net::TcpStream::from_std(socket);
        poll.registry().register(&mut socket, Token(connections.len()), Interest::READABLE)?;
        connections.push((socket, Vec::new()));
    }
    loop {
        poll.poll(&mut events, None)?;
        for event in &events {
            if event.is_read_closed() {
                return Ok(());
            }
            let (socket, input) = &mut connections[event.token().0];
            let length = socket.read(&mut buffer).unwrap_or(0);
            input.extend_from_slice(&buffer[..length]);
            let mut rest = &input[..];
            while take_frame(&mut rest, buffer.len())?.is_some() {
                totals.frame_count.fetch_add(1, Ordering::Relaxed);
            }
            input.drain(..input.len() - rest.len());
            totals.byte_count.fetch_add(length as u64, Ordering::Relaxed);
        }
    }
}

fn run_ticks(mut run_tick: impl FnMut(u32) -> Result<()>) -> Result<()> {
    let start_time = Instant::now();
    (1..=TICK_COUNT).try_for_each(|tick| {
        run_tick(tick)?;
        thread::sleep(
            (start_time + tick * TICK_INTERVAL).saturating_duration_since(Instant::now()),
        );
        Ok(())
    })
}

impl RelayOptions {
    pub fn print_comparison(&self, binary: &Path) -> Result<()> {
        let directory = tempfile::tempdir()?;
        let options = ClusterOptions::new(binary, directory.path());
        let cluster =
            Cluster::start(ClusterOptions { executor_count: 1, relay_count: 1, ..options })?;
        let runtime = tokio::runtime::Runtime::new()?;
        let _context = runtime.enter();
        let client = Client::new(&cluster.get_profile())?;
        let game = runtime.block_on(client.delegate("match").keys(["state"]).into_future())?;
        println!(
            "| Relay, µs per update | Writes per update | Bare `send`, µs | Ratio |\n|---|---|---|---|"
        );
        for _ in 0..self.runs {
            let (relay_time, [frame_count, byte_count]) = self.measure_relay(&cluster, &game)?;
            let bare_time = self.measure_bare_sends((byte_count / frame_count) as usize)?;
            let delivery_count = self.spectators as f64 * f64::from(TICK_COUNT);
            let [relay_us, bare_us] =
                [relay_time, bare_time].map(|time| time.as_secs_f64() * 1e6 / delivery_count);
            let (write_count, ratio) = (frame_count as f64 / delivery_count, relay_us / bare_us);
            println!("| {relay_us:.1} | {write_count:.2} | {bare_us:.1} | {ratio:.2} |");
        }
        Ok(())
    }

    /// Returns the time of the whole process, and the frames and bytes that arrived meanwhile.
    fn measure_relay(&self, cluster: &Cluster, game: &Delegation) -> Result<(Duration, [u64; 2])> {
        let (relay, chain_id) = (NodeId::Relay(0), cluster.get_profile().chain_id);
        let token = parse_token(game.issue_observer_token(Duration::from_secs(600))?.as_bytes())?;
        let start = ObserverStart {
            position: None,
            min_delegation: game.get_number(),
            is_subscribed: true,
        };
        let mut request = Vec::new();
        append_frame(&mut request, |output| {
            output.extend(Hello { chain_id, nonce: [0; 16] }.encode())
        });
        append_frame(&mut request, |output| {
            append_value(output, &RelayRequest::Observe { token, start })
        });
        let connect = |_| {
            let mut socket = TcpStream::connect(&cluster.get_node(relay).address)?;
            socket.write_all(&request).map(|()| socket)
        };
        let (totals, receivers) =
            start_receivers((0..self.spectators).map(connect).collect::<Result<_, _>>()?);
        thread::sleep(Duration::from_secs(2));
        let (start_time, start_counts) = (cluster.get_usage(relay).cpu_time, totals.read_counts());
        run_ticks(|tick| {
            let applied = game.apply(Transaction::new().put("state", [tick as u8; VALUE_BYTES]));
            Ok(tokio::runtime::Handle::current().block_on(applied).map(drop)?)
        })?;
        let (time, counts) = (cluster.get_usage(relay).cpu_time - start_time, totals.read_counts());
        let counts = [0, 1].map(|index| counts[index] - start_counts[index]);
        let expected_bytes = (self.spectators * TICK_COUNT as usize * VALUE_BYTES) as u64;
        ensure!(counts[1] >= expected_bytes, "{} of {expected_bytes} bytes arrived", counts[1]);
        cluster.kill_node(relay)?;
        receivers.into_iter().try_for_each(|thread| thread.join().expect("it does not panic"))?;
        cluster.restart_node(relay)?;
        Ok((time, counts))
    }

    fn measure_bare_sends(&self, frame_bytes: usize) -> Result<Duration> {
        let listener = TcpListener::bind("127.0.0.1:0")?;
        let (mut senders, mut sockets, mut frame) = (Vec::new(), Vec::new(), Vec::new());
        for _ in 0..self.spectators {
            sockets.push(TcpStream::connect(listener.local_addr()?)?);
            senders.push(listener.accept()?.0);
        }
        senders.iter().try_for_each(|socket| socket.set_nodelay(true))?;
        append_frame(&mut frame, |output| output.resize(frame_bytes, 0));
        let (_, receivers) = start_receivers(sockets);
        let time = thread::scope(|scope| {
            let send_ticks = |share: &[TcpStream]| {
                let start_time = read_thread_clock();
                run_ticks(|_| {
                    Ok(share.iter().try_for_each(|mut socket| socket.write_all(&frame))?)
                })?;
                anyhow::Ok(read_thread_clock() - start_time)
            };
            let shares = senders.chunks(CONNECTIONS_PER_THREAD);
            let threads: Vec<_> =
                shares.map(|share| scope.spawn(move || send_ticks(share))).collect();
            threads.into_iter().map(|thread| thread.join().expect("it does not panic")).sum()
        });
        drop(senders);
        receivers.into_iter().try_for_each(|thread| thread.join().expect("it does not panic"))?;
        time
    }
}
