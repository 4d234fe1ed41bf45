//! The client's ledger reads.

use std::time::Duration;

use leasehold_protocol::{
    self as protocol, Answer, Assignment, Consistency, DelegationInfo, DelegationNumber, Height,
    KeyList, LeaseInfo, NodeIndex, NodeStatus, Parameters, PrincipalInfo, PublicKey, Query,
};

use crate::driver::erase_future;
use crate::{Client, Error, ReadOptions, Records, Result, State};

const PAGE_LENGTH: u32 = 1024;

/// Evaluates to the fields of the expected `Answer` variant of a linearizable query.
macro_rules! query {
    ($client:expr, $query:expr, $pattern:pat => $result:expr) => {
        match $client.query($query, ReadOptions::default()).await? {
            $pattern => $result,
            _ => return Err(Error::unexpected_response()),
        }
    };
}

/// Records with a prefix, in key order.
#[derive(Clone, Debug)]
pub struct RecordPage {
    pub records: Records,
    /// The `after` of the next page, if there is one.
    pub next_after: Option<String>,
}

impl Client {
    /// Reads `keys` atomically and linearizably.
    pub async fn read(&self, keys: impl IntoIterator<Item = impl AsRef<str>>) -> Result<Records> {
        self.read_with_options(KeyList::new(keys)?, ReadOptions::default()).await
    }

    pub async fn read_with_options(&self, keys: KeyList, options: ReadOptions) -> Result<Records> {
        match self.query(Query::Records(keys.clone()), options).await? {
            (height, Answer::Records(records)) => Ok(Records { height, keys, records }),
            _ => Err(Error::unexpected_response()),
        }
    }

    /// Sends any query. Returns the answer and the height that it reflects.
    pub async fn query(&self, query: Query, options: ReadOptions) -> Result<(Height, Answer)> {
        erase_future(self.driver.query(query, self.reader.clone(), options, self.request)).await
    }

    /// Returns at most `limit` present records whose keys start with `prefix` and follow `after`.
    /// Each call is a new read: [`list_records_at`](Self::list_records_at) continues one.
    pub async fn list_records(
        &self,
        prefix: &str,
        after: Option<&str>,
        limit: u32,
    ) -> Result<RecordPage> {
        self.list_records_at(None, prefix, after, limit).await
    }

    /// As [`list_records`](Self::list_records), at the `height` of an earlier page if there is one,
    /// so that the pages are one atomic read. Fails with `Gap` once no node has that state.
    pub async fn list_records_at(
        &self,
        height: Option<Height>,
        prefix: &str,
        after: Option<&str>,
        limit: u32,
    ) -> Result<RecordPage> {
        let request = Query::ListRecords {
            prefix: prefix.to_owned(),
            after: after.map(str::to_owned),
            limit,
        };
        let consistency = height.map_or(Consistency::Linearizable, Consistency::AtHeight);
        match self.query(request, ReadOptions { consistency, ..ReadOptions::default() }).await? {
            (height, Answer::Listing { keys, records, has_more }) => {
                let next_after = keys.iter().last().filter(|_| has_more).map(str::to_owned);
                Ok(RecordPage { records: Records { height, keys, records }, next_after })
            }
            _ => Err(Error::unexpected_response()),
        }
    }

    /// Waits until no delegation locks any of `keys`, and returns their records. The timeout limits
    /// each read, not the wait.
    pub async fn wait_until_writable(
        &self,
        keys: impl IntoIterator<Item = impl AsRef<str>>,
    ) -> Result<Records> {
        self.wait_until_writable_for(keys, Duration::MAX).await
    }

    /// As [`wait_until_writable`](Self::wait_until_writable), but fails with `Delegated` if a key is
    /// still locked after `timeout`.
    pub async fn wait_until_writable_for(
        &self,
        keys: impl IntoIterator<Item = impl AsRef<str>>,
        timeout: Duration,
    ) -> Result<Records> {
        let (keys, deadline) = (KeyList::new(keys)?, self.driver.read_clock() + timeout);
        let mut options = ReadOptions::default();
        loop {
            let records = self.read_with_options(keys.clone(), options).await?;
            let lock = records.iter().find_map(|record| Some((record.key, record.delegation?.0)));
            let Some((key, delegation)) = lock else { return Ok(records) };
            if self.driver.read_clock() >= deadline {
                return Err(protocol::Error::Delegated { key: key.to_owned(), delegation }.into());
            }
            options.consistency = Consistency::MinHeight(records.height + 1);
        }
    }

    /// Returns the delegation with its keys, or `NotFound`.
    pub async fn get_delegation(&self, number: DelegationNumber) -> Result<DelegationInfo> {
        let request = Query::Delegations { numbers: vec![number], with_keys: true };
        query!(self, request, (_, Answer::Delegations(mut found)) => found.pop().flatten())
            .ok_or_else(|| Error::not_found(format!("delegation {number}")))
    }

    /// Returns the latest delegation that this client's principal gave `name`, or `NotFound`.
    pub async fn get_delegation_by_name(&self, name: &str) -> Result<DelegationInfo> {
        let owner = self.get_own_principal().await?.id;
        let request = Query::DelegationByName { owner, name: name.to_owned() };
        query!(self, request, (_, Answer::Delegations(mut found)) => found.pop().flatten())
            .ok_or_else(|| Error::not_found(format!("a delegation named {name:?}")))
    }

    /// Returns the active and resumable delegations of this client's principal, without their keys.
    /// Each name appears once.
    pub async fn list_delegations(&self) -> Result<Vec<DelegationInfo>> {
        let owner = self.get_own_principal().await?.id;
        let mut all: Vec<DelegationInfo> = Vec::new();
        loop {
            let after = all.last().map(|info| info.assignment.number);
            let request = Query::ListDelegations { owner, after, limit: PAGE_LENGTH };
            query!(self, request, (_, Answer::DelegationPage { delegations, has_more }) => {
                all.extend(delegations);
                if !has_more {
                    return Ok(remove_predecessors(all, |info| info.assignment));
                }
            });
        }
    }

    /// Returns the last committed checkpoint of an active or recently reverted delegation.
    pub async fn get_checkpoint(&self, number: DelegationNumber) -> Result<State> {
        query!(self, Query::Checkpoint(number), (_, Answer::Checkpoint(state)) => state)
            .map(|state| State::from_checkpoint(number, state))
            .ok_or_else(|| Error::not_found(format!("a checkpoint of delegation {number}")))
    }

    pub async fn list_leases(&self) -> Result<Vec<LeaseInfo>> {
        query!(self, Query::Leases(None), (_, Answer::Leases(leases)) => Ok(leases))
    }

    pub async fn list_principals(&self) -> Result<Vec<PrincipalInfo>> {
        query!(self, Query::Principals(None), (_, Answer::Principals(all)) => Ok(all))
    }

    pub async fn get_principal(&self, key: PublicKey) -> Result<PrincipalInfo> {
        query!(self, Query::Principals(Some(key)), (_, Answer::Principals(mut found)) => found.pop())
            .ok_or_else(|| Error::not_found(format!("a principal with key {key}")))
    }

    pub async fn get_own_principal(&self) -> Result<PrincipalInfo> {
        self.get_principal(self.get_key()?.get_public_key()).await
    }

    pub async fn get_parameters(&self) -> Result<Parameters> {
        query!(self, Query::Parameters, (_, Answer::Parameters(parameters)) => Ok(parameters))
    }

    /// Returns the height of the latest committed block.
    pub async fn get_height(&self) -> Result<Height> {
        Ok(self.query(Query::Parameters, ReadOptions::default()).await?.0)
    }

    /// Returns the number of ledger nodes in the profile, read replicas included.
    pub fn get_node_count(&self) -> usize {
        self.driver.get_node_count()
    }

    /// Asks one node, which answers also without a quorum. The archives follow the other nodes.
    pub async fn get_status(&self, node: NodeIndex) -> Result<NodeStatus> {
        self.driver.get_status(node, self.request).await
    }
}

/// Keeps the last delegation of each name. One that moves between the reads of two pages is listed
/// again, under its successor's higher number.
fn remove_predecessors<T>(
    mut entries: Vec<T>,
    get_assignment: impl Fn(&T) -> Assignment,
) -> Vec<T> {
    let mut latest_numbers = rustc_hash::FxHashMap::default();
    for Assignment { origin, number, .. } in entries.iter().map(&get_assignment) {
        latest_numbers.insert(origin.0, number.0);
    }
    entries.retain(|entry| {
        let Assignment { origin, number, .. } = get_assignment(entry);
        latest_numbers[&origin.0] == number.0
    });
    entries
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lists_a_moved_delegation_once_under_its_last_number() {
        let get_assignment = |&(number, origin): &(u64, u64)| Assignment {
            number: DelegationNumber(number),
            origin: DelegationNumber(origin),
            lease: protocol::LeaseId(1),
            start_height: Height(1),
        };
        let pages = vec![(1, 1), (2, 2), (3, 3), (4, 1), (5, 3), (6, 1)];
        assert_eq!(remove_predecessors(pages, get_assignment), [(2, 2), (5, 3), (6, 1)]);
    }
}
