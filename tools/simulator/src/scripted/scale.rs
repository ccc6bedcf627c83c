//! The traffic of a learner does not grow with its region. Node `index` is in failure group `index % 3`.

use latchdb_command::admin::Redundancy;
use latchdb_command::{RegionId, ReplicaId};
use latchdb_replica::Settings;

use super::counters::{commit_increment, create_counter_dot};
use super::script::Script;
use super::two_copies::start_nodes;
use crate::cluster::{NodeIndex, NodeTraffic, ProcessorModel, StopKind, TrafficMeter, list_links};
use crate::scenario::define_members;
use crate::time::{MILLISECOND, Micros, SECOND};

const SCHEMA: &str = "[keyspaces.best]\ntype = \"max\"\n";
/// The least multiple of three with the greatest quota of origins.
const REGION_SIZE: usize = 42;
const REMOTE_REGION_SIZE: usize = 3;
const ORIGIN_COUNT: usize = 12;
const OBSERVER: NodeIndex = 28;
/// It is in failure group 0, unlike `OBSERVER`.
const OTHER_LEARNER: NodeIndex = 27;
const UPDATE_INTERVAL: Micros = 200 * MILLISECOND;

/// A region with learners, and a small second region.
struct LargeRegion {
    script: Script,
    size: usize,
}

/// The medians over the learners of failure groups 1 and 2.
#[derive(Clone, Copy, Debug)]
struct LearnerTraffic {
    message_count: usize,
    byte_count: usize,
    peer_count: usize,
}

impl LargeRegion {
    fn new(size: usize, settings: &Settings) -> LargeRegion {
        let mut script = Script::new(0, define_members(&[size, REMOTE_REGION_SIZE]), SCHEMA.to_owned(), settings);
        // The checks of every turn would take most of the time.
        script.cluster.processor_model = Some(ProcessorModel {
            cost_percent: 0,
            cost_spread_percent: 0,
            join_cost_factor: 1,
            packet_bytes: 1500,
            are_cores_shared: false,
        });
        LargeRegion { script, size }
    }

    /// Also returns the traffic of the start.
    fn start_replicas(size: usize, settings: &Settings) -> (LargeRegion, LearnerTraffic) {
        let mut region = LargeRegion::new(size, settings);
        let traffic = region.measure_traffic(|region| {
            for node in (0..size + REMOTE_REGION_SIZE).rev() {
                region.script.cluster.start_process(node, 0).unwrap();
                region.script.run_for(SECOND / size as u64);
            }
            region.script.run_for(3 * SECOND);
        });
        (region, traffic)
    }

    fn list_group_nodes(&self, groups: &[usize]) -> Vec<NodeIndex> {
        (0..self.size).filter(|node| groups.contains(&(node % 3))).collect()
    }

    fn run_with_updates(&mut self, duration: Micros) {
        for _ in 0..duration / UPDATE_INTERVAL {
            self.script.submit_scores(1, 1);
            self.script.run_for(UPDATE_INTERVAL);
        }
    }

    /// Delivers the messages within the region only at the end of each `interval`.
    fn delay_messages(&mut self, interval: Micros, duration: Micros) {
        let nodes = Vec::from_iter(0..self.size);
        let links = list_links(&nodes, &nodes);
        for _ in 0..duration / interval {
            let end = self.script.cluster.get_time() + interval;
            self.script.cluster.network.stall_links(&links, end);
            self.script.run_for(interval);
        }
    }

    fn measure_traffic(&mut self, run_phase: impl FnOnce(&mut LargeRegion)) -> LearnerTraffic {
        self.script.cluster.traffic = Some(TrafficMeter::default());
        run_phase(self);
        let nodes = self.script.cluster.traffic.take().unwrap().nodes;
        let find_median = |select_count: fn(&NodeTraffic) -> usize| {
            let learners = self.list_group_nodes(&[1, 2]).into_iter().filter(|&node| node >= 2 * ORIGIN_COUNT);
            let mut counts = Vec::from_iter(learners.map(|node| select_count(&nodes[&node])));
            counts.sort_unstable();
            counts[counts.len() / 2]
        };
        LearnerTraffic {
            message_count: find_median(|traffic| traffic.message_count),
            byte_count: find_median(|traffic| traffic.byte_count),
            peer_count: find_median(|traffic| traffic.peers.len()),
        }
    }
}

fn count_reachable_nodes(script: &Script, nodes: &[NodeIndex]) -> usize {
    let replicator = script.cluster.get_replica(OBSERVER).unwrap().get_replicator();
    nodes.iter().filter(|&&node| replicator.is_reachable(ReplicaId(node as u16)) == Some(true)).count()
}

/// A name, the most peers of a learner, and what happens.
type Phase = (&'static str, usize, fn(&mut LargeRegion));

const PHASES: [Phase; 6] = [
    ("idle", 20, |region| region.script.run_for(5 * SECOND)),
    ("failed origin", 32, |region| {
        region.script.cluster.stop_process(4, StopKind::Kill).unwrap();
        region.run_with_updates(2 * SECOND);
    }),
    ("restart", 32, |region| {
        start_nodes(&mut region.script, &[4]);
        region.run_with_updates(2 * SECOND);
        assert_eq!(region.script.get_status(OBSERVER).redundancy, Redundancy::TwoCopies);
    }),
    ("cut and heal of the other region", 32, |region| {
        let nodes = Vec::from_iter(0..region.size + REMOTE_REGION_SIZE);
        let (local, remote) = nodes.split_at(region.size);
        region.script.cut(local, remote);
        region.run_with_updates(6 * SECOND);
        region.script.heal(local, remote);
        region.run_with_updates(SECOND);
    }),
    ("late origins", 36, |region| {
        for _ in 0..2 {
            (0..ORIGIN_COUNT).for_each(|node| region.script.cluster.pause_process(node, 600 * MILLISECOND));
            region.run_with_updates(2 * SECOND);
        }
    }),
    ("cut and heal of a failure group", 36, |region| {
        let (minority, majority) = (region.list_group_nodes(&[0]), region.list_group_nodes(&[1, 2]));
        region.script.cut(&minority, &majority);
        region.run_with_updates(2 * SECOND);
        region.script.heal(&minority, &majority);
        region.run_with_updates(2 * SECOND);
    }),
];

#[test]
fn traffic_of_a_learner_grows_with_its_region_only_at_its_start() {
    let (mut small, small_start) = LargeRegion::start_replicas(REGION_SIZE, &Settings::default());
    let (mut large, large_start) = LargeRegion::start_replicas(2 * REGION_SIZE, &Settings::default());
    println!("start: {small_start:?}, {large_start:?}");
    assert!(large_start.message_count <= small_start.message_count + 25 * REGION_SIZE);
    assert!(large_start.byte_count <= small_start.byte_count + 1500 * REGION_SIZE);
    for (name, max_peer_count, run_phase) in PHASES {
        let [small_traffic, large_traffic] = [&mut small, &mut large].map(|region| region.measure_traffic(run_phase));
        println!("{name}: {small_traffic:?}, {large_traffic:?}");
        assert!(large_traffic.message_count <= small_traffic.message_count * 5 / 4);
        assert!(large_traffic.byte_count <= small_traffic.byte_count * 5 / 4);
        assert!(large_traffic.peer_count.max(small_traffic.peer_count) <= max_peer_count);
    }
}

/// The first two thirds of the region start early. No learner waits for a probe interval to find the others.
#[test]
fn members_that_start_late_cause_few_messages_and_are_found_at_once() {
    let mut region = LargeRegion::new(2 * REGION_SIZE, &Settings::default());
    let nodes = Vec::from_iter(0..region.size);
    let (early, late) = nodes.split_at(2 * region.size / 3 + 1);
    early.iter().for_each(|&node| region.script.cluster.start_process(node, 0).unwrap());
    region.script.run_for(3 * SECOND);
    let script = &mut region.script;
    script.cluster.traffic = Some(TrafficMeter::default());
    script.run_for(4 * SECOND);
    let traffic = script.cluster.traffic.take().unwrap().nodes;
    let late_count: usize = late.iter().filter_map(|node| traffic.get(node)).map(|node| node.message_count).sum();
    let origin_count = traffic[&0].message_count;
    println!("{late_count} messages to the late members, and {origin_count} at an origin");
    assert!(late_count <= 1300 && origin_count <= 2800);
    late.iter().for_each(|&node| script.cluster.start_process(node, 0).unwrap());
    let duration = script.wait_until(|script| count_reachable_nodes(script, late) == late.len());
    assert!(duration <= SECOND / 10, "the late members were found after {duration} us");
    script.wait_until(|script| script.get_status(late[0]).is_serving);
}

#[test]
fn brief_overload_adds_no_origin_and_no_message_at_a_learner() {
    let (mut region, _) = LargeRegion::start_replicas(2 * REGION_SIZE, &Settings::default());
    let idle = region.measure_traffic(|region| region.script.run_for(3 * SECOND));
    // This delay makes the origins busy, and hardly lengthens the failure timeout.
    region.delay_messages(30 * MILLISECOND, 4 * SECOND);
    let is_origin = |&node: &NodeIndex| region.script.cluster.get_replica(node).unwrap().get_replicator().is_origin();
    assert_eq!((0..region.size).filter(is_origin).count(), ORIGIN_COUNT);
    region.delay_messages(300 * MILLISECOND, 2 * SECOND);
    let overloaded = region.measure_traffic(|region| region.delay_messages(300 * MILLISECOND, 3 * SECOND));
    println!("{idle:?}, {overloaded:?}");
    assert!(overloaded.message_count <= idle.message_count, "{idle:?}, {overloaded:?}");
}

/// The limits also hold for a learner that probes each member which its origin does not report.
#[test]
fn learner_detects_failures_and_heals_within_the_times_of_its_own_probes() {
    let (mut region, _) = LargeRegion::start_replicas(REGION_SIZE, &Settings::default());
    let lease = (REGION_SIZE + REMOTE_REGION_SIZE) as u64 * 50 * MILLISECOND + 800 * MILLISECOND;
    for nodes in [vec![OTHER_LEARNER], vec![0], region.list_group_nodes(&[0])] {
        let power_loss_limit = if nodes == [0] { SECOND } else { lease };
        for (kind, limit) in [(StopKind::PowerLoss, power_loss_limit), (StopKind::Kill, SECOND / 2)] {
            let script = &mut region.script;
            nodes.iter().for_each(|&node| script.cluster.stop_process(node, kind).unwrap());
            assert!(script.wait_until(|script| count_reachable_nodes(script, &nodes) == 0) <= limit, "{nodes:?}");
            start_nodes(script, &nodes);
            assert!(script.wait_until(|script| count_reachable_nodes(script, &nodes) == nodes.len()) <= SECOND / 10);
            script.run_for(SECOND);
        }
    }
    for (far_groups, near_groups) in [(&[0][..], &[1, 2][..]), (&[0, 2], &[1])] {
        let (far, near) = (region.list_group_nodes(far_groups), region.list_group_nodes(near_groups));
        let script = &mut region.script;
        script.cut(&far, &near);
        let duration = script.wait_until(|script| {
            assert_eq!(count_reachable_nodes(script, &near), near.len());
            count_reachable_nodes(script, &far) == 0
        });
        assert!(duration <= lease, "the cut of {far_groups:?} was detected after {duration} us");
        script.run_for(SECOND);
        script.heal(&far, &near);
        let duration = script.wait_until(|script| count_reachable_nodes(script, &far) == far.len());
        assert!(duration <= 700 * MILLISECOND, "the heal of {far_groups:?} was detected after {duration} us");
    }
}

/// The simulated reset after a kill reaches every node, and a real one only those with a connection.
#[test]
fn learner_without_a_connection_learns_of_a_killed_member_from_its_origin() {
    let (LargeRegion { mut script, .. }, _) = LargeRegion::start_replicas(REGION_SIZE, &Settings::default());
    script.cut(&[OBSERVER], &[OTHER_LEARNER]);
    script.cluster.stop_process(OTHER_LEARNER, StopKind::Kill).unwrap();
    assert!(script.wait_until(|script| count_reachable_nodes(script, &[OTHER_LEARNER]) == 0) <= 600 * MILLISECOND);
}

#[test]
fn learner_forgets_streams_without_asking_its_region() {
    let mut settings = Settings { checkpoint_interval_ms: 500, ..Settings::default() };
    settings.replication.retained_stream_count = 0;
    let (mut region, _) = LargeRegion::start_replicas(REGION_SIZE, &settings);
    let table = region.script.cluster.get_replica(OBSERVER).unwrap().get_replicator().get_table();
    let stream = table.list_open_streams(RegionId(0)).next().unwrap().descriptor.stream;
    let traffic = region.measure_traffic(|region| {
        region.script.cluster.stop_process(stream.get_origin().0.into(), StopKind::Kill).unwrap();
        region.script.run_for(8 * SECOND);
        region.script.wait_until(|script| {
            script.cluster.get_replica(OBSERVER).unwrap().get_replicator().get_table().is_forgotten(stream)
        });
    });
    assert!(traffic.peer_count <= 24, "{traffic:?}");
}

#[test]
fn repeated_increment_does_not_wait_for_the_lease_of_a_failed_learner() {
    let (LargeRegion { mut script, .. }, _) = LargeRegion::start_replicas(REGION_SIZE, &Settings::default());
    let dot = create_counter_dot(&mut script);
    commit_increment(&mut script, 0, dot);
    for node in (OTHER_LEARNER..REGION_SIZE - 3).step_by(3) {
        script.cluster.stop_process(node, StopKind::PowerLoss).unwrap();
    }
    let started_at = script.cluster.get_time();
    commit_increment(&mut script, 0, dot);
    assert!(script.cluster.get_time() - started_at < 600 * MILLISECOND);
}

#[test]
fn two_learners_that_are_cut_off_together_commit_before_the_other_leases_end() {
    let (LargeRegion { mut script, .. }, _) = LargeRegion::start_replicas(REGION_SIZE, &Settings::default());
    let pair = [OBSERVER, OTHER_LEARNER + 6];
    script.cut(&pair, &Vec::from_iter((0..REGION_SIZE).filter(|node| !pair.contains(node))));
    script.run_for(1600 * MILLISECOND);
    let update = script.submit_scores(OBSERVER, 1);
    assert!(script.wait_until(|script| script.has_reply(update)) <= 100 * MILLISECOND);
    script.wait_for_acknowledgement(update);
}
