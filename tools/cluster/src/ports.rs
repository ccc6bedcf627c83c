//! Loopback ports that stay reserved while their replica is down.
//!
//! A reservation is a socket that is bound with `SO_REUSEADDR` and does not listen. Linux lets the replica listen on
//! the same port, but never assigns it as an ephemeral port, so clusters that run in parallel cannot collide.

use std::io;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};

use tokio::net::TcpSocket;

use crate::error::{ClusterError, Context, Result};

#[derive(Default)]
pub(crate) struct PortReservations {
    sockets: Vec<TcpSocket>,
    /// `None` lets the kernel choose free ports.
    next_port: Option<u32>,
}

impl PortReservations {
    pub fn new(base_port: Option<u16>) -> PortReservations {
        PortReservations { sockets: Vec::new(), next_port: base_port.map(u32::from) }
    }

    pub fn allocate_address(&mut self) -> Result<SocketAddr> {
        let mut address = SocketAddr::from((Ipv4Addr::LOCALHOST, 0));
        if let Some(port) = &mut self.next_port {
            address.set_port(u16::try_from(*port).ok().filter(|&port| port != 0).ok_or_else(|| {
                ClusterError::InvalidArgument(format!("base_port leads to port {port}, expected 1 to 65535"))
            })?);
            *port += 1;
        }
        self.reserve_address(address)
    }

    /// Fails if a process listens on `address`. Returns the bound address.
    pub fn reserve_address(&mut self, address: SocketAddr) -> Result<SocketAddr> {
        let mut bind_socket = || -> io::Result<SocketAddr> {
            if !cfg!(target_os = "linux") {
                // Elsewhere a bound socket would exclude the replica too.
                return TcpListener::bind(address)?.local_addr();
            }
            let socket = TcpSocket::new_v4()?;
            socket.set_reuseaddr(true)?;
            socket.bind(address)?;
            self.sockets.push(socket);
            self.sockets[self.sockets.len() - 1].local_addr()
        };
        bind_socket().with_operation(format_args!("bind {address}"))
    }
}
