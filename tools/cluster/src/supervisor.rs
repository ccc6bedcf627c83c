//! The one process that a cluster has besides its replicas. It reserves their ports and runs the proxy.
//!
//! Its only input is `cluster.json`. A connection to the control address makes it reload the file, and the reply tells
//! the caller that the change is in effect.

use std::io;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{oneshot, watch};

use crate::Manifest;
use crate::error::{Context, Result};
use crate::ports::PortReservations;
use crate::process::{Process, kill_processes};
use crate::proxy::{Bottlenecks, Destination, accept_connection, bind_datagram_socket, run_datagram_proxy, run_proxy};

/// The process name. No replica can have it, because of the dot.
pub(crate) const PROCESS_NAME: &str = "cluster.supervisor";

const SUCCESS_REPLY: &str = "ok";

/// Runs until it is killed or, if `is_temporary`, until standard input ends.
///
/// Standard input is then a pipe from the owner of the cluster, which ends however the owner exits. The supervisor kills
/// the replicas and removes `directory`.
pub async fn run_supervisor(directory: &Path, is_temporary: bool) -> Result<()> {
    if !is_temporary {
        return serve_reloads(directory).await;
    }
    // A plain thread, because the runtime would wait for a blocking task before this process could exit with an error.
    let (sender, owner_exit) = oneshot::channel();
    std::thread::spawn(|| sender.send(io::copy(&mut io::stdin(), &mut io::sink())));
    tokio::select! {
        _ = owner_exit => {}
        result = serve_reloads(directory) => return result,
    }
    let mut replicas = Process::list_all(directory);
    replicas.retain(|process| process.get_name() != PROCESS_NAME);
    kill_processes(&replicas)?;
    std::fs::remove_dir_all(directory).with_path("remove", directory)
}

async fn serve_reloads(directory: &Path) -> Result<()> {
    latchdb_server::raise_open_file_limit();
    let manifest = Manifest::load(directory)?;
    let control_address = manifest.control_address;
    let mut supervisor = Supervisor {
        manifest: watch::Sender::new(Arc::new(manifest)),
        reservations: PortReservations::default(),
        bottlenecks: Bottlenecks::default(),
        attached_replica_count: 0,
    };
    supervisor.reload_manifest(directory).await?;
    let control = bind_listener(control_address).await?;
    loop {
        let mut connection = accept_connection(&control).await;
        let result = supervisor.reload_manifest(directory).await;
        let reply = result.map_or_else(|error| error.to_string(), |()| SUCCESS_REPLY.to_owned());
        // A caller that has disconnected needs no reply.
        let _ = connection.write_all(reply.as_bytes()).await;
    }
}

async fn bind_listener(address: SocketAddr) -> Result<TcpListener> {
    TcpListener::bind(address).await.with_operation(format_args!("listen on {address}"))
}

struct Supervisor {
    manifest: watch::Sender<Arc<Manifest>>,
    reservations: PortReservations,
    bottlenecks: Bottlenecks,
    /// The replicas below this index have their proxy listeners and port reservations.
    attached_replica_count: usize,
}

impl Supervisor {
    async fn reload_manifest(&mut self, directory: &Path) -> Result<()> {
        let manifest = Arc::new(Manifest::load(directory)?);
        self.manifest.send_replace(manifest.clone());
        for (index, replica) in manifest.replicas.iter().enumerate().skip(self.attached_replica_count) {
            for address in [replica.resp_address, replica.http_address, replica.peer_listen_address] {
                // This fails if the replica is already listening, and otherwise the replica reports the same error.
                let _ = self.reservations.reserve_address(address);
            }
            if replica.is_proxied() {
                let listener = bind_listener(replica.peer_address).await?;
                let socket = bind_datagram_socket(replica.peer_address).await;
                let socket = socket.with_operation(format_args!("bind {} for UDP", replica.peer_address))?;
                let destination = Destination {
                    index,
                    address: replica.peer_listen_address,
                    manifest: self.manifest.subscribe(),
                    bottlenecks: self.bottlenecks.clone(),
                };
                tokio::spawn(run_proxy(listener, destination.clone()));
                tokio::spawn(run_datagram_proxy(socket, destination));
            }
            self.attached_replica_count = index + 1;
        }
        Ok(())
    }
}

/// Returns once the supervisor has applied the current `cluster.json`.
pub(crate) async fn request_reload(control_address: SocketAddr) -> io::Result<()> {
    let mut reply = String::new();
    TcpStream::connect(control_address).await?.take(4096).read_to_string(&mut reply).await?;
    if reply == SUCCESS_REPLY { Ok(()) } else { Err(io::Error::other(format!("the supervisor replied {reply:?}"))) }
}
