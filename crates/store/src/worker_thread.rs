//! A second thread for the work of one call. It outlives the call, because starting a thread and its heap costs about as
//! much as packing a chunk.

use rayon_core::{Scope, ThreadPool, ThreadPoolBuilder};

/// Runs `work` on this thread, and the tasks that it spawns on the worker thread. Returns when all have finished.
pub(crate) fn run_with_worker<'scope, T>(work: impl FnOnce(&Scope<'scope>) -> T) -> T {
    thread_local!(static POOL: ThreadPool = {
        let builder = ThreadPoolBuilder::new().num_threads(1).thread_name(|_| "repair".to_owned());
        builder.build().expect("the system can start a thread")
    });
    POOL.with(|pool| pool.in_place_scope(work))
}
