//! Tells the replicas of other regions which updates this one refuses for lack of memory. They use it only for their status.

use std::collections::BTreeMap;

use latchdb_command::ReplicaId;
use serde::{Deserialize, Serialize};

use super::Replicator;
use crate::clock::Micros;
use crate::message::Message;

const ANNOUNCEMENT_WIRE_VERSION: u16 = 8;

/// The keyspaces that cannot grow at a replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum FullKeyspaces {
    Bulk,
    All,
}

#[derive(Default)]
pub(super) struct MemoryLimits {
    own: Option<FullKeyspaces>,
    /// The last announcement of each peer, and the time of the probe that it has answered.
    announcements: BTreeMap<ReplicaId, (FullKeyspaces, Micros)>,
}

impl MemoryLimits {
    pub fn handle_announcement(&mut self, peer: ReplicaId, probed_at: Micros, keyspaces: FullKeyspaces) {
        self.announcements.insert(peer, (keyspaces, probed_at));
    }

    /// An announcement precedes its reply, so one for another probe is outdated.
    pub fn handle_probe_reply(&mut self, peer: ReplicaId, probed_at: Micros) {
        if self.announcements.get(&peer).is_some_and(|announcement| announcement.1 != probed_at) {
            self.announcements.remove(&peer);
        }
    }
}

impl Replicator {
    pub fn set_full_keyspaces(&mut self, keyspaces: Option<FullKeyspaces>) {
        self.memory_limits.own = keyspaces;
    }

    /// `peer` is of another region.
    pub fn find_full_keyspaces(&self, peer: ReplicaId) -> Option<FullKeyspaces> {
        self.memory_limits.announcements.get(&peer).map(|announcement| announcement.0)
    }

    pub(super) fn announce_memory_limit(&mut self, prober: ReplicaId, probed_at: Micros) {
        if let Some(keyspaces) = self.memory_limits.own
            && !self.view.is_local(prober)
            && self.get_wire_version() >= ANNOUNCEMENT_WIRE_VERSION
        {
            self.outbox.send_message(prober, Message::AnnounceMemoryLimit { probed_at, keyspaces });
        }
    }
}
