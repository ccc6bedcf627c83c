//! Health checks, status and metrics.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use latchdb_command::admin::Status;

use super::error::{ApiError, ErrorReply};
use crate::gateway::Gateway;
use crate::security::Identity;

/// Checks that the process is alive. Needs no token.
#[utoipa::path(
    get,
    path = "/health",
    security(()),
    responses((status = 200, description = "The engine thread responds.", body = String)),
)]
pub(super) async fn check_health(State(gateway): State<Arc<Gateway>>) -> Result<&'static str, ApiError> {
    gateway.get_status().await?;
    Ok("ok\n")
}

/// Checks that the replica should get traffic. Needs no token.
#[utoipa::path(
    get,
    path = "/ready",
    security(()),
    responses(
        (status = 200, description = "The replica answers queries and accepts updates.", body = String),
        (status = 503, description = "It is catching up, refusing updates or shutting down.", body = String),
    ),
)]
pub(super) async fn check_readiness(State(gateway): State<Arc<Gateway>>) -> Result<impl IntoResponse, ApiError> {
    let status = gateway.get_status().await?;
    Ok(if gateway.shutdown_started.is_cancelled() {
        (StatusCode::SERVICE_UNAVAILABLE, "shutting down\n")
    } else if status.is_ready {
        (StatusCode::OK, "ready\n")
    } else if status.is_serving {
        (StatusCode::SERVICE_UNAVAILABLE, "not accepting every update\n")
    } else {
        (StatusCode::SERVICE_UNAVAILABLE, "catching up\n")
    })
}

/// Returns the replica's status, without the digest.
#[utoipa::path(
    get,
    path = "/status",
    responses(
        (status = 200, description = "The fields of `latchdb status --json`.", body = Object),
        (status = "default", description = "The request failed.", body = ErrorReply),
    ),
)]
pub(super) async fn get_status(State(gateway): State<Arc<Gateway>>, _: Identity) -> Result<Json<Status>, ApiError> {
    Ok(Json(gateway.get_status().await?))
}

/// Returns the metrics for Prometheus.
#[utoipa::path(
    get,
    path = "/metrics",
    responses(
        (status = 200, description = "OpenMetrics text.", body = String, content_type = "application/openmetrics-text"),
        (status = "default", description = "The request failed.", body = ErrorReply),
    ),
)]
pub(super) async fn get_metrics(
    State(gateway): State<Arc<Gateway>>,
    _: Identity,
) -> Result<impl IntoResponse, ApiError> {
    let text = gateway.metrics.format_text(&gateway.get_status().await?, &gateway.engine);
    Ok(([(header::CONTENT_TYPE, "application/openmetrics-text; version=1.0.0; charset=utf-8")], text))
}
