//! Several disks of one region are lost: one after the other, which loses nothing, or together, which must be detected.

use latchdb_checker::CONVERGENCE_LIMIT_US;
use latchdb_command::admin::AdminRequest;

use super::{POLL_INTERVAL, Simulation};
use crate::cluster::StopKind;
use crate::faults::FaultKind;
use crate::scenario::OutageExtent;
use crate::time::SECOND;
use crate::violation::{Violation, ensure};

impl Simulation {
    /// Splits a region, and loses its disks in succession while both halves write.
    pub(super) fn run_split_round(&mut self) -> Result<(), Violation> {
        let victim = self.choose_victims(OutageExtent::Replica)[0];
        let (before_loss, after_loss) =
            (self.random.draw_range(1..=3 * SECOND), self.random.draw_range(1..=8 * SECOND));
        self.begin_fault_phase(before_loss + after_loss);
        self.faults.inject_network_fault(&mut self.cluster, FaultKind::RegionSplit, victim, before_loss + after_loss);
        self.run_for(before_loss)?;
        self.faults.begin_successive_disk_losses(&mut self.cluster, victim)?;
        self.run_for(after_loss)?;
        self.end_fault_phase()?;
        self.finish_round()
    }

    /// Wipes two disks in different failure groups at once. Updates may be lost, but no answer may contradict a yes,
    /// and no new final value may omit an acknowledged update, until the operator accepts the loss.
    pub(super) fn run_double_loss_round(&mut self) -> Result<(), Violation> {
        self.check_history()?;
        let first = self.choose_victims(OutageExtent::Replica)[0];
        let region = self.cluster.get_region(first);
        let get_group = |node| &self.cluster.get_definition(node).failure_group;
        let mut others = self.cluster.list_region_nodes(region);
        let second =
            self.random.choose_from(others.iter().copied().filter(|&node| get_group(node) != get_group(first)));
        let victims = [first, second.expect("a region has three failure groups")];
        others.retain(|node| !victims.contains(node));

        let [before_loss, after_loss, after_heal] = [(); 3].map(|()| self.random.draw_range(1..=3 * SECOND));
        self.faults.allow_disk_loss(&self.cluster, false);
        self.begin_fault_phase(before_loss + after_loss);
        if self.random.draw_percent(50) {
            others.iter().try_for_each(|&node| self.cluster.stop_process(node, StopKind::Kill))?;
        }
        self.run_for(before_loss)?;
        self.cluster.suspend_region_checks(region, true);
        for node in victims {
            self.faults.lose_disk_contents(&mut self.cluster, node, FaultKind::DiskWipe, 1)?;
        }
        self.faults.start_stopped_nodes(&mut self.cluster)?;
        self.run_for(after_loss)?;
        self.faults.end_phase(&mut self.cluster)?;
        self.clients.forget_final_answers(0..=self.cluster.get_time());
        self.clients.redeliver_updates(&mut self.cluster, after_heal);
        self.run_for(after_heal)?;
        self.end_fault_phase()?;
        self.clients.query_final_values(&mut self.cluster);
        self.give_up_history(0)?;
        self.cluster.coverage.count_event("check.answers_after_double_loss");
        // An acceptance covers only the losses that are known, so the operator lets the remaining streams close first.
        self.run_for(CONVERGENCE_LIMIT_US)?;
        self.accept_loss()?;
        self.finish_round()
    }

    /// Repeats `replica accept-loss` until it succeeds.
    pub(super) fn accept_loss(&mut self) -> Result<(), Violation> {
        let deadline = self.cluster.get_time() + 2 * CONVERGENCE_LIMIT_US;
        loop {
            let node = self.choose_victims(OutageExtent::Replica)[0];
            let Err(error) = self.run_admin_request(node, AdminRequest::AcceptLoss)? else { break };
            self.has_timed_out = self.cluster.get_time() >= deadline;
            ensure!(!self.has_timed_out, "accept_loss_failed", "n{node} answers {error}");
            self.run_for(POLL_INTERVAL)?;
        }
        self.cluster.coverage.count_event("operator.loss_accepted");
        Ok(())
    }
}
