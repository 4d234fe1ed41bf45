//! The credits that have left their source and have not been added to their target.
//!
//! Each target has one entry. While a delegation is the reason, the target is also in that
//! delegation's waiting list, so that its end finds the credits without a scan of its keys.

use leasehold_protocol::{DelegationNumber, PrincipalId};
use serde::{Deserialize, Serialize};

use super::HELD_CREDITS;
use crate::State;
use crate::store::{ByteMap, Cursor, encode_tuple};

/// The sum of the held credits of one record.
#[derive(Serialize, Deserialize)]
pub(crate) struct HeldCredit {
    /// The principal that is charged for the entry, and for the record if the credit creates it.
    pub payer: PrincipalId,
    pub amount: u128,
}

/// Reads the amounts that are on their way to records.
pub(crate) struct HeldAmounts<'a> {
    /// Each is `None` while its map is empty.
    credits: Option<Cursor<'a>>,
    deposits: Option<Cursor<'a>>,
}

impl<'a> HeldAmounts<'a> {
    pub fn new(state: &'a State) -> Self {
        let create_cursor = |map: &'a ByteMap| (map.len() > 0).then(|| map.create_cursor());
        Self {
            credits: create_cursor(&state.maps.payments.held_credits),
            deposits: create_cursor(&state.maps.payments.deposit_totals),
        }
    }

    /// Returns the held credit and the pending deposits of `key`.
    pub fn read_amounts(&mut self, key: &[u8]) -> (u128, u128) {
        let read_amount = |cursor: &mut Option<Cursor<'_>>| {
            let entry = cursor.as_mut().and_then(|cursor| cursor.get_value(key));
            entry.map_or(0, |it| ByteMap::decode_stored::<HeldCredit>(it).amount)
        };
        (read_amount(&mut self.credits), read_amount(&mut self.deposits))
    }
}

fn encode_waiting_entry(origin: DelegationNumber, key: &str) -> Vec<u8> {
    [&origin.0.to_be_bytes(), key.as_bytes()].concat()
}

impl State {
    pub(crate) fn has_held_credits(&self) -> bool {
        self.maps.payments.held_credits.len() > 0
    }

    pub(crate) fn find_held_credit(&self, key: &str) -> Option<HeldCredit> {
        self.maps.payments.held_credits.get_decoded(key.as_bytes())
    }

    /// Replaces the held credit of `key`. `awaited` is the delegation whose end or release of the
    /// key must apply it.
    pub(crate) fn store_held_credit(
        &mut self,
        key: &str,
        held: &HeldCredit,
        awaited: Option<DelegationNumber>,
    ) {
        if let Some(origin) = awaited {
            self.maps.payments.waiting_credits.insert(&encode_waiting_entry(origin, key), &[]);
        }
        if held.amount > 0 {
            self.insert_charged(&HELD_CREDITS, key.as_bytes(), held);
        } else if self.maps.payments.held_credits.get_value(key.as_bytes()).is_some() {
            self.remove_charged(&HELD_CREDITS, key.as_bytes());
        }
    }

    /// May also yield keys whose credit a later transaction has applied.
    pub(crate) fn iterate_waiting_keys(
        &self,
        origin: DelegationNumber,
    ) -> impl Iterator<Item = &str> {
        let prefix = encode_tuple(&[origin.0]);
        let entries = self.maps.payments.waiting_credits.iterate_from(&prefix);
        entries.map_while(move |(entry, _)| entry.strip_prefix(&prefix[..]).map(decode_key))
    }

    pub(crate) fn remove_waiting_key(&mut self, origin: DelegationNumber, key: &str) {
        self.maps.payments.waiting_credits.remove(&encode_waiting_entry(origin, key));
    }

    /// Yields the keys from `start` on that have a held credit or a pending deposit, in order.
    pub(crate) fn iterate_held_keys(&self, start: &str) -> impl Iterator<Item = &str> + use<'_> {
        let [mut credits, mut deposits] =
            [&self.maps.payments.held_credits, &self.maps.payments.deposit_totals]
                .map(|map| map.iterate_from(start.as_bytes()).map(|(key, _)| key).peekable());
        std::iter::from_fn(move || {
            let key = *credits.peek().into_iter().chain(deposits.peek()).min()?;
            credits.next_if_eq(&key);
            deposits.next_if_eq(&key);
            Some(decode_key(key))
        })
    }
}

fn decode_key(key: &[u8]) -> &str {
    str::from_utf8(key).expect("a key is text")
}
