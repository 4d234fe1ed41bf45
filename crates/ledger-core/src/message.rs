//! The sequencer's inputs from sessions, and its outputs.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use leasehold_consensus::{ForwardMode, LogPosition, Term};
use leasehold_ledger_state::State;
use leasehold_protocol::wire::{LedgerResponse, RequestId, UploadHeader};
use leasehold_protocol::{
    DelegationNumber, Demand, Error, LeaseId, NodeIndex, PrincipalId, SignedTransaction,
};

use crate::{BlockRecord, Prefetch, View};

/// Chosen by the driver, below 2^63, and not reused within a process.
pub type ConnectionId = u64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Requester {
    pub connection: ConnectionId,
    pub request: RequestId,
}

impl Requester {
    /// That of a renewal from a datagram. No driver reaches this connection ID, and an executor's
    /// request IDs start at 1.
    pub const DATAGRAM: Self = Self { connection: (1 << 63) - 1, request: 0 };

    pub fn refuse(self, error: Error) -> LedgerResponse {
        LedgerResponse::Refused { id: self.request, error }
    }
}

/// A request that a session has authenticated.
#[derive(Debug)]
pub enum Command {
    /// Gets exactly one response.
    Submit {
        requester: Requester,
        principal: PrincipalId,
        transaction: SignedTransaction,
    },
    /// Gets a response only if this copy is dropped, or the leader changes.
    Commit {
        requester: Requester,
        lease: LeaseId,
        transaction: SignedTransaction,
        is_renewal: bool,
        /// `Upload`s have carried all of its bytes.
        is_uploaded: bool,
    },
    /// The view's store has this part of a commit, and all before it.
    Upload {
        connection: ConnectionId,
        lease: LeaseId,
        header: UploadHeader,
        range: Range<u32>,
        needs_copies: bool,
    },
    /// Gets `response` once the leader has the connection's earlier uploads and commits, so that the
    /// executor's flow control covers the whole path.
    Confirm {
        connection: ConnectionId,
        response: LedgerResponse,
    },
    /// An executor suspects that the path to the leader drops large packets.
    LimitSegments,
    Demand {
        connection: ConnectionId,
        lease: LeaseId,
        demand: Demand,
    },
    /// A player cannot reach the executor of `lease`. It gets no response.
    ReportUnreachable {
        lease: LeaseId,
        number: DelegationNumber,
    },
    /// The executor of `lease` does not serve a writer of each. It gets no response, and may be lost.
    ReportStall {
        lease: LeaseId,
        numbers: Vec<DelegationNumber>,
    },
    /// The connection no longer follows the lease.
    Detach {
        connection: ConnectionId,
        lease: LeaseId,
    },
}

/// Work for the driver, to be done in order.
pub enum Output {
    /// Serve all later requests from this view.
    Publish(Arc<View>),
    /// A published block whose state three voters have computed. An archive stores it.
    Confirmed(LogPosition, Arc<BlockRecord>),
    /// Pass the response to `Session::handle_response`, if the connection still exists.
    Respond {
        connection: ConnectionId,
        response: LedgerResponse,
    },
    /// Pass the data to `Consensus::forward`.
    Forward {
        to: NodeIndex,
        data: Bytes,
        mode: ForwardMode,
    },
    /// Pass the data to `Consensus::send_preview`.
    Preview(Bytes),
    Prefetch(Prefetch),
    Propose {
        term: Term,
        data: Bytes,
    },
    /// Call `Sequencer::handle_snapshot_written` when the snapshot is durable.
    WriteSnapshot {
        position: LogPosition,
        state: Box<State>,
    },
    /// Once that is durable, merge the snapshot's state into the record store, and no sooner.
    SetRestartPoint(LogPosition),
    /// Call `Consensus::handle_divergence`.
    Diverged,
}
