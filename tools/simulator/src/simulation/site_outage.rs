//! A whole site fails, and the others must seal the keyspaces of the spanning region without it.

use std::collections::BTreeSet;

use latchdb_checker::CONVERGENCE_LIMIT_US;

use super::Simulation;
use crate::cluster::{NodeIndex, StopKind};
use crate::faults::SiteFault;
use crate::time::{Micros, SECOND};
use crate::violation::{Violation, violation};
use crate::workload::keyspaces::HOME_PROBE_KEYSPACE;

/// Seals resume within this time of the failure of a site, with round trips of up to 260 ms between any two holders.
const SEAL_RESUMPTION_LIMIT: Micros = 4 * SECOND;
/// Longer than any wait of the round, so that only the heal ends the fault.
const OUTAGE_DURATION: Micros = 3_600 * SECOND;

impl Simulation {
    /// Returns a site with a spanning member, and then its nodes and the others.
    fn choose_site(&mut self) -> (usize, [Vec<NodeIndex>; 2]) {
        let sites = self.cluster.list_nodes().filter(|&node| self.cluster.is_spanning(node));
        let site = self.random.choose_from(sites.map(|node| self.cluster.get_site(node)));
        let site = site.expect("the scenario has spanning members");
        (site, self.cluster.split_by_site(|other| other == site))
    }

    fn run_workload_before_outage(&mut self) -> Result<(), Violation> {
        self.wait_for_voters()?;
        self.faults.allow_disk_loss(&self.cluster, false);
        self.clients.start_workload(&mut self.cluster);
        let delay = self.random.draw_range(1..=2 * SECOND);
        self.run_for(delay)
    }

    /// Times a seal at `survivors`, and waits until they have every entry of the spanning region that any replica had applied
    /// when `inject_fault` was called. That includes each acknowledged update.
    fn check_survivors(
        &mut self,
        survivors: &[NodeIndex],
        limit: Micros,
        inject_fault: impl FnOnce(&mut Simulation) -> Result<(), Violation>,
    ) -> Result<Micros, Violation> {
        let streams =
            self.list_replicas().flat_map(|replica| replica.get_replicator().get_table().list_active_streams());
        let mut positions = Vec::from_iter(streams.map(|state| state.get_position()));
        positions.retain(|(stream, _)| self.cluster.is_spanning(stream.get_origin().0.into()));
        self.record_fault();
        inject_fault(self)?;
        let delay = self.time_seal(HOME_PROBE_KEYSPACE, survivors, limit)?;
        self.wait_until(CONVERGENCE_LIMIT_US, |Simulation { cluster, .. }| {
            survivors.iter().find_map(|&node| {
                let table = cluster.get_replica(node)?.get_replicator().get_table();
                let position = positions.iter().find(|&&(stream, sequence)| {
                    table.get_sequence(stream) < sequence && !table.is_forgotten(stream)
                })?;
                Some(violation!("lost_with_site", "n{node} lacks {position:?}, which was applied before the outage"))
            })
        })?;
        self.cluster.coverage.count_event("check.seals_resume_without_site");
        Ok(delay)
    }

    /// With `has_restart`, a spanning member of another site restarts once the survivors have replaced their streams.
    pub(super) fn run_site_outage_round(&mut self, fault: SiteFault, has_restart: bool) -> Result<(), Violation> {
        self.run_workload_before_outage()?;
        let (site, [_, survivors]) = self.choose_site();
        // A site that is reachable in part or at times keeps its roles for longer, or regains them.
        let is_total = !matches!(fault, SiteFault::PartialCut | SiteFault::FlappingCut);
        let limit = if is_total { SEAL_RESUMPTION_LIMIT } else { CONVERGENCE_LIMIT_US };
        let delay = self.check_survivors(&survivors, limit, |Simulation { faults, cluster, .. }| {
            faults.inject_site_fault(cluster, fault, site, OUTAGE_DURATION)
        })?;
        self.max_seal_delay = self.max_seal_delay.max(if is_total { delay } else { 0 });

        let spanning = Vec::from_iter(survivors.iter().copied().filter(|&node| self.cluster.is_spanning(node)));
        let site_count = BTreeSet::from_iter(spanning.iter().map(|&node| self.cluster.get_site(node))).len();
        if has_restart && is_total && site_count >= 3 {
            self.run_for(SEAL_RESUMPTION_LIMIT)?;
            let node = self.random.choose_item(&spanning);
            self.cluster.stop_process(node, StopKind::Kill)?;
            self.cluster.start_process(node, 0)?;
            self.time_seal(HOME_PROBE_KEYSPACE, &survivors, CONVERGENCE_LIMIT_US)?;
            self.cluster.coverage.count_event("check.restart_without_site");
        }
        if is_total {
            self.wait_until(CONVERGENCE_LIMIT_US, |Simulation { cluster, .. }| {
                let statuses = spanning.iter().filter_map(|&node| Some(cluster.get_replica(node)?.get_status(None)));
                let status = statuses.into_iter().find(|status| !status.is_ready)?;
                Some(violation!(
                    "not_ready",
                    "{} is not ready without a site: {:?}",
                    status.name,
                    status.refusal_reason
                ))
            })?;
        }
        self.end_fault_phase()?;
        self.finish_round()
    }

    /// Destroys a site. Seals must resume before an operator declares that, and only its ordinary region may lose updates.
    pub(super) fn run_site_destruction_round(&mut self) -> Result<(), Violation> {
        self.run_workload_before_outage()?;
        let (_, [victims, survivors]) = self.choose_site();
        let ordinary = victims.iter().copied().find(|&node| !self.cluster.is_spanning(node));
        ordinary.into_iter().for_each(|node| self.cluster.suspend_region_checks(self.cluster.get_region(node), true));
        let delay =
            self.check_survivors(&survivors, SEAL_RESUMPTION_LIMIT, |simulation| simulation.lose_nodes(&victims))?;
        self.max_seal_delay = self.max_seal_delay.max(delay);
        self.remove_nodes(&victims, true)?;
        self.end_fault_phase()?;
        self.recover_from_loss()?;
        self.replace_nodes(&victims)?;
        self.finish_loss_round()
    }
}
