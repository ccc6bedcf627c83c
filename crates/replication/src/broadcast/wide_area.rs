//! What a hub and a relay do about a link between regions that is cut or narrow.
//!
//! As a link runs short, the transport first stops repair and the second copy. If one copy does not fit either, the first hub
//! takes a detour. If there is none, or its second link is narrow too, the hub makes the origins refuse bulk updates.

use std::collections::BTreeMap;

use latchdb_command::{RegionId, RegionSet, ReplicaId};
use latchdb_stream::{Entry, Membership};

use crate::broadcast::backpressure::{Backpressure, LinkBacklog, MAX_PAUSE};
use crate::broadcast::detour::{DETOUR_WIRE_VERSION, Detours, RemoteRegion};
use crate::broadcast::grid::HUB_COUNT;
use crate::broadcast::recent_frames::RecentFrames;
use crate::broadcast::router::Multicast;
use crate::clock::{MILLISECOND, Micros, SECOND};
use crate::message::{Hop, Message, NarrowLinkReport};
use crate::view::ClusterView;

/// The interval of the reports of a narrow link that ask for no pause.
const REPORT_INTERVAL: Micros = 200 * MILLISECOND;
const REPORT_LIFETIME: Micros = 3 * REPORT_INTERVAL;
const DELIVERY_LIFETIME: Micros = 300 * MILLISECOND;
/// A detour that was too narrow is tried again after this long, because each attempt delays the frames of the third region.
const TRANSIT_RETRY_DELAY: Micros = 60 * SECOND;

/// It is empty while the wire version has no detours.
#[derive(Default)]
pub(crate) struct WideAreaRoutes {
    /// Nearest first.
    remote_regions: Vec<RemoteRegion>,
    /// The other origins, hubs and relays of this region. `None` while the wire version has no reports.
    report_receivers: Option<Vec<ReplicaId>>,
}

impl WideAreaRoutes {
    pub fn new(view: &ClusterView, wire_version: u16, hubs: &[ReplicaId], remote_regions: Vec<RemoteRegion>) -> Self {
        if wire_version < DETOUR_WIRE_VERSION {
            return WideAreaRoutes::default();
        }
        let report_receivers = hubs.contains(&view.replica).then(|| {
            let is_origin = |&peer: &ReplicaId| view.get_live_status(peer).is_some_and(|status| status.role.is_origin);
            let roots = view.membership.list_regions().map(|source| view.get_grid().rank_roots(source));
            let mut peers = Vec::from_iter(view.list_local_peers().filter(is_origin).chain(hubs.iter().copied()));
            peers.extend(roots.flat_map(|roots| roots.into_iter().take(HUB_COUNT)));
            peers.sort_unstable();
            peers.dedup();
            peers.retain(|&peer| peer != view.replica && view.is_live(peer));
            peers
        });
        WideAreaRoutes { remote_regions, report_receivers }
    }
}

#[derive(Default)]
pub(crate) struct WideAreaLinks {
    pub routes: WideAreaRoutes,
    pub backpressure: Backpressure,
    recent_frames: RecentFrames,
    /// When a hub of this region has last reported each region's link as narrow.
    report_times: BTreeMap<RegionId, Micros>,
    /// The capacity in the last of those reports.
    reported_bytes_per_second: u64,
    /// When each third region has last reported that it has no room for a detour.
    transit_report_times: BTreeMap<RegionId, Micros>,
    /// When the link to each region has last dropped a second copy. A second hub passes a detour on as such a copy.
    pub drop_times: BTreeMap<RegionId, Micros>,
    next_report_at: Micros,
    next_transit_report_at: Micros,
    pub bulk_paused_until: Micros,
    /// When each relay has last received frames on a congested path.
    pub delivery_times: BTreeMap<ReplicaId, Micros>,
}

fn select_recent(times: &BTreeMap<RegionId, Micros>, now: Micros, lifetime: Micros) -> RegionSet {
    times.iter().filter(|&(_, &time)| now < time + lifetime).map(|(&region, _)| region).collect()
}

impl WideAreaLinks {
    fn get_detours(&self, now: Micros) -> Detours<'_> {
        Detours {
            regions: &self.routes.remote_regions,
            narrow_regions: self.backpressure.list_narrow_regions(now),
            full_transits: select_recent(&self.transit_report_times, now, TRANSIT_RETRY_DELAY),
        }
    }

    /// Returns the regions whose link this replica or a hub of its region has found narrow.
    fn list_narrow_regions(&self, now: Micros) -> RegionSet {
        self.backpressure.list_narrow_regions(now).union(select_recent(&self.report_times, now, REPORT_LIFETIME))
    }

    /// Returns the bytes a second of the link to `region`, if that is narrow.
    pub fn find_narrow_capacity(&self, now: Micros, region: RegionId) -> Option<u64> {
        let reported = self.list_narrow_regions(now).contains(region).then_some(self.reported_bytes_per_second);
        self.backpressure.find_narrow_capacity(now, region).or(reported)
    }

    pub fn list_detours(&self, now: Micros, hub_index: usize) -> Vec<[ReplicaId; 2]> {
        self.get_detours(now).list_detours(hub_index)
    }

    /// Returns the relays whose probes are late or lost only because their path is congested. Frames to another relay would take
    /// the same path, on a new connection that does not yield.
    pub fn list_congested_relays(&self, now: Micros) -> Vec<ReplicaId> {
        let recent = self.delivery_times.iter().filter(|&(_, &time)| now < time + DELIVERY_LIFETIME);
        recent.map(|(&relay, _)| relay).collect()
    }

    pub fn expire_frames(&mut self, now: Micros) {
        self.recent_frames.expire_frames(now);
    }

    /// Returns whether the frames to `region` also take a detour.
    pub fn record_backlog(&mut self, now: Micros, region: RegionId, backlog: LinkBacklog) -> bool {
        self.backpressure.record_backlog(now, region, backlog);
        let is_hub = self.routes.report_receivers.is_some();
        is_hub && self.get_detours(now).find_transit(0).is_some_and(|(_, targets)| targets.contains(region))
    }

    /// Handles a `Message::ReportNarrowLink` of a member of `source_region`, which is `None` for this replica's own.
    pub fn handle_report(
        &mut self,
        now: Micros,
        source_region: Option<RegionId>,
        NarrowLinkReport { regions, pause, bytes_per_second }: NarrowLinkReport,
    ) {
        match source_region {
            Some(transit) => _ = self.transit_report_times.insert(transit, now),
            None => {
                self.report_times.extend(regions.iter().map(|region| (region, now)));
                self.reported_bytes_per_second = bytes_per_second;
                self.bulk_paused_until = self.bulk_paused_until.max(now + pause.min(MAX_PAUSE));
            }
        }
    }

    /// Returns the hops of a frame of the hub `hub_index` to `relays`.
    pub fn route_hub_frame(
        &self,
        now: Micros,
        membership: &Membership,
        hub_index: u8,
        mut relays: Vec<ReplicaId>,
    ) -> [(Vec<ReplicaId>, Hop); 2] {
        let mut transit_hop = (Vec::new(), Hop::Direct);
        if let Some((transit, targets)) = self.get_detours(now).find_transit(hub_index.into()) {
            relays.retain(|&relay| relay != transit);
            transit_hop = (vec![transit], Hop::Transit { hub_index, targets });
        }
        if hub_index > 0 {
            let narrow_regions = self.list_narrow_regions(now);
            relays.retain(|&relay| !narrow_regions.contains(membership.get_region(relay)));
        }
        [transit_hop, (relays, Hop::Relay(hub_index))]
    }

    /// Call it for each frame of the first hub, whose interval is `tick`. Returns the report that is due.
    pub fn record_hub_frame(&mut self, now: Micros, tick: Micros, entries: &[Entry]) -> Option<Multicast> {
        self.backpressure.record_frame(now, entries);
        let detours = self.get_detours(now);
        let regions = Some(detours.narrow_regions).filter(|regions| !regions.is_empty())?;
        let receivers = self.routes.report_receivers.as_ref()?;
        let direct = regions.difference(detours.find_transit(0).map_or(RegionSet(0), |(_, targets)| targets));
        let pause = direct.iter().map(|region| self.backpressure.get_pause(now, region)).max().unwrap_or(0);
        // A pause is renewed at the last tick before its end.
        let is_pause_due = pause > 0 && self.bulk_paused_until < now + pause.min(2 * tick);
        if !is_pause_due && now < self.next_report_at {
            return None;
        }
        (self.next_report_at, self.bulk_paused_until) =
            (now + REPORT_INTERVAL, self.bulk_paused_until.max(now + pause));
        let bytes_per_second = regions.iter().filter_map(|region| self.find_narrow_capacity(now, region)).min()?;
        let report = NarrowLinkReport { regions, pause, bytes_per_second };
        (!receivers.is_empty()).then(|| (receivers.clone(), Message::ReportNarrowLink(report)))
    }

    /// Call it for each frame that `hub` has sent directly. Returns the messages that pass it on to `targets`.
    pub fn route_relay_frame(
        &mut self,
        now: Micros,
        (hub, region, hub_index): (ReplicaId, RegionId, u8),
        entries: &[Entry],
        targets: RegionSet,
    ) -> Vec<Multicast> {
        if self.routes.remote_regions.len() < 2 {
            return Vec::new();
        }
        let targets = self.get_detours(now).select_reachable(targets);
        let regions = targets.intersection(self.list_narrow_regions(now).union(select_recent(
            &self.drop_times,
            now,
            REPORT_LIFETIME,
        )));
        // The earlier frames would only lengthen the backlog of a narrow link.
        let skipped_count = |frames: &[_]| if regions.is_empty() { 0 } else { frames.len().saturating_sub(1) };
        let mut frames = self.recent_frames.insert_frame(now, (region, hub_index), entries, targets);
        frames.drain(..skipped_count(&frames));
        let mut messages = Vec::from_iter(frames.into_iter().map(|(targets, entries)| {
            let relays = self.get_detours(now).list_target_relays(targets, hub_index.into());
            (relays, Message::Frame { hop: Hop::Detour { hub_index, region }, entries, commit: None })
        }));
        if !regions.is_empty() && hub_index == 0 && now >= self.next_transit_report_at {
            self.next_transit_report_at = now + REPORT_INTERVAL / 4;
            messages.push((
                vec![hub],
                Message::ReportNarrowLink(NarrowLinkReport { regions, pause: 0, bytes_per_second: 0 }),
            ));
        }
        messages
    }
}
