//! The reset of a slot, and the renewal of a token.

use leasehold_protocol::wire::*;
use leasehold_protocol::*;

use crate::client::*;
use crate::fixture::*;

fn create_access(assignment: Assignment, slot: SlotIndex, generation: SlotGeneration) -> Access {
    let scope = TokenOptions::from_rules([Rule::put("m/0")]).to_scope().unwrap();
    let scope = Scope { slot_generation: generation, ..scope };
    Access::Writer { origin: assignment.origin, slot, scope }
}

fn create_seat_open(assignment: Assignment, generation: SlotGeneration, holder_id: u64) -> Open {
    let token = sign_token(&get_owner_key(), create_access(assignment, 1, generation), Height::MAX);
    let writer = Some(SlotClaim { slot: 1, ..create_claim(holder_id, 1) });
    Open { token, writer, ..create_open(assignment) }
}

fn reset_slot(fixture: &mut Fixture, assignment: Assignment, generation: SlotGeneration) {
    fixture.submit(Body::ResetSlot { delegation: assignment.number, slot: 1, generation }).unwrap();
}

#[test]
fn a_reset_ends_the_earlier_tokens_and_its_repetition_ends_no_more() {
    let mut fixture = Fixture::new();
    let assignment = fixture.delegate("m", 1);
    let (first, _) = fixture.open_channel(create_seat_open(assignment, 0, 1)).unwrap();
    let early = fixture.open_channel(create_seat_open(assignment, 1, 2));
    assert!(matches!(early, Err(Error::Unavailable(_))));

    reset_slot(&mut fixture, assignment, 0);
    assert!(matches!(fixture.expect_close(&first), CloseReason::Error(Error::Unauthorized(_))));
    let (mut second, _) = fixture.open_with_fence(create_seat_open(assignment, 1, 2)).unwrap();
    reset_slot(&mut fixture, assignment, 0);
    let late = fixture.open_with_fence(create_seat_open(assignment, 0, 3));
    assert!(matches!(late, Err(Error::Unauthorized(_))));
    assert_eq!(fixture.apply(&mut second, &encode_put(0, b"a")), Ok(Sequence(1)));
}

#[test]
fn a_reset_opens_a_closed_slot_whose_player_has_used_all_epochs_of_the_tokens() {
    let mut fixture = Fixture::new();
    let assignment = fixture.delegate("m", 1);
    let count_opens = |fixture: &mut Fixture, generation: SlotGeneration| {
        let base = create_seat_open(assignment, generation, 0);
        let is_opened = |&holder_id: &u64| {
            let writer = Some(SlotClaim { slot: 1, ..create_claim(holder_id, 1) });
            fixture.open_with_fence(Open { writer, ..base.clone() }).is_ok()
        };
        (1000 * u64::from(generation)..).take_while(is_opened).count()
    };
    assert_eq!(count_opens(&mut fixture, 0), 768);
    fixture.submit(Body::CloseSlots { delegation: assignment.number, slots: 1 << 1 }).unwrap();
    reset_slot(&mut fixture, assignment, 0);
    assert_eq!(count_opens(&mut fixture, 1), 2);
}

#[test]
fn a_renewed_channel_outlives_its_first_token_and_a_refused_renewal_changes_nothing() {
    let mut fixture = Fixture::new();
    let (assignment, other) = (fixture.delegate("m", 1), fixture.delegate("n", 1));
    let (key, height) = (get_owner_key(), fixture.state.get_height());
    let token = sign_token(&key, create_access(assignment, 1, 0), height + 2);
    let open = Open { token, ..create_seat_open(assignment, 0, 1) };
    let (mut writer, _) = fixture.open_channel(open).unwrap();
    let valid = sign_token(&key, create_access(assignment, 1, 0), height + 6);
    let mut forged = valid.to_vec();
    *forged.last_mut().unwrap() ^= 1;
    for token in [
        forged.into(),
        sign_token(&create_key(9), create_access(assignment, 1, 0), Height::MAX),
        sign_token(&key, create_access(assignment, 1, 0), Height(1)),
        sign_token(&key, create_access(assignment, 2, 0), Height::MAX),
        sign_token(&key, create_access(assignment, 1, 1), Height::MAX),
        sign_token(&key, create_access(other, 1, 0), Height::MAX),
        sign_token(&key, Access::Owner { lease: assignment.lease }, Height::MAX),
    ] {
        assert!(fixture.renew_token(&writer, token).is_err());
    }
    assert_eq!(fixture.renew_token(&writer, valid), Ok(()));
    fixture.run_blocks(4);
    assert_eq!(fixture.apply(&mut writer, &encode_put(0, b"a")), Ok(Sequence(1)));
    fixture.run_blocks(4);
    assert!(matches!(fixture.expect_close(&writer), CloseReason::Error(Error::Unauthorized(_))));
}

#[test]
fn a_new_player_does_not_wait_for_the_rate_that_the_previous_one_has_used() {
    let mut fixture = Fixture::new();
    let assignment = fixture.delegate("m", 1);
    let (mut first, _) = fixture.open_channel(create_seat_open(assignment, 0, 1)).unwrap();
    let operations = encode_put(0, &[0; 16_000]).repeat(30);
    for _ in 0..2 {
        fixture.apply(&mut first, &operations).unwrap();
    }
    assert!(matches!(fixture.apply(&mut first, &operations), Err(Error::Overloaded { .. })));
    reset_slot(&mut fixture, assignment, 0);
    let (mut second, _) = fixture.open_with_fence(create_seat_open(assignment, 1, 2)).unwrap();
    assert_eq!(fixture.apply(&mut second, &encode_put(0, b"a")), Ok(Sequence(3)));
}
