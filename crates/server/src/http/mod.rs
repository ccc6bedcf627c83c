//! The HTTP/JSON API, with metrics, health checks and the status page.

mod error;
mod feed;
mod guard;
mod monitoring;
mod page;
mod queries;
mod routes;
mod scalars;
mod updates;

use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::response::IntoResponse;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use latchdb_command::CommandError;

use self::error::ApiError;
use crate::client_listener::{ClientProtocol, close_stream};
use crate::gateway::Gateway;
use crate::metrics::Listener;
use crate::socket::Stream;

/// Also closes an idle connection. It exceeds the 60 s after which common load balancers close theirs.
const HEADER_TIMEOUT: Duration = Duration::from_secs(75);
/// Bounds the request line and the headers, which may hold a session token.
const MAX_HEADER_BYTES: usize = 128 << 10;
/// These are also served on a connection over the limit.
const MONITORING_PATHS: [&str; 4] = ["/health", "/ready", "/metrics", "/status"];

pub(crate) struct HttpProtocol {
    gateway: Arc<Gateway>,
    router: Router,
}

impl HttpProtocol {
    pub fn new(gateway: Arc<Gateway>, listen_address: SocketAddr) -> HttpProtocol {
        HttpProtocol { router: routes::build_router(gateway.clone(), listen_address), gateway }
    }
}

fn configure_connection() -> http1::Builder {
    let mut builder = http1::Builder::new();
    builder.timer(TokioTimer::new()).header_read_timeout(HEADER_TIMEOUT).max_buf_size(MAX_HEADER_BYTES);
    builder
}

impl ClientProtocol for HttpProtocol {
    const LISTENER: Listener = Listener::Http;

    async fn reject_connection(&self, mut stream: Stream, error: CommandError) {
        let router = TowerToHyperService::new(self.router.clone());
        let service = service_fn(move |request: hyper::Request<Incoming>| {
            let response = MONITORING_PATHS.contains(&request.uri().path()).then(|| router.call(request));
            let error = ApiError::from(error.clone());
            async move {
                match response {
                    Some(response) => response.await,
                    None => Ok(error.into_response()),
                }
            }
        });
        let _ = configure_connection().keep_alive(false).serve_connection(TokioIo::new(&mut stream), service).await;
        close_stream(stream).await;
    }

    async fn serve_connection(&self, stream: Stream) {
        let service = TowerToHyperService::new(self.router.clone());
        let mut connection = pin!(configure_connection().serve_connection(TokioIo::new(stream), service));
        let result = match self.gateway.draining.run_until_cancelled(connection.as_mut()).await {
            Some(result) => result,
            None => {
                connection.as_mut().graceful_shutdown();
                connection.await
            }
        };
        if let Err(error) = result {
            tracing::debug!(%error, "HTTP connection failed");
        }
    }
}
