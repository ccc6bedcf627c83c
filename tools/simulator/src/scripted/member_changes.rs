//! Additions and removals that would give both sides of a split region a majority, if they changed the votes at once.

use latchdb_command::admin::{AdminRequest, MemberDefinition};
use latchdb_command::{RegionId, ReplicaId};
use latchdb_replica::Settings;
use latchdb_replication::Replicator;

use super::loss_recovery::accept_loss;
use super::script::{Script, run_scripts};
use super::two_copies::{start_nodes, stop_nodes, write_scores};
use crate::cluster::{NodeIndex, Reply};
use crate::scenario::define_member;
use crate::time::{MILLISECOND, Micros, SECOND};

/// Without a cache, only a log can supply a batch.
pub fn build_settings() -> Settings {
    let mut settings = Settings { checkpoint_interval_ms: 500, ..Settings::default() };
    settings.replication.cache_bytes_per_region = 0;
    settings
}

pub fn get_replicator(script: &Script, node: NodeIndex) -> &Replicator {
    script.cluster.get_replica(node).unwrap().get_replicator()
}

/// Writes at `node`, and waits for as long as a truncation takes. Returns whether its log still has the batch.
pub fn write_and_checkpoint(script: &mut Script, node: NodeIndex) -> bool {
    script.wait_until(|script| script.get_status(node).refusal_reason.is_none());
    write_scores(script, node, 500);
    script.run_for(6 * SECOND);
    get_replicator(script, node).get_held_bytes() > 5000
}

fn declare_destroyed(node: NodeIndex) -> AdminRequest {
    AdminRequest::DeclareDestroyed { names: vec![format!("n{node}")] }
}

/// Adds a machine to each of `group_indexes` with a request to `node`, and starts no process.
fn add_members(script: &mut Script, node: NodeIndex, group_indexes: &[usize]) {
    let indexes = script.cluster.get_node_count()..;
    let replicas = Vec::from_iter(indexes.zip(group_indexes).map(|(index, &group)| define_member(index, "r0", group)));
    script.add_replicas(node, replicas);
}

/// Waits until every running replica has exactly the running replicas of the first region as its voters.
fn wait_for_voters(script: &mut Script) {
    let nodes = Vec::from_iter(script.cluster.list_running_nodes());
    let members = nodes.iter().filter(|&&node| script.cluster.get_region(node) == 0);
    let expected = Vec::from_iter(members.map(|&node| ReplicaId(node as u16)));
    script.wait_until(|script| {
        nodes.iter().all(|&node| {
            let voters = get_replicator(script, node).get_membership().get_voters(RegionId(0)).unwrap();
            voters.current == expected && voters.next.is_none()
        })
    });
}

/// The sequence of seed 906678 of release 0.2.0. Every survivor is reachable when the removal is decided.
#[test]
fn removal_between_two_splits_does_not_move_the_majority() {
    run_scripts(&[6], &build_settings(), |script| {
        let (survivors, minority) = ([0, 1], [3, 4, 5]);
        script.cut(&[0, 1, 2], &minority);
        script.run_for(3 * SECOND);
        assert!(!write_and_checkpoint(script, 0));
        assert!(write_and_checkpoint(script, 3));
        script.destroy_node(2);

        script.heal(&survivors, &minority);
        while !survivors
            .iter()
            .all(|&node| get_replicator(script, 3).is_reachable(ReplicaId(node as u16)) == Some(true))
        {
            script.run_for(MILLISECOND);
        }
        script.cluster.submit_admin_request(3, declare_destroyed(2));
        script.run_for(10 * MILLISECOND);
        script.cut(&survivors, &minority);
        script.wait_until(|script| minority.iter().all(|&node| script.get_status(node).members.len() == 5));
        assert!(write_and_checkpoint(script, 3), "the minority has truncated its log");
        assert!(minority.iter().all(|&node| script.get_status(node).key_count < script.key_count as u64));

        script.heal(&survivors, &minority);
        script.wait_for_keys();
        wait_for_voters(script);
        assert!(!write_and_checkpoint(script, 3));
    });
}

/// With four failure groups, the first member decides every even split.
#[test]
fn removal_of_the_first_member_does_not_move_the_tie_breaker() {
    run_scripts(&[3], &build_settings(), |script| {
        add_members(script, 0, &[3, 0]);
        start_nodes(script, &[3, 4]);
        wait_for_voters(script);
        // Each side has two of the four votes before the removal, and after it. Node 1 is then the first member.
        let (survivors, minority) = ([3, 4], [1, 2]);
        script.cut(&[0, 3, 4], &minority);
        script.run_for(3 * SECOND);
        assert!(!write_and_checkpoint(script, 3));
        script.destroy_node(0);
        script.cluster.submit_admin_request(1, declare_destroyed(0));
        assert!(write_and_checkpoint(script, 1), "the minority has truncated its log");
        assert!(get_replicator(script, 1).is_in_minority());

        script.heal(&survivors, &minority);
        script.wait_for_keys();
        wait_for_voters(script);
    });
}

#[test]
fn addition_in_a_partition_makes_no_second_majority() {
    run_scripts(&[4], &build_settings(), |script| {
        let (majority, minority) = ([0, 1], [2, 3, 4, 5]);
        script.cut(&[0], &[1, 2, 3]);
        script.run_for(5 * SECOND);
        script.cut(&[1], &[2, 3]);
        script.run_for(5 * SECOND);
        script.heal(&[0], &[1]);
        add_members(script, 2, &[0, 1]);
        script.cut(&majority, &[4, 5]);
        start_nodes(script, &[4, 5]);
        assert!(!write_and_checkpoint(script, 0));
        assert!(write_and_checkpoint(script, 2), "the minority has truncated its log");

        script.heal(&majority, &minority);
        script.wait_for_keys();
        wait_for_voters(script);
    });
}

#[test]
fn added_members_vote_only_once_they_run() {
    run_scripts(&[3], &build_settings(), |script| {
        add_members(script, 0, &[0, 1, 2, 0]);
        stop_nodes(script, &[0]);
        assert!(!write_and_checkpoint(script, 1));
        assert!(!get_replicator(script, 1).is_in_minority());

        start_nodes(script, &[0, 3, 4, 5, 6]);
        wait_for_voters(script);
        stop_nodes(script, &[0, 1]);
        script.run_for(3 * SECOND);
        assert!(!get_replicator(script, 2).is_in_minority());
    });
}

#[test]
fn voter_change_finishes_only_once_the_new_voters_have_checkpointed_the_old_checkpoints() {
    run_scripts(&[3, 3], &Settings { checkpoint_interval_ms: 600_000, ..build_settings() }, |script| {
        let (region, other_region, added) = ([0, 1, 2, 6, 7, 8], [3, 4, 5], [6, 7, 8]);
        add_members(script, 0, &[3, 4, 5]);
        // The change cannot begin during the partition. Meanwhile nodes 1 and 2 checkpoint further keys, at their restart.
        script.cut(&region, &other_region);
        start_nodes(script, &added);
        script.run_for(25 * SECOND);
        write_scores(script, 0, 10);
        for node in [1, 2] {
            script.restart_node(node);
            script.run_for(5 * SECOND);
        }
        let count_checkpoints = |script: &Script| added.map(|node| script.get_status(node).counters.checkpoints);
        let checkpoint_counts = count_checkpoints(script);
        script.heal(&region, &other_region);
        wait_for_voters(script);
        assert_ne!(count_checkpoints(script), checkpoint_counts);
    });
}

/// Destroys nodes 3 to 5, adds `member_count` machines to their region, and starts the first three.
fn rebuild_second_region(script: &mut Script, member_count: usize) {
    script.cluster.suspend_region_checks(1, true);
    (3..6).for_each(|node| script.destroy_node(node));
    let declaration = AdminRequest::DeclareDestroyed { names: (3..6).map(|node| format!("n{node}")).collect() };
    script.wait_until(|script| script.run_admin_request(0, declaration.clone()).is_ok());
    accept_loss(script, 0);
    let replicas = Vec::from_iter((0..member_count).map(|index| define_member(6 + index, "r1", index % 3)));
    script.add_replicas(0, replicas);
    start_nodes(script, &[6, 7, 8]);
}

#[test]
fn rebuilt_region_gets_a_majority_although_one_member_never_starts() {
    run_scripts(&[3, 3], &build_settings(), |script| {
        rebuild_second_region(script, 4);
        script.wait_until(|script| {
            let voters = get_replicator(script, 6).get_membership().get_voters(RegionId(1));
            voters.is_some_and(|voters| voters.current == [6, 7, 8].map(ReplicaId))
        });
        assert!(!write_and_checkpoint(script, 6));
    });
}

#[test]
fn destroyed_region_is_no_home_region_even_with_new_members() {
    run_scripts(&[3, 3], &Settings::default(), |script| {
        let build_request = |schema: String| AdminRequest::ApplySchema { schema, backfill: Some(true) };
        let define_keyspace = |name: &str| format!("[keyspaces.{name}]\ntype = \"tally\"\nhome_region = \"r1\"\n");
        script.run_admin_request(0, build_request(define_keyspace("old"))).unwrap();
        rebuild_second_region(script, 3);

        let race = "triggers.race = { at_least = 1, first = 10, groups = [\"payer\"] }";
        let (source, destination) = ("old".to_owned(), "new".to_owned());
        for request in [
            build_request(define_keyspace("new")),
            build_request(define_keyspace("old") + race),
            AdminRequest::MoveKeyspace { source, destination, schema: define_keyspace("new") },
        ] {
            script.wait_until(|script| script.list_statuses().all(|status| status.is_serving));
            let error = script.run_admin_request(0, request).unwrap_err();
            assert!(error.message.contains("was declared destroyed"), "{error}");
        }
        script.run_admin_request(0, build_request(define_keyspace("old"))).unwrap();
    });
}

#[test]
fn origins_of_a_rebuilt_region_admit_each_other() {
    run_scripts(&[3, 3], &Settings::default(), |script| {
        rebuild_second_region(script, 3);
        script.wait_until(|script| script.list_statuses().all(|status| status.is_ready));
        script.run_for(5 * SECOND);
        script.cut(&[0, 1, 2], &[6, 7, 8]);
        for node in [6, 7, 8] {
            script.restart_node(node);
            script.wait_until(|script| script.get_status(node).is_ready);
        }
    });
}

#[test]
fn voter_change_yields_to_the_request_of_a_distant_region() {
    run_scripts(&[4, 3], &build_settings(), |script| {
        let delays = &mut script.cluster.network.region_delays;
        (delays[0][1], delays[1][0]) = (130 * MILLISECOND, 130 * MILLISECOND);
        script.destroy_node(3);
        script.run_for(5 * SECOND);
        let catalog_version = script.get_status(0).catalog_version;
        script.cluster.submit_admin_request(0, declare_destroyed(3));
        script.run_admin_request(4, AdminRequest::AddReplicas { replicas: vec![define_member(7, "r0", 0)] }).unwrap();
        // The first version is void, since both regions have proposed it.
        assert_eq!(script.get_status(4).catalog_version, catalog_version + 2);
        wait_for_voters(script);
    });
}

#[test]
fn region_can_lose_a_failure_group_after_each_removal() {
    run_scripts(&[9], &Settings::default(), |script| {
        for node in 3..9 {
            stop_nodes(script, &[node]);
            let removal = AdminRequest::RemoveReplica { name: format!("n{node}") };
            script.wait_until(|script| script.run_admin_request(0, removal.clone()).is_ok());
            let membership = get_replicator(script, 0).get_membership();
            for group in 0..3 {
                assert!(membership.is_majority(RegionId(0), |member| membership.get_failure_group(member) != group));
            }
        }
    });
}

/// The sequence of seed 9301618 at `e46e094`: the second failure group is lost before the voters have changed.
#[test]
fn replacement_catches_up_although_most_voters_are_removed_or_down() {
    run_scripts(&[3], &build_settings(), |script| {
        write_scores(script, 0, 1);
        script.destroy_node(0);
        script.wait_until(|script| script.run_admin_request(1, declare_destroyed(0)).is_ok());
        add_members(script, 1, &[0]);
        // The change of the voters waits for a checkpoint of node 1.
        script.cluster.get_node_mut(1).max_disk_latency = 200 * MILLISECOND;
        start_nodes(script, &[3]);
        script.wait_until(|script| script.get_status(3).is_ready);
        script.destroy_node(1);
        add_members(script, 2, &[1]);
        start_nodes(script, &[4]);
        let voters = get_replicator(script, 2).get_membership().get_voters(RegionId(0)).unwrap();
        assert!(!voters.current.contains(&ReplicaId(3)), "the voters have changed already");

        script.wait_until(|script| script.get_status(4).is_ready);
        script.wait_until(|script| script.run_admin_request(2, declare_destroyed(1)).is_ok());
        wait_for_voters(script);
        script.wait_for_keys();
    });
}

#[test]
fn voters_change_while_an_added_region_has_not_started() {
    run_scripts(&[3], &build_settings(), |script| {
        script.add_replicas(0, (0..3).map(|index| define_member(3 + index, "r1", index)).collect());
        add_members(script, 0, &[0]);
        start_nodes(script, &[6]);
        wait_for_voters(script);
    });
}

#[test]
fn removal_succeeds_while_seals_are_stuck() {
    run_scripts(&[4, 3], &build_settings(), |script| {
        script.cut(&[0, 1, 2, 3], &[4, 5, 6]);
        stop_nodes(script, &[0]);
        script.run_for(5 * SECOND);
        script.run_admin_request(1, AdminRequest::RemoveReplica { name: "n0".to_owned() }).unwrap();
        script.heal(&[0, 1, 2, 3], &[4, 5, 6]);
        wait_for_voters(script);
    });
}

#[test]
fn removal_waits_for_the_voter_change_during_a_series_of_schema_changes() {
    // The phase of the schema changes at the timeout of a request depends on the latency.
    [400, 450, 500].into_iter().for_each(|latency_ms| remove_during_schema_changes(latency_ms * MILLISECOND));
}

fn remove_during_schema_changes(max_disk_latency: Micros) {
    run_scripts(&[4, 3], &build_settings(), |script| {
        let delays = &mut script.cluster.network.region_delays;
        (delays[0][1], delays[1][0]) = (100 * MILLISECOND, 100 * MILLISECOND);
        stop_nodes(script, &[0]);
        script.run_for(5 * SECOND);
        // The voter change waits for checkpoints, and must outlast a request.
        (1..4).for_each(|node| script.cluster.get_node_mut(node).max_disk_latency = max_disk_latency);
        let removal = AdminRequest::RemoveReplica { name: "n0".to_owned() };
        let (mut keyspace_indexes, mut addition, mut late_timeout_count) = (0.., None, 0);
        let is_removed = (0..10).any(|_| {
            let id = script.cluster.submit_admin_request(1, removal.clone());
            while !script.has_reply(id) {
                if let Some(finished) = addition.take_if(|id| script.has_reply(*id)) {
                    assert!(matches!(script.wait_for_reply(finished), Reply::Admin(Ok(_))));
                }
                addition.get_or_insert_with(|| {
                    let schema = format!("keyspaces.daily_{}.type = 'max'", keyspace_indexes.next().unwrap());
                    script.cluster.submit_admin_request(4, AdminRequest::ApplySchema { schema, backfill: None })
                });
                script.run_for(MILLISECOND);
            }
            let Reply::Admin(result) = script.wait_for_reply(id) else { panic!("request {id} got no admin reply") };
            late_timeout_count += u32::from(result.as_ref().is_err_and(|error| error.message.contains("its vote")));
            result.is_ok()
        });
        assert!(is_removed && !get_replicator(script, 1).is_awaiting_voter_change());

        stop_nodes(script, &[2]);
        script.run_for(5 * SECOND);
        assert!([1, 3].into_iter().all(|node| !get_replicator(script, node).is_in_minority()));
        assert!(late_timeout_count > 0, "no request has timed out during the voter change");
    });
}

fn find_tie_loser(script: &Script, node: NodeIndex) -> Option<ReplicaId> {
    get_replicator(script, node).get_membership().get_voters(RegionId(0))?.get_tie_loser()
}

#[test]
fn logs_are_truncated_after_a_second_failure_group_has_crashed_while_that_of_the_first_voter_is_down() {
    run_scripts(&[6], &build_settings(), |script| {
        stop_nodes(script, &[0, 3]);
        script.run_for(4 * SECOND);
        stop_nodes(script, &[2, 5]);
        start_nodes(script, &[2, 5]);
        script.run_for(4 * SECOND);
        assert!(!write_and_checkpoint(script, 1));

        start_nodes(script, &[0, 3]);
        script.wait_for_keys();
        script.run_for(4 * SECOND);
        assert!((0..6).all(|node| find_tie_loser(script, node) == Some(ReplicaId(0))));
    });
}

#[test]
fn logs_are_truncated_after_the_crash_of_any_voter_while_any_failure_group_is_down() {
    for failed_nodes in [[0, 3], [1, 4], [2, 5]] {
        run_scripts(&[6], &build_settings(), |script| {
            stop_nodes(script, &failed_nodes);
            script.run_for(4 * SECOND);
            crash_each_running_voter(script, failed_nodes);
        });
    }
}

fn crash_each_running_voter(script: &mut Script, failed_nodes: [NodeIndex; 2]) {
    for node in (0..6).filter(|node| !failed_nodes.contains(node)) {
        stop_nodes(script, &[node]);
        start_nodes(script, &[node]);
        script.run_for(4 * SECOND);
        assert!(!write_and_checkpoint(script, node), "after the crash of node {node} without {failed_nodes:?}");
    }
    start_nodes(script, &failed_nodes);
    script.wait_for_keys();
}

#[test]
fn logs_are_truncated_after_the_crash_of_any_voter_while_two_are_down() {
    for failed_nodes in [[0, 3], [1, 4], [3, 4]] {
        run_scripts(&[6], &build_settings(), |script| {
            for node in failed_nodes {
                stop_nodes(script, &[node]);
                script.run_for(4 * SECOND);
            }
            crash_each_running_voter(script, failed_nodes);
        });
    }
}

#[test]
fn logs_of_a_region_of_four_are_truncated_after_a_crash_during_a_long_outage() {
    run_scripts(&[4], &build_settings(), |script| {
        stop_nodes(script, &[0]);
        script.run_for(14 * SECOND);
        stop_nodes(script, &[1]);
        start_nodes(script, &[1]);
        script.run_for(4 * SECOND);
        assert!(!write_and_checkpoint(script, 1));
    });
}

#[test]
fn addition_keeps_the_tie_loser() {
    run_scripts(&[6], &build_settings(), |script| {
        stop_nodes(script, &[0, 3]);
        script.wait_until(|script| find_tie_loser(script, 1).is_some());
        add_members(script, 1, &[1]);
        start_nodes(script, &[6]);
        script.wait_until(|script| {
            get_replicator(script, 1).get_membership().get_voters(RegionId(0)).unwrap().current.len() == 7
        });
        assert_eq!(find_tie_loser(script, 1), Some(ReplicaId(0)));
    });
}

#[test]
fn cut_between_two_failure_groups_makes_no_tie_loser() {
    run_scripts(&[6], &build_settings(), |script| {
        let version = script.get_status(2).catalog_version;
        script.cut(&[0, 3], &[1, 4]);
        script.run_for(10 * SECOND);
        assert_eq!(script.get_status(2).catalog_version, version);
    });
}

#[test]
fn tie_loser_changes_only_if_a_restart_would_cause_a_tie() {
    for (region_size, failed_nodes) in [(3, &[0][..]), (4, &[0]), (6, &[0]), (6, &[1]), (9, &[0, 3, 6])] {
        run_scripts(&[region_size], &build_settings(), |script| {
            let version = script.get_status(2).catalog_version;
            stop_nodes(script, failed_nodes);
            script.run_for(5 * SECOND);
            assert_eq!(script.get_status(2).catalog_version, version, "without nodes {failed_nodes:?}");
        });
    }
}

#[test]
fn acknowledged_address_change_survives_a_power_loss() {
    let mut settings = Settings::default();
    settings.replication.broadcast_tick_us = Some(200_000);
    run_scripts(&[3], &settings, |script| {
        let replicas = vec![MemberDefinition { peer_address: "n1.invalid:2".to_owned(), ..define_member(1, "r0", 1) }];
        script.run_admin_request(0, AdminRequest::SetAddresses { replicas }).unwrap();
        stop_nodes(script, &[0, 1, 2]);
        start_nodes(script, &[0]);
        assert_eq!(script.cluster.get_replica(0).unwrap().get_members()[1].peer_address, "n1.invalid:2");
    });
}
