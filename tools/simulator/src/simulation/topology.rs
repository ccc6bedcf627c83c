//! An operator removes a region, gives up the home region, or changes the address of a replica.

use latchdb_checker::CONVERGENCE_LIMIT_US;
use latchdb_command::admin::{AdminRequest, AdminResponse, MemberDefinition};
use latchdb_command::{CommandError, ErrorCode};

use super::Simulation;
use super::deadline::Deadline;
use crate::cluster::{NodeIndex, StopKind};
use crate::scenario::{DestructionKind, OutageExtent};
use crate::time::{Micros, SECOND};
use crate::violation::{Violation, violation};

type AdminResult = Result<AdminResponse, CommandError>;

fn is_decided(result: &AdminResult) -> bool {
    result.as_ref().err().is_none_or(|error| error.code == ErrorCode::Malformed)
}

impl Simulation {
    pub(super) fn list_live_regions(&self) -> Vec<usize> {
        Vec::from_iter(
            (0..self.cluster.get_region_count()).filter(|&region| !self.cluster.list_region_nodes(region).is_empty()),
        )
    }

    /// Repeats `request` at any of `nodes` until it succeeds or is rejected, or until `timeout` has passed.
    fn repeat_admin_request(
        &mut self,
        nodes: &[NodeIndex],
        request: &AdminRequest,
        timeout: Micros,
    ) -> Result<AdminResult, Violation> {
        let deadline = self.cluster.get_time() + timeout;
        loop {
            let node = self.random.choose_item(nodes);
            let result = self.run_admin_request(node, request.clone())?;
            if is_decided(&result) || self.cluster.get_time() >= deadline {
                return Ok(result);
            }
        }
    }

    /// Repeats `request` at any of `nodes` until it succeeds or is rejected. `check` fails if that exceeds `timeout`.
    pub(super) fn decide_admin_request(
        &mut self,
        nodes: &[NodeIndex],
        request: &AdminRequest,
        timeout: Micros,
        check: &'static str,
    ) -> Result<AdminResult, Violation> {
        let mut deadline = Deadline::new(self.cluster.get_time(), timeout);
        loop {
            let result = self.repeat_admin_request(nodes, request, 0)?;
            if is_decided(&result) {
                self.finish_deadline(deadline, self.cluster.get_time());
                return Ok(result);
            }
            deadline.record_obstacle(self.cluster.get_time(), violation!(check, "{request:?} gets {result:?}"))?;
        }
    }

    /// Repeats `request` for up to `fault_period`, ends the fault phase, and repeats it further if necessary. The cluster
    /// then has the time of one convergence for itself, and as much for the request.
    pub(super) fn complete_admin_request(
        &mut self,
        nodes: &[NodeIndex],
        request: &AdminRequest,
        fault_period: Micros,
        check: &'static str,
    ) -> Result<AdminResult, Violation> {
        let result = self.repeat_admin_request(nodes, request, fault_period)?;
        let delay = self.random.draw_range(1..=SECOND);
        self.run_for(delay)?;
        self.end_fault_phase()?;
        if is_decided(&result) {
            Ok(result)
        } else {
            self.decide_admin_request(nodes, request, 2 * CONVERGENCE_LIMIT_US, check)
        }
    }

    /// Drains and removes a region amid faults. Its disks are discarded as soon as that succeeds, and no update, final
    /// value or session may be lost.
    pub(super) fn run_region_removal_round(&mut self) -> Result<(), Violation> {
        let regions = self.list_live_regions();
        if regions.len() < 2 {
            return Ok(());
        }
        let region = self.random.choose_item(&regions);
        self.evacuate_home_region(region)?;
        let (victims, survivors): (Vec<_>, Vec<_>) =
            self.cluster.list_nodes().partition(|&node| self.cluster.get_region(node) == region);
        victims.iter().for_each(|&node| self.cluster.get_node_mut(node).is_removal_requested = true);
        let name = self.cluster.get_region_name(region).to_owned();

        let [before_request, request_period] = [2, 8].map(|limit| self.random.draw_range(1..=limit * SECOND));
        self.begin_fault_phase(before_request + request_period);
        self.run_for(before_request)?;
        let (mut is_healed, heal_time) = (false, self.cluster.get_time() + request_period);
        for request in [AdminRequest::DrainRegion { region: name.clone() }, AdminRequest::RemoveRegion { region: name }]
        {
            let mut result =
                self.repeat_admin_request(&survivors, &request, heal_time.saturating_sub(self.cluster.get_time()))?;
            if !is_decided(&result) {
                if !std::mem::replace(&mut is_healed, true) {
                    self.end_fault_phase()?;
                }
                result =
                    self.decide_admin_request(&survivors, &request, 2 * CONVERGENCE_LIMIT_US, "removal_stalled")?;
            }
            result.map_err(|error| violation!("removal_stalled", "{request:?} fails with {error}"))?;
        }
        for &node in &victims {
            self.cluster.stop_process(node, StopKind::PowerLoss)?;
            self.cluster.lose_node(node);
            self.cluster.check_removal(node)?;
        }
        self.cluster.coverage.count_event("operator.region_removed");
        if !is_healed {
            self.run_for(SECOND)?;
            self.end_fault_phase()?;
        }
        self.clients.repeat_final_reads();
        self.finish_round()?;
        self.run_fault_round(2 * SECOND, &[])
    }

    /// Destroys the first region, and then follows the runbook for the keyspaces whose home it was.
    pub(super) fn run_home_loss_round(&mut self, kind: DestructionKind) -> Result<(), Violation> {
        if self.list_live_regions().len() < 2 {
            return Ok(());
        }
        self.destroy_nodes(self.cluster.list_region_nodes(0), OutageExtent::Region, kind)?;
        self.cluster.coverage.count_event("operator.home_region_destroyed");
        self.evacuate_home_region(0)?;
        self.run_fault_round(2 * SECOND, &[])
    }

    /// Changes the address of a replica amid faults. It receives nothing from a peer that dials another address than its own.
    pub(super) fn run_address_change_round(&mut self) -> Result<(), Violation> {
        let node = self.choose_victims(OutageExtent::Replica)[0];
        let peers = Vec::from_iter(self.cluster.list_nodes().filter(|&peer| peer != node));
        let peer_address = format!("n{node}.invalid:2");
        let definition = MemberDefinition { peer_address, ..self.cluster.get_definition(node).clone() };
        let request = AdminRequest::SetAddresses { replicas: vec![definition.clone()] };
        let [before_request, request_period, after_restart] = [(); 3].map(|()| self.random.draw_range(1..=3 * SECOND));
        // A replica that hears no peer cannot be repaired, and must not meet a lost disk in its region.
        self.faults.allow_disk_loss(&self.cluster, false);
        self.begin_fault_phase(before_request + request_period);
        self.run_for(before_request)?;
        (self.complete_admin_request(&peers, &request, request_period, "address_change_stalled")?)
            .map_err(|error| violation!("address_change_stalled", "{request:?} fails with {error}"))?;

        self.begin_fault_phase(after_restart);
        self.cluster.stop_process(node, StopKind::Kill)?;
        self.cluster.get_node_mut(node).definition = definition;
        self.faults.start_stopped_nodes(&mut self.cluster)?;
        self.run_for(after_restart)?;
        self.end_fault_phase()?;
        self.cluster.coverage.count_event("operator.address_changed");
        self.finish_round()
    }
}
