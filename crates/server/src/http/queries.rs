//! `POST /v1/queries`.

use std::slice::IterMut;
use std::sync::Arc;

use axum::extract::State;
use axum::response::Response;
use latchdb_command::limits::validate_wait_ms;
use latchdb_command::{
    Answer, CommandError, Condition, ErrorCode, FeedEvent, FinalValue, PackedQueries, Query, QueryPacker, RankedQuery,
    Request, ResponseBody, ShardedToken, StandingsQuery, Threshold, quote_bytes,
};
use latchdb_protocol::{DEFAULT_FEED_COUNT, format_feed_cursor, parse_feed_cursor};
use serde::{Deserialize, Serialize};
use utoipa::openapi::schema::{AnyOfBuilder, ArrayBuilder, ObjectBuilder, Type};
use utoipa::openapi::{Ref, RefOr, Schema};
use utoipa::{PartialSchema, ToSchema};

use super::error::{ApiError, ErrorDetail, ErrorReply, add_item_context};
use super::guard::{ItemListBody, JsonBody, build_reserved_response};
use super::scalars::{ByteString, Integer, pack_path, parse_session};
use crate::budget::Reservation;
use crate::gateway::{Gateway, build_shutdown_error};
use crate::security::Identity;

/// Converting results with a larger reservation to JSON would delay the other connections of a network thread by milliseconds.
const MAX_INLINE_RESULT_BYTES: usize = 1 << 20;

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct QueriesRequest {
    queries: Vec<QueryItem>,
    /// `new`, or the token of the session's last response.
    #[schema(required, value_type = String, example = "new")]
    after: Option<String>,
    /// How long to wait for every query to be decided.
    #[serde(default)]
    wait_ms: u64,
}

/// `at` lists the segments that descend into a map or record. Each of the `conditions` is `atleast`, `atmost`,
/// `contains`, `allof` or `anyof`.
#[derive(Deserialize, ToSchema)]
#[serde(tag = "command", rename_all = "lowercase", deny_unknown_fields)]
pub(super) enum QueryItem {
    AtLeast {
        key: ByteString,
        at: Option<Vec<ByteString>>,
        threshold: Integer,
    },
    AtMost {
        key: ByteString,
        at: Option<Vec<ByteString>>,
        threshold: Integer,
    },
    Contains {
        key: ByteString,
        at: Option<Vec<ByteString>>,
        member: ByteString,
    },
    #[schema(no_recursion)]
    AllOf {
        conditions: Vec<QueryItem>,
    },
    #[schema(no_recursion)]
    AnyOf {
        conditions: Vec<QueryItem>,
    },
    Progress {
        key: ByteString,
        at: Option<Vec<ByteString>>,
    },
    /// The `count` highest known scores of a map whose keyspace has `progress_top`.
    Top {
        key: ByteString,
        count: u32,
    },
    /// The members of such a map that are known to have reached `score`. With `descending`, the `count` highest of them.
    Reached {
        key: ByteString,
        score: Integer,
        descending: Option<bool>,
        cursor: Option<String>,
        count: Option<u32>,
    },
    /// A `progress` result: the number of members that are known to have a higher score, up to `progress_top` or `progress_above`.
    Above {
        key: ByteString,
        score: Integer,
    },
    /// A `top` result for the keys of a ranked keyspace. A cluster with several shards answers for the one at `shard_index`.
    #[serde(rename = "standings_top")]
    StandingsTop {
        keyspace: String,
        count: u32,
        shard_index: Option<u32>,
    },
    /// A `progress` result: the number of keys that are known to have a higher score. With `final`, it is `not_yet_known` until the
    /// keyspace is final, and then exact.
    #[serde(rename = "standings_above")]
    StandingsAbove {
        keyspace: String,
        score: Integer,
        #[serde(rename = "final")]
        is_final: Option<bool>,
        shard_index: Option<u32>,
    },
    /// A `reached` result: the keys that are known to have reached `score`, lowest first unless `descending`.
    #[serde(rename = "standings_reached")]
    StandingsReached {
        keyspace: String,
        score: Integer,
        descending: Option<bool>,
        cursor: Option<String>,
        count: Option<u32>,
        shard_index: Option<u32>,
    },
    Filled {
        key: ByteString,
    },
    Final {
        key: ByteString,
        at: Option<Vec<ByteString>>,
        cursor: Option<String>,
        count: Option<u32>,
        /// Also reads a map with several tallies at their cap, whose order is no ranking.
        unranked: Option<bool>,
    },
    /// Without `member`, the rank of `key` in its ranked keyspace, among the keys of the shard at `shard_index`.
    Rank {
        key: ByteString,
        at: Option<Vec<ByteString>>,
        member: Option<ByteString>,
        shard_index: Option<u32>,
    },
    Conflicts {
        key: ByteString,
    },
    Disputed {
        key: ByteString,
    },
    Outcome {
        key: ByteString,
        cursor: Option<String>,
        count: Option<u32>,
    },
    Feed {
        trigger: String,
        group: String,
        shard_index: Option<u32>,
        shard_count: Option<u32>,
        cursor: Option<String>,
        count: Option<u32>,
    },
}

#[derive(Serialize, ToSchema)]
pub(super) struct QueriesReply {
    /// One result per query, in order.
    results: Vec<QueryResult>,
    /// Send it as `after` in the session's next request.
    token: String,
}

#[derive(Serialize, ToSchema)]
#[serde(tag = "status", rename_all = "snake_case")]
enum QueryResult {
    Yes,
    /// It never means no.
    NotYetKnown,
    /// The key is final, and the condition does not hold, the member is absent, or a slot is empty.
    Never,
    /// The key is final, and a slot holds two values.
    Conflict,
    Progress {
        lower_bound: Integer,
    },
    /// Descending. The score at each index only rises.
    Top {
        scores: Vec<Integer>,
    },
    /// By score for `standings_reached` or with `descending`, and otherwise in byte order. `next_cursor` is present for a page, and is `0` after the last one.
    Reached {
        members: Vec<ReachedMember>,
        #[serde(skip_serializing_if = "Option::is_none")]
        next_cursor: Option<String>,
    },
    Filled {
        indexes: Vec<u32>,
    },
    Disputed {
        indexes: Vec<u32>,
    },
    /// The answer to `final` and `outcome`. `next_cursor` is present for a page, and is `0` after the last one.
    Final {
        value: SealedValue,
        #[serde(skip_serializing_if = "Option::is_none")]
        next_cursor: Option<String>,
    },
    Rank {
        rank: Integer,
        score: Integer,
    },
    Conflicts {
        slots: Vec<DisputedSlot>,
    },
    Feed {
        cursor: String,
        events: Vec<Event>,
    },
    Error {
        error: ErrorDetail,
    },
}

#[derive(Serialize)]
#[serde(untagged)]
enum SealedValue {
    Empty,
    Integer(Integer),
    List(Vec<ByteString>),
    Entries(Vec<Entry>),
}

/// The derived schema would be a `oneOf`, which rejects an empty array because that matches two variants.
impl PartialSchema for SealedValue {
    fn schema() -> RefOr<Schema> {
        let description = "An integer, `null` for a `max` or `min` that was never written, a list, or ordered entries.";
        let variants = AnyOfBuilder::new()
            .item(ObjectBuilder::new().schema_type(Type::Null))
            .item(Ref::from_schema_name(Integer::name()))
            .item(ArrayBuilder::new().items(Ref::from_schema_name(ByteString::name())))
            .item(ArrayBuilder::new().items(Ref::from_schema_name(Entry::name())));
        Schema::AnyOf(variants.description(Some(description)).build()).into()
    }
}

impl ToSchema for SealedValue {
    fn schemas(schemas: &mut Vec<(String, RefOr<Schema>)>) {
        schemas.push((Entry::name().into(), Entry::schema()));
    }
}

#[derive(Serialize, ToSchema)]
struct Entry {
    name: ByteString,
    #[schema(no_recursion)]
    value: SealedValue,
}

#[derive(Serialize, ToSchema)]
struct ReachedMember {
    member: ByteString,
    lower_bound: Integer,
}

#[derive(Serialize, ToSchema)]
struct DisputedSlot {
    index: u32,
    candidates: Vec<ByteString>,
}

#[derive(Serialize, ToSchema)]
pub(super) struct Event {
    key: ByteString,
    /// The same on every replica, for use as an idempotency key.
    event_id: String,
    /// For a trigger with `first`, the key's position among the winners, from 1. With `rank_at_most`, its rank.
    #[serde(skip_serializing_if = "Option::is_none")]
    position: Option<u32>,
}

impl QueryItem {
    fn pack_into(&self, packer: &mut QueryPacker) -> Result<(), CommandError> {
        let (mut buffer, mut threshold_buffers) = (Vec::new(), Vec::new());
        packer.push(&match self {
            QueryItem::Progress { key, at } => Query::Progress { key: &key.0, path: pack_path(at, &mut buffer) },
            QueryItem::Top { key, count } => {
                Query::Standings { key: &key.0, query: StandingsQuery::Top { count: *count } }
            }
            QueryItem::Reached { key, score, descending, cursor, count } => {
                let query =
                    StandingsQuery::build_reached(score.0, *descending == Some(true), cursor.as_deref(), *count)?;
                Query::Standings { key: &key.0, query }
            }
            QueryItem::Above { key, score } => {
                Query::Standings { key: &key.0, query: StandingsQuery::Above { score: score.0 } }
            }
            QueryItem::StandingsTop { keyspace, count, shard_index } => {
                build_ranked_query(keyspace, *shard_index, RankedQuery::Top { count: *count })
            }
            QueryItem::StandingsAbove { keyspace, score, is_final: Some(true), shard_index } => {
                build_ranked_query(keyspace, *shard_index, RankedQuery::FinalAbove { score: score.0 })
            }
            QueryItem::StandingsAbove { keyspace, score, shard_index, .. } => {
                build_ranked_query(keyspace, *shard_index, RankedQuery::Above { score: score.0 })
            }
            QueryItem::StandingsReached { keyspace, score, descending, cursor, count, shard_index } => {
                let (is_descending, cursor) = (*descending == Some(true), cursor.as_deref());
                let query = RankedQuery::Reached { score: score.0, is_descending, cursor, count: *count };
                build_ranked_query(keyspace, *shard_index, query)
            }
            QueryItem::Filled { key } => Query::Filled { key: &key.0 },
            QueryItem::Final { key, at, cursor, count, unranked } => {
                let cursor = cursor.as_deref().map(parse_page_cursor).transpose()?;
                let (key, path, count) = (&key.0, pack_path(at, &mut buffer), *count);
                match unranked {
                    Some(true) => Query::UnrankedFinal { key, path, cursor, count },
                    _ => Query::Final { key, path, cursor, count },
                }
            }
            QueryItem::Rank { key, at: None, member: None, shard_index } => {
                Query::KeyRank { key: &key.0, shard_index: *shard_index }
            }
            QueryItem::Rank { key, at, member, shard_index } => {
                let (Some(member), None) = (member, shard_index) else {
                    return Err(CommandError::new_malformed("at requires member, and shard_index excludes it"));
                };
                Query::Rank { key: &key.0, path: pack_path(at, &mut buffer), member: &member.0 }
            }
            QueryItem::Conflicts { key } => Query::Conflicts { key: &key.0 },
            QueryItem::Disputed { key } => Query::Disputed { key: &key.0 },
            QueryItem::Outcome { key, cursor, count } => {
                let cursor = cursor.as_deref().map(parse_page_cursor).transpose()?;
                Query::Outcome { key: &key.0, cursor, count: *count }
            }
            QueryItem::Feed { trigger, group, shard_index, shard_count, cursor, count } => {
                if shard_index.is_some() != shard_count.is_some() {
                    return Err(CommandError::new_malformed("shard_index and shard_count must be given together"));
                }
                buffer = parse_feed_cursor(cursor.as_deref().unwrap_or_default().as_bytes())?;
                let (shard_index, shard_count) = (shard_index.unwrap_or(0), shard_count.unwrap_or(1));
                let count = count.unwrap_or(DEFAULT_FEED_COUNT);
                Query::Feed { trigger, group, shard_index, shard_count, cursor: &buffer, count }
            }
            _ => {
                threshold_buffers.resize(self.count_thresholds(), Vec::new());
                Query::Condition(self.to_condition(&mut threshold_buffers.iter_mut())?)
            }
        })
    }

    fn count_thresholds(&self) -> usize {
        match self {
            QueryItem::AllOf { conditions } | QueryItem::AnyOf { conditions } => {
                conditions.iter().map(QueryItem::count_thresholds).sum()
            }
            _ => 1,
        }
    }

    /// Takes one of `path_buffers` for each threshold. The JSON parser bounds the depth of the recursion.
    fn to_condition<'a>(&'a self, path_buffers: &mut IterMut<'a, Vec<u8>>) -> Result<Condition<'a>, CommandError> {
        let mut convert_all = |conditions: &'a [QueryItem]| -> Result<Vec<_>, _> {
            conditions.iter().map(|condition| condition.to_condition(path_buffers)).collect()
        };
        let (key, at, threshold) = match self {
            QueryItem::AtLeast { key, at, threshold } => (key, at, Threshold::AtLeast(threshold.0)),
            QueryItem::AtMost { key, at, threshold } => (key, at, Threshold::AtMost(threshold.0)),
            QueryItem::Contains { key, at, member } => (key, at, Threshold::Contains(&member.0)),
            QueryItem::AllOf { conditions } => return convert_all(conditions).map(Condition::AllOf),
            QueryItem::AnyOf { conditions } => return convert_all(conditions).map(Condition::AnyOf),
            _ => {
                return Err(CommandError::new_malformed(
                    "a condition must be atleast, atmost, contains, allof or anyof",
                ));
            }
        };
        let path = pack_path(at, path_buffers.next().expect("there is a buffer for each threshold"));
        Ok(Condition::Threshold { key: &key.0, path, threshold })
    }
}

fn build_ranked_query<'a>(keyspace: &'a str, shard_index: Option<u32>, query: RankedQuery<'a>) -> Query<'a> {
    Query::Ranked { keyspace: keyspace.as_bytes(), shard_index, query }
}

fn parse_page_cursor(text: &str) -> Result<u64, CommandError> {
    text.parse().map_err(|_| {
        CommandError::new_malformed(format!("cursor {} is not \"0\" or a next_cursor", quote_bytes(text.as_bytes())))
    })
}

impl From<FinalValue> for SealedValue {
    fn from(value: FinalValue) -> SealedValue {
        match value {
            FinalValue::Empty => SealedValue::Empty,
            FinalValue::Integer(value) => SealedValue::Integer(Integer(value)),
            FinalValue::List(elements) => SealedValue::List(elements.into_iter().map(ByteString).collect()),
            FinalValue::Entries(entries) => {
                let convert_entry =
                    |(name, value): (_, FinalValue)| Entry { name: ByteString(name), value: value.into() };
                SealedValue::Entries(entries.into_iter().map(convert_entry).collect())
            }
        }
    }
}

impl From<FeedEvent> for Event {
    fn from(event: FeedEvent) -> Event {
        Event { key: ByteString(event.key), event_id: event.event_id, position: event.position }
    }
}

impl From<Result<Answer, CommandError>> for QueryResult {
    fn from(result: Result<Answer, CommandError>) -> QueryResult {
        match result {
            Ok(Answer::Pending) => QueryResult::NotYetKnown,
            Ok(Answer::Yes) => QueryResult::Yes,
            Ok(Answer::Progress(value)) => QueryResult::Progress { lower_bound: Integer(value) },
            Ok(Answer::Scores(scores)) => QueryResult::Top { scores: scores.into_iter().map(Integer).collect() },
            Ok(Answer::Reached { members, next_cursor }) => {
                let convert_member =
                    |(member, score)| ReachedMember { member: ByteString(member), lower_bound: Integer(score) };
                let members = members.into_iter().map(convert_member).collect();
                QueryResult::Reached { members, next_cursor: next_cursor.map(String::from) }
            }
            Ok(Answer::Filled(indexes)) => QueryResult::Filled { indexes },
            Ok(Answer::Disputed(indexes)) => QueryResult::Disputed { indexes },
            Ok(Answer::Final(value)) => QueryResult::Final { value: value.into(), next_cursor: None },
            Ok(Answer::FinalPage { next_cursor, page }) => {
                QueryResult::Final { value: page.into(), next_cursor: Some(next_cursor.to_string()) }
            }
            Ok(Answer::Rank { rank, score }) => QueryResult::Rank { rank: Integer(rank as i64), score: Integer(score) },
            Ok(Answer::Conflicts(slots)) => {
                let convert_slot = |(index, candidates): (_, Vec<_>)| DisputedSlot {
                    index,
                    candidates: candidates.into_iter().map(ByteString).collect(),
                };
                QueryResult::Conflicts { slots: slots.into_iter().map(convert_slot).collect() }
            }
            Ok(Answer::Feed { cursor, events }) => QueryResult::Feed {
                cursor: format_feed_cursor(&cursor),
                events: events.into_iter().map(Event::from).collect(),
            },
            Err(CommandError { code: ErrorCode::Never, .. }) => QueryResult::Never,
            Err(CommandError { code: ErrorCode::Conflict, .. }) => QueryResult::Conflict,
            Err(error) => QueryResult::Error { error: (&error).into() },
        }
    }
}

pub(super) fn pack_queries(items: Vec<QueryItem>) -> Result<PackedQueries, CommandError> {
    let mut packer = QueryPacker::default();
    for (index, item) in items.into_iter().enumerate() {
        item.pack_into(&mut packer).map_err(|error| add_item_context("queries", index, error))?;
    }
    Ok(packer.finish())
}

/// Returns one result per query, the session's next token, and the results' share of the client buffers.
pub(super) async fn execute_queries(
    gateway: &Gateway,
    identity: &Identity,
    queries: PackedQueries,
    session: ShardedToken,
    wait_ms: u32,
) -> Result<(Vec<Result<Answer, CommandError>>, ShardedToken, Reservation), CommandError> {
    let after = session.find_part(gateway.identity.cluster_id).cloned();
    let (response, reservation) =
        gateway.execute_request(identity, Request::Queries { queries: queries.clone(), after, wait_ms }).await?;
    match response.body {
        ResponseBody::Queries(mut results) => {
            queries.reject_unrequested_pages(&mut results);
            let is_moved =
                |result: &Result<_, CommandError>| result.as_ref().is_err_and(|error| error.code == ErrorCode::Moved);
            if let Some(Err(error)) = results.first()
                && results.iter().all(is_moved)
            {
                return Err(error.clone());
            }
            Ok((results, session.with_part(response.token), reservation))
        }
        ResponseBody::Failed(error) => Err(error),
        ResponseBody::Updates { .. } => unreachable!("queries got the response to updates"),
    }
}

/// Answers queries from a state that covers the session.
#[utoipa::path(
    post,
    path = "/v1/queries",
    request_body = QueriesRequest,
    responses(
        (status = 200, description = "Check the `status` of each result.", body = QueriesReply),
        (status = "default", description = "No query is answered.", body = ErrorReply),
    ),
)]
pub(super) async fn answer_queries(
    State(gateway): State<Arc<Gateway>>,
    identity: Identity,
    JsonBody(request, _): ItemListBody<QueriesRequest>,
) -> Result<Response, ApiError> {
    let after = parse_session(&gateway, request.after.as_deref())?;
    let wait_ms = validate_wait_ms(request.wait_ms)?;
    let queries = pack_queries(request.queries)?;
    let (results, token, reservation) = execute_queries(&gateway, &identity, queries, after, wait_ms).await?;
    let is_large = reservation.get_byte_count() > MAX_INLINE_RESULT_BYTES;
    let _permit = if is_large { gateway.large_reply_permits.acquire().await.ok() } else { None };
    let build_response = move || {
        let results = results.into_iter().map(QueryResult::from).collect();
        build_reserved_response(reservation, &QueriesReply { results, token: token.format_text() })
    };
    match is_large {
        true => tokio::task::spawn_blocking(build_response).await.map_err(|_| build_shutdown_error())?,
        false => build_response(),
    }
}
