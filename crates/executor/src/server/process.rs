//! Settings of the executor's process.

use std::io;

/// Threads that start later inherit the affinity.
#[cfg(target_os = "linux")]
pub(super) fn pin_to_core(core: usize) -> io::Result<()> {
    use rustix::thread::{CpuSet, sched_setaffinity};

    let mut cores = CpuSet::new();
    if core < CpuSet::MAX_CPU {
        cores.set(core);
    }
    sched_setaffinity(None, &cores)
        .map_err(|error| io::Error::other(format!("cannot pin to core {core}: {error}")))
}

#[cfg(not(target_os = "linux"))]
pub(super) fn pin_to_core(core: usize) -> io::Result<()> {
    Err(io::Error::other(format!("cannot pin to core {core}: only Linux supports pinning")))
}

/// Huge pages make a large executor a quarter faster, and a small one several times larger.
/// `journal/executor-event-loop.md` has the figures.
pub(super) fn allow_huge_pages(is_allowed: bool) {
    #[cfg(target_os = "linux")]
    if let Err(error) = rustix::thread::disable_transparent_huge_pages(!is_allowed) {
        tracing::debug!(%error, is_allowed, "cannot change the use of huge pages");
    }
}
