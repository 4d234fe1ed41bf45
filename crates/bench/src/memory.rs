//! Takes the page faults of a run before it begins.

use std::hint::black_box;
use std::sync::Barrier;
use std::thread;

use crate::plan::Plan;

/// Small enough for the allocator to keep it in its arenas when it is freed.
const CHUNK_BYTES: usize = 1 << 20;
const BASE_BYTES: f64 = 64e6;
/// What the generator, the SDK and the checker need for a match, beside copies of its records.
const MATCH_BYTES: f64 = 30e3;
const RECORD_COPY_COUNT: f64 = 4.0;
/// A replay buffer holds a match's ticks from its last checkpoint until a resume, and its capacity
/// is up to twice that.
const REPLAY_BUFFER_S: f64 = 24.0;
const MAX_THREAD_COUNT: usize = 8;

/// Touches and frees about as much memory as `shard_count` shards will need. If the allocator
/// retains it, no generator later waits for a page, which would count as scheduling delay.
pub fn prefault_memory(plan: &Plan, shard_count: u32) {
    let group_bytes = plan.scenario.match_groups.iter().map(|group| {
        let record_count = group.get_mean_record_count();
        let state_bytes =
            record_count * f64::from(group.record_bytes[0].midpoint(group.record_bytes[1]));
        let update_bytes = f64::from(group.update_bytes.min(group.record_bytes[1]));
        let tick_bytes = record_count * group.update_fraction * update_bytes;
        let replay_bytes =
            f64::from(group.replay) * tick_bytes * group.ticks_per_s * REPLAY_BUFFER_S;
        f64::from(group.count) * (MATCH_BYTES + state_bytes * RECORD_COPY_COUNT + replay_bytes)
    });
    let share = f64::from(shard_count) / f64::from(plan.shard_count);
    let byte_count =
        (BASE_BYTES + group_bytes.sum::<f64>() * share).min(read_available_bytes() / 4.0);
    let thread_count = (shard_count as usize).min(MAX_THREAD_COUNT);
    let barrier = Barrier::new(thread_count);
    thread::scope(|scope| {
        for _ in 0..thread_count {
            scope.spawn(|| {
                let chunk_count = byte_count as usize / CHUNK_BYTES / thread_count;
                let chunks = black_box(vec![vec![1u8; CHUNK_BYTES]; chunk_count]);
                barrier.wait();
                drop(chunks);
            });
        }
    });
}

/// Returns the size of a field of a `/proc` file, such as `MemAvailable:` of `/proc/meminfo`.
pub fn read_size_field(path: &str, name: &str) -> Option<u64> {
    let text = std::fs::read_to_string(path).ok()?;
    let kibibytes: u64 = text.split_once(name)?.1.split_whitespace().next()?.parse().ok()?;
    Some(kibibytes * 1024)
}

fn read_available_bytes() -> f64 {
    read_size_field("/proc/meminfo", "MemAvailable:").unwrap_or(0) as f64
}
