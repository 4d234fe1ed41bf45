//! The private temporary records of a recorded name never become public.
//!
//! Its outcome would otherwise show them to a spectator whose token still has its delay to wait.
//! While their deletion is queued behind other payments, they look as if it had happened.

use std::borrow::Cow;

use leasehold_protocol::{DelegationInfo, DelegationNumber, KeyList, PublicKeys};

use super::{PrivatePrefixes, Viewer, is_readable_by_token};
use crate::State;
use crate::delegation::Delegation;
use crate::records::RecordView;

/// No key has the first byte.
fn encode_deletion_entry(origin: DelegationNumber) -> [u8; 9] {
    let mut entry = [0xfb; 9];
    entry[1..].copy_from_slice(&origin.0.to_be_bytes());
    entry
}

impl Delegation {
    /// Whether some of its records may stay private after the outcome.
    pub(crate) fn has_secret_records(&self) -> bool {
        self.terms.is_recorded && self.has_private_keys() && self.has_temporary_records()
    }
}

impl PrivatePrefixes {
    /// Makes [`State::apply_marked_deletion`] hide the records of `origin`.
    pub fn mark_deletion(&mut self, origin: DelegationNumber) {
        self.private_prefixes.insert(&encode_deletion_entry(origin), &[]);
    }

    pub fn unmark_deletion(&mut self, origin: DelegationNumber) {
        if self.is_deletion_marked(origin) {
            self.private_prefixes.remove(&encode_deletion_entry(origin));
        }
    }

    fn is_deletion_marked(&self, origin: DelegationNumber) -> bool {
        self.private_prefixes.get_value(&encode_deletion_entry(origin)).is_some()
    }
}

/// Whether the transactions and the program's texts of `info` stay hidden after its end. A summary
/// does not say whether any private record was temporary.
pub(super) fn hides_ended_recording(info: &DelegationInfo, viewer: Viewer<'_>) -> bool {
    info.terms.is_recorded
        && info.end.is_some()
        && (!info.private_prefixes.is_empty() || info.public != PublicKeys::All)
        && !viewer.reads_name(info.owner, info.assignment.origin)
}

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

    /// Whether `key` is hidden from `viewer`, and has outlasted its outcome in the payments' queue.
    pub(super) fn hides_undeleted_record(
        &self,
        key: &str,
        view: &RecordView<'_>,
        viewer: Viewer<'_>,
    ) -> bool {
        view.holder.is_some_and(|row| {
            row.get_outcome().is_some()
                && row.has_secret_records()
                && self.hides_temporary_key(row, key, viewer)
        })
    }

    /// The part of [`Self::redact_view`] for transactions and the feed of changes, whose results
    /// must equal those of earlier releases. It depends on the block version of the outcome, so
    /// that the feed also removes a record that it published before the finalization.
    pub(crate) fn apply_marked_deletion(
        &self,
        key: &str,
        view: &mut RecordView<'_>,
        viewer: Viewer<'_>,
    ) {
        if self.hides_undeleted_record(key, view, viewer)
            && (view.holder)
                .is_some_and(|row| self.maps.private.is_deletion_marked(row.assignment.origin))
        {
            *view = RecordView::default();
        }
    }

    /// Returns `views`, which are those of `keys`, as the operations of `viewer` see them.
    pub(crate) fn apply_marked_deletions<'v, 'a>(
        &self,
        keys: &KeyList,
        views: &'v [RecordView<'a>],
        viewer: Viewer<'_>,
    ) -> Cow<'v, [RecordView<'a>]> {
        let mut result = Cow::Borrowed(views);
        for (index, (key, view)) in keys.iter().zip(views).enumerate() {
            if self.hides_undeleted_record(key, view, viewer) {
                self.apply_marked_deletion(key, &mut result.to_mut()[index], viewer);
            }
        }
        result
    }
}
