//! Fits the default memory settings to the machine.

use std::fs;
use std::path::Path;

use latchdb_replica::{ReplicationSettings, Settings};

/// Returns the physical memory, or the lowest limit of this process's control groups. Only Linux reports them.
pub(crate) fn find_usable_bytes() -> Option<u64> {
    read_usable_bytes(Path::new("/"))
}

fn read_usable_bytes(root: &Path) -> Option<u64> {
    let memory_info = fs::read_to_string(root.join("proc/meminfo")).ok()?;
    let total = memory_info.lines().find_map(|line| line.strip_prefix("MemTotal:")?.strip_suffix("kB"))?;
    let mut usable_bytes = total.trim().parse::<u64>().ok()? << 10;
    for line in fs::read_to_string(root.join("proc/self/cgroup")).unwrap_or_default().lines() {
        let (mount, file_name, group) = match line.splitn(3, ':').collect::<Vec<_>>()[..] {
            [_, "", group] => ("sys/fs/cgroup", "memory.max", group),
            [_, "memory", group] => ("sys/fs/cgroup/memory", "memory.limit_in_bytes", group),
            _ => continue,
        };
        // An ancestor's limit applies too. A container has its own group at the root of the mount.
        for ancestor in Path::new(group.trim_start_matches('/')).ancestors() {
            let limit = fs::read_to_string(root.join(mount).join(ancestor).join(file_name)).unwrap_or_default();
            usable_bytes = usable_bytes.min(limit.trim().parse().unwrap_or(u64::MAX));
        }
    }
    Some(usable_bytes)
}

/// Gives the store half of `usable_bytes`. The other half is for the untruncated log, which is also in memory, and for
/// the inbox, the batch caches, a staged state delta and the connections. A value that is not the default is kept.
pub(crate) fn fit_settings(mut settings: Settings, usable_bytes: Option<u64>) -> Settings {
    let Some(usable_bytes) = usable_bytes else { return settings };
    settings.memory_limit_bytes.get_or_insert(usable_bytes / 2);
    let (replication, defaults) = (&mut settings.replication, ReplicationSettings::default());
    for (value, default, divisor) in [
        (&mut replication.log_limit_bytes, defaults.log_limit_bytes, 4),
        (&mut replication.inbox_bytes, defaults.inbox_bytes, 16),
        (&mut replication.cache_bytes_per_region, defaults.cache_bytes_per_region, 64),
    ] {
        if *value == default {
            *value = default.min((usable_bytes / divisor) as usize);
        }
    }
    settings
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
        write_file("sys/fs/cgroup/memory/memory.limit_in_bytes", "1073741824\n");
        assert_eq!(read_usable_bytes(root.path()), Some(1 << 30));
    }

    #[test]
    fn scales_defaults_and_keeps_configured_values() {
        let fitted = fit_settings(Settings::default(), Some(1 << 30));
        assert_eq!((fitted.memory_limit_bytes, fitted.replication.log_limit_bytes), (Some(512 << 20), 256 << 20));

        let mut configured = Settings { memory_limit_bytes: Some(900 << 20), ..Settings::default() };
        configured.replication.log_limit_bytes = 1 << 30;
        let fitted = fit_settings(configured, Some(1 << 30));
        assert_eq!((fitted.memory_limit_bytes, fitted.replication.log_limit_bytes), (Some(900 << 20), 1 << 30));
    }
}
