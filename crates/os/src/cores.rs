//! The processor cores on which a thread may run.

use std::io;
use std::num::NonZeroU16;

/// Returns the cores that the calling thread may use. Empty where affinity is not supported.
#[cfg(target_os = "linux")]
pub fn list_cores() -> Vec<usize> {
    let Ok(allowed) = rustix::thread::sched_getaffinity(None) else { return Vec::new() };
    (0..rustix::thread::CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).collect()
}

#[cfg(not(target_os = "linux"))]
pub fn list_cores() -> Vec<usize> {
    Vec::new()
}

/// Restricts a thread to `cores`. `thread_id` 0 is the calling thread.
/// Threads and processes that it starts later inherit the affinity.
#[cfg(target_os = "linux")]
pub fn set_affinity(thread_id: u32, cores: &[usize]) -> io::Result<()> {
    use rustix::thread::{CpuSet, Pid, sched_setaffinity};

    let mut allowed = CpuSet::new();
    cores.iter().filter(|&&core| core < CpuSet::MAX_CPU).for_each(|&core| allowed.set(core));
    Ok(sched_setaffinity(Pid::from_raw(thread_id as i32), &allowed)?)
}

#[cfg(not(target_os = "linux"))]
pub fn set_affinity(_thread_id: u32, _cores: &[usize]) -> io::Result<()> {
    Err(io::Error::other("only Linux supports pinning"))
}

/// Returns the `number`th core that this process may use, if it has that many. Returns `None`
/// if a CPU quota is below those cores, because other containers would then choose the same one.
pub fn find_core(number: NonZeroU16) -> Option<usize> {
    let cores = list_cores();
    let has_all = std::thread::available_parallelism().ok()?.get() >= cores.len();
    cores.get(usize::from(number.get() - 1)).copied().filter(|_| has_all)
}

/// Threads that start later inherit the affinity.
pub fn pin_to_core(core: usize) -> io::Result<()> {
    set_affinity(0, &[core])
        .map_err(|error| io::Error::other(format!("cannot pin to core {core}: {error}")))
}

/// Keeps this thread, and the threads and unpinned processes that it starts later, off `cores`.
/// Does nothing if no other core is available.
pub fn reserve_cores(cores: &[usize]) -> io::Result<()> {
    let mut remaining = list_cores();
    remaining.retain(|core| !cores.contains(core));
    if remaining.is_empty() { Ok(()) } else { set_affinity(0, &remaining) }
}
