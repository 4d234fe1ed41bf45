//! What a client does: it plays matches, joins those of others, writes directly, reads and watches.

mod batches;
mod bulk;
mod handles;
mod keys;
mod payments;
mod programs;
mod quotas;
mod recovery;
mod refusals;
mod scratch;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use leasehold_client_core::{CallResult, Core, HandleId, Reply, Submitted, Target};
use leasehold_client_core::{Error, ReadOptions, RequestOptions, Transaction};
use leasehold_protocol::wire::RequestId;
use leasehold_protocol::{
    AddKeys, Body, Consistency, Delegate, Height, KeyList, Query, SigningKey, Time,
    TransactionKind, WatchFilter,
};
use rand::Rng;
use rand::seq::IndexedRandom;

use self::handles::Handle;
pub use self::handles::PathState;
use crate::checker::{Mark, Transfer, TransferId};
use crate::cluster::ProcessIndex;
use crate::context::{Context, Phase};
use crate::genesis::{ACCOUNT_COUNT, ITEM_VALUE, get_balance_key, get_item_key, get_key};

#[derive(Clone)]
pub struct Match {
    owner: ProcessIndex,
    /// It is also the key of the match's marks record.
    name: String,
    accounts: Vec<usize>,
    keys: KeyList,
    /// Some of its transactions rewrite a large record, so that checkpoints cost several writes.
    has_padding: bool,
    has_program: bool,
}

enum Request {
    Read {
        query: Query,
        min_height: Height,
    },
    /// A default read from one node, after the faults.
    Probe {
        node: ProcessIndex,
        min_height: Height,
    },
    DirectWrite(TransferId),
    Batch(Vec<batches::Member>),
    Invalid(TransactionKind),
    Watch {
        filter: WatchFilter,
        height: Height,
    },
    ResetSlot(crate::checker::seats::Seat, leasehold_protocol::SlotGeneration),
    /// Its effect shows in the events of handles.
    Control,
}

/// Each file has one kind of action. They share the handles, because the actions must interleave.
pub struct Workload {
    process: ProcessIndex,
    key: Arc<SigningKey>,
    pub core: Core,
    handles: BTreeMap<HandleId, Handle>,
    requests: BTreeMap<RequestId, Request>,
    /// Every addition that this client has requested, with its trade.
    additions: Vec<(TransferId, AddKeys)>,
    /// The members of batches that started a delegation.
    batched_requests: Vec<Delegate>,
    /// Those of them that get a handle in the next step.
    unopened_matches: Vec<(Match, Target)>,
    max_handles: usize,
    is_watching: bool,
    /// Whether a match that began after the faults stopped has finished.
    has_finished_last_match: bool,
}

/// Returns a request without any option.
fn create_delegate(name: String, keys: KeyList) -> Delegate {
    // It draws nothing from the run's generator.
    let is_recorded = !name.bytes().map(usize::from).sum::<usize>().is_multiple_of(3);
    Delegate {
        name,
        keys,
        prefixes: Default::default(),
        temporary: Default::default(),
        private_prefixes: Default::default(),
        public: Default::default(),
        unlocked_keys: Default::default(),
        operations: Default::default(),
        refunds: Default::default(),
        placement: Default::default(),
        duration_blocks: 20,
        checkpoint_interval_ms: 1000,
        weight: 1,
        has_standby: false,
        reassigns: false,
        recovery_timeout_ms: None,
        is_recorded,
        affinity: None,
        program: None,
    }
}

fn to_write(transaction: &Transaction) -> Body {
    let (keys, operations) = transaction.to_keys_and_operations().expect("the keys are valid");
    Body::Write { keys, operations: operations.to_vec().into() }
}

/// Returns a random transfer between two of `accounts`, or `None` if `marks_key` is full.
fn draw_transfer(
    context: &mut Context,
    marks_key: &str,
    accounts: &[usize],
    base: Transaction,
) -> Option<(TransferId, Transaction)> {
    let [source, target] = accounts.choose_multiple_array(&mut context.rng)?;
    let (amount, moves_item) = (context.rng.random_range(1..12), context.rng.random_ratio(1, 8));
    let transfer = Transfer { source, target, amount, moves_item };
    let Mark { id, offset, addend } = context.checker.model.add_transfer(marks_key, transfer)?;
    // The mark comes first, so that a failed guard must undo it.
    let mut transaction = base.add_at(marks_key, offset, addend);
    if moves_item {
        transaction = transaction
            .expect_value(get_item_key(source), ITEM_VALUE)
            .expect_absent(get_item_key(target))
            .delete(get_item_key(source))
            .put(get_item_key(target), ITEM_VALUE);
    }
    Some((id, transaction.transfer(get_balance_key(source), get_balance_key(target), amount)))
}

impl Workload {
    pub fn new(context: &mut Context, process: ProcessIndex, core: Core) -> Self {
        context.checker.forget_handles(process);
        Self {
            process,
            key: Arc::new(get_key(process)),
            core,
            handles: BTreeMap::new(),
            requests: BTreeMap::new(),
            additions: Vec::new(),
            batched_requests: Vec::new(),
            unopened_matches: Vec::new(),
            max_handles: context.rng.random_range(1..=5),
            is_watching: false,
            has_finished_last_match: false,
        }
    }

    /// Runs on each tick of the SDK.
    pub fn take_step(&mut self, context: &mut Context, now: Time) {
        for target in std::mem::take(&mut self.unopened_matches) {
            self.open_owner_handle(context, now, target);
        }
        self.play_matches(context, now);
        if context.phase != Phase::Faults && context.rng.random_ratio(1, 40) {
            self.restore_quotas(context, now);
        }
        match context.phase {
            Phase::Faults => self.start_work(context, now),
            Phase::Recovery => self.await_recovery(context, now),
            Phase::Completion => self.finish_work(context, now),
        }
    }

    fn start_work(&mut self, context: &mut Context, now: Time) {
        if context.rng.random_bool(context.cluster.refusal_probability) {
            self.submit_invalid_request(context, now);
        }
        match context.rng.random_range(0..1000) {
            0..35 if self.handles.len() < self.max_handles => self.start_match(context, now),
            35..50 if self.handles.len() < self.max_handles + 2 => self.join_match(context, now),
            50..65 => self.write_directly(context, now),
            65 if context.rng.random_ratio(1, 4) => {
                (0..40).for_each(|_| self.write_directly(context, now));
            }
            66 if context.rng.random_ratio(1, 2) => self.start_bulk_burst(context, now),
            900.. if context.bulk_target.is_some() => self.start_bulk_burst(context, now),
            245..250 if self.handles.len() < self.max_handles => self.submit_batch(context, now),
            70..200 if self.requests.len() < 50 => self.start_read(context, now),
            203 if context.cluster.has_tight_quotas => self.tighten_quota(context, now),
            210..230 if context.cluster.program_probability > 0.0 => {
                self.change_programs(context, now)
            }
            230..245 => self.repeat_addition(context, now),
            207..210 if context.is_finalization_due() => {
                let body = Body::FinalizeUpgrade(crate::upgrade::NEW_RELEASE.max);
                self.submit_body(context, now, body, Request::Control);
            }
            204..207 => self.restore_quotas(context, now),
            200..203 if !self.is_watching => self.start_watch(context, now),
            _ => {}
        }
    }

    fn draw_request_options(context: &mut Context) -> RequestOptions {
        let timeout = Duration::from_secs(if context.rng.random_ratio(1, 4) { 2 } else { 30 });
        RequestOptions { timeout, retries_overloaded: context.rng.random() }
    }

    fn submit_body(&mut self, context: &mut Context, now: Time, body: Body, request: Request) {
        let options = Self::draw_request_options(context);
        let id = self.core.start_submission(now, self.key.clone(), body, options);
        self.requests.insert(id, request);
    }

    /// Half of the writes aim at a recent match, whose records are delegated or resumable.
    fn write_directly(&mut self, context: &mut Context, now: Time) {
        let recent = &context.matches[context.matches.len().saturating_sub(12)..];
        let accounts = match recent.choose(&mut context.rng).filter(|_| context.rng.random()) {
            Some(target) => target.accounts.clone(),
            None => (0..ACCOUNT_COUNT).collect(),
        };
        let marks_key = format!("marks/direct-{}", context.checker.model.get_transfer_count());
        let draw =
            if context.rng.random_ratio(1, 3) { payments::draw_credit } else { draw_transfer };
        let (id, transaction) = draw(context, &marks_key, &accounts, Transaction::new())
            .expect("the marks record is new");
        self.submit_body(context, now, to_write(&transaction), Request::DirectWrite(id));
    }

    fn start_read(&mut self, context: &mut Context, now: Time) {
        let Some(target) = context.matches.choose(&mut context.rng) else { return };
        let unit_key = scratch::get_unit_key(&target.name, 0);
        let keys =
            KeyList::new(target.keys.iter().chain([&*unit_key])).expect("the keys are valid");
        let query = Query::Records(keys);
        let mut min_height = context.checker.get_height();
        let mut read = ReadOptions::default();
        if context.rng.random_ratio(1, 8) {
            min_height = (min_height + 2).saturating_sub(context.rng.random_range(0..5));
            read.consistency = Consistency::MinHeight(min_height);
        }
        // Otherwise the SDK would avoid a node that is cut off, which is the one to test.
        if context.rng.random() {
            let node = context.rng.random_range(context.cluster.ledger_nodes.clone()) as u16;
            read.node = leasehold_client_core::NodeChoice::Only(node);
        }
        let id = self.core.start_query(
            now,
            query.clone(),
            None,
            read,
            Self::draw_request_options(context),
        );
        self.requests.insert(id, Request::Read { query, min_height });
    }

    fn start_watch(&mut self, context: &mut Context, now: Time) {
        let height = context.checker.get_height().saturating_sub(context.rng.random_range(0..45));
        let latest = context
            .matches
            .last()
            .and_then(|target| handles::find_latest_delegation(context, target));
        let filter = match latest.filter(|_| context.rng.random()) {
            Some(info) => WatchFilter::Delegation(info.assignment.origin),
            None => WatchFilter::Prefix(format!("balance/{}", context.rng.random_range(0..4))),
        };
        let id = self.core.start_watch(now, filter.clone(), None, height);
        self.requests.insert(id, Request::Watch { filter, height });
        self.is_watching = true;
    }

    /// Passes everything that the SDK reports to the checker. `sender` has caused it, if present,
    /// with `frame`, which is empty unless it is from an executor.
    pub fn handle_results(
        &mut self,
        context: &mut Context,
        sender: Option<ProcessIndex>,
        frame: &[u8],
    ) {
        for (id, event) in self.core.drain_events().collect::<Vec<_>>() {
            context.checker.check_output((self.process, id), &event, sender);
            self.handle_event(context, id, event, frame);
        }
        while let Some((id, reply)) = self.core.poll_reply() {
            let request = self.requests.remove(&id).expect("a request has one result");
            self.handle_reply(context, id, request, reply);
        }
        while let Some((id, result)) = self.core.poll_call_result() {
            match result {
                CallResult::ReadFailed(_) => {
                    context.checker.record_failed_read((self.process, id));
                    context.increment_counter("client.read_failed");
                }
                CallResult::Resumed(result) => {
                    let state = result.as_deref().ok();
                    context.checker.check_resume((self.process, id), state, sender);
                    state.into_iter().for_each(|state| self.check_resumed(context, id, state));
                }
                CallResult::TokenRenewed(result) => context.increment_counter(match result {
                    Ok(()) => "client.token_renewed",
                    Err(_) => "client.renewal_refused",
                }),
                CallResult::MessageSent(result) => self.complete_message(context, id, result),
                CallResult::Revoked(_) => {
                    context.increment_counter("client.revoke_completed");
                }
            }
        }
    }

    fn handle_reply(
        &mut self,
        context: &mut Context,
        id: RequestId,
        request: Request,
        reply: Result<Reply, Error>,
    ) {
        let checker = &mut context.checker;
        let counter = match (request, reply) {
            (Request::Read { query, min_height }, Ok(Reply::Answer(height, answer))) => {
                checker.check_answer(&query, min_height, height, &answer);
                "client.read"
            }
            (Request::Probe { node, min_height }, Ok(Reply::Answer(height, answer))) => {
                checker.check_answer(&Query::Parameters, min_height, height, &answer);
                context.serving_nodes.insert(node);
                "client.read"
            }
            (Request::Batch(members), reply) => self.handle_batch_reply(context, members, reply),
            (Request::Invalid(kind), Ok(Reply::Submitted(Submitted { effect, .. }))) => {
                assert!(
                    refusals::is_refusal(&effect),
                    "refusal: an invalid {kind:?} gets {effect:?}"
                );
                "client.invalid_request"
            }
            (Request::Invalid(_), Err(_)) => "client.invalid_request",
            (Request::DirectWrite(transfer), Ok(Reply::Submitted(submitted))) => {
                checker.model.check_outcome(transfer, true);
                match submitted.effect {
                    leasehold_protocol::Effect::KeysAdded { .. }
                    | leasehold_protocol::Effect::KeysAddedBefore { .. } => "client.keys_added",
                    _ => "client.write_committed",
                }
            }
            (Request::DirectWrite(_), Err(Error::OutcomeUnknown { .. } | Error::Timeout(_))) => {
                "client.write_outcome_unknown"
            }
            (Request::DirectWrite(transfer), Err(_)) => {
                checker.model.check_outcome(transfer, false);
                "client.write_refused"
            }
            (Request::Watch { filter, height }, Ok(Reply::Block(block))) => {
                assert_eq!(block.height, height + 1, "P3: a watch skips or repeats a block");
                checker.check_received_watch_block(&filter, &block);
                self.requests.insert(id, Request::Watch { filter, height: block.height });
                "client.watch_block"
            }
            (Request::Watch { .. }, Err(_)) => {
                self.is_watching = false;
                "client.watch_ended"
            }
            (Request::Read { .. } | Request::Probe { .. }, Err(_)) => "client.read_failed",
            (Request::ResetSlot(seat, generation), Ok(_)) => {
                checker.seats.record_success(seat, generation);
                "client.slot_reset"
            }
            (Request::Control | Request::ResetSlot(..), _) => "client.control",
            (_, Ok(reply)) => panic!("request {id} gets the unexpected reply {reply:?}"),
        };
        context.increment_counter(counter);
    }

    pub fn describe_unfinished_work(&self) -> Option<String> {
        let process = self.process;
        let mut requests = self.requests.iter();
        if let Some(handle) = self.handles.values().next() {
            Some(format!("client {process} has an open handle of {}", handle.get_name()))
        } else if let Some((target, _)) = self.unopened_matches.first() {
            Some(format!("client {process} has not opened {}", target.name))
        } else if let Some((id, _)) = requests.find(|it| !matches!(it.1, Request::Watch { .. })) {
            Some(format!("request {id} of client {process} has no result"))
        } else {
            (!self.has_finished_last_match).then(|| format!("client {process} finishes no match"))
        }
    }
}
