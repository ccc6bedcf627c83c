//! Compares the size of the store with `memory_limit_bytes`.

use crate::alarms::Alarms;
use crate::state::ReplicatedState;

const ALARM: &str = "memory_limit";
const WARNING_PERCENT: u64 = 90;

/// Raises or clears the alarm, and returns whether updates that allocate must be refused.
pub(crate) fn check_memory(state: &ReplicatedState, alarms: &mut Alarms, memory_limit_bytes: Option<u64>) -> bool {
    let Some(limit) = memory_limit_bytes else { return false };
    let memory_bytes = state.get_store().get_statistics().memory_bytes;
    if memory_bytes >= limit {
        let description =
            format!("the store has reached memory_limit_bytes {limit}: new keys, members and events are refused");
        alarms.raise_alarm(ALARM, description);
    } else if memory_bytes >= limit / 100 * WARNING_PERCENT {
        alarms.raise_alarm(ALARM, format!("the store has reached {WARNING_PERCENT}% of memory_limit_bytes {limit}"));
    } else {
        alarms.clear_alarm(ALARM);
    }
    memory_bytes >= limit
}
