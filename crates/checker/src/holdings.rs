//! What determined each record's value at each position in the chain.

use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::{Contents, LineageId, Nanos, RecordId};

/// A position in the chain. Within a block, direct writes are ordered before a delegation's start.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Position {
    pub height: u64,
    pub index: u32,
}

impl Position {
    pub fn at_delegation_start(height: u64) -> Self {
        Self { height, index: u32::MAX - 1 }
    }

    pub fn after_block(height: u64) -> Self {
        Self { height, index: u32::MAX }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Source {
    Lineage {
        lineage: LineageId,
        record_index: u16,
    },
    Write {
        write_id: u64,
    },
    /// The final value of a lineage that has been forgotten.
    Value(Option<Box<[u8]>>),
}

#[derive(Clone, Debug)]
struct Holding {
    position: Position,
    observed_at: Nanos,
    source: Source,
}

impl Holding {
    fn get_lineage(&self) -> Option<LineageId> {
        if let Source::Lineage { lineage, .. } = self.source { Some(lineage) } else { None }
    }
}

/// A record without an entry has its initial value.
#[derive(Default)]
pub(crate) struct Holdings {
    /// Ascending by position.
    by_record: FxHashMap<RecordId, SmallVec<[Holding; 1]>>,
    undecided_writes: FxHashMap<RecordId, Vec<u64>>,
}

impl Holdings {
    /// Also forgets the holdings that were replaced before `watermark`.
    pub fn insert(
        &mut self,
        record: RecordId,
        position: Position,
        source: Source,
        observed_at: Nanos,
        watermark: Nanos,
    ) {
        let holdings = self.by_record.entry(record).or_default();
        let oldest_needed = holdings.iter().rposition(|holding| holding.observed_at < watermark);
        holdings.drain(..oldest_needed.unwrap_or(0));
        let index = holdings.partition_point(|holding| holding.position <= position);
        holdings.insert(index, Holding { position, observed_at, source });
    }

    pub fn add_undecided_write(&mut self, record: RecordId, write_id: u64) {
        self.undecided_writes.entry(record).or_default().push(write_id);
    }

    pub fn get_undecided_writes(&self, record: RecordId) -> &[u64] {
        self.undecided_writes.get(&record).map_or(&[], Vec::as_slice)
    }

    pub fn find_source_before(&self, record: RecordId, position: Position) -> Option<&Source> {
        let holding = self.by_record.get(&record)?.iter().rfind(|h| h.position < position)?;
        Some(&holding.source)
    }

    /// Returns the value before `position` of a record whose source there is not a lineage.
    pub fn compute_free_value<'a>(
        &'a self,
        contents: &Contents,
        record: RecordId,
        position: Position,
        buffer: &'a mut Vec<u8>,
    ) -> Option<&'a [u8]> {
        match self.find_source_before(record, position) {
            Some(Source::Value(value)) => return value.as_deref(),
            Some(&Source::Write { write_id }) => {
                contents.fill_written_value(record, write_id, buffer)
            }
            Some(Source::Lineage { .. }) | None => contents.fill_initial_value(record, buffer),
        }
        Some(buffer)
    }

    /// Returns the lineages that have recently held the record.
    pub fn iterate_lineages(&self, record: RecordId) -> impl Iterator<Item = LineageId> {
        self.by_record.get(&record).into_iter().flatten().filter_map(Holding::get_lineage)
    }

    /// Returns the position of the first write or grant that followed `lineage` on the record.
    pub fn find_change_after(&self, record: RecordId, lineage: LineageId) -> Option<Position> {
        let holdings = self.by_record.get(&record)?.iter();
        Some(holdings.skip_while(|holding| holding.get_lineage() != Some(lineage)).nth(1)?.position)
    }

    /// Replaces `source`, if the record still has it, with `value`.
    pub fn store_value(&mut self, record: RecordId, source: &Source, value: Option<&[u8]>) {
        let mut holdings = self.by_record.get_mut(&record).into_iter().flatten();
        if let Some(holding) = holdings.find(|holding| holding.source == *source) {
            holding.source = Source::Value(value.map(Into::into));
        }
    }
}
