//! What the applications of two ledger nodes send each other. Each message is encoded after a lease.

use bytes::Bytes;
use leasehold_consensus::{ForwardMode, Term};
use leasehold_protocol::wire::{LedgerResponse, RequestId, encode_value};
use leasehold_protocol::{DelegationNumber, Demand, LeaseId, NodeIndex};
use serde::{Deserialize, Serialize};

use crate::upload_sender::{Transfer, TransferAnswer};
use crate::{Output, View};

/// Marks the messages of submissions and of uploads. Lease IDs start at 1.
pub(crate) const NO_LEASE: LeaseId = LeaseId(0);

#[derive(Serialize, Deserialize)]
pub(crate) enum Message {
    Demand(Demand),
    Renewal { request: RequestId, transaction: Bytes },
    Response(LedgerResponse),
    Submit { request: RequestId, term: Term, transaction: Bytes },
    ReportUnreachable(DelegationNumber),
    Transfer { is_copy: bool, transfer: Transfer },
    Uploaded { is_copy: bool, answer: TransferAnswer },
    ReportStall(Vec<DelegationNumber>),
}

impl Message {
    pub fn encode(self, lease: LeaseId) -> Bytes {
        encode_value(&(lease, self)).into()
    }
}

pub(crate) fn encode_message(to: NodeIndex, lease: LeaseId, message: Message) -> Output {
    Output::Forward { to, data: message.encode(lease), mode: ForwardMode::Unordered }
}

pub(crate) fn find_other_leader(view: &View) -> Option<NodeIndex> {
    view.leader.filter(|leader| *leader != view.node)
}

/// Whether the data of an `Event::Forwarded` is a client's submission, which a driver may delay or
/// drop. Only the message's first bytes are read.
pub fn is_relayed_submission(data: &[u8]) -> bool {
    let empty = Message::Submit { request: 0, term: 0, transaction: Bytes::new() };
    // Those of the lease and of the variant.
    data.starts_with(&encode_value(&(NO_LEASE, empty))[..2])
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
    assert!(!classify(LeaseId(3), Message::Renewal { request, transaction }));
}

#[test]
fn forwarding_format_is_pinned() {
    leasehold_formats::Format::new("peer-forwarding", leasehold_protocol::wire::PEER_VERSION)
        .add_type::<(LeaseId, Message)>("forwarded")
        .assert_pinned_since(leasehold_protocol::VersionRange::SUPPORTED.min.into());
}
