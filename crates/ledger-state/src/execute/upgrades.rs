//! Replaces the program of a name without unlocking its records.
//!
//! The terms name the new program at once, and the previous one until a checkpoint has the result of
//! the migration. The state and that result commit together, so each migration takes effect once,
//! whichever successor or standby runs it.

use leasehold_protocol::{
    Continuation, DelegationNumber, Effect, End, Error, PrincipalId, ProgramChange, ProgramHash,
    ProgramUpgrade, Terms, UpgradeResult,
};

use super::change::check_permission;
use super::owner::collect_failures;
use super::{PendingBlock, create_overload_error};
use crate::State;

impl State {
    /// No executor may be able to commit the result of an upgrade that is pending in `terms`.
    pub(super) fn change_program(&self, terms: Terms, change: ProgramChange) -> Terms {
        let program = terms.program.map(|program| change.apply_to(program));
        let is_new = |hash: &ProgramHash| terms.program.is_some_and(|old| old.hash != *hash);
        let upgrade = match change.hash.filter(is_new) {
            Some(hash) if self.get_rules().upgrades_programs => ProgramUpgrade {
                number: terms.upgrade.number + 1,
                previous: terms.get_committed_program().filter(|&previous| previous != hash),
                stops_previous: false,
            },
            _ => terms.upgrade,
        };
        Terms { program, upgrade, ..terms }
    }
}

impl PendingBlock {
    pub(super) fn apply_replace_program(
        &mut self,
        owner: PrincipalId,
        numbers: &[DelegationNumber],
        expected_hash: Option<ProgramHash>,
        hash: ProgramHash,
    ) -> Result<Effect, Error> {
        self.state.read_module_part(owner, hash, 0)?;
        let start = |&number| (number, self.start_upgrade(owner, number, expected_hash, hash));
        Ok(collect_failures(numbers.iter().map(start)))
    }

    fn start_upgrade(
        &mut self,
        owner: PrincipalId,
        number: DelegationNumber,
        expected_hash: Option<ProgramHash>,
        hash: ProgramHash,
    ) -> Result<(), Error> {
        let number = self.state.find_latest_number(self.state.find_origin(number));
        if let Some(End { continuation: Continuation::Terminal(_), .. }) =
            self.find_owned_end(owner, number)?
        {
            return Err(Error::StaleDelegation(number));
        }
        let (row, principal) = (self.get_row(number), self.state.get_principal(owner));
        check_permission(principal, row.lineage.find_forbidden_key(principal))?;
        let Some(current) = row.terms.program.map(|program| program.hash) else {
            return Err(Error::Invalid(format!("delegation {number} has no program to replace")));
        };
        if current == hash {
            return Ok(());
        }
        if let Some(expected) = expected_hash.filter(|&expected| expected != current) {
            let message = format!("delegation {number} has program {current}, not {expected}");
            return Err(Error::Invalid(message));
        }
        // Its executor may have switched already, so the ledger must keep that module too.
        if row.terms.upgrade.previous.is_some() {
            let reason = format!("delegation {number} has yet to switch to program {current}");
            return Err(create_overload_error(reason));
        }
        let change = ProgramChange { hash: Some(hash), fuel_limit: None };
        self.store_upgrade(number, self.state.change_program(row.terms.clone(), change), None);
        Ok(())
    }

    /// Follows a checkpoint with `result`. One that repeats an earlier result changes nothing.
    pub(super) fn complete_upgrade(&mut self, number: DelegationNumber, result: &UpgradeResult) {
        let row = self.state.update_charged_row(number, |row| {
            row.program_status.iter_mut().for_each(|status| status.upgrade = None);
        });
        let mut terms = row.terms.clone();
        if terms.upgrade.number == result.number
            && let Some(previous) = terms.upgrade.previous.take()
        {
            terms.upgrade.stops_previous = false;
            if let Some(program) = terms.program.as_mut().filter(|_| result.error.is_some()) {
                program.hash = previous;
            }
            self.store_upgrade(number, terms, result.error.as_deref());
        }
    }

    fn store_upgrade(&mut self, number: DelegationNumber, terms: Terms, error: Option<&str>) {
        let old_row = self.get_row(number);
        self.state.maps.programs.remove_user(&old_row);
        self.update_terms(number, |old| *old = terms);
        let row =
            self.state.update_charged_row(number, |row| row.upgrade_error = error.map(Into::into));
        self.state.maps.programs.insert_user(&row);
    }
}
