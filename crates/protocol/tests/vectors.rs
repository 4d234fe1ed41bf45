//! Pins the wire format in `vectors.txt`.
//!
//! After a deliberate format change, run this test with `UPDATE_VECTORS=1`.

use std::sync::Arc;

use bytes::Bytes;
use leasehold_protocol::wire::*;
use leasehold_protocol::*;

type Vectors = Vec<(&'static str, Vec<u8>)>;

const CHAIN_ID: ChainId = ChainId([1; 8]);
const NUMBER: DelegationNumber = DelegationNumber(300);
const ASSIGNMENT: Assignment = Assignment {
    number: NUMBER,
    origin: DelegationNumber(2),
    lease: LeaseId(3),
    start_height: Height(1 << 40),
};
const RANK: HolderRank = HolderRank { delegation: NUMBER, epoch: 1 };
const WATERMARK: Watermark = Watermark { sequence: Sequence(5), height: Height(6), count: 4 };
const VERSION: Version = Version::Ledger { height: Height(1000), index: 7 };

fn create_keys() -> KeyList {
    KeyList::new(["a", "é/😀"]).unwrap()
}

fn create_values() -> RecordSet {
    [Some(b"xy"), None].into_iter().collect()
}

fn create_end(continuation: Continuation) -> End {
    End { height: Height(9), is_reverted: true, reason: EndReason::LeaseExpired, continuation }
}

fn create_info() -> DelegationInfo {
    DelegationInfo {
        assignment: ASSIGNMENT,
        name: "m".into(),
        owner: PrincipalId(1),
        executor: "e".into(),
        terms: Terms {
            end_height: Height(8),
            checkpoint_interval_ms: 1000,
            weight: 2,
            closed_slots: 1 << 63,
        },
        revoke_height: Some(Height(7)),
        committed_sequence: Sequence(5),
        committed_height: Height(6),
        slots: vec![SlotState { slot: 1, count: 4, epoch_starts: vec![0, 2], rank: RANK }],
        end: Some(create_end(Continuation::Successor(ASSIGNMENT))),
        keys: Some(create_keys()),
    }
}

fn concatenate<T: serde::Serialize>(values: impl IntoIterator<Item = T>) -> Vec<u8> {
    values.into_iter().flat_map(|value| encode_value(&value)).collect()
}

fn encode_operations() -> Vec<u8> {
    let mut encoding = Vec::new();
    for operation in [
        Operation::Put { record: 0, value: b"0123456789" },
        Operation::Patch { record: 0, offset: 200, bytes: b"xy" },
        Operation::Delete { record: 1 },
        Operation::Add { record: 1, offset: 8, delta: i64::MIN },
        Operation::Transfer { record: 0, offset: 1, target: 1, target_offset: 2, amount: u64::MAX },
        Operation::ExpectValue { record: 0, value: b"" },
        Operation::ExpectVersion { record: 0, version: VERSION },
        Operation::ExpectVersion {
            record: 0,
            version: Version::Executor { delegation: NUMBER, sequence: Sequence(5) },
        },
        Operation::ExpectAbsent { record: 1 },
    ] {
        operation.encode(&mut encoding);
    }
    encoding
}

fn create_signed_vectors() -> Vectors {
    let key = SigningKey::from_seed([7; 32]);
    let signer = key.get_public_key();
    let placement =
        Placement { executor: Some("e".into()), is_required: true, avoid: vec![LeaseId(3)] };
    let delegate = Delegate {
        name: "m".into(),
        keys: create_keys(),
        operations: Bytes::new(),
        placement: placement.clone(),
        duration_blocks: 4500,
        checkpoint_interval_ms: 1000,
        weight: 2,
    };
    let changes = vec![
        PrincipalChange::RemoveKey(signer),
        PrincipalChange::Withdraw(Permission::Write("a".into())),
    ];
    let bodies = [
        Body::Write { keys: create_keys(), operations: encode_operations().into() },
        Body::Delegate(delegate),
        Body::Extend(vec![(NUMBER, Height(8))]),
        Body::Revoke(vec![NUMBER]),
        Body::RevokeLease(LeaseId(3)),
        Body::Resume { delegations: vec![NUMBER], placement },
        Body::Close(vec![NUMBER]),
        Body::CloseSlots { delegation: NUMBER, slots: 1 << 63 },
        Body::Administer { principal: "p".into(), changes },
        Body::Cordon { executor: "e".into(), is_cordoned: true },
    ];
    let signed = bodies.map(|body| {
        Transaction {
            chain_id: CHAIN_ID,
            signer,
            valid_until_height: Height(9),
            nonce: u64::MAX,
            body,
        }
        .sign(&key)
    });
    let scope = Scope {
        rules: vec![
            Rule::patch_at("a", 1..2),
            Rule::put(KeySet::from_prefix("b")),
            Rule::delete("a"),
            Rule::increase_at("a", 3),
            Rule::decrease_at("a", 4),
            Rule::transfer_at("a", 5, "b", 6),
        ],
        may_finish: true,
        max_bytes: 7,
        transactions_per_s: 8,
        bytes_per_s: 9,
    };
    let accesses = [
        Access::Owner { lease: LeaseId(3) },
        Access::Writer { origin: NUMBER, slot: 2, scope },
        Access::Observer { origin: NUMBER },
    ];
    let tokens = accesses.map(|access| {
        Token { chain_id: CHAIN_ID, signer, valid_until_height: Height(9), access }.sign(&key)
    });
    vec![
        (
            "transactions",
            signed
                .iter()
                .flat_map(|signed| [&signed.id.0[..], &signed.encoding].concat())
                .collect(),
        ),
        ("tokens", tokens.concat()),
    ]
}

fn encode_errors() -> Vec<u8> {
    let (text, delegation) = (|| "t".to_owned(), NUMBER);
    let causes = [
        OperationFailure::Absent,
        OperationFailure::Present,
        OperationFailure::ValueMismatch,
        OperationFailure::VersionMismatch,
        OperationFailure::OutOfRange { end: 2, length: 1 },
        OperationFailure::InsufficientBalance { balance: 1, amount: 2 },
        OperationFailure::Overflow { balance: 1, amount: 2 },
    ];
    let errors = [
        Error::Malformed(text()),
        Error::Invalid(text()),
        Error::TooLarge { subject: text(), size: 2, limit: 1 },
        Error::Unauthorized(text()),
        Error::NotFound(text()),
        Error::Delegated { key: text(), delegation },
        Error::StaleDelegation(delegation),
        Error::Overloaded { reason: text(), retry_after_ms: 400 },
        Error::Unavailable(text()),
        Error::NotLeader { leader: Some(4) },
        Error::Expired { valid_until_height: Height(1), height: Height(2) },
        Error::LeaseEnded(LeaseId(3)),
        Error::NameConflict { name: text(), delegation },
        Error::ResumeConflict { delegation, keys: vec![text()] },
        Error::NotResumable { delegation, reason: text() },
        Error::Gap { oldest: 1 },
        Error::Suspended,
        Error::Ending(delegation),
        Error::Displaced,
        Error::OutOfOrder { expected: 1 },
        Error::SlowConsumer,
        Error::QuotaExceeded { subject: "s".to_owned(), size: 2, limit: 1 },
    ];
    concatenate(errors.into_iter().chain(causes.map(|cause| Error::OperationFailed {
        operation_index: 1,
        key: text(),
        cause,
    })))
}

fn encode_ledger_requests() -> Vec<u8> {
    let (id, owner) = (1, PrincipalId(1));
    let queries = [
        Query::Records(create_keys()),
        Query::ListRecords { prefix: "a".into(), after: Some("b".into()), limit: 10 },
        Query::Delegations { numbers: vec![NUMBER], with_keys: true },
        Query::DelegationByName { owner, name: "m".into() },
        Query::DelegationByOrigin(NUMBER),
        Query::ListDelegations { owner, after: Some(NUMBER), limit: 10 },
        Query::Checkpoint(NUMBER),
        Query::Outcomes { owner: Some(owner), after_cursor: Some(2), limit: 10 },
        Query::Leases(Some(vec![LeaseId(3)])),
        Query::Receipt(TransactionId([2; 32])),
        Query::Principals(None),
    ];
    let others = [
        LedgerRequest::Query {
            id,
            consistency: Consistency::Linearizable,
            query: Query::Parameters,
        },
        LedgerRequest::Submit { id, transaction: Bytes::from_static(b"xy") },
        LedgerRequest::Watch { id, filter: WatchFilter::Prefix("a".into()), after_height: None },
        LedgerRequest::Watch {
            id,
            filter: WatchFilter::Delegation(NUMBER),
            after_height: Some(Height(9)),
        },
        LedgerRequest::Cancel { id },
    ];
    concatenate(
        queries
            .map(|query| LedgerRequest::Query {
                id,
                consistency: Consistency::MinHeight(Height(9)),
                query,
            })
            .into_iter()
            .chain(others),
    )
}

fn encode_ledger_responses() -> Vec<u8> {
    let (id, owner) = (1, PrincipalId(1));
    let metadata = vec![
        RecordMetadata { version: Some(VERSION), delegation: Some((NUMBER, Sequence(5))) },
        RecordMetadata::default(),
    ];
    let records = Records { values: create_values(), metadata };
    let outcomes = [
        Outcome::Finished { result: Bytes::from_static(b"xy") },
        Outcome::TimedOut,
        Outcome::Abandoned(AbandonCause::Closed),
        Outcome::Abandoned(AbandonCause::NotResumed),
        Outcome::Abandoned(AbandonCause::KeysChanged(vec!["a".into()])),
    ];
    let entries = outcomes.map(|outcome| OutcomeEntry {
        cursor: 2,
        height: Height(9),
        owner,
        name: "m".into(),
        number: NUMBER,
        committed_sequence: Sequence(5),
        outcome,
    });
    let lease = LeaseInfo {
        id: LeaseId(3),
        executor: "e".into(),
        address: "h:1".into(),
        capacity: 10,
        delegation_count: 2,
        capacity_bytes: u64::MAX,
        byte_count: 0,
        renewal_height: Height(8),
        expiry_height: Height(9),
        is_draining: true,
        is_cordoned: false,
    };
    let principal = Principal {
        name: "p".into(),
        keys: vec![PublicKey([2; 32])],
        permissions: vec![Permission::Administer, Permission::Execute],
    };
    let answers = [
        Answer::Records(records.clone()),
        Answer::Listing { keys: create_keys(), records: records.clone(), has_more: true },
        Answer::Delegations(vec![Some(create_info()), None]),
        Answer::DelegationPage { delegations: vec![create_info()], has_more: true },
        Answer::Checkpoint(Some(CommittedState {
            sequence: Sequence(5),
            keys: create_keys(),
            records: Arc::new(create_values()),
        })),
        Answer::Outcomes { entries: entries.into(), next_cursor: 3 },
        Answer::Leases(vec![lease]),
        Answer::Receipt(Some(Receipt {
            height: Height(9),
            index: 7,
            result: Err(Error::Suspended),
        })),
        Answer::Principals(vec![PrincipalInfo { id: owner, principal }]),
        Answer::Parameters(Parameters::default()),
    ];
    let effects = [
        Effect::Done,
        Effect::Delegated { assignment: ASSIGNMENT, is_new: true },
        Effect::Resumed(vec![Ok(ASSIGNMENT), Err(Error::Suspended)]),
        Effect::Batch { failures: vec![(NUMBER, Error::Suspended)] },
    ];
    let others = [
        LedgerResponse::Refused { id, error: Error::Suspended },
        LedgerResponse::Undecided { id, leader: Some(4) },
        LedgerResponse::WatchBlock {
            id,
            block: WatchBlock {
                height: Height(9),
                keys: vec!["a".into(), "b".into()],
                records,
                delegations: vec![create_info()],
            },
        },
        LedgerResponse::Disconnect(Error::Suspended),
    ];
    let answers = answers.map(|answer| LedgerResponse::Answer { id, height: Height(9), answer });
    let receipts = effects.map(|effect| LedgerResponse::Receipt {
        id,
        receipt: Receipt { height: Height(9), index: 7, result: Ok(effect) },
    });
    concatenate(answers.into_iter().chain(receipts).chain(others))
}

fn create_executor_vectors() -> Vectors {
    let (channel, number, operations) = (1, 4, &b"xy"[..]);
    let writer = Some(SlotClaim { slot: 2, holder_id: u64::MAX, attempt: 3, rank: Some(RANK) });
    let token = operations.into();
    let open =
        Box::new(Open { channel, assignment: ASSIGNMENT, token, writer, is_subscribed: true });
    let requests = [
        ExecutorRequest::Apply { channel, number, operations },
        ExecutorRequest::Finish { channel, number, operations, result: b"" },
        ExecutorRequest::Open(open.clone()),
        ExecutorRequest::Checkpoint { channel },
        ExecutorRequest::Read { channel },
        ExecutorRequest::Close { channel },
        ExecutorRequest::Release { channel },
        ExecutorRequest::OpenIfVacant(open),
        ExecutorRequest::Consumed { channel, cost: 300 },
        ExecutorRequest::Ping,
    ];
    let snapshot =
        Snapshot { sequence: Sequence(5), records: create_values(), versions: vec![VERSION; 2] };
    let writer = Some(SlotGrant { epoch: 1, rank: RANK, count: 4, last_sequence: Sequence(5) });
    let opened = Opened {
        keys: KeyTable::new(create_keys()),
        snapshot: snapshot.clone(),
        watermark: WATERMARK,
        writer,
    };
    let close = |reason| ExecutorResponse::Closed { channel, reason: Box::new(reason) };
    let responses = [
        ExecutorResponse::Applied { channel, number, sequence: Sequence(5), run_length: 2 },
        ExecutorResponse::Committed { channel, watermark: WATERMARK },
        ExecutorResponse::Rejected { channel, number, error: Box::new(Error::Suspended) },
        ExecutorResponse::Update {
            channel,
            sequence: Sequence(5),
            origin: Origin::Slot { slot: 2, number },
            writes: operations,
        },
        ExecutorResponse::Opened { channel, opened: Box::new(opened) },
        ExecutorResponse::Snapshot { channel, snapshot: Box::new(snapshot) },
        close(CloseReason::Requested),
        close(CloseReason::Ended(create_end(Continuation::Resumable))),
        close(CloseReason::Ended(create_end(Continuation::Terminal(Outcome::TimedOut)))),
        close(CloseReason::Error(Error::Suspended)),
        ExecutorResponse::Heartbeat {
            lease: Some(LeaseId(3)),
            height: Height(9),
            is_suspended: true,
            received_bytes: 300,
        },
        ExecutorResponse::Disconnect(Box::new(Error::Suspended)),
    ];
    vec![
        ("executor_requests", concatenate(requests)),
        ("executor_responses", concatenate(responses)),
    ]
}

#[test]
fn encodes_the_pinned_vectors() {
    let unsigned = vec![
        ("hello", Hello { chain_id: CHAIN_ID, nonce: [3; 16] }.encode()),
        ("operations", encode_operations()),
        ("errors", encode_errors()),
        ("ledger_requests", encode_ledger_requests()),
        ("ledger_responses", encode_ledger_responses()),
    ];
    let vectors = [unsigned, create_signed_vectors(), create_executor_vectors()].concat();
    let actual: String = vectors
        .iter()
        .map(|(name, encoding)| format!("{name} {}\n", hex::encode(encoding)))
        .collect();
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/vectors.txt");
    if std::env::var_os("UPDATE_VECTORS").is_some() {
        std::fs::write(path, &actual).unwrap();
    }
    assert_eq!(
        actual,
        std::fs::read_to_string(path).unwrap(),
        "the wire format changed, so clients/typescript/src/wire must change with it"
    );
}
