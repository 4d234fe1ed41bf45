//! Slow, dropped and missing paths between a client and a healthy executor.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use leasehold_client::{ConnectionState, Delegation, Event, EventStream, Transaction};
use leasehold_cluster::{Endpoint, LinkFaults, NodeId};
use leasehold_protocol::{EndReason, UNREACHABLE_REPORT_INTERVAL};
use rand::RngCore;

use crate::fixture::*;

/// 768 kbit/s.
const SLOW_BYTES_PER_S: u64 = 96_000;

fn start_fixture() -> Result<(Fixture, Arc<LinkFaults>)> {
    let fixture = Fixture::start(|options| {
        options.executor_count = 1;
        options.proxies.client_to_executor = true;
        options.proxies.client_to_ledger = true;
    })?;
    let link = fixture.cluster.get_client_link(NodeId::Executor(0))?;
    Ok((fixture, link))
}

fn list_large_keys() -> Vec<String> {
    (0..7).map(|index| format!("large/{index}")).collect()
}

/// Rewrites 448 KiB.
fn create_large_transaction() -> Transaction {
    list_large_keys().into_iter().fold(Transaction::new(), |transaction, key| {
        let mut value = vec![0; 64 * 1024];
        rand::rng().fill_bytes(&mut value);
        transaction.put(key, value)
    })
}

async fn assert_never_revoked(fixture: &Fixture, game: &Delegation) -> Result<()> {
    let info = fixture.client.get_delegation(game.get_placement().assignment.origin).await?;
    assert_eq!((info.revoke_height, info.end), (None, None));
    Ok(())
}

async fn wait_for_connection_state(stream: &EventStream) -> ConnectionState {
    let select = |_, event| if let Event::Connection(state) = event { Some(state) } else { None };
    wait_for_event(stream, select).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn opens_writes_and_reads_448_kib_over_a_slow_link_despite_a_shorter_timeout() -> Result<()> {
    let (fixture, link) = start_fixture()?;
    let builder = fixture.client.delegate("large").keys(list_large_keys());
    builder.transaction(create_large_transaction()).detached().await?;
    link.set_bandwidth(Some(SLOW_BYTES_PER_S));
    let client = fixture.client.with_timeout(Duration::from_secs(3));
    let game = with_timeout(client.attach("large")).await?;
    let applied = with_timeout(game.apply(create_large_transaction())).await?;
    assert_eq!(with_timeout(game.read()).await?.sequence, applied.sequence);
    assert_never_revoked(&fixture, &game).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn writes_and_reads_448_kib_over_slow_links_to_the_ledger() -> Result<()> {
    let (fixture, _) = start_fixture()?;
    for node in fixture.cluster.list_ledgers() {
        fixture.cluster.get_client_link(node)?.set_bandwidth(Some(SLOW_BYTES_PER_S));
    }
    fixture.client.write(create_large_transaction()).await?;
    let client = fixture.client.with_timeout(Duration::from_secs(3));
    let records = with_timeout(client.read(list_large_keys())).await?;
    assert!(records.iter().all(|record| record.value.is_some()));
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reconnects_when_a_connection_is_dropped_silently() -> Result<()> {
    let (fixture, link) = start_fixture()?;
    let stream = fixture.client.create_event_stream();
    let game = fixture.client.delegate("match").keys(["count"]).events(&stream, 0).await?;
    for count in 1..=3 {
        link.drop_open_connections();
        let applied = game.apply(create_increment("count"));
        assert_eq!(wait_for_connection_state(&stream).await, ConnectionState::Reconnecting);
        assert_eq!(with_timeout(applied).await?.sequence, count);
        assert_eq!(wait_for_connection_state(&stream).await, ConnectionState::Connected);
    }
    assert_never_revoked(&fixture, &game).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn hands_a_match_back_only_once_no_writer_reaches_its_executor() -> Result<()> {
    let (fixture, link) = start_fixture()?;
    let builder = fixture.client.delegate("match").keys(["count"]);
    let game = builder.checkpoint_interval(LONG_INTERVAL).auto_revoke(false).await?;
    let applied = game.apply(create_increment("count")).await?;

    // The first process is idle, and the second has no route.
    link.set_drops_new_connections(true);
    let attach = tokio::spawn(fixture.create_client()?.attach("match").slot(1).into_future());
    tokio::time::sleep(UNREACHABLE_REPORT_INTERVAL + Duration::from_secs(2)).await;
    assert_never_revoked(&fixture, &game).await?;

    link.drop_open_connections();
    assert_error_code(with_timeout(attach).await?, "stale_delegation");
    with_timeout(applied.committed()).await?;
    let end = fixture.client.get_delegation(game.get_number()).await?.end.expect("it has ended");
    assert_eq!((end.reason, end.is_reverted), (EndReason::Revoked, false));
    fixture.client.write(Transaction::new().expect_value("count", 1_u64.to_le_bytes())).await?;
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn tells_a_spectator_of_a_dead_executor_before_the_delegation_ends() -> Result<()> {
    let fixture = Fixture::start(|_| {})?;
    let game = fixture.client.delegate("match").keys(["count"]).auto_resume(true).await?;
    let guest = fixture.create_keyless_client()?;
    let stream = guest.create_event_stream();
    let token = game.issue_observer_token(TIMEOUT * 10)?;
    let spectator = guest.join(token).events(&stream, 0).await?;
    fixture.cluster.kill_node(fixture.find_executor(&game))?;
    let first_state = wait_for_event(&stream, |_, event| match event {
        Event::Connection(state) => Some(Some(state)),
        Event::Ended(_) => Some(None),
        _ => None,
    });
    assert_eq!(first_state.await, Some(ConnectionState::Reconnecting));
    assert_eq!(wait_for_connection_state(&stream).await, ConnectionState::Connected);
    assert_ne!(spectator.get_number(), spectator.get_placement().assignment.origin);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn moves_a_match_with_reassign_off_an_unreachable_executor() -> Result<()> {
    let fixture = Fixture::start(|options| options.proxies.client_to_executor = true)?;
    let builder = fixture.client.delegate("match").keys(["count"]).reassign(true);
    let game = builder.checkpoint_interval(LONG_INTERVAL).await?;
    let (applied, first) = (game.apply(create_increment("count")).await?, game.get_number());
    let _partition = fixture.cluster.isolate_from_clients(fixture.find_executor(&game))?;
    assert_eq!(with_timeout(game.apply(create_increment("count"))).await?.sequence, 2);
    with_timeout(applied.committed()).await?;
    let end = fixture.client.get_delegation(first).await?.end.expect("it has ended");
    assert_eq!((end.reason, end.is_reverted), (EndReason::Moved, false));
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn follows_a_promotion_without_reaching_the_ledger() -> Result<()> {
    let fixture = Fixture::start(|options| options.proxies.client_to_ledger = true)?;
    let game = fixture.client.delegate("match").keys(["count"]).standby(true).await?;
    let standby = with_timeout(async {
        loop {
            match game.get_standby() {
                Some(standby) => return standby,
                None => tokio::time::sleep(Duration::from_millis(20)).await,
            }
        }
    })
    .await;
    let ledgers: Vec<_> = fixture.cluster.list_ledgers().map(Endpoint::from).collect();
    let _partition = fixture.cluster.partition(&ledgers, &[Endpoint::Clients])?;
    let first = game.apply(create_increment("count")).await?;
    fixture.cluster.pause_node(fixture.find_executor(&game))?;
    let second = with_timeout(game.apply(create_increment("count"))).await?;
    assert_eq!((second.delegation, second.sequence), (first.delegation, first.sequence + 1));
    assert_eq!(game.get_placement().executor, standby);
    with_timeout(first.committed()).await?;
    Ok(())
}
