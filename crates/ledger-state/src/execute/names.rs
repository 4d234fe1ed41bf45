//! Repeated `Delegate` requests.

use leasehold_protocol::{Delegate, Effect, Error, PrincipalId};

use crate::State;
use crate::store::{Digest, compute_digest};
use crate::tables::names::NameEntry;

/// Returns the digest of a `Delegate` in a block before version 4, which covers only its keys.
fn compute_key_digest(owner: PrincipalId, request: &Delegate) -> Digest {
    let Delegate { name, keys, prefixes, .. } = request;
    match prefixes.is_empty() {
        true => compute_digest(&(owner, name, keys)),
        false => compute_digest(&(owner, name, keys, prefixes)),
    }
}

impl State {
    /// Covers all of `request` but its hints for the choice of an executor, which a retry may change.
    pub(super) fn compute_request_digest(&self, owner: PrincipalId, request: &Delegate) -> Digest {
        if !self.get_rules().digests_whole_requests {
            return compute_key_digest(owner, request);
        }
        let mut terms = Delegate { affinity: None, ..request.clone() };
        terms.placement.avoid.clear();
        terms.placement.executor.take_if(|_| !request.placement.is_required);
        compute_digest(&(owner, terms))
    }

    /// Answers a `Delegate` whose name has `entry`.
    pub(super) fn repeat_delegate(
        &self,
        owner: PrincipalId,
        request: &Delegate,
        entry: &NameEntry,
    ) -> Result<Effect, Error> {
        let delegation = self.find_latest_number(entry.origin);
        let digests =
            [self.compute_request_digest(owner, request), compute_key_digest(owner, request)];
        if !digests.contains(&entry.lineage_digest) {
            return Err(Error::NameConflict { name: request.name.clone(), delegation });
        }
        let info = self.find_info(delegation, false).expect("a name goes with its last row");
        Ok(Effect::Delegated { assignment: info.assignment, is_new: false })
    }
}
