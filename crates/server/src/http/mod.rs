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
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use latchdb_command::CommandError;

use crate::client_listener::ClientProtocol;
use crate::gateway::Gateway;
use crate::metrics::Listener;
use crate::socket::Stream;

/// Also closes an idle connection. It exceeds the 60 s after which common load balancers close theirs.
const HEADER_TIMEOUT: Duration = Duration::from_secs(75);
/// Bounds the request line and the headers, which may hold a session token.
const MAX_HEADER_BYTES: usize = 128 << 10;

pub(crate) struct HttpProtocol {
    gateway: Arc<Gateway>,
    router: Router,
}

impl HttpProtocol {
    pub fn new(gateway: Arc<Gateway>, listen_address: SocketAddr) -> HttpProtocol {
        HttpProtocol { router: routes::build_router(gateway.clone(), listen_address), gateway }
    }
}

impl ClientProtocol for HttpProtocol {
    const LISTENER: Listener = Listener::Http;

    fn format_rejection(error: &CommandError) -> Vec<u8> {
        let body = serde_json::to_string(&error::ErrorReply::from(error)).expect("an error is serializable");
        let headers = format!("content-type: application/json\r\ncontent-length: {}\r\nconnection: close", body.len());
        format!("HTTP/1.1 {}\r\n{headers}\r\n\r\n{body}", error::get_status_code(error.code)).into_bytes()
    }

    async fn serve_connection(&self, stream: Stream) {
        let mut connection = pin!(
            http1::Builder::new()
                .timer(TokioTimer::new())
                .header_read_timeout(HEADER_TIMEOUT)
                .max_buf_size(MAX_HEADER_BYTES)
                .serve_connection(TokioIo::new(stream), TowerToHyperService::new(self.router.clone()))
        );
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
