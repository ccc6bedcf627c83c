//! Software prefetch.
//!
//! A prefetch that misses the TLB does not retire until its page walk ends. Only the prefetches within the processor's
//! reorder window overlap, so a loop that issues them must have a short body.

use std::ops::Range;

const CACHE_LINE_BYTES: usize = 64;

/// Starts loading every cache line of `range`.
#[inline(always)]
pub fn prefetch_range(range: Range<*const u8>) {
    let mut address = range.start;
    while address < range.end {
        prefetch_address(address);
        address = address.map_addr(|address| (address | (CACHE_LINE_BYTES - 1)) + 1);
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
