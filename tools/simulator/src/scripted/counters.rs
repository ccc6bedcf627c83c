//! Counter writers across restarts.

use latchdb_command::admin::{AdminRequest, AdminResponse, Redundancy};
use latchdb_command::{Dot, Operation, Path, Request, Update, UpdatePacker, WriterId};
use latchdb_replica::{RequestId, Settings};

use super::script::{Script, run_scripts};
use crate::cluster::{NodeIndex, Reply};
use crate::time::SECOND;

pub fn submit_increment(script: &mut Script, node: NodeIndex, dot: Dot) -> RequestId {
    let mut packer = UpdatePacker::default();
    packer
        .push(&Update { key: b"hits:a", path: Path::ROOT, operation: Operation::Increment { amount: 1, dot } })
        .unwrap();
    script.cluster.submit_request(node, Request::Updates(packer.finish()))
}

pub fn commit_increment(script: &mut Script, node: NodeIndex, dot: Dot) {
    let id = submit_increment(script, node, dot);
    script.wait_for_acknowledgement(id);
}

/// Adds the keyspace `hits`, and returns the first dot of a new writer of node 0.
pub fn create_counter_dot(script: &mut Script) -> Dot {
    let schema = "[keyspaces.hits]\ntype = \"counter\"\n".to_owned();
    script.run_admin_request(0, AdminRequest::ApplySchema { schema, backfill: None }).unwrap();
    let id = script.cluster.submit_admin_request(0, AdminRequest::CreateWriter);
    let Reply::Admin(Ok(AdminResponse::Writer { writer_id, .. })) = script.wait_for_reply(id) else {
        panic!("node 0 issued no writer")
    };
    Dot { writer_id: WriterId(writer_id.parse().unwrap()), sequence: 1 }
}

#[test]
fn retry_is_recognized_after_every_replica_restarts_from_a_checkpoint() {
    run_scripts(&[3], &Settings { checkpoint_interval_ms: 500, ..Settings::default() }, |script| {
        let dot = create_counter_dot(script);
        commit_increment(script, 0, dot);
        let digest = script.cluster.get_replica_mut(0).unwrap().compute_digest();
        script.run_for(3 * SECOND);
        (0..3).for_each(|node| script.restart_node(node));
        script.wait_until(|script| script.list_statuses().all(|status| status.is_ready));
        for node in 0..3 {
            commit_increment(script, node, dot);
            assert_eq!(script.cluster.get_replica_mut(node).unwrap().compute_digest(), digest);
        }
    });
}

#[test]
fn retry_is_acknowledged_without_an_alarm_while_an_unreachable_origin_commits() {
    run_scripts(&[3], &Settings::default(), |script| {
        let dot = create_counter_dot(script);
        commit_increment(script, 0, dot);
        script.cut(&[0], &[1]);
        script.run_for(4 * SECOND);
        for _ in 0..5 {
            let id = submit_increment(script, 0, dot);
            for _ in 0..400 {
                script.submit_scores(1, 1);
                script.run_for(SECOND / 100);
                assert_eq!(script.get_status(0).redundancy, Redundancy::TwoCopies);
            }
            script.wait_for_acknowledgement(id);
        }
    });
}
