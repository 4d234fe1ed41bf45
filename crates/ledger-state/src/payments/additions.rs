//! What became of a lineage's additions, and the requests that must not run twice.
//!
//! All entries of a lineage have its key as their prefix. They are kept until `RESUMABLE_BLOCKS`
//! after its outcome. A lineage whose additions were applied and paid nothing has none.

use leasehold_protocol::wire::encode_value;
use leasehold_protocol::{
    AdditionStatus, DelegationNumber, Error, KeyList, RecordIndex, ReturnCause,
};
use serde::{Deserialize, Serialize};

use super::{ADDITION_HISTORY, LineageKey};
use crate::State;
use crate::delegation::Delegation;
use crate::store::{Digest, compute_digest};

/// Follows the lineage in an entry's key.
#[derive(Serialize)]
enum Subject<'a> {
    /// The identity of a request, to [`AdditionRequest`].
    Request([u8; 16]),
    /// The set of the additions that the executor declined.
    Declined(u32),
    /// To the first addition that the lineage's last checkpoint did not cover.
    FirstUncovered,
    /// The set of the keys into which a covered addition has paid.
    DepositTarget(&'a str),
    /// The digest of a key, to its last addition that followed another entry of the lineage.
    Key([u8; 16]),
}

#[derive(Serialize, Deserialize)]
pub(crate) struct AdditionRequest {
    /// The number of the addition that it made.
    pub addition: u32,
    /// Of its keys, operations and refunds.
    pub checksum: u32,
    /// Whether returning the addition undoes all of its operations, so that it may run again.
    pub is_refundable: bool,
}

fn encode_key(lineage: LineageKey, subject: &Subject<'_>) -> Vec<u8> {
    [lineage.encode(), encode_value(subject)].concat()
}

fn encode_added_key(lineage: LineageKey, key: &str) -> Vec<u8> {
    encode_key(lineage, &Subject::Key(compute_digest(&key).to_le_bytes()))
}

impl State {
    /// Removes up to `max_count` entries of the encoded `LineageKey`, and returns their number.
    pub(crate) fn forget_additions(&mut self, lineage_key: &[u8], max_count: usize) -> usize {
        self.remove_charged_range(&ADDITION_HISTORY, lineage_key, max_count)
    }

    pub(crate) fn find_addition_request(
        &self,
        lineage: LineageKey,
        identity: Digest,
    ) -> Option<AdditionRequest> {
        let key = encode_key(lineage, &Subject::Request(identity.to_le_bytes()));
        self.maps.payments.addition_history.get_decoded(&key)
    }

    pub(crate) fn record_addition_request(
        &mut self,
        lineage: LineageKey,
        identity: Digest,
        request: &AdditionRequest,
    ) {
        let key = encode_key(lineage, &Subject::Request(identity.to_le_bytes()));
        self.insert_charged(&ADDITION_HISTORY, &key, request);
    }

    pub(crate) fn record_declined_addition(&mut self, lineage: LineageKey, addition: u32) {
        let key = encode_key(lineage, &Subject::Declined(addition));
        self.insert_charged(&ADDITION_HISTORY, &key, &());
    }

    pub(crate) fn record_deposit_target(&mut self, lineage: LineageKey, target: &str) {
        if self.get_rules().tracks_deposit_targets {
            let key = encode_key(lineage, &Subject::DepositTarget(target));
            self.insert_charged(&ADDITION_HISTORY, &key, &());
        }
    }

    /// Returns indexes of the table of `row`.
    pub(crate) fn list_deposit_targets(&self, row: &Delegation) -> Vec<RecordIndex> {
        if row.lineage.table.get_addition_count() == 0 {
            return Vec::new();
        }
        let is_target = |target| {
            let key = encode_key(row.into(), &Subject::DepositTarget(target));
            self.maps.payments.addition_history.get_value(&key).is_some()
        };
        let keys = (0..).zip(row.lineage.table.get_keys().iter());
        keys.filter_map(|(index, key)| is_target(key).then_some(index)).collect()
    }

    /// Follows the outcome of `row`. Returns whether its lineage has any entry.
    pub(crate) fn close_addition_history(&mut self, row: &Delegation) -> bool {
        let lineage = LineageKey::from(row);
        if !row.lineage.additions.is_empty() {
            let first = row.lineage.table.get_addition_count() + 1;
            let key = encode_key(lineage, &Subject::FirstUncovered);
            self.insert_charged(&ADDITION_HISTORY, &key, &first);
        }
        self.has_addition_history(lineage)
    }

    /// Lets the repetition of an earlier request tell `addition` from its own lock on one of `keys`.
    /// Returns the number of entries written.
    pub(crate) fn record_added_keys(
        &mut self,
        lineage: LineageKey,
        keys: &KeyList,
        addition: u32,
    ) -> usize {
        if !self.get_rules().tracks_deposit_targets || !self.has_addition_history(lineage) {
            return 0;
        }
        for key in keys.iter() {
            self.insert_charged(&ADDITION_HISTORY, &encode_added_key(lineage, key), &addition);
        }
        keys.len()
    }

    /// Returns whether `key` was released and added again since `addition`, which has an entry.
    pub(crate) fn is_added_again(&self, lineage: LineageKey, key: &str, addition: u32) -> bool {
        let history = &self.maps.payments.addition_history;
        history.get_decoded::<u32>(&encode_added_key(lineage, key)) > Some(addition)
    }

    fn has_addition_history(&self, lineage: LineageKey) -> bool {
        let prefix = lineage.encode();
        let first = self.maps.payments.addition_history.iterate_from(&prefix).next();
        first.is_some_and(|(key, _)| key.starts_with(&prefix))
    }

    /// Requests sort first and so are removed first: while one remains, the history is complete.
    fn has_addition_requests(&self, lineage: LineageKey) -> bool {
        let [first, last] =
            [0, u8::MAX].map(|byte| encode_key(lineage, &Subject::Request([byte; 16])));
        let entry = self.maps.payments.addition_history.iterate_from(&first).next();
        entry.is_some_and(|(key, _)| key <= &last[..])
    }

    /// `number` is that of any delegation of the lineage, which has made `addition`.
    pub(crate) fn get_addition_status(
        &self,
        number: DelegationNumber,
        addition: u32,
    ) -> Result<AdditionStatus, Error> {
        let origin = self.find_origin(number);
        let latest = self.find_latest_number(origin);
        let info = self.find_info(latest, false).filter(|info| {
            info.end
                .as_ref()
                .is_none_or(|end| self.get_height() < self.compute_resume_deadline(end))
                || self.has_addition_requests(LineageKey { owner: info.owner, origin })
        });
        let info = info.ok_or_else(|| {
            Error::NotFound(format!("the status of addition {addition} of delegation {number}"))
        })?;
        if let Some(row) = self.find_delegation(latest)
            && addition > row.lineage.table.get_addition_count()
            && (row.get_outcome().is_none() || self.has_due_refunds(row))
        {
            return Ok(AdditionStatus::Pending);
        }
        let history = &self.maps.payments.addition_history;
        let get_key = |subject| encode_key(LineageKey { owner: info.owner, origin }, &subject);
        let first_uncovered: Option<u32> = history.get_decoded(&get_key(Subject::FirstUncovered));
        Ok(if history.get_value(&get_key(Subject::Declined(addition))).is_some() {
            AdditionStatus::Returned(ReturnCause::Declined)
        } else if first_uncovered.is_some_and(|first| addition >= first) {
            AdditionStatus::Returned(ReturnCause::Ended)
        } else {
            AdditionStatus::Applied
        })
    }
}
