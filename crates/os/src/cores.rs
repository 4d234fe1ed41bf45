//! The processor cores on which a thread may run.

use std::io;
use std::num::NonZeroU16;

/// Returns the `number`th core that this process may use, if it has that many.
#[cfg(target_os = "linux")]
pub fn find_core(number: NonZeroU16) -> Option<usize> {
    let allowed = rustix::thread::sched_getaffinity(None).ok()?;
    let mut cores = (0..rustix::thread::CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core));
    cores.nth(usize::from(number.get() - 1))
}

#[cfg(not(target_os = "linux"))]
pub fn find_core(_number: NonZeroU16) -> Option<usize> {
    None
}

/// Threads that start later inherit the affinity.
#[cfg(target_os = "linux")]
pub fn pin_to_core(core: usize) -> io::Result<()> {
    use rustix::thread::{CpuSet, sched_setaffinity};

    let mut cores = CpuSet::new();
    if core < CpuSet::MAX_CPU {
        cores.set(core);
    }
    sched_setaffinity(None, &cores)
        .map_err(|error| io::Error::other(format!("cannot pin to core {core}: {error}")))
}

#[cfg(not(target_os = "linux"))]
pub fn pin_to_core(core: usize) -> io::Result<()> {
    Err(io::Error::other(format!("cannot pin to core {core}: only Linux supports pinning")))
}

/// Keeps this thread, and the threads and unpinned processes that it starts later, off `cores`.
/// Does nothing if no other core is available.
#[cfg(target_os = "linux")]
pub fn reserve_cores(cores: &[usize]) -> io::Result<()> {
    use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

    let mut remaining = sched_getaffinity(None)?;
    cores.iter().filter(|&&core| core < CpuSet::MAX_CPU).for_each(|&core| remaining.unset(core));
    if remaining.count() > 0 {
        sched_setaffinity(None, &remaining)?;
    }
    Ok(())
}

#[cfg(not(target_os = "linux"))]
pub fn reserve_cores(_cores: &[usize]) -> io::Result<()> {
    Ok(())
}
