//! Detects that a token's right to read private records has changed during a watch or a listing.

use leasehold_protocol::{Error, Token};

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
}
