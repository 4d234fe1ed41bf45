use std::fs;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use anyhow::{Result, ensure};
use leasehold_client::{Client, Profile, Transaction};
use leasehold_config::{GenesisFile, HashedFile, save_toml};
use leasehold_protocol::{ChainId, Height};
use rustix::process::{Pid, Signal, kill_process};

use crate::fixture::{BINARY, Fixture};
use crate::server::{PASSWORD, Postgres, Sink, retry_until_ok};

fn start_sink(fixture: &Fixture, postgres: &Postgres, options: &[&str]) -> Result<Sink> {
    Sink::start(&fixture.get_path("client.toml"), &postgres.get_url(), options)
}

/// Requires the sink to exit with an error that contains `expected`.
async fn assert_refused(fixture: &Fixture, sink: Result<Sink>, expected: &str) -> Result<()> {
    let mut sink = sink?;
    let wait_for_exit = async || sink.0.try_wait()?.ok_or(anyhow::anyhow!("it runs: {expected}"));
    let (status, log) = (retry_until_ok(wait_for_exit).await?, fixture.read_sink_log());
    let line = log.lines().rfind(|line| line.starts_with("error: ")).unwrap_or_default();
    ensure!(!status.success() && line.contains(expected), "{expected:?} is not in {line:?}");
    ensure!(!log.contains(PASSWORD), "the log has the password");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs PostgreSQL"]
async fn mirrors_any_key_value_lock_and_held_credit() -> Result<()> {
    let (fixture, postgres) = (Fixture::start(50_000, |_| {})?, Postgres::start().await?);
    let Fixture { client, reader, .. } = &fixture;
    // The first round goes through the load, and the second through the changes.
    let (mut sinks, mut games) = (Vec::new(), Vec::new());
    for round in 0..2 {
        let format_key = |suffix: &str| format!("item/{round}/{suffix}");
        let [payer, locked, absent] = ["payer", "locked", "absent"].map(format_key);
        let keys = ["\0", "\0\0", "\\x00", "\\N", "\t\n'\"", "é€"].map(format_key);
        let put = |all: Transaction, key| all.put(key, Vec::from_iter(0..=255));
        let write = keys.iter().fold(Transaction::new(), put).put(format_key("empty"), "");
        let write = write.put(&payer, u64::MAX.to_le_bytes()).add(&locked, 1).put("other", "x");
        client.write(write.delete(format!("item/{round:09}"))).await?;
        games.push(client.delegate(format_key("match")).keys([&locked, &absent]).await?);
        let credits = Transaction::new().credit(&payer, &locked, u64::MAX - 9);
        client.write(credits.credit(&payer, &absent, 9)).await?;
        if sinks.is_empty() {
            sinks.push(start_sink(&fixture, &postgres, &["--prefix", "item/"])?);
        }
        postgres.compare_with_ledger(reader, "item/").await?;
    }
    for game in games {
        game.finish(Transaction::new()).await?;
    }
    client.write(Transaction::new().delete("item/0/\0").delete("item/1/\0\0")).await?;
    postgres.compare_with_ledger(reader, "item/").await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs PostgreSQL"]
async fn reports_a_loads_progress_and_shows_no_row_of_an_interrupted_one() -> Result<()> {
    let fixture = Fixture::start(100_000, |options| options.proxies.client_to_ledger = true)?;
    let (postgres, cluster) = (Postgres::start().await?, &fixture.cluster);
    let limit_bandwidth = |bytes_per_s| {
        let limit_link =
            |node| cluster.get_client_link(node).map(|link| link.set_bandwidth(bytes_per_s));
        cluster.list_archives().try_for_each(limit_link)
    };
    limit_bandwidth(Some(300_000))?;
    let sink = start_sink(&fixture, &postgres, &[])?;
    fixture.wait_for_sink_log("loading record_count=").await?;
    drop(sink);
    assert!(
        postgres.connect().await?.query("SELECT FROM leasehold_records", &[]).await?.is_empty()
    );
    limit_bandwidth(None)?;
    let _sink = start_sink(&fixture, &postgres, &[])?;
    postgres.compare_with_ledger(&fixture.reader, "").await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs PostgreSQL"]
async fn refuses_wrong_settings_and_a_table_with_other_contents() -> Result<()> {
    let (fixture, postgres) = (&Fixture::start(10, |_| {})?, &Postgres::start().await?);
    let (profile, url) = (fixture.get_path("client.toml"), postgres.get_base_url());
    leasehold_deployment::CertificateAuthority::create(&fixture.get_path("ca"), &[&postgres.host])?;
    let other_roots = fixture.get_path("ca/ca.pem");
    for (url, expected) in [
        (format!("host=localhost password={PASSWORD}"), "expected the form postgres://"),
        (format!("{url}?sslmode=maybe"), "sslmode is \"maybe\""),
        (format!("{url}?sslmode=disable"), "no encryption"),
        (format!("{url}?sslmode=require&sslrootcert={}", other_roots.display()), "certificate"),
        (format!("{url}?sslmode=verify-full"), "certificate"),
        (url.replace('@', ":wrong@"), "password authentication failed"),
        (format!("{url}2"), "does not exist"),
    ] {
        assert_refused(fixture, Sink::start(&profile, &url, &[]), expected).await?;
    }
    let without_archives = fixture.get_path("without-archives.toml");
    save_toml(&without_archives, &Profile { archives: vec![], ..fixture.cluster.get_profile() })?;
    assert_refused(fixture, Sink::start(&without_archives, &url, &[]), "[[archive]]").await?;

    let sink = start_sink(fixture, postgres, &["--prefix", &"p".repeat(257)]);
    assert_refused(fixture, sink, "above the limit of 256").await?;

    let database = postgres.connect().await?;
    database.batch_execute("CREATE TABLE orders AS SELECT 1 AS id").await?;
    let sink = start_sink(fixture, postgres, &["--table", "orders"]);
    assert_refused(fixture, sink, "\"orders\" has rows").await?;
    assert_eq!(database.query("SELECT FROM orders", &[]).await?.len(), 1);

    let _sink = Sink::start(&profile, &format!("{url}?sslmode=require"), &[])?;
    postgres.compare_with_ledger(&fixture.reader, "").await?;
    let sink = start_sink(fixture, postgres, &["--prefix", "item/"]);
    assert_refused(fixture, sink, "mirrors the prefix \"\"").await?;
    let other = &Fixture::start(0, |_| {})?;
    assert_refused(other, start_sink(other, postgres, &[]), "is no later restore").await?;
    postgres.compare_with_ledger(&fixture.reader, "").await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs PostgreSQL"]
async fn applies_each_change_once_beside_other_sinks_and_reloads_a_lost_table() -> Result<()> {
    let (fixture, mut postgres) = (Fixture::start(20_000, |_| {})?, Postgres::start().await?);
    let Fixture { client, reader, .. } = &fixture;
    let sinks = [(); 3].map(|()| start_sink(&fixture, &postgres, &[]).unwrap());
    postgres.wait_for_height(Height::ZERO).await?;
    let first_height = postgres.record_writes().await?;
    let paused_sink = Pid::from_child(&sinks[0].0);
    for round in 0..16 {
        let write = Transaction::new().add("counter", 1).put(format!("new/{round}"), "x");
        client.write(write.delete(format!("item/{round:09}"))).await?;
        match round {
            2 => kill_process(paused_sink, Signal::STOP)?,
            6 => kill_process(paused_sink, Signal::CONT)?,
            8 => postgres.kill_server(),
            10 => postgres.start_server().await?,
            _ => {}
        }
    }
    assert_eq!(postgres.compare_writes(reader, first_height).await?, 3 * 16);
    assert_eq!(fixture.read_sink_log().matches("loaded the table").count(), 1);

    for tables in ["leasehold_records", "leasehold_records, leasehold_records_position"] {
        // A sink locks the two in the other order, and either side may lose that deadlock.
        let drop_tables = async || {
            Ok(postgres.connect().await?.batch_execute(&format!("DROP TABLE {tables}")).await?)
        };
        retry_until_ok(drop_tables).await?;
        client.write(Transaction::new().add("counter", 1)).await?;
        postgres.compare_with_ledger(reader, "").await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs PostgreSQL"]
async fn repeats_the_changes_that_the_database_has_lost() -> Result<()> {
    let (fixture, postgres) = (Fixture::start(10, |_| {})?, Postgres::start().await?);
    let _sink = start_sink(&fixture, &postgres, &[])?;
    postgres.wait_for_height(Height::ZERO).await?;
    let database = postgres.connect().await?;
    let save = "CREATE TABLE saved AS SELECT height FROM leasehold_records_position";
    database.batch_execute(save).await?;
    fixture.client.write(Transaction::new().put("later", "x")).await?;
    postgres.compare_with_ledger(&fixture.reader, "").await?;
    let rewind = "UPDATE leasehold_records_position SET height = (SELECT height FROM saved);
        DELETE FROM leasehold_records WHERE key = 'later'";
    database.batch_execute(rewind).await?;
    postgres.compare_with_ledger(&fixture.reader, "").await
}

/// Replaces the chain that a running sink mirrors with a restored one, which lacks the record `lost`.
async fn restore_chain(
    fixture: &Fixture,
    postgres: &Postgres,
    chain_id: ChainId,
) -> Result<Profile> {
    let Fixture { cluster, client, .. } = fixture;
    client.write(Transaction::new().put("kept", "saved")).await?;
    let output = fixture.run_command("backup saved")?;
    ensure!(fixture.get_path("saved").exists(), "{output}");
    client.write(Transaction::new().put("kept", "later").put("lost", "later")).await?;
    postgres.compare_with_ledger(&fixture.reader, "").await?;

    cluster.list_ledgers().try_for_each(|node| cluster.wipe_node(node))?;
    let genesis_path = fixture.get_path("genesis.toml");
    let backup = Some(HashedFile::compute(&fixture.get_path("saved"))?);
    let genesis = GenesisFile::load(&genesis_path)?;
    GenesisFile { chain_id, backup, import: None, generation: 1, ..genesis }.save(&genesis_path)?;
    cluster.list_ledgers().try_for_each(|node| cluster.restart_node(node))?;
    fixture.wait_for_sink_log("replace the profile").await?;
    let profile = Profile { chain_id, key: None, ..cluster.get_profile() };
    save_toml(&fixture.get_path("client.toml"), &profile)?;
    Ok(profile)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs PostgreSQL"]
async fn keeps_the_table_from_a_restore_of_an_unrelated_chain() -> Result<()> {
    let (fixture, postgres) = (Fixture::start(10, |_| {})?, Postgres::start().await?);
    let sink = start_sink(&fixture, &postgres, &[]);
    restore_chain(&fixture, &postgres, ChainId(rand::random())).await?;
    assert_refused(&fixture, sink, "is no later restore").await?;
    let query = "SELECT FROM leasehold_records WHERE key = 'lost'";
    assert_eq!(postgres.connect().await?.query(query, &[]).await?.len(), 1);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs PostgreSQL"]
async fn reloads_the_table_after_a_restore() -> Result<()> {
    let (fixture, postgres) = (Fixture::start(10, |_| {})?, Postgres::start().await?);
    let _sink = start_sink(&fixture, &postgres, &[])?;
    let chain_id =
        fixture.cluster.get_profile().chain_id.derive_restored_id(ChainId(rand::random()));
    let profile = restore_chain(&fixture, &postgres, chain_id).await?;
    let reader = Client::new(&profile)?;
    assert_eq!(reader.read(["kept"]).await?.get_value("kept"), Some(&b"saved"[..]));
    postgres.compare_with_ledger(&reader, "").await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs PostgreSQL"]
async fn reloads_the_table_once_its_height_is_no_longer_retained() -> Result<()> {
    let retention = Some(Duration::from_secs(5));
    let fixture = Fixture::start(10, |options| options.history_retention = retention)?;
    let (postgres, client) = (Postgres::start().await?, &fixture.client);
    let sink = start_sink(&fixture, &postgres, &[])?;
    postgres.wait_for_height(Height::ZERO).await?;
    drop(sink);
    let height = client.get_height().await?;
    client.write(Transaction::new().delete("item/000000001").put("later", "x")).await?;
    retry_until_ok(async || {
        let result = client.follow_changes("", Some(height)).next_batch().await;
        ensure!(result.is_err_and(|error| error.get_code() == "gap"), "{height} is retained");
        Ok(())
    })
    .await?;
    let _sink = start_sink(&fixture, &postgres, &[])?;
    postgres.compare_with_ledger(&fixture.reader, "").await
}

/// Runs the guide's `sh` and `sql` blocks in one shell. A `text` block is the output of the
/// preceding one.
#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn follows_the_marketplace_guide() -> Result<()> {
    const SEPARATOR: &str = "== next block\n";
    let (postgres, directory) = (Postgres::start().await?, tempfile::tempdir()?);
    let guide = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../docs/guides/marketplace.md");
    let mut script = "set -eo pipefail; trap 'kill $(jobs -p); wait' EXIT\n".to_owned();
    let (guide, mut expected_outputs) = (fs::read_to_string(guide)?, Vec::new());
    for block in guide.split("```").skip(1).step_by(2) {
        let commands = match block.split_once('\n').unwrap_or_default() {
            ("sh", commands) => commands.to_owned(),
            ("sql", statements) => {
                format!(
                    "psql -Xq -v ON_ERROR_STOP=1 \"$LEASEHOLD_SINK_URL\" <<'END'\n{statements}END\n"
                )
            }
            ("text", output) => {
                *expected_outputs.last_mut().expect("a command precedes it") = Some(output);
                continue;
            }
            (language, _) => panic!("the test cannot run a block in {language:?}"),
        };
        script += &format!("printf '{SEPARATOR}'\n{commands}");
        expected_outputs.push(None);
    }
    let path =
        format!("{}:{}", Path::new(BINARY).with_file_name("").display(), std::env::var("PATH")?);
    let mut command = Command::new("timeout");
    command.args(["300", "bash", "-c", &script]).current_dir(directory.path()).env("PATH", path);
    command.env("LEASEHOLD_SINK_URL", postgres.get_url()).env("PGPASSWORD", PASSWORD);
    let output = command.env_remove("LEASEHOLD_PROFILE").output()?;
    let stdout = String::from_utf8(output.stdout)?;
    ensure!(output.status.success(), "{stdout}{}", String::from_utf8_lossy(&output.stderr));
    let trim_lines =
        |text: &str| Vec::from_iter(text.trim().lines().map(|line| line.trim().to_owned()));
    assert!(expected_outputs.iter().flatten().count() >= 4);
    for (actual, expected) in stdout.split(SEPARATOR).skip(1).zip(expected_outputs) {
        assert!(
            expected.is_none_or(|expected| trim_lines(actual) == trim_lines(expected)),
            "{actual}"
        );
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs PostgreSQL"]
async fn exports_its_load_and_its_height() -> Result<()> {
    let (fixture, postgres) = (Fixture::start(100, |_| {})?, Postgres::start().await?);
    let sink = start_sink(&fixture, &postgres, &["--http-listen", "0.0.0.0:7700"]);
    assert_refused(&fixture, sink, "--tls-certificate").await?;
    let address = format!("127.{}.{}.1:7700", rand::random_range(3..255), rand::random::<u8>());
    let _sink = start_sink(&fixture, &postgres, &["--prefix", "item/", "--http-listen", &address])?;
    fixture.wait_for_sink_log("loaded the table").await?;
    let read_metric = |name: &str| -> Result<u64> {
        let text =
            ureq::get(format!("http://{address}/metrics")).call()?.into_body().read_to_string()?;
        let series = format!("leasehold_sink_{name}{{table=\"leasehold_records\"}} ");
        Ok(text.lines().find_map(|line| line.strip_prefix(&series)).unwrap_or_default().parse()?)
    };
    assert_eq!(read_metric("loaded_records_total")?, 100);
    let later_height = fixture.reader.get_height().await?.0 + 2;
    retry_until_ok(async || {
        ensure!(read_metric("height")? >= later_height);
        Ok(())
    })
    .await
}
