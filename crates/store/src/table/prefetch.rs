//! Software prefetch.

use std::ops::Range;

use arrayvec::ArrayVec;

pub const CACHE_LINE_BYTES: usize = 64;

/// Collects addresses, and prefetches them in one tight loop.
///
/// A prefetch that misses the TLB does not retire until its page walk ends. Only the prefetches within the processor's
/// reorder window overlap, so they must be adjacent instructions rather than part of the loop that computes them.
#[derive(Default)]
pub struct PrefetchQueue {
    addresses: ArrayVec<*const u8, { 2 * crate::GROUP_LENGTH }>,
}

impl PrefetchQueue {
    /// `address` need not be valid.
    #[inline(always)]
    pub fn push_address(&mut self, address: *const u8) {
        if self.addresses.is_full() {
            self.issue_prefetches();
        }
        self.addresses.push(address);
    }

    /// Skips `second` if it is in the cache line of `first`, without a branch. The queue must have space for both.
    #[inline(always)]
    pub(super) fn push_pair(&mut self, [first, second]: [*const u8; 2]) {
        let length = self.addresses.len() + 1 + usize::from(first.addr() ^ second.addr() >= CACHE_LINE_BYTES);
        self.addresses.try_extend_from_slice(&[first, second]).expect("the queue has space for two addresses");
        // SAFETY: `length` is at most the present length.
        unsafe { self.addresses.set_len(length) };
    }

    #[inline(always)]
    pub fn push_range(&mut self, range: Range<*const u8>) {
        let mut address = range.start;
        while address < range.end {
            self.push_address(address);
            address = address.map_addr(|address| (address | (CACHE_LINE_BYTES - 1)) + 1);
        }
    }

    /// Prefetches and removes every address.
    #[inline(never)]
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
