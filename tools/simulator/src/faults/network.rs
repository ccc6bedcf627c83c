//! The faults of the network.

use super::{Action, FaultInjector, FaultKind};
use crate::cluster::{Cluster, Link, NarrowLinks, NodeIndex, TcpLoss, list_links, list_two_way_links};
use crate::time::{MILLISECOND, Micros, SECOND};

impl FaultInjector {
    pub fn inject_network_fault(&mut self, cluster: &mut Cluster, kind: FaultKind, node: NodeIndex, duration: Micros) {
        let site = cluster.get_site(node);
        let conditions = &mut cluster.network.conditions;
        match kind {
            FaultKind::Loss => conditions.loss_percent = self.random.draw_logarithmic(1..=60) as u32,
            FaultKind::Duplication => conditions.duplicate_percent = self.random.draw_logarithmic(1..=40) as u32,
            FaultKind::Reordering => {
                conditions.reorder_percent = self.random.draw_logarithmic(1..=80) as u32;
                conditions.max_reorder_delay = self.random.draw_logarithmic(MILLISECOND..=3 * SECOND);
            }
            FaultKind::PacketLoss => {
                let probability = self.random.draw_logarithmic(1..=300) as f64 / 1e3;
                conditions.packet_loss =
                    Some(TcpLoss { probability, packet_bytes: self.random.choose_item(&[100, 1400]) });
            }
            FaultKind::DatagramReordering => {
                conditions.max_datagram_jitter = self.random.draw_logarithmic(MILLISECOND..=500 * MILLISECOND);
            }
            FaultKind::NarrowLink => {
                let source_site = self.choose_other_site(cluster, site).filter(|_| self.random.draw_percent(60));
                let bytes_per_second = self.random.draw_logarithmic(100..=50_000);
                let narrow_links = NarrowLinks { source_site, destination_site: site, bytes_per_second };
                cluster.trace_phase(|| format!("{narrow_links:?}"));
                cluster.network.conditions.narrow_links = Some(narrow_links);
            }
            FaultKind::ConnectionReset => {
                let peer = self.choose_node(cluster);
                return if peer != node {
                    cluster.send_reset(peer, node)
                };
            }
            FaultKind::Stall => {
                let (links, end) = (self.draw_partition(cluster), self.phase_end.min(cluster.get_time() + duration));
                cluster.trace_phase(|| format!("stall {links:?}"));
                return cluster.network.stall_links(&links, end);
            }
            FaultKind::FlappingPartition => {
                let links = self.draw_partition(cluster);
                let period = self.random.draw_logarithmic(20 * MILLISECOND..=2 * SECOND);
                for index in 0..self.random.draw_range(2..=8) {
                    let action =
                        Action::CutLinks { links: links.clone(), duration: self.random.draw_range(1..=period) };
                    self.schedule_action(cluster, index * period, action);
                }
                return;
            }
            _ => {
                let links = self.draw_cut(cluster, kind, node);
                return self.cut_links(cluster, links, duration);
            }
        }
        self.schedule_action(cluster, 2 * duration, Action::ResetConditions);
    }

    pub(super) fn cut_links(&mut self, cluster: &mut Cluster, links: Vec<Link>, duration: Micros) {
        cluster.trace_phase(|| format!("cut {links:?}"));
        cluster.network.cut_links(&links);
        self.schedule_action(cluster, duration, Action::RestoreLinks(links));
    }

    fn choose_other_site(&mut self, cluster: &Cluster, site: usize) -> Option<usize> {
        self.random.choose_from(cluster.list_nodes().map(|node| cluster.get_site(node)).filter(|&other| other != site))
    }

    fn draw_cut(&mut self, cluster: &Cluster, kind: FaultKind, node: NodeIndex) -> Vec<Link> {
        let nodes: Vec<_> = cluster.list_nodes().collect();
        let mut links = list_links(&nodes, &nodes);
        let region = cluster.get_region(node);
        match kind {
            FaultKind::Isolation => return self.draw_isolation(cluster, node),
            FaultKind::Partition => return self.draw_partition(cluster),
            FaultKind::RegionSplit => return self.draw_region_split(cluster, region),
            FaultKind::SiteLinkCut => {
                let sites = [Some(cluster.get_site(node)), self.choose_other_site(cluster, cluster.get_site(node))];
                let [left, right] = sites.map(|site| {
                    Vec::from_iter(cluster.list_nodes().filter(|&node| Some(cluster.get_site(node)) == site))
                });
                return self.draw_directions(&left, &right);
            }
            FaultKind::LinkCuts => {
                let cut_percent = self.random.draw_range(10..=50) as u32;
                links.retain(|_| self.random.draw_percent(cut_percent));
            }
            FaultKind::RegionCut => {
                links.retain(|link| (cluster.get_region(link.0) == region) != (cluster.get_region(link.1) == region));
            }
            FaultKind::AllRegionsCut => links.retain(|link| cluster.get_region(link.0) != cluster.get_region(link.1)),
            _ => unreachable!("{kind:?} cuts no link"),
        }
        links
    }

    /// Splits the nodes at random. A side may be empty.
    pub(super) fn draw_sides(&mut self, cluster: &Cluster) -> [Vec<NodeIndex>; 2] {
        cluster.list_nodes().partition(|_| self.random.draw_percent(50)).into()
    }

    fn draw_directions(&mut self, left: &[NodeIndex], right: &[NodeIndex]) -> Vec<Link> {
        match self.random.draw_range(0..=3) {
            0 => list_links(left, right),
            1 => list_links(right, left),
            _ => list_two_way_links(left, right),
        }
    }

    fn draw_partition(&mut self, cluster: &Cluster) -> Vec<Link> {
        let [left, right] = self.draw_sides(cluster);
        self.draw_directions(&left, &right)
    }

    pub fn draw_two_way_partition(&mut self, cluster: &Cluster) -> Vec<Link> {
        let [left, right] = self.draw_sides(cluster);
        list_two_way_links(&left, &right)
    }

    pub(super) fn draw_isolation(&mut self, cluster: &Cluster, node: NodeIndex) -> Vec<Link> {
        self.draw_directions(&[node], &Vec::from_iter(cluster.list_nodes().filter(|&peer| peer != node)))
    }

    /// Consecutive nodes of a region are in different failure groups, so a half with two of them can commit. Each half
    /// keeps or loses its links to the other regions.
    fn draw_region_split(&mut self, cluster: &Cluster, region: usize) -> Vec<Link> {
        let members = cluster.list_region_nodes(region);
        let (left, right) = members.split_at(members.len() / 2);
        let outside: Vec<_> = cluster.list_nodes().filter(|&node| cluster.get_region(node) != region).collect();
        let mut links = list_two_way_links(left, right);
        for half in [left, right] {
            if self.random.draw_percent(60) {
                links.extend(list_two_way_links(half, &outside));
            }
        }
        links
    }
}
