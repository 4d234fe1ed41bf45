//! Persistent maps that maintain a digest of their contents.
//!
//! A map's digest is the wrapping sum of its entries' digests, so a change updates it in O(1) and
//! it does not depend on the order of changes. It detects divergence between honest nodes, and is
//! not meant to resist chosen collisions.

mod byte_map;
mod entry;
mod layered;
mod map_set;
mod page;
mod stored_tables;
mod table;
mod tree;

pub use byte_map::{ByteMap, Cursor, encode_tuple};
pub use entry::{Entry, SharedPage};
pub use layered::{
    BYTES_PER_READ, DurableMemoryStore, LOCK_TAG, LayeredCursor, LayeredMap, MAX_RANGE_DELETIONS,
    RangePart, RecordStore, StoreChange, UnmergedChanges, count_uncached_reads, read_range_pages,
};
use leasehold_protocol::wire::append_value;
pub(crate) use map_set::define_map_set;
pub use map_set::{MapRef, MapSet, Unhashed};
pub use page::Page;
use serde::Serialize;
pub use stored_tables::{
    STORED_TASK_KINDS, StoredMapRef, StoredMaps, StoredTable, TableTotals, postpone_task_key,
};
pub use table::{Row, SharedRow, Table};
use xxhash_rust::xxh3::xxh3_128;

pub type Digest = u128;

pub fn compute_digest(value: &impl Serialize) -> Digest {
    let mut encoding = Vec::with_capacity(192);
    append_value(&mut encoding, value);
    xxh3_128(&encoding)
}
