//! A runtime on its own thread, which lives exactly as long as its cluster.
//!
//! It gives the cluster a blocking interface that also works inside another runtime. Its thread
//! starts all child processes, because Linux kills them when the thread that started them ends.

use std::io;
use std::pin::Pin;
use std::thread;

use tokio::runtime::Builder;
use tokio::sync::mpsc;
use tokio::task::LocalSet;

type Job = Pin<Box<dyn Future<Output = ()> + Send>>;

pub struct BackgroundRuntime {
    /// Holds at most one job per blocked caller.
    jobs: mpsc::UnboundedSender<Job>,
}

impl BackgroundRuntime {
    pub fn start() -> io::Result<Self> {
        let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
        let (jobs, mut receiver) = mpsc::unbounded_channel::<Job>();
        thread::Builder::new().name("cluster".to_owned()).spawn(move || {
            LocalSet::new().block_on(&runtime, async {
                while let Some(job) = receiver.recv().await {
                    tokio::task::spawn_local(job);
                }
            });
        })?;
        Ok(Self { jobs })
    }

    /// Runs `future` on the runtime's own thread, and blocks until it completes.
    pub fn run_future<T: Send + 'static>(
        &self,
        future: impl Future<Output = T> + Send + 'static,
    ) -> T {
        let (sender, receiver) = std::sync::mpsc::channel();
        let job = Box::pin(async move { drop(sender.send(future.await)) });
        self.jobs.send(job).expect("the thread runs until `jobs` is dropped");
        receiver.recv().expect("the job does not panic")
    }
}
