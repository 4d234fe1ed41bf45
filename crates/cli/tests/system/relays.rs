//! Spectators on relays get what a subscriber on the executor gets, while relays and executors fail.

use std::time::Duration;

use anyhow::{Result, ensure};
use leasehold_client::{
    Client, ConnectionState, Delegation, Error, Event, EventStream, Profile, State, Transaction,
};
use leasehold_cluster::{ClusterOptions, NodeId, Proxies};
use leasehold_net::{ClientConnection, write_frame};
use leasehold_protocol::limits::MAX_RECORD_BYTES;
use leasehold_protocol::wire::{
    ObserverStart, RelayRequest, RelayResponse, decode_messages, decode_value, encode_value,
};
use leasehold_protocol::{Permission, PrincipalChange, Recipients, SigningKey};
use tokio::time::timeout;

use crate::support::*;

const RELAYS: [NodeId; 2] = [NodeId::Relay(0), NodeId::Relay(1)];
const VALIDITY: Duration = Duration::from_secs(600);

fn add_relays(options: &mut ClusterOptions) {
    options.relay_count = RELAYS.len();
}

struct Spectator {
    handle: Delegation,
    events: EventStream,
    state: State,
    /// Its events, except for those whose timing differs between two handles on one executor.
    log: Vec<String>,
}

impl Spectator {
    async fn join(profile: &Profile, token: &str) -> Result<Self> {
        let client = Client::new(&Profile { key: None, ..profile.clone() })?;
        let events = client.create_event_stream();
        let handle = client.join(token).subscribe().events(&events, 0).await?;
        Ok(Self { state: handle.get_snapshot().clone(), handle, events, log: Vec::new() })
    }

    async fn read_until(&mut self, is_last: impl Fn(&Self, &Event) -> bool) -> Result<()> {
        loop {
            let next = timeout(TIMEOUT, self.events.next_event()).await;
            let (_, event) =
                next.map_err(|_| anyhow::anyhow!("no event follows {:#?}", self.log))?;
            self.log.extend(match &event {
                Event::Update(update) => {
                    let expected = self.state.sequence + u64::from(update.addition.is_none());
                    ensure!(update.sequence == expected, "{update:?} is not the next");
                    self.state.apply_update(update)?;
                    Some(format!("update {}", update.sequence))
                }
                Event::Opened(state) => {
                    let is_same = state.get_position() == self.state.get_position();
                    self.state = State::clone(state);
                    (!is_same).then(|| format!("opened {:?}", state.get_position()))
                }
                Event::RolledBack { rollback, .. } => {
                    self.state = rollback.state.clone();
                    Some(format!("rolled back {:?}", self.state))
                }
                Event::Ended(info) => Some(format!("ended {}", info.assignment.number)),
                Event::Closed(reason) => Some(format!("closed {}", reason.get_code())),
                Event::Committed { .. } | Event::Connection(_) | Event::Standby(_) => None,
                event => Some(format!("{event:?}")),
            });
            if is_last(self, &event) {
                return Ok(());
            }
        }
    }

    async fn wait_for_score(&mut self, score: u64) -> Result<()> {
        self.read_until(|spectator, _| spectator.state.get_integer("match/score") == Some(score))
            .await
    }

    async fn wait_until_open(&mut self, game: &Delegation) -> Result<()> {
        let started = game.get_placement();
        self.read_until(|spectator, event| {
            matches!(event, Event::Opened(state) if state.delegation == started.assignment.number)
                && spectator.handle.get_placement() == started
        })
        .await
    }
}

async fn set_score(game: &Delegation, score: u64) -> Result<leasehold_client::Applied> {
    Ok(game.apply(Transaction::new().put("match/score", score.to_le_bytes())).await?)
}

async fn wait_for_one_spectator(system: &System) -> Result<()> {
    let count_spectators = |relay| Ok(system.get_relay_status(relay)?.spectator_count);
    wait_until("one spectator", async || {
        let count = RELAYS.into_iter().map(count_spectators).sum::<Result<u32>>()?;
        Ok((count == 1).then_some(()))
    })
    .await
}

fn find_used_relay(system: &System) -> Result<NodeId> {
    let is_used = |&relay: &NodeId| {
        system.get_relay_status(relay).is_ok_and(|status| status.spectator_count > 0)
    };
    RELAYS.into_iter().find(is_used).ok_or_else(|| anyhow::anyhow!("no relay has a spectator"))
}

#[test]
fn gives_the_events_of_a_direct_subscription_across_a_failover_a_revert_and_the_end() {
    let configure = |options: &mut ClusterOptions| {
        (options.relay_count, options.use_tls) = (1, true);
    };
    run_system(configure, async |system| {
        let builder = system.client.delegate("match").keys(["match/score"]).private("match/");
        let game = builder.standby(true).auto_resume(true).await?;
        wait_until("the standby", async || Ok(game.get_standby())).await?;
        let token = game.issue_private_observer_token(VALIDITY)?;
        let profile = system.get_profile();
        let mut spectators = [
            Spectator::join(&profile, &token).await?,
            Spectator::join(&Profile { relays: Vec::new(), ..profile }, &token).await?,
        ];
        assert_eq!(system.get_relay_status(RELAYS[0])?.spectator_count, 1);
        set_score(&game, 1).await?;
        game.send_message(Recipients::OBSERVERS, b"goal").await?;
        set_score(&game, 2).await?;
        for spectator in &mut spectators {
            spectator.wait_for_score(2).await?;
            assert_eq!(spectator.handle.read().await?.get_integer("match/score"), Some(2));
            assert_eq!(spectator.handle.get_standby(), game.get_standby());
            let sent = spectator.handle.send_message(Recipients::EVERYONE, b"spam").await;
            assert_eq!(get_error_code(sent), "unauthorized");
        }

        let primary = system.find_node(&game.get_placement().executor).unwrap();
        system.kill_node(primary)?;
        set_score(&game, 3).await?.committed().await?;
        for spectator in &mut spectators {
            spectator.wait_for_score(3).await?;
        }

        let number = game.get_number();
        system.kill_node(system.find_node(&game.get_placement().executor).unwrap())?;
        system.restart_node(primary)?;
        wait_until("the successor", async || Ok((game.get_number() != number).then_some(())))
            .await?;
        for spectator in &mut spectators {
            spectator.wait_until_open(&game).await?;
        }
        game.acknowledge_rollback();
        set_score(&game, 4).await?;
        game.finish(Transaction::new()).await?;
        for spectator in &mut spectators {
            spectator.read_until(|_, event| matches!(event, Event::Closed(_))).await?;
            spectator.log.retain(|line| !line.starts_with("Snapshot"));
        }
        let [relayed, direct] = spectators.map(|spectator| spectator.log);
        assert_eq!(relayed, direct);
        for kind in ["Message", "FailedOver", "rolled back", "closed stale_delegation"] {
            assert!(relayed.iter().any(|line| line.starts_with(kind)), "no {kind} in {relayed:#?}");
        }
        assert!(matches!(system.client.join(&token).await, Err(Error::Ended(_))));
        Ok(())
    });
}

#[test]
fn takes_another_relay_when_one_is_full_killed_or_paused() {
    let configure = |options: &mut ClusterOptions| {
        (options.relay_count, options.relay_capacity) = (RELAYS.len(), 2);
    };
    run_system(configure, async |system| {
        let game = system.client.delegate("match").keys(["match/score"]).await?;
        let (profile, token) = (system.get_profile(), game.issue_observer_token(VALIDITY)?);
        let mut spectators = Vec::new();
        for _ in 0..4 {
            spectators.push(Spectator::join(&profile, &token).await?);
        }
        let short_timeout_client = system.client.with_timeout(Duration::from_secs(2));
        let message = short_timeout_client.join(&token).await.err().unwrap().to_string();
        assert!(message.contains("the relay has its limit of 2 spectators"), "{message}");

        let mut spectator = spectators.remove(0);
        drop(spectators);
        for (score, is_killed) in [(1, true), (2, false)] {
            wait_for_one_spectator(system).await?;
            let relay = find_used_relay(system)?;
            if is_killed {
                system.kill_node(relay)?
            } else {
                system.pause_node(relay)?
            }
            set_score(&game, score).await?;
            spectator.wait_for_score(score).await?;
            if is_killed { system.restart_node(relay)? } else { system.resume_node(relay)? }
        }
        Ok(())
    });
}

#[test]
fn reports_a_rollback_that_the_next_relay_did_not_follow() {
    run_system(add_relays, async |system| {
        let builder = system.client.delegate("match").keys(["match/score"]).private("match/");
        let game = builder.checkpoint_interval(Duration::from_secs(30)).auto_resume(true).await?;
        let token = game.issue_private_observer_token(VALIDITY)?;
        let mut spectator = Spectator::join(&system.get_profile(), &token).await?;
        let applied = set_score(&game, 1).await?;
        game.request_checkpoint();
        applied.committed().await?;
        set_score(&game, 2).await?;
        spectator.wait_for_score(2).await?;

        let number = game.get_number();
        let executor = system.find_node(&game.get_placement().executor).unwrap();
        system.kill_nodes(&[executor, RELAYS[0], RELAYS[1]])?;
        system.restart_node(executor)?;
        wait_until("the successor", async || Ok((game.get_number() != number).then_some(())))
            .await?;
        game.acknowledge_rollback();
        // The successor reaches the spectator's sequence, with another value.
        set_score(&game, 3).await?;
        system.restart_node(RELAYS[1])?;
        spectator.read_until(|_, event| matches!(event, Event::RolledBack { .. })).await?;
        assert_eq!(spectator.state.get_integer("match/score"), Some(1));
        spectator.wait_for_score(3).await?;
        assert!(spectator.log.contains(&"UpdatesDropped".to_owned()), "{:#?}", spectator.log);
        Ok(())
    });
}

#[test]
fn ends_a_spectator_with_its_token_and_keeps_the_others() {
    let configure = |options: &mut ClusterOptions| {
        options.relay_count = 1;
        options.principals =
            vec![("stranger".to_owned(), vec![Permission::Write("s/".to_owned())])];
    };
    run_system(configure, async |system| {
        let builder = system.client.delegate("match").keys(["match/score"]).private("match/");
        let (game, profile) = (builder.await?, system.get_profile());
        let short_token = game.issue_private_observer_token(Duration::from_secs(8))?;
        // The relay subscribes with this token, and must outlast it.
        let mut expiring = Spectator::join(&profile, &short_token).await?;
        let mut renewed = Spectator::join(&profile, &short_token).await?;
        renewed.handle.renew_token(game.issue_private_observer_token(VALIDITY)?).await?;

        let sign_token = |key: &SigningKey| -> Result<String> {
            let token = leasehold_protocol::parse_token(short_token.as_bytes())?;
            let mut token = leasehold_protocol::Token::decode_unverified(&token)?;
            (token.signer, token.valid_until_height) =
                (key.get_public_key(), token.valid_until_height + 500);
            Ok(leasehold_protocol::format_token(&token.sign(key)))
        };
        let foreign = sign_token(&system.get_principal_profile("stranger")?.load_key()?.unwrap())?;
        assert_eq!(get_error_code(system.client.join(&foreign).await.map(drop)), "unauthorized");
        assert_eq!(get_error_code(renewed.handle.renew_token(&foreign).await), "unauthorized");

        let (administrator, key) = (system.create_client("admin")?, SigningKey::from_seed([9; 32]));
        administrator
            .administer("client", vec![PrincipalChange::AddKey(key.get_public_key())])
            .await?;
        let withdrawn = Spectator::join(&profile, &sign_token(&key)?).await?;
        administrator
            .administer("client", vec![PrincipalChange::RemoveKey(key.get_public_key())])
            .await?;
        assert_eq!(
            timeout(TIMEOUT, withdrawn.handle.wait_until_closed()).await?.get_code(),
            "unauthorized"
        );

        expiring.read_until(|_, event| matches!(event, Event::Closed(_))).await?;
        assert_eq!(expiring.log.last().unwrap(), "closed unauthorized");
        set_score(&game, 1).await?;
        renewed.wait_for_score(1).await?;
        assert_eq!(renewed.log.last().unwrap(), "update 1");
        Ok(())
    });
}

#[test]
fn serves_no_update_without_blocks() {
    let configure = |options: &mut ClusterOptions| {
        options.relay_count = 1;
        options.proxies = Proxies { executor_to_ledger: true, ..Proxies::default() };
    };
    run_system(configure, async |system| {
        let builder = system.client.delegate("match").keys(["match/score"]).private("match/");
        let (game, profile) = (builder.await?, system.get_profile());
        let public_game = system.client.delegate("public").keys(["public"]).await?;
        let mut private =
            Spectator::join(&profile, &game.issue_private_observer_token(VALIDITY)?).await?;
        let mut public =
            Spectator::join(&profile, &public_game.issue_observer_token(VALIDITY)?).await?;

        let partition = system.isolate_from_ledger(RELAYS[0])?;
        let is_suspended =
            async || Ok((!system.get_relay_status(RELAYS[0])?.is_current).then_some(()));
        wait_until("the suspension", is_suspended).await?;
        set_score(&game, 1).await?;
        public_game.apply(Transaction::new().put("public", [1])).await?;
        let reconnecting = ConnectionState::Reconnecting;
        for spectator in [&mut private, &mut public] {
            spectator
                .read_until(
                    |_, event| matches!(event, Event::Connection(state) if *state == reconnecting),
                )
                .await?;
            let update = spectator.read_until(|_, event| matches!(event, Event::Update(_)));
            assert!(timeout(Duration::from_secs(2), update).await.is_err());
        }
        drop(partition);
        public.read_until(|spectator, _| spectator.state.get_value("public").is_some()).await?;
        private.wait_for_score(1).await
    });
}

#[test]
fn follows_an_addition_and_a_move_also_without_a_subscription() {
    run_system(add_relays, async |system| {
        let game = system.client.delegate("match").keys(["match/score"]).auto_resume(true).await?;
        let token = game.issue_observer_token(VALIDITY)?;
        let mut spectator = Spectator::join(&system.get_profile(), &token).await?;
        let events = system.client.create_event_stream();
        let listener = system.client.join(&token).events(&events, 0).await?;
        game.add_keys(["match/extra"]).await?;
        game.apply(Transaction::new().put("match/extra", [7])).await?;
        spectator
            .read_until(|spectator, _| spectator.state.get_value("match/extra").is_some())
            .await?;

        let started = game.get_placement();
        system.drain_node(system.find_node(&started.executor).unwrap())?;
        wait_until("the move", async || Ok((game.get_placement() != started).then_some(())))
            .await?;
        spectator.wait_until_open(&game).await?;
        set_score(&game, 1).await?;
        spectator.wait_for_score(1).await?;
        let has_loss = |line: &String| line == "UpdatesDropped" || line.starts_with("rolled back");
        assert!(!spectator.log.iter().any(has_loss), "{:#?}", spectator.log);

        let has_score = async || {
            Ok((listener.read().await?.get_integer("match/score") == Some(1)).then_some(()))
        };
        wait_until("the listener's read", has_score).await?;
        game.send_message(Recipients::OBSERVERS, b"goal").await?;
        loop {
            match timeout(TIMEOUT, events.next_event()).await?.1 {
                Event::Message { .. } => break,
                event => {
                    assert!(!matches!(event, Event::Update(_) | Event::UpdatesDropped), "{event:?}")
                }
            }
        }
        listener.detach();
        timeout(TIMEOUT, listener.wait_until_closed()).await?;
        wait_for_one_spectator(system).await
    });
}

async fn send_raw_request(system: &System, payload: &[u8]) -> Result<ClientConnection> {
    let profile = system.get_profile();
    let stream = profile.create_connector()?.connect(&profile.relays[0]).await?;
    let mut connection = ClientConnection::open(stream, profile.chain_id).await?;
    write_frame(&mut connection.writer, payload).await?;
    Ok(connection)
}

fn encode_observe(game: &Delegation, token: &str) -> Result<Vec<u8>> {
    let start =
        ObserverStart { position: None, min_delegation: game.get_number(), is_subscribed: true };
    let token = leasehold_protocol::parse_token(token.as_bytes())?;
    Ok(encode_value(&RelayRequest::Observe { token, start }))
}

#[test]
fn interrupts_a_spectator_that_stops_reading_and_refuses_bad_requests() {
    const UPDATE_COUNT: u64 = 4000;
    run_system(
        |options| options.relay_count = 1,
        async |system| {
            let game = system.client.delegate("match").keys(["state"]).await?;
            let token = game.issue_observer_token(VALIDITY)?;
            let observe = encode_observe(&game, &token)?;
            let player_options =
                leasehold_protocol::TokenOptions { may_finish: true, ..Default::default() };
            let mut forged = observe.clone();
            forged[observe.len() / 2] ^= 1;
            for (payload, expected) in [
                (vec![0xff; 9], "malformed"),
                (encode_value(&[RelayRequest::Status, RelayRequest::Status]), "malformed"),
                (forged, "unauthorized"),
                (encode_observe(&game, &game.issue_token(1, &player_options)?)?, "unauthorized"),
            ] {
                let mut connection = send_raw_request(system, &payload).await?;
                match decode_value(&connection.reader.read_frame().await?.unwrap())? {
                    RelayResponse::Refused(error) => {
                        assert_eq!(error.get_code(), expected, "{error}")
                    }
                    response => panic!("expected {expected}, received {response:?}"),
                }
                assert!(connection.reader.read_frame().await?.is_none());
            }

            let mut slow = send_raw_request(system, &observe).await?;
            let mut fast = Spectator::join(&system.get_profile(), &token).await?;
            let memory_bytes = system.get_usage(RELAYS[0]).peak_memory_bytes;
            for sequence in 1..=UPDATE_COUNT {
                game.apply(Transaction::new().put("state", vec![sequence as u8; MAX_RECORD_BYTES]))
                    .await?;
                fast.read_until(|spectator, _| spectator.state.sequence == sequence).await?;
            }
            let growth_bytes = system.get_usage(RELAYS[0]).peak_memory_bytes - memory_bytes;
            assert!(
                growth_bytes < UPDATE_COUNT * MAX_RECORD_BYTES as u64 / 3,
                "it grew by {growth_bytes} bytes"
            );
            let mut next_sequence = None;
            loop {
                for response in decode_messages(&slow.reader.read_frame().await?.unwrap()) {
                    match response? {
                        RelayResponse::Opened { snapshot, .. }
                            if snapshot.sequence == UPDATE_COUNT =>
                        {
                            return Ok(());
                        }
                        RelayResponse::Opened { snapshot, .. } => {
                            next_sequence = Some(snapshot.sequence + 1)
                        }
                        RelayResponse::Update(update) => {
                            assert_eq!(
                                next_sequence.replace(update.sequence + 1),
                                Some(update.sequence)
                            );
                            assert!(
                                update.sequence < UPDATE_COUNT,
                                "the relay has kept every update"
                            );
                        }
                        RelayResponse::Interrupted => {
                            write_frame(&mut slow.writer, &observe).await?
                        }
                        _ => {}
                    }
                }
            }
        },
    );
}

#[test]
fn passes_ticks_on_after_a_snapshot_that_takes_seconds_on_a_slow_link() {
    let configure = |options: &mut ClusterOptions| {
        options.relay_count = 1;
        options.proxies = Proxies { client_to_executor: true, ..Proxies::default() };
    };
    run_system(configure, async |system| {
        let module = include_bytes!("../../../program/examples/race.wasm");
        let hash = system.client.deploy_program(module).await?;
        let builder = system.client.delegate("race").keys(["ann", "bob", "eve", "max"]);
        let values = ["bob", "eve", "max"].map(|key| (key, [0; MAX_RECORD_BYTES]));
        let setup = values
            .into_iter()
            .fold(Transaction::new(), |setup, (key, value)| setup.put(key, value));
        let game =
            builder.transaction(setup).program(hash, Some(Duration::from_millis(100))).await?;
        system.get_client_link(RELAYS[0])?.set_bandwidth(Some(32 * 1024));
        let mut spectator =
            Spectator::join(&system.get_profile(), &game.issue_observer_token(VALIDITY)?).await?;
        let sequence = game.read().await?.sequence + 10;
        spectator.read_until(|_, event| {
            matches!(event, Event::Update(update) if update.tick.is_some() && update.sequence >= sequence)
        }).await?;
        assert!(!spectator.log.contains(&"UpdatesDropped".to_owned()), "{:#?}", spectator.log);
        Ok(())
    });
}
