//! Delays a frame of another region until its relay has applied it.
//!
//! The frame is then durable in this region and says so, and no other member waits for a sync of its own. A relay whose engine
//! or disk stays late passes frames on at once, until it applies one in time again. See `journal/remote-log-waits.md`.

use latchdb_command::{Frontier, RegionId};
use latchdb_stream::Entry;

use crate::broadcast::applied_frontier::{AppliedFrontier, list_last_positions};
use crate::clock::Micros;
use crate::failure_detection::health::SLOW_ROUND_TRIP;

/// By then the other relay has normally applied the entries, and passed them on. An earlier copy would make every member sync.
const HOLD_TIMEOUT: Micros = SLOW_ROUND_TRIP;
/// A pause of a busy machine makes fewer frames late in a row.
const MAX_LATE_FRAME_COUNT: u32 = 8;

/// The entries of one frame, on their way down the tree of the hub `hub_index` of the region `source`.
pub(super) struct TreeFrame {
    pub source: RegionId,
    pub hub_index: usize,
    pub entries: Vec<Entry>,
    /// Whether a member of this region has applied `entries`, which are of another one.
    pub is_applied: bool,
}

struct AwaitedFrame {
    deadline: Micros,
    positions: Frontier,
    /// `None` if it has been passed on.
    frame: Option<TreeFrame>,
}

#[derive(Default)]
pub(super) struct HeldFrames {
    awaited: Vec<AwaitedFrame>,
    /// The number of consecutive waits that have ended at their deadlines.
    late_frame_count: u32,
}

impl HeldFrames {
    /// Returns `frame` if it is not held.
    pub fn hold_frame(&mut self, now: Micros, frame: TreeFrame) -> Option<TreeFrame> {
        let (deadline, positions) = (now + HOLD_TIMEOUT, list_last_positions(&frame.entries));
        let awaited = self.awaited.push_mut(AwaitedFrame { deadline, positions, frame: Some(frame) });
        awaited.frame.take_if(|_| self.late_frame_count >= MAX_LATE_FRAME_COUNT)
    }

    pub fn get_deadline(&self, applied: &AppliedFrontier) -> Option<Micros> {
        self.awaited
            .iter()
            .map(|awaited| if applied.dominates(&awaited.positions) { 0 } else { awaited.deadline })
            .min()
    }

    pub fn take_due_frames(&mut self, now: Micros, applied: &AppliedFrontier) -> Vec<TreeFrame> {
        let mut frames = Vec::new();
        self.awaited.retain_mut(|awaited| {
            let (is_applied, is_late) = (applied.dominates(&awaited.positions), now >= awaited.deadline);
            if is_applied || is_late {
                self.late_frame_count = if is_late { self.late_frame_count.saturating_add(1) } else { 0 };
                frames.extend(awaited.frame.take().map(|frame| TreeFrame { is_applied, ..frame }));
            }
            !is_applied && !is_late
        });
        frames
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::clock::MILLISECOND;
    use crate::replicator::testing::{build_batch, build_view};

    #[test]
    fn frame_is_held_until_it_is_applied_unless_the_last_ones_were_late() {
        let descriptor = build_view(&[3]).membership.get_genesis_descriptor(RegionId(0));
        let (mut held, mut applied) = (HeldFrames::default(), AppliedFrontier::default());
        // Each case has the time that the relay takes, and when and how the frame leaves.
        let (slow, fast) = (2 * HOLD_TIMEOUT, HOLD_TIMEOUT / 2);
        let (timely, late, late_count) =
            ((fast, fast, true), (slow, HOLD_TIMEOUT, false), MAX_LATE_FRAME_COUNT as usize);
        let unheld = vec![(slow, 0, false), (fast, 0, false), timely];
        let cases = [vec![late; late_count - 1], vec![timely], vec![late; late_count], unheld].concat();
        for ((apply_delay, expected_delay, is_applied), sequence) in cases.into_iter().zip(1..) {
            let (start, entries) =
                (sequence * 10 * HOLD_TIMEOUT, vec![Entry::Batch(build_batch(descriptor, sequence))]);
            let frame = TreeFrame { source: RegionId(0), hub_index: 0, entries: entries.clone(), is_applied: false };
            let mut departures = Vec::from_iter(held.hold_frame(start, frame).map(|frame| (0, frame.is_applied)));
            for delay in (0..=slow).step_by(MILLISECOND as usize) {
                if delay == apply_delay {
                    applied.set_frontier(list_last_positions(&entries));
                    applied.publish_frontier();
                }
                if held.get_deadline(&applied).is_some_and(|deadline| deadline <= start + delay) {
                    let frames = held.take_due_frames(start + delay, &applied);
                    departures.extend(frames.iter().map(|frame| (delay, frame.is_applied)));
                }
            }
            assert_eq!(departures, [(expected_delay, is_applied)], "frame {sequence}");
        }
    }
}
