//! The acceptor's end: it offers tickets, and turns the datagrams of a connection into a stream of frames.

use std::convert::Infallible;
use std::io;
use std::sync::Mutex;
use std::time::Instant;

use futures::FutureExt;
use latchdb_datagram::{DeliveryOrder, Receiver};
use latchdb_replica::Lane;
use quinn::Connection;
use tokio::sync::{Notify, mpsc};
use tokio::time::{sleep_until, timeout_at};
use tokio_util::io::StreamReader;

use super::{OFFER_INTERVAL, Ticket};
use crate::peer::Transport;
use crate::peer::frame::build_error;
use crate::peer::handshake::Preamble;
use crate::peer::inbound::Acceptor;

/// The datagrams that are read before the complete blocks get their turn.
const MAX_READ_COUNT: usize = 256;

/// Keeps a QUIC connection from the source of `preamble` open, and passes its messages to the engine.
pub(in crate::peer) async fn serve_datagrams(
    acceptor: &Acceptor,
    preamble: Preamble,
    tickets: mpsc::Sender<Ticket>,
) -> Infallible {
    let transport = &*acceptor.transport;
    let endpoint = transport.quic.as_ref().expect("an offer is due");
    let peer = transport.find_member_name(preamble.source).unwrap_or_default();
    // A frame is passed on at once, and only the replica that applies its batches restores their order.
    let order = if preamble.lane == Lane::Broadcast { DeliveryOrder::Arrival } else { DeliveryOrder::Sent };
    loop {
        let deadline = tokio::time::Instant::now() + OFFER_INTERVAL;
        let serve_offer = async {
            let offer = endpoint.create_offer(transport)?;
            tickets.send(offer.ticket).await.map_err(io::Error::other)?;
            let connection = timeout_at(deadline, endpoint.accept_peer(transport, offer, &peer)).await??;
            endpoint.record_dialer(preamble.source);
            let (receiver, has_block) = (Mutex::new(Receiver::new(order)), Notify::new());
            let blocks = futures::stream::unfold((), |()| async {
                loop {
                    if let Some(block) = receiver.lock().unwrap().take_block(Instant::now()) {
                        return Some((io::Result::Ok(block), ()));
                    }
                    has_block.notified().await;
                }
            });
            // Each block has whole frames, so they form a valid stream in any order.
            let (reader, progress) = (std::pin::pin!(StreamReader::new(blocks)), Notify::new());
            tokio::select! {
                biased;
                result = receive_datagrams(transport, &connection, &receiver, &has_block) => result,
                error = acceptor.forward_messages(reader, &progress, None, preamble) => Err(error),
            }
        };
        let Err(error) = serve_offer.await;
        if error.kind() == io::ErrorKind::InvalidData {
            transport.metrics.rejected_peer_connections.inc();
            tracing::warn!(peer, %error, "rejected a QUIC connection");
        } else {
            tracing::debug!(peer, %error, "no QUIC connection from the peer");
        }
        sleep_until(deadline).await;
    }
}

/// Continues while the engine takes no block, so that the dialer sees backpressure and not a failure.
async fn receive_datagrams(
    transport: &Transport,
    connection: &Connection,
    receiver: &Mutex<Receiver>,
    has_block: &Notify,
) -> io::Result<Infallible> {
    loop {
        let deadline = receiver.lock().unwrap().get_feedback_deadline();
        let first = tokio::select! {
            biased;
            datagram = connection.read_datagram() => Some(datagram?),
            () = sleep_until(deadline.unwrap_or_else(Instant::now).into()), if deadline.is_some() => None,
        };
        let (now, mut receiver) = (Instant::now(), receiver.lock().unwrap());
        let others = std::iter::from_fn(|| connection.read_datagram().now_or_never()?.ok());
        for datagram in first.into_iter().chain(others.take(MAX_READ_COUNT)) {
            if !receiver.handle_datagram(now, &datagram) {
                return Err(build_error(format!("a datagram of {} bytes is malformed", datagram.len())));
            }
        }
        transport.metrics.restored_peer_blocks.inc_by(receiver.take_restored_block_count());
        if let Some(feedback) = receiver.take_feedback(now) {
            connection.send_datagram(feedback).map_err(io::Error::other)?;
        }
        has_block.notify_one();
    }
}
