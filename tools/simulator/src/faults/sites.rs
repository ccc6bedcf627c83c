//! The faults of whole sites.

use super::{Action, FaultInjector};
use crate::cluster::{Cluster, NodeIndex, StopKind, list_links, list_two_way_links};
use crate::time::{MILLISECOND, Micros, SECOND};
use crate::violation::Violation;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SiteFault {
    /// The site neither reaches the others nor hears them.
    SilentCut,
    /// It hears the others, and does not reach them.
    OutboundCut,
    /// It reaches the others, and does not hear them.
    InboundCut,
    /// It is cut off from some of the other sites.
    PartialCut,
    FlappingCut,
    /// Its connections buffer every message, and deliver them afterwards.
    Stall,
    /// Its processes are paused.
    Freeze,
    PowerLoss,
    /// It is cut off together with a second site.
    Split,
    /// It is cut off, and a spanning member of another site restarts meanwhile.
    CutAndRestart,
}

impl SiteFault {
    pub const ALL: [SiteFault; 10] = {
        use SiteFault::*;
        [SilentCut, OutboundCut, InboundCut, PartialCut, FlappingCut, Stall, Freeze, PowerLoss, Split, CutAndRestart]
    };

    /// Whether the other sites must keep sealing. Two faults may delay a seal until the heal.
    pub fn is_single_fault(self) -> bool {
        !matches!(self, SiteFault::Split | SiteFault::CutAndRestart)
    }
}

impl FaultInjector {
    /// Injects `fault` at `site` for `duration`, or until `end_phase`.
    pub fn inject_site_fault(
        &mut self,
        cluster: &mut Cluster,
        fault: SiteFault,
        site: usize,
        duration: Micros,
    ) -> Result<(), Violation> {
        let [victims, others] = cluster.split_by_site(|other| other == site);
        cluster.trace_phase(|| format!("site fault {fault:?}, nodes {victims:?}"));
        let Some(other_site) = self.random.choose_from(others.iter().map(|&node| cluster.get_site(node))) else {
            return Ok(());
        };
        let cut = list_two_way_links(&victims, &others);
        match fault {
            SiteFault::SilentCut => self.cut_links(cluster, cut, duration),
            SiteFault::OutboundCut => self.cut_links(cluster, list_links(&victims, &others), duration),
            SiteFault::InboundCut => self.cut_links(cluster, list_links(&others, &victims), duration),
            SiteFault::PartialCut => {
                let site_bits = (self.random.draw_u64() | 1 << other_site) & !(1 << site);
                let [unreachable, _] = cluster.split_by_site(|other| site_bits >> other & 1 == 1);
                self.cut_links(cluster, list_two_way_links(&victims, &unreachable), duration);
            }
            SiteFault::FlappingCut => {
                let period = self.random.draw_logarithmic(200 * MILLISECOND..=4 * SECOND);
                for index in 0..duration.div_ceil(period).min(50) {
                    let action = Action::CutLinks { links: cut.clone(), duration: self.random.draw_range(1..=period) };
                    self.schedule_action(cluster, index * period, action);
                }
            }
            SiteFault::Stall => cluster.network.stall_links(&cut, self.phase_end.min(cluster.get_time() + duration)),
            SiteFault::Freeze => victims.into_iter().for_each(|node| cluster.pause_process(node, duration)),
            SiteFault::PowerLoss => {
                for node in victims {
                    cluster.stop_process(node, StopKind::PowerLoss)?;
                    self.schedule_action(cluster, duration, Action::Start(node));
                }
            }
            SiteFault::Split => {
                let [left, right] = cluster.split_by_site(|other| other == site || other == other_site);
                self.cut_links(cluster, list_two_way_links(&left, &right), duration);
            }
            SiteFault::CutAndRestart => {
                self.cut_links(cluster, cut, duration);
                let spanning = others.into_iter().filter(|&node: &NodeIndex| cluster.is_spanning(node));
                if let Some(node) = self.random.choose_from(spanning) {
                    let [delay, downtime] = [duration, SECOND].map(|limit| self.random.draw_range(1..=limit));
                    self.schedule_action(cluster, delay, Action::Stop { node, downtime });
                }
            }
        }
        Ok(())
    }
}
