//! Turns an allocation that an input's length field controls into an abort, which overcommit would otherwise hide.

use std::alloc::{GlobalAlloc, Layout, System};

/// A peer frame is the largest buffer that a header may request.
const MAX_ALLOCATION_BYTES: usize = latchdb_replica::MAX_MESSAGE_BYTES;

struct BoundedAllocator;

#[global_allocator]
static ALLOCATOR: BoundedAllocator = BoundedAllocator;

// SAFETY: every block comes from `System` and returns to it with the same layout. The trait permits a null result.
unsafe impl GlobalAlloc for BoundedAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        if layout.size() > MAX_ALLOCATION_BYTES {
            return std::ptr::null_mut();
        }
        // SAFETY: the caller upholds the contract of `alloc`.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        // SAFETY: `alloc` obtained `pointer` from `System` with this `layout`.
        unsafe { System.dealloc(pointer, layout) }
    }
}
