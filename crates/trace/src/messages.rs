//! The queueing, the write and the read of peer messages.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use crate::record::{Kind, Record};
use crate::{Position, hash_position, is_enabled, is_sampled, push_bounded, read_clock};

const READ_SLOT_COUNT: usize = 1 << 16;
const MAX_UNTAKEN_TAGS: usize = 256;

/// The role of a message's receiver.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub enum HopCode {
    FirstHub = 1,
    SecondHub,
    FirstRelay,
    SecondRelay,
    Forwarder,
    Leaf,
    Member,
    Fetcher,
    /// From here on, the batch is not committed yet.
    Mirror,
    Origin,
}

/// The sampled batches of one message.
#[derive(Clone)]
pub struct Tag(Arc<(Vec<Position>, HopCode)>);

/// The position's hash, the time, and the hop and peer of the first read of each recent batch.
static FIRST_READS: [[AtomicU64; 3]; READ_SLOT_COUNT] = [const { [const { AtomicU64::new(0) }; 3] }; READ_SLOT_COUNT];

thread_local! {
    static READ_TIME: Cell<u64> = const { Cell::new(0) };
    /// By the address of the encoded message.
    static TAGS: RefCell<VecDeque<(usize, Tag)>> = const { RefCell::new(VecDeque::new()) };
}

fn get_read_slot(hash: u64) -> &'static [AtomicU64; 3] {
    &FIRST_READS[(hash >> 40) as usize % READ_SLOT_COUNT]
}

/// Sets the time for this thread's next calls of `record_read`, if the read preceded a wait.
#[inline]
pub fn set_read_time(time: u64) {
    if is_enabled() {
        READ_TIME.set(time);
    }
}

/// Call it only if the trace is enabled.
pub fn record_read(position: Position, hop: HopCode, peer: u16) {
    let (time, hash) = (READ_TIME.get(), hash_position(position));
    if is_sampled(position) {
        Record { hop: hop as u8, peer, ..Record::new(time, Kind::Read, position) }.submit();
    }
    let [slot_hash, slot_time, slot_route] = get_read_slot(hash);
    if hop < HopCode::Mirror && slot_hash.swap(hash, Relaxed) != hash {
        slot_time.store(time, Relaxed);
        slot_route.store(hop as u64 | u64::from(peer) << 8, Relaxed);
    }
}

/// Records the first read of a batch that need not be sampled.
pub(crate) fn record_first_read(position: Position) {
    let hash = hash_position(position);
    let [slot_hash, time, route] = get_read_slot(hash).each_ref().map(|word| word.load(Relaxed));
    if slot_hash == hash {
        Record { hop: route as u8, peer: (route >> 8) as u16, ..Record::new(time, Kind::CrossingRead, position) }
            .submit();
    }
}

/// `positions` are the sampled batches of `encoded`. Call it on the thread that will pass `encoded` to `take_tag`.
pub fn record_queued(encoded: &[u8], positions: Vec<Position>, hop: HopCode) {
    for &position in &positions {
        Record { hop: hop as u8, ..Record::new(read_clock(), Kind::Queued, position) }.submit();
    }
    let entry = (encoded.as_ptr().addr(), Tag(Arc::new((positions, hop))));
    TAGS.with_borrow_mut(|tags| push_bounded(tags, entry, MAX_UNTAKEN_TAGS));
}

#[inline]
pub fn take_tag(encoded: &[u8]) -> Option<Tag> {
    if !is_enabled() {
        return None;
    }
    TAGS.with_borrow_mut(|tags| {
        let index = tags.iter().rposition(|&(address, _)| address == encoded.as_ptr().addr())?;
        tags.remove(index).map(|(_, tag)| tag)
    })
}

pub fn record_written(tag: &Tag, peer: u16) {
    let (positions, hop) = &*tag.0;
    for &position in positions {
        Record { hop: *hop as u8, peer, ..Record::new(read_clock(), Kind::Written, position) }.submit();
    }
}
