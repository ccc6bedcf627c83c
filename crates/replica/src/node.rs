//! The replicated state of a replica, and its output queue. Every other part of the crate works on a `Node`.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use latchdb_command::admin::{AdminResponse, Counters};
use latchdb_command::{
    ClusterId, CommandError, Frontier, RegionId, RegionSet, ReplicaId, Response, ResponseBody, SessionToken, Timestamp,
};
use latchdb_replication::{
    self as replication, Entry, MILLISECOND, Membership, Micros, Replicator, Scope, StreamState, are_valid_streams,
};
use latchdb_store::{Delta, Store};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

use crate::catalog::{Catalog, CatalogChange, read_final_change};
use crate::disk::{LogAction, LogCommand, LogPayload};
use crate::interface::{Output, RequestId};
use crate::settings::Settings;
use crate::wire::{MessageHeader, PeerMessage};

/// Leaves the interfaces a margin within the 5 s in which every command replies.
pub(crate) const REQUEST_TIMEOUT: Micros = 3500 * MILLISECOND;
/// About half a millisecond of joins. A commit waits for five turns, at its origin and at its mirror.
const APPLY_BYTES_PER_TURN: usize = 32 << 10;

/// Where a snapshot stands in every stream.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct SnapshotPosition {
    pub streams: Vec<StreamState>,
    /// Covers everything that the snapshot's keys may contain.
    pub visible: Frontier,
}

impl SnapshotPosition {
    pub fn is_valid(&self, membership: &Membership) -> bool {
        are_valid_streams(&self.streams, membership) && membership.is_valid_frontier(&self.visible)
    }
}

pub(crate) struct Node {
    pub now: Micros,
    pub id: ReplicaId,
    pub region: RegionId,
    pub cluster_id: ClusterId,
    /// Identifies this process. Its state never moves backward.
    pub issuer: u64,
    pub settings: Settings,
    pub replicator: Replicator,
    pub store: Store,
    pub catalog: Catalog,
    /// Positions that are not applied, but whose updates may be in the store: a state delta brings keys from every
    /// region, and positions only for those that it dominates.
    pub ahead: Frontier,
    /// While a state delta is being installed, counter columns match no frontier, so no snapshot may start.
    pub is_installing: bool,
    /// The catalog version of the newest record in the log.
    pub logged_catalog_version: u32,
    pub outputs: VecDeque<Output>,
    pub counters: Counters,
    /// The latest description of each kind of fault.
    pub alarms: BTreeMap<&'static str, String>,
    pub random: ChaCha8Rng,
    /// The last token, with the table version that it was made from.
    pub token: Option<(u64, Arc<SessionToken>)>,
}

impl Node {
    pub fn get_table_version(&self) -> u64 {
        self.replicator.get_table().get_version()
    }

    pub fn is_local(&self, replica: ReplicaId) -> bool {
        self.replicator.get_membership().get_region(replica) == self.region
    }

    /// Returns the members of `region` that answer probes.
    pub fn list_reachable_members(&self, region: RegionId) -> Vec<ReplicaId> {
        let members = self.replicator.get_membership().get_region_members(region).iter().copied();
        members.filter(|&member| self.replicator.is_reachable(member) == Some(true)).collect()
    }

    /// Returns a time between `delay` and twice `delay` from now.
    pub fn draw_deadline(&mut self, delay: Micros) -> Micros {
        self.now + self.random.random_range(delay..=2 * delay)
    }

    pub fn raise_alarm(&mut self, kind: &'static str, description: String) {
        if self.alarms.get(kind) != Some(&description) {
            tracing::error!(kind, description, "alarm");
            self.alarms.insert(kind, description);
        }
    }

    /// Returns whether `peer`, which sent `history_ids`, can have this replica's history. Raises an alarm otherwise.
    pub fn check_history(&mut self, peer: ReplicaId, history_ids: &[u8]) -> bool {
        const ALARM_KIND: &str = "history_mismatch";
        let Some(region) = self.replicator.get_table().find_diverged_region(history_ids) else { return true };
        if !self.alarms.contains_key(ALARM_KIND) {
            let description = format!(
                "replica {:?} has another history of region {:?}, and its messages are dropped: one of the two \
                 histories was started from copies of newly initialized data directories",
                self.catalog.get_member(peer).name,
                self.catalog.get_regions()[usize::from(region.0)]
            );
            self.raise_alarm(ALARM_KIND, description);
        }
        false
    }

    /// Returns a frontier that covers everything in the store.
    pub fn get_visible_frontier(&self) -> Frontier {
        let mut frontier = self.replicator.get_table().get_frontier();
        if !self.ahead.is_empty() {
            frontier.join(&self.ahead);
        }
        frontier
    }

    pub fn get_snapshot_position(&self) -> SnapshotPosition {
        assert!(!self.is_installing, "a snapshot started during the installation of a state delta");
        SnapshotPosition {
            streams: self.replicator.get_table().get_streams().to_vec(),
            visible: self.get_visible_frontier(),
        }
    }

    /// Call before the first chunk of the snapshot at `position` is installed.
    pub fn begin_install(&mut self, position: &SnapshotPosition) {
        self.ahead.join(&position.visible);
        self.token = None;
        self.is_installing = true;
    }

    /// Call after the last chunk is installed.
    pub fn finish_install(&mut self, position: &SnapshotPosition, adopted: RegionSet) {
        self.replicator.adopt_streams(&position.streams, adopted);
        self.is_installing = false;
        self.propagate_frontier();
    }

    pub fn get_token(&mut self) -> Arc<SessionToken> {
        let version = self.get_table_version();
        if let Some((_, token)) = self.token.as_ref().filter(|cached| cached.0 == version) {
            return token.clone();
        }
        let token = Arc::new(SessionToken {
            cluster_id: self.cluster_id,
            // A state delta brings only a part of what `ahead` stands for, so this state does not cover such a token.
            issuer: if self.ahead.is_empty() { self.issuer } else { 0 },
            catalog_version: self.catalog.get_version(),
            frontier: self.get_visible_frontier(),
        });
        self.token = Some((version, token.clone()));
        token
    }

    /// Joins the next committed batches into the store. Unless `is_yielding`, a replica that is falling behind joins more
    /// at once, and so spends less of its time on other work.
    pub fn apply_entries(&mut self, is_yielding: bool) {
        let version = self.get_table_version();
        let mut batches = Vec::new();
        let max_bytes = APPLY_BYTES_PER_TURN * if self.replicator.is_falling_behind() && !is_yielding { 4 } else { 1 };
        self.replicator.apply_entries(max_bytes, |region, entry| match entry {
            Entry::Batch(batch) if !batch.payload.is_empty() => batches.push((region, batch)),
            _ => {}
        });
        if self.get_table_version() == version {
            return;
        }
        let deltas: Vec<Delta<'_>> = batches
            .iter()
            .map(|(region, batch)| Delta { region: *region, timestamp: batch.timestamp, payload: &batch.payload })
            .collect();
        // Every payload was built by a replica and checksummed since. Skipping one would serve a state with a hole.
        self.store.apply_deltas(&deltas).expect("a committed batch is malformed");
        self.propagate_frontier();
    }

    /// Returns the global finality watermark, and that of each region.
    pub fn get_finality_watermarks(&self) -> (Timestamp, Vec<Timestamp>) {
        let table = self.replicator.get_table();
        let regions = self.replicator.get_membership().list_regions();
        let regional = regions.map(|region| table.get_lowest_marks(Scope::Regional, region).watermark);
        (table.get_lowest_marks(Scope::Global, self.region).watermark, regional.collect())
    }

    /// Updates everything that is derived from the stream table.
    fn propagate_frontier(&mut self) {
        let (global, regional) = self.get_finality_watermarks();
        self.store.advance_finality(global, &regional);
        let table = self.replicator.get_table();
        self.ahead.retain(|stream, sequence| table.get_sequence(stream) < sequence);
        self.catalog.apply_due_activations(&mut self.store, |frontier| table.dominates(frontier));
    }

    /// Applies the changes beyond the current version in `changes`, which starts at genesis.
    pub fn extend_catalog(&mut self, changes: Vec<CatalogChange>) {
        changes
            .into_iter()
            .skip(self.catalog.get_version() as usize)
            .for_each(|change| self.apply_catalog_change(change));
    }

    /// Applies the catalog changes that have become final here.
    pub fn learn_final_changes(&mut self) {
        while let Some(change) = read_final_change(&mut self.store, self.catalog.get_version() + 1) {
            self.apply_catalog_change(change);
        }
    }

    fn apply_catalog_change(&mut self, change: CatalogChange) {
        let added_members = self.catalog.apply_change(change, &mut self.store);
        tracing::info!(version = self.catalog.get_version(), "applied a catalog change");
        if !added_members.is_empty() {
            self.replicator.add_members(added_members.iter().map(|(region, group)| (*region, group.as_str())));
            self.announce_members();
        }
        self.token = None;
        self.propagate_frontier();
    }

    /// Writes the catalog to the log, ahead of the first record that needs it.
    fn append_catalog_record(&mut self) {
        self.logged_catalog_version = self.catalog.get_version();
        let payload = LogPayload::Catalog(self.catalog.get_changes().to_vec());
        self.outputs.push_back(Output::Log(LogCommand(LogAction::Append { payload, ticket: 0 })));
    }

    pub fn announce_members(&mut self) {
        let membership = self.replicator.get_membership();
        let members = self.catalog.get_members().iter().zip(0..);
        let members =
            members.map(|(member, index)| membership.is_member(ReplicaId(index)).then(|| member.clone())).collect();
        self.outputs.push_back(Output::Members(members));
    }

    pub fn send_response(&mut self, id: RequestId, body: ResponseBody) {
        let token = self.get_token();
        self.outputs.push_back(Output::Response { id, response: Response { body, token } });
    }

    pub fn send_admin_response(&mut self, id: RequestId, response: Result<AdminResponse, CommandError>) {
        self.outputs.push_back(Output::AdminResponse { id, response });
    }

    pub fn send_message(&mut self, destination: ReplicaId, message: PeerMessage) {
        self.multicast_message(vec![destination], &message);
    }

    pub fn multicast_message(&mut self, destinations: Vec<ReplicaId>, message: &PeerMessage) {
        let history_ids = self.replicator.get_table().get_history_ids();
        let encoded = message.encode(MessageHeader { catalog_version: self.catalog.get_version(), history_ids });
        self.counters.peer_bytes_sent += (encoded.len() * destinations.len()) as u64;
        self.outputs.push_back(Output::Send { destinations, lane: message.get_lane(), message: encoded });
    }

    /// Moves the replicator's outputs to the output queue.
    pub fn collect_outputs(&mut self) {
        while let Some(output) = self.replicator.poll_output() {
            match output {
                replication::Output::Send { destinations, message } => {
                    self.multicast_message(destinations, &PeerMessage::Replication(message))
                }
                replication::Output::Write { record, ticket } => {
                    if self.logged_catalog_version < self.catalog.get_version() {
                        self.append_catalog_record();
                    }
                    let payload = LogPayload::Replication { catalog_version: self.catalog.get_version(), record };
                    self.outputs.push_back(Output::Log(LogCommand(LogAction::Append { payload, ticket })));
                }
                replication::Output::Truncate { frontier } => {
                    self.outputs.push_back(Output::Log(LogCommand(LogAction::Truncate(frontier))))
                }
                replication::Output::MembershipChanged => self.announce_members(),
            }
        }
    }
}
