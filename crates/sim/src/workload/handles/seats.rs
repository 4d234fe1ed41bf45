//! Owners that reset slots, and players that renew their tokens.

use leasehold_client_core::HandleId;
use leasehold_protocol::{Body, Time, Token};
use rand::Rng;

use super::find_latest_delegation;
use crate::context::Context;
use crate::genesis::get_key;
use crate::workload::{Request, Workload};

const PLAYER_SLOTS: std::ops::RangeInclusive<u8> = 1..=2;

impl Workload {
    pub(super) fn play_seats(&mut self, context: &mut Context, now: Time, id: HandleId) {
        let handle = &self.handles[&id];
        let Some(origin) = self.core.get_started(id).map(|started| started.assignment.origin)
        else {
            return;
        };
        for slot in PLAYER_SLOTS.filter(|_| handle.is_owner) {
            let generation = self.core.get_slot_generation(id, slot);
            if generation > 0 {
                context.checker.seats.record_confirmation((origin, slot), generation, context.now);
            }
        }
        if !context.rng.random_ratio(1, 150) {
            return;
        }
        if let Some(info) = find_latest_delegation(context, &handle.target) {
            context.checker.seats.check_terms(info.assignment.origin, &info.terms);
        }
        match handle.token.clone() {
            Some(token) => self.renew_token(context, now, id, token),
            None if context.phase == crate::context::Phase::Faults => {
                let slot = context.rng.random_range(PLAYER_SLOTS);
                // A third of the requests repeat the previous reset.
                let offset = context.rng.random_ratio(1, 3).into();
                let generation = self.core.get_slot_generation(id, slot).saturating_sub(offset);
                context.checker.seats.record_request((origin, slot), generation);
                context.checker.presence.record_cause(origin, slot, context.now);
                let body = Body::ResetSlot { delegation: origin, slot, generation };
                self.submit_body(
                    context,
                    now,
                    body,
                    Request::ResetSlot((origin, slot), generation),
                );
            }
            None => {}
        }
    }

    fn renew_token(&mut self, context: &mut Context, now: Time, id: HandleId, token: Token) {
        let handle = self.handles.get_mut(&id).expect("the handle is open");
        let valid_until_height = token.valid_until_height.max(context.checker.get_height() + 20);
        let token = Token { valid_until_height, ..token };
        if self.core.renew_token(now, id, token.sign(&get_key(handle.target.owner))).is_ok() {
            handle.token = Some(token);
        }
    }
}
