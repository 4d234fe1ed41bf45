//! The refunds that a lineage has declared, in the order of their declaration.
//!
//! The source of each is locked by the lineage. The entry is removed when they run, or by a finish.

use super::{LineageKey, Payment, REFUNDS};
use crate::State;
use crate::delegation::Delegation;

impl State {
    pub(crate) fn list_refunds(&self, lineage: LineageKey) -> Vec<Payment> {
        self.maps.payments.refunds.get_decoded(&lineage.encode()).unwrap_or_default()
    }

    pub(crate) fn append_refunds(&mut self, lineage: LineageKey, refunds: Vec<Payment>) {
        if !refunds.is_empty() {
            let all = [self.list_refunds(lineage), refunds].concat();
            self.insert_charged(&REFUNDS, &lineage.encode(), &all);
        }
    }

    /// Removes and returns the refunds that `is_selected` accepts.
    pub(crate) fn take_refunds(
        &mut self,
        lineage: LineageKey,
        is_selected: impl Fn(&Payment) -> bool,
    ) -> Vec<Payment> {
        let (taken, kept): (Vec<_>, _) =
            self.list_refunds(lineage).into_iter().partition(is_selected);
        if !taken.is_empty() {
            self.remove_charged(&REFUNDS, &lineage.encode());
            self.append_refunds(lineage, kept);
        }
        taken
    }

    /// Whether the lineage has refunds or pending deposits.
    pub(crate) fn has_refunds(&self, lineage: LineageKey) -> bool {
        let key = lineage.encode();
        [&self.maps.payments.refunds, &self.maps.payments.pending_payments]
            .iter()
            .any(|it| it.get_value(&key).is_some())
    }

    /// Whether `row` has its outcome, and its refunds or the deletion of its temporary records have
    /// yet to run. Until they have, none of its records may change.
    pub(crate) fn has_due_refunds(&self, row: &Delegation) -> bool {
        row.get_outcome().is_some() && (row.has_temporary_records() || self.has_refunds(row.into()))
    }
}
