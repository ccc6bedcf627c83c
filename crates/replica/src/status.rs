//! Reports for operators.

use latchdb_command::admin::{Explanation, MemberStatus, SealBlocker, Status};
use latchdb_command::{CommandError, RegionId, ReplicaId, Timestamp};
use latchdb_replication::{MILLISECOND, SECOND};
use latchdb_store::KeyState;

use crate::state::ReplicatedState;

/// A healthy stream lags by a network delay or two, and is not reported.
const SEAL_BLOCKER_LAG: u64 = SECOND;
const MAX_BLOCKER_COUNT: usize = 64;

fn list_seal_blockers(
    state: &ReplicatedState,
    close_timestamp: Timestamp,
    home_region: Option<RegionId>,
) -> Vec<SealBlocker> {
    let blocking = state.get_table().list_blocking_streams(close_timestamp, home_region);
    let describe = |stream: &latchdb_stream::BlockingStream| SealBlocker {
        replica: state.get_member_name(stream.get_origin()).to_owned(),
        holders: stream
            .descriptor
            .holders
            .iter()
            .map(|holder| state.get_member_name(holder.replica).to_owned())
            .collect(),
        lag_ms: stream.lag_us / MILLISECOND,
    };
    blocking.iter().take(MAX_BLOCKER_COUNT).map(describe).collect()
}

fn describe_restart_blocker(state: &ReplicatedState) -> Option<String> {
    let replicator = state.get_replicator();
    if let Some(holder) = replicator.find_restart_blocker() {
        return Some(format!(
            "a stream shared with {} could not be closed without this replica",
            state.get_member_name(holder)
        ));
    }
    let name = state.get_member_name(replicator.find_unverified_member()?);
    Some(format!("the updates that {name} has applied are not yet known to be on disk in two failure groups"))
}

fn list_member_statuses(state: &ReplicatedState) -> Vec<MemberStatus> {
    let table = state.get_table();
    let describe = |replica: ReplicaId| {
        let member = state.get_catalog().get_member(replica);
        let timestamp = state.get_origin_timestamp(replica);
        MemberStatus {
            name: member.name.clone(),
            region: member.region.clone(),
            failure_group: member.failure_group.clone(),
            is_reachable: state.get_replicator().is_reachable(replica),
            lag_ms: if timestamp == 0 {
                0
            } else {
                table.get_update_timestamp().saturating_sub(timestamp) / MILLISECOND
            },
        }
    };
    state.get_membership().list_members().map(describe).collect()
}

/// Returns the status with only the fields that follow from `state`.
pub(crate) fn build_status(state: &ReplicatedState, digest: Option<u128>) -> Status {
    let (replicator, table) = (&state.get_replicator(), state.get_table());
    let member = state.get_catalog().get_member(state.get_id());
    let (statistics, cold) = (state.get_store().get_statistics(), state.get_store().get_cold_statistics());
    let refusal = replicator.find_refusal();
    let blocked_timestamp =
        table.get_sealable_timestamp().min(table.get_max_timestamp().saturating_sub(SEAL_BLOCKER_LAG));

    Status {
        cluster_id: format!("{:016x}", state.get_cluster_id().0),
        name: member.name.clone(),
        region: member.region.clone(),
        failure_group: member.failure_group.clone(),
        is_serving: replicator.is_serving(),
        is_ready: refusal.is_none()
            && replicator.accepts_sealable_updates()
            && !replicator.is_backlogged()
            && !replicator.is_lagging(),
        is_origin: replicator.is_origin(),
        refusal_reason: refusal.map(|refusal| refusal.to_string()),
        restart_blocker: describe_restart_blocker(state),
        redundancy: replicator.get_redundancy(),
        digest: digest.map(|digest| format!("{digest:032x}")),
        key_count: statistics.key_count,
        memory_bytes: statistics.memory_bytes,
        cold_key_count: cold.key_count,
        cold_file_count: cold.file_count,
        cold_file_bytes: cold.file_bytes,
        cold_index_bytes: cold.index_bytes,
        catalog_version: state.get_catalog().get_version(),
        release: env!("CARGO_PKG_VERSION").to_owned(),
        wire_version: state.get_wire_version(),
        newest_wire_version: state.get_supported_wire_versions().newest,
        closed_key_count: statistics.closed_key_count,
        writer_count: statistics.writer_count,
        frontier_stream_count: table.list_active_streams().count() as u64,
        seal_blockers: list_seal_blockers(state, blocked_timestamp, None),
        members: list_member_statuses(state),
        feed_backlogs: state.get_store().list_backlogs().collect(),
        ..Status::default()
    }
}

pub(crate) fn explain_key(state: &ReplicatedState, key: String) -> Result<Explanation, CommandError> {
    let report = state.get_store().describe_key(key.as_bytes())?;
    let (key_state, missing_slots, waiting_for) = match report.state {
        KeyState::NotSealable => ("not_sealable", Vec::new(), Vec::new()),
        KeyState::Open { missing_slots } => ("open", missing_slots, Vec::new()),
        KeyState::Closed { close_timestamp, home_region } => {
            ("closed", Vec::new(), list_seal_blockers(state, close_timestamp, home_region))
        }
        KeyState::Sealing { missing_slots } => ("sealing", missing_slots, Vec::new()),
        KeyState::Incomplete { missing_slots } => ("final", missing_slots, Vec::new()),
        KeyState::Final => ("final", Vec::new(), Vec::new()),
    };
    let is_held = key_state == "closed" && state.get_store().get_hold_release_key().is_some();
    Ok(Explanation {
        key,
        state: key_state.to_owned(),
        slot_count: report.slot_count,
        missing_slots,
        waiting_for,
        is_held,
    })
}
