//! The frames that a forwarder has yet to send to its column.
//!
//! The first half of a frame has normally been sent by the other forwarder, half a tick earlier. On a busy network that copy is
//! late, both forwarders send that half, and the duplicates make the network busier. A large frame therefore waits briefly for
//! the copy. See `journal/bytes-within-a-region.md`.

use latchdb_command::RegionId;
use latchdb_stream::Entry;

use crate::clock::{MILLISECOND, Micros};

/// While the other tree is down, each large frame is this late.
const COPY_TIMEOUT: Micros = 4 * MILLISECOND;
/// The duplicates of a smaller frame cost less than the wait.
const MIN_WAITING_BYTES: usize = 16 << 10;

pub(super) struct ColumnFrame {
    pub source: RegionId,
    pub entries: Vec<Entry>,
    /// See `TreeFrame::is_applied`.
    pub is_applied: bool,
}

/// `is_sent` tells whether the column has been sent an entry, by any of its members.
#[derive(Default)]
pub(super) struct ColumnFrames {
    /// Each frame with the end of its wait, once that has begun.
    frames: Vec<(ColumnFrame, Option<Micros>)>,
}

impl ColumnFrame {
    fn should_wait(&self, is_sent: impl Fn(&Entry) -> bool) -> bool {
        self.entries.first().is_some_and(|entry| !is_sent(entry))
            && self.entries.iter().map(Entry::get_size).sum::<usize>() >= MIN_WAITING_BYTES
    }
}

impl ColumnFrames {
    /// `may_wait` is whether the region has forwarders besides its relays.
    pub fn push_frame(&mut self, frame: ColumnFrame, may_wait: bool) {
        self.frames.push((frame, (!may_wait).then_some(0)));
    }

    pub fn get_deadline(&self, is_sent: impl Fn(&Entry) -> bool) -> Option<Micros> {
        self.frames.iter().map(|(frame, deadline)| deadline.filter(|_| frame.should_wait(&is_sent)).unwrap_or(0)).min()
    }

    pub fn take_due_frames(&mut self, now: Micros, is_sent: impl Fn(&Entry) -> bool) -> Vec<ColumnFrame> {
        let is_due = |(frame, deadline): &mut (ColumnFrame, Option<Micros>)| {
            now >= *deadline.get_or_insert(now + COPY_TIMEOUT) || !frame.should_wait(&is_sent)
        };
        self.frames.extract_if(.., is_due).map(|(frame, _)| frame).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::replicator::testing::{build_batch, build_view};

    /// Returns how long a frame waits, if the other forwarder's copy arrives after `copy_delay`.
    fn measure_wait(payload_bytes: usize, may_wait: bool, copy_delay: Micros) -> Micros {
        let mut batch = build_batch(build_view(&[3]).membership.get_genesis_descriptor(RegionId(0)), 1);
        batch.payload = vec![0; payload_bytes].into();
        let (mut frames, entries) = (ColumnFrames::default(), vec![Entry::Batch(batch)]);
        frames.push_frame(ColumnFrame { source: RegionId(0), entries, is_applied: false }, may_wait);
        let has_left = |&now: &Micros| {
            let is_sent = |_: &Entry| now >= copy_delay;
            frames.get_deadline(is_sent).unwrap() <= now && frames.take_due_frames(now, is_sent).len() == 1
        };
        (0..).step_by(MILLISECOND as usize).find(has_left).unwrap()
    }

    #[test]
    fn only_a_large_frame_waits_for_the_other_copy_and_only_until_its_timeout() {
        let waits = [0, MILLISECOND, Micros::MAX].map(|copy_delay| measure_wait(MIN_WAITING_BYTES, true, copy_delay));
        assert_eq!(waits, [0, MILLISECOND, COPY_TIMEOUT]);
        assert_eq!(measure_wait(MIN_WAITING_BYTES / 2, true, Micros::MAX), 0);
        assert_eq!(measure_wait(MIN_WAITING_BYTES, false, Micros::MAX), 0);
    }
}
