//! A workload whose every state can be checked: matches that count ticks and conserve a total.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::try_join_all;
use futures_util::stream::{FuturesOrdered, StreamExt};
use leasehold_client::{Client, Delegation, Error, NodeChoice, ReadOptions, Rollback, Transaction};
use leasehold_cluster::NodeId;
use leasehold_protocol::{KeyList, NodeIndex, Sequence};
use rand::rngs::SmallRng;
use rand::{Rng, RngCore, SeedableRng};
use tokio::task::JoinHandle;
use tokio::time::{MissedTickBehavior, interval, sleep, timeout};

use super::{TIMEOUT, require_executor, wait_until};

const INITIAL_BALANCE: u64 = 1_000_000;

#[derive(Clone, Copy)]
pub struct MatchOptions {
    pub prefix: &'static str,
    pub count: usize,
    /// `None` spreads the matches over the executors.
    pub executor: Option<NodeId>,
    pub record_count: usize,
    /// The bytes after each record's integer, which every change replaces with random ones.
    pub noise_bytes: usize,
    pub tick_interval: Duration,
    pub replays: bool,
    pub has_standby: bool,
}

impl Default for MatchOptions {
    fn default() -> Self {
        Self {
            prefix: "match",
            count: 10,
            executor: None,
            record_count: 6,
            noise_bytes: 8,
            tick_interval: Duration::from_millis(100),
            replays: false,
            has_standby: false,
        }
    }
}

/// What one match's client has been told.
#[derive(Clone, Debug, Default)]
pub struct Progress {
    pub applied_count: u64,
    pub committed_count: u64,
    /// Ticks that were applied and then rolled back.
    pub rolled_back_count: u64,
    /// The greatest sequence that a completed read or `committed` notice has shown.
    pub visible_sequence: Sequence,
    pub rollback: Option<Arc<Rollback>>,
}

/// Record 0 counts the ticks, so it equals the sequence. The others hold a constant total.
pub struct Match {
    pub handle: Delegation,
    progress: Mutex<Progress>,
}

pub struct Matches {
    pub all: Vec<Arc<Match>>,
    client: Client,
    is_stopping: Arc<AtomicBool>,
    tasks: Vec<JoinHandle<Result<()>>>,
}

impl Match {
    async fn start(client: &Client, options: MatchOptions, index: usize) -> Result<Arc<Self>> {
        let name = format!("{}/{index}", options.prefix);
        let keys: Vec<_> =
            (0..options.record_count).map(|record| format!("{name}/{record}")).collect();
        let value = [&INITIAL_BALANCE.to_le_bytes()[..], &vec![0; options.noise_bytes]].concat();
        let setup = keys[1..].iter().fold(Transaction::new(), |setup, key| setup.put(key, &value));
        let builder = (client.delegate(name).keys(&keys).transaction(setup))
            .placement(options.executor.map(require_executor).unwrap_or_default())
            .checkpoint_interval(Duration::from_millis(400))
            .standby(options.has_standby)
            .replay(options.replays);
        Ok(Arc::new(Self { handle: builder.await?, progress: Mutex::default() }))
    }

    pub fn get_progress(&self) -> Progress {
        self.progress.lock().unwrap().clone()
    }

    pub fn get_counter_key(&self) -> &str {
        self.handle.get_keys().get_key(0)
    }

    fn create_tick(&self, noise_bytes: usize, random: &mut SmallRng) -> Transaction {
        let keys = self.handle.get_keys();
        let [source, target] =
            [(); 2].map(|()| keys.get_key(random.random_range(1..keys.len() as u16)));
        let mut noise = vec![0; noise_bytes];
        random.fill_bytes(&mut noise);
        (Transaction::new().add(self.get_counter_key(), 1))
            .transfer(source, target, random.random_range(1..10))
            .patch(source, 8, &noise)
            .patch(target, 8, &noise)
    }

    /// Ticks until `is_stopping` or a rollback, and then waits for the outcome of every tick.
    async fn play(&self, options: MatchOptions, is_stopping: &AtomicBool) -> Result<()> {
        let mut random = SmallRng::seed_from_u64(self.handle.get_number().0);
        let (mut acknowledgements, mut outcomes) = (FuturesOrdered::new(), FuturesOrdered::new());
        let mut ticker = interval(options.tick_interval);
        ticker.set_missed_tick_behavior(MissedTickBehavior::Skip);
        loop {
            let is_ticking =
                !is_stopping.load(Ordering::Relaxed) && self.get_progress().rollback.is_none();
            tokio::select! {
                _ = ticker.tick(), if is_ticking => {
                    let tick = self.create_tick(options.noise_bytes, &mut random);
                    acknowledgements.push_back(self.handle.apply(tick));
                }
                Some(result) = acknowledgements.next() => match result {
                    Ok(applied) => {
                        self.progress.lock().unwrap().applied_count += 1;
                        outcomes.push_back(applied.committed());
                    }
                    Err(Error::RolledBack(rollback)) => {
                        self.progress.lock().unwrap().rollback = Some(rollback);
                    }
                    // The final checkpoint of a revoke kept all that was applied before this tick.
                    Err(Error::Ended(_) | Error::Conflict(_)) => {}
                    Err(error) => bail!("a tick of {:?} failed: {error}", self.handle),
                },
                Some(outcome) = outcomes.next() => {
                    let mut progress = self.progress.lock().unwrap();
                    match outcome {
                        Ok(committed) => {
                            ensure!(progress.rolled_back_count == 0, "committed after a rollback");
                            progress.committed_count += 1;
                            progress.visible_sequence = progress.visible_sequence.max(committed.sequence);
                        }
                        Err(Error::RolledBack(rollback)) => {
                            progress.rolled_back_count += 1;
                            progress.rollback = Some(rollback);
                        }
                        Err(error) => bail!("a tick of {:?} has no outcome: {error}", self.handle),
                    }
                }
                else => return Ok(()),
            }
        }
    }

    /// Reads the whole match, checks P3, and returns its tick count.
    pub async fn check_read(&self, client: &Client, node: NodeChoice) -> Result<u64> {
        let floor = self.get_progress().visible_sequence;
        let keys: &KeyList = self.handle.get_keys();
        let options = ReadOptions { node, ..ReadOptions::default() };
        let records = client.read_with_options(keys.clone(), options).await?;
        let integers: Option<Vec<_>> = keys.iter().map(|key| records.get_integer(key)).collect();
        let (&tick_count, balances) = integers.as_ref().unwrap().split_first().unwrap();
        let total: u64 = balances.iter().sum();
        assert_eq!(total, INITIAL_BALANCE * balances.len() as u64, "a torn read: {records:?}");
        assert!(tick_count >= floor.0, "{node:?} returned tick {tick_count} after tick {floor}");
        for (_, sequence) in records.iter().filter_map(|record| record.delegation) {
            assert_eq!(sequence, tick_count, "the values are not those of the reported sequence");
        }
        let mut progress = self.progress.lock().unwrap();
        progress.visible_sequence = progress.visible_sequence.max(Sequence(tick_count));
        Ok(tick_count)
    }
}

impl Matches {
    /// Starts the matches, and a reader that changes its ledger node with every read.
    pub async fn start(client: &Client, options: MatchOptions) -> Result<Self> {
        let starts = (0..options.count).map(|index| Match::start(client, options, index));
        let all = try_join_all(starts).await?;
        let is_stopping = Arc::new(AtomicBool::new(false));
        let spawn_player = |game: Arc<Match>| {
            let is_stopping = is_stopping.clone();
            tokio::spawn(async move { game.play(options, &is_stopping).await })
        };
        let mut tasks: Vec<_> = all.iter().cloned().map(spawn_player).collect();
        tasks.push(tokio::spawn(read_continuously(
            client.clone(),
            all.clone(),
            is_stopping.clone(),
        )));
        Ok(Self { all, client: client.clone(), is_stopping, tasks })
    }

    /// Waits until every match has committed a tick that it has not yet applied.
    pub async fn wait_for_progress(&self) -> Result<()> {
        let counts: Vec<_> =
            self.all.iter().map(|game| game.get_progress().applied_count).collect();
        for (game, count) in self.all.iter().zip(counts) {
            let probe = async || {
                let progress = game.get_progress();
                Ok((progress.committed_count > count || progress.rollback.is_some())
                    .then_some(progress))
            };
            let progress = wait_until(&format!("a commit of {:?}", game.handle), probe).await?;
            ensure!(progress.rollback.is_none(), "{:?} was rolled back", game.handle);
        }
        Ok(())
    }

    /// Stops the ticks and checks P1: each applied tick has one outcome, which the ledger confirms.
    pub async fn stop(mut self) -> Result<Vec<Arc<Match>>> {
        self.is_stopping.store(true, Ordering::Relaxed);
        for task in &mut self.tasks {
            timeout(TIMEOUT, task).await.context("a tick has no outcome")???;
        }
        for game in &self.all {
            let progress = game.get_progress();
            let tick_count = game.check_read(&self.client, NodeChoice::Any).await?;
            assert_eq!(
                progress.applied_count,
                progress.committed_count + progress.rolled_back_count
            );
            assert_eq!(tick_count, progress.committed_count, "{:?}: {progress:?}", game.handle);
            if let Some(rollback) = progress.rollback {
                let records = self.client.read(game.handle.get_keys().iter()).await?;
                assert_eq!(rollback.state.sequence, tick_count);
                assert_eq!(rollback.state.values, records.records.values);
            }
        }
        Ok(self.all)
    }

    /// As `stop`, and checks P5: every match still commits, under its first delegation.
    pub async fn stop_without_reverts(self) -> Result<()> {
        self.wait_for_progress().await?;
        let client = self.client.clone();
        for game in self.stop().await? {
            let info = client.get_delegation(game.handle.get_snapshot().delegation).await?;
            ensure!(info.end.is_none(), "a healthy delegation ended: {info:?}");
        }
        Ok(())
    }

    /// Waits until every match has been told of its rollback, and then acts as `stop`.
    pub async fn stop_after_rollback(self) -> Result<Vec<Arc<Match>>> {
        for game in &self.all {
            wait_until("a rollback notice", async || Ok(game.get_progress().rollback)).await?;
        }
        self.stop().await
    }
}

async fn read_continuously(
    client: Client,
    matches: Vec<Arc<Match>>,
    is_stopping: Arc<AtomicBool>,
) -> Result<()> {
    let client = client.with_timeout(Duration::from_millis(500));
    let mut success_count = 0;
    for (round, game) in matches.iter().cycle().enumerate() {
        if is_stopping.load(Ordering::Relaxed) && success_count > 0 {
            break;
        }
        // Two reads of one match on neighboring nodes show any step backward.
        for node in [round, round + 1].map(|node| (node % client.get_node_count()) as NodeIndex) {
            success_count +=
                u64::from(game.check_read(&client, NodeChoice::Only(node)).await.is_ok());
        }
        sleep(Duration::from_millis(20)).await;
    }
    Ok(())
}

/// Submits `create_request(index)` about `rate_per_s` times a second, without retries.
pub struct Flood {
    task: JoinHandle<()>,
    codes: Arc<Mutex<Vec<&'static str>>>,
}

impl Flood {
    pub fn start<F>(rate_per_s: u64, create_request: impl Fn(u64) -> F + Send + 'static) -> Self
    where
        F: Future<Output = leasehold_client::Result<()>> + Send + 'static,
    {
        let codes = Arc::<Mutex<Vec<_>>>::default();
        let recorded = codes.clone();
        let task = tokio::spawn(async move {
            let mut ticker = interval(Duration::from_secs(1) / rate_per_s as u32);
            for index in 0.. {
                ticker.tick().await;
                let (request, recorded) = (create_request(index), recorded.clone());
                tokio::spawn(async move {
                    let code = request.await.map_or_else(|error| error.get_code(), |()| "ok");
                    recorded.lock().unwrap().push(code);
                });
            }
        });
        Self { task, codes }
    }

    /// Floods the ledger with direct writes under the prefix `flood/`.
    pub fn start_writes(client: &Client, rate_per_s: u64) -> Self {
        let client = client.without_overload_retry();
        Self::start(rate_per_s, move |index| {
            let client = client.clone();
            async move {
                client
                    .write(Transaction::new().add(format!("flood/{}", index % 64), 1))
                    .await
                    .map(drop)
            }
        })
    }

    /// Counts the requests that ended with an error code, or with `ok`.
    pub fn count_code(&self, code: &str) -> usize {
        self.codes.lock().unwrap().iter().filter(|&&other| other == code).count()
    }

    pub async fn wait_for_overload(&self) -> Result<()> {
        wait_until("an overload", async || Ok((self.count_code("overloaded") > 0).then_some(())))
            .await
    }
}

impl Drop for Flood {
    fn drop(&mut self) {
        self.task.abort();
    }
}
