//! Deployed programs. Each principal has its own, and pays for them. The ledger never runs one.

use leasehold_protocol::{Effect, Error, PrincipalId, ProgramHash, check_limit};

use super::PendingBlock;
use crate::fixed_limits::MAX_PROGRAMS_PER_PRINCIPAL;

impl PendingBlock {
    /// Deploying a program again changes nothing.
    pub(super) fn apply_deploy_program(
        &mut self,
        owner: PrincipalId,
        module: &[u8],
    ) -> Result<Effect, Error> {
        let hash = ProgramHash::compute(module);
        if self.state.read_module_part(owner, hash, 0).is_ok() {
            return Ok(Effect::Done);
        }
        if self.checks_quotas {
            let program_count = self.state.list_programs(owner).len() + 1;
            let subject = "the principal's number of programs";
            check_limit(subject, program_count, MAX_PROGRAMS_PER_PRINCIPAL)?;
        }
        self.state.insert_program(owner, hash, module);
        Ok(Effect::Done)
    }

    pub(super) fn apply_remove_program(
        &mut self,
        owner: PrincipalId,
        hash: ProgramHash,
    ) -> Result<Effect, Error> {
        self.state.read_module_part(owner, hash, 0)?;
        self.state.remove_program(owner, hash)?;
        Ok(Effect::Done)
    }
}
