//! Transports that talk over loopback sockets, with the test in the role of both engines.

mod datagrams;

use std::time::Duration;

use bytes::Bytes;
use latchdb_replica::Input;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;

use super::handshake::{Preamble, initiate_handshake, read_verdict};
use super::*;
use crate::Config;
use crate::engine::Event;
use crate::socket::{BoundSocket, Stream};
use crate::testing::TestDeployment;

const TIMEOUT: Duration = Duration::from_secs(60);
const DIALER: ReplicaId = ReplicaId(0);
const ACCEPTOR: ReplicaId = ReplicaId(1);
const WIRE_VERSIONS: WireVersions = WireVersions { oldest: 5, newest: 6 };

struct Endpoint {
    transport: Arc<Transport>,
    sender: PeerSender,
}

impl Endpoint {
    fn new(genesis: &Genesis, config: &Config, id: ReplicaId) -> Endpoint {
        let (engine, security) =
            (Arc::new(EngineHandle::new(Default::default())), Arc::new(Security::load(config).unwrap()));
        let transport =
            Arc::new(Transport::new(genesis, WIRE_VERSIONS, id, engine, security, Arc::new(Metrics::new())));
        Endpoint { sender: PeerSender::new(transport.clone(), Handle::current()), transport }
    }

    fn send_message(&mut self, lane: Lane, message: impl Into<Bytes>) {
        self.sender.queue_message(&[ACCEPTOR], lane, message.into());
        self.sender.wake_writers();
    }

    async fn wait_for_events(&self) -> Vec<Event> {
        let poll_events = async {
            loop {
                match self.transport.engine.take_events() {
                    events if events.is_empty() => tokio::time::sleep(Duration::from_millis(1)).await,
                    events => return events,
                }
            }
        };
        tokio::time::timeout(TIMEOUT, poll_events).await.expect("no event arrived")
    }

    async fn receive_messages(&self, message_count: usize) -> Vec<Bytes> {
        let mut received = Vec::new();
        while received.len() < message_count {
            for event in self.wait_for_events().await {
                let Event::Messages { inputs, .. } = event else { panic!("expected messages") };
                for input in inputs {
                    let Input::Message { source: DIALER, message } = input else { panic!("expected a message") };
                    received.push(message);
                }
            }
        }
        received
    }
}

/// Two members of one cluster. The acceptor's port is bound, and refuses connections until `start_acceptor`.
struct Fixture {
    deployment: TestDeployment,
    members: Vec<Option<MemberDefinition>>,
    dialer: Endpoint,
    acceptor: Endpoint,
    socket: Option<BoundSocket>,
}

impl Fixture {
    fn new(is_secure: bool) -> Fixture {
        let deployment = TestDeployment::create(is_secure);
        let socket = BoundSocket::bind("peer", ([127, 0, 0, 1], 0).into()).unwrap();
        let genesis = deployment.directory.get_genesis();
        let peer_address = socket.get_local_address().to_string();
        let members: Vec<_> = genesis
            .members
            .iter()
            .map(|member| Some(MemberDefinition { peer_address: peer_address.clone(), ..member.clone() }))
            .collect();
        let [dialer, acceptor] = [DIALER, ACCEPTOR].map(|id| {
            let mut endpoint = Endpoint::new(genesis, &deployment.load_config(id.0), id);
            endpoint.sender.set_members(members.clone(), &genesis.members);
            endpoint
        });
        Fixture { deployment, members, dialer, acceptor, socket: Some(socket) }
    }

    /// Removes `member` at the acceptor.
    fn remove_member(&mut self, member: ReplicaId) {
        self.members[usize::from(member.0)] = None;
        self.acceptor.sender.set_members(self.members.clone(), &self.deployment.directory.get_genesis().members);
    }

    fn start_listening(&mut self) -> TcpListener {
        self.socket.take().unwrap().start_listening().unwrap()
    }

    fn start_acceptor(&mut self) {
        tokio::spawn(serve_peers(self.start_listening(), self.acceptor.transport.clone()));
    }

    fn get_preamble(&self) -> Preamble {
        let cluster_id = self.dialer.transport.cluster_id;
        Preamble {
            wire_versions: WIRE_VERSIONS,
            source: DIALER,
            destination: ACCEPTOR,
            lane: Lane::Control,
            connection_index: 0,
            requests_acknowledgements: false,
            accepts_updates: false,
            cluster_id,
        }
    }

    async fn connect_socket(&self) -> TcpStream {
        TcpStream::connect(&self.members[1].as_ref().unwrap().peer_address).await.unwrap()
    }

    async fn run_handshake(&self, dialer: &Endpoint, preamble: Preamble) -> std::io::Result<Stream> {
        let mut stream = initiate_handshake(self.connect_socket().await, &dialer.transport, preamble, "eu-1").await?;
        read_verdict(&mut stream).await.map(|()| stream)
    }

    /// Sends probes until one arrives. No earlier message may arrive.
    async fn wait_for_probe(&mut self, lane: Lane) {
        let send_probes = async {
            loop {
                self.dialer.send_message(lane, "probe");
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
        };
        tokio::select! {
            () = send_probes => {}
            messages = self.acceptor.receive_messages(1) => assert_eq!(messages[0], "probe"),
        }
    }

    async fn assert_rejected(&self, dialer: &Endpoint, preamble: Preamble, expected_reason: &str) {
        let error = self.run_handshake(dialer, preamble).await.err().expect("the handshake succeeded").to_string();
        assert!(error.contains(expected_reason), "expected {expected_reason:?} in {error:?}");
    }
}

async fn assert_closed(mut stream: impl AsyncReadExt + Unpin) {
    let result = tokio::time::timeout(TIMEOUT, stream.read_u8()).await.expect("the connection stayed open");
    assert!(result.is_err(), "the acceptor sent a byte");
}

#[tokio::test]
async fn delivers_messages_of_every_size_in_order() {
    for is_secure in [false, true] {
        let mut fixture = Fixture::new(is_secure);
        fixture.start_acceptor();
        let lengths = (0..2000).chain([70_000, 3 << 20, 1]);
        let expected: Vec<Bytes> = lengths.map(|length| vec![length as u8; length].into()).collect();
        for lane in LANES {
            expected.iter().for_each(|message| fixture.dialer.send_message(lane, message.clone()));
            assert!(fixture.acceptor.receive_messages(expected.len()).await == expected);
        }
    }
}

#[tokio::test]
async fn reports_a_refusal_and_discards_the_queue_and_reconnects() {
    let mut fixture = Fixture::new(false);
    fixture.dialer.send_message(Lane::Control, "discarded");
    let events = fixture.dialer.wait_for_events().await;
    assert!(matches!(events[..], [Event::Input(Input::PeerDisconnected { peer: ACCEPTOR })]));

    fixture.start_acceptor();
    fixture.dialer.send_message(Lane::Control, "delivered");
    assert_eq!(fixture.acceptor.receive_messages(1).await, ["delivered"]);
}

#[tokio::test]
async fn reports_a_peer_that_closes_an_idle_connection() {
    let mut fixture = Fixture::new(false);
    fixture.start_acceptor();
    fixture.dialer.send_message(Lane::Control, "first");
    fixture.acceptor.receive_messages(1).await;

    fixture.remove_member(DIALER);
    let events = fixture.dialer.wait_for_events().await;
    assert!(matches!(events[..], [Event::Input(Input::PeerDisconnected { peer: ACCEPTOR })]));
    fixture.assert_rejected(&fixture.dialer, fixture.get_preamble(), "has been removed from the cluster").await;
}

#[tokio::test]
async fn drops_messages_beyond_the_queue_limit_of_one_lane_only() {
    let mut fixture = Fixture::new(false);
    fixture.start_acceptor();
    // The writer cannot run before the next await.
    let message = Bytes::from(vec![0; 1 << 20]);
    (0..20).for_each(|_| fixture.dialer.send_message(Lane::Broadcast, message.clone()));
    fixture.dialer.send_message(Lane::Control, message.clone());
    let dropped_counts = fixture.dialer.transport.metrics.dropped_peer_messages.each_ref().map(|counter| counter.get());
    assert_eq!(dropped_counts, [0, 12, 0]);
    assert_eq!(fixture.acceptor.receive_messages(9).await.len(), 9);

    fixture.dialer.send_message(Lane::Broadcast, "after the queue has drained");
    assert_eq!(fixture.acceptor.receive_messages(1).await, ["after the queue has drained"]);
}

#[tokio::test]
async fn redials_when_a_handshake_gets_no_verdict() {
    let mut fixture = Fixture::new(false);
    let listener = fixture.start_listening();
    fixture.dialer.send_message(Lane::Control, "lost");
    let _stalled_connection = listener.accept().await.unwrap();
    tokio::spawn(serve_peers(listener, fixture.acceptor.transport.clone()));
    fixture.wait_for_probe(Lane::Control).await;
}

#[tokio::test]
async fn rejects_a_wrong_cluster_version_member_or_genesis() {
    for is_secure in [false, true] {
        let mut fixture = Fixture::new(is_secure);
        fixture.start_acceptor();
        let valid = fixture.get_preamble();
        let build_preamble = |oldest, newest| Preamble { wire_versions: WireVersions { oldest, newest }, ..valid };
        for preamble in [build_preamble(4, 5), build_preamble(6, 7)] {
            assert!(fixture.run_handshake(&fixture.dialer, preamble).await.is_ok());
        }
        for (preamble, reason) in [
            (Preamble { cluster_id: ClusterId(7), ..valid }, "belongs to another cluster"),
            (build_preamble(3, 4), "the dialer supports wire versions 3 to 4, and the acceptor wire versions 5 to 6"),
            (build_preamble(7, 7), "the dialer supports wire version 7,"),
            (Preamble { source: ReplicaId(3), ..valid }, "replica 3 is not a member"),
            (Preamble { destination: ReplicaId(2), ..valid }, "leads to replica 1"),
        ] {
            fixture.assert_rejected(&fixture.dialer, preamble, reason).await;
        }
        let genesis = Genesis { schema: "# edited".to_owned(), ..fixture.deployment.directory.get_genesis().clone() };
        let dialer = Endpoint::new(&genesis, &fixture.deployment.load_config(0), DIALER);
        fixture.assert_rejected(&dialer, valid, "different genesis files").await;
        assert!(fixture.run_handshake(&fixture.dialer, valid).await.is_ok());
    }
}

#[tokio::test]
async fn empty_acceptor_requests_the_catalog_only_from_a_certificate_of_an_unknown_replica() {
    let mut fixture = Fixture::new(true);
    let genesis = fixture.deployment.directory.get_genesis().clone();
    fixture.acceptor.sender.set_members(fixture.members[..2].to_vec(), &genesis.members);
    fixture.start_acceptor();
    let unknown_dialer = Endpoint::new(&genesis, &fixture.deployment.load_config(2), ReplicaId(2));
    let preamble = Preamble { source: ReplicaId(2), ..fixture.get_preamble() };
    fixture.assert_rejected(&unknown_dialer, preamble, "replica 2 is not a member").await;

    fixture.acceptor.sender.set_empty_catalog_version(Some(7));
    fixture.assert_rejected(&unknown_dialer, preamble, "not in its catalog version 7").await;
    fixture.assert_rejected(&fixture.dialer, preamble, "the certificate belongs to replica").await;
}

#[tokio::test]
async fn empty_acceptor_requests_the_catalog_once_from_a_member_that_it_cannot_dial() {
    let mut fixture = Fixture::new(true);
    fixture.start_acceptor();
    fixture.acceptor.sender.set_empty_catalog_version(Some(7));
    // The address of `DIALER` leads to the acceptor itself.
    fixture.acceptor.sender.queue_message(&[DIALER], Lane::Control, "probe".into());
    fixture.acceptor.sender.wake_writers();
    fixture.acceptor.wait_for_events().await;

    let preamble = fixture.get_preamble();
    assert_closed(fixture.run_handshake(&fixture.dialer, preamble).await.unwrap()).await;
    fixture.assert_rejected(&fixture.dialer, preamble, "catalog version 7").await;
    assert!(fixture.run_handshake(&fixture.dialer, preamble).await.is_ok());
}

#[tokio::test]
async fn binds_each_certificate_to_one_replica_of_one_cluster() {
    let mut fixture = Fixture::new(true);
    fixture.start_acceptor();
    let (genesis, valid) = (fixture.deployment.directory.get_genesis(), fixture.get_preamble());
    let preamble = Preamble { source: ReplicaId(2), ..valid };
    fixture.assert_rejected(&fixture.dialer, preamble, r#"does not belong to replica \"eu-2\""#).await;

    let socket = fixture.connect_socket().await;
    let error = initiate_handshake(socket, &fixture.dialer.transport, valid, "eu-2").await.err().unwrap();
    assert!(error.to_string().contains("not valid for name"), "{error}");

    // This dialer trusts both authorities, so only the acceptor can refuse.
    let other_deployment = TestDeployment::create(true);
    let config = other_deployment.load_config(0);
    let ca_file = &config.peer_tls.as_ref().unwrap().ca_file;
    let authorities = [ca_file, &fixture.deployment.directory.get_ca_path().unwrap()].map(std::fs::read);
    std::fs::write(ca_file, authorities.map(Result::unwrap).concat()).unwrap();
    fixture.assert_rejected(&Endpoint::new(genesis, &config, DIALER), valid, "UnknownCA").await;

    let cleartext_dialer = Endpoint::new(genesis, &Config { peer_tls: None, ..config }, DIALER);
    assert!(fixture.run_handshake(&cleartext_dialer, valid).await.is_err());
    assert!(fixture.acceptor.transport.engine.take_events().is_empty());
}

#[tokio::test]
async fn reports_a_removal_only_to_the_authenticated_removed_member() {
    let mut fixture = Fixture::new(true);
    fixture.start_acceptor();
    let removed = ReplicaId(2);
    fixture.remove_member(removed);
    let preamble = Preamble { source: removed, ..fixture.get_preamble() };
    fixture.assert_rejected(&fixture.dialer, preamble, r#"does not belong to replica \"eu-2\""#).await;

    let (genesis, config) = (fixture.deployment.directory.get_genesis(), fixture.deployment.load_config(removed.0));
    let other_genesis = Genesis { cluster_id: ClusterId(7), ..genesis.clone() };
    fixture.assert_rejected(&Endpoint::new(&other_genesis, &config, removed), preamble, "different genesis").await;
    fixture.assert_rejected(&Endpoint::new(genesis, &config, removed), preamble, "has been removed").await;
}

#[tokio::test]
async fn closes_the_older_connection_of_a_lane() {
    let mut fixture = Fixture::new(false);
    fixture.start_acceptor();
    let stale_stream = fixture.run_handshake(&fixture.dialer, fixture.get_preamble()).await.unwrap();
    fixture.dialer.send_message(Lane::Control, "on the new connection");
    assert_closed(stale_stream).await;
    assert_eq!(fixture.acceptor.receive_messages(1).await, ["on the new connection"]);
}

#[tokio::test]
async fn closes_a_connection_with_a_bad_preamble_or_checksum() {
    let mut fixture = Fixture::new(false);
    fixture.start_acceptor();
    let mut socket = fixture.connect_socket().await;
    socket.write_all(b"GET / HTTP/1.1\r\nHost: localhost\r\n\r\n").await.unwrap();
    assert_closed(socket).await;

    let mut stream = fixture.run_handshake(&fixture.dialer, fixture.get_preamble()).await.unwrap();
    stream.write_all(&[0; 8]).await.unwrap();
    assert_closed(stream).await;
    assert_eq!(fixture.acceptor.transport.metrics.rejected_peer_connections.get(), 2);
    assert!(fixture.acceptor.transport.engine.take_events().is_empty());
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn redials_when_a_connection_accepts_no_more_bytes() {
    let mut fixture = Fixture::new(false);
    let listener = fixture.start_listening();
    fixture.dialer.send_message(Lane::Repair, vec![0; 48 << 20]);
    let (mut stalled_connection, _) = listener.accept().await.unwrap();
    stalled_connection.write_u8(0).await.unwrap();
    fixture.dialer.send_message(Lane::Repair, "discarded");
    tokio::spawn(serve_peers(listener, fixture.acceptor.transport.clone()));
    fixture.wait_for_probe(Lane::Repair).await;
    assert!(fixture.dialer.transport.engine.take_events().is_empty(), "a timeout was reported as a disconnect");
}

#[tokio::test]
async fn redials_when_a_proxy_reads_the_bytes_of_any_lane_and_delivers_none() {
    let check_lane = async |lane| {
        let mut fixture = Fixture::new(false);
        let listener = fixture.start_listening();
        fixture.dialer.send_message(lane, "lost");
        let (mut stalled_connection, _) = listener.accept().await.unwrap();
        stalled_connection.write_all(&[0, acknowledgement::ACKNOWLEDGEMENT]).await.unwrap();
        tokio::spawn(async move { tokio::io::copy(&mut stalled_connection, &mut tokio::io::sink()).await });
        tokio::spawn(serve_peers(listener, fixture.acceptor.transport.clone()));
        fixture.wait_for_probe(lane).await;
        assert!(fixture.dialer.transport.engine.take_events().is_empty(), "a timeout was reported as a disconnect");
    };
    tokio::join!(check_lane(Lane::Control), check_lane(Lane::Broadcast), check_lane(Lane::Repair));
}

#[tokio::test]
async fn keeps_a_connection_that_is_idle_or_waits_for_the_engine_or_leads_to_the_previous_release() {
    let (mut fixture, mut previous) = (Fixture::new(true), Fixture::new(false));
    fixture.start_acceptor();
    fixture.dialer.send_message(Lane::Repair, "idle");
    // The first message takes the acceptor's budget, which the second waits for.
    fixture.dialer.send_message(Lane::Control, vec![0; get_queue_limit(Lane::Control) - 1000]);
    while fixture.dialer.transport.links.lock().unwrap()[1].as_ref().unwrap().writers[0][0]
        .as_ref()
        .unwrap()
        .link
        .has_frames()
    {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    fixture.dialer.send_message(Lane::Control, vec![0; 2000]);
    let listener = previous.start_listening();
    previous.dialer.send_message(Lane::Control, "unacknowledged");
    let (mut connection, _) = listener.accept().await.unwrap();
    connection.write_u8(0).await.unwrap();
    for _ in 0..10 {
        tokio::time::sleep(acknowledgement::INTERVAL).await;
        fixture.dialer.send_message(Lane::Control, "waiting");
    }
    assert_eq!(fixture.acceptor.receive_messages(13).await.len(), 13);
    for dialer in [fixture.dialer, previous.dialer] {
        assert_eq!(dialer.transport.metrics.failed_peer_connections.get(), 0);
    }
}

#[tokio::test]
async fn queue_accepts_messages_in_place_of_those_that_are_written() {
    let mut fixture = Fixture::new(false);
    let (listener, message) = (fixture.start_listening(), Bytes::from(vec![0; 1 << 20]));
    (0..60).for_each(|_| fixture.dialer.send_message(Lane::Repair, message.clone()));
    let (mut connection, _) = listener.accept().await.unwrap();
    connection.write_u8(0).await.unwrap();
    connection.read_exact(&mut vec![0; 16 << 20]).await.unwrap();
    (0..15).for_each(|_| fixture.dialer.send_message(Lane::Repair, message.clone()));
    assert_eq!(fixture.dialer.transport.metrics.dropped_peer_messages[Lane::Repair as usize].get(), 0);
}

#[tokio::test]
async fn delivers_an_oversized_message_in_fragments() {
    let mut fixture = Fixture::new(false);
    fixture.start_acceptor();
    let pattern = Vec::from_iter(0..251);
    let expected = Bytes::from(pattern.repeat(2 * latchdb_replica::MAX_MESSAGE_BYTES / pattern.len() + 1));
    fixture.dialer.send_message(Lane::Control, expected.clone());
    assert!(fixture.acceptor.receive_messages(1).await == [expected]);
    fixture.wait_for_probe(Lane::Repair).await;
}

#[tokio::test]
async fn broadcast_to_another_region_loses_nothing_when_it_moves_to_its_next_connection() {
    let mut fixture = Fixture::new(false);
    fixture.members[1].as_mut().unwrap().region = "remote".to_owned();
    fixture.dialer.sender.set_members(fixture.members.clone(), &fixture.deployment.directory.get_genesis().members);
    fixture.start_acceptor();
    let count_connections = |transport: &Transport| {
        let links = transport.links.lock().unwrap();
        let writers = &links[usize::from(ACCEPTOR.0)].as_ref().unwrap().writers[Lane::Broadcast as usize];
        writers.iter().flatten().filter(|writer| writer.link.is_connected()).count()
    };
    let mut numbers = 0u32..;
    while count_connections(&fixture.dialer.transport) < 2 {
        assert!(fixture.dialer.transport.started_at.elapsed() < TIMEOUT, "no second connection was accepted");
        let expected = Bytes::from(numbers.next().unwrap().to_string());
        fixture.dialer.send_message(Lane::Broadcast, expected.clone());
        while !fixture.acceptor.receive_messages(1).await.contains(&expected) {}
    }
}

#[tokio::test]
async fn connects_after_a_slow_lookup_and_throughout_a_dns_outage() {
    let mut fixture = Fixture::new(false);
    fixture.start_acceptor();
    let acceptor = fixture.members[1].as_mut().unwrap();
    let address = std::mem::replace(&mut acceptor.peer_address, "db.invalid:1".to_owned());
    let record = Mutex::new(Some(vec![address.parse().unwrap()]));
    let resolver: Resolver = Arc::new(move |_| {
        std::thread::sleep(Duration::from_secs(5));
        record.lock().unwrap().take().ok_or(std::io::Error::other("no DNS server"))
    });
    let Endpoint { transport, sender } = fixture.dialer;
    drop(sender);
    let transport = Arc::new(Transport { resolver, ..Arc::into_inner(transport).unwrap() });
    let mut dialer = Endpoint { sender: PeerSender::new(transport.clone(), Handle::current()), transport };
    dialer.sender.set_members(fixture.members, &fixture.deployment.directory.get_genesis().members);
    for lane in LANES {
        dialer.send_message(lane, "message");
        assert_eq!(fixture.acceptor.receive_messages(1).await, ["message"]);
    }
}

#[tokio::test]
async fn idle_connections_are_limited_and_do_not_lock_a_peer_out() {
    let mut fixture = Fixture::new(true);
    let handshake_timeout = 10 * TIMEOUT;
    tokio::spawn(inbound::accept_peers(
        fixture.start_listening(),
        fixture.acceptor.transport.clone(),
        handshake_timeout,
    ));
    let (limit, mut idle_sockets) = (get_handshake_limit(fixture.members.len()), Vec::new());
    for _ in 0..4 * limit {
        idle_sockets.push(fixture.connect_socket().await);
    }
    fixture.run_handshake(&fixture.dialer, fixture.get_preamble()).await.unwrap();
    for socket in &mut idle_sockets[..3 * limit] {
        assert!(tokio::time::timeout(TIMEOUT, socket.read_u8()).await.unwrap().is_err());
    }
}
