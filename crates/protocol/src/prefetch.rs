//! Cache prefetching.

use std::sync::Arc;

const CACHE_LINE_BYTES: usize = 64;

/// Starts loading the memory of `value` into the cache, and does not wait for it.
#[inline(always)]
pub fn prefetch_memory<T: ?Sized>(value: &T) {
    prefetch_range(std::ptr::from_ref(value).cast(), size_of_val(value));
}

/// The same for a shared value and its reference counts.
#[inline(always)]
pub fn prefetch_shared<T: ?Sized>(value: &Arc<T>) {
    prefetch_counts(value);
    prefetch_memory::<T>(value);
}

/// The same for only the reference counts, which precede the value.
#[inline(always)]
pub fn prefetch_counts<T: ?Sized>(value: &Arc<T>) {
    prefetch_address(Arc::as_ptr(value).cast::<u8>().wrapping_sub(2 * size_of::<usize>()));
}

/// The same for `length` bytes from `start`.
#[inline(always)]
pub fn prefetch_range(start: *const u8, length: usize) {
    // An empty slice may have an unmapped address, whose prefetch walks the page tables every time.
    let misalignment = if length == 0 { 0 } else { start.addr() % CACHE_LINE_BYTES };
    for line in 0..(misalignment + length).div_ceil(CACHE_LINE_BYTES) {
        prefetch_address(start.wrapping_add(line * CACHE_LINE_BYTES));
    }
}

/// Prefetches a buffer one line at a time.
///
/// A core stalls once it has a few dozen misses outstanding. Spread over other work, the same
/// prefetches do not reach that limit.
#[derive(Clone, Copy, Default)]
pub struct PrefetchCursor {
    address: usize,
    end: usize,
}

impl PrefetchCursor {
    #[inline(always)]
    pub fn new(buffer: &[u8]) -> Self {
        let start = if buffer.is_empty() { 0 } else { buffer.as_ptr().addr() };
        Self { address: start - start % CACHE_LINE_BYTES, end: start + buffer.len() }
    }

    /// Returns false if no line was left.
    #[inline(always)]
    pub fn prefetch_line(&mut self) -> bool {
        let has_line = self.address < self.end;
        if has_line {
            prefetch_address(std::ptr::without_provenance(self.address));
            self.address += CACHE_LINE_BYTES;
        }
        has_line
    }

    #[inline(always)]
    pub fn prefetch_rest(mut self) {
        while self.prefetch_line() {}
    }
}

/// Starts loading the cache line of `address`, which need not be valid.
#[cfg(all(target_arch = "x86_64", target_feature = "sse"))]
#[expect(unsafe_code, reason = "journal/apply-path.md compares it with loads in safe code")]
#[inline(always)]
pub fn prefetch_address(address: *const u8) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};

    // SAFETY: the target has SSE, and a prefetch neither faults nor changes memory at any address.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(address.cast()) }
}

#[cfg(not(all(target_arch = "x86_64", target_feature = "sse")))]
pub fn prefetch_address(_: *const u8) {}
