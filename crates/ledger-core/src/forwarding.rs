//! Carries requests through another node, for a sender that cannot reach the leader: an executor's
//! demand, commits and credits, and a client's submissions. See `journal/renewal-and-progress.md`.
//!
//! That node's session has authenticated the sender and verified its signatures. Responses are
//! addressed by lease or by relay ID, because a node reuses its connection IDs after a restart.
//!
//! Messages between nodes can be lost. Commits with checkpoints travel in an ordered stream that
//! repairs this. Submissions are repeated by `Relays`, and the rest periodically by their senders.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use leasehold_consensus::Term;
use leasehold_protocol::wire::{LedgerResponse, RequestId, decode_value, encode_value};
use leasehold_protocol::{
    DelegationNumber, Demand, Error, LeaseId, NodeIndex, SignedTransaction, Time, TransactionId,
};
use serde::{Deserialize, Serialize};

use crate::leader::{confirm_upload, refuse_request, report_undecided};
use crate::ordered_stream::{Acknowledgement, Segment, StreamReceiver, StreamSender};
use crate::relay::{Arrival, RelayedRequests, Relays};
use crate::uploads::Uploads;
use crate::{Command, ConnectionId, Output, Requester, View};

/// The leader's ID for a sender behind another node has this bit, that node and the lease.
const FORWARDED_FLAG: ConnectionId = 1 << 63;
const LEASE_BITS: u32 = 63 - NodeIndex::BITS;
/// Marks the messages of submissions and of the ordered stream. Lease IDs start at 1.
const NO_LEASE: LeaseId = LeaseId(0);

#[derive(Serialize, Deserialize)]
enum Message {
    Demand(Demand),
    Commit {
        request: RequestId,
        transaction: Bytes,
        is_renewal: bool,
    },
    Response(LedgerResponse),
    Submit {
        request: RequestId,
        term: Term,
        transaction: Bytes,
    },
    Upload {
        request: RequestId,
        part: Option<(u32, Bytes)>,
    },
    UploadedCommit {
        request: RequestId,
        id: TransactionId,
        is_renewal: bool,
    },
    ReportUnreachable(DelegationNumber),
    /// Its payload is another message, with its lease.
    Segment(Segment),
    Acknowledgement(Acknowledgement),
}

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
    uploads: Uploads,
    sender: StreamSender,
    receiver: StreamReceiver,
}

impl Forwarder {
    /// Returns `None` for a command that is not forwarded. The leader needs no `Detach`, because
    /// an unused credit cancels the demand.
    pub fn forward_command(
        &mut self,
        now: Time,
        view: &View,
        command: &Command,
    ) -> Option<Vec<Output>> {
        let leader = find_other_leader(view)?;
        let (connection, lease, message) = match command {
            Command::Demand { connection, lease, demand } => {
                (*connection, *lease, Message::Demand(demand.clone()))
            }
            &Command::Upload { requester: Requester { connection, request }, lease, ref part } => {
                (connection, lease, Message::Upload { request, part: part.clone() })
            }
            &Command::Commit {
                requester,
                lease,
                ref transaction,
                is_renewal,
                is_uploaded: true,
            } => {
                let (request, id) = (requester.request, transaction.id);
                (requester.connection, lease, Message::UploadedCommit { request, id, is_renewal })
            }
            &Command::Commit { requester, lease, ref transaction, is_renewal, .. } => {
                let (request, transaction) = (requester.request, transaction.encoding.clone());
                (requester.connection, lease, Message::Commit { request, transaction, is_renewal })
            }
            &Command::Submit { requester, principal, ref transaction } => {
                let target = self.relays.get_target()?;
                if let Err(error) = self.relays.charge_request(view, principal, transaction) {
                    return Some(vec![refuse_request(requester, error)]);
                }
                return Some(vec![match self.relays.add_request(
                    requester,
                    transaction,
                    view.get_height(),
                ) {
                    Ok(request) => encode_submission(target, request, transaction),
                    Err(error) => refuse_request(requester, error),
                }]);
            }
            &Command::ReportUnreachable { lease, number } => {
                return Some(vec![encode_message(
                    leader,
                    lease,
                    Message::ReportUnreachable(number),
                )]);
            }
            Command::Detach { .. } => return None,
        };
        self.connections.insert(lease, connection);
        let requester = match message {
            Message::Upload { request, .. } => Some(Requester { connection, request }),
            Message::Commit { is_renewal: false, .. } | Message::UploadedCommit { .. } => None,
            // A renewal or a demand must not wait behind an upload.
            _ => return Some(vec![encode_message(leader, lease, message)]),
        };
        self.sender.push_payload(now, encode_value(&(lease, message)).into(), requester);
        Some(self.take_segments(leader))
    }

    fn take_segments(&mut self, leader: NodeIndex) -> Vec<Output> {
        let segments = std::iter::from_fn(|| self.sender.poll_segment());
        segments.map(|segment| encode_segment(leader, segment)).collect()
    }

    pub fn get_deadline(&self) -> Option<Time> {
        self.sender.get_deadline()
    }

    pub fn handle_timeout(&mut self, now: Time, view: &View) -> Option<Output> {
        let probe = self.sender.handle_timeout(now)?;
        Some(encode_segment(find_other_leader(view)?, probe))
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
        let (lease, message) = match decode_value(data)? {
            (_, Message::Segment(segment)) => {
                let (answer, payload) = self.receiver.receive_segment(from, segment);
                outputs.push_back(encode_message(from, NO_LEASE, Message::Acknowledgement(answer)));
                let Some(payload) = payload else { return Ok(None) };
                decode_value::<(LeaseId, Message)>(&payload)?
            }
            decoded => decoded,
        };
        let connection = FORWARDED_FLAG | u64::from(from) << LEASE_BITS | lease.0;
        let accept_commit = |request, transaction: SignedTransaction, is_renewal| {
            let (requester, is_uploaded) = (Requester { connection, request }, false);
            // The follower's state may have been older.
            view.state.find_receipt(&transaction.id).is_none().then_some(Received::Command(
                Command::Commit { requester, lease, transaction, is_renewal, is_uploaded },
            ))
        };
        Ok(match message {
            Message::Demand(demand) => {
                Some(Received::Command(Command::Demand { connection, lease, demand }))
            }
            Message::Commit { request, transaction, is_renewal } => {
                accept_commit(request, SignedTransaction::decode(transaction)?, is_renewal)
            }
            Message::Upload { request, part } => {
                let requester = Requester { connection, request };
                part.inspect(|(offset, bytes)| self.uploads.add_part(requester, *offset, bytes));
                None
            }
            Message::UploadedCommit { request, id, is_renewal } => {
                let requester = Requester { connection, request };
                match self.uploads.take_commit(requester, id) {
                    Some(transaction) => accept_commit(request, transaction, is_renewal),
                    None => {
                        let error = Error::Unavailable(
                            "a forwarded part of the commit was lost".to_owned(),
                        );
                        Some(Received::Response(refuse_request(requester, error)))
                    }
                }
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
            Message::Acknowledgement(answer) if find_other_leader(view) == Some(from) => {
                let requesters = self.sender.handle_acknowledgement(now, answer);
                outputs.extend(requesters.into_iter().map(confirm_upload));
                outputs.extend(self.take_segments(from));
                None
            }
            Message::Acknowledgement(_) | Message::Segment(_) => None,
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
        self.set_target(view, None, outputs);
    }

    /// Follows each commit.
    pub fn handle_commit(&mut self, view: &View, outputs: &mut VecDeque<Output>) {
        self.connections.retain(|lease, _| !view.state.has_lease_ended(*lease));
        self.uploads.retain_senders(|connection| {
            view.leader == Some(view.node) && !view.state.has_lease_ended(decode_lease(connection))
        });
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

fn find_other_leader(view: &View) -> Option<NodeIndex> {
    view.leader.filter(|leader| *leader != view.node)
}

fn decode_lease(connection: ConnectionId) -> LeaseId {
    LeaseId(connection & ((1 << LEASE_BITS) - 1))
}

/// Whether the data of an `Event::Forwarded` is a client's submission, which a driver may delay or
/// drop. Only the message's first bytes are read.
pub fn is_relayed_submission(data: &[u8]) -> bool {
    let empty = Message::Submit { request: 0, term: 0, transaction: Bytes::new() };
    // Those of the lease and of the variant.
    data.starts_with(&encode_value(&(NO_LEASE, empty))[..2])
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

fn encode_segment(leader: NodeIndex, segment: Segment) -> Output {
    encode_message(leader, NO_LEASE, Message::Segment(segment))
}

fn encode_message(to: NodeIndex, lease: LeaseId, message: Message) -> Output {
    let is_ordered = matches!(message, Message::Segment(_));
    Output::Forward { to, data: encode_value(&(lease, message)).into(), is_ordered }
}

#[test]
fn recognizes_only_submissions_as_relayed() {
    let classify =
        |lease, message: Message| is_relayed_submission(&encode_value(&(lease, message)));
    let (request, transaction) = (u64::MAX, Bytes::from_static(b"transaction"));
    let submit = Message::Submit { request, term: 300, transaction: transaction.clone() };
    assert!(classify(NO_LEASE, submit));
    let response = LedgerResponse::Undecided { id: request, leader: None };
    assert!(!classify(NO_LEASE, Message::Response(response)));
    assert!(!classify(LeaseId(3), Message::Commit { request, transaction, is_renewal: true }));
}

#[test]
fn forwarding_format_is_pinned() {
    leasehold_formats::Format::new("peer-forwarding", leasehold_protocol::wire::PEER_VERSION)
        .add_type::<(LeaseId, Message)>("forwarded")
        .assert_pinned_since(leasehold_protocol::VersionRange::SUPPORTED.min.into());
}
