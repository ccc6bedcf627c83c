//! Thread and process settings. Each is an optimization, so a refusal by the kernel is not an error.

use std::time::Duration;

use crate::ServerError;

pub(crate) fn spawn_thread(name: &str, body: impl FnOnce() + Send + 'static) -> Result<(), ServerError> {
    let result = std::thread::Builder::new().name(name.to_owned()).spawn(body);
    result.map(drop).map_err(ServerError::wrap_system("start a thread"))
}

/// Leaves one of the available cores to the engine. The count respects CPU affinity and cgroup quotas.
pub(crate) fn choose_network_thread_count() -> usize {
    std::thread::available_parallelism().map_or(1, |core_count| (core_count.get() - 1).clamp(1, 4))
}

/// Whether `thread_count` socket threads leave exactly one core, which a further one can use while the engine does not.
pub(crate) fn has_one_spare_core(thread_count: usize) -> bool {
    std::thread::available_parallelism().is_ok_and(|core_count| core_count.get() == thread_count + 1)
}

/// Gives the calling thread about a quarter of a contended core, so that a checkpoint ends even at saturation.
pub(crate) fn lower_thread_priority() {
    #[cfg(target_os = "linux")]
    let _ = rustix::process::nice(5);
}

/// Removes the 50 microseconds by which Linux may delay the timeouts of the calling thread.
pub(crate) fn minimize_timer_slack() {
    #[cfg(target_os = "linux")]
    let _ = rustix::thread::set_current_timer_slack(std::num::NonZeroU64::new(1_000));
}

/// Returns the CPU time that the calling thread has used.
pub(crate) fn read_thread_cpu_time() -> Duration {
    rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

/// Raises the soft limit on open files to the hard limit, and returns the limit in effect.
pub fn raise_open_file_limit() -> u64 {
    use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
    let maximum = getrlimit(Resource::Nofile).maximum;
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}
