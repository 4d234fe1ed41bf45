//! One match in memory. It encodes and applies each call with the executor's own code.

use std::marker::PhantomData;

use leasehold_machine::{DelegationMachine, DelegationSize, Submission, Transition, Writer};
use leasehold_protocol::limits::MAX_SLOTS;
use leasehold_protocol::{
    Assignment, Budget, DelegationNumber, Error, Grant, Height, KeyList, KeyPreamble, KeyTable,
    LeaseId, PrincipalId, Remainder, Sequence, Version, check_credits, check_input_size,
    check_limit, iterate_credits,
};

use super::Host;
use crate::{Context, Program, Result, Tick};

/// One match of the program `P`. It refuses the calls that an executor refuses under the default
/// budget, except that it measures no fuel, memory or quota, and does not reset statics.
///
/// The methods that begin with `with_` declare what `delegate` does, before the first call. They
/// and `new` panic on an invalid argument.
pub struct TestMatch<P> {
    /// What ticks report as [`Tick::period_ms`]. It starts as 100.
    pub period_ms: u32,
    /// The fuel of each call. Native code uses none, so only each [`Context::get_remaining_fuel`]
    /// takes 200, and a loop that watches it ends. It starts as 1,000,000.
    pub fuel: u32,
    grant: Grant,
    machine: DelegationMachine,
    write_prefixes: Vec<String>,
    tick_number: u64,
    result: Option<Vec<u8>>,
    /// Those of the last call.
    credits: Vec<u8>,
    program: PhantomData<P>,
}

impl<P: Program> TestMatch<P> {
    /// `None` is an absent record.
    pub fn new<'a>(records: impl IntoIterator<Item = (&'a str, Option<&'a [u8]>)>) -> Self {
        let (keys, values): (Vec<_>, Vec<_>) = records.into_iter().unzip();
        let (number, start_height) = (DelegationNumber(1), Height(0));
        let grant = Grant {
            assignment: Assignment { number, origin: number, lease: LeaseId(1), start_height },
            owner: PrincipalId(0),
            sequence: Sequence(0),
            last_tick: 0,
            next_tick_ms: None,
            slots: Vec::new(),
            keys: KeyTable::new(create_key_list(&keys)),
            refund_sources: Vec::new(),
            deposit_targets: Vec::new(),
            temporary: Default::default(),
            versions: vec![Version::Ledger { height: start_height, index: 0 }; values.len()],
            records: std::sync::Arc::new(values.into_iter().collect()),
        };
        Self {
            period_ms: 100,
            fuel: 1_000_000,
            machine: DelegationMachine::new(&grant),
            grant,
            write_prefixes: vec![String::new()],
            tick_number: 0,
            result: None,
            credits: Vec::new(),
            program: PhantomData,
        }
    }

    /// Declares the owned prefixes, under which the program may create records.
    #[must_use]
    pub fn with_prefixes(self, prefixes: &[&str]) -> Self {
        self.change_grant(|grant| {
            let keys = grant.keys.get_keys().clone();
            grant.keys = KeyTable::with_prefixes(keys, create_key_list(prefixes));
        })
    }

    /// Declares a temporary prefix under an owned one, and the record that gets its remainder.
    #[must_use]
    pub fn with_temporary_prefix(self, prefix: &str, remainder_target: Option<&str>) -> Self {
        self.change_grant(|Grant { temporary, keys, .. }| {
            let to_remainder = |key: &str| Remainder { prefix: prefix.into(), target: key.into() };
            temporary.prefixes.push(prefix.to_owned());
            temporary.remainders.extend(remainder_target.map(to_remainder));
            let owned_prefixes = create_key_list(&Vec::from_iter(keys.iterate_prefixes()));
            temporary.check_declaration(&owned_prefixes).unwrap_or_else(|error| panic!("{error}"));
        })
    }

    /// Declares the keys from which refunds are paid, which the program cannot release.
    #[must_use]
    pub fn with_refund_sources(self, keys: &[&str]) -> Self {
        self.change_grant(|grant| grant.refund_sources.extend(keys.iter().map(|&key| key.into())))
    }

    /// Limits the targets of credits to the prefixes that the owner may write. The default is all.
    #[must_use]
    pub fn with_write_permissions(self, prefixes: &[&str]) -> Self {
        Self { write_prefixes: prefixes.iter().map(|&prefix| prefix.into()).collect(), ..self }
    }

    fn change_grant(mut self, change: impl FnOnce(&mut Grant)) -> Self {
        assert_eq!(self.machine.get_sequence(), Sequence(0), "the match has already started");
        change(&mut self.grant);
        Self { machine: DelegationMachine::new(&self.grant), ..self }
    }

    /// Returns the program's reply, which is empty if it set none.
    pub fn send_input(&mut self, slot: u8, input: &[u8]) -> Result<Vec<u8>> {
        let slot_check = check_limit("the slot", slot.into(), MAX_SLOTS - 1);
        slot_check.and(check_input_size(input)).map_err(|error| error.to_string())?;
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
        self.machine.get_records().get_value(self.machine.get_keys().find_key(key)?)
    }

    /// Returns the result with which the program finished the match.
    pub fn get_result(&self) -> Option<&[u8]> {
        self.result.as_deref()
    }

    /// Returns the target and the amount of each credit that the finish paid.
    pub fn list_credits(&self) -> Vec<(&str, u64)> {
        iterate_credits(&self.credits).map(|credit| (credit.target, credit.amount)).collect()
    }

    fn run_call(&mut self, handle: impl FnOnce(&mut Context) -> Result) -> Result<Vec<u8>> {
        if self.result.is_some() {
            return Err("the match has finished".into());
        }
        let sequence = self.machine.get_sequence().0 + 1;
        let host = Host::new(self.machine.get_keys(), self.machine.get_records(), self.fuel);
        let mut context = Context { host, sequence, random_seed: sequence, draw_count: 0 };
        handle(&mut context)?;
        Ok(self.apply_call(context).map_err(|error| error.to_string())?)
    }

    fn apply_call(&mut self, context: Context) -> std::result::Result<Vec<u8>, Error> {
        let (operations, effects) = context.host.into_transaction(self.machine.get_records())?;
        let result = effects.result.as_deref();
        if result.is_some() {
            let may_write = |key: &str| self.write_prefixes.iter().any(|own| key.starts_with(own));
            check_credits(KeyPreamble::split(&operations)?.1, may_write)?;
        }
        let old_size = self.machine.get_size();
        let final_operations = result.map(|_| &operations[..]);
        let check_size = |size: DelegationSize| {
            size.check_limits(old_size, &Budget::default(), final_operations)
        };
        // Every call counts as a tick of the machine, which then needs no slots.
        let submission = Submission { number: context.sequence, operations: &operations, result };
        let transition = &mut Transition::default();
        let applied =
            self.machine.apply_transaction(transition, Writer::Timer, &submission, check_size)?;
        (self.credits, self.result) = (applied.entry.credits.to_vec(), effects.result.clone());
        self.machine.complete_releases(self.machine.get_sequence());
        Ok(effects.reply.unwrap_or_default())
    }
}

fn create_key_list(keys: &[&str]) -> KeyList {
    let list = KeyList::from_slice(keys).and_then(|list| list.check_distinct().map(|()| list));
    list.unwrap_or_else(|error| panic!("{error}"))
}
