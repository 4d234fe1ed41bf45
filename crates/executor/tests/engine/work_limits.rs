//! The bounds on the work and the memory that one read of a connection causes.

use std::time::Duration;

use leasehold_protocol::limits::MAX_RECORD_BYTES;
use leasehold_protocol::wire::*;
use leasehold_protocol::*;

use crate::client::*;
use crate::fixture::*;
use crate::tokens::create_player_open;

#[test]
fn frames_of_one_read_share_one_turn() {
    const OPEN_COUNT: usize = 100;
    let mut fixture = Fixture::new();
    let open = create_open(fixture.delegate("m", 1));
    let mut token = open.token.to_vec();
    *token.last_mut().unwrap() ^= 1;
    let frame = encode_value(&ExecutorRequest::Open(Open { token: token.into(), ..open }.into()));
    let (connection, now) = (fixture.engine.open_connection(fixture.now), fixture.now);
    for _ in 0..OPEN_COUNT {
        fixture.engine.handle_client_payload(connection, &frame, Duration::ZERO, now);
    }
    fixture.engine.record_input(connection, OPEN_COUNT * frame.len(), now);
    assert_eq!(fixture.receive_responses(connection).len(), 4);
    fixture.run_blocks(1);
    assert_eq!(fixture.receive_responses(connection).len(), OPEN_COUNT - 4);
}

#[test]
fn large_update_waits_for_other_clients_and_closes_the_subscribers_beyond_its_limit() {
    let mut fixture = Fixture::new();
    let assignment = fixture.delegate("m", 1);
    let writer = fixture.open_writer(assignment).connection;
    let open =
        Open { writer: None, subscription: Some(Default::default()), ..create_open(assignment) };
    let subscribers = [(); 200].map(|()| fixture.open_channel(open.clone()).unwrap().0.connection);
    let operations = &encode_put(0, &[1; MAX_RECORD_BYTES]).repeat(8);
    fixture.send_requests(writer, &[ExecutorRequest::Apply { channel: 0, number: 1, operations }]);
    assert_eq!(fixture.receive_responses(writer), []);
    fixture.engine.run_tasks(fixture.now);
    let responses = fixture.receive_responses(writer);
    assert!(matches!(responses[..], [Response::Applied { .. }]), "{responses:?}");

    let mut delta = Vec::new();
    let mut expected = UpdateWriter::new(&mut delta);
    (0..8).for_each(|_| expected.write_value(0, None, Some(&[1; MAX_RECORD_BYTES])));
    let served_count = (96 << 20) / get_update_cost(&delta) as usize;
    for (index, connection) in subscribers.into_iter().enumerate() {
        let [response] = &fixture.receive_responses(connection)[..] else { panic!("{index}") };
        let expected = (index >= served_count).then_some(CloseReason::Error(Error::SlowConsumer));
        assert_eq!(find_close_reason(response), expected, "{index}");
    }
}

#[test]
fn turn_counts_the_keys_that_the_check_of_a_growing_put_compares() {
    const PUT_COUNT: u64 = 100;
    let mut fixture = Fixture::new();
    let prefixes = KeyList::new(["m/units/"]).unwrap();
    let assignment = fixture.delegate_with(Delegate { prefixes, ..create_delegate("m", 1) });
    let keys = Vec::from_iter((0..800).map(|index| format!("m/units/{index}")));
    let mut creation = Vec::new();
    KeyPreamble { names: keys.iter().map(String::as_str).collect(), ..KeyPreamble::default() }
        .encode(&mut creation);
    (FIRST_NAMED_ID..).take(keys.len()).for_each(|id| creation.extend(encode_put(id, b"1")));
    let mut owner = fixture.open_writer(assignment);
    fixture.apply(&mut owner, &creation).unwrap();
    fixture.run_blocks(5);

    let prefixes = (0..64).map(|index| format!("m/units/x{index}")).collect();
    let rule = Rule::put(KeySet { keys: vec!["m/0".to_owned()], prefixes });
    let scope = TokenOptions::from_rules([rule]).to_scope().unwrap();
    let player = fixture.open_channel(create_player_open(assignment, 1, scope)).unwrap().0;
    let puts =
        Vec::from_iter((0..PUT_COUNT).map(|index| encode_put(0, &vec![0; 100 + index as usize])));
    let requests =
        Vec::from_iter((puts.iter().zip(1..)).map(|(operations, number)| ExecutorRequest::Apply {
            channel: 0,
            number,
            operations,
        }));
    let find_last_number = |fixture: &mut Fixture| {
        fixture.receive_responses(player.connection).into_iter().rev().find_map(|it| match it {
            Response::Applied { number, .. } => Some(number),
            _ => None,
        })
    };
    fixture.send_requests(player.connection, &requests);
    assert_eq!(find_last_number(&mut fixture), Some(1));
    fixture.run_blocks(1);
    assert_eq!(find_last_number(&mut fixture), Some(PUT_COUNT));
}
