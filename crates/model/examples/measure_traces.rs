//! Trains a model on one recorded game trace, and reports bytes and times on another.
//!
//! A trace is gzip JSON Lines: `{"match": N, "tick": T, "put": {"key": "base64"}, "delete": ["key"]}`.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use clap::Parser;
use leasehold_model::{ModelEncoder, Sample, train_model};
use leasehold_protocol::{DeltaEncoder, RecordSet};
use rand::prelude::*;

#[derive(Parser)]
struct Arguments {
    training: PathBuf,
    test: PathBuf,
    /// The ticks between a base and its checkpoint.
    #[arg(long, default_value_t = 30)]
    ticks: usize,
    /// The same for the training samples, which take these values in turn [default: --ticks]
    #[arg(long, value_delimiter = ',')]
    training_ticks: Vec<usize>,
    /// Lets a checkpoint span the end of a match and its start, as in a scenario.
    #[arg(long)]
    wrap: bool,
    /// The training samples' ticks vary by up to this fraction, as the commit lag does.
    #[arg(long, default_value_t = 0.2)]
    spread: f64,
    /// Chooses the training samples.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// The bytes of the training samples. The default is the least that a busy executor collects.
    #[arg(long, default_value_t = leasehold_model::MAX_SAMPLE_BYTES / 2)]
    sample_bytes: usize,
    /// How often each checkpoint is timed.
    #[arg(long, default_value_t = 40)]
    pass_count: usize,
    /// The checkpoints that are timed. With 40,000, their records miss the caches, as on a node.
    #[arg(long, default_value_t = 2000)]
    test_count: usize,
}

#[derive(serde::Deserialize)]
struct Tick {
    r#match: usize,
    #[serde(default)]
    put: BTreeMap<String, String>,
    #[serde(default)]
    delete: Vec<String>,
}

/// Returns the state of each match after each of its ticks.
fn load_trace(path: &Path) -> Result<Vec<Vec<RecordSet>>> {
    let mut matches = BTreeMap::<usize, Vec<Tick>>::new();
    for line in BufReader::new(flate2::read::GzDecoder::new(File::open(path)?)).lines() {
        let tick: Tick = serde_json::from_str(&line?)?;
        matches.entry(tick.r#match).or_default().push(tick);
    }
    let replay_match = |ticks: &Vec<Tick>| {
        let keys = ticks.iter().flat_map(|tick| tick.put.keys());
        let mut values: BTreeMap<_, Option<Vec<u8>>> = keys.map(|key| (key, None)).collect();
        let mut states = Vec::new();
        for tick in ticks {
            values.extend(tick.delete.iter().map(|key| (key, None)));
            for (key, value) in &tick.put {
                values.insert(key, Some(BASE64_STANDARD.decode(value)?));
            }
            states.push(RecordSet::copy_values(values.values().map(Option::as_deref)));
        }
        Ok(states)
    };
    matches.values().map(replay_match).collect()
}

fn draw_sample(
    matches: &[Vec<RecordSet>],
    tick_count: usize,
    wrap: bool,
    rng: &mut StdRng,
) -> Sample {
    let states = matches.choose(rng).expect("the trace has a match");
    let start = rng.random_range(0..states.len() - if wrap { 0 } else { tick_count });
    let [base, current] =
        [start, start + tick_count].map(|tick| states[tick % states.len()].clone());
    Sample { base, current, transaction_count: tick_count as u64 }
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let Arguments { ticks, wrap, spread, seed, sample_bytes, pass_count, test_count, .. } =
        arguments;
    let (training, test) = (load_trace(&arguments.training)?, load_trace(&arguments.test)?);
    let (mut rng, mut means) =
        (StdRng::seed_from_u64(seed), arguments.training_ticks.iter().cycle());
    let (mut samples, mut byte_count) = (Vec::new(), 0);
    while byte_count < sample_bytes {
        let mean = means.next().copied().unwrap_or(ticks);
        let margin = (mean as f64 * spread) as usize;
        let tick_count = rng.random_range(mean - margin..=mean + margin);
        samples.push(draw_sample(&training, tick_count, wrap, &mut rng));
        byte_count += samples[samples.len() - 1].count_bytes();
    }
    let start = Instant::now();
    let model = train_model(&samples);
    println!("{model:?} from {} samples in {:.2?}", samples.len(), start.elapsed());

    let mut rng = StdRng::seed_from_u64(2);
    let mut samples: Vec<_> =
        (0..test_count).map(|_| draw_sample(&test, ticks, wrap, &mut rng)).collect();
    // In the order of their allocation, the hardware would prefetch them.
    samples.shuffle(&mut rng);
    let (mut plain_encoder, mut model_encoder) = (DeltaEncoder::default(), ModelEncoder::default());
    let (plain, plain_time) =
        time_each(&samples, pass_count, |Sample { base, current, .. }| {
            let mut delta = Vec::new();
            plain_encoder.encode_delta(base, current, &mut delta);
            delta
        });
    let (modeled, encode_time) = time_each(&samples, pass_count, |sample| {
        let mut delta = Vec::with_capacity(256);
        model_encoder.encode_delta(&model, sample.as_change(), &mut delta);
        delta
    });
    let pairs: Vec<_> = samples.iter().zip(&modeled).collect();
    let (results, decode_time) = time_each(&pairs, pass_count, |(sample, delta)| {
        model.apply_delta(&sample.base, sample.transaction_count, delta)
    });
    for (result, sample) in results.into_iter().zip(&samples) {
        ensure!(result?.0 == sample.current, "the decoded records differ");
    }
    let [plain, modeled] =
        [plain, modeled].map(|all| all.concat().len() as f64 / test_count as f64);
    println!(
        "{plain:.0} B plain in {plain_time:.1?}; {modeled:.1} B modeled ({:.2}x) in \
         {encode_time:.1?}, decoded in {decode_time:.1?}",
        plain / modeled
    );
    Ok(())
}

/// Returns the results, and the mean time of one call. Each batch counts with its fastest pass,
/// which leaves out most disturbances by other processes.
#[inline(never)]
fn time_each<T, R>(
    inputs: &[T],
    pass_count: usize,
    mut function: impl FnMut(&T) -> R,
) -> (Vec<R>, Duration) {
    const BATCH_SIZE: usize = 20;
    let mut best_times = vec![Duration::MAX; inputs.len().div_ceil(BATCH_SIZE)];
    let mut results = Vec::new();
    for _ in 0..pass_count {
        results.clear();
        for (batch, best_time) in inputs.chunks(BATCH_SIZE).zip(&mut best_times) {
            let start = Instant::now();
            results.extend(batch.iter().map(&mut function));
            *best_time = start.elapsed().min(*best_time);
        }
    }
    (results, best_times.iter().sum::<Duration>() / inputs.len() as u32)
}
