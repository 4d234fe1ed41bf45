//! Bounds the time of a call whose fuel does not: a load that misses every cache costs one unit.

use std::cell::Cell;
use std::io;
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use leasehold_protocol::limits::DEFAULT_FUEL;
use wasmtime::{Engine, UpdateDeadline};

use crate::CompileError;

/// Calls within this much fuel take under a second, also at 1 µs per unit on an overloaded host.
pub const MAX_UNTIMED_FUEL: u32 = DEFAULT_FUEL;
/// Less than the pause that an executor's lease survives.
pub(crate) const MAX_CALL_TIME: Duration = Duration::from_secs(2);
/// A pause of the whole process counts as one epoch.
const MAX_CALL_EPOCHS: u32 = 20;

static ENGINES: Mutex<Vec<Engine>> = Mutex::new(Vec::new());
/// Advances with the epochs of `ENGINES`, which wasmtime does not expose.
static EPOCH: AtomicU32 = AtomicU32::new(0);

thread_local! {
    static EPOCH_HANDLER: Cell<fn()> = const { Cell::new(|| {}) };
}

/// Has the time-limited calls of this thread run `handler` every 100 ms.
pub fn set_epoch_handler(handler: fn()) {
    EPOCH_HANDLER.set(handler);
}

pub(crate) fn get_epoch() -> u32 {
    EPOCH.load(Ordering::Relaxed)
}

/// Runs in each epoch of a call that began in `start_epoch`.
pub(crate) fn handle_epoch(start_epoch: u32) -> UpdateDeadline {
    if get_epoch().wrapping_sub(start_epoch) >= MAX_CALL_EPOCHS {
        return UpdateDeadline::Interrupt;
    }
    EPOCH_HANDLER.get()();
    UpdateDeadline::Continue(1)
}

fn lock_engines() -> MutexGuard<'static, Vec<Engine>> {
    ENGINES.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Starts the thread that advances the epochs, unless it runs. It inherits the caller's priority,
/// and must not be delayed on a busy host.
pub fn start_epoch_thread() -> io::Result<()> {
    static IS_STARTED: Mutex<bool> = Mutex::new(false);
    let mut is_started = IS_STARTED.lock().unwrap_or_else(PoisonError::into_inner);
    if !*is_started {
        std::thread::Builder::new().name("program-epochs".to_owned()).spawn(|| {
            loop {
                std::thread::sleep(MAX_CALL_TIME / MAX_CALL_EPOCHS);
                EPOCH.fetch_add(1, Ordering::Relaxed);
                lock_engines().iter().for_each(Engine::increment_epoch);
            }
        })?;
        *is_started = true;
    }
    Ok(())
}

/// Has the epoch of `engine` advance from now on.
pub(crate) fn start_epochs(engine: &Engine) -> Result<(), CompileError> {
    start_epoch_thread()
        .map_err(|error| CompileError::Host(format!("cannot start a thread: {error}")))?;
    let mut engines = lock_engines();
    if !engines.iter().any(|other| Engine::same(other, engine)) {
        engines.push(engine.clone());
    }
    Ok(())
}
