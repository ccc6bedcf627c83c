//! The byte format of one query: a tag, the key and path if the query has them, then its other fields.

use latchdb_encoding::{Reader, put_bytes, put_signed, put_varint};

use crate::limits::{MAX_CONDITION_DEPTH, MAX_CONDITION_THRESHOLDS};
use crate::update_codec::{PATH_FLAG, put_target, read_target};
use crate::{Condition, Path, Query, RankedQuery, StandingsQuery, Threshold};

const AT_LEAST: u8 = 0;
const AT_MOST: u8 = 1;
const CONTAINS: u8 = 2;
const ALL_OF: u8 = 3;
const ANY_OF: u8 = 4;
const PROGRESS: u8 = 5;
const FILLED: u8 = 6;
const FINAL: u8 = 7;
const RANK: u8 = 8;
const CONFLICTS: u8 = 9;
const FEED: u8 = 10;
const DISPUTED: u8 = 14;
const OUTCOME: u8 = 15;
const TOP: u8 = 11;
const REACHED: u8 = 12;
const ABOVE: u8 = 13;
/// The tags below 0x10 are all in use, and the higher bits are flags.
const SESSION_CHECK: u8 = FILLED | 0x80;
const LEADERS: u8 = TOP | 0x80;
const KEY_RANK: u8 = RANK | 0x80;
/// The keyspace, the shard and the tag of a `RankedQuery` follow.
const RANKED: u8 = ABOVE | 0x80;

const CURSOR_FLAG: u8 = 0x20;
const COUNT_FLAG: u8 = 0x40;
const UNRANKED_FLAG: u8 = 0x80;
const DESCENDING_FLAG: u8 = 0x80;
const FINAL_ABOVE: u8 = ABOVE | 0x80;

#[inline]
pub(crate) fn put_query(output: &mut Vec<u8>, query: &Query<'_>) {
    match *query {
        Query::Condition(ref condition) => put_condition(output, condition),
        Query::Progress { key, path } => put_target(output, PROGRESS, key, path),
        Query::Standings { key, query } => put_standings_query(output, key, query),
        Query::Filled { key } => put_target(output, FILLED, key, Path::ROOT),
        Query::SessionCheck { key } => put_target(output, SESSION_CHECK, key, Path::ROOT),
        Query::Final { key, path, cursor, count } => put_paged_target(output, FINAL, key, path, (cursor, count)),
        Query::UnrankedFinal { key, path, cursor, count } => {
            put_paged_target(output, FINAL | UNRANKED_FLAG, key, path, (cursor, count))
        }
        Query::Outcome { key, cursor, count } => put_paged_target(output, OUTCOME, key, Path::ROOT, (cursor, count)),
        Query::Disputed { key } => put_target(output, DISPUTED, key, Path::ROOT),
        Query::Rank { key, path, member } => {
            put_target(output, RANK, key, path);
            put_bytes(output, member);
        }
        Query::KeyRank { key, shard_index } => put_shard_target(output, KEY_RANK, key, shard_index),
        Query::Ranked { keyspace, shard_index, query } => {
            put_shard_target(output, RANKED, keyspace, shard_index);
            put_ranked_query(output, query);
        }
        Query::Conflicts { key } => put_target(output, CONFLICTS, key, Path::ROOT),
        Query::Feed { trigger, group, shard_index, shard_count, cursor, count } => {
            output.push(FEED);
            put_bytes(output, trigger.as_bytes());
            put_bytes(output, group.as_bytes());
            put_varint(output, shard_index.into());
            put_varint(output, shard_count.into());
            put_bytes(output, cursor);
            put_varint(output, count.into());
        }
    }
}

fn put_standings_query(output: &mut Vec<u8>, key: &[u8], query: StandingsQuery<'_>) {
    match query {
        StandingsQuery::Top { count } => {
            put_target(output, TOP, key, Path::ROOT);
            put_varint(output, count.into());
        }
        StandingsQuery::Reached { score, cursor, count } => {
            put_target(output, build_reached_tag(cursor, count), key, Path::ROOT);
            put_reached_fields(output, (score, cursor, count));
        }
        StandingsQuery::Leaders { score, count } => {
            put_target(output, LEADERS, key, Path::ROOT);
            put_reached_fields(output, (score, None, Some(count)));
        }
        StandingsQuery::Above { score } => {
            put_target(output, ABOVE, key, Path::ROOT);
            put_signed(output, score);
        }
    }
}

/// The score, the `CURSOR` and the `COUNT` of a `REACHED`.
type ReachedFields<'a> = (i64, Option<&'a str>, Option<u32>);

fn build_reached_tag(cursor: Option<&str>, count: Option<u32>) -> u8 {
    REACHED | cursor.map_or(0, |_| CURSOR_FLAG) | count.map_or(0, |_| COUNT_FLAG)
}

fn put_reached_fields(output: &mut Vec<u8>, (score, cursor, count): ReachedFields<'_>) {
    put_signed(output, score);
    cursor.into_iter().for_each(|cursor| put_bytes(output, cursor.as_bytes()));
    count.into_iter().for_each(|count| put_varint(output, count.into()));
}

fn read_reached_fields<'a>(reader: &mut Reader<'a>, tag: u8) -> Option<ReachedFields<'a>> {
    let score = reader.read_signed()?;
    let cursor = if tag & CURSOR_FLAG == 0 { None } else { Some(reader.read_text()?) };
    Some((score, cursor, if tag & COUNT_FLAG == 0 { None } else { Some(reader.read_u32()?) }))
}

fn put_shard_target(output: &mut Vec<u8>, tag: u8, name: &[u8], shard_index: Option<u32>) {
    put_target(output, tag, name, Path::ROOT);
    put_varint(output, shard_index.map_or(0, |index| u64::from(index) + 1));
}

fn read_shard_index(reader: &mut Reader<'_>) -> Option<Option<u32>> {
    reader.read_varint()?.checked_sub(1).map(u32::try_from).transpose().ok()
}

fn put_ranked_query(output: &mut Vec<u8>, query: RankedQuery<'_>) {
    match query {
        RankedQuery::Top { count } => {
            output.push(TOP);
            put_varint(output, count.into());
        }
        RankedQuery::Above { score } | RankedQuery::FinalAbove { score } => {
            output.push(if matches!(query, RankedQuery::Above { .. }) { ABOVE } else { FINAL_ABOVE });
            put_signed(output, score);
        }
        RankedQuery::Reached { score, is_descending, cursor, count } => {
            output.push(build_reached_tag(cursor, count) | if is_descending { DESCENDING_FLAG } else { 0 });
            put_reached_fields(output, (score, cursor, count));
        }
    }
}

fn read_ranked_query<'a>(reader: &mut Reader<'a>) -> Option<RankedQuery<'a>> {
    Some(match reader.read_byte()? {
        TOP => RankedQuery::Top { count: reader.read_u32()? },
        ABOVE => RankedQuery::Above { score: reader.read_signed()? },
        FINAL_ABOVE => RankedQuery::FinalAbove { score: reader.read_signed()? },
        tag if tag & !(CURSOR_FLAG | COUNT_FLAG | DESCENDING_FLAG) == REACHED => {
            let (score, cursor, count) = read_reached_fields(reader, tag)?;
            RankedQuery::Reached { score, is_descending: tag & DESCENDING_FLAG != 0, cursor, count }
        }
        _ => return None,
    })
}

/// The `CURSOR` and the `COUNT` of a query.
type Paging = (Option<u64>, Option<u32>);

fn put_paged_target(output: &mut Vec<u8>, kind: u8, key: &[u8], path: Path<'_>, (cursor, count): Paging) {
    put_target(output, kind | cursor.map_or(0, |_| CURSOR_FLAG) | count.map_or(0, |_| COUNT_FLAG), key, path);
    cursor.into_iter().chain(count.map(u64::from)).for_each(|value| put_varint(output, value));
}

#[inline(always)]
fn read_paging(reader: &mut Reader<'_>, tag: u8) -> Option<Paging> {
    let cursor = if tag & CURSOR_FLAG == 0 { None } else { Some(reader.read_varint()?) };
    Some((cursor, if tag & COUNT_FLAG == 0 { None } else { Some(reader.read_u32()?) }))
}

fn put_condition(output: &mut Vec<u8>, condition: &Condition<'_>) {
    match condition {
        &Condition::Threshold { key, path, threshold } => match threshold {
            Threshold::AtLeast(bound) | Threshold::AtMost(bound) => {
                put_target(
                    output,
                    if matches!(threshold, Threshold::AtLeast(_)) { AT_LEAST } else { AT_MOST },
                    key,
                    path,
                );
                put_signed(output, bound);
            }
            Threshold::Contains(member) => {
                put_target(output, CONTAINS, key, path);
                put_bytes(output, member);
            }
        },
        Condition::AllOf(operands) | Condition::AnyOf(operands) => {
            output.push(if matches!(condition, Condition::AllOf(_)) { ALL_OF } else { ANY_OF });
            put_varint(output, operands.len() as u64);
            operands.iter().for_each(|operand| put_condition(output, operand));
        }
    }
}

/// Checks syntax, and bounds recursion and allocation. Other limits are checked by `validate_query`.
#[inline(always)]
pub(crate) fn read_query<'a>(reader: &mut Reader<'a>) -> Option<Query<'a>> {
    let tag = reader.read_byte()?;
    Some(match tag {
        ALL_OF | ANY_OF => Query::Condition(read_combination(reader, tag, 0, &mut 0)?),
        FILLED => Query::Filled { key: reader.read_bytes()? },
        SESSION_CHECK => Query::SessionCheck { key: reader.read_bytes()? },
        CONFLICTS => Query::Conflicts { key: reader.read_bytes()? },
        DISPUTED => Query::Disputed { key: reader.read_bytes()? },
        KEY_RANK => Query::KeyRank { key: reader.read_bytes()?, shard_index: read_shard_index(reader)? },
        RANKED => Query::Ranked {
            keyspace: reader.read_bytes()?,
            shard_index: read_shard_index(reader)?,
            query: read_ranked_query(reader)?,
        },
        FEED => Query::Feed {
            trigger: reader.read_text()?,
            group: reader.read_text()?,
            shard_index: reader.read_u32()?,
            shard_count: reader.read_u32()?,
            cursor: reader.read_bytes()?,
            count: reader.read_u32()?,
        },
        _ if tag & !PATH_FLAG == PROGRESS => {
            read_target(reader, tag).map(|(key, path)| Query::Progress { key, path })?
        }
        _ if tag & !PATH_FLAG == RANK => {
            let (key, path) = read_target(reader, tag)?;
            Query::Rank { key, path, member: reader.read_bytes()? }
        }
        _ if tag & !(PATH_FLAG | CURSOR_FLAG | COUNT_FLAG | UNRANKED_FLAG) == FINAL => {
            let (key, path) = read_target(reader, tag)?;
            let (cursor, count) = read_paging(reader, tag)?;
            match tag & UNRANKED_FLAG {
                0 => Query::Final { key, path, cursor, count },
                _ => Query::UnrankedFinal { key, path, cursor, count },
            }
        }
        _ if tag & !(CURSOR_FLAG | COUNT_FLAG) == OUTCOME => {
            let key = reader.read_bytes()?;
            read_paging(reader, tag).map(|(cursor, count)| Query::Outcome { key, cursor, count })?
        }
        _ if matches!(tag, TOP | ABOVE | LEADERS) || tag & !(CURSOR_FLAG | COUNT_FLAG) == REACHED => {
            Query::Standings { key: reader.read_bytes()?, query: read_standings_query(reader, tag)? }
        }
        _ => Query::Condition(read_threshold(reader, tag)?),
    })
}

fn read_standings_query<'a>(reader: &mut Reader<'a>, tag: u8) -> Option<StandingsQuery<'a>> {
    Some(match tag {
        TOP => StandingsQuery::Top { count: reader.read_u32()? },
        ABOVE => StandingsQuery::Above { score: reader.read_signed()? },
        LEADERS => StandingsQuery::Leaders { score: reader.read_signed()?, count: reader.read_u32()? },
        _ => read_reached_fields(reader, tag).map(|(score, cursor, count)| StandingsQuery::Reached {
            score,
            cursor,
            count,
        })?,
    })
}

#[inline(always)]
fn read_threshold<'a>(reader: &mut Reader<'a>, tag: u8) -> Option<Condition<'a>> {
    let (key, path) = read_target(reader, tag)?;
    let threshold = match tag & !PATH_FLAG {
        AT_LEAST => Threshold::AtLeast(reader.read_signed()?),
        AT_MOST => Threshold::AtMost(reader.read_signed()?),
        CONTAINS => Threshold::Contains(reader.read_bytes()?),
        _ => return None,
    };
    Some(Condition::Threshold { key, path, threshold })
}

fn read_combination<'a>(
    reader: &mut Reader<'a>,
    tag: u8,
    depth: usize,
    node_count: &mut usize,
) -> Option<Condition<'a>> {
    if depth == MAX_CONDITION_DEPTH {
        return None;
    }
    let operands = reader.read_list(|reader| {
        *node_count += 1;
        if *node_count > MAX_CONDITION_THRESHOLDS * MAX_CONDITION_DEPTH {
            return None;
        }
        match reader.read_byte()? {
            tag @ (ALL_OF | ANY_OF) => read_combination(reader, tag, depth + 1, node_count),
            tag => read_threshold(reader, tag),
        }
    })?;
    Some(if tag == ALL_OF { Condition::AllOf(operands) } else { Condition::AnyOf(operands) })
}
