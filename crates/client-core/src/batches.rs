//! The ledger requests that handles make. Those of one input are merged into batches.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use leasehold_protocol::limits::{BLOCK_TIME, ITEMS_PER_WRITE};
use leasehold_protocol::wire::RequestId;
use leasehold_protocol::{
    self as protocol, Answer, Body, Budget, Consistency, DelegationNumber, Effect, Height, LeaseId,
    Placement, PublicKey, Query, SigningKey, Time, UNREACHABLE_REPORT_INTERVAL, UnreachableReport,
};
use rustc_hash::FxHashMap;

use crate::backoff::{Backoff, Schedule};
use crate::delegate_queue::{DelegateQueue, DelegateRequest};
use crate::environment::Environment;
use crate::executors::Executors;
use crate::ledger::Ledger;
use crate::responses::{Member, Response};
use crate::{CallKind, Credential, Error, HandleId, ReadOptions, Reply, RequestOptions, Result};

/// Small enough that handling one answer does not delay other handles' acknowledgements.
const POLL_BATCH_LENGTH: usize = 512;
/// Bounds the search for a query with the same token.
const MAX_OPEN_STALL_REPORTS: usize = 64;
const RESUME_SCHEDULE: Schedule =
    Schedule { initial: Duration::from_millis(200), max: Duration::from_millis(1600) };
/// A placement's backoff is forgotten after this long without a refusal.
const RESUME_BACKOFF_RETENTION: Duration = Duration::from_secs(5);

type SignedGroups<T> = FxHashMap<(PublicKey, T), (Arc<SigningKey>, Vec<Member>)>;

/// Why the core sent a ledger request of its own.
pub(crate) enum Purpose {
    /// With the time of the submission.
    Delegate(Time, Vec<DelegateRequest>),
    Fetch(Member, Credential),
    Poll(Vec<Member>),
    Leases(Vec<LeaseId>),
    Resume(Placement, Vec<Member>),
    Revoke(Vec<Member>),
    Report(Vec<Member>),
    PlayerReport(Credential),
    /// The budget decides how these handles' unreachable lease is reported.
    Budget(Arc<SigningKey>, LeaseId, Vec<Member>),
}

pub(crate) struct Batches {
    purposes: FxHashMap<RequestId, Purpose>,
    pub delegates: DelegateQueue,
    queries: Vec<(Query, Purpose)>,
    /// By the least height of the answer, or `None` for a linearizable one.
    polls: FxHashMap<Option<Height>, Vec<Member>>,
    resumes: SignedGroups<Placement>,
    resume_backoffs: FxHashMap<Placement, Backoff>,
    revokes: SignedGroups<()>,
    reports: SignedGroups<LeaseId>,
    /// Reports leave once per block, so that those of many leases share writes.
    report_at: Time,
    /// Transactions that wait for the next flush.
    transactions: Vec<(Arc<SigningKey>, Body, Purpose)>,
    /// The delegations in one transaction: one write's worth, or fewer after a `TooLarge`.
    transaction_length: usize,
}

impl Batches {
    pub fn new() -> Self {
        Self {
            purposes: FxHashMap::default(),
            delegates: DelegateQueue::default(),
            queries: Vec::new(),
            polls: FxHashMap::default(),
            resumes: FxHashMap::default(),
            resume_backoffs: FxHashMap::default(),
            revokes: FxHashMap::default(),
            reports: FxHashMap::default(),
            report_at: Time::ZERO,
            transactions: Vec::new(),
            transaction_length: ITEMS_PER_WRITE as usize,
        }
    }

    pub fn queue_fetch(&mut self, member: Member, query: Query, credential: Credential) {
        self.queries.push((query, Purpose::Fetch(member, credential)));
    }

    pub fn queue_poll(&mut self, member: Member, min_height: Option<Height>) {
        self.polls.entry(min_height).or_default().push(member);
    }

    /// Returns false while the ledger's last refusal delays all resumes with `placement`.
    pub fn is_resume_due(&self, now: Time, placement: &Placement) -> bool {
        self.resume_backoffs.get(placement).is_none_or(|backoff| backoff.is_due(now))
    }

    pub fn queue_resume(&mut self, member: Member, key: &Arc<SigningKey>, placement: &Placement) {
        add_member(&mut self.resumes, key, placement.clone(), member);
    }

    pub fn queue_revoke(&mut self, member: Member, key: &Arc<SigningKey>) {
        add_member(&mut self.revokes, key, (), member);
    }

    pub fn queue_report(&mut self, member: Member, key: &Arc<SigningKey>, lease: LeaseId) {
        add_member(&mut self.reports, key, lease, member);
    }

    pub fn queue_player_report(&mut self, number: DelegationNumber, credential: Credential) {
        self.queries
            .push((Query::UnreachableDelegation(number), Purpose::PlayerReport(credential)));
    }

    /// An owner's handles on one lease have the same token, and share a query.
    pub fn queue_stall_report(&mut self, number: DelegationNumber, token: Bytes) {
        let open_list = self.queries.iter_mut().rev().take(MAX_OPEN_STALL_REPORTS).find_map(
            |query| match query {
                (
                    Query::StalledDelegations(numbers),
                    Purpose::PlayerReport(Credential::Token(other)),
                ) if *other == token && numbers.len() < POLL_BATCH_LENGTH => Some(numbers),
                _ => None,
            },
        );
        match open_list {
            Some(numbers) => numbers.push(number),
            None => self.queries.push((
                Query::StalledDelegations(vec![number]),
                Purpose::PlayerReport(Credential::Token(token)),
            )),
        }
    }

    pub fn take_purpose(&mut self, id: RequestId) -> Option<Purpose> {
        self.purposes.remove(&id)
    }

    /// Sends everything that is due.
    pub fn flush_requests(
        &mut self,
        environment: &mut Environment,
        ledger: &mut Ledger,
        executors: &mut Executors,
    ) {
        let now = environment.now;
        self.group_transactions(now, executors);
        self.flush_delegates(environment, ledger, executors);
        for (key, body, purpose) in self.transactions.drain(..) {
            let mut options = RequestOptions::default();
            match purpose {
                // The retry is the handles' own, so that a revoke does not wait for it.
                Purpose::Resume(..) => options.retries_overloaded = false,
                Purpose::Report(_) => options.timeout = UNREACHABLE_REPORT_INTERVAL,
                _ => {}
            }
            self.purposes.insert(ledger.start_submission(environment, key, body, options), purpose);
        }
        let known_height = ledger.nodes.get_height();
        let mut start_query = |query, min_height: Option<Height>, purpose| {
            let consistency = min_height.map_or(Consistency::Linearizable, Consistency::MinHeight);
            let read = ReadOptions { consistency, ..ReadOptions::default() };
            let credential = match &purpose {
                Purpose::Fetch(_, credential) | Purpose::PlayerReport(credential) => {
                    Some(credential.clone())
                }
                _ => None,
            };
            let id =
                ledger.start_query(environment, query, credential, read, RequestOptions::default());
            self.purposes.insert(id, purpose);
        };
        for (height, leases) in executors.take_requested_leases() {
            start_query(Query::Leases(Some(leases.clone())), height, Purpose::Leases(leases));
        }
        for (height, members) in std::mem::take(&mut self.polls) {
            for chunk in members.chunks(POLL_BATCH_LENGTH) {
                let numbers = chunk.iter().map(|&(_, number)| number).collect();
                let query = Query::Delegations { numbers, with_keys: false };
                start_query(query, height, Purpose::Poll(chunk.to_vec()));
            }
        }
        for (query, purpose) in self.queries.drain(..) {
            start_query(query, Some(known_height), purpose);
        }
    }

    /// Sends the requests for new delegations that do not wait for a fuller batch.
    pub fn flush_delegates(
        &mut self,
        environment: &mut Environment,
        ledger: &mut Ledger,
        executors: &Executors,
    ) {
        let now = environment.now;
        while let Some(requests) = self.delegates.pop_transaction(now) {
            let mut delegates = Vec::new();
            for request in &requests {
                let mut delegate = (*request.delegate).clone();
                delegate.placement.avoid.extend(executors.list_avoided_leases(now));
                delegates.push(delegate);
            }
            let body = match delegates.pop_if(|_| requests.len() == 1) {
                Some(delegate) => Body::Delegate(delegate),
                None => Body::DelegateBatch(delegates),
            };
            let (key, options) =
                (requests[0].key.clone(), requests[0].compute_remaining_options(now));
            let id = ledger.start_submission(environment, key, body, options);
            self.purposes.insert(id, Purpose::Delegate(now, requests));
        }
    }

    pub fn iterate_sent_delegates(&self) -> impl Iterator<Item = &DelegateRequest> {
        self.purposes.values().flat_map(|purpose| match purpose {
            Purpose::Delegate(_, requests) => &requests[..],
            _ => &[],
        })
    }

    /// See [`Core::expire_delegate`](crate::Core::expire_delegate).
    pub fn expire_delegate(&mut self, ledger: &mut Ledger, handle: HandleId) -> Option<Error> {
        self.delegates.remove_request(handle);
        for (&id, purpose) in &self.purposes {
            if matches!(purpose, Purpose::Resume(_, members) if members.iter().any(|it| it.0 == handle))
            {
                ledger.withdraw_submission(id);
            }
        }
        let (id, requests) = self.purposes.iter_mut().find_map(|(&id, purpose)| {
            let Purpose::Delegate(_, requests) = purpose else { return None };
            requests.iter_mut().find(|it| it.member.0 == handle)?.is_withdrawn = true;
            Some((id, requests))
        })?;
        // The others are repeated alone once the batch is known to have had no effect. Its receipt
        // would also confirm a request that failed in it.
        ledger.withdraw_submission(id).filter(|_| requests.len() == 1)
    }

    /// Stops sending the transaction with the request of `kind` for `member`. The other members repeat
    /// theirs if it has no effect. Returns its error if it is unanswered and names one delegation.
    pub fn withdraw_request(
        &self,
        ledger: &mut Ledger,
        member: Member,
        kind: CallKind,
    ) -> Option<Error> {
        let (id, members) =
            self.purposes.iter().find_map(|(&id, purpose)| match (kind, purpose) {
                (CallKind::Revoke, Purpose::Revoke(members))
                | (CallKind::Resume, Purpose::Resume(_, members)) => {
                    members.contains(&member).then_some((id, members))
                }
                _ => None,
            })?;
        // A batch's receipt would also confirm a request that failed in it.
        ledger.withdraw_submission(id).filter(|_| list_numbers(members).len() == 1)
    }

    /// Splits the reply to a request with `purpose` among its handles.
    pub fn handle_reply(
        &mut self,
        environment: &mut Environment,
        executors: &mut Executors,
        purpose: Purpose,
        reply: Result<Reply>,
    ) -> Vec<(Member, Response)> {
        let is_too_large = matches!(reply, Err(Error::Refused(protocol::Error::TooLarge { .. })));
        if let Purpose::Resume(_, members) | Purpose::Revoke(members) | Purpose::Report(members) =
            &purpose
            && is_too_large
        {
            self.transaction_length = self.transaction_length.min(members.len().div_ceil(2));
        }
        match purpose {
            Purpose::Delegate(sent_at, requests) => {
                self.delegates.handle_reply(environment.now, sent_at, requests, to_effect(reply))
            }
            Purpose::Fetch(member, _) => vec![(member, Response::Fetched(to_answer(reply)))],
            Purpose::Poll(members) => split_polls(members, to_answer(reply)),
            Purpose::Resume(placement, members) => {
                let responses = split_resumes(members, to_effect(reply));
                self.update_resume_backoff(environment, placement, &responses);
                responses
            }
            Purpose::Revoke(members) => split_revoke_failures(members, to_effect(reply)),
            Purpose::Report(members) if is_too_large => {
                members.into_iter().map(|member| (member, Response::ReportTooLarge)).collect()
            }
            Purpose::Report(_) | Purpose::PlayerReport(_) => Vec::new(),
            Purpose::Leases(leases) => {
                let answer = to_answer(reply);
                for id in leases {
                    let answer = match &answer {
                        Some((height, Answer::Leases(live))) => {
                            Some((*height, live.iter().find(|info| info.id == id)))
                        }
                        _ => None,
                    };
                    executors.complete_lease_query(environment, id, answer);
                }
                Vec::new()
            }
            Purpose::Budget(key, lease, members) => {
                if let Some((_, Answer::Parameters(parameters))) = to_answer(reply) {
                    self.report_lease(key, lease, members, parameters.budget);
                }
                Vec::new()
            }
        }
    }

    fn group_transactions(&mut self, now: Time, executors: &Executors) {
        for ((_, placement), (key, members)) in std::mem::take(&mut self.resumes) {
            let mut avoiding = placement.clone();
            avoiding.avoid.extend(executors.list_avoided_leases(now));
            self.queue_chunks(&key, &members, |delegations, chunk| {
                let body = Body::Resume {
                    delegations,
                    placement: avoiding.clone(),
                    program_change: Default::default(),
                };
                (body, Purpose::Resume(placement.clone(), chunk))
            });
        }
        for (_, (key, members)) in std::mem::take(&mut self.revokes) {
            self.queue_chunks(&key, &members, |numbers, chunk| {
                (Body::Revoke(numbers), Purpose::Revoke(chunk))
            });
        }
        if self.reports.is_empty() || now < self.report_at {
            return;
        }
        self.report_at = now + BLOCK_TIME;
        let mut short_lists = SignedGroups::default();
        for ((_, lease), (key, members)) in std::mem::take(&mut self.reports) {
            if members.len() > self.transaction_length {
                self.queries.push((Query::Parameters, Purpose::Budget(key, lease, members)));
            } else {
                members
                    .into_iter()
                    .for_each(|member| add_member(&mut short_lists, &key, (), member));
            }
        }
        short_lists.into_values().for_each(|(key, members)| self.report_numbers(&key, &members));
    }

    /// A report of the whole lease costs one write, but it also covers the owner's delegations that
    /// have no writer. It is used only below the default budget, where a list could break P4's bound.
    fn report_lease(
        &mut self,
        key: Arc<SigningKey>,
        lease: LeaseId,
        members: Vec<Member>,
        budget: Budget,
    ) {
        if budget.has_slow_lists() {
            let body = Body::ReportUnreachable(UnreachableReport::Lease(lease));
            self.transactions.push((key, body, Purpose::Report(Vec::new())));
        } else {
            self.report_numbers(&key, &members);
        }
    }

    fn report_numbers(&mut self, key: &Arc<SigningKey>, members: &[Member]) {
        self.queue_chunks(key, members, |numbers, chunk| {
            (
                Body::ReportUnreachable(UnreachableReport::Delegations(numbers)),
                Purpose::Report(chunk),
            )
        });
    }

    fn queue_chunks(
        &mut self,
        key: &Arc<SigningKey>,
        members: &[Member],
        create: impl Fn(Vec<DelegationNumber>, Vec<Member>) -> (Body, Purpose),
    ) {
        for chunk in members.chunks(self.transaction_length) {
            let (body, purpose) = create(list_numbers(chunk), chunk.to_vec());
            self.transactions.push((key.clone(), body, purpose));
        }
    }

    /// All batches of one round are refused together, and count as one refusal.
    fn update_resume_backoff(
        &mut self,
        environment: &mut Environment,
        placement: Placement,
        responses: &[(Member, Response)],
    ) {
        let now = environment.now;
        self.resume_backoffs
            .retain(|_, backoff| now - backoff.get_due_time() < RESUME_BACKOFF_RETENTION);
        // A ledger that grants some resumes is pacing them, so the delay does not grow.
        if responses.iter().any(|(_, response)| matches!(response, Response::Resumed(Ok(_)))) {
            self.resume_backoffs.remove(&placement);
        }
        let retry_after_ms = responses.iter().find_map(|(_, response)| match response {
            Response::Resumed(Err(Error::Refused(protocol::Error::Overloaded {
                retry_after_ms,
                ..
            }))) => Some(*retry_after_ms),
            _ => None,
        });
        if let Some(retry_after_ms) = retry_after_ms.filter(|_| self.is_resume_due(now, &placement))
        {
            let backoff = self.resume_backoffs.entry(placement).or_default();
            backoff.start_delay(environment, RESUME_SCHEDULE, retry_after_ms);
        }
    }
}

fn add_member<T: Eq + std::hash::Hash>(
    groups: &mut SignedGroups<T>,
    key: &Arc<SigningKey>,
    id: T,
    member: Member,
) {
    let group = groups.entry((key.get_public_key(), id));
    group.or_insert_with(|| (key.clone(), Vec::new())).1.push(member);
}

/// Several handles may share a delegation, and a transaction must not repeat one.
fn list_numbers(members: &[Member]) -> Vec<DelegationNumber> {
    let mut numbers: Vec<_> = members.iter().map(|&(_, number)| number).collect();
    protocol::sort_items(&mut numbers);
    numbers.dedup();
    numbers
}

fn split_polls(members: Vec<Member>, answer: Option<(Height, Answer)>) -> Vec<(Member, Response)> {
    let (height, infos) = match answer {
        Some((height, Answer::Delegations(infos))) => (height, infos),
        _ => (Height::ZERO, Vec::new()),
    };
    let mut answers = infos.into_iter().map(|info| (height, info));
    members.into_iter().map(|member| (member, Response::Polled(answers.next()))).collect()
}

fn split_resumes(members: Vec<Member>, effect: Result<Effect>) -> Vec<(Member, Response)> {
    let numbers = list_numbers(&members);
    let get_result = |number| match (&effect, numbers.binary_search(&number)) {
        (Ok(Effect::Resumed(results)), Ok(index)) if index < results.len() => {
            results[index].clone().map_err(Error::from)
        }
        (Ok(_), _) => Err(Error::unexpected_response()),
        (Err(error), _) => Err(error.clone()),
    };
    members.into_iter().map(|member| (member, Response::Resumed(get_result(member.1)))).collect()
}

fn split_revoke_failures(members: Vec<Member>, effect: Result<Effect>) -> Vec<(Member, Response)> {
    let find_failure = |number| match &effect {
        Ok(Effect::Batch { failures }) => failures
            .iter()
            .find(|failure| failure.0 == number)
            .map(|(_, error)| error.clone().into()),
        Ok(_) => None,
        Err(error) => Some(error.clone()),
    };
    let to_response =
        |member: Member| Some((member, Response::RevokeFailed(find_failure(member.1)?)));
    members.into_iter().filter_map(to_response).collect()
}

fn to_answer(reply: Result<Reply>) -> Option<(Height, Answer)> {
    match reply {
        Ok(Reply::Answer(height, answer)) => Some((height, answer)),
        _ => None,
    }
}

fn to_effect(reply: Result<Reply>) -> Result<Effect> {
    match reply? {
        Reply::Submitted(submitted) => Ok(submitted.effect),
        _ => Err(Error::unexpected_response()),
    }
}
