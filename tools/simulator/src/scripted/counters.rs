//! Counter writers across restarts.

use latchdb_command::admin::{AdminRequest, AdminResponse, Redundancy};
use latchdb_command::{
    Answer, Dot, ErrorCode, Operation, Path, Query, RegionId, Request, ResponseBody, Update, UpdatePacker, WriterId,
};
use latchdb_replica::{RequestId, Settings};

use super::script::{Script, run_scripts};
use super::two_copies::write_scores;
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
    create_dot(script, 0)
}

pub fn create_dot(script: &mut Script, node: NodeIndex) -> Dot {
    let id = script.cluster.submit_admin_request(node, AdminRequest::CreateWriter);
    let Reply::Admin(Ok(AdminResponse::Writer { writer_id, .. })) = script.wait_for_reply(id) else {
        panic!("node {node} issued no writer")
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

/// Adds `hits` with the first region, of six, as its home, and cuts off two holders of the stream that owns its aliases.
/// Returns those two, and the other nodes.
fn stall_alias_owner(script: &mut Script, holder_indexes: [usize; 2]) -> ([NodeIndex; 2], Vec<NodeIndex>) {
    let schema = "keyspaces.hits = { type = 'counter', home_region = 'r0', progress_cap = 10 }".to_owned();
    script.run_admin_request(0, AdminRequest::ApplySchema { schema, backfill: None }).unwrap();
    let replicator = script.cluster.get_replica(0).unwrap().get_replicator();
    let (table, genesis) = (replicator.get_table(), replicator.get_membership().get_genesis_descriptor(RegionId(0)));
    let owner = table.get_stream(table.find_open_successor(genesis.stream).unwrap()).unwrap().descriptor;
    let pair = holder_indexes.map(|index| NodeIndex::from(owner.holders[index].replica.0));
    let others = Vec::from_iter((0..9).filter(|node| !pair.contains(node)));
    script.cut(&pair, &others);
    script.run_for(4 * SECOND);
    write_scores(script, 6, 1);
    script.run_for(SECOND);
    (pair, others)
}

fn assert_hit_count(script: &mut Script, expected: i64) {
    script.run_for(2 * SECOND);
    let answer = script.run_query(6, &Query::Progress { key: b"hits:a", path: Path::ROOT });
    assert_eq!(answer, Ok(Answer::Progress(expected)));
}

#[test]
fn new_writer_of_another_region_counts_once_while_the_owner_of_aliases_is_stalled() {
    for holder_indexes in [[0, 1], [1, 2]] {
        run_scripts(&[6, 3], &Settings { checkpoint_interval_ms: 500, ..Settings::default() }, |script| {
            let (pair, others) = stall_alias_owner(script, holder_indexes);
            let [used_dot, unused_dot] = [6, 7].map(|node| create_dot(script, node));
            commit_increment(script, 6, used_dot);
            script.heal(&pair, &others);
            script.run_for(3 * SECOND);
            for node in 0..6 {
                script.restart_node(node);
                script.wait_until(|script| script.list_statuses().all(|status| status.is_ready));
                script.run_for(SECOND);
            }
            for (node, dot) in (0..7).flat_map(|node| [(node, used_dot), (node, unused_dot)]) {
                commit_increment(script, node, dot);
            }
            assert_hit_count(script, 2);
        });
    }
}

#[test]
fn only_the_alias_stream_of_a_writer_registers_its_alias() {
    run_scripts(&[6, 3], &Settings { checkpoint_interval_ms: 500, ..Settings::default() }, |script| {
        let (pair, others) = stall_alias_owner(script, [0, 1]);
        let dot = create_dot(script, 6);
        script.heal(&pair, &others);
        script.run_for(3 * SECOND);
        // This replica then has the writer from its checkpoint.
        script.restart_node(pair[0]);
        script.wait_until(|script| script.list_statuses().all(|status| status.is_ready));
        script.run_for(SECOND);
        for id in [0, 1, 2, 3, 4, 5].map(|node| submit_increment(script, node, dot)) {
            script.wait_for_acknowledgement(id);
        }
        assert_hit_count(script, 1);
    });
}

#[test]
fn retry_at_the_destination_of_a_move_counts_once_while_its_first_attempt_is_in_a_bulk_backlog() {
    run_scripts(&[3, 3], &Settings::default(), |script| {
        let dot = create_counter_dot(script);
        let replicator = script.cluster.get_replica(3).unwrap().get_replicator();
        let genesis = replicator.get_membership().get_genesis_descriptor(RegionId(1));
        let owner = NodeIndex::from(replicator.get_table().find_open_successor(genesis.stream).unwrap().get_origin().0);
        script.cluster.pause_bulk_joins(owner, true);
        commit_increment(script, 0, dot);
        let schema = "keyspaces.moved = { type = 'counter', home_region = 'r1', progress_cap = 10 }".to_owned();
        let request = AdminRequest::MoveKeyspace { source: "hits".to_owned(), destination: "moved".to_owned(), schema };
        script.wait_until(|script| script.run_admin_request(0, request.clone()).is_ok());
        script.run_for(SECOND);

        let retry = Operation::Increment { amount: 1, dot };
        assert_eq!(script.run_update(0, "moved:a", retry), Some(ErrorCode::Refused));
        script.cluster.pause_bulk_joins(owner, false);
        assert_eq!(script.run_update(0, "moved:a", retry), Some(ErrorCode::Duplicate));
        let next = Operation::Increment { amount: 1, dot: Dot { sequence: 2, ..dot } };
        assert_eq!(script.run_update(0, "moved:a", next), None);
        let answer = script.run_query(owner, &Query::Progress { key: b"moved:a", path: Path::ROOT });
        assert_eq!(answer, Ok(Answer::Progress(2)));
    });
}

/// Each sync takes 2 s on average, so a report that waits for two would mostly outlast the request.
#[test]
fn retry_is_acknowledged_although_syncs_take_seconds() {
    run_scripts(&[3], &Settings::default(), |script| {
        let dot = create_counter_dot(script);
        commit_increment(script, 0, dot);
        (0..3).for_each(|node| script.cluster.get_node_mut(node).max_disk_latency = 4 * SECOND);
        let run_load = |script: &mut Script| {
            (0..3).for_each(|node| _ = script.submit_scores(node, 1));
            script.run_for(SECOND / 2);
        };
        (0..20).for_each(|_| run_load(script));
        let replies = [(); 10].map(|()| {
            let id = submit_increment(script, 0, dot);
            while !script.has_reply(id) {
                run_load(script);
            }
            match script.wait_for_response(id).body {
                ResponseBody::Updates { failures } => failures.first().map(|(_, error)| error.code),
                body => panic!("the retry got {body:?}"),
            }
        });
        // A full commit window can still make an update wait too long for its validation.
        let count_replies = |expected| replies.iter().filter(|&&reply| reply == expected).count();
        assert!(count_replies(None) >= 5 && count_replies(Some(ErrorCode::Unknown)) <= 2, "{replies:?}");
    });
}
