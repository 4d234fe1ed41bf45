//! Recomputes the state of a match whose ticks run on the executor.
//!
//! The client sees only the sequences of its inputs. Every other sequence is one tick of the game.

use leasehold_skirmish::rules;

use crate::{Tick, TickSource, Values};

/// A transaction of a client, at its sequence.
pub(crate) struct Input {
    pub sequence: u64,
    pub slot: u8,
    /// `None` for a transaction that is not a call, and changes nothing.
    pub number: Option<u32>,
}

/// Applies the sequences in `(base, target]`, to which all `inputs` belong. Returns false if two
/// of them claim one sequence.
pub(crate) fn run_program(
    source: &TickSource,
    mut inputs: Vec<Input>,
    (base, target): (u64, u64),
    state: &mut Values,
    tick: &mut Tick,
) -> bool {
    inputs.sort_unstable_by_key(|input| input.sequence);
    let mut inputs = inputs.into_iter().peekable();
    for sequence in base + 1..=target {
        match inputs.next_if(|input| input.sequence == sequence) {
            None => rules::apply_tick(state.iterate_present_mut()),
            Some(Input { number: None, .. }) => {}
            Some(Input { slot, number: Some(number), .. }) => {
                source.generate_tick(number, tick);
                let mut calls = source.iterate_updates(tick);
                let values = state.iterate_present_mut();
                if calls
                    .next()
                    .is_none_or(|call| rules::apply_input(values, slot, call.bytes).is_err())
                {
                    return false;
                }
            }
        }
    }
    inputs.peek().is_none()
}
