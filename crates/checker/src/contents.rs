//! Record values and tick sources, as pure functions of the seed.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::random::Generator;
use crate::{TickPattern, TickSource};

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
            .fill_bytes(output, self.get_record_bytes(record) as usize);
    }

    /// The first 8 bytes are a bijection of `write_id`, so values of that size are unique.
    pub fn fill_written_value(&self, record: RecordId, write_id: u64, output: &mut Vec<u8>) {
        self.derive_generator(Stream::WrittenValue, write_id)
            .fill_bytes(output, self.get_record_bytes(record) as usize);
    }

    pub fn create_tick_source(
        &self,
        group: u32,
        match_id: u64,
        records: &[RecordId],
    ) -> TickSource {
        let sizes = records.iter().map(|&record| self.get_record_bytes(record)).collect();
        let generator = self.derive_generator(Stream::Match, match_id);
        TickSource::new(&self.patterns[group as usize], generator, sizes)
    }

    /// Returns the records of the recorded match that this match plays, if its group has a trace.
    pub fn get_recorded_count(&self, group: u32, match_id: u64) -> Option<u16> {
        let trace = self.patterns[group as usize].trace.as_ref()?;
        Some(trace.draw_cursor(&mut self.derive_generator(Stream::Match, match_id)).count_records())
    }
}
