//! One match in memory, for the unit tests of a program.

use std::marker::PhantomData;

use super::{Host, MAX_CALL_BYTES, MAX_SLOT, Terms, check_limit, require};
use crate::{Context, Program, Recipients, Result, Tick};

/// One match of the program `P`. It refuses the calls that an executor refuses under the default
/// budget, except that it measures no fuel, memory or quota, and does not reset statics.
///
/// The methods that begin with `with_` declare what `delegate` does.
pub struct TestMatch<P> {
    /// What ticks report as [`Tick::period_ms`]. It starts as 100.
    pub period_ms: u32,
    /// The fuel of each call. Native code uses none, so only each [`Context::get_remaining_fuel`]
    /// takes 200, and a loop that watches it ends. It starts as 1,000,000.
    pub fuel: u32,
    terms: Terms,
    state: Host,
    sequence: u64,
    tick_number: u64,
    messages: Vec<(Recipients, Vec<u8>)>,
    program: PhantomData<P>,
}

fn copy_keys(keys: &[&str]) -> Vec<String> {
    keys.iter().map(|&key| key.to_owned()).collect()
}

impl<P: Program> TestMatch<P> {
    /// `None` is an absent record.
    pub fn new<'a>(records: impl IntoIterator<Item = (&'a str, Option<&'a [u8]>)>) -> Self {
        let records: Vec<_> =
            records.into_iter().map(|(key, value)| (key.into(), value.map(Vec::from))).collect();
        Self {
            period_ms: 100,
            fuel: 1_000_000,
            terms: Terms {
                prefixes: Vec::new(),
                temporary_prefixes: Vec::new(),
                refund_sources: Vec::new(),
                write_prefixes: vec![String::new()],
            },
            state: Host { original_count: records.len(), records, ..Host::default() },
            sequence: 0,
            tick_number: 0,
            messages: Vec::new(),
            program: PhantomData,
        }
    }

    /// Declares the owned prefixes, under which the program may create records.
    #[must_use]
    pub fn with_prefixes(mut self, prefixes: &[&str]) -> Self {
        self.terms.prefixes = copy_keys(prefixes);
        self
    }

    /// Declares a temporary prefix. Its records can be credited only if it has a remainder.
    #[must_use]
    pub fn with_temporary_prefix(mut self, prefix: &str, has_remainder: bool) -> Self {
        self.terms.temporary_prefixes.push((prefix.to_owned(), has_remainder));
        self
    }

    /// Declares the keys from which refunds are paid, which the program cannot release.
    #[must_use]
    pub fn with_refund_sources(mut self, keys: &[&str]) -> Self {
        self.terms.refund_sources = copy_keys(keys);
        self
    }

    /// Limits the targets of credits to the prefixes that the owner may write. The default is all.
    #[must_use]
    pub fn with_write_permissions(mut self, prefixes: &[&str]) -> Self {
        self.terms.write_prefixes = copy_keys(prefixes);
        self
    }

    /// Returns the program's reply, which is empty if it set none. A slot that is not connected
    /// connects first, as on an executor.
    pub fn send_input(&mut self, slot: u8, input: &[u8]) -> Result<Vec<u8>> {
        check_limit("the slot", slot.into(), MAX_SLOT)?;
        check_limit("the input's size in bytes", input.len(), MAX_CALL_BYTES)?;
        // The input runs whatever the handler returns.
        drop(self.connect_slot(slot));
        self.run_call(|context| P::handle_input(context, slot, input))
    }

    pub fn run_tick(&mut self) -> Result {
        let (number, period_ms) = (self.tick_number + 1, self.period_ms);
        let tick = Tick { number, elapsed_periods: 1, period_ms };
        self.run_call(|context| P::handle_tick(context, tick))?;
        self.tick_number = number;
        Ok(())
    }

    /// Runs [`Program::handle_connect`]. The slot is connected also if that fails.
    pub fn connect_slot(&mut self, slot: u8) -> Result {
        self.change_presence(slot, true, P::handle_connect)
    }

    /// Runs [`Program::handle_disconnect`]. The slot is disconnected also if that fails.
    pub fn disconnect_slot(&mut self, slot: u8) -> Result {
        self.change_presence(slot, false, P::handle_disconnect)
    }

    /// Returns the messages that successful calls have sent since its previous call.
    pub fn take_messages(&mut self) -> Vec<(Recipients, Vec<u8>)> {
        std::mem::take(&mut self.messages)
    }

    /// Returns a copy of the match that has run the [`Program::handle_upgrade`] of `Next`.
    pub fn replace_program<Next: Program>(&self) -> Result<TestMatch<Next>> {
        let mut next = TestMatch {
            period_ms: self.period_ms,
            fuel: self.fuel,
            terms: self.terms.clone(),
            state: self.state.clone(),
            sequence: self.sequence,
            tick_number: self.tick_number,
            messages: self.messages.clone(),
            program: PhantomData,
        };
        next.run_call(Next::handle_upgrade).map(|_| next)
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

    fn change_presence(
        &mut self,
        slot: u8,
        is_connected: bool,
        handle: fn(&mut Context, u8) -> Result,
    ) -> Result {
        check_limit("the slot", slot.into(), MAX_SLOT)?;
        require((self.state.connected_slots >> slot & 1 == 1) != is_connected, || {
            format!("slot {slot} is {}connected already", if is_connected { "" } else { "dis" })
        })?;
        self.state.connected_slots ^= 1 << slot;
        let (records, sequence) = (self.state.records.clone(), self.sequence);
        self.run_call(|context| handle(context, slot))?;
        // A handler that changes nothing takes no sequence.
        if self.state.records == records && self.state.result.is_none() {
            self.sequence = sequence;
        }
        Ok(())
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
        context.host.apply_effects(&self.terms, self.state.count_bytes())?;
        (self.state, self.sequence) = (context.host, sequence);
        self.messages.append(&mut self.state.messages);
        Ok(std::mem::take(&mut self.state.reply))
    }
}
