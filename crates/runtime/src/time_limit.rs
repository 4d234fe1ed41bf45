//! Bounds the time of a call whose fuel does not: a load that misses every cache costs one unit.

use std::sync::{Mutex, PoisonError};
use std::time::Duration;

use leasehold_protocol::limits::DEFAULT_FUEL;
use wasmtime::Engine;

use crate::CompileError;

/// Calls within this much fuel take under a second, also at 1 µs per unit on an overloaded host.
pub const MAX_UNTIMED_FUEL: u32 = DEFAULT_FUEL;
/// Less than the pause that an executor's lease survives.
pub(crate) const MAX_CALL_TIME: Duration = Duration::from_secs(2);
/// A pause of the whole process counts as one epoch.
pub(crate) const MAX_CALL_EPOCHS: u32 = 20;

/// Starts the thread that advances the epoch of `engine`, unless it has one.
pub(crate) fn start_epochs(engine: &Engine) -> Result<(), CompileError> {
    static ENGINES: Mutex<Vec<Engine>> = Mutex::new(Vec::new());
    let mut engines = ENGINES.lock().unwrap_or_else(PoisonError::into_inner);
    if engines.iter().any(|other| Engine::same(other, engine)) {
        return Ok(());
    }
    let ticking = engine.clone();
    let thread = std::thread::Builder::new().name("program-epochs".to_owned()).spawn(move || {
        loop {
            std::thread::sleep(MAX_CALL_TIME / MAX_CALL_EPOCHS);
            ticking.increment_epoch();
        }
    });
    thread.map_err(|error| CompileError::Host(format!("cannot start a thread: {error}")))?;
    engines.push(engine.clone());
    Ok(())
}
