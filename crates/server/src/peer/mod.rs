//! The transport between replicas: one lazily dialed, one-way TCP connection per peer and lane, and several
//! for broadcast to another region under BBR. Between sites, a `quic` connection beside it takes over the messages.
//!
//! Delivery is best effort. A message is dropped when its queue is full or its connection fails.

mod acknowledgement;
mod buffers;
mod frame;
mod handshake;
mod inbound;
mod outbound;
mod quic;
mod repair_window;
mod sender;
#[cfg(test)]
mod tests;

use std::collections::HashSet;
use std::net::SocketAddr;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Mutex};
use std::time::Instant;

use latchdb_command::admin::MemberDefinition;
use latchdb_command::{ClusterId, ReplicaId};
use latchdb_dialer::{Resolver, create_system_resolver};
use latchdb_replica::{Alarms, Genesis, Lane, WireVersions};
use tokio::sync::{SetOnce, watch};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

pub(crate) use buffers::enlarge_receive_buffer;
pub(crate) use inbound::serve_peers;
pub(crate) use sender::PeerSender;

use crate::engine::EngineHandle;
use crate::metrics::Metrics;
use crate::security::{Security, compute_sha256};
use crate::shards::ShardDirectory;

/// The index of a lane is its number on the wire.
pub(crate) const LANES: [Lane; 3] = [Lane::Control, Lane::Broadcast, Lane::Repair];
/// The number of connections that broadcast to another region uses in turn under BBR.
const ROTATION_LENGTH: usize = 3;

/// Bounds the bytes queued for each peer, and the bytes from all peers that wait for the engine.
fn get_queue_limit(lane: Lane) -> usize {
    match lane {
        Lane::Control | Lane::Broadcast => 8 << 20,
        Lane::Repair => 64 << 20,
    }
}

/// Returns how many accepted connections may be in their handshake: every lane of every member, and some to spare.
fn get_handshake_limit(member_count: usize) -> usize {
    32 + LANES.len() * member_count
}

/// Returns the most descriptors that the transport uses. A connection takes two, or one if it is outbound and not for repair.
pub(crate) fn count_peer_descriptors(member_count: usize) -> usize {
    get_handshake_limit(member_count) + (3 * (LANES.len() + ROTATION_LENGTH - 1) + 1) * member_count
}

/// State shared by all peer connections.
pub(crate) struct Transport {
    cluster_id: ClusterId,
    genesis_hash: [u8; 32],
    wire_versions: WireVersions,
    pub local_id: ReplicaId,
    /// `None` in a deployment with one shard.
    pub shards: Option<Arc<ShardDirectory>>,
    /// Indexed by `ReplicaId`, with `None` for a removed member.
    members: watch::Sender<Vec<Option<MemberDefinition>>>,
    /// Indexed by `ReplicaId`, removed members included.
    member_names: Mutex<Vec<String>>,
    /// Indexed by `ReplicaId`. Its lock is taken before that of `members`.
    links: Mutex<Vec<Option<sender::PeerLinks>>>,
    resolver: Resolver,
    started_at: Instant,
    /// Whether the kernel has granted BBR to the last outbound connection.
    uses_bbr: AtomicBool,
    /// `None` if this replica uses only TCP.
    quic: Option<quic::QuicEndpoint>,
    repair_window: repair_window::RepairWindow,
    alarms: Mutex<Alarms>,
    engine: Arc<EngineHandle>,
    pub security: Arc<Security>,
    metrics: Arc<Metrics>,
    /// Once it is cancelled, each writer ends when its queue is empty.
    shutdown: CancellationToken,
    writers: TaskTracker,
    /// The catalog version of this replica while its disk is empty. Only unknown members may then be left to repair it.
    empty_catalog_version: Mutex<Option<u32>>,
    /// The members whose next handshake is answered with a request for the catalog, if `may_lack_address` still holds.
    catalog_sources: Mutex<HashSet<ReplicaId>>,
    /// The name of a member that has rejected this replica as removed.
    removal_informant: SetOnce<String>,
}

impl Transport {
    pub fn new(
        genesis: &Genesis,
        wire_versions: WireVersions,
        local_id: ReplicaId,
        engine: Arc<EngineHandle>,
        security: Arc<Security>,
        metrics: Arc<Metrics>,
    ) -> Transport {
        Transport {
            cluster_id: genesis.cluster_id,
            genesis_hash: compute_sha256(
                &[postcard::to_stdvec(genesis).expect("a genesis is serializable"), genesis.encode_shard()].concat(),
            ),
            wire_versions,
            local_id,
            shards: None,
            members: watch::Sender::default(),
            member_names: Mutex::default(),
            links: Mutex::default(),
            resolver: create_system_resolver(),
            started_at: Instant::now(),
            uses_bbr: AtomicBool::new(false),
            quic: None,
            repair_window: Default::default(),
            alarms: Mutex::default(),
            engine,
            security,
            metrics,
            shutdown: CancellationToken::new(),
            writers: TaskTracker::new(),
            empty_catalog_version: Mutex::default(),
            catalog_sources: Mutex::default(),
            removal_informant: SetOnce::new(),
        }
    }

    /// `address` is that of the peer listener.
    pub fn enable_quic(&mut self, address: SocketAddr) {
        self.quic = Some(quic::QuicEndpoint::new(address));
    }

    /// Writes the queued messages and closes every outbound connection.
    pub async fn flush_and_close(&self) {
        self.shutdown.cancel();
        self.writers.close();
        self.writers.wait().await;
    }

    /// Returns the name of a member once it reports that this replica has been removed.
    pub async fn wait_for_removal(&self) -> &str {
        self.removal_informant.wait().await
    }

    pub fn count_members(&self) -> usize {
        self.members.borrow().iter().flatten().count()
    }

    fn is_removed(&self, id: ReplicaId) -> bool {
        self.members.borrow().get(usize::from(id.0)).is_some_and(Option::is_none)
    }

    /// Whether this replica has an empty or old disk, and cannot dial `peer`. Its catalog may then predate the address of `peer`.
    fn may_lack_address(&self, peer: ReplicaId) -> bool {
        if self.empty_catalog_version.lock().unwrap().is_none() {
            return false;
        }
        self.find_control_link(peer).is_some_and(|link| link.is_failing())
    }

    fn find_control_link(&self, peer: ReplicaId) -> Option<Arc<outbound::Link>> {
        let links = self.links.lock().unwrap();
        Some(links.get(usize::from(peer.0))?.as_ref()?.writers[Lane::Control as usize][0].as_ref()?.link.clone())
    }

    /// Whether a lane of frames or of repair to `peer` is connected.
    fn has_data_link(&self, peer: ReplicaId) -> bool {
        let links = self.links.lock().unwrap();
        let Some(Some(links)) = links.get(usize::from(peer.0)) else { return false };
        let writers = [Lane::Broadcast, Lane::Repair].into_iter().flat_map(|lane| &links.writers[lane as usize]);
        writers.flatten().any(|writer| writer.link.is_connected())
    }

    /// Returns the name of a member or of a removed member.
    fn find_member_name(&self, id: ReplicaId) -> Option<String> {
        self.member_names.lock().unwrap().get(usize::from(id.0)).cloned()
    }

    /// Returns the name of every member with its address, which is `None` for a removed one.
    pub fn list_peer_addresses(&self) -> Vec<(String, Option<String>)> {
        let names = self.member_names.lock().unwrap().clone();
        let members = self.members.borrow();
        names.into_iter().zip(members.iter().map(|member| Some(member.as_ref()?.peer_address.clone()))).collect()
    }

    pub fn get_member(&self, id: ReplicaId) -> Option<MemberDefinition> {
        self.members.borrow().get(usize::from(id.0))?.clone()
    }
}
