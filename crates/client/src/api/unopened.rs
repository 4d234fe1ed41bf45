//! Refunds the fees of a `delegate` whose handle did not open in time.

use std::time::Duration;

use leasehold_protocol::{Consistency, Height, Query};

use crate::{Client, Error, ReadOptions};

/// For each request here. The caller's timeout has passed, and the refund has to outlast an outage
/// of the ledger. The ledger retains an outcome for as long.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(24 * 60 * 60);
/// Covers a renewal that was in flight when the executor died, and the block of the expiry.
const EXPIRY_MARGIN_BLOCKS: u64 = 5;
/// A repetition of the call may have played without a commit, and gets this long to resume.
const RESUME_MARGIN_BLOCKS: u64 = 5;

/// Runs the refunds of a delegation that reverts before its first transaction, and returns the
/// error that says so. It waits until a dead executor's lease must have expired. A revoke would be
/// no faster, and could end a healthy match that another handle plays.
pub(super) async fn abandon_unopened(client: &Client, name: &str) -> Option<Error> {
    let client = client.with_timeout(REQUEST_TIMEOUT);
    let ttl_blocks = client.get_parameters().await.ok()?.lease_ttl_blocks;
    let mut height = client.get_height().await.ok()?;
    let last_height = height + ttl_blocks + EXPIRY_MARGIN_BLOCKS;
    loop {
        let info = client.get_delegation_by_name(name).await.ok()?;
        let number = info.assignment.number;
        if let Some(end) = info.end.as_ref().filter(|_| info.is_unstarted()) {
            if height >= end.height + RESUME_MARGIN_BLOCKS {
                client.close(number).await.ok()?;
                return Some(Error::Ended(client.get_delegation(number).await.ok()?.into()));
            }
        } else if info.end.is_some() || info.committed_sequence.0 > 0 || height >= last_height {
            return None;
        }
        height = wait_for_next_block(&client, height).await.ok()?;
    }
}

/// Returns a height above `height`.
pub(super) async fn wait_for_next_block(client: &Client, height: Height) -> Result<Height, Error> {
    let consistency = Consistency::MinHeight(height + 1);
    let options = ReadOptions { consistency, ..ReadOptions::default() };
    Ok(client.query(Query::Parameters, options).await?.0)
}
