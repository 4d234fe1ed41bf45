//! Replaces the program of a revoked match, also if its owner's handle resumes it automatically.

use std::time::Duration;

use futures_util::stream::{FuturesUnordered, StreamExt};
use leasehold_client::Error::Refused;
use leasehold_protocol::Error::{NotFound, NotResumable, Unavailable};
use leasehold_protocol::{
    Continuation, DelegationNumber, End, EndReason, Placement, ProgramChange,
};

use super::Context;
use super::output::Result;

/// A handle resumes only once it has seen the end commit. A request in every block precedes it.
const RESUME_INTERVAL: Duration = Duration::from_millis(100);

/// Returns the delegation that continues `number` with `change`.
pub(super) async fn resume_with_change(
    context: &Context,
    number: DelegationNumber,
    placement: Placement,
    change: ProgramChange,
) -> Result<DelegationNumber> {
    let refusal = match context.client.resume_with_program(number, placement.clone(), change).await
    {
        Ok(successor) => return Ok(successor.number),
        Err(refusal @ Refused(NotResumable { .. })) => refusal,
        Err(error) => return Err(error.into()),
    };
    let Some(mut successor) = find_unchanged_successor(context, number).await? else {
        return Err(refusal.into());
    };
    // Only other fuel or another executor needs a revoke, which unlocks the records.
    if let (Some(hash), None, None) = (change.hash, change.fuel_limit, &placement.executor) {
        context.client.replace_programs(&[successor], None, hash).await?.remove(0)?;
        return Ok(successor);
    }
    check_request(context, &placement, change).await?;
    context.client.revoke(successor).await?;
    let replace = async {
        loop {
            match race_resume(context, successor, &placement, change).await? {
                Ok(number) => return Ok(number),
                Err(next_successor) => successor = next_successor,
            }
            context.client.revoke(successor).await?;
        }
    };
    let failure = match context.wait_for("the replacement of the program", replace).await {
        Ok(number) => return Ok(number),
        Err(failure) => failure,
    };
    let effect = match context.client.resume(successor, Placement::default()).await {
        Ok(next) => format!("delegation {successor} was revoked and continues as {}", next.number),
        Err(_) => format!("delegation {successor} was revoked and may need a resume"),
    };
    Err(failure.into_outcome_unknown(&effect))
}

/// The ledger checks the program and the executor only once the delegation is resumable.
async fn check_request(context: &Context, placement: &Placement, change: ProgramChange) -> Result {
    if let Some(hash) = change.hash
        && context.client.list_programs().await?.iter().all(|program| program.hash != hash)
    {
        return Err(NotFound(format!("program {hash}")).into());
    }
    let Some(name) = &placement.executor else { return Ok(()) };
    let mut leases = context.client.list_leases().await?;
    leases.retain(|lease| lease.executor == *name);
    if leases.is_empty() {
        Err(NotFound(format!("a lease of executor {name:?}")).into())
    } else if leases.iter().all(|lease| lease.is_draining || lease.is_cordoned) {
        Err(Unavailable(format!("executor {name:?} is draining or cordoned")).into())
    } else {
        Ok(())
    }
}

/// Returns the active successor of a revoked delegation, if it has that one's program and fuel.
/// Any other successor is a decision that a stale request must not undo.
async fn find_unchanged_successor(
    context: &Context,
    number: DelegationNumber,
) -> Result<Option<DelegationNumber>> {
    let revoked = context.client.get_delegation(number).await?;
    let Some(End {
        reason: EndReason::Revoked,
        continuation: Continuation::Successor(assignment),
        ..
    }) = revoked.end
    else {
        return Ok(None);
    };
    let successor = context.client.get_delegation(assignment.number).await?;
    let is_unchanged =
        revoked.terms.program.is_some() && successor.terms.program == revoked.terms.program;
    Ok((is_unchanged && successor.end.is_none()).then_some(assignment.number))
}

/// `number` was just revoked. The inner error is the successor that an automatic resume started first.
async fn race_resume(
    context: &Context,
    number: DelegationNumber,
    placement: &Placement,
    change: ProgramChange,
) -> Result<std::result::Result<DelegationNumber, DelegationNumber>> {
    let client = &context.client;
    let (mut resumes, mut interval) =
        (FuturesUnordered::new(), tokio::time::interval(RESUME_INTERVAL));
    loop {
        tokio::select! {
            _ = interval.tick() => {
                resumes.push(client.resume_with_program(number, placement.clone(), change));
            }
            Some(result) = resumes.next() => match result {
                Ok(successor) => return Ok(Ok(successor.number)),
                Err(refusal @ Refused(NotResumable { .. })) => {
                    if let Some(successor) = find_unchanged_successor(context, number).await? {
                        return Ok(Err(successor));
                    }
                    let end = client.get_delegation(number).await?.end;
                    if end.is_some_and(|end| matches!(end.continuation, Continuation::Terminal(_))) {
                        return Err(refusal.into());
                    }
                }
                Err(error) => return Err(error.into()),
            }
        }
    }
}
