//! Huge pages, faulted in ahead of time.
//!
//! On a virtual machine the first write to a huge page can take 5 milliseconds, which would stall every request. So
//! once a process needs its first one, a background thread keeps a few ready. Nothing but timing depends on it.

use std::sync::mpsc::{Receiver, sync_channel};
use std::sync::{LazyLock, Mutex};

use memmap2::MmapMut;

/// The size of a huge page on x86-64.
pub const HUGE_PAGE_BYTES: usize = 2 << 20;
const SMALL_PAGE_BYTES: usize = 4 << 10;
/// Index segments split at about the same time, so demand comes in bursts.
const SPARE_PAGE_COUNT: usize = 4;

static SPARE_PAGES: LazyLock<Mutex<Receiver<HugePage>>> = LazyLock::new(|| {
    let (sender, receiver) = sync_channel(SPARE_PAGE_COUNT);
    // If the thread cannot start or map memory, the channel disconnects and callers map their own pages.
    let _ = std::thread::Builder::new().name("prefault".to_owned()).spawn(move || {
        while let Some(mut page) = HugePage::map() {
            page.get_bytes_mut().iter_mut().step_by(SMALL_PAGE_BYTES).for_each(|byte| *byte = std::hint::black_box(0));
            if sender.send(page).is_err() {
                break;
            }
        }
    });
    Mutex::new(receiver)
});

/// Zeroed memory that is aligned to its size. Where the system has no huge pages, it consists of small ones.
pub struct HugePage {
    /// Twice the size, to contain an aligned range. The remainder is never touched, so it uses no memory.
    mapping: MmapMut,
}

impl HugePage {
    /// Returns `None` if the system refuses the mapping.
    pub fn allocate() -> Option<HugePage> {
        SPARE_PAGES.lock().ok().and_then(|pages| pages.try_recv().ok()).or_else(HugePage::map)
    }

    fn map() -> Option<HugePage> {
        let mapping = MmapMut::map_anon(2 * HUGE_PAGE_BYTES).ok()?;
        #[cfg(target_os = "linux")]
        let _ = mapping.advise(memmap2::Advice::HugePage);
        Some(HugePage { mapping })
    }

    pub fn get_bytes_mut(&mut self) -> &mut [u8] {
        let start = self.mapping.as_ptr().addr().wrapping_neg() % HUGE_PAGE_BYTES;
        &mut self.mapping[start..start + HUGE_PAGE_BYTES]
    }
}
