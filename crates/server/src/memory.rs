//! Fits the default memory budgets to the machine, or to the control group.

use std::fs;
use std::num::NonZeroUsize;
use std::path::Path;

use latchdb_replica::Settings;

use crate::Limits;

/// What a process needs at any size, mostly for its threads, its queues to peers and the allocator's partly used pages. It
/// comes out of the store's half of a machine with less than four times this much.
const FIXED_OVERHEAD_BYTES: u64 = 128 << 20;

fn read_usable_bytes(root: &Path) -> Option<u64> {
    let memory_info = fs::read_to_string(root.join("proc/meminfo")).ok()?;
    let total = memory_info.lines().find_map(|line| line.strip_prefix("MemTotal:")?.strip_suffix("kB"))?;
    let mut usable_bytes = total.trim().parse::<u64>().ok()? << 10;
    for line in fs::read_to_string(root.join("proc/self/cgroup")).unwrap_or_default().lines() {
        let (mount, file_names, group) = match line.splitn(3, ':').collect::<Vec<_>>()[..] {
            // Above `memory.high`, the kernel throttles a process until its peers take it for failed.
            [_, "", group] => ("sys/fs/cgroup", &["memory.max", "memory.high"][..], group),
            [_, controllers, group] if controllers.split(',').any(|name| name == "memory") => {
                ("sys/fs/cgroup/memory", &["memory.limit_in_bytes"][..], group)
            }
            _ => continue,
        };
        // An ancestor's limit applies too. A container has its own group at the root of the mount.
        for ancestor in Path::new(group.trim_start_matches('/')).ancestors() {
            for file_name in file_names {
                let limit = fs::read_to_string(root.join(mount).join(ancestor).join(file_name)).unwrap_or_default();
                usable_bytes = usable_bytes.min(limit.trim().parse().unwrap_or(u64::MAX));
            }
        }
    }
    Some(usable_bytes)
}

/// The memory that this process may use. Half is for the store, and the default budgets of everything else add up to less than
/// the other half. The default has no limit.
#[derive(Clone, Copy, Default)]
pub struct UsableMemory {
    byte_count: Option<u64>,
}

impl UsableMemory {
    /// Reads the physical memory and the limits of this process's control groups. Only Linux reports them.
    pub fn read_limits() -> UsableMemory {
        UsableMemory { byte_count: read_usable_bytes(Path::new("/")) }
    }

    /// Returns `None` if the limit is unknown.
    pub fn get_byte_count(self) -> Option<u64> {
        self.byte_count
    }

    fn fit_quotient(self, default: usize, divisor: u64) -> usize {
        self.byte_count.map_or(default, |byte_count| default.min((byte_count / divisor) as usize))
    }

    /// Returns `default`, or the half of the memory that is not the store's divided by `divisor` if that is less.
    pub(crate) fn fit_limit(self, default: usize, divisor: u64) -> usize {
        self.fit_quotient(default, 2 * divisor)
    }

    fn compute_store_limit(self) -> Option<u64> {
        let usable_bytes = self.byte_count?;
        Some((usable_bytes / 4 * 3).saturating_sub(FIXED_OVERHEAD_BYTES).clamp(usable_bytes / 8, usable_bytes / 2))
    }

    /// Gives the store its half of the memory. The other half is for the untruncated log, which is also in memory, and for
    /// the inbox, the batch caches, a staged state delta and the clients. A value that is not the default is kept.
    pub(crate) fn fit_settings(self, mut settings: Settings) -> Settings {
        settings.memory_limit_bytes = settings.memory_limit_bytes.or(self.compute_store_limit());
        let (replication, defaults) = (&mut settings.replication, Settings::default());
        // The log has to last for a few checkpoints, whose duration grows with the store.
        let min_log_bytes = self.fit_limit((settings.memory_limit_bytes.unwrap_or(0) / 4) as usize, 4);
        if replication.log_limit_bytes == defaults.replication.log_limit_bytes {
            replication.log_limit_bytes = replication.log_limit_bytes.max(min_log_bytes);
        }
        for (value, default, divisor) in [
            (&mut settings.update_queue_bytes, defaults.update_queue_bytes, 64),
            (&mut replication.log_limit_bytes, defaults.replication.log_limit_bytes, 4),
            (&mut replication.inbox_bytes, defaults.replication.inbox_bytes, 16),
            (&mut replication.cache_bytes_per_region, defaults.replication.cache_bytes_per_region, 64),
        ] {
            if *value == default {
                *value = self.fit_limit(default, divisor);
            }
        }
        settings
    }

    /// Only the number of connections bounds their small buffers. A value that is not the default is kept.
    pub(crate) fn fit_connection_limits(self, mut limits: Limits) -> Limits {
        let defaults = Limits::default();
        for (value, default, bytes_per_connection) in [
            (&mut limits.max_resp_connections, defaults.max_resp_connections, 512 << 10),
            (&mut limits.max_http_connections, defaults.max_http_connections, 1 << 20),
        ] {
            if *value == default {
                *value = NonZeroUsize::new(self.fit_quotient(default.get(), bytes_per_connection))
                    .unwrap_or(NonZeroUsize::MIN);
            }
        }
        limits
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn uses_lowest_of_physical_memory_and_control_group_limits() {
        let root = tempfile::tempdir().unwrap();
        let write_file = |name: &str, content: &str| {
            let path = root.path().join(name);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, content).unwrap();
        };
        assert_eq!(read_usable_bytes(root.path()), None);
        write_file("proc/meminfo", "MemTotal:        8388608 kB\nMemFree:  1 kB\n");
        write_file("proc/self/cgroup", "4:memory:/container\n0::/system.slice/latchdb.service\n");
        write_file("sys/fs/cgroup/system.slice/latchdb.service/memory.max", "max\n");
        assert_eq!(read_usable_bytes(root.path()), Some(8 << 30));
        write_file("sys/fs/cgroup/system.slice/memory.max", "2147483648\n");
        assert_eq!(read_usable_bytes(root.path()), Some(2 << 30));
        write_file("sys/fs/cgroup/system.slice/memory.high", "1610612736\n");
        assert_eq!(read_usable_bytes(root.path()), Some(3 << 29));
        write_file("sys/fs/cgroup/memory/memory.limit_in_bytes", "1073741824\n");
        assert_eq!(read_usable_bytes(root.path()), Some(1 << 30));
    }

    #[test]
    fn scales_defaults_and_keeps_configured_values() {
        let memory = UsableMemory { byte_count: Some(1 << 30) };
        let fitted = memory.fit_settings(Settings::default());
        assert_eq!((fitted.memory_limit_bytes, fitted.replication.log_limit_bytes), (Some(512 << 20), 128 << 20));

        let fitted = UsableMemory { byte_count: Some(256 << 20) }.fit_settings(Settings::default());
        assert_eq!((fitted.memory_limit_bytes, fitted.replication.log_limit_bytes), (Some(64 << 20), 32 << 20));

        let fitted = UsableMemory { byte_count: Some(64 << 30) }.fit_settings(Settings::default());
        assert_eq!((fitted.memory_limit_bytes, fitted.replication.log_limit_bytes), (Some(32 << 30), 8 << 30));

        let mut configured = Settings { memory_limit_bytes: Some(900 << 20), ..Settings::default() };
        configured.replication.log_limit_bytes = 1 << 30;
        let fitted = memory.fit_settings(configured);
        assert_eq!((fitted.memory_limit_bytes, fitted.replication.log_limit_bytes), (Some(900 << 20), 1 << 30));

        let configured = Limits { max_http_connections: NonZeroUsize::new(5000).unwrap(), ..Limits::default() };
        let fitted = memory.fit_connection_limits(configured);
        assert_eq!((fitted.max_resp_connections.get(), fitted.max_http_connections.get()), (2048, 5000));
    }
}
