//! Settings of the global allocator.

/// Stops the allocator from returning freed memory to the system, so that no page faults twice.
///
/// In a virtual machine whose host reclaims free pages, the first touch of a huge page stalls a
/// thread for 6 to 13 ms instead of 0.06 ms: see `journal/load-generator-and-checker.md`.
/// `MIMALLOC_PURGE_DELAY` takes precedence, so that the resident memory can show a leak, as in the soak.
/// Call this before the process starts a thread.
#[allow(unsafe_code)]
pub fn retain_freed_memory() {
    if std::env::var_os("MIMALLOC_PURGE_DELAY").is_some() {
        return;
    }
    // SAFETY: The call stores one integer, which no other thread can be reading yet.
    unsafe { mimalloc::sys::mi_option_set(mimalloc::sys::mi_option_purge_delay, -1) }
}
