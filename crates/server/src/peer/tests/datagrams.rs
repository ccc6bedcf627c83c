//! Two members in different regions, with a UDP relay between them that loses and records packets.

use std::sync::atomic::{AtomicU32, Ordering};

use latchdb_command::admin::{LinkTransport, Status};
use tokio::net::UdpSocket;
use tokio::time::{sleep, timeout};

use super::*;
use crate::peer::outbound::Link;
use crate::peer::quic::{Ticket, send_datagrams};

/// How long a test waits to conclude that nothing arrives.
const SILENCE_DURATION: Duration = Duration::from_millis(500);

/// It has the UDP port with the number of the acceptor's TCP port.
struct Relay {
    socket: UdpSocket,
    acceptor_address: SocketAddr,
    loss_percent: AtomicU32,
    dialer_packets: Mutex<Vec<Vec<u8>>>,
}

impl Relay {
    async fn forward_packets(self: Arc<Self>) {
        let (mut buffer, mut dialer_address) = (vec![0; 1 << 16], self.acceptor_address);
        while let Ok((byte_count, source)) = self.socket.recv_from(&mut buffer).await {
            let (packet, is_reply) = (&buffer[..byte_count], source == self.acceptor_address);
            if !is_reply {
                dialer_address = source;
                self.dialer_packets.lock().unwrap().push(packet.to_vec());
            }
            if !rand::random_ratio(self.loss_percent.load(Ordering::Relaxed), 100) {
                let _ =
                    self.socket.send_to(packet, if is_reply { dialer_address } else { self.acceptor_address }).await;
            }
        }
    }
}

fn create_endpoint(fixture: &Fixture, certificate_index: u16, id: ReplicaId, address: SocketAddr) -> Endpoint {
    let security = Arc::new(Security::load(&fixture.deployment.load_config(certificate_index)).unwrap());
    let (genesis, engine) =
        (fixture.deployment.directory.get_genesis(), Arc::new(EngineHandle::new(Default::default())));
    let mut transport =
        Transport::new(genesis, WireVersions::SUPPORTED, id, engine, security, Arc::new(Metrics::new()));
    transport.enable_quic(address);
    let transport = Arc::new(transport);
    let mut sender = PeerSender::new(transport.clone(), Handle::current());
    sender.set_members(fixture.members.clone(), &genesis.members);
    Endpoint { transport, sender }
}

async fn start_regions(is_secure: bool) -> (Fixture, Arc<Relay>) {
    let (mut fixture, socket) = loop {
        let fixture = Fixture::new(is_secure);
        if let Ok(socket) = UdpSocket::bind(fixture.socket.as_ref().unwrap().get_local_address()).await {
            break (fixture, socket);
        }
    };
    fixture.members[1].as_mut().unwrap().region = "us".to_owned();
    let acceptor_address = std::net::UdpSocket::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
    fixture.dialer = create_endpoint(&fixture, 0, DIALER, ([127, 0, 0, 1], 0).into());
    fixture.acceptor = create_endpoint(&fixture, 1, ACCEPTOR, acceptor_address);
    fixture.start_acceptor();
    let relay = Arc::new(Relay { socket, acceptor_address, loss_percent: 0.into(), dialer_packets: Mutex::default() });
    tokio::spawn(relay.clone().forward_packets());
    (fixture, relay)
}

async fn wait_until(predicate: impl Fn() -> bool) {
    let poll_predicate = async {
        while !predicate() {
            sleep(Duration::from_millis(5)).await;
        }
    };
    timeout(TIMEOUT, poll_predicate).await.expect("the predicate stayed false")
}

impl Fixture {
    async fn wait_for_transport(&self, lane: Lane, expected: LinkTransport) {
        let is_expected = || {
            let mut status = Status::default();
            self.dialer.transport.complete_status(&mut status);
            let lane = crate::metrics::LANE_NAMES[lane as usize];
            status.links.iter().any(|link| (&*link.peer_region, &*link.lane, link.transport) == ("us", lane, expected))
        };
        wait_until(is_expected).await
    }

    async fn open_quic(&mut self, lane: Lane) {
        self.dialer.send_message(lane, "first");
        self.wait_for_transport(lane, LinkTransport::Quic).await;
        assert_eq!(self.acceptor.receive_messages(1).await[0], "first");
    }

    async fn assert_no_message(&self) {
        sleep(SILENCE_DURATION).await;
        assert!(self.acceptor.transport.engine.take_events().is_empty());
    }
}

#[tokio::test]
async fn delivers_messages_of_every_size_in_order_despite_loss() {
    for is_secure in [false, true] {
        let (mut fixture, relay) = start_regions(is_secure).await;
        fixture.open_quic(Lane::Control).await;
        relay.loss_percent.store(10, Ordering::Relaxed);
        let lengths = (0..2000).chain([70_000, 1 << 20, 1]);
        let expected: Vec<Bytes> = lengths.map(|length| vec![length as u8; length].into()).collect();
        expected.iter().for_each(|message| fixture.dialer.send_message(Lane::Control, message.clone()));
        assert!(fixture.acceptor.receive_messages(expected.len()).await[..expected.len()] == expected);
        assert!(fixture.acceptor.transport.metrics.restored_peer_blocks.get() > 0);
    }
}

#[tokio::test]
async fn message_beyond_the_size_of_a_block_goes_over_tcp() {
    let (mut fixture, _relay) = start_regions(false).await;
    fixture.open_quic(Lane::Control).await;
    let message = Bytes::from(vec![1; latchdb_datagram::MAX_BLOCK_BYTES]);
    fixture.dialer.send_message(Lane::Control, message.clone());
    assert!(fixture.acceptor.receive_messages(1).await == [message]);
}

#[tokio::test]
async fn repair_moves_to_quic_once_its_site_is_congested() {
    let (mut fixture, _relay) = start_regions(false).await;
    let transport = fixture.dialer.transport.clone();
    tokio::spawn(async move {
        loop {
            transport.quic.as_ref().unwrap().record_congestion("us");
            sleep(SILENCE_DURATION).await;
        }
    });
    fixture.open_quic(Lane::Repair).await;
    let message = Bytes::from(vec![1; 100_000]);
    fixture.dialer.send_message(Lane::Repair, message.clone());
    assert!(fixture.acceptor.receive_messages(1).await[0] == message);
}

#[tokio::test]
async fn sent_and_later_messages_go_over_tcp_when_udp_stops_and_return_to_quic() {
    let (mut fixture, relay) = start_regions(true).await;
    fixture.open_quic(Lane::Control).await;
    relay.loss_percent.store(100, Ordering::Relaxed);
    for message in ["sent", "later"] {
        fixture.dialer.send_message(Lane::Control, message);
        while !fixture.acceptor.receive_messages(1).await.contains(&message.into()) {}
        fixture.wait_for_transport(Lane::Control, LinkTransport::Tcp).await;
    }
    relay.loss_percent.store(0, Ordering::Relaxed);
    fixture.wait_for_transport(Lane::Control, LinkTransport::Quic).await;
}

#[tokio::test]
async fn replayed_and_corrupt_packets_change_nothing() {
    let (mut fixture, relay) = start_regions(true).await;
    fixture.open_quic(Lane::Control).await;
    fixture.dialer.send_message(Lane::Control, "once");
    assert_eq!(fixture.acceptor.receive_messages(1).await, ["once"]);

    let packets = relay.dialer_packets.lock().unwrap().clone();
    let other_socket = UdpSocket::bind("127.0.0.1:0").await.unwrap();
    for packet in &packets {
        let corrupt_byte =
            |index| Vec::from_iter(packet.iter().zip(0..).map(|(byte, at)| byte ^ u8::from(at == index)));
        for variant in (0..40).map(corrupt_byte).chain([packet.clone(), packet[..packet.len() / 2].to_vec()]) {
            for socket in [&relay.socket, &other_socket] {
                socket.send_to(&variant, relay.acceptor_address).await.unwrap();
            }
        }
        tokio::task::yield_now().await;
    }
    fixture.assert_no_message().await;
    assert!(fixture.acceptor.transport.metrics.ignored_quic_handshakes.get() > 0);
    fixture.wait_for_transport(Lane::Control, LinkTransport::Quic).await;
    fixture.dialer.send_message(Lane::Control, "next");
    assert_eq!(fixture.acceptor.receive_messages(1).await, ["next"]);
}

/// Opens a TCP connection as a dialer whose newest wire version is `newest`, and reads its first acknowledgement.
async fn open_tcp(fixture: &Fixture, newest: u16) -> Stream {
    let wire_versions = WireVersions { oldest: WireVersions::SUPPORTED.oldest, newest };
    let preamble = Preamble { wire_versions, requests_acknowledgements: true, ..fixture.get_preamble() };
    let mut stream = fixture.run_handshake(&fixture.dialer, preamble).await.unwrap();
    stream.read_u8().await.unwrap();
    stream
}

#[tokio::test]
async fn rejects_the_certificate_of_another_member_despite_a_valid_ticket() {
    let (fixture, relay) = start_regions(true).await;
    let (mut stream, mut offer) = (open_tcp(&fixture, 8).await, [0; 1 + size_of::<Ticket>()]);
    stream.read_exact(&mut offer).await.unwrap();
    let (ticket_sender, tickets) = watch::channel(Ticket::default());
    ticket_sender.send_replace(*offer.last_chunk().unwrap());

    let other_member = create_endpoint(&fixture, 2, DIALER, ([127, 0, 0, 1], 0).into());
    let dialer = Arc::new(latchdb_dialer::Dialer::new("unused:1", create_system_resolver()));
    let link = Link::new(ACCEPTOR, "eu-1".to_owned(), dialer, Lane::Control, 0);
    tokio::select! {
        never = send_datagrams(&link, &other_member.transport, relay.acceptor_address, tickets) => match never {},
        () = wait_until(|| fixture.acceptor.transport.metrics.rejected_peer_connections.get() == 1) => {}
    }
}

#[tokio::test]
async fn makes_no_offer_to_a_release_without_quic() {
    let (fixture, _relay) = start_regions(false).await;
    assert!(timeout(SILENCE_DURATION, open_tcp(&fixture, 7).await.read_u8()).await.is_err());
}

#[tokio::test]
async fn accepts_no_datagram_of_a_removed_member() {
    let (mut fixture, _relay) = start_regions(true).await;
    fixture.open_quic(Lane::Control).await;
    fixture.remove_member(DIALER);
    fixture.dialer.send_message(Lane::Control, "after the removal");
    fixture.assert_no_message().await;
}
