//! The threads that forward the proxies' connections.
//!
//! An acknowledgement with a standby crosses a proxy four times, so their latency counts fourfold.
//! A multi-thread runtime polls all sockets on one worker at a time, which then wakes the others.
//! Here each thread polls its own connections: see `journal/standby.md`.

use std::{io, thread};

use tokio::runtime::{Builder, Handle};
use tokio::sync::watch;

const CORES_PER_THREAD: usize = 4;
const MAX_THREAD_COUNT: usize = 6;

/// Dropping it ends the threads and their tasks.
pub struct ProxyThreads {
    handles: Vec<Handle>,
    _shutdown: watch::Sender<()>,
}

impl ProxyThreads {
    pub fn start() -> io::Result<Self> {
        let core_count = thread::available_parallelism()?.get();
        let shutdown = watch::Sender::new(());
        let start_thread = |index| {
            let runtime = Builder::new_current_thread().enable_all().build()?;
            let (handle, mut shutdown) = (runtime.handle().clone(), shutdown.subscribe());
            thread::Builder::new().name(format_thread_name(index)).spawn(move || {
                leasehold_os::mark_interactive();
                runtime.block_on(shutdown.changed())
            })?;
            Ok(handle)
        };
        let thread_count = core_count.div_ceil(CORES_PER_THREAD).min(MAX_THREAD_COUNT);
        let handles = (0..thread_count).map(start_thread).collect::<io::Result<_>>()?;
        Ok(Self { handles, _shutdown: shutdown })
    }

    pub fn list_names(&self) -> impl Iterator<Item = String> + use<> {
        (0..self.handles.len()).map(format_thread_name)
    }

    /// Returns an endless round robin over the threads, from `first_index`.
    pub fn cycle_handles(&self, first_index: usize) -> impl FnMut() -> Handle + use<> {
        let mut handles = self.handles.clone().into_iter().cycle().skip(first_index);
        move || handles.next().expect("there is at least one thread")
    }
}

fn format_thread_name(index: usize) -> String {
    format!("proxy-{index}")
}
