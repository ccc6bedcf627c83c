//! `GET /v1/feeds/{trigger}/{group}`: a feed as server-sent events.

use std::convert::Infallible;
use std::sync::Arc;

use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{Path, Query, State};
use axum::http::HeaderMap;
use axum::response::IntoResponse;
use axum::response::sse::{self, Sse};
use futures::{StreamExt, stream};
use latchdb_command::{Answer, CommandError, ShardedToken};
use latchdb_protocol::format_feed_cursor;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::error::{ApiError, ErrorReply};
use super::guard::get_header;
use super::queries::{Event, QueryItem, execute_queries, pack_queries};
use super::scalars::parse_session;
use crate::budget::Reservation;
use crate::gateway::Gateway;
use crate::security::Identity;

/// An idle stream carries a comment at this interval, which keeps proxies from closing it.
const HEARTBEAT_INTERVAL_MS: u32 = 15_000;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct FeedParameters {
    /// `new` or a session token. Required unless `Last-Event-ID` is sent.
    after: Option<String>,
    /// Skips the events up to this cursor.
    cursor: Option<String>,
    shard_index: Option<u32>,
    shard_count: Option<u32>,
    /// The maximum number of events in a message.
    count: Option<u32>,
}

/// The data of one message.
#[derive(Serialize, ToSchema)]
struct FeedPage {
    events: Vec<Event>,
    cursor: String,
    /// Send it as `after` with the acknowledgements of these events.
    token: String,
}

struct Subscription {
    gateway: Arc<Gateway>,
    identity: Identity,
    trigger: String,
    group: String,
    parameters: FeedParameters,
    token: ShardedToken,
    /// That of the last message. The connection asks for the next one only once it has written most of that.
    reservation: Option<Reservation>,
}

impl Subscription {
    /// Returns a page of events, or a comment if none fires within `wait_ms`.
    async fn fetch_message(&mut self, wait_ms: u32) -> Result<sse::Event, CommandError> {
        let FeedParameters { shard_index, shard_count, count, .. } = self.parameters;
        let (trigger, group, cursor) = (self.trigger.clone(), self.group.clone(), self.parameters.cursor.take());
        let items = vec![QueryItem::Feed { trigger, group, shard_index, shard_count, cursor, count }];
        self.reservation = None;
        let (mut results, token, reservation) =
            execute_queries(&self.gateway, &self.identity, pack_queries(items)?, self.token.clone(), wait_ms).await?;
        self.reservation = Some(reservation);
        let Answer::Feed { cursor, events } = results.remove(0)? else { unreachable!("FEED answers with a page") };
        let cursor = self.parameters.cursor.insert(format_feed_cursor(&cursor)).clone();
        self.token = token;
        if events.is_empty() {
            return Ok(sse::Event::default().comment("heartbeat"));
        }
        let page =
            FeedPage { events: events.into_iter().map(Event::from).collect(), cursor, token: self.token.format_text() };
        Ok(build_message(&page).id(format!("{}.{}", page.cursor, page.token)))
    }
}

fn build_message(data: &impl Serialize) -> sse::Event {
    sse::Event::default().json_data(data).expect("a message is serializable")
}

/// Streams the events that have fired and are not acknowledged. Delivery is at least once.
///
/// Each message holds a `FeedPage`. The stream ends only after a message of type `failure`, which holds an error.
#[utoipa::path(
    get,
    path = "/v1/feeds/{trigger}/{group}",
    params(
        ("trigger" = String, Path),
        ("group" = String, Path),
        FeedParameters,
        ("Last-Event-ID" = Option<String>, Header, description = "Replaces `cursor` and `after` on a reconnect."),
    ),
    responses(
        (status = 200, description = "A stream of messages.", body = FeedPage, content_type = "text/event-stream"),
        (status = "default", description = "The stream did not start.", body = ErrorReply),
    ),
)]
pub(super) async fn stream_feed(
    State(gateway): State<Arc<Gateway>>,
    identity: Identity,
    path: Result<Path<(String, String)>, PathRejection>,
    parameters: Result<Query<FeedParameters>, QueryRejection>,
    headers: HeaderMap,
) -> Result<impl IntoResponse, ApiError> {
    let Path((trigger, group)) = path.map_err(|error| CommandError::new_malformed(error.body_text()))?;
    let Query(mut parameters) = parameters.map_err(|error| CommandError::new_malformed(error.body_text()))?;
    if let Some(last_event_id) = get_header(&headers, "last-event-id") {
        let (cursor, token) = str::from_utf8(last_event_id)
            .ok()
            .and_then(|text| text.split_once('.'))
            .ok_or_else(|| CommandError::new_malformed("Last-Event-ID is not the id of a feed message"))?;
        (parameters.cursor, parameters.after) = (Some(cursor.to_owned()), Some(token.to_owned()));
    }
    let token = parse_session(&gateway, parameters.after.as_deref())?;
    let mut subscription = Subscription { gateway, identity, trigger, group, parameters, token, reservation: None };

    // The first page does not wait, so that an error can still be the status of the response.
    let first_message = subscription.fetch_message(0).await?;
    let later_messages = stream::unfold(Some(subscription), |subscription| async {
        let mut subscription = subscription?;
        Some(match subscription.fetch_message(HEARTBEAT_INTERVAL_MS).await {
            Ok(message) => (message, Some(subscription)),
            Err(error) => (build_message(&ErrorReply::from(&error)).event("failure"), None),
        })
    });
    let messages = stream::iter([first_message]).chain(later_messages).map(Ok::<_, Infallible>);
    // Without this header, nginx forwards a response only when a buffer is full.
    Ok(([("x-accel-buffering", "no")], Sse::new(messages)))
}
