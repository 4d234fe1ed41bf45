//! What the holder of a token can and cannot do.

use std::time::Duration;

use leasehold_protocol::limits::{MAX_DELEGATION_BYTES, MAX_RECORD_BYTES};
use leasehold_protocol::wire::*;
use leasehold_protocol::*;

use crate::client::*;
use crate::fixture::*;

/// Allows `Put` on the record `m/{index}`, with the default limits.
fn create_scope(index: usize) -> Scope {
    let key = format!("m/{index}");
    TokenOptions::from_rules([Rule::put(key.clone())]).to_scope().unwrap()
}

pub fn create_player_open(assignment: Assignment, slot: SlotIndex, scope: Scope) -> Open {
    let access = Access::Writer { origin: assignment.origin, slot, scope };
    let token = sign_token(&get_owner_key(), access, Height::MAX);
    let writer = Some(SlotClaim { slot, ..create_claim(1, 1) });
    Open { token, writer, ..create_open(assignment) }
}

/// Returns how many transactions apply at one instant. The next is refused as overload.
fn count_admitted(fixture: &mut Fixture, writer: &mut Writer, operations: &[u8]) -> usize {
    let is_admitted = |_: &usize| match fixture.apply(writer, operations) {
        Ok(_) => true,
        Err(Error::Overloaded { .. }) => false,
        Err(error) => panic!("expected Overloaded, not {error:?}"),
    };
    (0..10_000).take_while(is_admitted).count()
}

fn is_unauthorized(reason: &CloseReason) -> bool {
    matches!(reason, CloseReason::Error(Error::Unauthorized(_)))
}

#[test]
fn keeps_slot_epochs_for_the_owner_and_other_slots_when_one_token_opens_without_end() {
    let mut fixture = Fixture::new();
    let assignment = fixture.delegate("m", 1);
    let tokens = [1, 2].map(|slot| {
        let scope = create_scope(0);
        let access = Access::Writer { origin: assignment.origin, slot, scope };
        sign_token(&get_owner_key(), access, Height::MAX)
    });
    let base = create_open(assignment);
    let mut open_slot = |slot: u8, holder_id| {
        let writer = Some(SlotClaim { slot, ..create_claim(holder_id, 1) });
        let token = tokens[usize::from(slot) - 1].clone();
        fixture.open_with_fence(Open { token, writer, ..base.clone() }).is_ok()
    };
    assert_eq!((0..).take_while(|&holder_id| open_slot(1, holder_id)).count(), 768);
    assert!(open_slot(2, 0));
    fixture.open_writer(assignment);
}

#[test]
fn refuses_tokens_beyond_their_scope() {
    let mut fixture = Fixture::new();
    let (assignment, other) = (fixture.delegate("m", 2), fixture.delegate("n", 1));
    let scope = create_scope(1);
    let create_access = |origin, slot| Access::Writer { origin, slot, scope: scope.clone() };
    let valid = sign_token(&get_owner_key(), create_access(assignment.origin, 0), Height(100));
    let mut forged = valid.to_vec();
    *forged.last_mut().unwrap() ^= 1;
    for token in [
        forged.into(),
        sign_token(&create_key(9), Access::Owner { lease: assignment.lease }, Height(100)),
        sign_token(&get_owner_key(), create_access(assignment.origin, 0), Height(1)),
        sign_token(&get_owner_key(), create_access(other.origin, 0), Height(100)),
        sign_token(&get_owner_key(), create_access(assignment.origin, 1), Height(100)),
        sign_token(&get_owner_key(), Access::Observer { origin: assignment.origin }, Height(100)),
    ] {
        let result = fixture.open_channel(Open { token, ..create_open(assignment) });
        assert!(matches!(result, Err(Error::Unauthorized(_))));
    }
    let (mut writer, _) =
        fixture.open_channel(Open { token: valid, ..create_open(assignment) }).unwrap();
    assert!(matches!(
        fixture.apply(&mut writer, &encode_put(0, b"a")),
        Err(Error::Unauthorized(_))
    ));
    assert!(matches!(fixture.finish(&mut writer, &[]), Err(Error::Unauthorized(_))));
    assert_eq!(fixture.apply(&mut writer, &encode_put(1, b"a")), Ok(Sequence(1)));
}

#[test]
fn closes_open_channels_whose_tokens_become_invalid() {
    let mut fixture = Fixture::new();
    let administer = |change| Body::Administer { principal: "owner".into(), changes: vec![change] };
    let second_key = create_key(3);
    fixture.submit(administer(PrincipalChange::AddKey(second_key.get_public_key()))).unwrap();
    let assignment = fixture.delegate("m", 1);
    let height = fixture.state.get_height();
    let tokens = [(0, 1, height), (1, 1, Height(1000)), (2, 3, Height(1000)), (3, 1, Height(1000))];
    let [expiring, closed, withdrawn, mut kept] = tokens.map(|(slot, key_seed, valid_until)| {
        let scope = create_scope(0);
        let access = Access::Writer { origin: assignment.origin, slot, scope };
        let token = sign_token(&create_key(key_seed), access, valid_until);
        let writer = Some(SlotClaim { slot, ..create_claim(1, 1) });
        fixture.open_channel(Open { token, writer, ..create_open(assignment) }).unwrap().0
    });
    fixture.run_blocks(1);
    assert!(is_unauthorized(&fixture.expect_close(&expiring)));
    fixture.submit(Body::CloseSlots { delegation: assignment.number, slots: 1 << 1 }).unwrap();
    assert!(is_unauthorized(&fixture.expect_close(&closed)));
    fixture.submit(administer(PrincipalChange::RemoveKey(second_key.get_public_key()))).unwrap();
    assert!(is_unauthorized(&fixture.expect_close(&withdrawn)));
    assert_eq!(fixture.apply(&mut kept, &encode_put(0, b"a")), Ok(Sequence(1)));
}

#[test]
fn accepts_an_owners_token_only_for_its_lease_and_until_it_expires() {
    let mut fixture = Fixture::new();
    let assignment = fixture.delegate("m", 1);
    let height = fixture.state.get_height();
    let create_owner_open = |lease| {
        let token = sign_token(&get_owner_key(), Access::Owner { lease }, height);
        Open { token, ..create_open(assignment) }
    };
    // The open names the token's lease too, as a host that replays the token could.
    let lease = LeaseId(assignment.lease.0 + 1);
    let replayed =
        Open { assignment: Assignment { lease, ..assignment }, ..create_owner_open(lease) };
    let stale = Error::StaleDelegation(assignment.number);
    assert_eq!(fixture.open_channel(replayed).err(), Some(stale));
    assert!(matches!(fixture.open_channel(create_owner_open(lease)), Err(Error::Unauthorized(_))));

    let (mut writer, _) = fixture.open_channel(create_owner_open(assignment.lease)).unwrap();
    fixture.run_blocks(1);
    let expired = Error::Expired { valid_until_height: height, height: height + 1 };
    assert_eq!(fixture.open_channel(create_owner_open(assignment.lease)).err(), Some(expired));
    assert!(fixture.apply(&mut writer, &encode_put(0, b"a")).is_ok());
}

#[test]
fn leaves_the_owner_room_for_a_full_record_whatever_a_token_puts() {
    let mut fixture = Fixture::new();
    let record_count = MAX_DELEGATION_BYTES / MAX_RECORD_BYTES;
    let assignment = fixture.delegate("m", record_count + 1);
    let mut owner = fixture.open_writer(assignment);
    let put_full = |record| encode_put(record as RecordIndex, &[1; MAX_RECORD_BYTES]);
    let (mut player, _) =
        fixture.open_channel(create_player_open(assignment, 1, create_scope(0))).unwrap();
    assert!(matches!(fixture.apply(&mut player, &put_full(0)), Err(Error::TooLarge { .. })));
    for record in 1..record_count {
        fixture.apply(&mut owner, &put_full(record)).unwrap();
    }
    let result = fixture.apply(&mut player, &encode_put(0, b"a"));
    assert!(matches!(result, Err(Error::TooLarge { .. })));
    fixture.apply(&mut owner, &put_full(record_count)).unwrap();
}

#[test]
fn limits_the_rate_of_a_slot_across_connections_and_tokens() {
    let mut fixture = Fixture::new();
    let assignment = fixture.delegate("m", 2);
    let (small, large) = (encode_put(0, b"a"), encode_put(0, &[1; 16 * 1024 - 5]));
    let open = create_player_open(assignment, 1, create_scope(0));
    let (mut player, _) = fixture.open_channel(open).unwrap();
    // Two seconds of the rate, and the transaction that empties the bucket.
    assert_eq!(count_admitted(&mut fixture, &mut player, &small), 501);

    fixture.engine.close_connection(player.connection);
    let mut open = create_player_open(assignment, 1, Scope { may_finish: true, ..create_scope(0) });
    open.writer = Some(SlotClaim { slot: 1, ..create_claim(2, 1) });
    let (mut player, _) = fixture.open_with_fence(open).unwrap();
    assert_eq!(count_admitted(&mut fixture, &mut player, &small), 0);
    fixture.advance_time(Duration::from_millis(100));
    assert_eq!(count_admitted(&mut fixture, &mut player, &small), 25);

    let open = create_player_open(assignment, 2, create_scope(0));
    let (mut other_player, _) = fixture.open_channel(open).unwrap();
    assert_eq!(count_admitted(&mut fixture, &mut other_player, &large), 33);
    let mut owner = fixture.open_writer(assignment);
    assert_eq!(count_admitted(&mut fixture, &mut owner, &small), 10_000);
}

#[test]
fn charges_the_transactions_that_it_refuses_to_the_rate() {
    let mut fixture = Fixture::new();
    let assignment = fixture.delegate("m", 2);
    let (mut player, _) =
        fixture.open_channel(create_player_open(assignment, 1, create_scope(0))).unwrap();
    let codes: Vec<_> = (0..502)
        .map(|_| fixture.apply(&mut player, &encode_put(1, b"a")).unwrap_err().get_code())
        .collect();
    assert_eq!(codes[500..], ["unauthorized", "overloaded"]);
}

#[test]
fn limits_the_snapshots_of_a_token_across_opens_and_reads() {
    let mut fixture = Fixture::new();
    let assignment = fixture.delegate("m", 1);
    let mut owner = fixture.open_writer(assignment);
    fixture.apply(&mut owner, &encode_put(0, &[1; MAX_RECORD_BYTES])).unwrap();
    let create_observer_open = |valid_until_height| {
        let access = Access::Observer { origin: assignment.origin };
        let token = sign_token(&get_owner_key(), access, valid_until_height);
        Open { token, writer: None, ..create_open(assignment) }
    };
    let (observer, _) = fixture.open_channel(create_observer_open(Height(1000))).unwrap();
    let read_once = |_| {
        fixture.send_requests(observer.connection, &[ExecutorRequest::Read { channel: 0 }]);
        find_close_reason(&fixture.receive_responses(observer.connection)[0])
    };
    let reason = (0..256).find_map(read_once);
    assert!(matches!(reason, Some(CloseReason::Error(Error::Overloaded { .. }))));
    let reopened = fixture.open_channel(create_observer_open(Height(1000)));
    assert!(matches!(reopened, Err(Error::Overloaded { .. })));
    assert!(fixture.open_channel(create_observer_open(Height(1001))).is_ok());
    fixture.advance_time(Duration::from_millis(100));
    assert!(fixture.open_channel(create_observer_open(Height(1000))).is_ok());
}

#[test]
fn replaces_only_the_silent_observers_of_the_same_token_at_the_limit() {
    let mut fixture = Fixture::new();
    let assignment = fixture.delegate("m", 1);
    let create_observer_open = |slot| {
        let token = create_player_open(assignment, slot, create_scope(0)).token;
        Open { token, writer: None, ..create_open(assignment) }
    };
    let [live, silent, _, _, other] =
        [1, 1, 1, 1, 2].map(|slot| fixture.open_channel(create_observer_open(slot)).unwrap().0);
    let result = fixture.open_channel(create_observer_open(1));
    assert!(matches!(result, Err(Error::TooLarge { .. })));
    fixture.run_blocks(8);
    fixture.send_requests(live.connection, &[ExecutorRequest::Ping]);
    let opens = (0..4).take_while(|_| fixture.open_channel(create_observer_open(1)).is_ok());
    assert_eq!(opens.count(), 3);
    assert!(matches!(fixture.expect_close(&silent), CloseReason::Error(Error::Overloaded { .. })));
    for observer in [live, other] {
        let responses = fixture.receive_responses(observer.connection);
        assert!(responses.iter().all(|response| find_close_reason(response).is_none()));
    }
}

#[test]
fn keeps_observer_channels_for_the_owner_and_other_tokens() {
    let mut fixture = Fixture::new();
    let assignment = fixture.delegate("m", 1);
    let mut count_opens = |token: bytes::Bytes| {
        let open = Open { token, writer: None, ..create_open(assignment) };
        (0..2000).take_while(|_| fixture.open_channel(open.clone()).is_ok()).count()
    };
    let access = Access::Observer { origin: assignment.origin };
    assert_eq!(count_opens(create_player_open(assignment, 1, create_scope(0)).token), 4);
    assert_eq!(count_opens(sign_token(&get_owner_key(), access.clone(), Height(1000))), 768);
    assert_eq!(count_opens(sign_token(&get_owner_key(), access, Height(1001))), 4);
    assert_eq!(count_opens(create_open(assignment).token), 1024);
}

#[test]
fn admits_a_relay_although_another_host_has_all_channels_of_its_token() {
    let mut fixture = Fixture::new();
    let assignment = fixture.delegate("m", 1);
    let access = Access::Observer { origin: assignment.origin };
    let token = sign_token(&get_owner_key(), access, Height(1000));
    let open = Open { token, writer: None, ..create_open(assignment) };
    let observers = Vec::from_iter(std::iter::from_fn(|| fixture.open_channel(open.clone()).ok()));
    for (observer, _) in &observers {
        fixture.engine.set_connection_host(observer.connection, 1);
    }
    let (relay, _) = fixture.open_channel(open.clone()).unwrap();
    let reason = fixture.expect_close(&observers[767].0);
    assert!(matches!(reason, CloseReason::Error(Error::Overloaded { .. })), "{reason:?}");

    let connection = observers[767].0.connection;
    fixture.send_requests(connection, &[ExecutorRequest::Open(Box::new(open))]);
    fixture.engine.run_tasks(fixture.now);
    let responses = fixture.receive_responses(connection);
    assert!(
        responses.iter().any(|response| find_close_reason(response).is_some()),
        "{responses:?}"
    );
    let responses = fixture.receive_responses(relay.connection);
    assert!(responses.iter().all(|response| find_close_reason(response).is_none()));
}

#[test]
#[should_panic(expected = "bug 427")]
fn admits_a_relay_although_each_channel_of_its_token_has_another_host() {
    let [is_admitted_below_limit, is_admitted_at_limit] = [767, 768].map(|host_count| {
        let mut fixture = Fixture::new();
        let assignment = fixture.delegate("m", 1);
        let access = Access::Observer { origin: assignment.origin };
        let token = sign_token(&get_owner_key(), access, Height(1000));
        let open = Open { token, writer: None, ..create_open(assignment) };
        for host_id in 1..=host_count {
            let (observer, _) = fixture.open_channel(open.clone()).unwrap();
            fixture.engine.set_connection_host(observer.connection, host_id);
        }
        fixture.open_channel(open).is_ok()
    });
    assert!(is_admitted_below_limit);
    assert!(is_admitted_at_limit, "bug 427");
}

#[test]
fn opens_no_channel_for_a_delayed_token() {
    let mut fixture = Fixture::new();
    let assignment = fixture.delegate("m", 1);
    let (origin, delay_ms) = (assignment.origin, std::num::NonZeroU32::MIN);
    let token =
        sign_token(&get_owner_key(), Access::DelayedObserver { origin, delay_ms }, Height(100));
    for writer in [None, Some(create_claim(1, 1))] {
        let open = Open { token: token.clone(), writer, ..create_open(assignment) };
        assert!(matches!(fixture.open_channel(open), Err(Error::Unauthorized(_))));
    }
}
