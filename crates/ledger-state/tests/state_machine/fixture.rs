//! A ledger with one administrator, two owners and one executor principal.

use bytes::Bytes;
pub use leasehold_ledger_state::Viewer;
use leasehold_ledger_state::{BlockEffects, State};
pub use leasehold_protocol::limits::*;
pub use leasehold_protocol::*;

pub use self::watch_check::*;

// The benchmarks include this file by its path.
#[path = "../../../sim/src/checker/changes.rs"]
mod change_check;
#[path = "watch_check.rs"]
mod watch_check;

pub const CHAIN_ID: ChainId = ChainId(*b"test0001");
pub const ADMINISTRATOR: PublicKey = PublicKey([1; 32]);
/// May write every key.
pub const OWNER: PublicKey = PublicKey([2; 32]);
pub const OWNER_ID: PrincipalId = PrincipalId(1);
/// May write under `other/`.
pub const OTHER_OWNER: PublicKey = PublicKey([3; 32]);
pub const OTHER_OWNER_ID: PrincipalId = PrincipalId(2);
pub const EXECUTOR: PublicKey = PublicKey([4; 32]);
pub const SECOND_EXECUTOR: PublicKey = PublicKey([5; 32]);
pub const TTL: u64 = 15;
/// The check of watches takes time in proportion to the keys times the delegations.
const MAX_WATCH_CHECK_KEYS: usize = 64;
const MAX_CHANGE_CHECK_KEYS: usize = 512;

/// Asserts that an expression matches a pattern, and prints its value otherwise.
macro_rules! assert_matches {
    ($value:expr, $pattern:pat $(if $guard:expr)?) => {
        match $value {
            $pattern $(if $guard)? => {}
            other => panic!("{other:?} does not match {}", stringify!($pattern $(if $guard)?)),
        }
    };
}
pub(crate) use assert_matches;

pub fn create_genesis(parameters: Parameters) -> Genesis {
    let create = |name: &str, keys: &[PublicKey], permission| Principal {
        name: name.to_owned(),
        keys: keys.to_vec(),
        permissions: vec![permission],
    };
    let principals = vec![
        create("administrator", &[ADMINISTRATOR], Permission::Administer),
        create("owner", &[OWNER], Permission::Write(String::new())),
        create("other", &[OTHER_OWNER], Permission::Write("other/".to_owned())),
        create("executors", &[EXECUTOR, SECOND_EXECUTOR], Permission::Execute),
    ];
    Genesis { chain_id: CHAIN_ID, parameters, principals, import_hash: None }
}

pub fn encode_operations(operations: &[Operation<'_>]) -> Bytes {
    let mut encoding = Vec::new();
    operations.iter().for_each(|operation| operation.encode(&mut encoding));
    encoding.into()
}

pub fn create_write(keys: &[&str], operations: &[Operation<'_>]) -> Body {
    Body::Write { keys: KeyList::new(keys).unwrap(), operations: encode_operations(operations) }
}

pub fn create_put(key: &str, value: &str) -> Body {
    create_write(&[key], &[Operation::Put { record: 0, value: value.as_bytes() }])
}

pub fn create_delegate(name: &str, keys: &[impl AsRef<str>]) -> Delegate {
    Delegate {
        name: name.to_owned(),
        keys: KeyList::new(keys).unwrap(),
        unlocked_keys: KeyList::default(),
        operations: Bytes::new(),
        refunds: Bytes::new(),
        placement: Placement::default(),
        duration_blocks: 10_000,
        checkpoint_interval_ms: 1000,
        weight: 1,
        has_standby: false,
        reassigns: false,
        recovery_timeout_ms: None,
        is_recorded: false,
        prefixes: Default::default(),
        temporary: Default::default(),
        private_prefixes: Default::default(),
        public: Default::default(),
        program: None,
        affinity: None,
    }
}

pub fn create_register(executor: &str, capacity: u32) -> Body {
    Body::Register(Registration {
        executor: executor.to_owned(),
        address: "127.0.0.1:1".to_owned(),
        capacity,
        capacity_bytes: u64::MAX,
        predecessor: None,
        region: None,
        zone: None,
        public_address: None,
        utilization_percent: 0,
        versions: VersionRange::SUPPORTED,
        first_lease: None,
        is_draining: false,
    })
}

pub fn create_located_register(executor: &str, host: u32, region_name: Option<&str>) -> Body {
    let mut body = create_register(executor, 100_000);
    let Body::Register(Registration { address, region, .. }) = &mut body else { unreachable!() };
    (*address, *region) = (format!("host-{host}:1"), region_name.map(str::to_owned));
    body
}

pub fn create_program_terms(hash: ProgramHash) -> ProgramTerms {
    ProgramTerms::new(hash, None)
}

pub fn create_resume(numbers: &[DelegationNumber]) -> Body {
    Body::Resume {
        delegations: numbers.to_vec(),
        placement: Placement::default(),
        program_change: Default::default(),
    }
}

pub fn create_checkpoint(
    delegation: DelegationNumber,
    base_sequence: Sequence,
    (base, records): (&RecordSet, &RecordSet),
    ending: Option<Ending>,
) -> Checkpoint {
    let mut delta = Vec::new();
    DeltaEncoder::default().encode_delta(base, records, &mut delta);
    Checkpoint {
        delegation,
        base_sequence,
        transaction_count: 1,
        last_tick: 0,
        program_status: None,
        slots: Vec::new(),
        model: None,
        checksum: truncate_checksum(records.compute_checksum()),
        ending,
        delta: delta.into(),
        key_changes: None,
    }
}

pub fn create_finish(result: &'static str) -> Option<Ending> {
    Some(Ending::Finished { result: result.into() })
}

#[track_caller]
pub fn assert_usage(state: &State) {
    let recounted = state.recount_usage();
    assert_eq!(state.get_quota_report(), recounted.get_quota_report());
    assert_eq!(state.get_hash(), recounted.get_hash());
    state.verify_records(|_| {}).unwrap();
}

/// Executes `block` on a node with an empty cache, after the prefetches that precede it.
fn check_prefetching(parent: &State, block: &Block, expected: &State) {
    let parent = parent.to_uncached();
    parent.prefetch_reads(&parent.list_locks(DelegationNumber(0), usize::MAX).0);
    if parent.has_cleanup_reads() {
        parent.prefetch_cleanup();
    }
    let decode = |encoding| SignedTransaction::decode(encoding).unwrap();
    let transactions = Vec::from_iter(block.transactions.iter().cloned().map(decode));
    parent.prefetch_reads(&parent.list_reads(&transactions));
    let old_count = leasehold_ledger_state::count_uncached_reads();
    let (state, _) = parent.apply_block(block).unwrap();
    assert_eq!(state.get_hash(), expected.get_hash());
    assert_eq!(
        leasehold_ledger_state::count_uncached_reads(),
        old_count,
        "the block has waited for {transactions:?}"
    );
}

/// Every block is executed twice, as by a leader and by a follower, and the results must agree.
pub struct Ledger {
    pub state: State,
    /// The state before the block of `effects`.
    pub parent: State,
    pub effects: Option<BlockEffects>,
    /// The leases that `advance_blocks` renews.
    pub healthy_leases: Vec<LeaseId>,
    /// The last block's changes of the settled view, unless the ledger is too large to check them.
    pub changes: Vec<Change>,
    mirror: Option<change_check::SettledMirror>,
    pub checks_changes: bool,
    pub checks_prefetching: bool,
    nonce: u64,
}

impl Ledger {
    pub fn new() -> Self {
        Self::with_parameters(Parameters::default())
    }

    pub fn with_parameters(parameters: Parameters) -> Self {
        Self::from_state(State::from_genesis(&create_genesis(parameters), None).unwrap())
    }

    pub fn with_version(version: BlockVersion) -> Self {
        let mut state = Self::new().state;
        state.set_active_version(version as u8);
        Self::from_state(state)
    }

    pub fn from_state(state: State) -> Self {
        Self {
            parent: state.clone(),
            state,
            effects: None,
            changes: Vec::new(),
            mirror: None,
            healthy_leases: Vec::new(),
            checks_changes: true,
            checks_prefetching: false,
            nonce: 0,
        }
    }

    /// Returns a ledger with one lease, which holds the keys `a` (with value `0`) and `b`.
    pub fn with_delegation() -> (Self, Assignment) {
        let mut ledger = Self::new();
        ledger.register_lease("first");
        ledger.submit(OWNER, create_put("a", "0")).unwrap();
        let assignment = ledger.delegate_keys("match", &["a", "b"]);
        (ledger, assignment)
    }

    pub fn get_height(&self) -> Height {
        self.state.get_height()
    }

    /// The state machine does not check signatures.
    pub fn create_transaction(&mut self, signer: PublicKey, body: Body) -> SignedTransaction {
        self.nonce += 1;
        let (chain_id, valid_until_height) = (self.state.get_chain_id(), self.get_height() + 100);
        Transaction { chain_id, signer, valid_until_height, nonce: self.nonce, body }
            .leave_unsigned()
    }

    /// Builds one block with the transactions that succeed, followed by the due expiries.
    pub fn run_block(&mut self, transactions: &[SignedTransaction]) -> Vec<Result<Receipt, Error>> {
        let mut pending = self.state.begin_block();
        let results = transactions.iter().map(|signed| {
            let before = (pending.get_state().get_hash(), pending.get_remaining_writes());
            pending.apply_transaction(signed).inspect_err(|error| {
                let after = (pending.get_state().get_hash(), pending.get_remaining_writes());
                assert_eq!(before, after, "a refusal changed the block: {error}");
            })
        });
        let results = results.collect();
        for expiry in pending.list_due_expiries(0) {
            assert_matches!(
                pending.apply_transaction(&expiry),
                Ok(_) | Err(Error::Overloaded { .. })
            );
        }
        for reassignment in pending.list_reassignments(pending.get_remaining_writes()) {
            assert_matches!(
                pending.apply_transaction(&reassignment),
                Ok(_) | Err(Error::Overloaded { .. })
            );
        }
        let (state, block, effects) = pending.finish(0);
        let (follower, follower_effects) =
            self.state.apply_block(&Block::decode(&block.encode()).unwrap()).unwrap();
        assert_eq!(follower.get_hash(), state.get_hash());
        assert_usage(&state);
        if self.checks_prefetching {
            check_prefetching(&self.state, &block, &state);
        }
        for id in state.iterate_leases().map(|lease| lease.info.id) {
            assert_eq!(follower_effects.to_feed_block(id), effects.to_feed_block(id));
        }
        if state.get_key_count() <= MAX_WATCH_CHECK_KEYS {
            check_watches(&self.state, &effects, Viewer::Anonymous);
        }
        self.changes.clear();
        if self.checks_changes && state.get_key_count() <= MAX_CHANGE_CHECK_KEYS {
            let create_mirror = || change_check::SettledMirror::new(&self.state);
            self.changes = self.mirror.get_or_insert_with(create_mirror).check_block(&effects);
        }
        self.parent = std::mem::replace(&mut self.state, state);
        self.effects = Some(effects);
        results
    }

    pub fn submit_all(&mut self, requests: Vec<(PublicKey, Body)>) -> Vec<Result<Effect, Error>> {
        let create = |(signer, body)| self.create_transaction(signer, body);
        let transactions: Vec<_> = requests.into_iter().map(create).collect();
        self.run_block(&transactions).into_iter().map(|receipt| receipt?.result).collect()
    }

    pub fn submit(&mut self, signer: PublicKey, body: Body) -> Result<Effect, Error> {
        self.submit_all(vec![(signer, body)]).remove(0)
    }

    pub fn advance_blocks(&mut self, block_count: u64) {
        for remaining in (0..block_count).rev() {
            let leases = self.healthy_leases.iter().filter(|_| remaining % RENEWAL_BLOCKS == 0);
            let renewals = leases.map(|&id| (EXECUTOR, self.create_commit(id, vec![]))).collect();
            assert!(self.submit_all(renewals).iter().all(Result::is_ok));
        }
    }

    /// Stops renewing `lease`, and runs blocks until it has expired.
    pub fn expire_lease(&mut self, lease: LeaseId) {
        self.healthy_leases.retain(|&healthy| healthy != lease);
        while self.state.find_lease(lease).is_some() {
            self.advance_blocks(1);
        }
    }

    pub fn register_lease(&mut self, executor: &str) -> LeaseId {
        let effect = self.submit(EXECUTOR, create_register(executor, 100_000));
        let Ok(Effect::Registered { lease, .. }) = effect else { panic!("{effect:?}") };
        self.healthy_leases.push(lease);
        lease
    }

    pub fn submit_delegate(&mut self, request: Delegate) -> Result<Assignment, Error> {
        match self.submit(OWNER, Body::Delegate(request))? {
            Effect::Delegated { assignment, is_new: true } => Ok(assignment),
            other => panic!("{other:?}"),
        }
    }

    pub fn delegate_keys(&mut self, name: &str, keys: &[&str]) -> Assignment {
        self.submit_delegate(create_delegate(name, keys)).unwrap()
    }

    pub fn resume_delegation(&mut self, number: DelegationNumber) -> Result<Assignment, Error> {
        match self.submit(OWNER, create_resume(&[number]))? {
            Effect::Resumed(mut results) => results.remove(0),
            other => panic!("{other:?}"),
        }
    }

    /// Submits a batch of one delegation, and returns its result.
    pub fn submit_batch(&mut self, signer: PublicKey, body: Body) -> Result<(), Error> {
        match self.submit(signer, body)? {
            Effect::Batch { mut failures } => {
                failures.pop().map_or(Ok(()), |(_, error)| Err(error))
            }
            Effect::Done => Ok(()),
            other => panic!("{other:?}"),
        }
    }

    /// Returns a checkpoint that sets the first record to `value`.
    pub fn create_update(
        &self,
        number: DelegationNumber,
        value: &str,
        ending: Option<Ending>,
    ) -> Checkpoint {
        let committed = self.find_checkpoint(number).unwrap();
        let mut records = RecordSet::clone(&committed.records);
        records.set_value(0, Some(value.as_bytes()));
        create_checkpoint(number, committed.sequence, (&committed.records, &records), ending)
    }

    pub fn create_commit(&self, lease: LeaseId, checkpoints: Vec<Checkpoint>) -> Body {
        let reference_height = self.get_height();
        Body::Commit(Commit {
            lease,
            reference_height,
            is_draining: false,
            intake_limit: 0,
            commit_lag_ms: 0,
            confirms_allowances: true,
            checkpoints,
            utilization_percent: 0,
        })
    }

    pub fn commit_checkpoint(
        &mut self,
        lease: LeaseId,
        checkpoint: Checkpoint,
    ) -> Result<(), Error> {
        self.submit_batch(EXECUTOR, self.create_commit(lease, vec![checkpoint]))
    }

    pub fn commit_value(&mut self, assignment: Assignment, value: &str, ending: Option<Ending>) {
        let checkpoint = self.create_update(assignment.number, value, ending);
        self.commit_checkpoint(assignment.lease, checkpoint).unwrap();
    }

    pub fn answer_query(&self, query: Query) -> Answer {
        self.state.answer_query(&query).unwrap()
    }

    pub fn find_checkpoint(&self, number: DelegationNumber) -> Option<CommittedState> {
        let Answer::Checkpoint(state) = self.answer_query(Query::Checkpoint(number)) else {
            panic!()
        };
        state
    }

    pub fn read_records(&self, keys: &[impl AsRef<str>]) -> Records {
        let query = Query::Records(KeyList::new(keys).unwrap());
        let Answer::Records(records) = self.answer_query(query) else { panic!() };
        records
    }

    /// Returns the value as text, and the delegation that locks the key.
    pub fn read_record(&self, key: &str) -> (Option<String>, Option<DelegationNumber>) {
        let Records { values, metadata } = self.read_records(&[key]);
        let value = values.get_value(0).map(|value| String::from_utf8_lossy(value).into_owned());
        (value, metadata[0].delegation.map(|(number, _)| number))
    }

    #[track_caller]
    pub fn assert_record(&self, key: &str, value: &str, lock: Option<DelegationNumber>) {
        assert_eq!(self.read_record(key), (Some(value.to_owned()), lock));
    }

    pub fn find_info(&self, number: DelegationNumber) -> Option<DelegationInfo> {
        let query = Query::Delegations { numbers: vec![number], with_keys: false };
        let Answer::Delegations(mut infos) = self.answer_query(query) else { panic!() };
        infos.remove(0)
    }

    /// Returns `is_reverted`, the reason and the continuation.
    pub fn get_end(&self, number: DelegationNumber) -> (bool, EndReason, Continuation) {
        let end = self.find_info(number).unwrap().end.expect("the delegation has ended");
        (end.is_reverted, end.reason, end.continuation)
    }

    pub fn list_outcomes(&self) -> Vec<OutcomeEntry> {
        let query = Query::Outcomes { owner: None, after_cursor: None, limit: u32::MAX };
        let Answer::Outcomes { entries, .. } = self.answer_query(query) else { panic!() };
        entries
    }

    #[track_caller]
    pub fn assert_only_outcome(&self, number: DelegationNumber, outcome: Outcome) {
        let outcomes = self.list_outcomes().into_iter().map(|entry| (entry.number, entry.outcome));
        assert_eq!(outcomes.collect::<Vec<_>>(), [(number, outcome.clone())]);
        assert_eq!(self.get_end(number).2, Continuation::Terminal(outcome));
    }

    pub fn get_effects(&self) -> &BlockEffects {
        self.effects.as_ref().unwrap()
    }

    /// Returns the lease's events in the last block, without its allowances.
    pub fn get_events(&self, lease: LeaseId) -> Vec<LeaseEvent> {
        let mut events = self.get_effects().to_feed_block(lease).events;
        events.pop_if(|event| matches!(event, LeaseEvent::Allowances(_)));
        events
    }

    /// Runs empty blocks without the follower's copy, for the long retention times.
    pub fn skip_blocks(&mut self, block_count: u64) {
        (0..block_count).for_each(|_| self.state = self.state.begin_block().finish(0).0);
    }
}
