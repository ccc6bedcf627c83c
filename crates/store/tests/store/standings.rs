//! `PROGRESS .. TOP`, `REACHED` and `ABOVE`.

use std::ops::Range;

use latchdb_command::{Answer, ErrorCode, Operation, Query, RegionSet, StandingsQuery};

use crate::harness::{Replica, create_update};

const STANDINGS_SCHEMA: &str =
    "keyspaces.board = { type = 'map(max)', sealable = true, progress_cap = 5000, progress_top = 3 }";
const TOP: Query<'_> = Query::Standings { key: b"board:a", query: StandingsQuery::Top { count: 3 } };

fn add_members(replica: &mut Replica, prefix: &str, scores: Range<i64>) {
    let updates =
        scores.map(|score| create_update("board:a", Operation::Max(score)).with_path([format!("{prefix}{score}")]));
    replica.commit_updates(&Vec::from_iter(updates), 1);
}

fn read_page(replica: &mut Replica, cursor: Option<&str>) -> Result<(Vec<String>, Option<Box<str>>), ErrorCode> {
    let query = StandingsQuery::Reached { score: 997, cursor, count: Some(2) };
    let Answer::Reached { members, next_cursor } = replica.run_query(&Query::Standings { key: b"board:a", query })?
    else {
        panic!("expected Answer::Reached")
    };
    Ok((members.into_iter().map(|(member, _)| String::from_utf8(member).unwrap()).collect(), next_cursor))
}

#[test]
fn large_map_is_indexed_as_it_is_updated_or_installed() {
    let (mut replica, mut receiver) = (Replica::new(0), Replica::new(1));
    replica.extend_schema(STANDINGS_SCHEMA, None);
    receiver.extend_schema(STANDINGS_SCHEMA, None);
    add_members(&mut replica, "p", 0..20_000);
    receiver.install_snapshot(&replica.take_snapshot(0), RegionSet::ALL);
    for replica in [&mut replica, &mut receiver] {
        assert_eq!(replica.run_query(&TOP), Ok(Answer::Scores(vec![5000; 3])));
    }
}

#[test]
fn earlier_map_is_indexed_in_steps_that_change_no_digest() {
    let mut replica = Replica::new(0);
    add_members(&mut replica, "p", 0..4000);
    assert_eq!(replica.run_query(&TOP), Err(ErrorCode::WrongType));
    replica.set_schema_current(false);
    assert_eq!(replica.run_query(&TOP), Err(ErrorCode::Lagging));
    replica.set_schema_current(true);
    replica.extend_schema(STANDINGS_SCHEMA, None);

    let (result, watches) = replica.watch_query(&TOP);
    assert_eq!((result, watches.len()), (Err(ErrorCode::Lagging), 1));
    let (digest, memory_bytes) = (replica.compute_digest(), replica.get_statistics().memory_bytes);
    assert!(replica.run_maintenance());
    assert_eq!(replica.watch_query(&TOP).0, Err(ErrorCode::Lagging));
    replica.finish_maintenance();
    assert_eq!(replica.take_triggered_watches(), watches);
    assert_eq!(replica.run_query(&TOP), Ok(Answer::Scores(vec![3999, 3998, 3997])));
    assert_eq!(replica.compute_digest(), digest);
    assert!(replica.get_statistics().memory_bytes > memory_bytes + 4000 * 32);
}

#[test]
fn cursor_repeats_no_member_while_the_map_grows() {
    let mut replica = Replica::new(0);
    replica.extend_schema(STANDINGS_SCHEMA, None);
    assert_eq!(read_page(&mut replica, None), Ok((vec![], None)));
    add_members(&mut replica, "p", 0..1000);
    let (members, cursor) = read_page(&mut replica, None).unwrap();
    assert_eq!(members, ["p997", "p998"]);
    add_members(&mut replica, "a", 0..1000);
    assert_eq!(read_page(&mut replica, cursor.as_deref()), Ok((vec!["p999".into()], Some("0".into()))));
    for cursor in ["", "00", "2", "11", "1256", "1+12", "p999", "1\u{20ac}"] {
        assert_eq!(read_page(&mut replica, Some(cursor)), Err(ErrorCode::Malformed), "{cursor:?}");
    }
}

#[test]
fn progress_above_raises_the_count_of_an_indexed_map() {
    let create_query = |score| Query::Standings { key: b"board:a", query: StandingsQuery::Above { score } };
    let mut replica = Replica::new(0);
    replica.extend_schema(STANDINGS_SCHEMA, None);
    add_members(&mut replica, "p", 0..20_000);
    assert_eq!(replica.run_query(&create_query(0)), Ok(Answer::Progress(3)));

    replica.extend_schema(&STANDINGS_SCHEMA.replace(" }", ", progress_above = 19_000 }"), None);
    assert_eq!(replica.watch_query(&create_query(0)).0, Err(ErrorCode::Lagging));
    assert!(replica.run_maintenance());
    let updates = (0..100).map(|index| create_update("board:a", Operation::Max(4000)).with_path([format!("p{index}")]));
    replica.commit_updates(&Vec::from_iter(updates), 1);
    replica.finish_maintenance();
    for (score, expected) in [(0, 19_000), (3999, 16_100), (4000, 15_999), (4999, 15_000), (5000, 0)] {
        assert_eq!(replica.run_query(&create_query(score)), Ok(Answer::Progress(expected)), "{score}");
    }
    assert_eq!(replica.run_query(&TOP), Ok(Answer::Scores(vec![5000; 3])));
}
