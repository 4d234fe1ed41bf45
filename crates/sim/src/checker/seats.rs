//! Checks that no revert or retry undoes or repeats the reset of a slot, and that it fences.

use std::collections::BTreeMap;

use leasehold_protocol::{Access, DelegationNumber, SlotGeneration, SlotIndex, Terms, Time};

/// A slot of the name whose first delegation has this number.
pub type Seat = (DelegationNumber, SlotIndex);

#[derive(Default)]
struct Resets {
    /// The bounds of the generation, from the requests that were sent and those that succeeded.
    max_generation: SlotGeneration,
    min_generation: SlotGeneration,
    /// For each generation, when an owner's handle first showed that it had ended.
    end_times: Vec<Time>,
}

#[derive(Default)]
pub struct Seats(BTreeMap<Seat, Resets>);

impl Seats {
    pub fn record_request(&mut self, seat: Seat, generation: SlotGeneration) {
        let resets = self.0.entry(seat).or_default();
        resets.max_generation = resets.max_generation.max(generation + 1);
    }

    pub fn record_success(&mut self, seat: Seat, generation: SlotGeneration) {
        let resets = self.0.entry(seat).or_default();
        resets.min_generation = resets.min_generation.max(generation + 1);
    }

    /// An owner's handle has `generation`, so a call that ends an earlier one would complete `now`.
    pub fn record_confirmation(&mut self, seat: Seat, generation: SlotGeneration, now: Time) {
        let end_times = &mut self.0.entry(seat).or_default().end_times;
        end_times.resize(end_times.len().max(generation as usize), now);
    }

    /// `terms` are those of the name's latest delegation.
    pub fn check_terms(&self, origin: DelegationNumber, terms: &Terms) {
        for (&(_, slot), resets) in self.0.range((origin, 0)..=(origin, SlotIndex::MAX)) {
            let generation = terms.slot_generations.get_generation(slot);
            let expected = resets.min_generation..=resets.max_generation;
            assert!(
                expected.contains(&generation),
                "seats: slot {slot} of delegation {origin} has generation {generation}, not {expected:?}"
            );
        }
    }

    /// A transaction that the holder of a token with `access` submitted at `send_time` was applied.
    pub fn check_applied(&self, access: &Access, send_time: Time) {
        let &Access::Writer { origin, slot, ref scope } = access else { return };
        let resets = self.0.get(&(origin, slot));
        let end_time =
            resets.and_then(|resets| resets.end_times.get(scope.slot_generation as usize));
        assert!(
            end_time.is_none_or(|&end_time| send_time <= end_time),
            "seats: slot {slot} of delegation {origin} applies a transaction of its previous player"
        );
    }
}
