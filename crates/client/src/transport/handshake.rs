//! Opens a socket to a replica: TCP, optional TLS, then `HELLO`.

use std::io;
use std::net::SocketAddr;

use latchdb_command::{CommandError, quote_bytes};
use latchdb_dialer::{Dialer, create_system_resolver};
use latchdb_protocol::{ReplicaIdentity, Reply, parse_reply, write_request};
use rustls::pki_types::ServerName;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio_rustls::TlsConnector;

use crate::ClientOptions;

const MAX_HELLO_BYTES: usize = 16 << 10;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ConnectError {
    #[error("invalid client options: {0}")]
    InvalidOptions(String),
    #[error("cannot connect to {address}: {reason}")]
    Unreachable { address: String, reason: String },
    #[error("{address} rejected the connection: {error}")]
    Rejected { address: String, error: CommandError },
}

pub(super) trait Socket: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Socket for T {}

pub(super) async fn open_socket(
    dialer: &Dialer,
    options: &ClientOptions,
) -> Result<(Box<dyn Socket>, ReplicaIdentity), ConnectError> {
    let address = dialer.get_address().to_owned();
    let build_error = |reason| ConnectError::Unreachable { address: address.clone(), reason };
    let addresses = dialer.resolve_addresses().await.map_err(|error| build_error(error.to_string()))?;
    let handshake = async {
        let mut socket = connect_socket(dialer, addresses.clone(), options).await?;
        let reply = send_hello(&mut socket, options).await?;
        io::Result::Ok(reply.map(|identity| (socket, identity)))
    };
    match tokio::time::timeout(options.connect_timeout, handshake).await {
        // A cached IP address may belong to another server by now, whose rejection says nothing about this one.
        Ok(Ok(Err(error))) if !dialer.confirm_addresses(&addresses).await => {
            Err(build_error(format!("the server at a former IP address of the host replied {error}")))
        }
        Ok(Ok(reply)) => reply.map_err(|error| ConnectError::Rejected { address, error }),
        Ok(Err(error)) => Err(build_error(error.to_string())),
        Err(_) => Err(build_error(format!("no handshake within connect_timeout {:?}", options.connect_timeout))),
    }
}

/// Returns the name of the replica at `address`, if it answers.
pub(crate) async fn fetch_replica_name(address: &str, options: &ClientOptions) -> Option<String> {
    Some(open_socket(&Dialer::new(address, create_system_resolver()), options).await.ok()?.1.name)
}

async fn connect_socket(
    dialer: &Dialer,
    addresses: Vec<SocketAddr>,
    options: &ClientOptions,
) -> io::Result<Box<dyn Socket>> {
    let (stream, address) = (dialer.connect_socket(addresses).await?, dialer.get_address());
    let Some(tls) = &options.tls else { return Ok(Box::new(stream)) };
    let host = address.rsplit_once(':').map_or(address, |(host, _)| host).trim_matches(['[', ']']);
    let server_name = ServerName::try_from(host.to_owned()).map_err(io::Error::other)?;
    Ok(Box::new(TlsConnector::from(tls.0.clone()).connect(server_name, stream).await?))
}

async fn send_hello(
    socket: &mut impl Socket,
    options: &ClientOptions,
) -> io::Result<Result<ReplicaIdentity, CommandError>> {
    let mut buffer = Vec::new();
    match &options.auth_token {
        Some(token) => write_request(&mut buffer, &["HELLO", "3", "AUTH", "default", token]),
        None => write_request(&mut buffer, &["HELLO", "3"]),
    }
    socket.write_all(&buffer).await?;
    socket.flush().await?;
    buffer.clear();
    loop {
        if socket.read_buf(&mut buffer).await? == 0 {
            return Err(io::Error::other("connection closed during HELLO; check whether the replica requires TLS"));
        }
        let identity = match parse_reply(&buffer) {
            Ok(None) if buffer.len() < MAX_HELLO_BYTES => continue,
            Ok(Some((Reply::Error(text), _))) => {
                return Ok(Err(CommandError::parse_text(&String::from_utf8_lossy(text))));
            }
            Ok(Some((reply, _))) => ReplicaIdentity::parse_hello(&reply),
            Ok(None) | Err(_) => None,
        };
        return identity.map(Ok).ok_or_else(|| {
            io::Error::other(format!(
                "unexpected reply {} to HELLO; check that this is a latchdb RESP port, and whether it requires TLS",
                quote_bytes(&buffer)
            ))
        });
    }
}
