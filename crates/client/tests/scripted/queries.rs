//! Sessions and typed answers.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use latchdb_client::*;
use latchdb_command::{ClusterId, Frontier, ResponseBody, SessionToken};
use latchdb_protocol::{BatchRequest, SessionStart};

use crate::mock::*;

const NO_WAIT: Duration = Duration::ZERO;

/// Returns the frontier of the token that each query carried, or `None` where it carried no token.
fn list_sent_frontiers(replica: &MockReplica) -> Vec<Option<Frontier>> {
    let select_frontier = |request| match request {
        BatchRequest::Queries { session: Some(SessionStart::After(token)), .. } => Some(Some(token.frontier.clone())),
        BatchRequest::Queries { .. } => Some(None),
        _ => None,
    };
    replica.list_requests().into_iter().filter_map(select_frontier).collect()
}

fn export_frontier(client: &Client) -> Frontier {
    SessionToken::parse_text(client.export_session()).unwrap().frontier
}

fn is_waiting_query(request: &BatchRequest) -> bool {
    matches!(request, BatchRequest::Queries { wait_ms: 1.., .. })
}

#[tokio::test]
async fn token_is_omitted_on_one_replica_and_sent_after_failover() {
    let replicas = start_replicas(["eu-a-1", "eu-b-1"]).await;
    let client = connect_client(&replicas, |_| {}).await;
    for sequence in 1..=2 {
        replicas[0].set_frontier([(1, sequence)]);
        assert_eq!(client.check_at_least("wins:a", 1, NO_WAIT).await, Ok(Verdict::Yes));
    }
    replicas[0].set_frontier([(1, 3)]);
    assert!(client.raise_max("best:a", 1).await.is_acknowledged());
    replicas[0].set_reaction(Reaction::Disconnect);
    replicas[1].set_frontier([(1, 3), (2, 1)]);
    assert_eq!(client.check_at_least("wins:a", 1, NO_WAIT).await, Ok(Verdict::Yes));
    assert_eq!(list_sent_frontiers(&replicas[0]), [None, None, None]);
    assert_eq!(list_sent_frontiers(&replicas[1]), [Some(build_frontier([(1, 3)]))]);
}

#[tokio::test]
async fn token_of_another_process_is_sent_on_a_connection_that_has_served_queries() {
    let replicas = start_replicas(["eu-a-1", "us-a-1"]).await;
    let reader = connect_client(&replicas[..1], |_| {}).await;
    assert_eq!(reader.check_at_least("wins:a", 0, NO_WAIT).await, Ok(Verdict::Yes));
    replicas[1].set_frontier([(2, 7)]);
    let writer = connect_client(&replicas[1..], |_| {}).await;
    assert!(writer.tally_event("wins:a", "match-1", 1).await.is_acknowledged());
    reader.join_session(&writer.export_session()).unwrap();
    assert_eq!(reader.check_at_least("wins:a", 1, NO_WAIT).await, Ok(Verdict::Yes));
    assert_eq!(list_sent_frontiers(&replicas[0]), [None, Some(build_frontier([(2, 7)]))]);
}

#[tokio::test]
async fn token_is_sent_after_reconnecting_to_the_same_address() {
    let replicas = start_replicas(["eu-a-1"]).await;
    replicas[0].set_frontier([(1, 9)]);
    let client = connect_client(&replicas, |options| options.max_retry_count = 0).await;
    assert_eq!(client.check_at_least("wins:a", 1, NO_WAIT).await, Ok(Verdict::Yes));
    replicas[0].set_reaction(Reaction::Disconnect);
    assert!(client.check_at_least("wins:a", 1, NO_WAIT).await.is_err());
    replicas[0].set_reaction(fail_with(ErrorCode::Lagging));
    wait_until(|| client.get_statistics().connection_count == 1).await;
    assert_eq!(client.check_at_least("wins:a", 1, NO_WAIT).await.unwrap_err().code, ErrorCode::Lagging);
    assert_eq!(list_sent_frontiers(&replicas[0]).last(), Some(&Some(build_frontier([(1, 9)]))));
}

#[tokio::test]
async fn session_covers_a_sealed_refusal_but_not_a_transient_one() {
    let replicas = start_replicas(["eu-a-1", "eu-b-1"]).await;
    for (replica, stream, code) in [(&replicas[0], 1, ErrorCode::Refused), (&replicas[1], 2, ErrorCode::Sealed)] {
        replica.set_frontier([(stream, 5)]);
        replica.set_reaction(fail_with(code));
    }
    let client = connect_client(&replicas, |_| {}).await;
    assert!(matches!(client.fill_slot("rounds:1", 0, "late").await, UpdateOutcome::Refused(_)));
    assert_eq!(export_frontier(&client), build_frontier([(2, 5)]));
}

#[tokio::test]
async fn sessions_are_separate_until_joined() {
    let replicas = start_replicas(["eu-a-1"]).await;
    let first = connect_client(&replicas, |_| {}).await;
    let second = first.import_session(&first.export_session()).unwrap();
    for (client, stream) in [(&first, 1), (&second, 2)] {
        replicas[0].set_frontier([(stream, 5)]);
        assert!(client.raise_max("best:a", 1).await.is_acknowledged());
        assert_eq!(export_frontier(client), build_frontier([(stream, 5)]));
    }
    second.join_session(&first.export_session()).unwrap();
    assert_eq!(export_frontier(&second), build_frontier([(1, 5), (2, 5)]));

    let foreign_token = SessionToken { cluster_id: ClusterId(2), ..SessionToken::default() }.format_text();
    assert!(first.join_session(&foreign_token).unwrap_err().message.contains("belongs to cluster 0000000000000002"));
    assert!(first.import_session("not a token").is_err());
}

#[tokio::test]
async fn session_that_only_writes_drops_retired_streams() {
    let replicas = start_replicas(["eu-a-1"]).await;
    let client = connect_client(&replicas, |_| {}).await;
    for stream in 1..=200 {
        replicas[0].set_frontier([(stream, 1)]);
        assert!(client.raise_max("best:a", 1).await.is_acknowledged());
    }
    wait_until(|| export_frontier(&client).get_positions().len() <= 6).await;
}

#[tokio::test]
async fn waiting_query_blocks_neither_updates_nor_other_queries() {
    let replicas = start_replicas(["eu-a-1"]).await;
    replicas[0].set_script(|request| if is_waiting_query(request) { Reaction::Hold } else { Reaction::Succeed });
    let client = connect_client(&replicas, |options| options.max_pending_bytes = 1).await;
    let waiter = client.clone();
    let query = tokio::spawn(async move { waiter.check_at_least("wins:a", 1, LONG_TIMEOUT).await });
    replicas[0].wait_for_requests(1).await;
    assert!(client.tally_event("wins:a", "match-1", 1).await.is_acknowledged());
    assert_eq!(client.check_at_least("wins:b", 1, NO_WAIT).await, Ok(Verdict::Yes));
    replicas[0].set_reaction(answer_with(Err(ErrorCode::Never)));
    assert_eq!(query.await.unwrap(), Ok(Verdict::Never));
}

#[tokio::test]
async fn waiting_query_does_not_wait_at_a_lagging_replica() {
    let replicas = start_replicas(["eu-a-1", "eu-b-1"]).await;
    replicas[0]
        .set_script(|request| if is_waiting_query(request) { Reaction::Hold } else { fail_with(ErrorCode::Lagging) });
    replicas[1].set_script(|request| {
        if is_waiting_query(request) { Reaction::Succeed } else { answer_with(Ok(Answer::Pending)) }
    });
    let client = connect_client(&replicas, |_| {}).await;
    assert_eq!(client.check_at_least("wins:a", 1, LONG_TIMEOUT).await, Ok(Verdict::Yes));
    assert!(!replicas[0].list_requests().iter().any(is_waiting_query));
}

#[tokio::test]
async fn waiting_query_and_later_updates_leave_a_replica_that_ends_the_wait_early() {
    let replicas = start_replicas(["eu-a-1", "eu-b-1"]).await;
    replicas[0].set_reaction(answer_with(Ok(Answer::Pending)));
    let client = connect_client(&replicas, |options| options.is_hedging_enabled = false).await;
    assert_eq!(client.check_at_least("wins:a", 1, LONG_TIMEOUT).await, Ok(Verdict::Yes));
    let request_count = replicas[0].list_requests().len();
    assert!(client.raise_max("best:a", 1).await.is_acknowledged());
    assert_eq!(replicas[0].list_requests().len(), request_count);
}

#[tokio::test]
async fn query_fails_over_if_only_its_own_result_is_lagging() {
    let replicas = start_replicas(["eu-a-1", "eu-b-1"]).await;
    replicas[0].set_reaction(answer_with(Err(ErrorCode::Lagging)));
    assert_eq!(connect_client(&replicas, |_| {}).await.check_at_least("wins:a", 1, NO_WAIT).await, Ok(Verdict::Yes));
}

#[tokio::test]
async fn query_leaves_a_large_lagging_region_and_only_related_sessions_follow() {
    let replicas = start_replicas(["eu-a-1", "eu-b-1", "eu-c-1", "eu-a-2", "eu-b-2", "eu-c-2", "us-a-1"]).await;
    replicas[..6].iter().for_each(|replica| replica.set_reaction(answer_with(Err(ErrorCode::Lagging))));
    let count_eu_requests = || replicas[..6].iter().map(|replica| replica.list_requests().len()).sum::<usize>();
    let client = connect_client(&replicas, |_| {}).await;
    for session in [client.clone(), client.clone(), client.create_related_session()] {
        assert_eq!(session.check_at_least("wins:a", 1, NO_WAIT).await, Ok(Verdict::Yes));
        assert_eq!(count_eu_requests(), 3);
    }
    replicas[..6].iter().for_each(|replica| replica.set_reaction(Reaction::Succeed));
    assert_eq!(client.create_session().check_at_least("wins:a", 1, NO_WAIT).await, Ok(Verdict::Yes));
    assert_eq!(count_eu_requests(), 4);
    replicas[6].set_reaction(fail_with(ErrorCode::Refused));
    assert_eq!(client.check_at_least("wins:a", 1, NO_WAIT).await, Ok(Verdict::Yes));
    assert_eq!(count_eu_requests(), 5);
}

#[tokio::test]
async fn query_returns_to_a_large_region_after_one_attempt_in_another() {
    let replicas = start_replicas(["eu-a-1", "eu-b-1", "eu-c-1", "eu-a-2", "us-a-1", "us-b-1"]).await;
    [0, 1, 2, 4, 5].into_iter().for_each(|index| replicas[index].set_reaction(fail_with(ErrorCode::Lagging)));
    assert_eq!(connect_client(&replicas, |_| {}).await.check_at_least("wins:a", 1, NO_WAIT).await, Ok(Verdict::Yes));
    assert_eq!(replicas.each_ref().map(|replica| replica.list_requests().len()), [1, 1, 1, 1, 1, 0]);
}

#[tokio::test]
async fn replica_session_uses_no_other_replica() {
    let replicas = start_replicas(["eu-a-1", "eu-b-1"]).await;
    let session = connect_client(&replicas, |_| {}).await.create_replica_session(0, "eu-b-1");
    assert!(session.raise_max("best:a", 1).await.is_acknowledged());
    replicas[1].set_reaction(fail_with(ErrorCode::Lagging));
    assert_eq!(session.check_at_least("wins:a", 1, NO_WAIT).await.unwrap_err().code, ErrorCode::Lagging);
    assert!(replicas[0].list_requests().is_empty());
}

#[tokio::test]
async fn query_that_times_out_keeps_its_own_earlier_lagging() {
    let replicas = start_replicas(["eu-a-1"]).await;
    let attempt_count = AtomicUsize::new(0);
    replicas[0].set_script(move |_| match attempt_count.fetch_add(1, Ordering::Relaxed) {
        0 => answer_with(Err(ErrorCode::Lagging)),
        _ => Reaction::Hold,
    });
    let client = connect_client(&replicas, |options| options.request_timeout = Duration::from_secs(2)).await;
    assert_eq!(client.check_at_least("wins:a", 1, NO_WAIT).await.unwrap_err().code, ErrorCode::Lagging);
}

#[tokio::test]
async fn only_the_failed_query_of_a_shared_request_is_repeated() {
    for code in [ErrorCode::Lagging, ErrorCode::Overloaded] {
        let replicas = start_replicas(["eu-a-1"]).await;
        let results = vec![Ok(Answer::Pending), Err(CommandError::new(code, "scripted"))];
        replicas[0].set_script(move |request| match request {
            BatchRequest::Queries { queries, .. } if queries.get_count() == 2 => {
                Reaction::Respond(ResponseBody::Queries(results.clone()))
            }
            _ => Reaction::Succeed,
        });
        let client = connect_client(&replicas, |_| {}).await;
        let verdicts =
            tokio::join!(client.check_at_least("wins:a", 1, NO_WAIT), client.check_at_least("wins:b", 1, NO_WAIT));
        assert_eq!(verdicts, (Ok(Verdict::NotYetKnown), Ok(Verdict::Yes)));
        assert_eq!(replicas[0].list_requests().len(), 2);
    }
}

#[tokio::test]
async fn answer_of_the_wrong_kind_is_an_error_and_never_a_verdict() {
    let replicas = start_replicas(["eu-a-1"]).await;
    let client = connect_client(&replicas, |_| {}).await;
    for (answer, expected) in [
        (Ok(Answer::Pending), Ok(Verdict::NotYetKnown)),
        (Ok(Answer::Progress(1)), Err(ErrorCode::Unknown)),
        (Err(ErrorCode::Retired), Err(ErrorCode::Retired)),
    ] {
        replicas[0].set_reaction(answer_with(answer));
        assert_eq!(client.check_contains("tags:a", "x", NO_WAIT).await.map_err(|error| error.code), expected);
    }
}

#[tokio::test]
async fn final_value_is_assembled_from_its_pages() {
    let replicas = start_replicas(["eu-a-1"]).await;
    replicas[0].set_script(|request| {
        let BatchRequest::Queries { queries, .. } = request else { panic!("expected queries") };
        let Some(Query::Final { cursor, .. }) = queries.iter().next() else { panic!("expected FINAL") };
        let cursor = cursor.unwrap_or(0);
        answer_with(Ok(Answer::FinalPage {
            next_cursor: (cursor + 1) % 3,
            page: FinalValue::List(vec![vec![cursor as u8]]),
        }))
    });
    let expected = Finality::Final(Outcome::Sealed(FinalValue::List(vec![vec![0], vec![1], vec![2]])));
    assert_eq!(connect_client(&replicas, |_| {}).await.get_final("tags:a", NO_WAIT).await, Ok(expected));
}

#[tokio::test]
async fn reads_leave_a_slow_replica_that_keeps_answering_and_waiting_queries_stay() {
    const REPLY_DELAY: Duration = Duration::from_millis(50);
    let replicas = start_replicas(["eu-a-1", "eu-b-1"]).await;
    let client = connect_client(&replicas, |options| {
        (options.is_hedging_enabled, options.min_hedge_delay) = (true, Duration::from_millis(2));
    })
    .await;
    replicas.iter().for_each(|replica| replica.access_state(|state| state.reply_delay = REPLY_DELAY));
    for _ in 0..30 {
        assert_eq!(client.check_at_least("wins:ada", 1, NO_WAIT).await, Ok(Verdict::Yes));
    }
    replicas[1].access_state(|state| state.reply_delay = Duration::ZERO);
    let skip_first_replica = async {
        loop {
            // The first replica answers meanwhile, so it does not count as stalled.
            tokio::time::sleep(6 * REPLY_DELAY).await;
            let request_count = replicas[0].list_requests().len();
            assert_eq!(client.check_at_least("wins:ada", 1, NO_WAIT).await, Ok(Verdict::Yes));
            if replicas[0].list_requests().len() == request_count {
                return request_count;
            }
        }
    };
    let request_count = tokio::time::timeout(LONG_TIMEOUT, skip_first_replica).await.unwrap();
    assert_eq!(client.check_at_least("wins:ada", 1, LONG_TIMEOUT).await, Ok(Verdict::Yes));
    replicas[0].wait_for_requests(request_count + 1).await;
}
