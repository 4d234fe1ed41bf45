//! The thread that has programs compiled, so that the event loop never waits for one.
//!
//! Each owner has one compilation slot of its own, so no other owner can delay it, and all owners
//! share a few more.

mod process;

use std::collections::BTreeMap;
use std::io;
use std::rc::Rc;
use std::sync::mpsc::{Receiver, Sender, channel};

use tokio::sync::Semaphore;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::task::{LocalSet, spawn_local};

pub use self::process::{COMPILER_COMMAND, run_compiler};
use crate::engine::{Compilation, CompilationJob, Engine};

const MAX_SHARED_SLOTS: usize = 7;

pub(super) struct Compiler {
    jobs: UnboundedSender<CompilationJob>,
    results: Receiver<Compilation>,
}

impl Compiler {
    /// Call this before pinning the event loop, or the compilations would share its core.
    pub fn start_thread() -> io::Result<Self> {
        // The first program would start it with the compiler's low priority.
        leasehold_runtime::start_epoch_thread()?;
        let ((jobs, job_receiver), (result_sender, results)) = (unbounded_channel(), channel());
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        std::thread::Builder::new().name("executor-compiler".to_owned()).spawn(move || {
            // The child processes inherit this.
            leasehold_os::mark_background();
            // It runs the programs' start functions.
            leasehold_runtime::prepare_thread();
            LocalSet::new().block_on(&runtime, schedule_jobs(job_receiver, result_sender));
        })?;
        Ok(Self { jobs, results })
    }

    /// A result wakes nothing: a match that waits for its program polls for it.
    pub fn exchange_work(&self, engine: &mut Engine) {
        self.results.try_iter().for_each(|compilation| engine.finish_compilation(compilation));
        while let Some(job) = engine.poll_compilation_job() {
            assert!(self.jobs.send(job).is_ok(), "the thread runs until the compiler is dropped");
        }
    }
}

async fn schedule_jobs(mut jobs: UnboundedReceiver<CompilationJob>, results: Sender<Compilation>) {
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    let shared_slots = Rc::new(Semaphore::new((core_count / 2).min(MAX_SHARED_SLOTS)));
    let mut owner_slots = BTreeMap::new();
    while let Some(job) = jobs.recv().await {
        let owner_slot =
            owner_slots.entry(job.get_owner()).or_insert_with(|| Rc::new(Semaphore::new(1)));
        let (owner_slot, shared_slots) = (owner_slot.clone(), shared_slots.clone());
        let has_time_limit = job.has_time_limit();
        let compile = async move |module: &[u8]| {
            let _permit = tokio::select! {
                biased;
                permit = owner_slot.acquire() => permit,
                permit = shared_slots.acquire() => permit,
            };
            process::compile_in_child(module, has_time_limit).await
        };
        let results = results.clone();
        spawn_local(async move {
            if let Some(compilation) = job.run_until_cancelled(compile).await {
                // The event loop may have ended.
                _ = results.send(compilation);
            }
        });
    }
}
