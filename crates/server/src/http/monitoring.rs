//! Health checks, status and metrics.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use latchdb_command::admin::Status;

use super::error::ErrorReply;
use crate::gateway::Gateway;
use crate::security::Identity;

/// Checks that the process is alive. Needs no token.
#[utoipa::path(
    get,
    path = "/health",
    security(()),
    responses((status = 200, description = "The engine thread responds.", body = String)),
)]
pub(super) async fn check_health(State(gateway): State<Arc<Gateway>>) -> &'static str {
    gateway.get_status().await;
    "ok\n"
}

/// Checks that the replica should get traffic. Needs no token.
#[utoipa::path(
    get,
    path = "/ready",
    security(()),
    responses(
        (status = 200, description = "Send traffic here. The text names any impairment.", body = String),
        (status = 503, description = "Other replicas serve clients better. The text says why.", body = String),
    ),
)]
pub(super) async fn check_readiness(State(gateway): State<Arc<Gateway>>) -> (StatusCode, String) {
    let status = gateway.get_status().await;
    let cause =
        status.impairment.as_ref().map(|impairment| format!("{}: {}", impairment.reason, impairment.description));
    if status.is_routable {
        (StatusCode::OK, cause.map_or("ready\n".to_owned(), |cause| format!("ready, despite {cause}\n")))
    } else {
        let cause = cause.as_deref().unwrap_or("recovering: an impairment has just ended");
        (StatusCode::SERVICE_UNAVAILABLE, format!("{cause}\n"))
    }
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
pub(super) async fn get_status(State(gateway): State<Arc<Gateway>>, _: Identity) -> Json<Arc<Status>> {
    Json(gateway.get_status().await)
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
pub(super) async fn get_metrics(State(gateway): State<Arc<Gateway>>, _: Identity) -> impl IntoResponse {
    let text = gateway.metrics.format_text(&*gateway.get_status().await, &gateway);
    ([(header::CONTENT_TYPE, "application/openmetrics-text; version=1.0.0; charset=utf-8")], text)
}
