//! Turns what a call left in its frame into the operations of a transaction.

use leasehold_protocol::limits::{MAX_OPERATION_BYTES, MAX_RECORD_BYTES};
use leasehold_protocol::{Error, Operation, RecordId, check_limit};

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
    if !effects.created.is_empty() || !effects.released.is_empty() {
        return Err(Error::Invalid("this executor cannot change a delegation's keys".to_owned()));
    }
    let table = iterate_table(memory, call.records.len());
    for (record, (old, (address, length))) in (0..).zip(call.records.iter().zip(table)) {
        let new =
            (length != ABSENT).then(|| get_guest_bytes(memory, address, length)).transpose()?;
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
    for &(record, ref target, amount) in &effects.credits {
        Operation::Credit { record, target, amount }.encode(output);
    }
    Ok(())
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
