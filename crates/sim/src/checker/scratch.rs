//! Private and temporary records. A match keeps both under one *scratch* prefix.

use std::collections::BTreeMap;

use leasehold_ledger_state::State;
use leasehold_protocol::{Answer, Continuation, KeyList, PrincipalId, Query, Records};

use crate::context::Counters;

pub fn get_scratch_prefix(match_name: &str) -> String {
    format!("pool/{match_name}/")
}

#[derive(Clone, Copy)]
pub struct Scratch {
    pub owner: PrincipalId,
    pub is_private: bool,
    /// Present if the records are temporary: the account that gets an earned entry fee.
    pub remainder_account: Option<usize>,
}

/// By the name of the match.
#[derive(Default)]
pub struct ScratchHistory(pub BTreeMap<String, Scratch>);

fn is_live(state: &State, owner: PrincipalId, name: &str) -> bool {
    let answer = state.answer_query(&Query::DelegationByName { owner, name: name.to_owned() });
    let Ok(Answer::Delegations(mut found)) = answer else { unreachable!("{answer:?}") };
    found.pop().flatten().is_some_and(|info| {
        !info.end.is_some_and(|end| matches!(end.continuation, Continuation::Terminal(_)))
    })
}

impl ScratchHistory {
    /// `records` are what an anonymous reader got at the height of `state`.
    pub(super) fn check_privacy(&self, state: &State, keys: &KeyList, records: &Records) {
        for ((key, value), metadata) in
            keys.iter().zip(records.values.iter()).zip(&records.metadata)
        {
            let name = key.strip_prefix("pool/").and_then(|rest| rest.rsplit_once('/'));
            let is_private = name.is_some_and(|(name, _)| {
                self.0.get(name).is_some_and(|it| it.is_private && is_live(state, it.owner, name))
            });
            assert!(
                metadata.is_private == is_private
                    && !(is_private && (value.is_some() || metadata.version.is_some())),
                "privacy: at height {}, {key} has is_private = {is_private}, but shows {metadata:?}",
                state.get_height()
            );
        }
    }

    /// The match `name` has its outcome in the block of `state`.
    pub(super) fn check_deletion(&self, state: &State, name: &str, counters: &mut Counters) {
        if self.0.get(name).is_some_and(|it| it.remainder_account.is_some()) {
            *counters.entry("delegation.temporary_deleted").or_default() += 1;
            let query =
                Query::ListRecords { prefix: get_scratch_prefix(name), after: None, limit: 9 };
            let answer = state.answer_query(&query);
            assert!(
                matches!(&answer, Ok(Answer::Listing { keys, .. }) if keys.is_empty()),
                "temporary: records of {name} outlive its outcome: {answer:?}"
            );
        }
    }
}
