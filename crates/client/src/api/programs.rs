//! Programs: WebAssembly modules that run on the executor.

use bytes::Bytes;
use leasehold_protocol::limits::BLOCK_TIME;
use leasehold_protocol::{
    self as protocol, Answer, Body, Continuation, DelegationInfo, DelegationNumber, Effect,
    ProgramHash, ProgramInfo, Query, check_module_size,
};

use crate::{Client, Delegation, Error, ReadOptions, Result};

/// A delegation that has been resumable for this long is not about to be resumed automatically.
const RESUME_WAIT_BLOCKS: u64 = 8;

/// What a replacement has done to one name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Replacement {
    /// A checkpoint has the migration.
    Committed,
    /// The name is resumable, and its successor runs the migration first.
    AwaitsResume,
}

impl Delegation {
    /// Switches the delegation to the deployed program `hash`, between two calls and without
    /// unlocking a record. Completes when a checkpoint has that program's `handle_upgrade`.
    ///
    /// If that fails, so does this, with `program_rejected`, and the previous program continues.
    pub async fn replace_program(&self, hash: ProgramHash) -> Result<()> {
        let numbers = [self.get_number()];
        let mut results = self.get_client().replace_programs(&numbers, None, hash).await?;
        match results.remove(0)? {
            Replacement::Committed => Ok(()),
            Replacement::AwaitsResume => {
                let message = "the delegation is resumable, and switches when it is resumed";
                Err(Error::Timeout(message.to_owned()))
            }
        }
    }
}

/// Returns the result for the name whose latest delegation is `info`, unless that is still open.
fn classify_upgrade(
    info: &DelegationInfo,
    hash: ProgramHash,
    height: protocol::Height,
) -> Option<Result<Replacement>> {
    let number = info.assignment.number;
    if info.terms.get_committed_program() == Some(hash) {
        return Some(Ok(Replacement::Committed));
    }
    if info.terms.program.is_none_or(|program| program.hash != hash) {
        return Some(Err(match &info.upgrade_error {
            Some(error) => {
                let message = format!("delegation {number} keeps its program: {error}");
                protocol::Error::ProgramRejected(message).into()
            }
            None => Error::Interrupted(protocol::Error::Invalid(format!(
                "another request has replaced the program of delegation {number} since"
            ))),
        }));
    }
    let end = info.end.as_ref()?;
    if let Continuation::Terminal(_) = end.continuation {
        return Some(Err(Error::Ended(info.clone().into())));
    }
    let may_continue = info.is_reserved || end.continuation == Continuation::Recoverable;
    let is_idle = !may_continue && height > end.height + RESUME_WAIT_BLOCKS;
    is_idle.then_some(Ok(Replacement::AwaitsResume))
}

impl Client {
    /// Stores a module on the ledger for this principal's delegations, and returns its name.
    /// Repeating it changes nothing.
    pub async fn deploy_program(&self, module: &[u8]) -> Result<ProgramHash> {
        check_module_size(module.len())?;
        self.submit_for_one(Body::DeployProgram(Bytes::copy_from_slice(module))).await?;
        Ok(ProgramHash::compute(module))
    }

    /// Fails while a delegation that names the program is active or resumable.
    pub async fn remove_program(&self, hash: ProgramHash) -> Result<()> {
        self.submit_for_one(Body::RemoveProgram(hash)).await
    }

    /// As [`Delegation::replace_program`] for each of `numbers`, in one transaction. With
    /// `expected_hash`, a delegation that has another program fails. Repeating it changes nothing.
    pub async fn replace_programs(
        &self,
        numbers: &[DelegationNumber],
        expected_hash: Option<ProgramHash>,
        hash: ProgramHash,
    ) -> Result<Vec<Result<Replacement>>> {
        let body = Body::ReplaceProgram { delegations: numbers.to_vec(), expected_hash, hash };
        let Effect::Batch { failures } = self.submit(body).await?.effect else {
            return Err(Error::unexpected_response());
        };
        let (mut results, mut pending) = (Vec::new(), Vec::new());
        for (index, &number) in numbers.iter().enumerate() {
            let failure = failures.iter().find(|(failed, _)| *failed == number);
            pending.extend(failure.is_none().then_some((index, number)));
            results.push(Err(match failure {
                Some((_, error)) => error.clone().into(),
                None => Error::Timeout(format!(
                    "delegation {number} has not committed the switch yet, and still may"
                )),
            }));
        }
        let deadline = self.driver.read_clock() + self.request.timeout;
        while !pending.is_empty() && self.driver.read_clock() < deadline {
            self.driver.sleep_until(self.driver.read_clock() + BLOCK_TIME / 2).await;
            let numbers = pending.iter().map(|&(_, number)| number).collect();
            let query = Query::Delegations { numbers, with_keys: false };
            // The transaction has taken effect, so a failed read must not look like a refusal.
            let Ok((height, Answer::Delegations(infos))) =
                self.query(query, ReadOptions::default()).await
            else {
                continue;
            };
            let mut infos = infos.into_iter();
            pending.retain_mut(|(index, number)| {
                let Some(info) = infos.next().flatten() else { return true };
                if let Some(successor) =
                    info.end.as_ref().and_then(|end| end.continuation.get_successor())
                {
                    *number = successor.number;
                    return true;
                }
                classify_upgrade(&info, hash, height)
                    .map(|result| results[*index] = result)
                    .is_none()
            });
        }
        Ok(results)
    }

    /// Returns the programs that this principal has deployed.
    pub async fn list_programs(&self) -> Result<Vec<ProgramInfo>> {
        let query = Query::Programs(self.get_own_principal().await?.id);
        match self.query(query, ReadOptions::default()).await? {
            (_, Answer::Programs(programs)) => Ok(programs),
            _ => Err(Error::unexpected_response()),
        }
    }
}
