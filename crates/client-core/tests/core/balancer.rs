//! A client whose connections to the ledger reach any node. Node 0 leads.

use std::time::Duration;

use leasehold_client_core::{AddressScope, Credential, HandleOptions, Peer, Target};
use leasehold_protocol::wire::PublicAddresses;
use leasehold_protocol::{
    Access, Body, DelegationNumber, Effect, Height, HistoryQuery, NodeIndex, Query, Token,
    WatchFilter,
};

use crate::fixture::{Fixture, STEP};
use crate::steps::{create_delegation, send_receipt};

const SECOND: Duration = Duration::from_secs(1);

fn create_fixture(scope: AddressScope, nodes: &[NodeIndex]) -> Fixture {
    let mut fixture = Fixture::new();
    fixture.core.set_address_scope(scope);
    fixture.balanced_nodes.extend(nodes);
    fixture
}

fn start_submission(fixture: &mut Fixture) {
    let (key, body) = (fixture.key.clone(), Body::Revoke(vec![DelegationNumber(1)]));
    fixture.core.start_submission(fixture.now, key, body, Default::default());
}

/// Returns the nodes that have accepted a transaction since the last call.
fn take_receivers(fixture: &mut Fixture) -> Vec<NodeIndex> {
    let submissions = fixture.submissions.drain(..);
    submissions.map(|submission| fixture.reached_nodes[&submission.connection]).collect()
}

fn start_query(fixture: &mut Fixture, query: Query) {
    fixture.core.start_query(fixture.now, query, None, Default::default(), Default::default());
}

/// Returns the addresses of the open connections to servers other than ledger nodes.
fn list_addresses(fixture: &Fixture) -> Vec<&str> {
    let addresses = fixture.peers.values().filter_map(|peer| match peer {
        Peer::Ledger(_) => None,
        Peer::Executor { address, .. } | Peer::Relay(address) | Peer::Archive(address) => {
            Some(&**address)
        }
    });
    addresses.collect()
}

fn join_as_observer(fixture: &mut Fixture) {
    create_delegation(fixture, 1, 1);
    let token = Token {
        chain_id: fixture.core.get_chain_id(),
        signer: fixture.key.get_public_key(),
        valid_until_height: Height::MAX,
        access: Access::Observer { origin: DelegationNumber(1) },
    };
    let (target, credential) =
        (Target::Latest(DelegationNumber(1)), Credential::Token(token.sign(&fixture.key)));
    let options = HandleOptions { slot: None, ..HandleOptions::default() };
    fixture.core.open_handle(fixture.now, target, credential, options);
    fixture.advance_time(2 * STEP);
}

#[test]
fn writes_once_whichever_nodes_its_connections_reach() {
    // With `Direct`, the client has a list that is in another order, or that repeats one URL.
    for scope in [AddressScope::Proxy, AddressScope::Direct] {
        for nodes in [&[3][..], &[7], &[1, 2], &[1, 0, 2, 3, 4], &[4, 3, 2, 1, 0]] {
            for reads_first in [false, true] {
                let mut fixture = create_fixture(scope, nodes);
                if reads_first {
                    start_query(&mut fixture, Query::Parameters);
                    fixture.exchange_messages();
                }
                start_submission(&mut fixture);
                fixture.advance_time(SECOND / 2);
                let receivers = take_receivers(&mut fixture);
                assert_eq!(receivers.len(), 1, "{scope:?} {nodes:?} {reads_first}: {receivers:?}");
            }
        }
    }
}

#[test]
fn prefers_a_connection_that_has_reached_the_leader() {
    let mut fixture = create_fixture(AddressScope::Proxy, &[2, 3, 0, 4, 0]);
    for expected in [2, 0, 0] {
        start_submission(&mut fixture);
        fixture.advance_time(STEP);
        assert_eq!(take_receivers(&mut fixture), [expected]);
    }
}

#[test]
fn does_not_wait_for_a_connection_that_the_proxy_has_not_opened() {
    let mut fixture = create_fixture(AddressScope::Proxy, &[1]);
    start_submission(&mut fixture);
    fixture.exchange_messages();
    let submission = fixture.submissions.pop_front().unwrap();
    send_receipt(&mut fixture, &submission, Effect::Batch { failures: Vec::new() });
    fixture.advance_time(11 * SECOND);
    assert_eq!(fixture.count_ledger_connections(), 0);
    (fixture.balanced_nodes, fixture.unreachable_nodes) = ([2, 1, 1, 1, 1].into(), [2].into());
    start_submission(&mut fixture);
    fixture.exchange_messages();
    assert_eq!(take_receivers(&mut fixture), [1]);
}

#[test]
fn leaves_an_isolated_node_that_all_its_connections_have_reached() {
    for kind in ["write", "read", "watch"] {
        let mut fixture = create_fixture(AddressScope::Proxy, &[4]);
        fixture.isolated_nodes.insert(4);
        match kind {
            "write" => start_submission(&mut fixture),
            "read" => start_query(&mut fixture, Query::Parameters),
            _ => drop(fixture.core.start_watch(
                fixture.now,
                WatchFilter::Prefix(String::new()),
                None,
                Height(1),
            )),
        }
        fixture.advance_time(4 * SECOND);
        assert_eq!(fixture.count_ledger_connections(), 5, "{kind}");
        fixture.balanced_nodes = [1].into();
        fixture.advance_time(6 * SECOND);
        let served_count = fixture.submissions.len()
            + fixture.watches.len()
            + fixture.core.poll_reply().iter().len();
        assert_ne!(served_count, 0, "{kind}");
    }
}

#[test]
fn keeps_its_connections_while_a_transaction_waits_and_blocks_commit() {
    let mut fixture = create_fixture(AddressScope::Proxy, &[1, 2, 3]);
    start_submission(&mut fixture);
    fixture.advance_time(9 * SECOND);
    assert_eq!((fixture.connect_count, fixture.submissions.len()), (5, 1));
}

#[test]
fn uses_the_executors_address_for_its_scope() {
    let (private, path, url) = ("executor:1", "/executors/a", "https://game.example/a");
    for (scope, public, expected) in [
        (AddressScope::Proxy, None, private),
        (AddressScope::Proxy, Some(path), path),
        (AddressScope::Direct, Some(path), private),
        (AddressScope::Direct, Some(url), url),
        (AddressScope::Peer, Some(url), private),
    ] {
        let mut fixture = create_fixture(scope, &[]);
        fixture.public_address = public.map(str::to_owned);
        // The ledger names no relay, so an observer uses the executor.
        join_as_observer(&mut fixture);
        assert_eq!(list_addresses(&fixture), [expected], "{scope:?}");
    }
}

#[test]
fn follows_the_relays_that_the_ledger_names() {
    let mut fixture = create_fixture(AddressScope::Proxy, &[1]);
    fixture.public_addresses.relays = vec!["/relays/a".to_owned()];
    join_as_observer(&mut fixture);
    assert_eq!(list_addresses(&fixture), ["/relays/a"]);
    fixture.advance_time(SECOND);
    assert_eq!(fixture.count_ledger_connections(), 0);
    fixture.public_addresses.relays = vec!["/relays/b".to_owned()];
    let has_moved = (0..500).any(|_| {
        fixture.advance_time(STEP);
        list_addresses(&fixture) == ["/relays/b"]
    });
    assert!(has_moved);
}

#[test]
fn asks_each_archive_that_the_ledger_names_and_fails_at_once_without_any() {
    let mut fixture = create_fixture(AddressScope::Proxy, &[1]);
    let history =
        HistoryQuery::Records { prefix: String::new(), height: None, after_key: None, limit: 1 };
    start_query(&mut fixture, Query::History(history.clone()));
    fixture.exchange_messages();
    let error = fixture.core.poll_reply().unwrap().1.unwrap_err();
    assert_eq!(error.to_string(), leasehold_protocol::create_no_archive_error(&[]).to_string());
    let archives = ["/archives/a", "/archives/b"];
    fixture.public_addresses =
        PublicAddresses { archives: archives.map(str::to_owned).into(), relays: Vec::new() };
    start_query(&mut fixture, Query::History(history));
    fixture.advance_time(2 * SECOND);
    let mut addresses = list_addresses(&fixture);
    addresses.sort_unstable();
    assert_eq!(addresses, archives);
}

#[test]
fn fails_for_another_chain_only_if_no_connection_reaches_a_quorum() {
    for (nodes, is_fatal) in [(&[4, 4, 4, 4, 0, 1, 2, 3][..], false), (&[4], true)] {
        let mut fixture = create_fixture(AddressScope::Proxy, nodes);
        fixture.foreign_nodes.insert(4);
        start_submission(&mut fixture);
        fixture.advance_time(2 * SECOND);
        let code = fixture.core.poll_reply().map(|(_, reply)| reply.unwrap_err().get_code());
        assert_eq!(code, is_fatal.then_some("chain_mismatch"), "{nodes:?}");
        assert_eq!(fixture.submissions.is_empty(), is_fatal, "{nodes:?}");
    }
}

#[test]
fn gives_some_handshakes_more_time_after_a_timeout() {
    let mut fixture = create_fixture(AddressScope::Direct, &[0]);
    fixture.unreachable_nodes.insert(0);
    start_query(&mut fixture, Query::Parameters);
    fixture.advance_time(6 * SECOND);
    let connections = Vec::from_iter(fixture.peers.keys().copied());
    fixture.advance_time(5 * SECOND);
    let kept_count = connections.iter().filter(|id| fixture.peers.contains_key(id)).count();
    assert!((1..connections.len()).contains(&kept_count), "{kept_count} of {connections:?}");
}
