//! Carries demand, commits and credits through a follower, for an executor that cannot reach the
//! leader. See `journal/renewal-and-progress.md`.
//!
//! The follower's session has authenticated the executor and verified its signatures. Responses
//! are addressed by lease, because a follower reuses its connection IDs after a restart.

use std::collections::BTreeMap;

use bytes::Bytes;
use leasehold_ledger_state::State;
use leasehold_protocol::wire::{LedgerResponse, RequestId, decode_value, encode_value};
use leasehold_protocol::{Demand, Error, LeaseId, NodeIndex, SignedTransaction};
use serde::{Deserialize, Serialize};

use crate::{Command, ConnectionId, Output, Requester};

/// The leader's ID for an executor behind a follower has this bit, the follower and the lease.
const FORWARDED_FLAG: ConnectionId = 1 << 63;
const LEASE_BITS: u32 = 63 - NodeIndex::BITS;

#[derive(Serialize, Deserialize)]
enum Message {
    Demand(Demand),
    Commit { request: RequestId, transaction: Bytes, is_renewal: bool },
    Response(LedgerResponse),
}

pub(crate) enum Received {
    Command(Command),
    Response(Output),
}

#[derive(Default)]
pub(crate) struct Forwarder {
    /// The local connection whose command was last forwarded, for each live lease.
    connections: BTreeMap<LeaseId, ConnectionId>,
}

impl Forwarder {
    /// Returns `None` for a command that is not forwarded. The leader needs no `Detach`, because
    /// an unused credit cancels the demand.
    pub fn forward_command(&mut self, leader: NodeIndex, command: &Command) -> Option<Output> {
        let (connection, lease, message) = match command {
            Command::Demand { connection, lease, demand } => {
                (*connection, *lease, Message::Demand(demand.clone()))
            }
            &Command::Commit { requester, lease, ref transaction, is_renewal } => {
                let (request, transaction) = (requester.request, transaction.encoding.clone());
                (requester.connection, lease, Message::Commit { request, transaction, is_renewal })
            }
            Command::Submit { .. } | Command::Detach { .. } => return None,
        };
        self.connections.insert(lease, connection);
        Some(encode_message(leader, lease, message))
    }

    /// Returns `None` if the message is obsolete. `state` is the committed state.
    pub fn receive_message(
        &self,
        state: &State,
        from: NodeIndex,
        data: &[u8],
    ) -> Result<Option<Received>, Error> {
        let (lease, message): (LeaseId, Message) = decode_value(data)?;
        let connection = FORWARDED_FLAG | u64::from(from) << LEASE_BITS | lease.0;
        Ok(match message {
            Message::Demand(demand) => {
                Some(Received::Command(Command::Demand { connection, lease, demand }))
            }
            Message::Commit { request, transaction, is_renewal } => {
                let requester = Requester { connection, request };
                let transaction = SignedTransaction::decode(transaction)?;
                // The follower's state may have been older.
                state.find_receipt(&transaction.id).is_none().then_some(Received::Command(
                    Command::Commit { requester, lease, transaction, is_renewal },
                ))
            }
            Message::Response(response) => (self.connections.get(&lease))
                .map(|&connection| Received::Response(Output::Respond { connection, response })),
        })
    }

    pub fn remove_ended_leases(&mut self, state: &State) {
        self.connections.retain(|lease, _| !state.has_lease_ended(*lease));
    }
}

/// Turns a response for an executor behind a follower into a message to that follower.
pub(crate) fn route_output(output: Output) -> Output {
    match output {
        Output::Respond { connection, response } if connection & FORWARDED_FLAG != 0 => {
            let lease = LeaseId(connection & ((1 << LEASE_BITS) - 1));
            let follower = (connection >> LEASE_BITS) as NodeIndex;
            encode_message(follower, lease, Message::Response(response))
        }
        output => output,
    }
}

fn encode_message(to: NodeIndex, lease: LeaseId, message: Message) -> Output {
    Output::Forward { to, data: encode_value(&(lease, message)).into() }
}

#[test]
fn forwarding_format_is_pinned() {
    leasehold_formats::Format::new("peer-forwarding", leasehold_protocol::wire::PEER_VERSION)
        .add_type::<(LeaseId, Message)>("forwarded")
        .assert_pinned();
}
