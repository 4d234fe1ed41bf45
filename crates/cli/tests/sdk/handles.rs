//! Handles on healthy executors.

use std::collections::VecDeque;
use std::time::Duration;

use anyhow::Result;
use leasehold_client::protocol::{AbandonCause, OperationKind, Outcome, Token, parse_token};
use leasehold_client::{Client, Error, Event, TokenOptions, Transaction, TransactionBuffer};
use leasehold_cluster::NodeId;

use crate::fixture::{
    Fixture, LONG_INTERVAL, assert_error_code, commit_transaction, create_increment,
    wait_for_event, with_timeout,
};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn plays_a_match_from_entry_fee_to_outcome() -> Result<()> {
    let fixture = Fixture::start(|_| {})?;
    let client = &fixture.client;
    client.write(Transaction::new().add("ann", 25)).await?;
    let delegate =
        || client.delegate("match").keys(["pool", "ann", "bob"]).transfer("ann", "pool", 10);
    let number = delegate().detached().await?.assignment.number;
    let game = delegate().await?;
    assert_eq!((game.get_number(), game.get_snapshot().get_integer("pool")), (number, Some(10)));
    assert_error_code(client.write(create_increment("ann")).await, "delegated");
    assert_error_code(client.delegate("other").keys(["ann"]).await, "delegated");
    assert_error_code(game.apply(create_increment("unknown")).await, "invalid");
    assert_error_code(client.delegate("slot").keys(["free"]).slot(64).await, "too_large");
    assert_error_code(client.get_delegation_by_name("slot").await, "not_found");

    // Every second transaction overdraws, so the pipeline is renumbered each time.
    let pipeline: Vec<_> = (0..20)
        .map(|index| game.apply(Transaction::new().transfer("ann", "bob", 1 + index % 2 * 100)))
        .collect();
    for (index, result) in pipeline.into_iter().enumerate() {
        match index % 2 {
            0 => assert_eq!(result.await?.sequence, index as u64 / 2 + 1),
            _ => assert_error_code(result.await, "operation_failed"),
        }
    }
    assert_eq!(game.read().await?.get_integer("bob"), Some(10));
    commit_transaction(&game, Transaction::new().transfer("ann", "bob", 1)).await?;
    assert_eq!(fixture.read_integer("bob").await?, 11);

    let waiter = client.clone();
    let writable = tokio::spawn(async move { waiter.wait_until_writable(["bob"]).await });
    game.finish_with_result(Transaction::new().transfer("pool", "bob", 10), b"bob").await?;
    client.write(create_increment("ann")).await?;
    assert_eq!(writable.await??.get_integer("bob"), Some(21));
    assert_error_code(game.apply(create_increment("ann")).await, "stale_delegation");
    assert_error_code(delegate().await, "stale_delegation");
    let entry = with_timeout(client.follow_outcomes(None, 0).next_outcome()).await?;
    assert_eq!(
        (&*entry.name, entry.outcome),
        ("match", Outcome::Finished { result: "bob".into() })
    );
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reports_no_refusal_when_the_fee_is_paid_but_the_executor_is_silent() -> Result<()> {
    let fixture = Fixture::start(|options| options.proxies.client_to_executor = true)?;
    let delegate = |client: &Client| {
        client
            .delegate("match")
            .keys(["pool"])
            .transaction(create_increment("pool"))
            .executor("executor-1")
            .auto_revoke(false)
    };
    let partition = fixture.cluster.isolate_from_clients(NodeId::Executor(0))?;
    fixture.client.get_height().await?;
    assert_error_code(
        delegate(&fixture.client.with_timeout(Duration::from_secs(4))).await,
        "outcome_unknown",
    );
    drop(partition);
    assert_eq!(delegate(&fixture.client).await?.get_snapshot().get_integer("pool"), Some(1));
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn issues_tokens_that_may_report_unless_auto_revoke_is_off() -> Result<()> {
    let fixture = Fixture::start(|_| {})?;
    let delegate = || fixture.client.delegate("match").keys(["pool"]);
    let builders = [
        (delegate(), true),
        (delegate().read_only(), true),
        (delegate().auto_revoke(false), false),
    ];
    for (builder, may_report) in builders {
        let text = builder.await?.issue_token(1, &TokenOptions::for_calls())?;
        let token = Token::decode_unverified(&parse_token(text.as_bytes())?)?;
        assert_eq!(token.access.get_scope().map(|scope| scope.may_report), Some(may_report));
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn admits_token_holders_within_their_scope_until_their_slot_closes() -> Result<()> {
    let fixture = Fixture::start(|_| {})?;
    let (game, guest) = (
        fixture.client.delegate("match").keys(["own", "other"]).await?,
        fixture.create_keyless_client()?,
    );
    let scope = TokenOptions {
        keys: Some(vec!["own".to_owned()]),
        operations: Some(vec![OperationKind::Add]),
        ..TokenOptions::default()
    };
    let token = game.issue_token(1, &scope)?;
    let player = guest.join(token.clone()).dedicated_connection().await?;
    let stream = guest.create_event_stream();
    let observer_token = game.issue_observer_token(Duration::from_secs(600))?;
    let observer = guest.join(observer_token).subscribe().events(&stream, 0).await?;

    player.apply(create_increment("own")).await?;
    game.apply(create_increment("other")).await?;
    assert_error_code(player.apply(create_increment("other")).await, "unauthorized");
    assert_error_code(player.apply(Transaction::new().delete("own")).await, "unauthorized");
    assert_error_code(player.finish(Transaction::new()).await, "unauthorized");
    assert_error_code(observer.apply(create_increment("own")).await, "unauthorized");
    let last = player.apply(create_increment("own")).await?;

    let mut mirror = observer.get_snapshot().clone();
    wait_for_event(&stream, |_, event| {
        let Event::Update(update) = event else { return None };
        mirror.apply_update(&update).expect("updates have no gap");
        (update.sequence == last.sequence).then_some(())
    })
    .await;
    let state = observer.read().await?;
    assert_eq!((&mirror.values, &mirror.versions), (&state.values, &state.versions));

    game.close_slots([1]).await?;
    with_timeout(last.committed()).await?;
    assert_eq!(with_timeout(player.wait_until_closed()).await.get_code(), "unauthorized");
    assert_error_code(guest.join(token).await, "unauthorized");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn lets_a_restarted_server_list_attach_and_fence_its_old_process() -> Result<()> {
    let fixture = Fixture::start(|_| {})?;
    let old = fixture.client.delegate("match").keys(["count"]).await?;
    let writer = tokio::spawn(async move {
        let mut outcomes = Vec::new();
        loop {
            let pipeline: Vec<_> = (0..8).map(|_| old.apply(create_increment("count"))).collect();
            let mut is_displaced = false;
            for result in pipeline {
                match result.await {
                    Ok(applied) => outcomes.push(applied.committed()),
                    Err(error) => {
                        assert_eq!(error.get_code(), "displaced", "{error}");
                        is_displaced = true;
                    }
                }
            }
            if is_displaced {
                return outcomes;
            }
        }
    });

    let restarted = fixture.create_client()?;
    let names: Vec<_> =
        restarted.list_delegations().await?.into_iter().map(|info| info.name).collect();
    assert_eq!(names, ["match"]);
    assert_error_code(restarted.attach("unknown").await, "not_found");
    let new = restarted.attach("match").await?;
    let outcomes = with_timeout(writer).await?;
    let applied_count = outcomes.len() as u64;
    for outcome in outcomes {
        with_timeout(outcome).await?;
    }
    assert_eq!(new.get_snapshot().get_integer("count"), Some(applied_count));
    new.finish(create_increment("count")).await?;
    assert_eq!(fixture.read_integer("count").await?, applied_count + 1);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn extends_revokes_resumes_closes_and_times_out() -> Result<()> {
    let fixture = Fixture::start(|_| {})?;
    let client = &fixture.client;
    let short = client.delegate("short").keys(["short"]).duration(Duration::from_secs(4)).await?;
    let game = client
        .delegate("match")
        .keys(["count"])
        .checkpoint_interval(LONG_INTERVAL)
        .auto_resume(true)
        .await?;
    let first = client.get_delegation(game.get_number()).await?;
    game.extend(Duration::from_secs(7200)).await?;
    assert!(
        client.get_delegation(game.get_number()).await?.terms.end_height > first.terms.end_height
    );

    let applied = game.apply(create_increment("count")).await?;
    game.revoke().await?;
    applied.committed().await?;
    assert_eq!(client.read(["count"]).await?.get_record("count").unwrap().delegation, None);
    assert_error_code(game.apply(create_increment("count")).await, "stale_delegation");
    assert_error_code(client.attach("match").await, "stale_delegation");

    assert_eq!(game.resume().await?.get_integer("count"), Some(1));
    assert_ne!(game.get_number(), first.assignment.number);
    assert_error_code(client.attach_exactly(first.assignment.number).await, "stale_delegation");
    let observer = client.attach_by_number(first.assignment.number).read_only().await?;
    assert_eq!(observer.get_number(), game.get_number());
    game.apply(create_increment("count")).await?;
    game.close().await?;
    assert!(matches!(with_timeout(game.wait_until_closed()).await, Error::Ended(_)));
    assert!(matches!(with_timeout(short.wait_until_closed()).await, Error::Ended(_)));
    assert_eq!(fixture.read_integer("count").await?, 2);

    let mut feed = client.follow_outcomes(Some(client.get_own_principal().await?.id), 0);
    let mut entries = [feed.next_outcome().await?, feed.next_outcome().await?];
    entries.sort_by(|left, right| left.name.cmp(&right.name));
    let expected = [Outcome::Abandoned(AbandonCause::Closed), Outcome::TimedOut];
    assert_eq!(entries.map(|entry| entry.outcome), expected);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn moves_off_a_cordoned_and_drained_executor_without_a_rollback() -> Result<()> {
    let fixture = Fixture::start(|_| {})?;
    let (client, stream) = (&fixture.client, fixture.client.create_event_stream());
    let game =
        client.delegate("match").keys(["count"]).executor("executor-1").events(&stream, 0).await?;
    Client::new(&fixture.cluster.get_principal_profile("admin")?)?
        .cordon("executor-1", true)
        .await?;
    let other = client.delegate("other").keys(["other"]).executor("executor-1").await?;
    assert_eq!(other.get_placement().executor, "executor-2");

    let mut tick = TransactionBuffer::new();
    tick.add(game.get_record_index("count")?, 1);
    fixture.cluster.drain_node(fixture.find_executor(&game))?;
    with_timeout(async {
        while game.get_placement().executor == "executor-1" {
            game.submit(&tick).expect("a moving delegation accepts transactions");
            tokio::time::sleep(Duration::from_millis(2)).await;
        }
    })
    .await;
    let last = game.submit_finish(&tick, b"")?;

    let (mut applied_count, mut committed_through) = (0, 0);
    wait_for_event(&stream, |_, event| {
        match event {
            Event::Applied { first, count, last_sequence, .. } => {
                assert_eq!(first, applied_count + 1);
                applied_count += u64::from(count);
                assert_eq!(last_sequence, applied_count);
            }
            Event::Committed { through, .. } => committed_through = through,
            Event::Started(_) | Event::Opened(_) | Event::Ended(_) | Event::Connection(_) => {}
            Event::Closed(_) => return Some(()),
            event => panic!("a move reported {event:?}"),
        }
        None
    })
    .await;
    assert_eq!([applied_count, committed_through, fixture.read_integer("count").await?], [last; 3]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn attaches_more_often_than_a_delegation_has_slot_epochs() -> Result<()> {
    let fixture = Fixture::start(|_| {})?;
    let delegation = fixture.client.delegate("match").keys(["count"]).detached().await?;
    for sequence in 1..=leasehold_protocol::limits::MAX_SLOT_EPOCHS as u64 + 1 {
        let client = fixture.create_client()?;
        let builder = client.attach_by_number(delegation.assignment.number);
        let builder = if sequence % 2 == 0 { builder.dedicated_connection() } else { builder };
        let game = builder.await?;
        assert_eq!(game.apply(create_increment("count")).await?.sequence, sequence);
    }
    // An open may overtake the previous client's release, which then uses an epoch.
    fixture.client.attach("match").await?.finish(Transaction::new()).await?;
    let slots = fixture.client.get_delegation_by_name("match").await?.slots;
    assert!(slots[0].epoch_starts.len() < 256, "{slots:?}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn appends_all_unread_events_of_a_stream_in_order() -> Result<()> {
    let fixture = Fixture::start(|_| {})?;
    let stream = fixture.client.create_event_stream();
    let mut events = VecDeque::new();
    let wait = tokio::time::timeout(Duration::from_millis(50), stream.receive_events(&mut events));
    assert!(wait.await.is_err(), "a stream without handles has no event");

    let mut handles = Vec::new();
    for (tag, name) in [(1, "first"), (2, "second")] {
        handles.push(fixture.client.delegate(name).keys([name]).events(&stream, tag).await?);
        with_timeout(stream.receive_events(&mut events)).await;
    }
    assert!(
        matches!(
            events.make_contiguous(),
            [
                (1, Event::Started(_)),
                (1, Event::Opened(_)),
                (2, Event::Started(_)),
                (2, Event::Opened(_))
            ]
        ),
        "{events:?}"
    );
    Ok(())
}
