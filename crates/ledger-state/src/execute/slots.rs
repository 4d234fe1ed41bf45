//! An owner's control of its writer slots, which decides whose tokens are valid.

use leasehold_protocol::{
    Continuation, DelegationNumber, Effect, End, Error, PrincipalId, SlotGeneration, SlotIndex,
};

use super::PendingBlock;

impl PendingBlock {
    pub(super) fn apply_close_slots(
        &mut self,
        owner: PrincipalId,
        number: DelegationNumber,
        slots: u64,
    ) -> Result<Effect, Error> {
        let latest = self.find_continuing_number(owner, number)?;
        self.update_terms(latest, |terms| terms.closed_slots |= slots);
        Ok(Effect::Done)
    }

    pub(super) fn apply_slot_reset(
        &mut self,
        owner: PrincipalId,
        number: DelegationNumber,
        slot: SlotIndex,
        generation: SlotGeneration,
    ) -> Result<Effect, Error> {
        let latest = self.find_continuing_number(owner, number)?;
        let current = self.get_row(latest).terms.slot_generations.get_generation(slot);
        let next = generation.checked_add(1);
        match next.filter(|_| current == generation) {
            Some(next) => {
                if self.state.get_rules().tracks_unopened_slots {
                    self.state.update_charged_row(latest, |row| row.unopened_slots |= 1 << slot);
                }
                self.update_terms(latest, |terms| {
                    terms.slot_generations.raise_generation(slot, next);
                    terms.closed_slots &= !(1 << slot);
                });
            }
            // The repetition of a reset must not remove the player who has taken the slot since.
            None if next == Some(current) => {}
            None => {
                return Err(Error::Invalid(format!(
                    "slot {slot} of delegation {latest} has generation {current}, not {generation}"
                )));
            }
        }
        Ok(Effect::Done)
    }

    /// Returns the latest delegation with the name of `number`, unless that name has an outcome.
    fn find_continuing_number(
        &self,
        owner: PrincipalId,
        number: DelegationNumber,
    ) -> Result<DelegationNumber, Error> {
        let latest = self.state.find_latest_number(self.state.find_origin(number));
        match self.find_owned_end(owner, latest)? {
            Some(End { continuation: Continuation::Terminal(_), .. }) => {
                Err(Error::StaleDelegation(latest))
            }
            _ => Ok(latest),
        }
    }
}
