//! Keeps the library's failures from ending its host's process.

use std::cell::RefCell;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::thread::LocalKey;

use leasehold_client::{Error, Result, protocol};

/// A panic that reached an exported function would abort. In WebAssembly it is a trap instead.
pub(super) fn catch_panic<T>(run: impl FnOnce() -> T) -> Result<T> {
    catch_unwind(AssertUnwindSafe(run)).map_err(|payload| {
        let text = payload.downcast_ref::<String>().map(String::as_str);
        let text = text.or(payload.downcast_ref::<&str>().copied()).unwrap_or_default();
        let message =
            format!("the client failed with an internal error, so create another: {text}");
        Error::Interrupted(protocol::Error::Unavailable(message))
    })
}

/// Stores `value` until this thread stores another in `slot`. An `atexit` handler runs after its
/// thread's slots were destroyed, so there the value is leaked.
pub(super) fn publish_value<T>(slot: &'static LocalKey<RefCell<T>>, value: T) -> *const T {
    if slot.try_with(|_| ()).is_err() {
        return Box::leak(Box::new(value));
    }
    slot.set(value);
    slot.with(|last| last.as_ptr().cast_const())
}
