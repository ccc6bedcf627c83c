//! Which losses of two disks a third replica reports, when it has seen only a part of the sequence.

use latchdb_command::ReplicaId;
use latchdb_command::admin::AdminRequest;
use latchdb_replica::Settings;

use super::script::{Script, TIMEOUT, run_scripts};
use super::two_copies::{count_loss_alarms, start_nodes, stop_nodes, wipe_disk, write_scores};
use super::witnesses::{roll_back_nodes, take_snapshots};
use crate::cluster::{NodeIndex, list_links};
use crate::scenario::define_members;
use crate::time::SECOND;

/// Two learners of different failure groups in a region of nine.
const PAIR: [NodeIndex; 2] = [6, 7];
const OTHERS: [NodeIndex; 7] = [0, 1, 2, 3, 4, 5, 8];
const WITNESS: NodeIndex = 8;

fn run_with_learners(test: impl Fn(&mut Script)) {
    run_scripts(&[9], &Settings::default(), |script| {
        assert!(PAIR.iter().all(|&node| !script.get_status(node).is_origin));
        test(script);
    });
}

fn replace_disks(script: &mut Script, nodes: &[NodeIndex]) {
    stop_nodes(script, nodes);
    nodes.iter().for_each(|&node| wipe_disk(script, node));
    start_nodes(script, nodes);
}

fn accept_loss(script: &mut Script) {
    script.wait_until(|script| count_loss_alarms(script) == script.cluster.get_node_count());
    script.wait_until(|script| script.run_admin_request(0, AdminRequest::AcceptLoss).is_ok());
    script.wait_until(|script| count_loss_alarms(script) == 0);
}

#[track_caller]
fn assert_no_alarm(script: &mut Script) {
    script.run_for(6 * SECOND);
    assert_eq!(count_loss_alarms(script), 0);
}

#[test]
fn rollback_of_a_witness_repeats_no_accepted_alarm_and_hides_no_later_loss() {
    run_with_learners(|script| {
        script.cluster.suspend_region_checks(0, true);
        stop_nodes(script, &PAIR);
        script.run_for(3 * SECOND);
        let snapshots = take_snapshots(script, &[WITNESS]);
        // The loss of two origins raises the alarm first, so no substitute is closed for the pair.
        replace_disks(script, &[0, 1]);
        script.run_for(4 * SECOND);
        replace_disks(script, &PAIR);
        script.run_for(4 * SECOND);
        accept_loss(script);
        roll_back_nodes(script, snapshots);
        start_nodes(script, &[WITNESS]);
        assert_no_alarm(script);

        // Only the witness finds both unreachable at once, and neither copies the other.
        script.cut(&PAIR, &[WITNESS]);
        script.cut(&PAIR[..1], &PAIR[1..]);
        script.restart_node(WITNESS);
        for node in PAIR {
            replace_disks(script, &[node]);
            script.run_for(3 * SECOND);
        }
        assert_eq!(count_loss_alarms(script), 0);
        script.heal(&PAIR[..1], &PAIR[1..]);
        script.heal(&PAIR, &[WITNESS]);
        accept_loss(script);
    });
}

#[test]
fn rollback_of_a_witness_raises_no_alarm_for_repaired_losses() {
    run_with_learners(|script| {
        stop_nodes(script, &PAIR);
        script.run_for(3 * SECOND);
        let snapshots = take_snapshots(script, &[WITNESS]);
        start_nodes(script, &PAIR);
        // The third loss erases the record that the first replica has copied the second.
        for node in [PAIR[0], PAIR[1], PAIR[0]] {
            script.run_for(4 * SECOND);
            replace_disks(script, &[node]);
        }
        script.run_for(4 * SECOND);
        roll_back_nodes(script, snapshots);
        start_nodes(script, &[WITNESS]);
        assert_no_alarm(script);
    });
}

/// The sequence of seeds 21011712 and 22049592 at `a40f5f17`. The second rollback loses a process that began after the first
/// was repaired, and that its partner has never seen.
#[test]
fn rollback_of_a_process_from_after_the_repair_of_its_partner_raises_no_alarm() {
    run_with_learners(|script| {
        let ([first, second], witness) = (PAIR, 2);
        let snapshots = take_snapshots(script, &[first]);
        script.restart_node(first);
        script.run_for(3 * SECOND);
        script.cut(&PAIR, &[witness]);
        script.run_for(4 * SECOND);
        roll_back_nodes(script, snapshots);
        start_nodes(script, &[first]);
        script.run_for(4 * SECOND);
        script.heal(&[first], &[witness]);
        script.run_for(SECOND);

        stop_nodes(script, &[second]);
        let snapshots = take_snapshots(script, &[second]);
        script.cut(&[first], &[second]);
        script.heal(&[second], &[witness]);
        start_nodes(script, &[second]);
        script.wait_until(|script| {
            let replicator = script.cluster.get_replica(witness).unwrap().get_replicator();
            replicator.find_incarnation(ReplicaId(second as u16)).is_some()
        });
        script.run_for(SECOND / 10);
        roll_back_nodes(script, snapshots);
        script.heal(&[first], &[second]);
        start_nodes(script, &[second]);
        assert_no_alarm(script);
    });
}

/// Loses the disk of the first of `PAIR`, and that of the second as soon as the first passes `check-restart`.
fn lose_disks_of_exposed_pair(script: &mut Script) {
    let [first, second] = PAIR;
    // The witness exposes the pair at its start, and gets no report of `second` that would end it.
    script.cut(&[second], &[WITNESS]);
    stop_nodes(script, &[first]);
    script.restart_node(WITNESS);
    script.run_for(4 * SECOND);
    wipe_disk(script, first);
    start_nodes(script, &[first]);
    wait_for_restart_check(script);
    replace_disks(script, &[second]);
}

fn wait_for_restart_check(script: &mut Script) {
    let deadline = script.cluster.get_time() + TIMEOUT;
    while let Some(node) = { script.cluster.list_unrepaired_nodes().next() } {
        assert!(script.cluster.get_time() < deadline, "n{node} failed check-restart for {TIMEOUT} us");
        script.run_for(1);
    }
}

/// The sequence of seeds 42002216 and 42013407 at `506fb6d`.
#[test]
fn disk_loss_immediately_after_a_passed_restart_check_raises_no_alarm() {
    for has_power_loss in [false, true] {
        run_with_learners(|script| {
            let [first, second] = PAIR;
            lose_disks_of_exposed_pair(script);
            if has_power_loss {
                stop_nodes(script, &[first]);
                start_nodes(script, &[first]);
            }
            script.heal(&[second], &[WITNESS]);
            assert_no_alarm(script);
        });
    }
}

#[test]
fn pair_that_writes_while_all_others_are_down_raises_the_alarm_if_it_loses_both_disks() {
    for lost_count in [1, 2] {
        run_with_learners(|script| {
            stop_nodes(script, &OTHERS);
            script.run_for(4 * SECOND);
            write_scores(script, PAIR[0], 1);
            stop_nodes(script, &PAIR);
            script.cluster.suspend_region_checks(0, true);
            PAIR[..lost_count].iter().for_each(|&node| wipe_disk(script, node));
            start_nodes(script, &[&OTHERS[..], &PAIR].concat());
            if lost_count == 2 {
                return accept_loss(script);
            }
            assert_no_alarm(script);
            script.wait_for_keys();
        });
    }
}

#[test]
fn log_counts_as_copied_only_with_the_batch_whose_commit_its_replica_never_learned() {
    run_scripts(&[3], &Settings::default(), |script| {
        stop_nodes(script, &[2]);
        script.run_for(4 * SECOND);
        let get_lengths = |script: &Script| {
            let [origin, mirror] = [0, 1].map(|node| script.cluster.get_replica(node).unwrap().get_replicator());
            let stream = origin.get_own_stream().unwrap();
            (mirror.get_held_streams().get_logged_length(stream), mirror.get_table().get_sequence(stream))
        };
        let (length, _) = get_lengths(script);
        let update = script.submit_scores(0, 1);
        let deadline = script.cluster.get_time() + SECOND;
        while get_lengths(script).0 == length && script.cluster.get_time() < deadline {
            script.run_for(1);
        }
        let links = list_links(&[0], &[1]);
        script.cluster.network.cut_links(&links);
        script.wait_for_acknowledgement(update);
        assert_eq!(get_lengths(script), (length + 1, length));
        script.cluster.suspend_region_checks(0, true);
        replace_disks(script, &[0]);
        script.cluster.network.restore_links(&links);
        script.run_for(8 * SECOND);
        replace_disks(script, &[1]);
        start_nodes(script, &[2]);
        accept_loss(script);
    });
}

/// The third loss must precede the `Close` of the loss record, which it does in about one seed of three.
#[test]
#[should_panic(expected = "logs_lost is false")]
fn third_disk_loss_immediately_after_a_passed_restart_check_raises_no_alarm() {
    for seed in 0..40 {
        let schema = "keyspaces.best.type = 'max'".to_owned();
        let script = &mut Script::new(seed, define_members(&[9]), schema, &Settings::default());
        script.start_processes();
        let [first, second] = PAIR;
        lose_disks_of_exposed_pair(script);
        script.heal(&[second], &[WITNESS]);
        script.cut(&[first], &[WITNESS]);
        wait_for_restart_check(script);
        replace_disks(script, &[first]);
        script.heal(&[first], &[WITNESS]);
        script.run_for(6 * SECOND);
        assert_eq!(count_loss_alarms(script), 0, "logs_lost is false with seed {seed}");
    }
}
