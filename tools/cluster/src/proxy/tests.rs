//! The proxy between plain sockets. Replica 0 and the destination, replica 1, are in different regions.

use tokio::net::UdpSocket;

use super::*;
use crate::manifest::FormatVersion;
use crate::{LinkConditions, LocalReplica, NarrowLink, Partition};

const PREAMBLE: &[u8; 8] = b"LTCH\x01\x00\x00\x00";

/// How long a test waits to conclude that nothing arrives.
const SILENCE_DURATION: Duration = Duration::from_millis(200);

struct Fixture {
    manifest: watch::Sender<Arc<Manifest>>,
    proxy_address: SocketAddr,
    destination: TcpListener,
    /// The UDP sockets of replica 0, which is connected to the proxy, and of replica 1.
    datagram_sockets: [UdpSocket; 2],
}

impl Fixture {
    async fn start(conditions: LinkConditions) -> Fixture {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let destination = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (proxy_address, address) = (listener.local_addr().unwrap(), destination.local_addr().unwrap());
        let bind_socket = async || bind_datagram_socket(([127, 0, 0, 1], 0).into()).await.unwrap();
        let (proxy_socket, datagram_sockets) = (bind_socket().await, [bind_socket().await, bind_socket().await]);
        datagram_sockets[0].connect(proxy_socket.local_addr().unwrap()).await.unwrap();
        let datagram_addresses = datagram_sockets.each_ref().map(|socket| socket.local_addr().unwrap());
        let replicas = [("eu", 0), ("us", 1)].map(|(region, index)| LocalReplica {
            is_spanning: false,
            shard: 0,
            name: format!("{region}-1"),
            region: region.into(),
            failure_group: "a".into(),
            resp_address: address,
            http_address: address,
            peer_address: proxy_address,
            peer_listen_address: datagram_addresses[index],
            config_file: Default::default(),
            data_directory: Default::default(),
            pid: None,
        });
        let manifest = watch::Sender::new(Arc::new(Manifest {
            version: FormatVersion,
            replicas: replicas.into(),
            cluster_ids: Vec::new(),
            control_address: address,
            ca_file: None,
            token_file: None,
            conditions,
            partition: Partition::default(),
        }));
        let replica =
            Destination { index: 1, address, manifest: manifest.subscribe(), bottlenecks: Bottlenecks::default() };
        tokio::spawn(run_proxy(listener, replica.clone()));
        tokio::spawn(run_datagram_proxy(proxy_socket, Destination { address: datagram_addresses[1], ..replica }));
        Fixture { manifest, proxy_address, destination, datagram_sockets }
    }

    /// Sends datagrams of 100 bytes, each filled with its index. Returns the indexes in the order of arrival.
    async fn transfer_datagrams(&self, count: u8) -> Vec<u8> {
        for index in 0..count {
            self.datagram_sockets[0].send(&[index; 100]).await.unwrap();
        }
        let (mut indexes, mut buffer) = (Vec::new(), [0; 100]);
        while timeout(5 * SILENCE_DURATION, self.datagram_sockets[1].recv(&mut buffer)).await.is_ok() {
            indexes.push(buffer[0]);
        }
        indexes
    }

    fn set_partition(&self, sides: &[&str], is_one_way: bool) {
        self.manifest.send_modify(|manifest| {
            let partition = (!sides.is_empty()).then(|| Partition::parse(manifest, sides, is_one_way).unwrap());
            Arc::make_mut(manifest).partition = partition.unwrap_or_default();
        });
    }

    async fn dial_proxy(&self) -> TcpStream {
        let mut dialer = TcpStream::connect(self.proxy_address).await.unwrap();
        dialer.write_all(PREAMBLE).await.unwrap();
        dialer
    }

    async fn accept_connection(&self) -> TcpStream {
        let (mut acceptor, _) = self.destination.accept().await.unwrap();
        assert_eq!(acceptor.read_u64().await.unwrap().to_be_bytes(), *PREAMBLE);
        acceptor
    }
}

#[tokio::test]
async fn withholds_the_bytes_of_a_running_sender_until_the_heal() {
    let fixture = Fixture::start(LinkConditions::default()).await;
    let (mut dialer, mut acceptor) = (fixture.dial_proxy().await, fixture.accept_connection().await);
    fixture.set_partition(&["us", "eu"], false);
    dialer.write_u8(7).await.unwrap();
    assert!(timeout(SILENCE_DURATION, acceptor.read_u8()).await.is_err());

    fixture.set_partition(&[], false);
    assert_eq!(acceptor.read_u8().await.unwrap(), 7);
}

#[tokio::test]
async fn withholds_the_end_of_a_connection_until_the_heal_and_discards_its_bytes() {
    for byte_count in [4, 2 * WINDOW_BYTES] {
        let fixture = Fixture::start(LinkConditions::default()).await;
        let (mut dialer, mut acceptor) = (fixture.dial_proxy().await, fixture.accept_connection().await);
        fixture.set_partition(&["us", "eu"], false);
        let _ = timeout(5 * SILENCE_DURATION, dialer.write_all(&vec![0; byte_count])).await;
        drop(dialer);
        assert!(timeout(SILENCE_DURATION, acceptor.read_u8()).await.is_err());

        fixture.set_partition(&[], false);
        assert_eq!(acceptor.read_to_end(&mut Vec::new()).await.unwrap(), 0);
    }
}

#[tokio::test]
async fn opens_no_connection_for_a_dialer_that_has_ended_during_the_partition() {
    let fixture = Fixture::start(LinkConditions::default()).await;
    fixture.set_partition(&["us", "eu"], false);
    for byte_count in [4, 2 * READ_BYTES, 2 * WINDOW_BYTES] {
        let mut dialer = fixture.dial_proxy().await;
        let _ = timeout(5 * SILENCE_DURATION, dialer.write_all(&vec![0; byte_count])).await;
    }
    sleep(SILENCE_DURATION).await;
    fixture.set_partition(&[], false);
    assert!(timeout(SILENCE_DURATION, fixture.destination.accept()).await.is_err());
}

#[tokio::test]
async fn blocks_new_connections_only_toward_later_sides_in_a_one_way_partition() {
    let fixture = Fixture::start(LinkConditions::default()).await;
    fixture.set_partition(&["eu", "us"], true);
    let mut dialer = fixture.dial_proxy().await;
    assert!(timeout(SILENCE_DURATION, fixture.destination.accept()).await.is_err());

    fixture.set_partition(&["us", "eu"], true);
    fixture.accept_connection().await.write_u8(7).await.unwrap();
    assert_eq!(dialer.read_u8().await.unwrap(), 7);
}

#[tokio::test]
async fn preserves_order_and_adds_the_round_trip_under_loss() {
    let fixture = Fixture::start(LinkConditions { round_trip_ms: 40, loss_percent: 5.0, ..Default::default() }).await;
    let (mut dialer, mut acceptor) = (fixture.dial_proxy().await, fixture.accept_connection().await);
    let start_time = Instant::now();
    dialer.write_u8(1).await.unwrap();
    let byte = acceptor.read_u8().await.unwrap();
    acceptor.write_u8(byte).await.unwrap();
    dialer.read_u8().await.unwrap();
    assert!(start_time.elapsed() >= Duration::from_millis(40));

    let expected: Vec<u8> = (0..3 * WINDOW_BYTES as u32 / 4).flat_map(u32::to_le_bytes).collect();
    let mut received = Vec::new();
    let send_all = async { dialer.write_all(&expected).await.and(dialer.shutdown().await) };
    tokio::try_join!(send_all, acceptor.read_to_end(&mut received)).unwrap();
    assert!(received == expected);
}

#[tokio::test]
async fn closes_the_dialer_when_the_destination_is_down() {
    let fixture = Fixture::start(LinkConditions::default()).await;
    let (mut dialer, acceptor) = (fixture.dial_proxy().await, fixture.accept_connection().await);
    drop(acceptor);
    assert!(dialer.read_u8().await.is_err());
}

#[tokio::test]
async fn delays_a_datagram_and_its_reply_and_drops_both_in_a_partition() {
    let fixture = Fixture::start(LinkConditions { round_trip_ms: 40, ..Default::default() }).await;
    let ([dialer, acceptor], mut buffer, start_time) = (&fixture.datagram_sockets, [0], Instant::now());
    dialer.send(&[1]).await.unwrap();
    let (_, reply_address) = acceptor.recv_from(&mut buffer).await.unwrap();
    acceptor.send_to(&[2], reply_address).await.unwrap();
    dialer.recv(&mut buffer).await.unwrap();
    assert!(buffer == [2] && start_time.elapsed() >= Duration::from_millis(40));

    fixture.set_partition(&["eu", "us"], true);
    acceptor.send_to(&[3], reply_address).await.unwrap();
    assert!(fixture.transfer_datagrams(3).await.is_empty());
    fixture.set_partition(&["us", "eu"], true);
    assert_eq!(fixture.transfer_datagrams(2).await, [0, 1]);
    assert!(dialer.try_recv(&mut buffer).is_err());
}

#[tokio::test]
async fn drops_the_datagrams_of_an_unlisted_source() {
    let fixture = Fixture::start(LinkConditions::default()).await;
    let unlisted = UdpSocket::bind("127.0.0.1:0").await.unwrap();
    unlisted.send_to(&[7], fixture.datagram_sockets[0].peer_addr().unwrap()).await.unwrap();
    assert_eq!(fixture.transfer_datagrams(1).await, [0]);
}

#[tokio::test]
async fn loses_and_reorders_datagrams() {
    let fixture = Fixture::start(LinkConditions { loss_percent: 50.0, ..Default::default() }).await;
    let indexes = fixture.transfer_datagrams(200).await;
    assert!((50..150).contains(&indexes.len()) && indexes.is_sorted(), "{indexes:?}");

    let fixture = Fixture::start(LinkConditions { reorder_percent: 50.0, ..Default::default() }).await;
    let indexes = fixture.transfer_datagrams(200).await;
    assert!(indexes.len() == 200 && !indexes.is_sorted(), "{indexes:?}");
}

#[tokio::test]
async fn blocks_udp_alone_or_a_whole_link() {
    let fixture = Fixture::start(LinkConditions { blocks_udp: true, ..Default::default() }).await;
    assert!(fixture.transfer_datagrams(3).await.is_empty());
    let _connection = (fixture.dial_proxy().await, fixture.accept_connection().await);

    let cut_links = vec![["us".into(), "eu".into()]];
    let fixture = Fixture::start(LinkConditions { cut_links, ..Default::default() }).await;
    let _dialer = fixture.dial_proxy().await;
    assert!(fixture.transfer_datagrams(3).await.is_empty());
    assert!(timeout(SILENCE_DURATION, fixture.destination.accept()).await.is_err());
}

#[tokio::test]
async fn narrow_link_slows_a_connection_and_drops_the_datagrams_beyond_its_queue() {
    let link = NarrowLink { regions: ["us".into(), "eu".into()], kbit_per_s: 40.try_into().unwrap() };
    let fixture = Fixture::start(LinkConditions { narrow_links: vec![link], ..Default::default() }).await;
    let indexes = fixture.transfer_datagrams(200).await;
    assert!((3..100).contains(&indexes.len()), "{indexes:?}");

    let (mut dialer, mut acceptor) = (fixture.dial_proxy().await, fixture.accept_connection().await);
    let start_time = Instant::now();
    dialer.write_all(&[0; 1000]).await.unwrap();
    acceptor.read_exact(&mut [0; 1000]).await.unwrap();
    assert!(start_time.elapsed() >= Duration::from_millis(200));
}
