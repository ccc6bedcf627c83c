//! Connects the `Forgetter` to the stream table, the inbox and the origin.

use latchdb_command::{RegionId, ReplicaId, StreamId};
use latchdb_stream::StreamTable;
use rand::seq::IteratorRandom;

use super::Replicator;
use crate::message::Message;

impl Replicator {
    pub fn has_streams_to_forget(&self) -> bool {
        self.forgetter.has_truncated_streams()
    }

    /// Forgets the streams of one region that are due. Before that, `prepare` must advance every reference to a closed
    /// stream of that region from which successors are still followed.
    pub fn forget_streams(&mut self, prepare: impl FnOnce(RegionId, &StreamTable)) {
        if let Some((region, truncated)) = self.forgetter.take_truncated_streams() {
            prepare(region, &self.view.table);
            self.view.table.forget_streams(region, &truncated);
        }
    }

    pub(super) fn report_forgotten_streams(&mut self, requester: ReplicaId, mut streams: Vec<StreamId>) {
        streams.retain(|&stream| self.view.table.is_forgotten(stream));
        if !streams.is_empty() {
            self.outbox.send_message(requester, Message::ReportForgotten(streams));
        }
    }

    pub(super) fn run_forgetter(&mut self) {
        let (view, outbox, random) = (&self.view, &mut self.outbox, &mut self.random);
        let own_origin = self.prober.find_reporter(view).filter(|_| self.held.list_streams().next().is_none());
        if !self.forgetter.poll_round(view, outbox, random, own_origin) {
            return;
        }
        if self.inbox.is_blocked() {
            let peer = self.gossiper.list_peer_progress().map(|progress| progress.peer).choose(random);
            let query = Message::QueryForgotten(self.inbox.list_missing_dependencies().collect());
            outbox.multicast_message(Vec::from_iter(peer), query);
        }
        // An open stream keeps every newer one from being forgotten.
        let is_old = self.origin.get_descriptor().is_some_and(|own| {
            view.table.count_newer_retired_streams(view.region, own.generation) / 2
                > view.settings.retained_stream_count
        });
        let status = view.status;
        if is_old && status.role.is_origin && status.can_vote && !status.is_leaving && self.origin.has_mirror(view) {
            self.origin.open_stream(view, random, 0);
        }
    }
}
