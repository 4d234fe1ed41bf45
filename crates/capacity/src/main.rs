//! Finds how many matches one core serves at a p99 acknowledgement of 5 ms: for an executor, for
//! Valkey, and for a bare TCP server. `scripts/compare-capacity` builds and runs it.

mod bare;
mod broadcast;
mod exhausting_programs;
mod failover;
mod fan_out;
mod feed;
mod isolation;
mod load;
mod operations;
mod probe;
mod program_isolation;
mod reads;
mod relay;
mod valkey_cluster;
mod workload;

use std::net::SocketAddr;
use std::num::NonZeroUsize;

use anyhow::Result;
use clap::{Parser, Subcommand, ValueEnum};
use leasehold_os::{raise_open_file_limit, reserve_cores};

use crate::probe::ProbeOptions;
use crate::workload::{Server, Shape};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const MAX_P99_MS: f64 = 5.0;
const SEARCH_STEP: f64 = 1.25;
/// The search ends when a failing load is within this factor of a passing one.
const RESOLUTION: f64 = 1.12;
/// A failure below this latency may be noise from the machine, so the probe is repeated once.
const MAX_RETRIED_P99_MS: f64 = 50.0;
const MIN_MATCH_COUNT: usize = 32;

#[derive(Parser)]
#[command(about)]
struct Arguments {
    #[command(subcommand)]
    command: Option<Command>,
    #[arg(
        long,
        value_delimiter = ',',
        default_value = "guarded,match-server,single-update,per-player"
    )]
    shapes: Vec<Shape>,
    #[arg(long, value_delimiter = ',', default_value = "leasehold,bare,valkey,valkey-packed")]
    servers: Vec<Server>,
    /// The first load of every search. The default depends on the server and the shape.
    #[arg(long, value_name = "MATCHES")]
    start: Option<usize>,
    /// The searches per server and shape. Their median is reported, with their range.
    #[arg(long, default_value = "3")]
    searches: NonZeroUsize,
    /// Measure only the first load.
    #[arg(long)]
    no_search: bool,
    #[command(flatten)]
    probe: ProbeOptions,
}

#[derive(Subcommand)]
enum Command {
    /// Time every operation through the SDK, the command line and HTTP instead.
    Operations,
    /// Time a quiet match beside a hot one, and beside a client that stops reading, instead.
    Isolation,
    /// Time a quiet match beside programs that exhaust each limit, instead.
    ProgramIsolation,
    /// Time the failovers of Leasehold and of Valkey Cluster instead.
    Failover {
        /// The kills, and the pauses, of each system.
        #[arg(long, default_value = "11")]
        faults: NonZeroUsize,
    },
    /// Time the feed of changes against an etcd watch, a key's history and the sink instead.
    Feed(feed::FeedOptions),
    /// Compare the cost of a relay's delivery with that of a bare `send` instead.
    Relay(relay::RelayOptions),
    /// Find the largest audience of one core of a relay, of NATS and of Colyseus instead.
    Broadcast(broadcast::BroadcastOptions),
    /// Measure the cost of HTTP reads and of watchers on a ledger node instead.
    Reads(reads::ReadOptions),
    /// Run the bare server.
    BareServer { address: SocketAddr, match_count: usize },
}

/// Returns where the search starts, or `None` if the server has no such form.
fn get_first_load(server: Server, shape: Shape) -> Option<usize> {
    Some(match (server, shape) {
        (Server::Leasehold, Shape::MatchServer) => 50_000,
        (Server::Leasehold, Shape::SingleUpdate) => 20_000,
        (Server::Bare, Shape::MatchServer) => 80_000,
        (Server::Bare, Shape::SingleUpdate) => 40_000,
        (Server::Leasehold | Server::Bare, Shape::PerPlayer) => 1000,
        (Server::Valkey, Shape::MatchServer) => 3000,
        (Server::Valkey, Shape::SingleUpdate) => 1200,
        (Server::Valkey, Shape::PerPlayer) => 640,
        (Server::ValkeyPacked, Shape::MatchServer) => 50_000,
        (Server::Leasehold, Shape::Guarded) => 50_000,
        (Server::ValkeyPacked, Shape::Guarded) => 12_000,
        (Server::ValkeyPacked, _) | (_, Shape::Guarded) => return None,
    })
}

/// Returns the highest passing load that it finds, or 0.
fn search_capacity(
    first_load: usize,
    mut is_passing: impl FnMut(usize) -> Result<bool>,
) -> Result<usize> {
    let (mut passing, mut failing, mut load) = (None, None, first_load as f64);
    while load >= MIN_MATCH_COUNT as f64 {
        *(if is_passing(load.round() as usize)? { &mut passing } else { &mut failing }) =
            Some(load);
        load = match (passing, failing) {
            (Some(low), Some(high)) if high <= low * RESOLUTION => return Ok(low.round() as usize),
            (Some(low), Some(high)) => (low * high).sqrt(),
            (Some(_), None) => load * SEARCH_STEP,
            (None, _) => load / SEARCH_STEP,
        };
    }
    Ok(0)
}

fn get_name(value: impl ValueEnum) -> String {
    value.to_possible_value().expect("no variant is hidden").get_name().to_owned()
}

fn find_capacity(arguments: &Arguments, server: Server, shape: Shape) -> Result<Option<usize>> {
    let Some(default_load) = get_first_load(server, shape) else { return Ok(None) };
    let measure = |load| {
        let p99_ms = arguments.probe.measure_latency(server, shape, load)?;
        eprintln!("{} {}: {load} matches, p99 {p99_ms:.2} ms", get_name(shape), get_name(server));
        anyhow::Ok(p99_ms)
    };
    let is_passing = |load| {
        let p99_ms = measure(load)?;
        Ok(p99_ms <= MAX_P99_MS || (p99_ms < MAX_RETRIED_P99_MS && measure(load)? <= MAX_P99_MS))
    };
    let first_load = arguments.start.unwrap_or(default_load);
    if arguments.no_search {
        return Ok(Some(if measure(first_load)? <= MAX_P99_MS { first_load } else { 0 }));
    }
    search_capacity(first_load, is_passing).map(Some)
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    raise_open_file_limit();
    match arguments.command {
        Some(Command::BareServer { address, match_count }) => {
            Ok(bare::run_bare_server(address, match_count)?)
        }
        Some(Command::Failover { faults }) => {
            failover::compare_failovers(&arguments.probe, faults.get())
        }
        Some(Command::Feed(options)) => {
            options.print_comparison(&arguments.probe.leasehold.canonicalize()?)
        }
        Some(Command::Relay(options)) => {
            options.print_comparison(&arguments.probe.leasehold.canonicalize()?)
        }
        Some(Command::Broadcast(options)) => {
            reserve_cores(&[arguments.probe.core])?;
            options
                .print_comparison(&arguments.probe.leasehold.canonicalize()?, arguments.probe.core)
        }
        Some(Command::Reads(options)) => {
            options.print_costs(&arguments.probe.leasehold.canonicalize()?)
        }
        Some(Command::Operations) => {
            operations::time_operations(&arguments.probe.leasehold.canonicalize()?)
        }
        Some(Command::ProgramIsolation) => {
            reserve_cores(&[arguments.probe.core])?;
            program_isolation::measure_isolation(
                &arguments.probe.leasehold.canonicalize()?,
                arguments.probe.core,
            )
        }
        Some(Command::Isolation) => {
            reserve_cores(&[arguments.probe.core])?;
            isolation::measure_isolation(
                &arguments.probe.leasehold.canonicalize()?,
                arguments.probe.core,
            )
        }
        None => compare_capacities(&arguments),
    }
}

fn compare_capacities(arguments: &Arguments) -> Result<()> {
    reserve_cores(&[arguments.probe.core])?;
    let mut rows = Vec::new();
    for &shape in &arguments.shapes {
        let mut results: [Vec<usize>; 4] = Default::default();
        // The servers alternate, so that a slow period of the machine affects all of them.
        for &server in std::iter::repeat_n(&arguments.servers, arguments.searches.get()).flatten() {
            results[server as usize].extend(find_capacity(arguments, server, shape)?);
        }
        results.iter_mut().for_each(|counts| counts.sort_unstable());
        let get_median = |counts: &Vec<usize>| counts.get(counts.len() / 2).copied();
        let [leasehold, bare, valkey, packed] = results.each_ref().map(get_median);
        let ratios = [valkey.max(packed), bare].map(|other| {
            leasehold.zip(other).map(|(own, other)| format!("{:.2}", own as f64 / other as f64))
        });
        let cells = results.iter().map(|counts| {
            Some(format!("{} ({} to {})", get_median(counts)?, counts.first()?, counts.last()?))
        });
        let cells: Vec<_> = cells.chain(ratios).map(Option::unwrap_or_default).collect();
        rows.push(format!("| {} | {} |", get_name(shape), cells.join(" | ")));
    }
    println!("Matches per core at a p99 acknowledgement of {MAX_P99_MS} ms\n");
    println!(
        "| Shape | Leasehold | Bare server | Valkey, per record | Valkey, packed \
         | Leasehold / best Valkey | Leasehold / bare |\n|---|---|---|---|---|---|---|\n{}",
        rows.join("\n")
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_a_passing_load_within_the_resolution_from_either_side() {
        for capacity in [100, 999, 1000, 7777] {
            let found = search_capacity(1000, |load| Ok(load <= capacity)).unwrap();
            assert!(found <= capacity && found as f64 * RESOLUTION > capacity as f64);
        }
        assert_eq!(search_capacity(1000, |_| Ok(false)).unwrap(), 0);
    }
}
