//! One socket to one replica process, on which `BATCH` requests are multiplexed.

use std::collections::HashMap;
use std::convert::Infallible;
use std::io;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use bytes::{Buf, BytesMut};
use latchdb_command::{CommandError, ErrorCode, Response, ResponseBody, SessionToken};
use latchdb_protocol::{
    BatchReply, BatchReplyDecoder, BatchRequest, BatchRequestEncoder, ReplicaIdentity, Reply, SessionStart,
    parse_reply, write_request,
};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::{Notify, oneshot};
use tokio::time::Instant;

use super::attempt::has_transient_failure;
use super::handshake::Socket;
use super::health::Health;
use super::{AttemptResult, LatencyClass, lock_mutex};

const READ_BUFFER_BYTES: usize = 16 << 10;
const MAX_RETAINED_OUTPUT_BYTES: usize = 1 << 20;
/// Backpressure bounds the requests that callers await. These two also bound the attempts that were abandoned.
const MAX_OUTPUT_BYTES: usize = 64 << 20;
const MAX_PENDING_REQUESTS: usize = 1 << 20;
/// `silence_timeout` is measured in this many timer ticks, so that a pause of this process does not count as silence.
const SILENCE_TICKS: u32 = 8;

struct PendingRequest {
    reply_sender: oneshot::Sender<AttemptResult>,
    class: Option<LatencyClass>,
    sent_at: Instant,
}

struct State {
    is_closed: bool,
    encoder: BatchRequestEncoder,
    output: Vec<u8>,
    next_request_id: u64,
    /// Requests from this ID on are still in `output`.
    first_unsent_request_id: u64,
    pending_requests: HashMap<u64, PendingRequest>,
}

pub(crate) struct Connection {
    pub(crate) identity: ReplicaIdentity,
    /// It is held while a request is copied. Routing must not wait for it, because that holds the locks of the whole pool.
    state: Mutex<State>,
    health: Mutex<Health>,
    /// The token issuer at the other end, or 0 until it has answered a query. A socket never changes its process.
    process_id: AtomicU64,
    output_ready: Notify,
    has_received: AtomicBool,
}

impl Connection {
    pub(super) fn new(identity: ReplicaIdentity, health: Health) -> Connection {
        let state = State {
            is_closed: false,
            encoder: BatchRequestEncoder::default(),
            output: Vec::new(),
            next_request_id: 0,
            first_unsent_request_id: 0,
            pending_requests: HashMap::new(),
        };
        Connection {
            identity,
            state: Mutex::new(state),
            health: Mutex::new(health),
            process_id: 0.into(),
            output_ready: Notify::new(),
            has_received: false.into(),
        }
    }

    /// Whether the process is known to serve `token` at once. Its state never moves backward, so it need not be sent.
    pub(super) fn is_known_to_cover(&self, token: Option<&SessionToken>) -> bool {
        let process_id = self.process_id.load(Ordering::Relaxed);
        process_id != 0 && token.is_none_or(|token| token.issuer == process_id)
    }

    pub(super) fn access_health<T>(&self, access: impl FnOnce(&mut Health) -> T) -> T {
        access(&mut lock_mutex(&self.health))
    }

    /// Queues `request`. Requests that are queued before the socket task next runs share one write.
    pub(super) fn send_request(
        &self,
        request: &BatchRequest,
        class: Option<LatencyClass>,
    ) -> oneshot::Receiver<AttemptResult> {
        let (reply_sender, reply_receiver) = oneshot::channel();
        let mut guard = lock_mutex(&self.state);
        let state = &mut *guard;
        if state.is_closed
            || state.output.len() > MAX_OUTPUT_BYTES
            || state.pending_requests.len() >= MAX_PENDING_REQUESTS
        {
            let reason = format!("the connection to replica {} is closed or its queue is full", self.identity.name);
            let _ = reply_sender.send(Err(CommandError::new(ErrorCode::Refused, reason)));
            return reply_receiver;
        }
        let request_id = state.next_request_id;
        state.next_request_id += 1;
        let request = match request {
            BatchRequest::Queries { queries, wait_ms, session: Some(SessionStart::After(token)) }
                if self.is_known_to_cover(Some(token)) =>
            {
                &BatchRequest::Queries { queries: queries.clone(), wait_ms: *wait_ms, session: Some(SessionStart::New) }
            }
            _ => request,
        };
        state.encoder.write_request(&mut state.output, request_id, request);
        state.pending_requests.insert(request_id, PendingRequest { reply_sender, class, sent_at: Instant::now() });
        drop(guard);
        self.output_ready.notify_one();
        reply_receiver
    }

    /// Drives `socket` until it fails, and returns the cause. Call `fail_requests` afterwards.
    pub(super) async fn drive_socket(&self, socket: Box<dyn Socket>, silence_timeout: Duration) -> io::Error {
        let (reader, writer) = tokio::io::split(socket);
        let Err(error) = tokio::select! {
            result = self.read_replies(reader) => result,
            result = self.write_requests(writer) => result,
            result = self.monitor_silence(silence_timeout) => result,
        };
        error
    }

    /// Closes the connection and fails every request that has no reply.
    pub(super) fn fail_requests(&self, cause: &io::Error) {
        let mut state = lock_mutex(&self.state);
        state.is_closed = true;
        let reason = format!("lost the connection to replica {}: {cause}", self.identity.name);
        for (request_id, request) in std::mem::take(&mut state.pending_requests) {
            let code = if request_id < state.first_unsent_request_id { ErrorCode::Unknown } else { ErrorCode::Refused };
            let _ = request.reply_sender.send(Err(CommandError::new(code, reason.clone())));
        }
    }

    async fn write_requests(&self, mut writer: impl AsyncWrite + Unpin) -> io::Result<Infallible> {
        let mut buffer = Vec::new();
        loop {
            self.output_ready.notified().await;
            {
                let mut state = lock_mutex(&self.state);
                std::mem::swap(&mut buffer, &mut state.output);
                state.first_unsent_request_id = state.next_request_id;
            }
            writer.write_all(&buffer).await?;
            writer.flush().await?;
            buffer.clear();
            buffer.shrink_to(MAX_RETAINED_OUTPUT_BYTES);
        }
    }

    async fn read_replies(&self, mut reader: impl AsyncRead + Unpin) -> io::Result<Infallible> {
        let mut decoder = BatchReplyDecoder::default();
        let mut buffer = BytesMut::new();
        loop {
            buffer.reserve(READ_BUFFER_BYTES);
            if reader.read_buf(&mut buffer).await? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            self.has_received.store(true, Ordering::Relaxed);
            while let Some((reply, size)) = parse_reply(&buffer).map_err(io::Error::other)? {
                match reply {
                    Reply::Bulk(payload) => {
                        let (request_id, reply) = decoder.decode_reply(payload).map_err(io::Error::other)?;
                        self.complete_request(request_id, reply)?;
                    }
                    Reply::Status(b"PONG") => {}
                    Reply::Error(text) => return Err(io::Error::other(text.escape_ascii().to_string())),
                    _ => return Err(io::Error::other("unexpected type of reply to BATCH")),
                }
                buffer.advance(size);
            }
        }
    }

    fn complete_request(&self, request_id: u64, reply: BatchReply) -> io::Result<()> {
        let request = (lock_mutex(&self.state).pending_requests.remove(&request_id))
            .ok_or_else(|| io::Error::other(format!("reply to unknown request_id {request_id}")))?;
        // Only an answered query shows that the process has caught up since it started.
        if let BatchReply::Response(Response { body: ResponseBody::Queries(_), token }) = &reply {
            self.process_id.store(token.issuer, Ordering::Relaxed);
        }
        let mut health = lock_mutex(&self.health);
        health.record_reply(Instant::now());
        if has_transient_failure(&reply) {
            health.record_refusal(Instant::now());
        } else if let Some(class) = request.class {
            health.record_success(class, request.sent_at, Instant::now());
        }
        drop(health);
        // The receiver is gone if another attempt won, or if the caller was cancelled.
        let _ = request.reply_sender.send(Ok(reply));
        Ok(())
    }

    /// Tells a dead replica from one whose queries are waiting, by sending `PING` while replies are due.
    async fn monitor_silence(&self, silence_timeout: Duration) -> io::Result<Infallible> {
        let mut silent_tick_count = 0;
        while silent_tick_count < SILENCE_TICKS {
            tokio::time::sleep(silence_timeout / SILENCE_TICKS).await;
            let mut state = lock_mutex(&self.state);
            let is_silent = !self.has_received.swap(false, Ordering::Relaxed) && !state.pending_requests.is_empty();
            silent_tick_count = if is_silent { silent_tick_count + 1 } else { 0 };
            if silent_tick_count == 1 {
                write_request(&mut state.output, &["PING"]);
                self.output_ready.notify_one();
            }
        }
        Err(io::Error::new(io::ErrorKind::TimedOut, format!("no reply within silence_timeout {silence_timeout:?}")))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    #[test]
    fn routing_does_not_wait_for_the_copy_of_a_request() {
        let connection = Connection::new(ReplicaIdentity::default(), Health::new(Duration::ZERO));
        let (sender, receiver) = mpsc::channel();
        std::thread::scope(|scope| {
            let _state = lock_mutex(&connection.state);
            scope.spawn(|| {
                let is_stalled = connection.access_health(|health| health.is_stalled(Instant::now()));
                sender.send((is_stalled, connection.is_known_to_cover(None)))
            });
            assert_eq!(receiver.recv_timeout(Duration::from_secs(30)), Ok((false, false)));
        });
    }
}
