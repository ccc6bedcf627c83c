//! Two holders of a stream lose their logs, which is outside the fault model.

use std::sync::Arc;

use latchdb_command::admin::AdminRequest;
use latchdb_command::{Answer, ErrorCode, Operation, Path, Query, RegionId, ReplicaId, ResponseBody, StreamId};
use latchdb_replica::Settings;
use latchdb_stream::{Entry, Scope, StreamTable};

use super::script::{Script, run_scripts};
use super::two_copies::{count_loss_alarms, start_nodes, stop_nodes, wipe_disk, write_scores};
use crate::cluster::NodeIndex;
use crate::time::SECOND;

fn replace_disks(script: &mut Script, nodes: &[NodeIndex]) {
    stop_nodes(script, nodes);
    script.cluster.suspend_region_checks(0, true);
    nodes.iter().for_each(|&node| wipe_disk(script, node));
    start_nodes(script, nodes);
}

/// Checks that a round at node 0 becomes final only after the operator's request.
pub fn check_suspension_and_accept_loss(script: &mut Script) {
    script.wait_until(|script| count_loss_alarms(script) == script.cluster.get_node_count());
    script.wait_until(|script| script.list_statuses().all(|status| status.is_ready));
    assert_eq!(script.run_update(0, "rounds:held", Operation::Fill { index: 0, value: b"result" }), None);
    script.key_count += 1;
    script.run_for(10 * SECOND);
    let count_pending_answers = |script: &mut Script| {
        let query = Query::Final { key: b"rounds:held", path: Path::ROOT, cursor: None, count: None };
        let nodes = Vec::from_iter(script.cluster.list_running_nodes());
        nodes.into_iter().filter(|&node| script.run_query(node, &query).unwrap() == Answer::Pending).count()
    };
    assert_eq!(count_pending_answers(script), script.cluster.get_node_count());
    assert!(script.list_statuses().all(|status| status.closed_key_count == script.get_status(0).closed_key_count));

    script.run_admin_request(1, AdminRequest::AcceptLoss).unwrap();
    script.wait_until(|script| script.list_statuses().all(|status| status.closed_key_count == 0));
    script.wait_until(|script| count_loss_alarms(script) == 0);
    assert_eq!(count_pending_answers(script), 0);
}

#[test]
fn finality_waits_even_if_the_third_holder_has_a_close_without_its_batches() {
    run_scripts(&[3], &Settings::default(), |script| {
        // Node 2 is the second mirror of some stream, so its log gets the `Close` and not these batches.
        script.cut(&[0], &[2]);
        write_scores(script, 0, 10);
        script.heal(&[0], &[2]);
        script.restart_node(0);
        script.run_for(SECOND);
        stop_nodes(script, &[2]);
        replace_disks(script, &[0, 1]);
        start_nodes(script, &[2]);
        check_suspension_and_accept_loss(script);
    });
}

#[test]
fn lost_stream_keeps_the_batches_that_another_region_has_applied() {
    run_scripts(&[3, 3], &Settings::default(), |script| {
        stop_nodes(script, &[2]);
        write_scores(script, 0, 10);
        script.wait_for_keys();
        script.cut(&[0, 1, 2], &[3, 4, 5]);
        replace_disks(script, &[0, 1]);
        start_nodes(script, &[2]);
        script.wait_until(|script| count_loss_alarms(script) > 0);
        script.run_for(3 * SECOND);

        script.heal(&[0, 1, 2], &[3, 4, 5]);
        check_suspension_and_accept_loss(script);
        script.wait_for_keys();
    });
}

#[test]
fn restarts_and_one_empty_disk_hold_nothing_back() {
    run_scripts(&[3], &Settings::default(), |script| {
        for duration in [SECOND / 100, SECOND / 2, SECOND] {
            stop_nodes(script, &[0, 1, 2]);
            wipe_disk(script, 0);
            start_nodes(script, &[0, 1, 2]);
            script.run_for(duration);
        }
        script.wait_until(|script| script.get_status(0).is_ready);
        script.time_seal(0);
        assert_eq!(count_loss_alarms(script), 0);
    });
}

#[test]
fn session_that_saw_only_the_first_lost_batch_is_refused() {
    run_scripts(&[3], &Settings::default(), |script| {
        script.run_for(5 * SECOND);
        script.cut(&[0], &[1, 2]);
        let update = script.submit_scores(1, 1);
        let lost_token = script.wait_for_acknowledgement(update);
        script.cluster.suspend_region_checks(0, true);
        [1, 2].into_iter().for_each(|node| script.destroy_node(node));
        let declaration = AdminRequest::DeclareDestroyed { names: vec!["n1".to_owned(), "n2".to_owned()] };
        script.wait_until(|script| script.run_admin_request(0, declaration.clone()).is_ok());
        // The `Close` has the sequence of the lost batch.
        script.wait_until(|script| {
            script.cluster.get_replica(0).unwrap().get_replicator().get_table().dominates(&lost_token.frontier)
        });

        let query = script.submit_query(0, lost_token);
        let response = script.wait_for_response(query);
        assert!(matches!(response.body, ResponseBody::Failed(error) if error.code == ErrorCode::Lagging));
        // A token that covers the `Close` is served, by a later process too.
        script.restart_node(0);
        script.wait_until(|script| script.get_status(0).is_serving);
        let query = script.submit_query(0, response.token);
        assert!(matches!(script.wait_for_response(query).body, ResponseBody::Queries(_)));
    });
}

fn get_table(script: &Script, node: NodeIndex) -> &StreamTable {
    script.cluster.get_replica(node).unwrap().get_replicator().get_table()
}

/// Returns the table of a replica that replays the entries of `survivor`, and has received none of `delayed_stream`.
fn replay_other_streams(script: &Script, survivor: NodeIndex, delayed_stream: StreamId) -> StreamTable {
    let membership = script.cluster.get_replica(survivor).unwrap().get_replicator().get_membership();
    let mut table = StreamTable::new(membership, 1);
    let find_next_entry = |table: &StreamTable| {
        let states =
            get_table(script, survivor).get_streams().iter().filter(|state| state.descriptor.stream != delayed_stream);
        let mut entries = states.filter_map(|state| {
            let (stream, last_sequence) = state.get_position();
            match table.get_sequence(stream) + 1 {
                sequence if sequence > last_sequence => None,
                sequence if sequence > state.get_batch_count() => {
                    state.close.as_ref().cloned().map(Box::new).map(Entry::Close)
                }
                sequence => script.cluster.get_invariants().get_batch((stream, sequence)).cloned().map(Entry::Batch),
            }
        });
        entries.find(|entry| table.find_missing_dependency(entry).is_none())
    };
    while let Some(entry) = find_next_entry(&table) {
        table.apply_entry(&entry, membership);
    }
    table.refresh_watermarks();
    table
}

/// Closes a round at `survivor`, and destroys the other nodes. No replay may then pass that round without its stream.
fn check_surviving_round(script: &mut Script, survivor: NodeIndex) {
    let update = script.submit_round(survivor);
    script.wait_for_acknowledgement(update);
    let state =
        get_table(script, survivor).get_streams().iter().max_by_key(|state| state.get_update_timestamp()).unwrap();
    let (stream, close_timestamp) = (state.descriptor.stream, state.get_update_timestamp());
    destroy_other_nodes(script, survivor);
    assert!(get_table(script, survivor).get_finality_watermark(Scope::Global, RegionId(0)) >= close_timestamp);
    assert!(
        get_table(script, survivor).get_last_counted_bounds(stream, Scope::Global).is_some(),
        "{stream:?} is unreachable"
    );
    let replayed = replay_other_streams(script, survivor, stream);
    for scope in Scope::BOTH {
        let watermark = replayed.get_finality_watermark(scope, RegionId(0));
        assert!(watermark < close_timestamp, "{scope:?}: {watermark} has passed {close_timestamp} without {stream:?}");
    }
}

/// Destroys the nodes before `survivor`, restarts that, and waits until it has closed every earlier stream.
fn destroy_other_nodes(script: &mut Script, survivor: NodeIndex) {
    stop_nodes(script, &[survivor]);
    script.cluster.suspend_region_checks(0, true);
    (0..survivor).for_each(|node| script.destroy_node(node));
    start_nodes(script, &[survivor]);
    let declaration = AdminRequest::DeclareDestroyed { names: (0..survivor).map(|node| format!("n{node}")).collect() };
    script.wait_until(|script| script.run_admin_request(survivor, declaration.clone()).is_ok());
    // A survivor that lacks the `Close` of the genesis stream needs the operator's permit to repeat it.
    script.wait_until(|script| script.run_admin_request(survivor, AdminRequest::StartRegion).is_ok());
    script.run_for(5 * SECOND);
    assert_eq!(get_table(script, survivor).list_open_streams(RegionId(0)).count(), 1);
}

/// The sequence of seed 305161 of release 0.2.0: no checkpoint has the `Close` of the genesis stream, or an admission.
#[test]
fn second_genesis_close_admits_the_surviving_streams() {
    run_scripts(&[6], &Settings::default(), |script| {
        // Node 5 does not hold the genesis stream, and writes its next checkpoint shortly after it has caught up.
        stop_nodes(script, &[5]);
        wipe_disk(script, 5);
        start_nodes(script, &[5]);
        script.wait_until(|script| script.cluster.get_replica(5).unwrap().get_replicator().is_admitted(Scope::Global));
        check_surviving_round(script, 5);
    });
}

#[test]
fn lossy_close_admits_the_surviving_streams() {
    run_scripts(&[3], &Settings::default(), |script| {
        script.wait_until(|script| script.get_status(2).counters.checkpoints > 0);
        // The other nodes close the stream of node 2, and one of them admits the next.
        script.cut(&[0, 1], &[2]);
        write_scores(script, 0, 1);
        write_scores(script, 1, 1);
        script.run_for(3 * SECOND);
        script.heal(&[0, 1], &[2]);
        script.run_for(3 * SECOND);
        check_surviving_round(script, 2);
    });
}

/// The sequence of seeds 266466 and 301591 of release 0.2.0.
#[test]
fn second_mirror_closes_a_stream_whose_first_batch_it_has_not_logged() {
    run_scripts(&[3], &Settings::default(), |script| {
        script.wait_until(|script| script.get_status(2).counters.checkpoints > 0);
        // Without these batches, node 2 cannot apply the `Close` that names the next stream of node 0.
        (0..5).for_each(|_| write_scores(script, 0, 1));
        script.restart_node(1);
        script.run_for(3 * SECOND);
        write_scores(script, 0, 1);
        script.run_for(SECOND);
        stop_nodes(script, &[1]);
        write_scores(script, 0, 1);
        let state = get_table(script, 0).get_streams().iter().max_by_key(|state| state.get_update_timestamp()).unwrap();
        let stream = state.descriptor.stream;
        stop_nodes(script, &[0, 2]);
        script.cluster.suspend_region_checks(0, true);
        [0, 1].into_iter().for_each(|node| wipe_disk(script, node));
        start_nodes(script, &[0, 1, 2]);
        script.wait_until(|script| get_table(script, 2).is_closed(stream));
        let close = get_table(script, 2).get_close(stream).unwrap();
        assert!(!close.descriptor.is_placeholder(), "no log had the descriptor of {stream:?}");
    });
}

fn find_incarnation(script: &Script, observer: NodeIndex, node: NodeIndex) -> Option<u64> {
    script.cluster.get_replica(observer).unwrap().get_replicator().find_incarnation(ReplicaId(node as u16))
}

/// The cut follows at every stage of the query about the previous process.
#[test]
fn rollback_of_a_process_that_a_survivor_has_seen_only_briefly_raises_the_alarm() {
    for cut_delay in (0..=60).step_by(5).map(|delay_ms| delay_ms * SECOND / 1000) {
        run_scripts(&[6], &Settings::default(), |script| {
            let (pair, majority) = ([0, 4], [1, 2, 3, 5]);
            stop_nodes(script, &[0]);
            let old_disk = script.cluster.get_node(0).disk.clone_disk();
            script.cut(&[0], &[2, 3, 4, 5]);
            script.run_for(3 * SECOND);
            start_nodes(script, &[0]);
            let deadline = script.cluster.get_time() + 3 * SECOND;
            while find_incarnation(script, 1, 0).is_none() {
                assert!(script.cluster.get_time() < deadline, "n1 does not reach n0");
                script.run_for(100);
            }
            script.run_for(cut_delay);
            script.cut(&[0], &[1]);
            script.run_for(3 * SECOND);
            script.cut(&[4], &majority);
            script.run_for(3 * SECOND);
            script.heal(&[0], &[4]);
            script.wait_until(|script| script.get_status(0).refusal_reason.is_none());
            write_scores(script, 0, 1);

            stop_nodes(script, &pair);
            script.cluster.suspend_region_checks(0, true);
            script.cluster.damage_disk(0, |disk| *disk = Arc::new(old_disk));
            wipe_disk(script, 4);
            script.heal(&pair, &majority);
            start_nodes(script, &pair);
            script.run_for(10 * SECOND);
            assert_eq!(count_loss_alarms(script), 6, "with a cut after {cut_delay} us");
        });
    }
}

/// The sequence of seed 20014534 at `d0034f9`. The forced close of a loss record and the search for streams that no
/// member knows both wait for the last member.
#[test]
fn loss_record_with_an_accepted_close_is_not_closed_as_unknown() {
    for heal_delay in (0..800).step_by(50).map(|delay_ms| delay_ms * SECOND / 1000) {
        run_scripts(&[9, 3], &Settings::default(), |script| {
            let (pair, others) = ([6, 7], [0, 1, 2, 3, 4, 5, 8, 9, 10]);
            stop_nodes(script, &pair);
            script.run_for(3 * SECOND);
            script.cluster.suspend_region_checks(0, true);
            pair.iter().for_each(|&node| script.destroy_node(node));
            script.cut(&[11], &others);
            let declaration = AdminRequest::DeclareDestroyed { names: pair.map(|node| format!("n{node}")).to_vec() };
            script.wait_until(|script| script.run_admin_request(0, declaration.clone()).is_ok());
            script.run_for(3 * SECOND + heal_delay);
            script.heal(&[11], &others);
            script.run_for(5 * SECOND);
            assert_eq!(count_loss_alarms(script), 10, "with a heal after {heal_delay} us");
            let closes = Vec::from_iter(get_table(script, 0).list_lossy_closes());
            assert!(others.iter().all(|&node| get_table(script, node).list_lossy_closes().eq(closes.iter().copied())));
        });
    }
}

/// In seed 40096241 of release 0.3.0, such a holder voted for a second `Close` after two further disks were lost.
#[test]
fn repaired_holder_has_the_closes_of_its_lost_log_on_its_own_disk() {
    run_scripts(&[6], &Settings::default(), |script| {
        let stream = script.cluster.get_replica(0).unwrap().get_replicator().get_own_stream().unwrap();
        script.restart_node(0);
        script.run_for(4 * SECOND);
        stop_nodes(script, &[0]);
        wipe_disk(script, 0);
        start_nodes(script, &[0]);
        script.wait_until(|script| script.get_status(0).is_ready && script.get_status(0).restart_blocker.is_none());
        stop_nodes(script, &[0]);
        start_nodes(script, &[0]);
        let replicator = script.cluster.get_replica(0).unwrap().get_replicator();
        assert!(replicator.get_held_streams().find_close(replicator.get_table(), stream).is_some());
    });
}
