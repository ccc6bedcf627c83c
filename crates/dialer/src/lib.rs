//! Opens TCP connections to one `host:port`, for replicas and for the Rust client.
//!
//! Only the first successful lookup is waited for. Later connections use the last result while a lookup refreshes it.

use std::io::{self, ErrorKind};
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::timeout;

/// The kernel repeats a SYN only after a second or more, so overlapping attempts also find a healed link sooner.
const ATTEMPT_INTERVAL: Duration = Duration::from_millis(200);

/// Returns the socket addresses of a `host:port`. It may block.
pub type Resolver = Arc<dyn Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync>;

pub fn create_system_resolver() -> Resolver {
    Arc::new(|address| Ok(address.to_socket_addrs()?.collect()))
}

#[derive(Default)]
struct LookupState {
    /// The result of the last successful lookup.
    addresses: Vec<SocketAddr>,
    last_error: String,
    is_running: bool,
}

pub struct Dialer {
    address: String,
    resolver: Resolver,
    lookup: watch::Sender<LookupState>,
    /// Selects the next socket address. It spans connections, so one that accepts and then fails is not chosen forever.
    attempt_count: AtomicUsize,
}

impl Dialer {
    pub fn new(address: &str, resolver: Resolver) -> Dialer {
        let lookup = LookupState { addresses: Vec::from_iter(address.parse()), ..LookupState::default() };
        Dialer { address: address.to_owned(), resolver, lookup: watch::Sender::new(lookup), attempt_count: 0.into() }
    }

    pub fn get_address(&self) -> &str {
        &self.address
    }

    /// Starts a lookup in the background, unless one is running or the host is an IP address.
    pub fn start_lookup(&self) {
        let mark_running = |lookup: &mut LookupState| !std::mem::replace(&mut lookup.is_running, true);
        if self.address.parse::<SocketAddr>().is_ok() || !self.lookup.send_if_modified(mark_running) {
            return;
        }
        let (address, resolver, lookup) = (self.address.clone(), self.resolver.clone(), self.lookup.clone());
        // A runtime waits for its blocking tasks when it is dropped, so the lookup has a thread of its own.
        let builder = std::thread::Builder::new().name("lookup".to_owned());
        if let Err(error) = builder.spawn(move || finish_lookup(&lookup, resolver(&address))) {
            finish_lookup(&self.lookup, Err(error));
        }
    }

    /// Fails with `ErrorKind::NotFound` if no lookup has ever succeeded. Only the resolver's timeout bounds the wait.
    pub async fn resolve_addresses(&self) -> io::Result<Vec<SocketAddr>> {
        self.start_lookup();
        let mut receiver = self.lookup.subscribe();
        let lookup = receiver.wait_for(|lookup| !lookup.addresses.is_empty() || !lookup.is_running).await;
        let lookup = lookup.expect("self has the sender");
        if lookup.addresses.is_empty() {
            return Err(io::Error::new(ErrorKind::NotFound, lookup.last_error.clone()));
        }
        Ok(lookup.addresses.clone())
    }

    /// Waits for a lookup, and returns whether the host still has each of `addresses`. If it fails, the last result counts.
    pub async fn confirm_addresses(&self, addresses: &[SocketAddr]) -> bool {
        self.start_lookup();
        let mut receiver = self.lookup.subscribe();
        let lookup = receiver.wait_for(|lookup| !lookup.is_running).await.expect("self has the sender");
        addresses.iter().all(|address| lookup.addresses.contains(address))
    }

    /// Tries the result of `resolve_addresses` in turn, with overlapping attempts, until one connects or each address
    /// has failed. The caller sets the timeout.
    pub async fn connect_socket(&self, mut addresses: Vec<SocketAddr>) -> io::Result<TcpStream> {
        let mut attempts = JoinSet::new();
        let first_index = self.attempt_count.load(Ordering::Relaxed) % addresses.len();
        addresses.rotate_left(first_index);
        loop {
            let address = addresses[0];
            addresses.rotate_left(1);
            self.attempt_count.fetch_add(1, Ordering::Relaxed);
            attempts.spawn(async move { (address, TcpStream::connect(address).await) });
            let Ok(Some(attempt)) = timeout(ATTEMPT_INTERVAL, attempts.join_next()).await else { continue };
            let (address, result) = attempt?;
            addresses.retain(|other| *other != address);
            if result.is_ok() || addresses.is_empty() {
                return result.and_then(|socket| socket.set_nodelay(true).map(|()| socket));
            }
        }
    }
}

fn finish_lookup(lookup: &watch::Sender<LookupState>, result: io::Result<Vec<SocketAddr>>) {
    lookup.send_modify(|lookup| {
        lookup.is_running = false;
        match result {
            Ok(addresses) if addresses.is_empty() => lookup.last_error = "the host name has no address".to_owned(),
            Ok(addresses) => lookup.addresses = addresses,
            Err(error) => lookup.last_error = error.to_string(),
        }
    });
}

#[cfg(test)]
mod tests {
    use std::sync::Mutex;

    use tokio::net::{TcpListener, TcpSocket};

    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(60);

    /// It refuses connections until it listens.
    fn bind_socket() -> (TcpSocket, SocketAddr) {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let address = socket.local_addr().unwrap();
        (socket, address)
    }

    fn start_listener(backlog: u32) -> (TcpListener, SocketAddr) {
        let (socket, address) = bind_socket();
        (socket.listen(backlog).unwrap(), address)
    }

    fn create_dialer(addresses: Vec<SocketAddr>) -> Dialer {
        Dialer::new("db.invalid:1", Arc::new(move |_| Ok(addresses.clone())))
    }

    async fn dial_peer(dialer: &Dialer) -> io::Result<SocketAddr> {
        let dial = async { dialer.connect_socket(dialer.resolve_addresses().await?).await?.peer_addr() };
        timeout(TIMEOUT, dial).await.unwrap()
    }

    /// Linux drops the SYN to a listener whose backlog is full.
    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn skips_silent_and_refusing_addresses() {
        let [(_silent, silent_address), (_working, working_address)] = [0, 16].map(start_listener);
        let _queued = TcpStream::connect(silent_address).await.unwrap();
        let (_refusing, refusing_address) = bind_socket();
        let dialer = create_dialer(vec![silent_address, refusing_address, working_address]);
        assert_eq!(dial_peer(&dialer).await.unwrap(), working_address);
        let error = dial_peer(&create_dialer(vec![refusing_address])).await.unwrap_err();
        assert_eq!(error.kind(), ErrorKind::ConnectionRefused);
    }

    #[tokio::test]
    async fn reconnects_to_another_address_than_one_that_only_accepts() {
        let [(_first, first_address), (_second, second_address)] = [128, 128].map(start_listener);
        let dialer = create_dialer(vec![first_address, second_address]);
        let mut peers = Vec::new();
        for _ in 0..8 {
            peers.push(dial_peer(&dialer).await.unwrap());
        }
        assert!(peers.contains(&second_address));
    }

    #[tokio::test]
    async fn confirms_only_addresses_that_the_host_still_has() {
        let [old_address, new_address] = [1, 2].map(|port| SocketAddr::from(([127, 0, 0, 1], port)));
        let dialer = create_dialer(vec![new_address]);
        finish_lookup(&dialer.lookup, Ok(vec![old_address]));
        assert!(!dialer.confirm_addresses(&[old_address]).await);
        assert!(dialer.confirm_addresses(&[new_address]).await);
    }

    #[tokio::test]
    async fn follows_a_changed_record_and_keeps_it_through_failed_lookups() {
        let record = Arc::new(Mutex::new(None));
        let shared_record = record.clone();
        let resolver = move |_: &str| shared_record.lock().unwrap().clone().ok_or(io::Error::other("no DNS server"));
        let dialer = Dialer::new("db.invalid:1", Arc::new(resolver));
        assert_eq!(dial_peer(&dialer).await.unwrap_err().kind(), ErrorKind::NotFound);
        for (_listener, address) in [16, 16].map(start_listener) {
            for addresses in [Some(vec![address]), None, Some(Vec::new())] {
                *record.lock().unwrap() = addresses;
                // The first lookup may have begun before the change.
                for _ in 0..2 {
                    dialer.start_lookup();
                    dialer.lookup.subscribe().wait_for(|lookup| !lookup.is_running).await.unwrap();
                }
                assert_eq!(dial_peer(&dialer).await.unwrap(), address);
            }
        }
    }
}
