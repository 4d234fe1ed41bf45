//! What only the host of a WebAssembly module needs.

use std::cell::RefCell;
use std::ffi::c_char;

/// A buffer that a large input grew beyond this size is replaced by the next small one.
const RETAINED_BUFFER_BYTES: usize = 1024 * 1024;

thread_local! {
    static BUFFER: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
    static PANIC_MESSAGE: RefCell<String> = const { RefCell::new(String::new()) };
}

/// Returns `length` bytes of the module's memory for the host's next input, until the next call.
#[unsafe(no_mangle)]
pub extern "C" fn leasehold_reserve_buffer(length: usize) -> *mut u8 {
    BUFFER.with_borrow_mut(|buffer| {
        if buffer.capacity() < length || buffer.capacity() > length.max(RETAINED_BUFFER_BYTES) {
            *buffer = Vec::with_capacity(length);
        }
        buffer.as_mut_ptr()
    })
}

/// A panic reaches the host as a trap, which has no message.
pub(super) fn record_panics() {
    std::panic::set_hook(Box::new(|panic| PANIC_MESSAGE.set(format!("{panic}\0"))));
}

/// Returns null unless the module has panicked.
#[unsafe(no_mangle)]
pub extern "C" fn leasehold_get_panic_message() -> *const c_char {
    PANIC_MESSAGE
        .with_borrow(|text| if text.is_empty() { std::ptr::null() } else { text.as_ptr().cast() })
}
