//! Keeps everything that this replica has applied on disk in two failure groups.
//!
//! The commit rule guarantees that for as long as no holder restarts or is removed, so a healthy region exchanges
//! nothing for it. After such an event, each replica of the region runs an **audit**: it collects the disk reports of
//! the region, asks `latchdb-stream` which copies are missing, and requests them. It repeats that until none is.
//! An audit that reaches no majority is repeated once it can, since truncation relies on the checkpoints of one.
//!
//! A disk can be lost before any event shows that. So a repeated increment, which cannot be logged again, requests an audit
//! too, and is acknowledged only once one that began after its arrival has **confirmed** two copies.
//!
//! A learner of a large region gets the reports through its origin, its **relay**. See `audit_relay`.
//!
//! Another region audits its own streams. While no replica there reports two copies, they are audited here too. What
//! its present members commit has its own copies, so this region must store only the **inherited** entries: those of removed origins.

use std::collections::BTreeMap;

use latchdb_command::admin::Redundancy;
use latchdb_command::{Frontier, RegionId, RegionSet, ReplicaId, StreamId};
use latchdb_stream::{DiskReport, Holder, MissingCopy, RegionDisks};
use rand::RngExt;

use crate::clock::{MILLISECOND, Micros, SECOND};
use crate::member_poll::{MemberPoll, scale_retry_interval};
use crate::message::Message;
use crate::outbox::Outbox;
use crate::recovery::synced_report::SyncedReports;
use crate::view::{ClusterView, Random};

/// A requested audit follows one that found two copies after this fraction of the round interval.
const REQUESTED_AUDIT_DIVISOR: u64 = 10;
/// The minimum interval between two queries of one audit to a member, and the same for requested audits that keep failing.
const RETRY_INTERVAL: Micros = 500 * MILLISECOND;
/// A learner asks up to this many members itself, if its relay has no report of them.
const MAX_DIRECT_QUERY_COUNT: usize = 8;
/// After this many failed audits in a row, a learner uses no relay. It may not reach the members that it asks for copies.
const MAX_RELAYED_FAILURE_COUNT: u32 = 2;
/// For this long, audits that lack the report of a reachable member raise no alarm. A report follows a sync of its disk.
/// Neither do those that lack only the vote of a member, which has none just after its start.
const LATE_REPORT_TIMEOUT: Micros = 5 * SECOND;

struct Audit {
    regions: RegionSet,
    /// The regions for which no event has outdated this audit.
    current_regions: RegionSet,
    /// What was applied before the reports were requested.
    frontier: Frontier,
    poll: MemberPoll<DiskReport>,
    queried_at: Micros,
    /// Whether the last query went to a relay, which has not answered.
    awaits_relay: bool,
}

impl Audit {
    fn send_queries(&mut self, now: Micros, outbox: &mut Outbox, members: Vec<ReplicaId>, relay: Option<ReplicaId>) {
        let (audit_id, relay) = (self.poll.get_round_id(), relay.filter(|_| members.len() > MAX_DIRECT_QUERY_COUNT));
        (self.queried_at, self.awaits_relay) = (now, relay.is_some());
        match relay {
            Some(relay) => outbox.send_message(relay, Message::QueryRegionDisks { audit_id }),
            None => outbox.multicast_message(members, Message::QueryDisk { audit_id }),
        }
    }

    fn has_majority(&self, view: &ClusterView) -> bool {
        view.membership.is_majority(view.region, |member| self.poll.has_reply(member))
    }

    /// Whether the reports so far are those of a majority, and lack no copy of `regions`.
    fn proves_copies(&self, view: &ClusterView, regions: RegionSet) -> bool {
        self.has_majority(view) && {
            let disks = RegionDisks::new(&view.membership, &view.table, view.region, self.poll.get_replies().clone());
            regions.iter().all(|region| disks.find_missing_copies(region, &self.frontier).is_empty())
        }
    }
}

#[derive(Default)]
pub(crate) struct RedundancyMonitor {
    /// The last known process of each member of this region whose disk counts.
    processes: Vec<Holder>,
    /// The members that are about to be removed, and until when that is assumed.
    excluded: BTreeMap<ReplicaId, Micros>,
    /// The regions whose applied entries have two copies on the disks of this region.
    verified: RegionSet,
    /// Whether this region was verified without the reports of a majority, whose checkpoints were then not restored.
    is_majority_unverified: bool,
    /// Whether the last audit found a batch without two copies, in a region for which this one is responsible.
    has_single_copy: bool,
    /// The end of the first of the latest consecutive audits that have found such a batch.
    copy_missing_since: Option<Micros>,
    /// The regions without their initial members in which a member has reported two copies since the last removal.
    rebuilt_regions: RegionSet,
    /// The other regions whose inherited entries have two copies on the disks of this region.
    verified_inheritances: RegionSet,
    /// The frontier of the first audit since that last changed. No checkpoint would cover the newest one of a running region.
    inherited_frontier: Option<Frontier>,
    /// The number of removed members, and when it last rose.
    last_removal: (usize, Micros),
    audit: Option<Audit>,
    /// For each member, the streams in its last disk report of which nothing was applied here.
    unapplied_streams: BTreeMap<ReplicaId, Vec<StreamId>>,
    next_audit_at: Micros,
    /// The number of audits in a row that have missed a copy, a majority, or the reply of a relay.
    failure_count: u32,
    /// The number, from 1, and the start time of the last audit.
    last_audit: (u64, Micros),
    /// Audits continue until `confirmed_number` has reached it.
    requested_number: u64,
    /// The number and the frontier of a requested audit that is not confirmed yet. Later audits check the same frontier,
    /// because the newest batches of an unreachable origin would always seem to lack a copy.
    unconfirmed: Option<(u64, Frontier)>,
    /// The number of the last audit whose frontier was found to have two copies of every batch of this region.
    confirmed_number: u64,
    pub synced_reports: SyncedReports,
}

impl RedundancyMonitor {
    pub fn get_redundancy(&self, view: &ClusterView) -> Redundancy {
        if self.has_single_copy || view.membership.has_single_failure_group(view.replica) {
            Redundancy::SingleCopy
        } else if self.list_unsaved_regions(view).difference(self.verified).is_empty()
            && !self.needs_majority_audit(view)
        {
            Redundancy::TwoCopies
        } else {
            Redundancy::Unverified
        }
    }

    fn needs_majority_audit(&self, view: &ClusterView) -> bool {
        self.is_majority_unverified
            && view.membership.is_majority(view.region, |member| view.is_live(member) && self.is_counted(view, member))
    }

    /// Returns a member that has logged a stream of which nothing is applied here. Its log may have the only copy of an
    /// acknowledged batch that no running process has applied, and that no audit therefore covers.
    pub fn find_holder_of_unapplied_stream(&self, view: &ClusterView) -> Option<ReplicaId> {
        let is_unapplied = |&stream: &StreamId| view.table.get_sequence(stream) == 0;
        let mut reports = self.unapplied_streams.iter().filter(|&(&member, _)| view.membership.is_member(member));
        reports.find(|(_, streams)| streams.iter().any(is_unapplied)).map(|(&member, _)| member)
    }

    /// Whether the applied entries of every region are known to have two copies, and those up to `unapplied` too.
    pub fn covers_state(&self, view: &ClusterView, unapplied: &Frontier) -> bool {
        let delegated = list_delegated_regions(view, self.last_removal.1);
        let is_delegated =
            |&(stream, _): &(StreamId, u64)| delegated.contains(view.membership.get_stream_region(stream));
        view.membership.list_regions().all(|region| self.verified.union(delegated).contains(region))
            && unapplied.get_positions().iter().all(is_delegated)
    }

    /// Returns the number of the next audit, which covers the entries of this region that are applied now.
    pub fn request_audit(&mut self) -> u64 {
        self.requested_number = self.last_audit.0 + 1;
        self.requested_number
    }

    pub fn get_confirmed_number(&self) -> u64 {
        self.confirmed_number
    }

    /// Stops counting the disks of `replicas`, for as long as this call is repeated.
    pub fn exclude_replicas(&mut self, view: &ClusterView, replicas: &[ReplicaId]) {
        self.excluded.extend(replicas.iter().map(|&replica| (replica, view.now + view.get_round_interval())));
        self.observe_processes(view);
    }

    pub fn invalidate_regions(&mut self, regions: RegionSet) {
        self.invalidate_inheritances(regions);
        self.invalidate_audit(regions);
    }

    fn invalidate_inheritances(&mut self, regions: RegionSet) {
        self.verified_inheritances = self.verified_inheritances.difference(regions);
        self.inherited_frontier = None;
    }

    fn invalidate_audit(&mut self, regions: RegionSet) {
        self.verified = self.verified.difference(regions);
        if let Some(audit) = &mut self.audit {
            audit.current_regions = audit.current_regions.difference(regions);
        }
    }

    pub fn cancel_audit(&mut self) {
        self.audit = None;
    }

    /// Notes that an entry of `stream`, a stream of `region`, was applied.
    pub fn observe_entry(&mut self, view: &ClusterView, region: RegionId, stream: StreamId) {
        let has_lost_process = |holder: &Holder| {
            holder.incarnation != 0
                && (!self.is_counted(view, holder.replica)
                    || ![0, holder.incarnation].contains(&view.get_last_incarnation(holder.replica)))
        };
        if region != view.region
            || view.table.get_stream(stream).is_none_or(|state| state.descriptor.holders.iter().any(has_lost_process))
        {
            self.invalidate_audit(RegionSet::from_iter([region]));
        }
        if !view.membership.is_member(stream.get_origin()) {
            self.invalidate_inheritances(RegionSet::from_iter([region]));
        }
    }

    fn is_counted(&self, view: &ClusterView, replica: ReplicaId) -> bool {
        view.membership.is_member(replica) && !self.excluded.contains_key(&replica)
    }

    /// A new process may have an old or an empty disk, and a removed member has none.
    pub fn observe_processes(&mut self, view: &ClusterView) {
        if self.last_removal.0 != view.membership.get_removed_count() {
            self.last_removal = (view.membership.get_removed_count(), view.now);
            self.rebuilt_regions = RegionSet::EMPTY;
            self.invalidate_inheritances(RegionSet::ALL);
        }
        let members =
            view.membership.get_region_members(view.region).iter().filter(|&&member| self.is_counted(view, member));
        let processes = members.map(|&replica| Holder { replica, incarnation: view.get_last_incarnation(replica) });
        if !processes.clone().eq(self.processes.iter().copied()) {
            self.processes = processes.collect();
            self.invalidate_regions(RegionSet::ALL);
        }
    }

    pub fn handle_report(&mut self, source: ReplicaId, audit_id: u64, report: DiskReport) {
        if let Some(audit) = &mut self.audit {
            audit.poll.record_reply(source, audit_id, report);
        }
    }

    /// Keeps the reports of the members that this replica would have asked itself.
    pub fn handle_relayed_reports(&mut self, view: &ClusterView, audit_id: u64, reports: Vec<(ReplicaId, DiskReport)>) {
        let reporters = self.list_reporters(view);
        let Some(audit) = self.audit.as_mut().filter(|audit| audit.poll.get_round_id() == audit_id) else { return };
        audit.awaits_relay = false;
        for (member, report) in reports.into_iter().filter(|(member, _)| reporters.contains(member)) {
            audit.poll.insert_reply(member, report);
        }
    }

    fn list_reporters(&self, view: &ClusterView) -> Vec<ReplicaId> {
        self.processes.iter().filter(|&&process| view.is_running(process)).map(|process| process.replica).collect()
    }

    /// Repeats the unanswered queries of the current audit, and returns that audit once it has ended.
    fn poll_audit(&mut self, view: &ClusterView, outbox: &mut Outbox, relay: Option<ReplicaId>) -> Option<Audit> {
        let mut audit = self.audit.take()?;
        // A query may be lost, and a member that was unreachable at the start has had none.
        let mut missing = self.list_reporters(view);
        missing.retain(|&member| !audit.poll.has_reply(member));
        let is_over = view.now >= self.next_audit_at
            && (view.now >= self.next_audit_at + estimate_report_delay(view, &missing)
                || audit.proves_copies(view, self.list_unsaved_regions(view)));
        if missing.is_empty() || is_over {
            return Some(audit);
        }
        if view.now >= audit.queried_at + scale_retry_interval(RETRY_INTERVAL, missing.len()) {
            // Clients wait for a requested audit, and a failed member of a large region stays live for long.
            if self.is_audit_requested() && audit.proves_copies(view, self.list_unsaved_regions(view)) {
                return Some(audit);
            }
            audit.send_queries(view.now, outbox, missing, relay);
        }
        self.audit = Some(audit);
        None
    }

    fn is_audit_requested(&self) -> bool {
        self.confirmed_number < self.requested_number
    }

    /// A replica that is not `is_caught_up` has not heard from its peers yet, and starts no audit.
    pub fn run_timers(
        &mut self,
        view: &ClusterView,
        outbox: &mut Outbox,
        random: &mut Random,
        is_caught_up: bool,
        relay: Option<ReplicaId>,
    ) {
        self.excluded.retain(|_, until| view.now < *until);
        self.observe_processes(view);
        self.update_rebuilt_regions(view);
        if self.needs_majority_audit(view) {
            self.is_majority_unverified = false;
            self.invalidate_regions(RegionSet::from_iter([view.region]));
        }
        let relay = relay.filter(|_| self.failure_count < MAX_RELAYED_FAILURE_COUNT);
        if let Some(audit) = self.poll_audit(view, outbox, relay) {
            // Overload lengthens only the timeout of an audit, and not the wait for the next one.
            self.next_audit_at = self.next_audit_at.min(self.last_audit.1 + view.get_round_interval());
            if audit.awaits_relay {
                self.failure_count += 1;
            } else {
                self.finish_audit(view, outbox, audit);
            }
        }
        let delegated = list_delegated_regions(view, self.last_removal.1).difference(self.list_unsaved_regions(view));
        let regions = RegionSet::from_iter(view.membership.list_regions()).difference(self.verified.union(delegated));
        let is_requested = self.is_audit_requested();
        // The region whose copy was missing may have taken over meanwhile.
        self.has_single_copy &= !regions.is_empty();
        self.copy_missing_since.take_if(|_| regions.is_empty());
        let has_failed = self.unconfirmed.is_some() || !self.verified.contains(view.region);
        let is_early_start = is_requested
            && self.audit.is_none()
            && (!has_failed || view.now >= self.last_audit.1 + RETRY_INTERVAL)
            && view.now >= self.last_audit.1 + view.get_round_interval() / REQUESTED_AUDIT_DIVISOR;
        let is_due = view.now >= self.next_audit_at && self.audit.is_none();
        if (is_due || is_early_start) && is_caught_up && (is_requested || !regions.is_empty()) {
            let (id, number, frontier) = (random.random(), self.last_audit.0 + 1, view.table.get_frontier());
            self.last_audit = (number, view.now);
            self.inherited_frontier.get_or_insert_with(|| frontier.clone());
            if is_requested {
                self.unconfirmed.get_or_insert_with(|| (number, frontier.clone()));
            }
            let (current_regions, poll) = (RegionSet::ALL, MemberPoll::new(id));
            let mut audit = Audit { regions, current_regions, frontier, poll, queried_at: 0, awaits_relay: false };
            audit.send_queries(view.now, outbox, self.list_reporters(view), relay);
            self.audit = Some(audit);
            self.next_audit_at = view.now + view.overload.scale_timeout(view.get_round_interval());
        }
    }

    fn finish_audit(&mut self, view: &ClusterView, outbox: &mut Outbox, mut audit: Audit) {
        let has_majority = audit.has_majority(view);
        let has_late_report = self.list_reporters(view).into_iter().any(|member| !audit.poll.has_reply(member));
        for (&member, report) in audit.poll.get_replies() {
            let streams = report.log.iter().filter(|(_, logged)| !logged.batches.is_empty()).map(|(&stream, _)| stream);
            self.unapplied_streams
                .insert(member, streams.filter(|&stream| view.table.get_sequence(stream) == 0).collect());
        }
        let disks = RegionDisks::new(&view.membership, &view.table, view.region, audit.poll.take_replies());
        let (mut has_single_copy, mut has_failed) = (false, !has_majority);
        let mut lacks_only_votes = true;
        for region in audit.regions.iter() {
            let mut frontier = &audit.frontier;
            let mut missing = disks.find_missing_copies(region, frontier);
            if missing.is_empty() && audit.current_regions.contains(region) {
                self.verified.insert(region);
                self.is_majority_unverified |= region == view.region && !has_majority;
            }
            // An unreachable region probably has its disks. The regular checkpoints cover its entries soon enough.
            if self.list_unsaved_regions(view).contains(region) {
                let is_running = region != view.region && !view.membership.get_region_members(region).is_empty();
                if let Some(inherited_frontier) = self.inherited_frontier.as_ref().filter(|_| is_running) {
                    frontier = inherited_frontier;
                    missing = disks.find_missing_copies(region, frontier);
                    if missing.is_empty() {
                        self.verified_inheritances.insert(region);
                    }
                }
                has_failed |= !missing.is_empty();
                if missing.iter().any(|(_, copy)| is_second_copy(copy)) {
                    has_single_copy = true;
                    let missing = disks.assume_voters().find_missing_copies(region, frontier);
                    lacks_only_votes &= !missing.iter().any(|(_, copy)| is_second_copy(copy));
                }
                for (writer, copy) in missing {
                    outbox.multicast_message(Vec::from_iter(writer), Message::RequestCopy(copy));
                }
            }
        }
        // An unreachable member probably has its disk too, so what only a requested audit misses raises no alarm.
        if let Some((number, frontier)) =
            self.unconfirmed.take().filter(|_| audit.current_regions.contains(view.region))
        {
            let mut missing = disks.find_missing_copies(view.region, &frontier);
            missing.retain(|(_, copy)| is_second_copy(copy));
            if missing.is_empty() {
                self.confirmed_number = number;
            } else {
                self.unconfirmed = Some((number, frontier));
            }
            // Otherwise the loop above has requested the copies.
            for (writer, copy) in missing.into_iter().filter(|_| !audit.regions.contains(view.region)) {
                outbox.multicast_message(Vec::from_iter(writer), Message::RequestCopy(copy));
            }
        }
        has_failed |= self.unconfirmed.is_some();
        self.failure_count = if has_failed { self.failure_count.saturating_add(1) } else { 0 };
        self.copy_missing_since = has_single_copy.then(|| self.copy_missing_since.unwrap_or(view.now));
        let is_recent = self.copy_missing_since.is_some_and(|since| view.now < since + LATE_REPORT_TIMEOUT);
        has_single_copy &= self.has_single_copy || !((has_late_report || lacks_only_votes) && is_recent);
        // An excluded member still has its disk, so what is missing without it raises no alarm.
        self.has_single_copy = has_single_copy && (self.has_single_copy || self.excluded.is_empty());
    }

    /// Returns the regions whose entries this region must store: itself, those without members, and those whose members
    /// may all have been added after a destruction, until they have taken over.
    fn list_owned_regions(&self, view: &ClusterView) -> RegionSet {
        let is_owned = |&region: &RegionId| {
            region == view.region || (has_lost_initial_members(view, region) && !self.rebuilt_regions.contains(region))
        };
        view.membership.list_regions().filter(is_owned).collect()
    }

    /// Returns the owned regions without the running ones whose inherited entries are verified.
    fn list_unsaved_regions(&self, view: &ClusterView) -> RegionSet {
        self.list_owned_regions(view).difference(self.verified_inheritances)
    }

    /// A new member opens a stream only once it has caught up, and its report then covers the region's earlier entries.
    fn update_rebuilt_regions(&mut self, view: &ClusterView) {
        let has_own_stream = |member: ReplicaId| {
            view.table
                .list_active_streams()
                .any(|state| state.sequence > 0 && state.descriptor.stream.get_origin() == member)
        };
        let has_taken_over =
            |&member: &ReplicaId| reports_two_copies(view, member, self.last_removal.1) && has_own_stream(member);
        let is_rebuilt = |&region: &RegionId| {
            has_lost_initial_members(view, region)
                && (self.rebuilt_regions.contains(region)
                    || view.membership.get_region_members(region).iter().any(has_taken_over))
        };
        self.rebuilt_regions = view.membership.list_regions().filter(is_rebuilt).collect();
    }
}

/// Returns how long the disks of `members` may delay a report, which waits for the running sync and for the next one.
fn estimate_report_delay(view: &ClusterView, members: &[ReplicaId]) -> Micros {
    let statuses = members.iter().filter_map(|&member| view.get_live_status(member));
    let sync_delay = statuses.map(|status| Micros::from(status.role.sync_delay_us)).max().unwrap_or(0);
    (2 * sync_delay).min(LATE_REPORT_TIMEOUT)
}

fn is_second_copy(copy: &MissingCopy) -> bool {
    matches!(copy, MissingCopy::Batches { .. } | MissingCopy::Checkpoint)
}

/// Whether the holders of the genesis stream of `region` are all removed, as in every region that was ever without members.
fn has_lost_initial_members(view: &ClusterView, region: RegionId) -> bool {
    let initial_members = view.membership.get_genesis_descriptor(region).holders;
    initial_members.iter().all(|initial_member| !view.membership.is_member(initial_member.replica))
}

/// Whether `member` answers its probes on time, and reports two copies in reply to a probe from after `since`.
fn reports_two_copies(view: &ClusterView, member: ReplicaId, since: Micros) -> bool {
    view.get_live_status(member).is_some_and(|status| status.has_two_copies)
        && !view.detector.is_silent(member, view.now)
        && view.detector.is_confirmed_since(member, since)
        && !view.membership.has_single_failure_group(member)
}

/// Returns the other regions in which a replica `reports_two_copies`.
fn list_delegated_regions(view: &ClusterView, since: Micros) -> RegionSet {
    let is_delegated = |&region: &RegionId| {
        view.membership.get_region_members(region).iter().any(|&member| reports_two_copies(view, member, since))
    };
    view.membership.list_regions().filter(|&region| region != view.region).filter(is_delegated).collect()
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;
    use crate::failure_detection::detector::ProbeTarget;
    use crate::failure_detection::health::PeerStatus;
    use crate::replicator::testing::build_view;

    /// Answers a probe of replica 3, the first member of the second region.
    fn report_two_copies(view: &mut ClusterView) {
        view.now += MILLISECOND;
        let target = ProbeTarget { replica: ReplicaId(3), interval: MILLISECOND, lease: SECOND };
        assert!(view.detector.poll_probe(&target, view.now, &mut Random::seed_from_u64(0)));
        let status = PeerStatus { incarnation: 1, has_two_copies: true, ..PeerStatus::default() };
        view.detector.handle_reply(target.replica, view.now, status, view.now);
    }

    #[test]
    fn relayed_report_of_an_excluded_member_is_dropped() {
        let (mut view, mut monitor, mut random) =
            (build_view(&[3]), RedundancyMonitor::default(), Random::seed_from_u64(0));
        let peers @ [counted, excluded] = [0, 2].map(ReplicaId);
        for replica in peers {
            view.detector.poll_probe(&ProbeTarget { replica, interval: SECOND, lease: SECOND }, view.now, &mut random);
            let status = PeerStatus { incarnation: 1, can_vote: true, ..PeerStatus::default() };
            view.detector.handle_reply(replica, view.now, status, view.now);
        }
        monitor.exclude_replicas(&view, &[excluded]);
        monitor.run_timers(&view, &mut Outbox::new(view.replica), &mut random, true, Some(counted));
        let audit_id = monitor.audit.as_ref().unwrap().poll.get_round_id();
        monitor.handle_relayed_reports(&view, audit_id, peers.map(|peer| (peer, DiskReport::default())).into());
        assert!(monitor.audit.unwrap().poll.get_replies().keys().eq([&counted]));
    }

    #[test]
    fn report_of_two_copies_counts_only_after_the_last_removal_and_with_two_failure_groups() {
        let mut view = build_view(&[3, 3]);
        let mut monitor = RedundancyMonitor::default();
        monitor.observe_processes(&view);
        monitor.verified.insert(view.region);
        report_two_copies(&mut view);
        for removed in [5, 4].map(ReplicaId) {
            assert!(monitor.covers_state(&view, &Frontier::default()));
            view.membership.remove_member(removed);
            monitor.observe_processes(&view);
            assert!(!monitor.covers_state(&view, &Frontier::default()));
            report_two_copies(&mut view);
        }
        assert!(!monitor.covers_state(&view, &Frontier::default()));
    }
}
