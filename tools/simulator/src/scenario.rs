//! Draws the parameters of a schedule from its seed.

use latchdb_command::admin::MemberDefinition;
use latchdb_command::{ClusterId, SPANNING_REGION_NAME};
use latchdb_replica::{Genesis, Settings};

use crate::datagram_scenario;
use crate::faults::{FAULT_KINDS, FaultKind, FaultOptions, SiteFault};
use crate::operator::{OPERATION_KINDS, OperationKind};
use crate::random::Random;
use crate::spanning_scenario::{self, FIRST_SPANNING_SEED};
use crate::time::{MILLISECOND, Micros, SECOND};
use crate::workload::ClientOptions;
use crate::workload::keyspaces::{
    HOME_PROBE_KEYSPACE, KEYSPACES, Keyspace, PROBE_KEYSPACE, RESENT_KEYSPACE, ROUNDS_KEYSPACE,
};
use crate::workload::rule;

pub const REGION_NAMES: [&str; 5] = ["eu", "us", "ap", "sa", "af"];

/// The longest duration of most fault rounds.
const SHORT_ROUND: Micros = 5 * SECOND;
/// A few values of this size fill a snapshot chunk, so that state deltas and checkpoints take several.
const LARGE_VALUE_BYTES: usize = 20 << 10;

/// The home of every keyspace that has one, in a cluster without a spanning region.
pub const HOME_REGION: &str = REGION_NAMES[0];

/// A step of a schedule. Each ends with a converged cluster.
#[derive(Clone, Debug)]
pub enum Round {
    /// Clients and operators work under temporary faults.
    Faults { duration: Micros, operations: Vec<OperationKind> },
    /// Machines of a healthy cluster fail for good. With `is_replaced`, an operator then replaces them.
    Outage { extent: OutageExtent, is_replaced: bool },
    /// Machines fail for good amid other faults, and an operator declares their disks destroyed.
    Destruction(OutageExtent, DestructionKind),
    /// An operator tries to remove replicas amid faults, without making sure that they have stopped.
    Removal,
    /// A region is split, and loses one disk after another meanwhile.
    Split,
    /// Two disks of a region are wiped at once, and an operator accepts the loss.
    DoubleLoss,
    /// A cluster that is restored from a backup takes over.
    Restore,
    /// Two replicas of a healthy cluster are cut off, one right after the other.
    Isolations,
    /// Nothing happens, and the cluster must go quiet.
    Idle,
    /// An operator moves a keyspace amid faults, or cancels that move.
    Move,
    /// Blocks of cold files are damaged: at one replica of a region for good, or at several until the heal.
    ColdDamage { is_temporary: bool },
    /// A replica gets another address amid faults.
    AddressChange,
    /// An operator removes a region amid faults, after moving the keyspaces whose home it is.
    RegionRemoval,
    /// The home region is destroyed, and an operator moves its keyspaces.
    HomeLoss(DestructionKind),
    /// A site of a healthy cluster with a spanning region fails for a while.
    SiteOutage { fault: SiteFault, has_restart: bool },
    /// It fails for good, and an operator later declares it destroyed.
    SiteDestruction,
}

impl Round {
    /// Whether seals must resume within a time limit.
    pub fn is_timed(&self) -> bool {
        matches!(self, Round::Outage { .. } | Round::Isolations | Round::SiteOutage { .. } | Round::SiteDestruction)
    }

    /// Returns the name of the variant.
    pub fn format_name(&self) -> String {
        format!("{self:?}").chars().take_while(char::is_ascii_alphabetic).collect()
    }

    /// Whether disks of two failure groups of one region are lost at once.
    pub fn is_double_loss(&self) -> bool {
        matches!(self, Round::DoubleLoss | Round::Destruction(OutageExtent::TwoFailureGroups | OutageExtent::Region, _))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OutageExtent {
    Replica,
    FailureGroup,
    TwoFailureGroups,
    Region,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DestructionKind {
    /// The survivors have checkpointed everything, so no update is lost whatever the extent.
    AfterCheckpoints,
    UnderLoad,
    /// The machines are only cut off. They keep running, and return after the declaration.
    Partitioned,
}

#[derive(Clone, Debug)]
pub struct Scenario {
    /// Seeds every choice during the run.
    pub run_seed: u64,
    pub genesis: Genesis,
    pub settings: Settings,
    pub keyspaces: Vec<(&'static Keyspace, u32)>,
    pub clients: ClientOptions,
    /// The share of the polls at which the `Resender` sends an update.
    pub resend_percent: u32,
    pub faults: FaultOptions,
    /// Whether the first round begins while the cluster is still forming.
    pub has_faults_at_genesis: bool,
    pub uses_datagrams: bool,
    pub has_backup_chain: bool,
    pub rounds: Vec<Round>,
}

/// Returns the members of regions of `region_sizes`, each with three failure groups.
pub fn define_members(region_sizes: &[usize]) -> Vec<MemberDefinition> {
    let placements =
        region_sizes.iter().enumerate().flat_map(|(region, &size)| (0..size).map(move |index| (region, index % 3)));
    placements.enumerate().map(|(node, (region, group))| define_member(node, &format!("r{region}"), group)).collect()
}

pub fn define_member(index: usize, region: &str, group_index: usize) -> MemberDefinition {
    MemberDefinition {
        name: format!("n{index}"),
        region: region.to_owned(),
        failure_group: format!("g{group_index}"),
        peer_address: format!("n{index}.invalid:1"),
    }
}

/// Returns the home of every keyspace that has one, in a cluster that starts with `members`.
pub fn get_home_region(members: &[MemberDefinition]) -> &'static str {
    if members.iter().any(|member| member.region == SPANNING_REGION_NAME) { SPANNING_REGION_NAME } else { HOME_REGION }
}

impl Scenario {
    pub fn generate(seed: u64) -> Scenario {
        let random = &mut Random::new(seed);
        let is_spanning = seed >= FIRST_SPANNING_SEED;
        let uses_datagrams = datagram_scenario::uses_datagrams(seed);
        let members = match (is_spanning, uses_datagrams) {
            (true, _) => spanning_scenario::generate_members(random),
            (false, true) => datagram_scenario::generate_members(random),
            (false, false) => generate_members(random),
        };
        let mut rounds = generate_rounds(random, &members);
        let mut keyspaces = random.choose_swarm(KEYSPACES, 25);
        let has_large_values = random.draw_percent(3);
        let has_rule = rule::has_rule(seed);
        if (has_large_values || has_rule) && keyspaces.iter().all(|entry| entry.0 != ROUNDS_KEYSPACE) {
            keyspaces.push((ROUNDS_KEYSPACE, 4));
        }
        if is_spanning {
            spanning_scenario::add_site_rounds(random, &mut rounds);
            spanning_scenario::assign_homes(random, &mut keyspaces);
        }
        let definitions = keyspaces.iter().map(|entry| entry.0).chain([PROBE_KEYSPACE, RESENT_KEYSPACE]);
        let definitions = definitions.chain(is_spanning.then_some(HOME_PROBE_KEYSPACE));
        let tables = definitions.map(|keyspace| keyspace.format_toml(get_home_region(&members)));
        let schema = tables.chain(has_rule.then(|| rule::format_rule_tables(is_spanning))).collect();
        let cluster_id = ClusterId(random.draw_u64());
        let has_long_round =
            rounds.iter().any(|round| matches!(round, Round::Faults { duration, .. } if *duration > SHORT_ROUND));
        let enabled_percent = random.choose_item(&[10, 20, 40]);
        let run_seed = random.draw_u64();
        let settings = generate_settings(random, members.len(), &rounds, has_large_values);
        let is_waiting_limited = settings.max_waiting_requests < Settings::default().max_waiting_requests;
        let mut scenario = Scenario {
            run_seed,
            settings,
            genesis: Genesis { cluster_id, event_seed: random.draw_u64(), members, schema, shard: None },
            keyspaces,
            clients: ClientOptions {
                client_count: random.draw_range(2..=4) as usize,
                max_idle_time: random.draw_logarithmic(300 * MILLISECOND..=1_500 * MILLISECOND)
                    * if has_long_round { 3 } else { 1 },
                hedge_percent: random.choose_item(&[0, 10, 50]),
                follow_up_percent: random.choose_item(&[20, 50]),
                slot_padding_bytes: if has_large_values { LARGE_VALUE_BYTES } else { 0 },
                is_waiting_limited,
                has_rule,
            },
            resend_percent: random.choose_item(&[0, 30, 100]),
            faults: FaultOptions {
                kinds: random.choose_swarm(FAULT_KINDS, enabled_percent),
                max_gap: random.draw_logarithmic(300 * MILLISECOND..=3 * SECOND) * if has_long_round { 3 } else { 1 },
                max_duration: random.draw_logarithmic(500 * MILLISECOND..=8 * SECOND)
                    * if has_long_round { 5 } else { 1 },
            },
            has_faults_at_genesis: random.draw_percent(15),
            uses_datagrams,
            has_backup_chain: false,
            rounds,
        };
        scenario.append_last_rounds(random);
        // The keyspaces of a rule cannot move.
        scenario
            .rounds
            .retain(|round| !(has_rule && matches!(round, Round::Move | Round::HomeLoss(_) | Round::RegionRemoval)));
        if uses_datagrams {
            datagram_scenario::add_faults(random, &mut scenario.faults.kinds);
        }
        if is_spanning {
            let weight = scenario.faults.kinds.iter().map(|&(_, weight)| weight).sum::<u32>().div_ceil(2);
            scenario.faults.kinds.push((FaultKind::Site, weight));
            scenario.rounds.retain(|round| !matches!(round, Round::RegionRemoval | Round::HomeLoss(_)));
        }
        scenario
    }

    /// Appends the rounds that need every member, or particular settings.
    fn append_last_rounds(&mut self, random: &mut Random) {
        if self
            .rounds
            .iter()
            .any(|round| matches!(round, Round::Outage { is_replaced: false, .. } | Round::SiteDestruction))
        {
            return;
        }
        let has_cold_keys = self.settings.eviction_threshold_bytes == Some(0);
        let has_regions = self.genesis.members.iter().any(|member| member.region != HOME_REGION);
        let kind = random.choose_item(&[DestructionKind::UnderLoad, DestructionKind::Partitioned]);
        let candidates = [
            (Round::Move, 6),
            (Round::ColdDamage { is_temporary: random.draw_percent(50) }, 15 * u32::from(has_cold_keys)),
            (Round::AddressChange, 2),
            (
                random.choose_weighted(&[(&Round::RegionRemoval, 2), (&Round::HomeLoss(kind), 1)]).clone(),
                15 * u32::from(has_regions),
            ),
        ];
        self.rounds.extend(
            candidates.into_iter().filter(|&(_, percent)| random.draw_percent(percent)).map(|(round, _)| round),
        );
    }
}

/// Small clusters are the most frequent, because they are cheap and most protocol bugs need few replicas.
pub fn generate_members(random: &mut Random) -> Vec<MemberDefinition> {
    let region_count = random.choose_weighted(&[(1, 140), (2, 48), (3, 10), (5, 2)]);
    let mut members = Vec::new();
    for (region_index, region) in REGION_NAMES[..region_count].iter().enumerate() {
        let larger_weight = if region_count == 1 || region_index == 0 { 4 } else { 1 };
        let sizes =
            [(3, 40), (4, 6 * larger_weight), (5, 2 * larger_weight), (6, larger_weight), (7, larger_weight / 2)];
        // Above 12 replicas, a region fans out through a grid.
        let is_large = match region_index {
            0 => region_count <= 2 && random.draw_percent(18),
            _ => members.len() > 12 && random.draw_percent(25),
        };
        let size = if is_large { random.draw_range(13..=17) as usize } else { random.choose_weighted(&sizes) };
        let group_count = if size > 3 && random.draw_percent(25) { 4 } else { 3 };
        for index in 0..size {
            members.push(define_member(members.len(), region, index % group_count));
        }
    }
    members
}

fn generate_rounds(random: &mut Random, members: &[MemberDefinition]) -> Vec<Round> {
    let home_size = members.iter().filter(|member| member.region == HOME_REGION).count();
    let generate_fault_round = |random: &mut Random| {
        // A long round outlasts every cache, timeout and checkpoint interval.
        let max_duration = if random.draw_percent(2) { 40 * SECOND } else { SHORT_ROUND };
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
    // A group has old events only if it is added after an earlier round has converged.
    if random.draw_percent(5) {
        rounds.push(Round::Faults { duration: SHORT_ROUND, operations: vec![OperationKind::AddFeedGroup] });
    }
    // Clients have acknowledged all events of a keyspace only after some time.
    if random.draw_percent(15) {
        rounds.push(Round::Faults {
            duration: SHORT_ROUND,
            operations: vec![OperationKind::RetireTriggeredKeyspaces; 2],
        });
    }
    let extent = random.choose_weighted(&[
        (OutageExtent::Replica, 1),
        (OutageExtent::FailureGroup, 2),
        (OutageExtent::TwoFailureGroups, 2),
        (OutageExtent::Region, 6 * u32::from(home_size < members.len())),
    ]);
    let kind = random.choose_weighted(&[
        (DestructionKind::AfterCheckpoints, 1),
        (DestructionKind::UnderLoad, 1),
        (DestructionKind::Partitioned, 1),
    ]);
    let outage = Round::Outage {
        extent: random.choose_item(&[OutageExtent::Replica, OutageExtent::FailureGroup]),
        is_replaced: random.draw_percent(40),
    };
    let incidents = [
        (&outage, 4),
        (&Round::Destruction(extent, kind), 6),
        (&Round::Isolations, 1),
        (&Round::Removal, 8 * u32::from(home_size > 3)),
        (&Round::Split, 4),
        (&Round::DoubleLoss, 3),
        (&Round::Restore, 2),
    ];
    for _ in 0..random.choose_weighted(&[(0, 78), (1, 18), (2, 4)]) {
        let incident = random.choose_weighted(&incidents);
        rounds.push(incident.clone());
        if !matches!(incident, Round::Outage { is_replaced: false, .. }) && random.draw_percent(30) {
            rounds.push(generate_fault_round(random));
        }
        // After these, the cluster may lack the machines for another incident.
        if matches!(
            incident,
            Round::Outage { is_replaced: false, .. } | Round::Destruction(OutageExtent::Region, _) | Round::Restore
        ) {
            break;
        }
    }
    if random.draw_percent(3) {
        rounds.push(Round::Idle);
    }
    rounds
}

/// Shrinks the limits so that a few updates reach them, and usually lengthens the ticks so that a run is cheap.
fn generate_settings(random: &mut Random, member_count: usize, rounds: &[Round], has_large_values: bool) -> Settings {
    // The time in which seals resume is promised for the default timeouts and limits. Heartbeats alone reach tiny ones.
    let is_timed = rounds.iter().any(Round::is_timed);
    let mut settings = Settings { log_segment_bytes: random.draw_logarithmic(512..=8_192), ..Settings::default() };
    if random.draw_percent(85)
        || rounds.iter().any(|round| matches!(round, Round::Destruction(_, DestructionKind::AfterCheckpoints)))
    {
        settings.checkpoint_interval_ms = random.draw_logarithmic(200..=4_000);
    }
    if !is_timed && random.draw_percent(3) {
        settings.memory_limit_bytes = Some(random.draw_logarithmic(1 << 10..=1 << 20));
        settings.max_waiting_requests = random.draw_range(1..=8) as usize;
    }

    let replication = &mut settings.replication;
    if random.draw_index(3) == 0 {
        // A hub then sends several frames in each tick of an origin.
        replication.wide_area_tick_us = Some(12 * MILLISECOND);
    }
    if member_count > 4 || !random.draw_percent(1) {
        // At 40 replicas a region, the default is 12 ms. Messages grow with the square of `member_count`.
        let tick_ms = if is_timed { 12..=60 } else { (12 * member_count as u64 - 24).min(200)..=250 };
        replication.broadcast_tick_us = Some(random.draw_range(tick_ms) * MILLISECOND + random.draw_range(0..=999));
        replication.batch_interval_us = Some(random.draw_logarithmic(200..=20 * MILLISECOND));
    }
    if !is_timed && !random.draw_percent(2) {
        replication.timer_interval_ms = random.draw_range(60..=120);
        replication.probe_interval_ms = random.draw_range(250..=400);
        replication.gossip_interval_ms = random.draw_range(150..=300);
        replication.failure_timeout_ms = random.draw_range(800..=1_300);
    }

    let scale = if has_large_values { 64 } else { 1 };
    let mut shrink = |default: usize, low: u64, high: u64| match !is_timed && random.draw_percent(50) {
        true => scale * random.draw_logarithmic(low..=high) as usize,
        false => default,
    };
    replication.cache_bytes_per_region = shrink(replication.cache_bytes_per_region, 128, 8 << 10);
    replication.inbox_bytes = shrink(replication.inbox_bytes, 2 << 10, 64 << 10);
    replication.state_delta_threshold_bytes = Some(shrink(0, 1 << 10, 16 << 10) as u64).filter(|&bytes| bytes > 0);
    replication.minority_backlog_bytes = shrink(replication.minority_backlog_bytes as usize, 1 << 10, 16 << 10) as u64;
    replication.log_limit_bytes = shrink(replication.log_limit_bytes, 16 << 10, 256 << 10);
    if !is_timed && random.draw_percent(70) {
        replication.retained_stream_count = random.choose_item(&[0, 0, 0, 1, 3]);
    }
    if !is_timed && random.draw_percent(25) {
        settings.max_writers_per_region = Some(random.draw_range(1..=8) as usize);
    }
    if settings.log_segment_bytes.is_multiple_of(2) {
        // Regions of four or more replicas then have learners.
        settings.replication.origins_per_failure_group = Some(std::num::NonZeroUsize::MIN);
    }
    if settings.log_segment_bytes.is_multiple_of(3) {
        // Every key is then evicted as soon as possible.
        settings.eviction_threshold_bytes = Some(0);
    }
    settings
}
