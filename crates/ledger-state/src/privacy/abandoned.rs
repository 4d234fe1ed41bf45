//! Keeps an abandoned delegation from showing the private records that have been taken from it.
//!
//! Its row outlasts its outcome. An owner that has delegated or deleted a secret since must not find
//! it in the old checkpoint, nor its key in the outcome.

use leasehold_protocol::{AbandonCause, Continuation, DelegationInfo, Outcome, Query};

use super::{Viewer, is_readable_by_token};
use crate::State;
use crate::delegation::Delegation;
use crate::records::RecordReader;

impl State {
    /// If false, every viewer gets the same answer to `query`.
    pub fn needs_viewer(&self, query: &Query) -> bool {
        self.has_private_records()
            || match query {
                Query::Checkpoint(number) => {
                    (self.find_delegation(*number)).is_some_and(|row| row.has_private_keys())
                }
                Query::Delegations { .. }
                | Query::UnreachableDelegation(_)
                | Query::DelegationByName { .. }
                | Query::DelegationByOrigin(_)
                | Query::ListDelegations { .. }
                | Query::Outcomes { .. } => true,
                _ => false,
            }
    }

    /// Whether the name of `row` was abandoned, and no longer holds its private `key`, which
    /// `viewer` could not read before the outcome.
    pub(super) fn hides_taken_key(&self, row: &Delegation, key: &str, viewer: Viewer<'_>) -> bool {
        let origin = row.assignment.origin;
        let is_abandoned =
            |latest: &&Delegation| matches!(latest.get_outcome(), Some(Outcome::Abandoned(_)));
        row.get_privacy().is_private(key)
            && (self.find_delegation(self.find_latest_number(origin)).filter(is_abandoned))
                .is_some_and(|latest| self.lacks_rights(latest, viewer))
            && !is_readable_by_token(row, key, viewer)
            && (RecordReader::new(self).read_record(key).holder)
                .is_none_or(|holder| holder.assignment.origin != origin)
    }

    /// Whether the `program_error` of `info` may quote a record that was taken from its name. Such a
    /// value may have been deleted or overwritten without ever being public, so no later event ends this.
    pub(super) fn hides_abandoned_text(&self, info: &DelegationInfo, viewer: Viewer<'_>) -> bool {
        let origin = info.assignment.origin;
        let latest = self.find_info(self.find_latest_number(origin), false);
        let continuation = latest.and_then(|latest| latest.end).map(|end| end.continuation);
        matches!(
            continuation,
            Some(Continuation::Terminal(Outcome::Abandoned(AbandonCause::KeysChanged(_))))
        ) && !viewer.reads_name(info.owner, origin)
    }

    /// Returns what the outcome of `holder` names when a request locks `key`. That is public, and
    /// the key may stay private, so a private or owned prefix stands for its keys.
    pub(crate) fn redact_locked_key<'a>(&self, holder: &'a Delegation, key: &'a str) -> &'a str {
        if !self.get_rules().redacts_locked_keys || holder.is_locking() {
            return key;
        }
        let (privacy, table) = (holder.get_privacy(), &holder.lineage.table);
        let owned_prefixes = table.iterate_prefixes().filter(|_| privacy.is_private(key));
        let mut prefixes = privacy.private_prefixes.iter().chain(owned_prefixes);
        // A key that is private because `public` omits it has only the empty prefix.
        let default = if privacy.is_private(key) { "" } else { key };
        prefixes.find(|prefix| key.starts_with(prefix)).unwrap_or(default)
    }
}
