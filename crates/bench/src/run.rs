//! The state that a run's threads share, and the threads of its shards.

use std::fs::File;
use std::io::Write;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, mpsc};
use std::thread::{self, Scope, ScopedJoinHandle};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use leasehold_checker::Nanos;
use leasehold_config::Profile;
use leasehold_protocol::SigningKey;

use crate::audience::{self, WatchBoard};
use crate::audit::audit_ledger;
use crate::clock::Clock;
use crate::feed::run_feed;
use crate::generator::run_generator;
use crate::history::{HISTORY_VERSION, HistoryHeader};
use crate::meter::Meter;
use crate::plan::Plan;
use crate::progress::supervise_run;
use crate::report::{Fault, Partial};

/// About 5 s of history. Beyond it the generator blocks, which shows as scheduling delay.
const MAX_QUEUED_BATCHES: usize = 512;
const SLEEP_STEP: Duration = Duration::from_millis(100);

#[derive(Clone, Debug, Default)]
pub struct RunOptions {
    /// Receives the client history as JSON lines.
    pub history: Option<PathBuf>,
    /// The shards of this process. The default follows from the scenario's load.
    pub thread_count: Option<u32>,
    pub shows_progress: bool,
}

/// The ledger is fair between principals, so each role has its own where the cluster allows.
pub struct Signers {
    pub writer: SigningKey,
    pub added_writer: SigningKey,
    /// By match group.
    pub owners: Vec<Vec<SigningKey>>,
}

impl Signers {
    /// Calls `get_key` with the name of each role's principal.
    pub fn create(
        plan: &Plan,
        mut get_key: impl FnMut(String) -> Result<SigningKey>,
    ) -> Result<Self> {
        let (writer, added_writer) = (get_key("writer".into())?, get_key("added-writer".into())?);
        let groups = plan.scenario.match_groups.iter().enumerate().map(|(index, group)| {
            (0..group.owner_count).map(|owner| get_key(format!("owner-{index}-{owner}"))).collect()
        });
        Ok(Self { writer, added_writer, owners: groups.collect::<Result<_>>()? })
    }

    /// Successive values of `turn` go through the owners of `group`.
    pub fn get_owner(&self, group: u32, turn: u64) -> &SigningKey {
        let owners = &self.owners[group as usize];
        &owners[turn as usize % owners.len()]
    }
}

pub struct Environment {
    pub profile: Profile,
    pub signers: Signers,
    /// Reads the transactions that involve private records. Only an administrator gets all of them.
    pub auditor_key: SigningKey,
    pub executors: Vec<String>,
    /// The shards that this process runs.
    pub shards: Range<u32>,
    /// False if faults come from outside, so that a generator must notice them itself.
    pub announces_faults: bool,
}

pub struct Run {
    pub plan: Plan,
    pub environment: Environment,
    pub clock: Clock,
    pub partial: Mutex<Partial>,
    /// The injector adds a fault just before it takes effect.
    pub faults: Mutex<Vec<Fault>>,
    pub history: Option<Mutex<File>>,
    pending_work_count: AtomicU32,
    pub is_injecting: AtomicBool,
    /// Every shard has handed back its matches and compared the final states.
    pub is_finished: AtomicBool,
    pub is_aborted: AtomicBool,
}

/// While one exists, the drain does not end before `drain_s`.
pub struct PendingWork<'a>(&'a AtomicU32);

impl Drop for PendingWork<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Ordering::SeqCst);
    }
}

pub fn format_generator_name(shard: u32) -> String {
    format!("generator-{shard}")
}

pub fn format_spectators_name(index: usize) -> String {
    format!("spectators-{index}")
}

/// A panic ends the run anyway, so poisoning needs no handling.
pub fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

pub fn create_runtime() -> Result<tokio::runtime::Runtime> {
    Ok(tokio::runtime::Builder::new_current_thread().enable_all().build()?)
}

impl Run {
    pub fn new(
        plan: Plan,
        environment: Environment,
        clock: Clock,
        options: &RunOptions,
    ) -> Result<Self> {
        let create_history = |path: &PathBuf| {
            let header = serde_json::to_string(&HistoryHeader {
                history_version: HISTORY_VERSION,
                contents: plan.contents.clone(),
                start_unix_s: clock.start_unix_s,
                key_prefix: plan.key_prefix.clone(),
            })?;
            let file =
                File::create(path).and_then(|mut file| writeln!(file, "{header}").map(|()| file));
            file.map(Mutex::new).with_context(|| format!("cannot write {}", path.display()))
        };
        Ok(Self {
            history: options.history.as_ref().map(create_history).transpose()?,
            plan,
            environment,
            clock,
            partial: Mutex::default(),
            faults: Mutex::default(),
            pending_work_count: AtomicU32::new(0),
            is_injecting: AtomicBool::new(false),
            is_finished: AtomicBool::new(false),
            is_aborted: AtomicBool::new(false),
        })
    }

    /// Returns the results of this process's shards, once they have ended.
    pub fn take_partial(&self) -> Partial {
        let mut partial = std::mem::take(&mut *lock(&self.partial));
        partial.add_count("shards", self.environment.shards.len() as u64);
        partial
    }

    pub fn add_pending_work(&self) -> PendingWork<'_> {
        self.pending_work_count.fetch_add(1, Ordering::SeqCst);
        PendingWork(&self.pending_work_count)
    }

    pub fn is_drained(&self, now: Nanos) -> bool {
        let timeline = &self.plan.timeline;
        let is_idle = self.pending_work_count.load(Ordering::SeqCst) == 0;
        now >= timeline.drain_end || now >= timeline.window.end && is_idle
    }

    pub fn is_over(&self) -> bool {
        self.is_finished.load(Ordering::SeqCst) || self.is_aborted.load(Ordering::SeqCst)
    }

    /// Returns false if the run ended first.
    pub fn sleep_until(&self, time: Nanos) -> bool {
        while !self.is_over() && !self.clock.get_time_until(time).is_zero() {
            thread::sleep(self.clock.get_time_until(time).min(SLEEP_STEP));
        }
        !self.is_over()
    }

    /// Runs this process's shards to their end. The first shard's process also audits the ledger,
    /// and consumes the feed.
    pub fn execute_shards(&self, options: &RunOptions) -> Result<()> {
        thread::scope(|scope| {
            let audit = (self.environment.shards.start == 0).then(|| {
                self.spawn_thread(scope, "audit".into(), || {
                    create_runtime()?.block_on(audit_ledger(self))
                })
            });
            let has_feed = audit.is_some() && self.plan.scenario.feed.consumer_count > 0;
            let feed = has_feed.then(|| self.spawn_thread(scope, "feed".into(), || run_feed(self)));
            let progress = self.spawn_thread(scope, "progress".into(), || {
                create_runtime()?.block_on(supervise_run(self, options.shows_progress))
            });
            let mut threads = Vec::new();
            for (index, ranks) in audience::divide_spectators(self).into_iter().enumerate() {
                threads.push(self.spawn_thread(scope, format_spectators_name(index), move || {
                    create_runtime()?.block_on(audience::run_spectators(self, ranks))
                }));
            }
            for shard in self.environment.shards.clone() {
                let board =
                    (self.plan.scenario.watchers.count > 0).then(Arc::<WatchBoard>::default);
                threads.extend(board.clone().map(|board| {
                    self.spawn_thread(scope, format!("watchers-{shard}"), move || {
                        create_runtime()?.block_on(audience::run_watchers(self, shard, &board))
                    })
                }));
                let (sender, receiver) = mpsc::sync_channel(MAX_QUEUED_BATCHES);
                let (meter, pending_work) = (Meter::new(self, shard), self.add_pending_work());
                threads.push(self.spawn_thread(scope, format!("meter-{shard}"), move || {
                    leasehold_os::mark_background();
                    meter.consume_batches(receiver);
                    Ok(())
                }));
                threads.push(self.spawn_thread(scope, format_generator_name(shard), move || {
                    run_generator(self, shard, sender, board, pending_work)
                }));
            }
            let result = self.join_threads(threads);
            self.is_finished.store(true, Ordering::SeqCst);
            result.and(self.join_threads(audit.into_iter().chain(feed).chain([progress]).collect()))
        })?;
        ensure!(!self.is_aborted.load(Ordering::SeqCst), "the run was interrupted");
        Ok(())
    }

    /// An error in the thread aborts the run.
    pub fn spawn_thread<'scope>(
        &'scope self,
        scope: &'scope Scope<'scope, '_>,
        name: String,
        work: impl FnOnce() -> Result<()> + Send + 'scope,
    ) -> Result<ScopedJoinHandle<'scope, Result<()>>> {
        let abort = || self.is_aborted.store(true, Ordering::SeqCst);
        let thread = thread::Builder::new().name(name);
        Ok(thread
            .spawn_scoped(scope, move || work().inspect_err(|_| abort()))
            .inspect_err(|_| abort())?)
    }

    /// Waits for all, and returns the first error.
    pub fn join_threads(
        &self,
        threads: Vec<Result<ScopedJoinHandle<'_, Result<()>>>>,
    ) -> Result<()> {
        let join = |thread: Result<ScopedJoinHandle<'_, Result<()>>>| {
            thread?.join().unwrap_or_else(|_| {
                self.is_aborted.store(true, Ordering::SeqCst);
                Err(anyhow!("a thread panicked"))
            })
        };
        threads.into_iter().map(join).collect::<Vec<_>>().into_iter().collect()
    }
}
