//! Forwards the peer connections of one replica, applying partitions, delay, loss and bandwidth.
//!
//! A connection carries messages from its dialer to its acceptor, and only acknowledgements back. So the route from the
//! dialer to the acceptor governs both directions, which is what makes a one-way partition possible.
//!
//! A partition is silent, as on a real network: nothing crosses it, not even the end of a connection, and bytes that
//! were in flight arrive after the heal. That takes a retransmission, so they are lost if their sender has ended by then.

mod bottleneck;
mod datagrams;

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use latchdb_command::ClusterId;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Semaphore, mpsc, watch};
use tokio::time::{Instant, sleep, sleep_until, timeout};

pub(crate) use self::bottleneck::Bottlenecks;
pub(crate) use self::datagrams::{bind_datagram_socket, run_datagram_proxy};
use crate::Manifest;
use crate::network::Route;

/// The part of a peer connection's preamble that ends with the source's `ReplicaId`.
const PREAMBLE_PREFIX_BYTES: usize = 8;
/// The whole preamble, which ends with the source's `ClusterId`.
const PREAMBLE_BYTES: usize = 24;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
const PREAMBLE_TIMEOUT: Duration = Duration::from_secs(30);

/// The maximum number of bytes in flight in one direction, like a TCP window.
const WINDOW_BYTES: usize = 8 << 20;
const READ_BYTES: usize = 64 << 10;

pub(crate) type ManifestReceiver = watch::Receiver<Arc<Manifest>>;

/// The replica behind a proxy.
#[derive(Clone)]
pub(crate) struct Destination {
    pub index: usize,
    /// Where the replica listens.
    pub address: SocketAddr,
    pub manifest: ManifestReceiver,
    pub bottlenecks: Bottlenecks,
}

/// The current route of one connection.
#[derive(Clone)]
struct RouteWatcher {
    manifest: ManifestReceiver,
    source_index: usize,
    destination_index: usize,
    route: Route,
}

impl RouteWatcher {
    fn new(mut manifest: ManifestReceiver, source_index: usize, destination_index: usize) -> RouteWatcher {
        manifest.mark_changed();
        RouteWatcher { manifest, source_index, destination_index, route: Route::default() }
    }

    fn get_route(&mut self) -> Route {
        if self.manifest.has_changed().unwrap_or(false) {
            let manifest = self.manifest.borrow_and_update();
            self.route = Route::from_manifest(&manifest, self.source_index, self.destination_index);
        }
        self.route
    }

    async fn wait_until_unblocked(&mut self) -> io::Result<()> {
        while self.get_route().is_blocked {
            self.manifest.changed().await.map_err(io::Error::other)?;
            self.manifest.mark_changed();
        }
        Ok(())
    }
}

pub(crate) async fn run_proxy(listener: TcpListener, destination: Destination) {
    loop {
        let dialer = accept_connection(&listener).await;
        // An I/O error closes both sockets, which is how the replicas learn of it.
        tokio::spawn(forward_connection(dialer, destination.clone()));
    }
}

/// Logs and retries errors, such as reaching the limit on open files.
pub(crate) async fn accept_connection(listener: &TcpListener) -> TcpStream {
    loop {
        match listener.accept().await {
            Ok((connection, _)) => return connection,
            Err(error) => eprintln!("cannot accept a connection on {listener:?}: {error}"),
        }
        sleep(ACCEPT_RETRY_DELAY).await;
    }
}

async fn forward_connection(mut dialer: TcpStream, destination: Destination) -> io::Result<()> {
    let Destination { index: destination_index, address: destination_address, manifest, bottlenecks } = destination;
    let mut first_bytes = vec![0; PREAMBLE_PREFIX_BYTES];
    timeout(PREAMBLE_TIMEOUT, dialer.read_exact(&mut first_bytes)).await??;
    let source_id = u16::from_le_bytes([first_bytes[6], first_bytes[7]]);
    let (cluster_ids, mut source_shard) = (manifest.borrow().cluster_ids.clone(), 0);
    if !cluster_ids.is_empty() {
        first_bytes.resize(PREAMBLE_BYTES, 0);
        timeout(PREAMBLE_TIMEOUT, dialer.read_exact(&mut first_bytes[PREAMBLE_PREFIX_BYTES..])).await??;
        let source_cluster_id = first_bytes.last_chunk().map(|&bytes| ClusterId(u64::from_le_bytes(bytes)).to_string());
        source_shard = cluster_ids.into_iter().position(|id| Some(id) == source_cluster_id).unwrap_or(usize::MAX);
    }
    let source_index = manifest.borrow().find_replica_index(source_shard, source_id).unwrap_or(usize::MAX);
    let mut watcher = RouteWatcher::new(manifest, source_index, destination_index);

    wait_for_route(&mut watcher, &mut dialer, &mut first_bytes).await?;
    // This stands for the round trip of the TCP handshake, and delays a refusal equally.
    sleep(watcher.get_route().round_trip).await;
    wait_for_route(&mut watcher, &mut dialer, &mut first_bytes).await?;
    let acceptor = TcpStream::connect(destination_address).await?;
    dialer.set_nodelay(true)?;
    acceptor.set_nodelay(true)?;

    let (dialer_reader, dialer_writer) = dialer.into_split();
    let (acceptor_reader, acceptor_writer) = acceptor.into_split();
    // Each direction ends by itself, so that an error in one does not discard the bytes in flight in the other.
    let (forward_result, reverse_result) = tokio::join!(
        forward_bytes(first_bytes, dialer_reader, acceptor_writer, watcher.clone(), Some(bottlenecks)),
        forward_bytes(Vec::new(), acceptor_reader, dialer_writer, watcher, None),
    );
    forward_result.and(reverse_result)
}

/// Waits until the route is unblocked, and fails if `dialer` may have ended by then. Reading also notices a dialer that
/// times out, so that its attempts do not accumulate during a partition.
async fn wait_for_route(
    watcher: &mut RouteWatcher,
    dialer: &mut TcpStream,
    first_bytes: &mut Vec<u8>,
) -> io::Result<()> {
    while watcher.get_route().is_blocked {
        let has_room = first_bytes.len() < WINDOW_BYTES / 4;
        tokio::select! {
            biased;
            byte_count = dialer.read_buf(first_bytes), if has_room => {
                if byte_count? == 0 {
                    return Err(io::ErrorKind::UnexpectedEof.into());
                }
            }
            result = watcher.wait_until_unblocked() => {
                result?;
                if !has_room {
                    return Err(io::ErrorKind::ConnectionAborted.into());
                }
            }
        }
    }
    Ok(())
}

/// Copies `first_bytes` and then `reader` to `writer`, in order, each chunk after its delay. Then shuts `writer` down.
async fn forward_bytes(
    first_bytes: Vec<u8>,
    reader: OwnedReadHalf,
    mut writer: OwnedWriteHalf,
    mut watcher: RouteWatcher,
    bottlenecks: Option<Bottlenecks>,
) -> io::Result<()> {
    let window = Semaphore::new(WINDOW_BYTES);
    let has_ended = AtomicBool::new(false);
    let (sender, mut in_flight) = mpsc::unbounded_channel();
    let mut reader_watcher = watcher.clone();
    let enqueue_chunks = async {
        let mut chunk = if first_bytes.is_empty() { read_chunk(&reader).await } else { first_bytes };
        loop {
            let is_end = chunk.is_empty();
            has_ended.store(is_end, Ordering::Relaxed);
            let route = reader_watcher.get_route();
            let delay = route.sample_delay(chunk.len(), &mut rand::rng());
            let permit = window.acquire_many(chunk.len() as u32).await;
            let departure_time = match &bottlenecks {
                Some(bottlenecks) => bottlenecks.queue_chunk(route.bandwidth, chunk.len()).await,
                None => Instant::now(),
            };
            if sender.send((departure_time + delay, chunk, permit)).is_err() || is_end {
                return std::future::pending().await;
            }
            chunk = read_chunk(&reader).await;
        }
    };
    let deliver_chunks = async {
        while let Some((arrival_time, chunk, _permit)) = in_flight.recv().await {
            // A timer would round even a past deadline up to the next millisecond.
            if arrival_time > Instant::now() {
                sleep_until(arrival_time).await;
            }
            let was_blocked = watcher.get_route().is_blocked;
            watcher.wait_until_unblocked().await?;
            // The end of a connection cannot be read behind a full window.
            let may_have_ended = has_ended.load(Ordering::Relaxed) || window.available_permits() < READ_BYTES;
            if chunk.is_empty() || (was_blocked && may_have_ended) {
                break;
            }
            writer.write_all(&chunk).await?;
        }
        writer.shutdown().await
    };
    tokio::select! {
        biased;
        result = enqueue_chunks => result,
        result = deliver_chunks => result,
    }
}

/// Returns an empty chunk when the connection has ended or failed. An idle connection holds no buffer.
async fn read_chunk(reader: &OwnedReadHalf) -> Vec<u8> {
    while reader.readable().await.is_ok() {
        let mut chunk = Vec::with_capacity(READ_BYTES);
        match reader.try_read_buf(&mut chunk) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
            _ => {
                chunk.shrink_to_fit();
                return chunk;
            }
        }
    }
    Vec::new()
}

#[cfg(test)]
mod tests;
