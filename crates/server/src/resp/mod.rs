//! RESP connections.
//!
//! `connection` moves bytes. `handler` interprets commands without I/O: plain updates and queries go through
//! `pipeline`, which replies in order, and `BATCH` requests through `batches`, which replies as soon as it can.

mod arrivals;
mod backlog_barriers;
mod batches;
mod cluster;
mod connection;
mod context;
mod failed_updates;
mod group;
mod handler;
mod immediate_query;
mod info;
mod pipeline;
mod race_order;
mod read_set;
mod replay_barriers;
mod session;
#[cfg(test)]
mod tests;
mod update_order;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use latchdb_command::CommandError;
use latchdb_protocol::{ReplyWriter, RespVersion};
use tokio::io::AsyncWriteExt;

use crate::client_listener::{ClientProtocol, close_stream};
use crate::gateway::Gateway;
use crate::metrics::Listener;
use crate::socket::Stream;

pub(crate) struct RespProtocol {
    gateway: Arc<Gateway>,
    next_connection_id: AtomicU64,
}

impl RespProtocol {
    pub fn new(gateway: Arc<Gateway>) -> RespProtocol {
        RespProtocol { gateway, next_connection_id: AtomicU64::new(1) }
    }
}

impl ClientProtocol for RespProtocol {
    const LISTENER: Listener = Listener::Resp;

    async fn reject_connection(&self, mut stream: Stream, error: CommandError) {
        let mut output = Vec::new();
        ReplyWriter::new(&mut output, RespVersion::Resp2).write_error(&error);
        if stream.write_all(&output).await.is_ok() {
            close_stream(stream).await;
        }
    }

    async fn serve_connection(&self, stream: Stream) {
        let connection_id = self.next_connection_id.fetch_add(1, Ordering::Relaxed);
        connection::serve_connection(stream, &self.gateway, connection_id).await;
    }
}
