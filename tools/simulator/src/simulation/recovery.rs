//! The liveness checks: what must happen once faults have ended.

use latchdb_checker::CONVERGENCE_LIMIT_US;
use latchdb_command::admin::Status;
use latchdb_replica::Replica;
use latchdb_schema::SealState;

use super::deadline::Deadline;
use super::{POLL_INTERVAL, Simulation};
use crate::cluster::{Cluster, Node};
use crate::durability::has_removed;
use crate::invariants::get_position;
use crate::time::{MILLISECOND, Micros, SECOND};
use crate::violation::{Violation, violation};
use crate::workload::keyspaces::PROBE_KEYSPACE;
use crate::workload::rule::find_unfinished_work;

/// How long an idle cluster may take to go quiet.
const QUIET_TIMEOUT: Micros = 15 * SECOND;
const QUIET_PERIOD: Micros = 3 * SECOND;
/// With a longer checkpoint interval, no round waits for a checkpoint.
const MAX_AWAITED_CHECKPOINT_INTERVAL: Micros = 4 * SECOND;

/// Why the cluster has not reached a goal yet.
type Obstacle = Option<Violation>;

fn has_incomplete_schema_change(replica: &Replica, status: &Status) -> bool {
    let schema = replica.get_schema();
    !schema.list_inactive_groups().is_empty()
        || schema.get_keyspaces().iter().any(|keyspace| keyspace.is_retiring || keyspace.is_sealing())
        || (schema.get_keyspaces().iter().filter(|keyspace| !keyspace.is_retired))
            .any(|keyspace| keyspace.closes_at.is_some() && keyspace.seal_state != SealState::Sealed)
        // A requested seal is not in the schema before its `BeginSeal`.
        || status.refusing_keyspaces.values().any(|reason| reason == "sealing")
}

impl Simulation {
    /// Runs until `find_obstacle` returns `None`, and returns the time that this took. After `timeout`, the obstacle is
    /// the violation. A replica that joins meanwhile restarts the timeout.
    pub(super) fn wait_until(
        &mut self,
        timeout: Micros,
        mut find_obstacle: impl FnMut(&mut Simulation) -> Obstacle,
    ) -> Result<Micros, Violation> {
        let mut deadline = Deadline::new(self.cluster.get_time(), timeout);
        let mut node_count = self.cluster.get_node_count();
        while let Some(obstacle) = find_obstacle(self) {
            let now = self.cluster.get_time();
            deadline.record_obstacle(now, obstacle)?;
            self.run_for(deadline.find_remaining_time(now).unwrap_or(POLL_INTERVAL).min(POLL_INTERVAL))?;
            if std::mem::replace(&mut node_count, self.cluster.get_node_count()) != node_count {
                deadline.restart_timeout(self.cluster.get_time());
            }
        }
        Ok(self.finish_deadline(deadline, self.cluster.get_time()))
    }

    pub(super) fn list_replicas(&self) -> impl Iterator<Item = &Replica> {
        self.cluster.list_running_nodes().filter_map(|node| self.cluster.get_replica(node))
    }

    pub(super) fn wait_until_ready(&mut self) -> Result<(), Violation> {
        self.wait_until(CONVERGENCE_LIMIT_US, |simulation| simulation.find_unready_replica()).map(drop)
    }

    /// Whether every node that is lost is also removed.
    fn has_all_members(&self) -> bool {
        let mut lost = (0..self.cluster.get_node_count()).filter(|&node| self.cluster.get_node(node).is_lost);
        lost.all(|node| self.list_replicas().all(|replica| has_removed(replica, node)))
    }

    fn find_unready_replica(&self) -> Obstacle {
        let has_all_members = self.has_all_members();
        self.list_replicas().find_map(|replica| {
            let status = replica.get_status(None);
            let (name, closed_key_count) = (&status.name, status.closed_key_count);
            if !status.is_ready {
                Some(violation!("not_ready", "{name}: {}", status.refusal_reason.as_deref().unwrap_or("not admitted")))
            } else if replica.get_replicator().is_in_minority() && has_all_members {
                Some(violation!("not_ready", "{name} reaches only a minority of its region"))
            } else if closed_key_count > replica.count_unclaimable_finishers() {
                Some(violation!(
                    "seals_stalled",
                    "{name} has {closed_key_count} closed keys: {:?}",
                    status.seal_blockers
                ))
            } else if has_all_members && has_incomplete_schema_change(replica, &status) {
                Some(violation!(
                    "schema_change_stalled",
                    "{name} has an inactive group, or an unfinished retirement or seal"
                ))
            } else if let Some(description) = find_unfinished_work(replica, &status) {
                Some(violation!("rule_stalled", "{name}: {description}"))
            } else if replica.has_open_appeal_window() {
                Some(violation!("seals_stalled", "{name} has a full round that seal_after has not sealed"))
            } else if status.is_repairing {
                Some(violation!("still_repairing", "{name} is repairing"))
            } else {
                // After a removal, two successive changes of the voters can take longer than convergence.
                let has_all_nodes = self.cluster.list_nodes().count() == self.cluster.get_node_count();
                let blocker = status.restart_blocker.filter(|_| has_all_nodes)?;
                Some(violation!("streams_not_replaced", "{name}: {blocker}"))
            }
        })
    }

    /// Heartbeats keep the frontiers apart for a while after the last update, so this compares the last updates.
    fn find_lagging_replica(&self) -> Obstacle {
        let get_progress = |replica: &Replica| {
            let last_updates = self.cluster.get_invariants().get_updates_in_table(replica.get_replicator().get_table());
            (replica.get_catalog_version(), last_updates, replica.is_at_frontier())
        };
        let first = self.list_replicas().next()?;
        let expected = (get_progress(first).0, get_progress(first).1, true);
        let other = self.list_replicas().find(|&replica| get_progress(replica) != expected)?;
        let [first, other] = [first, other].map(|replica| (replica.get_id(), get_position(replica)));
        Some(violation!("not_converged", "{first:?} differs from {other:?}"))
    }

    fn find_uncovered_session(&self) -> Obstacle {
        self.clients.list_tokens().find_map(|token| {
            let replica = self.list_replicas().find(|replica| !replica.covers_session_frontier(&token.frontier))?;
            Some(violation!("session_not_served", "{:?} is behind {token:?}", replica.get_id()))
        })
    }

    pub(super) fn find_different_position(&self) -> Obstacle {
        let position = get_position(self.list_replicas().next()?);
        let other = self.list_replicas().find(|replica| get_position(replica) != position)?;
        Some(violation!("not_converged", "{:?} is not at {position:?}", other.get_id()))
    }

    fn find_different_digest(&mut self) -> Obstacle {
        let nodes = Vec::from_iter(self.cluster.list_running_nodes());
        let compute_digest = |&node| self.cluster.get_replica_mut(node).map(Replica::compute_digest);
        let digests: Vec<_> = nodes.iter().map(compute_digest).collect();
        let index = digests.iter().position(|digest| *digest != digests[0])?;
        Some(violation!("digest_mismatch", "n{} and n{} have applied the same updates", nodes[0], nodes[index]))
    }

    fn find_open_request(&self) -> Obstacle {
        (!self.clients.is_idle() || !self.resender.is_idle() || !self.operator.is_idle())
            .then(|| violation!("late_reply", "a request is open"))
    }

    /// Waits until every replica is ready and has the same state, in which every closed key is final.
    pub(super) fn wait_until_converged(&mut self) -> Result<(), Violation> {
        self.wait_for_convergence(true)
    }

    /// Waits for convergence after a loss, and then keeps only the replies and the sessions whose batches have survived.
    pub(super) fn forget_lost_replies(&mut self) -> Result<(), Violation> {
        self.wait_for_convergence(false)?;
        let replica = self.cluster.list_running_nodes().find_map(|node| self.cluster.get_replica(node));
        let table = replica.expect("a converged cluster has a replica").get_replicator().get_table();
        self.clients.forget_lost_replies(&self.cluster, table);
        Ok(())
    }

    fn wait_for_convergence(&mut self, includes_sessions: bool) -> Result<(), Violation> {
        let duration = self.wait_until(CONVERGENCE_LIMIT_US, |simulation| {
            (simulation.find_open_request())
                .or_else(|| simulation.find_lagging_replica())
                .or_else(|| simulation.find_uncovered_session().filter(|_| includes_sessions))
                .or_else(|| simulation.find_unready_replica())
                .or_else(|| simulation.find_undecided_batch())
                .or_else(|| simulation.find_undecided_catalog_change())
                .or_else(|| simulation.find_different_digest())
        })?;
        self.cluster.trace_phase(|| format!("converged in {duration} us"));
        self.max_convergence_time = self.max_convergence_time.max(duration);
        Ok(())
    }

    /// An update that was answered with `UNKNOWN` may still take effect, until its batch is applied or discarded.
    fn find_undecided_batch(&self) -> Obstacle {
        let table = self.list_replicas().next()?.get_replicator().get_table();
        let (stream, sequence) = self.cluster.get_invariants().find_undecided_update(table)?;
        Some(violation!("stream_not_closed", "batch {sequence} of {stream:?} is neither applied nor discarded"))
    }

    /// A catalog change that was answered with `UNKNOWN` shows in no schema until its proposal is final.
    fn find_undecided_catalog_change(&self) -> Obstacle {
        let has_all_members = self.has_all_members();
        (has_all_members && !self.list_replicas().any(Replica::is_schema_current))
            .then(|| violation!("schema_change_stalled", "no replica knows that its schema is current"))
    }

    pub(super) fn wait_for_replies(&mut self) -> Result<(), Violation> {
        self.wait_until(CONVERGENCE_LIMIT_US, |simulation| simulation.find_open_request()).map(drop)
    }

    /// Returns a node whose disk loss the replicas know of, and have not repaired.
    fn find_unrepaired_node(&self) -> Obstacle {
        let is_known = |node: &Node| !node.is_lost || node.is_removal_requested;
        let node = self.cluster.list_unrepaired_nodes().find(|&node| is_known(self.cluster.get_node(node)))?;
        Some(violation!("not_repaired", "the disk loss of n{node} is not reported as repaired"))
    }

    /// Waits for convergence, reads every update back, and waits for the repair of the lost disks.
    pub(super) fn finish_round(&mut self) -> Result<(), Violation> {
        self.wait_until_converged()?;
        self.clients.send_final_reads(&mut self.cluster);
        self.run_until(self.cluster.get_time() + 10 * MILLISECOND)?;
        self.wait_for_replies()?;
        self.wait_until(CONVERGENCE_LIMIT_US, |simulation| simulation.find_unrepaired_node())?;
        self.cluster.resume_region_checks();
        // A round that may lose updates has accepted that by now.
        let mut alarms = self.list_replicas().flat_map(|replica| replica.get_status(None).alarms);
        match alarms.find(|alarm| alarm.contains("lost their logs")) {
            Some(alarm) => Err(violation!("false_loss_alarm", "{alarm}")),
            None => Ok(()),
        }
    }

    fn get_checkpoint_interval(&self) -> Option<Micros> {
        Some(self.scenario.settings.checkpoint_interval_ms * MILLISECOND)
            .filter(|&interval| interval <= MAX_AWAITED_CHECKPOINT_INTERVAL)
    }

    /// A replica checkpoints within 2 s of catching up or of a removal, and within two intervals of any other change.
    pub(super) fn wait_for_checkpoints(&mut self) -> Result<(), Violation> {
        self.run_for(2 * self.get_checkpoint_interval().unwrap_or(0).max(SECOND) + SECOND)
    }

    /// Waits until the result of `count_activity` has not changed for `QUIET_PERIOD`.
    fn wait_until_quiet(&mut self, count_activity: impl Fn(&Cluster) -> u64) -> Result<(), Violation> {
        let (mut activity, mut changed_at) = (None, 0);
        self.wait_until(QUIET_TIMEOUT, |Simulation { cluster, .. }| {
            let current = count_activity(cluster);
            if activity.replace(current) != Some(current) {
                changed_at = cluster.get_time();
            }
            (cluster.get_time() < changed_at + QUIET_PERIOD).then(|| {
                violation!("not_quiet", "the number of logged batches or repair messages is {current}, and rising")
            })
        })
        .map(drop)
    }

    /// Checks that replicas go quiet even while a partition keeps a closed key pending, so that no log can fill up.
    fn check_quiet_partition(&mut self) -> Result<(), Violation> {
        let links = self.faults.draw_two_way_partition(&self.cluster);
        self.cluster.trace_phase(|| format!("cut {links:?}"));
        self.cluster.network.cut_links(&links);
        let key = format!("{}:{}", PROBE_KEYSPACE.name, self.cluster.get_time());
        let nodes = Vec::from_iter(self.cluster.list_nodes());
        self.clients.send_probe_update(&mut self.cluster, &nodes, PROBE_KEYSPACE, &key);
        // A replica keeps asking for entries that it knows to be on the other side, so repair messages do not count.
        self.wait_until_quiet(|cluster| cluster.logged_batch_count)?;
        self.cluster.network.restore_links(&links);
        self.wait_until_converged()
    }

    fn find_unforgotten_streams(&self) -> Obstacle {
        let retained_count = self.scenario.settings.replication.retained_stream_count;
        self.list_replicas().find_map(|replica| {
            let table = replica.get_replicator().get_table();
            // Only the members of a region can tell that its streams have passed truncation.
            let membership = replica.get_replicator().get_membership();
            let regions = table.list_regions().filter(|&region| !membership.get_region_members(region).is_empty());
            let mut forgettable = regions.map(|region| table.list_forgettable_streams(region, retained_count));
            let streams = forgettable.find(|streams| streams.len() > retained_count)?;
            Some(violation!("streams_not_forgotten", "{:?} still has {streams:?}", replica.get_id()))
        })
    }

    /// Checks that an idle cluster stops writing and repairing, reaches one frontier, and empties its logs.
    pub(super) fn run_idle_round(&mut self) -> Result<(), Violation> {
        let has_all_members = self.has_all_members();
        if has_all_members && self.random.draw_percent(50) {
            self.check_quiet_partition()?;
        }
        self.wait_until_quiet(|cluster| cluster.logged_batch_count + cluster.repair_message_count)?;
        self.find_different_position().map_or(Ok(()), Err)?;
        if let Some(interval) = self.get_checkpoint_interval().filter(|_| has_all_members) {
            self.wait_until(QUIET_TIMEOUT + 4 * interval, |simulation| {
                let replica =
                    simulation.list_replicas().find(|replica| replica.get_replicator().get_held_bytes() > 0)?;
                Some(violation!("log_not_truncated", "{:?} still holds batches", replica.get_id()))
            })?;
            self.wait_until(QUIET_TIMEOUT + 4 * interval, |simulation| simulation.find_unforgotten_streams())?;
        }
        self.cluster.coverage.count_event("check.idle_cluster_is_quiet");
        Ok(())
    }
}
