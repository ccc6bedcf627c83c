//! Runs the rounds of one schedule, and checks its history.

mod cold_damage;
mod deadline;
mod disk_loss;
mod moves;
mod outage;
mod recovery;
mod removal;
mod restore;
mod site_outage;
mod topology;

use latchdb_checker::history::Event;
use latchdb_checker::{Schema, check_events};
use latchdb_command::admin::{AdminRequest, AdminResponse};
use latchdb_command::{CommandError, ErrorCode};
use latchdb_replica::RequestId;

use crate::backup_chain::ChainWriter;
use crate::cluster::{Cluster, NodeIndex, Notice, Reply, Timer};
use crate::faults::FaultInjector;
use crate::operator::{OperationKind, Operator};
use crate::random::Random;
use crate::runner::Outcome;
use crate::scenario::{HOME_REGION, Round, Scenario};
use crate::time::{MILLISECOND, Micros};
use crate::violation::{Violation, violation};
use crate::workload::keyspaces::{HOME_PROBE_KEYSPACE, PROBE_KEYSPACE};
use crate::workload::rule::format_rule_tables;
use crate::workload::{Clients, Resender, check_race_order};

/// The interval between two checks of the whole cluster.
const POLL_INTERVAL: Micros = 200 * MILLISECOND;

pub struct Simulation {
    scenario: Scenario,
    random: Random,
    cluster: Cluster,
    clients: Clients,
    resender: Resender,
    operator: Operator,
    faults: FaultInjector,
    chain_writer: Option<ChainWriter>,
    /// The request that `run_admin_request` waits for, and its reply.
    admin_call: (RequestId, Option<Reply>),
    /// The first deadline of the current round whose condition held too late.
    missed_deadline: Option<Violation>,
    max_convergence_time: Micros,
    max_seal_delay: Micros,
}

impl Simulation {
    pub fn new(scenario: Scenario, is_tracing: bool) -> Simulation {
        let mut random = Random::new(scenario.run_seed);
        let mut cluster = Cluster::new(random.fork(), scenario.genesis.clone(), scenario.settings.clone(), is_tracing);
        cluster.network.uses_datagrams = scenario.uses_datagrams;
        Simulation {
            cluster,
            clients: Clients::new(random.fork(), scenario.clients.clone(), &scenario.keyspaces),
            resender: Resender::new(random.fork()),
            operator: Operator::new(random.fork(), scenario.genesis.members.len()),
            faults: FaultInjector::new(random.fork(), scenario.faults.clone()),
            chain_writer: scenario.has_backup_chain.then(|| ChainWriter::new(scenario.run_seed)),
            random,
            scenario,
            admin_call: (0, None),
            missed_deadline: None,
            max_convergence_time: 0,
            max_seal_delay: 0,
        }
    }

    pub fn run(mut self) -> Outcome {
        let violation =
            self.run_rounds().map_or_else(Some, |missed_deadline| self.check_history().err().or(missed_deadline));
        if violation.is_some() {
            self.trace_replicas();
        }
        self.cluster.record_final_counters();
        Outcome {
            violation,
            fingerprint: self.cluster.get_fingerprint() ^ self.cluster.get_reply_fingerprint(),
            coverage: self.cluster.coverage,
            max_convergence_time: self.max_convergence_time,
            max_seal_delay: self.max_seal_delay,
        }
    }

    /// Returns the first deadline whose condition held too late.
    fn run_rounds(&mut self) -> Result<Option<Violation>, Violation> {
        // No cluster can form without the three initial disks of a region, so none of them is lost before it has.
        self.faults.allow_disk_loss(&self.cluster, !self.scenario.has_faults_at_genesis);
        self.faults.start_stopped_nodes(&mut self.cluster)?;
        if !self.scenario.has_faults_at_genesis {
            self.wait_until_ready()?;
        }
        let mut missed_deadline = None;
        for (index, round) in self.scenario.rounds.clone().into_iter().enumerate() {
            self.cluster.trace_phase(|| format!("round {round:?}"));
            if index > 0 {
                self.faults.allow_disk_loss(&self.cluster, true);
            }
            let result = match round.clone() {
                Round::Faults { duration, operations } => self.run_fault_round(duration, &operations),
                Round::Outage { extent, is_replaced } => self.run_outage_round(extent, is_replaced),
                Round::Destruction(extent, kind) => self.run_destruction_round(extent, kind),
                Round::Removal => self.run_removal_round(),
                Round::Split => self.run_split_round(),
                Round::DoubleLoss => self.run_double_loss_round(),
                Round::Restore => self.run_restore_round(),
                Round::Isolations => self.run_isolation_round(),
                Round::Idle => self.run_idle_round(),
                Round::Move => self.run_move_round(),
                Round::ColdDamage { is_temporary } => self.run_cold_damage_round(is_temporary),
                Round::AddressChange => self.run_address_change_round(),
                Round::RegionRemoval => self.run_region_removal_round(),
                Round::HomeLoss(kind) => self.run_home_loss_round(kind),
                Round::SiteOutage { fault, has_restart } => self.run_site_outage_round(fault, has_restart),
                Round::SiteDestruction => self.run_site_destruction_round(),
            };
            let add_round =
                |violation: Violation| Violation { detail: format!("in {round:?}: {}", violation.detail), ..violation };
            result.and_then(|()| self.check_backup_chain()).map_err(add_round)?;
            missed_deadline = missed_deadline.or(self.missed_deadline.take().map(add_round));
        }
        Ok(missed_deadline)
    }

    fn run_fault_round(&mut self, duration: Micros, operations: &[OperationKind]) -> Result<(), Violation> {
        for &kind in operations {
            self.operator.plan_operation(&mut self.cluster, &self.clients, kind, duration);
        }
        self.operator.set_running(true);
        self.begin_fault_phase(duration);
        self.run_for(duration)?;
        self.end_fault_phase()?;
        self.finish_round()
    }

    fn record_fault(&mut self) {
        self.clients.history.push(Event::Fault { time_us: self.cluster.get_time(), description: String::new() });
    }

    fn begin_fault_phase(&mut self, duration: Micros) {
        self.record_fault();
        self.resender.is_running = true;
        self.clients.start_workload(&mut self.cluster);
        self.faults.begin_phase(&mut self.cluster, duration);
    }

    fn end_fault_phase(&mut self) -> Result<(), Violation> {
        self.cluster.trace_phase(|| "heal".to_owned());
        self.operator.set_running(false);
        self.resender.is_running = false;
        self.clients.stop_workload(&mut self.cluster);
        self.clients.history.push(Event::Heal { time_us: self.cluster.get_time() });
        self.faults.end_phase(&mut self.cluster)
    }

    /// Runs for `duration`, and checks the whole cluster at every poll.
    fn run_for(&mut self, duration: Micros) -> Result<(), Violation> {
        let end = self.cluster.get_time() + duration;
        while self.cluster.get_time() < end {
            self.run_until(end.min(self.cluster.get_time() + POLL_INTERVAL))?;
            self.cluster.check_periodic_invariants()?;
            self.start_added_members()?;
            self.chain_writer.iter_mut().for_each(|writer| writer.run_timers(&mut self.cluster));
            self.faults.restart_discarding_nodes(&mut self.cluster)?;
            if self.resender.is_running && self.random.draw_percent(self.scenario.resend_percent) {
                let node = self.random.draw_index(self.cluster.get_node_count());
                self.resender.send_update(&mut self.cluster, node);
            }
        }
        Ok(())
    }

    fn run_until(&mut self, time: Micros) -> Result<(), Violation> {
        let Simulation { cluster, clients, resender, operator, faults, chain_writer, admin_call, .. } = self;
        while let Some(notice) = cluster.advance_to_notice(time)? {
            match notice {
                Notice::Timer(Timer::Client(timer)) => clients.handle_timer(cluster, timer),
                Notice::Timer(Timer::Fault(timer)) => faults.handle_timer(cluster, timer)?,
                Notice::Timer(Timer::Operator(task)) => operator.handle_timer(cluster, task),
                Notice::Reply { id, reply } if id == admin_call.0 => admin_call.1 = Some(reply),
                Notice::Reply { id, reply } if clients.is_awaiting(id) => clients.handle_reply(cluster, id, reply)?,
                Notice::Reply { id, reply } if operator.is_awaiting(id) => {
                    operator.handle_reply(cluster, clients, id, reply)?;
                }
                Notice::Reply { id, reply } => match chain_writer.as_mut().filter(|writer| writer.is_awaiting(id)) {
                    Some(writer) => writer.handle_reply(cluster, reply),
                    None => resender.handle_reply(cluster, id, &reply)?,
                },
                Notice::Repaired { node } => faults.handle_repair(cluster, node)?,
                Notice::WatchedSend { node } => faults.handle_watched_send(cluster, node)?,
                Notice::ShutdownReady { node } => faults.handle_shutdown_ready(cluster, node)?,
            }
        }
        Ok(())
    }

    /// Runs until `node` has answered `request`.
    fn run_admin_request(
        &mut self,
        node: NodeIndex,
        request: AdminRequest,
    ) -> Result<Result<AdminResponse, CommandError>, Violation> {
        self.admin_call = (self.cluster.submit_admin_request(node, request), None);
        loop {
            self.run_for(POLL_INTERVAL)?;
            match self.admin_call.1.take() {
                None => {}
                Some(Reply::Admin(result)) => return Ok(result),
                Some(reply) => return Ok(Err(CommandError::new(ErrorCode::Unknown, format!("{reply:?}")))),
            }
        }
    }

    /// Creates and starts the machines of the members that some replica has in its catalog.
    fn start_added_members(&mut self) -> Result<(), Violation> {
        let node_count = self.cluster.get_node_count();
        let mut replicas = self.cluster.list_running_nodes().filter_map(|node| self.cluster.get_replica(node));
        let Some(replica) =
            replicas.find(|replica| replica.get_replicator().get_membership().get_member_regions().len() > node_count)
        else {
            return Ok(());
        };
        let (added, join_catalog) = (replica.get_members()[node_count..].to_vec(), replica.encode_join_catalog());
        drop(replicas);
        self.cluster.add_nodes(added, &join_catalog);
        // A replica whose configuration names no living peer could not rejoin with an empty disk.
        (0..node_count).for_each(|node| self.cluster.get_node_mut(node).join_catalog.clone_from(&join_catalog));
        (node_count..self.cluster.get_node_count()).try_for_each(|node| self.cluster.start_process(node, 0))
    }

    fn check_history(&mut self) -> Result<(), Violation> {
        let keyspaces = self.clients.list_keyspaces().chain([PROBE_KEYSPACE, HOME_PROBE_KEYSPACE]);
        let text =
            String::from_iter(keyspaces.map(|keyspace| match self.clients.list_group_additions(keyspace).next() {
                Some(_) => keyspace.format_extended_toml(HOME_REGION),
                None => keyspace.format_toml(HOME_REGION),
            }));
        let rule_tables = self.scenario.clients.has_rule.then(|| format_rule_tables(false));
        let report = Schema::parse(&(text + &rule_tables.unwrap_or_default()))
            .and_then(|schema| check_events(&schema, &self.clients.history))
            .map_err(|error| violation!("invalid_history", "{error}"))?;
        for counts in &report.counts {
            self.cluster.coverage.add_count(counts.check.get_name(), counts.observation_count);
        }
        self.cluster.coverage.add_count("race_order", check_race_order(&self.clients.history)?);
        report.violations.first().map_or(Ok(()), |first| Err(violation!(first.check.get_name(), "{first}")))
    }

    /// Checks the history so far, and then releases the cluster from its acknowledgements and answers since `time`.
    fn give_up_history(&mut self, time: Micros) -> Result<(), Violation> {
        self.wait_for_replies()?;
        self.check_history()?;
        self.clients.give_up_history(time);
        Ok(())
    }

    fn trace_replicas(&self) {
        for node in self.cluster.list_running_nodes() {
            let Some(replica) = self.cluster.get_replica(node) else { continue };
            self.cluster.trace_event(node, || format!("FINAL {:?}", replica.get_status(None)));
            for state in replica.get_replicator().get_table().list_active_streams() {
                self.cluster.trace_event(node, || format!("FINAL {state:?}"));
            }
        }
    }
}
