//! The private temporary records of a recorded name never become public.
//!
//! Its outcome would otherwise show them to a spectator whose token still has its delay to wait.

use leasehold_protocol::{Body, DelegationInfo, PublicKeys};

use super::{Viewer, is_readable_by_token};
use crate::State;
use crate::delegation::Delegation;

impl State {
    pub(super) fn hides_temporary_key(
        &self,
        row: &Delegation,
        key: &str,
        viewer: Viewer<'_>,
    ) -> bool {
        row.terms.is_recorded
            && row.lineage.temporary.find_prefix(key).is_some()
            && row.get_privacy().is_private(key)
            && self.lacks_rights(row, viewer)
            && !is_readable_by_token(row, key, viewer)
    }

    /// Whether `body` has the last checkpoint of a recorded name with private records. Its block
    /// has archived the row, whose summary does not say whether any were temporary.
    pub(super) fn hides_final_commit(&self, body: &Body, viewer: Viewer<'_>) -> bool {
        let Body::Commit(commit) = body else { return false };
        let is_hidden = |info: DelegationInfo| {
            info.end.is_some()
                && (!info.private_prefixes.is_empty() || info.public != PublicKeys::All)
                && !viewer.reads_name(info.owner, info.assignment.origin)
        };
        let numbers = commit.checkpoints.iter().map(|checkpoint| checkpoint.delegation);
        numbers.filter_map(|number| self.find_recorded(number)).any(|found| is_hidden(found.info))
    }
}
