//! Carries requests through another node, for a sender that cannot reach the leader: an executor's
//! demand, commits and credits, and a client's submissions. See `journal/renewal-and-progress.md`.
//!
//! That node's session has authenticated the sender and verified its signatures. Responses are
//! addressed by lease or by relay ID, because a node reuses its connection IDs after a restart.
//!
//! Messages between nodes can be lost. Commits with checkpoints travel as uploads, which repair this.
//! Submissions are repeated by `Relays`, and the rest periodically by their senders.

use std::collections::{BTreeMap, VecDeque};

use leasehold_consensus::Term;
use leasehold_protocol::wire::{LedgerResponse, RequestId, decode_value};
use leasehold_protocol::{DelegationNumber, Error, LeaseId, NodeIndex, SignedTransaction, Time};

use crate::leader::{refuse_request, report_undecided};
use crate::peer_message::{Message, NO_LEASE, encode_message, find_other_leader};
use crate::relay::{Arrival, RelayedRequests, Relays};
use crate::upload_routes::{UploadRoutes, receive_transfer};
use crate::upload_sender::CommitRequest;
use crate::{Command, ConnectionId, Output, Requester, View};

/// The leader's ID for a sender behind another node has this bit, that node and the lease.
const FORWARDED_FLAG: ConnectionId = 1 << 63;
const LEASE_BITS: u32 = 63 - NodeIndex::BITS;

#[allow(clippy::large_enum_variant, reason = "it is handled at once and never stored")]
pub(crate) enum Received {
    Command(Command),
    Response(Output),
}

#[derive(Default)]
pub(crate) struct Forwarder {
    /// The local connection whose command was last forwarded, for each live lease.
    connections: BTreeMap<LeaseId, ConnectionId>,
    relays: Relays,
    relayed: RelayedRequests,
    pub uploads: UploadRoutes,
    /// The reports that wait for a leader. Between short terms, each repetition could miss one.
    pub held_reports: BTreeMap<DelegationNumber, LeaseId>,
}

impl Forwarder {
    /// Returns false for a command that this node must execute. The leader needs no `Detach`,
    /// because an unused credit cancels the demand.
    pub fn forward_command(
        &mut self,
        now: Time,
        view: &View,
        command: &Command,
        outputs: &mut VecDeque<Output>,
    ) -> bool {
        if let Command::Demand { connection, lease, .. }
        | Command::Commit { requester: Requester { connection, .. }, lease, .. } = *command
            && connection != Requester::DATAGRAM.connection
            && find_other_leader(view).is_some()
        {
            self.connections.insert(lease, connection);
        }
        self.uploads.handle_command(now, view, command, outputs)
            || self.encode_command(view, command).map(|output| outputs.push_back(output)).is_some()
    }

    fn encode_command(&mut self, view: &View, command: &Command) -> Option<Output> {
        let leader = find_other_leader(view)?;
        let (lease, message) = match *command {
            Command::Demand { lease, ref demand, .. } => (lease, Message::Demand(demand.clone())),
            Command::Commit { requester, lease, ref transaction, .. } => {
                let (request, transaction) = (requester.request, transaction.encoding.clone());
                (lease, Message::Renewal { request, transaction })
            }
            Command::ReportUnreachable { lease, number } => {
                (lease, Message::ReportUnreachable(number))
            }
            Command::ReportStall { lease, ref numbers } => {
                (lease, Message::ReportStall(numbers.clone()))
            }
            Command::Submit { requester, principal, ref transaction } => {
                let target = self.relays.get_target()?;
                let result =
                    (self.relays.charge_request(view, principal, transaction)).and_then(|()| {
                        self.relays.add_request(requester, transaction, view.get_height())
                    });
                return Some(match result {
                    Ok(request) => encode_submission(target, request, transaction),
                    Err(error) => refuse_request(requester, error),
                });
            }
            Command::Upload { .. }
            | Command::Confirm { .. }
            | Command::LimitSegments
            | Command::Detach { .. } => return None,
        };
        Some(encode_message(leader, lease, message))
    }

    /// Returns `None` if the message is obsolete, or needs no more than `outputs`.
    pub fn receive_message(
        &mut self,
        now: Time,
        view: &View,
        from: NodeIndex,
        data: &[u8],
        outputs: &mut VecDeque<Output>,
    ) -> Result<Option<Received>, Error> {
        let (lease, message): (LeaseId, Message) = decode_value(data)?;
        let encode_connection =
            |lease: LeaseId| FORWARDED_FLAG | u64::from(from) << LEASE_BITS | lease.0;
        let connection = encode_connection(lease);
        let accept_commit = |lease, CommitRequest { request, is_renewal }, decoded| {
            let (requester, is_uploaded) =
                (Requester { connection: encode_connection(lease), request }, false);
            let transaction: SignedTransaction = match decoded {
                Ok(transaction) => transaction,
                Err(error) => return Some(Received::Response(refuse_request(requester, error))),
            };
            // The follower's state may have been older.
            view.state.find_receipt(&transaction.id).is_none().then_some(Received::Command(
                Command::Commit { requester, lease, transaction, is_renewal, is_uploaded },
            ))
        };
        Ok(match message {
            Message::Demand(demand) => {
                Some(Received::Command(Command::Demand { connection, lease, demand }))
            }
            Message::Renewal { request, transaction } => {
                let commit = CommitRequest { request, is_renewal: true };
                accept_commit(lease, commit, SignedTransaction::decode(transaction))
            }
            Message::Transfer { is_copy, transfer } => {
                // The leader counts any part as a sign of life.
                let contact =
                    transfer.content.as_ref().filter(|_| !is_copy).map(|&(lease, ref part, _)| {
                        let (header, range) = (part.header, part.offset..part.get_end_offset());
                        let connection = encode_connection(lease);
                        Received::Command(Command::Upload {
                            connection,
                            lease,
                            header,
                            range,
                            needs_copies: false,
                        })
                    });
                receive_transfer(view, (from, is_copy), transfer, outputs)?
                    .and_then(|(lease, commit, decoded)| accept_commit(lease, commit, decoded))
                    .or(contact)
            }
            Message::Uploaded { is_copy, answer } => {
                if let Some(sender) = self.uploads.find_sender(from, is_copy) {
                    sender.handle_answer(now, answer, outputs);
                    self.uploads.send_transfers(now, view, outputs);
                }
                None
            }
            Message::Submit { request, term, transaction } => {
                let transaction = SignedTransaction::decode(transaction)?;
                self.receive_submission(
                    view,
                    from,
                    Requester { connection, request },
                    term,
                    transaction,
                )
            }
            Message::ReportUnreachable(number) => {
                Some(Received::Command(Command::ReportUnreachable { lease, number }))
            }
            Message::ReportStall(numbers) => {
                Some(Received::Command(Command::ReportStall { lease, numbers }))
            }
            Message::Response(response) if lease == NO_LEASE => {
                self.return_response(response).map(Received::Response)
            }
            Message::Response(response) => (self.connections.get(&lease))
                .map(|&connection| Received::Response(Output::Respond { connection, response })),
        })
    }

    /// Turns a response for a sender behind another node into a message to that node.
    pub fn route_output(&mut self, output: Output) -> Output {
        match output {
            Output::Respond { connection, mut response } if connection & FORWARDED_FLAG != 0 => {
                let lease = decode_lease(connection);
                let node = (connection >> LEASE_BITS) as NodeIndex;
                if let Some(&mut id) = get_request_id(&mut response).filter(|_| lease == NO_LEASE) {
                    self.relayed.record_response((node, id), &response);
                }
                encode_message(node, lease, Message::Response(response))
            }
            output => output,
        }
    }

    /// Follows each change of the leader.
    pub fn handle_leader_change(&mut self, view: &View, outputs: &mut VecDeque<Output>) {
        self.uploads.update_view(view, outputs);
        self.set_target(view, None, outputs);
    }

    /// Follows each commit.
    pub fn handle_commit(&mut self, view: &View, outputs: &mut VecDeque<Output>) {
        self.connections.retain(|lease, _| !view.state.has_lease_ended(*lease));
        self.uploads.update_view(view, outputs);
        self.relays.reset_recent_writes();
        self.relayed.remove_expired(view.get_height());
        let target = find_other_leader(view).map(|leader| (leader, view.position.term));
        self.set_target(view, target, outputs);
        let Some(target) = target else { return };
        let resends = self.relays.poll_resends(view.get_height());
        outputs
            .extend(resends.map(|(id, relay)| encode_submission(target, id, &relay.transaction)));
    }

    fn set_target(
        &mut self,
        view: &View,
        target: Option<(NodeIndex, Term)>,
        outputs: &mut VecDeque<Output>,
    ) {
        let abandoned = self.relays.set_target(target).into_iter();
        outputs.extend(abandoned.map(|requester| report_undecided(requester, view.leader)));
    }

    fn receive_submission(
        &mut self,
        view: &View,
        from: NodeIndex,
        requester: Requester,
        term: Term,
        transaction: SignedTransaction,
    ) -> Option<Received> {
        let Requester { connection, request: id } = requester;
        let respond = |response| Some(Received::Response(Output::Respond { connection, response }));
        if let Some(receipt) = view.state.find_receipt(&transaction.id) {
            return respond(LedgerResponse::Receipt { id, receipt });
        }
        if view.leading_term != Some(term) {
            return Some(Received::Response(report_undecided(requester, view.leader)));
        }
        // A refusal of the check is recorded too, because a later check could pass.
        match self.relayed.record_arrival((from, id), transaction.transaction.valid_until_height) {
            Arrival::Duplicate(response) => respond(response?),
            Arrival::First => Some(match view.state.check_transaction(&transaction) {
                Ok(principal) => {
                    Received::Command(Command::Submit { requester, principal, transaction })
                }
                Err(error @ Error::Expired { .. }) => {
                    Received::Response(refuse_request(requester, error))
                }
                // It passed on the relaying node, so one of the two lags. The client sends it again.
                Err(_) => {
                    let error = Error::NotLeader { leader: view.leader };
                    Received::Response(refuse_request(requester, error))
                }
            }),
        }
    }

    /// Addresses the leader's response to the client that waits for it.
    fn return_response(&mut self, mut response: LedgerResponse) -> Option<Output> {
        let id = get_request_id(&mut response)?;
        let Requester { connection, request } = self.relays.take_requester(*id)?;
        *id = request;
        Some(Output::Respond { connection, response })
    }
}

fn decode_lease(connection: ConnectionId) -> LeaseId {
    LeaseId(connection & ((1 << LEASE_BITS) - 1))
}

fn get_request_id(response: &mut LedgerResponse) -> Option<&mut RequestId> {
    match response {
        LedgerResponse::Receipt { id, .. }
        | LedgerResponse::Refused { id, .. }
        | LedgerResponse::Undecided { id, .. } => Some(id),
        _ => None,
    }
}

fn encode_submission(
    (leader, term): (NodeIndex, Term),
    request: RequestId,
    transaction: &SignedTransaction,
) -> Output {
    let transaction = transaction.encoding.clone();
    encode_message(leader, NO_LEASE, Message::Submit { request, term, transaction })
}
