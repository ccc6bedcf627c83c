//! Names the batches and the bounds that `latchdb_trace` records.

use latchdb_command::{Frontier, ReplicaId};
use latchdb_stream::{Entry, Reply, Request, Scope};
use latchdb_trace::{HopCode, Kind, Position, is_enabled, is_sampled};

use crate::message::{Hop, Message};
use crate::view::ClusterView;

/// The commit point of a frame counts for this many batches.
const COMMIT_POINT_BATCH_COUNT: u64 = 4;
/// One write of the remote log counts for at most this many batches of a stream.
const MAX_DURABLE_BATCH_COUNT: u64 = 1024;

impl Message {
    /// Returns the batches that the message carries or acknowledges, and its hop.
    fn list_traced_batches(&self) -> Option<(Vec<Position>, HopCode)> {
        let get_position = |entry: &Entry| (entry.get_stream().0, entry.get_sequence());
        Some(match self {
            Message::Frame { hop, entries, .. } | Message::FrameWithFrontier { hop, entries, .. } => {
                let commit = if let Message::Frame { commit, .. } = self { *commit } else { None };
                let code = match *hop {
                    Hop::Hub(0) => HopCode::FirstHub,
                    Hop::Hub(_) => HopCode::SecondHub,
                    Hop::Relay(0) | Hop::Transit { hub_index: 0, .. } | Hop::Detour { hub_index: 0, .. } => {
                        HopCode::FirstRelay
                    }
                    Hop::Relay(_) | Hop::Transit { .. } | Hop::Detour { .. } => HopCode::SecondRelay,
                    Hop::Forwarder(_) => HopCode::Forwarder,
                    Hop::Leaf => HopCode::Leaf,
                    _ => HopCode::Member,
                };
                let committed = commit.iter().flat_map(|&(stream, last)| {
                    (last.saturating_sub(COMMIT_POINT_BATCH_COUNT - 1)..=last).map(move |sequence| (stream.0, sequence))
                });
                (entries.iter().map(get_position).chain(committed).collect(), code)
            }
            Message::Fetched { entries, .. } => (entries.iter().map(get_position).collect(), HopCode::Fetcher),
            Message::Request(Request::Append { batch, .. }) => {
                (vec![(batch.stream.0, batch.sequence)], HopCode::Mirror)
            }
            Message::Reply(Reply::Appended { stream, sequence }) => (vec![(stream.0, *sequence)], HopCode::Origin),
            _ => return None,
        })
    }

    #[inline]
    pub fn trace_read(&self, source: ReplicaId) {
        if is_enabled()
            && let Some((positions, hop)) = self.list_traced_batches()
        {
            positions.into_iter().for_each(|position| latchdb_trace::record_read(position, hop, source.0));
        }
    }

    #[inline]
    pub fn trace_queued(&self, encoded: &[u8]) {
        if is_enabled()
            && let Some((mut positions, hop)) = self.list_traced_batches()
        {
            positions.retain(|&position| is_sampled(position));
            if !positions.is_empty() {
                latchdb_trace::record_queued(encoded, positions, hop);
            }
        }
    }
}

/// Records the batches of other regions that `positions` adds to `durable`.
pub(crate) fn record_durable(view: &ClusterView, durable: &Frontier, positions: &Frontier) {
    if !is_enabled() {
        return;
    }
    for &(stream, last) in positions.get_positions() {
        if view.table.get_stream(stream).is_some_and(|state| state.region != view.region) {
            let previous = durable.get_sequence(stream).max(view.table.get_sequence(stream));
            for sequence in previous.max(last.saturating_sub(MAX_DURABLE_BATCH_COUNT)) + 1..=last {
                latchdb_trace::record_stage(Kind::Durable, (stream.0, sequence));
            }
        }
    }
}

/// Call it before the table applies `entry`.
pub(crate) fn record_applied(view: &ClusterView, entry: &Entry) {
    if is_enabled()
        && let Entry::Batch(batch) = entry
    {
        let bounds = batch.get_bounds(Scope::Global);
        let previous = view.table.get_counted_bounds(batch.stream, Scope::Global).unwrap_or(bounds);
        let [previous, bounds] = [previous, bounds].map(|bounds| [bounds.timestamp, bounds.watermark]);
        latchdb_trace::record_applied((batch.stream.0, batch.sequence), previous, bounds);
    }
}

pub(crate) fn record_watermarks(view: &ClusterView) {
    latchdb_trace::record_watermarks(|| {
        [view.get_watermark(Scope::Global), view.table.get_finality_watermark(Scope::Global, view.region)]
    });
}

pub(crate) fn record_intervals(view: &ClusterView) {
    latchdb_trace::set_intervals(|| {
        [view.get_batch_interval(), view.get_broadcast_tick(), view.get_wide_area_tick(), view.get_heartbeat_tick()]
    });
}
