//! The order of finishers that are sent with the token of an acknowledged one, while clocks disagree.

use std::sync::Arc;

use latchdb_command::admin::AdminRequest;
use latchdb_command::{
    Answer, ErrorCode, Operation, Path, Query, ResponseBody, SessionToken, StreamId, Update, UpdatePacker, UpdateTokens,
};
use latchdb_replica::{RequestId, Settings};

use super::counters::create_dot;
use super::repair::{build_delta_settings, write_backlog};
use super::script::{Script, TIMEOUT, run_scripts};
use crate::cluster::{NodeIndex, list_links};
use crate::time::{MILLISECOND, Micros, SECOND};

const SCHEMA: &str = r#"
    [keyspaces]
    laps = { type = "tally", sealable = true, triggers.laps = { at_least = 2, first = 99, groups = ["payer"] } }
    home = { type = "tally", home_region = "r1", triggers.home = { at_least = 2, first = 99, groups = ["payer"] } }
    speed = { type = "max", triggers.speed = { at_least = 2, first = 99, groups = ["payer"] } }
"#;
const FIRST_REGION: [NodeIndex; 3] = [0, 1, 2];
const SECOND_REGION: [NodeIndex; 3] = [3, 4, 5];
const LAP: Operation<'static> = Operation::Tally { event_id: b"lap", amount: 1 };
const FINISH: Operation<'static> = Operation::Tally { event_id: b"finish", amount: 2 };
/// It exceeds the time of a commit, and is too short to look like a failure.
const CLOCK_JUMP: Micros = 50 * MILLISECOND;

pub type SessionUpdate<'a> = (&'a str, Operation<'a>, Option<&'a Arc<SessionToken>>);

fn run_races(region_sizes: &[usize], test: impl Fn(&mut Script)) {
    run_scripts(region_sizes, &Settings::default(), |script| {
        script.run_admin_request(0, AdminRequest::ApplySchema { schema: SCHEMA.to_owned(), backfill: None }).unwrap();
        script.run_for(2 * SECOND);
        test(script);
    });
}

fn build_race_addition() -> AdminRequest {
    AdminRequest::ApplySchema { schema: SCHEMA.to_owned(), backfill: Some(true) }
}

pub fn submit_updates(script: &mut Script, node: NodeIndex, updates: &[SessionUpdate<'_>]) -> RequestId {
    let (mut packer, mut tokens) = (UpdatePacker::default(), UpdateTokens::default());
    for &(key, operation, token) in updates {
        tokens.push_token(packer.get_count(), token);
        packer.push(&Update { key: key.as_bytes(), path: Path::ROOT, operation }).unwrap();
    }
    script.cluster.submit_updates(node, packer.finish(), tokens)
}

/// Returns as soon as the reply has arrived, with the time that this took.
fn time_reply(script: &mut Script, id: RequestId) -> Micros {
    let started_at = script.cluster.get_time();
    while !script.has_reply(id) {
        script.run_for(50);
    }
    script.cluster.get_time() - started_at
}

fn finish_key(script: &mut Script, node: NodeIndex, key: &str, token: Option<&Arc<SessionToken>>) -> Arc<SessionToken> {
    let id = submit_updates(script, node, &[(key, FINISH, token)]);
    time_reply(script, id);
    script.wait_for_acknowledgement(id)
}

/// Returns the indexes of the refused `updates`, and the time of the reply.
fn list_refusals(script: &mut Script, node: NodeIndex, updates: &[SessionUpdate<'_>]) -> (Vec<u32>, Micros) {
    let id = submit_updates(script, node, updates);
    let duration = time_reply(script, id);
    let failures = match script.wait_for_response(id).body {
        ResponseBody::Updates { failures } => failures,
        ResponseBody::Failed(error) => (0..updates.len() as u32).map(|index| (index, error.clone())).collect(),
        body => panic!("the updates got {body:?}"),
    };
    assert!(failures.iter().all(|failure| failure.1.code == ErrorCode::Refused), "{failures:?}");
    (failures.into_iter().map(|failure| failure.0).collect(), duration)
}

pub fn assert_winners(script: &mut Script, trigger: &str, expected: &[String]) {
    let query = Query::Feed { trigger, group: "payer", shard_index: 0, shard_count: 1, cursor: b"", count: 99 };
    for node in 0..script.cluster.get_node_count() {
        let mut winners = Vec::new();
        script.wait_until(|script| {
            let Ok(Answer::Feed { mut events, .. }) = script.run_query(node, &query) else { return false };
            events.sort_by_key(|event| event.position);
            winners = events.into_iter().map(|event| String::from_utf8(event.key).unwrap()).collect();
            winners.len() >= expected.len()
        });
        assert_eq!(winners, expected, "node {node}");
    }
}

/// The second region has learners, which forward every update.
#[test]
fn finishers_rank_in_the_order_of_their_tokens() {
    run_races(&[3, 9], |script| {
        for keyspace in ["laps", "home"] {
            let (mut token, mut keys) = (None, Vec::new());
            for node in (3..12).flat_map(|node| [node % 3, node]) {
                if FIRST_REGION.contains(&node) {
                    FIRST_REGION.into_iter().for_each(|node| script.cluster.jump_clock(node, CLOCK_JUMP));
                }
                let key = format!("{keyspace}:{}", keys.len());
                token = Some(finish_key(script, node, &key, token.as_ref()));
                keys.push(key);
            }
            assert_winners(script, keyspace, &keys);
        }
    });
}

#[test]
fn update_waits_for_a_token_that_makes_it_a_finisher() {
    run_races(&[3, 3], |script| {
        let end = script.cluster.get_time() + 300 * MILLISECOND;
        script.cluster.network.stall_links(&list_links(&FIRST_REGION, &SECOND_REGION), end);
        assert_eq!(list_refusals(script, 1, &[("laps:bob", LAP, None)]).0, [0; 0]);
        let token = finish_key(script, 1, "laps:ada", None);
        let (_, duration) = list_refusals(script, 3, &[("speed:bob", Operation::Max(1), Some(&token))]);
        assert!(duration < 100 * MILLISECOND, "a MAX below the threshold took {duration} us");
        assert_eq!(
            list_refusals(script, 3, &[("laps:bob", Operation::Tally { event_id: b"last", amount: 1 }, Some(&token))])
                .0,
            [0; 0]
        );
        assert!(script.cluster.get_time() > end, "the update was acknowledged before its token could arrive");
        assert_winners(script, "laps", &["laps:ada", "laps:bob"].map(String::from));
    });
}

#[test]
fn token_of_a_cut_off_region_fails_only_its_finishers_and_their_seals() {
    run_races(&[3, 3], |script| {
        script.cut(&FIRST_REGION, &SECOND_REGION);
        let token = finish_key(script, 0, "laps:ada", None);
        script.run_for(3 * SECOND);
        let updates = [
            ("laps:bob", FINISH, Some(&token)),
            ("laps:cy", LAP, Some(&token)),
            ("laps:dan", FINISH, None),
            ("home:bob", FINISH, Some(&token)),
            ("laps:bob", Operation::Seal, None),
        ];
        let (refusals, duration) = list_refusals(script, 3, &updates);
        assert_eq!(refusals, [0, 4]);
        assert!(duration < 200 * MILLISECOND, "the reply took {duration} us");
        script.heal(&FIRST_REGION, &SECOND_REGION);
        script.wait_until(|script| list_refusals(script, 3, &updates[..1]).0.is_empty());
        assert_winners(script, "laps", &["laps:ada", "laps:dan", "laps:bob"].map(String::from));
    });
}

#[test]
fn token_of_an_unknown_replica_delays_only_its_first_request() {
    // An unknown catalog may have a race that the first update finishes.
    for (catalog_version, expected_refusals) in [(0, &[1][..]), (u32::MAX, &[0, 1])] {
        run_races(&[3, 3], |script| {
            let frontier = vec![(StreamId(u64::MAX), 1)].into();
            let token = Arc::new(SessionToken { frontier, catalog_version, ..SessionToken::default() });
            let updates = [("laps:ada", LAP, Some(&token)), ("laps:bob", FINISH, Some(&token))];
            for max_duration in [2_300 * MILLISECOND, 200 * MILLISECOND] {
                let (refusals, duration) = list_refusals(script, 0, &updates);
                assert_eq!(refusals, expected_refusals);
                assert!(duration < max_duration, "the reply took {duration} us");
            }
        });
    }
}

#[test]
fn state_delta_advances_the_clock_before_it_installs_a_key() {
    run_scripts(&[3, 3], &build_delta_settings(), |script| {
        let get_timestamp = |script: &Script, node| {
            script.cluster.get_replica(node).unwrap().get_replicator().get_max_observed_timestamp()
        };
        script.cut(&FIRST_REGION, &SECOND_REGION);
        script.run_for(3 * SECOND);
        let min_key_timestamp = script.cluster.get_replica(0).unwrap().get_replicator().read_clock();
        write_backlog(script, &[0]);
        assert!(get_timestamp(script, 3) < min_key_timestamp, "the second region is not idle");
        script.heal(&FIRST_REGION, &SECOND_REGION);
        let deadline = script.cluster.get_time() + TIMEOUT;
        let receiver = loop {
            assert!(script.cluster.get_time() < deadline, "no key has arrived within {TIMEOUT} us");
            match SECOND_REGION.into_iter().find(|&node| script.get_status(node).key_count > 100) {
                Some(node) => break node,
                None => script.run_for(50),
            }
        };
        assert!(get_timestamp(script, receiver) >= min_key_timestamp, "a claim could precede the updates of its key");
    });
}

#[test]
fn minority_without_the_proposal_of_a_race_refuses_only_the_sessions_that_know_it() {
    run_scripts(&[6, 3], &Settings::default(), |script| {
        let apply_schema = |script: &mut Script, schema: &str| {
            let request = AdminRequest::ApplySchema { schema: schema.to_owned(), backfill: Some(true) };
            script.wait_until(|script| script.run_admin_request(0, request.clone()).is_ok());
            script.run_for(2 * SECOND);
        };
        let finish_key = |script: &mut Script, key| {
            let id = submit_updates(script, 0, &[(key, Operation::Max(2), None)]);
            script.wait_for_acknowledgement(id)
        };
        apply_schema(script, r#"keyspaces.speed = { type = "max" }"#);
        let (pair, others) = ([4, 5], [0, 1, 2, 3, 6, 7, 8]);
        script.isolate_pair(pair, &others);
        let earlier_token = finish_key(script, "speed:ada");
        let error = script.run_admin_request(0, build_race_addition()).unwrap_err();
        assert!(error.code == ErrorCode::Unknown && error.message.contains("n4, n5"), "{error}");
        assert!(script.cluster.get_replica(0).unwrap().get_schema().find_trigger("speed").is_some());
        let token = finish_key(script, "speed:bob");
        let updates =
            [("speed:cy", Operation::Max(2), Some(&token)), ("speed:dan", Operation::Max(1), Some(&earlier_token))];
        assert_eq!(list_refusals(script, 4, &updates).0, [0]);
        script.heal(&pair, &others);
        script.wait_until(|script| list_refusals(script, 4, &updates).0.is_empty());
        assert_winners(script, "speed", &["speed:ada", "speed:bob", "speed:cy"].map(String::from));
    });
}

#[test]
fn retry_at_an_origin_whose_clock_is_behind_acknowledges_no_finisher_out_of_order() {
    check_retry_with_earlier_clock(|script, failed_indexes| {
        assert_eq!(failed_indexes, [0, 1], "the key of an acknowledged finisher ranks after kills:cy");
        assert_winners(script, "kills", &["kills:cy", "kills:ada", "kills:bob"].map(String::from));
    });
}

/// A known issue: see `journal/bugs/retry_with_earlier_clock_reorders_finishers.md`.
#[test]
#[should_panic(expected = "the retried finishers have lost their ranks")]
fn finishers_that_are_retried_at_an_origin_whose_clock_is_behind_keep_their_ranks() {
    check_retry_with_earlier_clock(|_, failed_indexes| {
        assert!(failed_indexes.is_empty(), "the retried finishers have lost their ranks");
    });
}

/// Retries two finishers together with a third. `check_outcome` gets the indexes of those that needed another retry.
fn check_retry_with_earlier_clock(check_outcome: impl Fn(&mut Script, &[u32])) {
    run_scripts(&[4], &Settings::default(), |script| {
        let schema =
            "keyspaces.kills = { type = 'counter', triggers.kills = { at_least = 1, first = 9, groups = ['payer'] } }";
        script.run_admin_request(0, AdminRequest::ApplySchema { schema: schema.to_owned(), backfill: None }).unwrap();
        let updates = [("kills:ada", 1), ("kills:bob", 2), ("kills:cy", 3)]
            .map(|(key, node)| (key, Operation::Increment { amount: 1, dot: create_dot(script, node) }, None));
        script.run_for(2 * SECOND);
        // Node 0 confirms nothing, and node 3 learns neither of its clock nor of the claims before the retry.
        let now = script.cluster.get_time();
        script.cluster.network.stall_links(&list_links(&[1, 2, 3], &[0]), now + 3 * SECOND);
        script.cluster.network.stall_links(&list_links(&[0, 1, 2], &[3]), now + CLOCK_JUMP);
        script.cluster.jump_clock(0, CLOCK_JUMP);
        submit_updates(script, 0, &updates[..2]);
        script.run_for(CLOCK_JUMP / 5);
        let id = submit_updates(script, 3, &updates);
        let ResponseBody::Updates { failures } = script.wait_for_response(id).body else {
            panic!("all updates failed")
        };
        let failed_indexes = Vec::from_iter(failures.iter().map(|failure| failure.0));
        let id = submit_updates(script, 3, &updates[..2]);
        script.wait_for_acknowledgement(id);
        script.run_for(3 * SECOND);
        check_outcome(script, &failed_indexes);
    });
}
