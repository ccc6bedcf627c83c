//! A large page is built in steps, and equals the page of a single step.

use latchdb_command::{Answer, CommandError, Operation, Path, Query, QueryPacker, StandingsQuery};
use latchdb_store::QueryBudget;

use crate::harness::{Replica, create_update};

const MEMBER_COUNT: usize = 20_000;
const SCHEMA: &str = "keyspaces.league = { type = 'map(max)', sealable = true, progress_cap = 50, progress_top = 3 }";

fn create_league() -> Replica {
    let mut replica = Replica::new(0);
    replica.extend_schema(SCHEMA, None);
    let create_score =
        |index| create_update("league:a", Operation::Max(index as i64 % 40)).with_path([format!("p{index}")]);
    replica.commit_updates(&Vec::from_iter((0..MEMBER_COUNT).map(create_score)), 1);
    replica.commit_update("league:a", Operation::Seal, 1);
    replica.finalize_keys(1);
    replica
}

/// Returns the result, and the number of steps that it took.
fn evaluate_in_steps(
    replica: &mut Replica,
    query: &Query<'_>,
    may_lack_updates: bool,
) -> (Result<Answer, CommandError>, usize) {
    let (mut packer, mut results, mut budget) = (QueryPacker::default(), Vec::new(), QueryBudget::default());
    packer.push(query).unwrap();
    let (queries, mut step_count) = (packer.finish(), 0);
    while results.is_empty() {
        budget = QueryBudget { remaining_cost: 8192, may_lack_updates, ..budget };
        replica.evaluate_query_prefix(&queries, false, &mut results, None, &mut budget);
        step_count += 1;
    }
    assert!(budget.partial_page.is_none());
    (results.remove(0), step_count)
}

#[test]
fn large_page_takes_one_step_for_each_4096_entries() {
    let (mut replica, key) = (create_league(), b"league:a".as_slice());
    for (count, expected_step_count) in [(4096, 1), (4097, 2), (8192, 2), (100_000, 5)] {
        let final_query = Query::Final { key, path: Path::ROOT, cursor: Some(7), count: Some(count) };
        let query = StandingsQuery::Reached { score: 1, cursor: Some("0"), count: Some(count) };
        for query in [final_query, Query::Standings { key, query }] {
            // The first evaluation starts the sort.
            _ = replica.run_query(&query);
            replica.finish_maintenance();
            let expected = replica.run_query(&query).unwrap();
            assert_eq!(evaluate_in_steps(&mut replica, &query, false), (Ok(expected), expected_step_count));
        }
    }
}

#[test]
fn standings_that_may_lack_updates_are_read_in_one_step() {
    let query = StandingsQuery::Reached { score: 1, cursor: None, count: Some(100_000) };
    let (result, step_count) =
        evaluate_in_steps(&mut create_league(), &Query::Standings { key: b"league:a", query }, true);
    assert!(result.is_ok() && step_count == 1, "{step_count} steps");
}
