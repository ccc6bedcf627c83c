//! The size and range limits of requests, which every interface enforces.

use std::ops::RangeInclusive;

use latchdb_encoding::Reader;

use crate::ruling::validate_ruling;
use crate::{CommandError, Condition, Operation, Path, Query, RankedQuery, StandingsQuery, Threshold, Update};

pub const MAX_KEY_BYTES: usize = 1 << 10;
/// Applies to a path segment, a member and an event ID.
pub const MAX_MEMBER_BYTES: usize = 1 << 10;
/// Applies to the name of a trigger or a group.
pub const MAX_NAME_BYTES: usize = 256;
pub const MAX_PATH_DEPTH: usize = 8;
pub const MAX_SLOT_VALUE_BYTES: usize = 64 << 10;
/// Replaces `MAX_SLOT_VALUE_BYTES` for the keys that replicas write, which start with `$`.
pub const MAX_SYSTEM_SLOT_VALUE_BYTES: usize = 1 << 20;
/// Applies to the indexes and values of one ruling together, in packed form.
pub const MAX_RULING_BYTES: usize = 1 << 20;
/// Applies to an amount, a writer ID and a sequence.
pub const MAX_AMOUNT: u64 = i64::MAX as u64;
pub const MAX_REQUEST_ITEMS: u32 = 1 << 16;
/// Applies to the packed items of a request.
pub const MAX_REQUEST_BYTES: usize = 4 << 20;
/// No item that is within the other limits packs to more.
pub const MAX_ITEM_BYTES: usize = 2 << 20;
/// The maximum number of `ALLOF` and `ANYOF` levels around a threshold.
pub const MAX_CONDITION_DEPTH: usize = 8;
pub const MAX_CONDITION_THRESHOLDS: usize = 128;
/// Applies to `COUNT` in `FINAL`, `REACHED` and `FEED`.
pub const MAX_PAGE_COUNT: u32 = 100_000;
/// The page size of a `FINAL` or `REACHED` without `COUNT`.
pub const DEFAULT_PAGE_COUNT: u32 = 1000;
pub const MAX_FEED_CURSOR_BYTES: usize = 4 << 10;
pub const MAX_REACHED_CURSOR_BYTES: usize = 1 + 3 * MAX_MEMBER_BYTES;
pub const MAX_WAIT_MS: u32 = 3_600_000;
pub const MAX_TOKEN_STREAMS: usize = 1 << 15;
pub const MAX_TOKEN_TEXT_BYTES: usize = 1 << 20;
/// Applies to the names and values in the JSON of `ADMIN`, which a network thread parses. A replica to add has about 12.
pub const MAX_ADMIN_ELEMENTS: usize = 1 << 17;

/// Checks a `WAIT` duration.
pub fn validate_wait_ms(wait_ms: u64) -> Result<u32, CommandError> {
    validate_range("wait_ms", wait_ms, 0..=MAX_WAIT_MS.into()).map(|()| wait_ms as u32)
}

/// Checks every field of `update` against its limit.
#[inline(always)]
pub fn validate_update(update: &Update<'_>) -> Result<(), CommandError> {
    validate_target(update.key, update.path)?;
    match update.operation {
        Operation::Tally { event_id, amount } => {
            validate_range("event_id length", event_id.len() as u64, 1..=MAX_MEMBER_BYTES as u64)?;
            validate_range("amount", amount, 0..=MAX_AMOUNT)
        }
        Operation::Increment { amount, dot } => {
            validate_range("amount", amount, 0..=MAX_AMOUNT)?;
            validate_range("writer_id", dot.writer_id.0, 0..=MAX_AMOUNT)?;
            validate_range("sequence", dot.sequence, 1..=MAX_AMOUNT)
        }
        Operation::Max(_) | Operation::Min(_) | Operation::Seal => Ok(()),
        Operation::Add { member } | Operation::Score { member, .. } => validate_member(member),
        Operation::Fill { value, .. } | Operation::ConcurrentFill { value, .. } => {
            let limit = if update.key.starts_with(b"$") { MAX_SYSTEM_SLOT_VALUE_BYTES } else { MAX_SLOT_VALUE_BYTES };
            validate_length("value length", value, limit)
        }
        Operation::Join { payload } => validate_length("payload length", payload, MAX_SYSTEM_SLOT_VALUE_BYTES),
        Operation::Rule(ruling) => validate_ruling(ruling),
        // A proposal is three varints and a ruling.
        Operation::JoinProposal { payload } => validate_length("payload length", payload, MAX_RULING_BYTES + 32),
        Operation::FeedAck { trigger, group } => validate_feed_names(trigger, group),
    }
}

/// Checks every field of `query` against its limit.
#[inline]
pub fn validate_query(query: &Query<'_>) -> Result<(), CommandError> {
    match *query {
        Query::Condition(Condition::Threshold { key, path, threshold }) => validate_threshold(key, path, threshold),
        Query::Condition(ref condition) => {
            let threshold_count = validate_condition(condition, 0)?;
            validate_range("threshold count", threshold_count, 1..=MAX_CONDITION_THRESHOLDS as u64)
        }
        Query::Progress { key, path } => validate_target(key, path),
        Query::Standings { key, query } => {
            validate_target(key, Path::ROOT)?;
            match query {
                StandingsQuery::Top { count } | StandingsQuery::Leaders { count, .. } => validate_page_count(count),
                StandingsQuery::Reached { cursor, count, .. } => validate_reached_page(cursor, count),
                StandingsQuery::Above { .. } => Ok(()),
            }
        }
        Query::KeyRank { key, .. } => validate_key(key),
        Query::Ranked { keyspace, query, .. } => {
            validate_length("keyspace length", keyspace, MAX_NAME_BYTES)?;
            match query {
                RankedQuery::Top { count } => validate_page_count(count),
                RankedQuery::Reached { cursor, count, .. } => validate_reached_page(cursor, count),
                RankedQuery::Above { .. } | RankedQuery::FinalAbove { .. } => Ok(()),
            }
        }
        Query::Filled { key } | Query::SessionCheck { key } | Query::Disputed { key } | Query::Conflicts { key } => {
            validate_target(key, Path::ROOT)
        }
        Query::Outcome { key, count, .. } => {
            validate_target(key, Path::ROOT)?;
            count.map_or(Ok(()), validate_page_count)
        }
        Query::Final { key, path, count, .. } | Query::UnrankedFinal { key, path, count, .. } => {
            validate_target(key, path)?;
            count.map_or(Ok(()), validate_page_count)
        }
        Query::Rank { key, path, member } => {
            validate_target(key, path)?;
            validate_member(member)
        }
        Query::Feed { trigger, group, shard_index, shard_count, cursor, count } => {
            validate_feed_names(trigger, group)?;
            validate_range("shard_count", shard_count.into(), 1..=u32::MAX.into())?;
            validate_range("shard_index", shard_index.into(), 0..=u64::from(shard_count - 1))?;
            validate_length("cursor length", cursor, MAX_FEED_CURSOR_BYTES)?;
            validate_page_count(count)
        }
    }
}

/// Checks a combination of conditions that has `depth` combinations around it.
pub fn validate_condition_depth(depth: usize) -> Result<(), CommandError> {
    validate_range("condition depth", depth as u64 + 1, 1..=MAX_CONDITION_DEPTH as u64)
}

/// Returns the number of thresholds in `condition`.
fn validate_condition(condition: &Condition<'_>, depth: usize) -> Result<u64, CommandError> {
    match condition {
        &Condition::Threshold { key, path, threshold } => validate_threshold(key, path, threshold).map(|()| 1),
        Condition::AllOf(operands) | Condition::AnyOf(operands) => {
            validate_condition_depth(depth)?;
            // An empty all-of would be vacuously true, and a caller with an empty list would pay a prize.
            validate_range("operand count", operands.len() as u64, 1..=MAX_CONDITION_THRESHOLDS as u64)?;
            operands.iter().map(|operand| validate_condition(operand, depth + 1)).sum()
        }
    }
}

#[inline]
fn validate_threshold(key: &[u8], path: Path<'_>, threshold: Threshold<'_>) -> Result<(), CommandError> {
    validate_target(key, path)?;
    match threshold {
        Threshold::Contains(member) => validate_member(member),
        Threshold::AtLeast(_) | Threshold::AtMost(_) => Ok(()),
    }
}

#[inline]
pub fn validate_key(key: &[u8]) -> Result<(), CommandError> {
    validate_length("key length", key, MAX_KEY_BYTES)
}

#[inline]
fn validate_target(key: &[u8], path: Path<'_>) -> Result<(), CommandError> {
    validate_key(key)?;
    if path.is_root() { Ok(()) } else { validate_path(path) }
}

pub(crate) fn validate_path(path: Path<'_>) -> Result<(), CommandError> {
    let mut reader = Reader::new(path.0);
    let mut depth = 0;
    while !reader.is_empty() {
        let segment = reader.read_bytes().ok_or_else(|| CommandError::new_malformed("path has a truncated segment"))?;
        validate_length("path segment length", segment, MAX_MEMBER_BYTES)?;
        depth += 1;
    }
    validate_range("path depth", depth, 0..=MAX_PATH_DEPTH as u64)
}

#[inline]
fn validate_member(member: &[u8]) -> Result<(), CommandError> {
    validate_length("member length", member, MAX_MEMBER_BYTES)
}

fn validate_feed_names(trigger: &str, group: &str) -> Result<(), CommandError> {
    validate_length("trigger length", trigger.as_bytes(), MAX_NAME_BYTES)?;
    validate_length("group length", group.as_bytes(), MAX_NAME_BYTES)
}

fn validate_reached_page(cursor: Option<&str>, count: Option<u32>) -> Result<(), CommandError> {
    validate_length("cursor length", cursor.unwrap_or_default().as_bytes(), MAX_REACHED_CURSOR_BYTES)?;
    count.map_or(Ok(()), validate_page_count)
}

fn validate_page_count(count: u32) -> Result<(), CommandError> {
    validate_range("count", count.into(), 1..=MAX_PAGE_COUNT.into())
}

#[inline]
fn validate_length(parameter: &str, bytes: &[u8], limit: usize) -> Result<(), CommandError> {
    validate_range(parameter, bytes.len() as u64, 0..=limit as u64)
}

#[inline]
pub(crate) fn validate_range(parameter: &str, value: u64, range: RangeInclusive<u64>) -> Result<(), CommandError> {
    if range.contains(&value) { Ok(()) } else { Err(build_range_error(parameter, value, *range.start(), *range.end())) }
}

#[cold]
fn build_range_error(parameter: &str, value: u64, minimum: u64, maximum: u64) -> CommandError {
    CommandError::new_malformed(format!("{parameter} {value} is out of range: expected {minimum} to {maximum}"))
}
