//! Credits to records, which never wait for a lock. They are unrelated to a lease's write credits.
//!
//! A list of credits, such as those of a final checkpoint or a declared refund, has the encoding
//! of operations.

use crate::limits::MAX_CREDITS;
use crate::{Error, Operation, RecordIndex, check_key, check_limit, decode_operations};

/// The fields of an [`Operation::Credit`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RecordCredit<'a> {
    pub source: RecordIndex,
    pub target: &'a str,
    pub amount: u64,
}

impl RecordCredit<'_> {
    /// Bounds the encoding: the target, and the varints of the kind, source, amount and length.
    pub fn count_max_bytes(self) -> usize {
        self.target.len() + 1 + 3 + 10 + 2
    }
}

/// Yields the credits among `operations`, up to the first operation that does not decode.
pub fn iterate_credits(operations: &[u8]) -> impl Iterator<Item = RecordCredit<'_>> {
    decode_operations(operations).filter_map(|operation| match operation {
        Ok(Operation::Credit { record, target, amount }) => {
            Some(RecordCredit { source: record, target, amount })
        }
        _ => None,
    })
}

/// Checks the number and the targets of the credits among `operations`, and returns their number.
pub fn check_credits(operations: &[u8], may_write: impl Fn(&str) -> bool) -> Result<usize, Error> {
    let mut credit_count = 0;
    for RecordCredit { target, .. } in iterate_credits(operations) {
        check_key(target)?;
        if !may_write(target) {
            let message =
                format!("the principal may not write key {target:?}, and so not credit it");
            return Err(Error::Unauthorized(message));
        }
        credit_count += 1;
    }
    check_limit("the number of credits", credit_count, MAX_CREDITS).map(|()| credit_count)
}
