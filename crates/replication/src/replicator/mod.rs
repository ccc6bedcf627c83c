//! Owns the parts of the protocol, and routes each input to them. Each submodule adds the methods for one concern.
//!
//! A part reads the `ClusterView`, and changes only its own fields and what it gets as a `&mut` argument.

mod append;
mod apply;
mod clock_setting;
mod copies;
mod durability;
mod forgetting;
mod history;
mod holding;
mod losses;
mod memory_limits;
mod merging;
mod messages;
mod minority;
mod peer_frontiers;
mod probing;
mod provenance;
mod registration;
#[cfg(test)]
mod replay_tests;
mod roles;
mod rotation;
mod shutdown;
mod shutdown_records;
mod signals;
mod state_delta;
#[cfg(test)]
pub(crate) mod testing;
mod ties;
mod timers;
mod voters;
mod witnesses;

use std::collections::BTreeMap;

use latchdb_command::admin::Redundancy;
use latchdb_command::{RegionId, ReplicaId, StreamId, Timestamp};
use latchdb_stream::{Descriptor, HeldStreams, LogId, Membership, StreamTable};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub use self::append::Refusal;
use self::losses::LossRecovery;
pub use self::memory_limits::FullKeyspaces;
use self::memory_limits::MemoryLimits;
use self::merging::MergeState;
pub use self::provenance::CheckpointProvenance;
use self::rotation::IncarnationRotation;
use self::shutdown_records::ShutdownRecordState;
pub use self::signals::Impairment;
pub use self::voters::VoterChange;
use self::witnesses::WitnessSurvey;
use crate::broadcast::Broadcaster;
use crate::clock::{HybridClock, Micros};
use crate::close::closer::Closer;
use crate::close::forgetter::Forgetter;
use crate::commit::origin::Origin;
use crate::commit::role::{RoleSelector, RoleStatus};
use crate::failure_detection::detector::FailureDetector;
use crate::failure_detection::health::{Health, HealthMeter, LagMeter, PeerStatus};
use crate::failure_detection::member_monitor::MemberMonitor;
use crate::failure_detection::overload::OverloadEstimate;
use crate::failure_detection::peer_progress::PeerProgress;
use crate::failure_detection::prober::Prober;
use crate::failure_detection::readiness::{ReadinessMonitor, ReadinessStatus};
use crate::fetch::Repairer;
use crate::fetch::cache::BatchCache;
use crate::fetch::gossip::Gossiper;
use crate::fetch::growth::GrowthMeter;
use crate::fetch::inbox::Inbox;
use crate::outbox::{Outbox, Output};
use crate::recovery::audit_relay::AuditRelay;
use crate::recovery::minority_copier::MinorityCopier;
use crate::recovery::redundancy::RedundancyMonitor;
use crate::recovery::refill::LogRefiller;
use crate::settings::ReplicationSettings;
use crate::truncation::Truncator;
use crate::truncation::catch_up::CatchUp;
use crate::truncation::disk::DiskState;
use crate::truncation::shutdown_record::HeldShutdownRecords;
use crate::view::{ClusterView, Random};
use crate::voting::VotingState;

pub struct ReplicatorOptions {
    pub replica: ReplicaId,
    pub membership: Membership,
    /// The number of regions at the cluster's genesis.
    pub initial_region_count: usize,
    pub may_vote_on_genesis: bool,
    pub log_id: LogId,
    pub settings: ReplicationSettings,
    pub seed: [u8; 32],
    pub wall_clock: Timestamp,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct ReplicationCounters {
    pub closed_streams: u64,
    pub fetched_batches: u64,
}

/// The replication protocol of one process.
///
/// In each turn, call `set_time`, the `handle_*` methods, `apply_entries`, optionally `append_batch`, `run_timers`, and
/// `poll_output` until `None`.
pub struct Replicator {
    view: ClusterView,
    outbox: Outbox,
    random: Random,
    disk: DiskState,
    prober: Prober,
    roles: RoleSelector,
    origin: Origin,
    held: HeldStreams,
    closer: Closer,
    survey: WitnessSurvey,
    broadcaster: Broadcaster,
    inbox: Inbox,
    cache: BatchCache,
    minority_copier: MinorityCopier,
    voting: VotingState,
    gossiper: Gossiper,
    repairer: Repairer,
    catch_up: CatchUp,
    shutdown_records: ShutdownRecordState,
    rotation: IncarnationRotation,
    truncator: Truncator,
    /// Since when this replica has had a reason to propose a tie loser.
    tie_breaker_lost_since: Option<Micros>,
    forgetter: Forgetter,
    redundancy: RedundancyMonitor,
    audit_relay: AuditRelay,
    refiller: LogRefiller,
    recovery: LossRecovery,
    merging: MergeState,
    /// Heartbeats may exceed the log limit, so that seals continue, but only by half. The mirrors then close the stream.
    is_log_overfull: bool,
    is_draining: bool,
    /// See `set_log_registered`.
    is_log_registered: bool,
    /// See `set_fenced_peers`.
    fenced_peers: Vec<ReplicaId>,
    /// The applied bytes of this region when a majority of it was last reachable, plus those of unreachable origins since.
    majority_bytes: Option<u64>,
    /// See `set_minority_baseline`.
    inherited_majority_bytes: Option<u64>,
    /// The size of each stream of this region at the last timer run, if this replica was in a minority.
    minority_stream_bytes: Option<BTreeMap<StreamId, u64>>,
    has_reached_majority: bool,
    /// Since when `apply_entries` has always left work.
    backlogged_since: Option<Micros>,
    /// The size of the bulk sections that the caller of `apply_entries` has not joined.
    bulk_backlog_bytes: usize,
    update_queue_delay: Micros,
    /// When `bulk_backlog_bytes` was last 0.
    bulk_backlog_start: Micros,
    bulk_growth: GrowthMeter,
    /// Measures the number of applicable entries.
    urgent_growth: GrowthMeter,
    health: HealthMeter,
    lag: LagMeter,
    peer_progress: PeerProgress,
    readiness: ReadinessMonitor,
    reached_limit: Option<Impairment>,
    memory_limits: MemoryLimits,
    members: MemberMonitor,
    next_timer_at: Micros,
    /// See `record_activity`.
    active_at: Micros,
    next_retirement_at: Micros,
    counters: ReplicationCounters,
}

impl Replicator {
    pub fn new(options: ReplicatorOptions, now: Micros) -> Replicator {
        let mut random = ChaCha8Rng::from_seed(options.seed);
        let incarnation = options.log_id.create_incarnation(random.random());
        let mut view = ClusterView {
            now,
            replica: options.replica,
            region: options.membership.get_region(options.replica),
            status: PeerStatus {
                incarnation,
                active_generation: 0,
                can_vote: true,
                can_mirror: true,
                is_leaving: false,
                is_backlogged: false,
                round_trip_us: 0,
                health: Health::Normal,
                joined_bytes: 0,
                has_two_copies: false,
                role: RoleStatus::default(),
                readiness: ReadinessStatus::default(),
            },
            settings: options.settings,
            table: StreamTable::new(&options.membership, options.initial_region_count),
            membership: options.membership,
            grids: Vec::new(),
            local_stream_count: 0,
            round_trip: 0,
            heal: Default::default(),
            incomplete_streams: Vec::new(),
            overload: OverloadEstimate::default(),
            detector: FailureDetector::default(),
            shutdown_records: HeldShutdownRecords::default(),
            last_rotation: None,
        };
        view.update_grids();
        let mut broadcaster = Broadcaster::default();
        broadcaster.update_membership(&view);
        Replicator {
            view,
            outbox: Outbox::new(options.replica),
            random,
            disk: DiskState::default(),
            prober: Prober::default(),
            roles: RoleSelector::default(),
            origin: Origin::new(HybridClock::new(options.wall_clock, now)),
            held: HeldStreams::new(options.may_vote_on_genesis),
            closer: Closer::default(),
            survey: WitnessSurvey::default(),
            broadcaster,
            inbox: Inbox::default(),
            cache: BatchCache::default(),
            minority_copier: MinorityCopier::default(),
            voting: VotingState::default(),
            gossiper: Gossiper::default(),
            repairer: Repairer::default(),
            catch_up: CatchUp::new(now),
            shutdown_records: ShutdownRecordState::default(),
            rotation: IncarnationRotation::default(),
            truncator: Truncator::default(),
            tie_breaker_lost_since: None,
            forgetter: Forgetter::default(),
            redundancy: RedundancyMonitor::default(),
            audit_relay: AuditRelay::default(),
            refiller: LogRefiller::default(),
            recovery: LossRecovery::default(),
            merging: MergeState::default(),
            is_log_overfull: false,
            is_draining: false,
            is_log_registered: true,
            fenced_peers: Vec::new(),
            majority_bytes: None,
            inherited_majority_bytes: None,
            minority_stream_bytes: None,
            has_reached_majority: false,
            backlogged_since: None,
            bulk_backlog_bytes: 0,
            update_queue_delay: 0,
            bulk_backlog_start: 0,
            bulk_growth: GrowthMeter::default(),
            urgent_growth: GrowthMeter::default(),
            health: HealthMeter::default(),
            lag: LagMeter::default(),
            peer_progress: PeerProgress::default(),
            readiness: ReadinessMonitor::default(),
            reached_limit: None,
            memory_limits: MemoryLimits::default(),
            members: MemberMonitor::default(),
            next_timer_at: now,
            active_at: now,
            next_retirement_at: now,
            counters: ReplicationCounters::default(),
        }
    }

    pub fn set_time(&mut self, now: Micros) {
        self.view.now = self.view.now.max(now);
    }

    pub fn get_table(&self) -> &StreamTable {
        &self.view.table
    }

    pub fn get_membership(&self) -> &Membership {
        &self.view.membership
    }

    pub fn get_incarnation(&self) -> u64 {
        self.view.status.incarnation
    }

    pub fn get_counters(&self) -> ReplicationCounters {
        self.counters
    }

    /// Returns the size of the untruncated batches of own and mirrored streams.
    pub fn get_held_bytes(&self) -> usize {
        self.held.get_byte_count(|_| true)
    }

    /// Returns the size of the received batches that are not yet applied.
    pub fn get_inbox_bytes(&self) -> usize {
        self.inbox.get_byte_count()
    }

    /// Returns `None` for a replica that is not probed.
    pub fn is_reachable(&self, replica: ReplicaId) -> Option<bool> {
        (replica == self.view.replica || self.view.detector.is_probed(replica)).then(|| self.view.is_live(replica))
    }

    /// Returns the incarnation of `replica` if it is reachable.
    pub fn find_incarnation(&self, replica: ReplicaId) -> Option<u64> {
        self.view.get_live_status(replica).map(|status| status.incarnation)
    }

    pub fn is_serving(&self) -> bool {
        self.catch_up.is_serving()
    }

    pub fn has_single_failure_group(&self) -> bool {
        self.view.membership.has_single_failure_group(self.view.replica)
    }

    /// Whether this process has run long enough for `is_reachable` to be meaningful.
    pub fn has_probed_peers(&self) -> bool {
        self.catch_up.has_waited_for_peers(self.view.now)
    }

    /// Whether an entry is overdue, or a second copy that this region can make is not confirmed yet.
    pub fn is_repairing(&self) -> bool {
        self.repairer.is_fetching()
            || (self.get_redundancy() != Redundancy::TwoCopies && !self.has_single_failure_group())
    }

    /// Returns the streams whose logs two holders have lost, and which this replica is still trying to close.
    pub fn list_unclosed_losses(&self) -> impl Iterator<Item = Descriptor> {
        self.closer.list_unclosed_losses().chain(self.survey.list_lost_streams())
    }

    /// Whether a stream that this replica holds may be about to close with a loss.
    pub fn is_loss_suspected(&self) -> bool {
        self.closer.is_loss_suspected(&self.view)
    }

    /// Whether state may be copied from `peer`. An empty or old disk lacks removals, and a region that was declared
    /// destroyed may still run, so other regions must wait until a peer in this one has reported the removals.
    pub fn may_copy_from(&self, peer: ReplicaId) -> bool {
        self.view.membership.is_member(peer)
            && !self.is_empty_in_minority()
            && (self.view.is_local(peer) || self.catch_up.has_learned_removals(&self.view))
    }

    /// Whether this replica has no entry, and has heard only a minority of its region. That minority may have been declared
    /// destroyed, so this replica takes nothing from it: it would pass those updates on to keys that are final.
    fn is_empty_in_minority(&self) -> bool {
        !self.catch_up.is_caught_up()
            && self.view.table.get_region_bytes().iter().all(|&byte_count| byte_count == 0)
            && self.held.list_streams().next().is_none()
            && !self.held.is_acceptor(&self.view.membership.get_genesis_descriptor(self.view.region), false)
            && !self.catch_up.has_heard_beyond_minority(&self.view)
    }

    /// Adds replicas, each with its region and failure group. A new region comes with three failure groups at once.
    pub fn add_members<'a>(&mut self, members: impl IntoIterator<Item = (RegionId, &'a str)>, region_names: &[String]) {
        for (region, failure_group) in members {
            self.view.membership.add_member(region, failure_group);
        }
        self.view.membership.assign_sites(region_names);
        self.view.table.add_regions(&self.view.membership);
        self.view.update_grids();
        self.broadcaster.update_membership(&self.view);
    }

    /// Removes replicas for good. Streams that only they could have closed are closed by all remaining members.
    pub fn remove_members(&mut self, replicas: &[ReplicaId]) {
        if replicas.iter().filter(|&&replica| self.view.membership.remove_member(replica)).count() > 0 {
            self.view.update_grids();
            self.broadcaster.update_membership(&self.view);
            self.redundancy.observe_processes(&self.view);
            // This replica may now have one of the last copies of what the removed ones stored.
            self.disk.request_checkpoint(&self.view);
            self.disk.write_removals(&mut self.outbox, self.view.membership.list_removed());
            self.outbox.push_output(Output::MembershipChanged);
        }
    }

    /// No message is handled from `peers` or sent to them, so this replica commits nothing with them.
    pub fn set_fenced_peers(&mut self, peers: Vec<ReplicaId>) {
        self.fenced_peers = peers;
    }

    pub fn handle_disconnect(&mut self, peer: ReplicaId) {
        self.record_activity();
        self.view.detector.handle_disconnect(peer, self.view.now);
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        loop {
            let mut output = self.outbox.pop_output()?;
            if let Output::Send { destinations, .. } = &mut output {
                destinations.retain(|destination| !self.fenced_peers.contains(destination));
                if destinations.is_empty() {
                    continue;
                }
            }
            return Some(output);
        }
    }
}
