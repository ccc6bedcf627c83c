//! Cold files are damaged under running replicas, which must neither answer from them nor give up the last good copy.

use latchdb_checker::CONVERGENCE_LIMIT_US;

use super::Simulation;
use crate::cluster::{NodeIndex, reports_cold_damage};
use crate::scenario::OutageExtent;
use crate::time::{MILLISECOND, SECOND};
use crate::violation::{Violation, violation};

impl Simulation {
    /// With `is_temporary`, every cold file of several replicas is unreadable until the heal. Otherwise one bit at one
    /// replica of a region is flipped for good, and the next once that replica is repaired.
    pub(super) fn run_cold_damage_round(&mut self, is_temporary: bool) -> Result<(), Violation> {
        let intervals = [(); 4].map(|()| self.random.draw_range(1..=2 * SECOND));
        // No replica can know of damage that it has not read, so `check-restart` does not show when the next disk may be lost.
        self.faults.allow_disk_loss(&self.cluster, false);
        self.begin_fault_phase(intervals.iter().sum());
        for interval in intervals {
            let extent = self.random.choose_item(&[OutageExtent::Replica, OutageExtent::TwoFailureGroups]);
            let victim = self.choose_victims(OutageExtent::Replica)[0];
            let siblings = self.cluster.list_region_nodes(self.cluster.get_region(victim));
            if is_temporary {
                let victims = if self.random.draw_percent(50) { siblings } else { self.choose_victims(extent) };
                victims.into_iter().for_each(|node| self.cluster.damage_first_cold_blocks(node));
            } else if !siblings.into_iter().any(|node| self.is_awaiting_repair(node)) {
                self.cluster.damage_random_cold_bit(victim);
            }
            self.clients.redeliver_updates(&mut self.cluster, interval);
            self.run_for(interval)?;
        }
        if is_temporary {
            Vec::from_iter(self.cluster.list_nodes()).into_iter().for_each(|node| self.cluster.restore_cold_bits(node));
        }
        self.end_fault_phase()?;
        // The scrub verifies one file a second. A merged file is not verified, and stays until the next checkpoint.
        let checkpoint_interval = self.scenario.settings.checkpoint_interval_ms * MILLISECOND;
        let file_count =
            self.list_replicas().map(|replica| replica.get_status(None).cold_file_count).max().unwrap_or(0);
        self.wait_until(
            CONVERGENCE_LIMIT_US + file_count * SECOND + 2 * checkpoint_interval,
            |Simulation { cluster, .. }| {
                let is_damaged = |&node: &NodeIndex| {
                    !cluster.get_node(node).cold_damage.is_empty()
                        || cluster.get_replica(node).is_none_or(reports_cold_damage)
                };
                let node = cluster.list_nodes().find(is_damaged)?;
                Some(violation!("not_repaired", "n{node} still has or reports a damaged cold file"))
            },
        )?;
        self.clients.repeat_final_reads();
        self.finish_round()
    }

    fn is_awaiting_repair(&self, node: NodeIndex) -> bool {
        let state = self.cluster.get_node(node);
        !state.cold_damage.is_empty() || !state.disk_losses.is_empty()
    }
}
