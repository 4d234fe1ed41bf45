//! P4 for an executor that keeps its lease, but that no writer of a delegation can reach.

use std::collections::BTreeMap;

use leasehold_protocol::DelegationNumber;

use super::Checker;
use super::deadline::{Deadline, LedgerSample};
use crate::cluster::{ProcessIndex, parse_executor_name};

#[derive(Default)]
pub struct UnreachableHistory {
    /// By delegation and executor, so that a failover starts a new one.
    deadlines: BTreeMap<(DelegationNumber, ProcessIndex), Deadline>,
    /// The links that a fault has cut since the last sample, which may have missed that they worked.
    cut_links: Vec<[ProcessIndex; 2]>,
}

/// An attached writer's handle, as its running client sees it.
pub struct WriterState {
    pub client: ProcessIndex,
    pub origin: DelegationNumber,
    /// The delegation of a handle that is to report its executor, once that is unreachable.
    pub reported_delegation: Option<DelegationNumber>,
}

impl Checker {
    /// The link worked in both directions until now.
    pub fn record_cut(&mut self, from: ProcessIndex, to: ProcessIndex) {
        self.unreachable.cut_links.extend([[from, to], [to, from]]);
    }

    /// Yields the delegations whose deadline is running.
    pub fn iterate_unreachable(&self) -> impl Iterator<Item = DelegationNumber> {
        self.unreachable.deadlines.keys().map(|&(number, _)| number)
    }

    /// Advances the deadline of each delegation whose writers are all cut from its executor, while
    /// one of them can report that.
    pub fn check_unreachable_delegations(
        &mut self,
        sample: LedgerSample,
        writers: &[WriterState],
        are_connected: impl Fn(ProcessIndex, ProcessIndex) -> bool,
    ) {
        let cut_links = std::mem::take(&mut self.unreachable.cut_links);
        let are_connected = |client, executor| {
            are_connected(client, executor) || cut_links.contains(&[client, executor])
        };
        let mut previous = std::mem::take(&mut self.unreachable.deadlines);
        for number in writers.iter().filter_map(|writer| writer.reported_delegation) {
            let Some(info) = self.find_delegation(number).filter(|it| it.end.is_none()) else {
                continue;
            };
            let (origin, executor) = (info.assignment.origin, parse_executor_name(&info.executor));
            if writers.iter().any(|it| it.origin == origin && are_connected(it.client, executor))
                || self.unreachable.deadlines.contains_key(&(number, executor))
            {
                continue;
            }
            let mut deadline =
                previous.remove(&(number, executor)).unwrap_or_else(|| Deadline::new(sample));
            assert!(
                deadline.advance_time(sample).is_some(),
                "P4: delegation {number} is on executor {executor} {:?} after its writers lost it",
                deadline.elapsed
            );
            self.unreachable.deadlines.insert((number, executor), deadline);
        }
    }
}
