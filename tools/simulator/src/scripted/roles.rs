//! Origins and learners. In a region of 12, node `index` is in failure group `index % 3`.

mod heals;
mod remote_lag;
mod stalls;

use latchdb_command::admin::{AdminRequest, AdminResponse};
use latchdb_command::{
    Dot, ErrorCode, Operation, Path, Query, QueryPacker, RegionId, Request, ResponseBody, Update, UpdatePacker,
    WriterId,
};
use latchdb_replica::{RequestId, Settings};

use super::script::{Script, run_scripts};
use crate::cluster::{NodeIndex, Reply, StopKind};
use crate::time::{MILLISECOND, Micros, SECOND};

/// Returns the origin of each open stream of the first region, as `observer` has applied them.
fn list_stream_origins(script: &Script, observer: NodeIndex) -> Vec<u16> {
    let table = script.cluster.get_replica(observer).unwrap().get_replicator().get_table();
    let mut origins =
        Vec::from_iter(table.list_open_streams(RegionId(0)).map(|state| state.descriptor.stream.get_origin().0));
    origins.sort_unstable();
    origins
}

fn wait_for_error_code(script: &mut Script, id: RequestId) -> Option<ErrorCode> {
    match script.wait_for_response(id).body {
        ResponseBody::Updates { failures } => failures.first().map(|failure| failure.1.code),
        ResponseBody::Failed(error) => Some(error.code),
        body => panic!("an update got {body:?}"),
    }
}

fn write_score(script: &mut Script, node: NodeIndex) -> Option<ErrorCode> {
    let id = script.submit_scores(node, 1);
    wait_for_error_code(script, id)
}

fn add_counter_keyspace(script: &mut Script, node: NodeIndex) {
    let schema = "[keyspaces.hits]\ntype = \"counter\"\n".to_owned();
    script.run_admin_request(node, AdminRequest::ApplySchema { schema, backfill: None }).unwrap();
    script.run_for(SECOND);
}

fn create_writer(script: &mut Script, node: NodeIndex) -> WriterId {
    let id = script.cluster.submit_admin_request(node, AdminRequest::CreateWriter);
    match script.wait_for_reply(id) {
        Reply::Admin(Ok(AdminResponse::Writer { writer_id, .. })) => WriterId(writer_id.parse().unwrap()),
        reply => panic!("node {node} issued no writer: {reply:?}"),
    }
}

fn write_increment(script: &mut Script, node: NodeIndex, writer_id: WriterId, sequence: u64) -> Option<ErrorCode> {
    let (mut packer, operation) =
        (UpdatePacker::default(), Operation::Increment { amount: 1, dot: Dot { writer_id, sequence } });
    packer.push(&Update { key: b"hits:a", path: Path::ROOT, operation }).unwrap();
    let id = script.cluster.submit_request(node, Request::Updates(packer.finish()));
    wait_for_error_code(script, id)
}

#[test]
fn learners_accept_every_kind_of_update_without_a_stream() {
    run_scripts(&[12], &Settings::default(), |script| {
        add_counter_keyspace(script, 11);
        let writer_id = create_writer(script, 10);
        for node in 0..12 {
            assert_eq!(write_increment(script, node, writer_id, 1 + node as u64), None);
            script.time_seal(node);
        }
        let invented_id = WriterId::new(latchdb_command::ReplicaId(9), 7);
        for node in [0, 1, 9, 10] {
            assert_eq!(write_increment(script, node, invented_id, 1), Some(ErrorCode::Expired));
        }
        assert_eq!(list_stream_origins(script, 11), [0, 1, 2, 3, 4, 5]);
    });
}

#[test]
fn failed_origin_is_replaced_and_returns_as_a_learner() {
    for is_restarted in [true, false] {
        run_scripts(&[12], &Settings::default(), |script| {
            let others = Vec::from_iter(1..12);
            add_counter_keyspace(script, 0);
            let writer_id = create_writer(script, 0);
            match is_restarted {
                true => script.cluster.stop_process(0, StopKind::PowerLoss).unwrap(),
                false => script.cut(&[0], &others),
            }
            script.run_for(600 * MILLISECOND);
            // Its learners have moved to another origin before its failure timeout.
            [6, 9].into_iter().for_each(|node| assert_eq!(write_score(script, node), None));
            script.wait_until(|script| list_stream_origins(script, 11) == [1, 2, 3, 4, 5, 6]);
            script.run_for(2 * SECOND);
            match is_restarted {
                true => script.cluster.start_process(0, 0).unwrap(),
                false => script.heal(&[0], &others),
            }
            script.run_for(4 * SECOND);
            assert_eq!(write_increment(script, 0, writer_id, 1), None);
            assert_eq!(script.get_status(11).members[0].lag_ms, 0);
            assert_eq!(list_stream_origins(script, 11), [1, 2, 3, 4, 5, 6]);
        });
    }
}

#[test]
fn increments_of_a_failure_group_that_has_lost_power_count_before_its_failure_timeout() {
    run_scripts(&[12], &Settings::default(), |script| {
        add_counter_keyspace(script, 0);
        let writer_ids = [0, 3].map(|node| create_writer(script, node));
        let failed_at = script.cluster.get_time();
        [0, 3, 6, 9].into_iter().for_each(|node| script.cluster.stop_process(node, StopKind::PowerLoss).unwrap());
        assert_eq!(write_score(script, 1), None);
        for writer_id in writer_ids {
            script.wait_until(|script| write_increment(script, 2, writer_id, 1).is_none());
        }
        let duration = script.cluster.get_time() - failed_at;
        println!("both increments have counted after {duration} us");
        assert!(duration < 700 * MILLISECOND);
    });
}

#[test]
fn two_learners_that_are_cut_off_become_origins_until_the_heal() {
    run_scripts(&[18], &Settings::default(), |script| {
        add_counter_keyspace(script, 0);
        let (pair, others) = ([16, 17], Vec::from_iter(0..16));
        let cut_at = script.cluster.get_time();
        script.cut(&pair, &others);
        assert_eq!(write_score(script, 16), Some(ErrorCode::Unknown));
        assert!(script.cluster.get_time() < cut_at + 1500 * MILLISECOND);
        for node in pair {
            script.wait_until(|script| write_score(script, node).is_none());
            let writer_id = create_writer(script, node);
            assert_eq!(write_increment(script, node, writer_id, 1), None);
        }
        let duration = script.cluster.get_time() - cut_at;
        println!("both accept increments after {duration} us");
        assert!(duration < 3 * SECOND);
        script.heal(&pair, &others);
        script.run_for(5 * SECOND);
        assert_eq!(list_stream_origins(script, 16), [0, 1, 2, 3, 4, 5]);
    });
}

#[test]
fn update_at_an_origin_that_was_just_cut_off_ends_as_unknown() {
    run_scripts(&[3], &Settings::default(), |script| {
        let cut_at = script.cluster.get_time();
        script.cut(&[0], &[1, 2]);
        assert_eq!(write_score(script, 0), Some(ErrorCode::Unknown));
        assert!(script.cluster.get_time() < cut_at + 1500 * MILLISECOND);
    });
}

#[test]
fn token_of_two_large_regions_names_only_their_origins() {
    run_scripts(&[30, 30], &Settings::default(), |script| {
        let id = script.submit_scores(29, 1);
        let token = script.wait_for_acknowledgement(id);
        println!("{} streams in {} bytes", token.frontier.get_positions().len(), token.format_text().len());
        assert!(token.format_text().len() < 400);
    });
}

#[test]
fn origin_with_slow_syncs_forwards_until_they_are_fast_again() {
    for disk_latency in [400 * MILLISECOND, 8 * SECOND] {
        run_scripts(&[3], &Settings::default(), |script| {
            let normal_latency = std::mem::replace(&mut script.cluster.get_node_mut(1).max_disk_latency, disk_latency);
            script.wait_until(|script| {
                script.submit_round(0);
                list_stream_origins(script, 0) == [0, 2] && !script.get_status(1).alarms.is_empty()
            });
            script.run_for(SECOND);
            assert!(script.get_status(0).restart_blocker.is_some());
            (0..3).for_each(|node| assert!(script.time_seal(node) < 100 * MILLISECOND));
            script.cluster.get_node_mut(1).max_disk_latency = normal_latency;
            script.run_for(20 * SECOND);
            script.wait_until(|script| list_stream_origins(script, 0) == [0, 1, 2]);
            assert!(script.list_statuses().all(|status| status.alarms.is_empty() && status.restart_blocker.is_none()));
        });
    }
}

#[test]
fn origin_that_is_paused_most_of_the_time_stops_delaying_seals() {
    run_scripts(&[3], &Settings::default(), |script| {
        for pause_index in 0..16 {
            let resume_time = script.cluster.get_time() + 600 * MILLISECOND;
            script.cluster.pause_process(1, 600 * MILLISECOND);
            if pause_index >= 10 {
                assert!(script.time_seal(0) < 100 * MILLISECOND);
            }
            script.run_for(resume_time + 50 * MILLISECOND - script.cluster.get_time());
        }
    });
}

#[test]
fn learner_rejects_an_unknown_keyspace_only_while_it_reaches_its_origin() {
    run_scripts(&[9], &Settings::default(), |script| {
        for (unreachable_nodes, expected) in [(0..0, ErrorCode::Malformed), (0..8, ErrorCode::Lagging)] {
            script.cut(&[8], &Vec::from_iter(unreachable_nodes));
            let mut packer = QueryPacker::default();
            packer.push(&Query::Progress { key: b"typo:a", path: Path::ROOT }).unwrap();
            let id = script
                .cluster
                .submit_request(8, Request::Queries { queries: packer.finish(), after: None, wait_ms: 0 });
            let ResponseBody::Queries(results) = script.wait_for_response(id).body else {
                panic!("the request failed")
            };
            assert_eq!(results[0].as_ref().unwrap_err().code, expected);
        }
    });
}

const BUSY_TURN: Micros = 30 * MILLISECOND;

/// Runs for `duration` with updates at node 2, while each message waits about `turn_duration` at the selected nodes.
fn run_under_load(
    script: &mut Script,
    duration: Micros,
    turn_duration: Micros,
    select_nodes: impl Fn(&Script) -> Vec<u16>,
) {
    for _ in 0..duration / turn_duration {
        select_nodes(script).into_iter().for_each(|node| script.cluster.pause_process(node.into(), turn_duration));
        script.submit_scores(2, 1);
        script.run_for(turn_duration + 100);
    }
}

#[test]
fn one_busy_origin_changes_no_role_unless_a_failure_group_is_lost() {
    run_scripts(&[18], &Settings::default(), |script| {
        script.run_for(10 * SECOND);
        run_under_load(script, 4 * SECOND, BUSY_TURN, |_| vec![1]);
        assert_eq!(list_stream_origins(script, 17), [0, 1, 2, 3, 4, 5]);
        (0..18).step_by(3).for_each(|node| script.cluster.stop_process(node, StopKind::PowerLoss).unwrap());
        run_under_load(script, 4 * SECOND, BUSY_TURN, |_| vec![1]);
        assert_eq!(list_stream_origins(script, 17), [1, 2, 4, 5, 7, 8]);
    });
}

#[test]
fn stream_of_a_demoted_origin_is_closed_within_a_few_timer_runs() {
    run_scripts(&[3], &Settings::default(), |script| {
        script.cluster.get_node_mut(1).max_disk_latency = 400 * MILLISECOND;
        script.wait_until(|script| {
            script.submit_scores(1, 1);
            !script.get_status(1).is_origin
        });
        assert!(script.wait_until(|script| !list_stream_origins(script, 0).contains(&1)) <= 80 * MILLISECOND);
    });
}

#[test]
fn busy_origins_get_more_origins_until_the_load_falls() {
    run_scripts(&[18], &Settings::default(), |script| {
        let initial_count = script.get_status(17).counters.closed_streams;
        run_under_load(script, 3 * SECOND, BUSY_TURN, |_| (0..6).collect());
        assert_eq!(list_stream_origins(script, 17), Vec::from_iter(0..9));
        run_under_load(script, 11 * SECOND, BUSY_TURN, |_| Vec::new());
        assert_eq!(list_stream_origins(script, 17), Vec::from_iter(0..9));
        assert_eq!(script.get_status(17).counters.closed_streams, initial_count);
        script.run_for(12 * SECOND);
        assert_eq!(list_stream_origins(script, 17), Vec::from_iter(0..6));
    });
}

#[test]
fn overwhelmed_origin_is_replaced_but_its_load_does_not_demote_the_next() {
    run_scripts(&[12], &Settings::default(), |script| {
        script.run_for(10 * SECOND);
        // The clients of each origin move to the first one that remains.
        let select_first_origin = |script: &Script| list_stream_origins(script, 11)[..1].to_vec();
        for duration in [3 * SECOND, 6 * SECOND] {
            run_under_load(script, duration, 4 * BUSY_TURN, select_first_origin);
            assert_eq!(list_stream_origins(script, 11), [1, 2, 3, 4, 5, 6]);
        }
    });
}
