//! Moves, retirements and seals that coincide with a fault, a restore or each other.

use latchdb_command::admin::{AdminRequest, AdminResponse, Binary};
use latchdb_command::limits::MAX_KEY_BYTES;
use latchdb_command::{Answer, ClusterId, ErrorCode, FinalValue, Operation, Path, Query, Update, UpdatePacker};
use latchdb_replica::{BackupHeader, Settings};
use latchdb_replication::Lane;
use latchdb_schema::{Keyspace, SealState};

use super::backups::{apply_schema, download_backup, list_event_keys, restore_backup};
use super::script::{Script, TIMEOUT, run_scripts};
use super::two_copies::{start_nodes, stop_nodes, wipe_disk};
use crate::cluster::{NodeIndex, Reply, list_links};
use crate::scenario::define_members;
use crate::time::{MILLISECOND, SECOND};

const FIRST_REGION: [NodeIndex; 3] = [0, 1, 2];
const SECOND_REGION: [NodeIndex; 3] = [3, 4, 5];

/// Returns the request that moves `source` to the keyspace `moved`.
fn build_move(source: &str, lattice_type: &str) -> AdminRequest {
    let schema = format!("keyspaces.moved.type = '{lattice_type}'");
    AdminRequest::MoveKeyspace { source: source.to_owned(), destination: "moved".to_owned(), schema }
}

fn wait_for_keyspace(script: &mut Script, node: NodeIndex, name: &str, condition: fn(&Keyspace) -> bool) {
    script.wait_until(|script| {
        script.cluster.get_replica(node).unwrap().get_schema().find_keyspace(name.as_bytes()).is_some_and(condition)
    });
}

fn build_fill(value: &str) -> Operation<'_> {
    Operation::Fill { index: 0, value: value.as_bytes() }
}

fn read_final(script: &mut Script, key: &str) -> Result<Answer, ErrorCode> {
    let query = Query::Final { key: key.as_bytes(), path: Path::ROOT, cursor: None, count: None };
    script.run_query(0, &query).map_err(|error| error.code)
}

/// Makes `rounds:1` final, and returns its final value.
fn seal_round(script: &mut Script) -> Result<Answer, ErrorCode> {
    assert_eq!(script.run_update(0, "rounds:1", build_fill("ada")), None);
    let expected = Ok(Answer::Final(FinalValue::List(vec![b"ada".to_vec()])));
    script.wait_until(|script| read_final(script, "rounds:1") == expected);
    expected
}

#[test]
fn backup_waits_for_the_copy_of_a_move_that_finishes_after_its_peers_have_reported() {
    run_scripts(&[4], &Settings::default(), |script| {
        for _ in 0..6 {
            let update = script.submit_scores(0, 4000);
            script.wait_for_acknowledgement(update);
        }
        script.wait_for_keys();
        script.cluster.submit_admin_request(0, build_move("best", "max"));
        wait_for_keyspace(script, 3, "moved", Keyspace::is_receiving_keys);
        // Without the report of n2, the backup begins 2 s after the other reports.
        script.cluster.network.stall_lane((2, 3), Lane::Control, script.cluster.get_time() + 3 * SECOND);
        let request = script.cluster.submit_admin_request(
            3,
            AdminRequest::BeginBackup { allow_incomplete: false, is_spanning_only: false, base_position: None },
        );
        script.wait_until(|script| script.get_status(3).key_count > script.key_count as u64);
        let stall_end = script.cluster.get_time() + 3 * SECOND;
        for link in list_links(&[0, 1, 2], &[3]) {
            for lane in [Lane::Broadcast, Lane::Repair] {
                script.cluster.network.stall_lane(link, lane, stall_end);
            }
        }
        wait_for_keyspace(script, 3, "best", |source| source.is_retired);
        assert!(script.get_status(3).key_count < script.key_count as u64);
        match script.wait_for_reply(request) {
            Reply::Admin(Ok(AdminResponse::BackupStarted { header, .. })) => {
                assert_eq!(BackupHeader::decode(&header.0).unwrap().key_count, script.key_count as u64)
            }
            Reply::Admin(Err(error)) => assert!(error.message.contains("the whole move"), "{error}"),
            reply => panic!("request {request} got {reply:?}"),
        }
        script.run_for(stall_end.saturating_sub(script.cluster.get_time()));
        let backup = download_backup(script, 3, false).unwrap();
        assert!(backup.header.create_store().unwrap().get_schema().find_keyspace(b"best").unwrap().is_retired);
        assert_eq!(backup.header.key_count, script.key_count as u64);
    });
}

#[test]
fn restored_cluster_finishes_a_move_and_accepts_the_replay() {
    run_scripts(&[3, 3], &Settings::default(), |script| {
        let final_value = seal_round(script);
        script.cluster.submit_admin_request(0, build_move("rounds", "slots(1)"));
        wait_for_keyspace(script, 0, "moved", Keyspace::is_receiving_keys);
        script.cut(&FIRST_REGION, &SECOND_REGION);
        let backup = download_backup(script, 0, true).unwrap();
        script.heal(&FIRST_REGION, &SECOND_REGION);
        restore_backup(script, &backup, ClusterId(2));
        script.run_admin_request(0, build_move("rounds", "slots(1)")).unwrap();
        assert_eq!(read_final(script, "moved:1"), final_value);
        assert_eq!(script.run_update(0, "moved:1", build_fill("bob")), Some(ErrorCode::Sealed));
        for value in ["ada", "bob"] {
            assert_eq!(script.run_update(0, "moved:2", build_fill(value)), None);
            script.run_for(SECOND);
        }
        script.run_admin_request(0, AdminRequest::AcceptLoss).unwrap();
        script.wait_until(|script| read_final(script, "moved:2") == Err(ErrorCode::Conflict));
    });
}

#[test]
fn restored_cluster_begins_a_move_and_accepts_the_replay_after_a_restart() {
    run_scripts(&[3, 3], &Settings::default(), |script| {
        let final_value = seal_round(script);
        let backup = download_backup(script, 0, true).unwrap();
        restore_backup(script, &backup, ClusterId(2));
        assert_eq!(script.run_update(0, "rounds:2", build_fill("ada")), None);
        script.run_admin_request(0, build_move("rounds", "slots(1)")).unwrap();
        stop_nodes(script, &FIRST_REGION);
        start_nodes(script, &FIRST_REGION);
        script.wait_until(|script| read_final(script, "moved:1") == final_value);
        script.wait_until(|script| script.run_update(0, "moved:2", build_fill("bob")).is_none());
        assert_eq!(script.run_update(0, "moved:1", build_fill("bob")), Some(ErrorCode::Sealed));
        assert_eq!(read_final(script, "moved:2"), Ok(Answer::Pending));
        script.run_admin_request(0, AdminRequest::AcceptLoss).unwrap();
        script.wait_until(|script| read_final(script, "moved:2") == Err(ErrorCode::Conflict));
    });
}

#[test]
fn restored_cluster_finishes_a_move_whose_race_has_undecided_positions() {
    run_scripts(&[3, 3], &Settings::default(), |script| {
        apply_schema(
            script,
            "keyspaces.best = { type = 'max', triggers.race = { at_least = 1, first = 900, groups = ['payer'] } }",
        );
        script.cluster.submit_admin_request(0, build_move("best", "max"));
        script.wait_until(|script| {
            script.submit_scores(0, 1);
            script.cluster.get_replica(0).unwrap().get_schema().find_keyspace(b"moved").is_some()
        });
        script.cut(&FIRST_REGION, &SECOND_REGION);
        let backup = download_backup(script, 0, true).unwrap();
        script.heal(&FIRST_REGION, &SECOND_REGION);
        restore_backup(script, &backup, ClusterId(2));
        assert!(script.get_status(0).closed_key_count > 0);
        script.run_admin_request(0, build_move("best", "max")).unwrap();
        assert_eq!(script.run_update(0, "moved:last", Operation::Max(1)), None);
        script.run_admin_request(0, AdminRequest::AcceptLoss).unwrap();
        script.wait_until(|script| list_event_keys(script, "race", "payer").is_some_and(|keys| !keys.is_empty()));
    });
}

#[test]
fn backup_of_a_restored_cluster_keeps_its_final_keys_before_every_region_has_started() {
    run_scripts(&[3], &Settings::default(), |script| {
        let final_value = seal_round(script);
        script.run_admin_request(0, build_move("rounds", "slots(1)")).unwrap();
        let backup = download_backup(script, 0, false).unwrap();
        backup.restore_cluster(&mut script.cluster, ClusterId(2), define_members(&[3, 3])).unwrap();
        start_nodes(script, &FIRST_REGION);
        script.run_for(4 * SECOND);
        assert_eq!(read_final(script, "moved:1"), final_value);
        let backup = download_backup(script, 0, true).unwrap();
        restore_backup(script, &backup, ClusterId(3));
        assert_eq!(script.run_update(0, "moved:1", build_fill("bob")), Some(ErrorCode::Sealed));
    });
}

#[test]
fn moved_keys_survive_the_loss_of_the_region_that_copied_them() {
    run_scripts(&[3, 3], &Settings { checkpoint_interval_ms: 3_600_000, ..Settings::default() }, |script| {
        let update = script.submit_scores(3, 10);
        script.wait_for_acknowledgement(update);
        script.run_for(3 * SECOND);
        script.cluster.submit_admin_request(3, build_move("best", "max"));
        SECOND_REGION.into_iter().for_each(|node| wait_for_keyspace(script, node, "best", |source| source.is_retired));
        // This update logs the catalog.
        assert_eq!(script.run_update(3, "rounds:1", build_fill("ada")), None);
        script.cluster.suspend_region_checks(0, true);
        stop_nodes(script, &SECOND_REGION);
        FIRST_REGION.into_iter().for_each(|node| script.destroy_node(node));
        SECOND_REGION.into_iter().for_each(|node| script.delete_remote_log(node));
        start_nodes(script, &SECOND_REGION);
        script.wait_until(|script| script.list_statuses().all(|status| status.key_count == 11));
        script.wait_until(|script| script.run_update(3, "moved:ada", Operation::Max(1)).is_none());
    });
}

#[test]
fn restored_cluster_cancels_a_retirement_and_accepts_the_replay() {
    run_scripts(&[3, 3], &Settings::default(), |script| {
        apply_schema(
            script,
            "keyspaces.best = { type = 'max', triggers.scored = { at_least = 1, groups = ['payer'] } }",
        );
        let retirement = AdminRequest::RetireKeyspace { keyspace: "best".to_owned(), discard_events: false };
        script.cluster.submit_admin_request(0, retirement.clone());
        wait_for_keyspace(script, 0, "best", |keyspace| keyspace.is_retiring);
        script.cut(&FIRST_REGION, &SECOND_REGION);
        let backup = download_backup(script, 0, true).unwrap();
        script.heal(&FIRST_REGION, &SECOND_REGION);
        restore_backup(script, &backup, ClusterId(2));
        script.run_for(2 * SECOND);
        let error = script.run_admin_request(1, retirement).unwrap_err();
        assert!(error.message.contains("accept-loss"), "{error}");
        assert_eq!(script.run_update(0, "best:ada", Operation::Max(1)), None);
        assert_eq!(list_event_keys(script, "scored", "payer").unwrap(), ["best:ada"]);
    });
}

#[test]
fn seal_that_has_taken_effect_is_not_reported_as_rejected_after_a_retirement() {
    run_scripts(&[3], &Settings::default(), |script| {
        let seal = script.cluster.submit_admin_request(2, AdminRequest::SealKeyspace { keyspace: "best".to_owned() });
        wait_for_keyspace(script, 2, "best", |keyspace| keyspace.seal_state != SealState::Open);
        wait_for_keyspace(script, 0, "best", |keyspace| keyspace.seal_state != SealState::Open);
        script.cut(&[2], &[0, 1]);
        script.run_for(1500 * MILLISECOND);
        let retirement = AdminRequest::RetireKeyspace { keyspace: "best".to_owned(), discard_events: true };
        script.run_admin_request(0, retirement).unwrap();
        script.heal(&[2], &[0, 1]);
        let Reply::Admin(result) = script.wait_for_reply(seal) else { panic!("request {seal} got no admin reply") };
        assert!(result.as_ref().err().is_none_or(|error| error.code == ErrorCode::Unknown), "{result:?}");
    });
}

/// Neither keyspace is sealable, so each region proposes a `BeginSeal`.
#[test]
fn seal_requests_in_a_partition_stop_updates_and_complete_after_their_conflict() {
    check_seals_in_partition("fastest", Operation::Min(2));
}

#[test]
fn seal_request_and_close_key_in_a_partition_stop_updates_and_complete_after_the_heal() {
    check_seals_in_partition("rounds", build_fill("late"));
}

/// The first region seals `best` while the second seals `second_keyspace`, which must then refuse `second_operation`.
fn check_seals_in_partition(second_keyspace: &str, second_operation: Operation<'_>) {
    run_scripts(&[3, 3], &Settings::default(), |script| {
        apply_schema(script, "keyspaces.fastest.type = 'min'");
        let seals = [(FIRST_REGION, "best", Operation::Max(2)), (SECOND_REGION, second_keyspace, second_operation)];
        assert_eq!(script.run_update(0, "best:ada", Operation::Max(1)), None);
        script.cut(&FIRST_REGION, &SECOND_REGION);
        for (region, keyspace, late_operation) in seals {
            let seal = AdminRequest::SealKeyspace { keyspace: keyspace.to_owned() };
            assert_eq!(script.run_admin_request(region[1], seal).unwrap_err().code, ErrorCode::Unknown);
            for node in region {
                assert_eq!(
                    script.run_update(node, &format!("{keyspace}:ada"), late_operation),
                    Some(ErrorCode::Refused)
                );
            }
        }

        script.heal(&FIRST_REGION, &SECOND_REGION);
        for (_, keyspace, late_operation) in seals {
            for node in 0..6 {
                wait_for_keyspace(script, node, keyspace, |keyspace| keyspace.seal_state == SealState::Sealed);
                assert_eq!(
                    script.run_update(node, &format!("{keyspace}:ada"), late_operation),
                    Some(ErrorCode::Sealed)
                );
            }
        }
        assert_eq!(read_final(script, "best:ada"), Ok(Answer::Final(FinalValue::Integer(1))));
    });
}

#[test]
fn move_is_cancelled_if_an_update_of_its_copy_exceeds_a_limit() {
    run_scripts(&[3], &Settings::default(), |script| {
        apply_schema(
            script,
            "keyspaces.best = { type = 'max', triggers.scored = { at_least = 1, groups = ['payer'] } }",
        );
        assert_eq!(script.run_update(0, "best:ada", Operation::Max(1)), None);
        let (key, mut packer) = (format!("{:x<MAX_KEY_BYTES$}", "best:"), UpdatePacker::default());
        let operation = Operation::FeedAck { trigger: "scored", group: "payer" };
        packer.push(&Update { key: key.as_bytes(), path: Path::ROOT, operation }).unwrap();
        let updates = Binary(packer.finish().as_bytes().clone());
        script.run_admin_request(0, AdminRequest::ImportBaseline { updates }).unwrap();
        script.run_admin_request(0, build_move("best", "max")).unwrap_err();
        assert_eq!(list_event_keys(script, "scored", "payer").unwrap(), ["best:ada"]);
    });
}

#[test]
fn seal_finishes_after_the_only_disk_with_a_reported_stream_is_lost() {
    run_scripts(&[3, 3], &Settings::default(), |script| {
        let (origin, mirrors) = (5, [3, 4]);
        stop_nodes(script, &[origin]);
        script.cluster.submit_admin_request(0, AdminRequest::SealKeyspace { keyspace: "best".to_owned() });
        wait_for_keyspace(script, 0, "best", Keyspace::is_sealing);
        script.run_for(2 * SECOND);

        // The barrier gets the report of `origin` only after that has opened a stream, which reaches neither mirror.
        script.cut(&FIRST_REGION, &[origin]);
        start_nodes(script, &[origin]);
        let deadline = script.cluster.get_time() + TIMEOUT;
        while script.cluster.get_replica(origin).unwrap().get_replicator().get_last_appended().is_none() {
            assert!(script.cluster.get_time() < deadline, "n{origin} opened no stream within {TIMEOUT} us");
            // Shorter than the delay of any link.
            script.run_for(40);
        }
        stop_nodes(script, &mirrors);
        script.heal(&FIRST_REGION, &[origin]);
        script.run_for(2 * SECOND);

        stop_nodes(script, &[origin]);
        wipe_disk(script, origin);
        start_nodes(script, &SECOND_REGION);
        wait_for_keyspace(script, 0, "best", |keyspace| !keyspace.is_sealing());
    });
}

#[test]
fn seal_and_move_finish_although_no_member_reaches_all_others() {
    run_scripts(&[3, 3], &Settings::default(), |script| {
        let update = script.submit_scores(0, 10);
        script.wait_for_acknowledgement(update);
        for (left, right) in [(0, 3), (0, 4), (1, 4), (2, 5)] {
            script.cut(&[left], &[right]);
        }
        script.run_for(3 * SECOND);
        for request in [AdminRequest::SealKeyspace { keyspace: "rounds".to_owned() }, build_move("best", "max")] {
            script.wait_until(|script| script.run_admin_request(1, request.clone()).is_ok());
        }
        wait_for_keyspace(script, 3, "rounds", |keyspace| keyspace.seal_state == SealState::Sealed);
        wait_for_keyspace(script, 3, "best", |source| source.is_retired);
    });
}

#[test]
fn cancellation_of_a_move_does_not_succeed_at_a_replica_that_lacks_its_start() {
    run_scripts(&[3, 4], &Settings::default(), |script| {
        let cancellation = AdminRequest::CancelMove { source: "best".to_owned() };
        script.run_admin_request(0, cancellation.clone()).unwrap();
        script.cluster.submit_admin_request(0, build_move("best", "max"));
        while script.get_status(0).closed_key_count == 0 {
            script.run_for(MILLISECOND);
        }
        script.cut(&FIRST_REGION, &[3, 4, 5, 6]);
        script.run_for(5 * SECOND);
        assert!(script.cluster.get_replica(0).unwrap().get_schema().find_keyspace(b"moved").is_none());
        assert_eq!(script.run_admin_request(0, cancellation).unwrap_err().code, ErrorCode::Unknown);
    });
}

#[test]
fn repeated_move_is_not_refused_while_its_first_proposal_is_undecided() {
    run_scripts(&[3, 3], &Settings::default(), |script| {
        let first_attempt = script.cluster.submit_admin_request(0, build_move("best", "max"));
        while script.get_status(0).closed_key_count == 0 {
            script.run_for(MILLISECOND);
        }
        script.cut(&FIRST_REGION, &SECOND_REGION);
        assert!(
            matches!(script.wait_for_reply(first_attempt), Reply::Admin(Err(error)) if error.code == ErrorCode::Unknown)
        );
        assert_eq!(script.run_admin_request(0, build_move("best", "max")).unwrap_err().code, ErrorCode::Unknown);
        assert_eq!(script.run_admin_request(1, build_move("best", "max")).unwrap_err().code, ErrorCode::Unknown);
        assert_eq!(script.run_admin_request(0, build_move("rounds", "slots(1)")).unwrap_err().code, ErrorCode::Refused);
        script.heal(&FIRST_REGION, &SECOND_REGION);
        wait_for_keyspace(script, 0, "best", |source| source.is_retired);
    });
}
