//! Matches with a program: its deployment, its timer and its calls.

use leasehold_client_core::TransactionBuffer;
use leasehold_protocol::{
    Answer, Body, DelegationNumber, ProgramChange, ProgramHash, ProgramTerms, Query, Time,
};
use rand::Rng;
use rand::seq::IndexedRandom;

use super::{Request, Workload};
use crate::checker::{Transfer, TransferId};
use crate::cluster::draw_element;
use crate::context::Context;
use crate::genesis::get_principal_id;
use crate::program::{MODULES, TimerRecord, encode_call, get_module_id};

/// Returns a call that moves money between two of `accounts`, or `None` if `marks_key` is full.
pub fn draw_call(
    context: &mut Context,
    marks_key: &str,
    accounts: &[usize],
) -> Option<(TransferId, TransactionBuffer)> {
    let [source, target] = accounts.choose_multiple_array(&mut context.rng)?;
    let amount = context.rng.random_range(1..12);
    let transfer = Transfer { source, target, amount, moves_item: false };
    let mark = context.checker.model.add_transfer(marks_key, transfer)?;
    let mut buffer = TransactionBuffer::new();
    buffer.set_call(&encode_call(mark, transfer));
    Some((mark.id, buffer))
}

impl Workload {
    fn list_programs(&self, context: &Context) -> Vec<ProgramHash> {
        let query = Query::Programs(get_principal_id(self.process));
        let answer = context.checker.get_state().answer_query(&query);
        let Ok(Answer::Programs(programs)) = answer else { panic!("a query gives {answer:?}") };
        programs.iter().map(|program| program.hash).collect()
    }

    /// Deploys a module, or sometimes removes one, which races with the matches that name it.
    pub(super) fn change_programs(&mut self, context: &mut Context, now: Time) {
        let module = MODULES.choose(&mut context.rng).expect("there are modules");
        let body = match self.list_programs(context).contains(&module.hash) {
            false => Body::DeployProgram(module.bytes.clone()),
            true if context.rng.random_ratio(1, 5) => Body::RemoveProgram(module.hash),
            true => return,
        };
        self.submit_body(context, now, body, Request::Control);
    }

    /// Continues a resumable match with another module, which may be being removed.
    pub(super) fn resume_with_other_program(
        &mut self,
        context: &mut Context,
        now: Time,
        number: DelegationNumber,
    ) {
        let info = context.checker.find_delegation(number);
        if info.is_some_and(|info| info.terms.program.is_some() && info.end.is_some()) {
            let hash = self.list_programs(context).choose(&mut context.rng).copied();
            let program_change = ProgramChange { hash, fuel_limit: None };
            let body = Body::Resume {
                delegations: vec![number],
                placement: Default::default(),
                program_change,
            };
            self.submit_body(context, now, body, Request::Control);
        }
    }

    /// Switches an active or resumable match to a module, which may be being removed.
    pub(super) fn replace_program(
        &mut self,
        context: &mut Context,
        now: Time,
        number: DelegationNumber,
    ) {
        if let Some(&hash) = self.list_programs(context).choose(&mut context.rng) {
            let body =
                Body::ReplaceProgram { delegations: vec![number], expected_hash: None, hash };
            self.submit_body(context, now, body, Request::Control);
        }
    }

    /// Returns the program of a new match, if it gets one, and the first value of its timer's record.
    pub(super) fn draw_program(
        &self,
        context: &mut Context,
    ) -> Option<(ProgramTerms, TimerRecord)> {
        let hash = *self.list_programs(context).choose(&mut context.rng)?;
        let rng = &mut context.rng;
        let tick_period = draw_element(rng, &[None, Some(50), Some(100), Some(100), Some(700)])
            .map(std::time::Duration::from_millis);
        let record = TimerRecord {
            first_trap: if rng.random_ratio(1, 8) { rng.random_range(1..60) } else { 0 },
            growth_bytes: draw_element(rng, &[0, 40, 400]),
            module_id: get_module_id(hash),
            trapping_id: rng.random_range(0..2 * MODULES.len() as u64),
            ..TimerRecord::default()
        };
        rng.random_bool(context.cluster.program_probability)
            .then_some((ProgramTerms::new(hash, tick_period), record))
    }
}
