//! Compares a relay's processor time per delivery with that of a bare `send` of as many bytes.
//!
//! Both have the same receivers, which only count frames. Loopback charges a packet's whole path to
//! its sender.

use std::io::Write;
use std::net::TcpStream;
use std::path::Path;
use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::Args;
use leasehold_client::{Client, Delegation, Transaction};
use leasehold_cluster::{Cluster, ClusterOptions, NodeId};
use leasehold_protocol::parse_token;
use leasehold_protocol::wire::{Hello, ObserverStart, RelayRequest, append_frame, append_value};

use crate::fan_out::{Receivers, TICK_COUNT, measure_bare_sends, run_ticks};

/// What changes in a recorded tick of 50 units.
pub const VALUE_BYTES: usize = 180;

#[derive(Args)]
pub struct RelayOptions {
    /// The bare sender has both ends of its connections, so it needs twice as many open files.
    #[arg(long, default_value_t = 8000)]
    spectators: usize,
    #[arg(long, default_value_t = 3)]
    runs: usize,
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
            let bare_time =
                measure_bare_sends(self.spectators, (byte_count / frame_count) as usize)?;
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
        let relay = NodeId::Relay(0);
        let (totals, receivers) =
            Receivers::count_frames(connect_spectators(cluster, game, self.spectators)?);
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
        receivers.join_threads()?;
        cluster.restart_node(relay)?;
        Ok((time, counts))
    }
}

pub fn connect_spectators(
    cluster: &Cluster,
    game: &Delegation,
    count: usize,
) -> Result<Vec<TcpStream>> {
    let (relay, chain_id) = (NodeId::Relay(0), cluster.get_profile().chain_id);
    let token = parse_token(game.issue_observer_token(Duration::from_secs(600))?.as_bytes())?;
    let start =
        ObserverStart { position: None, min_delegation: game.get_number(), is_subscribed: true };
    let mut request = Vec::new();
    append_frame(&mut request, |output| output.extend(Hello { chain_id, nonce: [0; 16] }.encode()));
    append_frame(&mut request, |output| {
        append_value(output, &RelayRequest::Observe { token, start })
    });
    let connect = |_| {
        let mut socket = TcpStream::connect(&cluster.get_node(relay).address)?;
        socket.write_all(&request).map(|()| socket)
    };
    Ok((0..count).map(connect).collect::<Result<_, _>>()?)
}
