//! Compares replicating write sets with replicating inputs, which the standby then runs itself.
//!
//! A primary runs a tick and an input of each of 10,000 matches, and sends them over loopback TCP
//! in batches. The standby acknowledges a batch once it has applied it. Both must end equal.

use std::error::Error;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::time::{Duration, Instant};

use leasehold_protocol::limits::DEFAULT_FUEL;
use leasehold_protocol::{KeyList, KeyTable, RecordSet, Sequence, apply_write_set};
use leasehold_runtime::{Call, Cause, Output, Program};
use leasehold_skirmish::{MODULE, rules};
use rand::prelude::*;

type Result<T> = std::result::Result<T, Box<dyn Error + Send + Sync>>;

const MATCH_COUNT: usize = 10_000;
const TICKS_PER_SECOND: usize = 10;
const PLAYED_SECONDS: usize = 5;
const CALLS_PER_BATCH: usize = 100;
const CALL_COUNT: usize = 2 * MATCH_COUNT * TICKS_PER_SECOND * PLAYED_SECONDS;

#[derive(Clone, Copy, Debug)]
enum Design {
    WriteSets,
    Inputs,
}

struct Replica {
    program: Program,
    keys: KeyTable,
    matches: Vec<RecordSet>,
    /// Consecutive pairs of calls belong to consecutive matches.
    call_count: usize,
}

impl Replica {
    fn new() -> Result<Self> {
        let mut random = StdRng::seed_from_u64(1);
        let create_match = |_| (0..50).map(|_| Some(random.random::<[u8; 64]>())).collect();
        Ok(Self {
            program: Program::compile(MODULE)?,
            keys: KeyTable::new(KeyList::new((0..50).map(|index| format!("unit/{index}")))?),
            matches: (0..MATCH_COUNT).map(create_match).collect(),
            call_count: 0,
        })
    }

    /// `entry` is the call's random seed and its input. A tick has no input.
    fn run_call(&mut self, entry: &[u8], output: &mut Output) -> Result<()> {
        let (seed, input) = entry.split_first_chunk().ok_or("the entry has no seed")?;
        let period = Duration::from_secs(1) / TICKS_PER_SECOND as u32;
        let call = Call {
            cause: match input {
                [] => Cause::Tick { number: 1, elapsed_periods: 1, period },
                _ => Cause::Input { slot: 1, input },
            },
            sequence: Sequence(1),
            random_seed: u64::from_le_bytes(*seed),
            fuel_limit: DEFAULT_FUEL.into(),
            connected_slots: 0,
            keys: &self.keys,
            records: &self.matches[self.call_count / 2 % MATCH_COUNT],
        };
        self.program.run_call(&call, output)?;
        self.apply_writes(&output.operations)
    }

    fn apply_writes(&mut self, writes: &[u8]) -> Result<()> {
        let records = &mut self.matches[self.call_count / 2 % MATCH_COUNT];
        self.call_count += 1;
        Ok(apply_write_set(&mut self.keys, records, (&mut Vec::new(), ()), writes, |_, _, _| {})?)
    }
}

/// Also returns the time from the arrival of each batch to its acknowledgement.
fn run_standby(
    design: Design,
    mut replica: Replica,
    mut stream: TcpStream,
) -> Result<(Replica, Duration)> {
    let (mut batch, mut output, mut busy_time) = (Vec::new(), Output::default(), Duration::ZERO);
    while replica.call_count < CALL_COUNT {
        let mut length = [0; 4];
        stream.read_exact(&mut length)?;
        let start = Instant::now();
        batch.resize(u32::from_le_bytes(length) as usize, 0);
        stream.read_exact(&mut batch)?;
        let mut entries = &batch[..];
        while let Some((length, rest)) = entries.split_first_chunk() {
            let entry;
            (entry, entries) = rest.split_at(u16::from_le_bytes(*length).into());
            match design {
                Design::WriteSets => replica.apply_writes(entry)?,
                Design::Inputs => replica.run_call(entry, &mut output)?,
            }
        }
        stream.write_all(&[0])?;
        busy_time += start.elapsed();
    }
    Ok((replica, busy_time))
}

fn measure_design(design: Design) -> Result<()> {
    let (mut primary, standby) = (Replica::new()?, Replica::new()?);
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let (mut stream, accepted) =
        (TcpStream::connect(listener.local_addr()?)?, listener.accept()?.0);
    stream.set_nodelay(true).and(accepted.set_nodelay(true))?;
    let standby = std::thread::spawn(move || run_standby(design, standby, accepted));
    let (mut random, mut output) = (StdRng::seed_from_u64(2), Output::default());
    let (mut byte_count, mut busy_time, mut delays) = (0, Duration::ZERO, Vec::new());
    while primary.call_count < CALL_COUNT {
        let (start, mut batch) = (Instant::now(), vec![0; 4]);
        for index in 0..CALLS_PER_BATCH {
            let input =
                &random.random::<u128>().to_le_bytes()[..8 + index % 2 * rules::INPUT_BYTES];
            primary.run_call(input, &mut output)?;
            let entry = match design {
                Design::WriteSets => &output.operations,
                Design::Inputs => input,
            };
            batch.extend((entry.len() as u16).to_le_bytes());
            batch.extend(entry);
        }
        let length = batch.len() as u32 - 4;
        batch[..4].copy_from_slice(&length.to_le_bytes());
        stream.write_all(&batch)?;
        let sent_at = Instant::now();
        stream.read_exact(&mut [0])?;
        delays.push(sent_at.elapsed());
        busy_time += sent_at - start;
        byte_count += batch.len();
    }
    let (standby, standby_time) = standby.join().expect("the standby does not panic")?;
    assert!(primary.matches == standby.matches, "the replicas differ with {design:?}");
    delays.sort();
    let [primary_cores, standby_cores, megabytes] =
        [busy_time.as_secs_f64(), standby_time.as_secs_f64(), byte_count as f64 / 1e6]
            .map(|total| total / PLAYED_SECONDS as f64);
    let [p50, p99] = [50, 99].map(|percent| delays[delays.len() * percent / 100]);
    println!(
        "| {design:?} | {primary_cores:.2} | {standby_cores:.2} | {megabytes:.1} | {p50:.0?}, {p99:.0?} |"
    );
    Ok(())
}

fn main() -> Result<()> {
    println!("| Design | Primary's cores | Standby's cores | MB/s | Acknowledgement: p50, p99 |");
    println!("|---|---|---|---|---|");
    [Design::WriteSets, Design::Inputs].repeat(3).into_iter().try_for_each(measure_design)
}
