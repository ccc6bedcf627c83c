//! The allocator of table memory, which gives each full-size block a huge page that is faulted in ahead of time.
//!
//! On a virtual machine the first write to a huge page can take 8 milliseconds, which would stall every request. So
//! once a process needs its first one, a background thread keeps a few ready. Nothing but timing depends on it.

use std::alloc::Layout;
use std::ptr::{NonNull, null_mut};
use std::sync::mpsc::{Receiver, sync_channel};
use std::sync::{LazyLock, Mutex};

use allocator_api2::alloc::{AllocError, Allocator, Global};
use rustix::mm::{MapFlags, ProtFlags, mmap_anonymous, munmap};

/// The size of a full block, which is that of a huge page on x86-64.
pub const BLOCK_BYTES: usize = 2 << 20;
const SMALL_PAGE_BYTES: usize = 4 << 10;
/// Lasts about 150 milliseconds at 2 million new keys a second.
const SPARE_PAGE_COUNT: usize = 8;

static SPARE_PAGES: LazyLock<Mutex<Receiver<HugePage>>> = LazyLock::new(|| {
    let (sender, receiver) = sync_channel(SPARE_PAGE_COUNT);
    // If the thread cannot start or map memory, the channel disconnects and callers map their own pages.
    let _ = std::thread::Builder::new().name("prefault".to_owned()).spawn(move || {
        while let Some(page) = HugePage::map() {
            page.fault_in();
            if sender.send(page).is_err() {
                break;
            }
        }
    });
    Mutex::new(receiver)
});

/// A zeroed mapping of `BLOCK_BYTES` that is aligned to its size. Where the system has no huge pages, it consists of
/// small ones.
struct HugePage(NonNull<u8>);

// SAFETY: a `HugePage` is the only pointer to its mapping.
unsafe impl Send for HugePage {}

impl HugePage {
    /// Returns `None` if the system refuses the mapping.
    fn map() -> Option<HugePage> {
        let protection = ProtFlags::READ | ProtFlags::WRITE;
        // SAFETY: the system chooses an unused address, and every other call is on a part of that new mapping. A
        // failure to unmap the parts around the aligned one wastes only address space.
        unsafe {
            let mapping = mmap_anonymous(null_mut(), 2 * BLOCK_BYTES, protection, MapFlags::PRIVATE).ok()?;
            let offset = mapping.addr().wrapping_neg() % BLOCK_BYTES;
            let start = mapping.byte_add(offset);
            if offset > 0 {
                let _ = munmap(mapping, offset);
            }
            let _ = munmap(start.byte_add(BLOCK_BYTES), BLOCK_BYTES - offset);
            #[cfg(target_os = "linux")]
            let _ = rustix::mm::madvise(start, BLOCK_BYTES, rustix::mm::Advice::LinuxHugepage);
            NonNull::new(start.cast()).map(HugePage)
        }
    }

    fn fault_in(&self) {
        for offset in (0..BLOCK_BYTES).step_by(SMALL_PAGE_BYTES) {
            // SAFETY: `offset` is inside the mapping, which nothing else accesses.
            unsafe { self.0.add(offset).write_volatile(0) };
        }
    }
}

/// Serves allocations of exactly `BLOCK_BYTES` from huge pages, and all others from the global allocator.
#[derive(Clone, Copy, Default)]
pub struct BlockAllocator;

fn is_full_block(layout: Layout) -> bool {
    layout.size() == BLOCK_BYTES && layout.align() <= BLOCK_BYTES
}

fn allocate_full_block() -> Result<NonNull<[u8]>, AllocError> {
    let page = SPARE_PAGES.lock().ok().and_then(|pages| pages.try_recv().ok()).or_else(HugePage::map);
    Ok(NonNull::slice_from_raw_parts(page.ok_or(AllocError)?.0, BLOCK_BYTES))
}

// SAFETY: memory stays valid until `deallocate`, which selects its source by the same layout as the allocation did.
unsafe impl Allocator for BlockAllocator {
    fn allocate(&self, layout: Layout) -> Result<NonNull<[u8]>, AllocError> {
        if is_full_block(layout) { allocate_full_block() } else { Global.allocate(layout) }
    }

    fn allocate_zeroed(&self, layout: Layout) -> Result<NonNull<[u8]>, AllocError> {
        if is_full_block(layout) { allocate_full_block() } else { Global.allocate_zeroed(layout) }
    }

    unsafe fn deallocate(&self, pointer: NonNull<u8>, layout: Layout) {
        // SAFETY: the caller guarantees that this allocator returned `pointer` for `layout`, and no longer uses it.
        unsafe {
            if is_full_block(layout) {
                let _ = munmap(pointer.as_ptr().cast(), BLOCK_BYTES);
            } else {
                Global.deallocate(pointer, layout);
            }
        }
    }
}
