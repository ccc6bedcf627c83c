//! Keeps dialing, during a partition, the connections that its repair will need.
//!
//! The request, the offer and the first request for chunks would otherwise each open a connection in turn, for two
//! round trips each. These connections all open at the heal, together with the one whose gossip reports it.

use latchdb_command::{RegionId, RegionSet, ReplicaId};
use latchdb_replication::Micros;

use crate::host::Host;
use crate::message::DeltaMessage;
use crate::selection::{find_shared_source, predict_sources};
use crate::timing::ROUND_TRIP;

/// The members of a larger region are dialed only if it has been reached before.
const MAX_UNREACHED_MEMBER_COUNT: usize = 64;

#[derive(Default)]
pub(crate) struct KeepaliveSender {
    next_send_at: Micros,
    /// The regions that this process has reached. Any other may not have started, and would refuse every connection.
    reached_regions: RegionSet,
}

impl KeepaliveSender {
    pub fn run_timers(&mut self, host: &mut impl Host) {
        // A region that has yet to answer the first probes is not cut off.
        if host.get_time() < self.next_send_at || !host.get_replicator().has_probed_peers() {
            return;
        }
        // The transport dials only while a message is queued, and discards the queue after each failed attempt.
        self.next_send_at = host.get_time() + ROUND_TRIP;
        let (membership, own_region) = (host.get_membership(), host.get_region());
        let (mut sources, mut receivers) = (Vec::new(), Vec::new());
        let is_reachable = |member: &ReplicaId| host.get_replicator().is_reachable(*member) == Some(true);
        let is_cut_off = |region: &RegionId| {
            *region != own_region && !membership.get_region_members(*region).iter().any(is_reachable)
        };
        let regions = Vec::from_iter(membership.list_regions().filter(is_cut_off));
        let reachable_regions = membership.list_regions().filter(|region| !regions.contains(region));
        self.reached_regions = self.reached_regions.union(reachable_regions.collect());
        for &region in &regions {
            sources.extend(find_shared_source(membership, region, own_region, 0));
            let may_dial_members = self.reached_regions.contains(region)
                || membership.get_region_members(region).len() <= MAX_UNREACHED_MEMBER_COUNT;
            if may_dial_members && predict_sources(host, region, regions.len()).contains(&host.get_id()) {
                receivers.extend(membership.get_region_members(region));
            }
        }
        host.multicast_message(sources, DeltaMessage::Keepalive { is_bulk: false });
        host.multicast_message(receivers, DeltaMessage::Keepalive { is_bulk: true });
    }
}
