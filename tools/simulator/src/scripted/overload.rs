//! Overload, under which bulk updates are refused before urgent ones.

mod bursts;
mod narrow_links;

use latchdb_command::admin::AdminRequest;
use latchdb_command::{ErrorCode, Operation, Path, ReasonCode, Request, ResponseBody, Update, UpdatePacker};
use latchdb_replica::{RequestId, Settings};

use super::heavy_requests::{enable_processor_model, multiply_costs};
use super::script::{Script, run_scripts};
use crate::cluster::NodeIndex;
use crate::time::{MILLISECOND, SECOND};

const SCHEMA: &str = "keyspaces.badges.type = 'set'\nkeyspaces.wins.type = 'tally(100)'\n\
                      keyspaces.wins.triggers.prize = { at_least = 100, groups = ['payer'] }";
const WIN: Operation<'_> = Operation::Tally { event_id: b"match", amount: 1 };

fn build_settings() -> Settings {
    Settings { checkpoint_interval_ms: 3_600_000, ..Settings::default() }
}

fn add_keyspaces(script: &mut Script) {
    let schema = SCHEMA.to_owned();
    script.run_admin_request(0, AdminRequest::ApplySchema { schema, backfill: None }).unwrap();
    script.run_for(SECOND);
}

/// Submits the fill of a new round, followed by `member_count` new set members of 1 KB.
fn submit_mixed_request(script: &mut Script, node: NodeIndex, member_count: usize) -> RequestId {
    script.key_count += 1;
    let (mut packer, key) = (UpdatePacker::default(), format!("rounds:{}", script.key_count));
    let operation = Operation::Fill { index: 0, value: b"result" };
    packer.push(&Update { key: key.as_bytes(), path: Path::ROOT, operation }).unwrap();
    for member in (0..member_count).map(|index| format!("{index:0500}{:0500}", script.key_count)) {
        let operation = Operation::Add { member: member.as_bytes() };
        packer.push(&Update { key: format!("badges:{node}").as_bytes(), path: Path::ROOT, operation }).unwrap();
    }
    script.cluster.submit_request(node, Request::Updates(packer.finish()))
}

/// Returns why the fill and the first member of a mixed request were refused, if they were.
fn wait_for_reasons(script: &mut Script, id: RequestId) -> [Option<ReasonCode>; 2] {
    let errors = match script.wait_for_response(id).body {
        ResponseBody::Updates { failures } => {
            [0, 1].map(|index| failures.iter().find(|failure| failure.0 == index).map(|failure| failure.1.clone()))
        }
        ResponseBody::Failed(error) => [Some(error.clone()), Some(error)],
        body => panic!("unexpected response {body:?}"),
    };
    errors.map(|error| error.map(|error| error.reason.unwrap_or_else(|| panic!("{error} has no reason"))))
}

/// Adds `member_count` members of 1 KB at node 0, one at a time. Returns whether each was refused.
fn write_members(script: &mut Script, member_count: usize) -> Vec<bool> {
    let members = (0..member_count).map(|index| format!("{index:01000}"));
    members
        .map(|member| script.run_update(0, "badges:a", Operation::Add { member: member.as_bytes() }).is_some())
        .collect()
}

/// Offers 9 MB a second for 8 s, which is three times what a replica can join.
#[test]
fn overload_by_statistics_refuses_no_result_and_keeps_its_throughput() {
    run_scripts(&[3], &build_settings(), |script| {
        add_keyspaces(script);
        enable_processor_model(script);
        (0..3).for_each(|node| multiply_costs(script, node, 4));
        let (mut ids, mut totals) = (Vec::new(), Vec::new());
        for _ in 0..8 {
            for _ in 0..100 {
                ids.extend((0..3).map(|node| submit_mixed_request(script, node, 30)));
                script.run_for(10 * MILLISECOND);
            }
            totals.push(script.list_statuses().map(|status| status.counters.acknowledged_updates).sum::<u64>());
        }
        assert!(script.list_statuses().any(|status| status.alarms.concat().contains("keeps refusing requests")));
        assert_eq!(ids.into_iter().filter(|&id| wait_for_reasons(script, id)[0].is_some()).count(), 0);
        // The first seconds accept and drain what could still be a burst.
        let rates = Vec::from_iter(totals.windows(2).map(|pair| pair[1] - pair[0]));
        assert!(rates[2..].iter().all(|&rate| rate > 2500), "acknowledged updates a second: {rates:?}");
        script.run_for(3 * SECOND);
        assert!(script.time_seal(0) < 250 * MILLISECOND);
        let id = submit_mixed_request(script, 0, 30);
        assert_eq!(wait_for_reasons(script, id), [None, None]);
        script.wait_until(|script| script.list_statuses().all(|status| status.alarms.is_empty()));
    });
}

#[test]
fn urgent_updates_have_a_reserve_in_the_queue() {
    run_scripts(&[3], &Settings { update_queue_bytes: 100_000, ..build_settings() }, |script| {
        add_keyspaces(script);
        let ids = Vec::from_iter((0..100).map(|_| submit_mixed_request(script, 0, 36)));
        let reasons = Vec::from_iter(ids.into_iter().map(|id| wait_for_reasons(script, id)));
        assert_eq!((reasons[0], reasons[99]), ([None, None], [None, Some(ReasonCode::UpdateQueue)]));
    });
}

/// Two replicas of six cannot truncate their logs.
#[test]
fn filling_log_sheds_statistics_gradually_and_results_last() {
    let mut settings = build_settings();
    settings.replication.log_limit_bytes = 1_500_000;
    run_scripts(&[6], &settings, |script| {
        add_keyspaces(script);
        script.isolate_pair([0, 1], &[2, 3, 4, 5]);
        let is_refused = write_members(script, 700);
        let first_refused = is_refused.iter().position(|&is_refused| is_refused).unwrap();
        let later_count = is_refused[first_refused..].iter().filter(|&&is_refused| !is_refused).count();
        assert!(first_refused > 300 && later_count > 20, "{later_count} accepted after update {first_refused}");
        assert!(is_refused[650..].iter().filter(|&&is_refused| is_refused).count() > 45);
        assert_eq!(script.run_update(0, "wins:a", WIN), None);
    });
}

#[test]
fn urgent_updates_have_a_reserve_in_the_backlog_of_a_minority() {
    let mut settings = build_settings();
    settings.replication.minority_backlog_bytes = 200_000;
    run_scripts(&[6], &settings, |script| {
        add_keyspaces(script);
        script.isolate_pair([0, 1], &[2, 3, 4, 5]);
        assert!(write_members(script, 300)[299]);
        assert_eq!(script.run_update(0, "wins:a", WIN), None);
    });
}

/// The others take 0.5 MB a second. The third replica joins 0.8 MB a second, and nothing for 3 s once it serves again.
#[test]
fn replica_that_catches_up_makes_no_other_refuse() {
    let mut settings = build_settings();
    settings.replication.inbox_bytes = 16 << 20;
    for is_restarted in [true, false] {
        run_scripts(&[3], &settings, |script| {
            add_keyspaces(script);
            enable_processor_model(script);
            let run_load = |script: &mut Script, duration_ms: usize| {
                for step in 0..duration_ms / 50 {
                    submit_mixed_request(script, step % 2, 25);
                    script.run_for(50 * MILLISECOND);
                }
            };
            script.cut(&[0, 1], &[2]);
            script.run_for(3 * SECOND);
            run_load(script, 4000);
            script.heal(&[0, 1], &[2]);
            if is_restarted {
                script.restart_node(2);
            }
            multiply_costs(script, 2, 16);
            while !script.get_status(2).is_serving {
                run_load(script, 100);
            }
            script.cluster.pause_bulk_joins(2, true);
            run_load(script, 3000);
            assert_eq!([0, 1].map(|node| script.get_status(node).counters.refused_updates), [0, 0]);
            script.cluster.pause_bulk_joins(2, false);
            script.wait_until(|script| script.get_status(2).is_ready);
        });
    }
}

/// The others take 5 MB a second, which is over twice what the third replica can join. Its pause precedes any refusal.
#[test]
fn backlog_of_a_slow_replica_stops_growing_after_a_pause() {
    let mut settings = build_settings();
    settings.replication.inbox_bytes = 64 << 20;
    run_scripts(&[3], &settings, |script| {
        add_keyspaces(script);
        enable_processor_model(script);
        multiply_costs(script, 2, 6);
        script.cluster.pause_process(2, 1200 * MILLISECOND);
        for step in 0..500 {
            submit_mixed_request(script, step % 2, 100);
            script.run_for(20 * MILLISECOND);
        }
        let [fast, slow] = [0, 2].map(|node| script.get_status(node).counters.applied_updates);
        assert!(fast < slow + 22_000, "the third replica has applied {slow} of {fast} updates");
    });
}

/// Offers node 0 results of 1 KB at 2.2 MB a second for 3 s, and node 2 wins. Returns how many node 2 refused as `backlogged`.
fn count_backlogged_wins(script: &mut Script) -> u64 {
    for _ in 0..300 {
        let mut packer = UpdatePacker::default();
        for _ in 0..22 {
            script.key_count += 1;
            let (key, value) = (format!("rounds:{}", script.key_count), format!("{:01000}", script.key_count));
            let operation = Operation::Fill { index: 0, value: value.as_bytes() };
            packer.push(&Update { key: key.as_bytes(), path: Path::ROOT, operation }).unwrap();
        }
        script.cluster.submit_request(0, Request::Updates(packer.finish()));
        script.submit_update(2, &format!("wins:{}", script.key_count), WIN);
        script.run_for(10 * MILLISECOND);
    }
    script.get_status(2).refusals["backlogged"]
}

/// Node 2 can join about 3 MB a second, so the backlog of a pause takes over a second to drain.
#[test]
fn urgent_updates_are_refused_only_while_their_backlog_grows() {
    run_scripts(&[3], &build_settings(), |script| {
        add_keyspaces(script);
        enable_processor_model(script);
        multiply_costs(script, 2, 4);
        script.cluster.pause_process(2, 700 * MILLISECOND);
        assert_eq!(count_backlogged_wins(script), 0);
        multiply_costs(script, 2, 2);
        assert!(count_backlogged_wins(script) > 100);
    });
}

/// The others take 4 MB a second for 6 s, of which the third replica joins about 3. Its peers tolerate a backlog of 8 MiB.
#[test]
fn small_backlog_of_one_replica_makes_no_other_refuse() {
    let mut settings = build_settings();
    settings.replication.inbox_bytes = 64 << 20;
    run_scripts(&[3], &settings, |script| {
        add_keyspaces(script);
        enable_processor_model(script);
        multiply_costs(script, 2, 4);
        for step in 0..600 {
            submit_mixed_request(script, step % 2, 40);
            script.run_for(10 * MILLISECOND);
        }
        let [fast, slow] = [0, 2].map(|node| script.get_status(node).counters.applied_updates);
        assert!(fast > slow + 2000, "the third replica has applied {slow} of {fast} updates, and is not behind");
        assert_eq!([0, 1].map(|node| script.get_status(node).counters.refused_updates), [0, 0]);
        script.wait_until(|script| script.get_status(2).is_ready);
    });
}

#[test]
fn full_replica_becomes_a_learner_and_still_refuses_growth() {
    run_scripts(&[7], &Settings::default(), |script| {
        let update = script.submit_scores(1, 1000);
        script.wait_for_acknowledgement(update);
        script.cluster.settings.memory_limit_bytes = Some(script.get_status(1).memory_bytes / 2);
        script.restart_node(0);
        script.run_for(6 * SECOND);
        assert!(!script.get_status(0).is_origin);
        assert_eq!(script.run_update(0, "best:ada", Operation::Max(1)), Some(ErrorCode::Overloaded));
        assert_eq!(script.run_update(1, "best:ada", Operation::Max(1)), None);
        assert_eq!(script.run_update(0, "best:ada", Operation::Max(2)), None);
    });
}
