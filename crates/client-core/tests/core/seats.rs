//! The renewal of a handle's token, and the refusal of stale inputs.

use std::time::Duration;

use bytes::Bytes;
use leasehold_client_core::{
    CallResult, Credential, HandleId, HandleOptions, Target, TransactionBuffer,
};
use leasehold_protocol::limits::BLOCK_TIME;
use leasehold_protocol::wire::{CloseReason, ExecutorRequest, ExecutorResponse, Open};
use leasehold_protocol::{
    Access, Continuation, DelegationNumber, Error, Height, Rule, Sequence, SlotIndex, Token,
    TokenOptions,
};

use crate::fixture::Fixture;
use crate::steps::*;

fn create_token(fixture: &Fixture, slot: SlotIndex, valid_until_height: u64) -> Bytes {
    let scope = TokenOptions::from_rules([Rule::put("count")]).to_scope().unwrap();
    let token = Token {
        chain_id: fixture.core.get_chain_id(),
        signer: fixture.key.get_public_key(),
        valid_until_height: Height(valid_until_height),
        access: Access::Writer { origin: DelegationNumber(1), slot, scope },
    };
    token.sign(&fixture.key)
}

/// Returns a handle whose channel 0 is open. Without `is_player`, it is the owner's.
fn open_handle(is_player: bool, options: HandleOptions) -> (Fixture, HandleId) {
    let mut fixture = Fixture::new();
    let target = Target::Exact(create_delegation(&mut fixture, 1, 1).number);
    let credential = match is_player {
        true => Credential::Token(create_token(&fixture, 0, 1000)),
        false => Credential::Owner(fixture.key.clone()),
    };
    let id = fixture.core.open_handle(fixture.now, target, credential, options);
    assert_eq!(grant_opens(&mut fixture, Sequence(0)), 1);
    (fixture, id)
}

fn take_renewals(fixture: &mut Fixture) -> Vec<Bytes> {
    fixture.take_executor_requests(|request| match request {
        ExecutorRequest::RenewToken { token, .. } => Some(token),
        _ => None,
    })
}

fn take_result(fixture: &mut Fixture) -> Option<bool> {
    fixture.core.poll_call_result().map(|(_, result)| match result {
        CallResult::TokenRenewed(result) => result.is_ok(),
        other => panic!("expected the result of a renewal, not {other:?}"),
    })
}

/// Refuses the token of `channel`, and returns the open that follows.
fn refuse_token(fixture: &mut Fixture, channel: u32) -> Option<Open> {
    let reason = Box::new(CloseReason::Error(Error::Unauthorized(String::new())));
    fixture.send_from_executor(ExecutorResponse::Closed { channel, reason });
    fixture.advance_time(BLOCK_TIME);
    take_opens(fixture).pop()
}

fn reconnect(fixture: &mut Fixture) -> Open {
    fixture.disconnect_executor();
    fixture.advance_time(BLOCK_TIME);
    take_opens(fixture).pop().expect("the handle opens again")
}

#[test]
fn reconnects_with_the_last_token_that_the_executor_has_accepted() {
    for is_accepted in [true, false] {
        let (mut fixture, id) = open_handle(true, HandleOptions::default());
        let [first, second] = [1000, 2000].map(|height| create_token(&fixture, 0, height));
        fixture.core.renew_token(fixture.now, id, second.clone()).unwrap();
        assert!(fixture.core.renew_token(fixture.now, id, first.clone()).is_err());
        assert_eq!(take_renewals(&mut fixture), std::slice::from_ref(&second));
        assert_eq!(take_result(&mut fixture), None);

        let error = (!is_accepted).then(|| Box::new(Error::Unauthorized(String::new())));
        fixture.send_from_executor(ExecutorResponse::TokenRenewed { channel: 0, error });
        assert_eq!(take_result(&mut fixture), Some(is_accepted));
        assert_eq!(reconnect(&mut fixture).token, if is_accepted { second } else { first });
    }
}

#[test]
fn tries_both_tokens_if_the_first_expires_during_the_renewal() {
    let (mut fixture, id) = open_handle(true, HandleOptions::default());
    let [first, second] = [1000, 2000].map(|height| create_token(&fixture, 0, height));
    fixture.core.renew_token(fixture.now, id, second.clone()).unwrap();
    let open = refuse_token(&mut fixture, 0).unwrap();
    assert_eq!((open.token, take_result(&mut fixture)), (second, Some(true)));
    let open = refuse_token(&mut fixture, open.channel).unwrap();
    assert_eq!(open.token, first);
    assert!(refuse_token(&mut fixture, open.channel).is_none());
    assert_eq!(take_outcomes(&mut fixture), ["closed: unauthorized"]);
}

#[test]
fn sends_a_token_that_was_renewed_during_an_open() {
    let (mut fixture, id) = open_handle(true, HandleOptions::default());
    let (open, token) = (reconnect(&mut fixture), create_token(&fixture, 0, 2000));
    fixture.core.renew_token(fixture.now, id, token.clone()).unwrap();
    assert_eq!(take_result(&mut fixture), Some(true));
    let opened = Box::new(create_opened(&open, Sequence(0), 0));
    fixture.send_from_executor(ExecutorResponse::Opened { channel: open.channel, opened });
    assert_eq!(take_renewals(&mut fixture), [token]);
}

#[test]
fn gets_the_state_of_a_rollback_if_either_token_of_a_renewal_is_valid() {
    for invalid_height in [1000, 2000] {
        let (mut fixture, id) = open_handle(true, HandleOptions::default());
        submit_input(&mut fixture, id);
        take_slot_numbers(&mut fixture);
        acknowledge_run(&mut fixture, 0, 1, 1);
        fixture.invalid_token = Some(create_token(&fixture, 0, invalid_height));
        fixture.core.renew_token(fixture.now, id, create_token(&fixture, 0, 2000)).unwrap();
        revert_delegations(&mut fixture, Continuation::Resumable);
        fixture.advance_time(BLOCK_TIME);
        assert_eq!(take_outcomes(&mut fixture), ["applied 1..=1", "rolled back 1..=1"]);
    }
}

#[test]
fn refuses_to_renew_with_another_slots_token_or_on_an_owners_handle() {
    for (is_player, slot) in [(true, 1), (false, 0)] {
        let (mut fixture, id) = open_handle(is_player, HandleOptions::default());
        let result = fixture.core.renew_token(fixture.now, id, create_token(&fixture, slot, 2000));
        assert_eq!(result.unwrap_err().get_code(), "invalid");
        assert!(take_renewals(&mut fixture).is_empty());
    }
}

fn submit_input(fixture: &mut Fixture, id: HandleId) {
    fixture.core.submit_transaction(id, TransactionBuffer::new().add(0, 1), None).unwrap();
}

#[test]
fn refuses_a_stale_input_on_time_and_one_in_flight_only_if_it_was_not_applied() {
    let max_queue_delay = Some(3 * BLOCK_TIME);
    let (mut fixture, id) =
        open_handle(true, HandleOptions { max_queue_delay, ..Default::default() });
    (1..=2).for_each(|_| submit_input(&mut fixture, id));
    assert_eq!(take_slot_numbers(&mut fixture), [1, 2]);
    let open = reconnect(&mut fixture);
    submit_input(&mut fixture, id);
    fixture.advance_time(2 * BLOCK_TIME);
    submit_input(&mut fixture, id);
    assert!(take_outcomes(&mut fixture).is_empty());
    fixture.advance_time(2 * BLOCK_TIME);
    assert_eq!(take_outcomes(&mut fixture), ["rejected 3: unavailable"]);

    let opened = Box::new(create_opened(&open, Sequence(1), 0));
    fixture.send_from_executor(ExecutorResponse::Opened { channel: open.channel, opened });
    assert_eq!(take_slot_numbers(&mut fixture), [2]);
    acknowledge_run(&mut fixture, open.channel, 2, 1);
    let expected = ["applied 1..=1", "rejected 2: unavailable", "applied 4..=4"];
    assert_eq!(take_outcomes(&mut fixture), expected);
}

#[test]
fn replays_applied_transactions_however_old_they_are() {
    let options = HandleOptions {
        max_queue_delay: Some(Duration::from_millis(100)),
        replays: true,
        resumes_automatically: true,
        ..HandleOptions::default()
    };
    let (mut fixture, id) = open_handle(false, options);
    (1..=3).for_each(|_| submit_input(&mut fixture, id));
    take_slot_numbers(&mut fixture);
    acknowledge_run(&mut fixture, 0, 2, 2);
    fixture.advance_time(BLOCK_TIME);
    revert_and_resume(&mut fixture);
    fixture.advance_time(BLOCK_TIME);
    grant_opens(&mut fixture, Sequence(0));
    assert_eq!(take_slot_numbers(&mut fixture), [1, 2]);
    let expected = ["applied 1..=2", "rejected 3: unavailable", "replayed 1..=2"];
    assert_eq!(take_outcomes(&mut fixture), expected);
}
