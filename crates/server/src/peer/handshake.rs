//! The start of a peer connection.
//!
//! The dialer sends the cleartext `Preamble`, runs TLS if it is configured, and sends `HELLO_MAGIC`, its genesis hash
//! and its frames without waiting. The acceptor answers with a verdict: a length byte and the reason for a rejection,
//! which is empty for an acceptance. A connection therefore carries messages after one round trip, or two with TLS.
//!
//! The two need a common wire version. The catalog selects the one in use, which can change while a connection is open.
//!
//! A replica with an empty or old disk may know none of the present members. Its rejection of an unknown dialer then asks for the
//! catalog, which is the only message that it reads from that connection. It asks a known member in the same way if it cannot
//! dial that one, whose address may have changed.
//!
//! After the rejection of a removed dialer, the acceptor reads only the report of its last updates, and then closes the connection.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::{Buf, BufMut, Bytes};
use latchdb_command::{ClusterId, ReplicaId};
use latchdb_replica::{Input, Lane, WireVersions, decode_last_updates, is_catalog_message};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use super::acknowledgement::ACKNOWLEDGEMENT;
use super::frame::{FrameReader, build_error};
use super::{LANES, ROTATION_LENGTH, Transport};
use crate::engine::Event;
use crate::socket::Stream;

const PREAMBLE_MAGIC: &[u8; 4] = b"LTCH";
const PREAMBLE_BYTES: usize = 24;
/// The verdict for a dialer that is a removed member. It stops for good when it reads this.
const REMOVED_VERDICT: &str = "the dialer has been removed from the cluster";
/// Starts the verdict that asks for the catalog. The acceptor's catalog version follows, in decimal.
const CATALOG_VERDICT_PREFIX: &str = "the acceptor has an empty disk, and the dialer is not in its catalog version ";
const HELLO_MAGIC: &[u8; 4] = b"GNSS";

#[derive(Clone, Copy)]
pub(super) struct Preamble {
    pub wire_versions: WireVersions,
    pub source: ReplicaId,
    pub destination: ReplicaId,
    pub lane: Lane,
    pub connection_index: u8,
    pub requests_acknowledgements: bool,
    /// Whether the dialer accepts updates. If it has been removed, those are lost.
    pub accepts_updates: bool,
    pub cluster_id: ClusterId,
}

impl Preamble {
    fn encode(self) -> Vec<u8> {
        let mut bytes = PREAMBLE_MAGIC.to_vec();
        bytes.put_u16_le(self.wire_versions.newest);
        bytes.put_u16_le(self.source.0);
        bytes.put_u16_le(self.destination.0);
        bytes.put_u8(self.lane as u8);
        bytes.put_u8(self.connection_index);
        bytes.put_u16_le(self.wire_versions.newest - self.wire_versions.oldest);
        bytes.put_u8(self.requests_acknowledgements.into());
        bytes.put_u8(self.accepts_updates.into());
        bytes.put_u64_le(self.cluster_id.0);
        bytes
    }

    fn decode(bytes: &[u8; PREAMBLE_BYTES]) -> Option<Preamble> {
        let mut bytes = bytes.strip_prefix(PREAMBLE_MAGIC)?;
        let newest = bytes.get_u16_le();
        let source = ReplicaId(bytes.get_u16_le());
        let destination = ReplicaId(bytes.get_u16_le());
        let lane = *LANES.get(usize::from(bytes.get_u8()))?;
        let connection_index = Some(bytes.get_u8()).filter(|&index| usize::from(index) < ROTATION_LENGTH)?;
        let oldest = newest.checked_sub(bytes.get_u16_le())?;
        let requests_acknowledgements = bytes.get_u8() != 0;
        let accepts_updates = bytes.get_u8() != 0;
        Some(Preamble {
            wire_versions: WireVersions { oldest, newest },
            source,
            destination,
            lane,
            connection_index,
            requests_acknowledgements,
            accepts_updates,
            cluster_id: ClusterId(bytes.get_u64_le()),
        })
    }

    /// Returns the name of the member, removed or not, that the preamble claims as its source, if that is known.
    fn find_source(self, transport: &Transport) -> Result<Option<String>, String> {
        let Preamble { wire_versions, source, destination, cluster_id, .. } = self;
        if cluster_id != transport.cluster_id {
            Err(format!("cluster_id {:016x} belongs to another cluster", cluster_id.0))
        } else if !wire_versions.has_common_version(transport.wire_versions) {
            let supported = transport.wire_versions;
            Err(format!("no common wire version: the dialer supports {wire_versions}, and the acceptor {supported}"))
        } else if destination != transport.local_id {
            Err(format!("the address of replica {} leads to replica {}", destination.0, transport.local_id.0))
        } else {
            Ok(transport.find_member_name(source))
        }
    }
}

pub(super) async fn initiate_handshake(
    mut socket: TcpStream,
    transport: &Transport,
    preamble: Preamble,
    destination_name: &str,
) -> io::Result<Stream> {
    socket.write_all(&preamble.encode()).await?;
    let mut stream: Stream = match &transport.security.get_credentials().peer_tls {
        Some(tls) => Box::new(tls.connect_peer(socket, destination_name).await?),
        None => Box::new(socket),
    };
    stream.write_all(&[&HELLO_MAGIC[..], &transport.genesis_hash].concat()).await?;
    stream.flush().await?;
    Ok(stream)
}

pub(super) async fn read_verdict(reader: &mut (impl AsyncRead + Unpin)) -> io::Result<()> {
    let mut reason = vec![0; reader.read_u8().await?.into()];
    reader.read_exact(&mut reason).await?;
    let version = str::from_utf8(&reason).ok().and_then(|text| text.strip_prefix(CATALOG_VERDICT_PREFIX)?.parse().ok());
    if let Some(version) = version {
        return Err(io::Error::other(CatalogRequested { version }));
    }
    match reason.as_slice() {
        [] => Ok(()),
        reason if reason == REMOVED_VERDICT.as_bytes() => Err(io::Error::other(DialerRemoved)),
        reason => Err(build_error(format!("rejected: {}", reason.escape_ascii()))),
    }
}

#[derive(Debug, thiserror::Error)]
#[error("{REMOVED_VERDICT}")]
pub(super) struct DialerRemoved;

#[derive(Debug, thiserror::Error)]
#[error("{CATALOG_VERDICT_PREFIX}{version}")]
pub(super) struct CatalogRequested {
    pub version: u32,
}

/// Returns the stream only if its dialer is the member `source` of this cluster. Sets `names_member` once the preamble claims that.
pub(super) async fn accept_handshake(
    mut socket: TcpStream,
    transport: &Transport,
    names_member: &AtomicBool,
) -> io::Result<(Stream, Preamble)> {
    let mut bytes = [0; PREAMBLE_BYTES];
    socket.read_exact(&mut bytes).await?;
    let preamble = Preamble::decode(&bytes).ok_or_else(|| build_error("not a latchdb peer connection".to_owned()))?;
    let empty_catalog_version =
        transport.empty_catalog_version.lock().unwrap().filter(|_| preamble.lane == Lane::Control);
    let mut verdict = preamble.find_source(transport).and_then(|name| match (&name, empty_catalog_version) {
        (None, None) => Err(format!("replica {} is not a member", preamble.source.0)),
        _ => Ok(name),
    });
    names_member.store(matches!(verdict, Ok(Some(_))) && !transport.is_removed(preamble.source), Ordering::Relaxed);

    let mut stream: Stream = match &transport.security.get_credentials().peer_tls {
        Some(tls) => match tls.accept_peer(socket).await {
            Ok((stream, certificate)) => {
                verdict = verdict.and_then(|name| {
                    match &name {
                        Some(name) => certificate.verify_name(name)?,
                        None => certificate.verify_unknown_name(&transport.member_names.lock().unwrap().clone())?,
                    }
                    Ok(name)
                });
                Box::new(stream)
            }
            Err(error) => return Err(build_error(verdict.err().unwrap_or_else(|| format!("TLS failed: {error}")))),
        },
        None => Box::new(socket),
    };
    let mut is_catalog_requested = false;
    let verdict = match verdict {
        Ok(name) => match read_hello(&mut stream, transport).await? {
            Ok(()) if let (None, Some(version)) = (name, empty_catalog_version) => {
                is_catalog_requested = true;
                Err(CatalogRequested { version }.to_string())
            }
            // The preamble is not authenticated, so this verdict waits for the certificate and the genesis hash.
            Ok(()) if transport.is_removed(preamble.source) => {
                if preamble.accepts_updates {
                    transport
                        .engine
                        .push_event(Event::Input(Input::RemovedPeerAcceptsUpdates { peer: preamble.source }));
                }
                Err(REMOVED_VERDICT.to_owned())
            }
            Ok(())
                if let Some(version) = empty_catalog_version
                    && transport.catalog_sources.lock().unwrap().remove(&preamble.source)
                    && transport.may_lack_address(preamble.source) =>
            {
                is_catalog_requested = true;
                Err(CatalogRequested { version }.to_string())
            }
            verdict => verdict,
        },
        Err(reason) => Err(reason),
    };

    let reason = verdict.as_ref().err().map_or(&[][..], |reason| &reason.as_bytes()[..reason.len().min(255)]);
    let mut reply = [&[reason.len() as u8], reason].concat();
    reply.extend((verdict.is_ok() && preamble.requests_acknowledgements).then_some(ACKNOWLEDGEMENT));
    stream.write_all(&reply).await?;
    stream.flush().await?;
    match verdict {
        Ok(()) => Ok((stream, preamble)),
        Err(reason) => {
            if is_catalog_requested {
                let message =
                    receive_message(stream, |message| is_catalog_message(&message).then_some(message)).await?;
                transport.engine.push_event(Event::Input(Input::UnknownPeerCatalog { message }));
            } else if reason == REMOVED_VERDICT
                && let Ok(last_updates) = receive_message(stream, |message| decode_last_updates(&message)).await
            {
                let report = Input::RemovedPeerReport { peer: preamble.source, last_updates };
                transport.engine.push_event(Event::Input(report));
            }
            Err(build_error(reason))
        }
    }
}

/// Discards the messages before the first one that `decode` accepts.
async fn receive_message<T>(stream: Stream, decode: impl Fn(Bytes) -> Option<T>) -> io::Result<T> {
    let mut reader = FrameReader::new(stream);
    loop {
        if let Some(decoded) = reader.read_messages().await?.into_iter().find_map(&decode) {
            return Ok(decoded);
        }
    }
}

async fn read_hello(stream: &mut Stream, transport: &Transport) -> io::Result<Result<(), String>> {
    let mut hello = [0; HELLO_MAGIC.len() + 32];
    stream.read_exact(&mut hello).await?;
    Ok(match hello.strip_prefix(HELLO_MAGIC) {
        Some(genesis_hash) if genesis_hash == transport.genesis_hash => Ok(()),
        Some(_) => Err("the two replicas have different genesis files".to_owned()),
        None => Err("only one of the two replicas has peer_tls".to_owned()),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn preamble_keeps_its_encoding() {
        let preamble = Preamble {
            wire_versions: WireVersions { oldest: 4, newest: 7 },
            source: ReplicaId(5),
            destination: ReplicaId(6),
            lane: Lane::Broadcast,
            connection_index: 2,
            requests_acknowledgements: false,
            accepts_updates: false,
            cluster_id: ClusterId(9),
        };
        assert_eq!(preamble.encode(), b"LTCH\x07\0\x05\0\x06\0\x01\x02\x03\0\0\0\x09\0\0\0\0\0\0\0");
    }
}
