//! Compares the size of the store with `memory_limit_bytes`.

use latchdb_store::MemoryPressure;

use crate::monitoring::alarms::Alarms;
use crate::state::ReplicatedState;

const ALARM: &str = "memory_limit";
const WARNING_PERCENT: u64 = 80;
/// The rest of the limit is reserved for keyspaces with triggers or seals.
const RESERVE_PERCENT: u64 = 90;
/// A repair waits for eviction here, so that it causes no refusal.
pub(crate) const MAX_INSTALL_PERCENT: u64 = RESERVE_PERCENT - 2;
/// Cached rankings may take this much of the limit even in a full store.
const MIN_RANKING_PERCENT: u64 = 5;

/// Raises or clears the alarm, and returns which updates must be refused.
pub(crate) fn check_memory(
    state: &mut ReplicatedState,
    alarms: &mut Alarms,
    memory_limit_bytes: Option<u64>,
) -> MemoryPressure {
    // Rankings can be rebuilt, so they give way to data and never cause a refusal.
    let data_bytes = state.measure_memory();
    let Some(limit) = memory_limit_bytes else { return MemoryPressure::Normal };
    let compute_percent = |byte_count: u64| byte_count * 100 / limit.max(1);
    state.limit_ranking_memory(
        limit / 100 * 100u64.saturating_sub(compute_percent(data_bytes)).max(MIN_RANKING_PERCENT),
    );
    let percent = compute_percent(data_bytes.saturating_sub(state.get_store().get_read_cache_bytes()));
    let (pressure, description) = match percent {
        100.. => (
            MemoryPressure::Exhausted,
            format!("the store has reached memory_limit_bytes {limit}: new keys, members and events are refused"),
        ),
        RESERVE_PERCENT.. => (
            MemoryPressure::High,
            format!(
                "the store has reached {RESERVE_PERCENT}% of memory_limit_bytes {limit}: keyspaces without triggers \
                 or seals cannot grow"
            ),
        ),
        WARNING_PERCENT.. => {
            (MemoryPressure::Normal, format!("the store has reached {WARNING_PERCENT}% of memory_limit_bytes {limit}"))
        }
        _ => {
            alarms.clear_alarm(ALARM);
            return MemoryPressure::Normal;
        }
    };
    alarms.raise_alarm(ALARM, description);
    pressure
}
