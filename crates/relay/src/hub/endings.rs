//! How the delegations ended that returning spectators last saw.
//!
//! A spectator may come from another relay, after a rollback that this one did not follow. The ledger
//! is asked once per delegation, and not once per spectator.

use leasehold_client_core::{Credential, Reply, Result, State};
use leasehold_protocol::limits::BLOCK_TIME;
use leasehold_protocol::wire::{RelayResponse, append_value, encode_value};
use leasehold_protocol::{
    Answer, Continuation, DelegationInfo, DelegationNumber, Error, Query, Time,
};
use rustc_hash::FxHashMap;

use super::mirror::to_snapshot;
use super::{Context, Purpose};
use crate::{LineageKey, ObserverToken, encode_refusal};

enum Lookup {
    /// The query failed, or the delegation's end is not decided.
    Due(Time),
    Pending,
    /// The delegation has reverted, and its kept state is being read.
    Reverted(Box<DelegationInfo>),
    Known(Ending),
}

pub(super) struct Ending {
    /// `None` if the ledger has no such delegation of this lineage.
    info: Option<Box<DelegationInfo>>,
    /// The response that follows `Ended`, if any.
    rollback: Vec<u8>,
}

impl Ending {
    /// `is_complete` says that the spectator has all of the delegation's updates.
    pub fn append_responses(&self, is_complete: bool, output: &mut Vec<u8>) {
        if let Some(info) = &self.info {
            let has_successor =
                info.end.as_ref().is_some_and(|end| end.continuation.get_successor().is_some());
            let has_dropped_updates = !is_complete && !has_successor && self.rollback.is_empty();
            append_value(output, &RelayResponse::Ended { info: info.clone(), has_dropped_updates });
        }
        output.extend_from_slice(&self.rollback);
    }

    pub fn is_found(&self) -> bool {
        self.info.is_some()
    }
}

#[derive(Default)]
pub(super) struct Endings {
    lookups: FxHashMap<DelegationNumber, Lookup>,
    /// The lineage's latest delegation, if that was resumable at the last answer.
    resumable: Option<Box<DelegationInfo>>,
    /// `Time::MAX` while a query for it is pending.
    resumable_query_time: Time,
}

impl Endings {
    /// Returns the ending of `number` if it is known, and otherwise asks the ledger when that is due.
    pub fn find_ending(
        &mut self,
        context: &mut Context,
        key: LineageKey,
        number: DelegationNumber,
    ) -> Option<&Ending> {
        let lookup = self.lookups.entry(number).or_insert(Lookup::Due(Time::ZERO));
        if matches!(*lookup, Lookup::Due(time) if context.now >= time) {
            *lookup = Lookup::Pending;
            let query = Query::Delegations { numbers: vec![number], with_keys: false };
            context.start_query(key, Purpose::Ending(number), query, None);
        }
        if let Lookup::Known(ending) = lookup { Some(ending) } else { None }
    }

    /// Returns the latest delegation if it is known to be resumable, and asks the ledger once per block.
    /// The relay's handle reports no end of a delegation that it has not followed.
    pub fn find_resumable(
        &mut self,
        context: &mut Context,
        key: LineageKey,
    ) -> Option<&DelegationInfo> {
        if context.now >= self.resumable_query_time {
            self.resumable_query_time = Time::MAX;
            context.start_query(
                key,
                Purpose::Resumable,
                Query::DelegationByOrigin(key.origin),
                None,
            );
        }
        self.resumable.as_deref()
    }

    pub fn handle_resumable_reply(&mut self, now: Time, reply: Result<Reply>) {
        self.resumable_query_time = now + BLOCK_TIME;
        if let Ok(Reply::Answer(_, Answer::Delegations(mut found))) = reply {
            let is_resumable = |info: &DelegationInfo| {
                info.end.as_ref().is_some_and(|end| end.continuation == Continuation::Resumable)
            };
            self.resumable = found.pop().flatten().filter(is_resumable).map(Box::new);
        }
    }

    /// Bounds the memory that invented positions take.
    pub fn remove_unused(&mut self, is_used: impl Fn(DelegationNumber) -> bool) {
        self.lookups.retain(|&number, lookup| {
            is_used(number) || matches!(lookup, Lookup::Known(ending) if ending.is_found())
        });
    }

    pub fn handle_reply(
        &mut self,
        context: &mut Context,
        token: &ObserverToken,
        number: DelegationNumber,
        reply: Result<Reply>,
    ) {
        let Some(lookup) = self.lookups.get_mut(&number) else { return };
        let retry = Lookup::Due(context.now + BLOCK_TIME);
        let answer = if let Ok(Reply::Answer(_, answer)) = reply { Some(answer) } else { None };
        *lookup = match (std::mem::replace(lookup, Lookup::Pending), answer) {
            (Lookup::Pending, Some(Answer::Delegations(mut found))) => {
                match found
                    .pop()
                    .flatten()
                    .filter(|info| info.assignment.origin == token.key.origin)
                {
                    Some(info) => classify_end(context, token, Box::new(info)).unwrap_or(retry),
                    None => {
                        let error = Error::NotFound(format!("delegation {number}"));
                        Lookup::Known(Ending { info: None, rollback: encode_refusal(error).into() })
                    }
                }
            }
            // A redacted state shows that `token` has ended, and the next attempt has another.
            (Lookup::Reverted(info), Some(Answer::Checkpoint(kept)))
                if kept.as_ref().is_none_or(|kept| !kept.is_redacted) =>
            {
                let (delegation, sequence) = (number, info.committed_sequence);
                let response = match kept.map(|kept| State::from_checkpoint(number, kept)) {
                    Some(state) => {
                        RelayResponse::RolledBack { delegation, snapshot: to_snapshot(&state) }
                    }
                    None => RelayResponse::CheckpointExpired { delegation, sequence },
                };
                Lookup::Known(Ending { info: Some(info), rollback: encode_value(&response) })
            }
            _ => retry,
        };
    }
}

/// Returns `None` while the delegation is active or recoverable.
fn classify_end(
    context: &mut Context,
    token: &ObserverToken,
    info: Box<DelegationInfo>,
) -> Option<Lookup> {
    let end = info.end.as_ref().filter(|end| end.continuation != Continuation::Recoverable)?;
    if !end.is_reverted || matches!(end.continuation, Continuation::Recovered(_)) {
        return Some(Lookup::Known(Ending { info: Some(info), rollback: Vec::new() }));
    }
    let (number, credential) = (info.assignment.number, Credential::Token(token.encoding.clone()));
    context.start_query(
        token.key,
        Purpose::Ending(number),
        Query::Checkpoint(number),
        Some(credential),
    );
    Some(Lookup::Reverted(info))
}
