//! The host of a call that runs natively, for unit tests.

use std::cell::Cell;

use leasehold_protocol::{
    CallEffects, CallEncoder, Error, KeyTable, RecordIndex, RecordSet, check_record_index,
};

#[path = "test_match.rs"]
mod test_match;

pub use test_match::TestMatch;

pub(crate) struct Host {
    keys: KeyTable,
    values: Vec<Option<Vec<u8>>>,
    /// The first error is one at which an executor traps the call.
    effects: Result<CallEffects, Error>,
    remaining_fuel: Cell<u32>,
}

impl Host {
    fn new(keys: &KeyTable, records: &RecordSet, fuel: u32) -> Self {
        Self {
            keys: keys.clone(),
            values: records.iter().map(|value| value.map(Vec::from)).collect(),
            effects: Ok(CallEffects::default()),
            remaining_fuel: Cell::new(fuel),
        }
    }

    /// Returns the operations of the call, which started from `records`, and its effects.
    fn into_transaction(self, records: &RecordSet) -> Result<(Vec<u8>, CallEffects), Error> {
        let (effects, mut operations) = (self.effects?, Vec::new());
        let mut encoder = CallEncoder::new(&self.keys);
        for (index, (old, new)) in (0..).zip(records.iter().zip(&self.values)) {
            if old != new.as_deref() {
                let record = encoder.identify_record(index)?;
                CallEncoder::encode_value(record, new.as_deref(), &mut operations)?;
            }
        }
        encoder.encode_effects(&effects, &mut operations)?;
        Ok((operations, effects))
    }

    fn add_effect(&mut self, add: impl FnOnce(&mut CallEffects) -> Result<(), Error>) {
        if let Ok(effects) = &mut self.effects
            && let Err(error) = add(effects)
        {
            self.effects = Err(error);
        }
    }

    fn check_index(&self, index: usize) -> RecordIndex {
        check_record_index(index, self.values.len()).unwrap_or_else(|error| panic!("{error}"))
    }

    pub fn count_records(&self) -> usize {
        self.values.len()
    }

    pub fn get_value(&self, index: usize) -> Option<&[u8]> {
        self.values[index].as_deref()
    }

    pub fn get_value_mut(&mut self, index: usize) -> Option<&mut [u8]> {
        self.values[index].as_deref_mut()
    }

    pub fn iterate_values_mut(&mut self) -> impl Iterator<Item = Option<&mut [u8]>> {
        self.values.iter_mut().map(Option::as_deref_mut)
    }

    pub fn replace_value(&mut self, index: usize, value: Option<Vec<u8>>) {
        self.values[index] = value;
    }

    pub fn get_key(&self, index: usize) -> String {
        self.keys.get_keys().get_key(self.check_index(index)).to_owned()
    }

    pub fn find_key(&self, key: &str) -> Option<usize> {
        self.keys.find_key(key).map(usize::from)
    }

    pub fn create_record(&mut self, key: &str, value: &[u8]) {
        self.add_effect(|effects| effects.create_record(key.to_owned(), value.to_vec()));
    }

    pub fn release_key(&mut self, index: usize) {
        let index = self.check_index(index);
        self.effects.iter_mut().for_each(|effects| effects.release_key(index));
    }

    pub fn add_credit(&mut self, source: usize, target: &str, amount: u64) {
        let source = self.check_index(source);
        self.add_effect(|effects| effects.add_credit(source, target.to_owned(), amount));
    }

    pub fn finish(&mut self, result: &[u8]) {
        self.add_effect(|effects| effects.set_result(result.to_vec()));
    }

    pub fn reply(&mut self, value: &[u8]) {
        self.add_effect(|effects| effects.set_reply(value.to_vec()));
    }

    pub fn log(&self, message: &str) {
        eprintln!("{message}");
    }

    pub fn get_remaining_fuel(&self) -> u32 {
        self.remaining_fuel.update(|fuel| fuel.saturating_sub(200));
        self.remaining_fuel.get()
    }
}
