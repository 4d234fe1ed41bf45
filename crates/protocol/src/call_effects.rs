//! What a program's call does besides changing values, and the transaction that this amounts to.
//!
//! The tests of `TestMatch` use it too, to check that both refuse the same calls.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use crate::limits::{
    MAX_CALL_BYTES, MAX_CALL_MESSAGE_BYTES, MAX_CALL_MESSAGES, MAX_CREDITS, MAX_OPERATION_BYTES,
    MAX_RECORD_BYTES, MAX_RECORDS, MAX_RESULT_BYTES,
};
use crate::{
    Error, KeyIdentity, KeyPreamble, KeyTable, Operation, Recipients, RecordId, RecordIndex,
    check_key, check_limit, check_message_size,
};

/// An error of a method traps the call.
#[derive(Clone, Debug, Default)]
pub struct CallEffects {
    created: Vec<(String, Vec<u8>)>,
    released: Vec<RecordIndex>,
    credits: Vec<(RecordIndex, String, u64)>,
    pub result: Option<Vec<u8>>,
    pub reply: Option<Vec<u8>>,
    pub messages: Vec<(Recipients, Vec<u8>)>,
    message_bytes: usize,
}

pub fn check_input_size(input: &[u8]) -> Result<(), Error> {
    check_limit("the input's size in bytes", input.len(), MAX_CALL_BYTES)
}

pub fn check_record_index(index: usize, record_count: usize) -> Result<RecordIndex, Error> {
    if index >= record_count {
        let message = format!("record index {index} is not below the record count {record_count}");
        return Err(Error::ProgramTrapped(message));
    }
    Ok(index as RecordIndex)
}

fn check_value_size(value: &[u8]) -> Result<(), Error> {
    check_limit("the value's size in bytes", value.len(), MAX_RECORD_BYTES)
}

impl CallEffects {
    pub fn create_record(&mut self, key: String, value: Vec<u8>) -> Result<(), Error> {
        check_key(&key).and(check_value_size(&value))?;
        self.created.push((key, value));
        check_limit("the number of created records", self.created.len(), MAX_RECORDS)
    }

    pub fn release_key(&mut self, index: RecordIndex) {
        self.released.push(index);
    }

    pub fn add_credit(
        &mut self,
        source: RecordIndex,
        target: String,
        amount: u64,
    ) -> Result<(), Error> {
        check_key(&target)?;
        self.credits.push((source, target, amount));
        check_limit("the number of credits", self.credits.len(), MAX_CREDITS)
    }

    pub fn set_result(&mut self, result: Vec<u8>) -> Result<(), Error> {
        check_limit("the result's size in bytes", result.len(), MAX_RESULT_BYTES)?;
        self.result = Some(result);
        Ok(())
    }

    pub fn set_reply(&mut self, reply: Vec<u8>) -> Result<(), Error> {
        check_limit("the reply's size in bytes", reply.len(), MAX_CALL_BYTES)?;
        self.reply = Some(reply);
        Ok(())
    }

    pub fn add_message(&mut self, recipients: Recipients, payload: Vec<u8>) -> Result<(), Error> {
        check_message_size(&payload)?;
        self.message_bytes += payload.len();
        self.messages.push((recipients, payload));
        check_limit("the number of messages", self.messages.len(), MAX_CALL_MESSAGES)?;
        check_limit("the messages' total size in bytes", self.message_bytes, MAX_CALL_MESSAGE_BYTES)
    }
}

/// Encodes the transaction of one call, and gives its records their IDs.
pub struct CallEncoder<'a> {
    keys: &'a KeyTable,
    preamble: KeyPreamble<'a>,
    ids: BTreeMap<&'a str, RecordId>,
}

impl<'a> CallEncoder<'a> {
    #[inline]
    pub fn new(keys: &'a KeyTable) -> Self {
        Self { keys, preamble: KeyPreamble::default(), ids: BTreeMap::new() }
    }

    #[inline]
    pub fn identify_record(&mut self, index: RecordIndex) -> Result<RecordId, Error> {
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

    /// Appends the put or the delete of `record` to `output`.
    #[inline]
    pub fn encode_value(
        record: RecordId,
        value: Option<&[u8]>,
        output: &mut Vec<u8>,
    ) -> Result<(), Error> {
        match value {
            Some(value) => {
                check_value_size(value)?;
                Operation::Put { record, value }.encode(output);
            }
            None => Operation::Delete { record }.encode(output),
        }
        check_limit("the operations' size in bytes", output.len(), MAX_OPERATION_BYTES)
    }

    /// Completes the transaction whose changes of values are in `output`.
    #[inline]
    pub fn encode_effects(
        mut self,
        effects: &'a CallEffects,
        output: &mut Vec<u8>,
    ) -> Result<(), Error> {
        for (key, value) in &effects.created {
            Operation::Put { record: self.name_key(key)?, value }.encode(output);
        }
        for &(source, ref target, amount) in &effects.credits {
            let record = self.identify_record(source)?;
            Operation::Credit { record, target, amount }.encode(output);
        }
        for &index in &effects.released {
            let record = self.identify_record(index)?;
            self.preamble.releases.push(record);
        }
        let operation_bytes = output.len();
        self.preamble.encode(output);
        output.rotate_left(operation_bytes);
        Ok(())
    }
}
