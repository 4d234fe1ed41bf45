//! Plants a secret in private records, and searches for it in everything that a reader can obtain.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::Result;
use leasehold_api::Base64;
use leasehold_client::{Client, Delegation, ReadOptions, Rule, TokenOptions, Transaction};
use leasehold_cluster::NodeId;
use leasehold_config::Profile;
use leasehold_protocol::wire::encode_value;
use leasehold_protocol::{
    Body, DelegationNumber, Height, KeyList, KeySet, Permission, Query, SignedTransaction,
    WatchFilter,
};
use serde_json::{Value, json};

use crate::command_line::Cli;
use crate::history::{restore_backup, run_command};
use crate::models::{RECORD_COUNT, count_modeled_checkpoints, format_value};
use crate::support::*;

/// It is part of values, and of the keys of records that the match creates.
const SECRET: &str = "Xq7secretZ9";
const HIDDEN: &str = "m/private/bob/hand";
const OWN: &str = "m/private/ann/hand";
const PUBLIC: &str = "m/table";
/// A node retains 40 blocks, and the search takes time too.
const MAX_SEARCHED_BLOCKS: u64 = 28;

/// One identity, on both protocols.
struct Reader {
    client: Client,
    token: Option<String>,
}

impl Reader {
    fn new(profile: &Profile, token: Option<&str>) -> Result<Self> {
        let client = Client::new(&Profile { key: None, ..profile.clone() })?;
        let client = token.map_or(Ok(client.clone()), |token| client.with_token(token))?;
        Ok(Self { client, token: token.map(str::to_owned) })
    }

    fn send_get(&self, http: &Http, path: &str) -> Result<ureq::Body> {
        let mut request = http.agent.get(format!("{}{path}", http.base_url));
        if let Some(token) = &self.token {
            request = request.header("Authorization", format!("Bearer {token}"));
        }
        let response = request.call()?;
        assert!(matches!(response.status().as_u16(), 200 | 404), "{path}: {response:?}");
        Ok(response.into_body())
    }

    /// Returns the interfaces that show the secret, from the block after `start` until now.
    async fn find_leaks(&self, system: &System, start: Height) -> Result<BTreeSet<&'static str>> {
        let (mut leaks, end) = (BTreeSet::new(), self.client.get_height().await?);
        let start = start.max(Height(end.0.saturating_sub(MAX_SEARCHED_BLOCKS)));
        let mut search = |name, bytes: &[u8]| leaks.extend(contains_secret(bytes).then_some(name));
        let info = self.client.get_delegation(DelegationNumber(1)).await?;
        let numbers = Vec::from_iter((1..=20).map(DelegationNumber));
        let queries = [
            ("read", Query::Records(KeyList::new([HIDDEN, OWN, PUBLIC])?)),
            ("list", Query::ListRecords { prefix: "m/".into(), after: None, limit: 100 }),
            ("delegation", Query::Delegations { numbers: numbers.clone(), with_keys: true }),
            ("delegation", Query::DelegationByName { owner: info.owner, name: info.name }),
            ("delegation", Query::DelegationByOrigin(DelegationNumber(1))),
            ("outcomes", Query::Outcomes { owner: None, after_cursor: None, limit: 100 }),
        ];
        let checkpoints = numbers.iter().map(|&number| ("checkpoint", Query::Checkpoint(number)));
        for (name, query) in queries.into_iter().chain(checkpoints) {
            match self.client.query(query, ReadOptions::default()).await {
                Ok((_, answer)) => search(name, &encode_value(&answer)),
                Err(error) => search("error", format!("{error:?}").as_bytes()),
            }
        }
        let filters = [WatchFilter::Prefix(String::new()), WatchFilter::Delegation(numbers[0])];
        for filter in filters {
            let mut watch = self.client.watch(filter, Some(start)).await?;
            for _ in start.0..end.0 {
                let event = leasehold_api::WatchEvent::from(&watch.next_block().await?);
                search("watch", &serde_json::to_vec(&event)?);
            }
        }

        // The first read is linearizable, so the node has every block afterwards.
        let http = system.create_http(NodeId::Ledger(0));
        let mut paths = vec![
            ("http read", format!("/v1/records?key={HIDDEN}&key={OWN}")),
            ("http list", "/v1/records/list?prefix=m/".to_owned()),
            ("http delegation", format!("/v1/delegations?owner={}", info.owner)),
        ];
        let others = ["/v1/outcomes", "/v1/blocks", "/v1/quotas", "/v1/leases", "/metrics"];
        paths.extend(others.map(|path| ("http other", path.to_owned())));
        for number in numbers {
            paths.push(("http delegation", format!("/v1/delegations/{number}")));
            paths.push(("http checkpoint", format!("/v1/delegations/{number}/checkpoint")));
        }
        for (name, path) in paths {
            let mut body = self.send_get(&http, &path)?;
            search(name, &body.with_config().limit(u64::MAX).read_to_vec()?);
        }
        for path in ["/v1/records/watch", "/v1/delegations/1/watch"] {
            let body = self.send_get(&http, &format!("{path}?after={start}"))?;
            let lines = std::io::BufRead::lines(std::io::BufReader::new(body.into_reader()));
            let events =
                lines.filter_map(|line| Some(line.ok()?.strip_prefix("data: ")?.to_owned()));
            events
                .take((end.0 - start.0) as usize)
                .for_each(|it| search("http watch", it.as_bytes()));
        }
        for height in start.0 + 1..=end.0 {
            let mut body = self.send_get(&http, &format!("/v1/blocks/{height}"))?;
            let block: leasehold_api::Block = serde_json::from_reader(body.as_reader())?;
            let mut encodings = Vec::new();
            for transaction in block.transactions {
                let Some(Base64(raw)) = transaction.raw else { continue };
                match transaction.kind == leasehold_protocol::BUNDLE_KIND_NAME {
                    true => encodings.extend(leasehold_protocol::decode_bundle(&raw)?),
                    false => encodings.push(raw),
                }
            }
            for raw in encodings {
                search("raw transaction", &raw);
                // These are compressed, and every delegation of the test has the secret.
                match SignedTransaction::decode(raw)?.transaction.body {
                    Body::Commit(commit) if !commit.checkpoints.is_empty() => {
                        search("raw commit", SECRET.as_bytes())
                    }
                    Body::PublishModel { .. } => search("raw model", SECRET.as_bytes()),
                    _ => {}
                }
            }
        }
        Ok(leaks)
    }
}

/// Also searches the base64 strings of a JSON document.
fn contains_secret(bytes: &[u8]) -> bool {
    let contains = |bytes: &[u8]| bytes.windows(SECRET.len()).any(|it| it == SECRET.as_bytes());
    let mut strings = str::from_utf8(bytes).unwrap_or_default().split('"');
    let decode = |text: &str| serde_json::from_value::<Base64>(Value::from(text));
    contains(bytes) || strings.any(|text| decode(text).is_ok_and(|decoded| contains(&decoded.0)))
}

/// Changes a private record, creates one whose key has the secret, and waits for the checkpoint.
async fn commit_secret(game: &Delegation, step: &str) -> Result<()> {
    let transaction = Transaction::new()
        .put(HIDDEN, format!("{SECRET} {step}"))
        .put(format!("m/private/unit/{SECRET}{step}"), "unit")
        .put(OWN, step)
        .put(PUBLIC, step);
    game.apply(transaction).await?.committed().await?;
    Ok(())
}

async fn start_match(client: &Client, has_standby: bool) -> Result<Delegation> {
    let builder = client.delegate("match").keys([HIDDEN, OWN, PUBLIC]).prefix("m/private/unit/");
    let builder = builder.private("m/private/").transaction(Transaction::new().put(HIDDEN, SECRET));
    let builder = builder.placement(require_executor(EXECUTORS[0])).standby(has_standby);
    Ok(builder.await?)
}

fn create_player_options() -> TokenOptions {
    let readable = KeySet { keys: vec![PUBLIC.into()], prefixes: vec!["m/private/ann/".into()] };
    TokenOptions { readable: Some(readable), ..TokenOptions::from_rules([Rule::put(OWN)]) }
}

/// Searches as everyone who may not read the secret. Returns where the owner finds it.
async fn check_readers(
    system: &System,
    profile: &Profile,
    game: &Delegation,
    start: Height,
) -> Result<BTreeSet<&'static str>> {
    let player_token = game.issue_token(1, &create_player_options())?;
    let issue_token = async |principal| {
        let key = system.get_principal_profile(principal)?.load_key()?.expect("it has a key");
        anyhow::Ok(Client::new(profile)?.with_key(key).issue_reader_token(TIMEOUT).await?)
    };
    for token in [None, Some(&*player_token), Some(&*issue_token("rival").await?)] {
        let reader = Reader::new(profile, token)?;
        assert_eq!(reader.find_leaks(system, start).await?, [].into(), "{token:?}");
        let records = reader.client.read([HIDDEN, OWN, PUBLIC]).await?;
        let flags = Vec::from_iter(records.iter().map(|record| record.is_private));
        assert_eq!(flags, [true, token != Some(&player_token), false]);
        assert_eq!(records.get_record(HIDDEN).unwrap().version, None);
        let query = Query::Checkpoint(game.get_number());
        let checkpoint = encode_value(&reader.client.query(query, ReadOptions::default()).await?.1);
        let has_key = checkpoint.windows(3).any(|window| window == b"bob");
        assert_eq!(has_key, token == Some(&player_token));
    }
    let player = Reader::new(profile, None)?.client.join(&player_token).await?;
    let state = player.read().await?;
    assert!(state.get_value(OWN).is_some());
    assert!(!state.iter().any(|(key, value)| contains_secret(&encode_value(&(key, value)))));
    let rival = Client::new(profile)?
        .with_key(system.get_principal_profile("rival")?.load_key()?.expect("it has a key"));
    for guard in [
        Transaction::new().expect_value(HIDDEN, "wrong"),
        Transaction::new().expect_absent(HIDDEN),
        Transaction::new().expect_absent("m/private/unit/absent"),
    ] {
        let error = rival.write(guard.put("rival/key", "")).await.unwrap_err();
        assert_eq!(error.get_code(), "unauthorized", "{error}");
    }
    let owner = Reader::new(profile, Some(&issue_token("client").await?))?;
    let mut leaks = owner.find_leaks(system, start).await?;
    let administrator = Reader::new(profile, Some(&issue_token("admin").await?))?;
    let administrator_leaks = administrator.find_leaks(system, start).await?;
    assert!(administrator_leaks.is_superset(&leaks), "{administrator_leaks:?}");
    leaks.extend(administrator_leaks.into_iter().filter(|name| name.starts_with("raw ")));
    for name in ["read", "list", "delegation", "checkpoint", "watch"] {
        assert!(leaks.contains(name) && leaks.contains(&*format!("http {name}")), "{leaks:?}");
    }
    Ok(leaks)
}

fn add_rival(options: &mut leasehold_cluster::ClusterOptions) {
    options.principals = vec![("rival".into(), vec![Permission::Write("rival/".into())])];
}

#[test]
fn secret_stays_private_through_a_failover_a_revert_and_a_restore() {
    let configure = |options: &mut _| {
        add_rival(options);
        options.executor_count = 2;
    };
    run_system_for(Duration::from_secs(60), configure, async |system| {
        let (profile, start) = (system.get_profile(), system.client.get_height().await?);
        let game = start_match(&system.client, true).await?;
        commit_secret(&game, "first").await?;
        let addition = Transaction::new().put("m/private/late", SECRET);
        game.add_keys(["m/private/late"]).transaction(addition).await?;
        let find_standby =
            async || Ok(system.client.get_delegation(game.get_number()).await?.standby);
        wait_until("an attached standby", find_standby).await?;
        let leaks = check_readers(system, &profile, &game, start).await?;
        assert!(leaks.contains("raw transaction") && leaks.contains("raw commit"), "{leaks:?}");

        system.kill_node(EXECUTORS[0])?;
        commit_secret(&game, "failover").await?;
        assert_eq!(game.get_number(), DelegationNumber(1));
        check_readers(system, &profile, &game, start).await?;

        system.kill_node(EXECUTORS[1])?;
        system.wait_for_end(game.get_number()).await?;
        let anonymous = Reader::new(&profile, None)?;
        assert_eq!(anonymous.find_leaks(system, start).await?, [].into(), "while resumable");
        system.restart_node(EXECUTORS[0])?;
        let game = system.client.attach("match").auto_resume(true).await?;
        commit_secret(&game, "revert").await?;
        assert_ne!(game.get_number(), DelegationNumber(1));
        check_readers(system, &profile, &game, start).await?;

        assert!(run_command(system, "rival", "backup stolen")?.contains("administ"));
        run_command(system, "admin", "backup saved")?;
        let profile = restore_backup(system, "saved")?;
        let client = Client::new(&profile)?.with_timeout(TIMEOUT);
        let (anonymous, start) = (Reader::new(&profile, None)?, client.get_height().await?);
        // `find_leaks` reads from this voter, which can recover after the others have committed.
        let http = system.create_http(NodeId::Ledger(0));
        let is_ready = async || Ok((http.send_get("/readyz")?.status() == 200).then_some(()));
        wait_until("the first voter's readiness", is_ready).await?;
        assert_eq!(anonymous.find_leaks(system, start).await?, [].into(), "after the restore");
        let find_end = async || Ok(client.get_delegation(game.get_number()).await?.end);
        wait_until("the revert", find_end).await?;
        let game = client.attach("match").auto_resume(true).await?;
        commit_secret(&game, "restore").await?;
        check_readers(system, &profile, &game, start).await?;

        game.finish(Transaction::new()).await?;
        let records = anonymous.client.read([HIDDEN]).await?;
        assert_eq!(records.get_value(HIDDEN), Some(format!("{SECRET} restore").as_bytes()));
        // The fixture's final comparison uses the old profile.
        system.kill_nodes(&Vec::from_iter(system.list_ledgers()))
    });
}

#[test]
fn key_that_a_token_hides_is_private_whoever_adds_or_creates_it() {
    run_system_for(Duration::from_secs(60), add_rival, async |system| {
        let anonymous = Reader::new(&system.get_profile(), None)?.client;
        for (name, has_list) in [("listed", true), ("initial", false)] {
            let [table, added, created] =
                ["table", "added", "unit/1"].map(|key| format!("{name}/{key}"));
            let builder =
                system.client.delegate(name).keys([&table]).prefix(format!("{name}/unit/"));
            let game = match has_list {
                true => builder.public(table.clone()).await?,
                false => builder.private(format!("{name}/unit/")).await?,
            };
            let options =
                TokenOptions { readable: Some(table.clone().into()), ..Default::default() };
            game.issue_token(1, &options)?;
            let other = system.create_client("client")?.attach(name).slot(5).await?;
            other.add_keys([&added]).await?;
            let puts =
                Transaction::new().put(&table, "1").put(&added, SECRET).put(&created, SECRET);
            other.apply(puts).await?.committed().await?;
            other.issue_token(2, &options)?;
            let records = anonymous.read([&table, &added, &created]).await?;
            let is_private = |key: &String| records.get_record(key).unwrap().is_private;
            assert_eq!([&table, &added, &created].map(is_private), [false, true, true], "{name}");
        }
        Ok(())
    });
}

#[test]
fn refuses_a_token_that_hides_a_key_which_can_be_public() {
    run_system_for(Duration::from_secs(60), add_rival, async |system| {
        let delegate = |name: &str| system.client.delegate(name).keys([format!("{name}/table")]);
        for (name, builder, expected) in [
            ("a", delegate("a"), "other keys of the delegation"),
            ("b", delegate("b").prefix("b/unit/").private("b/unit/1"), "keys under \"b/unit/\""),
            ("c", delegate("c").public(["c/table", "c/late"]), "hides \"c/late\""),
            ("d", delegate("d").private("d/1").public(KeySet::from_prefix("")), "other keys"),
        ] {
            let readable = Some(format!("{name}/table").into());
            let options = TokenOptions { readable, ..Default::default() };
            for game in [builder.await?, system.client.attach(name).slot(5).await?] {
                let error = game.issue_token(1, &options).unwrap_err();
                assert!(error.to_string().contains(expected), "{error}");
                game.issue_token(1, &TokenOptions { is_filter_only: true, ..options.clone() })?;
            }
        }
        Ok(())
    });
}

#[test]
fn model_of_private_records_is_private() {
    let configure = |options: &mut _| {
        add_rival(options);
        options.executor_count = 1;
    };
    run_system_for(Duration::from_secs(60), configure, async |system| {
        let start = system.client.get_height().await?;
        let game = start_match(&system.client, false).await?;
        let mut games = Vec::new();
        for index in 0..16 {
            let keys = (0..RECORD_COUNT).map(|record| format!("unit/{index}/{record}"));
            let builder = system.client.delegate(index.to_string()).keys(keys).private("unit/");
            games.push(builder.checkpoint_interval(Duration::from_millis(1)).await?);
        }
        for tick in 0.. {
            for game in &games {
                let put_record = |transaction: Transaction, (index, key)| {
                    transaction.put(key, format_value(index, tick).replace("state", SECRET))
                };
                let keys = game.get_keys();
                game.apply((0..).zip(keys.iter()).fold(Transaction::new(), put_record)).await?;
            }
            commit_secret(&game, "model").await?;
            if count_modeled_checkpoints(system)? > 0 {
                break;
            }
        }
        let leaks = check_readers(system, &system.get_profile(), &game, start).await?;
        assert!(leaks.contains("raw model"), "{leaks:?}");
        Ok(())
    });
}

#[test]
fn command_line_declares_reads_and_filters_private_records() {
    run_system(add_rival, async |system| {
        let (owner, rival) = (Cli::new(system), Cli(system.get_profile_path("rival")));
        owner.run_json("put m/ann ace m/bob king open 1");
        let number = owner.run_json("delegate m/ann m/bob open --private m/")["number"].clone();
        assert_eq!(owner.run_json("get m/bob")["records"][0]["value"], "a2luZw==");
        let record = rival.run_json("get m/bob")["records"][0].clone();
        assert_eq!((&record["private"], record.get("value")), (&json!(true), None));
        let http = system.create_http(NodeId::Ledger(0));
        let record = http.get_json("/v1/records?key=m/bob")?["records"][0].clone();
        assert_eq!((&record["private"], record.get("value")), (&json!(true), None));

        let line = format!("token {number} --slot 1 --read m/ann");
        owner.assert_fails(&line, "invalid", "open");
        let token = owner.run_text(&format!("{line} --filter-only"));
        let listing = rival.run_json(&format!("list m/ --token {}", token.trim()));
        let [record] = &listing["records"].as_array().unwrap()[..] else { panic!("{listing}") };
        assert_eq!(record["value"], "YWNl");

        let delegation = owner.run_json("delegate n/a n/b n/c/1 --public n/a --public-prefix n/c/");
        let expected = json!({ "kind": "listed", "keys": ["n/a"], "prefixes": ["n/c/"] });
        assert_eq!(delegation["public"], expected);
        let records = rival.run_json("get n/a n/b n/c/1")["records"].clone();
        assert_eq!([0, 1, 2].map(|index| records[index]["private"] == true), [false, true, false]);
        Ok(())
    });
}
