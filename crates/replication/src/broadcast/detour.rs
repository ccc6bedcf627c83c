//! Sends a hub's frames through a third region while the direct link is cut, or has no room for them.
//!
//! The hub marks the frame that it sends to that region anyway, so a detour to a region that is dark costs nothing. It keeps
//! sending directly too, and the first copy counts.

use std::collections::BTreeMap;

use latchdb_command::{RegionId, RegionSet, ReplicaId};

use crate::broadcast::grid::HUB_COUNT;
use crate::clock::{Micros, SECOND};
use crate::failure_detection::health::Health;
use crate::view::ClusterView;

/// The wire version that introduces `Hop::Transit` and `Hop::Detour`.
pub(crate) const DETOUR_WIRE_VERSION: u16 = 8;
/// A link counts as narrow for this long after it has dropped a frame.
const NARROW_DURATION: Micros = 3 * SECOND;

/// Another ordinary region.
pub(crate) struct RemoteRegion {
    region: RegionId,
    /// By hub index.
    relays: [ReplicaId; HUB_COUNT],
    is_reachable: bool,
}

/// Returns the region of each of `relay_pairs`, nearest first.
pub(crate) fn list_remote_regions(view: &ClusterView, relay_pairs: &[Vec<ReplicaId>]) -> Vec<RemoteRegion> {
    let mut regions = Vec::from_iter(relay_pairs.iter().map(|pair| RemoteRegion {
        region: view.membership.get_region(pair[0]),
        relays: [pair[0], pair[1]],
        is_reachable: pair.iter().any(|&relay| view.rate_peer(relay) != Health::Unreachable),
    }));
    regions.sort_by_key(|remote| view.detector.get_base_round_trip(remote.relays[0]).unwrap_or(Micros::MAX));
    regions
}

pub(crate) struct Detours<'a> {
    pub regions: &'a [RemoteRegion],
    /// When the link to each relay has last dropped a frame.
    pub drop_times: &'a BTreeMap<ReplicaId, Micros>,
}

impl Detours<'_> {
    /// Returns the relay that passes the frames of the hub `hub_index` on, and the regions to which it does.
    pub fn find_transit(&self, now: Micros, hub_index: usize) -> Option<(ReplicaId, RegionSet)> {
        let is_narrow = |relay| self.drop_times.get(&relay).is_some_and(|&time| now < time + NARROW_DURATION);
        let is_blocked = |remote: &&RemoteRegion| !remote.is_reachable || is_narrow(remote.relays[hub_index]);
        let targets: RegionSet = self.regions.iter().filter(is_blocked).map(|remote| remote.region).collect();
        // The link from the nearest region may be cut too, so the second hub then uses the next one.
        let rank = if self.regions.iter().all(|remote| remote.is_reachable) { 0 } else { hub_index };
        let transit = self.regions.iter().filter(|remote| !is_blocked(remote)).take(rank + 1).last()?;
        (!targets.is_empty()).then_some((transit.relays[hub_index], targets))
    }

    /// Returns a relay of each region that has a detour, and one of the region through which that leads.
    pub fn list_detours(&self, now: Micros, hub_index: usize) -> Vec<[ReplicaId; 2]> {
        let Some((transit, targets)) = self.find_transit(now, hub_index) else { return Vec::new() };
        let regions = self.regions.iter().filter(|remote| targets.contains(remote.region));
        regions.map(|remote| [remote.relays[hub_index], transit]).collect()
    }

    /// Returns the relay for the hub `hub_index` in each of `targets` that this replica reaches.
    pub fn list_target_relays(&self, targets: RegionSet, hub_index: usize) -> Vec<ReplicaId> {
        let reached = self.regions.iter().filter(|remote| remote.is_reachable && targets.contains(remote.region));
        reached.map(|remote| remote.relays[hub_index]).collect()
    }
}
