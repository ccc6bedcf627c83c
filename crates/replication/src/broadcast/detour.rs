//! Chooses the third region through which a hub's frames go while the direct link is cut, or cannot carry one copy.
//!
//! The hub marks the frame that it sends to that region anyway, so a detour to a region that is dark costs nothing. It keeps
//! sending directly too, and the first copy counts.

use latchdb_command::{RegionId, RegionSet, ReplicaId};

use crate::broadcast::grid::HUB_COUNT;
use crate::clock::Micros;
use crate::failure_detection::health::Health;
use crate::view::ClusterView;

/// The wire version that introduces `Hop::Transit`, `Hop::Detour` and `Message::ReportNarrowLink`.
pub(crate) const DETOUR_WIRE_VERSION: u16 = 8;

/// Another ordinary region.
pub(crate) struct RemoteRegion {
    region: RegionId,
    /// By hub index.
    relays: [ReplicaId; HUB_COUNT],
    is_reachable: bool,
}

/// Returns the region of each of `relay_pairs`, nearest first.
pub(crate) fn list_remote_regions(
    view: &ClusterView,
    relay_pairs: &[Vec<ReplicaId>],
    rate_relay: impl Fn(ReplicaId) -> Health,
) -> Vec<RemoteRegion> {
    let mut regions = Vec::from_iter(relay_pairs.iter().map(|pair| RemoteRegion {
        region: view.membership.get_region(pair[0]),
        relays: [pair[0], pair[1]],
        is_reachable: pair.iter().any(|&relay| rate_relay(relay) != Health::Unreachable),
    }));
    regions.sort_by_key(|remote| view.detector.get_base_round_trip(remote.relays[0]).unwrap_or(Micros::MAX));
    regions
}

pub(crate) struct Detours<'a> {
    pub regions: &'a [RemoteRegion],
    /// The regions whose direct link cannot carry one copy.
    pub narrow_regions: RegionSet,
    /// The regions that have reported a narrow link to a target.
    pub full_transits: RegionSet,
}

impl Detours<'_> {
    /// Returns the relay that passes the frames of the hub `hub_index` on, and the regions to which it does. Only the first hub
    /// avoids a narrow link.
    pub fn find_transit(&self, hub_index: usize) -> Option<(ReplicaId, RegionSet)> {
        let is_usable = |remote: &&RemoteRegion| remote.is_reachable && !self.narrow_regions.contains(remote.region);
        let cut: RegionSet =
            self.regions.iter().filter(|remote| !remote.is_reachable).map(|remote| remote.region).collect();
        let narrow =
            self.regions.iter().map(|remote| remote.region).collect::<RegionSet>().intersection(self.narrow_regions);
        let mut transits = self.regions.iter().filter(is_usable);
        if hub_index == 0
            && !narrow.is_empty()
            && let Some(transit) = transits.clone().find(|remote| !self.full_transits.contains(remote.region))
        {
            return Some((transit.relays[0], cut.union(narrow)));
        }
        // The link from the nearest region may be cut too, so the second hub uses the next one.
        let transit = transits
            .by_ref()
            .take(hub_index + 1)
            .last()
            .or_else(|| self.regions.iter().find(|remote| remote.is_reachable))?;
        (!cut.is_empty()).then_some((transit.relays[hub_index], cut))
    }

    /// Returns a relay of each region that has a detour, and one of the region through which that leads.
    pub fn list_detours(&self, hub_index: usize) -> Vec<[ReplicaId; 2]> {
        let Some((transit, targets)) = self.find_transit(hub_index) else { return Vec::new() };
        let regions = self.regions.iter().filter(|remote| targets.contains(remote.region));
        regions.map(|remote| [remote.relays[hub_index], transit]).collect()
    }

    /// Returns those of `targets` that this replica reaches.
    pub fn select_reachable(&self, targets: RegionSet) -> RegionSet {
        let reachable = self.regions.iter().filter(|remote| remote.is_reachable).map(|remote| remote.region);
        targets.intersection(reachable.collect())
    }

    /// Returns the relay for the hub `hub_index` in each of `targets`.
    pub fn list_target_relays(&self, targets: RegionSet, hub_index: usize) -> Vec<ReplicaId> {
        let regions = self.regions.iter().filter(|remote| targets.contains(remote.region));
        regions.map(|remote| remote.relays[hub_index]).collect()
    }
}
