//! Software prefetch.

use arrayvec::ArrayVec;

const CACHE_LINE_BYTES: usize = 64;

/// Collects addresses, and prefetches them in one tight loop.
///
/// A prefetch that misses the TLB does not retire until its page walk ends. Only the prefetches within the processor's
/// reorder window overlap, so they must be adjacent instructions rather than part of the loop that computes them.
#[derive(Default)]
pub struct PrefetchQueue {
    addresses: ArrayVec<*const u8, { 3 * crate::GROUP_LENGTH }>,
}

impl PrefetchQueue {
    /// `address` need not be valid. It is ignored if the queue is full.
    #[inline(always)]
    pub fn push_address(&mut self, address: *const u8) {
        let _ = self.addresses.try_push(address);
    }

    #[inline(always)]
    pub fn push_range(&mut self, range: std::ops::Range<*const u8>) {
        let mut address = range.start.map_addr(|address| address & !(CACHE_LINE_BYTES - 1));
        while address < range.end && !range.is_empty() {
            self.push_address(address);
            address = address.wrapping_add(CACHE_LINE_BYTES);
        }
    }

    /// Prefetches and removes every address.
    #[inline(always)]
    pub fn issue_prefetches(&mut self) {
        self.addresses.iter().copied().for_each(prefetch_address);
        self.addresses.clear();
    }
}

/// Starts loading the cache line at `address`.
#[inline(always)]
pub fn prefetch_address(address: *const u8) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: SSE is part of x86-64, and a prefetch never faults.
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(address.cast());
    }
    #[cfg(target_arch = "aarch64")]
    // SAFETY: a prefetch never faults and changes no register or memory.
    unsafe {
        std::arch::asm!("prfm pldl1keep, [{}]", in(reg) address, options(nostack, readonly, preserves_flags));
    }
    #[cfg(not(any(target_arch = "x86_64", target_arch = "aarch64")))]
    let _ = address;
}
