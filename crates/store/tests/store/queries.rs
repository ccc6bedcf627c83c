//! Conditions, watches, pages, ranks and retirement.

use latchdb_command::{Answer, Condition, ErrorCode, FinalValue, Operation, Path, Query, QueryPacker, Threshold};

use crate::harness::{
    Outcome, Replica, create_feed_query, create_fill, create_final_query, create_increment, create_tally,
    create_threshold, create_update,
};

#[test]
fn wrong_query_names_the_safe_one() {
    let (mut packer, mut results) = (QueryPacker::default(), Vec::new());
    let cases = [
        (create_final_query("wins:a"), "use ATLEAST"),
        (create_final_query("fastest:a"), "use ATMOST"),
        (Query::Filled { key: b"board:a" }, "use FINAL"),
        (Query::Conflicts { key: b"friends:a" }, "CONTAINS"),
        (Query::Condition(create_threshold("rounds:a", Threshold::AtLeast(2))), "use FINAL"),
        (Query::Condition(create_threshold("shots:a", Threshold::AtMost(2))), "use ATLEAST"),
        (Query::Progress { key: b"prizes:a", path: Path::ROOT }, "use ATLEAST"),
    ];
    cases.iter().for_each(|(query, _)| packer.push(query).unwrap());
    Replica::new(0).evaluate_queries(&packer.finish(), false, &mut results, None);
    for ((_, alternative), result) in cases.iter().zip(results) {
        let error = result.unwrap_err();
        assert!(error.code == ErrorCode::WrongType && error.message.contains(alternative), "{error}");
    }
    assert_eq!(Replica::new(0).check_at_least("wins:a", 4), Err(ErrorCode::Malformed));
}

#[test]
fn progress_is_a_lower_bound_up_to_the_cap() {
    let mut replica = Replica::new(0);
    let get_progress = |replica: &mut Replica| {
        [&b"shots:a"[..], b"best:a"].map(|key| replica.run_query(&Query::Progress { key, path: Path::ROOT }))
    };
    assert_eq!(get_progress(&mut replica), [Ok(Answer::Progress(0)), Ok(Answer::Pending)]);
    replica.commit_updates(
        &[create_update("shots:a", create_increment(0, 1, 5000)), create_update("best:a", Operation::Max(-7))],
        1,
    );
    assert_eq!(get_progress(&mut replica), [Ok(Answer::Progress(1000)), Ok(Answer::Progress(-7))]);
}

#[test]
fn compound_conditions_follow_three_valued_logic_and_watch_only_what_matters() {
    let mut replica = Replica::new(0);
    replica.commit_updates(
        &[create_update("best:yes", Operation::Max(1)), create_update("spend:never", Operation::Seal)],
        1,
    );
    replica.finalize_keys(1);
    let [yes, pending, never, invalid] = ["best:yes", "best:pending", "spend:never", "rounds:a"]
        .map(|key| move || create_threshold(key, Threshold::AtLeast(1)));
    for (condition, expected, key_watch_count) in [
        (Condition::AllOf(vec![yes(), yes()]), Ok(Answer::Yes), 0),
        (Condition::AllOf(vec![yes(), pending()]), Ok(Answer::Pending), 1),
        (Condition::AllOf(vec![pending(), never()]), Err(ErrorCode::Never), 0),
        (Condition::AnyOf(vec![pending(), yes()]), Ok(Answer::Yes), 0),
        (Condition::AnyOf(vec![never(), pending()]), Ok(Answer::Pending), 1),
        (Condition::AnyOf(vec![never(), never()]), Err(ErrorCode::Never), 0),
        (Condition::AnyOf(vec![Condition::AllOf(vec![pending(), never()]), pending()]), Ok(Answer::Pending), 1),
        (Condition::AnyOf(vec![yes(), pending(), invalid()]), Err(ErrorCode::WrongType), 0),
    ] {
        let (result, watches) = replica.watch_query(&Query::Condition(condition.clone()));
        // A pending combination also watches for retirements.
        let watch_count = key_watch_count + usize::from(expected == Ok(Answer::Pending));
        assert_eq!((result, watches.len()), (expected, watch_count), "{condition:?}");
    }
}

#[test]
fn watch_triggers_once_on_a_change_to_its_key() {
    let mut replica = Replica::new(0);
    let query = Query::Condition(create_threshold("best:a", Threshold::AtLeast(10)));
    let (_, watches) = replica.watch_query(&query);
    assert_eq!(replica.watch_query(&query).1, watches);
    replica.commit_updates(
        &[create_update("best:b", Operation::Max(10)), create_update("fastest:a", Operation::Min(1))],
        1,
    );
    assert_eq!(replica.take_triggered_watches(), []);
    let batch = replica.commit_updates(&[1, 2].map(|number| create_update("best:a", Operation::Max(number))), 2);
    assert_eq!(replica.take_triggered_watches(), watches);

    assert_eq!(replica.watch_query(&query).1, watches);
    replica.apply_batches([&batch]);
    assert_eq!(replica.take_triggered_watches(), []);
    let mut source = Replica::new(1);
    source.commit_update("best:a", Operation::Max(10), 3);
    replica.install_snapshot(&source.take_snapshot(0), Default::default());
    assert_eq!(replica.take_triggered_watches(), watches);
}

#[test]
fn large_leaderboard_is_ranked_in_steps_and_never_reads_pending_once_final() {
    const MEMBER_COUNT: i64 = 20_000;
    let mut replica = Replica::new(0);
    let mut expected: Vec<_> =
        (0..MEMBER_COUNT).map(|index| (format!("p{index}").into_bytes(), index * 31 % 997)).collect();
    let updates: Vec<_> = expected
        .iter()
        .map(|(member, score)| create_update("board:a", Operation::Max(*score)).with_path([member]))
        .collect();
    replica.commit_updates(&updates, 1);
    replica.commit_update("board:a", Operation::Seal, 2);
    replica.finalize_keys(2);
    expected.sort_by_key(|(member, score)| (-score, member.clone()));

    let (result, watches) = replica.watch_query(&create_final_query("board:a"));
    assert_eq!((result, watches.len()), (Err(ErrorCode::Lagging), 1));
    assert!(replica.run_maintenance());
    replica.finish_maintenance();
    assert_eq!(replica.take_triggered_watches(), watches);

    let (mut entries, mut cursor) = (Vec::new(), None);
    while cursor != Some(0) {
        match replica.run_query(&Query::Final { key: b"board:a", path: Path::ROOT, cursor, count: Some(777) }) {
            Ok(Answer::FinalPage { next_cursor, page: FinalValue::Entries(page) }) if page.len() <= 777 => {
                entries.extend(page);
                cursor = Some(next_cursor);
            }
            other => panic!("expected a page, got {other:?}"),
        }
    }
    assert!(
        entries.into_iter().eq(expected.iter().map(|(member, score)| (member.clone(), FinalValue::Integer(*score))))
    );
    let mut get_rank = |member| replica.run_query(&Query::Rank { key: b"board:a", path: Path::ROOT, member });
    for (rank, (member, score)) in (1..).zip(&expected).step_by(97) {
        assert_eq!(get_rank(member), Ok(Answer::Rank { rank, score: *score }));
    }
    assert_eq!(get_rank(b"absent"), Err(ErrorCode::Never));
    let beyond_end =
        replica.run_query(&Query::Final { key: b"board:a", path: Path::ROOT, cursor: Some(u64::MAX), count: None });
    assert_eq!(beyond_end, Ok(Answer::FinalPage { next_cursor: 0, page: FinalValue::Entries(Vec::new()) }));
}

#[test]
fn ranking_limit_evicts_all_but_the_most_recently_used() {
    let mut replica = Replica::new(0);
    let members = Vec::from_iter((0..5000).map(|index| format!("p{index}")));
    for key in ["board:a", "board:b"] {
        let updates = members.iter().map(|member| create_update(key, Operation::Max(1)).with_path([member]));
        replica.commit_updates(&Vec::from_iter(updates), 1);
        replica.commit_update(key, Operation::Seal, 2);
    }
    replica.finalize_keys(2);
    let queries = [b"board:a", b"board:b"].map(|key| Query::Rank { key, path: Path::ROOT, member: b"p0" });
    for query in &queries {
        assert_eq!(replica.run_query(query), Err(ErrorCode::Lagging));
        replica.finish_maintenance();
    }
    let (ranking_bytes, expected) = (replica.get_ranking_bytes(), Ok(Answer::Rank { rank: 1, score: 1 }));
    replica.limit_ranking_memory(ranking_bytes);
    assert_eq!(replica.run_query(&queries[0]), expected);
    replica.limit_ranking_memory(0);
    assert_eq!(replica.get_ranking_bytes(), ranking_bytes / 2);
    assert_eq!(replica.run_query(&queries[0]), expected);
    assert_eq!(replica.run_query(&queries[1]), Err(ErrorCode::Lagging));
    replica.finish_maintenance();
    assert_eq!(replica.run_query(&queries[1]), expected);
}

#[test]
fn nested_collection_that_exceeds_a_page_is_read_through_its_path() {
    let mut replica = Replica::new(0);
    let create_item = |index: u32| {
        create_update("season_statistics:a", Operation::Add { member: format!("{index:06}").leak().as_bytes() })
            .with_path(["ada", "items"])
    };
    for updates in Vec::from_iter((0..100_001).map(create_item)).chunks(50_000) {
        replica.commit_updates(updates, 1);
    }
    replica.commit_update("season_statistics:a", Operation::Seal, 2);
    replica.finalize_keys(2);
    assert_eq!(replica.run_query(&create_final_query("season_statistics:a")), Err(ErrorCode::Malformed));
    let mut buffer = Vec::new();
    let query = Query::Final {
        key: b"season_statistics:a",
        path: Path::pack(["ada", "items"], &mut buffer),
        cursor: Some(5),
        count: Some(1),
    };
    assert_eq!(replica.run_query(&query), Err(ErrorCode::Lagging));
    replica.finish_maintenance();
    assert_eq!(
        replica.run_query(&query),
        Ok(Answer::FinalPage { next_cursor: 6, page: FinalValue::List(vec![b"000005".to_vec()]) })
    );
}

#[test]
fn reply_size_of_a_request_is_bounded() {
    let mut replica = Replica::new(0);
    let value = "x".repeat(64 << 10).leak();
    replica.commit_updates(&[0, 1].map(|index| create_update("rounds:a", create_fill(index, value))), 1);
    replica.finalize_keys(1);
    let (mut packer, mut results) = (QueryPacker::default(), Vec::new());
    (0..10_000).for_each(|_| packer.push(&create_final_query("rounds:a")).unwrap());
    replica.evaluate_queries(&packer.finish(), false, &mut results, None);
    let answer_count = results.iter().take_while(|result| result.is_ok()).count();
    assert_eq!(answer_count, 128);
    assert!(
        results[answer_count..]
            .iter()
            .all(|result| result.as_ref().is_err_and(|error| error.code == ErrorCode::Overloaded))
    );
}

#[test]
fn retired_keyspace_answers_retired_and_frees_its_memory() {
    let (mut replica, mut empty) = (Replica::new(0), Replica::new(0));
    let create_updates = |index| {
        [
            create_update(format!("wins:{index}"), create_tally("e")),
            create_update("board:a", Operation::Max(1)).with_path([format!("{index}")]),
        ]
    };
    let batch = replica.commit_updates(&(0..20_000).flat_map(create_updates).collect::<Vec<_>>(), 1);
    let chunks = replica.take_snapshot(0);
    let queries = [
        Query::Condition(create_threshold("wins:1", Threshold::AtLeast(2))),
        create_feed_query("prize", "payer", b"", 1),
    ];
    let watches: Vec<_> = queries.iter().flat_map(|query| replica.watch_query(query).1).collect();
    let version = replica.get_version();
    for keyspace in ["wins", "board", "wins"] {
        replica.retire_keyspace(keyspace);
        empty.retire_keyspace(keyspace);
    }
    empty.finish_maintenance();
    assert_eq!(replica.take_triggered_watches(), watches);
    assert!(replica.get_version() > version);
    assert!(queries.iter().all(|query| replica.run_query(query) == Err(ErrorCode::Retired)));
    assert_eq!(
        replica.validate_update(create_update("wins:1", create_tally("e"))),
        Outcome::Rejected(ErrorCode::Retired)
    );

    assert!(replica.run_maintenance());
    replica.finish_maintenance();
    replica.apply_batches([&batch]);
    replica.install_snapshot(&chunks, Default::default());
    assert_eq!(
        (replica.get_statistics().key_count, replica.get_statistics().memory_bytes),
        (0, empty.get_statistics().memory_bytes)
    );
    assert_eq!(replica.compute_digest(), empty.compute_digest());
}

#[test]
fn dots_of_a_retired_keyspace_are_recorded() {
    let mut replica = Replica::new(0);
    let (batch, _) = replica.prepare_batch(&[create_update("spend:a", create_increment(0, 1, 5))], 1);
    replica.retire_keyspace("spend");
    replica.apply_batches([&batch]);
    let outcome = replica.validate_update(create_update("shots:a", create_increment(0, 1, 5)));
    assert_eq!(outcome, Outcome::Rejected(ErrorCode::Malformed));
}

/// The store is that of a cluster from before release 0.5.0.
#[test]
fn unknown_event_of_a_saturated_tally_fails_only_a_condition_that_depends_on_it() {
    let mut replica = Replica::new(0);
    replica.commit_update("prizes:a", Operation::Tally { event_id: b"counted", amount: i64::MAX as u64 }, 1);
    let [counted, absent] =
        [b"counted".as_slice(), b"absent"].map(|id| create_threshold("prizes:a", Threshold::Contains(id)));
    for (condition, expected) in [
        (Condition::AnyOf(vec![absent.clone(), counted.clone()]), Ok(Answer::Yes)),
        (Condition::AllOf(vec![absent.clone(), counted]), Err(ErrorCode::Malformed)),
        (absent, Err(ErrorCode::Malformed)),
    ] {
        assert_eq!(replica.run_query(&Query::Condition(condition)), expected);
    }
}
