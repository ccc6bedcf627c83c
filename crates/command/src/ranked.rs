//! The queries on a keyspace with `ranked = true`, and their cursors.

use crate::{CommandError, StandingsQuery, quote_bytes};

/// The cursor of the first page of `REACHED`, and the next cursor of the last one.
pub const FIRST_PAGE_CURSOR: &str = "0";

/// A query on the scores of the keys of one shard. Its answer only grows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RankedQuery<'a> {
    /// Answers `Scores`, which are clamped to `progress_cap`.
    Top { count: u32 },
    /// Answers `Progress`: the number of keys whose clamped score is higher.
    Above { score: i64 },
    /// Answers `Pending` until the keyspace is final, and then like `Above`, without a clamp.
    FinalAbove { score: i64 },
    /// Answers `Reached`, in order of score. Without a `cursor`, it has the first `count` rows and no next cursor.
    Reached { score: i64, is_descending: bool, cursor: Option<&'a str>, count: Option<u32> },
}

/// Returns the cursor that continues after the row with `name` and `score`, at any replica of the row's shard.
pub fn format_standings_cursor(name: &[u8], score: i64) -> String {
    std::iter::once(format!("{score}.")).chain(name.iter().map(|byte| format!("{byte:02x}"))).collect()
}

/// Returns the arguments of `format_standings_cursor`, or `None` for `FIRST_PAGE_CURSOR`.
pub fn parse_standings_cursor(cursor: &str) -> Result<Option<(Vec<u8>, i64)>, CommandError> {
    let parse_row = |(score, name): (&str, &str)| {
        let parse_byte = |digits| u8::from_str_radix(str::from_utf8(digits).ok()?, 16).ok();
        Some((name.as_bytes().chunks(2).map(parse_byte).collect::<Option<Vec<_>>>()?, score.parse().ok()?))
    };
    let row = cursor.split_once('.').and_then(parse_row);
    if row.as_ref().map_or(cursor == FIRST_PAGE_CURSOR, |(name, score)| format_standings_cursor(name, *score) == cursor)
    {
        return Ok(row);
    }
    let cursor = quote_bytes(cursor.as_bytes());
    Err(CommandError::new_malformed(format!("cursor {cursor} is not \"0\" or a next_cursor of STANDINGS")))
}

/// Converts a query on a map to the same one on a ranked keyspace.
impl<'a> From<StandingsQuery<'a>> for RankedQuery<'a> {
    fn from(query: StandingsQuery<'a>) -> RankedQuery<'a> {
        match query {
            StandingsQuery::Top { count } => RankedQuery::Top { count },
            StandingsQuery::Above { score } => RankedQuery::Above { score },
            StandingsQuery::Reached { score, cursor, count } => {
                RankedQuery::Reached { score, is_descending: false, cursor, count }
            }
            StandingsQuery::Leaders { score, count } => {
                RankedQuery::Reached { score, is_descending: true, cursor: None, count: Some(count) }
            }
        }
    }
}
