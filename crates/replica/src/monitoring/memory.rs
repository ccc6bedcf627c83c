//! Compares the size of the store with `memory_limit_bytes`.

use latchdb_replication::FullKeyspaces;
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
/// About the share of the caches, the buffers and the allocator's free memory in a process at peak load.
const OVERHEAD_PERCENT: u64 = 10;
/// The log may take this much even in a full store, and in a small one. Less would make checkpoints continuous.
const MIN_LOG_PERCENT: u64 = 15;
const MIN_LOG_BYTES: u64 = 16 << 20;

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
    let log_percent = (100 - OVERHEAD_PERCENT).saturating_sub(compute_percent(data_bytes)).max(MIN_LOG_PERCENT);
    state.set_log_memory_budget(MIN_LOG_BYTES.max(limit / 100 * log_percent));
    let percent = compute_percent(data_bytes.saturating_sub(state.get_store().get_read_cache_bytes()));
    state.update_memory_reserve(percent, limit);
    let are_ranked_keyspaces_full = state.limit_ranked_memory(limit);
    state.set_full_keyspaces(match percent {
        100.. if !state.get_store().can_urgent_keyspaces_grow() => Some(FullKeyspaces::All),
        RESERVE_PERCENT.. => Some(FullKeyspaces::Bulk),
        _ => None,
    });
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
        _ if are_ranked_keyspaces_full => (
            MemoryPressure::Normal,
            format!(
                "ranked keyspaces have their whole share of memory_limit_bytes {limit}: they and the sources of their rules refuse new keys"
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
