//! Admitting players to a delegation's writer slots, and removing them.

use std::time::Duration;

use leasehold_protocol::limits::MAX_SLOTS;
use leasehold_protocol::{
    self as protocol, Answer, Body, Query, SlotGeneration, SlotIndex, check_limit, parse_token,
};

use crate::{Delegation, Error, ReadOptions, Result};

/// The executor's notice of a reset and the ledger's receipt follow the same block.
const RESET_CHECK_INTERVAL: Duration = Duration::from_millis(10);

pub(super) fn check_slot(slot: SlotIndex) -> Result<(), protocol::Error> {
    check_limit("the slot index", slot.into(), MAX_SLOTS - 1)
}

impl Delegation {
    /// Invalidates every token for `slots`, and disconnects their holders. Only
    /// [`reset_slot`](Self::reset_slot) opens such a slot again.
    pub async fn close_slots(&self, slots: impl IntoIterator<Item = SlotIndex>) -> Result<()> {
        let add_slot = |bits: u64, slot| check_slot(slot).map(|()| bits | 1 << slot);
        let slots = slots.into_iter().try_fold(0, add_slot)?;
        let body = Body::CloseSlots { delegation: self.get_number(), slots };
        self.get_client().submit_for_one(body).await
    }

    /// Frees `slot` for a new player: its tokens so far end, and their holder is disconnected.
    /// Completes when the executor refuses them, and returns the slot's new generation.
    ///
    /// It ends `generation`, or else the present one. Ending a generation again changes nothing.
    pub async fn reset_slot(
        &self,
        slot: SlotIndex,
        generation: Option<SlotGeneration>,
    ) -> Result<SlotGeneration> {
        check_slot(slot)?;
        self.check_admission()?;
        let (client, delegation) = (self.get_client(), self.get_placement().assignment.origin);
        let generation = match generation {
            Some(generation) => generation,
            None => {
                let query = Query::DelegationByOrigin(delegation);
                let (_, Answer::Delegations(mut infos)) =
                    client.query(query, ReadOptions::default()).await?
                else {
                    return Err(Error::unexpected_response());
                };
                // Without the delegation, the ledger's refusal says why.
                let info = infos.pop().flatten();
                info.map_or(0, |info| info.terms.slot_generations.get_generation(slot))
            }
        };
        client.submit_for_one(Body::ResetSlot { delegation, slot, generation }).await?;
        let driver = &client.driver;
        let deadline = driver.read_clock() + client.request.timeout;
        while self.get_slot_generation(slot) <= generation {
            self.check_admission().map_err(Error::into_interrupted)?;
            if driver.read_clock() >= deadline {
                let message = "the ledger has the reset, but the executor has not confirmed it";
                return Err(Error::Timeout(message.to_owned()));
            }
            driver.sleep_until(driver.read_clock() + RESET_CHECK_INTERVAL).await;
        }
        Ok(generation + 1)
    }

    /// Returns the generation that this owner's handle puts into a token for `slot`.
    pub fn get_slot_generation(&self, slot: SlotIndex) -> SlotGeneration {
        self.get_driver().update_core(|core, _| core.get_slot_generation(self.get_id(), slot))
    }

    /// Replaces the token of a handle from [`Client::join`](crate::Client::join), without a
    /// reconnect. `token` must be for the same slot, and read the same records. If it is refused,
    /// the handle keeps its present token.
    pub async fn renew_token(&self, token: impl AsRef<[u8]>) -> Result<()> {
        let answer = self.get_driver().renew_token(self.get_id(), parse_token(token.as_ref())?);
        self.wait_with_timeout("the renewal of a token", answer).await
    }
}
