//! Record values and tick contents, as pure functions of the seed.

use std::fmt;

use serde::{Deserialize, Serialize};

/// The connections of a `per_player` match. Player `p` updates the records at `p`, `p + 5`, ...
pub const PLAYER_COUNT: usize = 5;

/// Each match group has one pool of records, and the direct writers have the last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RecordId {
    pub pool: u32,
    pub index: u32,
}

impl fmt::Display for RecordId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:02}/{:08}", self.pool, self.index)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ClientShape {
    #[default]
    MatchServer,
    PerPlayer,
    SingleUpdate,
}

impl ClientShape {
    pub fn get_writer_count(self) -> usize {
        if self == Self::PerPlayer { PLAYER_COUNT } else { 1 }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum UpdateOffset {
    #[default]
    Random,
    Fixed,
}

/// How the matches of one group update their records.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct TickPattern {
    pub update_fraction: f64,
    pub skew: f64,
    pub update_bytes: u32,
    pub update_offset: UpdateOffset,
    pub client: ClientShape,
}

/// Everything from which values are recomputed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Contents {
    pub seed: u64,
    /// The inclusive range of value sizes, by pool.
    pub record_bytes: Vec<[u32; 2]>,
    /// By match group.
    pub patterns: Vec<TickPattern>,
}

/// Keeps the random streams of different purposes apart.
#[derive(Clone, Copy)]
enum Stream {
    RecordSize = 1,
    InitialValue,
    WrittenValue,
    Match,
}

/// SplitMix64. Its output is part of the history format, so no library upgrade may change it.
struct Generator(u64);

impl Generator {
    fn derive_stream(seed: u64, label: u64) -> Self {
        Self(Self(Self(seed).draw_integer() ^ label).draw_integer())
    }

    #[inline]
    fn draw_integer(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let mixed = (self.0 ^ (self.0 >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let mixed = (mixed ^ (mixed >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        mixed ^ (mixed >> 31)
    }

    #[inline]
    fn draw_up_to(&mut self, maximum: u32) -> u32 {
        (((self.draw_integer() >> 32) * (u64::from(maximum) + 1)) >> 32) as u32
    }

    /// Replaces `output` with `length` random bytes.
    fn append_bytes(&mut self, output: &mut Vec<u8>, length: usize) {
        output.resize(length.next_multiple_of(8), 0);
        for word in output.as_chunks_mut().0 {
            *word = self.draw_integer().to_le_bytes();
        }
        output.truncate(length);
    }
}

impl Contents {
    fn derive_generator(&self, stream: Stream, label: u64) -> Generator {
        Generator::derive_stream(Generator::derive_stream(self.seed, stream as u64).0, label)
    }

    fn derive_record_generator(&self, stream: Stream, record: RecordId) -> Generator {
        self.derive_generator(stream, u64::from(record.pool) << 32 | u64::from(record.index))
    }

    /// A record keeps its size through all updates and direct writes.
    pub fn get_record_bytes(&self, record: RecordId) -> u32 {
        match self.record_bytes[record.pool as usize] {
            [minimum, maximum] if minimum == maximum => minimum,
            [minimum, maximum] => {
                let mut generator = self.derive_record_generator(Stream::RecordSize, record);
                minimum + generator.draw_up_to(maximum - minimum)
            }
        }
    }

    pub fn fill_initial_value(&self, record: RecordId, output: &mut Vec<u8>) {
        self.derive_record_generator(Stream::InitialValue, record)
            .append_bytes(output, self.get_record_bytes(record) as usize);
    }

    /// The first 8 bytes are a bijection of `write_id`, so values of that size are unique.
    pub fn fill_written_value(&self, record: RecordId, write_id: u64, output: &mut Vec<u8>) {
        self.derive_generator(Stream::WrittenValue, write_id)
            .append_bytes(output, self.get_record_bytes(record) as usize);
    }

    pub fn create_tick_source(
        &self,
        group: u32,
        match_id: u64,
        records: &[RecordId],
    ) -> TickSource {
        let pattern = self.patterns[group as usize];
        let mut generator = self.derive_generator(Stream::Match, match_id);
        let mut sizes: Vec<u32> =
            records.iter().map(|&record| self.get_record_bytes(record)).collect();
        let smallest = sizes.iter().copied().min().unwrap_or(0);
        if sizes.iter().all(|&size| size == smallest) {
            sizes.truncate(1);
        }
        let offset = generator.draw_up_to(smallest.saturating_sub(pattern.update_bytes));
        let record_count = records.len();
        let update_count =
            (record_count as f64 * pattern.update_fraction).round().max(1.0) as usize;
        let mut inverse_weights = Vec::new();
        if update_count < record_count {
            inverse_weights.extend((1..=record_count).map(|rank| (rank as f64).powf(pattern.skew)));
            for index in 1..record_count {
                inverse_weights.swap(index, generator.draw_up_to(index as u32) as usize);
            }
        }
        TickSource {
            seed: generator.draw_integer(),
            client: pattern.client,
            record_count: record_count as u16,
            update_count: update_count.min(record_count) as u16,
            update_bytes: pattern.update_bytes.min(sizes.iter().copied().max().unwrap_or(0)),
            fixed_offset: (pattern.update_offset == UpdateOffset::Fixed).then_some(offset),
            smallest_size: smallest,
            sizes: if sizes.len() > 1 { sizes.into() } else { Box::default() },
            inverse_weights: inverse_weights.into(),
        }
    }
}

/// Generates the ticks of one match.
#[derive(Clone, Debug)]
pub struct TickSource {
    seed: u64,
    pub client: ClientShape,
    record_count: u16,
    /// The records that each tick updates.
    pub update_count: u16,
    update_bytes: u32,
    fixed_offset: Option<u32>,
    smallest_size: u32,
    /// Empty if all sizes are equal, which saves the cache misses of reading them.
    sizes: Box<[u32]>,
    /// Empty if a tick updates every record.
    inverse_weights: Box<[f64]>,
}

impl TickSource {
    #[inline]
    pub fn get_record_bytes(&self, record_index: usize) -> u32 {
        self.sizes.get(record_index).copied().unwrap_or(self.smallest_size)
    }

    /// Replaces the contents of `tick` with those of tick `number`.
    pub fn generate_tick(&self, number: u32, tick: &mut Tick) {
        let mut generator = Generator::derive_stream(self.seed, number.into());
        self.select_records(&mut generator, tick);
        tick.stride = self.update_bytes as usize;
        generator.append_bytes(&mut tick.bytes, tick.targets.len() * tick.stride);
        for target in &mut tick.targets {
            let size = self.get_record_bytes(target.record_index.into());
            target.length = self.update_bytes.min(size);
            target.offset =
                self.fixed_offset.unwrap_or_else(|| generator.draw_up_to(size - target.length));
        }
    }

    /// Samples without replacement: each record draws an exponential time at its weight's rate,
    /// and the earliest are chosen.
    fn select_records(&self, generator: &mut Generator, tick: &mut Tick) {
        let to_target = |record_index| Target { record_index, offset: 0, length: 0 };
        tick.targets.clear();
        if self.inverse_weights.is_empty() {
            return tick.targets.extend((0..self.record_count).map(to_target));
        }
        tick.draws.clear();
        tick.draws.extend((0..).zip(&self.inverse_weights).map(|(index, inverse_weight)| {
            let uniform = ((generator.draw_integer() >> 11) + 1) as f64 / (1u64 << 53) as f64;
            ((uniform.ln().abs() * inverse_weight).to_bits(), index)
        }));
        let (chosen, ..) = tick.draws.select_nth_unstable(self.update_count.into());
        chosen.sort_unstable_by_key(|&(_, index)| index);
        tick.targets.extend(chosen.iter().map(|&(_, index)| to_target(index)));
    }
}

#[derive(Clone, Copy, Debug)]
struct Target {
    record_index: u16,
    offset: u32,
    length: u32,
}

/// A reusable buffer for one tick's updates, in ascending record order.
#[derive(Debug, Default)]
pub struct Tick {
    targets: Vec<Target>,
    bytes: Vec<u8>,
    stride: usize,
    draws: Vec<(u64, u16)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Update<'a> {
    pub record_index: u16,
    pub offset: u32,
    pub bytes: &'a [u8],
}

impl Update<'_> {
    pub fn get_player(&self) -> usize {
        usize::from(self.record_index) % PLAYER_COUNT
    }
}

impl Tick {
    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = Update<'_>> {
        self.targets.iter().zip(self.bytes.chunks_exact(self.stride)).map(|(target, bytes)| {
            Update {
                record_index: target.record_index,
                offset: target.offset,
                bytes: &bytes[..target.length as usize],
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_source(pattern: TickPattern) -> TickSource {
        let contents = Contents { seed: 7, record_bytes: vec![[4, 96]], patterns: vec![pattern] };
        let records: Vec<_> = (0..40).map(|index| RecordId { pool: 0, index }).collect();
        contents.create_tick_source(0, 1, &records)
    }

    const PATTERN: TickPattern = TickPattern {
        update_fraction: 0.25,
        skew: 1.0,
        update_bytes: 12,
        update_offset: UpdateOffset::Random,
        client: ClientShape::MatchServer,
    };

    #[test]
    fn selects_distinct_records_by_skew_and_stays_inside_them() {
        let (source, mut tick, mut counts) = (create_source(PATTERN), Tick::default(), [0; 40]);
        for number in 0..1000 {
            source.generate_tick(number, &mut tick);
            let updates: Vec<_> = tick.iter().collect();
            assert_eq!(updates.len(), 10);
            assert!(updates.is_sorted_by(|left, right| left.record_index < right.record_index));
            for update in updates {
                let size = source.get_record_bytes(update.record_index.into()) as usize;
                assert_eq!(update.bytes.len(), size.min(12));
                assert!(update.offset as usize + update.bytes.len() <= size);
                counts[usize::from(update.record_index)] += 1;
            }
        }
        counts.sort_unstable();
        assert!(counts[39] > 900 && (30..150).contains(&counts[0]), "{counts:?}");
    }

    #[test]
    fn uses_one_fixed_offset_and_new_bytes_in_every_tick() {
        let pattern = TickPattern {
            update_fraction: 1.0,
            update_bytes: 2,
            update_offset: UpdateOffset::Fixed,
            ..PATTERN
        };
        let (source, mut first, mut second) =
            (create_source(pattern), Tick::default(), Tick::default());
        source.generate_tick(0, &mut first);
        source.generate_tick(1, &mut second);
        assert!(first.iter().chain(second.iter()).all(|u| Some(u.offset) == source.fixed_offset));
        assert_ne!(first.bytes, second.bytes);
        source.generate_tick(0, &mut second);
        assert_eq!(first.bytes, second.bytes);
    }
}
