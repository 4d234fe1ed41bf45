//! The ledger requests that handles make. Those of one input are merged into batches.

use std::collections::BTreeMap;
use std::sync::Arc;

use leasehold_protocol::limits::ITEMS_PER_WRITE;
use leasehold_protocol::{
    self as protocol, Answer, Body, Budget, Consistency, Delegate, DelegationNumber, Effect,
    Height, LeaseId, Placement, PublicKey, Query, SigningKey,
};

use super::{Context, Core, HandleId, Reply};
use crate::{Error, ReadOptions, RequestOptions, Result};

/// Small enough that handling one answer does not delay other handles' acknowledgements.
const POLL_BATCH_LENGTH: usize = 512;

type Members = Vec<(HandleId, DelegationNumber)>;

/// Why the core sent a ledger request of its own.
pub(super) enum Purpose {
    Delegate(HandleId),
    Fetch(HandleId, DelegationNumber),
    Poll(Members),
    Leases(Vec<LeaseId>),
    Resume(Members),
    Revoke(Members),
    /// The budget decides how these handles on an unreachable lease are revoked.
    Budget(Arc<SigningKey>, LeaseId, Members),
}

pub(super) struct Batches {
    /// By the least height of the answer, or `None` for a linearizable one.
    pub polls: BTreeMap<Option<Height>, Members>,
    resumes: BTreeMap<(PublicKey, Placement), (Arc<SigningKey>, Members)>,
    /// By the unreachable lease, or `None` for explicit revokes.
    revokes: BTreeMap<(PublicKey, Option<LeaseId>), (Arc<SigningKey>, Members)>,
    /// The delegations in one transaction: one write's worth, or fewer after a `TooLarge`.
    transaction_length: usize,
}

impl Batches {
    pub fn new() -> Self {
        Self {
            polls: BTreeMap::new(),
            resumes: BTreeMap::new(),
            revokes: BTreeMap::new(),
            transaction_length: ITEMS_PER_WRITE as usize,
        }
    }

    pub fn queue_resume(
        &mut self,
        key: &Arc<SigningKey>,
        placement: &Placement,
        handle: HandleId,
        number: DelegationNumber,
    ) {
        let group = self.resumes.entry((key.get_public_key(), placement.clone()));
        group.or_insert_with(|| (key.clone(), Vec::new())).1.push((handle, number));
    }

    pub fn queue_revoke(
        &mut self,
        key: &Arc<SigningKey>,
        lease: Option<LeaseId>,
        handle: HandleId,
        number: DelegationNumber,
    ) {
        let group = self.revokes.entry((key.get_public_key(), lease));
        group.or_insert_with(|| (key.clone(), Vec::new())).1.push((handle, number));
    }
}

/// Several handles may share a delegation, and a transaction must not repeat one.
fn list_numbers(members: &[(HandleId, DelegationNumber)]) -> Vec<DelegationNumber> {
    let mut numbers: Vec<_> = members.iter().map(|&(_, number)| number).collect();
    numbers.sort_unstable();
    numbers.dedup();
    numbers
}

/// Returns how many delegations a list can name per second.
fn compute_list_rate(budget: Budget) -> u64 {
    u64::from(budget.writes_per_s)
        * u64::from(budget.max_delegations_per_write.min(ITEMS_PER_WRITE))
}

impl Context {
    pub(super) fn start_delegate(
        &mut self,
        handle: HandleId,
        key: Arc<SigningKey>,
        mut delegate: Delegate,
        options: RequestOptions,
    ) {
        self.avoid_unreachable_leases(&mut delegate.placement);
        let id = self.ledger.start_submission(key, Body::Delegate(delegate), options);
        self.purposes.insert(id, Purpose::Delegate(handle));
    }

    pub(super) fn start_fetch(&mut self, handle: HandleId, number: DelegationNumber, query: Query) {
        self.start_query(query, Some(self.ledger.height), Purpose::Fetch(handle, number));
    }

    pub(super) fn flush_batches(&mut self) {
        for (height, leases) in self.executors.take_requested_leases() {
            self.start_query(
                Query::Leases(Some(leases.clone())),
                Some(height),
                Purpose::Leases(leases),
            );
        }
        while let Some((height, members)) = self.batches.polls.pop_first() {
            for chunk in members.chunks(POLL_BATCH_LENGTH) {
                let numbers = chunk.iter().map(|&(_, number)| number).collect();
                let query = Query::Delegations { numbers, with_keys: false };
                self.start_query(query, height, Purpose::Poll(chunk.to_vec()));
            }
        }
        let length = self.batches.transaction_length;
        while let Some(((_, mut placement), (key, members))) = self.batches.resumes.pop_first() {
            self.avoid_unreachable_leases(&mut placement);
            for chunk in members.chunks(length) {
                let body =
                    Body::Resume { delegations: list_numbers(chunk), placement: placement.clone() };
                self.start_transaction(&key, body, Purpose::Resume(chunk.to_vec()));
            }
        }
        while let Some(((_, lease), (key, members))) = self.batches.revokes.pop_first() {
            match lease.filter(|_| members.len() > length) {
                Some(lease) => {
                    let (height, purpose) =
                        (self.ledger.height, Purpose::Budget(key, lease, members));
                    self.start_query(Query::Parameters, Some(height), purpose);
                }
                None => self.revoke_by_number(&key, &members),
            }
        }
    }

    fn revoke_by_number(&mut self, key: &Arc<SigningKey>, members: &Members) {
        for chunk in members.chunks(self.batches.transaction_length) {
            self.start_transaction(
                key,
                Body::Revoke(list_numbers(chunk)),
                Purpose::Revoke(chunk.to_vec()),
            );
        }
    }

    fn avoid_unreachable_leases(&self, placement: &mut Placement) {
        placement.avoid.extend(self.executors.list_avoided_leases(self.ledger.now));
    }

    fn start_query(&mut self, query: Query, min_height: Option<Height>, purpose: Purpose) {
        let consistency = min_height.map_or(Consistency::Linearizable, Consistency::MinHeight);
        let read = ReadOptions { consistency, ..ReadOptions::default() };
        let id = self.ledger.start_query(query, read, RequestOptions::default());
        self.purposes.insert(id, purpose);
    }

    fn start_transaction(&mut self, key: &Arc<SigningKey>, body: Body, purpose: Purpose) {
        let id = self.ledger.start_submission(key.clone(), body, RequestOptions::default());
        self.purposes.insert(id, purpose);
    }
}

impl Core {
    pub(super) fn handle_internal_reply(&mut self, purpose: Purpose, reply: Result<Reply>) {
        if let (
            Purpose::Resume(_) | Purpose::Revoke(_),
            Err(Error::Refused(protocol::Error::TooLarge { .. })),
        ) = (&purpose, &reply)
        {
            let length = &mut self.context.batches.transaction_length;
            *length = length.div_ceil(2);
        }
        match purpose {
            Purpose::Delegate(id) => {
                self.update_handle(id, |handle, context| {
                    handle.handle_delegated(context, to_effect(reply))
                });
            }
            Purpose::Fetch(id, number) => {
                self.update_handle(id, |handle, context| {
                    handle.handle_fetch(context, number, to_answer(reply))
                });
            }
            Purpose::Poll(members) => self.handle_polls(members, to_answer(reply)),
            Purpose::Leases(leases) => self.handle_leases(leases, to_answer(reply)),
            Purpose::Resume(members) => self.handle_resumes(members, to_effect(reply)),
            Purpose::Revoke(members) => self.handle_revokes(members, to_effect(reply)),
            Purpose::Budget(key, lease, members) => self.handle_budget(&key, lease, members, reply),
        }
    }

    /// `RevokeLease` costs one write, but it also ends the owner's healthy delegations in other
    /// processes. It is used only below the default budget, where a list could break P4's bound.
    fn handle_budget(
        &mut self,
        key: &Arc<SigningKey>,
        lease: LeaseId,
        members: Members,
        reply: Result<Reply>,
    ) {
        match reply {
            Ok(Reply::Answer(_, Answer::Parameters(parameters))) => {
                if compute_list_rate(parameters.budget) < compute_list_rate(Budget::default()) {
                    self.context.start_transaction(
                        key,
                        Body::RevokeLease(lease),
                        Purpose::Revoke(members),
                    );
                } else {
                    self.context.revoke_by_number(key, &members);
                }
            }
            Ok(_) => self.handle_revokes(members, Err(Error::unexpected_response())),
            Err(error) => self.handle_revokes(members, Err(error)),
        }
    }

    fn handle_polls(&mut self, members: Members, answer: Option<(Height, Answer)>) {
        let (height, infos) = match answer {
            Some((height, Answer::Delegations(infos))) => (height, infos),
            _ => (Height::ZERO, Vec::new()),
        };
        let mut answers = infos.into_iter().map(|info| (height, info));
        for (id, number) in members {
            let answer = answers.next();
            self.update_handle(id, |handle, context| handle.handle_poll(context, number, answer));
        }
    }

    fn handle_leases(&mut self, leases: Vec<LeaseId>, answer: Option<(Height, Answer)>) {
        let Context { executors, ledger, ready, .. } = &mut self.context;
        for id in leases {
            let answer = match &answer {
                Some((height, Answer::Leases(live))) => {
                    Some((*height, live.iter().find(|info| info.id == id)))
                }
                _ => None,
            };
            ready.extend(executors.complete_lease_query(ledger.now, id, answer));
        }
    }

    fn handle_resumes(&mut self, members: Members, effect: Result<Effect>) {
        let numbers = list_numbers(&members);
        for (id, number) in members {
            let result = match (&effect, numbers.binary_search(&number)) {
                (Ok(Effect::Resumed(results)), Ok(index)) if index < results.len() => {
                    results[index].clone().map_err(Error::from)
                }
                (Ok(_), _) => Err(Error::unexpected_response()),
                (Err(error), _) => Err(error.clone()),
            };
            self.update_handle(id, |handle, context| {
                handle.handle_resumed(context, number, result)
            });
        }
    }

    fn handle_revokes(&mut self, members: Members, effect: Result<Effect>) {
        for (id, number) in members {
            let failure = match &effect {
                Ok(Effect::Batch { failures }) => failures
                    .iter()
                    .find(|failure| failure.0 == number)
                    .map(|failure| failure.1.clone().into()),
                Ok(_) => None,
                Err(error) => Some(error.clone()),
            };
            if let Some(error) = failure {
                self.update_handle(id, |handle, context| {
                    handle.handle_revoke_failure(context, number, error)
                });
            }
        }
    }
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
