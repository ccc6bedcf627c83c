//! An operator who changes the schema and the membership while faults are injected.

use std::collections::BTreeMap;

use latchdb_checker::history::{DroppedFeed, Event, GroupAddition, KeyspaceSeal, Outcome, Retirement};
use latchdb_command::ErrorCode;
use latchdb_command::admin::{AdminRequest, MemberDefinition};
use latchdb_replica::RequestId;

use crate::cluster::{Cluster, MAX_NODE_COUNT, NodeIndex, Reply, Timer};
use crate::random::Random;
use crate::scenario::define_member;
use crate::time::{MILLISECOND, Micros};
use crate::violation::{Violation, ensure};
use crate::workload::Clients;
use crate::workload::keyspaces::{
    ADDED_FEED_GROUP, FEED_GROUP, KEYSPACES, Keyspace, RANKED_KEYSPACES, RIVAL_KEYSPACES, ROUNDS_KEYSPACE,
};

const MAX_ATTEMPT_COUNT: u32 = 4;
/// Several clocks can be wrong in a schedule, and this time has passed on all of them.
const PAST_DEADLINE: &str = "closes_at = 2000-01-01T00:00:00Z\n";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OperationKind {
    AddReplica,
    AddRegion,
    /// Two operators give one new keyspace two types at the same time.
    RaceSchemaChanges,
    AddFeedGroup,
    SealKeyspace,
    RetireKeyspace,
    /// Retires every keyspace with triggers, unless it has an unacknowledged event.
    RetireTriggeredKeyspaces,
    /// Drops a trigger, or one of its groups.
    DropFeed,
}

pub const OPERATION_KINDS: &[OperationKind] = &[
    OperationKind::AddReplica,
    OperationKind::AddRegion,
    OperationKind::RaceSchemaChanges,
    OperationKind::AddFeedGroup,
    OperationKind::SealKeyspace,
    OperationKind::RetireKeyspace,
    OperationKind::DropFeed,
];

/// A request, and what follows from its success.
#[derive(Clone)]
pub struct Task {
    request: AdminRequest,
    new_keyspace: Option<&'static Keyspace>,
    /// The keyspace whose triggers get `ADDED_FEED_GROUP`.
    extended_keyspace: Option<&'static Keyspace>,
    /// The keyspace that gets `PAST_DEADLINE`.
    closed_keyspace: Option<&'static Keyspace>,
    /// The region whose replicas receive the request, as long as it has any.
    region: Option<usize>,
    attempt_count: u32,
}

impl Task {
    fn new(request: AdminRequest) -> Task {
        Task {
            request,
            new_keyspace: None,
            extended_keyspace: None,
            closed_keyspace: None,
            region: None,
            attempt_count: 0,
        }
    }

    fn is_source_retirement(&self) -> bool {
        matches!(&self.request, AdminRequest::RetireKeyspace { keyspace, discard_events: false } if keyspace == ROUNDS_KEYSPACE.name)
    }

    /// Returns what the history records of one attempt.
    fn list_events(&self, invoke_us: Micros, complete_us: Micros, outcome: Outcome) -> Vec<Event> {
        if let Some(keyspace) = self.closed_keyspace {
            let outcome =
                if outcome == Outcome::Acknowledged { Outcome::Unknown("closes_at".to_owned()) } else { outcome };
            let keyspace = keyspace.name.to_owned();
            return vec![Event::KeyspaceSeal(KeyspaceSeal { keyspace, invoke_us, complete_us, outcome })];
        }
        match (&self.request, self.extended_keyspace) {
            (AdminRequest::RetireKeyspace { keyspace, discard_events }, _) => {
                let (keyspace, preserves_events) = (keyspace.clone(), !discard_events);
                let dropped_feed = None;
                vec![Event::Retirement(Retirement {
                    keyspace,
                    dropped_feed,
                    preserves_events,
                    invoke_us,
                    complete_us,
                    outcome,
                })]
            }
            (
                AdminRequest::DropGroup { trigger, discard_events, .. }
                | AdminRequest::DropTrigger { trigger, discard_events, .. },
                _,
            ) => {
                let group =
                    if let AdminRequest::DropGroup { group, .. } = &self.request { Some(group.clone()) } else { None };
                let has_trigger = |keyspace: &&Keyspace| keyspace.triggers.iter().any(|(name, _)| name == trigger);
                let keyspace = KEYSPACES
                    .iter()
                    .chain(RANKED_KEYSPACES)
                    .map(|entry| entry.0)
                    .find(has_trigger)
                    .expect("a keyspace has the trigger");
                vec![Event::Retirement(Retirement {
                    keyspace: keyspace.name.to_owned(),
                    dropped_feed: Some(DroppedFeed { trigger: trigger.clone(), group }),
                    preserves_events: !discard_events,
                    invoke_us,
                    complete_us,
                    outcome,
                })]
            }
            (AdminRequest::SealKeyspace { keyspace }, _) => {
                vec![Event::KeyspaceSeal(KeyspaceSeal { keyspace: keyspace.clone(), invoke_us, complete_us, outcome })]
            }
            (&AdminRequest::ApplySchema { backfill: Some(has_backfill), .. }, Some(keyspace)) => {
                let create_event = |&(trigger, _): &(&str, &str)| {
                    let (trigger, group, outcome) = (trigger.to_owned(), ADDED_FEED_GROUP.to_owned(), outcome.clone());
                    Event::GroupAddition(GroupAddition {
                        trigger,
                        group,
                        has_backfill,
                        invoke_us,
                        complete_us,
                        outcome,
                    })
                };
                keyspace.triggers.iter().map(create_event).collect()
            }
            _ => Vec::new(),
        }
    }
}

/// An unanswered request.
struct Attempt {
    task: Task,
    invoke_us: Micros,
    node: NodeIndex,
    /// The result of `list_pending_events` when it was sent.
    pending_events: Vec<(u32, u64)>,
}

/// Returns the pending events at `node`, if `task` retires the rounds without discarding their events.
fn list_pending_events(cluster: &Cluster, node: NodeIndex, task: &Task) -> Vec<(u32, u64)> {
    let replica = cluster.get_replica(node).filter(|_| task.is_source_retirement());
    replica.map_or(Vec::new(), |replica| replica.list_pending_events(ROUNDS_KEYSPACE.name))
}

impl Attempt {
    /// The retirement of a rule's source first seals it, and can fail afterwards. But it must not seal while an event is pending.
    fn may_have_sealed_source(&self, cluster: &Cluster, reply: &Reply) -> bool {
        self.task.is_source_retirement()
            && match reply {
                Reply::ConnectionRefused => false,
                Reply::ConnectionLost | Reply::Response(_) => true,
                Reply::Admin(_) => {
                    let events = list_pending_events(cluster, self.node, &self.task);
                    !events.iter().any(|event| self.pending_events.contains(event))
                }
            }
    }
}

pub struct Operator {
    random: Random,
    attempts: BTreeMap<RequestId, Attempt>,
    /// Whether failed requests are repeated.
    is_running: bool,
    /// The number of replicas that the operator has named.
    member_count: usize,
    has_added_region: bool,
    rival_winner: Option<&'static Keyspace>,
}

impl Operator {
    pub fn new(random: Random, member_count: usize) -> Operator {
        let attempts = BTreeMap::new();
        Operator { random, attempts, is_running: false, member_count, has_added_region: false, rival_winner: None }
    }

    /// Continues with a restored cluster of `member_count` replicas, whose schema still has `rival_winner`.
    pub fn switch_cluster(&mut self, random: Random, member_count: usize) {
        *self = Operator { rival_winner: self.rival_winner, ..Operator::new(random, member_count) };
    }

    pub fn is_awaiting(&self, id: RequestId) -> bool {
        self.attempts.contains_key(&id)
    }

    pub fn is_idle(&self) -> bool {
        self.attempts.is_empty()
    }

    pub fn set_running(&mut self, is_running: bool) {
        self.is_running = is_running;
    }

    /// Schedules an operation of `kind` within `max_delay`.
    pub fn plan_operation(&mut self, cluster: &mut Cluster, clients: &Clients, kind: OperationKind, max_delay: Micros) {
        let delay = self.random.draw_range(1..=max_delay);
        for task in self.create_tasks(cluster, clients, kind) {
            cluster.set_timer(delay + self.random.draw_logarithmic(1..=100 * MILLISECOND), Timer::Operator(task));
        }
    }

    fn create_tasks(&mut self, cluster: &Cluster, clients: &Clients, kind: OperationKind) -> Vec<Task> {
        let request = match kind {
            OperationKind::AddReplica => {
                let sibling = self.random.choose_from(cluster.list_nodes()).expect("a cluster has nodes");
                let group_index = self.random.draw_index(4);
                let mut member = self.name_member(&cluster.get_definition(sibling).region, group_index);
                if cluster.is_spanning(sibling) {
                    member.failure_group.clone_from(&cluster.get_definition(sibling).failure_group);
                }
                AdminRequest::AddReplicas { replicas: vec![member] }
            }
            OperationKind::AddRegion if !std::mem::replace(&mut self.has_added_region, true) => {
                AdminRequest::AddReplicas { replicas: (0..3).map(|index| self.name_member("added", index)).collect() }
            }
            OperationKind::AddRegion => return Vec::new(),
            OperationKind::RaceSchemaChanges => {
                let create_task = |keyspace: &'static Keyspace| Task {
                    new_keyspace: Some(keyspace),
                    ..Task::new(AdminRequest::ApplySchema {
                        schema: keyspace.format_toml(cluster.get_home_region()),
                        backfill: None,
                    })
                };
                return RIVAL_KEYSPACES.map(create_task).to_vec();
            }
            OperationKind::AddFeedGroup => {
                let candidates = clients.list_keyspaces().filter(|keyspace| !keyspace.triggers.is_empty());
                let Some(keyspace) = self.random.choose_from(candidates) else { return Vec::new() };
                // A second operator may repeat the change with the other choice.
                let create_task = |_| {
                    let schema = keyspace.format_extended_toml(cluster.get_home_region());
                    let request = AdminRequest::ApplySchema { schema, backfill: Some(self.random.draw_percent(40)) };
                    Task { extended_keyspace: Some(keyspace), ..Task::new(request) }
                };
                return (0..2).map(create_task).collect();
            }
            OperationKind::SealKeyspace => {
                let keyspace = self.random.choose_from(clients.list_keyspaces()).expect("a workload has keyspaces");
                if self.random.draw_percent(30) {
                    let schema = keyspace.format_toml(cluster.get_home_region()) + PAST_DEADLINE;
                    let request = AdminRequest::ApplySchema { schema, backfill: None };
                    return vec![Task { closed_keyspace: Some(keyspace), ..Task::new(request) }];
                }
                AdminRequest::SealKeyspace { keyspace: keyspace.name.to_owned() }
            }
            OperationKind::RetireKeyspace if self.random.draw_percent(50) => {
                let keyspace = self.random.choose_from(clients.list_keyspaces()).expect("a workload has keyspaces");
                AdminRequest::RetireKeyspace { keyspace: keyspace.name.to_owned(), discard_events: true }
            }
            OperationKind::DropFeed => {
                let triggers = clients.list_keyspaces().flat_map(|keyspace| keyspace.triggers);
                let Some(&(trigger, _)) = self.random.choose_from(triggers) else { return Vec::new() };
                let (trigger, discard_events, is_dry_run) = (trigger.to_owned(), self.random.draw_percent(60), false);
                match self.random.choose_item(&[None, Some(FEED_GROUP), Some(ADDED_FEED_GROUP)]) {
                    Some(group) => {
                        AdminRequest::DropGroup { trigger, group: group.to_owned(), discard_events, is_dry_run }
                    }
                    None => AdminRequest::DropTrigger { trigger, discard_events, is_dry_run },
                }
            }
            // Few of these succeed, because clients leave events unacknowledged.
            OperationKind::RetireKeyspace | OperationKind::RetireTriggeredKeyspaces => {
                let create_task = |keyspace: &Keyspace| {
                    Task::new(AdminRequest::RetireKeyspace {
                        keyspace: keyspace.name.to_owned(),
                        discard_events: false,
                    })
                };
                return clients
                    .list_keyspaces()
                    .filter(|keyspace| !keyspace.triggers.is_empty())
                    .map(create_task)
                    .collect();
            }
        };
        vec![Task::new(request)]
    }

    fn name_member(&mut self, region: &str, group_index: usize) -> MemberDefinition {
        self.member_count += 1;
        assert!(self.member_count <= MAX_NODE_COUNT, "a scenario has at most {MAX_NODE_COUNT} nodes");
        define_member(self.member_count - 1, region, group_index)
    }

    /// Removes `nodes`, which are in one region, from the cluster.
    pub fn remove_nodes(&mut self, cluster: &mut Cluster, nodes: &[NodeIndex], is_declared_destroyed: bool) {
        let names: Vec<_> = nodes.iter().map(|&node| cluster.get_name(node).to_owned()).collect();
        let requests = match is_declared_destroyed {
            true => vec![AdminRequest::DeclareDestroyed { names }],
            false => names.into_iter().map(|name| AdminRequest::RemoveReplica { name }).collect(),
        };
        let region = Some(cluster.get_region(nodes[0]));
        requests.into_iter().for_each(|request| self.send_task(cluster, Task { region, ..Task::new(request) }));
    }

    /// Returns the task that adds a replica to the region and the failure group of each of `nodes`.
    pub fn plan_replacement(&mut self, cluster: &Cluster, nodes: &[NodeIndex]) -> Task {
        let mut define_replacement = |&node| {
            let lost = cluster.get_definition(node);
            MemberDefinition { failure_group: lost.failure_group.clone(), ..self.name_member(&lost.region, 0) }
        };
        let replicas = nodes.iter().map(&mut define_replacement).collect();
        Task::new(AdminRequest::AddReplicas { replicas })
    }

    pub fn handle_timer(&mut self, cluster: &mut Cluster, task: Task) {
        // A removal round repeats its own requests. A retry in a later round would remove a node that the round kept.
        let is_removal =
            matches!(task.request, AdminRequest::RemoveReplica { .. } | AdminRequest::DeclareDestroyed { .. });
        if self.is_running && !is_removal {
            self.send_task(cluster, task);
        }
    }

    pub fn send_task(&mut self, cluster: &mut Cluster, task: Task) {
        let is_in_region = |&node: &NodeIndex| task.region.is_none_or(|region| cluster.get_region(node) == region);
        let node = (self.random.choose_from(cluster.list_running_nodes().filter(is_in_region)))
            .or_else(|| self.random.choose_from(cluster.list_running_nodes()))
            .unwrap_or(0);
        let pending_events = list_pending_events(cluster, node, &task);
        let id = cluster.submit_admin_request(node, task.request.clone());
        let task = Task { attempt_count: task.attempt_count + 1, ..task };
        self.attempts.insert(id, Attempt { task, invoke_us: cluster.get_time(), node, pending_events });
    }

    pub fn handle_reply(
        &mut self,
        cluster: &mut Cluster,
        clients: &mut Clients,
        id: RequestId,
        reply: Reply,
    ) -> Result<(), Violation> {
        let attempt = self.attempts.remove(&id).expect("the caller has checked `is_awaiting`");
        let may_have_sealed_source = clients.options.has_rule && attempt.may_have_sealed_source(cluster, &reply);
        let Attempt { task, invoke_us, .. } = attempt;
        // A machine that is lost right after another cannot prove that it has no last copy, so it must be given up.
        if let (AdminRequest::RemoveReplica { name }, Reply::Admin(Err(error))) = (&task.request, &reply)
            && error.message.contains("may have the last copy")
            && cluster.list_nodes().all(|node| cluster.get_name(node) != name)
        {
            let request = AdminRequest::DeclareDestroyed { names: vec![name.clone()] };
            self.send_task(cluster, Task { request, ..task });
            return Ok(());
        }
        let error_code = match reply {
            Reply::Admin(result) => result.err().map(|error| error.code),
            Reply::ConnectionRefused => Some(ErrorCode::Refused),
            Reply::ConnectionLost | Reply::Response(_) => Some(ErrorCode::Unknown),
        };
        let outcome = match error_code {
            None => Outcome::Acknowledged,
            Some(ErrorCode::Unknown) => Outcome::Unknown("UNKNOWN".to_owned()),
            Some(code) => Outcome::Refused(code.as_str().to_owned()),
        };
        if may_have_sealed_source {
            let (keyspace, outcome) = (ROUNDS_KEYSPACE.name.to_owned(), Outcome::Unknown("retirement".to_owned()));
            let seal = KeyspaceSeal { keyspace, invoke_us, complete_us: cluster.get_time(), outcome };
            clients.history.push(Event::KeyspaceSeal(seal));
        }
        clients.history.extend(task.list_events(invoke_us, cluster.get_time(), outcome));
        match error_code {
            None => self.handle_success(cluster, clients, &task)?,
            Some(ErrorCode::Unknown | ErrorCode::Refused) if task.attempt_count < MAX_ATTEMPT_COUNT => {
                cluster
                    .set_timer(self.random.draw_logarithmic(MILLISECOND..=1_000 * MILLISECOND), Timer::Operator(task));
            }
            Some(_) => {}
        }
        Ok(())
    }

    fn handle_success(&mut self, cluster: &mut Cluster, clients: &mut Clients, task: &Task) -> Result<(), Violation> {
        cluster.coverage.count_event(match task.request {
            AdminRequest::AddReplicas { ref replicas } if replicas[0].region == "added" => "operator.region_added",
            AdminRequest::AddReplicas { .. } => "operator.replica_added",
            AdminRequest::RetireKeyspace { .. } => "operator.keyspace_retired",
            AdminRequest::SealKeyspace { .. } => "operator.keyspace_sealed",
            _ if task.request.is_drop() => "operator.feed_dropped",
            _ if task.closed_keyspace.is_some() => "operator.deadline_added",
            AdminRequest::RemoveReplica { .. } => "operator.replica_removed",
            AdminRequest::DeclareDestroyed { .. } => "operator.declared_destroyed",
            _ => "operator.schema_applied",
        });
        if let AdminRequest::RemoveReplica { name } = &task.request {
            let node = (0..cluster.get_node_count()).find(|&node| cluster.get_name(node) == name);
            cluster.check_removal(node.expect("the operator removes only existing nodes"))?;
        }
        if let Some(keyspace) = task.new_keyspace {
            match self.rival_winner.replace(keyspace) {
                None => clients.add_keyspace(keyspace),
                Some(winner) => {
                    ensure!(winner == keyspace, "two_types", "both types of {} were applied", keyspace.name)
                }
            }
        }
        Ok(())
    }
}
