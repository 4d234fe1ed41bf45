//! An executor reverts a delegation before its revoke's deadline only while blocks are slow, and
//! only after the final checkpoint has had `FINAL_UPLOAD_TIME`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use leasehold_ledger_state::RevokeAuthor;
use leasehold_protocol::wire::{LedgerRequest, LedgerResponse};
use leasehold_protocol::{
    Body, DelegationInfo, DelegationNumber, Effect, Height, SignedTransaction, Time,
};

use super::Checker;
use super::presence::list_reports;
use super::revokes::has_reverted_as_revoked;
use crate::cluster::{ProcessIndex, parse_executor_name};
use crate::context::Counters;

/// `FINAL_UPLOAD_TIME` on a clock that is 1% fast.
const MIN_UPLOAD_TIME: Duration = Duration::from_millis(990);

/// A transaction that an executor has sent to be relayed.
struct Request {
    time: Time,
    executor: ProcessIndex,
    body: Body,
    /// The last time until then at which the executor had no route.
    unrouted_time: Option<Time>,
}

#[derive(Default)]
pub struct RevokeRequestHistory {
    /// In the order of their times.
    requests: Vec<Request>,
    /// When each executor first learned that a delegation is reported as unreachable.
    report_times: BTreeMap<(ProcessIndex, DelegationNumber), Time>,
    /// The executors without a route to the leader.
    unrouted_executors: BTreeSet<ProcessIndex>,
    /// The last time at which each executor had no route.
    unrouted_times: BTreeMap<ProcessIndex, Time>,
    /// The delegations that their executor has reverted before the ledger's deadline.
    requested_reverts: BTreeSet<DelegationNumber>,
}

/// Returns the height that `body` names, if it is an executor's revoke of the delegation.
pub(super) fn find_decision_height(info: &DelegationInfo, body: &Body) -> Option<Height> {
    let (number, holder) = (info.assignment.number, (info.owner, info.assignment.lease));
    match body {
        Body::RevokeUnreachable(revoke) => match &revoke.numbers {
            Some(numbers) => revoke.owner == info.owner && numbers.contains(&number),
            None => (revoke.owner, revoke.lease) == holder,
        }
        .then_some(revoke.height),
        Body::RevertUnreachable { height, numbers, .. } => {
            numbers.contains(&number).then_some(*height)
        }
        Body::RevokeRange { lease, owner, height, first, last, kept } => ((*owner, *lease)
            == holder
            && (*first..=*last).contains(&number)
            && !kept.contains(&number))
        .then_some(*height),
        _ => None,
    }
}

impl RevokeRequestHistory {
    pub fn record_request(&mut self, now: Time, executor: ProcessIndex, request: &LedgerRequest) {
        if let LedgerRequest::Relay { transaction, .. } = request
            && let Ok(signed) = SignedTransaction::decode(transaction.clone())
        {
            let unrouted_time = self.unrouted_times.get(&executor).copied();
            self.requests.push(Request {
                time: now,
                executor,
                body: signed.transaction.body,
                unrouted_time,
            });
        }
    }

    pub fn record_reports(&mut self, now: Time, executor: ProcessIndex, response: &LedgerResponse) {
        for number in list_reports(response) {
            self.report_times.entry((executor, number)).or_insert(now);
        }
    }

    pub fn record_route(&mut self, now: Time, executor: ProcessIndex, has_route: bool) {
        if self.unrouted_executors.remove(&executor) || !has_route {
            self.unrouted_times.insert(executor, now);
        }
        self.unrouted_executors.extend((!has_route).then_some(executor));
    }

    pub(super) fn is_reverted_on_request(&self, number: DelegationNumber) -> bool {
        self.requested_reverts.contains(&number)
    }

    fn iterate_requests(&self, info: &DelegationInfo) -> impl Iterator<Item = &Request> {
        self.requests.iter().filter(|request| find_decision_height(info, &request.body).is_some())
    }

    /// Returns the first request of `executor` to revert `info`, and the height that it names. The
    /// one that has committed may be a repetition.
    fn find_revert(&self, info: &DelegationInfo, executor: ProcessIndex) -> (&Request, Height) {
        let revert = self.iterate_requests(info).find_map(|request| match request.body {
            Body::RevertUnreachable { height, .. } if request.executor == executor => {
                Some((request, height))
            }
            _ => None,
        });
        revert.expect("the executor has sent its request")
    }

    /// The final checkpoint's time counts from the revoke. If that may have waited for a route, it
    /// counts from the report.
    fn check_upload_time(&self, info: &DelegationInfo, revert: &Request) {
        let &Request { time: revert_time, executor, unrouted_time, .. } = revert;
        let number = info.assignment.number;
        let revoke_time = self.iterate_requests(info).next().map(|request| request.time);
        let max_start_time = revert_time - MIN_UPLOAD_TIME;
        let report_time = self.report_times.get(&(executor, number)).copied();
        let is_early_enough = |time: Option<Time>| time.is_some_and(|time| time <= max_start_time);
        assert!(
            is_early_enough(report_time)
                && (is_early_enough(revoke_time) || unrouted_time >= Some(max_start_time)),
            "P5: {} reverts delegation {number} at {revert_time:?}, too soon after its report at \
             {report_time:?} and its revoke at {revoke_time:?}",
            info.executor
        );
    }
}

impl Checker {
    /// An executor reverts a delegation by itself only while blocks are slow. A final revoke
    /// keeps the checks of its deadline. For any other, those of the recovery show that nothing is lost.
    pub(super) fn check_requested_reverts(
        &mut self,
        infos: &[DelegationInfo],
        transactions: &[(Body, Effect)],
        counters: &mut Counters,
    ) {
        for (body, _) in transactions {
            let Body::RevertUnreachable { lease, numbers, .. } = body else { continue };
            let reverted = infos.iter().filter(|info| {
                has_reverted_as_revoked(info)
                    && info.assignment.lease == *lease
                    && numbers.contains(&info.assignment.number)
            });
            for info in reverted {
                let (number, executor) =
                    (info.assignment.number, parse_executor_name(&info.executor));
                let previous = self.get_state_at(self.get_height() - 1).find_revoke(number);
                if previous.is_some_and(|revoke| revoke.author == RevokeAuthor::Principal) {
                    continue;
                }
                let (revert, height) = self.revoke_requests.find_revert(info, executor);
                assert!(
                    self.has_slow_feed(executor, height, revert.time),
                    "P5: {} reverts delegation {number} although blocks are prompt",
                    info.executor
                );
                self.revoke_requests.check_upload_time(info, revert);
                self.revoke_requests.requested_reverts.insert(number);
                *counters.entry("delegation.reverted_on_request").or_default() += 1;
            }
        }
    }
}
