//! An operator moves a keyspace, or cancels its move, while clients use both of its names.

use latchdb_checker::CONVERGENCE_LIMIT_US;
use latchdb_checker::history::{Event, Outcome, Retirement};
use latchdb_command::ErrorCode;
use latchdb_command::admin::{AdminRequest, AdminResponse};
use latchdb_replica::Replica;
use latchdb_schema::{Keyspace as Definition, SealState};

use super::Simulation;
use crate::operator::OPERATION_KINDS;
use crate::operator::OperationKind::RetireKeyspace;
use crate::time::{MILLISECOND, SECOND};
use crate::violation::{Violation, ensure, violation};
use crate::workload::keyspaces::{Keyspace, Leaf};

/// The reasons for which a move may be rejected: a limit of the scenario, or a change by another operator.
const EXPECTED_REJECTIONS: [&str; 5] = [
    "memory_limit_bytes",
    "is not active yet",
    "sealed",
    "it has closes_at",
    "was dropped, and its name cannot be used again",
];

impl Simulation {
    fn find_definition(&self, name: &str) -> Option<&Definition> {
        self.list_replicas().next()?.get_schema().find_keyspace(name.as_bytes())
    }

    /// Returns the keyspaces of the workload that are not retired, each with its current definition.
    fn list_live_keyspaces(&self) -> impl Iterator<Item = (&'static Keyspace, &Definition)> {
        self.clients.list_keyspaces().filter_map(|keyspace| {
            let definition = self.find_definition(self.clients.names.get_current_name(keyspace.name))?;
            (!definition.is_retired).then_some((keyspace, definition))
        })
    }

    pub(super) fn run_move_round(&mut self) -> Result<(), Violation> {
        let movable = self.list_live_keyspaces().filter(|(_, definition)| definition.seal_state == SealState::Open);
        let movable = Vec::from_iter(movable.map(|(keyspace, _)| keyspace));
        let Some(keyspace) = self.random.choose_from(movable) else { return Ok(()) };
        // The retirement of a source that was moved would succeed, and the history cannot tell it from its destination.
        for &kind in OPERATION_KINDS.iter().filter(|&&kind| kind != RetireKeyspace) {
            if self.random.draw_percent(10) {
                self.operator.plan_operation(&mut self.cluster, &self.clients, kind, 3 * SECOND);
            }
        }
        let is_cancelled = self.random.draw_percent(30);
        self.move_keyspace(keyspace, None, is_cancelled)?;
        self.run_fault_round(2 * SECOND, &[])
    }

    /// Moves each keyspace whose home is `region`, and retires those that cannot be moved.
    pub(super) fn evacuate_home_region(&mut self, region: usize) -> Result<(), Violation> {
        let list_residents = |simulation: &Simulation| {
            let name = simulation.cluster.get_region_name(region);
            let residents = simulation
                .list_live_keyspaces()
                .filter(|(_, definition)| definition.home_region.as_deref() == Some(name));
            Vec::from_iter(residents.map(|(keyspace, definition)| (keyspace, definition.seal_state == SealState::Open)))
        };
        for (keyspace, _) in list_residents(self).into_iter().filter(|&(_, is_movable)| is_movable) {
            self.move_keyspace(keyspace, Some(region), false)?;
        }
        for (keyspace, _) in list_residents(self) {
            let (name, invoke_us) =
                (self.clients.names.get_current_name(keyspace.name).to_owned(), self.cluster.get_time());
            let request = AdminRequest::RetireKeyspace { keyspace: name, discard_events: true };
            let nodes = Vec::from_iter(self.cluster.list_nodes());
            (self.decide_admin_request(&nodes, &request, CONVERGENCE_LIMIT_US, "schema_change_stalled")?)
                .map_err(|error| violation!("schema_change_stalled", "{request:?} fails with {error}"))?;
            self.clients.history.push(Event::Retirement(Retirement {
                keyspace: keyspace.name.to_owned(),
                dropped_feed: None,
                preserves_events: false,
                invoke_us,
                complete_us: self.cluster.get_time(),
                outcome: Outcome::Acknowledged,
            }));
        }
        self.wait_until_converged()
    }

    /// Returns the definition of the keyspace `destination`, whose home is none or any region but `excluded_region`.
    fn define_destination(&mut self, keyspace: &Keyspace, destination: &str, excluded_region: Option<usize>) -> String {
        let regions = self.list_live_regions().into_iter().filter(|&region| Some(region) != excluded_region);
        let home_region = self.random.choose_from(regions).expect("another region remains");
        let has_counter = keyspace.leaves.iter().any(|&(_, leaf)| leaf == Leaf::Counter);
        let has_home_region =
            has_counter || (keyspace.is_closable() || keyspace.has_race()) && self.random.draw_percent(50);
        (Keyspace { has_home_region, ..*keyspace }.format_toml(self.cluster.get_region_name(home_region)))
            .replace(&format!("[keyspaces.{}]", keyspace.name), &format!("[keyspaces.{destination}]"))
    }

    /// Moves `keyspace` amid faults. Afterwards exactly one of its two names must be in use, as the operator was told.
    fn move_keyspace(
        &mut self,
        keyspace: &'static Keyspace,
        excluded_region: Option<usize>,
        is_cancelled: bool,
    ) -> Result<(), Violation> {
        let source = self.clients.names.get_current_name(keyspace.name).to_owned();
        let nodes = Vec::from_iter(self.cluster.list_nodes());
        let [before_request, request_period] = [(); 2].map(|()| self.random.draw_range(1..=3 * SECOND));
        self.operator.set_running(true);
        self.begin_fault_phase(before_request + request_period);
        self.run_for(before_request)?;

        let destination = self.clients.names.begin_move(keyspace.name);
        let schema = self.define_destination(keyspace, &destination, excluded_region);
        let mut request =
            AdminRequest::MoveKeyspace { source: source.clone(), destination: destination.clone(), schema };
        if is_cancelled {
            self.cluster.submit_admin_request(self.random.choose_item(&nodes), request);
            let delay = self.random.draw_logarithmic(100 * MILLISECOND..=3 * SECOND);
            self.run_for(delay)?;
            request = AdminRequest::CancelMove { source: source.clone() };
        }
        let result = self.complete_admin_request(&nodes, &request, request_period, "move_stalled")?;
        // The request of the move may still be open, and nobody awaits it.
        self.run_for(if is_cancelled { 5 * SECOND } else { 0 })?;
        self.wait_until_converged()?;
        self.wait_until(CONVERGENCE_LIMIT_US, |simulation| {
            let is_moving = |replica: &&Replica| replica.get_schema().find_move_destination(&source).is_some();
            let id = simulation.list_replicas().find(is_moving)?.get_id();
            Some(violation!("move_stalled", "{id:?} is still moving {source}"))
        })?;
        self.wait_until_converged()?;

        let is_live = |name| self.find_definition(name).is_some_and(|definition| !definition.is_retired);
        let is_finished = is_live(&destination);
        // The operator may still have been repeating the retirement of an earlier round.
        let is_retirement = |event: &Event| match event {
            Event::Retirement(retirement) => retirement.keyspace == source && retirement.dropped_feed.is_none(),
            _ => false,
        };
        let is_source_retired = !is_live(&source) && !is_finished && self.clients.history.iter().any(is_retirement);
        ensure!(
            is_live(&source) != is_finished || is_source_retired,
            "move_outcome",
            "both or neither of {source} and {destination} exist"
        );
        let is_expected = match &result {
            // A cancellation without a change has preceded the move.
            Ok(AdminResponse::Done(changes)) if is_cancelled => changes.is_empty() || !is_finished,
            Ok(_) => is_finished,
            Err(error) if error.code != ErrorCode::Malformed => {
                return Err(violation!("move_stalled", "{request:?} fails with {error}"));
            }
            Err(error) if is_source_retired && error.message.contains("is retired") => true,
            Err(_) if is_cancelled => is_finished,
            Err(error) => !is_finished && EXPECTED_REJECTIONS.iter().any(|reason| error.message.contains(reason)),
        };
        ensure!(is_expected, "move_outcome", "{request:?} got {result:?}, and is_finished is {is_finished}");
        self.clients.names.end_move(is_finished);
        self.clients.repeat_final_reads();
        if is_finished {
            self.cluster.coverage.count_event("operator.keyspace_moved");
        } else if self.find_definition(&destination).is_some() {
            self.cluster.coverage.count_event("operator.move_cancelled");
        }
        self.finish_round()
    }
}
