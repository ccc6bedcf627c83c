//! What an export and a restored cluster derive from a backup.

use std::convert::Infallible;
use std::sync::Arc;

use latchdb_command::admin::{AdminRequest, AdminResponse};
use latchdb_command::{Answer, ClusterId, Dot, ErrorCode, FinalValue, Operation, Path, Query, RegionSet, WriterId};
use latchdb_replica::Settings;

use super::script::{Script, run_scripts};
use super::two_copies::{start_nodes, stop_nodes, wipe_disk};
use crate::backup::Backup;
use crate::cluster::{NodeIndex, Reply};
use crate::scenario::define_members;
use crate::time::SECOND;

const RESTORED_NODES: [NodeIndex; 6] = [0, 1, 2, 3, 4, 5];
const ADDED_NODES: [NodeIndex; 3] = [6, 7, 8];

pub fn apply_schema(script: &mut Script, schema: &str) {
    script.run_admin_request(0, AdminRequest::ApplySchema { schema: schema.to_owned(), backfill: Some(true) }).unwrap();
}

pub fn download_backup(script: &mut Script, node: NodeIndex, allow_incomplete: bool) -> Result<Backup, String> {
    let backup = Backup::download(script.cluster.get_time(), allow_incomplete, |request| {
        let id = script.cluster.submit_admin_request(node, request);
        let Reply::Admin(result) = script.wait_for_reply(id) else { panic!("request {id} got no admin reply") };
        Ok(result)
    });
    backup.unwrap()
}

fn take_backup(script: &mut Script) -> Backup {
    script.run_for(2 * SECOND);
    download_backup(script, 0, false).unwrap()
}

/// Replaces the cluster with one region of three replicas, and waits until they are ready.
pub fn restore_backup(script: &mut Script, backup: &Backup, cluster_id: ClusterId) {
    backup.restore_cluster(&mut script.cluster, cluster_id, define_members(&[3])).unwrap();
    start_nodes(script, &[0, 1, 2]);
    script.wait_until(|script| script.list_statuses().all(|status| status.is_ready));
}

/// Returns `None` while the feed cannot be read.
pub fn list_event_keys(script: &mut Script, trigger: &str, group: &str) -> Option<Vec<String>> {
    let query = Query::Feed { trigger, group, shard_index: 0, shard_count: 1, cursor: b"", count: 9 };
    let Ok(Answer::Feed { events, .. }) = script.run_query(0, &query) else { return None };
    Some(events.into_iter().map(|event| String::from_utf8(event.key).unwrap()).collect())
}

/// Restores a backup as two regions. Then adds a third, which serves before it has reached them.
fn restore_and_add_isolated_region(script: &mut Script) {
    take_backup(script).restore_cluster(&mut script.cluster, ClusterId(2), define_members(&[3, 3])).unwrap();
    start_nodes(script, &RESTORED_NODES);
    let replicas = define_members(&[3, 3, 3]).split_off(RESTORED_NODES.len());
    let addition = AdminRequest::AddReplicas { replicas: replicas.clone() };
    script.wait_until(|script| script.run_admin_request(0, addition.clone()).is_ok());
    let join_catalog = script.cluster.get_replica(0).unwrap().encode_join_catalog();
    script.cluster.add_nodes(replicas, &join_catalog);
    script.cut(&RESTORED_NODES, &ADDED_NODES);
    start_nodes(script, &ADDED_NODES);
    script.wait_until(|script| {
        script
            .get_status(ADDED_NODES[0])
            .refusal_reason
            .is_some_and(|reason| reason.contains("not yet reached another region"))
    });
}

/// Connects the added region to one restored region after the other. `key` must be pending until it is `expected`.
/// Calls `check_pending_key` after each pending answer.
fn check_final_value(script: &mut Script, key: &str, expected: i64, mut check_pending_key: impl FnMut(&mut Script)) {
    let query = Query::Final { key: key.as_bytes(), path: Path::ROOT, cursor: None, count: None };
    let mut is_final = |script: &mut Script| {
        let answer = script.run_query(ADDED_NODES[0], &query).unwrap();
        assert!([Answer::Pending, Answer::Final(FinalValue::Integer(expected))].contains(&answer), "{answer:?}");
        if answer == Answer::Pending {
            check_pending_key(script);
        }
        answer != Answer::Pending
    };
    assert!(!is_final(script));
    script.heal(&RESTORED_NODES[3..], &ADDED_NODES);
    (0..500).for_each(|_| _ = is_final(script));
    script.heal(&RESTORED_NODES[..3], &ADDED_NODES);
    script.wait_until(is_final);
}

#[test]
fn omitted_home_of_sealed_rounds_cannot_be_added_as_a_region() {
    run_scripts(&[3, 3], &Settings::default(), |script| {
        apply_schema(script, "keyspaces.duels = { type = 'slots(1)', home_region = 'r1' }");
        script.run_admin_request(0, AdminRequest::SealKeyspace { keyspace: "duels".to_owned() }).unwrap();
        let backup = take_backup(script);
        restore_backup(script, &backup, ClusterId(2));
        let build_addition =
            |region_sizes| AdminRequest::AddReplicas { replicas: define_members(region_sizes).split_off(3) };
        let error = script.run_admin_request(0, build_addition(&[3, 3])).unwrap_err();
        assert!(error.message.contains("use another region name"), "{error}");
        script.run_admin_request(0, build_addition(&[3, 0, 3])).unwrap();
    });
}

#[test]
fn sealed_keyspace_is_pending_at_a_replica_that_lacks_the_restored_keys() {
    run_scripts(&[3], &Settings::default(), |script| {
        apply_schema(script, "keyspaces.season.type = 'max'");
        assert_eq!(script.run_update(0, "season:ada", Operation::Max(7)), None);
        script.run_admin_request(0, AdminRequest::SealKeyspace { keyspace: "season".to_owned() }).unwrap();
        restore_and_add_isolated_region(script);
        let mut error_codes = Vec::new();
        check_final_value(script, "season:ada", 7, |script| {
            // Until the region is admitted, it refuses the updates of every keyspace.
            if script.run_update(ADDED_NODES[0], "best:ada", Operation::Max(1)).is_none() {
                error_codes.push(script.run_update(ADDED_NODES[0], "season:ada", Operation::Max(8)));
            }
        });
        assert!(!error_codes.is_empty(), "the replica accepted no update while season:ada was pending");
        assert!(error_codes.iter().all(Option::is_some), "{error_codes:?}");
    });
}

#[test]
fn restored_counter_is_complete_at_a_replica_that_has_only_its_home_region() {
    run_scripts(&[3, 3], &Settings::default(), |script| {
        apply_schema(script, "keyspaces.spend = { type = 'counter', sealable = true, home_region = 'r1' }");
        let id = script.cluster.submit_admin_request(3, AdminRequest::CreateWriter);
        let Reply::Admin(Ok(AdminResponse::Writer { writer_id, .. })) = script.wait_for_reply(id) else {
            panic!("node 3 issued no writer")
        };
        let dot = Dot { writer_id: WriterId(writer_id.parse().unwrap()), sequence: 1 };
        for operation in [Operation::Increment { amount: 7, dot }, Operation::Seal] {
            assert_eq!(script.run_update(3, "spend:ada", operation), None);
        }
        restore_and_add_isolated_region(script);
        check_final_value(script, "spend:ada", 7, |_| {});
    });
}

#[test]
fn old_event_is_withheld_at_a_replica_that_lacks_the_restored_acknowledgements() {
    run_scripts(&[3], &Settings::default(), |script| {
        assert_eq!(script.run_update(0, "best:ada", Operation::Max(1)), None);
        let schema =
            "keyspaces.best = { type = 'max', triggers.scored = { at_least = 1, groups = ['late'] } }".to_owned();
        script.run_admin_request(0, AdminRequest::ApplySchema { schema, backfill: Some(false) }).unwrap();
        restore_and_add_isolated_region(script);
        assert_eq!(script.run_update(ADDED_NODES[0], "best:ada", Operation::Max(2)), Some(ErrorCode::Refused));
        let query =
            Query::Feed { trigger: "scored", group: "late", shard_index: 0, shard_count: 1, cursor: b"", count: 9 };
        let count_events = |script: &mut Script| match script.run_query(ADDED_NODES[0], &query) {
            Ok(Answer::Feed { events, .. }) => Some(events.len()),
            _ => None,
        };
        assert_eq!(count_events(script), None);
        script.heal(&RESTORED_NODES, &ADDED_NODES);
        script.wait_until(|script| script.run_update(ADDED_NODES[0], "best:ada", Operation::Max(2)).is_none());
        script.wait_until(|script| count_events(script) == Some(0));
    });
}

#[test]
fn export_has_the_position_of_every_winner_of_a_large_race() {
    run_scripts(&[3], &Settings::default(), |script| {
        apply_schema(
            script,
            "keyspaces.best = { type = 'max', triggers.race = { at_least = 1, first = 900, groups = ['payer'] } }",
        );
        let update = script.submit_scores(0, 1000);
        script.wait_for_acknowledgement(update);
        let Backup { header, chunks, .. } = take_backup(script);
        let mut store = header.create_store().unwrap();
        chunks.iter().for_each(|chunk| store.install_chunk(&chunk.0, RegionSet::ALL).unwrap());
        header.apply_finality(&mut store);
        let mut positions = Vec::new();
        let Ok(()) = store.visit_keys::<Infallible>(store.get_schema().find_keyspace(b"best").unwrap(), |key| {
            positions.extend(key.positions.iter().map(|&(_, position)| position));
            Ok(())
        });
        positions.sort_unstable();
        assert!(positions.iter().copied().eq(1..=900), "the export has {} positions", positions.len());
    });
}

#[test]
fn backup_fails_if_a_restarted_holder_may_have_an_old_disk_and_the_other_one_is_down() {
    run_scripts(&[3], &Settings::default(), |script| {
        script.cut(&[2], &[0, 1]);
        script.run_for(3 * SECOND);
        let old_disk = Arc::new(script.cluster.get_node(1).disk.clone_disk());
        assert_eq!(script.run_update(0, "best:ada", Operation::Max(1)), None);
        stop_nodes(script, &[0, 1]);
        script.cluster.damage_disk(1, |disk| *disk = old_disk);
        script.run_for(3 * SECOND);
        script.heal(&[2], &[0, 1]);
        start_nodes(script, &[1]);
        script.run_for(3 * SECOND);
        let reason = download_backup(script, 2, false).err().expect("the backup lacks best:ada");
        assert!(reason.contains("the logs of n0 are unreachable"), "{reason}");
        assert!(download_backup(script, 2, true).unwrap().header.omission.is_some());

        start_nodes(script, &[0]);
        script.run_for(3 * SECOND);
        assert_eq!(download_backup(script, 2, false).unwrap().header.key_count, 1);
    });
}

#[test]
fn restarted_holder_does_not_replace_the_log_of_a_stopped_one_that_it_has_surveyed() {
    run_scripts(&[3], &Settings::default(), |script| {
        script.cut(&[2], &[0, 1]);
        stop_nodes(script, &[0, 1]);
        start_nodes(script, &[0, 1]);
        script.run_for(8 * SECOND);
        stop_nodes(script, &[0]);
        script.heal(&[2], &[0, 1]);
        script.run_for(3 * SECOND);
        let reason = download_backup(script, 2, false).err().expect("the earlier streams of n0 cannot be closed");
        assert!(reason.contains("the logs of n0 are unreachable"), "{reason}");
    });
}

#[test]
fn backup_needs_no_third_holder_while_two_have_not_restarted() {
    run_scripts(&[3], &Settings::default(), |script| {
        assert_eq!(script.run_update(0, "best:ada", Operation::Max(1)), None);
        stop_nodes(script, &[0]);
        assert_eq!(download_backup(script, 2, false).unwrap().header.key_count, 1);
    });
}

#[test]
fn restored_group_without_backfill_gets_the_new_event_of_a_key_in_an_undecided_batch() {
    run_scripts(&[3], &Settings::default(), |script| {
        assert_eq!(script.run_update(0, "best:old", Operation::Max(1)), None);
        stop_nodes(script, &[2]);
        script.run_for(2 * SECOND);
        let schema =
            "keyspaces.best = { type = 'max', triggers.scored = { at_least = 1, groups = ['late'] } }".to_owned();
        script.run_admin_request(0, AdminRequest::ApplySchema { schema, backfill: Some(false) }).unwrap_err();
        assert_eq!(script.run_update(0, "best:ada", Operation::Max(1)), None);
        script.run_for(2 * SECOND);
        assert_eq!(script.run_update(0, "best:ada", Operation::Max(2)), None);
        stop_nodes(script, &[0, 1]);
        start_nodes(script, &[0, 1]);
        script.run_for(5 * SECOND);
        let backup = download_backup(script, 0, true).unwrap();
        restore_backup(script, &backup, ClusterId(2));
        script.wait_until(|script| list_event_keys(script, "scored", "late").is_some());
        assert_eq!(list_event_keys(script, "scored", "late").unwrap(), ["best:ada"]);
    });
}

#[test]
fn backup_fails_if_only_a_stopped_member_and_an_old_disk_may_have_known_a_stream() {
    run_scripts(&[6], &Settings::default(), |script| {
        let (pair, others) = ([4, 5], [0, 1, 2, 3]);
        let old_disk = Arc::new(script.cluster.get_node(5).disk.clone_disk());
        script.isolate_pair(pair, &others);
        assert_eq!(script.run_update(4, "best:ada", Operation::Max(1)), None);
        stop_nodes(script, &pair);
        script.cluster.damage_disk(5, |disk| *disk = old_disk);
        script.run_for(3 * SECOND);
        script.heal(&pair, &others);
        start_nodes(script, &[5]);
        script.run_for(5 * SECOND);
        let reason = download_backup(script, 0, false).err().expect("the backup lacks best:ada");
        assert!(reason.contains("the logs of n4 are unreachable"), "{reason}");

        start_nodes(script, &[4]);
        script.run_for(5 * SECOND);
        stop_nodes(script, &[4]);
        assert_eq!(download_backup(script, 0, false).unwrap().header.key_count, 1);
    });
}

#[test]
fn backup_fails_if_every_disk_is_empty() {
    run_scripts(&[3], &Settings::default(), |script| {
        assert_eq!(script.run_update(0, "best:ada", Operation::Max(1)), None);
        script.cluster.suspend_region_checks(0, true);
        stop_nodes(script, &[0, 1, 2]);
        (0..3).for_each(|node| wipe_disk(script, node));
        start_nodes(script, &[0, 1, 2]);
        script.run_for(3 * SECOND);
        let reason = download_backup(script, 0, false).err().expect("the backup lacks best:ada");
        assert!(reason.contains("has no data"), "{reason}");
    });
}
