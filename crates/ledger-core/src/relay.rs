//! Submissions that a follower or a replica relays to the leader for its clients.
//!
//! A relayed refusal must be as true as a direct one, although messages between nodes may be lost,
//! duplicated and delayed. So a relayed request names one term, and that term's leader executes it
//! at most once, and repeats its response to any duplicate. Other leaders do not execute it.

use std::collections::BTreeMap;

use leasehold_consensus::Term;
use leasehold_protocol::wire::{LedgerResponse, RequestId};
use leasehold_protocol::{Error, Height, NodeIndex, PrincipalId, SignedTransaction};

use crate::{Class, PerClass, Requester, View};

/// A request without a response is sent again after this many blocks.
const RESEND_BLOCKS: u64 = 5;
const MAX_PENDING_BYTES: usize = 64 * 1024 * 1024;
/// Each class may have this much pending, whatever the other classes have.
const GUARANTEED_PENDING_BYTES: usize = 4 * 1024 * 1024;
/// The blocks of writes that a node relays between two commits, for one principal's class and in all.
/// The leader queues no more of one class, and further messages would displace those of consensus.
const PRINCIPAL_LIMIT_BLOCKS: u32 = 2;
const TOTAL_LIMIT_BLOCKS: u32 = 8;
/// What each class may relay beyond the total limit, so that writes cannot keep a revoke out.
const GUARANTEED_BLOCKS: u32 = 1;

pub(crate) struct PendingRelay {
    pub requester: Requester,
    pub transaction: SignedTransaction,
    resend_height: Height,
}

/// The relaying node's side.
#[derive(Default)]
pub(crate) struct Relays {
    /// The leader and its term, once that leader has committed an entry here.
    target: Option<(NodeIndex, Term)>,
    pending: BTreeMap<RequestId, PendingRelay>,
    pending_bytes: PerClass<usize>,
    request_count: u32,
    /// The writes that were relayed since the last commit.
    recent_writes: BTreeMap<(PrincipalId, Class), u32>,
    class_writes: PerClass<u32>,
}

impl Relays {
    pub fn get_target(&self) -> Option<(NodeIndex, Term)> {
        self.target
    }

    /// Returns the requests whose outcome this node can no longer learn.
    pub fn set_target(&mut self, target: Option<(NodeIndex, Term)>) -> Vec<Requester> {
        if std::mem::replace(&mut self.target, target) == target {
            return Vec::new();
        }
        self.pending_bytes = PerClass::default();
        std::mem::take(&mut self.pending).into_values().map(|relay| relay.requester).collect()
    }

    pub fn reset_recent_writes(&mut self) {
        self.recent_writes.clear();
        self.class_writes = PerClass::default();
    }

    /// Counts `transaction` toward the limits of the current block, or refuses it.
    pub fn charge_request(
        &mut self,
        view: &View,
        principal: PrincipalId,
        transaction: &SignedTransaction,
    ) -> Result<(), Error> {
        let budget = view.state.get_parameters().budget;
        let convert_to_writes = |block_count| budget.get_block_writes().saturating_mul(block_count);
        let class = classify_transaction(transaction);
        let principal_writes = self.recent_writes.entry((principal, class)).or_default();
        if *principal_writes >= convert_to_writes(PRINCIPAL_LIMIT_BLOCKS)
            || (self.class_writes.0.iter().sum::<u32>() >= convert_to_writes(TOTAL_LIMIT_BLOCKS)
                && self.class_writes[class] >= convert_to_writes(GUARANTEED_BLOCKS))
        {
            let reason = "this node has relayed as many writes as the leader can queue".to_owned();
            return Err(Error::Overloaded { reason, retry_after_ms: 400 });
        }
        let write_count = budget.count_writes(transaction.get_footprint());
        *principal_writes += write_count;
        self.class_writes[class] += write_count;
        Ok(())
    }

    /// Returns the ID under which to send `transaction`. `height` is the committed one.
    pub fn add_request(
        &mut self,
        requester: Requester,
        transaction: &SignedTransaction,
        height: Height,
    ) -> Result<RequestId, Error> {
        let (_, term) = self.target.ok_or(Error::NotLeader { leader: None })?;
        let class = classify_transaction(transaction);
        if self.pending_bytes.0.iter().sum::<usize>() > MAX_PENDING_BYTES
            && self.pending_bytes[class] > GUARANTEED_PENDING_BYTES
        {
            let reason = format!("this node is relaying {MAX_PENDING_BYTES} bytes of transactions");
            return Err(Error::Overloaded { reason, retry_after_ms: 400 });
        }
        // After a restart the count repeats. The ID then repeats only for the same transaction in the
        // same term, whose earlier response is still true.
        self.request_count = self.request_count.wrapping_add(1);
        let digest = u64::from_le_bytes(*transaction.id.0.first_chunk().expect("an ID is longer"));
        let id = digest ^ (term << 32 | u64::from(self.request_count));
        if self.pending.contains_key(&id) {
            return self.add_request(requester, transaction, height);
        }
        self.pending_bytes[class] += transaction.encoding.len();
        let (transaction, resend_height) = (transaction.clone(), height + RESEND_BLOCKS);
        self.pending.insert(id, PendingRelay { requester, transaction, resend_height });
        Ok(id)
    }

    pub fn take_requester(&mut self, id: RequestId) -> Option<Requester> {
        let relay = self.pending.remove(&id)?;
        self.pending_bytes[classify_transaction(&relay.transaction)] -=
            relay.transaction.encoding.len();
        Some(relay.requester)
    }

    /// Returns the requests to send again at `height`.
    pub fn poll_resends(
        &mut self,
        height: Height,
    ) -> impl Iterator<Item = (RequestId, &PendingRelay)> {
        let due = self.pending.iter_mut().filter(move |(_, relay)| height >= relay.resend_height);
        due.map(move |(&id, relay)| {
            relay.resend_height = height + RESEND_BLOCKS;
            (id, &*relay)
        })
    }
}

fn classify_transaction(signed: &SignedTransaction) -> Class {
    Class::classify(signed.transaction.body.get_kind(), signed.get_footprint())
}

struct SeenRequest {
    valid_until_height: Height,
    response: Option<LedgerResponse>,
}

/// The leader's side: the relayed requests of its term whose transactions are still valid.
#[derive(Default)]
pub(crate) struct RelayedRequests {
    seen: BTreeMap<(NodeIndex, RequestId), SeenRequest>,
}

pub(crate) enum Arrival {
    First,
    /// With the response, if there is one yet.
    Duplicate(Option<LedgerResponse>),
}

impl RelayedRequests {
    pub fn record_arrival(
        &mut self,
        key: (NodeIndex, RequestId),
        valid_until_height: Height,
    ) -> Arrival {
        if let Some(request) = self.seen.get(&key) {
            return Arrival::Duplicate(request.response.clone());
        }
        self.seen.insert(key, SeenRequest { valid_until_height, response: None });
        Arrival::First
    }

    pub fn record_response(&mut self, key: (NodeIndex, RequestId), response: &LedgerResponse) {
        self.seen.entry(key).and_modify(|request| request.response = Some(response.clone()));
    }

    /// A duplicate that arrives later gets the receipt or `Expired`.
    pub fn remove_expired(&mut self, height: Height) {
        self.seen.retain(|_, request| request.valid_until_height > height);
    }
}
