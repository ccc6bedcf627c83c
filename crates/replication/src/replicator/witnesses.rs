//! Asks the reachable members what they have of the streams that name an earlier process of this replica.
//!
//! `latchdb-stream` evaluates their reports. A member that is unreachable is asked once it answers a probe, and is not awaited.
//!
//! The same reports show whether the batches of a decided `Close` are lost. A rollback changes no log ID that would show it.

use std::collections::{BTreeMap, BTreeSet};

use latchdb_command::{RegionId, ReplicaId, StreamId, Timestamp};
use latchdb_stream::{
    CloseProgress, Descriptor, Entry, Holder, Request, Scope, StreamIdSet, WitnessReport, WitnessedPrefix,
    is_close_undecided, is_passed_by_watermark, is_rollback_witnessed,
};

use super::Replicator;
use crate::clock::{Micros, SECOND};
use crate::failure_detection::health::RESPONSE_TIMEOUT;
use crate::message::{Message, WitnessReply};
use crate::truncation::catch_up::PEER_TIMEOUT;

/// How long the members get to fetch the batches of a `Close`, and then to report them.
const CLOSE_CHECK_INTERVAL: Micros = SECOND;

/// Where the batches of a decided `Close` are, according to the last reports.
#[derive(Clone, Copy, PartialEq, Eq)]
enum BatchAvailability {
    /// A member has them all, or one that may have them has not reported.
    Expected,
    /// No member has them all, but the logs of the holders together may.
    Incomplete,
    Lost,
}

/// A stream that names an earlier process of this replica, or whose logged `Close` is not applied.
struct SurveyedStream {
    descriptor: Descriptor,
    /// The last report of each witness, with the incarnation that sent it.
    reports: BTreeMap<ReplicaId, (u64, WitnessReport)>,
    /// A report counts only if it answers a query from this time on.
    min_query_time: Micros,
    /// Until when a vote also waits for the holders that seem unreachable. The proposer may reach them first.
    holder_deadline: Option<Micros>,
    /// The last ballot request that waits for reports, with its sender.
    deferred_request: Option<(ReplicaId, Request)>,
    /// The process of the origin's replica since whose start the reports were requested.
    origin_incarnation: Option<u64>,
    /// When an unapplied `Close` is checked, and whether the reports follow its arrival by `CLOSE_CHECK_INTERVAL`.
    next_close_check: Option<(Micros, bool)>,
    availability: BatchAvailability,
    /// Whether a watermark had passed the last batch of this replica's stream before the reports were requested.
    is_passed_by_watermark: bool,
}

impl SurveyedStream {
    fn discard_reports(&mut self, now: Micros) {
        self.reports.clear();
        self.min_query_time = now;
    }

    /// Whether `witness` is a process of the origin's replica that may have started after some of `reports`. Its predecessor may
    /// have committed further batches with their senders, so its report counts only once `refresh_reports` has discarded those.
    fn is_unknown_origin_process(&self, witness: Holder) -> bool {
        witness.replica == self.descriptor.stream.get_origin() && self.origin_incarnation != Some(witness.incarnation)
    }
}

#[derive(Default)]
pub(super) struct WitnessSurvey {
    /// The last batch of each stream that the disk had at the start of this process, without those that a checkpoint has
    /// gained since the end of the process that the stream names.
    initial_lengths: BTreeMap<StreamId, u64>,
    /// The streams that it had forgotten by then. A state delta can bring them back.
    initially_forgotten: Vec<StreamIdSet>,
    /// The incarnations that this process has had.
    own_incarnations: BTreeSet<u64>,
    streams: BTreeMap<StreamId, SurveyedStream>,
    /// The last incarnation of each member that has replied.
    responders: BTreeMap<ReplicaId, u64>,
    /// The highest `find_announced_watermarks` that a member has reported.
    watermarks: [Timestamp; 2],
    /// When each unanswered query is repeated.
    retry_times: BTreeMap<ReplicaId, Micros>,
}

impl WitnessSurvey {
    fn get_initial_length(&self, stream: StreamId) -> u64 {
        self.initial_lengths.get(&stream).copied().unwrap_or(0)
    }

    /// Returns the streams with a decided `Close` of which no reachable member has every batch.
    fn list_incomplete_streams(&self) -> impl Iterator<Item = StreamId> {
        let incomplete = self.streams.values().filter(|surveyed| surveyed.availability != BatchAvailability::Expected);
        incomplete.map(|surveyed| surveyed.descriptor.stream)
    }

    /// Returns the streams with a decided `Close` whose last batch no holder has.
    pub fn list_lost_streams(&self) -> impl Iterator<Item = Descriptor> {
        let lost = self.streams.values().filter(|surveyed| surveyed.availability == BatchAvailability::Lost);
        lost.map(|surveyed| surveyed.descriptor)
    }
}

impl Replicator {
    /// Call once the checkpoint and the log are loaded.
    pub(super) fn record_initial_lengths(&mut self) {
        for state in self.view.table.get_streams() {
            self.survey.initial_lengths.entry(state.descriptor.stream).or_insert(state.get_batch_count());
        }
        for stream in self.held.list_streams() {
            self.survey.initial_lengths.insert(stream, self.get_stored_length(stream));
        }
        let forgotten = self.view.table.get_streams().iter().filter_map(|state| state.get_forgotten_ids());
        self.survey.initially_forgotten = forgotten.cloned().collect();
    }

    fn get_stored_length(&self, stream: StreamId) -> u64 {
        self.survey.get_initial_length(stream).max(self.held.get_logged_length(stream))
    }

    /// Returns the stored length of each open stream that names an earlier process of this replica with the same log.
    pub(super) fn list_inherited_lengths(&self) -> Vec<(StreamId, u64)> {
        let open = self.view.table.list_open_streams(self.view.region).map(|state| &state.descriptor);
        open.filter(|open| self.find_earlier_process(open).is_some() && !open.has_lost_log(self.view.get_identity()))
            .map(|open| (open.stream, self.get_stored_length(open.stream)))
            .collect()
    }

    /// Loads the `list_inherited_lengths` of the checkpoint. Call it before `record_initial_lengths`.
    pub(super) fn load_inherited_lengths(&mut self, lengths: Vec<(StreamId, u64)>) {
        self.survey.initial_lengths.extend(lengths);
    }

    fn is_current_process(&self, holder: Holder) -> bool {
        self.view.is_own_process(holder)
            || (holder.replica == self.view.replica && self.survey.own_incarnations.contains(&holder.incarnation))
    }

    fn find_earlier_process(&self, descriptor: &Descriptor) -> Option<Holder> {
        let mut holders = descriptor.list_known_holders();
        holders.find(|&holder| holder.replica == self.view.replica && !self.is_current_process(holder))
    }

    fn add_surveyed_stream(&mut self, descriptor: Descriptor) -> &mut SurveyedStream {
        let origin_incarnation = self.find_incarnation(descriptor.stream.get_origin());
        self.survey.streams.entry(descriptor.stream).or_insert(SurveyedStream {
            descriptor,
            reports: BTreeMap::new(),
            min_query_time: 0,
            holder_deadline: None,
            deferred_request: None,
            origin_incarnation,
            next_close_check: None,
            availability: BatchAvailability::Expected,
            is_passed_by_watermark: false,
        })
    }

    /// The first process of a log has no rollback to detect.
    fn needs_witnesses(&self) -> bool {
        self.disk.history.process_tags.len() > 1 || !self.survey.streams.is_empty()
    }

    fn list_live_peers(&self) -> impl Iterator<Item = Holder> {
        let peers = self.view.membership.list_members().filter(|&member| member != self.view.replica);
        peers.filter_map(|replica| Some(Holder { replica, incarnation: self.find_incarnation(replica)? }))
    }

    /// Whether every reachable member has reported the streams of this replica, so that `is_rolled_back` is meaningful.
    fn has_heard_witnesses(&self) -> bool {
        let (view, responders) = (&self.view, &self.survey.responders);
        let has_replied = |member: &ReplicaId| *member == view.replica || responders.contains_key(member);
        let is_region_heard = |region| match view.membership.get_region_members(region) {
            members if region == view.region || members.is_empty() => members.iter().all(has_replied),
            members => members.iter().any(has_replied),
        };
        !self.needs_witnesses()
            || ((self.has_probed_peers() || view.membership.list_regions().all(is_region_heard))
                && self.list_live_peers().all(|peer| responders.get(&peer.replica) == Some(&peer.incarnation)))
    }

    /// Returns `is_rolled_back`, and records a rollback.
    pub fn check_rollback(&mut self, incarnation: u64) -> bool {
        self.record_witnessed_rollbacks();
        let is_rolled_back = self.is_rolled_back(incarnation);
        if is_rolled_back {
            self.disk.history.record_rollback(incarnation);
        }
        is_rolled_back
    }

    /// Returns `HolderState::witnessed` for `request`. If that is `None`, the request is handled again later.
    pub(super) fn poll_witnessed_prefix(&mut self, source: ReplicaId, request: &Request) -> Option<WitnessedPrefix> {
        let descriptor = request.get_descriptor();
        if matches!(request, Request::Append { .. }) || self.find_earlier_process(&descriptor).is_none() {
            return Some(WitnessedPrefix::default());
        }
        let now = self.view.now;
        let holder_deadline = *self.add_surveyed_stream(descriptor).holder_deadline.get_or_insert(now + PEER_TIMEOUT);
        self.record_witnessed_rollbacks();
        let surveyed = &self.survey.streams[&descriptor.stream];
        let have_holders_reported =
            self.list_other_holders(&descriptor).all(|holder| surveyed.reports.contains_key(&holder));
        let is_complete = self.has_heard_witnesses()
            && !self.is_verdict_pending()
            && (have_holders_reported || now >= holder_deadline);
        let witnessed = self.join_live_reports(surveyed).filter(|_| is_complete);
        self.add_surveyed_stream(descriptor).deferred_request = witnessed.is_none().then(|| (source, request.clone()));
        witnessed
    }

    /// Whether the reports of an own stream are being collected again. They may prove a rollback, which every vote must show.
    fn is_verdict_pending(&self) -> bool {
        self.survey.streams.values().any(|surveyed| {
            surveyed.is_passed_by_watermark
                && !self.view.table.is_closed(surveyed.descriptor.stream)
                && self.join_live_reports(surveyed).is_none()
        })
    }

    fn handle_deferred_requests(&mut self) {
        let deferred = self.survey.streams.values_mut().filter_map(|surveyed| surveyed.deferred_request.take());
        for (source, request) in Vec::from_iter(deferred) {
            if self.view.membership.is_member(source) {
                self.handle_request(source, request);
            }
        }
    }

    /// Whether `peer` may have logged more of an open stream than this replica has. An earlier process of this replica may
    /// have committed those batches with it, although no running one knows that.
    pub(super) fn may_have_uncopied_batches(&self, peer: ReplicaId) -> bool {
        self.survey.streams.values().any(|SurveyedStream { descriptor, reports, .. }| {
            if descriptor.find_holder(peer).is_none() || self.view.table.is_closed(descriptor.stream) {
                return false;
            }
            let own_report = self.build_witness_report(descriptor);
            let copied_length = own_report.stored_length.max(Some(self.view.table.get_sequence(descriptor.stream)));
            reports.get(&peer).is_none_or(|(_, report)| report.stored_length > copied_length)
        })
    }

    fn list_other_holders(&self, descriptor: &Descriptor) -> impl Iterator<Item = ReplicaId> {
        let holders = descriptor.list_replicas().into_iter();
        holders.filter(|&holder| holder != self.view.replica && self.view.membership.is_member(holder))
    }

    /// Returns `None` unless every reachable process has reported. What an ended one had may exist nowhere any more.
    fn join_live_reports(&self, surveyed: &SurveyedStream) -> Option<WitnessedPrefix> {
        self.list_live_peers().try_fold(WitnessedPrefix::default(), |witnessed, peer| {
            let (_, report) = surveyed.reports.get(&peer.replica).filter(|(sender, _)| *sender == peer.incarnation)?;
            Some(witnessed.join(report.prefix))
        })
    }

    /// It waits for no missing report, since the catch-up soon erases the evidence from the disk.
    fn record_witnessed_rollbacks(&mut self) {
        for process in
            Vec::from_iter(self.survey.streams.values().filter_map(|surveyed| self.find_lost_process(surveyed)))
        {
            if self.disk.history.record_rollback(process.incarnation) {
                tracing::warn!("the data directory is an old copy: a peer has committed batches that it lacks");
            }
        }
        for surveyed in self.survey.streams.values_mut().filter(|surveyed| !surveyed.is_passed_by_watermark) {
            let stream = surveyed.descriptor.stream;
            if stream.get_origin() == self.view.replica
                && is_passed_by_watermark(&self.view.table, &self.held, stream, self.survey.watermarks)
            {
                surveyed.is_passed_by_watermark = true;
                surveyed.discard_reports(self.view.now);
            }
        }
    }

    fn find_lost_process(&self, surveyed: &SurveyedStream) -> Option<Holder> {
        let (view, descriptor) = (&self.view, &surveyed.descriptor);
        let process =
            self.find_earlier_process(descriptor).filter(|_| !descriptor.has_lost_log(view.get_identity()))?;
        let mut own_report = self.build_witness_report(descriptor);
        // The tail of a `Close` can arrive before the `Close`. Each mirror has accepted one whose tail the origin lacks.
        own_report.prefix.batch_count = 0;
        let has_holder_report =
            self.list_other_holders(descriptor).any(|holder| surveyed.reports.contains_key(&holder));
        let are_reports_complete = || self.has_heard_witnesses() && self.join_live_reports(surveyed).is_some();
        if !(has_holder_report || are_reports_complete()) {
            own_report.prefix.close_progress = CloseProgress::Accepted;
        }
        // An audit may have refilled this log by now.
        if descriptor.stream.get_origin() == view.replica && own_report.stored_length.is_some() {
            own_report.stored_length = Some(self.survey.get_initial_length(descriptor.stream));
        }
        let peer_reports = surveyed.reports.iter().map(|(&witness, &(_, report))| (witness, report));
        let reports = peer_reports.chain([(view.replica, own_report)]).collect();
        let has_new_log = |replica| {
            let report = surveyed.reports.get(&replica);
            report.is_some_and(|&(incarnation, _)| descriptor.has_lost_log(Holder { replica, incarnation }))
        };
        (is_rollback_witnessed(view.replica, descriptor, &reports, has_new_log)
            || (surveyed.is_passed_by_watermark && is_close_undecided(&view.membership, descriptor, &reports)))
        .then_some(process)
    }

    pub(super) fn run_witness_survey(&mut self) {
        self.survey.own_incarnations.insert(self.view.status.incarnation);

        let inherited =
            self.closer.list_open_streams().copied().filter(|open| self.find_earlier_process(open).is_some());
        let unapplied = self
            .held
            .list_descriptors()
            .filter(|held| self.find_unapplied_length(held.stream).is_some() && !self.view.is_running(held.holders[0]));
        for descriptor in Vec::from_iter(inherited.chain(unapplied)) {
            self.add_surveyed_stream(descriptor);
        }
        Vec::from_iter(self.survey.streams.keys().copied()).into_iter().for_each(|stream| self.refresh_reports(stream));
        self.record_witnessed_rollbacks();
        if !self.survey.streams.is_empty() && self.has_heard_witnesses() {
            self.survey.streams.retain(|&stream, _| !self.view.table.is_closed(stream));
        }
        self.view.incomplete_streams = self.survey.list_incomplete_streams().collect();
        if self.needs_witnesses() {
            self.handle_deferred_requests();
            self.query_witnesses();
        }
    }

    /// Returns the length in the `Close` of `stream`, if that is logged and not applied.
    fn find_unapplied_length(&self, stream: StreamId) -> Option<u64> {
        let table = &self.view.table;
        (!table.is_closed(stream)).then(|| self.held.find_close(table, stream))?.map(|close| close.length)
    }

    /// Discards the reports that precede the end of the origin's process, or the last check of an unapplied `Close`.
    fn refresh_reports(&mut self, stream: StreamId) {
        let Some(mut surveyed) = self.survey.streams.remove(&stream) else { return };
        let origin_incarnation =
            self.find_incarnation(stream.get_origin()).filter(|_| stream.get_origin() != self.view.replica);
        if origin_incarnation.is_some_and(|current| surveyed.origin_incarnation.replace(current) != Some(current)) {
            surveyed.discard_reports(self.view.now);
        }
        let next_check_at = self.view.now + self.view.overload.scale_timeout(CLOSE_CHECK_INTERVAL);
        if let Some(length) = self.find_unapplied_length(stream) {
            let (check_at, are_reports_recent) = *surveyed.next_close_check.get_or_insert((next_check_at, false));
            if self.view.now >= check_at {
                if are_reports_recent {
                    surveyed.availability = self.classify_availability(&surveyed, length);
                }
                surveyed.next_close_check = Some((next_check_at, true));
                surveyed.discard_reports(self.view.now);
            }
        }
        self.survey.streams.insert(stream, surveyed);
    }

    fn classify_availability(&self, surveyed: &SurveyedStream, length: u64) -> BatchAvailability {
        let own_report = self.build_witness_report(&surveyed.descriptor);
        let witnessed = self.join_live_reports(surveyed).map(|witnessed| witnessed.join(own_report.prefix));
        let mut reports = surveyed.reports.values().map(|(_, report)| report).chain([&own_report]);
        if witnessed
            .is_none_or(|prefix| prefix.batch_count >= length || prefix.close_progress == CloseProgress::Complete)
            || !self.list_other_holders(&surveyed.descriptor).all(|holder| self.view.is_live(holder))
        {
            BatchAvailability::Expected
        } else if reports.any(|report| report.stored_length.is_none_or(|stored| stored >= length)) {
            BatchAvailability::Incomplete
        } else {
            BatchAvailability::Lost
        }
    }

    fn query_witnesses(&mut self) {
        let (now, survey) = (self.view.now, &self.survey);
        let open = survey.streams.values().filter(|surveyed| !self.view.table.is_closed(surveyed.descriptor.stream));
        let has_reported = |peer: &Holder| {
            let senders = open.clone().map(|surveyed| surveyed.reports.get(&peer.replica).map(|(sender, _)| sender));
            senders.chain([survey.responders.get(&peer.replica)]).all(|sender| sender == Some(&peer.incarnation))
        };
        let unheard = self.list_live_peers().filter(|peer| !has_reported(peer)).map(|peer| peer.replica);
        let addressees =
            Vec::from_iter(unheard.filter(|peer| survey.retry_times.get(peer).is_none_or(|&time| now >= time)));
        let streams = open.map(|surveyed| surveyed.descriptor).collect();
        for &peer in &addressees {
            // A learner may know only from its origin that `peer` is live.
            if self.survey.retry_times.insert(peer, now + RESPONSE_TIMEOUT).is_some() {
                self.view.detector.request_probe(peer, now);
            }
        }
        let incarnation = self.view.status.incarnation;
        self.outbox.multicast_message(addressees, Message::QueryWitness { incarnation, sent_at: now, streams });
    }

    fn build_witness_report(&self, descriptor: &Descriptor) -> WitnessReport {
        let (stream, table) = (descriptor.stream, &self.view.table);
        let mut batch_count = table.get_stream(stream).map_or(0, |state| state.get_batch_count());
        let mut close_progress = match self.inbox.find_close(stream) {
            _ if table.is_closed(stream) => CloseProgress::Complete,
            Some(_) => CloseProgress::Accepted,
            None => self.held.get_close_progress(stream),
        };
        while close_progress != CloseProgress::Complete {
            let logged = self.held.get_committed_entry(stream, batch_count + 1);
            match logged.as_ref().or(self.inbox.get_entry(stream, batch_count + 1)) {
                Some(Entry::Batch(_)) => batch_count += 1,
                Some(Entry::Close(_)) => close_progress = CloseProgress::Complete,
                None => break,
            }
        }
        let stored_length = self.get_stored_length(stream);
        let has_every_batch = self.is_current_process(descriptor.holders[0])
            || table.is_forgotten(stream)
            || self.survey.initially_forgotten.iter().any(|ids| ids.contains(stream));
        WitnessReport {
            prefix: WitnessedPrefix { batch_count, close_progress },
            stored_length: (!has_every_batch).then_some(stored_length),
        }
    }

    /// Returns the highest watermarks for the streams of `region` that an applied or a logged batch has, by scope.
    fn find_announced_watermarks(&self, region: RegionId) -> [Timestamp; 2] {
        Scope::BOTH.map(|scope| {
            let applied =
                self.view.table.get_streams().iter().map(|state| (state.region, state.get_announced_watermark(scope)));
            let logged = self.held.list_streams().filter_map(|stream| {
                let last = self.held.list_batches(stream, 1..=u64::MAX).next_back()?;
                Some((self.view.membership.get_stream_region(stream), last.get_bounds(scope).watermark))
            });
            let relevant = applied.chain(logged).filter(|&(source, _)| scope == Scope::Global || source == region);
            relevant.map(|(_, watermark)| watermark).max().unwrap_or(0)
        })
    }

    /// Reports `streams`, and those of the earlier processes of `requester`, which its disk may lack altogether.
    pub(super) fn send_witness_reply(&mut self, requester: Holder, sent_at: Micros, mut streams: Vec<Descriptor>) {
        let known = self.view.table.get_streams().iter().map(|state| state.descriptor);
        for descriptor in known.chain(self.held.list_descriptors()).chain(self.inbox.list_descriptors()) {
            let origin = descriptor.holders[0];
            if origin.replica == requester.replica && origin != requester && !streams.contains(&descriptor) {
                streams.push(descriptor);
            }
        }
        let reply = WitnessReply {
            query_id: (requester.incarnation, sent_at),
            incarnation: self.view.status.incarnation,
            watermarks: self.find_announced_watermarks(self.view.membership.get_region(requester.replica)),
            reports: streams.iter().map(|descriptor| (*descriptor, self.build_witness_report(descriptor))).collect(),
        };
        self.outbox.send_message(requester.replica, Message::ReportWitness(reply));
    }

    pub(super) fn handle_witness_reply(&mut self, witness: ReplicaId, reply: WitnessReply) {
        let WitnessReply { query_id: (own_incarnation, sent_at), incarnation, watermarks, reports } = reply;
        if !self.survey.own_incarnations.contains(&own_incarnation) {
            return;
        }
        self.survey.watermarks = [0, 1].map(|index| watermarks[index].max(self.survey.watermarks[index]));
        self.survey.responders.insert(witness, incarnation);
        self.survey.retry_times.remove(&witness);
        for (descriptor, report) in reports {
            if (self.survey.streams.contains_key(&descriptor.stream)
                || self.find_earlier_process(&descriptor).is_some())
                && let surveyed = self.add_surveyed_stream(descriptor)
                && sent_at >= surveyed.min_query_time
                && !surveyed.is_unknown_origin_process(Holder { replica: witness, incarnation })
            {
                surveyed.reports.insert(witness, (incarnation, report));
            }
        }
        self.record_witnessed_rollbacks();
        self.handle_deferred_requests();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::replicator::testing::build_replicator;

    /// The origin commits batches 3 and 4 with the first mirror after that has reported, and then loses its log.
    #[test]
    fn report_from_before_the_restart_of_the_origin_proves_no_rollback_of_the_second_mirror() {
        let mut replicator = build_replicator(&[3, 3]);
        let holders = [0, 2, 1].map(|index| Holder { replica: ReplicaId(index), incarnation: 1 });
        let descriptor = Descriptor { stream: StreamId::new(ReplicaId(0), 7), generation: 1, holders };
        replicator.run_witness_survey();
        replicator.add_surveyed_stream(descriptor).origin_incarnation = Some(1);
        let send_report = |replicator: &mut Replicator, witness, incarnation, batch_count| {
            let prefix = WitnessedPrefix { batch_count, close_progress: CloseProgress::Open };
            let reports = vec![(descriptor, WitnessReport { prefix, stored_length: Some(batch_count) })];
            let query_id = (replicator.view.status.incarnation, replicator.view.now);
            let reply = WitnessReply { query_id, incarnation, watermarks: [0; 2], reports };
            replicator.handle_witness_reply(ReplicaId(witness), reply);
        };
        send_report(&mut replicator, 2, 1, 2);
        send_report(&mut replicator, 3, 1, 4);
        send_report(&mut replicator, 0, 2, 0);
        assert!(!replicator.is_rolled_back(1));

        // The same reports prove a rollback if they all follow the restart.
        replicator.add_surveyed_stream(descriptor).origin_incarnation = Some(2);
        send_report(&mut replicator, 0, 2, 0);
        assert!(replicator.is_rolled_back(1));
    }
}
