//! Permanent failures: seals must resume by themselves, and an operator can replace the lost machines.

use latchdb_checker::CONVERGENCE_LIMIT_US;
use latchdb_checker::history::{Answer, Event, Request};
use latchdb_replica::Replica;

use super::Simulation;
use super::deadline::Deadline;
use crate::cluster::{NodeIndex, StopKind, list_two_way_links};
use crate::scenario::OutageExtent;
use crate::time::{MILLISECOND, Micros, SECOND};
use crate::violation::{Violation, violation};
use crate::workload::keyspaces::{Keyspace, PROBE_KEYSPACE};

/// Seals resume within this time of losing one replica or one failure group.
const SEAL_RESUMPTION_LIMIT: Micros = 3 * SECOND;
const MAX_CHECKPOINT_WAIT_COUNT: usize = 10;
const PROBE_RETRY_INTERVAL: Micros = 200 * MILLISECOND;

/// Whether the votes of removed members keep the region of `replica` from losing a failure group.
fn needs_removed_voters(replica: &Replica) -> bool {
    let membership = replica.get_replicator().get_membership();
    let region = membership.get_region(replica.get_id());
    let mut voters = membership.get_voters(region).into_iter().flat_map(|voters| &voters.current);
    let is_needed = |group: &Vec<_>| !membership.is_majority(region, |member| !group.contains(&member));
    voters.any(|&voter| !membership.is_member(voter)) && membership.list_failure_groups(region).iter().any(is_needed)
}

impl Simulation {
    /// Loses one replica or failure group of a healthy cluster, which must recover by itself.
    pub(super) fn run_outage_round(&mut self, extent: OutageExtent, is_replaced: bool) -> Result<(), Violation> {
        self.wait_for_voters()?;
        let (victims, delay) = (self.choose_victims(extent), self.random.draw_range(1..=SECOND));
        self.clients.start_workload(&mut self.cluster);
        self.run_for(delay)?;
        self.lose_nodes(&victims)?;
        let survivors = Vec::from_iter(self.cluster.list_nodes());
        self.max_seal_delay =
            self.max_seal_delay.max(self.time_seal(PROBE_KEYSPACE, &survivors, SEAL_RESUMPTION_LIMIT)?);
        self.cluster.coverage.count_event("check.seals_resume_after_outage");
        self.clients.stop_workload(&mut self.cluster);
        if is_replaced {
            self.replace_nodes(&victims)?;
            self.remove_nodes(&victims, false)?;
        }
        self.finish_round()
    }

    /// Until the votes of removed replicas have moved, `check-restart` fails, and the loss of a failure group can leave a minority.
    /// Added replicas need no votes yet.
    pub(super) fn wait_for_voters(&mut self) -> Result<Micros, Violation> {
        self.wait_until(CONVERGENCE_LIMIT_US, |simulation| {
            let replica = simulation.list_replicas().find(|replica| needs_removed_voters(replica))?;
            Some(violation!("schema_change_stalled", "{:?} still counts removed voters", replica.get_id()))
        })
    }

    /// Waits until every replica has checkpointed the frontier that all of them are at.
    pub(super) fn wait_until_checkpointed(&mut self) -> Result<(), Violation> {
        let (started_at, mut deadline) = (self.cluster.get_time(), None);
        for wait_count in 1.. {
            self.wait_until(CONVERGENCE_LIMIT_US, |simulation| simulation.find_different_position())?;
            let logged_batch_count = self.cluster.logged_batch_count;
            self.wait_for_checkpoints()?;
            if self.cluster.logged_batch_count == logged_batch_count && self.find_different_position().is_none() {
                break;
            }
            if wait_count >= MAX_CHECKPOINT_WAIT_COUNT {
                let now = self.cluster.get_time();
                let deadline = deadline.get_or_insert(Deadline::new(started_at, now - started_at));
                deadline.record_obstacle(now, violation!("not_quiet", "the replicas keep logging batches"))?;
            }
        }
        if let Some(deadline) = deadline {
            self.finish_deadline(deadline, self.cluster.get_time());
        }
        Ok(())
    }

    /// Isolates one replica, and then another as the first returns. Seals must resume each time.
    pub(super) fn run_isolation_round(&mut self) -> Result<(), Violation> {
        let first = self.choose_victims(OutageExtent::Replica)[0];
        let siblings = self.cluster.list_region_nodes(self.cluster.get_region(first));
        let second = self.random.choose_from(siblings.into_iter().filter(|&node| node != first)).unwrap_or(first);
        self.clients.start_workload(&mut self.cluster);
        // The replica that returns has to catch up as well, for which the limit is that of convergence.
        for (isolated, limit) in [(first, SEAL_RESUMPTION_LIMIT), (second, CONVERGENCE_LIMIT_US)] {
            let others = Vec::from_iter(self.cluster.list_nodes().filter(|&node| node != isolated));
            let links = list_two_way_links(&[isolated], &others);
            self.cluster.trace_phase(|| format!("isolate n{isolated}"));
            self.cluster.network.cut_links(&links);
            self.time_seal(PROBE_KEYSPACE, &others, limit)?;
            self.cluster.network.restore_links(&links);
        }
        self.cluster.coverage.count_event("check.seals_resume_after_isolations");
        self.clients.stop_workload(&mut self.cluster);
        self.finish_round()
    }

    pub(super) fn lose_nodes(&mut self, nodes: &[NodeIndex]) -> Result<(), Violation> {
        self.cluster.trace_phase(|| format!("lose {nodes:?}"));
        let kind = self.random.choose_item(&[StopKind::Kill, StopKind::PowerLoss]);
        for &node in nodes {
            self.cluster.stop_process(node, kind)?;
            self.cluster.lose_node(node);
        }
        Ok(())
    }

    pub(super) fn choose_victims(&mut self, extent: OutageExtent) -> Vec<NodeIndex> {
        let cluster = &self.cluster;
        // The first region is the home of some keyspaces, and stays.
        let candidates =
            cluster.list_nodes().filter(|&node| extent != OutageExtent::Region || cluster.get_region(node) > 0);
        let victim = self.random.choose_from(candidates).expect("a region outage requires several regions");
        let get_group = |node| &cluster.get_definition(node).failure_group;
        let mut victims = cluster.list_region_nodes(cluster.get_region(victim));
        let second_group = victims.iter().map(|&node| get_group(node)).find(|&group| group != get_group(victim));
        victims.retain(|&node| match extent {
            OutageExtent::Replica => node == victim,
            OutageExtent::FailureGroup => get_group(node) == get_group(victim),
            OutageExtent::TwoFailureGroups => {
                get_group(node) == get_group(victim) || Some(get_group(node)) == second_group
            }
            OutageExtent::Region => true,
        });
        victims
    }

    /// Fills a key right after the failure, and returns the time until it is final at all of `nodes`.
    pub(super) fn time_seal(
        &mut self,
        keyspace: &'static Keyspace,
        nodes: &[NodeIndex],
        limit: Micros,
    ) -> Result<Micros, Violation> {
        let (failed_at, first_event) = (self.cluster.get_time(), self.clients.history.len());
        let key = format!("{}:{failed_at}", keyspace.name);
        let request = Request::Final { key: key.clone(), path: Vec::new() };
        let (mut deadline, mut next_query_at) = (Deadline::new(failed_at, limit), failed_at);
        loop {
            if self.cluster.get_time() >= next_query_at {
                self.clients.send_probe_queries(&mut self.cluster, nodes, &key, (limit / MILLISECOND) as u32);
                next_query_at += limit;
            }
            self.clients.send_probe_update(&mut self.cluster, nodes, keyspace, &key);
            self.run_for(PROBE_RETRY_INTERVAL)?;
            let find_final_time = |&node: &NodeIndex| {
                self.clients.history[first_event..].iter().find_map(|event| match event {
                    Event::Query(query) if query.request == request && query.replica == self.cluster.get_name(node) => {
                        matches!(query.answer, Answer::Final(_)).then_some(query.complete_us)
                    }
                    _ => None,
                })
            };
            let last_time = nodes.iter().try_fold(failed_at, |last, node| Some(last.max(find_final_time(node)?)));
            if last_time.is_none_or(|time| time > failed_at + limit) {
                let obstacle = violation!("seals_stalled", "{key} is not final everywhere after a failure");
                deadline.record_obstacle(self.cluster.get_time(), obstacle)?;
            }
            if let Some(last_time) = last_time {
                return Ok(self.finish_deadline(deadline, last_time));
            }
        }
    }

    /// Repeats the request until the replacements of `nodes` run.
    pub(super) fn replace_nodes(&mut self, nodes: &[NodeIndex]) -> Result<(), Violation> {
        let node_count = self.cluster.get_node_count();
        let task = self.operator.plan_replacement(&self.cluster, nodes);
        self.wait_until(CONVERGENCE_LIMIT_US, |Simulation { cluster, operator, .. }| {
            if cluster.get_node_count() > node_count {
                return None;
            }
            if operator.is_idle() {
                operator.send_task(cluster, task.clone());
            }
            Some(violation!("replacement_stalled", "no replica could replace {nodes:?}"))
        })
        .map(drop)
    }
}
