//! Several disks of one region are lost: one after the other, which loses nothing, or together, which must be detected.

use latchdb_checker::CONVERGENCE_LIMIT_US;
use latchdb_command::admin::AdminRequest;

use super::deadline::Deadline;
use super::{POLL_INTERVAL, Simulation};
use crate::cluster::{NodeIndex, StopKind};
use crate::faults::FaultKind;
use crate::operator::OperationKind;
use crate::scenario::OutageExtent;
use crate::time::{Micros, SECOND};
use crate::violation::{Violation, violation};

/// How long the operator watches for a further alarm. A stream that no member knows is found lost within this time.
const ALARM_DELAY: Micros = 5 * SECOND;

/// The commands that an alarm can ask for, each with its request and its coverage counter.
const REMEDIES: [(&str, AdminRequest, &str); 2] = [
    ("latchdb bootstrap", AdminRequest::StartRegion, "operator.region_restarted"),
    ("accept-loss", AdminRequest::AcceptLoss, "operator.loss_accepted"),
];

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
        let healed_at = self.cluster.get_time();
        self.clients.redeliver_updates(&mut self.cluster, after_heal);
        self.run_for(after_heal)?;
        self.end_fault_phase()?;
        self.clients.query_final_values(&mut self.cluster);
        self.wait_for_replies()?;
        let history = self.clients.history.clone();
        self.clients.forget_final_answers(0..=healed_at);
        self.check_history()?;
        self.clients.history = history;
        self.cluster.coverage.count_event("check.answers_after_double_loss");
        self.recover_from_loss()?;
        self.finish_loss_round()
    }

    /// Checks what has survived, and in some schedules that a backup, a barrier or truncation works again.
    pub(super) fn finish_loss_round(&mut self) -> Result<(), Violation> {
        self.forget_lost_replies()?;
        self.finish_round()?;
        match self.random.draw_index(6) {
            0 => self.take_backup()?.map(drop).map_err(|reason| violation!("backup_failed", "after a loss: {reason}")),
            1 => self.run_fault_round(SECOND, &[OperationKind::AddFeedGroup]),
            2 => self.run_idle_round(),
            _ => Ok(()),
        }
    }

    /// Follows the alarms of the runbook while clients work, until every stream of a lost process is closed.
    pub(super) fn recover_from_loss(&mut self) -> Result<(), Violation> {
        self.clients.start_workload(&mut self.cluster);
        self.resender.is_running = true;
        let mut quiet_since = self.cluster.get_time();
        let mut deadline = Deadline::new(quiet_since, 2 * CONVERGENCE_LIMIT_US);
        while self.cluster.get_time() < quiet_since + ALARM_DELAY {
            let has_alarm = |&(node, remedy): &(NodeIndex, usize)| {
                let status = self.cluster.get_replica(node).map(|replica| replica.get_status(None));
                status.is_some_and(|status| status.alarms.iter().any(|alarm| alarm.contains(REMEDIES[remedy].0)))
            };
            let candidates = self
                .cluster
                .list_running_nodes()
                .flat_map(|node| (0..REMEDIES.len()).map(move |remedy| (node, remedy)));
            let Some((node, remedy)) = self.random.choose_from(candidates.filter(has_alarm)) else {
                // The alarm for the stream of two destroyed holders follows its `Close`.
                if self.list_replicas().any(|replica| replica.get_replicator().is_loss_suspected()) {
                    quiet_since = self.cluster.get_time();
                    let obstacle = violation!("accept_loss_failed", "a stream with two lost holders is still open");
                    deadline.record_obstacle(quiet_since, obstacle)?;
                }
                self.run_for(POLL_INTERVAL)?;
                continue;
            };
            let (command, request, counter) = REMEDIES[remedy].clone();
            let obstacle = violation!("accept_loss_failed", "n{node} still asks for `{command}`");
            deadline.record_obstacle(self.cluster.get_time(), obstacle)?;
            if self.run_admin_request(node, request)?.is_ok() {
                self.cluster.coverage.count_event(counter);
            }
            quiet_since = self.cluster.get_time();
        }
        self.finish_deadline(deadline, quiet_since);
        self.resender.is_running = false;
        self.clients.stop_workload(&mut self.cluster);
        Ok(())
    }

    /// Repeats `replica accept-loss` until it succeeds.
    pub(super) fn accept_loss(&mut self) -> Result<(), Violation> {
        let mut deadline = Deadline::new(self.cluster.get_time(), 2 * CONVERGENCE_LIMIT_US);
        loop {
            let node = self.choose_victims(OutageExtent::Replica)[0];
            let Err(error) = self.run_admin_request(node, AdminRequest::AcceptLoss)? else { break };
            let obstacle = violation!("accept_loss_failed", "n{node} answers {error}");
            deadline.record_obstacle(self.cluster.get_time(), obstacle)?;
            self.run_for(POLL_INTERVAL)?;
        }
        self.finish_deadline(deadline, self.cluster.get_time());
        self.cluster.coverage.count_event("operator.loss_accepted");
        Ok(())
    }
}
