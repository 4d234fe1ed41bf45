//! The steps that tests of handles share.

use leasehold_client_core::{Credential, HandleId, Target};
use leasehold_client_core::{Event, HandleOptions, TransactionBuffer};
use leasehold_protocol::wire::{
    ExecutorRequest, ExecutorResponse, LedgerResponse, Open, Opened, SlotGrant, Snapshot, Watermark,
};
use leasehold_protocol::{
    Assignment, Body, Continuation, DelegationInfo, DelegationNumber, Effect, End, EndReason,
    Height, HolderRank, KeyList, KeyTable, LeaseId, PrincipalId, Receipt, Sequence, Terms, Version,
};

use crate::fixture::{Fixture, Submission};

pub const RANK: HolderRank = HolderRank { delegation: DelegationNumber(1), epoch: 0 };

pub fn create_delegation(fixture: &mut Fixture, number: u64, lease: u64) -> Assignment {
    let (id, lease) = (DelegationNumber(number), LeaseId(lease));
    let assignment =
        Assignment { number: id, origin: id, lease, start_height: fixture.get_height() };
    let info = DelegationInfo {
        assignment,
        name: String::new(),
        owner: PrincipalId(0),
        executor: "executor".to_owned(),
        terms: Terms {
            end_height: Height(u64::MAX),
            checkpoint_interval_ms: 1000,
            weight: 1,
            closed_slots: 0,
            slot_generations: Default::default(),
            has_standby: false,
            reassigns: false,
            recovery_timeout_ms: None,
            is_recorded: false,
            program: None,
            upgrade: Default::default(),
        },
        revoke_height: None,
        committed_sequence: Sequence(0),
        committed_height: Height(0),
        slots: Vec::new(),
        end: None,
        keys: None,
        group: None,
        is_reserved: false,
        temporary: None,
        program_error: None,
        upgrade_error: None,
        standby: None,
        prefixes: None,
        private_prefixes: KeyList::default(),
        public: Default::default(),
        region: None,
    };
    fixture.delegations.insert(number, info);
    assignment
}

pub fn take_opens(fixture: &mut Fixture) -> Vec<Open> {
    fixture.take_executor_requests(|request| match request {
        ExecutorRequest::Open(open) => Some(*open),
        _ => None,
    })
}

pub fn create_snapshot(sequence: Sequence, addition_count: u32) -> Snapshot {
    Snapshot {
        keys: KeyTable::new(KeyList::new(["count"]).unwrap()).with_addition_count(addition_count),
        sequence,
        records: [Some([0; 8])].into_iter().collect(),
        versions: vec![Version::Ledger { height: Height(0), index: 0 }],
    }
}

pub fn create_opened(open: &Open, sequence: Sequence, addition_count: u32) -> Opened {
    let grant = SlotGrant { epoch: 0, rank: RANK, count: sequence.0, last_sequence: sequence };
    Opened {
        missed_updates: Default::default(),
        slot_generations: Default::default(),
        presence: Default::default(),
        standby: None,
        snapshot: create_snapshot(sequence, addition_count),
        watermark: Watermark { sequence: Sequence(0), height: Height(0), count: 0 },
        writer: open.writer.map(|_| grant),
    }
}

/// Grants the pending opens at `sequence`, which is also the slot's count. Returns their number.
pub fn grant_opens(fixture: &mut Fixture, sequence: Sequence) -> usize {
    let opens = take_opens(fixture);
    for open in &opens {
        let opened = create_opened(open, sequence, fixture.addition_count);
        fixture.send_from_executor(ExecutorResponse::Opened {
            channel: open.channel,
            opened: Box::new(opened),
        });
    }
    opens.len()
}

/// Opens `handle_count` handles, and submits `transaction_count` transactions on each.
pub fn open_handles(
    handle_count: u64,
    transaction_count: u64,
    replays: bool,
) -> (Fixture, Vec<HandleId>) {
    let mut fixture = Fixture::new();
    let options =
        HandleOptions { replays, resumes_automatically: true, ..HandleOptions::default() };
    let open_handle = |number| {
        let target = Target::Exact(create_delegation(&mut fixture, number, 1).number);
        fixture.core.open_handle(
            fixture.now,
            target,
            Credential::Owner(fixture.key.clone()),
            options.clone(),
        )
    };
    let handles: Vec<_> = (1..=handle_count).map(open_handle).collect();
    grant_opens(&mut fixture, Sequence(0));
    for &handle in &handles {
        for _ in 0..transaction_count {
            fixture
                .core
                .submit_transaction(handle, TransactionBuffer::new().add(0, 1), None)
                .unwrap();
        }
    }
    take_slot_numbers(&mut fixture);
    take_outcomes(&mut fixture);
    (fixture, handles)
}

pub fn take_slot_numbers(fixture: &mut Fixture) -> Vec<u64> {
    fixture.take_executor_requests(|request| match request {
        ExecutorRequest::Apply { number, .. } => Some(number),
        _ => None,
    })
}

pub fn take_outcomes(fixture: &mut Fixture) -> Vec<String> {
    let describe_event = |(_, event)| match event {
        Event::Applied { first, count, .. } => {
            Some(format!("applied {first}..={}", first + u64::from(count) - 1))
        }
        Event::Committed { through, .. } => Some(format!("committed ..={through}")),
        Event::Rejected { number, error } => {
            Some(format!("rejected {number}: {}", error.get_code()))
        }
        Event::RolledBack { first, last, .. } => Some(format!("rolled back {first}..={last}")),
        Event::Replayed { first, last, .. } => Some(format!("replayed {first}..={last}")),
        Event::Closed(reason) => Some(format!("closed: {}", reason.get_code())),
        _ => None,
    };
    fixture.core.drain_events().filter_map(describe_event).collect()
}

pub fn acknowledge_run(fixture: &mut Fixture, channel: u32, number: u64, run_length: u32) {
    fixture.send_from_executor(ExecutorResponse::Applied {
        channel,
        number,
        sequence: Sequence(number),
        run_length,
    });
}

pub fn revert_delegations(fixture: &mut Fixture, continuation: Continuation) {
    let (height, reason) = (fixture.get_height(), EndReason::LeaseExpired);
    let end = End { height, is_reverted: true, reason, continuation };
    fixture.delegations.values_mut().for_each(|info| info.end = Some(end.clone()));
    fixture.disconnect_executor();
    fixture.disconnect_executor();
}

/// Reverts every delegation, and grants the resumes. Returns the number of resume transactions.
pub fn revert_and_resume(fixture: &mut Fixture) -> usize {
    let delegation_count = fixture.delegations.len() as u64;
    revert_delegations(fixture, Continuation::Resumable);
    let submissions = std::mem::take(&mut fixture.submissions);
    for submission in &submissions {
        let Body::Resume { delegations, .. } = &submission.signed.transaction.body else {
            panic!("expected a resume, received {:?}", submission.signed.transaction.body);
        };
        let successors = delegations
            .iter()
            .map(|number| Ok(create_delegation(fixture, number.0 + delegation_count, 2)));
        let effect = Effect::Resumed(successors.collect());
        send_receipt(fixture, submission, effect);
    }
    submissions.len()
}

pub fn send_receipt(fixture: &mut Fixture, submission: &Submission, effect: Effect) {
    let receipt = Receipt { height: fixture.get_height(), index: 0, result: Ok(effect) };
    let response = LedgerResponse::Receipt { id: submission.id, receipt };
    fixture.send_from_ledger(submission.connection, response);
}

pub fn take_bodies(fixture: &mut Fixture) -> Vec<Body> {
    fixture.submissions.drain(..).map(|entry| entry.signed.transaction.body).collect()
}

/// Sends an update without a change on channel 0.
pub fn send_update(fixture: &mut Fixture, sequence: u64, cause: leasehold_protocol::UpdateCause) {
    let update =
        leasehold_protocol::UpdateEntry { sequence: Sequence(sequence), cause, delta: &[] };
    fixture.send_from_executor(ExecutorResponse::Update { channel: 0, update });
}
