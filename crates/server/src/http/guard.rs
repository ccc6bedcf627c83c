//! What a request must pass before its handler runs: the cross-site checks, authentication and the body limits.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::{FromRequest, FromRequestParts, Request, State};
use axum::http::request::Parts;
use axum::http::uri::Authority;
use axum::http::{HeaderMap, HeaderValue, StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures::StreamExt;
use latchdb_command::{CommandError, ErrorCode, quote_bytes};
use latchdb_encoding::{JsonElementCounter, describe_json_error, locate_json_error};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::error::ApiError;
use crate::budget::Reservation;
use crate::gateway::{Gateway, build_buffer_budget_error, build_shutdown_error};
use crate::security::Identity;

const MAX_BODY_BYTES: usize = 4 << 20;
/// A body up to this size is parsed on its network thread, and needs no share of `Gateway::client_buffers`.
const SMALL_BODY_BYTES: usize = 64 << 10;
/// An estimate of the parser's memory per byte of JSON. Short or nested elements need more.
const PARSED_SIZE_FACTOR: usize = 16;
const BODY_TIMEOUT: Duration = Duration::from_secs(30);

/// Rejects requests that a page from another site makes through a browser.
///
/// With `requires_loopback_host`, a `Host` that is not loopback is rejected too: it is how a page reaches a listener
/// without tokens by rebinding its own DNS name, which makes its requests same-origin.
pub(super) async fn reject_cross_site(
    State(requires_loopback_host): State<bool>,
    request: Request,
    next: Next,
) -> Response {
    let mut response = match check_site(request.headers(), requires_loopback_host) {
        Ok(()) => next.run(request).await,
        Err(message) => ApiError::from(CommandError::new(ErrorCode::NoPerm, message)).into_response(),
    };
    // A cached answer would move a session backward.
    response.headers_mut().insert(header::CACHE_CONTROL, HeaderValue::from_static("no-store"));
    response.headers_mut().insert(header::X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff"));
    response
}

fn check_site(headers: &HeaderMap, requires_loopback_host: bool) -> Result<(), String> {
    let host = get_header(headers, "host").unwrap_or_default();
    if requires_loopback_host && !host.is_empty() && !is_loopback_host(host) {
        return Err(format!("Host {} is not a loopback name, and this listener has no tokens", quote_bytes(host)));
    }
    if let Some(origin) = get_header(headers, "origin") {
        let authority = origin.strip_prefix(b"https://").or_else(|| origin.strip_prefix(b"http://"));
        if !authority.is_some_and(|authority| authority.eq_ignore_ascii_case(host)) {
            return Err(format!("Origin {} differs from Host {}", quote_bytes(origin), quote_bytes(host)));
        }
    }
    // A link from another site may open a page, whose content that site cannot read.
    if matches!(get_header(headers, "sec-fetch-site"), Some(b"cross-site" | b"same-site"))
        && get_header(headers, "sec-fetch-dest") != Some(b"document")
    {
        return Err("requests from another site are not accepted".to_owned());
    }
    Ok(())
}

fn is_loopback_host(host: &[u8]) -> bool {
    Authority::try_from(host).is_ok_and(|authority| {
        let name = authority.host().trim_matches(['[', ']']);
        name.eq_ignore_ascii_case("localhost") || name.parse::<IpAddr>().is_ok_and(|ip| ip.is_loopback())
    })
}

pub(super) fn get_header<'a>(headers: &'a HeaderMap, name: &str) -> Option<&'a [u8]> {
    headers.get(name).map(HeaderValue::as_bytes)
}

impl FromRequestParts<Arc<Gateway>> for Identity {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, gateway: &Arc<Gateway>) -> Result<Identity, ApiError> {
        let secret = get_header(&parts.headers, "authorization")
            .and_then(|value| value.split_at_checked("Bearer ".len()))
            .and_then(|(scheme, secret)| scheme.eq_ignore_ascii_case(b"Bearer ").then_some(secret.trim_ascii()));
        Ok(gateway.authenticate_client(secret)?)
    }
}

/// A parsed JSON body and its size in bytes. See `JsonElementCounter::estimate_item_list_bytes` for `IS_ITEM_LIST`.
pub(super) struct JsonBody<T, const IS_ITEM_LIST: bool = false>(pub T, pub usize);

pub(super) type ItemListBody<T> = JsonBody<T, true>;

impl<T: DeserializeOwned + Send + 'static, const IS_ITEM_LIST: bool> FromRequest<Arc<Gateway>>
    for JsonBody<T, IS_ITEM_LIST>
{
    type Rejection = ApiError;

    async fn from_request(request: Request, gateway: &Arc<Gateway>) -> Result<Self, ApiError> {
        // A browser sends this type to another origin only after a preflight request, which is never granted.
        let content_type = get_header(request.headers(), "content-type").unwrap_or_default();
        let media_type = content_type.split(|&byte| byte == b';').next().unwrap_or_default();
        if !media_type.trim_ascii().eq_ignore_ascii_case(b"application/json") {
            let message = format!("Content-Type is {}: expected application/json", quote_bytes(content_type));
            return Err(ApiError::new_malformed(StatusCode::UNSUPPORTED_MEDIA_TYPE, message));
        }
        let mut reservation = Reservation::new(&gateway.client_buffers);
        let reading = read_body(request, &mut reservation, IS_ITEM_LIST);
        let body = tokio::time::timeout(BODY_TIMEOUT, reading).await.map_err(|_| {
            ApiError::new_malformed(StatusCode::REQUEST_TIMEOUT, format!("the body took over {BODY_TIMEOUT:?}"))
        })??;
        let byte_count = body.len();
        let value = if byte_count <= SMALL_BODY_BYTES {
            parse_body(&body)?
        } else {
            // Parsing a large body would delay the other connections of this thread by many milliseconds.
            // The task owns the reservation, because it continues if the client disconnects.
            let parse_reserved_body = move || {
                let _reservation = reservation;
                parse_body(&body)
            };
            tokio::task::spawn_blocking(parse_reserved_body).await.map_err(|_| build_shutdown_error())??
        };
        Ok(JsonBody(value, byte_count))
    }
}

fn parse_body<T: DeserializeOwned>(body: &[u8]) -> Result<T, ApiError> {
    let mut deserializer = serde_json::Deserializer::from_slice(body);
    let value = serde_path_to_error::deserialize(&mut deserializer).map_err(|error| {
        let (reason, position) = locate_json_error(body, error.inner());
        // The path and the value that the error quotes may each be large.
        build_body_error(format!("{:.100}: {reason:.400} at {position}", error.path().to_string()))
    })?;
    deserializer.end().map(|()| value).map_err(|error| build_body_error(describe_json_error(body, error)))
}

async fn read_body(request: Request, reservation: &mut Reservation, is_item_list: bool) -> Result<Vec<u8>, ApiError> {
    let (mut chunks, mut body) = (request.into_body().into_data_stream(), Vec::new());
    let mut elements = JsonElementCounter::default();
    while let Some(chunk) = chunks.next().await {
        let chunk = chunk.map_err(build_body_error)?;
        body.extend_from_slice(&chunk);
        elements.add_bytes(&chunk);
        if body.len() > MAX_BODY_BYTES {
            let message = format!("the body exceeds the limit of {MAX_BODY_BYTES} bytes");
            return Err(ApiError::new_malformed(StatusCode::PAYLOAD_TOO_LARGE, message));
        }
        let element_bytes =
            if is_item_list { elements.estimate_item_list_bytes() } else { elements.estimate_parsed_bytes() };
        let parsed_bytes = element_bytes.max(PARSED_SIZE_FACTOR * body.len());
        if body.len() > SMALL_BODY_BYTES
            && !reservation.try_resize_item(
                parsed_bytes - PARSED_SIZE_FACTOR * SMALL_BODY_BYTES,
                PARSED_SIZE_FACTOR * MAX_BODY_BYTES,
            )
        {
            return Err(build_buffer_budget_error(reservation).into());
        }
    }
    Ok(body)
}

fn build_body_error(error: impl std::fmt::Display) -> ApiError {
    CommandError::new_malformed(format!("invalid body: {error}")).into()
}

/// A response body that keeps its share of `Gateway::client_buffers` until it has been sent.
struct ReservedBody {
    json: Box<[u8]>,
    _reservation: Reservation,
}

impl AsRef<[u8]> for ReservedBody {
    fn as_ref(&self) -> &[u8] {
        &self.json
    }
}

/// Resizes `reservation` for a reply of `byte_count` bytes, or fails if the client buffers have no room.
pub(super) fn reserve_reply(reservation: &mut Reservation, byte_count: usize) -> Result<(), CommandError> {
    reservation
        .try_resize(byte_count.saturating_sub(SMALL_BODY_BYTES))
        .then_some(())
        .ok_or_else(|| build_buffer_budget_error(reservation))
}

/// Serializes the reply to a request without effects, or refuses it if the client buffers have no room.
pub(super) fn build_reserved_response(
    mut reservation: Reservation,
    reply: &impl Serialize,
) -> Result<Response, ApiError> {
    let json = serialize_reply(reply);
    reserve_reply(&mut reservation, json.len())?;
    Ok(wrap_json(json, reservation))
}

/// Serializes a reply that reports effects, and so cannot be refused.
pub(super) fn build_forced_response(mut reservation: Reservation, reply: &impl Serialize) -> Response {
    let json = serialize_reply(reply);
    reservation.force_resize(json.len().saturating_sub(SMALL_BODY_BYTES));
    wrap_json(json, reservation)
}

fn serialize_reply(reply: &impl Serialize) -> Box<[u8]> {
    serde_json::to_vec(reply).expect("a reply is serializable").into()
}

fn wrap_json(json: Box<[u8]>, reservation: Reservation) -> Response {
    let body = Bytes::from_owner(ReservedBody { json, _reservation: reservation });
    ([(header::CONTENT_TYPE, "application/json")], body).into_response()
}
