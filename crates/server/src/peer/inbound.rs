//! Accepted peer connections.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use bytes::Bytes;
use latchdb_command::ReplicaId;
use latchdb_replica::Lane;
use socket2::{SockRef, Socket};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::yield_now;
use tokio_util::sync::CancellationToken;

use super::frame::FrameReader;
use super::handshake::{Preamble, accept_handshake};
use super::{LANES, PeerSender, Transport, get_queue_limit};
use crate::engine::Event;
use crate::socket::{Stream, accept_connection};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_CONCURRENT_HANDSHAKES: usize = 1024;
/// A rejected peer retries several times a second.
const REJECTION_LOG_INTERVAL: Duration = Duration::from_secs(5);

/// On a one-way connection Linux acknowledges every message with a packet of its own, which costs as much CPU as the
/// message. With this option it acknowledges every second one. The kernel clears the option, so each read renews it.
fn delay_acknowledgements(socket: &Socket) {
    #[cfg(target_os = "linux")]
    let _ = socket.set_tcp_quickack(false);
    #[cfg(not(target_os = "linux"))]
    let _ = socket;
}

/// A source, a lane and a connection index.
type LinkId = (ReplicaId, Lane, u8);

struct Acceptor {
    transport: Arc<Transport>,
    /// Per lane. A reader waits for its bytes, which passes backpressure to the sender.
    budgets: [Arc<Semaphore>; 3],
    /// The accept order and the cancellation token of the newest connection of each link.
    connections: Mutex<HashMap<LinkId, (u64, CancellationToken)>>,
    rejection_logged_at: Mutex<Option<Instant>>,
}

pub(crate) async fn serve_peers(listener: TcpListener, transport: Arc<Transport>) {
    let acceptor = Arc::new(Acceptor {
        transport,
        budgets: LANES.map(|lane| Arc::new(Semaphore::new(get_queue_limit(lane)))),
        connections: Mutex::default(),
        rejection_logged_at: Mutex::default(),
    });
    let handshake_limit = Arc::new(Semaphore::new(MAX_CONCURRENT_HANDSHAKES));
    for accept_index in 0.. {
        let permit = handshake_limit.clone().acquire_owned().await.expect("the semaphore is never closed");
        let (socket, address) = accept_connection(&listener).await;
        tokio::spawn(acceptor.clone().serve_connection(socket, address, accept_index, permit));
    }
}

impl Acceptor {
    async fn serve_connection(
        self: Arc<Self>,
        socket: TcpStream,
        address: SocketAddr,
        accept_index: u64,
        handshake_permit: OwnedSemaphorePermit,
    ) {
        let Ok(options) = SockRef::from(&socket).try_clone() else { return };
        let handshake = tokio::time::timeout(HANDSHAKE_TIMEOUT, accept_handshake(socket, &self.transport)).await;
        drop(handshake_permit);
        let (stream, preamble) = match handshake {
            Ok(Ok(connection)) => connection,
            Ok(Err(error)) if error.kind() == io::ErrorKind::InvalidData => {
                return self.record_rejection(address, &error);
            }
            _ => return,
        };
        let Some(replaced) = self.register_connection(preamble, accept_index) else { return };
        let mut members = self.transport.members.subscribe();
        let source_index = usize::from(preamble.source.0);
        tokio::select! {
            biased;
            () = replaced.cancelled() => {}
            _ = members.wait_for(|members| !matches!(members.get(source_index), Some(Some(_)))) => {}
            error = self.forward_messages(stream, &options, preamble) => {
                if error.kind() == io::ErrorKind::InvalidData {
                    self.record_rejection(address, &error);
                }
            }
        }
    }

    /// A dialer has one connection per link, so a newer one makes the older one stale. Returns `None` for a stale one.
    fn register_connection(&self, preamble: Preamble, accept_index: u64) -> Option<CancellationToken> {
        let mut connections = self.connections.lock().unwrap();
        let (newest_index, token) =
            connections.entry((preamble.source, preamble.lane, preamble.connection_index)).or_default();
        if accept_index < *newest_index {
            return None;
        }
        *newest_index = accept_index;
        std::mem::take(token).cancel();
        Some(token.clone())
    }

    async fn forward_messages(
        &self,
        stream: Stream,
        options: &Socket,
        Preamble { source, lane, .. }: Preamble,
    ) -> io::Error {
        let (mut reader, engine) = (FrameReader::new(stream), &self.transport.engine);
        let router = engine.get_frame_router();
        let mut sender = PeerSender::new(self.transport.clone(), tokio::runtime::Handle::current());
        loop {
            let messages = match reader.read_messages().await {
                Ok(messages) => messages,
                Err(error) => return error,
            };
            delay_acknowledgements(options);
            let byte_count: usize = messages.iter().map(|message| size_of::<Bytes>() + message.len()).sum();
            let permit_count = byte_count.min(get_queue_limit(lane)) as u32;
            let permit = self.budgets[lane as usize].clone().acquire_many_owned(permit_count).await;
            let permit = permit.expect("the semaphore is never closed");
            let (now, mut needs_turn) = (engine.convert_instant(Instant::now()), false);
            let inputs = Vec::from_iter(messages.into_iter().map(|message| {
                let (input, is_urgent) = router.route_message(now, source, message);
                needs_turn |= is_urgent;
                input
            }));
            if router.has_due_frames(now) {
                // The other readable connections go first. After a pause they show that this frame is a duplicate.
                yield_now().await;
                router
                    .send_due_frames(now, |destinations, lane, frame| sender.queue_message(destinations, lane, frame));
                sender.wake_writers();
                // The writers run before the engine wakes, which could take this thread's core.
                yield_now().await;
            }
            let event = Event::Messages { inputs, permit };
            if needs_turn { engine.push_event(event) } else { engine.defer_event(event) }
        }
    }

    fn record_rejection(&self, address: SocketAddr, error: &io::Error) {
        self.transport.metrics.rejected_peer_connections.inc();
        let mut logged_at = self.rejection_logged_at.lock().unwrap();
        if logged_at.is_none_or(|instant| instant.elapsed() >= REJECTION_LOG_INTERVAL) {
            *logged_at = Some(Instant::now());
            tracing::warn!(%address, %error, "rejected a peer connection");
        }
    }
}
