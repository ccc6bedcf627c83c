//! The proxy between plain sockets. Replica 0 and the destination, replica 1, are in different regions.

use super::*;
use crate::manifest::FormatVersion;
use crate::{LinkConditions, LocalReplica, Partition};

const PREAMBLE: &[u8; 8] = b"LTCH\x01\x00\x00\x00";

/// How long a test waits to conclude that nothing arrives.
const SILENCE_DURATION: Duration = Duration::from_millis(200);

struct Fixture {
    manifest: watch::Sender<Arc<Manifest>>,
    proxy_address: SocketAddr,
    destination: TcpListener,
}

impl Fixture {
    async fn start(conditions: LinkConditions) -> Fixture {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let destination = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (proxy_address, address) = (listener.local_addr().unwrap(), destination.local_addr().unwrap());
        let replicas = ["eu", "us"].map(|region| LocalReplica {
            is_spanning: false,
            shard: 0,
            name: format!("{region}-1"),
            region: region.into(),
            failure_group: "a".into(),
            resp_address: address,
            http_address: address,
            peer_address: proxy_address,
            peer_listen_address: address,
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
        tokio::spawn(run_proxy(listener, 1, address, manifest.subscribe()));
        Fixture { manifest, proxy_address, destination }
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
    let fixture = Fixture::start(LinkConditions { round_trip_ms: 40, loss_percent: 5.0, links: Vec::new() }).await;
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
