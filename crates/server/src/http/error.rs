//! Errors as JSON bodies and status codes.

use axum::Json;
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use latchdb_command::{CommandError, ErrorCode, ReasonCode};
use serde::Serialize;
use utoipa::ToSchema;

#[derive(Serialize, ToSchema)]
pub(super) struct ErrorDetail {
    /// The same code as in RESP. For an update, every code except `UNKNOWN` means that this attempt has no effect.
    #[schema(example = "LAGGING")]
    code: &'static str,
    /// The cause of a transient error, if `code` has several. A later release may add values.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(example = "catching_up")]
    reason: Option<&'static str>,
    message: String,
    /// With `MOVED`, the HTTP `host:port` of a replica of the key's shard, in this region.
    #[serde(skip_serializing_if = "Option::is_none")]
    address: Option<String>,
}

#[derive(Serialize, ToSchema)]
pub(super) struct ErrorReply {
    error: ErrorDetail,
}

impl From<&CommandError> for ErrorDetail {
    fn from(error: &CommandError) -> ErrorDetail {
        ErrorDetail {
            code: error.code.as_str(),
            reason: error.reason.map(ReasonCode::get_name),
            message: error.message.to_string(),
            address: (error.code == ErrorCode::Moved)
                .then(|| error.message.split([' ', ';']).nth(1).unwrap_or_default().to_owned()),
        }
    }
}

impl From<&CommandError> for ErrorReply {
    fn from(error: &CommandError) -> ErrorReply {
        ErrorReply { error: error.into() }
    }
}

/// The failure of a whole request.
pub(crate) struct ApiError {
    status: StatusCode,
    error: CommandError,
}

impl ApiError {
    pub fn new_malformed(status: StatusCode, message: String) -> ApiError {
        ApiError { status, error: CommandError::new_malformed(message) }
    }
}

impl From<CommandError> for ApiError {
    fn from(error: CommandError) -> ApiError {
        ApiError { status: get_status_code(error.code), error }
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let mut response = (self.status, Json(ErrorReply::from(&self.error))).into_response();
        if self.status == StatusCode::UNAUTHORIZED {
            response.headers_mut().insert(header::WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
        }
        response
    }
}

/// Names the item of the array `field` that `error` is about.
pub(super) fn add_item_context(field: &str, index: usize, error: CommandError) -> CommandError {
    CommandError { message: format!("{field}[{index}]: {}", error.message).into(), ..error }
}

pub(super) fn get_status_code(code: ErrorCode) -> StatusCode {
    match code {
        ErrorCode::Malformed | ErrorCode::NoSession | ErrorCode::WrongType | ErrorCode::CrossSlot => {
            StatusCode::BAD_REQUEST
        }
        ErrorCode::Moved => StatusCode::MISDIRECTED_REQUEST,
        ErrorCode::NoAuth => StatusCode::UNAUTHORIZED,
        ErrorCode::NoPerm => StatusCode::FORBIDDEN,
        ErrorCode::Never | ErrorCode::Sealed | ErrorCode::Conflict | ErrorCode::WrongRegion | ErrorCode::Duplicate => {
            StatusCode::CONFLICT
        }
        ErrorCode::Retired | ErrorCode::Expired => StatusCode::GONE,
        ErrorCode::Overloaded => StatusCode::TOO_MANY_REQUESTS,
        ErrorCode::Refused | ErrorCode::Lagging => StatusCode::SERVICE_UNAVAILABLE,
        ErrorCode::Unknown => StatusCode::GATEWAY_TIMEOUT,
    }
}
