//! Serves one client connection.
//!
//! Responses are produced only when the driver asks for them, from the view of that moment. A
//! client that does not read therefore holds no buffered blocks or answers, only its requests.

mod answers;
mod commits;
mod identity;
mod reads;
mod sent_owners;
mod streams;
mod tokens;
mod transfers;
mod watch;
pub(crate) mod watch_cache;

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use identity::Identity;
use leasehold_consensus::LogIndex;
use leasehold_ledger_state::has_payload;
use leasehold_protocol::limits::{BLOCK_TIME, MAX_TOKEN_BYTES};
use leasehold_protocol::wire::{LedgerRequest, LedgerResponse, RequestId};
use leasehold_protocol::{
    Answer, Body, DelegationNumber, Error, PrincipalId, Query, Receipt, SignedTransaction, Time,
    Token,
};
pub use reads::ReadBatchId;
use reads::{ReadResult, Reads};
use streams::Streams;
pub use tokens::Tokens;
pub use transfers::Transfers;

use crate::{Command, ConnectionId, Requester, Validation, View};

const MAX_PENDING_SUBMISSIONS: usize = 16_384;

/// After each input, the driver takes the commands, the validations and the read batch, and then as many responses
/// as it can send. While `needs_view` holds it polls again after each new view, and it also does
/// so at `get_deadline`. It passes no request while `poll_response` still has a response.
pub struct Session {
    connection: ConnectionId,
    reads: Reads,
    streams: Streams,
    identity: Identity,
    tokens: Tokens,
    /// The token of the next request.
    next_token: Option<Bytes>,
    /// The submissions that the sequencer has yet to answer.
    submissions: BTreeSet<RequestId>,
    /// The `Command::Confirm`s without a response. Dropped ones keep counting.
    pending_confirmation_count: u64,
    responses: VecDeque<LedgerResponse>,
    commands: VecDeque<Command>,
    validations: VecDeque<Validation>,
    /// If false, it refuses the term `record`. Execution cannot, since archives are not on the chain.
    pub has_archives: bool,
}

impl Session {
    /// `nonce` is that of the node's `Hello`.
    pub fn new(connection: ConnectionId, nonce: [u8; 16]) -> Self {
        Self {
            connection,
            reads: Reads::default(),
            streams: Streams::new(connection, nonce),
            identity: Identity::new(nonce),
            tokens: Tokens::default(),
            next_token: None,
            submissions: BTreeSet::new(),
            pending_confirmation_count: 0,
            responses: VecDeque::new(),
            commands: VecDeque::new(),
            validations: VecDeque::new(),
            has_archives: true,
        }
    }

    /// Whether the client has proved that it holds a live lease's key.
    pub fn is_executor(&self) -> bool {
        self.streams.get_lease().is_some()
    }

    pub fn needs_view(&self) -> bool {
        self.reads.needs_view() || self.streams.needs_view() || self.identity.needs_view()
    }

    pub fn get_deadline(&self) -> Option<Time> {
        self.reads.get_deadline()
    }

    /// `byte_count` is the size of the request's encoding.
    pub fn handle_request(
        &mut self,
        now: Time,
        view: &View,
        request: LedgerRequest,
        byte_count: usize,
    ) {
        let token = self.next_token.take();
        let (id, result) = match request {
            LedgerRequest::Authenticate(token) => {
                return self.next_token =
                    Some(token).filter(|token| token.len() <= MAX_TOKEN_BYTES);
            }
            LedgerRequest::IdentifyLease { lease, proof, probe_key, echo_number } => {
                return self.identity.set_claim(lease, &proof, probe_key, echo_number);
            }
            LedgerRequest::Status { id } => {
                self.identity.record_status_request(view);
                self.responses.push_back(LedgerResponse::Status { id, status: view.get_status() });
                return;
            }
            LedgerRequest::Versions { id } => {
                let answer = Answer::Versions(view.create_version_report());
                let response = LedgerResponse::Answer { id, height: view.get_height(), answer };
                (id, view.check_recovered().map(|()| self.responses.push_back(response)))
            }
            // A driver that has any answers by itself.
            LedgerRequest::PublicAddresses => {
                let response = LedgerResponse::PublicAddresses(Default::default());
                return self.responses.push_back(response);
            }
            LedgerRequest::Cancel { id } => return self.streams.cancel(id, &mut self.commands),
            LedgerRequest::Demand(demand) => {
                let (connection, lease) = (self.connection, self.streams.get_lease());
                let lease = lease.filter(|_| view.leader.is_some());
                self.commands.extend(lease.map(|lease| Command::Demand {
                    connection,
                    lease,
                    demand,
                }));
                return;
            }
            // The driver limits the connection's own packets.
            LedgerRequest::SetSegmentLimit { is_enabled } => {
                let is_limited = is_enabled && self.is_executor();
                return self.commands.extend(is_limited.then_some(Command::LimitSegments));
            }
            LedgerRequest::Operate { id, .. } => {
                (id, Err(Error::Invalid("only a connection's driver serves operations".to_owned())))
            }
            LedgerRequest::Submit { id, transaction } => (
                id,
                view.check_recovered()
                    .and_then(|()| self.submit(now, view, id, transaction, false)),
            ),
            LedgerRequest::Relay { id, transaction } => (
                id,
                view.check_recovered().and_then(|()| self.submit(now, view, id, transaction, true)),
            ),
            LedgerRequest::Commit { id, transaction, is_renewal } => {
                (id, self.receive_commit(view, id, transaction, is_renewal))
            }
            LedgerRequest::Upload { id, part, is_renewal, needs_copies } => {
                (id, self.receive_part(view, id, &part, is_renewal, needs_copies))
            }
            LedgerRequest::ReadGrants { id, min_height, ranges } => {
                let parts = (self.streams.get_transfers())
                    .filter(|_| view.get_height() >= min_height)
                    .map(|(lease, transfers)| transfers.read_grants(&view.state, lease, &ranges));
                let parts = parts.unwrap_or_default();
                return self.responses.push_back(LedgerResponse::GrantParts { id, parts });
            }
            LedgerRequest::ReadModel { id, min_height, slot, offset } => {
                let height = view.get_height();
                let part = (self.streams.get_lease().filter(|_| height >= min_height))
                    .and_then(|lease| view.state.find_model_part(lease, slot, offset));
                let answer = Answer::ModelPart(part.unwrap_or_default());
                return self.responses.push_back(LedgerResponse::Answer { id, height, answer });
            }
            LedgerRequest::Query { id, consistency, mut query } => {
                if let Err(error) = query.bound_fields() {
                    return self.responses.push_back(LedgerResponse::Refused { id, error });
                }
                if let Query::UnreachableDelegation(number) = query
                    && let Ok(Some(token)) = self.tokens.verify_token(token.as_ref(), &view.state)
                    && let Some(lease) = view.state.find_reported_lease(number, &token)
                {
                    self.commands.push_back(Command::ReportUnreachable { lease, number });
                }
                if let Query::StalledDelegations(numbers) = &query
                    && let Ok(Some(token)) = self.tokens.verify_token(token.as_ref(), &view.state)
                {
                    self.commands.extend(create_stall_report(view, numbers, &token));
                }
                let add = |()| {
                    self.reads.add_read(now, view, id, consistency, (query, token), byte_count)
                };
                (id, view.check_recovered().and_then(add))
            }
            LedgerRequest::Watch { id, filter, after_height } => {
                let after_height = after_height.unwrap_or(view.get_height());
                let result = (view.check_recovered())
                    .and_then(|()| self.tokens.verify_token(token.as_ref(), &view.state))
                    .and_then(|token| {
                        self.reads.check_watch(now, view, id, after_height)?;
                        self.streams.add_watch(id, watch::Watch::new(filter, token), after_height)
                    });
                (id, result)
            }
            LedgerRequest::FollowLease { id, lease, after_height, proof } => {
                let commands = &mut self.commands;
                let follow =
                    |()| self.streams.follow_lease(view, id, lease, after_height, proof, commands);
                (id, view.check_recovered().and_then(follow))
            }
        };
        self.responses.extend(result.err().map(|error| LedgerResponse::Refused { id, error }));
    }

    /// For a request that the driver answers itself. Returns `None` unless its token is valid.
    pub fn take_token(&mut self, view: &View) -> Result<Option<Arc<Token>>, Error> {
        self.tokens.verify_token(self.next_token.take().as_ref(), &view.state)
    }

    /// Takes an `Output::Respond` of the sequencer.
    pub fn handle_response(&mut self, response: LedgerResponse) {
        if let LedgerResponse::Receipt { id, .. }
        | LedgerResponse::Refused { id, .. }
        | LedgerResponse::Undecided { id, .. } = &response
        {
            self.submissions.remove(id);
        }
        if let LedgerResponse::Received { .. } | LedgerResponse::Uploaded { .. } = response {
            self.pending_confirmation_count = self.pending_confirmation_count.saturating_sub(1);
        }
        self.responses.push_back(response);
    }

    /// Returns a batch of reads for which the driver must now request a read index.
    pub fn take_read_batch(&mut self) -> Option<ReadBatchId> {
        self.reads.take_batch()
    }

    /// `index` is `None` if the request failed. A result also applies to all earlier batches.
    pub fn handle_read_index(&mut self, batch: ReadBatchId, index: Option<LogIndex>) {
        self.reads.handle_read_index(batch, index);
    }

    /// Defers the queries whose answer can exceed `byte_count`. The default has no limit.
    pub fn set_answer_limit(&mut self, byte_count: usize) {
        self.reads.answers.max_answer_bytes = Some(byte_count);
    }

    /// Returns the answer limit that the next deferred query needs, if the present one is lower.
    pub fn find_required_answer_bytes(&self) -> Option<usize> {
        self.reads.answers.find_required_bytes()
    }

    pub fn refuse_deferred_queries(&mut self, error: &Error) {
        let refuse = |id| LedgerResponse::Refused { id, error: error.clone() };
        self.responses.extend(self.reads.take_deferred().into_iter().map(refuse));
    }

    /// Ends the session. The driver still takes its commands.
    pub fn close(&mut self) {
        self.streams.detach_lease(&mut self.commands);
    }

    pub fn poll_command(&mut self) -> Option<Command> {
        self.commands.pop_front()
    }

    pub fn poll_validation(&mut self) -> Option<Validation> {
        self.validations.pop_front()
    }

    pub fn poll_response(&mut self, now: Time, view: &View) -> Option<LedgerResponse> {
        self.identity.verify_claim(view);
        (self.responses.pop_front())
            .or_else(|| self.streams.poll_feed(view))
            .or_else(|| self.poll_reads(now, view))
            .or_else(|| self.streams.poll_watches(view))
    }

    fn poll_reads(&mut self, now: Time, view: &View) -> Option<LedgerResponse> {
        Some(match self.reads.poll_result(now, view, &mut self.tokens)? {
            ReadResult::Query(id, Ok((height, answer))) => {
                LedgerResponse::Answer { id, height, answer }
            }
            ReadResult::Query(id, Err(error)) => LedgerResponse::Refused { id, error },
            ReadResult::Submission(id, encoding) => {
                match encoding.and_then(|encoding| repeat_check(view, encoding)) {
                    Ok(receipt) => LedgerResponse::Receipt { id, receipt },
                    Err(error) => LedgerResponse::Refused { id, error },
                }
            }
            ReadResult::WatchFailure(id, error) => {
                self.streams.cancel(id, &mut self.commands);
                LedgerResponse::Refused { id, error }
            }
        })
    }

    fn submit(
        &mut self,
        now: Time,
        view: &View,
        id: RequestId,
        encoding: Bytes,
        may_relay: bool,
    ) -> Result<(), Error> {
        let transaction = SignedTransaction::decode(encoding)?;
        if let Some(receipt) = view.state.find_receipt(&transaction.id) {
            self.responses.push_back(LedgerResponse::Receipt { id, receipt });
            return Ok(());
        }
        let delegates = transaction.transaction.body.get_delegates();
        if !self.has_archives && delegates.iter().any(|request| request.is_recorded) {
            let message = "`record` needs an archive, and the deployment has none: add `[[archive]]` \
                           to the host list, or start `leasehold dev` with `--archives 1`";
            return Err(Error::Invalid(message.to_owned()));
        }
        if !may_relay || view.leader.is_none() {
            view.check_leading()?;
        }
        if self.submissions.len() >= MAX_PENDING_SUBMISSIONS {
            return Err(refuse_overload("transactions", MAX_PENDING_SUBMISSIONS));
        }
        // The signature check is the most expensive, so an unknown signer does not reach it.
        let principal = match view.state.check_transaction(&transaction) {
            Ok(principal) => principal,
            Err(error @ Error::Expired { .. }) => return Err(error),
            // A block that this node lacks may have the transaction.
            Err(_) => return self.reads.confirm_refusal(now, id, transaction.encoding),
        };
        transaction.verify_signature()?;
        let requester = Requester { connection: self.connection, request: id };
        self.submissions.insert(id);
        let payload = find_payload(&transaction);
        let command = Command::Submit { requester, principal, transaction };
        self.push_command(requester, principal, payload, command);
        Ok(())
    }

    fn push_command(
        &mut self,
        requester: Requester,
        principal: PrincipalId,
        payload: Option<Body>,
        command: Command,
    ) {
        match payload {
            Some(body) => {
                self.validations.push_back(Validation { requester, principal, body, command })
            }
            None => self.commands.push_back(command),
        }
    }
}

/// Answers a transaction that failed its check on an earlier view. `view` is current.
fn repeat_check(view: &View, encoding: Bytes) -> Result<Receipt, Error> {
    let transaction = SignedTransaction::decode(encoding)?;
    view.state.find_receipt(&transaction.id).ok_or_else(|| {
        // If it passes now, this error makes every client send it again.
        let error = view.state.check_transaction(&transaction).err();
        error.unwrap_or(Error::NotLeader { leader: view.leader })
    })
}

/// A token reports the delegations of only one lease.
fn create_stall_report(
    view: &View,
    numbers: &[DelegationNumber],
    token: &Token,
) -> Option<Command> {
    let (leases, numbers): (Vec<_>, _) = (numbers.iter())
        .filter_map(|&number| Some((view.state.find_reported_lease(number, token)?, number)))
        .unzip();
    Some(Command::ReportStall { lease: *leases.first()?, numbers })
}

/// Returns the body if it needs a validation. The clone shares the payload's memory.
fn find_payload(signed: &SignedTransaction) -> Option<Body> {
    Some(&signed.transaction.body).filter(|body| has_payload(body)).cloned()
}

fn refuse_overload(subject: &str, limit: usize) -> Error {
    Error::Overloaded {
        reason: format!("the connection is at its limit of {limit} pending {subject}"),
        retry_after_ms: BLOCK_TIME.as_millis() as u32,
    }
}
