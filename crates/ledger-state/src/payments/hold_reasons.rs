//! Why the ledger holds the credits to a record.

use leasehold_protocol::{CreditHold, decode_balance};

use crate::State;
use crate::records::RecordView;

impl State {
    /// Returns the reason that reads report. A deposit is never `Queued`: if its target is free or
    /// has an outcome, it returns to its source.
    pub(crate) fn find_reported_reason(&self, view: &RecordView<'_>) -> CreditHold {
        let reason = self.find_hold_reason(view);
        let Some(delegation) = view.depositor else { return reason };
        let is_in_match = view.holder.is_some_and(|it| it.get_number() == delegation);
        match reason == CreditHold::Queued || (view.held_credit == 0 && !is_in_match) {
            true => CreditHold::Joining { delegation },
            false => reason,
        }
    }

    /// Returns why the ledger would hold a credit to the record, or `Queued` if nothing but the
    /// order of its own work prevents it from applying one.
    pub(crate) fn find_hold_reason(&self, view: &RecordView<'_>) -> CreditHold {
        if let Some(holder) = view.holder {
            let delegation = holder.get_number();
            match &holder.end {
                None if view.held_credit == 0 && view.pending_deposit > 0 => {
                    return CreditHold::Joining { delegation };
                }
                None => return CreditHold::Locked { delegation, until: holder.terms.end_height },
                Some(end) if holder.is_resumable() => {
                    let until = self.compute_resume_deadline(end);
                    return CreditHold::Resumable { delegation, until };
                }
                Some(_) if self.has_due_refunds(holder) => return CreditHold::Queued,
                Some(_) => {}
            }
        }
        match decode_balance(view.get_value()) {
            // A pending deposit of a key that has been released is about to be returned.
            _ if view.held_credit == 0 => CreditHold::Queued,
            None => CreditHold::TooShort,
            Some(u64::MAX) => CreditHold::Overflow,
            Some(_) => CreditHold::Queued,
        }
    }
}
