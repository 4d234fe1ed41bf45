//! The threads that compile programs, so that the event loop never waits for one.

use std::io;
use std::sync::mpsc::{self, Receiver, Sender};

use crate::engine::{Compilation, CompilationJob, Engine};

/// Cranelift recurses little, but a module chooses its input.
const STACK_BYTES: usize = 16 * 1024 * 1024;

pub(super) struct Compiler {
    jobs: Sender<CompilationJob>,
    results: Receiver<Compilation>,
}

impl Compiler {
    /// Call this before pinning the event loop, or the threads would share its core.
    pub fn start_thread() -> io::Result<Self> {
        let (jobs, job_receiver) = mpsc::channel::<CompilationJob>();
        let (result_sender, results) = mpsc::channel();
        let create_builder = || std::thread::Builder::new().name("executor-compiler".to_owned());
        create_builder().spawn(move || {
            leasehold_os::mark_background();
            // The engine has one job per owner at a time, which bounds the threads.
            for job in job_receiver {
                let sender = result_sender.clone();
                let run_job = move || _ = sender.send(job.run());
                create_builder()
                    .stack_size(STACK_BYTES)
                    .spawn(run_job)
                    .expect("a thread can start");
            }
        })?;
        Ok(Self { jobs, results })
    }

    /// A result wakes nothing: a match that waits for its program polls for it.
    pub fn exchange_work(&self, engine: &mut Engine) {
        self.results.try_iter().for_each(|compilation| engine.finish_compilation(compilation));
        while let Some(job) = engine.poll_compilation_job() {
            self.jobs.send(job).expect("the thread runs until the compiler is dropped");
        }
    }
}
