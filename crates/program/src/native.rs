//! Runs a program natively, for unit tests.

use std::cell::Cell;
use std::marker::PhantomData;

use crate::{Context, Program, Result, Tick};

type Record = (String, Option<Vec<u8>>);

/// One match of the program `P`, in memory. It enforces no limits, permissions or prefixes, and
/// does not reset statics.
pub struct TestMatch<P> {
    /// What ticks report as [`Tick::period_ms`]. It starts as 100.
    pub period_ms: u32,
    /// The fuel of each call. Native code uses none, so only each [`Context::get_remaining_fuel`]
    /// takes 200, and a loop that watches it ends. It starts as 1,000,000.
    pub fuel: u32,
    state: Host,
    sequence: u64,
    tick_number: u64,
    program: PhantomData<P>,
}

impl<P: Program> TestMatch<P> {
    /// `None` is an absent record.
    pub fn new<'a>(records: impl IntoIterator<Item = (&'a str, Option<&'a [u8]>)>) -> Self {
        let records: Vec<_> =
            records.into_iter().map(|(key, value)| (key.into(), value.map(Vec::from))).collect();
        let state = Host { original_count: records.len(), records, ..Host::default() };
        Self {
            period_ms: 100,
            fuel: 1_000_000,
            state,
            sequence: 0,
            tick_number: 0,
            program: PhantomData,
        }
    }

    /// Returns the program's reply, which is empty if it set none.
    pub fn send_input(&mut self, slot: u8, input: &[u8]) -> Result<Vec<u8>> {
        self.run_call(|context| P::handle_input(context, slot, input))
    }

    pub fn run_tick(&mut self) -> Result {
        let (number, period_ms) = (self.tick_number + 1, self.period_ms);
        let tick = Tick { number, elapsed_periods: 1, period_ms };
        self.run_call(|context| P::handle_tick(context, tick))?;
        self.tick_number = number;
        Ok(())
    }

    /// Returns `None` if the record is absent, or is not in the match.
    pub fn get_value(&self, key: &str) -> Option<&[u8]> {
        self.state.get_value(self.state.find_key(key)?)
    }

    /// Returns the result with which the program finished the match.
    pub fn get_result(&self) -> Option<&[u8]> {
        self.state.result.as_deref()
    }

    /// Returns the target and the amount of each credit that the finish paid.
    pub fn list_credits(&self) -> Vec<(&str, u64)> {
        self.state.credits.iter().map(|(_, target, amount)| (target.as_str(), *amount)).collect()
    }

    fn run_call(&mut self, handle: impl FnOnce(&mut Context) -> Result) -> Result<Vec<u8>> {
        if self.state.result.is_some() {
            return Err("the match has finished".into());
        }
        let sequence = self.sequence + 1;
        self.state.remaining_fuel.set(self.fuel);
        let mut context =
            Context { host: self.state.clone(), sequence, random_seed: sequence, draw_count: 0 };
        handle(&mut context)?;
        context.host.apply_effects()?;
        (self.state, self.sequence) = (context.host, sequence);
        Ok(std::mem::take(&mut self.state.reply))
    }
}

#[derive(Clone, Default)]
pub(crate) struct Host {
    records: Vec<Record>,
    /// The records that were not created by the program, which come first.
    original_count: usize,
    created: Vec<Record>,
    released: Vec<String>,
    credits: Vec<(usize, String, u64)>,
    result: Option<Vec<u8>>,
    reply: Vec<u8>,
    remaining_fuel: Cell<u32>,
}

impl Host {
    fn apply_effects(&mut self) -> Result {
        if self.result.is_none() && !self.credits.is_empty() {
            return Err("only a call that finishes the match may have a credit".into());
        }
        for (key, value) in std::mem::take(&mut self.created) {
            match self.find_key(&key) {
                Some(index) => self.records[index].1 = value,
                None => self.records.push((key, value)),
            }
        }
        for &(source, _, amount) in &self.credits {
            let value = self.records[source].1.as_mut().and_then(|value| value.first_chunk_mut());
            let value = value.ok_or("a credit's source has no integer")?;
            let balance = u64::from_le_bytes(*value).checked_sub(amount);
            *value = balance.ok_or("a credit exceeds its source's balance")?.to_le_bytes();
        }
        let mut created = self.records.split_off(self.original_count);
        created.retain(|(_, value)| value.is_some());
        created.sort();
        let released = std::mem::take(&mut self.released);
        self.records.retain(|(key, _)| !released.contains(key));
        self.original_count = self.records.len();
        self.records.extend(created);
        Ok(())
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
        self.created.push((key.to_owned(), Some(value.to_vec())));
    }

    pub fn release_key(&mut self, index: usize) {
        self.released.push(self.get_key(index));
    }

    pub fn add_credit(&mut self, source: usize, target: &str, amount: u64) {
        self.credits.push((source, target.to_owned(), amount));
    }

    pub fn finish(&mut self, result: &[u8]) {
        self.result = Some(result.to_vec());
    }

    pub fn reply(&mut self, value: &[u8]) {
        self.reply = value.to_vec();
    }

    pub fn log(&self, message: &str) {
        eprintln!("{message}");
    }

    pub fn get_remaining_fuel(&self) -> u32 {
        self.remaining_fuel.update(|fuel| fuel.saturating_sub(200));
        self.remaining_fuel.get()
    }
}
