//! Listening sockets and byte streams with optional TLS.

use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use rustix::io::Errno;
use rustls::ServerConfig;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncWrite, BufReader};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio_rustls::TlsAcceptor;

use crate::ServerError;

const LISTEN_BACKLOG: u32 = 8192;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
const CLIENT_TLS_HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
pub(crate) const KEEPALIVE_IDLE_TIME: Duration = Duration::from_secs(30);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(5);
const KEEPALIVE_PROBE_COUNT: u32 = 4;

pub(crate) trait ByteStream: AsyncRead + AsyncWrite + Send + Unpin {
    fn get_socket(&self) -> &TcpStream;
}

impl ByteStream for TcpStream {
    fn get_socket(&self) -> &TcpStream {
        self
    }
}

impl ByteStream for tokio_rustls::client::TlsStream<TcpStream> {
    fn get_socket(&self) -> &TcpStream {
        self.get_ref().0
    }
}

impl ByteStream for tokio_rustls::server::TlsStream<TcpStream> {
    fn get_socket(&self) -> &TcpStream {
        self.get_ref().0
    }
}

impl ByteStream for tokio_rustls::server::TlsStream<BufReader<TcpStream>> {
    fn get_socket(&self) -> &TcpStream {
        self.get_ref().0.get_ref()
    }
}

/// A TCP stream, or TLS over one. A writer must flush it.
pub(crate) type Stream = Box<dyn ByteStream>;

/// A socket that refuses connections until `start_listening`, so that clients and peers move on while a replica loads.
pub(crate) struct BoundSocket {
    listener: &'static str,
    address: SocketAddr,
    socket: TcpSocket,
}

impl BoundSocket {
    /// `listener` is the name of `address` in the configuration. `[::]` stands for every address of both IP versions,
    /// whatever `net.ipv6.bindv6only` says, and also on a kernel without IPv6.
    pub fn bind(listener: &'static str, address: SocketAddr) -> Result<BoundSocket, ServerError> {
        let bind = || {
            let (socket, address) = match create_socket(address) {
                Err(error)
                    if address.ip() == Ipv6Addr::UNSPECIFIED
                        && Errno::from_io_error(&error) == Some(Errno::AFNOSUPPORT) =>
                {
                    (TcpSocket::new_v4()?, (Ipv4Addr::UNSPECIFIED, address.port()).into())
                }
                result => (result?, address),
            };
            socket.set_reuseaddr(true)?;
            socket.bind(address)?;
            Ok(BoundSocket { listener, address, socket })
        };
        bind().map_err(|reason| ServerError::Listen { listener, address, reason })
    }

    pub fn get_options(&self) -> SockRef<'_> {
        SockRef::from(&self.socket)
    }

    pub fn get_local_address(&self) -> SocketAddr {
        self.socket.local_addr().unwrap_or(self.address)
    }

    pub fn start_listening(self) -> Result<TcpListener, ServerError> {
        let BoundSocket { listener, address, socket } = self;
        socket.listen(LISTEN_BACKLOG).map_err(|reason| ServerError::Listen { listener, address, reason })
    }
}

fn create_socket(address: SocketAddr) -> io::Result<TcpSocket> {
    if address.is_ipv4() {
        return TcpSocket::new_v4();
    }
    let socket = TcpSocket::new_v6()?;
    SockRef::from(&socket).set_only_v6(false)?;
    Ok(socket)
}

/// Returns the next connection, with `TCP_NODELAY` and keepalive. It outlasts errors such as a lack of descriptors.
pub(crate) async fn accept_connection(listener: &TcpListener) -> (TcpStream, SocketAddr) {
    let keepalive = TcpKeepalive::new()
        .with_time(KEEPALIVE_IDLE_TIME)
        .with_interval(KEEPALIVE_INTERVAL)
        .with_retries(KEEPALIVE_PROBE_COUNT);
    loop {
        match listener.accept().await {
            Ok((socket, address)) => {
                // These calls fail only if the connection has already been reset.
                if socket.set_nodelay(true).and_then(|()| SockRef::from(&socket).set_tcp_keepalive(&keepalive)).is_ok()
                {
                    return (socket, address);
                }
            }
            Err(error) if error.kind() == io::ErrorKind::ConnectionAborted => {}
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}

pub(crate) async fn accept_client_tls(socket: TcpStream, tls: Option<Arc<ServerConfig>>) -> io::Result<Stream> {
    let Some(tls) = tls else { return Ok(Box::new(socket)) };
    Ok(Box::new(tokio::time::timeout(CLIENT_TLS_HANDSHAKE_TIMEOUT, TlsAcceptor::from(tls).accept(socket)).await??))
}
