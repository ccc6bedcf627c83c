//! The routes, the OpenAPI document that is generated from them, and the admin endpoints.

use std::net::SocketAddr;
use std::sync::Arc;

use axum::extract::State;
use axum::http::{Method, StatusCode};
use axum::response::Response;
use axum::routing::get;
use axum::{Json, Router, middleware};
use latchdb_command::admin::{AdminRequest, AdminResponse};
use serde::Serialize;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::{OpenApi, ToSchema};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::error::{ApiError, ErrorReply};
use super::guard::{JsonBody, build_forced_response, build_reserved_response, reject_cross_site};
use super::{feed, monitoring, page, queries, updates};
use crate::budget::Reservation;
use crate::engine::is_report;
use crate::gateway::Gateway;
use crate::security::Identity;

#[derive(OpenApi)]
#[openapi(
    info(title = "latchdb", description = "Updates, monotone queries and feeds of a latchdb replica."),
    security(("token" = [])),
)]
struct ApiDocument;

pub(super) fn build_router(gateway: Arc<Gateway>, listen_address: SocketAddr) -> Router {
    let (router, mut document) = OpenApiRouter::with_openapi(ApiDocument::openapi())
        .routes(routes!(updates::apply_updates))
        .routes(routes!(queries::answer_queries))
        .routes(routes!(feed::stream_feed))
        .routes(routes!(create_writer))
        .routes(routes!(execute_admin))
        .routes(routes!(monitoring::check_health))
        .routes(routes!(monitoring::check_readiness))
        .routes(routes!(monitoring::get_status))
        .routes(routes!(monitoring::get_metrics))
        .split_for_parts();
    let bearer_scheme = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    document.components.get_or_insert_default().add_security_scheme("token", bearer_scheme);
    let document = Arc::new(document);

    let requires_loopback_host = listen_address.ip().to_canonical().is_loopback() && !gateway.security.requires_token();
    router
        .merge(page::build_router())
        .route("/openapi.json", get(move || std::future::ready(Json(document.clone()))))
        .fallback(async || ApiError::new_malformed(StatusCode::NOT_FOUND, "unknown path: see /openapi.json".to_owned()))
        .method_not_allowed_fallback(async |method: Method| {
            ApiError::new_malformed(
                StatusCode::METHOD_NOT_ALLOWED,
                format!("method {method} is not allowed on this path"),
            )
        })
        .layer(middleware::from_fn_with_state(requires_loopback_host, reject_cross_site))
        .with_state(gateway)
}

#[derive(Serialize, ToSchema)]
struct WriterReply {
    /// Its sequences start at 1.
    writer_id: String,
    /// The region in which `writer_id` is valid.
    region: String,
}

/// Creates a writer ID for counter increments.
#[utoipa::path(
    post,
    path = "/v1/writers",
    responses(
        (status = 200, description = "A new writer.", body = WriterReply),
        (status = "default", description = "The request failed.", body = ErrorReply),
    ),
)]
async fn create_writer(State(gateway): State<Arc<Gateway>>, identity: Identity) -> Result<Json<WriterReply>, ApiError> {
    match gateway.execute_admin(&identity, AdminRequest::CreateWriter, 0).await? {
        AdminResponse::Writer { writer_id, region, .. } => Ok(Json(WriterReply { writer_id, region })),
        response => unreachable!("CreateWriter returned {response:?}"),
    }
}

/// Executes an operator request, with the same JSON as the RESP command `ADMIN`.
#[utoipa::path(
    post,
    path = "/v1/admin",
    request_body(content = Object, example = json!({"request": "explain", "key": "rounds:1"})),
    responses(
        (status = 200, description = "The report.", body = Object),
        (status = "default", description = "The request failed.", body = ErrorReply),
    ),
)]
async fn execute_admin(
    State(gateway): State<Arc<Gateway>>,
    identity: Identity,
    JsonBody(request, byte_count): JsonBody<AdminRequest>,
) -> Result<Response, ApiError> {
    let is_refusable = is_report(&request) || matches!(request, AdminRequest::ReadBackup { .. });
    let response = gateway.execute_admin(&identity, request, byte_count).await?;
    let reservation = Reservation::new(&gateway.client_buffers);
    match is_refusable {
        true => build_reserved_response(reservation, &response),
        false => Ok(build_forced_response(reservation, &response)),
    }
}
