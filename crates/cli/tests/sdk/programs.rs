//! Programs on real executors.

use std::time::Duration;

use anyhow::Result;
use futures_util::future::try_join_all;
use leasehold_client::protocol::{
    Continuation, Outcome, Placement, ProgramChange, ProgramHash, QuotaChange,
};
use leasehold_client::{Delegation, Error, ReadOptions, Rule, TokenOptions, Transaction};

use crate::fixture::*;

const RACE: &[u8] = include_bytes!("../../../program/examples/race.wasm");
const PERIOD: Option<Duration> = Some(Duration::from_millis(20));

fn assemble_counter() -> Vec<u8> {
    wat::parse_str(include_str!("../../../runtime/tests/counter.wat")).unwrap()
}

/// Returns the sequence, and the counts of ticks and of inputs.
async fn read_counts(game: &Delegation) -> Result<[u64; 3]> {
    let state = game.read().await?;
    let fields = state.get_value("pool").unwrap().as_chunks().0;
    Ok([state.sequence.0, u64::from_le_bytes(fields[1]), u64::from_le_bytes(fields[2])])
}

#[tokio::test]
async fn players_call_a_program_that_finishes_with_a_credit() -> Result<()> {
    let fixture = Fixture::start(|_| {})?;
    let client = &fixture.client;
    let hash = client.deploy_program(&assemble_counter()).await?;
    client.write(Transaction::new().add("wallet", 10)).await?;
    let game =
        client.delegate("m").keys(["pool"]).fee("wallet", "pool", 10).program(hash, PERIOD).await?;
    // A new version changes no running match.
    client.deploy_program(RACE).await?;

    let keyless = fixture.create_keyless_client()?;
    let player = keyless.join(game.issue_token(3, &TokenOptions::for_calls())?).await?;
    assert_eq!(player.call(b"x").await?.reply.as_deref(), Some(&[3][..]));
    assert_error_code(player.apply(create_increment("pool")).await, "unauthorized");
    assert_error_code(player.finish(Transaction::new()).await, "unauthorized");
    assert_error_code(player.call(b"l").await, "program_trapped");
    let options = TokenOptions::from_rules([Rule::put("pool")]);
    let writer = keyless.join(game.issue_token(4, &options)?).await?;
    assert_error_code(writer.call(b"x").await, "unauthorized");
    assert_error_code(client.attach("m").slot(9).replay(true).await, "invalid");
    let repeat =
        || client.delegate("m").keys(["pool"]).fee("wallet", "pool", 10).slot(9).replay(true);
    assert_error_code(repeat().program(hash, PERIOD).await, "invalid");
    assert_error_code(repeat().await, "name_conflict");
    assert_error_code(client.remove_program(hash).await, "invalid");

    with_timeout(player.call(b"f").await?.committed()).await?;
    let Error::Ended(info) = with_timeout(game.wait_until_closed()).await else {
        panic!("expected Ended")
    };
    let outcome = Outcome::Finished { result: "winner".into() };
    assert_eq!(info.end.as_ref().unwrap().continuation, Continuation::Terminal(outcome));
    assert_eq!(fixture.read_integer("winner").await?, 10);
    client.remove_program(hash).await?;
    let programs = client.list_programs().await?;
    assert_eq!(
        Vec::from_iter(programs.iter().map(|it| (it.hash, it.byte_count as usize))),
        [(ProgramHash::compute(RACE), RACE.len())]
    );
    Ok(())
}

/// Each cluster runs the same calls with the same names and numbers.
#[tokio::test]
async fn random_numbers_follow_from_the_ledger_only_with_a_public_seed() -> Result<()> {
    let mut seeds_by_cluster = Vec::new();
    for _ in 0..2 {
        let fixture = Fixture::start(|_| {})?;
        let hash = fixture.client.deploy_program(&assemble_counter()).await?;
        let mut seeds = Vec::new();
        for (name, public_seed) in [("a", None), ("b", Some(7)), ("c", Some(7)), ("d", Some(8))] {
            let builder = fixture.client.delegate(name).keys([name]);
            let builder = public_seed.into_iter().fold(builder, |it, seed| it.random_seed(seed));
            let game = builder.program(hash, None).await?;
            game.call(b"x").await?;
            seeds.push(game.read().await?.get_value(name).unwrap()[32..40].to_vec());
        }
        assert!(seeds[1] == seeds[2] && seeds[2] != seeds[3], "{seeds:?}");
        assert_error_code(fixture.client.delegate("e").keys(["e"]).random_seed(1).await, "invalid");
        seeds_by_cluster.push(seeds);
    }
    assert_ne!(seeds_by_cluster[0][0], seeds_by_cluster[1][0]);
    assert_eq!(seeds_by_cluster[0][1..], seeds_by_cluster[1][1..]);
    Ok(())
}

#[tokio::test]
async fn deployment_is_validated_and_charged() -> Result<()> {
    let fixture = Fixture::start(|_| {})?;
    let client = &fixture.client;
    let error = client.deploy_program(&wat::parse_str("(module)")?).await.unwrap_err();
    assert!(error.to_string().contains("leasehold_call_v1"), "{error}");
    let hash = ProgramHash::compute(RACE);
    assert_error_code(client.delegate("m").keys(["a"]).program(hash, None).await, "not_found");
    let plain = client.delegate("plain").keys(["b"]).await?;
    assert_error_code(plain.call(b"roll").await, "invalid");

    let administrator =
        leasehold_client::Client::new(&fixture.cluster.get_principal_profile("admin")?)?;
    administrator.set_quota(QuotaChange::Default(RACE.len() as u64)).await?;
    assert_error_code(client.deploy_program(RACE).await, "quota_exceeded");
    administrator.set_quota(QuotaChange::Default(2 * RACE.len() as u64)).await?;
    for _ in 0..2 {
        assert_eq!(client.deploy_program(RACE).await?, hash);
    }
    let usage = client.read_quotas(ReadOptions::default()).await?.1.chain.usage;
    assert!(usage.get_total_bytes() > RACE.len() as u64);
    let too_fast = Some(Duration::from_millis(1));
    assert_error_code(client.delegate("m").keys(["a"]).program(hash, too_fast).await, "invalid");
    assert_error_code(
        client.delegate("m").keys(["a"]).program(hash, None).replay(true).await,
        "invalid",
    );
    Ok(())
}

#[tokio::test]
async fn a_failover_and_a_drain_lose_and_repeat_no_input_and_no_tick() -> Result<()> {
    let fixture = Fixture::start(|options| options.executor_count = 3)?;
    let hash = fixture.client.deploy_program(&assemble_counter()).await?;
    let game =
        fixture.client.delegate("m").keys(["pool"]).program(hash, PERIOD).standby(true).await?;
    let mut input_count = 0;
    for is_kill in [true, false] {
        with_timeout(async {
            while game.get_standby().is_none() {
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
        })
        .await;
        let (executor, mut calls) = (fixture.find_executor(&game), Vec::new());
        while fixture.find_executor(&game) == executor {
            calls.push(game.call(b"x"));
            match (calls.len(), is_kill) {
                (50, true) => fixture.cluster.kill_node(executor)?,
                (50, false) => fixture.cluster.drain_node(executor)?,
                (count, _) => assert!(count < 10_000, "the match has not moved"),
            }
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
        input_count += with_timeout(try_join_all(calls)).await?.len() as u64;
        let [sequence, tick_count, applied_count] = read_counts(&game).await?;
        assert_eq!((applied_count, sequence), (input_count, input_count + tick_count));
        with_timeout(async {
            while read_counts(&game).await?[1] == tick_count {}
            anyhow::Ok(())
        })
        .await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_program_creates_deletes_and_releases_records() -> Result<()> {
    let fixture = Fixture::start(|_| {})?;
    let client = &fixture.client;
    let hash = client.deploy_program(&assemble_counter()).await?;
    let game = client
        .delegate("m")
        .keys(["pool", "leaver"])
        .prefix("m/unit/")
        .program(hash, PERIOD)
        .await?;
    for (input, expected_keys) in [
        (b"c", &["pool", "leaver", "m/unit/1"][..]),
        (b"r", &["pool", "m/unit/1"]),
        (b"d", &["pool"]),
        (b"c", &["pool", "m/unit/1"]),
    ] {
        with_timeout(game.call(input).await?.committed()).await?;
        assert_eq!(Vec::from_iter(game.read().await?.iter().map(|(key, _)| key)), expected_keys);
    }
    client.write(create_increment("leaver")).await?;
    assert_eq!(client.read(["m/unit/1"]).await?.get_value("m/unit/1"), Some(&b"winner"[..]));
    let without_prefix = client.delegate("other").keys(["other"]).program(hash, None).await?;
    assert!(without_prefix.call(b"c").await.unwrap_err().to_string().contains("m/unit/1"));
    Ok(())
}

#[tokio::test]
async fn a_match_whose_ticks_trap_continues_with_a_corrected_program() -> Result<()> {
    let fixture = Fixture::start(|_| {})?;
    let client = &fixture.client;
    let text = include_str!("../../../runtime/tests/counter.wat");
    let corrected = wat::parse_str(text.replace("(i32.load (i32.const 40))", "(i32.const 0)"))?;
    let hash = client.deploy_program(&assemble_counter()).await?;
    client.write(Transaction::new().add("wallet", 10)).await?;
    let builder = client.delegate("m").keys(["pool"]).fee("wallet", "pool", 10);
    let game = builder.program(hash, PERIOD).auto_resume(true).reassign(true).await?;
    let number = game.get_number();
    let keyless = fixture.create_keyless_client()?;
    let player = keyless.join(game.issue_token(3, &TokenOptions::for_calls())?).await?;
    player.call(b"t").await?;

    let info = loop {
        match with_timeout(game.call(b"x")).await {
            Ok(_) => tokio::time::sleep(Duration::from_millis(20)).await,
            Err(Error::Ended(info)) => break info,
            Err(error) => return Err(error.into()),
        }
    };
    assert_eq!(info.program_error.as_deref(), Some("the program trapped: broken tick"));
    // The deployment takes a block, in which an automatic resume would have been included.
    let hash = Some(client.deploy_program(&corrected).await?);
    assert_eq!(
        client.get_delegation(number).await?.end.unwrap().continuation,
        Continuation::Resumable
    );
    assert_eq!(fixture.read_integer("wallet").await?, 0);

    let change = ProgramChange { hash, fuel_limit: None };
    let successor = client.resume_with_program(number, Placement::default(), change).await?;
    with_timeout(player.call(b"x")).await?;
    let tick_count = read_counts(&player).await?[1];
    while with_timeout(read_counts(&player)).await?[1] < tick_count + 20 {
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    with_timeout(player.call(b"f").await?.committed()).await?;
    with_timeout(game.wait_until_closed()).await;
    let entry = client.follow_outcomes(None, None).next_outcome().await?;
    let outcome = Outcome::Finished { result: "winner".into() };
    assert_eq!(
        (entry.name.as_str(), entry.number, entry.outcome),
        ("m", successor.number, outcome)
    );
    assert_eq!(
        [fixture.read_integer("winner").await?, fixture.read_integer("wallet").await?],
        [10, 0]
    );
    Ok(())
}
