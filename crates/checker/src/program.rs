//! Recomputes the state of a match whose ticks run on the executor.
//!
//! The client sees only the sequences of its inputs. Every other sequence is one tick of the game.

use std::ops::RangeInclusive;

use leasehold_skirmish::rules;
use rustc_hash::FxHashSet;
use smallvec::SmallVec;

use crate::violation::CheckFailure;
use crate::{Tick, TickSource, Values};

/// Bounds the search for the sequences of inputs whose acks were lost.
pub(crate) const MAX_STATE_COUNT: usize = 64;

/// The values that a lineage may have at one sequence. Only a program can have several.
pub(crate) type States = SmallVec<[Values; 1]>;

/// A transaction of a client.
pub(crate) struct Input {
    /// It has one of these. There are several only if its ack was lost.
    pub sequences: RangeInclusive<u64>,
    pub slot: u8,
    /// `None` for a transaction that is not a call, and changes nothing.
    pub number: Option<u32>,
}

/// Applies the sequences in `(base, target]` to `states`, in every order that `inputs` allow.
/// `inputs` are in the order of submission within each slot.
pub(crate) fn run_program(
    source: &TickSource,
    inputs: Vec<Input>,
    (base, target): (u64, u64),
    states: &mut States,
    tick: &mut Tick,
) -> Result<(), CheckFailure> {
    let (mut exact, inexact): (Vec<_>, Vec<_>) =
        inputs.into_iter().partition(|input| input.sequences.start() == input.sequences.end());
    if inexact.len() > u64::BITS as usize {
        return Err(CheckFailure::TooManyStates);
    }
    exact.sort_unstable_by_key(|input| *input.sequences.start());
    let mut exact = exact.iter().peekable();
    // Each state has the bit mask of the `inexact` inputs that it includes.
    let mut candidates: Vec<_> = states.drain(..).map(|state| (state, 0u64)).collect();
    let iterate_pending =
        |mask: u64| inexact.iter().enumerate().filter(move |(index, _)| mask >> index & 1 == 0);
    for sequence in base + 1..=target {
        let exact_input = exact.next_if(|input| *input.sequences.start() == sequence);
        let mut alternatives = Vec::new();
        for (state, mask) in candidates.iter().filter(|_| exact_input.is_none()) {
            for (index, input) in iterate_pending(*mask) {
                let first = iterate_pending(*mask).find(|(_, other)| other.slot == input.slot);
                if input.sequences.contains(&sequence) && first.is_some_and(|it| it.0 == index) {
                    let mut state = state.clone();
                    if apply_step(source, Some(input), &mut state, tick) {
                        alternatives.push((state, mask | 1 << index));
                    }
                }
            }
        }
        candidates.retain_mut(|(state, _)| apply_step(source, exact_input, state, tick));
        if !alternatives.is_empty() {
            candidates = deduplicate(candidates.into_iter().chain(alternatives));
        }
        candidates.retain(|&(_, mask)| {
            iterate_pending(mask).all(|(_, input)| *input.sequences.end() > sequence)
        });
        if candidates.len() > MAX_STATE_COUNT {
            return Err(CheckFailure::TooManyStates);
        }
    }
    if candidates.is_empty() || exact.peek().is_some() {
        let problem = format!("no order of the inputs fills the sequences {base} to {target}");
        return Err(CheckFailure::Mismatch(problem));
    }
    states.extend(candidates.into_iter().map(|(state, _)| state));
    if states.len() > 1 {
        *states = deduplicate(states.drain(..)).into();
    }
    Ok(())
}

pub(crate) fn deduplicate<T: Eq + std::hash::Hash>(items: impl Iterator<Item = T>) -> Vec<T> {
    items.collect::<FxHashSet<_>>().into_iter().collect()
}

/// Applies `input`, or else a tick of the game. Returns false if the rules reject the input.
fn apply_step(
    source: &TickSource,
    input: Option<&Input>,
    state: &mut Values,
    tick: &mut Tick,
) -> bool {
    match input {
        None => rules::apply_tick(state.iterate_present_mut()),
        Some(Input { number: None, .. }) => {}
        Some(&Input { slot, number: Some(number), .. }) => {
            source.generate_tick(number, tick);
            return source.iterate_updates(tick).next().is_some_and(|call| {
                rules::apply_input(state.iterate_present_mut(), slot, call.bytes).is_ok()
            });
        }
    }
    true
}
