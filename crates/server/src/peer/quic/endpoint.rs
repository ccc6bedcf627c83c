//! The UDP socket on the peer port, which all QUIC connections share, and their handshakes.

use std::collections::{HashMap, HashSet};
use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use latchdb_command::ReplicaId;
use latchdb_replica::Lane;
use prometheus_client::metrics::counter::Counter;
use quinn::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use quinn::{
    AckFrequencyConfig, ClientConfig, Connection, ConnectionId, Endpoint, EndpointConfig, Incoming, MtuDiscoveryConfig,
    ServerConfig, TokioRuntime, TransportConfig,
};
use rustls::pki_types::CertificateDer;
use socket2::{Domain, Socket, Type};
use tokio::sync::oneshot;

use super::Ticket;
use super::controller::{FixedWindow, SharedController};
pub(super) use super::site_congestion::CongestionLevel;
use super::site_congestion::SiteCongestion;
use crate::peer::Transport;
use crate::peer::frame::build_error;
use crate::security::{PeerCertificate, PeerTls, format_peer_name};

/// `quinn` writes up to ten packets in one system call, which takes 64 KiB. Larger packets would also make parity coarse.
const MAX_PACKET_BYTES: u16 = 6_500;
/// The system lowers it to `net.core.rmem_max`, whose default suffices.
const SOCKET_BUFFER_BYTES: usize = 4 << 20;
/// The datagrams that `quinn` holds. The rest of a backlog waits where a retransmission can overtake it.
pub(super) const SEND_BUFFER_BYTES: usize = 256 << 10;
const RECEIVE_BUFFER_BYTES: usize = 4 << 20;
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(1);
const IDLE_TIMEOUT: Duration = Duration::from_secs(4);
/// A lost handshake packet is repeated after three times this.
const INITIAL_ROUND_TRIP: Duration = Duration::from_millis(120);
/// A burst of loss can look like a smaller MTU.
const MTU_RETRY_INTERVAL: Duration = Duration::from_secs(10);
/// They bound the memory for first packets whose ticket has not been checked yet.
const MAX_INCOMING_COUNT: usize = 256;
const INCOMING_BUFFER_BYTES: u64 = 16 << 10;

type Offers = Arc<Mutex<HashMap<Ticket, oneshot::Sender<Incoming>>>>;

pub(in crate::peer) struct QuicEndpoint {
    address: SocketAddr,
    /// Bound at the first use, so a cluster in one region has no UDP socket. A failure is tried again.
    endpoint: Mutex<Option<Endpoint>>,
    offers: Offers,
    /// Used in a cluster without `peer_tls`, since QUIC has no cleartext mode.
    public_tls: Mutex<Option<PeerTls>>,
    /// The peers from which a connection has been accepted.
    dialers: Mutex<HashSet<ReplicaId>>,
    congestion_by_site: Mutex<HashMap<String, SiteCongestion>>,
}

/// Admits one connection until it is dropped.
pub(super) struct Offer {
    pub ticket: Ticket,
    incoming: oneshot::Receiver<Incoming>,
    offers: Offers,
}

impl Drop for Offer {
    fn drop(&mut self) {
        self.offers.lock().unwrap().remove(&self.ticket);
    }
}

impl QuicEndpoint {
    /// `address` is that of the TCP listener.
    pub fn new(address: SocketAddr) -> QuicEndpoint {
        QuicEndpoint {
            address,
            endpoint: Mutex::default(),
            offers: Offers::default(),
            public_tls: Mutex::default(),
            dialers: Mutex::default(),
            congestion_by_site: Mutex::default(),
        }
    }

    pub(super) fn record_dialer(&self, peer: ReplicaId) {
        self.dialers.lock().unwrap().insert(peer);
    }

    /// Whether `peer` has ever used QUIC to this replica, and thus needs timely replies.
    pub(super) fn has_accepted(&self, peer: ReplicaId) -> bool {
        self.dialers.lock().unwrap().contains(&peer)
    }

    pub fn record_congestion(&self, site: &str) {
        self.record_level(site, CongestionLevel::Overflow);
    }

    pub(super) fn record_level(&self, site: &str, level: CongestionLevel) {
        self.congestion_by_site.lock().unwrap().entry(site.to_owned()).or_default().record_level(Instant::now(), level);
    }

    pub(super) fn find_congestion(&self, site: &str) -> Option<CongestionLevel> {
        self.congestion_by_site.lock().unwrap().get(site)?.find_level(Instant::now())
    }

    /// Returns the current certificates.
    fn get_tls(&self, transport: &Transport) -> io::Result<PeerTls> {
        if let Some(tls) = &transport.security.get_credentials().peer_tls {
            return Ok(tls.clone());
        }
        let mut public_tls = self.public_tls.lock().unwrap();
        if public_tls.is_none() {
            let name = transport.find_member_name(transport.local_id).unwrap_or_default();
            let tls = PeerTls::derive_from_seed(&transport.genesis_hash, &name);
            *public_tls = Some(tls.map_err(|error| io::Error::other(error.to_string()))?);
        }
        Ok(public_tls.clone().expect("it has just been set"))
    }

    fn build_server_config(&self, transport: &Transport) -> io::Result<ServerConfig> {
        let crypto = QuicServerConfig::try_from(self.get_tls(transport)?.get_server_config());
        let mut config = ServerConfig::with_crypto(Arc::new(crypto.map_err(io::Error::other)?));
        let mut options = build_transport_config();
        // The acceptor sends only feedback, and its acknowledgement can wait for the dialer's next message.
        let mut frequency = AckFrequencyConfig::default();
        frequency.ack_eliciting_threshold(8u8.into()).max_ack_delay(Some(Duration::from_millis(200)));
        // Feedback limits its own rate. A window that shrank on loss would hold back the acknowledgements too.
        options.congestion_controller_factory(Arc::new(FixedWindow));
        options.mtu_discovery_config(None).ack_frequency_config(Some(frequency));
        config.transport_config(Arc::new(options)).migration(false);
        config.max_incoming(MAX_INCOMING_COUNT).incoming_buffer_size(INCOMING_BUFFER_BYTES);
        Ok(config)
    }

    fn get_endpoint(&self, transport: &Transport) -> io::Result<Endpoint> {
        let mut slot = self.endpoint.lock().unwrap();
        if let Some(endpoint) = &*slot {
            return Ok(endpoint.clone());
        }
        let socket = bind_socket(self.address)
            .map_err(|error| io::Error::new(error.kind(), format!("cannot bind {} for UDP: {error}", self.address)))?;
        let mut config = EndpointConfig::default();
        config.max_udp_payload_size(MAX_PACKET_BYTES).map_err(io::Error::other)?;
        let endpoint =
            Endpoint::new(config, Some(self.build_server_config(transport)?), socket, Arc::new(TokioRuntime))?;
        let ignored_count = transport.metrics.ignored_quic_handshakes.clone();
        tokio::spawn(check_tickets(endpoint.clone(), self.offers.clone(), ignored_count));
        Ok(slot.insert(endpoint).clone())
    }

    pub(super) fn create_offer(&self, transport: &Transport) -> io::Result<Offer> {
        self.get_endpoint(transport)?;
        let (ticket, (sender, incoming)) = (rand::random(), oneshot::channel());
        self.offers.lock().unwrap().insert(ticket, sender);
        Ok(Offer { ticket, incoming, offers: self.offers.clone() })
    }

    /// Returns the connection that uses `offer`, if it has the certificate of `peer_name`. The caller sets the timeout.
    pub(super) async fn accept_peer(
        &self,
        transport: &Transport,
        mut offer: Offer,
        peer_name: &str,
    ) -> io::Result<Connection> {
        let incoming = (&mut offer.incoming).await.map_err(io::Error::other)?;
        let connection = incoming.accept_with(Arc::new(self.build_server_config(transport)?))?.await?;
        let chain = connection.peer_identity().and_then(|identity| identity.downcast::<Vec<CertificateDer>>().ok());
        PeerCertificate::from_chain(chain.as_deref().map(Vec::as_slice))?
            .verify_name(peer_name)
            .map_err(build_error)?;
        Ok(connection)
    }

    /// Returns a connection to `address`, if that has the certificate of `peer_name`. The caller sets the timeout.
    pub(super) async fn connect_peer(
        &self,
        transport: &Transport,
        (address, peer_name): (SocketAddr, &str),
        (ticket, lane): (Ticket, Lane),
        controller: SharedController,
    ) -> io::Result<Connection> {
        let crypto = QuicClientConfig::try_from(self.get_tls(transport)?.get_client_config());
        let mut config = ClientConfig::new(Arc::new(crypto.map_err(io::Error::other)?));
        let (mut options, mut discovery) = (build_transport_config(), MtuDiscoveryConfig::default());
        discovery.upper_bound(MAX_PACKET_BYTES).black_hole_cooldown(MTU_RETRY_INTERVAL);
        options.mtu_discovery_config(Some(discovery)).congestion_controller_factory(Arc::new(controller));
        options.keep_alive_interval(Some(KEEPALIVE_INTERVAL));
        if lane != Lane::Control {
            // An acknowledgement costs as much CPU as a packet. But under a small window, its delay counts as a queue.
            let mut frequency = AckFrequencyConfig::default();
            frequency.ack_eliciting_threshold(9u8.into()).max_ack_delay(Some(Duration::from_millis(2)));
            options.ack_frequency_config(Some(frequency));
        }
        config
            .transport_config(Arc::new(options))
            .initial_dst_cid_provider(Arc::new(move || ConnectionId::new(&ticket)));
        let connecting = self.get_endpoint(transport)?.connect_with(config, address, &format_peer_name(peer_name));
        Ok(connecting.map_err(io::Error::other)?.await?)
    }
}

fn build_transport_config() -> TransportConfig {
    let mut config = TransportConfig::default();
    config.max_concurrent_bidi_streams(0u8.into()).max_concurrent_uni_streams(0u8.into());
    config.datagram_send_buffer_size(SEND_BUFFER_BYTES).datagram_receive_buffer_size(Some(RECEIVE_BUFFER_BYTES));
    config.max_idle_timeout(IDLE_TIMEOUT.try_into().ok()).initial_rtt(INITIAL_ROUND_TRIP);
    config
}

fn bind_socket(address: SocketAddr) -> io::Result<UdpSocket> {
    let socket = Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
    if address.is_ipv6() {
        socket.set_only_v6(false)?;
    }
    // A system that rejects the size keeps its default.
    let _ = socket.set_recv_buffer_size(SOCKET_BUFFER_BYTES);
    let _ = socket.set_send_buffer_size(SOCKET_BUFFER_BYTES);
    socket.bind(&address.into())?;
    Ok(socket.into())
}

/// Passes each first packet to its offer. Any other gets no reply, and starts no TLS handshake.
async fn check_tickets(endpoint: Endpoint, offers: Offers, ignored_count: Counter) {
    while let Some(incoming) = endpoint.accept().await {
        let ticket = Ticket::try_from(&incoming.orig_dst_cid()[..]);
        match ticket.ok().and_then(|ticket| offers.lock().unwrap().remove(&ticket)) {
            Some(sender) => drop(sender.send(incoming)),
            None => {
                ignored_count.inc();
                incoming.ignore();
            }
        }
    }
}
