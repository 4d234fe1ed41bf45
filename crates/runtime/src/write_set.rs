//! Turns what a call left in its frame into the operations of a transaction.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::Range;

use leasehold_protocol::limits::{MAX_OPERATION_BYTES, MAX_RECORD_BYTES};
use leasehold_protocol::{
    Error, KeyIdentity, KeyPreamble, KeyTable, Operation, RecordId, RecordIndex, check_limit,
};

use crate::Call;
use crate::frame::{ABSENT, get_table_range, iterate_table};
use crate::imports::{Effects, get_guest_bytes};
use crate::reset::is_marked;

/// Values are compared in words, so most patches have one of a few lengths, which apply fastest.
const WORD_BYTES: usize = 8;
const LINE_BYTES: usize = 64;

pub(crate) fn encode_transaction(
    (memory, marks): (&[u8], &[u8]),
    call: &Call<'_>,
    effects: &Effects,
    output: &mut Vec<u8>,
) -> Result<(), Error> {
    let mut names =
        Names { keys: call.keys, preamble: KeyPreamble::default(), ids: BTreeMap::new() };
    let table = iterate_table(memory, call.records.len());
    // Most inputs write few records, and the marks tell which.
    let is_table_intact = !is_marked(marks, get_table_range(call.records.len()));
    for (index, (old, (address, length))) in (0..).zip(call.records.iter().zip(table)) {
        if is_table_intact
            && (length == ABSENT
                || !is_marked(marks, address as usize..(address + length) as usize))
        {
            continue;
        }
        let new =
            (length != ABSENT).then(|| get_guest_bytes(memory, address, length)).transpose()?;
        // Naming a key costs bytes, so only a record without an ID is compared twice.
        if usize::from(index) >= call.keys.get_identity_count() && old == new {
            continue;
        }
        let record = names.identify_record(index)?;
        match (old, new) {
            (None, None) => {}
            (Some(_), None) => Operation::Delete { record }.encode(output),
            (Some(old), Some(new)) if old.len() == new.len() => {
                encode_patches(record, old, new, output)
            }
            (_, Some(value)) => {
                check_limit("the value's size in bytes", value.len(), MAX_RECORD_BYTES)?;
                Operation::Put { record, value }.encode(output);
                check_limit("the operations' size in bytes", output.len(), MAX_OPERATION_BYTES)?;
            }
        }
    }
    for (key, value) in &effects.created {
        Operation::Put { record: names.name_key(key)?, value }.encode(output);
    }
    for &(source, ref target, amount) in &effects.credits {
        Operation::Credit { record: names.identify_record(source)?, target, amount }.encode(output);
    }
    for &index in &effects.released {
        let record = names.identify_record(index)?;
        names.preamble.releases.push(record);
    }
    let operation_bytes = output.len();
    names.preamble.encode(output);
    output.rotate_left(operation_bytes);
    Ok(())
}

/// Gives the records of one transaction their IDs.
struct Names<'a> {
    keys: &'a KeyTable,
    preamble: KeyPreamble<'a>,
    ids: BTreeMap<&'a str, RecordId>,
}

impl<'a> Names<'a> {
    #[inline]
    fn identify_record(&mut self, index: RecordIndex) -> Result<RecordId, Error> {
        if usize::from(index) < self.keys.get_identity_count() {
            return Ok(index);
        }
        match self.keys.get_identity(index) {
            KeyIdentity::Original(id) => Ok(id),
            KeyIdentity::Named(key) => self.name_key(key),
        }
    }

    fn name_key(&mut self, key: &'a str) -> Result<RecordId, Error> {
        Ok(match self.ids.entry(key) {
            Entry::Occupied(entry) => *entry.get(),
            Entry::Vacant(entry) => *entry.insert(self.preamble.push_name(key)?),
        })
    }
}

/// Appends one patch per run of words that differ. The values have the same length.
#[inline(always)]
fn encode_patches(record: RecordId, old: &[u8], new: &[u8], output: &mut Vec<u8>) {
    // The run of the last mask, which the next may continue.
    let mut run = 0..0;
    let ((old_lines, old_tail), (new_lines, new_tail)) =
        (old.as_chunks::<LINE_BYTES>(), new.as_chunks::<LINE_BYTES>());
    for (index, (old_line, new_line)) in old_lines.iter().zip(new_lines).enumerate() {
        let mask = compare_words(old_line, new_line);
        encode_runs(record, new, (index * LINE_BYTES, mask), &mut run, output);
    }
    if !new_tail.is_empty() {
        let mask = compare_words(old_tail, new_tail);
        encode_runs(record, new, (new.len() - new_tail.len(), mask), &mut run, output);
    }
    encode_patch(record, new, run, output);
}

/// Returns a bit per word that differs, without branching on whole words.
#[inline(always)]
fn compare_words(old: &[u8], new: &[u8]) -> u32 {
    let ((old_words, old_tail), (new_words, new_tail)) =
        (old.as_chunks::<WORD_BYTES>(), new.as_chunks::<WORD_BYTES>());
    let tail_bit = u32::from(old_tail.iter().ne(new_tail));
    let pairs = old_words.iter().zip(new_words).rev();
    pairs.fold(tail_bit, |mask, (old, new)| mask << 1 | u32::from(old != new))
}

/// Encodes the runs of `mask`, whose first word is at `offset`, and leaves the last one in `run`.
#[inline(always)]
fn encode_runs(
    record: RecordId,
    value: &[u8],
    (offset, mut mask): (usize, u32),
    run: &mut Range<usize>,
    output: &mut Vec<u8>,
) {
    while mask != 0 {
        let start = offset + WORD_BYTES * mask.trailing_zeros() as usize;
        if start != run.end {
            encode_patch(record, value, std::mem::replace(run, start..start), output);
        }
        run.end = value.len().min(start + WORD_BYTES);
        mask &= mask - 1;
    }
}

#[inline(always)]
fn encode_patch(record: RecordId, value: &[u8], range: Range<usize>, output: &mut Vec<u8>) {
    let (offset, bytes) = (range.start as u32, &value[range]);
    match bytes.len() {
        0 => {}
        // With a constant length, the copy needs no call.
        WORD_BYTES => {
            Operation::Patch { record, offset, bytes: &bytes[..WORD_BYTES] }.encode(output)
        }
        _ => Operation::Patch { record, offset, bytes }.encode(output),
    }
}
