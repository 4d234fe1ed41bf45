//! The last response for the spectators that arrive after a lineage's outcome.
//!
//! As on an executor, a conflict is reported only to a handle that has opened. That depends on the
//! spectator, and not on whether this relay has followed the lineage.

use std::sync::Arc;

use leasehold_client_core::{
    self as client, Conflict, Credential, Reply, get_changed_keys, list_conflict_keys,
};
use leasehold_protocol::wire::{RelayResponse, append_value, encode_value};
use leasehold_protocol::{Answer, DelegationInfo, KeyList, KeyTable, Query};

use super::{Context, Purpose};
use crate::ObserverToken;

enum ConflictLookup {
    Due,
    ReadingKeys,
    ReadingRecords(KeyList),
    Known(Vec<u8>),
}

pub(super) struct Outcome {
    info: Arc<DelegationInfo>,
    conflict: ConflictLookup,
}

pub(super) fn encode_conflict(conflict: &Conflict) -> Vec<u8> {
    let client::Records { height, keys, records } = conflict.records.clone();
    let (delegation, changed_keys) = (conflict.delegation, conflict.changed_keys.clone());
    encode_value(&RelayResponse::Conflict { delegation, changed_keys, height, keys, records })
}

impl Outcome {
    pub fn new(info: Arc<DelegationInfo>) -> Self {
        Self { info, conflict: ConflictLookup::Due }
    }

    pub fn append_end(&self, has_dropped_updates: bool, output: &mut Vec<u8>) {
        let info = Box::new((*self.info).clone());
        append_value(output, &RelayResponse::Ended { info, has_dropped_updates });
    }

    pub fn encode_finish(&self) -> Vec<u8> {
        encode_value(&RelayResponse::Finished(Box::new((*self.info).clone())))
    }

    /// For a spectator that has opened. Returns `None` until the ledger has answered.
    pub fn find_last_response(
        &mut self,
        context: &mut Context,
        token: &ObserverToken,
    ) -> Option<Vec<u8>> {
        match &self.conflict {
            _ if token.key.is_delayed() || get_changed_keys(&self.info).is_none() => {
                return Some(self.encode_finish());
            }
            ConflictLookup::Known(response) => return Some(response.clone()),
            ConflictLookup::Due => {
                self.conflict = ConflictLookup::ReadingKeys;
                start_query(context, token, Query::Checkpoint(self.info.assignment.number));
            }
            ConflictLookup::ReadingKeys | ConflictLookup::ReadingRecords(_) => {}
        }
        None
    }

    pub fn handle_reply(
        &mut self,
        context: &mut Context,
        token: &ObserverToken,
        reply: Reply,
    ) -> client::Result<()> {
        let changed_keys = get_changed_keys(&self.info).cloned().unwrap_or_default();
        self.conflict = match (&self.conflict, reply) {
            (ConflictLookup::ReadingKeys, Reply::Answer(_, Answer::Checkpoint(kept))) => {
                let table =
                    kept.map_or_else(|| KeyTable::new(KeyList::default()), |kept| kept.keys);
                let keys = list_conflict_keys(&table, &changed_keys);
                start_query(context, token, Query::Records(keys.clone()));
                ConflictLookup::ReadingRecords(keys)
            }
            (
                ConflictLookup::ReadingRecords(keys),
                Reply::Answer(height, Answer::Records(records)),
            ) => {
                let records = client::Records { height, keys: keys.clone(), records };
                let delegation = self.info.assignment.number;
                ConflictLookup::Known(encode_conflict(&Conflict {
                    delegation,
                    changed_keys,
                    records,
                }))
            }
            _ => return Err(client::Error::unexpected_response()),
        };
        Ok(())
    }
}

fn start_query(context: &mut Context, token: &ObserverToken, query: Query) {
    let credential = Credential::Token(token.encoding.clone());
    context.start_query(token.key, Purpose::Conflict, query, Some(credential));
}
