//! Compares the size of the store with `memory_limit_bytes`.

use crate::node::Node;

const ALARM: &str = "memory_limit";
const WARNING_PERCENT: u64 = 90;

/// Raises or clears the alarm, and returns whether updates that allocate must be refused.
pub(crate) fn check_memory(node: &mut Node) -> bool {
    let Some(limit) = node.settings.memory_limit_bytes else { return false };
    let memory_bytes = node.store.get_statistics().memory_bytes;
    if memory_bytes >= limit {
        let description =
            format!("the store has reached memory_limit_bytes {limit}: new keys, members and events are refused");
        node.raise_alarm(ALARM, description);
    } else if memory_bytes >= limit / 100 * WARNING_PERCENT {
        node.raise_alarm(ALARM, format!("the store has reached {WARNING_PERCENT}% of memory_limit_bytes {limit}"));
    } else {
        node.alarms.remove(ALARM);
    }
    memory_bytes >= limit
}
