//! Large requests, and large numbers of them, which must not keep other requests waiting.

use std::sync::Arc;

use latchdb_command::admin::AdminRequest;
use latchdb_command::{
    Answer, Condition, ErrorCode, Frontier, Operation, Path, Query, QueryPacker, Request, ResponseBody, SessionToken,
    StreamId, Threshold, Update, UpdatePacker,
};
use latchdb_replica::{RequestId, Settings};

use super::script::{Script, TIMEOUT, run_scripts};
use crate::cluster::{Notice, ProcessorModel};
use crate::time::{MILLISECOND, SECOND};

const WAIT_MS: u32 = 60_000;
const REQUEST_COUNT: usize = 10_000;

/// Asks whether each of `keys` has reached 1.
fn submit_thresholds(script: &mut Script, keys: &[&str], after: Option<Arc<SessionToken>>, wait_ms: u32) -> RequestId {
    let mut packer = QueryPacker::default();
    for key in keys {
        let condition =
            Condition::Threshold { key: key.as_bytes(), path: Path::ROOT, threshold: Threshold::AtLeast(1) };
        packer.push(&Query::Condition(condition)).unwrap();
    }
    script.cluster.submit_request(0, Request::Queries { queries: packer.finish(), after, wait_ms })
}

fn raise_keys(script: &mut Script, keys: &[&str], value: i64) -> RequestId {
    let mut packer = UpdatePacker::default();
    for key in keys {
        packer.push(&Update { key: key.as_bytes(), path: Path::ROOT, operation: Operation::Max(value) }).unwrap();
    }
    script.cluster.submit_request(0, Request::Updates(packer.finish()))
}

/// Returns the number of query requests that are open after the turn that answers the first of `expected_ids`.
fn count_open_requests_at_reply(script: &mut Script, expected_ids: &[RequestId]) -> usize {
    let end = script.cluster.get_time() + TIMEOUT;
    loop {
        let notice = script.cluster.advance_to_notice(end).unwrap().expect("a request is answered within TIMEOUT");
        if matches!(notice, Notice::Reply { id, .. } if expected_ids.contains(&id)) {
            return script.get_status(0).waiting_request_count as usize;
        }
    }
}

#[test]
fn key_with_many_waits_does_not_delay_the_wait_for_another_key() {
    run_scripts(&[3], &Settings::default(), |script| {
        (0..REQUEST_COUNT).for_each(|_| _ = submit_thresholds(script, &["best:popular"], None, WAIT_MS));
        let other = submit_thresholds(script, &["best:other"], None, WAIT_MS);
        script.run_for(SECOND);
        // Every request is woken, and waits again.
        raise_keys(script, &["best:popular"], 0);
        script.run_for(SECOND);
        raise_keys(script, &["best:popular", "best:other"], 1);
        assert!(count_open_requests_at_reply(script, &[other]) > REQUEST_COUNT / 2);
        script.wait_until(|script| script.get_status(0).waiting_request_count == 0);
    });
}

#[test]
fn lagging_requests_expire_over_many_turns() {
    run_scripts(&[3], &Settings::default(), |script| {
        let update = raise_keys(script, &["best:a"], 1);
        let token = script.wait_for_acknowledgement(update);
        let unknown_stream = StreamId(token.frontier.get_positions().last().unwrap().0.0 + 1);
        let token = Arc::new(SessionToken { issuer: 0, frontier: Frontier::from(vec![(unknown_stream, 1)]), ..*token });
        let ids =
            Vec::from_iter((0..REQUEST_COUNT).map(|_| submit_thresholds(script, &["best:a"], Some(token.clone()), 0)));
        script.run_for(SECOND);
        script.cluster.pause_process(0, 2 * SECOND);
        assert!(count_open_requests_at_reply(script, &ids) > REQUEST_COUNT / 2);
        script.wait_until(|script| script.get_status(0).waiting_request_count == 0);
    });
}

#[test]
fn small_request_overtakes_a_large_one() {
    run_scripts(&[3], &Settings::default(), |script| {
        script.cluster.pause_process(0, SECOND / 100);
        submit_thresholds(script, &vec!["best:a"; 1 << 16], None, 0);
        script.run_for(SECOND / 200);
        let small = submit_thresholds(script, &["best:a"], None, 0);
        assert_eq!(count_open_requests_at_reply(script, &[small]), 1);
    });
}

#[test]
fn large_wait_ends_with_every_result_once_all_are_decided_or_at_its_timeout() {
    run_scripts(&[3], &Settings::default(), |script| {
        let mut keys = vec!["best:a"; 30_000];
        (keys[9_000], keys[29_000]) = ("best:b", "best:c");
        let [long_wait, short_wait] = [WAIT_MS, 3000].map(|wait_ms| submit_thresholds(script, &keys, None, wait_ms));
        for key in ["best:a", "best:c"] {
            raise_keys(script, &[key], 1);
            script.run_for(SECOND);
            assert_eq!(script.get_status(0).waiting_request_count, 2);
        }
        let mut expected = vec![Ok(Answer::Yes); keys.len()];
        expected[9_000] = Ok(Answer::Pending);
        assert!(script.wait_for_response(short_wait).body == ResponseBody::Queries(expected));
        raise_keys(script, &["best:b"], 1);
        assert!(script.wait_for_response(long_wait).body == ResponseBody::Queries(vec![Ok(Answer::Yes); keys.len()]));
    });
}

#[test]
fn request_with_much_work_is_divided_into_batches() {
    for (trigger_count, key_count) in [(0, 1 << 16), (100, 3000)] {
        run_scripts(&[3], &Settings::default(), |script| {
            let triggers =
                (0..trigger_count).map(|index| format!("triggers.t{index} = {{ at_least = 9, groups = ['g'] }}\n"));
            let schema = format!("[keyspaces.best]\ntype = 'max'\n{}", String::from_iter(triggers));
            script.run_admin_request(0, AdminRequest::ApplySchema { schema, backfill: Some(true) }).unwrap();
            script.run_for(2 * SECOND);
            let [before, after] = [1, key_count].map(|key_count| {
                let id = script.submit_scores(0, key_count);
                script.wait_for_acknowledgement(id);
                get_own_sequence(script)
            });
            assert!(after - before >= 4, "{key_count} updates took {} batches", after - before);
            script.wait_for_keys();
        });
    }
}

fn get_own_sequence(script: &Script) -> u64 {
    let replicator = script.cluster.get_replica(0).unwrap().get_replicator();
    replicator.get_table().get_sequence(replicator.get_own_stream().unwrap())
}

#[test]
fn marks_of_inactive_groups_count_toward_the_batch_limit() {
    run_scripts(&[3], &Settings::default(), |script| {
        script.destroy_node(2);
        script.run_for(3 * SECOND);
        let groups = Vec::from_iter((0..200).map(|index| format!("group-{index}")));
        let schema =
            format!("[keyspaces.best]\ntype = 'max'\ntriggers.prize = {{ at_least = 9, groups = {groups:?} }}");
        script.cluster.submit_admin_request(0, AdminRequest::ApplySchema { schema, backfill: Some(false) });
        script.run_for(3 * SECOND);
        let first_sequence = get_own_sequence(script);
        let id = script.submit_scores(0, 1000);
        script.wait_for_acknowledgement(id);
        let batch_count = get_own_sequence(script) - first_sequence;
        assert!(batch_count >= 10, "200,000 marks took {batch_count} batches");
    });
}

#[test]
fn divided_request_keeps_the_order_of_each_key() {
    run_scripts(&[3], &Settings::default(), |script| {
        let triggers = (0..100).map(|index| format!("triggers.t{index} = {{ at_least = 9, groups = ['g'] }}\n"));
        let schema = format!(
            "keyspaces.total = {{ type = 'max', sealable = true }}\n[keyspaces.best]\ntype = 'max'\n{}",
            String::from_iter(triggers)
        );
        script.run_admin_request(0, AdminRequest::ApplySchema { schema, backfill: Some(true) }).unwrap();
        script.run_for(2 * SECOND);
        let fill = |value| Operation::Fill { index: 0, value };
        let first = [("total:a", Operation::Max(1)), ("rounds:disputed", fill(b"x")), ("rounds:sealed", fill(b"x"))];
        let last = [
            ("total:a", Operation::Max(2)),
            ("total:a", Operation::Seal),
            ("rounds:disputed", Operation::ConcurrentFill { index: 0, value: b"y" }),
            ("total:a", Operation::Max(3)),
            ("rounds:sealed", fill(b"y")),
        ];
        let keys = Vec::from_iter((0..8000).map(|index| format!("best:{index}")));
        let mut packer = UpdatePacker::default();
        for (key, operation) in first.into_iter().chain(keys.iter().map(|key| (&**key, Operation::Max(1)))).chain(last)
        {
            packer.push(&Update { key: key.as_bytes(), path: Path::ROOT, operation }).unwrap();
        }
        let first_sequence = get_own_sequence(script);
        let id = script.cluster.submit_request(0, Request::Updates(packer.finish()));
        script.wait_until(|script| script.get_status(0).key_count >= 8000);
        let batch_count = get_own_sequence(script) - first_sequence;
        assert!(batch_count >= 12, "8,000 updates took {batch_count} batches");
        let ResponseBody::Updates { failures } = script.wait_for_response(id).body else {
            panic!("the request failed")
        };
        let failures = Vec::from_iter(failures.iter().map(|(index, error)| (*index, error.code)));
        assert_eq!(failures, [(8006, ErrorCode::Sealed), (8007, ErrorCode::Sealed)]);
        let query = Query::Final { key: b"rounds:disputed", path: Path::ROOT, cursor: None, count: None };
        assert_eq!(script.run_query(0, &query).unwrap_err().code, ErrorCode::Conflict);
    });
}

pub fn enable_processor_model(script: &mut Script) {
    script.cluster.processor_model = Some(ProcessorModel {
        cost_percent: 100,
        cost_spread_percent: 0,
        join_cost_factor: 4,
        packet_bytes: 9000,
        are_cores_shared: false,
    });
    (0..3).for_each(|node| script.restart_node(node));
    script.wait_until(|script| script.list_statuses().all(|status| status.is_ready));
}

pub fn multiply_costs(script: &mut Script, node: usize, factor: u64) {
    script.cluster.get_node_mut(node).process.iter_mut().for_each(|process| process.usage.cost_percent *= factor);
}

/// Offers three replicas 75 MB a second in updates of 1 KB, which is six times what each can join.
#[test]
fn seals_continue_under_an_overload_of_large_updates() {
    let settings = Settings { checkpoint_interval_ms: 3_600_000, ..Settings::default() };
    run_scripts(&[3], &settings, |script| {
        let schema = "keyspaces.badges.type = 'set'".to_owned();
        script.run_admin_request(0, AdminRequest::ApplySchema { schema, backfill: None }).unwrap();
        enable_processor_model(script);
        let mut members = (0..).map(|index| format!("{index:01000}"));
        for step in 0..150 {
            for node in 0..3 {
                let mut packer = UpdatePacker::default();
                for member in members.by_ref().take(500) {
                    let operation = Operation::Add { member: member.as_bytes() };
                    packer.push(&Update { key: b"badges:a", path: Path::ROOT, operation }).unwrap();
                }
                script.cluster.submit_request(node, Request::Updates(packer.finish()));
            }
            script.submit_round(step % 3);
            script.run_for(20 * MILLISECOND);
            let wait_ms = script.list_statuses().map(|status| status.seal_wait_ms).max().unwrap();
            assert!(wait_ms < 2500, "a seal has waited for {wait_ms} ms");
        }
    });
}

/// Offers two replicas 5 MB a second, which they can join, and which is over twice what the third can.
#[test]
fn backlog_of_the_slowest_replica_stops_growing() {
    let mut settings = Settings { checkpoint_interval_ms: 3_600_000, ..Settings::default() };
    settings.replication.inbox_bytes = 64 << 20;
    run_scripts(&[3], &settings, |script| {
        let schema = "keyspaces.badges.type = 'set'".to_owned();
        script.run_admin_request(0, AdminRequest::ApplySchema { schema, backfill: None }).unwrap();
        enable_processor_model(script);
        multiply_costs(script, 2, 6);
        let mut members = (0..).map(|index| format!("{index:01000}"));
        for step in 0..500 {
            let mut packer = UpdatePacker::default();
            for member in members.by_ref().take(100) {
                let operation = Operation::Add { member: member.as_bytes() };
                packer.push(&Update { key: b"badges:a", path: Path::ROOT, operation }).unwrap();
            }
            script.cluster.submit_request(step % 2, Request::Updates(packer.finish()));
            script.run_for(20 * MILLISECOND);
            let [fast_count, slow_count] = [0, 2].map(|node| script.get_status(node).counters.applied_updates);
            assert!(fast_count < slow_count + 10_000, "step {step}: {slow_count} of {fast_count} updates are applied");
        }
        let counters = script.get_status(0).counters;
        assert!(counters.refused_updates > 0 && counters.applied_updates > 10_000, "{counters:?}");
    });
}

#[test]
fn slow_replica_replies_lagging_once_it_lacks_the_updates_of_over_5_s_ago() {
    let settings = Settings { checkpoint_interval_ms: 3_600_000, ..Settings::default() };
    run_scripts(&[3], &settings, |script| {
        let schema = "keyspaces.badges = { type = 'set', sealable = true }".to_owned();
        script.run_admin_request(0, AdminRequest::ApplySchema { schema, backfill: None }).unwrap();
        enable_processor_model(script);
        multiply_costs(script, 2, 60);
        let condition = Condition::Threshold { key: b"badges:b", path: Path::ROOT, threshold: Threshold::AtLeast(1) };
        let mut members = (0..).map(|index| format!("{index:0100}"));
        let (mut fast_counts, mut ids) = (Vec::new(), Vec::new());
        for step in 0..650 {
            let mut packer = UpdatePacker::default();
            for member in members.by_ref().take(100) {
                let operation = Operation::Add { member: member.as_bytes() };
                packer.push(&Update { key: b"badges:a", path: Path::ROOT, operation }).unwrap();
            }
            script.cluster.submit_request(step % 2, Request::Updates(packer.finish()));
            script.run_for(20 * MILLISECOND);
            fast_counts.push(script.get_status(0).counters.applied_updates);
            if step >= 250 && script.get_status(2).counters.applied_updates < fast_counts[step - 250] {
                let mut packer = QueryPacker::default();
                packer.push(&Query::Condition(condition.clone())).unwrap();
                let request = Request::Queries { queries: packer.finish(), after: None, wait_ms: 0 };
                ids.push(script.cluster.submit_request(2, request));
            }
        }
        assert!(ids.len() > 100, "node 2 is 5 s behind in only {} steps", ids.len());
        for &id in &ids[..100] {
            let body = script.wait_for_response(id).body;
            assert!(matches!(&body, ResponseBody::Failed(error) if error.code == ErrorCode::Lagging), "{body:?}");
        }
    });
}

#[test]
fn queries_that_are_queued_for_too_long_are_refused() {
    run_scripts(&[3], &Settings::default(), |script| {
        enable_processor_model(script);
        multiply_costs(script, 0, 100);
        let keys = vec!["best:a"; 10_000];
        let ids = Vec::from_iter((0..400).map(|_| submit_thresholds(script, &keys, None, 0)));
        let started_at = script.cluster.get_time();
        let last = script.wait_for_response(ids[399]).body;
        let duration = script.cluster.get_time() - started_at;
        assert!(duration < 5 * SECOND, "the last reply took {duration} us");
        assert!(matches!(script.wait_for_response(ids[0]).body, ResponseBody::Queries(_)));
        assert!(matches!(last, ResponseBody::Failed(error) if error.code == ErrorCode::Overloaded));
    });
}
