//! The last frames that a relay has received from each other region.
//!
//! A hub needs about a second to notice a cut link. The relay of the third region has the frames of that second, and passes them
//! on when the detour begins. That costs nothing if the target region is dark, because the relay does not reach it either.

use std::collections::{BTreeMap, VecDeque};

use latchdb_command::{RegionId, RegionSet};
use latchdb_stream::Entry;

use crate::clock::{Micros, SECOND};

const MAX_AGE: Micros = 2 * SECOND;
/// For each region and hub. The transport's queue takes 8 MiB.
const MAX_BYTES: usize = 6 << 20;

struct RecentFrame {
    received_at: Micros,
    entries: Vec<Entry>,
    /// The regions to which it has been passed on.
    targets: RegionSet,
}

#[derive(Default)]
struct FrameHistory {
    /// Oldest first.
    frames: VecDeque<RecentFrame>,
    byte_count: usize,
}

#[derive(Default)]
pub(crate) struct RecentFrames {
    /// By source region and hub index.
    histories: BTreeMap<(RegionId, u8), FrameHistory>,
}

fn count_bytes(entries: &[Entry]) -> usize {
    entries.iter().map(Entry::get_size).sum()
}

impl FrameHistory {
    fn expire_frames(&mut self, now: Micros) {
        while let Some(frame) =
            self.frames.pop_front_if(|frame| now > frame.received_at + MAX_AGE || self.byte_count > MAX_BYTES)
        {
            self.byte_count -= count_bytes(&frame.entries);
        }
    }
}

impl RecentFrames {
    /// Keeps `entries`, and returns the frames that are due at `targets`: the recent ones that some of those regions have not
    /// been sent, each with these regions, and `entries` last.
    pub fn insert_frame(
        &mut self,
        now: Micros,
        source: (RegionId, u8),
        entries: &[Entry],
        targets: RegionSet,
    ) -> Vec<(RegionSet, Vec<Entry>)> {
        let history = self.histories.entry(source).or_default();
        history.expire_frames(now);
        history.byte_count += count_bytes(entries);
        history.frames.push_back(RecentFrame { received_at: now, entries: entries.to_vec(), targets: RegionSet(0) });
        let unsent = history.frames.iter_mut().rev().map_while(|frame| {
            let missing = targets.difference(frame.targets);
            frame.targets = frame.targets.union(targets);
            (!missing.is_empty()).then(|| (missing, frame.entries.clone()))
        });
        let mut frames = Vec::from_iter(unsent);
        frames.reverse();
        frames
    }

    pub fn expire_frames(&mut self, now: Micros) {
        self.histories.values_mut().for_each(|history| history.expire_frames(now));
    }
}
