//! The global allocator, configured so that it never stalls a thread that serves requests.
//!
//! The heap uses small pages (the feature `no_thp`), because on a virtual machine the first write to a huge page can
//! take 8 milliseconds. Returning small pages to the system takes about 250 milliseconds a gigabyte, so a background
//! thread does that. Where a host reclaims its guests' free memory, faulting it in again takes 4 seconds a gigabyte, which
//! would be half of a repair. During a partition, that thread therefore prepares the memory for the repair instead.
//! Near the memory limit of the machine or the control group, it returns free memory at once, and prepares none.

use std::ffi::c_long;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use latchdb_server::UsableMemory;
use libmimalloc_sys::{mi_collect, mi_option_purge_delay, mi_option_set, mi_thread_init};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const PURGE_INTERVAL: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// While the process has this much of its usable memory, no free memory is kept.
const MAX_RETAINING_PERCENT: u64 = 70;
/// After this delay any thread that frees memory purges it. The background thread always comes first.
const PURGE_DELAY_MS: c_long = 3_600_000;
/// How long after a partition free memory is kept for its repair.
const REPAIR_PERIOD: Duration = Duration::from_secs(60);
const PREFAULT_BLOCK_BYTES: usize = 1 << 20;
const PAGE_BYTES: usize = 4 << 10;

/// Call it before a replica starts, and before any other thread exists.
pub fn configure_for_replica(expected_repair_bytes: Arc<AtomicU64>) -> std::io::Result<()> {
    // The allocator has disabled huge pages for the whole process. The store needs them, and faults them in ahead.
    #[cfg(target_os = "linux")]
    let _ = rustix::thread::disable_transparent_huge_pages(false);
    // SAFETY: no other thread reads the allocator's options yet.
    unsafe { mi_option_set(mi_option_purge_delay, PURGE_DELAY_MS) };
    std::thread::Builder::new().name("purge".to_owned()).spawn(move || manage_free_memory(&expected_repair_bytes))?;
    Ok(())
}

fn manage_free_memory(expected_repair_bytes: &AtomicU64) {
    // SAFETY: any thread may call it at any time.
    unsafe { mi_thread_init() };
    let max_bytes = UsableMemory::read_limits().get_byte_count().map(|bytes| bytes / 100 * MAX_RETAINING_PERCENT);
    let (mut retained_until, mut next_purge_at) = (Instant::now(), Instant::now() + PURGE_INTERVAL);
    loop {
        std::thread::sleep(POLL_INTERVAL);
        let spare_bytes = max_bytes.zip(read_resident_bytes()).map_or(u64::MAX, |(max, used)| max.saturating_sub(used));
        if spare_bytes == 0 {
            retained_until = Instant::now();
        } else if Instant::now() < next_purge_at {
            continue;
        } else if let byte_count @ 1.. = expected_repair_bytes.load(Ordering::Relaxed) {
            prefault_heap(byte_count.min(spare_bytes) as usize);
            retained_until = Instant::now() + REPAIR_PERIOD;
        }
        // SAFETY: any thread may call it at any time. It releases only free memory, and to the system only if forced.
        unsafe { mi_collect(Instant::now() >= retained_until) };
        next_purge_at = Instant::now() + PURGE_INTERVAL;
    }
}

/// Returns the resident anonymous memory of this process. Only Linux reports it.
fn read_resident_bytes() -> Option<u64> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let kibibytes = status.lines().find_map(|line| line.strip_prefix("RssAnon:")?.strip_suffix("kB"))?;
    Some(kibibytes.trim().parse::<u64>().ok()? << 10)
}

/// Leaves at least `byte_count` of free memory in the heap that is resident.
fn prefault_heap(byte_count: usize) {
    let allocate_block = |_| {
        let mut block = Box::<[u8]>::new_uninit_slice(PREFAULT_BLOCK_BYTES);
        block.iter_mut().step_by(PAGE_BYTES).for_each(|byte| _ = byte.write(1));
        std::hint::black_box(block)
    };
    drop(Vec::from_iter((0..byte_count / PREFAULT_BLOCK_BYTES).map(allocate_block)));
}
