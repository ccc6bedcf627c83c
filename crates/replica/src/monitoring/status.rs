//! Reports for operators.

use std::collections::{BTreeMap, BTreeSet};

use latchdb_command::admin::{ImpairmentReport, MemberStatus, SealBlocker, SpanningStatus, Status};
use latchdb_command::explanation::Explanation;
use latchdb_command::{CommandError, RegionId, ReplicaId, Timestamp};
use latchdb_replication::{MILLISECOND, Micros, SECOND};
use latchdb_schema::{Keyspace, SealState};
use latchdb_store::{GrowthHistory, KeyState};

use super::outage::{
    has_accepting_member, has_admitted_origin, has_regionally_admitted_origin, has_working_origin, is_home_full,
    list_unreachable_regions,
};
use crate::WireVersions;
use crate::membership::region_departure::is_destroyed_home;
use crate::recovery::disk_losses::DiskLossTracker;
use crate::recovery::loss_alarm::{list_lost_streams, list_origin_names};
use crate::recovery::loss_ids::list_loss_ids;
use crate::rules::Rules;
use crate::state::ReplicatedState;

/// A healthy stream lags by a network delay or two, and is not reported.
const SEAL_BLOCKER_LAG: u64 = SECOND;
const MAX_BLOCKER_COUNT: usize = 64;
const EVENT_SAMPLE_INTERVAL: Micros = SECOND;

/// When this replica applied its updates. Idle streams commit nothing, so the difference between two timestamps would
/// count a pause in the updates as lag.
#[derive(Default)]
pub(crate) struct ArrivalTimes {
    updates: GrowthHistory,
    sealable_updates: GrowthHistory,
    next_event_sample_at: Micros,
}

impl ArrivalTimes {
    pub fn run_timers(&mut self, state: &mut ReplicatedState) {
        let now = state.get_time();
        self.updates.add_sample(now, state.get_table().get_update_timestamp());
        self.sealable_updates.add_sample(now, state.get_table().get_sealable_timestamp());
        if now >= self.next_event_sample_at {
            self.next_event_sample_at = now + EVENT_SAMPLE_INTERVAL;
            state.sample_events();
        }
    }
}

fn list_seal_blockers(
    state: &ReplicatedState,
    arrivals: &ArrivalTimes,
    close_timestamp: Timestamp,
    home_region: Option<RegionId>,
) -> Vec<SealBlocker> {
    let mut blocking = state.list_blocking_losses(close_timestamp, home_region);
    blocking.extend(state.get_table().list_blocking_streams(close_timestamp, home_region));
    let measure_wait = |lag_us: u64| {
        let bound = state.get_table().get_max_timestamp() - lag_us;
        arrivals.sealable_updates.measure_time_above(state.get_time(), bound)
    };
    let describe = |stream: &latchdb_stream::BlockingStream| SealBlocker {
        replica: state.get_member_name(stream.get_origin()).to_owned(),
        holders: stream
            .descriptor
            .holders
            .iter()
            .map(|holder| state.get_member_name(holder.replica).to_owned())
            .collect(),
        lag_ms: measure_wait(stream.lag_us) / MILLISECOND,
    };
    blocking.iter().take(MAX_BLOCKER_COUNT).map(describe).collect()
}

fn describe_restart_blocker(state: &ReplicatedState, loss_tracker: &DiskLossTracker) -> Option<String> {
    let replicator = state.get_replicator();
    if let Some(name) = replicator.find_unreachable_peer().map(|peer| state.get_member_name(peer)) {
        Some(format!("{name} is unreachable"))
    } else if let Some(name) = replicator.find_restart_blocker().map(|holder| state.get_member_name(holder)) {
        Some(format!("a stream shared with {name} could not be closed or replaced without this replica"))
    } else if let Some(name) = replicator.find_forced_close().map(|open| state.get_member_name(open.get_origin())) {
        Some(format!("a stream of {name} has lost its holders, and closing it needs every member"))
    } else if let Some(name) = replicator.find_unverified_member().map(|member| state.get_member_name(member)) {
        Some(format!("the updates that {name} has applied are not yet known to be on disk in two failure groups"))
    } else if let Some(name) = replicator.find_holder_of_unapplied_stream().map(|member| state.get_member_name(member))
    {
        Some(format!("the log of {name} has a stream that is not closed yet, and may be on no other disk"))
    } else if let Some(name) = replicator.find_rotating_peer().map(|peer| state.get_member_name(peer)) {
        Some(format!("{name} has yet to replace its streams, which could not reveal a rollback of its disk"))
    } else if let Some(name) = loss_tracker.find_uncopied_peer(state).map(|peer| state.get_member_name(peer)) {
        Some(format!("this replica has yet to record in peer_logs that it has copied the log of {name}"))
    } else if !replicator.is_majority_without_self() {
        Some("the other replicas of this region are no majority of its voters".to_owned())
    } else {
        (replicator.is_awaiting_voter_change()).then(|| {
            "the running members are not the voters yet, and every majority needs one failure group".to_owned()
        })
    }
}

/// Returns the reason for each keyspace that refuses updates, and is not sealed or retired yet.
fn list_refusing_keyspaces(state: &ReplicatedState) -> BTreeMap<String, String> {
    let regions = state.get_membership().list_regions().zip(state.get_catalog().get_regions());
    let unreachable_regions = Vec::from_iter(
        regions.filter_map(|(region, name)| state.list_reachable_members(region).is_empty().then_some(name)),
    );
    // The readiness of this replica shows the refusals and the admission of its own region.
    let list_failing_remote_regions =
        |is_working: fn(&ReplicatedState, RegionId) -> bool| {
            let regions = state.get_membership().list_regions().zip(state.get_catalog().get_regions());
            Vec::from_iter(regions.filter_map(|(region, name)| {
                (region != state.get_region() && !is_working(state, region)).then_some(name)
            }))
        };
    let refusing_regions = list_failing_remote_regions(has_accepting_member);
    let unadmitted_regions = list_failing_remote_regions(has_regionally_admitted_origin);
    let open_race_keyspaces = BTreeSet::from_iter(state.get_store().iter_open_race_keyspaces());
    let needs_admission =
        |keyspace: &Keyspace| keyspace.is_sealable || open_race_keyspaces.contains(keyspace.name.as_str());
    let destroyed_regions =
        Vec::from_iter(state.get_catalog().get_regions().iter().filter(|name| is_destroyed_home(state, name)));
    let is_spanning_region_refusing =
        state.get_membership().get_spanning_region().is_some_and(|region| !has_working_origin(state, region));
    let is_spanning_region_unadmitted =
        state.get_membership().get_spanning_region().is_some_and(|region| !has_admitted_origin(state, region));
    let is_full = |name: &String, keyspace: &Keyspace| {
        let mut regions = state.get_membership().list_regions().zip(state.get_catalog().get_regions());
        regions.any(|(region, region_name)| region_name == name && is_home_full(state, region, keyspace))
    };
    let find_reason = |keyspace: &Keyspace| match keyspace {
        _ if keyspace.is_retired => None,
        _ if keyspace.is_receiving_keys() || keyspace.moved_to.is_some() => Some("moving"),
        _ if keyspace.is_retiring => Some("retiring"),
        _ if state.get_store().find_awaited_close_timestamp(keyspace).is_some() => Some("sealing"),
        _ if keyspace.is_sealing() || state.get_store().get_requested_seals().contains(&keyspace.name) => {
            Some("sealing")
        }
        Keyspace { seal_state: SealState::Open, home_region: Some(name), .. } if destroyed_regions.contains(&name) => {
            Some("home_region_destroyed")
        }
        Keyspace { seal_state: SealState::Open, .. } if keyspace.is_spanning() => (is_spanning_region_refusing
            .then_some("no_second_region"))
        .or((is_spanning_region_unadmitted && needs_admission(keyspace)).then_some("not_admitted")),
        Keyspace { seal_state: SealState::Open, home_region: Some(name), .. } => {
            (unreachable_regions.contains(&name).then_some("home_region_unreachable"))
                .or(refusing_regions.contains(&name).then_some("home_region_refusing"))
                .or((unadmitted_regions.contains(&name) && needs_admission(keyspace)).then_some("not_admitted"))
                .or(is_full(name, keyspace).then_some("home_region_full"))
        }
        _ => None,
    };
    let keyspaces = state.get_store().get_schema().get_keyspaces().iter();
    keyspaces
        .filter_map(|keyspace| find_reason(keyspace).map(|reason| (keyspace.name.clone(), reason.to_owned())))
        .collect()
}

/// Returns the names of the members that `Status` shows as unreachable.
pub(crate) fn list_unreachable_members(state: &ReplicatedState) -> Vec<String> {
    let is_unreachable = |member: &ReplicaId| state.get_replicator().is_reported_reachable(*member) == Some(false);
    let members = state.get_membership().list_members().filter(is_unreachable);
    members.map(|member| state.get_member_name(member).to_owned()).collect()
}

fn list_member_statuses(state: &ReplicatedState, arrivals: &ArrivalTimes) -> Vec<MemberStatus> {
    let describe = |replica: ReplicaId| {
        let member = state.get_catalog().get_member(replica);
        let timestamp = state.get_origin_timestamp(replica);
        MemberStatus {
            name: member.name.clone(),
            region: member.region.clone(),
            failure_group: member.failure_group.clone(),
            is_reachable: state.get_replicator().is_reported_reachable(replica),
            lag_ms: if timestamp == 0 {
                0
            } else {
                arrivals.updates.measure_time_above(state.get_time(), timestamp) / MILLISECOND
            },
        }
    };
    state.get_membership().list_members().map(describe).collect()
}

/// Returns the status with only the fields that follow from `state`.
pub(crate) fn build_status(
    state: &ReplicatedState,
    arrivals: &ArrivalTimes,
    loss_tracker: &DiskLossTracker,
    digest: Option<u128>,
) -> Status {
    let (replicator, table) = (&state.get_replicator(), state.get_table());
    let member = state.get_catalog().get_member(state.get_id());
    let (statistics, cold) = (state.get_store().get_statistics(), state.get_store().get_cold_statistics());
    let refusal = replicator.find_refusal();
    let blocked_timestamp = arrivals.sealable_updates.get_value(state.get_time().saturating_sub(SEAL_BLOCKER_LAG));
    let oldest_close_timestamp = state.get_store().find_oldest_close_timestamp().unwrap_or(Timestamp::MAX);

    Status {
        cluster_id: format!("{:016x}", state.get_cluster_id().0),
        name: member.name.clone(),
        region: member.region.clone(),
        failure_group: member.failure_group.clone(),
        is_serving: replicator.is_serving(),
        is_ready: refusal.is_none()
            && replicator.accepts_sealable_updates()
            && !replicator.is_backlogged()
            && !replicator.is_lagging()
            && !state.is_own_loss_unclosed(),
        has_reached_memory_limit: replicator.has_reached_memory_limit(),
        refusing_keyspaces: list_refusing_keyspaces(state),
        is_restore_unaccepted: state.get_store().get_suspension_release_key().is_some(),
        has_trigger_event_ids: state.get_store().has_trigger_event_ids(),
        has_unaccepted_loss: list_lost_streams(state).next().is_some(),
        lost_stream_origins: list_origin_names(state, list_lost_streams(state)),
        loss_ids: list_loss_ids(state),
        is_routable: replicator.is_routable(),
        impairment: replicator.find_impairment().map(|impairment| ImpairmentReport {
            reason: impairment.get_name().to_owned(),
            description: impairment.to_string(),
        }),
        is_origin: replicator.is_origin(),
        refusal_reason: refusal.map(|refusal| refusal.to_string()),
        restart_blocker: describe_restart_blocker(state, loss_tracker),
        peer_status_age_ms: replicator.get_peer_status_age().div_ceil(MILLISECOND),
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
        wire_version: state.get_catalog().get_activated_wire_version().max(WireVersions::UNACTIVATED),
        newest_wire_version: state.get_supported_wire_versions().newest,
        closed_key_count: statistics.closed_key_count,
        shard: state.get_catalog().get_shard().cloned(),
        wall_time_ms: state.read_wall_clock() / MILLISECOND,
        seal_wait_ms: replicator.read_clock().saturating_sub(oldest_close_timestamp) / MILLISECOND,
        writer_count: statistics.writer_count,
        frontier_stream_count: table.list_active_streams().count() as u64,
        seal_blockers: list_seal_blockers(state, arrivals, blocked_timestamp, None),
        unreachable_regions: list_unreachable_regions(state),
        spanning: state.get_membership().get_spanning_region().map(|region| SpanningStatus {
            accepts_updates: has_admitted_origin(state, region),
            seal_blockers: list_seal_blockers(state, arrivals, blocked_timestamp, Some(region)),
        }),
        members: list_member_statuses(state, arrivals),
        feed_backlogs: state.get_store().list_feed_statuses().collect(),
        ..Status::default()
    }
}

pub(crate) fn explain_key(
    state: &ReplicatedState,
    arrivals: &ArrivalTimes,
    rules: &Rules,
    key: Vec<u8>,
) -> Result<Explanation, CommandError> {
    latchdb_command::limits::validate_key(&key)?;
    let report = state.get_store().describe_key(&key)?;
    let is_held = matches!(report.state,
        KeyState::Closed { close_timestamp, home_region } | KeyState::KeyspaceClosed { close_timestamp, home_region, .. }
        if state.get_store().get_suspension_release_key().is_some()
            || !state.list_blocking_losses(close_timestamp, home_region).is_empty());
    let (key_state, missing_slots, waiting_for) = match report.state {
        KeyState::NotSealable => ("not_sealable", Vec::new(), Vec::new()),
        KeyState::Open { missing_slots } => ("open", missing_slots, Vec::new()),
        KeyState::Closed { close_timestamp, home_region } => {
            ("closed", Vec::new(), list_seal_blockers(state, arrivals, close_timestamp, home_region))
        }
        KeyState::KeyspaceClosed { close_timestamp, home_region, missing_slots } => {
            ("closed", missing_slots, list_seal_blockers(state, arrivals, close_timestamp, home_region))
        }
        KeyState::Sealing { missing_slots } => ("sealing", missing_slots, Vec::new()),
        KeyState::Incomplete { missing_slots } => ("final", missing_slots, Vec::new()),
        KeyState::Final => ("final", Vec::new(), Vec::new()),
    };
    let is_awaited = |region: &String| {
        let mut origins = waiting_for.iter().filter_map(|blocker| state.get_catalog().find_member(&blocker.replica));
        let get_site =
            |origin| &state.get_catalog().get_regions()[usize::from(state.get_membership().get_site(origin).0)];
        key_state == "sealing" || origins.any(|origin| get_site(origin) == region)
    };
    let keyspace = state.get_store().get_schema().find_keyspace(latchdb_command::get_keyspace(&key));
    Ok(Explanation {
        waiting_rules: keyspace.map(|keyspace| rules.explain_keyspace(state, keyspace)).unwrap_or_default(),
        is_derived: keyspace.is_some_and(|keyspace| keyspace.is_derived),
        unreachable_regions: list_unreachable_regions(state).into_iter().filter(is_awaited).collect(),
        key,
        state: key_state.to_owned(),
        slot_count: report.slot_count,
        missing_slots,
        waiting_for,
        is_held,
        unreachable_members: if matches!(key_state, "closed" | "sealing") {
            list_unreachable_members(state)
        } else {
            Vec::new()
        },
        summary: report.summary,
    })
}
