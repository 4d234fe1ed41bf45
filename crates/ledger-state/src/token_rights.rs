//! Detects that a token's right to read private records has changed during a watch or a listing.

use leasehold_protocol::{Error, Token};

use crate::records::RecordReader;
use crate::{State, Viewer};

impl State {
    /// Fails if a copy of the records that `token` has read in `earlier` differs from what its
    /// present rights show. Continuing from that copy would leave it stale or incomplete.
    pub fn check_unchanged_rights(
        &self,
        earlier: &State,
        token: Option<&Token>,
    ) -> Result<(), Error> {
        let Some(token) = token.filter(|_| earlier.has_private_records()) else { return Ok(()) };
        let has_changed = match (earlier.find_viewer(Some(token)), self.find_viewer(Some(token))) {
            (Viewer::Anonymous, Viewer::Anonymous)
            | (Viewer::Unrestricted, Viewer::Unrestricted)
            | (Viewer::Holder { .. }, Viewer::Holder { .. }) => false,
            (Viewer::Principal(old_id, _), Viewer::Principal(id, _)) => old_id != id,
            (Viewer::Holder { origin, .. }, _) | (_, Viewer::Holder { origin, .. }) => {
                let row = earlier.find_delegation(earlier.find_latest_number(origin));
                row.is_some_and(|row| earlier.is_restricted(row, Viewer::Anonymous))
            }
            _ => true,
        };
        let (valid_until_height, height) = (token.valid_until_height, self.get_height());
        match has_changed {
            false => Ok(()),
            true if valid_until_height < height => {
                Err(Error::Expired { valid_until_height, height })
            }
            true => Err(Error::Unauthorized(format!(
                "the token's right to read private records has changed since height {}: read the \
                 records again",
                earlier.get_height()
            ))),
        }
    }

    /// Fails if `earlier` would show `token` a private value of its slot's previous player. Until the
    /// new one has opened the slot, that is any value which this state no longer has.
    pub fn check_previous_player(
        &self,
        earlier: &State,
        token: Option<&Token>,
    ) -> Result<(), Error> {
        let viewer = earlier.find_viewer(token.filter(|token| token.access.find_reset().is_some()));
        let Viewer::Holder { origin, readable: Some(readable), .. } = viewer else { return Ok(()) };
        let row = earlier.find_delegation(earlier.find_latest_number(origin));
        let Some(row) = row.filter(|row| viewer.has_unopened_slot(row)) else { return Ok(()) };
        let mut reader = RecordReader::new(self);
        let is_replaced = |(key, value, _): (&str, Option<&[u8]>, _)| {
            value.is_some()
                && readable.contains(key)
                && row.get_privacy().is_private(key)
                && reader.read_record(key).get_value() != value
        };
        if earlier.is_restricted(row, viewer) && row.iterate_records().any(is_replaced) {
            return Err(Error::Unauthorized(format!(
                "at height {}, the token's holder had not opened its slot since the reset: read the \
                 records again",
                earlier.get_height()
            )));
        }
        Ok(())
    }
}
