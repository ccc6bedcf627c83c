//! The schema changes that need a barrier: groups without backfill, retirements that preserve events, and moves.

use std::cell::Cell;
use std::collections::BTreeSet;

use latchdb_command::admin::AdminRequest;
use latchdb_command::{Answer, ErrorCode, Operation, Query};
use latchdb_replica::Settings;

use super::script::{Script, run_scripts};
use super::two_copies::{count_loss_alarms, start_nodes, stop_nodes, wipe_disk};
use crate::cluster::NodeIndex;
use crate::random::Random;
use crate::time::{MILLISECOND, SECOND};

const MAJORITY: [NodeIndex; 4] = [0, 1, 2, 3];
const MINORITY: [NodeIndex; 2] = [4, 5];
const FIRING_UPDATE: Operation<'static> = Operation::Max(1);

fn build_request(group: &str) -> AdminRequest {
    let schema = format!("[keyspaces.best]\ntype = 'max'\ntriggers.scored = {{ at_least = 1, groups = ['{group}'] }}");
    AdminRequest::ApplySchema { schema, backfill: Some(false) }
}

fn build_retirement() -> AdminRequest {
    AdminRequest::RetireKeyspace { keyspace: "best".into(), discard_events: false }
}

fn list_events(script: &mut Script, group: &str) -> BTreeSet<String> {
    let query = Query::Feed { trigger: "scored", group, shard_index: 0, shard_count: 1, cursor: b"", count: 4096 };
    match script.run_query(0, &query) {
        Ok(Answer::Feed { events, .. }) => {
            events.into_iter().map(|event| String::from_utf8(event.key).unwrap()).collect()
        }
        result => panic!("group {group} got {result:?}"),
    }
}

/// Returns whether the group is active at `node`, or `None` if it is unknown there.
fn find_activity(script: &Script, node: NodeIndex, group: &str) -> Option<bool> {
    script.cluster.get_replica(node)?.get_schema().find_group("scored", group).map(|group| group.is_active)
}

#[test]
fn concurrent_schema_change_does_not_activate_a_group_before_its_old_events_are_acknowledged() {
    run_scripts(&[3], &Settings::default(), |script| {
        let update = script.submit_scores(0, 5_000);
        script.wait_for_acknowledgement(update);
        for delay_ms in (0..400).step_by(20) {
            let groups = ["first", "second"].map(|name| format!("{name}{delay_ms}"));
            script.cluster.submit_admin_request(0, build_request(&groups[0]));
            script.run_for(delay_ms * MILLISECOND);
            script.wait_until(|script| script.run_admin_request(1, build_request(&groups[1])).is_ok());
            script.run_for(4 * SECOND);
            script.wait_until(|script| script.run_admin_request(0, build_request(&groups[0])).is_ok());
            assert_eq!(groups.each_ref().map(|group| list_events(script, group).len()), [0, 0], "delay_ms {delay_ms}");
        }
    });
}

#[test]
fn group_receives_exactly_the_new_events_after_a_minority_was_cut_off() {
    run_scripts(&[6], &Settings::default(), |script| {
        let update = script.submit_scores(0, 30_000);
        script.wait_for_acknowledgement(update);
        script.isolate_pair(MINORITY, &MAJORITY);
        ["best:old", "best:both"]
            .into_iter()
            .for_each(|key| assert_eq!(script.run_update(4, key, FIRING_UPDATE), None));
        let error = script.run_admin_request(1, build_request("late")).unwrap_err();
        assert!(MINORITY.iter().all(|&node| error.message.contains(script.cluster.get_name(node))), "{error}");
        ["best:new", "best:both"]
            .into_iter()
            .for_each(|key| assert_eq!(script.run_update(2, key, Operation::Max(2)), None));
        script.restart_node(0);
        script.heal(&MAJORITY, &MINORITY);
        script.wait_until(|script| find_activity(script, 0, "late") == Some(true));
        assert_eq!(list_events(script, "late"), BTreeSet::from(["best:new".to_owned()]));
    });
}

/// The first member completes the activation. It does not restart, so it tracks no unmarked value of the old key.
#[test]
fn group_receives_exactly_the_new_events_if_only_the_minority_knows_the_old_one() {
    run_scripts(&[6], &Settings::default(), |script| {
        let (pair, majority) = ([1, 5], [0, 2, 3, 4]);
        script.isolate_pair(pair, &majority);
        assert_eq!(script.run_update(5, "best:both", FIRING_UPDATE), None);
        script.run_admin_request(0, build_request("late")).unwrap_err();
        for key in ["best:new", "best:both"] {
            assert_eq!(script.run_update(2, key, Operation::Max(2)), None);
        }
        script.heal(&majority, &pair);
        script.wait_until(|script| find_activity(script, 0, "late") == Some(true));
        assert_eq!(list_events(script, "late"), BTreeSet::from(["best:new".to_owned()]));
    });
}

/// The first member logs the acknowledgements of the old events, and every member logs the activation.
#[test]
fn group_receives_no_old_event_after_all_disks_but_one_are_lost() {
    for survivor in 1..4 {
        let settings = Settings { checkpoint_interval_ms: 8_000, ..Settings::default() };
        run_scripts(&[4], &settings, |script| {
            assert_eq!(script.run_update(survivor, "best:old", FIRING_UPDATE), None);
            let checkpoint_count = script.get_status(survivor).counters.checkpoints;
            while script.get_status(survivor).counters.checkpoints == checkpoint_count {
                script.run_for(100 * MILLISECOND);
            }
            script.run_admin_request(0, build_request("late")).unwrap();
            let nodes = [0, 1, 2, 3];
            stop_nodes(script, &nodes);
            script.cluster.suspend_region_checks(0, true);
            nodes.into_iter().filter(|&node| node != survivor).for_each(|node| wipe_disk(script, node));
            start_nodes(script, &nodes);
            script.wait_until(|script| count_loss_alarms(script) == nodes.len());
            script.wait_until(|script| script.list_statuses().all(|status| status.is_ready));
            script.wait_until(|script| script.run_admin_request(0, AdminRequest::AcceptLoss).is_ok());
            script.wait_until(|script| find_activity(script, 0, "late") == Some(true));
            assert_eq!(script.run_update(0, "best:new", FIRING_UPDATE), None);
            assert_eq!(script.get_status(0).key_count, 2);
            assert_eq!(list_events(script, "late"), BTreeSet::from(["best:new".to_owned()]));
        });
    }
}

#[test]
fn event_is_new_exactly_if_its_origin_knew_of_the_group_under_random_faults() {
    run_scripts(&[6, 3], &Settings::default(), |script| {
        let mut random = Random::new(script.cluster.get_fingerprint());
        for group in (0..6).map(|index| format!("group{index}")) {
            let (mut new_keys, mut old_keys) = (BTreeSet::new(), BTreeSet::new());
            let first_node = random.draw_index(5);
            let (left, right): (Vec<_>, Vec<_>) = (0..9).partition(|node| (first_node..first_node + 2).contains(node));
            script.cut(&left, &right);
            for step in 0..60 {
                script.run_for(random.draw_logarithmic(MILLISECOND..=SECOND));
                let (node, key) = (random.draw_index(9), format!("best:{group}-{step}"));
                if step > 20 && step % 5 == 0 {
                    script.cluster.submit_admin_request(node, build_request(&group));
                }
                let was_known = find_activity(script, node, &group).is_some();
                if script.run_update(node, &key, FIRING_UPDATE).is_none() {
                    match (was_known, find_activity(script, node, &group)) {
                        (true, _) => new_keys.insert(key),
                        (false, None) => old_keys.insert(key),
                        (false, Some(_)) => continue,
                    };
                }
                if step > 20 && random.draw_percent(8) {
                    script.restart_node(node);
                }
            }
            script.heal(&left, &right);
            if random.draw_percent(50) {
                (0..9).for_each(|node| script.restart_node(node));
            }
            script.wait_until(|script| script.list_statuses().all(|status| status.is_ready));
            script.wait_until(|script| script.run_admin_request(0, build_request(&group)).is_ok());
            let events = list_events(script, &group);
            let (missing, excess) = (&new_keys - &events, &old_keys & &events);
            assert!(missing.is_empty() && excess.is_empty(), "{group} lacks {missing:?} and has {excess:?}");
            script.wait_until(|script| script.list_statuses().all(|status| status.restart_blocker.is_none()));
        }
    });
}

#[test]
fn retirement_counts_the_events_of_a_cut_off_minority() {
    run_scripts(&[6], &Settings::default(), |script| {
        script.run_admin_request(0, build_request("payer")).unwrap();
        script.isolate_pair(MINORITY, &MAJORITY);
        assert_eq!(script.run_update(4, "best:ada", FIRING_UPDATE), None);
        assert_eq!(script.run_admin_request(1, build_retirement()).unwrap_err().code, ErrorCode::Refused);
        assert_eq!(script.run_update(1, "best:bob", Operation::Max(0)), None);
        script.heal(&MAJORITY, &MINORITY);
        let error = script.run_admin_request(1, build_retirement()).unwrap_err();
        assert!(error.message.contains("1 for group \"payer\" of trigger \"scored\""), "{error}");
        assert_eq!(script.run_update(1, "best:ada", Operation::FeedAck { trigger: "scored", group: "payer" }), None);
        script.wait_until(|script| script.run_admin_request(5, build_retirement()).is_ok());
        assert_eq!(script.run_update(5, "best:bob", FIRING_UPDATE), Some(ErrorCode::Retired));
    });
}

#[test]
fn retirement_needs_the_report_of_one_unreachable_member() {
    run_scripts(&[4], &Settings::default(), |script| {
        script.run_admin_request(0, build_request("payer")).unwrap();
        script.cut(&[3], &[0, 1, 2]);
        script.run_for(3 * SECOND);
        script.time_seal(0);
        let error = script.run_admin_request(0, build_retirement()).unwrap_err();
        assert!(error.code == ErrorCode::Refused && error.message.contains("replicas: n3."), "{error}");
        script.heal(&[3], &[0, 1, 2]);
        script.wait_until(|script| script.run_admin_request(0, build_retirement()).is_ok());
    });
}

#[test]
fn retirement_and_concurrent_firing_do_not_both_succeed() {
    for delay_ms in (0..600).step_by(40) {
        run_scripts(&[3, 3], &Settings::default(), |script| {
            script.run_admin_request(0, build_request("payer")).unwrap();
            script.cluster.submit_admin_request(1, build_retirement());
            script.run_for(delay_ms * MILLISECOND);
            let is_acknowledged = script.run_update(4, "best:ada", FIRING_UPDATE).is_none();
            script.run_for(4 * SECOND);
            let expected = (!is_acknowledged).then_some(ErrorCode::Retired);
            assert_eq!(script.run_update(4, "best:bob", FIRING_UPDATE), expected, "delay_ms {delay_ms}");
        });
    }
}

#[test]
fn move_is_cancelled_if_a_key_reaches_the_cap_of_the_destination_after_the_first_check() {
    let cancellation_count = Cell::new(0);
    for delay_ms in (0..400).step_by(40) {
        run_scripts(&[3, 3], &Settings::default(), |script| {
            let schema = "keyspaces.wins.type = 'tally'".to_owned();
            script.run_admin_request(0, AdminRequest::ApplySchema { schema, backfill: None }).unwrap();
            let [source, destination, schema] =
                ["wins", "moved", "keyspaces.moved.type = 'tally(5)'"].map(String::from);
            script.cluster.submit_admin_request(1, AdminRequest::MoveKeyspace { source, destination, schema });
            script.run_for(delay_ms * MILLISECOND);
            let build_win = |event_id| Operation::Tally { event_id, amount: 9 };
            let is_acknowledged = script.run_update(4, "wins:ada", build_win(b"first")).is_none();
            script.run_for(4 * SECOND);
            let expected = (!is_acknowledged).then_some(ErrorCode::Retired);
            assert_eq!(script.run_update(4, "wins:ada", build_win(b"second")), expected, "delay_ms {delay_ms}");
            let destination = script.cluster.get_replica(4).unwrap().get_schema().find_keyspace(b"moved");
            cancellation_count.update(|count| count + usize::from(destination.is_some_and(|moved| moved.is_retired)));
        });
    }
    assert!(cancellation_count.get() > 0);
}

#[test]
fn schema_change_logs_as_much_after_many_others_and_survives_a_restart() {
    let settings = Settings { checkpoint_interval_ms: 3_600_000, ..Settings::default() };
    run_scripts(&[3], &settings, |script| {
        let count_bytes =
            |script: &Script| script.list_statuses().map(|status| status.counters.log_bytes_written).sum::<u64>();
        let format_group = |index| format!("{index:064}");
        let [first_bytes, second_bytes] = [0..50, 50..100].map(|indexes| {
            let initial_bytes = count_bytes(script);
            indexes.for_each(|index| script.run_admin_request(0, build_request(&format_group(index))).unwrap());
            count_bytes(script) - initial_bytes
        });
        assert!(second_bytes < first_bytes * 5 / 4, "{first_bytes} bytes, and then {second_bytes}");
        (0..3).for_each(|node| script.restart_node(node));
        assert!((0..3).all(|node| find_activity(script, node, &format_group(99)).is_some()));
    });
}
