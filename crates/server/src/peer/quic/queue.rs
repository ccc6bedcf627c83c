//! The frames that wait for the QUIC connection of a link, and whether new ones go there.

use std::collections::VecDeque;

use latchdb_datagram::MAX_BLOCK_BYTES;

use crate::peer::frame::Frame;

/// A block takes no further frame beyond this size, because its first frame waits for its last shard.
const TARGET_BLOCK_BYTES: usize = 64 << 10;

/// Where the new frames of a link go.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Mode {
    #[default]
    Tcp,
    Quic,
    /// The QUIC connection does not answer. Either the path is down, or only UDP is blocked.
    Both,
}

#[derive(Default)]
pub(super) struct DatagramQueue {
    pub mode: Mode,
    frames: VecDeque<Frame>,
    byte_count: usize,
}

pub(super) fn fits_block(frame: &Frame) -> bool {
    !frame.is_fragment && frame.get_queued_size() <= MAX_BLOCK_BYTES
}

impl DatagramQueue {
    /// Returns whether the queue was empty, or `None` if it has `limit_bytes`.
    pub fn push_frame(&mut self, frame: &Frame, limit_bytes: usize) -> Option<bool> {
        (self.byte_count < limit_bytes).then(|| {
            self.byte_count += frame.get_queued_size();
            self.frames.push_back(frame.clone());
            self.frames.len() == 1
        })
    }

    /// Returns the frames of the next block, which are none if the queue is empty.
    pub fn take_block_frames(&mut self) -> Vec<Frame> {
        let (mut frames, mut byte_count) = (Vec::new(), 0);
        while let Some(frame) = self
            .frames
            .pop_front_if(|frame| byte_count == 0 || byte_count + frame.get_queued_size() <= TARGET_BLOCK_BYTES)
        {
            byte_count += frame.get_queued_size();
            frames.push(frame);
        }
        self.byte_count -= byte_count;
        frames
    }

    /// Drops the oldest frames beyond `limit_bytes`, but not the newest one. Returns their number.
    pub fn drop_oldest_frames(&mut self, limit_bytes: usize) -> usize {
        let initial_count = self.frames.len();
        while self.byte_count > limit_bytes && self.frames.len() > 1 {
            self.byte_count -= self.frames.pop_front().map_or(0, |frame| frame.get_queued_size());
        }
        initial_count - self.frames.len()
    }

    pub fn list_frames(&self) -> impl Iterator<Item = &Frame> {
        self.frames.iter()
    }

    pub fn count_bytes_before_newest_frame(&self) -> usize {
        self.byte_count - self.frames.back().map_or(0, Frame::get_queued_size)
    }

    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }
}
