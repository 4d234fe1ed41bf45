//! Scheduling hints for the calling thread, which matter while every core is busy.
//!
//! From Linux 6.12 on, a thread that wakes up preempts one with a longer time slice. Otherwise it
//! waits for the end of that slice, about 3 ms. No hint needs a privilege, and a system that
//! refuses or ignores one only loses the gain: see `journal/busy-cores.md`.

use std::time::Duration;

/// For a thread that runs briefly while a client waits.
pub fn mark_interactive() {
    request_scheduling(Duration::from_micros(200), 0);
}

/// For work that takes many milliseconds, and should let short work go first.
pub fn mark_background() {
    request_scheduling(Duration::from_millis(10), 10);
}

#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "no library wraps sched_setattr")]
fn request_scheduling(time_slice: Duration, added_niceness: i32) {
    // `sched_setattr` also sets the niceness, so it must repeat the current one.
    let Ok(niceness) = rustix::process::nice(added_niceness) else { return };
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: 0,
        sched_flags: libc::SCHED_FLAG_KEEP_POLICY as u64,
        sched_nice: niceness,
        sched_priority: 0,
        sched_runtime: time_slice.as_nanos() as u64,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: The kernel only reads `attributes`, which outlives the call and states its own size.
    unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) };
}

#[cfg(not(target_os = "linux"))]
fn request_scheduling(_time_slice: Duration, _added_niceness: i32) {}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::thread;

    use super::*;

    #[test]
    fn adds_to_the_niceness_of_the_calling_thread_only() {
        let get_niceness = || rustix::process::getpriority_process(None).unwrap();
        let initial = get_niceness();
        let changed = thread::spawn(move || {
            mark_background();
            mark_interactive();
            get_niceness()
        });
        assert_eq!(changed.join().unwrap(), (initial + 10).min(19));
        assert_eq!(get_niceness(), initial);
    }
}
