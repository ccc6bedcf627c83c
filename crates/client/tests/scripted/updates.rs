//! Outcomes, dots, retries, hedging, batching and backpressure.

use std::time::Duration;

use latchdb_client::*;
use latchdb_command::ResponseBody;
use latchdb_protocol::{BatchRequest, SessionStart};
use tokio::task::JoinSet;

use crate::mock::*;

fn build_increments(keys: &[&str]) -> UpdateBatch {
    let mut batch = UpdateBatch::default();
    keys.iter().for_each(|key| batch.push_increment(key.as_bytes(), Path::ROOT, 1).unwrap());
    batch
}

fn fail_items(failures: &[(u32, ErrorCode)]) -> Reaction {
    let failures = failures.iter().map(|&(index, code)| (index, CommandError::new(code, "scripted"))).collect();
    Reaction::Respond(ResponseBody::Updates { failures })
}

fn spawn_increment(client: &Client) -> tokio::task::JoinHandle<UpdateOutcome> {
    let client = client.clone();
    tokio::spawn(async move { client.increment_counter("shots:a", 1).await })
}

#[tokio::test]
async fn outcome_is_refused_only_if_every_attempt_was_refused() {
    use ErrorCode::*;
    for (first, second, expected) in [
        (fail_with(Refused), Reaction::Succeed, Ok(())),
        (Reaction::Disconnect, Reaction::Succeed, Ok(())),
        (fail_with(Refused), fail_with(Overloaded), Err(Overloaded)),
        (fail_with(Refused), fail_with(Sealed), Err(Sealed)),
        (fail_with(WrongType), Reaction::Succeed, Err(WrongType)),
        (fail_with(Unknown), fail_with(Refused), Err(Unknown)),
        (fail_items(&[(0, Unknown)]), fail_with(Sealed), Err(Unknown)),
        (Reaction::Disconnect, fail_with(Refused), Err(Unknown)),
        (fail_items(&[(1, Refused)]), fail_with(Refused), Err(Unknown)),
    ] {
        let replicas = start_replicas(["eu-a-1", "eu-b-1"]).await;
        replicas[0].set_reaction(first);
        replicas[1].set_reaction(second);
        let client = connect_client(&replicas, |options| options.max_retry_count = 1).await;
        let outcome = client.tally_event("wins:a", "match-1", 1).await;
        assert_eq!(matches!(outcome, UpdateOutcome::Unknown { .. }), expected == Err(Unknown), "{outcome:?}");
        assert_eq!(outcome.into_result().map_err(|error| error.code), expected);
    }
}

#[tokio::test]
async fn retry_carries_only_the_retryable_items_and_keeps_the_dots_of_the_unknown() {
    let replicas = start_replicas(["eu-a-1", "eu-b-1"]).await;
    replicas[0].set_reaction(fail_items(&[
        (0, ErrorCode::WrongType),
        (2, ErrorCode::Unknown),
        (4, ErrorCode::Refused),
    ]));
    replicas[1].set_reaction(fail_items(&[(1, ErrorCode::Sealed)]));
    let outcome = connect_client(&replicas, |_| {}).await.submit_updates(build_increments(&["shots:a"; 5])).await;
    let mut dots = replicas[0].list_dots();
    dots[4] = Dot { writer_id: replicas[1].access_state(|state| state.writer_ids[0]), sequence: 1 };
    assert_eq!(replicas[1].list_dots(), [dots[2], dots[4]]);
    assert_eq!(list_dots(outcome.get_updates()), dots);
    let failures = outcome.get_failures().iter().map(|failure| (failure.index, failure.is_unknown, failure.error.code));
    assert!(failures.eq([(0, false, ErrorCode::WrongType), (4, false, ErrorCode::Sealed)]));
    assert!(outcome.get_outcome(2).is_acknowledged() && outcome.build_retry().is_none());
}

#[tokio::test]
async fn unknown_increment_stays_in_its_region_while_other_updates_fail_over() {
    let replicas = start_replicas(["eu-a-1", "us-a-1"]).await;
    replicas[0].set_reaction(fail_with(ErrorCode::Unknown));
    let client = connect_client(&replicas, |_| {}).await;
    let mut batch = build_increments(&["shots:a"]);
    batch.push(&Update { key: b"best:a", path: Path::ROOT, operation: Operation::Max(5) }).unwrap();
    let outcome = client.submit_updates(batch).await;
    assert!(outcome.get_outcome(1).is_acknowledged());

    replicas[0].set_reaction(fail_with(ErrorCode::Refused));
    let outcome = client.submit_updates(outcome.build_retry().unwrap()).await;
    let UpdateOutcome::Unknown { retry: Some(retry), .. } = outcome.get_outcome(0) else {
        panic!("expected unknown: {outcome:?}")
    };
    replicas[0].set_reaction(Reaction::Succeed);
    client.submit_updates(*retry).await.into_result().unwrap();

    let mut dots = replicas[0].list_dots();
    dots.dedup();
    assert_eq!((dots.len(), replicas[1].list_dots()), (1, Vec::new()));
}

#[tokio::test]
async fn sealed_after_unknown_stays_unknown_and_offers_no_retry() {
    let replicas = start_replicas(["eu-a-1", "eu-b-1"]).await;
    replicas[0].set_reaction(fail_with(ErrorCode::Unknown));
    replicas[1].set_reaction(fail_with(ErrorCode::Sealed));
    let outcome = connect_client(&replicas, |_| {}).await.submit_updates(build_increments(&["shots:a"])).await;
    assert!(matches!(outcome.get_outcome(0), UpdateOutcome::Unknown { retry: None, .. }), "{outcome:?}");
    assert!(outcome.build_retry().is_none());
}

#[tokio::test]
async fn losing_ruling_is_refused_after_an_unknown_attempt() {
    let replicas = start_replicas(["eu-a-1", "eu-b-1"]).await;
    replicas[0].set_reaction(fail_with(ErrorCode::Unknown));
    replicas[1].set_reaction(fail_with(ErrorCode::Sealed));
    let outcome = connect_client(&replicas, |_| {}).await.submit_ruling("rounds:1", [(0, "ada")]).await;
    assert_eq!(outcome.into_result().map_err(|error| error.code), Err(ErrorCode::Sealed));
}

#[tokio::test]
async fn increment_without_effect_takes_a_new_writer_of_the_next_replica() {
    for code in [ErrorCode::Refused, ErrorCode::Expired] {
        let replicas = start_replicas(["eu-a-1", "us-a-1"]).await;
        replicas[0].set_reaction(fail_with(code));
        let client = connect_client(&replicas, |_| {}).await;
        client.submit_updates(build_increments(&["shots:a"; 2])).await.into_result().unwrap();
        let list_run = |replica: &MockReplica, writer_index: usize, count| {
            let writer_id = replica.access_state(|state| state.writer_ids[writer_index]);
            (1..=count).map(|sequence| Dot { writer_id, sequence }).collect::<Vec<_>>()
        };
        assert_eq!(replicas[1].list_dots(), list_run(&replicas[1], 0, 2));

        replicas[0].set_reaction(Reaction::Succeed);
        replicas[1].set_reaction(fail_with(code));
        let outcome = client.submit_updates(build_increments(&["shots:b"; 3])).await;
        assert_eq!((list_dots(outcome.get_updates()), outcome.get_failures()), (list_run(&replicas[0], 1, 3), &[][..]));
    }
}

#[tokio::test]
async fn refusal_of_a_key_takes_no_new_writer() {
    let replicas = start_replicas(["eu-a-1"]).await;
    let error = CommandError::new_refused(latchdb_client::ReasonCode::KeyspaceUnavailable, "any message");
    replicas[0].set_reaction(Reaction::Respond(ResponseBody::Failed(error)));
    let client = connect_client(&replicas, |options| options.request_timeout = Duration::from_millis(500)).await;
    for _ in 0..3 {
        let result = client.submit_updates(build_increments(&["shots:a"])).await.into_result();
        assert_eq!(result.map_err(|error| error.code), Err(ErrorCode::Refused));
    }
    assert_eq!(replicas[0].access_state(|state| state.writer_ids.len()), 1);
}

#[tokio::test]
async fn duplicate_settles_an_unknown_increment_and_expired_does_not() {
    for (code, expected) in [(ErrorCode::Duplicate, Ok(())), (ErrorCode::Expired, Err(ErrorCode::Unknown))] {
        let replicas = start_replicas(["eu-a-1", "eu-b-1"]).await;
        replicas[0].set_reaction(Reaction::Disconnect);
        replicas[1].set_reaction(fail_with(code));
        let outcome = connect_client(&replicas, |_| {}).await.submit_updates(build_increments(&["shots:a"])).await;
        assert!(outcome.build_retry().is_none());
        assert_eq!(outcome.into_result().map_err(|error| error.code), expected);
        assert_eq!(replicas[0].list_dots(), replicas[1].list_dots());
    }
}

#[tokio::test]
async fn duplicate_does_not_acknowledge_a_dot_that_the_caller_chose() {
    let replicas = start_replicas(["eu-a-1"]).await;
    replicas[0].set_reaction(fail_with(ErrorCode::Duplicate));
    let operation = Operation::Increment { amount: 1, dot: Dot { writer_id: WriterId(7), sequence: 1 } };
    let mut batch = UpdateBatch::default();
    batch.push(&Update { key: b"shots:a", path: Path::ROOT, operation }).unwrap();
    let outcome = connect_client(&replicas, |_| {}).await.submit_updates(batch).await;
    assert_eq!(outcome.into_result().map_err(|error| error.code), Err(ErrorCode::Duplicate));
}

#[tokio::test]
async fn sequence_of_a_refused_increment_is_never_reused() {
    let replicas = start_replicas(["eu-a-1"]).await;
    replicas[0].set_reaction(fail_items(&[(0, ErrorCode::Sealed), (1, ErrorCode::Overloaded)]));
    let client = connect_client(&replicas, |options| options.max_retry_count = 0).await;
    assert!(client.submit_updates(build_increments(&["shots:a"; 2])).await.into_result().is_err());
    replicas[0].set_reaction(Reaction::Succeed);
    client.submit_updates(build_increments(&["shots:b"; 2])).await.into_result().unwrap();
    assert!(replicas[0].list_dots().iter().map(|dot| dot.sequence).eq([1, 2, 3, 4]));
}

#[tokio::test]
async fn home_region_keyspace_has_its_own_writer_and_run() {
    let replicas = start_replicas(["us-a-1"]).await;
    let batch = build_increments(&["shots:a", "shots_eu:a", "undefined:a", "shots_eu:b"]);
    connect_client(&replicas, |_| {}).await.submit_updates(batch).await.into_result().unwrap();
    let writer_ids = replicas[0].access_state(|state| state.writer_ids.clone());
    let expected =
        [(0, 1), (1, 1), (0, 2), (1, 2)].map(|(index, sequence)| Dot { writer_id: writer_ids[index], sequence });
    assert_eq!(replicas[0].list_dots(), expected);
}

#[tokio::test]
async fn full_batch_of_alternating_writers_fits_one_request() {
    let replicas = start_replicas(["us-a-1"]).await;
    let keys = ["shots", "shots_eu"].map(|keyspace| format!("{keyspace}:{}", "k".repeat(40)));
    let mut batch = UpdateBatch::default();
    while batch.push_increment(keys[batch.get_count() as usize % 2].as_bytes(), Path::ROOT, 1).is_ok() {}
    let count = batch.get_count();
    connect_client(&replicas, |_| {}).await.submit_updates(batch).await.into_result().unwrap();
    assert!(replicas[0].list_updates().iter().map(PackedUpdates::get_count).eq([count]));
}

#[tokio::test]
async fn hedge_goes_to_another_failure_group_of_the_region_with_the_same_dot() {
    let replicas = start_replicas(["eu-a-1", "us-b-1", "eu-a-2", "eu-b-1"]).await;
    replicas.iter().for_each(|replica| replica.set_reaction(Reaction::Hold));
    replicas[3].set_reaction(Reaction::Succeed);
    let client = connect_client(&replicas, |options| {
        (options.is_hedging_enabled, options.min_hedge_delay) = (true, Duration::from_secs(1));
    })
    .await;
    assert!(client.increment_counter("shots:a", 1).await.is_acknowledged());
    assert_eq!(replicas[0].list_dots(), replicas[3].list_dots());
    assert_eq!(replicas.each_ref().map(|replica| replica.list_requests().len()), [1, 0, 0, 1]);
}

#[tokio::test]
async fn early_hedge_goes_to_an_origin_without_the_increments() {
    let replicas = start_replicas(["eu-a-1", "eu-b-2", "eu-b-1"]).await;
    replicas[0].access_state(|state| state.origin_names = vec!["eu-a-1".into(), "eu-b-1".into()]);
    let client = connect_client(&replicas, |options| options.is_hedging_enabled = true).await;
    let has_early_hedge = || replicas[2].list_updates().iter().any(|updates| updates.get_count() == 1);
    // A hedge is whole if this process is paused for long, so the batch is repeated until one is early.
    for _ in 0..20 {
        let mut batch = build_increments(&["shots:a", "shots:b"]);
        replicas[0].set_reaction(Reaction::Succeed);
        client.submit_updates(build_increments(&["shots:a", "shots:b"])).await.into_result().unwrap();
        replicas[0].set_reaction(Reaction::Hold);
        batch.push(&Update { key: b"best:a", path: Path::ROOT, operation: Operation::Max(1) }).unwrap();
        client.submit_updates(batch).await.into_result().unwrap();
        if has_early_hedge() {
            break;
        }
    }
    assert!(has_early_hedge());
    assert_eq!(replicas[2].list_updates().last(), replicas[0].list_updates().last());
}

#[tokio::test]
async fn hedge_of_a_seal_carries_the_increments_before_it() {
    let replicas = start_replicas(["eu-a-1", "eu-b-1"]).await;
    replicas[0].set_reaction(Reaction::Hold);
    let client = connect_client(&replicas, |options| options.is_hedging_enabled = true).await;
    let mut batch = build_increments(&["shots:a"]);
    batch.push(&Update { key: b"shots:a", path: Path::ROOT, operation: Operation::Seal }).unwrap();
    client.submit_updates(batch).await.into_result().unwrap();
    assert_eq!(replicas[1].list_updates(), replicas[0].list_updates());
}

fn list_operations(replica: &MockReplica) -> Vec<Vec<String>> {
    let describe_update = |update: Update<'_>| match update.operation {
        Operation::Increment { .. } => "Increment".to_owned(),
        operation => format!("{operation:?}"),
    };
    replica.list_updates().iter().map(|updates| updates.iter().map(describe_update).collect()).collect()
}

#[tokio::test]
async fn seal_is_not_sent_after_an_unknown_update_has_failed_permanently() {
    for code in [ErrorCode::Expired, ErrorCode::Malformed, ErrorCode::WrongType] {
        let replicas = start_replicas(["eu-a-1", "eu-b-1"]).await;
        replicas[0].set_reaction(fail_with(ErrorCode::Unknown));
        replicas[1].set_reaction(fail_with(code));
        let mut batch = build_increments(&["shots:a"]);
        batch.push(&Update { key: b"shots:a", path: Path::ROOT, operation: Operation::Seal }).unwrap();
        let outcome = connect_client(&replicas, |_| {}).await.submit_updates(batch).await;
        let failures = outcome.get_failures().iter().map(|failure| (failure.is_unknown, failure.error.code));
        assert_eq!(Vec::from_iter(failures), [(true, code), (false, ErrorCode::Refused)]);
        assert_eq!(Vec::from_iter(replicas.iter().map(list_operations)), [[["Increment"]]; 2]);
    }
}

#[tokio::test]
async fn seal_is_not_sent_while_an_earlier_update_of_its_key_is_unknown() {
    let replicas = start_replicas(["eu-a-1", "us-a-1"]).await;
    replicas[0].set_reaction(fail_with(ErrorCode::Unknown));
    let mut batch = build_increments(&["shots:a"]);
    for (key, operation) in
        [(b"shots:a", Operation::Seal), (b"shots:a", Operation::Max(1)), (b"other:a", Operation::Seal)]
    {
        batch.push(&Update { key, path: Path::ROOT, operation }).unwrap();
    }
    let outcome = connect_client(&replicas, |_| {}).await.submit_updates(batch).await;
    let failures = outcome.get_failures().iter().map(|failure| (failure.index, failure.is_unknown, failure.error.code));
    let expected = [(0, true, ErrorCode::Unknown), (1, false, ErrorCode::Refused), (2, false, ErrorCode::Refused)];
    assert_eq!(Vec::from_iter(failures), expected);
    assert_eq!(list_operations(&replicas[1]), [["Seal"]]);
}

#[tokio::test]
async fn retry_of_an_update_after_a_seal_repeats_the_seal() {
    let replicas = start_replicas(["eu-a-1", "eu-b-1"]).await;
    replicas[0].set_script(|request| match request {
        BatchRequest::Updates(updates, _) if updates.get_count() == 2 => fail_items(&[(1, ErrorCode::Unknown)]),
        _ => Reaction::Succeed,
    });
    let mut batch = UpdateBatch::default();
    for operation in [Operation::Max(1), Operation::Seal, Operation::Max(2)] {
        batch.push(&Update { key: b"best:a", path: Path::ROOT, operation }).unwrap();
    }
    let client = connect_client(&replicas, |options| options.max_retry_count = 1).await;
    client.submit_updates(batch).await.into_result().unwrap();
    assert_eq!(list_operations(&replicas[0]), [vec!["Max(1)"], vec!["Seal", "Max(2)"]]);
    assert_eq!(list_operations(&replicas[1]), [["Seal", "Max(2)"]]);
}

#[tokio::test]
async fn retry_of_a_fill_repeats_the_earlier_fills_of_its_key() {
    let replicas = start_replicas(["eu-a-1", "us-a-1"]).await;
    replicas[0].set_reaction(fail_items(&[(2, ErrorCode::Overloaded)]));
    let build_fill = |key, index| Update { key, path: Path::ROOT, operation: Operation::Fill { index, value: b"x" } };
    let fills = [
        build_fill(b"rounds:a", 0),
        build_fill(b"rounds:b", 0),
        build_fill(b"rounds:a", 1),
        build_fill(b"rounds:a", 2),
    ];
    let mut batch = UpdateBatch::default();
    fills.iter().for_each(|fill| batch.push(fill).unwrap());
    connect_client(&replicas, |_| {}).await.submit_updates(batch).await.into_result().unwrap();
    assert_eq!(Vec::from_iter(replicas[1].list_updates()[0].iter()), [fills[0], fills[2]]);
}

#[tokio::test]
async fn unknown_fill_after_an_acknowledged_one_of_its_key_is_not_retried() {
    let replicas = start_replicas(["eu-a-1", "us-a-1"]).await;
    replicas[0].set_reaction(fail_items(&[(1, ErrorCode::Unknown), (2, ErrorCode::Unknown)]));
    let build_fill = |key, value| Update { key, path: Path::ROOT, operation: Operation::Fill { index: 0, value } };
    let fills = [build_fill(b"rounds:a", b"x"), build_fill(b"rounds:a", b"y"), build_fill(b"rounds:b", b"x")];
    let mut batch = UpdateBatch::default();
    fills.iter().for_each(|fill| batch.push(fill).unwrap());
    let outcome = connect_client(&replicas, |_| {}).await.submit_updates(batch).await;
    assert!(outcome.get_failures().iter().map(|failure| (failure.index, failure.is_unknown)).eq([(1, true)]));
    assert_eq!(Vec::from_iter(replicas[1].list_updates()[0].iter()), [fills[2]]);
}

#[tokio::test]
async fn fill_after_an_unknown_one_is_retried_only_if_it_is_no_contradiction_and_the_replica_covers_the_session() {
    let build_fill =
        |index, value| Update { key: b"rounds:a", path: Path::ROOT, operation: Operation::Fill { index, value } };
    let fills = [build_fill(1, b"x"), build_fill(0, b"y"), build_fill(1, b"z")];
    for (is_lagging, sent_count) in [(false, 2), (true, 1)] {
        let replicas = start_replicas(["eu-a-1", "us-a-1"]).await;
        let client = connect_client(&replicas, |options| options.max_retry_count = 1).await;
        client.fill_slot("rounds:a", 0, "w").await.into_result().unwrap();
        replicas[0].set_reaction(fail_with(ErrorCode::Unknown));
        replicas[1].set_script(move |request| match request {
            BatchRequest::Queries { .. } if is_lagging => fail_with(ErrorCode::Lagging),
            _ => Reaction::Succeed,
        });
        let mut batch = UpdateBatch::default();
        fills.iter().for_each(|fill| batch.push(fill).unwrap());
        let outcome = client.submit_updates(batch).await;
        let failures = outcome.get_failures().iter().map(|failure| (failure.index as usize, failure.is_unknown));
        assert!(failures.eq((sent_count..fills.len()).map(|index| (index, true))), "{outcome:?}");
        assert_eq!(Vec::from_iter(replicas[1].list_updates()[0].iter()), fills[..sent_count]);
    }
}

#[tokio::test]
async fn write_only_token_checks_its_session_for_the_keyspace() {
    let build_fill =
        |index| Update { key: b"rounds:a", path: Path::ROOT, operation: Operation::Fill { index, value: b"x" } };

    let replicas = start_replicas(["eu-a-1", "us-a-1"]).await;
    let client = connect_client(&replicas, |options| options.max_retry_count = 1).await;
    client.fill_slot("rounds:a", 0, "w").await.into_result().unwrap();
    replicas[0].set_reaction(fail_with(ErrorCode::Unknown));
    replicas[1].set_script(move |request| match request {
        BatchRequest::Queries { queries, .. } => match queries.iter().next() {
            Some(Query::SessionCheck { .. }) => Reaction::Succeed,
            Some(_) => fail_with(ErrorCode::NoPerm),
            None => fail_with(ErrorCode::Lagging),
        },
        _ => Reaction::Succeed,
    });
    let mut batch = UpdateBatch::default();
    [1, 2].into_iter().for_each(|index| batch.push(&build_fill(index)).unwrap());
    let outcome = client.submit_updates(batch).await;
    assert!(outcome.get_failures().is_empty(), "{outcome:?}");
}

#[tokio::test]
async fn retry_of_a_late_fill_is_sent_only_to_a_replica_that_has_the_earlier_fills() {
    let replicas = start_replicas(["eu-a-1", "us-a-1"]).await;
    replicas[0].set_reaction(fail_items(&[(1, ErrorCode::Unknown)]));
    let build_fill =
        |value| Update { key: b"rounds:a", path: Path::ROOT, operation: Operation::Fill { index: 0, value } };
    let mut batch = UpdateBatch::default();
    [b"x", b"y"].iter().for_each(|value| batch.push(&build_fill(*value)).unwrap());
    let client = connect_client(&replicas, |_| {}).await;
    let retry = client.submit_updates(batch).await.build_retry().unwrap();

    replicas[0].set_reaction(fail_with(ErrorCode::Refused));
    replicas[1].set_script(|request| match request {
        BatchRequest::Queries { session: Some(SessionStart::After(_)), .. } => fail_with(ErrorCode::Lagging),
        _ => Reaction::Succeed,
    });
    let retry = client.submit_updates(retry).await.build_retry().unwrap();
    assert!(replicas[1].list_updates().is_empty());

    replicas[1].set_reaction(Reaction::Succeed);
    client.submit_updates(retry).await.into_result().unwrap();
    assert_eq!(Vec::from_iter(replicas[1].list_updates()[0].iter()), [build_fill(b"y")]);
}

#[tokio::test]
async fn retry_of_an_update_after_a_seal_is_sent_only_to_a_replica_that_has_the_seal() {
    let replicas = start_replicas(["eu-a-1", "us-a-1"]).await;
    replicas[0].set_reaction(fail_items(&[(1, ErrorCode::Unknown)]));
    let updates =
        [Operation::Seal, Operation::Max(2)].map(|operation| Update { key: b"best:a", path: Path::ROOT, operation });
    let mut batch = UpdateBatch::default();
    updates.iter().for_each(|update| batch.push(update).unwrap());
    let client = connect_client(&replicas[..1], |options| options.max_retry_count = 0).await;
    let retry = client.submit_updates(batch).await.build_retry().unwrap();

    replicas[1].set_script(|request| match request {
        BatchRequest::Queries { session: Some(SessionStart::After(_)), .. } => fail_with(ErrorCode::Lagging),
        _ => Reaction::Succeed,
    });
    let other_client = connect_client(&replicas[1..], |_| {}).await;
    let retry = other_client.submit_updates(retry).await.build_retry().unwrap();
    assert!(replicas[1].list_updates().is_empty());

    replicas[1].set_reaction(Reaction::Succeed);
    other_client.submit_updates(retry).await.into_result().unwrap();
    assert_eq!(Vec::from_iter(replicas[1].list_updates()[0].iter()), [updates[1]]);
}

#[tokio::test]
async fn later_requests_avoid_a_stalled_replica() {
    let replicas = start_replicas(["eu-a-1", "eu-b-1"]).await;
    replicas[0].set_reaction(Reaction::Hold);
    let client = connect_client(&replicas, |options| {
        (options.is_hedging_enabled, options.min_hedge_delay) = (true, Duration::from_secs(1));
    })
    .await;
    for value in 0..3 {
        assert!(client.raise_max("best:a", value).await.is_acknowledged());
    }
    assert_eq!((replicas[0].list_requests().len(), client.get_statistics().hedge_count), (1, 1));
}

#[tokio::test]
async fn refused_hedge_does_not_decide_while_the_first_attempt_is_in_flight() {
    for (first_reaction, expected) in [(Reaction::Succeed, Ok(())), (Reaction::Disconnect, Err(ErrorCode::Unknown))] {
        let replicas = start_replicas(["eu-a-1", "eu-b-1"]).await;
        replicas[0].set_reaction(Reaction::Hold);
        replicas[1].set_reaction(fail_with(ErrorCode::Sealed));
        let client = connect_client(&replicas, |options| options.is_hedging_enabled = true).await;
        let update = tokio::spawn(async move { client.tally_event("wins:a", "match-1", 1).await });
        replicas[1].wait_for_requests(1).await;
        tokio::time::sleep(Duration::from_millis(50)).await;
        replicas[0].set_reaction(first_reaction);
        assert_eq!(update.await.unwrap().into_result().map_err(|error| error.code), expected);
    }
}

#[tokio::test]
async fn refused_hedge_is_repeated_while_the_first_replica_is_stalled() {
    let replicas = start_replicas(["eu-a-1", "eu-b-1"]).await;
    replicas[0].set_reaction(Reaction::Hold);
    replicas[1].set_reaction(fail_with(ErrorCode::Refused));
    let client = connect_client(&replicas, |options| {
        (options.is_hedging_enabled, options.max_retry_count) = (true, 0);
    })
    .await;
    let update = tokio::spawn(async move { client.tally_event("wins:a", "match-1", 1).await });
    replicas[1].wait_for_requests(2).await;
    replicas[1].set_reaction(Reaction::Succeed);
    assert_eq!(update.await.unwrap().into_result(), Ok(()));
}

#[tokio::test]
async fn update_without_a_reply_is_unknown_at_the_request_timeout() {
    let replicas = start_replicas(["eu-a-1"]).await;
    replicas[0].set_reaction(Reaction::Hold);
    let client = connect_client(&replicas, |options| options.request_timeout = Duration::from_millis(200)).await;
    assert!(matches!(client.raise_max("best:a", 1).await, UpdateOutcome::Unknown { .. }));
}

#[tokio::test]
async fn concurrent_calls_share_requests_and_get_their_own_outcomes() {
    let replicas = start_replicas(["eu-a-1"]).await;
    replicas[0].set_script(|request| {
        let BatchRequest::Updates(updates, _) = request else { panic!("expected updates") };
        let odd_items = (0..)
            .zip(updates.iter())
            .filter(|item| matches!(item.1.operation, Operation::Max(value) if value % 2 == 1));
        fail_items(&odd_items.map(|item| (item.0, ErrorCode::Sealed)).collect::<Vec<_>>())
    });
    let client = connect_client(&replicas, |_| {}).await;
    let oversized_key = "k".repeat(2000);
    let calls: JoinSet<_> = (0..1000)
        .map(|value| {
            let (client, key) = (client.clone(), if value == 500 { oversized_key.clone() } else { "best:a".into() });
            async move { (value, client.raise_max(&key, value).await.into_result().map_err(|error| error.code)) }
        })
        .collect();
    for (value, result) in calls.join_all().await {
        let expected = if value == 500 {
            Err(ErrorCode::Malformed)
        } else if value % 2 == 1 {
            Err(ErrorCode::Sealed)
        } else {
            Ok(())
        };
        assert_eq!(result, expected, "value {value}");
    }
    assert!(replicas[0].list_requests().len() < 100);
}

#[tokio::test]
async fn stalled_update_does_not_delay_a_concurrent_call_for_another_keyspace() {
    let replicas = start_replicas(["eu-a-1"]).await;
    replicas[0].set_script(|request| match request {
        BatchRequest::Updates(updates, _) if updates.iter().any(|update| update.key == b"remote:a") => Reaction::Hold,
        _ => Reaction::Succeed,
    });
    let client = connect_client(&replicas, |_| {}).await;
    tokio::select! {
        biased;
        outcome = client.raise_max("remote:a", 1) => panic!("the stalled update ended first: {outcome:?}"),
        outcome = client.raise_max("best:a", 1) => assert!(outcome.is_acknowledged(), "{outcome:?}"),
    }
}

#[tokio::test]
async fn waiting_ruling_does_not_delay_a_concurrent_fill() {
    let replicas = start_replicas(["eu-a-1"]).await;
    replicas[0].set_script(|request| match request {
        BatchRequest::Updates(updates, _) if updates.iter().any(|update| update.key == b"rounds:1") => Reaction::Hold,
        _ => Reaction::Succeed,
    });
    let client = connect_client(&replicas, |_| {}).await;
    tokio::select! {
        biased;
        outcome = client.submit_ruling("rounds:1", [(0, "ada")]) => panic!("the ruling ended first: {outcome:?}"),
        outcome = client.fill_slot("rounds:2", 0, "bob") => assert!(outcome.is_acknowledged(), "{outcome:?}"),
    }
}

#[tokio::test]
async fn cancelled_call_does_not_affect_the_others_in_its_batch() {
    let replicas = start_replicas(["eu-a-1"]).await;
    replicas[0].set_reaction(Reaction::Hold);
    let client = connect_client(&replicas, |_| {}).await;
    let [first, second] = [(); 2].map(|()| spawn_increment(&client));
    wait_until(|| replicas[0].list_dots().len() == 2).await;
    first.abort();
    replicas[0].set_reaction(Reaction::Succeed);
    assert!(second.await.unwrap().is_acknowledged());
}

#[tokio::test]
async fn calls_wait_while_max_pending_bytes_are_in_use() {
    let replicas = start_replicas(["eu-a-1"]).await;
    replicas[0].set_reaction(Reaction::Hold);
    // One increment of this key weighs 71 bytes.
    let client = connect_client(&replicas, |options| options.max_pending_bytes = 10 * 71).await;
    let calls = [(); 100].map(|()| spawn_increment(&client));
    wait_until(|| replicas[0].list_dots().len() >= 10).await;
    tokio::time::sleep(Duration::from_millis(100)).await;
    assert_eq!(replicas[0].list_dots().len(), 10);
    replicas[0].set_reaction(Reaction::Succeed);
    for call in calls {
        assert!(call.await.unwrap().is_acknowledged());
    }
    client.submit_updates(build_increments(&["shots:a"; 1000])).await.into_result().unwrap();
}

#[tokio::test]
async fn each_update_of_a_shared_request_has_the_token_of_its_session_in_every_attempt() {
    let replicas = start_replicas(["eu-a-1"]).await;
    let client = connect_client(&replicas, |_| {}).await;
    let other_session = client.create_session();
    replicas[0].set_frontier([(1, 7)]);
    assert!(client.raise_max("best:a", 1).await.is_acknowledged());
    replicas[0].set_script(|request| match request {
        BatchRequest::Updates(updates, _) if updates.get_count() == 2 => fail_items(&[(1, ErrorCode::Refused)]),
        _ => Reaction::Succeed,
    });
    let outcomes = tokio::join!(biased; other_session.raise_max("best:b", 1), client.raise_max("best:c", 1));
    assert!(outcomes.0.is_acknowledged() && outcomes.1.is_acknowledged());
    let mut sent_frontiers = Vec::new();
    for request in replicas[0].list_requests() {
        if let BatchRequest::Updates(updates, Some(tokens)) = request {
            let find_frontier = |index| tokens.find_token(index).map(|token| token.frontier.clone());
            sent_frontiers.push(Vec::from_iter((0..updates.get_count()).map(find_frontier)));
        }
    }
    let frontier = Some(build_frontier([(1, 7)]));
    assert_eq!(sent_frontiers, [vec![None], vec![None, frontier.clone()], vec![frontier]]);
}

#[tokio::test]
async fn win_is_retried_after_shed_statistics_have_spent_the_retry_budget() {
    let replicas = start_replicas(["eu-a-1", "eu-b-1"]).await;
    let client = connect_client(&replicas, |options| options.max_retry_count = 1).await;
    replicas.iter().for_each(|replica| replica.set_reaction(fail_with(ErrorCode::Overloaded)));
    let mut submissions = JoinSet::new();
    for _ in 0..300 {
        let client = client.clone();
        submissions.spawn(async move { client.submit_updates(build_increments(&["shots:a"])).await });
    }
    submissions.join_all().await;

    let react_to_request = |request: &BatchRequest| match request {
        BatchRequest::Updates(updates, _) if updates.get_count() == 1 => Reaction::Succeed,
        _ => fail_items(&[(0, ErrorCode::Overloaded), (1, ErrorCode::Refused), (2, ErrorCode::Refused)]),
    };
    replicas.iter().for_each(|replica| replica.set_script(react_to_request));
    let mut batch = build_increments(&["shots:a", "shots:a"]);
    let operation = Operation::Tally { event_id: b"match-1", amount: 1 };
    batch.push(&Update { key: b"wins:a", path: Path::ROOT, operation }).unwrap();
    let outcome = client.submit_updates(batch).await;
    assert_eq!([0, 1, 2].map(|index| outcome.get_outcome(index).is_acknowledged()), [false, false, true]);
}
