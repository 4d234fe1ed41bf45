//! Several new matches in one `DelegateBatch`, among them some that the ledger must refuse.

use leasehold_client_core::{Error, Reply, Submitted, Target};
use leasehold_protocol::limits::MAX_BATCH_DELEGATES;
use leasehold_protocol::{Body, Effect, Time};
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};

use super::handles::{NewMatch, find_latest_delegation};
use super::refusals::draw_invalid_delegate;
use super::{Request, Workload};
use crate::context::Context;
use crate::genesis::ACCOUNT_COUNT;

pub enum Member {
    New(Box<NewMatch>),
    /// The request of an earlier batch that started a delegation.
    Repeated,
    Invalid,
}

impl Workload {
    /// The members have different accounts, which may belong to live matches. A fee's payer may be
    /// another member's account, and then the ledger refuses the whole batch.
    pub(super) fn submit_batch(&mut self, context: &mut Context, now: Time) {
        let mut accounts: Vec<_> = (0..ACCOUNT_COUNT).collect();
        accounts.shuffle(&mut context.rng);
        let max_count = if context.rng.random_ratio(1, 8) { MAX_BATCH_DELEGATES } else { 3 };
        let mut members = Vec::new();
        for accounts in accounts.chunks(2).take(context.rng.random_range(1..=max_count)) {
            let new_match = self.draw_match(context, accounts.to_vec());
            members.push((new_match.request.clone(), Member::New(new_match.into())));
        }
        if context.rng.random_ratio(1, 3) {
            members.push((draw_invalid_delegate(context), Member::Invalid));
        }
        if context.rng.random_ratio(1, 4) {
            let request = self.batched_requests.choose(&mut context.rng).cloned();
            members.extend(request.map(|request| (request, Member::Repeated)));
        }
        members.shuffle(&mut context.rng);
        let (requests, members) = members.into_iter().unzip();
        self.submit_body(context, now, Body::DelegateBatch(requests), Request::Batch(members));
    }

    /// Checks each member's result against the ledger. Returns the counter of the reply.
    pub(super) fn handle_batch_reply(
        &mut self,
        context: &mut Context,
        members: Vec<Member>,
        reply: Result<Reply, Error>,
    ) -> &'static str {
        let (results, counter) = match reply {
            Ok(Reply::Submitted(Submitted { effect: Effect::DelegatedBatch(results), .. })) => {
                (results, "client.batch_committed")
            }
            Ok(reply) => panic!("batches: a batch gets the unexpected reply {reply:?}"),
            Err(Error::OutcomeUnknown { .. } | Error::Timeout(_)) => {
                return "client.write_outcome_unknown";
            }
            Err(_) => (vec![None; members.len()], "client.batch_refused"),
        };
        assert_eq!(results.len(), members.len(), "batches: each member has one result");
        if results.contains(&None) && results.iter().any(Option::is_some) {
            context.increment_counter("client.batch_member_refused");
        }
        for (member, result) in members.into_iter().zip(results) {
            match (member, result) {
                (Member::New(new_match), _) => {
                    let NewMatch { target, request, opening_transfer } = *new_match;
                    let origin =
                        find_latest_delegation(context, &target).map(|info| info.assignment.origin);
                    assert_eq!(
                        result.map(|(assignment, is_new)| (assignment.number, is_new)),
                        origin.map(|origin| (origin, true)),
                        "batches: the result of {} differs from the ledger",
                        request.name
                    );
                    if let Some(id) = opening_transfer {
                        context.checker.model.check_outcome(id, result.is_some());
                    }
                    if let Some(origin) = origin {
                        self.batched_requests.push(request);
                        self.unopened_matches.push((target, Target::Latest(origin)));
                    }
                }
                (Member::Repeated, Some((_, is_new))) => {
                    assert!(!is_new, "batches: a repeated request starts a second delegation");
                    context.increment_counter("client.batch_member_repeated");
                }
                (Member::Invalid, Some(_)) => panic!("refusal: a batch's invalid member starts"),
                (Member::Repeated | Member::Invalid, None) => {}
            }
        }
        counter
    }
}
