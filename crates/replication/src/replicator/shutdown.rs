//! Hands over this replica's stream before it stops.

use std::collections::BTreeSet;

use latchdb_command::{ReplicaId, StreamId};
use latchdb_stream::{Descriptor, Holder, Record};

use super::Replicator;
use crate::clock::Micros;
use crate::commit::mirrors::can_mirror;
use crate::message::Message;
use crate::outbox::SyncTicket;

impl Replicator {
    /// Stops accepting updates and new streams to mirror, and lets the mirrors close this replica's stream.
    pub fn begin_shutdown(&mut self) {
        self.view.status.is_leaving = true;
        self.view.status.can_mirror = false;
        // A peer that stops next must know that this process is no witness.
        self.outbox.multicast_message(self.view.list_local_peers().collect(), Message::RequestProbe);
        self.begin_shutdown_record();
    }

    /// Whether this process must keep running, because streams or seals would otherwise wait for an absent replica.
    pub fn is_handover_pending(&self) -> bool {
        self.has_closable_own_stream() || self.is_shutdown_record_pending() || self.is_mirror_replacement_pending()
    }

    /// Whether an origin is about to replace a stream whose `Close` needs this process, since the other mirror is gone or stopping.
    fn is_mirror_replacement_pending(&self) -> bool {
        let (view, identity) = (&self.view, self.view.get_identity());
        let is_substitute = |peer, origin| {
            !view.membership.is_same_failure_group(peer, origin)
                && view.get_live_status(peer).is_some_and(|status| status.can_vote && status.can_mirror)
        };
        let is_staying = |process: Holder| {
            view.is_running(process) && view.get_live_status(process.replica).is_some_and(|status| !status.is_leaving)
        };
        self.closer.list_open_streams().any(|&Descriptor { holders: [origin, mirrors @ ..], .. }| {
            mirrors.contains(&identity)
                && !mirrors.into_iter().any(is_staying)
                && is_staying(origin)
                && (self.voting.has_resigned()
                    || view.list_local_peers().any(|peer| is_substitute(peer, origin.replica)))
        })
    }

    /// Whether a stream of this replica is open, and a mirror that is not leaving could close it now.
    fn has_closable_own_stream(&self) -> bool {
        let view = &self.view;
        let find_voter = |mirror: &Holder| view.get_live_status(mirror.replica).filter(|status| status.can_vote);
        let mut streams = self.closer.list_open_streams().copied().chain(self.origin.get_descriptor());
        streams.any(|Descriptor { holders: [origin, mirrors @ ..], .. }| {
            let has_quorum = mirrors.iter().any(|&mirror| view.is_running(mirror))
                || mirrors.iter().all(|mirror| find_voter(mirror).is_some());
            let has_proposer = mirrors.iter().filter_map(find_voter).any(|status| !status.is_leaving);
            origin.replica == view.replica && has_quorum && has_proposer
        })
    }

    /// Returns a holder whose state makes it unsafe to stop this replica: without it, their stream could not be closed, or
    /// not be replaced.
    pub fn find_restart_blocker(&self) -> Option<ReplicaId> {
        let view = &self.view;
        let has_slow_disk = |replica| view.get_live_status(replica).is_some_and(|status| status.role.has_slow_disk);
        let mut shared = self.closer.list_open_streams().filter(|open| open.find_holder(view.replica).is_some());
        shared.find_map(|open| {
            let others = open.holders.into_iter().filter(|holder| holder.replica != view.replica);
            let is_blocker = |holder: &Holder| {
                open.list_replicas().len() < 3
                    || !can_mirror(view, *holder)
                    || has_slow_disk(holder.replica)
                    || others.clone().any(|other| self.members.is_reported_unreachable(holder.replica, other.replica))
            };
            others.clone().find(is_blocker).map(|holder| holder.replica)
        })
    }

    /// Returns the members that hold an open stream together with this replica.
    pub fn list_stream_partners(&self) -> BTreeSet<ReplicaId> {
        let shared = self.closer.list_open_streams().filter(|open| open.find_holder(self.view.replica).is_some());
        let holders = shared.flat_map(Descriptor::list_replicas);
        holders.filter(|&holder| holder != self.view.replica && self.view.membership.is_member(holder)).collect()
    }

    /// Logs a record without content, whose sync shows that the disk works.
    pub fn write_probe_record(&mut self) -> SyncTicket {
        self.outbox.write_record(Record::Probe)
    }

    pub fn is_record_synced(&self, ticket: SyncTicket) -> bool {
        self.disk.is_log_working() && self.outbox.get_sync_progress().1 >= ticket
    }

    /// Returns an open stream of any region whose `Close` needs the vote of every member of the cluster.
    pub fn find_forced_close(&self) -> Option<StreamId> {
        let (table, membership) = (&self.view.table, &self.view.membership);
        let streams = table.list_regions().flat_map(|region| table.list_open_streams(region));
        let mut without_quorum = streams.filter(|open| {
            membership.get_region_members(open.region).is_empty()
                || open.descriptor.list_known_holders().filter(|holder| !membership.is_member(holder.replica)).count()
                    >= 2
        });
        let descriptor = without_quorum.next().map(|open| open.descriptor);
        descriptor.or_else(|| self.closer.list_forced_proposals().next()).map(|descriptor| descriptor.stream)
    }

    /// Returns a member of this region that does not answer. Its disk may be lost, which no audit would show yet.
    pub fn find_unreachable_peer(&self) -> Option<ReplicaId> {
        self.view.list_local_peers().find(|&peer| !self.view.is_live(peer))
    }

    /// Whether the other reachable members are a majority of this region.
    pub fn is_majority_without_self(&self) -> bool {
        let view = &self.view;
        view.membership.is_majority(view.region, |member| member != view.replica && view.is_live(member))
    }

    /// Returns the age of the oldest status that this replica has of a member of its region.
    pub fn get_peer_status_age(&self) -> Micros {
        let times = self.view.list_local_peers().map(|peer| self.view.detector.get_status_time(peer));
        times.min().map_or(0, |time| self.view.now.saturating_sub(time))
    }
}
