//! The size of the ledger's state, and its limits.

use leasehold_protocol::{Answer, Body, Height, Query, QuotaChange, QuotaReport};

use crate::{Client, Error, ReadOptions, Result};

impl Client {
    /// Returns the usage and the limit of the chain and of every principal, with their height.
    pub async fn read_quotas(&self, options: ReadOptions) -> Result<(Height, QuotaReport)> {
        match self.query(Query::Quotas, options).await? {
            (height, Answer::Quotas(report)) => Ok((height, report)),
            _ => Err(Error::unexpected_response()),
        }
    }

    /// Needs the `administer` permission.
    pub async fn set_quota(&self, change: QuotaChange) -> Result<()> {
        self.submit_for_one(Body::SetQuota(change)).await
    }
}
