//! Who gets a message, when, and who may send one.

use leasehold_protocol::limits::MAX_MESSAGE_BYTES;
use leasehold_protocol::wire::*;
use leasehold_protocol::*;

use crate::client::*;
use crate::lobby::{Lobby, create_sender_options};
use crate::programs::create_match;

/// Clients 0 and 1 hold the slots 1 and 2, client 2 is the owner, and client 3 a spectator.
fn start_clients(has_standby: bool) -> Lobby {
    let mut lobby = Lobby::start(|request| Delegate { has_standby, ..request });
    lobby.open_player(1);
    lobby.open_player(2);
    lobby.open_owner();
    lobby.open_spectator();
    lobby.clients.iter_mut().for_each(|client| client.responses.clear());
    lobby
}

fn send_message(
    lobby: &mut Lobby,
    client: usize,
    recipients: Recipients,
    payload: &[u8],
) -> Option<Error> {
    lobby
        .send_requests(client, &[ExecutorRequest::SendMessage { channel: 0, recipients, payload }]);
    match lobby.clients[client].responses.pop() {
        Some(Response::MessageAnswered { error, .. }) => error.map(|error| *error),
        response => panic!("expected MessageAnswered, not {response:?}"),
    }
}

fn create_call(number: u64, input: u8) -> ExecutorRequest<'static> {
    ExecutorRequest::Apply { channel: 0, number, operations: vec![CALL_MARKER, input].leak() }
}

/// Describes the messages and updates that each client has received since the last call.
fn take_deliveries(lobby: &mut Lobby) -> Vec<String> {
    let describe_response = |response| match response {
        Response::Update { .. } => Some("update".to_owned()),
        Response::Message { writer, payload, .. } => {
            let writer = writer.map(|slot| slot.to_string()).unwrap_or_default();
            Some(format!("{writer}:{}", payload.escape_ascii()))
        }
        _ => None,
    };
    let clients = lobby.clients.iter_mut();
    clients
        .map(|client| {
            Vec::from_iter(client.responses.drain(..).filter_map(describe_response)).join(" ")
        })
        .collect()
}

#[test]
fn delivers_a_message_only_to_its_recipients() {
    let mut lobby = start_clients(false);
    lobby.open_client(Open { writer: None, ..lobby.create_open(1, &create_sender_options()) });
    for (client, recipients, payload) in [
        (0, Recipients::EVERYONE, b"a"),
        (1, Recipients::from_slots(&[1, 9]).unwrap(), b"b"),
        (2, Recipients::OBSERVERS, b"c"),
        (2, Recipients::ALL_SLOTS, b"d"),
    ] {
        assert_eq!(send_message(&mut lobby, client, recipients, payload), None);
    }
    // A player's token without its slot is not one of the observers.
    assert_eq!(take_deliveries(&mut lobby), ["1:a 2:b :d", "1:a :d", "1:a :c", "1:a :c", ""]);
}

#[test]
fn sends_the_messages_of_a_call_after_its_update_and_none_if_it_fails() {
    let mut lobby = start_clients(false);
    lobby.send_requests(0, &[create_call(1, b'a'), create_call(2, b'x'), create_call(2, b'b')]);
    let deliveries = take_deliveries(&mut lobby);
    assert_eq!(deliveries[0], "update update");
    assert_eq!(deliveries[1..], ["update :a update :b"; 3]);
    lobby.open_player(3);
    lobby.open_player(4);
    assert_eq!(take_deliveries(&mut lobby)[0], r":\x04");
}

#[test]
fn holds_a_message_until_the_standby_has_acknowledged_what_precedes_it() {
    let mut lobby = start_clients(true);
    lobby.cluster.holds_streams = true;
    let message = ExecutorRequest::SendMessage {
        channel: 0,
        recipients: Recipients::EVERYONE,
        payload: b"m",
    };
    lobby.send_requests(0, &[create_call(1, b'a'), message]);
    assert_eq!(take_deliveries(&mut lobby), [""; 4]);
    lobby.cluster.holds_streams = false;
    lobby.run_blocks(1);
    assert_eq!(take_deliveries(&mut lobby)[1], "update :a 1:m");
}

#[test]
fn refuses_a_message_without_the_right_or_above_a_limit() {
    let mut lobby = start_clients(false);
    let caller = lobby.open_client(lobby.create_open(5, &TokenOptions::for_calls()));
    let without_slot =
        lobby.open_client(Open { writer: None, ..lobby.create_open(1, &create_sender_options()) });
    take_deliveries(&mut lobby);
    for client in [3, caller, without_slot] {
        let error = send_message(&mut lobby, client, Recipients::EVERYONE, b"a");
        assert!(matches!(error, Some(Error::Unauthorized(_))), "{error:?}");
    }
    let error = send_message(&mut lobby, 2, Recipients::EVERYONE, &[0; MAX_MESSAGE_BYTES + 1]);
    assert!(matches!(error, Some(Error::TooLarge { .. })), "{error:?}");
    assert_eq!(take_deliveries(&mut lobby), [""; 6]);
}

#[test]
fn charges_messages_to_the_rates_of_their_token() {
    for (transactions_per_s, bytes_per_s, expected_count) in [(10, 1_000_000, 21), (1000, 100, 3)] {
        let mut lobby = start_clients(false);
        let options = TokenOptions { transactions_per_s, bytes_per_s, ..create_sender_options() };
        let sender = lobby.open_client(lobby.create_open(4, &options));
        take_deliveries(&mut lobby);
        let errors = (0..100)
            .filter_map(|_| send_message(&mut lobby, sender, Recipients::EVERYONE, &[b'a'; 100]));
        assert_eq!(
            errors.filter(|error| error.get_code() == "overloaded").count(),
            100 - expected_count
        );
        assert_eq!(take_deliveries(&mut lobby)[0].split(' ').count(), expected_count);
        assert_eq!(send_message(&mut lobby, 0, Recipients::EVERYONE, b"other"), None);
    }
}

#[test]
fn encodes_a_message_for_each_channel_as_its_response() {
    let mut encoding = MessageEncoding::default();
    for (channel, writer) in [(0, None), (127, Some(0)), (128, Some(63)), (MAX_CHANNELS - 1, None)]
    {
        let mut output = Vec::new();
        encoding.set_message(writer, b"text");
        encoding.append_for_channel(channel, &mut output);
        assert_eq!(
            decode_value(&output),
            Ok(ExecutorResponse::Message { channel, writer, payload: b"text" })
        );
    }
}

/// Reports the messages that client 1 has received as consumed. Returns their writers.
fn consume_messages(lobby: &mut Lobby) -> Vec<Option<SlotIndex>> {
    let mut writers = Vec::new();
    while !lobby.clients[1].responses.is_empty() {
        if let Response::Message { writer, payload, .. } = lobby.clients[1].responses.remove(0) {
            writers.push(writer);
            let cost = get_update_cost(payload);
            lobby.send_requests(1, &[ExecutorRequest::Consumed { channel: 0, cost }]);
        }
    }
    writers
}

#[test]
fn discards_only_the_excess_of_a_players_messages_and_only_for_a_slow_recipient() {
    let (recipients, payload) = (Recipients::from_slots(&[2]).unwrap(), &[0; MAX_MESSAGE_BYTES]);
    for (delay_blocks, expected_count) in [(2, 21), (3, 8)] {
        let mut lobby = start_clients(false);
        let other = lobby.open_player(3);
        let send_large =
            |lobby: &mut Lobby| assert_eq!(send_message(lobby, 0, recipients, payload), None);
        (0..20).for_each(|_| send_large(&mut lobby));
        assert_eq!(send_message(&mut lobby, other, recipients, b"chat"), None);
        assert_eq!(send_message(&mut lobby, 2, recipients, payload), None);
        lobby.run_blocks(delay_blocks);
        send_large(&mut lobby);
        let (large, others): (Vec<_>, Vec<_>) =
            consume_messages(&mut lobby).into_iter().partition(|&writer| writer == Some(1));
        assert_eq!((large.len(), others), (expected_count, vec![Some(3), None]));

        // The first message is within the assured rate again.
        lobby.run_blocks(25);
        (0..2).for_each(|_| send_large(&mut lobby));
        assert_eq!(consume_messages(&mut lobby).len(), if expected_count == 8 { 1 } else { 2 });
        lobby.run_blocks(150);
        (0..2).for_each(|_| send_large(&mut lobby));
        assert_eq!(consume_messages(&mut lobby).len(), 2);
    }
}

#[test]
fn does_not_hold_a_message_for_a_tick_that_its_recipient_does_not_get() {
    let module = wat::parse_str(include_str!("lobby.wat")).unwrap();
    let period = Some(std::time::Duration::from_millis(100));
    let mut lobby = Lobby::start_with_module(&module, |_| create_match("m", &module, period));
    let (sender, open) = (lobby.open_player(1), lobby.create_open(2, &create_sender_options()));
    let fixture = &mut lobby.cluster.executors[lobby.clients[sender].executor];
    let recipient = fixture.open_channel(open).unwrap().0.connection;
    let crowd = [(); 200].map(|()| fixture.engine.open_connection(fixture.now));
    crowd.into_iter().chain([recipient]).for_each(|id| _ = fixture.receive_responses(id));
    let recipients = Recipients::from_slots(&[2]).unwrap();
    let message = ExecutorRequest::SendMessage { channel: 0, recipients, payload: b"m" };
    fixture.send_requests(lobby.clients[sender].connection, &[message]);
    let mut served = std::iter::from_fn(|| fixture.engine.poll_response_connection());
    assert!(served.any(|connection| connection == recipient));
}
