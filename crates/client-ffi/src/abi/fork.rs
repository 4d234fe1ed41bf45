//! Detects a client that a child of `fork` has inherited, without its thread and with its locks held.

use std::sync::atomic::{AtomicU32, Ordering};

static FORK_COUNT: AtomicU32 = AtomicU32::new(0);
/// The freed clients whose threads still run. A child has none of those threads.
#[cfg(not(target_family = "wasm"))]
pub(super) static FREED_CLIENT_COUNT: AtomicU32 = AtomicU32::new(0);

/// Identifies the process. Checking it costs no system call, unlike `getpid`.
#[derive(Clone, Copy)]
pub(super) struct ProcessToken(u32);

impl ProcessToken {
    pub fn new() -> Self {
        #[cfg(unix)]
        {
            extern "C" fn count_fork() {
                FORK_COUNT.fetch_add(1, Ordering::Relaxed);
                FREED_CLIENT_COUNT.store(0, Ordering::Relaxed);
            }
            static REGISTRATION: std::sync::Once = std::sync::Once::new();
            REGISTRATION.call_once(|| {
                // SAFETY: the handler is async-signal-safe.
                unsafe { libc::pthread_atfork(None, None, Some(count_fork)) };
            });
        }
        Self(FORK_COUNT.load(Ordering::Relaxed))
    }

    pub fn is_current(self) -> bool {
        self.0 == FORK_COUNT.load(Ordering::Relaxed)
    }
}
