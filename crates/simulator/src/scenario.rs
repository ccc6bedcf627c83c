//! Draws the parameters of a schedule from its seed.

use latchdb_command::ClusterId;
use latchdb_command::admin::MemberDefinition;
use latchdb_replica::{Genesis, ReplicationSettings, Settings};

use crate::faults::{FAULT_KINDS, FaultOptions};
use crate::operator::{OPERATION_KINDS, OperationKind};
use crate::random::Random;
use crate::time::{MILLISECOND, Micros, SECOND};
use crate::workload::ClientOptions;
use crate::workload::keyspaces::{KEYSPACES, Keyspace, PROBE_KEYSPACE};

const REGION_NAMES: [&str; 5] = ["eu", "us", "ap", "sa", "af"];

/// The home of every keyspace that has one.
pub const HOME_REGION: &str = REGION_NAMES[0];

/// A step of a schedule. Each ends with a converged cluster.
#[derive(Clone, Debug)]
pub enum Round {
    /// Clients and operators work under temporary faults.
    Faults { duration: Micros, operations: Vec<OperationKind> },
    /// Machines fail for good while clients work. With `is_replaced`, an operator then replaces them.
    Outage { extent: OutageExtent, is_replaced: bool },
    /// Nothing happens, and the cluster must go quiet.
    Idle,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OutageExtent {
    Replica,
    FailureGroup,
    /// Two failure groups of a region, whose streams stay open until an operator declares their disks destroyed.
    TwoFailureGroups,
    /// A whole region, which an operator also declares destroyed.
    Region,
}

#[derive(Clone, Debug)]
pub struct Scenario {
    /// Seeds every choice during the run.
    pub run_seed: u64,
    pub genesis: Genesis,
    pub settings: Settings,
    pub keyspaces: Vec<(&'static Keyspace, u32)>,
    pub clients: ClientOptions,
    pub faults: FaultOptions,
    /// Whether the first round begins while the cluster is still forming.
    pub has_faults_at_genesis: bool,
    pub rounds: Vec<Round>,
}

pub fn define_member(index: usize, region: &str, group_index: usize) -> MemberDefinition {
    MemberDefinition {
        name: format!("n{index}"),
        region: region.to_owned(),
        failure_group: format!("g{group_index}"),
        peer_address: format!("n{index}.invalid:1"),
    }
}

impl Scenario {
    pub fn generate(seed: u64) -> Scenario {
        let random = &mut Random::new(seed);
        let members = generate_members(random);
        let has_several_regions = members.iter().any(|member| member.region != HOME_REGION);
        let keyspaces = random.choose_swarm(KEYSPACES, 25);
        let definitions = keyspaces.iter().map(|entry| entry.0).chain([PROBE_KEYSPACE]);
        let schema = definitions.map(|keyspace| keyspace.format_toml(HOME_REGION)).collect();
        let rounds = generate_rounds(random, has_several_regions);
        let has_outage = rounds.iter().any(|round| matches!(round, Round::Outage { .. }));
        let enabled_percent = random.choose_item(&[10, 20, 40]);
        Scenario {
            run_seed: random.draw_u64(),
            genesis: Genesis {
                cluster_id: ClusterId(random.draw_u64()),
                event_seed: random.draw_u64(),
                members,
                schema,
            },
            settings: generate_settings(random, has_outage),
            keyspaces,
            clients: ClientOptions {
                client_count: random.draw_range(2..=4) as usize,
                max_idle_time: random.draw_logarithmic(300 * MILLISECOND..=1_500 * MILLISECOND),
                hedge_percent: random.choose_item(&[0, 10, 50]),
                follow_up_percent: random.choose_item(&[20, 50]),
            },
            faults: FaultOptions {
                kinds: random.choose_swarm(FAULT_KINDS, enabled_percent),
                max_gap: random.draw_logarithmic(300 * MILLISECOND..=3 * SECOND),
                max_duration: random.draw_logarithmic(500 * MILLISECOND..=8 * SECOND),
            },
            has_faults_at_genesis: random.draw_percent(15),
            rounds,
        }
    }
}

/// Small clusters are the most frequent, because they are cheap and most protocol bugs need few replicas.
fn generate_members(random: &mut Random) -> Vec<MemberDefinition> {
    let region_count = random.choose_weighted(&[(1, 140), (2, 48), (3, 10), (5, 2)]);
    let mut members = Vec::new();
    for (region_index, region) in REGION_NAMES[..region_count].iter().enumerate() {
        let larger_weight = if region_count == 1 || region_index == 0 { 4 } else { 1 };
        let sizes =
            [(3, 40), (4, 6 * larger_weight), (5, 2 * larger_weight), (6, larger_weight), (7, larger_weight / 2)];
        let size = random.choose_weighted(&sizes);
        let group_count = if size > 3 && random.draw_percent(25) { 4 } else { 3 };
        for index in 0..size {
            members.push(define_member(members.len(), region, index % group_count));
        }
    }
    members
}

fn generate_rounds(random: &mut Random, has_several_regions: bool) -> Vec<Round> {
    let generate_fault_round = |random: &mut Random| {
        // A long round outlasts every cache, timeout and checkpoint interval.
        let max_duration = if random.draw_percent(2) { 40 * SECOND } else { 6 * SECOND };
        let operation_percent = random.choose_weighted(&[(0, 4), (30, 1)]);
        Round::Faults {
            duration: random.draw_range(SECOND..=max_duration),
            operations: OPERATION_KINDS.iter().copied().filter(|_| random.draw_percent(operation_percent)).collect(),
        }
    };
    let mut rounds = vec![generate_fault_round(random)];
    if random.draw_percent(8) {
        rounds.push(generate_fault_round(random));
    }
    if random.draw_percent(8) {
        let extent = random.choose_weighted(&[
            (OutageExtent::Replica, 4),
            (OutageExtent::FailureGroup, 4),
            (OutageExtent::TwoFailureGroups, 1),
            (OutageExtent::Region, u32::from(has_several_regions)),
        ]);
        let is_replaced = extent == OutageExtent::TwoFailureGroups || random.draw_percent(40);
        rounds.push(Round::Outage { extent, is_replaced });
        if is_replaced && random.draw_percent(50) {
            rounds.push(generate_fault_round(random));
        }
    }
    if random.draw_percent(5) {
        rounds.push(Round::Idle);
    }
    rounds
}

/// Shrinks the limits so that a few updates reach them, and usually lengthens the ticks so that a run is cheap. With
/// `has_production_timeouts`, the failure detector and the timers keep their defaults.
fn generate_settings(random: &mut Random, has_production_timeouts: bool) -> Settings {
    let mut settings = Settings::default();
    if random.draw_percent(85) {
        settings.checkpoint_interval_ms = random.draw_logarithmic(200..=4_000);
    }
    settings.log_segment_bytes = random.draw_logarithmic(512..=8_192);
    let replication = &mut settings.replication;
    if !random.draw_percent(1) {
        // At 40 replicas a region, the default is 12 ms.
        let max_tick = if has_production_timeouts { 60 } else { 250 };
        replication.broadcast_tick_us = Some(random.draw_range(12 * MILLISECOND..=max_tick * MILLISECOND));
        replication.batch_interval_us = Some(random.draw_logarithmic(200..=20 * MILLISECOND));
    }
    if !has_production_timeouts && !random.draw_percent(3) {
        replication.timer_interval_ms = random.draw_range(50..=120);
        replication.probe_interval_ms = random.draw_range(200..=350);
        replication.gossip_interval_ms = random.draw_range(100..=300);
        replication.failure_timeout_ms = random.draw_range(700..=1_200);
    }
    let mut shrink = |default: usize, low: u64, high: u64| match random.draw_percent(50) {
        true => random.draw_logarithmic(low..=high) as usize,
        false => default,
    };
    *replication = ReplicationSettings {
        cache_bytes_per_region: shrink(replication.cache_bytes_per_region, 128, 8 << 10),
        inbox_bytes: shrink(replication.inbox_bytes, 2 << 10, 64 << 10),
        state_delta_threshold_bytes: shrink(replication.state_delta_threshold_bytes as usize, 2 << 10, 16 << 10) as u64,
        // Heartbeats alone fill a tiny log, and a full log delays seals by design.
        log_limit_bytes: match has_production_timeouts {
            true => replication.log_limit_bytes,
            false => shrink(replication.log_limit_bytes, 16 << 10, 256 << 10),
        },
        minority_backlog_bytes: shrink(replication.minority_backlog_bytes as usize, 2 << 10, 32 << 10) as u64,
        wide_area_copies: random.choose_item(&[1, 2, 2]),
        ..replication.clone()
    };
    settings
}
