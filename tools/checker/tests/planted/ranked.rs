//! `STANDINGS`, `RANK` without a member, and `rank_at_most`.

use latchdb_checker::Check;
use latchdb_checker::history::*;

use crate::builder::*;

impl History {
    fn add_ranked(&self, query: StandingsQuery, answer: Answer) -> History {
        self.add_query(Request::Ranked { keyspace: "season".into(), query }, answer)
    }

    fn add_rows(&self, rows: &[(&str, i64)]) -> History {
        let rows = rows.iter().map(|&(name, score)| (name.into(), score)).collect();
        self.add_ranked(StandingsQuery::Reached(0), Answer::Reached(rows))
    }

    fn add_key_rank(&self, name: &str, rank: u64, score: i64) -> History {
        self.add_query(Request::KeyRank { key: format!("season:{name}") }, Answer::Rank { rank, score })
    }

    fn add_podium_page(&self, events: &[(&str, u32)]) -> History {
        let request =
            Request::Feed { trigger: "top".into(), group: "payer".into(), shard_index: 0, shard_count: 1, scan_id: 1 };
        let build_event = |&(name, rank): &(&str, u32)| FeedEvent {
            key: format!("season:{name}"),
            event_id: name.into(),
            position: Some(rank),
        };
        self.add_query(request, Answer::Feed(events.iter().map(build_event).collect()))
    }
}

fn build_season() -> History {
    let scores = [("ada", 900), ("bob", 7), ("cy", 7), ("dee", 3)];
    let add_score =
        |history: History, (name, score)| history.add_acknowledged(&format!("season:{name}"), Operation::Max(score));
    scores.into_iter().fold(History::default().set_session(1), add_score).add_unknown("season:eve", Operation::Max(5))
}

fn build_sealed_season() -> History {
    let history = build_season();
    let (keyspace, outcome, (_, invoke_us, complete_us)) =
        ("season".into(), Outcome::Acknowledged, history.get_next_position());
    history.add_event(Event::KeyspaceSeal(KeyspaceSeal { keyspace, invoke_us, complete_us, outcome }))
}

#[test]
fn standings_are_ordered_justified_and_growing() {
    let rows = [("dee", 3), ("eve", 5), ("cy", 7), ("bob", 7), ("ada", 100)];
    let season = build_season().add_ranked(StandingsQuery::Top(2), Answer::Scores(vec![100, 7]));
    season.add_rows(&rows).add_ranked(StandingsQuery::Above(3), Answer::Progress(4)).assert_valid();
    season.add_rows(&[rows[1], rows[0]]).assert_violates(Check::RepliesAreWellFormed);
    season.add_rows(&rows[1..]).assert_violates(Check::ReadYourWrites);
    season.add_ranked(StandingsQuery::Above(5), Answer::Progress(4)).assert_violates(Check::AnswersAreJustified);
    season
        .add_rows(&rows)
        .add_ranked(StandingsQuery::Above(3), Answer::Progress(3))
        .assert_violates(Check::MonotonicReads);
}

#[test]
fn equal_scores_share_the_better_rank_of_a_sealed_keyspace() {
    let season = build_sealed_season();
    season.add_key_rank("ada", 1, 900).add_key_rank("cy", 2, 7).add_key_rank("bob", 2, 7).assert_valid();
    season.add_key_rank("cy", 3, 7).assert_violates(Check::AnswersAreJustified);
    season.add_key_rank("dee", 3, 3).assert_violates(Check::OutcomesIncludeAcknowledged);
    season.add_key_rank("dee", 4, 3).add_key_rank("dee", 5, 3).assert_violates(Check::OutcomesAreIdentical);
    let sealed_key = build_season().add_acknowledged("season:ada", Operation::Seal);
    sealed_key.add_key_rank("ada", 1, 900).assert_violates(Check::PendingUntilClosed);
}

#[test]
fn rank_trigger_delivers_exactly_the_keys_within_its_rank() {
    let season = build_sealed_season().begin_final_reads();
    let winners = [("ada", 1), ("bob", 2), ("cy", 2)];
    season.add_podium_page(&winners).add_podium_page(&[]).assert_passes(Check::FeedsAreComplete);
    season.add_podium_page(&winners[..2]).add_podium_page(&[]).assert_violates(Check::FeedsAreComplete);
    season.add_podium_page(&[("dee", 2)]).assert_violates(Check::OutcomesIncludeAcknowledged);
    season.add_podium_page(&[("dee", 4)]).assert_violates(Check::AnswersAreJustified);
}
