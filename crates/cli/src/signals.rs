//! Lets a supervising command wait for SIGINT or SIGTERM.

use std::io;
use std::time::Duration;

use tokio::runtime::{Builder, Runtime};
use tokio::signal::unix::{Signal, SignalKind, signal};

pub struct StopSignals {
    interrupt: Signal,
    terminate: Signal,
    child_exit: Signal,
    runtime: Runtime,
}

impl StopSignals {
    /// From now on, neither signal ends the process.
    pub fn register() -> io::Result<Self> {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let _context = runtime.enter();
        let interrupt = signal(SignalKind::interrupt())?;
        Ok(Self {
            interrupt,
            child_exit: signal(SignalKind::child())?,
            terminate: signal(SignalKind::terminate())?,
            runtime,
        })
    }

    /// Returns whether a signal has arrived since the last call, or arrives within `timeout`.
    /// The exit of a child process ends the wait too.
    pub fn wait_for_signal(&mut self, timeout: Duration) -> bool {
        self.runtime.block_on(async {
            tokio::select! {
                _ = self.interrupt.recv() => true,
                _ = self.terminate.recv() => true,
                _ = self.child_exit.recv() => false,
                () = tokio::time::sleep(timeout) => false,
            }
        })
    }
}
