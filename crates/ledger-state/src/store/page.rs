//! A run of sorted entries in one buffer: the unit that a [`super::ByteMap`] copies on write.

use std::cmp::Ordering;
use std::ops::Range;

use leasehold_protocol::varint::{DecodeError, Reader, write_varint};
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_128;

use super::Digest;

/// A page with more bytes is split, unless it has only one entry.
const MAX_BYTES: usize = 4096;
const MAX_ENTRIES: usize = 63;
const KEY_LENGTH_BYTES: usize = 2;
/// The buffer grows in these steps, since doubling would waste a quarter of all memory.
const GROWTH_BYTES: usize = 512;

#[derive(Default)]
pub struct Page {
    /// Each entry is a little-endian `u16` key length, the key and the value.
    data: Vec<u8>,
    ends: SmallVec<[u32; MAX_ENTRIES + 1]>,
}

/// A page is cloned in order to be changed, so the clone has capacity for that change.
impl Clone for Page {
    fn clone(&self) -> Self {
        let mut data = Vec::with_capacity((self.data.len() + 64).next_multiple_of(GROWTH_BYTES));
        data.extend_from_slice(&self.data);
        Self { data, ends: SmallVec::from_slice(&self.ends) }
    }
}

fn encode_key_length(key: &[u8]) -> [u8; KEY_LENGTH_BYTES] {
    u16::try_from(key.len()).expect("keys are limited").to_le_bytes()
}

impl Page {
    /// A page whose `count_bytes` is greater has a single entry.
    pub const MAX_SHARED_BYTES: usize = size_of::<Self>() + MAX_BYTES;

    pub fn from_entry(key: &[u8], value: &[u8]) -> Self {
        let data = [&encode_key_length(key), key, value].concat();
        Self { ends: SmallVec::from_slice(&[data.len() as u32]), data }
    }

    pub fn len(&self) -> usize {
        self.ends.len()
    }

    pub fn is_empty(&self) -> bool {
        self.ends.is_empty()
    }

    pub fn count_bytes(&self) -> usize {
        size_of::<Self>() + self.data.len()
    }

    pub fn is_overfull(&self) -> bool {
        self.len() > MAX_ENTRIES || (self.len() > 1 && self.data.len() > MAX_BYTES)
    }

    pub fn is_sparse(&self) -> bool {
        self.len() < MAX_ENTRIES / 4 && self.data.len() < MAX_BYTES / 4
    }

    #[inline]
    pub fn get_entry(&self, index: usize) -> (&[u8], &[u8]) {
        let entry = &self.data[self.get_range(index)];
        let key_length = u16::from_le_bytes([entry[0], entry[1]]);
        entry[KEY_LENGTH_BYTES..].split_at(key_length.into())
    }

    #[inline]
    pub fn get_key(&self, index: usize) -> &[u8] {
        self.get_entry(index).0
    }

    pub fn get_last_key(&self) -> &[u8] {
        self.get_key(self.len() - 1)
    }

    /// Whether `key` lies between the first and the last key, and so belongs in no other page.
    pub fn covers_key(&self, key: &[u8]) -> bool {
        !self.is_empty() && self.get_key(0) <= key && key <= self.get_last_key()
    }

    /// Returns the index of `key`, or else the index at which it belongs.
    pub fn find_key(&self, key: &[u8]) -> Result<usize, usize> {
        self.find_key_from(0, key)
    }

    /// Has the result of `find_key` if the page `covers_key`. It is fastest if that result is
    /// `hint`, as in a run of adjacent keys.
    #[inline]
    pub fn find_covered_key(&self, hint: usize, key: &[u8]) -> Option<Result<usize, usize>> {
        let order = (hint < self.len()).then(|| self.get_key(hint).cmp(key));
        match order {
            Some(Ordering::Equal) => Some(Ok(hint)),
            Some(Ordering::Greater) if hint > 0 && self.get_key(hint - 1) < key => Some(Err(hint)),
            _ => self.covers_key(key).then(|| self.find_key(key)),
        }
    }

    /// Ignores the entries before index `low`.
    pub fn find_key_from(&self, mut low: usize, key: &[u8]) -> Result<usize, usize> {
        let mut high = self.len();
        while low < high {
            let middle = low.midpoint(high);
            match self.get_key(middle).cmp(key) {
                Ordering::Less => low = middle + 1,
                Ordering::Equal => return Ok(middle),
                Ordering::Greater => high = middle,
            }
        }
        Err(low)
    }

    /// Reads each cache line of the entries' offsets. The result has no meaning.
    #[inline]
    pub(super) fn load_offsets(&self) -> u32 {
        self.ends.iter().step_by(16).chain(self.ends.last()).fold(0, |bits, end| bits | end)
    }

    /// The same for the beginning of an entry's key.
    #[inline]
    pub(super) fn load_key(&self, index: usize) -> u8 {
        let start = self.get_start(index);
        self.data[start] | self.data[(start + 24).min(self.data.len() - 1)]
    }

    pub fn compute_entry_digest(&self, index: usize) -> Digest {
        xxh3_128(&self.data[self.get_range(index)])
    }

    pub fn compute_digest(&self) -> Digest {
        (0..self.len()).fold(0, |sum, index| sum.wrapping_add(self.compute_entry_digest(index)))
    }

    /// Inserts an entry with no bytes, which `set_entry` must fill.
    pub fn open_entry(&mut self, index: usize) {
        self.ends.insert(index, self.get_start(index) as u32);
    }

    /// Appends an entry with the greatest key, unless that would make the page overfull.
    pub fn try_push(&mut self, key: &[u8], value_parts: &[&[u8]]) -> bool {
        let value_length: usize = value_parts.iter().map(|part| part.len()).sum();
        let size = self.data.len() + KEY_LENGTH_BYTES + key.len() + value_length;
        if !self.is_empty() && (size > MAX_BYTES || self.len() == MAX_ENTRIES) {
            self.release_capacity();
            return false;
        }
        self.data.reserve_exact(size.max(MAX_BYTES) - self.data.len());
        self.data.extend_from_slice(&encode_key_length(key));
        self.data.extend_from_slice(key);
        value_parts.iter().for_each(|part| self.data.extend_from_slice(part));
        self.ends.push(size as u32);
        true
    }

    /// The value is the concatenation of `value_parts`.
    pub fn set_entry(&mut self, index: usize, key: &[u8], value_parts: &[&[u8]]) {
        let key_length = encode_key_length(key);
        let parts = || [&key_length[..], key].into_iter().chain(value_parts.iter().copied());
        let mut target = self.resize_entry(index, parts().map(<[u8]>::len).sum());
        for part in parts() {
            target.split_off_mut(..part.len()).expect("the entry was sized").copy_from_slice(part);
        }
    }

    pub fn remove_entry(&mut self, index: usize) {
        self.resize_entry(index, 0);
        self.ends.remove(index);
    }

    /// Returns the index that halves an overfull page.
    pub fn find_middle(&self) -> usize {
        if self.len() > MAX_ENTRIES {
            return self.len() / 2;
        }
        let middle = self.ends.partition_point(|&end| (end as usize) < self.data.len() / 2);
        middle.clamp(1, self.len() - 1)
    }

    pub fn split_off(&mut self, index: usize) -> Self {
        let start = self.get_start(index);
        let data = self.data.split_off(start);
        self.release_capacity();
        Self { data, ends: self.ends.drain(index..).map(|end| end - start as u32).collect() }
    }

    /// The keys of `other` are greater than those of this page.
    pub fn append_page(&mut self, other: &Self) {
        let offset = self.data.len() as u32;
        self.data.reserve_exact(other.data.len());
        self.data.extend_from_slice(&other.data);
        self.ends.extend(other.ends.iter().map(|end| end + offset));
    }

    pub fn encode(&self, output: &mut Vec<u8>) {
        write_varint(output, self.len() as u64);
        (0..self.len()).for_each(|index| write_varint(output, self.get_range(index).len() as u64));
        output.extend_from_slice(&self.data);
    }

    /// Decodes a page that is not empty and whose keys ascend.
    pub fn decode(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let mut page = Self::default();
        let mut end = 0_u32;
        for _ in 0..reader.read_varint::<u8>()? {
            end = end.checked_add(reader.read_varint()?).ok_or(DecodeError)?;
            page.ends.push(end);
        }
        page.data = reader.read_slice(end as usize)?.to_vec();
        let mut previous_key = None;
        for index in 0..page.len() {
            let entry = &page.data[page.get_range(index)];
            let (key_length, rest) = entry.split_first_chunk().ok_or(DecodeError)?;
            let key = rest.get(..u16::from_le_bytes(*key_length).into()).ok_or(DecodeError)?;
            if previous_key.replace(key) >= Some(key) {
                return Err(DecodeError);
            }
        }
        if page.is_empty() { Err(DecodeError) } else { Ok(page) }
    }

    #[inline]
    fn get_start(&self, index: usize) -> usize {
        index.checked_sub(1).map_or(0, |previous| self.ends[previous] as usize)
    }

    #[inline]
    fn get_range(&self, index: usize) -> Range<usize> {
        self.get_start(index)..self.ends[index] as usize
    }

    fn resize_entry(&mut self, index: usize, length: usize) -> &mut [u8] {
        let Range { start, end } = self.get_range(index);
        let old_size = self.data.len();
        let new_size = old_size - (end - start) + length;
        if new_size != old_size {
            if new_size > self.data.capacity() {
                self.data.reserve_exact(new_size.next_multiple_of(GROWTH_BYTES) - old_size);
            }
            self.data.resize(new_size.max(old_size), 0);
            self.data.copy_within(end..old_size, start + length);
            self.data.truncate(new_size);
            self.release_capacity();
            let shift = (new_size as u32).wrapping_sub(old_size as u32);
            self.ends[index..].iter_mut().for_each(|end| *end = end.wrapping_add(shift));
        }
        &mut self.data[start..start + length]
    }

    pub(super) fn release_capacity(&mut self) {
        if self.data.capacity() > self.data.len() + 2 * GROWTH_BYTES {
            // A copy, because allocators keep the block when a reallocation shrinks by under half.
            self.data = self.data.as_slice().to_vec();
        }
    }
}
