//! What remains of delegations that have ended: their summaries, and their latest successors.

use leasehold_protocol::limits::OUTCOME_RETENTION_BLOCKS;
use leasehold_protocol::{
    Assignment, Continuation, DelegationInfo, DelegationNumber, End, Height, UsageKind,
};

use super::tasks::Task;
use crate::State;
use crate::delegation::Delegation;
use crate::store::{ByteMap, SharedRow, StoredTable, define_map_set, encode_tuple};
use crate::usage::{ChargedTable, RowCharge, count_retained_bytes};

define_map_set! {
    struct Archive {
        /// `(origin)` to the latest number, for the names that have had a successor.
        /// `(origin, 0)` to the start height of the last successor that followed a revert.
        latest_numbers: ByteMap,
    }
}

/// `(number)` to `DelegationInfo`. Each has a `Task::ForgetDelegation`.
pub const ARCHIVE: ChargedTable = ChargedTable {
    kind: UsageKind::Names,
    table: StoredTable::Archive,
    measure: |key, value| {
        let info: DelegationInfo = ByteMap::decode_stored(value);
        (Some(info.owner), count_retained_bytes(key, value))
    },
};

pub fn is_terminal(end: Option<&End>) -> bool {
    matches!(end, Some(End { continuation: Continuation::Terminal(_), .. }))
}

impl Archive {
    pub fn record_successor(&mut self, successor: Assignment) {
        self.latest_numbers.insert_encoded(&encode_tuple(&[successor.origin.0]), &successor.number);
    }

    pub fn record_recovery(&mut self, successor: Assignment) {
        let key = encode_tuple(&[successor.origin.0, 0]);
        self.latest_numbers.insert_encoded(&key, &successor.start_height);
    }

    /// Returns the height at which the name last continued after a revert.
    pub fn find_recovery_height(&self, origin: DelegationNumber) -> Option<Height> {
        self.latest_numbers.get_decoded(&encode_tuple(&[origin.0, 0]))
    }
}

impl State {
    pub(crate) fn find_archived_info(&self, number: DelegationNumber) -> Option<DelegationInfo> {
        self.find_stored(&ARCHIVE, &encode_tuple(&[number.0]))
    }

    pub(crate) fn find_latest_number(&self, origin: DelegationNumber) -> DelegationNumber {
        self.maps.archive.latest_numbers.get_decoded(&encode_tuple(&[origin.0])).unwrap_or(origin)
    }

    /// Replaces an ended delegation's row with its summary, and returns the row.
    pub(crate) fn archive_row(&mut self, number: DelegationNumber) -> SharedRow<Delegation> {
        let row = self.delegations.remove_row(number.0).expect("a row is archived once");
        let key = encode_tuple(&[number.0]);
        self.charge_row(row.lineage.owner, (&row.row).into(), RowCharge::default());
        self.insert_stored(&ARCHIVE, &key, &row.to_info(false));
        let due_height = self.get_height() + OUTCOME_RETENTION_BLOCKS;
        self.schedule_stored_task(Task::ForgetDelegation, due_height, &key);
        row
    }

    /// A name is forgotten only after its outcome has left the feed, since that task is due no
    /// later and has priority.
    pub(crate) fn forget_delegation(&mut self, number: DelegationNumber) {
        let info = self.find_archived_info(number).expect("the row is archived");
        self.remove_stored(&ARCHIVE, &encode_tuple(&[number.0]));
        if is_terminal(info.end.as_ref()) {
            self.maps.archive.latest_numbers.remove_tuple(&[info.assignment.origin.0]);
            self.maps.archive.latest_numbers.remove_tuple(&[info.assignment.origin.0, 0]);
            self.forget_name(info.owner, &info.name);
        }
    }
}
