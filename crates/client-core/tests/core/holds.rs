//! Transactions that a token forbids, unless the ledger shows that it is no longer valid.

use leasehold_client_core::{HandleId, TokenValidity, TransactionBuffer};
use leasehold_protocol::limits::BLOCK_TIME;
use leasehold_protocol::{Continuation, Error, Height, Sequence, SlotIndex};

use crate::fixture::Fixture;
use crate::steps::*;

/// Each token is a slot and its last valid height.
fn hold_transaction(fixture: &mut Fixture, handle: HandleId, tokens: &[(SlotIndex, Height)]) {
    let create_conflict = |&(slot, valid_until_height): &_| {
        (TokenValidity { slot, valid_until_height }, Error::Invalid(format!("slot {slot}")))
    };
    let conflicts = tokens.iter().map(create_conflict).collect();
    let transaction = TransactionBuffer::new();
    fixture.core.hold_transaction(fixture.now, handle, &transaction, conflicts).unwrap();
}

fn submit_transaction(fixture: &mut Fixture, handle: HandleId) {
    fixture.core.submit_transaction(handle, &TransactionBuffer::new(), None).unwrap();
}

fn close_slot(fixture: &mut Fixture, number: u64, slot: SlotIndex) {
    fixture.delegations.get_mut(&number).unwrap().terms.closed_slots |= 1 << slot;
}

#[test]
fn sends_a_held_transaction_in_order_once_the_ledger_shows_that_no_token_is_valid() {
    let (mut fixture, handles) = open_handles(1, 1, false);
    close_slot(&mut fixture, 1, 1);
    fixture.silent_nodes.extend(0..5);
    let past_height = fixture.get_height() - 1;
    hold_transaction(&mut fixture, handles[0], &[(1, Height::MAX), (2, past_height)]);
    submit_transaction(&mut fixture, handles[0]);
    fixture.advance_time(2 * BLOCK_TIME);
    assert_eq!(take_slot_numbers(&mut fixture), [0; 0]);

    fixture.silent_nodes.clear();
    assert_eq!(take_slot_numbers(&mut fixture), [2, 3]);
    acknowledge_run(&mut fixture, 0, 3, 3);
    assert_eq!(take_outcomes(&mut fixture), ["applied 1..=3"]);
    assert_eq!(fixture.core.get_closed_slots(handles[0]), 1 << 1);
}

#[test]
fn rejects_a_held_transaction_unsent_if_one_token_is_valid_and_continues() {
    let (mut fixture, handles) = open_handles(1, 1, false);
    close_slot(&mut fixture, 1, 1);
    hold_transaction(&mut fixture, handles[0], &[(1, Height::MAX), (2, Height::MAX)]);
    hold_transaction(&mut fixture, handles[0], &[(2, Height::MAX)]);
    hold_transaction(&mut fixture, handles[0], &[(1, Height::MAX)]);
    assert_eq!(take_slot_numbers(&mut fixture), [0; 0]);

    acknowledge_run(&mut fixture, 0, 1, 1);
    assert_eq!(take_slot_numbers(&mut fixture), [2]);
    acknowledge_run(&mut fixture, 0, 2, 1);
    let expected = ["applied 1..=1", "rejected 2: invalid", "rejected 3: invalid", "applied 4..=4"];
    assert_eq!(take_outcomes(&mut fixture), expected);
}

#[test]
fn decides_a_held_transaction_by_the_closed_slots_of_the_successor() {
    let (mut fixture, handles) = open_handles(1, 1, true);
    acknowledge_run(&mut fixture, 0, 1, 1);
    revert_delegations(&mut fixture, Continuation::Resumable);
    hold_transaction(&mut fixture, handles[0], &[(1, Height::MAX)]);
    let successor = create_delegation(&mut fixture, 2, 2);
    close_slot(&mut fixture, 2, 1);
    let resume = fixture.submissions.pop_front().unwrap();
    send_receipt(&mut fixture, &resume, leasehold_protocol::Effect::Resumed(vec![Ok(successor)]));
    grant_opens(&mut fixture, Sequence(0));
    assert_eq!(take_slot_numbers(&mut fixture), [1, 2]);
}

#[test]
fn polls_once_per_block_for_a_held_transaction_while_the_delegation_is_resumable() {
    let (mut fixture, handles) = open_handles(1, 1, true);
    acknowledge_run(&mut fixture, 0, 1, 1);
    revert_delegations(&mut fixture, Continuation::Resumable);
    hold_transaction(&mut fixture, handles[0], &[(1, Height::MAX)]);
    let (resume, query_count) = (fixture.submissions.pop_front().unwrap(), fixture.query_count);
    let error = Error::Unavailable("no executor has capacity".to_owned());
    send_receipt(&mut fixture, &resume, leasehold_protocol::Effect::Resumed(vec![Err(error)]));
    fixture.advance_time(BLOCK_TIME);
    assert!(fixture.query_count - query_count <= 3, "{}", fixture.query_count - query_count);
}

#[test]
fn rollback_drops_a_held_transaction_and_delays_no_later_one() {
    let (mut fixture, handles) = open_handles(1, 1, false);
    hold_transaction(&mut fixture, handles[0], &[(1, Height::MAX)]);
    fixture.exchange_messages();
    fixture.advance_time(BLOCK_TIME);
    revert_and_resume(&mut fixture);
    grant_opens(&mut fixture, Sequence(0));
    assert_eq!(take_outcomes(&mut fixture), ["rolled back 1..=2"]);

    fixture.core.acknowledge_rollback(handles[0]).unwrap();
    submit_transaction(&mut fixture, handles[0]);
    hold_transaction(&mut fixture, handles[0], &[(1, Height::MAX)]);
    assert_eq!(take_slot_numbers(&mut fixture), [1]);
    acknowledge_run(&mut fixture, 0, 1, 1);
    assert_eq!(take_outcomes(&mut fixture), ["applied 3..=3", "rejected 4: invalid"]);
}
