//! An allocator whose allocations end at an inaccessible page, so that an access beyond one faults.
//!
//! Safe code makes such an access only if it is miscompiled, so `scripts/check-guard-pages` uses
//! this with optimized builds. See `journal/guard-pages.md`.

#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout, System};
use std::ptr;
use std::sync::Mutex;

const PAGE_BYTES: usize = 4096;
/// A larger allocation gets no guard.
const MAX_PAGE_COUNT: usize = 256;
/// Makes pages inaccessible without splitting their mapping. Linux has it since version 6.13.
const MADV_GUARD_INSTALL: libc::c_int = 102;

/// For each page count, the address of the first free block, which holds that of the next, or 0.
static FREE_LISTS: [Mutex<usize>; MAX_PAGE_COUNT + 1] = [const { Mutex::new(0) }; _];

/// Without `MADV_GUARD_INSTALL`, each block takes two of the process's `vm.max_map_count` mappings.
pub struct GuardPageAllocator;

#[cfg(feature = "install")]
#[global_allocator]
static ALLOCATOR: GuardPageAllocator = GuardPageAllocator;

/// Returns the pages of the allocation's block, and its offset in them, if it gets a guard.
fn locate_allocation(layout: Layout) -> Option<(usize, usize)> {
    let size = layout.pad_to_align().size();
    let page_count = size.div_ceil(PAGE_BYTES);
    let is_guarded = page_count <= MAX_PAGE_COUNT && layout.align() <= PAGE_BYTES;
    is_guarded.then(|| (page_count, page_count * PAGE_BYTES - size))
}

fn map_block(page_count: usize) -> Option<*mut u8> {
    let length = (page_count + 1) * PAGE_BYTES;
    let access = libc::PROT_READ | libc::PROT_WRITE;
    let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS;
    // SAFETY: The mapping is new, and the guard is its last page.
    unsafe {
        let block = libc::mmap(ptr::null_mut(), length, access, flags, -1, 0);
        let guard = block.wrapping_byte_add(page_count * PAGE_BYTES);
        let is_ready = block != libc::MAP_FAILED
            && (libc::madvise(guard, PAGE_BYTES, MADV_GUARD_INSTALL) == 0
                || libc::mprotect(guard, PAGE_BYTES, libc::PROT_NONE) == 0);
        is_ready.then_some(block.cast())
    }
}

// SAFETY: A block is either in a free list or holds one allocation. That one is aligned, because
// its padded size and the block's end are multiples of its alignment.
unsafe impl GlobalAlloc for GuardPageAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let Some((page_count, offset)) = locate_allocation(layout) else {
            // SAFETY: The caller's contract is that of `System`.
            return unsafe { System.alloc(layout) };
        };
        let mut first = FREE_LISTS[page_count].lock().expect("no holder panics");
        if *first == 0 {
            return map_block(page_count)
                .map_or(ptr::null_mut(), |block| block.wrapping_add(offset));
        }
        let block = *first as *mut usize;
        // SAFETY: `dealloc` has stored the next address there.
        *first = unsafe { block.read() };
        block.cast::<u8>().wrapping_add(offset)
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        let Some((page_count, offset)) = locate_allocation(layout) else {
            // SAFETY: `System` has made every allocation with this layout.
            return unsafe { System.dealloc(pointer, layout) };
        };
        let mut first = FREE_LISTS[page_count].lock().expect("no holder panics");
        let block = pointer.wrapping_sub(offset).cast::<usize>();
        // SAFETY: The block has at least one page, which nothing uses any more.
        unsafe { block.write(*first) };
        *first = block as usize;
    }
}
