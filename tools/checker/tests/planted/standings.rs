//! `PROGRESS .. TOP`, `REACHED` and `ABOVE`.

use latchdb_checker::Check;
use latchdb_checker::history::*;

use crate::builder::*;

impl History {
    fn add_standings(&self, query: StandingsQuery, answer: Answer) -> History {
        self.add_query(Request::Standings { key: "board:a".into(), query }, answer)
    }

    fn add_top(&self, scores: &[i64]) -> History {
        self.add_standings(StandingsQuery::Top(2), Answer::Scores(scores.to_vec()))
    }

    fn add_reached(&self, score: i64, members: &[(&str, i64)]) -> History {
        let members = members.iter().map(|&(member, score)| (member.into(), score)).collect();
        self.add_standings(StandingsQuery::Reached(score), Answer::Reached(members))
    }

    fn add_above(&self, score: i64, member_count: i64) -> History {
        self.add_standings(StandingsQuery::Above(score), Answer::Progress(member_count))
    }
}

fn build_board() -> History {
    History::default()
        .set_session(1)
        .add_acknowledged("board:a/ada", Operation::Max(5))
        .add_acknowledged("board:a/bob", Operation::Max(900))
        .add_unknown("board:a/cy", Operation::Max(7))
}

#[test]
fn accepts_growing_standings() {
    let first = build_board().add_top(&[100, 5]).add_above(5, 1).add_reached(6, &[("bob", 100)]).add_above(100, 0);
    first.add_above(5, 2).add_top(&[100, 7]).add_reached(6, &[("bob", 100), ("cy", 7)]).add_above(0, 2).assert_valid();
}

#[test]
fn detects_unclamped_unsorted_and_unjustified_standings() {
    let board = build_board();
    for history in [
        board.add_top(&[900, 5]),
        board.add_top(&[5, 100]),
        board.add_above(0, 3),
        board.add_reached(0, &[("bob", 100), ("ada", 5)]),
    ] {
        history.assert_violates(Check::RepliesAreWellFormed);
    }
    for history in [board.add_top(&[100, 8]), board.add_above(7, 2), board.add_reached(6, &[("ada", 6), ("bob", 100)])]
    {
        history.assert_violates(Check::AnswersAreJustified);
    }
}

#[test]
fn detects_standings_that_omit_a_write_or_shrink() {
    let board = build_board();
    for history in [board.add_top(&[100]), board.add_above(4, 1), board.add_reached(5, &[("bob", 100), ("cy", 7)])] {
        history.assert_violates(Check::ReadYourWrites);
    }
    for grown in [board.add_top(&[100, 7]), board.add_above(6, 2), board.add_reached(7, &[("bob", 100), ("cy", 7)])] {
        for history in [grown.add_top(&[100, 5]), grown.add_above(5, 1), grown.add_reached(6, &[("bob", 100)])] {
            history.assert_violates(Check::MonotonicReads);
        }
        let entries = [("bob", 900), ("ada", 5)].map(|(member, score)| (member.into(), FinalValue::Integer(score)));
        let sealed = grown.add_acknowledged("board:a", Operation::Seal);
        sealed
            .add_final("board:a", Answer::Final(FinalValue::Entries(entries.into())))
            .assert_violates(Check::YesExcludesNo);
    }
}
