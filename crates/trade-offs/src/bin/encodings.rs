//! Compares checkpoint encodings by size and CPU time. Every decoded result is checked.

use std::time::Instant;

use leasehold_protocol::{DeltaEncoder, RecordSet, apply_delta};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use zstd::zstd_safe::{CCtx, CParameter, DCtx, DParameter, FrameFormat};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const MATCH_COUNT: usize = 500;
/// The ticks between two checkpoints at a lag of 3 s.
const TICK_COUNT: usize = 30;
const SIGN_BITS: u64 = 0x8080_8080_8080_8080;

type Values = Vec<Vec<u8>>;

fn add_steps(random: &mut SmallRng, field: &mut [u8], max_step: i64, probability: f64) {
    let mut bytes = [0; 8];
    bytes[..field.len()].copy_from_slice(field);
    let steps = (0..TICK_COUNT).map(|_| {
        random.random_range(-max_step..=max_step) * i64::from(random.random_bool(probability))
    });
    let value = i64::from_le_bytes(bytes).wrapping_add(steps.sum());
    field.copy_from_slice(&value.to_le_bytes()[..field.len()]);
}

/// Position, heading, health, score, and the number of the last tick.
fn update_unit(random: &mut SmallRng, record: &mut [u8]) {
    record[8..20].chunks_mut(4).for_each(|axis| add_steps(random, axis, 4, 1.0));
    add_steps(random, &mut record[20..22], 20, 0.5);
    add_steps(random, &mut record[22..24], 10, 0.01);
    add_steps(random, &mut record[24..32], 50, 0.005);
    let tick =
        u32::from_le_bytes(record[32..36].try_into().unwrap()).wrapping_add(TICK_COUNT as u32);
    record[32..36].copy_from_slice(&tick.to_le_bytes());
}

fn update_by_layout(random: &mut SmallRng, layout: usize, record: &mut [u8]) {
    match layout {
        0 => update_unit(random, record),
        1 => record[1..13].chunks_mut(2).for_each(|axis| add_steps(random, axis, 8, 1.0)),
        _ => record[40..].chunks_mut(2).for_each(|count| add_steps(random, count, 2, 0.01)),
    }
}

fn create_pair(payload: &str, random: &mut SmallRng) -> (Values, Values) {
    let get_length = |index: usize| match payload {
        "three layouts" => [64, 24, 128][index % 3],
        _ => 64,
    };
    let create_value = |index| (0..get_length(index)).map(|_| random.random()).collect();
    let mut base: Values = (0..50).map(create_value).collect();
    let mut next = base.clone();
    for (index, (old, new)) in base.iter_mut().zip(&mut next).enumerate() {
        match payload {
            "peak-hot" => random.fill(&mut new[8..20]),
            "peak-rewrite" => random.fill(&mut new[..]),
            "random offset" => random.fill(&mut new[index % 52..][..12]),
            "integer steps" => update_unit(random, new),
            "a fifth active" if random.random_bool(0.2) => update_unit(random, new),
            "a fifth active" => {}
            "three layouts" | "three layouts, one size" => update_by_layout(random, index % 3, new),
            "floats" => {
                for (old, new) in old[8..32].chunks_mut(4).zip(new[8..32].chunks_mut(4)) {
                    let position = random.random_range(-1000.0_f32..1000.0);
                    old.copy_from_slice(&position.to_le_bytes());
                    new.copy_from_slice(&(position + random.random_range(-5.0..5.0)).to_le_bytes());
                }
            }
            "JSON" => {
                let [x, y] = [(); 2].map(|()| random.random_range(-1200..1200));
                let format = |x, y, tick| {
                    format!(r#"{{"id":{index},"kind":"soldier","x":{x},"y":{y},"health":100,"tick":{tick}}}"#).into_bytes()
                };
                *old = format(x, y, 4170);
                *new = format(
                    x + random.random_range(-30..30),
                    y + random.random_range(-30..30),
                    4200,
                );
            }
            _ => unreachable!(),
        }
    }
    (base, next)
}

#[derive(Clone, Copy)]
enum Transform {
    /// The concatenated values.
    None,
    /// The same, with the base as the dictionary.
    Prefix,
    Xor,
    /// Word differences as signed digits, transposed so that each offset's digits are adjacent.
    Subtract,
    ByteDelta,
}

#[derive(Clone, Copy)]
enum Compressor {
    None,
    Lz4,
    Zstd(i32),
}

/// The general encodings are not charged for the records' lengths, which favors them.
fn apply_transform(transform: Transform, base: &[u8], input: &[u8], is_inverse: bool) -> Vec<u8> {
    let padded_base = base.iter().chain(std::iter::repeat(&0));
    match transform {
        Transform::Xor => input.iter().zip(padded_base).map(|(new, old)| new ^ old).collect(),
        Transform::Subtract => {
            let mut words =
                if is_inverse { transpose(input, input.len() / 64) } else { input.to_vec() };
            for (new, old) in words.as_chunks_mut().0.iter_mut().zip(base.as_chunks().0) {
                let [word, old] = [*new, *old].map(u64::from_le_bytes);
                *new = match is_inverse {
                    false => word.wrapping_sub(old).wrapping_add(SIGN_BITS) ^ SIGN_BITS,
                    true => (word ^ SIGN_BITS).wrapping_sub(SIGN_BITS).wrapping_add(old),
                }
                .to_le_bytes();
            }
            if is_inverse { words } else { transpose(&words, 64) }
        }
        _ => input.to_vec(),
    }
}

fn transpose(input: &[u8], width: usize) -> Vec<u8> {
    let (mut output, height) = (input.to_vec(), input.len() / 64 * 64 / width);
    for (row_index, row) in input[..input.len() / 64 * 64].chunks_exact(width).enumerate() {
        row.iter()
            .enumerate()
            .for_each(|(column, &byte)| output[column * height + row_index] = byte);
    }
    output
}

fn measure(pairs: &[(Values, Values)], transform: Transform, compressor: Compressor) -> String {
    let to_set = |values: &Values| values.iter().map(Some).collect::<RecordSet>();
    let inputs: Vec<_> = pairs
        .iter()
        .map(|(base, next)| (to_set(base), to_set(next), base.concat(), next.concat()))
        .collect();
    let (mut encoder, mut compression, mut decompression) =
        (DeltaEncoder::default(), CCtx::create(), DCtx::create());
    decompression.set_parameter(DParameter::Format(FrameFormat::Magicless)).unwrap();
    compression.set_parameter(CParameter::Format(FrameFormat::Magicless)).unwrap();
    compression.set_parameter(CParameter::ContentSizeFlag(false)).unwrap();
    let (mut byte_count, mut times) = (0, [Vec::new(), Vec::new()]);
    for (base, next, flat_base, flat_next) in &inputs {
        let dictionary = if matches!(transform, Transform::Prefix) { &flat_base[..] } else { &[] };
        let start = Instant::now();
        let mut plain = Vec::with_capacity(4096);
        match transform {
            Transform::ByteDelta => encoder.encode_delta(base, next, &mut plain),
            _ => plain = apply_transform(transform, flat_base, flat_next, false),
        }
        let encoding = match compressor {
            Compressor::None => plain,
            Compressor::Lz4 => lz4_flex::block::compress(&plain),
            Compressor::Zstd(level) => {
                let mut output = Vec::with_capacity(8192);
                compression.set_parameter(CParameter::CompressionLevel(level)).unwrap();
                compression.ref_prefix(dictionary).unwrap();
                compression.compress2(&mut output, &plain).unwrap();
                output
            }
        };
        times[0].push(start.elapsed());
        byte_count += encoding.len();
        let start = Instant::now();
        let plain = match compressor {
            Compressor::None => encoding,
            Compressor::Lz4 => lz4_flex::block::decompress(&encoding, 8192).unwrap(),
            Compressor::Zstd(_) => {
                let mut output = Vec::with_capacity(8192);
                decompression.ref_prefix(dictionary).unwrap();
                decompression.decompress(&mut output, &encoding).unwrap();
                output
            }
        };
        let decoded = match transform {
            Transform::ByteDelta => Ok(apply_delta(base, &plain).unwrap().0),
            _ => Err(apply_transform(transform, flat_base, &plain, true)),
        };
        times[1].push(start.elapsed());
        assert!(decoded.map_or_else(|flat| flat == *flat_next, |records| records == *next));
    }
    let [encode_us, decode_us] = times.map(|mut times| {
        times.sort();
        times[times.len() / 2].as_secs_f64() * 1e6
    });
    format!("{} ({encode_us:.1} / {decode_us:.1})", byte_count / pairs.len())
}

fn main() {
    let encodings = [
        ("delta", Transform::ByteDelta, Compressor::None),
        ("delta, zstd 1", Transform::ByteDelta, Compressor::Zstd(1)),
        ("full, zstd 3", Transform::None, Compressor::Zstd(3)),
        ("base as dictionary, zstd 3", Transform::Prefix, Compressor::Zstd(3)),
        ("XOR, lz4", Transform::Xor, Compressor::Lz4),
        ("XOR, zstd 1", Transform::Xor, Compressor::Zstd(1)),
        ("subtract, lz4", Transform::Subtract, Compressor::Lz4),
        ("subtract, zstd 1", Transform::Subtract, Compressor::Zstd(1)),
        ("subtract, zstd 19", Transform::Subtract, Compressor::Zstd(19)),
    ];
    println!("| Payload | {} |", encodings.map(|encoding| encoding.0).join(" | "));
    let mut random = SmallRng::seed_from_u64(1);
    for payload in [
        "peak-hot",
        "peak-rewrite",
        "random offset",
        "integer steps",
        "a fifth active",
        "three layouts",
        "three layouts, one size",
        "floats",
        "JSON",
    ] {
        let pairs: Vec<_> = (0..MATCH_COUNT).map(|_| create_pair(payload, &mut random)).collect();
        let cells =
            encodings.map(|(_, transform, compressor)| measure(&pairs, transform, compressor));
        println!("| {payload} | {} |", cells.join(" | "));
    }
}
