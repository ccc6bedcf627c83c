//! A consumer redelivers thousands of wins that have counted.

mod configurations;

use std::ops::Range;
use std::sync::Arc;

use latchdb_command::{
    Answer, Condition, ErrorCode, Operation, Path, Query, Request, ResponseBody, SessionToken, Threshold, Update,
    UpdatePacker,
};
use latchdb_replica::{RequestId, Settings};

use super::script::Script;
use super::two_copies::{start_nodes, stop_nodes};
use crate::cluster::NodeIndex;
use crate::scenario::define_members;
use crate::time::SECOND;

const SCHEMA: &str = "keyspaces.wins.type = 'tally'\nkeyspaces.capped.type = 'tally(5)'\n";
/// More than an origin logs again.
const WIN_COUNT: u32 = 2500;

fn run_scripts(region_sizes: &[usize], test: impl Fn(&mut Script)) {
    run_scripts_with_settings(region_sizes, &Settings::default(), test);
}

fn run_scripts_with_settings(region_sizes: &[usize], settings: &Settings, test: impl Fn(&mut Script)) {
    for seed in 0..2 {
        let mut script = Script::new(seed, define_members(region_sizes), SCHEMA.to_owned(), settings);
        script.start_processes();
        test(&mut script);
    }
}

/// `{}` in `key` stands for the number of a player with ten wins.
fn submit_wins(script: &mut Script, node: NodeIndex, key: &str, numbers: Range<u32>) -> RequestId {
    let mut packer = UpdatePacker::default();
    for number in numbers {
        let key = key.replace("{}", &(number / 10).to_string());
        let operation = Operation::Tally { event_id: &number.to_le_bytes(), amount: 1 };
        packer.push(&Update { key: key.as_bytes(), path: Path::ROOT, operation }).unwrap();
    }
    script.cluster.submit_request(node, Request::Updates(packer.finish()))
}

/// Returns the token of the acknowledgement, and the number of updates that `node` has applied within a second of it.
fn commit_wins(script: &mut Script, node: NodeIndex, key: &str, numbers: Range<u32>) -> (Arc<SessionToken>, u64) {
    let old_count = script.get_status(node).counters.applied_updates;
    let id = submit_wins(script, node, key, numbers);
    let token = script.wait_for_acknowledgement(id);
    script.run_for(SECOND);
    (token, script.get_status(node).counters.applied_updates - old_count)
}

fn redeliver_until_acknowledged(script: &mut Script, node: NodeIndex) {
    script.wait_until(|script| {
        let id = submit_wins(script, node, "wins:ada", 0..WIN_COUNT);
        script.wait_for_response(id).body == ResponseBody::Updates { failures: Vec::new() }
    });
}

fn wait_for_total(script: &mut Script, node: NodeIndex, total: u32) {
    let threshold = Threshold::AtLeast(total.into());
    let query = Query::Condition(Condition::Threshold { key: b"wins:ada", path: Path::ROOT, threshold });
    script.wait_until(|script| script.run_query(node, &query) == Ok(Answer::Yes));
}

fn restart_without_remote_logs(script: &mut Script, nodes: &[NodeIndex]) {
    stop_nodes(script, nodes);
    nodes.iter().for_each(|&node| script.delete_remote_log(node));
    start_nodes(script, nodes);
}

/// Destroys the holders of the stream of `origin`, and returns the other members of its region.
fn destroy_holders(script: &mut Script, origin: NodeIndex) -> Vec<NodeIndex> {
    let replicator = script.cluster.get_replica(origin).unwrap().get_replicator();
    let stream = replicator.get_table().get_stream(replicator.get_own_stream().unwrap()).unwrap();
    let holders = stream.descriptor.holders.map(|holder| NodeIndex::from(holder.replica.0));
    let region = script.cluster.get_region(origin);
    script.cluster.suspend_region_checks(region, true);
    holders.into_iter().for_each(|node| script.destroy_node(node));
    script.cluster.list_region_nodes(region).into_iter().filter(|node| !holders.contains(node)).collect()
}

#[test]
fn redelivered_wins_are_acknowledged_without_a_record_and_with_a_token_that_covers_them() {
    run_scripts(&[3, 3], |script| {
        let (original_token, _) = commit_wins(script, 3, "wins:ada", 0..WIN_COUNT);
        for node in [0, 4] {
            let (token, applied_count) = commit_wins(script, node, "wins:ada", 0..WIN_COUNT);
            assert!(applied_count == 0 && token.covers(&original_token), "node {node}: {applied_count} {token:?}");
        }
    });
}

#[test]
fn new_wins_in_a_redelivery_are_logged() {
    run_scripts(&[3, 3], |script| {
        commit_wins(script, 3, "wins:ada", 0..WIN_COUNT);
        assert_eq!(commit_wins(script, 0, "wins:ada", 0..WIN_COUNT + 10).1, 10);
        assert_eq!(commit_wins(script, 0, "wins:ada", 0..2 * WIN_COUNT).1, u64::from(2 * WIN_COUNT));
        wait_for_total(script, 5, 2 * WIN_COUNT);
    });
}

#[test]
fn retries_and_the_wins_of_a_full_tally_are_logged_at_once() {
    run_scripts(&[3, 3], |script| {
        commit_wins(script, 0, "wins:ada", 0..100);
        assert_eq!(commit_wins(script, 0, "wins:ada", 0..100).1, 100);
        commit_wins(script, 0, "capped:ada", 0..5);
        assert_eq!(commit_wins(script, 0, "capped:ada", 0..WIN_COUNT).1, u64::from(WIN_COUNT));
    });
}

/// Redelivers `request_count` times the wins of `WIN_COUNT / 10` players, and then sends a new win. Returns how many requests
/// were answered before that, and how many were refused.
fn redeliver_before_new_win(script: &mut Script, request_count: usize) -> [usize; 2] {
    let ids = Vec::from_iter((0..request_count).map(|_| submit_wins(script, 0, "wins:{}", 0..WIN_COUNT)));
    let new_win = submit_wins(script, 0, "wins:0", WIN_COUNT..WIN_COUNT + 1);
    script.wait_for_acknowledgement(new_win);
    let earlier_count = ids.iter().filter(|&&id| script.has_reply(id)).count();
    let is_refused = |&id: &RequestId| match script.wait_for_response(id).body {
        ResponseBody::Updates { failures } if failures.is_empty() => false,
        ResponseBody::Failed(error) if error.code == ErrorCode::Overloaded => true,
        body => panic!("request {id} got {body:?}"),
    };
    [earlier_count, ids.into_iter().filter(is_refused).count()]
}

#[test]
fn redelivery_of_cold_wins_does_not_delay_a_new_one() {
    let settings = Settings { eviction_threshold_bytes: Some(0), checkpoint_interval_ms: 500, ..Settings::default() };
    run_scripts_with_settings(&[3], &settings, |script| {
        commit_wins(script, 0, "wins:{}", 0..WIN_COUNT);
        script.wait_until(|script| script.get_status(0).counters.cold_flushed_bytes > u64::from(8 * WIN_COUNT));
        script.run_for(2 * SECOND);
        let [earlier_count, refused_count] = redeliver_before_new_win(script, 10);
        assert!(earlier_count <= 2 && refused_count == 0, "{earlier_count} {refused_count}");
        assert!(script.get_status(0).counters.cold_loads > 0);
    });
}

#[test]
fn redelivery_in_a_partition_is_logged_slowly_and_its_excess_is_refused() {
    run_scripts(&[3, 3], |script| {
        commit_wins(script, 0, "wins:{}", 0..WIN_COUNT);
        script.cut(&[0, 1, 2], &[3, 4, 5]);
        script.run_for(5 * SECOND);
        let [earlier_count, refused_count] = redeliver_before_new_win(script, 30);
        assert!(earlier_count <= 2 && (1..10).contains(&refused_count), "{earlier_count} {refused_count}");
    });
}

#[test]
fn redelivered_wins_survive_the_undetected_loss_of_their_region() {
    run_scripts(&[3, 3], |script| {
        commit_wins(script, 3, "wins:ada", 0..WIN_COUNT);
        script.cut(&[0, 1, 2], &[3, 4, 5]);
        (3..6).for_each(|node| script.destroy_node(node));
        let id = submit_wins(script, 0, "wins:ada", 0..WIN_COUNT);
        script.wait_for_acknowledgement(id);

        restart_without_remote_logs(script, &[0, 1, 2]);
        wait_for_total(script, 0, WIN_COUNT);
    });
}

#[test]
fn redelivered_wins_survive_the_undetected_loss_of_their_holders_in_the_same_region() {
    run_scripts(&[6], |script| {
        commit_wins(script, 0, "wins:ada", 0..WIN_COUNT);
        let survivors = destroy_holders(script, 0);
        redeliver_until_acknowledged(script, survivors[0]);

        restart_without_remote_logs(script, &survivors);
        wait_for_total(script, survivors[0], WIN_COUNT);
    });
}

#[test]
fn redelivered_wins_survive_the_undetected_loss_of_their_holders_in_another_region() {
    // The origin asks a random member of that region, which must be a survivor for some of the seeds.
    for origin in 6..9 {
        run_scripts(&[6, 3], |script| {
            commit_wins(script, 0, "wins:ada", 0..WIN_COUNT);
            let survivors = destroy_holders(script, 0);
            redeliver_until_acknowledged(script, origin);

            restart_without_remote_logs(script, &[survivors, vec![6, 7, 8]].concat());
            wait_for_total(script, origin, WIN_COUNT);
        });
    }
}
