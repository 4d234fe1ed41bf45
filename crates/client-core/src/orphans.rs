//! Returns the records and the fees of an orphan: a delegation that this client created for a call
//! that was cancelled or failed, so that no caller has its handle.
//!
//! Another process may have repeated the call, and play the match. So the client only reports an
//! orphan as unreachable, and its executor revokes it if it hears no writer.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use leasehold_protocol::limits::RECEIPT_RETENTION_BLOCKS;
use leasehold_protocol::wire::RequestId;
use leasehold_protocol::{
    Answer, Body, ChainId, Continuation, DelegationInfo, DelegationNumber, Effect, Height,
    PrincipalId, Query, Receipt, SigningKey, Time, TransactionId, UNREACHABLE_REPORT_INTERVAL,
    UnreachableReport,
};

use crate::context::Context;
use crate::delegate_queue::DelegateRequest;
use crate::ledger::LONG_VALIDITY_BLOCKS;
use crate::{Error, HandleId, ReadOptions, Reply, RequestOptions, Result, SortedMap};

/// The time in which the caller can repeat its call, and get the same delegation.
const REPETITION_TIME: Duration = Duration::from_secs(15);
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// A delegation that outlasts these reports has a writer. One with a standby moves after the first.
const MAX_REPORT_COUNT: u8 = 4;

/// A claim lasts until a lineage whose number is a multiple of this later replaces it.
const SHARED_CLAIM_COUNT: usize = 16 * 1024;

/// The lineages that the callers of several clients have recently obtained. A call may be repeated on a
/// new client, while the closed one still has its orphan. It has no lock, which a `fork` could inherit.
pub struct SharedClaims([AtomicU64; SHARED_CLAIM_COUNT]);

impl SharedClaims {
    #[expect(clippy::new_without_default, reason = "only a static is large enough for it")]
    pub const fn new() -> Self {
        Self([const { AtomicU64::new(0) }; SHARED_CLAIM_COUNT])
    }

    /// Returns the lineage's entry, and the value that stands for its claim.
    fn locate_claim(&self, chain_id: ChainId, origin: DelegationNumber) -> (&AtomicU64, u64) {
        let value = u64::from_le_bytes(chain_id.0).wrapping_add(origin.0);
        (&self.0[(value % SHARED_CLAIM_COUNT as u64) as usize], value)
    }
}

#[derive(Clone, Copy)]
enum Subject {
    /// The request at `index` of a transaction whose outcome is unknown.
    Request { transaction: TransactionId, valid_until_height: Height, index: usize },
    /// Its receipt may have expired, so the name has to be looked up, which needs the owner's ID.
    Name { owner: Option<PrincipalId>, valid_until_height: Height },
    /// The name's first delegation, which the request has created if it started in its validity.
    /// `fallback` is the latest one, if its end height implies such a start.
    Origin {
        number: DelegationNumber,
        valid_until_height: Height,
        fallback: Option<DelegationNumber>,
    },
    /// The latest known delegation of the lineage.
    Delegation(DelegationNumber),
}

struct Orphan {
    key: Arc<SigningKey>,
    /// Empty if the subject was a delegation from the start.
    name: String,
    duration_blocks: u64,
    subject: Subject,
    /// The query or the transaction that is in flight.
    request: Option<RequestId>,
    poll_at: Time,
    report_at: Time,
    report_count: u8,
    /// Present once the delegation is known to be resumable after a failure.
    close_at: Option<Time>,
}

#[derive(Default)]
pub(crate) struct Orphans {
    orphans: Vec<Orphan>,
    /// The lineages that a caller has obtained since `orphans` was last empty.
    claimed_origins: SortedMap<DelegationNumber, ()>,
    pub shared_claims: Option<(&'static SharedClaims, ChainId)>,
}

/// Returns the delegation that the request at `index` of a transaction with `effect` has created.
fn find_created(effect: &Effect, index: usize) -> Option<DelegationNumber> {
    let (assignment, is_new) = match effect {
        &Effect::Delegated { assignment, is_new } => (assignment, is_new),
        Effect::DelegatedBatch(results) => (*results.get(index)?)?,
        _ => return None,
    };
    is_new.then_some(assignment.number)
}

fn is_in_validity(height: Height, valid_until_height: Height) -> bool {
    (valid_until_height.saturating_sub(LONG_VALIDITY_BLOCKS)..=valid_until_height).contains(&height)
}

impl Orphans {
    pub fn is_empty(&self) -> bool {
        self.orphans.is_empty()
    }

    pub fn add_delegation(&mut self, now: Time, key: &Arc<SigningKey>, number: DelegationNumber) {
        self.add_subject(now, key, ("", 0), Subject::Delegation(number));
    }

    fn add_subject(
        &mut self,
        now: Time,
        key: &Arc<SigningKey>,
        (name, duration_blocks): (&str, u64),
        subject: Subject,
    ) {
        let (key, poll_at) = (key.clone(), now + REPETITION_TIME);
        let report_at = poll_at;
        self.orphans.push(Orphan {
            key,
            name: name.to_owned(),
            duration_blocks,
            subject,
            request: None,
            poll_at,
            report_at,
            report_count: 0,
            close_at: None,
        });
    }

    /// Takes the `reply` to the transaction with `requests`. `has_caller` is false for a released handle.
    pub fn observe_creation(
        &mut self,
        now: Time,
        requests: &[DelegateRequest],
        reply: &Result<Reply>,
        has_caller: impl Fn(HandleId) -> bool,
    ) {
        for (index, request) in
            requests.iter().enumerate().filter(|(_, request)| request.may_report)
        {
            let subject = match reply {
                Ok(Reply::Submitted(submitted)) if !has_caller(request.member.0) => {
                    find_created(&submitted.effect, index).map(Subject::Delegation)
                }
                &Err(Error::OutcomeUnknown { transaction, valid_until_height }) => {
                    Some(Subject::Request { transaction, valid_until_height, index })
                }
                _ => None,
            };
            let DelegateRequest { key, delegate, .. } = request;
            let terms = (&*delegate.name, delegate.duration_blocks);
            subject.inspect(|&subject| self.add_subject(now, key, terms, subject));
        }
    }

    pub fn claim_lineage(&mut self, origin: DelegationNumber) {
        if !self.is_empty() {
            self.claimed_origins.insert(origin, ());
        }
    }

    /// For a lineage that the caller did not create. The others would only replace such claims.
    pub fn share_claim(&self, origin: DelegationNumber) {
        if let Some((entry, value)) = self.locate_shared_claim(origin) {
            entry.store(value, Ordering::Relaxed);
        }
    }

    fn is_claimed(&self, origin: DelegationNumber) -> bool {
        self.claimed_origins.get(&origin).is_some()
            || (self.locate_shared_claim(origin))
                .is_some_and(|(entry, value)| entry.load(Ordering::Relaxed) == value)
    }

    fn locate_shared_claim(&self, origin: DelegationNumber) -> Option<(&'static AtomicU64, u64)> {
        self.shared_claims.map(|(claims, chain_id)| claims.locate_claim(chain_id, origin))
    }

    /// Returns whether it has started a query.
    pub fn start_due_polls(&mut self, context: &mut Context) -> bool {
        let (Context { environment, ledger, .. }, mut has_polled) = (context, false);
        for orphan in &mut self.orphans {
            if orphan.request.is_none() && environment.now >= orphan.poll_at {
                let query = match orphan.subject {
                    Subject::Request { transaction, .. } => Query::Receipt(transaction),
                    Subject::Name { owner: None, .. } => {
                        Query::Principals(Some(orphan.key.get_public_key()))
                    }
                    Subject::Name { owner: Some(owner), .. } => {
                        Query::DelegationByName { owner, name: orphan.name.clone() }
                    }
                    Subject::Origin { number, .. } | Subject::Delegation(number) => {
                        Query::Delegations { numbers: vec![number], with_keys: false }
                    }
                };
                let (read, options) = (ReadOptions::default(), RequestOptions::default());
                orphan.request = Some(ledger.start_query(environment, query, None, read, options));
                has_polled = true;
            }
        }
        has_polled
    }

    /// Returns false if `request` is not one of an orphan.
    pub fn handle_reply(
        &mut self,
        context: &mut Context,
        request: RequestId,
        reply: &Result<Reply>,
    ) -> bool {
        if let Ok(Reply::Submitted(submitted)) = reply
            && let Effect::Delegated { assignment, is_new } = submitted.effect
        {
            self.claim_lineage(assignment.origin);
            if !is_new {
                self.share_claim(assignment.origin);
            }
        }
        let Some(index) = self.orphans.iter().position(|orphan| orphan.request == Some(request))
        else {
            return false;
        };
        let is_claimed = matches!(reply, Ok(Reply::Answer(_, Answer::Delegations(infos)))
            if matches!(&infos[..], [Some(info)] if self.is_claimed(info.assignment.origin)));
        let orphan = &mut self.orphans[index];
        (orphan.request, orphan.poll_at) = (None, context.environment.now + POLL_INTERVAL);
        let is_pending = match reply {
            Ok(Reply::Answer(height, Answer::Receipt(receipt))) => {
                orphan.handle_receipt(*height, receipt.as_ref())
            }
            Ok(Reply::Answer(_, Answer::Principals(principals))) => {
                if let Subject::Name { owner, .. } = &mut orphan.subject {
                    *owner = principals.first().map(|principal| principal.id);
                }
                !principals.is_empty()
            }
            Ok(Reply::Answer(_, Answer::Delegations(infos))) => {
                match (&infos[..], orphan.subject) {
                    ([Some(info)], _) => !is_claimed && orphan.handle_info(context, info),
                    // The ledger no longer retains the first delegation.
                    (_, Subject::Origin { fallback: Some(number), .. }) => {
                        orphan.subject = Subject::Delegation(number);
                        true
                    }
                    _ => false,
                }
            }
            Err(Error::Refused(leasehold_protocol::Error::Unauthorized(_))) => false,
            _ => true,
        };
        if !is_pending {
            self.orphans.swap_remove(index);
        }
        if self.is_empty() {
            self.claimed_origins = SortedMap::default();
        }
        true
    }
}

// Both methods return whether the orphan needs another poll.
impl Orphan {
    fn handle_receipt(&mut self, height: Height, receipt: Option<&Receipt>) -> bool {
        let Subject::Request { valid_until_height, index, .. } = self.subject else { return false };
        let Some(receipt) = receipt else {
            let may_have_expired =
                height + LONG_VALIDITY_BLOCKS >= valid_until_height + RECEIPT_RETENTION_BLOCKS;
            if may_have_expired {
                self.subject = Subject::Name { owner: None, valid_until_height };
            }
            return may_have_expired || height < valid_until_height;
        };
        let created = receipt.result.as_ref().ok().and_then(|effect| find_created(effect, index));
        created.inspect(|&number| self.subject = Subject::Delegation(number)).is_some()
    }

    fn handle_info(&mut self, context: &mut Context, info: &DelegationInfo) -> bool {
        match self.subject {
            Subject::Name { valid_until_height, .. } => {
                let start_height = info.terms.end_height.saturating_sub(self.duration_blocks);
                let fallback = is_in_validity(start_height, valid_until_height)
                    .then_some(info.assignment.number);
                self.subject = Subject::Origin {
                    number: info.assignment.origin,
                    valid_until_height,
                    fallback,
                };
                return true;
            }
            Subject::Origin { number, valid_until_height, .. } => {
                self.subject = Subject::Delegation(number);
                return is_in_validity(info.assignment.start_height, valid_until_height);
            }
            _ => {}
        }
        let (Context { environment, ledger, .. }, numbers) =
            (context, vec![info.assignment.number]);
        let (now, is_revoked) = (environment.now, info.revoke_height.is_some());
        let body = match info.end.as_ref().map(|end| &end.continuation) {
            _ if info.slots.iter().any(|slot| slot.count > 0) => return false,
            _ if info.is_reserved => return true,
            None if is_revoked || now < self.report_at => return true,
            None if self.report_count < MAX_REPORT_COUNT => {
                self.report_count += 1;
                self.report_at = now + UNREACHABLE_REPORT_INTERVAL;
                Body::ReportUnreachable(UnreachableReport::Delegations(numbers))
            }
            Some(Continuation::Recoverable) => return true,
            Some(Continuation::Successor(successor) | Continuation::Recovered(successor)) => {
                (self.subject, self.report_at) = (Subject::Delegation(successor.number), now);
                self.close_at = None;
                return true;
            }
            Some(Continuation::Resumable) if is_revoked && self.report_count > 0 => {
                Body::Close(numbers)
            }
            Some(Continuation::Resumable) if !is_revoked => {
                // A repetition of the call may have played without a commit, and can still resume.
                if now < *self.close_at.get_or_insert(now + REPETITION_TIME) {
                    return true;
                }
                Body::Close(numbers)
            }
            _ => return false,
        };
        let (key, options) = (self.key.clone(), RequestOptions::default());
        self.request = Some(ledger.start_submission(environment, key, body, options));
        true
    }
}
