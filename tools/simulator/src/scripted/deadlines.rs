//! `schema seal` of a sealable keyspace, `closes_at` and `seal_after`, with missing members and wrong clocks.

use std::time::{Duration, UNIX_EPOCH};

use latchdb_command::admin::AdminRequest;
use latchdb_command::{Answer, ClusterId, ErrorCode, FinalValue, Operation, Path, Query};
use latchdb_replica::Settings;
use latchdb_schema::SealState;

use super::backups::{apply_schema, download_backup, list_event_keys, restore_backup};
use super::loss_recovery::{accept_loss, declare_destroyed, destroy_second_region};
use super::script::{Script, run_scripts};
use super::two_copies::count_loss_alarms;
use crate::cluster::{NodeIndex, StopKind};
use crate::scenario::define_members;
use crate::spanning_scenario::define_spanning_member;
use crate::time::{MILLISECOND, Micros, SECOND};

const DAY: i64 = 24 * 3600 * SECOND as i64;
const FIRST_REGION: [NodeIndex; 3] = [0, 1, 2];
const SECOND_REGION: [NodeIndex; 3] = [3, 4, 5];
const SEASON: &str = "[keyspaces.season]\ntype = 'max'\nsealable = true\n";
const APPEALS: &str = "[keyspaces.appeals]\ntype = 'slots(2)'\nseal_after = '5s'\n";

fn seal_season(script: &mut Script, node: NodeIndex) -> Result<(), ErrorCode> {
    let request = AdminRequest::SealKeyspace { keyspace: "season".to_owned() };
    script.run_admin_request(node, request).map_err(|error| error.code)
}

/// Returns what the clock of node 0, which is right, shows at the simulated `time`. It started at a whole second.
fn format_wall_clock(script: &Script, time: Micros) -> String {
    let offset_seconds =
        (script.get_status(0).wall_time_ms * MILLISECOND + SECOND / 2 - script.cluster.get_time()) / SECOND;
    humantime::format_rfc3339_micros(UNIX_EPOCH + Duration::from_micros(offset_seconds * SECOND + time)).to_string()
}

/// Gives `definition` a `closes_at` that is `delay` ahead, and returns that time.
fn add_deadline(script: &mut Script, definition: &str, delay: Micros) -> Micros {
    let deadline = script.cluster.get_time() + delay;
    let schema = format!("{definition}closes_at = {}\n", format_wall_clock(script, deadline));
    apply_schema(script, &schema);
    deadline
}

fn run_until(script: &mut Script, time: Micros) {
    script.run_for(time.checked_sub(script.cluster.get_time()).expect("time is in the future"));
}

fn restart_with_clock_error(script: &mut Script, node: NodeIndex, error: i64) {
    script.cluster.stop_process(node, StopKind::Kill).unwrap();
    script.cluster.start_process(node, error).unwrap();
    script.wait_until(|script| script.get_status(node).is_ready);
    script.run_for(3 * SECOND);
}

fn write_score(script: &mut Script, node: NodeIndex, score: i64) -> Option<ErrorCode> {
    script.run_update(node, "season:ada", Operation::Max(score))
}

fn query_final_value(script: &mut Script, node: NodeIndex, key: &str) -> Result<Answer, ErrorCode> {
    let query = Query::Final { key: key.as_bytes(), path: Path::ROOT, cursor: None, count: None };
    script.run_query(node, &query).map_err(|error| error.code)
}

fn is_pending(script: &mut Script, node: NodeIndex, key: &str) -> bool {
    query_final_value(script, node, key) == Ok(Answer::Pending)
}

#[track_caller]
fn assert_final_score(script: &mut Script, node: NodeIndex, score: i64) {
    assert_eq!(query_final_value(script, node, "season:ada"), Ok(Answer::Final(FinalValue::Integer(score))));
}

fn fill_slot(script: &mut Script, node: NodeIndex, key: &str, index: u32, value: &[u8]) -> Option<ErrorCode> {
    script.run_update(node, key, Operation::Fill { index, value })
}

#[test]
fn seal_needs_no_dead_member_and_is_visible_at_every_other() {
    run_scripts(&[3, 3], &Settings::default(), |script| {
        apply_schema(script, SEASON);
        assert_eq!(write_score(script, 3, 7), None);
        script.cluster.stop_process(0, StopKind::Kill).unwrap();
        script.wait_until(|script| seal_season(script, 1).is_ok());
        (1..6).for_each(|node| assert_final_score(script, node, 7));
        assert_eq!(write_score(script, 4, 8), Some(ErrorCode::Sealed));
        script.cluster.start_process(0, 0).unwrap();
        script.wait_until(|script| script.get_status(0).is_ready);
        assert_final_score(script, 0, 7);
    });
}

#[test]
fn seal_needs_no_dead_member_but_waits_for_a_live_one_behind_a_slow_link() {
    run_scripts(&[3, 3, 3], &Settings::default(), |script| {
        apply_schema(script, SEASON);
        for (source, delays) in script.cluster.network.region_delays.iter_mut().enumerate().take(3) {
            for (destination, delay) in delays.iter_mut().enumerate().filter(|&(destination, _)| destination != source)
            {
                *delay = if source == 0 || destination == 0 { 5 * MILLISECOND } else { 200 * MILLISECOND };
            }
        }
        script.run_for(10 * SECOND);
        assert_eq!(seal_season(script, 0), Ok(()));
        let get_seal_state = |node| script.cluster.get_replica(node).unwrap().get_schema().find_seal_state("season");
        assert_eq!([0, 3, 6].map(get_seal_state), [0, 3, 6].map(|_| Ok(SealState::Sealed)));
    });
}

#[test]
fn seal_is_logged_in_the_home_region_and_needs_no_other() {
    run_scripts(&[3, 3, 3], &Settings::default(), |script| {
        apply_schema(script, &format!("{SEASON}home_region = 'r1'"));
        assert_eq!(write_score(script, 3, 7), None);
        script.cut(&[0, 1, 2, 3, 4, 5], &[6, 7, 8]);
        script.run_for(3 * SECOND);
        assert_eq!(seal_season(script, 6), Err(ErrorCode::Unknown));
        assert!(script.get_status(6).refusing_keyspaces.values().all(|reason| reason != "sealing"));
        assert_eq!(seal_season(script, 0), Ok(()));
        assert_final_score(script, 0, 7);
        script.run_for(5 * SECOND);
        assert!((0..6).all(|node| script.get_status(node).seal_wait_ms == 0));
    });
}

#[test]
fn cut_off_regions_each_close_on_time_and_all_their_updates_count() {
    run_scripts(&[3, 3], &Settings::default(), |script| {
        let deadline = add_deadline(script, SEASON, 8 * SECOND);
        script.cut(&FIRST_REGION, &SECOND_REGION);
        run_until(script, deadline - 200 * MILLISECOND);
        assert_eq!([write_score(script, 0, 7), write_score(script, 3, 9)], [None; 2]);
        run_until(script, deadline + 500 * MILLISECOND);
        for node in 0..6 {
            assert_eq!(write_score(script, node, 99), Some(ErrorCode::Refused));
            assert!(is_pending(script, node, "season:ada"));
        }
        script.heal(&FIRST_REGION, &SECOND_REGION);
        for node in 0..6 {
            script.wait_until(|script| !is_pending(script, node, "season:ada"));
            assert_final_score(script, node, 9);
        }
    });
}

#[test]
fn deadline_is_met_with_a_dark_region_a_dead_replica_and_one_wrong_clock() {
    for (seed, clock_error) in [(0, DAY), (1, -DAY)] {
        let mut members = define_members(&[3; 3]);
        members.extend((0..3).map(|site| define_spanning_member(9 + site, &format!("r{site}"))));
        let script = &mut Script::new(seed, members, APPEALS.to_owned(), &Settings::default());
        script.start_processes();
        restart_with_clock_error(script, 10, clock_error);
        let deadline = add_deadline(script, &format!("{SEASON}survives = 'region'\n"), 15 * SECOND);
        let [victims, survivors] = script.cluster.split_by_site(|site| site == 0);
        script.cut(&victims, &survivors);
        script.cluster.stop_process(6, StopKind::Kill).unwrap();
        run_until(script, deadline - 300 * MILLISECOND);
        assert_eq!(write_score(script, 3, 7), None);
        assert!(is_pending(script, 10, "season:ada"));
        run_until(script, deadline + 2 * SECOND);
        [3, 7, 10, 11].into_iter().for_each(|node| assert_final_score(script, node, 7));
    }
}

#[test]
fn one_wrong_clock_neither_shortens_nor_prolongs_an_appeal_window() {
    for (node, clock_error) in [(0, DAY), (0, -DAY), (1, DAY), (1, -DAY)] {
        let script = &mut Script::new(0, define_members(&[3]), APPEALS.to_owned(), &Settings::default());
        script.start_processes();
        restart_with_clock_error(script, node, clock_error);
        for key in ["appeals:full", "appeals:disputed", "appeals:incomplete"] {
            assert_eq!(fill_slot(script, 2, key, 0, b"ada"), None);
        }
        script.run_for(3 * SECOND);
        let filled_at = script.cluster.get_time();
        for key in ["appeals:full", "appeals:disputed"] {
            assert_eq!(fill_slot(script, 2, key, 1, b"bob"), None);
        }
        run_until(script, filled_at + 4800 * MILLISECOND);
        assert_eq!(fill_slot(script, 2, "appeals:disputed", 1, b"eve"), None);
        assert!(is_pending(script, 2, "appeals:full"));
        run_until(script, filled_at + 7 * SECOND);
        assert!(matches!(query_final_value(script, 2, "appeals:full"), Ok(Answer::Final(_))));
        assert_eq!(query_final_value(script, 2, "appeals:disputed"), Err(ErrorCode::Conflict));
        assert!(is_pending(script, 2, "appeals:incomplete"));
    }
}

#[test]
fn peer_with_a_fast_clock_ends_nothing_early_and_delays_nothing_beside_a_dead_replica() {
    let script = &mut Script::new(0, define_members(&[3]), APPEALS.to_owned(), &Settings::default());
    script.start_processes();
    restart_with_clock_error(script, 1, DAY);
    let deadline = add_deadline(script, SEASON, 15 * SECOND);
    script.cluster.stop_process(2, StopKind::Kill).unwrap();
    script.run_for(3 * SECOND);
    (0..2).for_each(|index| assert_eq!(fill_slot(script, 0, "appeals:1", index, b"ada"), None));
    script.run_for(7 * SECOND);
    assert!(!is_pending(script, 0, "appeals:1"));
    run_until(script, deadline - 200 * MILLISECOND);
    assert_eq!(write_score(script, 0, 7), None);
    run_until(script, deadline + 2 * SECOND);
    assert_final_score(script, 0, 7);
}

#[test]
fn jump_of_one_monotonic_clock_does_not_end_an_appeal_window() {
    run_scripts(&[3], &Settings::default(), |script| {
        apply_schema(script, &APPEALS.replace("5s", "1h"));
        (0..2).for_each(|index| assert_eq!(fill_slot(script, 1, "appeals:1", index, b"ada"), None));
        script.run_for(SECOND);
        script.cluster.jump_clock(0, 2 * 3600 * SECOND);
        script.run_for(8 * SECOND);
        assert_eq!(fill_slot(script, 1, "appeals:1", 1, b"bob"), None);
    });
}

#[test]
fn appeal_window_ends_without_the_first_origin_and_after_a_restart_of_all() {
    run_scripts(&[3], &Settings::default(), |script| {
        apply_schema(script, APPEALS);
        let fill_round =
            |script: &mut Script, key| (0..2).all(|index| fill_slot(script, 1, key, index, b"ada").is_none());
        assert!(fill_round(script, "appeals:1"));
        script.cluster.stop_process(0, StopKind::Kill).unwrap();
        script.run_for(7 * SECOND);
        assert!(!is_pending(script, 1, "appeals:1"));
        script.cluster.start_process(0, 0).unwrap();
        assert!(fill_round(script, "appeals:2"));
        script.run_for(SECOND);
        FIRST_REGION.into_iter().for_each(|node| script.restart_node(node));
        script.wait_until(|script| matches!(query_final_value(script, 1, "appeals:2"), Ok(Answer::Final(_))));
    });
}

#[test]
fn deadline_of_a_keyspace_that_is_not_sealable_runs_the_barrier() {
    run_scripts(&[3, 3], &Settings::default(), |script| {
        let definition = "[keyspaces.season]\ntype = 'max'\n";
        apply_schema(script, definition);
        let deadline = add_deadline(script, definition, 5 * SECOND);
        run_until(script, deadline - 200 * MILLISECOND);
        assert_eq!(write_score(script, 3, 7), None);
        script.wait_until(|script| !is_pending(script, 0, "season:ada"));
        assert_final_score(script, 0, 7);
    });
}

#[test]
fn closed_keyspace_accepts_the_replay_of_a_loss() {
    run_scripts(&[3, 3], &Settings::default(), |script| {
        let deadline = add_deadline(script, SEASON, 5 * SECOND);
        script.cut(&FIRST_REGION, &SECOND_REGION);
        assert_eq!(write_score(script, 3, 9), None);
        run_until(script, deadline + SECOND);
        destroy_second_region(script);
        declare_destroyed(script, &SECOND_REGION, 0);
        script.wait_until(|script| count_loss_alarms(script) == 3);
        script.wait_until(|script| write_score(script, 1, 9).is_none());
        assert!(is_pending(script, 1, "season:ada"));
        accept_loss(script, 0);
        assert_final_score(script, 0, 9);
        assert_eq!(write_score(script, 0, 10), Some(ErrorCode::Sealed));
    });
}

#[test]
fn restore_keeps_a_sealed_keyspace_final_and_holds_a_deadline_for_the_replay() {
    run_scripts(&[3], &Settings::default(), |script| {
        apply_schema(script, "keyspaces.ended = { type = 'max', sealable = true }");
        assert_eq!(script.run_update(0, "ended:ada", Operation::Max(1)), None);
        script.run_admin_request(0, AdminRequest::SealKeyspace { keyspace: "ended".to_owned() }).unwrap();
        let deadline = add_deadline(script, SEASON, 5 * SECOND);
        let backup = download_backup(script, 0, false).unwrap();
        run_until(script, deadline + 2 * SECOND);
        restore_backup(script, &backup, ClusterId(2));
        script.run_for(3 * SECOND);
        assert_eq!(query_final_value(script, 1, "ended:ada"), Ok(Answer::Final(FinalValue::Integer(1))));
        assert_eq!(script.run_update(1, "ended:ada", Operation::Max(2)), Some(ErrorCode::Sealed));
        assert!(is_pending(script, 1, "season:ada"));
        assert_eq!(write_score(script, 1, 9), None);
        accept_loss(script, 0);
        assert_final_score(script, 0, 9);
    });
}

#[test]
fn group_that_is_being_activated_gets_the_events_of_a_later_deadline() {
    run_scripts(&[3], &Settings::default(), |script| {
        let deadline = add_deadline(script, SEASON, 15 * SECOND);
        assert_eq!(write_score(script, 0, 7), None);
        script.cluster.stop_process(2, StopKind::Kill).unwrap();
        script.run_for(3 * SECOND);
        let trigger = "triggers.ended = { outcome = 'sealed', groups = ['payer'] }";
        let schema = format!("{SEASON}closes_at = {}\n{trigger}", format_wall_clock(script, deadline));
        script.run_admin_request(0, AdminRequest::ApplySchema { schema, backfill: Some(false) }).unwrap_err();
        run_until(script, deadline + 3 * SECOND);
        assert_eq!(write_score(script, 0, 8), Some(ErrorCode::Refused));
        script.cluster.start_process(2, 0).unwrap();
        script.wait_until(|script| list_event_keys(script, "ended", "payer").is_some());
        assert_final_score(script, 0, 7);
        assert_eq!(list_event_keys(script, "ended", "payer").unwrap(), ["season:ada"]);
    });
}

/// Returns a script whose round `appeals:old` has been full for 20 s, and `appeals:new` for 8 s, with the time of the first fill.
fn start_long_windows() -> (Script, Micros) {
    let mut script = Script::new(0, define_members(&[3]), APPEALS.replace("5s", "48s"), &Settings::default());
    script.start_processes();
    let filled_at = script.cluster.get_time();
    for (key, duration) in [("appeals:old", 12 * SECOND), ("appeals:new", 8 * SECOND)] {
        (0..2).for_each(|index| assert_eq!(fill_slot(&mut script, 1, key, index, b"ada"), None));
        script.run_for(duration);
    }
    (script, filled_at)
}

#[test]
fn each_appeal_window_keeps_its_start_across_a_crash_of_all_replicas() {
    let (script, filled_at) = &mut start_long_windows();
    FIRST_REGION.into_iter().for_each(|node| script.cluster.stop_process(node, StopKind::Kill).unwrap());
    script.run_for(10 * SECOND);
    script.start_processes();
    for (key, due_at) in [("appeals:old", *filled_at + 48 * SECOND), ("appeals:new", *filled_at + 60 * SECOND)] {
        run_until(script, due_at - 200 * MILLISECOND);
        assert!(is_pending(script, 2, key));
        // One interval between marks, and the seal itself.
        run_until(script, due_at + 5 * SECOND);
        assert!(matches!(query_final_value(script, 2, key), Ok(Answer::Final(_))));
    }
}

#[test]
fn one_wrong_clock_after_a_restart_neither_shortens_nor_prolongs_an_appeal_window() {
    for (wrong_node, clock_error) in [(0, DAY), (0, -DAY), (1, DAY)] {
        let (script, filled_at) = &mut start_long_windows();
        for node in FIRST_REGION {
            restart_with_clock_error(script, node, if node == wrong_node { clock_error } else { 0 });
        }
        run_until(script, *filled_at + 47 * SECOND);
        assert!(is_pending(script, 2, "appeals:old"));
        run_until(script, *filled_at + 54 * SECOND);
        assert!(!is_pending(script, 2, "appeals:old"));
    }
}
