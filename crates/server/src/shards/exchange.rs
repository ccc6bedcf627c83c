//! The connection on which two replicas of any shards exchange addresses and health. It uses the peer port.
//!
//! The dialer sends a cleartext preamble, runs TLS if that is configured, and then alternates with the acceptor in sending
//! a `Report`. The acceptor delays its report for up to `REPORT_INTERVAL` while it has nothing new. No message reaches
//! the engine.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::BufMut;
use latchdb_command::ClusterId;
use latchdb_dialer::Dialer;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::time::timeout;

use super::address_book::{Digest, Member};
use super::rule_link::serve_rule_requests;
use super::{Health, ShardDirectory};
use crate::peer::Transport;
use crate::security::PeerCertificate;
use crate::socket::Stream;

/// Its first byte differs from that of a peer connection. The dialer's IDs have the same offsets as there.
const PREAMBLE_PREFIX: &[u8; 4] = b"SHRD";
const PREAMBLE_BYTES: usize = 24;
const MAX_REPORT_BYTES: u32 = 4 << 20;
const REPORT_INTERVAL: Duration = Duration::from_secs(1);
/// A replica that is silent for this long is unreachable.
pub(super) const REPORT_TIMEOUT: Duration = Duration::from_millis(2_500);
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);

/// What a connection is for. It follows `PREAMBLE_PREFIX`.
#[derive(Clone, Copy)]
#[repr(u16)]
pub(super) enum Service {
    Addresses = 1,
    Rules = 2,
}

#[derive(Serialize, Deserialize)]
struct Report {
    name: String,
    health: Health,
    digest: Digest,
    /// The sender's address book, if the last digest from the receiver differs from `digest`.
    members: Vec<Member>,
}

pub(super) struct Exchange {
    stream: BufReader<Stream>,
    directory: Arc<ShardDirectory>,
    received_digest: Option<Digest>,
    /// `None` at the dialer, which has verified the name of a current member, and without TLS.
    dialer_identity: Option<DialerIdentity>,
}

pub(super) struct DialerIdentity {
    certificate: PeerCertificate,
    transport: Arc<Transport>,
}

impl DialerIdentity {
    /// Fails unless the certificate belongs to `name`, and that is removed neither in the address book nor in the catalog.
    /// A replica that was just added is in neither until its first report.
    pub fn verify_name(&self, name: &str, directory: &ShardDirectory) -> io::Result<()> {
        self.certificate.verify_name(name).map_err(build_error)?;
        let is_removed = directory.book.read().unwrap().is_removed(name)
            || self.transport.list_peer_addresses().contains(&(name.to_owned(), None));
        if is_removed { Err(build_error(format!("replica {name:?} was removed"))) } else { Ok(()) }
    }
}

pub(super) fn build_error(reason: impl ToString) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, reason.to_string())
}

/// Connects to the replica `name` of any shard. The caller sets the timeout.
pub(super) async fn connect_stream(
    transport: &Transport,
    directory: &ShardDirectory,
    dialer: &Dialer,
    name: &str,
    service: Service,
) -> io::Result<Stream> {
    let mut socket = dialer.connect_socket(dialer.resolve_addresses().await?).await?;
    socket.set_nodelay(true)?;
    let mut preamble = PREAMBLE_PREFIX.to_vec();
    preamble.put_u16_le(service as u16);
    preamble.put_u16_le(transport.local_id.0);
    preamble.put_u64_le(0);
    preamble.put_u64_le(directory.assignment.get_definition().cluster_id.0);
    socket.write_all(&preamble).await?;
    Ok(match &transport.security.get_credentials().peer_tls {
        Some(tls) => Box::new(tls.connect_peer(socket, name).await?),
        None => Box::new(socket),
    })
}

impl Exchange {
    /// The caller sets the timeout.
    pub async fn connect(
        transport: &Transport,
        directory: Arc<ShardDirectory>,
        dialer: &Dialer,
        name: &str,
    ) -> io::Result<Exchange> {
        let stream = connect_stream(transport, &directory, dialer, name, Service::Addresses).await?;
        Ok(Exchange { stream: BufReader::new(stream), directory, received_digest: None, dialer_identity: None })
    }

    /// Returns the health of the acceptor. Fails unless that is the replica `name`.
    pub async fn request_health(&mut self, name: &str) -> io::Result<Health> {
        let request_report = async {
            self.send_report().await?;
            self.receive_report().await
        };
        match timeout(REPORT_TIMEOUT, request_report).await?? {
            (actual_name, health) if actual_name == name => Ok(health),
            (actual_name, _) => Err(build_error(format!("the address of replica {name:?} leads to {actual_name:?}"))),
        }
    }

    async fn send_report(&mut self) -> io::Result<()> {
        let report = {
            let book = self.directory.book.read().unwrap();
            let is_different = self.received_digest.is_some_and(|digest| digest != book.get_digest());
            Report {
                name: self.directory.local.name.clone(),
                health: *self.directory.local_health.borrow(),
                digest: book.get_digest(),
                members: if is_different { book.list_entries() } else { Vec::new() },
            }
        };
        let body = postcard::to_stdvec(&report).expect("a report is serializable");
        self.stream.write_all(&[&(body.len() as u32).to_le_bytes(), &body[..]].concat()).await?;
        self.stream.flush().await
    }

    /// Returns the name and the health of the sender.
    async fn receive_report(&mut self) -> io::Result<(String, Health)> {
        let byte_count = self.stream.read_u32_le().await?;
        if byte_count > MAX_REPORT_BYTES {
            return Err(build_error(format!("a report has {byte_count} bytes: expected at most {MAX_REPORT_BYTES}")));
        }
        let mut body = Vec::new();
        (&mut self.stream).take(byte_count.into()).read_to_end(&mut body).await?;
        let Report { name, health, digest, members } = postcard::from_bytes(&body).map_err(build_error)?;
        if let Some(identity) = &self.dialer_identity {
            identity.verify_name(&name, &self.directory)?;
        }
        if !members.is_empty() {
            self.directory.book.write().unwrap().join_members(members);
        }
        self.received_digest = Some(digest);
        Ok((name, health))
    }

    async fn serve_requests(mut self) -> io::Result<()> {
        let mut health = self.directory.local_health.subscribe();
        health.mark_changed();
        loop {
            timeout(IDLE_TIMEOUT, self.receive_report()).await??;
            let digest = self.directory.book.read().unwrap().get_digest();
            if self.received_digest == Some(digest) {
                let _ = timeout(REPORT_INTERVAL, health.changed()).await;
            }
            timeout(IDLE_TIMEOUT, self.send_report()).await??;
        }
    }
}

/// Waits for the first byte of a connection to the peer port, without consuming it.
pub(crate) async fn is_exchange(socket: &TcpStream) -> io::Result<bool> {
    let mut first_byte = [0];
    socket.peek(&mut first_byte).await.map(|_| PREAMBLE_PREFIX.starts_with(&first_byte))
}

/// Checks that the dialer is a replica of this deployment, and then serves it in a new task.
pub(crate) async fn accept_exchange(
    mut socket: TcpStream,
    transport: &Arc<Transport>,
    directory: Arc<ShardDirectory>,
) -> io::Result<()> {
    let mut preamble = [0; PREAMBLE_BYTES];
    socket.read_exact(&mut preamble).await?;
    let cluster_id = ClusterId(u64::from_le_bytes(*preamble.last_chunk().expect("a preamble has over 8 bytes")));
    if !preamble.starts_with(PREAMBLE_PREFIX) || directory.assignment.map.find_cluster(cluster_id).is_none() {
        return Err(build_error("the dialer belongs to no shard of this cluster"));
    }
    let service = [Service::Addresses, Service::Rules]
        .into_iter()
        .find(|&service| preamble[PREAMBLE_PREFIX.len()..].starts_with(&(service as u16).to_le_bytes()))
        .ok_or_else(|| build_error("the dialer asks for an unknown service"))?;
    let (stream, dialer_identity): (Stream, _) = match &transport.security.get_credentials().peer_tls {
        Some(tls) => {
            let (stream, certificate) = tls.accept_peer(socket).await?;
            certificate.verify_unknown_name(&[]).map_err(build_error)?;
            (Box::new(stream), Some(DialerIdentity { certificate, transport: transport.clone() }))
        }
        None => (Box::new(socket), None),
    };
    let permit = (directory.connection_permits.clone().try_acquire_owned())
        .map_err(|_| build_error("the limit of connections from other shards is reached"))?;
    tokio::spawn(async move {
        let _permit = permit;
        match service {
            Service::Addresses => {
                Exchange { stream: BufReader::new(stream), directory, received_digest: None, dialer_identity }
                    .serve_requests()
                    .await
            }
            Service::Rules => serve_rule_requests(stream, dialer_identity, directory).await,
        }
    });
    Ok(())
}
