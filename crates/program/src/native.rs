//! The host of a call that runs natively, for unit tests.
//!
//! It repeats the executor's rules, and `tests/executor_rules.rs` compares the two.

use std::cell::Cell;

use crate::{Recipients, Result};

#[path = "test_match.rs"]
mod test_match;

pub use test_match::TestMatch;

const MAX_KEY_BYTES: usize = 256;
const MAX_RECORD_BYTES: usize = 64 * 1024;
/// Also applies to the records that one call creates, and to its credits.
const MAX_RECORDS: usize = 1024;
const MAX_DELEGATION_BYTES: usize = 512 * 1024;
const MAX_RESULT_BYTES: usize = 256;
const MAX_CALL_BYTES: usize = 16 * 1024;
const MAX_MESSAGE_BYTES: usize = 16 * 1024;
const MAX_CALL_MESSAGES: usize = 256;
const MAX_CALL_MESSAGE_BYTES: usize = 64 * 1024;
const MAX_SLOT: usize = 63;
/// What a created record adds to the delegation's size, besides its key and its value.
const CREATED_KEY_BYTES: usize = 8;

type Record = (String, Option<Vec<u8>>);

/// What `delegate` has declared.
#[derive(Clone)]
struct Terms {
    prefixes: Vec<String>,
    /// Each with whether it has a remainder.
    temporary_prefixes: Vec<(String, bool)>,
    refund_sources: Vec<String>,
    write_prefixes: Vec<String>,
}

impl Terms {
    fn owns_key(&self, key: &str) -> bool {
        self.prefixes.iter().any(|prefix| key.starts_with(prefix))
    }

    fn check_target(&self, target: &str) -> Result {
        check_key(target)?;
        let may_write = self.write_prefixes.iter().any(|prefix| target.starts_with(prefix));
        require(may_write, || format!("the owner may not write key {target:?}, or credit it"))?;
        let temporary =
            self.temporary_prefixes.iter().filter(|(prefix, _)| target.starts_with(prefix));
        require(temporary.map(|&(_, has_remainder)| has_remainder).max() != Some(false), || {
            format!("key {target:?} is under a temporary prefix without a remainder")
        })
    }
}

fn require(is_valid: bool, describe: impl FnOnce() -> String) -> Result {
    if is_valid { Ok(()) } else { Err(describe().into()) }
}

fn check_limit(subject: &str, size: usize, limit: usize) -> Result {
    require(size <= limit, || format!("{subject} is {size}, above the limit of {limit}"))
}

fn check_key(key: &str) -> Result {
    require(!key.is_empty(), || "a key must not be empty".to_owned())?;
    check_limit("the key's size in bytes", key.len(), MAX_KEY_BYTES)
}

#[derive(Clone, Default)]
pub(crate) struct Host {
    records: Vec<Record>,
    /// The records that were not created by the program, which come first.
    original_count: usize,
    created: Vec<(String, Vec<u8>)>,
    released: Vec<String>,
    credits: Vec<(usize, String, u64)>,
    result: Option<Vec<u8>>,
    reply: Vec<u8>,
    messages: Vec<(Recipients, Vec<u8>)>,
    connected_slots: u64,
    /// The first error at which an executor traps the call.
    trap: Option<std::borrow::Cow<'static, str>>,
    remaining_fuel: Cell<u32>,
}

impl Host {
    fn count_bytes(&self) -> usize {
        let values = self.records.iter().flat_map(|(_, value)| value).map(Vec::len);
        let created = self.records[self.original_count..].iter();
        values.chain(created.map(|(key, _)| key.len() + CREATED_KEY_BYTES)).sum()
    }

    /// Ends a call that started with `old_bytes`. After an error, this must be discarded.
    fn apply_effects(&mut self, terms: &Terms, old_bytes: usize) -> Result {
        self.trap.take().map_or(Ok(()), Err)?;
        let mut lengths = self.records.iter().flat_map(|(_, value)| value).map(Vec::len);
        lengths.try_for_each(check_value_size)?;
        for (key, value) in std::mem::take(&mut self.created) {
            match self.find_key(&key) {
                Some(index) => self.records[index].1 = Some(value),
                None if terms.owns_key(&key) => self.records.push((key, Some(value))),
                None => return Err(format!("key {key:?} is under no owned prefix").into()),
            }
        }
        self.pay_credits(terms)?;
        let mut created = self.records.split_off(self.original_count);
        created.retain(|(_, value)| value.is_some());
        created.sort();
        self.records.extend(created);
        // Released records count until the ledger has unlocked them.
        check_limit("the number of records", self.records.len(), MAX_RECORDS)?;
        let max_bytes = MAX_DELEGATION_BYTES.max(old_bytes);
        check_limit("the total size of the records in bytes", self.count_bytes(), max_bytes)?;
        for key in std::mem::take(&mut self.released) {
            require(!terms.owns_key(&key), || {
                format!("key {key:?} cannot be released, because the delegation owns its prefix")
            })?;
            require(!terms.refund_sources.contains(&key), || {
                format!("key {key:?} cannot be released, because a refund is paid from it")
            })?;
            if let Some(index) = self.find_key(&key) {
                self.records.remove(index);
                self.original_count -= 1;
            }
        }
        Ok(())
    }

    fn pay_credits(&mut self, terms: &Terms) -> Result {
        for &(source, ref target, amount) in &self.credits {
            require(self.result.is_some(), || "only a finish may have a credit".to_owned())?;
            terms.check_target(target)?;
            let (key, value) = &mut self.records[source];
            require(!self.released.contains(key), || {
                format!("key {key:?} pays a credit, so it must stay in the delegation")
            })?;
            let error = || format!("key {key:?} has no balance of {amount} for a credit");
            let integer = value.get_or_insert(vec![0; 8]).first_chunk_mut().ok_or_else(error)?;
            *integer =
                u64::from_le_bytes(*integer).checked_sub(amount).ok_or_else(error)?.to_le_bytes();
        }
        Ok(())
    }

    fn record_trap(&mut self, result: Result) {
        self.trap = self.trap.take().or(result.err());
    }

    pub fn count_records(&self) -> usize {
        self.records.len()
    }

    pub fn get_value(&self, index: usize) -> Option<&[u8]> {
        self.records[index].1.as_deref()
    }

    pub fn get_value_mut(&mut self, index: usize) -> Option<&mut [u8]> {
        self.records[index].1.as_deref_mut()
    }

    pub fn iterate_values_mut(&mut self) -> impl Iterator<Item = Option<&mut [u8]>> {
        self.records.iter_mut().map(|(_, value)| value.as_deref_mut())
    }

    pub fn replace_value(&mut self, index: usize, value: Option<Vec<u8>>) {
        self.records[index].1 = value;
    }

    pub fn get_key(&self, index: usize) -> String {
        self.records[index].0.clone()
    }

    pub fn find_key(&self, key: &str) -> Option<usize> {
        self.records.iter().position(|record| record.0 == key)
    }

    pub fn create_record(&mut self, key: &str, value: &[u8]) {
        self.created.push((key.to_owned(), value.to_vec()));
        self.record_trap(check_key(key).and(check_value_size(value.len())));
        self.record_trap(check_limit(
            "the number of created records",
            self.created.len(),
            MAX_RECORDS,
        ));
    }

    pub fn release_key(&mut self, index: usize) {
        self.released.push(self.get_key(index));
    }

    pub fn add_credit(&mut self, source: usize, target: &str, amount: u64) {
        assert!(source < self.records.len(), "record index {source} is out of range");
        self.credits.push((source, target.to_owned(), amount));
        self.record_trap(check_limit("the number of credits", self.credits.len(), MAX_RECORDS));
    }

    pub fn finish(&mut self, result: &[u8]) {
        self.result = Some(result.to_vec());
        self.record_trap(check_limit("the result's size in bytes", result.len(), MAX_RESULT_BYTES));
    }

    pub fn reply(&mut self, value: &[u8]) {
        self.reply = value.to_vec();
        self.record_trap(check_limit("the reply's size in bytes", value.len(), MAX_CALL_BYTES));
    }

    pub fn send_message(&mut self, recipients: Recipients, payload: &[u8]) {
        self.messages.push((recipients, payload.to_vec()));
        let total_bytes = self.messages.iter().map(|(_, payload)| payload.len()).sum();
        for (subject, size, limit) in [
            ("the message's size in bytes", payload.len(), MAX_MESSAGE_BYTES),
            ("the number of messages", self.messages.len(), MAX_CALL_MESSAGES),
            ("the messages' total size in bytes", total_bytes, MAX_CALL_MESSAGE_BYTES),
        ] {
            self.record_trap(check_limit(subject, size, limit));
        }
    }

    pub fn get_connected_slots(&self) -> u64 {
        self.connected_slots
    }

    pub fn log(&self, message: &str) {
        eprintln!("{message}");
    }

    pub fn get_remaining_fuel(&self) -> u32 {
        self.remaining_fuel.update(|fuel| fuel.saturating_sub(200));
        self.remaining_fuel.get()
    }
}

fn check_value_size(byte_count: usize) -> Result {
    check_limit("the value's size in bytes", byte_count, MAX_RECORD_BYTES)
}
