//! The receipts of recent transactions, by which a repeated one is recognized.

use leasehold_protocol::limits::RECEIPT_RETENTION_BLOCKS;
use leasehold_protocol::{PrincipalId, Receipt, SignedTransaction, TransactionId, UsageKind};
use serde::{Deserialize, Serialize};

use super::tasks::Task;
use crate::State;
use crate::store::{ByteMap, define_map_set};
use crate::usage::{ChargedMap, count_retained_bytes};

define_map_set! {
    struct Receipts {
        /// Transaction ID to [`StoredReceipt`]. Each has a `Task::ForgetReceipt`.
        receipts: ByteMap,
    }
}

const RECEIPTS: ChargedMap = ChargedMap {
    kind: UsageKind::Receipts,
    select: |state| &mut state.maps.receipts.receipts,
    measure: |key, value| {
        (ByteMap::decode_stored::<StoredReceipt>(value).payer, count_retained_bytes(key, value))
    },
};
pub const CHARGED_MAPS: &[ChargedMap] = &[RECEIPTS];

#[derive(Serialize, Deserialize)]
pub struct StoredReceipt {
    /// `None` for an expiry, and in a block of version 2.
    pub payer: Option<PrincipalId>,
    pub receipt: Receipt,
}

impl State {
    pub fn find_receipt(&self, id: &TransactionId) -> Option<Receipt> {
        self.maps.receipts.receipts.get_decoded(&id.0).map(|stored: StoredReceipt| stored.receipt)
    }

    pub(crate) fn insert_receipt(&mut self, signed: &SignedTransaction, stored: &StoredReceipt) {
        self.insert_charged(&RECEIPTS, &signed.id.0, stored);
        let due_height = signed.transaction.valid_until_height + RECEIPT_RETENTION_BLOCKS + 1;
        self.maps.tasks.schedule_task(Task::ForgetReceipt, due_height, &signed.id.0);
    }

    /// `subject` is that of the task.
    pub(crate) fn forget_receipt(&mut self, subject: &[u8]) {
        self.remove_charged(&RECEIPTS, subject);
    }
}
