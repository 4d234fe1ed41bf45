//! Writes, reads, watches and administration.

use std::time::Duration;

use anyhow::Result;
use leasehold_client::protocol::{
    Height, Permission, PrincipalChange, SigningKey, Version, WatchFilter, limits,
};
use leasehold_client::{Client, Error, Transaction};

use crate::fixture::{Fixture, TIMEOUT, assert_error_code, create_increment, with_timeout};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn writes_with_guards_lists_and_enforces_permissions() -> Result<()> {
    let fixture = Fixture::start(|options| options.executor_count = 0)?;
    let client = &fixture.client;
    let version =
        client.write(Transaction::new().put("a/1", "x").put("a/2", "y").put("b", "z")).await?;
    let records = client.read(["a/1", "absent"]).await?;
    assert_eq!(records.get_record("a/1").map(|record| record.version), Some(Some(version)));
    assert_eq!((records.get_value("a/1"), records.get_value("absent")), (Some(&b"x"[..]), None));

    let guarded = Transaction::new().expect_unchanged(&records).put("a/1", "w");
    client.write(guarded.clone()).await?;
    assert_error_code(client.write(guarded).await, "operation_failed");
    let oversized = Transaction::new().put("b", vec![0; limits::MAX_RECORD_BYTES + 1]);
    assert_error_code(client.write(oversized).await, "too_large");
    assert_error_code(client.write(Transaction::new().put("", "x")).await, "invalid");

    let first = client.list_records("a/", None, 1).await?;
    let second = client.list_records("a/", first.next_after.as_deref(), 10).await?;
    assert_eq!(first.records.get_value("a/1"), Some(&b"w"[..]));
    assert_eq!((second.records.keys.iter().collect(), second.next_after), (vec!["a/2"], None));

    let key = SigningKey::from_seed([7; 32]);
    let studio = client.with_key(key.clone());
    assert_error_code(studio.write(create_increment("studio/count")).await, "unauthorized");
    let changes = vec![
        PrincipalChange::AddKey(key.get_public_key()),
        PrincipalChange::Grant(Permission::Write("studio/".to_owned())),
    ];
    Client::new(&fixture.cluster.get_principal_profile("admin")?)?
        .administer("studio", changes)
        .await?;
    studio.write(create_increment("studio/count")).await?;
    assert_error_code(studio.write(create_increment("b")).await, "unauthorized");
    assert_error_code(
        fixture.create_keyless_client()?.write(create_increment("b")).await,
        "unauthorized",
    );
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn applies_each_write_once_and_watches_without_gaps_across_leader_failures() -> Result<()> {
    const WRITE_COUNT: u64 = 120;
    let fixture = Fixture::start(|options| options.executor_count = 0)?;
    let (client, cluster) = (&fixture.client, &fixture.cluster);
    let mut watch = client.watch(WatchFilter::Prefix("count".to_owned()), None).await?;
    let mut writes = Vec::new();
    for index in 0..WRITE_COUNT {
        let client = client.clone();
        writes.push(tokio::spawn(async move { client.write(create_increment("count")).await }));
        match index {
            20 => cluster.kill_node(cluster.find_leader(TIMEOUT)?)?,
            90 => cluster.pause_node(cluster.find_leader(TIMEOUT)?)?,
            _ => tokio::time::sleep(Duration::from_millis(25)).await,
        }
    }
    let mut last_version = Version::Ledger { height: Height(0), index: 0 };
    for write in writes {
        last_version = last_version.max(write.await??);
    }
    for _ in 0..client.get_node_count() {
        assert_eq!(fixture.read_integer("count").await?, WRITE_COUNT);
    }
    loop {
        let expected_height = watch.get_height() + 1;
        let block = with_timeout(watch.next_block()).await?;
        assert_eq!(block.height, expected_height);
        if block.records.metadata.first().is_some_and(|record| record.version == Some(last_version))
        {
            assert_eq!(block.records.values.get_value(0), Some(&WRITE_COUNT.to_le_bytes()[..]));
            return Ok(());
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reports_a_timed_out_write_as_unknown_and_resolves_it_later() -> Result<()> {
    let fixture = Fixture::start(|options| options.executor_count = 0)?;
    let (client, cluster) = (&fixture.client, &fixture.cluster);
    client.write(create_increment("count")).await?;
    client.get_height().await?;
    cluster.list_ledgers().try_for_each(|node| cluster.pause_node(node))?;
    let result = client.with_timeout(Duration::from_secs(1)).write(create_increment("count")).await;
    cluster.list_ledgers().try_for_each(|node| cluster.resume_node(node))?;

    let Err(Error::OutcomeUnknown { transaction, valid_until_height }) = result else {
        panic!("expected an unknown outcome, received {result:?}");
    };
    let receipt = client.resolve_transaction(transaction, valid_until_height).await?;
    assert_eq!(fixture.read_integer("count").await?, 1 + u64::from(receipt.is_some()));
    Ok(())
}
