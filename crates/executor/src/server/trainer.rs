//! The thread that trains checkpoint models, so that the event loop never waits for one.

use std::io;
use std::sync::mpsc::{self, Receiver, Sender};

use bytes::Bytes;

use crate::engine::{Engine, TrainingJob};

pub(super) struct Trainer {
    jobs: Sender<TrainingJob>,
    results: Receiver<Option<Bytes>>,
}

impl Trainer {
    /// Call this before pinning the event loop, or the thread would share its core.
    pub fn start_thread() -> io::Result<Self> {
        let (jobs, job_receiver) = mpsc::channel::<TrainingJob>();
        let (result_sender, results) = mpsc::channel();
        std::thread::Builder::new().name("executor-trainer".to_owned()).spawn(move || {
            leasehold_os::mark_background();
            job_receiver.iter().try_for_each(|job| result_sender.send(job.run()))
        })?;
        Ok(Self { jobs, results })
    }

    /// A result wakes nothing: the engine uses it with the next block, which does.
    pub fn exchange_work(&self, engine: &mut Engine) {
        if let Ok(encoding) = self.results.try_recv() {
            engine.finish_training(encoding);
        }
        if let Some(job) = engine.poll_training_job() {
            self.jobs.send(job).expect("the thread runs until the trainer is dropped");
        }
    }
}
