//! What an export and a restored cluster derive from a backup.

use std::convert::Infallible;

use latchdb_command::admin::{AdminRequest, AdminResponse};
use latchdb_command::{Answer, ClusterId, Dot, FinalValue, Operation, Path, Query, RegionSet, WriterId};
use latchdb_replica::Settings;

use super::script::{Script, run_scripts};
use super::two_copies::start_nodes;
use crate::backup::Backup;
use crate::cluster::{NodeIndex, Reply};
use crate::scenario::define_members;
use crate::time::SECOND;

const RESTORED_NODES: [NodeIndex; 6] = [0, 1, 2, 3, 4, 5];
const ADDED_NODES: [NodeIndex; 3] = [6, 7, 8];

fn apply_schema(script: &mut Script, schema: &str) {
    script.run_admin_request(0, AdminRequest::ApplySchema { schema: schema.to_owned(), backfill: Some(true) }).unwrap();
}

fn take_backup(script: &mut Script) -> Backup {
    script.run_for(2 * SECOND);
    let backup = Backup::download(script.cluster.get_time(), |request| {
        let id = script.cluster.submit_admin_request(0, request);
        let Reply::Admin(result) = script.wait_for_reply(id) else { panic!("request {id} got no admin reply") };
        Ok(result)
    });
    backup.unwrap().unwrap()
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
    script.wait_until(|script| script.run_update(ADDED_NODES[0], "best:ada", Operation::Max(1)).is_none());
}

/// Connects the added region to one restored region after the other. `key` must be pending until it is `expected`.
fn check_final_value(script: &mut Script, key: &str, expected: i64) {
    let query = Query::Final { key: key.as_bytes(), path: Path::ROOT, cursor: None, count: None };
    let is_final = |script: &mut Script| {
        let answer = script.run_query(ADDED_NODES[0], &query).unwrap();
        assert!([Answer::Pending, Answer::Final(FinalValue::Integer(expected))].contains(&answer), "{answer:?}");
        answer != Answer::Pending
    };
    assert!(!is_final(script));
    script.heal(&RESTORED_NODES[3..], &ADDED_NODES);
    (0..500).for_each(|_| _ = is_final(script));
    script.heal(&RESTORED_NODES[..3], &ADDED_NODES);
    script.wait_until(is_final);
}

#[test]
fn sealed_keyspace_is_pending_at_a_replica_that_lacks_the_restored_keys() {
    run_scripts(&[3], &Settings::default(), |script| {
        apply_schema(script, "keyspaces.season.type = 'max'");
        assert_eq!(script.run_update(0, "season:ada", Operation::Max(7)), None);
        script.run_admin_request(0, AdminRequest::SealKeyspace { keyspace: "season".to_owned() }).unwrap();
        restore_and_add_isolated_region(script);
        assert!(script.run_update(ADDED_NODES[0], "season:ada", Operation::Max(8)).is_some());
        check_final_value(script, "season:ada", 7);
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
        check_final_value(script, "spend:ada", 7);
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
        assert_eq!(script.run_update(ADDED_NODES[0], "best:ada", Operation::Max(2)), None);
        let query =
            Query::Feed { trigger: "scored", group: "late", shard_index: 0, shard_count: 1, cursor: b"", count: 9 };
        let count_events = |script: &mut Script| match script.run_query(ADDED_NODES[0], &query) {
            Ok(Answer::Feed { events, .. }) => Some(events.len()),
            _ => None,
        };
        assert_eq!(count_events(script), None);
        script.heal(&RESTORED_NODES, &ADDED_NODES);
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
