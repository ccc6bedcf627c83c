//! Decides when retired streams are forgotten, and notices when this replica lacks one that its peers have forgotten.
//!
//! The streams of this region pass truncation here. Those of another region have passed it once a member of that region
//! has forgotten them. A learner of a large region that holds no stream asks its origin in the same way.

use std::collections::{BTreeMap, BTreeSet};

use latchdb_command::{RegionId, RegionSet, ReplicaId, StreamId};
use rand::seq::IteratorRandom;

use crate::clock::Micros;
use crate::message::Message;
use crate::outbox::Outbox;
use crate::view::{ClusterView, Random};

/// Bounds a message and a round of truncation. A region with this many forgettable streams hurries its checkpoints.
pub(crate) const MAX_STEP_STREAM_COUNT: usize = 2048;
/// For how many rounds a report of a missing stream counts. Its sender may fail meanwhile.
const REPORT_LIFETIME_ROUND_COUNT: u64 = 8;

#[derive(Default)]
pub(crate) struct Forgetter {
    /// The forgettable streams of this region.
    local_streams: Vec<StreamId>,
    /// The forgettable streams whose `Close` has passed truncation.
    truncated: BTreeMap<RegionId, BTreeSet<StreamId>>,
    /// The streams that a peer has forgotten and that are not closed here, with the time of the report.
    missing: BTreeMap<StreamId, Micros>,
    next_round_at: Micros,
}

impl Forgetter {
    /// Selects the streams to forget, if a round is due. Returns whether it was. With `own_origin`, that one is asked about the
    /// streams of this region.
    pub fn poll_round(
        &mut self,
        view: &ClusterView,
        outbox: &mut Outbox,
        random: &mut Random,
        own_origin: Option<ReplicaId>,
    ) -> bool {
        if view.now < self.next_round_at {
            return false;
        }
        self.next_round_at = view.now + view.get_round_interval();
        self.missing.retain(|_, time| view.now < *time + REPORT_LIFETIME_ROUND_COUNT * view.get_round_interval());
        let retained_count = view.settings.retained_stream_count;
        for region in view.table.list_regions() {
            let mut streams = view.table.list_forgettable_streams(region, retained_count);
            // A step visits every stream and every writer, so it waits for several streams.
            streams.truncate(if streams.len() > retained_count / 2 { MAX_STEP_STREAM_COUNT } else { 0 });
            if region == view.region {
                if let Some(origin) = own_origin.filter(|_| !streams.is_empty()) {
                    outbox.send_message(origin, Message::QueryForgotten(std::mem::take(&mut streams)));
                }
                self.local_streams = streams;
            } else if !streams.is_empty() {
                let members = view.membership.get_region_members(region).iter().copied();
                let member = members.filter(|&member| view.is_live(member)).choose(random);
                outbox.multicast_message(Vec::from_iter(member), Message::QueryForgotten(streams));
            }
        }
        true
    }

    /// Returns the streams that wait for truncation.
    pub fn get_local_streams(&self) -> &[StreamId] {
        &self.local_streams
    }

    /// `is_truncated` selects the streams whose `Close` has passed truncation.
    pub fn handle_truncation(&mut self, view: &ClusterView, is_truncated: impl Fn(StreamId) -> bool) {
        for stream in self.local_streams.extract_if(.., |&mut stream| is_truncated(stream)) {
            self.truncated.entry(view.region).or_default().insert(stream);
        }
    }

    pub fn handle_report(&mut self, view: &ClusterView, forgotten: Vec<StreamId>) {
        for stream in forgotten {
            if view.table.is_closed(stream) {
                self.truncated.entry(view.membership.get_stream_region(stream)).or_default().insert(stream);
            } else {
                self.missing.insert(stream, view.now);
            }
        }
    }

    /// Returns the regions with a missing stream that only a state delta can supply.
    pub fn find_evicted_regions(&self, view: &ClusterView) -> RegionSet {
        let missing = self.missing.keys().filter(|&&stream| !view.table.is_closed(stream));
        missing.map(|&stream| view.membership.get_stream_region(stream)).collect()
    }

    pub fn has_truncated_streams(&self) -> bool {
        !self.truncated.is_empty()
    }

    pub fn take_truncated_streams(&mut self) -> Option<(RegionId, BTreeSet<StreamId>)> {
        self.truncated.pop_first()
    }
}
