//! After two lost disks or a lost region, the survivors reach one state, and every operation works again.

use std::cell::Cell;
use std::sync::Arc;

use latchdb_command::admin::{AdminRequest, AdminResponse, Redundancy};
use latchdb_command::{
    Answer, Condition, Dot, ErrorCode, Operation, Path, Query, RegionId, ResponseBody, StreamId, Threshold, WriterId,
};
use latchdb_replica::Settings;
use latchdb_stream::{Scope, StreamState, StreamTable};

use super::backups::download_backup;
use super::counters::{commit_increment, create_counter_dot, submit_increment};
use super::script::{Script, TIMEOUT, run_scripts};
use super::two_copies::{count_loss_alarms, start_nodes, stop_nodes, wipe_disk, write_scores};
use super::witnesses::is_session_ended;
use crate::cluster::{NodeIndex, Reply};
use crate::scenario::define_member;
use crate::time::{MILLISECOND, SECOND};

fn get_table(script: &Script, node: NodeIndex) -> &StreamTable {
    script.cluster.get_replica(node).unwrap().get_replicator().get_table()
}

fn has_lost_stream(script: &Script, node: NodeIndex) -> bool {
    get_table(script, node).list_lossy_closes().any(|close| close.descriptor.is_placeholder())
}

fn has_merge_dependency(script: &Script, node: NodeIndex) -> bool {
    get_table(script, node).get_streams().iter().any(StreamState::is_merge_dependency)
}

fn lose_disks(script: &mut Script, nodes: &[NodeIndex]) {
    stop_nodes(script, nodes);
    script.cluster.suspend_region_checks(script.cluster.get_region(nodes[0]), true);
    nodes.iter().for_each(|&node| wipe_disk(script, node));
}

fn destroy_region(script: &mut Script, region: usize) -> AdminRequest {
    let nodes = script.cluster.list_region_nodes(region);
    script.cluster.suspend_region_checks(region, true);
    nodes.iter().for_each(|&node| script.destroy_node(node));
    AdminRequest::DeclareDestroyed { names: nodes.iter().map(|node| format!("n{node}")).collect() }
}

/// Accepts the loss, and checks that the states are equal, and that seals, barriers and backups work.
fn check_recovery(script: &mut Script) {
    script.wait_until(|script| script.list_statuses().all(|status| status.is_serving));
    script.run_for(6 * SECOND);
    script.wait_until(|script| {
        script.run_admin_request(0, AdminRequest::AcceptLoss).is_ok() && count_loss_alarms(script) == 0
    });
    script.wait_until(|script| script.list_statuses().all(|status| status.is_ready && !status.is_repairing));
    script.time_seal(0);
    let seal = AdminRequest::SealKeyspace { keyspace: "best".to_owned() };
    script.wait_until(|script| script.run_admin_request(0, seal.clone()).is_ok());
    download_backup(script, 1, false).unwrap();
    script.run_for(SECOND);
    script.key_count = 0;
    script.wait_for_keys();
    script.cluster.check_periodic_invariants().unwrap();
}

/// The sequence of seeds 930762 and 919181 of release 0.2.0.
#[test]
fn every_replica_joins_the_keys_of_a_state_delta_whose_batches_are_lost() {
    let mut settings = Settings { checkpoint_interval_ms: 4_000, ..Settings::default() };
    settings.replication.state_delta_threshold_bytes = Some(64 << 10);
    settings.replication.cache_bytes_per_region = 0;
    run_scripts(&[3], &settings, |script| {
        (0..20).for_each(|_| write_scores(script, 0, 2_000));
        let checkpoint_count = script.get_status(2).counters.checkpoints;
        script.wait_until(|script| script.get_status(2).counters.checkpoints > checkpoint_count);
        // Node 2 is the second mirror of one of these streams, and has that round in memory only.
        for node in [0, 1] {
            let update = script.submit_round(node);
            script.wait_for_acknowledgement(update);
        }
        script.wait_until(|script| script.list_statuses().all(|status| status.closed_key_count == 0));
        lose_disks(script, &[0, 1]);
        start_nodes(script, &[0]);
        let deadline = script.cluster.get_time() + TIMEOUT;
        while script.cluster.get_replica(0).unwrap().is_at_frontier() {
            assert!(script.cluster.get_time() < deadline, "n0 installed no key within {TIMEOUT} us");
            script.run_for(20);
        }
        stop_nodes(script, &[2]);
        script.cut(&[0], &[2]);
        script.run_for(SECOND);
        assert_eq!(script.get_status(0).counters.state_deltas, 0, "the download was not interrupted");
        script.heal(&[0], &[2]);
        start_nodes(script, &[1, 2]);

        let key_count = script.key_count as u64;
        script.wait_until(|script| count_loss_alarms(script) == 3);
        check_recovery(script);
        assert!(script.list_statuses().all(|status| status.key_count > key_count));
        let table = get_table(script, 2);
        let is_counted =
            |state: &StreamState| table.get_last_counted_bounds(state.descriptor.stream, Scope::Global).is_some();
        assert!(
            table.get_streams().iter().any(|state| state.is_recovery_dependency() && is_counted(state)),
            "finality has awaited no recovery dependency"
        );
    });
}

/// Whether a replay of the log of `node` stops at a batch that retires a stream of which its disk has nothing.
fn has_unknown_dependency(script: &Script, node: NodeIndex) -> bool {
    let held = script.cluster.get_replica(node).unwrap().get_replicator().get_held_streams();
    let is_unknown = |retired: &StreamId| {
        let mut checkpoints = script.cluster.get_node(node).contents.list_checkpoints();
        held.list_streams().all(|stream| stream != *retired)
            && checkpoints.all(|frontier| frontier.get_sequence(*retired) == 0)
    };
    held.list_streams().any(|stream| {
        let logged =
            held.list_batches(stream, 1..=u64::MAX).zip(1..).take_while(|(batch, index)| batch.sequence == *index);
        logged
            .filter_map(|(batch, _)| batch.control.as_ref())
            .any(|control| control.list_retirements().any(|(retired, _)| is_unknown(&retired)))
    })
}

#[test]
fn batch_that_retires_a_lost_stream_is_applied() {
    let lost_stream_count = Cell::new(0);
    run_scripts(&[4], &Settings::default(), |script| {
        // Node 3 is in the failure group of node 0, and holds none of its streams.
        script.wait_until(|script| script.get_status(3).counters.checkpoints > 0);
        for node in [0, 0, 1, 0, 2].into_iter().cycle().take(50) {
            script.restart_node(node);
            script.run_for(2 * SECOND);
            if has_unknown_dependency(script, 3) {
                break;
            }
        }
        script.wait_until(|script| script.get_status(3).is_ready);
        write_scores(script, 3, 1);
        stop_nodes(script, &[3]);
        lose_disks(script, &[0, 1, 2]);
        start_nodes(script, &[0, 1, 2, 3]);
        check_recovery(script);
        assert!(script.list_statuses().all(|status| status.key_count >= 2));
        lost_stream_count.set(lost_stream_count.get() + u32::from(has_lost_stream(script, 0)));
    });
    assert!(lost_stream_count.get() > 0, "no cluster lost a retired stream");
}

#[test]
fn keyspace_seal_that_names_a_lost_stream_takes_effect() {
    run_scripts(&[3, 3], &Settings::default(), |script| {
        script.wait_until(|script| script.list_statuses().all(|status| status.counters.checkpoints > 0));
        // The first region writes its checkpoints for the seal, which then waits for a second one of the other region.
        [4, 5].into_iter().for_each(|node| script.cluster.pause_bulk_joins(node, true));
        write_scores(script, 0, 1);
        let seal = AdminRequest::SealKeyspace { keyspace: "best".to_owned() };
        assert!(script.run_admin_request(0, seal.clone()).is_err());
        script.restart_node(3);
        script.run_for(2 * SECOND);
        [4, 5].into_iter().for_each(|node| script.cluster.pause_bulk_joins(node, false));
        script.wait_until(|script| script.run_admin_request(0, seal.clone()).is_ok());
        script.run_for(300 * MILLISECOND);
        // The logs of the first region have the catalog, and no disk there has the newest stream of node 3.
        stop_nodes(script, &[0, 1, 2]);
        (0..3).for_each(|node| script.delete_remote_log(node));
        let declaration = destroy_region(script, 1);
        start_nodes(script, &[0, 1, 2]);
        script.wait_until(|script| script.run_admin_request(0, declaration.clone()).is_ok());
        script.wait_until(|script| has_lost_stream(script, 0));
        check_recovery(script);
    });
}

#[test]
fn region_starts_again_if_only_its_lost_initial_members_had_the_genesis_close() {
    run_scripts(&[6], &Settings::default(), |script| {
        // Node 5 does not hold the genesis stream, and writes its next checkpoint shortly after it has caught up.
        stop_nodes(script, &[5]);
        wipe_disk(script, 5);
        start_nodes(script, &[5]);
        script.wait_until(|script| script.get_status(5).is_ready);
        write_scores(script, 5, 1);
        stop_nodes(script, &[5]);
        lose_disks(script, &[0, 1, 2, 3, 4]);
        start_nodes(script, &[0, 1, 2, 3, 4, 5]);
        assert!(script.cluster.get_replica(5).unwrap().get_replicator().find_open_genesis().is_some());
        check_recovery(script);
    });
}

fn create_dot(script: &mut Script, node: NodeIndex) -> Dot {
    let id = script.cluster.submit_admin_request(node, AdminRequest::CreateWriter);
    let Reply::Admin(Ok(AdminResponse::Writer { writer_id, .. })) = script.wait_for_reply(id) else {
        panic!("node {node} issued no writer")
    };
    Dot { writer_id: WriterId(writer_id.parse().unwrap()), sequence: 1 }
}

fn has_hits(script: &mut Script, node: NodeIndex, count: i64) -> bool {
    let condition = Condition::Threshold { key: b"hits:a", path: Path::ROOT, threshold: Threshold::AtLeast(count) };
    script.run_query(node, &Query::Condition(condition)) == Ok(Answer::Yes)
}

/// The sequence of seed 604041 at `22bd2ca`: each survivor has batches that no other has, and that no cache holds.
#[test]
fn survivors_merge_states_that_differ_in_both_directions() {
    for retained_stream_count in [0, 64] {
        let mut settings = Settings { checkpoint_interval_ms: 500, ..Settings::default() };
        settings.replication.cache_bytes_per_region = 0;
        settings.replication.retained_stream_count = retained_stream_count;
        run_scripts(&[3, 6], &settings, |script| {
            create_counter_dot(script);
            let sides: [&[NodeIndex]; 2] = [&[0, 3, 4], &[1, 2, 5, 6, 7, 8]];
            script.cut(sides[0], sides[1]);
            script.run_for(4 * SECOND);
            for (node, increment_count) in [(3, 5), (6, 3)] {
                write_scores(script, node, 10);
                let dot = create_dot(script, node);
                (1..=increment_count).for_each(|sequence| commit_increment(script, node, Dot { sequence, ..dot }));
            }
            script.run_for(8 * SECOND);
            assert!(has_hits(script, 0, 5) && has_hits(script, 1, 3) && !has_hits(script, 1, 4));
            let tokens = [0, 1].map(|node| {
                let query = script.submit_query(node, Default::default());
                script.wait_for_response(query).token
            });
            let declaration = destroy_region(script, 1);
            script.heal(sides[0], sides[1]);
            // No survivor can catch up with the others before their states are merged.
            (0..3).for_each(|node| script.restart_node(node));
            script.wait_until(|script| script.run_admin_request(0, declaration.clone()).is_ok());

            check_recovery(script);
            assert!(script.list_statuses().all(|status| status.key_count >= 22));
            assert!((0..3).all(|node| has_hits(script, node, 5) && !has_hits(script, node, 6)));
            // The sequence of seed 50018274 at `a359362`: this token promises all 8 increments.
            let mut joined_token = tokens[0].clone();
            Arc::make_mut(&mut joined_token).join(&tokens[1]);
            for node in 0..3 {
                assert!(is_session_ended(script, node, &joined_token));
                assert!(tokens.iter().any(|token| !is_session_ended(script, node, token)));
            }
        });
    }
}

/// The sequence of seeds 22058756 and 22060661 of release 0.3.0: the members are not in the order of their IDs.
#[test]
fn survivors_merge_their_states_after_an_addition_to_the_first_region() {
    let mut settings = Settings { checkpoint_interval_ms: 500, ..Settings::default() };
    settings.replication.cache_bytes_per_region = 0;
    run_scripts(&[3, 6], &settings, |script| {
        script.add_replicas(0, vec![define_member(9, "r0", 1)]);
        start_nodes(script, &[9]);
        script.run_for(5 * SECOND);
        let sides: [&[NodeIndex]; 2] = [&[0, 3, 4, 5], &[1, 2, 6, 7, 8, 9]];
        script.cut(sides[0], sides[1]);
        script.run_for(4 * SECOND);
        [3, 6].into_iter().for_each(|node| write_scores(script, node, 1));
        script.run_for(3 * SECOND);
        lose_disks(script, &[3, 4, 5, 6, 7, 8]);
        script.heal(sides[0], sides[1]);
        start_nodes(script, &[3, 4, 5, 6, 7, 8]);
        script.run_for(10 * SECOND);
        check_recovery(script);
    });
}

/// The sequence of seed 9302215 at `e46e094`. Each survivor has logged increments that the other cannot apply, because they
/// follow a batch whose logs are lost. On one side, that batch has an increment too.
#[test]
fn merge_keeps_the_increments_that_a_survivor_has_logged() {
    let mut settings = Settings::default();
    settings.replication.cache_bytes_per_region = 0;
    settings.replication.minority_copy_bytes = 0;
    for lost_increment_counts in [[1, 0], [0, 1]] {
        run_scripts(&[6], &settings, |script| {
            create_counter_dot(script);
            let sides = [[0, 1, 2], [3, 5, 4]];
            script.cut(&sides[0], &sides[1]);
            script.run_for(4 * SECOND);
            for ([first, second, survivor], lost_count) in sides.into_iter().zip(lost_increment_counts) {
                // The survivor is the second mirror of one of these streams, and logs it only while the first is slow.
                let dots = [first, second].map(|node| (node, create_dot(script, node)));
                for (node, dot) in dots {
                    write_scores(script, node, 1);
                    (0..lost_count).for_each(|_| commit_increment(script, node, dot));
                }
                script.cut(&[first], &[second]);
                let ids = dots.map(|(node, dot)| submit_increment(script, node, Dot { sequence: 2, ..dot }));
                ids.into_iter().for_each(|id| drop(script.wait_for_acknowledgement(id)));
                script.heal(&[first], &[second]);
                let dot = create_dot(script, survivor);
                commit_increment(script, survivor, dot);
            }
            lose_disks(script, &[0, 1, 3, 5]);
            script.heal(&sides[0], &sides[1]);
            start_nodes(script, &[0, 1, 3, 5]);
            script.run_for(10 * SECOND);

            check_recovery(script);
            assert!((0..6).all(|node| has_hits(script, node, 8) && !has_hits(script, node, 9)));
        });
    }
}

/// Nodes 2 and 5 apply increments that only the lost disks have committed. Without a `delay`, some precede the detection
/// of the partition.
#[test]
fn survivors_keep_the_increments_that_they_have_only_applied() {
    let mut settings = Settings { checkpoint_interval_ms: 500, ..Settings::default() };
    settings.replication.cache_bytes_per_region = 0;
    for (delay, is_restarted) in [(0, true), (4 * SECOND, false), (4 * SECOND, true)] {
        run_scripts(&[6], &settings, |script| {
            create_counter_dot(script);
            let (sides, lost_nodes) = ([[0, 1, 2], [3, 4, 5]], [0, 1, 3, 4]);
            script.cut(&sides[0], &sides[1]);
            script.run_for(delay);
            for node in lost_nodes.into_iter().rev() {
                let dot = create_dot(script, node);
                commit_increment(script, node, dot);
            }
            script.run_for(3 * SECOND);
            assert!([2, 5].into_iter().all(|node| has_hits(script, node, 2) && !has_hits(script, node, 3)));
            lose_disks(script, &lost_nodes);
            [2, 5].into_iter().filter(|_| is_restarted).for_each(|node| script.restart_node(node));
            script.heal(&sides[0], &sides[1]);
            start_nodes(script, &lost_nodes);
            script.run_for(10 * SECOND);

            check_recovery(script);
            assert!((0..6).all(|node| has_hits(script, node, 4) && !has_hits(script, node, 5)));
        });
    }
}

/// No checkpoint has the batches before the first copy. The first side wins the tie.
#[test]
fn either_half_of_a_region_can_replay_its_copies_after_a_power_loss() {
    for (cache_bytes, writing_side) in [(1 << 20, 0), (1 << 20, 1), (0, 1)] {
        let mut settings = Settings { checkpoint_interval_ms: 600_000, ..Settings::default() };
        settings.replication.cache_bytes_per_region = cache_bytes;
        run_scripts(&[6], &settings, |script| {
            create_counter_dot(script);
            let sides = [[0, 1, 2], [3, 4, 5]];
            let lost_nodes = &sides[writing_side][..2];
            lost_nodes.iter().for_each(|&node| write_scores(script, node, 1));
            script.run_for(5 * SECOND);
            script.cut(&sides[0], &sides[1]);
            script.run_for(4 * SECOND);
            for &node in lost_nodes {
                let dot = create_dot(script, node);
                commit_increment(script, node, dot);
            }
            script.run_for(3 * SECOND);
            stop_nodes(script, &Vec::from_iter((0..6).filter(|node| !lost_nodes.contains(node))));
            lose_disks(script, lost_nodes);
            script.heal(&sides[0], &sides[1]);
            start_nodes(script, &sides.concat());

            check_recovery(script);
            assert!((0..6).all(|node| has_hits(script, node, 2)), "side {writing_side}, cache_bytes {cache_bytes}");
        });
    }
}

/// On each side, more batches follow the increment than a checkpoint otherwise has.
#[test]
fn restarted_survivors_keep_the_increments_of_both_sides_of_a_destroyed_region() {
    run_scripts(&[3, 6], &Settings { checkpoint_interval_ms: 2_000, ..Settings::default() }, |script| {
        create_counter_dot(script);
        let sides: [&[NodeIndex]; 2] = [&[0, 3, 4], &[1, 2, 5, 6, 7, 8]];
        script.cut(sides[0], sides[1]);
        script.run_for(4 * SECOND);
        for node in [3, 6] {
            let dot = create_dot(script, node);
            commit_increment(script, node, dot);
            while get_table(script, node).get_region_bytes()[1] < 5 << 19 {
                write_scores(script, node, 10_000);
            }
        }
        script.run_for(8 * SECOND);
        assert!((0..3).all(|node| has_hits(script, node, 1) && !has_hits(script, node, 2)));
        let declaration = destroy_region(script, 1);
        (0..3).for_each(|node| script.restart_node(node));
        script.heal(sides[0], sides[1]);
        script.wait_until(|script| script.run_admin_request(0, declaration.clone()).is_ok());

        check_recovery(script);
        assert!((0..3).all(|node| has_hits(script, node, 2) && !has_hits(script, node, 3)));
    });
}

#[test]
fn keyspace_accepts_no_replay_once_the_end_of_its_seal_is_proposed() {
    run_scripts(&[3, 3], &Settings::default(), |script| {
        let catalog_version = script.get_status(0).catalog_version + 1;
        script.cluster.submit_admin_request(0, AdminRequest::SealKeyspace { keyspace: "best".to_owned() });
        script.wait_until(|script| script.get_status(0).catalog_version == catalog_version);
        script.wait_until(|script| script.get_status(0).closed_key_count > 0);
        let declaration = destroy_region(script, 1);
        script.wait_until(|script| script.run_admin_request(0, declaration.clone()).is_ok());
        script.wait_until(|script| count_loss_alarms(script) == 3);
        script.run_for(3 * SECOND);
        assert_eq!(script.run_update(1, "best:ada", Operation::Max(99)), Some(ErrorCode::Refused));
        check_recovery(script);
    });
}

/// Two pairs of the second region each reach one other region, add 5 and 3 to a counter, and are destroyed.
fn check_sum_of_survivors_in_two_regions(settings: &Settings) {
    run_scripts(&[3, 6, 3], settings, |script| {
        create_counter_dot(script);
        let sides: [&[NodeIndex]; 2] = [&[0, 1, 2, 3, 4, 5], &[6, 7, 8, 9, 10, 11]];
        script.cut(sides[0], sides[1]);
        script.run_for(4 * SECOND);
        for (origin, survivor, increment_count) in [(3, 0, 5), (6, 9, 3)] {
            let dot = create_dot(script, origin);
            (1..=increment_count).for_each(|sequence| commit_increment(script, origin, Dot { sequence, ..dot }));
            script.wait_until(|script| has_hits(script, survivor, increment_count as i64));
        }
        let declaration = destroy_region(script, 1);
        script.run_for(3 * SECOND);
        script.heal(sides[0], sides[1]);
        script.run_for(10 * SECOND);
        script.wait_until(|script| script.run_admin_request(0, declaration.clone()).is_ok());
        check_recovery(script);
        assert!([0, 9].into_iter().all(|node| has_hits(script, node, 5) && !has_hits(script, node, 9)));
        assert!([0, 9].into_iter().all(|node| has_hits(script, node, 8)), "the lesser sum is lost");
    });
}

#[test]
fn survivors_in_two_regions_add_their_cached_increments() {
    check_sum_of_survivors_in_two_regions(&Settings::default());
}

/// A known issue: see `journal/bugs/survivors_in_two_regions_drop_lesser_sum.md`.
#[test]
#[should_panic(expected = "the lesser sum is lost")]
fn survivors_in_two_regions_add_increments_that_their_caches_have_lost() {
    let mut settings = Settings { checkpoint_interval_ms: 500, ..Settings::default() };
    settings.replication.cache_bytes_per_region = 0;
    check_sum_of_survivors_in_two_regions(&settings);
}

/// Whichever two of these states are merged, the third may have a greater counter column than the result.
/// Survivor `n` gets the updates of the pairs `n + offset`, in the order of `pair_offsets`.
fn check_merge_of_three_states(checkpoint_interval_ms: u64, pair_offsets: [usize; 2], inject_fault: fn(&mut Script)) {
    let mut settings = Settings { checkpoint_interval_ms, ..Settings::default() };
    settings.replication.cache_bytes_per_region = 0;
    settings.replication.minority_copy_bytes = 0;
    run_scripts(&[3, 6], &settings, |script| {
        create_counter_dot(script);
        let parts: [&[NodeIndex]; 6] = [&[0], &[1], &[2], &[3, 4], &[5, 6], &[7, 8]];
        for (index, part) in parts.into_iter().enumerate() {
            script.cut(part, &parts[..index].concat());
        }
        script.run_for(4 * SECOND);
        for (pair, increment_count) in parts[3..].iter().zip([5, 1, 4]) {
            write_scores(script, pair[0], 10);
            let dot = create_dot(script, pair[0]);
            (1..=increment_count).for_each(|sequence| commit_increment(script, pair[0], Dot { sequence, ..dot }));
        }
        // Each pair reaches two survivors in succession, so that it passes on nothing of another pair.
        let get_pair = |node: NodeIndex, step: usize| (node + pair_offsets[step]) % 3;
        (0..3).for_each(|node| script.heal(&[node], parts[3 + get_pair(node, 0)]));
        script.wait_until(|script| (0..3).all(|node| has_hits(script, node, [5, 1, 4][get_pair(node, 0)])));
        for node in 0..3 {
            script.cut(&[node], parts[3 + get_pair(node, 0)]);
            script.heal(&[node], parts[3 + get_pair(node, 1)]);
        }
        script.wait_until(|script| (0..3).all(|node| script.get_status(node).key_count > 20));
        script.wait_until(|script| [6, 5, 9].into_iter().zip(0..).all(|(total, node)| has_hits(script, node, total)));
        let declaration = destroy_region(script, 1);
        assert!(script.list_statuses().all(|status| status.key_count < 30));
        script.run_for(2 * SECOND + 2 * checkpoint_interval_ms * MILLISECOND);
        script.heal(&[0], &[1, 2]);
        script.heal(&[1], &[2]);
        script.cluster.submit_admin_request(0, declaration.clone());
        inject_fault(script);
        script.run_for(20 * SECOND);
        script.wait_until(|script| script.run_admin_request(0, declaration.clone()).is_ok());

        check_recovery(script);
        assert!(script.list_statuses().all(|status| status.key_count > 30));
        assert!((0..3).all(|node| has_hits(script, node, 9) && !has_hits(script, node, 11)));
    });
}

#[test]
fn three_survivors_merge_states_that_each_have_a_part_of_both_others() {
    check_merge_of_three_states(500, [0, 1], |_| {});
}

#[test]
fn adopter_of_the_first_merge_gets_the_greater_column_from_the_third_survivor() {
    check_merge_of_three_states(500, [1, 0], |script| {
        let has_merged = (0..30_000).any(|_| {
            script.run_for(MILLISECOND);
            has_merge_dependency(script, 0)
        });
        assert!(has_merged, "node 0 has not merged both other states within 30 s");
        script.cut(&[0], &[1]);
        script.wait_until(|script| has_merge_dependency(script, 1));
        script.heal(&[0], &[1]);
    });
}

#[test]
fn merge_dependency_outlasts_a_crash_during_the_merge_that_relies_on_it() {
    check_merge_of_three_states(8_000, [0, 1], |script| {
        script.wait_until(|script| has_merge_dependency(script, 2));
        let has_merged = (0..3_000).any(|_| {
            script.run_for(10 * MILLISECOND);
            has_lost_stream(script, 0)
        });
        assert!(has_merged, "node 0 has merged no state within 30 s");
        script.restart_node(2);
    });
}

#[test]
fn increment_of_a_merged_region_is_not_counted_again() {
    let mut settings = Settings { checkpoint_interval_ms: 500, ..Settings::default() };
    settings.replication.cache_bytes_per_region = 0;
    run_scripts(&[3, 6], &settings, |script| {
        create_counter_dot(script);
        let dot = create_dot(script, 3);
        let sides: [&[NodeIndex]; 2] = [&[0, 3, 4, 5], &[1, 2, 6, 7, 8]];
        script.cut(sides[0], sides[1]);
        script.run_for(4 * SECOND);
        commit_increment(script, 3, dot);
        write_scores(script, 6, 1);
        script.run_for(3 * SECOND);
        lose_disks(script, &[3, 4, 5, 6, 7, 8]);
        script.heal(sides[0], sides[1]);
        start_nodes(script, &[3, 4, 5, 6, 7, 8]);
        script.run_for(10 * SECOND);
        check_recovery(script);

        let retry = submit_increment(script, 3, dot);
        let ResponseBody::Updates { failures } = script.wait_for_response(retry).body else {
            panic!("the retry failed")
        };
        assert_eq!(failures.first().map(|(_, error)| error.code), Some(ErrorCode::Expired));
        assert!(has_hits(script, 3, 1) && !has_hits(script, 3, 2));
    });
}

#[test]
fn audit_without_a_majority_is_repeated_after_the_heal() {
    run_scripts(&[9], &Settings::default(), |script| {
        let nodes = Vec::from_iter(0..9);
        let (minority, majority) = nodes.split_at(2);
        script.cut(minority, majority);
        script.run_for(3 * SECOND);
        // Node 0 keeps running, so the heal shows it no new process.
        script.restart_node(1);
        script.run_for(8 * SECOND);
        assert_eq!(script.get_status(0).redundancy, Redundancy::TwoCopies);

        script.heal(minority, majority);
        let deadline = script.cluster.get_time() + TIMEOUT;
        let reaches_majority = |script: &Script| {
            let replicator = script.cluster.get_replica(0).unwrap().get_replicator();
            let is_reachable = |member| replicator.is_reachable(member) == Some(true);
            replicator.get_membership().is_majority(RegionId(0), is_reachable)
        };
        while !reaches_majority(script) {
            assert!(script.cluster.get_time() < deadline, "n0 reached no majority within {TIMEOUT} us");
            script.run_for(40);
        }
        assert_eq!(script.get_status(0).redundancy, Redundancy::Unverified);
        script.wait_until(|script| script.get_status(0).redundancy == Redundancy::TwoCopies);
    });
}

/// The sequence of seed 20030324 at `d0034f9`.
#[test]
fn session_is_refused_although_the_stream_of_its_lost_update_was_retired() {
    let hidden_loss_count = Cell::new(0);
    for writer in [0, 1] {
        run_scripts(&[3], &Settings::default(), |script| {
            script.wait_until(|script| script.get_status(2).counters.checkpoints > 0);
            // Node 2 is the second mirror of one of the two writers, and has that update in memory only.
            write_scores(script, writer, 1);
            script.wait_for_keys();
            script.run_for(SECOND);
            stop_nodes(script, &[writer]);
            script.run_for(4 * SECOND);
            let query = script.submit_query(2, Default::default());
            let old_token = script.wait_for_response(query).token;
            stop_nodes(script, &[2]);
            lose_disks(script, &[0, 1]);
            start_nodes(script, &[0, 1, 2]);
            script.wait_until(|script| count_loss_alarms(script) == 3);
            script.wait_until(|script| script.list_statuses().all(|status| status.is_ready));
            let is_update_lost = script.get_status(2).key_count == 0;
            let table = get_table(script, 2);
            let is_applied = |&(stream, sequence): &(StreamId, u64)| {
                table.get_sequence(stream) >= sequence && !table.is_lost_position(stream, sequence)
            };
            if !(is_update_lost && old_token.frontier.get_positions().iter().all(is_applied)) {
                return;
            }
            hidden_loss_count.update(|count| count + 1);

            let update = script.submit_scores(2, 1);
            let new_token = script.wait_for_acknowledgement(update);
            let mut joined_token = old_token.clone();
            Arc::make_mut(&mut joined_token).join(&new_token);
            let check_sessions = |script: &mut Script| {
                for node in 0..3 {
                    for (token, is_lost) in [(&old_token, true), (&joined_token, true), (&new_token, false)] {
                        let query = script.submit_query(node, token.clone());
                        match script.wait_for_response(query).body {
                            ResponseBody::Failed(error) if is_lost => {
                                assert!(error.message.contains("covers updates that were lost"), "n{node}: {error}");
                            }
                            body => assert!(!is_lost && matches!(body, ResponseBody::Queries(_)), "n{node}: {body:?}"),
                        }
                    }
                }
            };
            check_sessions(script);
            check_recovery(script);
            (0..3).for_each(|node| script.restart_node(node));
            script.wait_until(|script| script.list_statuses().all(|status| status.is_ready));
            check_sessions(script);
        });
    }
    assert!(hidden_loss_count.get() > 0, "no cluster lost an update of a retired stream");
}
