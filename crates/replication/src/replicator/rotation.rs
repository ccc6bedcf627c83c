//! Replaces an incarnation whose streams could not reveal a rollback of the disk.
//!
//! That takes a `ProcessTag` which no earlier copy of the disk has. A process has none if it could not store one, or has
//! used up its spare tags on failed writes. That of a shutdown record is in every copy from after the stop.
//!
//! A new incarnation ends the streams of the old one, so it is taken only
//! while their holders work. One may have failed unnoticed, so the process still counts in a quorum of two on their `Close`.
//! Until then, the process tells its region that no member is safe to restart.

use std::collections::BTreeMap;

use latchdb_command::ReplicaId;
use latchdb_stream::{Holder, ProcessTag};
use rand::RngExt;

use super::Replicator;
use crate::clock::{Micros, SECOND};
use crate::failure_detection::health::RECOVERY_PERIOD;
use crate::message::Message;

/// Separates the rotations of two failure groups, so that the streams of the first are closed before the second.
const ROTATION_INTERVAL: Micros = SECOND;

#[derive(Default)]
pub(super) struct IncarnationRotation {
    /// Since when a rotation has been needed and possible.
    possible_since: Option<Micros>,
    /// The result of `compute_rotation_rank` since then.
    rank: u64,
    /// The tag of the next incarnation, until the caller has tried to store it.
    pub unstored_tag: Option<ProcessTag>,
    /// The last incarnation for which each peer has announced a rotation, and when.
    announcements: BTreeMap<ReplicaId, (u64, Micros)>,
}

impl Replicator {
    fn needs_rotation(&self) -> bool {
        self.voting.needs_rotation(&self.view.status)
            // The first sync of the log may write the same file.
            && self.outbox.get_sync_progress().1 > 0
    }

    fn is_rotation_due(&self) -> bool {
        let view = &self.view;
        let is_working = |replica: ReplicaId| {
            view.get_live_status(replica)
                .is_some_and(|status| status.can_vote && status.has_two_copies && !status.is_leaving)
        };
        self.needs_rotation()
            && is_working(view.replica)
            && view.membership.is_majority(view.region, |member| member != view.replica && is_working(member))
            && self.closer.list_open_streams().flat_map(|open| open.list_replicas()).all(is_working)
    }

    /// Call it before the reply to a probe of `peer`. A rotation that the members cannot enable blocks no restart.
    pub(super) fn announce_rotation(&mut self, peer: ReplicaId) {
        let view = &self.view;
        let is_other_member = |member| member != view.replica && view.membership.is_member(member);
        if self.needs_rotation()
            && view.status.can_vote
            && view.is_local(peer)
            && view.membership.is_majority(view.region, is_other_member)
        {
            self.outbox.send_message(peer, Message::AnnounceRotation { incarnation: view.status.incarnation });
        }
    }

    pub(super) fn handle_rotation_announcement(&mut self, peer: ReplicaId, incarnation: u64) {
        if self.view.is_local(peer) {
            self.rotation.announcements.insert(peer, (incarnation, self.view.now));
        }
    }

    /// Returns a peer that has yet to rotate its incarnation, which it may not do without this replica.
    pub fn find_rotating_peer(&self) -> Option<ReplicaId> {
        self.list_rotating_peers().next()
    }

    /// Returns the number of failure groups that rotate before this one. Without announcements, each lower one may.
    fn compute_rotation_rank(&self) -> u64 {
        let get_group = |replica| self.view.membership.get_failure_group(replica);
        let is_rotating = |group| self.list_rotating_peers().any(|peer| get_group(peer) == group);
        (0..get_group(self.view.replica)).filter(|&group| is_rotating(group)).count() as u64
    }

    fn list_rotating_peers(&self) -> impl Iterator<Item = ReplicaId> {
        self.rotation.announcements.iter().filter_map(|(&replica, &(incarnation, announced_at))| {
            let is_recent = self.view.now < announced_at + RECOVERY_PERIOD;
            (is_recent && self.view.is_running(Holder { replica, incarnation })).then_some(replica)
        })
    }

    pub(super) fn begin_rotation(&mut self) {
        let (now, is_due) = (self.view.now, self.rotation.unstored_tag.is_none() && self.is_rotation_due());
        let rank = if is_due { self.compute_rotation_rank() } else { 0 };
        let has_same_rank = std::mem::replace(&mut self.rotation.rank, rank) == rank;
        self.rotation.possible_since =
            is_due.then(|| self.rotation.possible_since.filter(|_| has_same_rank).unwrap_or(now));
        if self.rotation.possible_since.is_some_and(|since| now >= since + (rank + 1) * ROTATION_INTERVAL) {
            self.rotation.unstored_tag = Some(ProcessTag::from_random_bits(self.random.random()));
        }
    }

    pub(super) fn finish_rotation(&mut self, is_tag_stored: bool) {
        if let Some(tag) = self.rotation.unstored_tag.take().filter(|_| is_tag_stored && self.is_rotation_due()) {
            self.disk.history.add_process(tag);
            self.origin.abandon_stream();
            self.view.last_rotation = Some(self.voting.rotate_incarnation(&mut self.view.status, tag));
            self.outbox.multicast_message(self.view.list_local_peers().collect(), Message::RequestProbe);
        }
    }
}
