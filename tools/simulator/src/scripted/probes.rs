//! Failure detection by probes and by an origin's reports, and the clocks that probes set. Node `index` is in failure group `index % 3`.

use latchdb_command::RegionId;
use latchdb_replica::{Lane, Settings};

use super::script::{Script, run_scripts};
use super::two_copies::{start_nodes, stop_nodes};
use crate::cluster::{NodeIndex, StopKind};
use crate::scenario::define_member;
use crate::time::{MILLISECOND, Micros, SECOND};

const REGION_SIZE: usize = 18;
/// Neither has a role in a tree.
const LEARNERS: [NodeIndex; 2] = [6, 8];

/// Returns the nodes to which `node` has sent probes, replies or gossip after `time`.
fn list_control_peers(script: &mut Script, node: NodeIndex, time: Micros) -> Vec<NodeIndex> {
    let network = &mut script.cluster.network;
    (0..REGION_SIZE).filter(|&peer| network.get_departure_time((node, peer), Lane::Control) > time).collect()
}

fn list_unreachable_members(script: &Script, node: NodeIndex) -> Vec<NodeIndex> {
    let members = script.get_status(node).members;
    (0..members.len()).filter(|&index| members[index].is_reachable != Some(true)).collect()
}

#[test]
fn learner_probes_no_other_learner_until_its_origin_stops_reporting_that_one() {
    run_scripts(&[REGION_SIZE], &Settings::default(), |script| {
        let [observer, lost] = LEARNERS;
        script.run_for(2 * SECOND);
        let started_at = script.cluster.get_time();
        for _ in 0..50 {
            // An idle replica sends its digest to random peers.
            script.submit_scores(0, 1);
            script.run_for(100 * MILLISECOND);
            assert_eq!(list_unreachable_members(script, observer), [0; 0]);
        }
        assert_eq!(list_control_peers(script, observer, started_at), [0, 1, 2, 3, 4, 5, observer + 1]);

        script.cluster.stop_process(lost, StopKind::PowerLoss).unwrap();
        assert!(script.wait_until(|script| list_unreachable_members(script, observer) == [lost]) < 2 * SECOND);
        script.cluster.start_process(lost, 0).unwrap();
        assert!(script.wait_until(|script| list_unreachable_members(script, observer).is_empty()) < SECOND / 2);
    });
}

#[test]
fn reset_keeps_a_peer_reachable_unless_the_next_connection_fails_too() {
    run_scripts(&[3], &Settings::default(), |script| {
        script.cluster.network.cut_links(&[(0, 1)]);
        for expected in [vec![], vec![1]] {
            script.cluster.send_reset(1, 0);
            script.run_for(50 * MILLISECOND);
            assert_eq!(list_unreachable_members(script, 0), expected);
        }
    });
}

const FIRST_REGION: [NodeIndex; 3] = [0, 1, 2];
const SECOND_REGION: [NodeIndex; 3] = [3, 4, 5];
const WALL_CLOCK_ERROR: i64 = 60 * SECOND as i64;

/// Restarts `nodes`, of which the first has `wall_clock_error`, and compares every hybrid clock with that of node 0.
fn check_clocks_after_restart(nodes: &[NodeIndex], wall_clock_error: i64) {
    run_scripts(&[3, 3], &Settings::default(), |script| {
        script.cut(&FIRST_REGION, &SECOND_REGION);
        stop_nodes(script, nodes);
        script.run_for(3 * SECOND);
        for &node in nodes {
            script.cluster.start_process(node, if node == nodes[0] { wall_clock_error } else { 0 }).unwrap();
        }
        script.run_for(5 * SECOND);
        let read_clock = |node| script.cluster.get_replica(node).unwrap().get_replicator().read_clock();
        let skews = SECOND_REGION.map(|node| read_clock(node).abs_diff(read_clock(0)));
        assert!(skews.iter().all(|&skew| skew < 200 * MILLISECOND), "{skews:?}");
    });
}

#[test]
fn starting_replica_takes_the_time_of_its_serving_peers() {
    check_clocks_after_restart(&[4], WALL_CLOCK_ERROR);
    check_clocks_after_restart(&[4], -WALL_CLOCK_ERROR);
}

#[test]
fn starting_region_takes_the_median_of_its_wall_clocks() {
    check_clocks_after_restart(&SECOND_REGION, WALL_CLOCK_ERROR);
    check_clocks_after_restart(&SECOND_REGION, -WALL_CLOCK_ERROR);
}

fn open_stream_with_learners_as_mirrors(script: &mut Script) {
    let (origin, [observer, reporter]) = (0, [7, 8]);
    let other_origins = [1, 2, 4, 5];
    stop_nodes(script, &[origin]);
    script.run_for(3 * SECOND);
    // A new process probes every member.
    script.restart_node(observer);
    script.run_for(3 * SECOND);
    script.cluster.start_process(origin, 0).unwrap();
    script.run_for(3 * SECOND);
    // That leaves a vacancy in its failure group.
    script.restart_node(3);
    script.run_for(3 * SECOND);
    script.cut(&[origin], &other_origins);
    script.wait_until(|script| {
        let table = script.cluster.get_replica(observer).unwrap().get_replicator().get_table();
        table.list_open_streams(RegionId(0)).any(|state| {
            state.descriptor.holders.map(|holder| NodeIndex::from(holder.replica.0)) == [origin, observer, reporter]
        })
    });
    script.heal(&[origin], &other_origins);
}

#[test]
fn learner_keeps_probing_a_mirror_that_names_an_unreachable_member() {
    run_scripts(&[REGION_SIZE], &Settings::default(), |script| {
        stop_nodes(script, &[10]);
        open_stream_with_learners_as_mirrors(script);
        for _ in 0..8 {
            let started_at = script.cluster.get_time();
            script.run_for(250 * MILLISECOND);
            assert!(list_control_peers(script, 8, started_at).contains(&7));
        }
    });
}

/// The sequence of seed 512234 at `297f2a2`. Reports replace the probes between two learners, but name no unreachable member.
#[test]
fn outdated_reply_of_another_mirror_does_not_block_the_restart_of_a_learner() {
    run_scripts(&[REGION_SIZE], &Settings::default(), |script| {
        open_stream_with_learners_as_mirrors(script);
        script.wait_until(|script| script.list_statuses().all(|status| status.restart_blocker.is_none()));
    });
}

/// The sequence of seed 20006941 at `d0034f9`: no fetch went to the former contact, so a gap that it had advertised never ended.
#[test]
fn former_contact_in_another_region_does_not_count_as_unreachable() {
    run_scripts(&[9, 3], &Settings::default(), |script| {
        let list_peers = |script: &Script, is_reachable| {
            let replicator = script.cluster.get_replica(9).unwrap().get_replicator();
            let members = replicator.get_membership().list_members();
            Vec::from_iter(members.filter(|&member| replicator.is_reachable(member) == Some(is_reachable)))
        };
        let former_contacts = list_peers(script, true);
        script.add_replicas(0, vec![define_member(12, "r0", 3), define_member(13, "r0", 4)]);
        start_nodes(script, &[12, 13]);
        script.run_for(3 * SECOND);
        // Until a probe is lost, each reply to a former contact can carry the next one.
        let first_region = Vec::from_iter(0..9);
        script.cut(&[9], &first_region);
        script.run_for(3 * SECOND);
        script.heal(&[9], &first_region);
        script.run_for(5 * SECOND);
        let contacts = list_peers(script, true);
        assert!(former_contacts.iter().any(|peer| !contacts.contains(peer)), "n9 still probes {former_contacts:?}");
        assert_eq!(list_peers(script, false), []);
    });
}
