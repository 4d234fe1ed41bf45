//! The clients. Each sends its next request when the last one is answered, and checks the answer.

use std::future::Future;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;
use leasehold_client::{
    Client, ClientOptions, Delegation, NodeChoice, ReadOptions, RequestOptions, Transaction,
};
use leasehold_cluster::{Cluster, NodeId};
use leasehold_protocol::KeyList;
use tokio::runtime::Runtime;
use tokio::task::JoinHandle;

use crate::Arguments;

const MATCH_RECORD_COUNT: u64 = 50;
const LIVE_MATCH_COUNT: u64 = 400;
const FINISH_BATCH_LENGTH: usize = 500;
const CONNECTION_COUNT: usize = 8;
const READER_COUNT: u32 = 2048;
/// The requests in flight are a queue, which takes over the default timeout on a slow disk.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(300);
/// Executors admit their first delegations slowly.
const WARMUP_DURATION: Duration = Duration::from_secs(8);
/// With the warm-up, the budget then starts matches of at most 2 million records.
const START_DURATION: Duration = Duration::from_secs(12);
/// A prime, so its multiples visit every record once before any repeats.
const RECORD_STRIDE: u128 = 2_305_843_009_213_693_951;

pub fn format_key(index: u64) -> String {
    format!("item/{index:015}")
}

pub fn compute_value(index: u64) -> [u8; 64] {
    let mut value = [0; 64];
    blake3::Hasher::new().update(&index.to_le_bytes()).finalize_xof().fill(&mut value);
    value
}

struct Clients {
    clients: Vec<Client>,
    record_count: u64,
    match_count: AtomicU64,
    /// The matches of `start_matches`.
    started_matches: Mutex<Vec<Delegation>>,
}

impl Clients {
    /// Returns the index of the record at `position` in an order that scatters them.
    fn get_record_index(&self, position: u64) -> u64 {
        (u128::from(position) * RECORD_STRIDE % u128::from(self.record_count)) as u64
    }

    fn choose_client(&self) -> &Client {
        &self.clients[rand::random_range(0..self.clients.len())]
    }

    /// The first matches have the first positions. The others cycle through the rest.
    async fn start_match(&self) -> Result<Delegation> {
        let number = self.match_count.fetch_add(1, Ordering::Relaxed);
        let cycle_length = self.record_count / MATCH_RECORD_COUNT - LIVE_MATCH_COUNT;
        let slot = (number.checked_sub(LIVE_MATCH_COUNT))
            .map_or(number, |later| LIVE_MATCH_COUNT + later % cycle_length);
        let positions = slot * MATCH_RECORD_COUNT..(slot + 1) * MATCH_RECORD_COUNT;
        let keys = positions.map(|position| format_key(self.get_record_index(position)));
        Ok(self.choose_client().delegate(format!("match/{number}")).keys(keys).await?)
    }
}

pub struct Load {
    pub duration: Duration,
    concurrency: u32,
    clients: Arc<Clients>,
    live_matches: Mutex<Vec<Delegation>>,
    is_stopping: Arc<AtomicBool>,
    writer: JoinHandle<Result<Duration>>,
    runtime: Runtime,
}

impl Load {
    /// Starts one direct writer, which shows whether the chain keeps running.
    pub fn new(cluster: &Cluster, arguments: &Arguments) -> Result<Self> {
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_all().build()?;
        let _context = runtime.enter();
        let request = RequestOptions { timeout: REQUEST_TIMEOUT, ..RequestOptions::default() };
        let options = ClientOptions { request, ..ClientOptions::default() };
        let create_client = || Client::with_options(&cluster.get_profile(), options);
        let clients = (0..CONNECTION_COUNT).map(|_| create_client());
        let clients = clients.collect::<Result<_, _>>()?;
        let (client, is_stopping) = (create_client()?, Arc::<AtomicBool>::default());
        let writer = runtime.spawn(write_records(client, is_stopping.clone()));
        let record_count = arguments.record_count;
        Ok(Self {
            duration: Duration::from_secs(arguments.seconds),
            concurrency: arguments.concurrency,
            clients: Arc::new(Clients {
                clients,
                record_count,
                match_count: 0.into(),
                started_matches: Mutex::default(),
            }),
            live_matches: Default::default(),
            is_stopping,
            writer,
            runtime,
        })
    }

    /// Returns the duration of the slowest write.
    pub fn stop_writer(self) -> Result<Duration> {
        self.is_stopping.store(true, Ordering::Relaxed);
        self.runtime.block_on(self.writer)?
    }

    /// Returns the number of requests that were answered within `window`, which begins now.
    fn repeat_requests<F: Future<Output = Result<()>> + Send>(
        &self,
        task_count: u32,
        window: Range<Duration>,
        send_request: impl Fn(Arc<Clients>) -> F + Copy + Send + 'static,
    ) -> Result<u64> {
        let start_time = Instant::now();
        let window = start_time + window.start..start_time + window.end;
        let tasks = (0..task_count).map(|_| {
            let (clients, window) = (self.clients.clone(), window.clone());
            self.runtime.spawn(async move {
                let mut answer_count = 0;
                while Instant::now() < window.end {
                    send_request(clients.clone()).await?;
                    answer_count += u64::from(window.contains(&Instant::now()));
                }
                anyhow::Ok(answer_count)
            })
        });
        self.runtime.block_on(try_join_all(tasks))?.into_iter().sum()
    }

    /// Starts matches of scattered records, and ends them afterwards. Returns the starts per second.
    pub fn start_matches(&self) -> Result<f64> {
        let window = WARMUP_DURATION..WARMUP_DURATION + START_DURATION;
        let start_count = self.repeat_requests(self.concurrency, window, |clients| async move {
            let game = clients.start_match().await?;
            clients.started_matches.lock().expect("no holder panics").push(game);
            Ok(())
        })?;
        let games =
            std::mem::take(&mut *self.clients.started_matches.lock().expect("no holder panics"));
        for games in games.chunks(FINISH_BATCH_LENGTH) {
            let finish_games = async {
                try_join_all(games.iter().map(|game| game.finish(Transaction::new()))).await
            };
            self.runtime.block_on(finish_games)?;
        }
        Ok(start_count as f64 / START_DURATION.as_secs_f64())
    }

    /// The same, but ends each match at once. Returns their number.
    pub fn run_matches(&self) -> Result<u64> {
        self.repeat_requests(
            self.concurrency,
            WARMUP_DURATION..WARMUP_DURATION + self.duration,
            |clients| async move {
                clients.start_match().await?.finish(Transaction::new()).await?;
                Ok(())
            },
        )
    }

    /// Reads single random records from `node`, of live matches or any. Returns their number.
    pub fn read_records(&self, node: NodeId, is_live: bool) -> Result<u64> {
        let mut live_matches = self.live_matches.lock().expect("no holder panics");
        if is_live && live_matches.is_empty() {
            let starts = (0..LIVE_MATCH_COUNT).map(|_| self.clients.start_match());
            *live_matches = self.runtime.block_on(try_join_all(starts))?;
        }
        let index = node.get_ledger_index().context("the node is an executor")? as u16;
        let position_count =
            if is_live { LIVE_MATCH_COUNT * MATCH_RECORD_COUNT } else { self.clients.record_count };
        self.repeat_requests(
            READER_COUNT,
            Duration::ZERO..self.duration,
            move |clients| async move {
                let record_index = clients.get_record_index(rand::random_range(0..position_count));
                let options =
                    ReadOptions { node: NodeChoice::Only(index), ..ReadOptions::default() };
                let key = format_key(record_index);
                let records = clients
                    .choose_client()
                    .read_with_options(KeyList::new([&key])?, options)
                    .await?;
                ensure!(
                    records.get_value(&key) == Some(&compute_value(record_index)[..]),
                    "{key} has a wrong value"
                );
                Ok(())
            },
        )
    }
}

async fn write_records(client: Client, is_stopping: Arc<AtomicBool>) -> Result<Duration> {
    let mut max_duration = Duration::ZERO;
    while !is_stopping.load(Ordering::Relaxed) {
        let start_time = Instant::now();
        client.write(Transaction::new().put("heartbeat", "1")).await?;
        max_duration = max_duration.max(start_time.elapsed());
    }
    Ok(max_duration)
}
