//! A narrated match on a temporary cluster, through the death of its executor.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::try_join_all;
use leasehold_client::{
    Client, Delegation, Error, Event, EventStream, Profile, State, Transaction,
};
use leasehold_cluster::{Cluster, ClusterOptions, NodeId};
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::{interval, sleep, timeout};

const OTHER_MATCH_COUNT: usize = 200;
const TICK_INTERVAL: Duration = Duration::from_millis(100);
const TOKEN_VALIDITY: Duration = Duration::from_secs(600);
const UPDATE_TIMEOUT: Duration = Duration::from_secs(30);
const INITIAL_COINS: i64 = 100;
const ENTRY_FEE: u64 = 10;
const ANN: &str = "wallet/ann";
const BOB: &str = "wallet/bob";
const POOL: &str = "match/42/pool";
const TICK: &str = "match/42/tick";
const SWORD: &str = "item/sword";

pub fn run_demo() -> Result<()> {
    let runtime = tokio::runtime::Runtime::new()?;
    let _context = runtime.enter();
    let (mut interrupt, mut terminate) =
        (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    let directory = tempfile::Builder::new().prefix("leasehold-demo-").tempdir()?;
    print_step(1, "Start five voters, two executors, an archive and a relay, each as a process");
    let options = ClusterOptions::new(std::env::current_exe()?, directory.path());
    let cluster = Cluster::start(ClusterOptions { archive_count: 1, relay_count: 1, ..options })?;
    print_line!("   dashboard: {}", cluster.get_node(NodeId::Ledger(0)).http);
    runtime.block_on(async {
        tokio::select! {
            result = play_demo(&cluster) => result,
            _ = interrupt.recv() => bail!("interrupted"),
            _ = terminate.recv() => bail!("terminated"),
        }
    })?;
    print_line!("\nTo keep a cluster running, use `leasehold dev`.");
    Ok(())
}

fn print_step(number: u8, title: &str) {
    print_line!("\n{number}. {title}");
}

async fn play_demo(cluster: &Cluster) -> Result<()> {
    let client = Client::new(&cluster.get_profile())?;
    let (game, other_matches) = start_matches(&client).await?;
    play_ticks(&client, &game, &mut Spectator::join(cluster, &game).await?).await?;
    print_step(5, "A marketplace tries to sell the sword while it is in play");
    match client.write(Transaction::new().put(SWORD, "carol")).await {
        Err(error) if error.get_code() == "delegated" => print_line!("   refused: {error}"),
        result => bail!("expected the direct write to be refused, but it returned {result:?}"),
    }
    kill_executor(cluster, &client, &game).await?;
    print_history(&client).await?;
    finish_matches(&client, &game, other_matches).await
}

async fn start_matches(client: &Client) -> Result<(Delegation, Vec<OtherMatch>)> {
    print_step(2, "Write two wallets and a sword directly on the ledger");
    let start_time = Instant::now();
    let wallets = Transaction::new().add(ANN, INITIAL_COINS).add(BOB, INITIAL_COINS);
    client.write(wallets.put(SWORD, "ann")).await?;
    print_line!(
        "   final after {:.0?}: the ledger seals one block per 400 ms",
        start_time.elapsed()
    );

    print_step(3, "Delegate the records of match/42, with its entry fees in the same transaction");
    let game = (client.delegate("match/42").keys([ANN, BOB, POOL, TICK, SWORD]))
        .transfer(ANN, POOL, ENTRY_FEE)
        .transfer(BOB, POOL, ENTRY_FEE);
    let others = try_join_all((0..OTHER_MATCH_COUNT).map(|index| OtherMatch::start(client, index)));
    let (game, others) = tokio::try_join!(game.into_future(), others)?;
    print_line!("   delegation {} runs on {}", game.get_number(), game.get_placement().executor);
    print_line!(
        "   {OTHER_MATCH_COUNT} other matches play at 10 ticks a second, with replay enabled"
    );
    Ok((game, others))
}

async fn play_ticks(client: &Client, game: &Delegation, spectator: &mut Spectator) -> Result<()> {
    print_step(4, "Play: the executor applies each tick, and the ledger follows by checkpoints");
    let mut ticker = interval(TICK_INTERVAL);
    for tick in 1..=30 {
        ticker.tick().await;
        let start_time = Instant::now();
        let applied = game.apply(Transaction::new().add(TICK, 1)).await?;
        let latency = start_time.elapsed();
        let seen_tick = spectator.receive_tick(tick).await?;
        if tick % 10 == 0 {
            let delay = start_time.elapsed();
            let stored_tick = client.read([TICK]).await?.get_integer(TICK).unwrap_or(0);
            print_line!(
                "   tick {tick} applied in {latency:.0?}; the spectator has tick {seen_tick} after \
                 {delay:.0?}, and the ledger has tick {stored_tick}"
            );
        }
        if tick == 30 {
            let height = applied.committed().await?.height;
            print_line!(
                "   tick {tick} committed at height {height}, after {:.1?}",
                start_time.elapsed()
            );
        }
    }
    Ok(())
}

async fn kill_executor(cluster: &Cluster, client: &Client, game: &Delegation) -> Result<()> {
    let executor = game.get_placement().executor.clone();
    print_step(6, &format!("Bob takes the sword, and {executor} is killed before its checkpoint"));
    let applied = game.apply(Transaction::new().add(TICK, 1).put(SWORD, "bob")).await?;
    let kill_time = Instant::now();
    cluster
        .kill_node(cluster.find_node(&executor).context("the executor is not in the cluster")?)?;
    print_line!("   tick 31 was applied; waiting for the lease to expire");
    match applied.committed().await {
        Err(Error::RolledBack(rollback)) => print_line!(
            "   rolled back after {:.1?}: tick {} was kept, so the sword belongs to {}",
            kill_time.elapsed(),
            rollback.state.get_integer(TICK).unwrap_or(0),
            String::from_utf8_lossy(rollback.state.get_value(SWORD).unwrap_or_default()),
        ),
        Ok(_) => print_line!("   its checkpoint had just been sent, so tick 31 was committed"),
        Err(error) => return Err(error.into()),
    }

    print_step(7, "The records are writable again: sell the sword, and refund the entry fees");
    let records = client.wait_until_writable([SWORD, POOL]).await?;
    let sale = Transaction::new().expect_unchanged(&records).put(SWORD, "carol");
    client.write(sale.transfer(POOL, ANN, ENTRY_FEE).transfer(POOL, BOB, ENTRY_FEE)).await?;
    print_line!("   written {:.1?} after the kill", kill_time.elapsed());
    Ok(())
}

async fn print_history(client: &Client) -> Result<()> {
    print_step(8, "Ask the archive where the sword has been");
    let mut after_height = None;
    loop {
        let page = client.read_history(SWORD, after_height).await?;
        for block in &page.blocks {
            for change in &block.changes {
                let owner = String::from_utf8_lossy(change.value.as_deref().unwrap_or_default());
                let (height, cause) = (block.height, change.cause.get_name());
                print_line!("   height {height}: {cause}, and it belongs to {owner}");
            }
        }
        let Some(next_height) = page.next_after else { return Ok(()) };
        after_height = Some(next_height);
    }
}

async fn finish_matches(client: &Client, game: &Delegation, others: Vec<OtherMatch>) -> Result<()> {
    print_step(9, "Finish the other matches, and check the ledger");
    sleep(Duration::from_secs(1)).await;
    let moved_count = others.iter().filter(|other| other.has_moved()).count();
    let counts = try_join_all(others.into_iter().map(|other| other.finish(client))).await?;
    let (played, stored) = counts.iter().fold((0, 0), |sums, (p, s)| (sums.0 + p, sums.1 + s));
    print_line!(
        "   {moved_count} matches resumed on the surviving executor, and replayed their ticks"
    );
    print_line!("   {played} ticks were played, and the ledger has {stored}");
    let records = client.read([ANN, BOB, POOL]).await?;
    let coins: u64 = [ANN, BOB, POOL].iter().filter_map(|key| records.get_integer(key)).sum();
    print_line!("   {} coins were minted, and the ledger has {coins}", 2 * INITIAL_COINS);
    ensure!(played == stored && coins == 2 * INITIAL_COINS as u64, "the ledger's totals are wrong");
    let outcome = client.get_delegation(game.get_number()).await?;
    ensure!(outcome.end.is_some_and(|end| end.is_reverted), "match/42 did not revert");
    Ok(())
}

/// A client without a key. Its observer's token takes it to the profile's relay.
struct Spectator {
    _handle: Delegation,
    events: EventStream,
    state: State,
}

impl Spectator {
    async fn join(cluster: &Cluster, game: &Delegation) -> Result<Self> {
        let client = Client::new(&Profile { key: None, ..cluster.get_profile() })?;
        let (token, events) =
            (game.issue_observer_token(TOKEN_VALIDITY)?, client.create_event_stream());
        let handle = client.join(token).subscribe().events(&events, 0).await?;
        let relay = &cluster.get_node(NodeId::Relay(0)).name;
        print_line!("   a spectator without a key follows match/42 through {relay}");
        Ok(Self { state: handle.get_snapshot().clone(), _handle: handle, events })
    }

    /// Applies updates until its tick is at least `min_tick`, and returns that tick.
    async fn receive_tick(&mut self, min_tick: u64) -> Result<u64> {
        loop {
            if let Some(tick) = self.state.get_integer(TICK).filter(|&tick| tick >= min_tick) {
                return Ok(tick);
            }
            let next = timeout(UPDATE_TIMEOUT, self.events.next_event()).await;
            match next.context("the spectator got no update")?.1 {
                Event::Update(update) => self.state.apply_update(&update)?,
                Event::Opened(state) => self.state = State::clone(&state),
                Event::Closed(error) => return Err((*error).into()),
                _ => {}
            }
        }
    }
}

/// A match that counts its ticks in one record.
struct OtherMatch {
    handle: Delegation,
    tick_count: Arc<AtomicU64>,
    task: tokio::task::JoinHandle<leasehold_client::Result<()>>,
}

impl OtherMatch {
    async fn start(client: &Client, index: usize) -> leasehold_client::Result<Self> {
        let key = format!("arena/{index}/tick");
        let handle = client.delegate(format!("arena/{index}")).keys([&key]).replay(true).await?;
        let tick_count = Arc::new(AtomicU64::new(0));
        let (player, counter) = (handle.clone(), tick_count.clone());
        let task = tokio::spawn(async move {
            loop {
                counter.fetch_add(1, Ordering::Relaxed);
                player.apply(Transaction::new().add(&key, 1)).await?;
                sleep(TICK_INTERVAL).await;
            }
        });
        Ok(Self { handle, tick_count, task })
    }

    fn has_moved(&self) -> bool {
        self.handle.get_number() != self.handle.get_snapshot().delegation
    }

    /// Returns the number of ticks that were submitted, and the number on the ledger.
    async fn finish(self, client: &Client) -> Result<(u64, u64)> {
        self.task.abort();
        self.task.await.unwrap_or(Ok(()))?;
        self.handle.finish(Transaction::new()).await?;
        let key = self.handle.get_keys().get_key(0);
        let stored = client.read([key]).await?.get_integer(key).unwrap_or(0);
        Ok((self.tick_count.load(Ordering::Relaxed), stored))
    }
}
