//! What the survivors of two lost disks or a lost region report, keep and accept.

use std::sync::Arc;

use latchdb_command::admin::AdminRequest;
use latchdb_command::{
    Answer, ClusterId, Condition, ErrorCode, Operation, Path, Query, ResponseBody, Ruling, Threshold,
};
use latchdb_replica::Settings;

use super::backups::download_backup;
use super::script::{Script, TIMEOUT, run_scripts};
use super::two_copies::{count_loss_alarms, start_nodes, stop_nodes, wipe_disk, write_scores};
use crate::cluster::{NodeIndex, Reply, StopKind};
use crate::scenario::{define_member, define_members};
use crate::time::SECOND;

const FIRST_REGION: [NodeIndex; 3] = [0, 1, 2];
const SECOND_REGION: [NodeIndex; 3] = [3, 4, 5];

pub fn accept_loss(script: &mut Script, node: NodeIndex) {
    script.wait_until(|script| script.run_admin_request(node, AdminRequest::AcceptLoss).is_ok());
}

pub fn destroy_second_region(script: &mut Script) {
    script.cluster.suspend_region_checks(1, true);
    SECOND_REGION.into_iter().for_each(|node| script.destroy_node(node));
}

pub fn declare_destroyed(script: &mut Script, nodes: &[NodeIndex], survivor: NodeIndex) {
    let request = AdminRequest::DeclareDestroyed { names: nodes.iter().map(|node| format!("n{node}")).collect() };
    script.wait_until(|script| script.run_admin_request(survivor, request.clone()).is_ok());
}

fn fill_round(script: &mut Script, node: NodeIndex, key: &str, value: &[u8]) -> Option<ErrorCode> {
    script.run_update(node, key, Operation::Fill { index: 0, value })
}

fn query_final_value(script: &mut Script, node: NodeIndex, key: &str) -> Result<Answer, ErrorCode> {
    let query = Query::Final { key: key.as_bytes(), path: Path::ROOT, cursor: None, count: None };
    script.run_query(node, &query).map_err(|error| error.code)
}

fn has_score(script: &mut Script, node: NodeIndex) -> bool {
    has_score_in_key(script, node, b"best:ada")
}

fn has_score_in_key(script: &mut Script, node: NodeIndex, key: &[u8]) -> bool {
    let condition = Condition::Threshold { key, path: Path::ROOT, threshold: Threshold::AtLeast(99) };
    script.run_query(node, &Query::Condition(condition)) == Ok(Answer::Yes)
}

fn wait_for_checkpoints(script: &mut Script) {
    script.wait_until(|script| script.list_statuses().all(|status| status.counters.checkpoints > 0));
}

#[test]
fn closed_key_accepts_a_replay_until_the_loss_is_accepted_and_a_final_key_does_not() {
    run_scripts(&[3, 3], &Settings::default(), |script| {
        assert_eq!(fill_round(script, 0, "rounds:final", b"ada"), None);
        script.run_for(3 * SECOND);
        script.cut(&FIRST_REGION, &SECOND_REGION);
        assert_eq!(fill_round(script, 0, "rounds:closed", b"ada"), None);
        assert_eq!(fill_round(script, 3, "rounds:closed", b"bob"), None);
        destroy_second_region(script);
        declare_destroyed(script, &SECOND_REGION, 0);
        script.wait_until(|script| count_loss_alarms(script) == 3);
        script.run_for(10 * SECOND);
        assert_eq!(query_final_value(script, 1, "rounds:closed"), Ok(Answer::Pending));
        assert!(script.list_statuses().all(|status| !status.seal_blockers.is_empty()));

        assert_eq!(fill_round(script, 1, "rounds:final", b"bob"), Some(ErrorCode::Sealed));
        // Node 0 accepts the loss before it has the replay.
        script.cut(&[0], &[1, 2]);
        assert_eq!(fill_round(script, 1, "rounds:closed", b"bob"), None);
        script.heal(&[0], &[1, 2]);
        accept_loss(script, 0);
        assert_eq!(query_final_value(script, 0, "rounds:closed"), Err(ErrorCode::Conflict));
        assert_eq!(fill_round(script, 2, "rounds:closed", b"eve"), Some(ErrorCode::Sealed));
    });
}

#[test]
fn repetition_of_a_lost_update_does_not_change_a_final_value() {
    run_scripts(&[3, 3, 3], &Settings::default(), |script| {
        wait_for_checkpoints(script);
        let survivors = [0, 1, 2, 6, 7, 8];
        script.cut(&FIRST_REGION, &SECOND_REGION);
        let updates = [(0, b"ada"), (3, b"bob")]
            .map(|(node, value)| script.submit_update(node, "rounds:1", Operation::Fill { index: 0, value }));
        updates.into_iter().for_each(|update| drop(script.wait_for_acknowledgement(update)));
        script.heal(&FIRST_REGION, &SECOND_REGION);
        script.wait_until(|script| query_final_value(script, 0, "rounds:1") == Err(ErrorCode::Conflict));
        // The heartbeats end, which would record the commit of the repetition.
        script.run_for(3 * SECOND);
        script.cut(&FIRST_REGION, &[6, 7, 8]);
        destroy_second_region(script);
        assert_eq!(fill_round(script, 6, "rounds:1", b"bob"), None);
        stop_nodes(script, &survivors);
        survivors.into_iter().for_each(|node| script.delete_remote_log(node));
        script.heal(&FIRST_REGION, &[6, 7, 8]);
        // The stream with the repetition cannot be closed, and no mirror knows that its last batch is committed.
        script.cut(&[6], &[7, 8]);
        start_nodes(script, &survivors);
        declare_destroyed(script, &SECOND_REGION, 0);
        for _ in 0..3 {
            assert!(script.run_admin_request(0, AdminRequest::AcceptLoss).is_err());
            assert!(!matches!(query_final_value(script, 0, "rounds:1"), Ok(Answer::Final(_))));
        }
        script.heal(&[6], &[7, 8]);
        accept_loss(script, 0);
        assert_eq!(query_final_value(script, 0, "rounds:1"), Err(ErrorCode::Conflict));
    });
}

#[test]
fn survivors_keep_the_updates_of_a_region_that_is_lost_after_their_shutdown_or_before_their_crash() {
    for is_shut_down in [true, false] {
        run_scripts(&[3, 3], &Settings::default(), |script| {
            wait_for_checkpoints(script);
            assert_eq!(script.run_update(3, "best:ada", Operation::Max(99)), None);
            script.wait_until(|script| FIRST_REGION.into_iter().all(|node| has_score(script, node)));
            if is_shut_down {
                FIRST_REGION.into_iter().for_each(|node| script.cluster.begin_shutdown(node));
                script.run_for(SECOND);
                stop_nodes(script, &FIRST_REGION);
                destroy_second_region(script);
            } else {
                script.cut(&FIRST_REGION, &SECOND_REGION);
                destroy_second_region(script);
                script.run_for(3 * SECOND);
                stop_nodes(script, &FIRST_REGION);
            }
            FIRST_REGION.into_iter().for_each(|node| script.delete_remote_log(node));
            start_nodes(script, &FIRST_REGION);
            script.wait_until(|script| FIRST_REGION.into_iter().all(|node| has_score(script, node)));
        });
    }
}

#[test]
fn survivors_keep_the_updates_of_a_region_that_is_lost_together_with_their_power() {
    run_scripts(&[3, 3], &Settings::default(), |script| {
        wait_for_checkpoints(script);
        assert_eq!(script.run_update(3, "best:ada", Operation::Max(99)), None);
        script.wait_until(|script| FIRST_REGION.into_iter().all(|node| has_score(script, node)));
        script.run_for(SECOND / 4);
        destroy_second_region(script);
        FIRST_REGION.into_iter().for_each(|node| script.cluster.stop_process(node, StopKind::PowerLoss).unwrap());
        start_nodes(script, &FIRST_REGION);
        script.wait_until(|script| FIRST_REGION.into_iter().all(|node| has_score(script, node)));
    });
}

#[test]
fn other_region_reports_a_loss_whose_streams_cannot_close_and_cannot_accept_it() {
    run_scripts(&[3, 3], &Settings::default(), |script| {
        stop_nodes(script, &[0, 1, 5]);
        script.cluster.suspend_region_checks(0, true);
        [0, 1].into_iter().for_each(|node| wipe_disk(script, node));
        // No replica knows of the loss yet.
        assert!(script.run_admin_request(3, AdminRequest::AcceptLoss).is_err());
        start_nodes(script, &[0, 1]);
        script.wait_until(|script| count_loss_alarms(script) == 5);
        assert!(script.run_admin_request(3, AdminRequest::AcceptLoss).is_err());
        start_nodes(script, &[5]);
        accept_loss(script, 3);
        script.run_for(5 * SECOND);
        assert_eq!(count_loss_alarms(script), 0);
    });
}

#[test]
fn two_rolled_back_disks_raise_the_alarm() {
    run_scripts(&[3], &Settings::default(), |script| {
        stop_nodes(script, &[0, 1]);
        let mut copies = Vec::new();
        [0, 1].into_iter().for_each(|node| script.cluster.damage_disk(node, |disk| copies.push(disk.clone_disk())));
        start_nodes(script, &[0, 1]);
        script.run_for(5 * SECOND);
        stop_nodes(script, &[2]);
        write_scores(script, 0, 1);
        stop_nodes(script, &[0, 1]);
        script.cluster.suspend_region_checks(0, true);
        for (node, copy) in copies.into_iter().enumerate() {
            script.cluster.damage_disk(node, |disk| *disk = Arc::new(copy));
        }
        start_nodes(script, &FIRST_REGION);
        script.wait_until(|script| count_loss_alarms(script) == 3);
        accept_loss(script, 0);
    });
}

#[test]
fn two_lost_disks_raise_the_alarm_although_no_survivor_knows_their_stream() {
    run_scripts(&[6], &Settings::default(), |script| {
        let (pair, majority) = ([0, 4], [1, 2, 3, 5]);
        script.isolate_pair(pair, &majority);
        write_scores(script, 0, 1);
        stop_nodes(script, &pair);
        script.cluster.suspend_region_checks(0, true);
        pair.into_iter().for_each(|node| wipe_disk(script, node));
        // This seal waits for the pair.
        let seal = AdminRequest::SealKeyspace { keyspace: "best".to_owned() };
        assert!(script.run_admin_request(1, seal.clone()).is_err());
        script.heal(&pair, &majority);
        start_nodes(script, &pair);
        script.wait_until(|script| count_loss_alarms(script) == 6);
        script.run_for(5 * SECOND);
        assert!(script.run_admin_request(1, seal.clone()).is_err());
        accept_loss(script, 1);
        script.wait_until(|script| script.run_admin_request(1, seal.clone()).is_ok());
    });
}

fn build_named_acceptance(script: &Script, node: NodeIndex) -> AdminRequest {
    AdminRequest::AcceptNamedLosses { loss_ids: script.get_status(node).loss_ids }
}

#[test]
fn acceptance_that_precedes_the_start_of_a_missing_member_ends_no_replay() {
    for is_named in [true, false] {
        run_scripts(&[3, 3], &Settings::default(), |script| {
            stop_nodes(script, &[0, 1, 5]);
            script.cluster.suspend_region_checks(0, true);
            [0, 1].into_iter().for_each(|node| wipe_disk(script, node));
            start_nodes(script, &[0, 1]);
            script.wait_until(|script| count_loss_alarms(script) == 5);
            script.run_for(3 * SECOND);
            let acceptance = if is_named { build_named_acceptance(script, 3) } else { AdminRequest::AcceptLoss };
            if is_named {
                // The command waits at its prompt.
                start_nodes(script, &[5]);
                script.run_for(5 * SECOND);
            }
            let id = script.cluster.submit_admin_request(3, acceptance);
            script.run_for(SECOND / 10);
            if !is_named {
                start_nodes(script, &[5]);
            }
            assert!(matches!(script.wait_for_reply(id), Reply::Admin(Err(_))));
            script.run_for(5 * SECOND);
            assert_eq!(count_loss_alarms(script), 6);
            script.run_admin_request(3, build_named_acceptance(script, 3)).unwrap();
        });
    }
}

#[test]
fn acceptance_omits_a_pair_without_a_known_stream_that_is_lost_during_the_hold() {
    run_scripts(&[9], &Settings::default(), |script| {
        script.cluster.suspend_region_checks(0, true);
        let lose_pair = |script: &mut Script, pair: [NodeIndex; 2]| {
            let majority = Vec::from_iter((0..9).filter(|node| !pair.contains(node)));
            script.isolate_pair(pair, &majority);
            write_scores(script, pair[0], 1);
            stop_nodes(script, &pair);
            pair.into_iter().for_each(|node| wipe_disk(script, node));
            script.heal(&pair, &majority);
            start_nodes(script, &pair);
            script.wait_until(|script| count_loss_alarms(script) == 9);
            script.run_for(10 * SECOND);
        };
        lose_pair(script, [7, 8]);
        let acceptance = build_named_acceptance(script, 1);
        lose_pair(script, [5, 6]);
        assert_eq!(script.run_admin_request(1, acceptance).unwrap_err().code, ErrorCode::Malformed);
        script.run_admin_request(1, build_named_acceptance(script, 1)).unwrap();
        script.run_for(5 * SECOND);
        assert_eq!(count_loss_alarms(script), 0);
    });
}

#[test]
fn loss_that_was_accepted_before_a_backup_hides_no_loss_in_the_restored_cluster() {
    run_scripts(&[6], &Settings::default(), |script| {
        let (pair, majority) = ([0, 4], [1, 2, 3, 5]);
        script.isolate_pair(pair, &majority);
        script.cluster.suspend_region_checks(0, true);
        pair.into_iter().for_each(|node| script.destroy_node(node));
        declare_destroyed(script, &pair, 1);
        script.wait_until(|script| count_loss_alarms(script) == 4);
        accept_loss(script, 1);
        script.heal(&pair, &majority);
        let backup = download_backup(script, 1, false).unwrap();
        backup.restore_cluster(&mut script.cluster, ClusterId(2), define_members(&[6])).unwrap();
        script.start_processes();
        accept_loss(script, 1);

        script.isolate_pair(pair, &majority);
        write_scores(script, 0, 1);
        stop_nodes(script, &pair);
        script.cluster.suspend_region_checks(0, true);
        pair.into_iter().for_each(|node| wipe_disk(script, node));
        script.heal(&pair, &majority);
        start_nodes(script, &pair);
        script.wait_until(|script| count_loss_alarms(script) == 6);
    });
}

#[test]
fn keyspace_that_is_being_sealed_accepts_a_replay() {
    // The lost streams of a cut-off pair are not counted, so that loss does not hold the catalog back.
    for is_catalog_held in [true, false] {
        run_scripts(if is_catalog_held { &[3, 3] } else { &[6] }, &Settings::default(), |script| {
            let (lost_nodes, survivors): (&[NodeIndex], &[NodeIndex]) = if is_catalog_held {
                script.cut(&[5], &[0, 1, 2, 3, 4]);
                (&SECOND_REGION, &FIRST_REGION)
            } else {
                script.isolate_pair([1, 5], &[0, 2, 3, 4]);
                (&[1, 5], &[0, 2, 3, 4])
            };
            let seal = AdminRequest::SealKeyspace { keyspace: "best".to_owned() };
            assert!(script.run_admin_request(0, seal.clone()).is_err());
            assert_eq!(script.run_update(0, "best:ada", Operation::Max(99)), Some(ErrorCode::Refused));
            script.cluster.suspend_region_checks(script.cluster.get_region(lost_nodes[0]), true);
            lost_nodes.iter().for_each(|&node| script.destroy_node(node));
            script.run_for(3 * SECOND);
            declare_destroyed(script, lost_nodes, 0);
            script.wait_until(|script| count_loss_alarms(script) == survivors.len());

            script.wait_until(|script| script.run_update(2, "best:ada", Operation::Max(99)).is_none());
            let catalog_version = script.get_status(0).catalog_version;
            script.run_for(10 * SECOND);
            assert!(script.get_status(0).catalog_version <= catalog_version + 2);
            accept_loss(script, 0);
            script.wait_until(|script| script.run_admin_request(0, seal.clone()).is_ok());
            script.wait_until(|script| survivors.iter().all(|&node| has_score(script, node)));
            assert_eq!(script.run_update(2, "best:ada", Operation::Max(100)), Some(ErrorCode::Sealed));
        });
    }
}

pub fn build_move() -> AdminRequest {
    let schema = "keyspaces.moved.type = 'max'".to_owned();
    AdminRequest::MoveKeyspace { source: "best".to_owned(), destination: "moved".to_owned(), schema }
}

fn lose_second_region(script: &mut Script) {
    destroy_second_region(script);
    declare_destroyed(script, &SECOND_REGION, 0);
    script.wait_until(|script| count_loss_alarms(script) == 3);
    script.run_for(3 * SECOND);
}

fn finish_move(script: &mut Script) {
    accept_loss(script, 0);
    script.wait_until(|script| script.run_admin_request(0, build_move()).is_ok());
}

#[test]
fn move_copies_a_replay_to_its_source() {
    for has_copy_begun in [false, true] {
        run_scripts(&[3, 3], &Settings::default(), |script| {
            write_scores(script, 0, 10);
            if has_copy_begun {
                script.cluster.submit_admin_request(0, build_move());
                let deadline = script.cluster.get_time() + TIMEOUT;
                while script.get_status(0).key_count < 2 * script.key_count as u64 {
                    assert!(script.cluster.get_time() < deadline, "node 0 has not copied the keys");
                    script.run_for(200);
                }
                // Node 0 crashes before it proposes `FinishMove`.
                stop_nodes(script, &[0]);
                script.cut(&FIRST_REGION, &SECOND_REGION);
                start_nodes(script, &[0]);
                script.run_for(4 * SECOND);
            } else {
                // The barrier waits for node 5, which fails only after the request has checked that every member answers.
                script.cluster.submit_admin_request(0, build_move());
                script.wait_until(|script| script.get_status(0).closed_key_count > 0);
                script.cut(&[5], &[0, 1, 2, 3, 4]);
                script.run_for(4 * SECOND);
            }
            assert_eq!(script.run_update(2, "best:ada", Operation::Max(99)), Some(ErrorCode::Refused));
            lose_second_region(script);

            assert_eq!(script.run_update(2, "moved:ada", Operation::Max(99)), Some(ErrorCode::Refused));
            assert_eq!(script.run_update(2, "best:ada", Operation::Max(99)), None);
            finish_move(script);
            script
                .wait_until(|script| FIRST_REGION.into_iter().all(|node| has_score_in_key(script, node, b"moved:ada")));
        });
    }
}

#[test]
fn source_of_a_move_accepts_no_replay_once_the_end_of_the_move_is_proposed() {
    // After `BeginMove`, a move closes a key that advances finality, and then that of `FinishMove`.
    for (closed_key_count, expected_error) in [(1, None), (2, Some(ErrorCode::Refused))] {
        run_scripts(&[3, 3], &Settings::default(), |script| {
            write_scores(script, 0, 10);
            let catalog_version = script.get_status(0).catalog_version + 1;
            script.cluster.submit_admin_request(0, build_move());
            script.wait_until(|script| script.get_status(0).catalog_version == catalog_version);
            for _ in 0..closed_key_count {
                script.wait_until(|script| script.get_status(0).closed_key_count == 0);
                script.wait_until(|script| script.get_status(0).closed_key_count > 0);
            }
            script.cut(&FIRST_REGION, &SECOND_REGION);
            lose_second_region(script);
            assert_eq!(script.get_status(0).catalog_version, catalog_version);
            assert_eq!(script.run_update(2, "best:ada", Operation::Max(99)), expected_error);
            finish_move(script);
            assert_eq!(has_score_in_key(script, 0, b"moved:ada"), expected_error.is_none());
        });
    }
}

#[test]
fn region_with_one_failure_group_gets_members_and_a_replay_before_the_loss_is_accepted() {
    for region_sizes in [&[3][..], &[3, 3]] {
        run_scripts(region_sizes, &Settings::default(), |script| {
            wait_for_checkpoints(script);
            let node_count = script.cluster.get_node_count();
            script.cluster.suspend_region_checks(0, true);
            script.destroy_node(2);
            script.run_for(3 * SECOND);
            // Node 1 closes the round, and is lost before it shows a later watermark.
            let update = script.submit_update(1, "rounds:1", Operation::Fill { index: 0, value: b"ada" });
            while !script.has_reply(update) {
                script.run_for(20);
            }
            script.destroy_node(1);
            script.wait_for_acknowledgement(update);
            declare_destroyed(script, &[1, 2], 0);
            script.wait_until(|script| count_loss_alarms(script) == node_count - 2);
            assert_eq!(fill_round(script, 0, "rounds:1", b"bob"), Some(ErrorCode::Refused));

            let replicas = Vec::from_iter((0..2).map(|index| define_member(node_count + index, "r0", 1 + index)));
            let addition = AdminRequest::AddReplicas { replicas: replicas.clone() };
            script.wait_until(|script| script.run_admin_request(0, addition.clone()).is_ok());
            let join_catalog = script.cluster.get_replica(0).unwrap().encode_join_catalog();
            script.cluster.add_nodes(replicas, &join_catalog);
            start_nodes(script, &[node_count, node_count + 1]);
            script.wait_until(|script| script.list_statuses().all(|status| status.is_ready));
            script.restart_node(0);
            script.wait_until(|script| script.list_statuses().all(|status| status.is_ready));
            assert_eq!(count_loss_alarms(script), node_count);
            assert_eq!(query_final_value(script, node_count, "rounds:1"), Ok(Answer::Pending));
            assert_eq!(fill_round(script, node_count, "rounds:1", b"bob"), None);

            accept_loss(script, 0);
            assert_eq!(query_final_value(script, 0, "rounds:1"), Err(ErrorCode::Conflict));
            script.wait_until(|script| count_loss_alarms(script) == 0);
            script.key_count = 0;
            script.run_for(3 * SECOND);
            script.wait_for_keys();
        });
    }
}

#[test]
fn seal_finishes_while_an_unreachable_pair_reports_through_another_region() {
    run_scripts(&[6, 3], &Settings::default(), |script| {
        script.cut(&[4, 5], &[0, 1, 2, 3]);
        script.run_for(5 * SECOND);
        let seal = AdminRequest::SealKeyspace { keyspace: "best".to_owned() };
        let duration = script.wait_until(|script| script.run_admin_request(6, seal.clone()).is_ok());
        assert!(duration < 8 * SECOND, "the seal took {duration} us");
    });
}

#[test]
fn empty_replica_copies_nothing_from_a_minority_that_was_declared_destroyed() {
    run_scripts(&[6], &Settings::default(), |script| {
        let (pair, majority) = ([0, 4], [1, 2, 3, 5]);
        script.isolate_pair(pair, &majority);
        script.cluster.suspend_region_checks(0, true);
        declare_destroyed(script, &pair, 1);
        assert_eq!(script.run_update(0, "best:ada", Operation::Max(99)), None);
        script.cluster.stop_process(2, StopKind::Kill).unwrap();
        wipe_disk(script, 2);
        script.cut(&[2], &[1, 3, 5]);
        script.heal(&[2], &pair);
        start_nodes(script, &[2]);
        script.run_for(10 * SECOND);
        assert!(!script.get_status(2).is_serving);
        script.heal(&[2], &[1, 3, 5]);
        script.wait_until(|script| script.get_status(2).is_serving);
        script.run_for(5 * SECOND);
        assert!(majority.into_iter().all(|node| !has_score(script, node)));
    });
}

#[test]
fn refused_ruling_does_not_win_after_the_loss_of_the_winner() {
    run_scripts(&[3, 3], &Settings::default(), |script| {
        let submit_rivals = |script: &mut Script, operations: [Operation<'_>; 2]| {
            script.cut(&FIRST_REGION, &SECOND_REGION);
            let first = script.submit_update(3, "rounds:1", operations[0]);
            script.run_for(SECOND / 10);
            let second = script.submit_update(0, "rounds:1", operations[1]);
            script.run_for(SECOND / 10);
            script.heal(&FIRST_REGION, &SECOND_REGION);
            [first, second].map(|id| match script.wait_for_response(id).body {
                ResponseBody::Updates { failures } => failures.first().map(|(_, error)| error.code),
                body => panic!("an update got {body:?}"),
            })
        };
        let values = [b"ada", b"bob"];
        assert_eq!(submit_rivals(script, values.map(|value| Operation::Fill { index: 0, value })), [None; 2]);
        let checkpoint_count = script.get_status(0).counters.checkpoints;
        while script.get_status(0).counters.checkpoints == checkpoint_count {
            script.run_for(SECOND);
        }
        let [first_buffer, second_buffer] = &mut [Vec::new(), Vec::new()];
        let rulings =
            [Ruling::pack([(0, "ada")], first_buffer), Ruling::pack([(0, "bob")], second_buffer)].map(Operation::Rule);
        assert_eq!(submit_rivals(script, rulings), [None, Some(ErrorCode::Sealed)]);
        let query = Query::Outcome { key: b"rounds:1", cursor: None, count: None };
        let outcome = script.run_query(0, &query);

        destroy_second_region(script);
        stop_nodes(script, &FIRST_REGION);
        FIRST_REGION.into_iter().for_each(|node| script.delete_remote_log(node));
        start_nodes(script, &FIRST_REGION);
        declare_destroyed(script, &SECOND_REGION, 0);
        accept_loss(script, 0);
        assert_eq!(script.run_query(0, &query), outcome);
    });
}
