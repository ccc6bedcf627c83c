//! The global allocator, configured so that it never stalls a thread that serves requests.
//!
//! The heap uses small pages (the feature `no_thp`), because on a virtual machine the first write to a huge page can
//! take 8 milliseconds. Returning small pages to the system takes about 250 milliseconds a gigabyte, so a background
//! thread does that.

use std::ffi::c_long;
use std::time::Duration;

use libmimalloc_sys::{mi_collect, mi_option_purge_delay, mi_option_set, mi_thread_init};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const PURGE_INTERVAL: Duration = Duration::from_secs(10);
/// After this delay any thread that frees memory purges it. The background thread always comes first.
const PURGE_DELAY_MS: c_long = 3_600_000;

/// Call it before a replica starts, and before any other thread exists.
pub fn configure_for_replica() -> std::io::Result<()> {
    // The allocator has disabled huge pages for the whole process. The store needs them, and faults them in ahead.
    #[cfg(target_os = "linux")]
    let _ = rustix::thread::disable_transparent_huge_pages(false);
    // SAFETY: no other thread reads the allocator's options yet.
    unsafe { mi_option_set(mi_option_purge_delay, PURGE_DELAY_MS) };
    std::thread::Builder::new().name("purge".to_owned()).spawn(|| {
        // SAFETY: any thread may call it at any time.
        unsafe { mi_thread_init() };
        loop {
            std::thread::sleep(PURGE_INTERVAL);
            // SAFETY: any thread may call it at any time. It releases only free memory.
            unsafe { mi_collect(true) };
        }
    })?;
    Ok(())
}
