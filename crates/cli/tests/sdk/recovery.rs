//! Handles whose executor fails.

use std::time::Duration;

use anyhow::Result;
use leasehold_client::protocol::{EndReason, Sequence};
use leasehold_client::{Error, Event, Rule, TokenOptions, Transaction, TransactionBuffer};
use leasehold_cluster::{Endpoint, NodeId};
use tokio::task::JoinSet;

use crate::fixture::{
    Fixture, LONG_INTERVAL, TIMEOUT, assert_error_code, commit_transaction, create_increment,
    wait_for_event, with_timeout,
};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn rolls_back_to_the_checkpoint_and_continues_or_reports_a_conflict() -> Result<()> {
    let fixture = Fixture::start(|_| {})?;
    let client = &fixture.client;
    let delegate = |name: &str, keys: [&str; 2]| {
        client.delegate(name).keys(keys).executor("executor-1").checkpoint_interval(LONG_INTERVAL)
    };
    let game = delegate("match", ["count", "score"]).auto_resume(true).await?;
    let traded = delegate("traded", ["item", "gold"]).await?;
    let token = game.issue_token(1, &TokenOptions::from_rules([Rule::increase("score")]))?;
    let player = fixture.create_keyless_client()?.join(token.clone()).await?;
    commit_transaction(&game, create_increment("count")).await?;
    let lost = [
        game.apply(create_increment("count")).await?,
        player.apply(create_increment("score")).await?,
    ];
    let lost_trade = traded.apply(create_increment("gold")).await?;
    let first_number = game.get_number();

    fixture.cluster.kill_node(NodeId::Executor(0))?;
    let unacknowledged = game.apply(create_increment("count"));
    assert_error_code(with_timeout(unacknowledged).await, "rolled_back");
    for applied in lost {
        let Err(Error::RolledBack(rollback)) = with_timeout(applied.committed()).await else {
            panic!("an uncommitted transaction must be rolled back");
        };
        let state = &rollback.state;
        assert_eq!((rollback.delegation, state.sequence), (first_number, Sequence(1)));
        assert_eq!((state.get_integer("count"), state.get_value("score")), (Some(1), None));
    }

    // Both writers continue on the successor, but only after they have taken the kept state.
    for (handle, key) in [(&game, "count"), (&player, "score")] {
        assert_error_code(handle.apply(create_increment(key)).await, "rolled_back");
        assert!(handle.acknowledge_rollback().is_some());
        assert_ne!(
            with_timeout(handle.apply(create_increment(key))).await?.delegation,
            first_number
        );
    }
    let rejoined = fixture.create_keyless_client()?.join(token).await?;
    let state = rejoined.get_snapshot();
    assert_eq!((state.get_integer("count"), state.get_integer("score")), (Some(2), Some(1)));

    assert_error_code(lost_trade.committed().await, "rolled_back");
    client.write(Transaction::new().put("item", "sold")).await?;
    let Err(Error::Conflict(conflict)) = traded.resume().await else {
        panic!("a resume after a direct write must conflict");
    };
    assert_eq!(conflict.changed_keys, ["item"]);
    let records = &conflict.records;
    assert_eq!((records.get_value("item"), records.get_value("gold")), (Some(&b"sold"[..]), None));
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn replays_guarded_transactions_across_two_executor_failures() -> Result<()> {
    let fixture = Fixture::start(|options| options.executor_count = 3)?;
    let (client, stream) = (&fixture.client, fixture.client.create_event_stream());
    let builder = client.delegate("match").keys(["count"]).checkpoint_interval(LONG_INTERVAL);
    let game = builder.replay(true).events(&stream, 0).await?;
    assert_error_code(
        game.issue_token(1, &TokenOptions::from_rules([Rule::increase("count")])),
        "invalid",
    );
    commit_transaction(&game, create_increment("count")).await?;

    let mut outcomes = Vec::new();
    for expected_last in [4, 8] {
        for _ in 0..3 {
            let version = game.read().await?.get_version("count").expect("the record exists");
            let guarded = Transaction::new().expect_version("count", version).add("count", 1);
            outcomes.push(game.apply(guarded).await?);
        }
        fixture.cluster.kill_node(fixture.find_executor(&game))?;
        outcomes.push(with_timeout(game.apply(create_increment("count"))).await?);
        let replayed = wait_for_event(&stream, |_, event| match event {
            Event::Replayed { first, last, .. } => Some((first, last)),
            Event::RolledBack { .. } | Event::Rejected { .. } => panic!("received {event:?}"),
            _ => None,
        });
        assert_eq!(replayed.await, (2, expected_last));
    }
    assert_eq!(game.finish(Transaction::new()).await?.sequence, 10);
    for applied in outcomes {
        applied.committed().await?;
    }
    assert_eq!(fixture.read_integer("count").await?, 9);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn bounds_the_replay_buffer_and_rolls_back_when_a_replay_is_impossible() -> Result<()> {
    let fixture = Fixture::start(|_| {})?;
    let client = &fixture.client;
    let delegate = |name: &str| {
        let builder = client.delegate(name).keys([name]).executor("executor-1");
        builder.checkpoint_interval(LONG_INTERVAL).replay(true)
    };
    let bounded = delegate("bounded").buffer_bytes(1000).await?;
    let changed = delegate("changed").auto_resume(false).await?;
    let expired =
        delegate("expired").auto_resume(false).replay_timeout(Duration::from_secs(1)).await?;
    let shared = delegate("shared").await?;
    let second_writer = client.attach("shared").slot(1).await?;
    second_writer.apply(create_increment("shared")).await?;
    let lost = [
        changed.apply(create_increment("changed")).await?,
        expired.apply(create_increment("expired")).await?,
        shared.apply(create_increment("shared")).await?,
    ];

    fixture.cluster.kill_node(NodeId::Executor(0))?;
    let mut tick = TransactionBuffer::new();
    tick.add(0, 1);
    let accepted_count = (0..1000).take_while(|_| bounded.submit(&tick).is_ok()).count() as u64;
    assert!(matches!(bounded.submit(&tick), Err(Error::BufferFull { limit: 1000, .. })));

    with_timeout(client.wait_until_writable(["changed"])).await?;
    client.write(Transaction::new().add("changed", 7)).await?;
    for applied in lost {
        assert_error_code(with_timeout(applied.committed()).await, "rolled_back");
    }
    assert_eq!(with_timeout(changed.wait_until_closed()).await.get_code(), "resume_conflict");
    assert_eq!(expired.resume().await?.get_integer("expired"), Some(0));
    assert_eq!(shared.read().await?.get_integer("shared"), Some(0));

    // The full buffer requested a checkpoint, long before the interval, and that empties it.
    with_timeout(async {
        while bounded.submit(&tick).is_err() {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    })
    .await;
    bounded.finish(Transaction::new()).await?;
    assert_eq!(fixture.read_integer("bounded").await?, accepted_count + 1);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn revokes_and_resumes_elsewhere_when_an_executor_is_cut_off_from_its_clients() -> Result<()>
{
    // More than one write's worth, so that the report needs several transactions.
    const MATCH_COUNT: u64 = 100;
    let fixture = Fixture::start(|options| options.proxies.client_to_executor = true)?;
    let (client, stream) = (&fixture.client, fixture.client.create_event_stream());
    let mut openings = JoinSet::new();
    for index in 0..MATCH_COUNT {
        let builder = client.delegate(format!("match/{index}")).keys([format!("count/{index}")]);
        openings.spawn(
            builder.executor("executor-1").replay(true).events(&stream, index).into_future(),
        );
    }
    let games = openings.join_all().await.into_iter().collect::<Result<Vec<_>, _>>()?;
    let count_once =
        |game: &leasehold_client::Delegation| create_increment(game.get_keys().get_key(0));

    // The executor applies these, but its acknowledgements are lost.
    let executor = [Endpoint::Node(NodeId::Executor(0))];
    let _partition = fixture.cluster.partition_one_way(&executor, &[Endpoint::Clients])?;
    let unacknowledged: Vec<_> = games.iter().map(|game| game.apply(count_once(game))).collect();
    let mut ended_count = 0;
    wait_for_event(&stream, |_, event| {
        let Event::Ended(info) = event else { return None };
        assert_eq!(info.end.as_ref().map(|end| end.reason), Some(EndReason::Revoked));
        ended_count += 1;
        (ended_count == MATCH_COUNT).then_some(())
    })
    .await;
    for (game, result) in games.iter().zip(unacknowledged) {
        assert_eq!(with_timeout(result).await?.sequence, 1);
        assert_eq!(with_timeout(game.apply(count_once(game))).await?.sequence, 2);
        assert_eq!(game.get_placement().executor, "executor-2");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn continues_on_the_same_delegation_after_a_ledger_outage() -> Result<()> {
    let fixture = Fixture::start(|_| {})?;
    let cluster = &fixture.cluster;
    let game = fixture.client.delegate("match").keys(["count"]).await?;
    let (number, ledgers) = (game.get_number(), cluster.list_ledgers().collect::<Vec<_>>());
    cluster.kill_nodes(&ledgers)?;

    // The executor suspends itself when its lease can no longer be confirmed.
    let mut outcomes = Vec::new();
    let deadline = std::time::Instant::now() + TIMEOUT;
    let held = loop {
        let mut result = Box::pin(game.apply(create_increment("count")));
        match tokio::time::timeout(Duration::from_secs(2), &mut result).await {
            Ok(applied) => outcomes.push(applied?),
            Err(_) => break result,
        }
        assert!(std::time::Instant::now() < deadline, "the executor never suspended itself");
        tokio::time::sleep(Duration::from_millis(50)).await;
    };
    ledgers.iter().try_for_each(|&node| cluster.restart_node(node))?;
    outcomes.push(with_timeout(held).await?);
    let applied_count = outcomes.len() as u64;
    for applied in outcomes {
        assert_eq!(with_timeout(applied.committed()).await?.delegation, number);
    }
    assert_eq!(fixture.read_integer("count").await?, applied_count);
    Ok(())
}
