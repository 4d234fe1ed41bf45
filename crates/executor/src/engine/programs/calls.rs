//! Limits the time that writers' calls take.

use std::time::Duration;

use leasehold_protocol::{Error, Time};

use super::Programs;
use super::shares::{CALL_BURST, MATCH_PERMILLE};
use crate::engine::state::delegation::Delegation;
use crate::engine::state::ids::DelegationIndex;

/// A call that takes longer is slow, and the next ones are expected to be for `SLOW_PERIOD`.
const SLOW_CALL: Duration = Duration::from_micros(200);
const SLOW_PERIOD: Duration = Duration::from_secs(1);

impl Programs {
    /// Beside other owners, one slow call makes all calls of its owner count as slow.
    #[inline]
    pub fn is_slow(&self, index: DelegationIndex, now: Time) -> bool {
        self.matches.get(index).and_then(Option::as_ref).is_some_and(|state| {
            let is_owner_slow = now < self.shares.table[state.share].slow_until;
            now < state.slow_until || (is_owner_slow && self.shares.owner_count > 1)
        })
    }

    /// Returns the `start` for `charge_input`.
    #[inline]
    pub fn admit_input(
        &mut self,
        (index, delegation): (DelegationIndex, &Delegation),
        now: Time,
    ) -> Result<Time, Error> {
        let Some(Some(state)) = self.matches.get(index) else {
            let number = delegation.assignment.number;
            return Err(Error::Invalid(format!("delegation {number} has no program to call")));
        };
        self.shares.update_rates(now);
        self.shares.check_resumed(state.share, now)?;
        state.bucket.check_burst("the calls of this match", CALL_BURST, now)?;
        self.shares.table[state.share].bucket.check_burst(
            "the owner's programs",
            CALL_BURST,
            now,
        )?;
        Ok(self.host.start_call())
    }

    /// Charges the match and its owner for the time since `start`, and returns it.
    #[inline]
    pub fn charge_input(&mut self, index: DelegationIndex, start: Time, now: Time) -> Duration {
        let share = self.matches[index].as_ref().expect("the input was admitted").share;
        let cost = self.charge_call(share, start, now);
        let state = self.matches[index].as_mut().expect("the input was admitted");
        state.bucket.charge_time(cost, MATCH_PERMILLE, now);
        if cost > SLOW_CALL {
            state.slow_until = now + SLOW_PERIOD;
            self.shares.table[share].slow_until = state.slow_until;
        }
        cost
    }

    #[inline]
    pub fn get_reply(&self) -> Option<&[u8]> {
        self.output.reply.as_deref()
    }
}
