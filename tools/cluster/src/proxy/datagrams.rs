//! Forwards the datagrams to one replica and their replies, applying partitions, delay, loss, reordering and bandwidth.
//!
//! A replica sends from the port on which it listens, which identifies the source. As with a connection, the route from
//! the dialer to the acceptor governs both directions. Unlike its bytes, a datagram that meets a partition is lost.

use std::collections::{BTreeMap, HashMap};
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;

use tokio::net::UdpSocket;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};

use super::{Destination, RouteWatcher};

const MAX_DATAGRAM_BYTES: usize = 64 << 10;
const SOCKET_BUFFER_BYTES: usize = 4 << 20;
/// The datagrams that wait for the task of their source.
const SOURCE_QUEUE_LENGTH: usize = 4096;
/// Ephemeral ports on this address cannot collide with the port of a replica that is down.
const UPSTREAM_HOST: Ipv4Addr =
    if cfg!(target_os = "linux") { Ipv4Addr::new(127, 0, 0, 2) } else { Ipv4Addr::LOCALHOST };

pub(crate) async fn bind_datagram_socket(address: SocketAddr) -> io::Result<UdpSocket> {
    let socket = UdpSocket::bind(address).await?;
    // The system lowers the size to its limit, or keeps the default.
    let _ = socket2::SockRef::from(&socket).set_recv_buffer_size(SOCKET_BUFFER_BYTES);
    Ok(socket)
}

/// Drops the datagrams of a source that the manifest does not list, since no partition could cut them.
pub(crate) async fn run_datagram_proxy(socket: UdpSocket, destination: Destination) {
    let (socket, mut buffer) = (Arc::new(socket), vec![0; MAX_DATAGRAM_BYTES]);
    let mut sources = HashMap::<SocketAddr, mpsc::Sender<Vec<u8>>>::new();
    loop {
        let Ok((byte_count, address)) = socket.recv_from(&mut buffer).await else { continue };
        if sources.get(&address).is_none_or(mpsc::Sender::is_closed) {
            let manifest = destination.manifest.borrow();
            let mut ports = manifest.replicas.iter().map(|replica| replica.peer_listen_address.port());
            let Some(source_index) = ports.position(|port| port == address.port()) else { continue };
            let (sender, receiver) = mpsc::channel(SOURCE_QUEUE_LENGTH);
            tokio::spawn(forward_datagrams(socket.clone(), address, source_index, receiver, destination.clone()));
            sources.insert(address, sender);
        }
        // A full queue loses the datagram.
        let _ = sources[&address].try_send(buffer[..byte_count].to_vec());
    }
}

async fn forward_datagrams(
    socket: Arc<UdpSocket>,
    source_address: SocketAddr,
    source_index: usize,
    mut from_source: mpsc::Receiver<Vec<u8>>,
    destination: Destination,
) -> io::Result<()> {
    let upstream = bind_datagram_socket((UPSTREAM_HOST, 0).into()).await?;
    let mut watcher = RouteWatcher::new(destination.manifest, source_index, destination.index);
    let (mut buffer, mut sequence) = (vec![0; MAX_DATAGRAM_BYTES], 0u64);
    // Each datagram with whether it is a reply, by its arrival time and then in order.
    let mut in_flight = BTreeMap::<(Instant, u64), (Vec<u8>, bool)>::new();
    loop {
        while let Some(entry) = in_flight.first_entry().filter(|entry| entry.key().0 <= Instant::now()) {
            // A failed send is a lost datagram.
            let _ = match entry.remove() {
                _ if watcher.get_route().is_blocked => continue,
                (datagram, true) => socket.send_to(&datagram, source_address).await,
                (datagram, false) => upstream.send_to(&datagram, destination.address).await,
            };
        }
        let next_arrival = in_flight.first_key_value().map(|(key, _)| key.0);
        let (datagram, is_reply) = tokio::select! {
            Some(datagram) = from_source.recv() => (datagram, false),
            received = upstream.recv_from(&mut buffer) => (buffer[..received?.0].to_vec(), true),
            () = sleep_until(next_arrival.unwrap_or_else(Instant::now)), if next_arrival.is_some() => continue,
        };
        let route = watcher.get_route();
        if let Some(delay) = route.sample_datagram_delay(&mut rand::rng())
            && let Some(departure_time) =
                destination.bottlenecks.queue_datagram(route.bandwidth.filter(|_| !is_reply), datagram.len())
        {
            sequence += 1;
            in_flight.insert((departure_time + delay, sequence), (datagram, is_reply));
        }
    }
}
