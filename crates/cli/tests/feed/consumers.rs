use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::Result;
use leasehold_client::Transaction;
use leasehold_cluster::{NodeId, Proxies};
use leasehold_protocol::{Height, Version};
use serde_json::{Value, json};

use crate::fixture::{BINARY, Fixture};
use crate::server::retry_until_ok;

fn get_height(version: Version) -> Height {
    let Version::Ledger { height, .. } = version else { panic!("{version} is no ledger version") };
    height
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn continues_a_listing_and_large_blocks_on_the_other_archive() -> Result<()> {
    const RECORD_COUNT: usize = 100_000;
    let Fixture { cluster, client, .. } = &Fixture::start(RECORD_COUNT, |_| {})?;
    let wait_until_serving =
        async |node| retry_until_ok(async || cluster.check_history(node)).await;
    let (mut feed, mut keys, mut expected) = (client.follow_changes("item/", None), vec![], vec![]);
    for node in cluster.list_archives().chain(cluster.list_archives()) {
        // Three writes of a block exceed a page.
        let write_records = |index| {
            let keys = Vec::from_iter((0..8).map(|part| format!("item/{node}/{index}/{part}")));
            let put = |all: Transaction, key| all.put(key, vec![expected.len() as u8; 60_000]);
            let write = client.write(keys.iter().fold(Transaction::new(), put));
            async { anyhow::Ok((get_height(write.await?), keys)) }
        };
        let batch = feed.next_batch().await?;
        assert_eq!(batch.get_resume_height(), None, "the listing has more pages");
        keys.extend(batch.block.changes.into_iter().map(|change| change.key));
        let writes = futures_util::future::try_join_all((0..3).map(write_records)).await?;
        for (height, keys) in writes {
            expected.extend(keys.into_iter().map(|key| (height, key)));
        }
        for archive in cluster.list_archives() {
            wait_until_serving(archive).await?;
        }
        cluster.wipe_node(node)?;
        cluster.restart_node(node)?;
    }
    let mut height = loop {
        let batch = feed.next_batch().await?;
        let height = batch.get_resume_height();
        keys.extend(batch.block.changes.into_iter().map(|change| change.key));
        if let Some(height) = height {
            break height;
        }
    };
    assert!(keys.into_iter().eq((0..RECORD_COUNT).map(|index| format!("item/{index:09}"))));

    wait_until_serving(NodeId::Archive(1)).await?;
    expected.sort();
    let mut changes = Vec::new();
    while changes.len() < expected.len() {
        let block = feed.next_batch().await?.block;
        assert!(std::mem::replace(&mut height, block.height) < block.height);
        changes.extend(block.changes.into_iter().map(|change| (block.height, change.key)));
        if !changes.is_empty() && cluster.is_running(NodeId::Archive(0)) {
            cluster.kill_node(NodeId::Archive(0))?;
        }
    }
    assert_eq!(changes, expected);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn follows_over_a_slow_link_and_leaves_an_archive_that_is_cut_off() -> Result<()> {
    const RECORD_COUNT: usize = 20_000;
    let Fixture { cluster, client, reader, .. } =
        &Fixture::start(RECORD_COUNT, |options| options.proxies = Proxies::ALL)?;
    let links = cluster.list_archives().map(|node| cluster.get_client_link(node));
    let links = links.collect::<Result<Vec<_>>>()?;
    // One page takes longer than the timeout.
    links.iter().for_each(|link| link.set_bandwidth(Some(120_000)));
    let mut feed = reader.with_timeout(Duration::from_secs(8)).follow_changes("item/", None);
    let mut record_count = 0;
    while record_count < RECORD_COUNT {
        record_count += feed.next_batch().await?.block.changes.len();
    }
    assert_eq!(record_count, RECORD_COUNT);

    for cuts_clients in [false, true] {
        let node = NodeId::Archive(feed.get_archive_index());
        let _partition = match cuts_clients {
            true => cluster.isolate_from_clients(node)?,
            false => cluster.isolate_from_ledger(node)?,
        };
        let height = get_height(client.write(Transaction::new().add("item/counter", 1)).await?);
        let block = loop {
            let block = feed.next_batch().await?.block;
            if !block.changes.is_empty() {
                break block;
            }
        };
        assert_eq!((block.height, block.changes.len()), (height, 1));
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn prints_changes_and_a_keys_history() -> Result<()> {
    let fixture = &Fixture::start(1, |_| {})?;
    let run_json = |line: &str| -> Result<Value> {
        Ok(serde_json::from_str(&fixture.run_command(&format!("{line} --json"))?)?)
    };
    let list_fields = |output: &Value, name: &str| -> Value {
        let changes = output["changes"].as_array().into_iter().flatten();
        changes.map(|change| change[name].clone()).collect()
    };
    let existing = run_json("changes --prefix item/")?;
    assert_eq!(list_fields(&existing, "key"), json!(["item/000000000"]));
    assert_eq!(list_fields(&existing, "cause"), json!(["existing"]));

    fixture.client.write(Transaction::new().add("item/gold", 5).add("other", 1)).await?;
    let game = fixture.client.delegate("match").keys(["item/gold"]).await?;
    game.finish(Transaction::new().add("item/gold", 2)).await?;
    let after = &existing["next_height"];
    let changes = run_json(&format!("changes --prefix item/ --after {after} --integer"))?;
    assert_eq!(list_fields(&changes, "cause"), json!(["write", "lock", "return"]));
    assert_eq!(list_fields(&changes, "integer"), json!(["5", "5", "7"]));
    assert_eq!(run_json("history item/gold --integer")?["changes"], changes["changes"]);
    let lock_height = &changes["changes"][1]["height"];
    let text =
        fixture.run_command(&format!("history item/gold --integer --after {lock_height}"))?;
    let row: Vec<_> = text.lines().nth(1).unwrap_or_default().split_whitespace().collect();
    assert_eq!((text.lines().count(), row[3], row[6]), (3, "return", "7"), "{text}");

    let mut command = Command::new(BINARY);
    command.args(["changes", "--prefix=item/", "--follow", "--json", &format!("--after={after}")]);
    command.env("LEASEHOLD_PROFILE", fixture.get_path("client.toml"));
    let mut follower = command.stdout(Stdio::piped()).spawn()?;
    let lines = BufReader::new(follower.stdout.take().expect("it is piped")).lines();
    let batches = lines.map(|line| serde_json::from_str::<Value>(&line.unwrap()).unwrap());
    let causes = batches.map(|batch| list_fields(&batch, "cause")).filter(|all| *all != json!([]));
    assert!(causes.take(3).eq(["write", "lock", "return"].map(|cause| json!([cause]))));
    assert!(follower.wait()?.success(), "it ends with its reader");

    assert_eq!(run_json("changes --after 999999")?["error"]["code"], "height_not_reached");
    let long_key = "k".repeat(257);
    assert_eq!(run_json(&format!("history {long_key}"))?["error"]["code"], "too_large");
    let status = fixture.run_command("status --wait-until-safe archive-1")?;
    assert!(status.contains("archive-2  serving"), "{status}");
    fixture.cluster.kill_node(NodeId::Archive(1))?;
    let status = fixture.run_command("status --wait-until-safe archive-1 --timeout 3s")?;
    assert!(status.contains("not safe to restart"), "{status}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn says_how_to_add_an_archive() -> Result<()> {
    let fixture = Fixture::start(0, |options| options.archive_count = 0)?;
    for line in ["changes", "changes --after 1 --follow", "history key"] {
        let output = fixture.run_command(line)?;
        assert!(output.contains("--archives 1"), "{line}: {output}");
    }
    assert_eq!(fixture.reader.read_history("key", None).await.unwrap_err().get_code(), "invalid");
    Ok(())
}
