//! `POST /v1/updates`.

use std::sync::Arc;

use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use latchdb_command::{
    CommandError, Dot, ErrorCode, Operation, Request, Ruling, Update, UpdatePacker, UpdateTokens, WriterId,
};
use latchdb_replica::UpdateContext;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::error::{ApiError, ErrorDetail, ErrorReply, add_item_context, get_status_code};
use super::guard::{ItemListBody, JsonBody, build_forced_response, reserve_reply};
use super::scalars::{ByteString, Integer, pack_path, parse_session};
use crate::budget::Reservation;
use crate::gateway::{Gateway, combine_errors, join_response_token, list_update_results};
use crate::security::Identity;

/// An estimate of the JSON of an update's error.
const FAILED_RESULT_BYTES: usize = 256;

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct UpdatesRequest {
    updates: Vec<UpdateItem>,
    /// The session's token, which the returned token then covers too.
    after: Option<String>,
}

/// `at` lists the segments that descend into a map or record.
#[derive(Deserialize, ToSchema)]
#[serde(tag = "command", rename_all = "lowercase", deny_unknown_fields)]
enum UpdateItem {
    Tally { key: ByteString, at: Option<Vec<ByteString>>, event_id: ByteString, amount: Option<Integer> },
    IncrBy { key: ByteString, at: Option<Vec<ByteString>>, amount: Integer, writer_id: Integer, sequence: Integer },
    Max { key: ByteString, at: Option<Vec<ByteString>>, value: Integer },
    Min { key: ByteString, at: Option<Vec<ByteString>>, value: Integer },
    SAdd { key: ByteString, at: Option<Vec<ByteString>>, member: ByteString },
    Score { key: ByteString, at: Option<Vec<ByteString>>, member: ByteString, score: Integer },
    Fill { key: ByteString, at: Option<Vec<ByteString>>, index: u32, value: ByteString },
    Seal { key: ByteString },
    Rule { key: ByteString, slots: Vec<RuledSlot> },
    FeedAck { key: ByteString, trigger: String, group: String },
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct RuledSlot {
    index: u32,
    value: ByteString,
}

#[derive(Serialize, ToSchema)]
pub(super) struct UpdatesReply {
    /// One result per update, in order.
    results: Vec<UpdateResult>,
    token: String,
    /// Present unless every update is acknowledged: the first `UNKNOWN`, else the first error.
    #[serde(skip_serializing_if = "Option::is_none")]
    error: Option<ErrorDetail>,
}

#[derive(Serialize, ToSchema)]
#[serde(tag = "status", rename_all = "snake_case")]
enum UpdateResult {
    Acknowledged,
    /// This attempt has no effect.
    Refused {
        error: ErrorDetail,
    },
    /// The update may take effect. Send the identical update again.
    Unknown {
        error: ErrorDetail,
    },
}

impl UpdateItem {
    fn pack_into(&self, packer: &mut UpdatePacker, path_buffer: &mut Vec<u8>) -> Result<(), CommandError> {
        let mut ruling_buffer = Vec::new();
        let (key, at, operation) = match self {
            UpdateItem::Tally { key, at, event_id, amount } => {
                let amount = amount.unwrap_or(Integer(1)).to_unsigned("amount")?;
                (key, at, Operation::Tally { event_id: &event_id.0, amount })
            }
            UpdateItem::IncrBy { key, at, amount, writer_id, sequence } => {
                let writer_id = WriterId(writer_id.to_unsigned("writer_id")?);
                let dot = Dot { writer_id, sequence: sequence.to_unsigned("sequence")? };
                (key, at, Operation::Increment { amount: amount.to_unsigned("amount")?, dot })
            }
            UpdateItem::Max { key, at, value } => (key, at, Operation::Max(value.0)),
            UpdateItem::Min { key, at, value } => (key, at, Operation::Min(value.0)),
            UpdateItem::SAdd { key, at, member } => (key, at, Operation::Add { member: &member.0 }),
            UpdateItem::Score { key, at, member, score } => {
                (key, at, Operation::Score { member: &member.0, score: score.0 })
            }
            UpdateItem::Fill { key, at, index, value } => (key, at, Operation::Fill { index: *index, value: &value.0 }),
            UpdateItem::Seal { key } => (key, &None, Operation::Seal),
            UpdateItem::Rule { key, slots } => {
                let slots = slots.iter().map(|slot| (slot.index, &slot.value.0));
                (key, &None, Operation::Rule(Ruling::pack(slots, &mut ruling_buffer)))
            }
            UpdateItem::FeedAck { key, trigger, group } => (key, &None, Operation::FeedAck { trigger, group }),
        };
        packer.push(&Update { key: &key.0, path: pack_path(at, path_buffer), operation })
    }
}

/// Applies updates, which succeed or fail one by one.
#[utoipa::path(
    post,
    path = "/v1/updates",
    request_body = UpdatesRequest,
    responses(
        (status = 200, description = "Every update is acknowledged.", body = UpdatesReply),
        (status = "default", body = ErrorReply, description = "An update is not acknowledged. The body also has \
            `results` and `token`, unless the whole request was refused."),
    ),
)]
pub(super) async fn apply_updates(
    State(gateway): State<Arc<Gateway>>,
    identity: Identity,
    JsonBody(request, _): ItemListBody<UpdatesRequest>,
) -> Result<impl IntoResponse, ApiError> {
    let after = parse_session(&gateway, request.after.as_deref().or(Some("new")))?;
    let (mut packer, mut path_buffer) = (UpdatePacker::default(), Vec::new());
    for (index, item) in request.updates.into_iter().enumerate() {
        item.pack_into(&mut packer, &mut path_buffer).map_err(|error| add_item_context("updates", index, error))?;
    }
    let update_count = packer.get_count() as usize;
    // A 429 after the submission would deny acknowledged updates.
    let mut reservation = Reservation::new(&gateway.client_buffers);
    reserve_reply(&mut reservation, update_count * FAILED_RESULT_BYTES)?;
    let context = UpdateContext {
        tokens: UpdateTokens::from_token(after.find_part(gateway.identity.cluster_id).cloned()),
        ..UpdateContext::default()
    };
    let (response, _) =
        gateway.execute_request_with_context(&identity, Request::Updates(packer.finish()), context).await?;

    let results = list_update_results(response.body, update_count);
    let error = combine_errors(results.iter().filter_map(|result| result.as_ref().err()), update_count);
    let convert_result = |result: &Result<(), CommandError>| match result {
        Ok(()) => UpdateResult::Acknowledged,
        Err(error) if error.code == ErrorCode::Unknown => UpdateResult::Unknown { error: error.into() },
        Err(error) => UpdateResult::Refused { error: error.into() },
    };
    let reply = UpdatesReply {
        results: results.iter().map(convert_result).collect(),
        token: join_response_token(after, response.token).format_text(),
        error: error.as_ref().map(ErrorDetail::from),
    };
    let code = error.map(|error| error.code);
    // A TCP load balancer moves a client to another replica only when it reconnects.
    let headers = (code == Some(ErrorCode::Refused)).then_some([(header::CONNECTION, "close")]);
    Ok((code.map_or(StatusCode::OK, get_status_code), headers, build_forced_response(reservation, &reply)))
}
