//! Turns what a call left in its frame into the operations of a transaction.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use leasehold_protocol::limits::{MAX_OPERATION_BYTES, MAX_RECORD_BYTES};
use leasehold_protocol::{
    Error, KeyIdentity, KeyPreamble, KeyTable, Operation, RecordId, RecordIndex, check_limit,
};

use crate::Call;
use crate::frame::{ABSENT, iterate_table};
use crate::imports::{Effects, get_guest_bytes};

/// Values are compared in words, so most patches have one of a few lengths, which apply fastest.
const WORD_BYTES: usize = 8;

pub(crate) fn encode_transaction(
    memory: &[u8],
    call: &Call<'_>,
    effects: &Effects,
    output: &mut Vec<u8>,
) -> Result<(), Error> {
    let mut names =
        Names { keys: call.keys, preamble: KeyPreamble::default(), ids: BTreeMap::new() };
    let table = iterate_table(memory, call.records.len());
    for (index, (old, (address, length))) in (0..).zip(call.records.iter().zip(table)) {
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
    let ((old_words, old_tail), (new_words, new_tail)) =
        (old.as_chunks::<WORD_BYTES>(), new.as_chunks::<WORD_BYTES>());
    let mut encode_run = |start: usize, end: usize| {
        Operation::Patch { record, offset: start as u32, bytes: &new[start..end] }.encode(output);
    };
    let mut run_start = None;
    for (index, (old_word, new_word)) in old_words.iter().zip(new_words).enumerate() {
        if old_word != new_word {
            run_start.get_or_insert(index * WORD_BYTES);
        } else if let Some(start) = run_start.take() {
            encode_run(start, index * WORD_BYTES);
        }
    }
    let tail_start = new.len() - new_tail.len();
    if old_tail.iter().ne(new_tail) {
        encode_run(run_start.unwrap_or(tail_start), new.len());
    } else if let Some(start) = run_start {
        encode_run(start, tail_start);
    }
}
