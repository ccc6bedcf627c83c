//! The payload of a cold tally that shows when each event was added, so that a state delta can select the new ones.
//!
//! It has the header of an open cell and `EVENT_STAMPS_TAG`. Then come a list of ascending stamps, each as its difference
//! from the previous one, a length-prefixed byte for each event with the index of its stamp, and the ordinary payload.
//! A load or a full snapshot thus only skips a prefix. A tally whose events share one stamp has no such prefix.

use latchdb_encoding::{Reader, put_bytes, put_varint};

use super::Record;
use super::recent_events::{build_tally_cell, iter_open_events};
use crate::keyspace::cell::Cell;

/// No encoded value starts with it.
const EVENT_STAMPS_TAG: u8 = 3;
/// Beyond it, the oldest events share a stamp.
const MAX_STAMP_COUNT: usize = 256;

/// The prefix of a payload.
pub struct EventStamps<'a> {
    stamps: Vec<u64>,
    /// In the order of the event hashes.
    stamp_indexes: &'a [u8],
}

impl<'a> EventStamps<'a> {
    /// Returns the prefix of `payload`, if it has one, and the rest. Returns `None` if the prefix is corrupt.
    pub fn split_payload(payload: &'a [u8]) -> Option<(Option<EventStamps<'a>>, &'a [u8])> {
        let mut reader = Reader::new(payload);
        Cell::read_header(&mut reader)?;
        if reader.read_byte() != Some(EVENT_STAMPS_TAG) {
            return Some((None, payload));
        }
        let mut stamp = 0u64;
        let stamps = reader.read_list(|reader| stamp.checked_add(reader.read_varint()?).inspect(|&sum| stamp = sum))?;
        let stamp_indexes = reader.read_bytes()?;
        Some((Some(EventStamps { stamps, stamp_indexes }), reader.get_remainder()))
    }

    /// Yields the stamp of each event, and then `u64::MAX` forever, so that no event can be taken for an old one.
    fn iter_stamps(&self) -> impl Iterator<Item = u64> {
        let stamps = self.stamp_indexes.iter().map(|&index| self.stamps.get(usize::from(index)).copied());
        stamps.chain(std::iter::repeat(None)).map(|stamp| stamp.unwrap_or(u64::MAX))
    }

    pub fn has_stamp_before(&self, since: u64) -> bool {
        self.stamps.first().is_some_and(|&stamp| stamp < since)
    }

    /// Returns the events of `cell`, the value of the same record, whose stamp is at least `since`.
    pub fn select_events(&self, cell: &Cell, since: u64) -> Option<Cell> {
        let events = iter_open_events(cell)?.zip(self.iter_stamps());
        Some(build_tally_cell(events.filter(|&(_, stamp)| stamp >= since).map(|(event, _)| event)))
    }
}

/// Appends the prefix for `cell`, if it needs one. An event keeps its stamp in the `previous` record, which `cell` contains.
/// `get_new_stamp` takes the hash of any other event.
pub fn put_event_stamps(
    cell: &Cell,
    previous: Option<(&Record, &Cell)>,
    get_new_stamp: impl Fn(u64) -> u64,
    output: &mut Vec<u8>,
) -> Option<()> {
    let mut old_events = Vec::new();
    if let Some((record, old_cell)) = previous {
        let (prefix, _) = EventStamps::split_payload(&record.payload)?;
        let stamps = prefix.iter().flat_map(EventStamps::iter_stamps).chain(std::iter::repeat(u64::MAX));
        old_events.extend(iter_open_events(old_cell)?.zip(stamps.map(|stamp| stamp.min(record.stamp))));
    }
    let mut old_events = old_events.into_iter().peekable();
    let find_stamp = |event: (u64, u64)| match old_events.next_if(|(old_event, _)| old_event.0 == event.0) {
        Some((old_event, stamp)) if old_event == event => stamp,
        _ => get_new_stamp(event.0),
    };
    let event_stamps = Vec::from_iter(iter_open_events(cell)?.map(find_stamp));
    let mut stamps = event_stamps.clone();
    stamps.sort_unstable();
    stamps.dedup();
    let stamps = &stamps[stamps.len().saturating_sub(MAX_STAMP_COUNT)..];
    (stamps.len() > 1).then(|| {
        Cell::put_header(None, output);
        output.push(EVENT_STAMPS_TAG);
        put_varint(output, stamps.len() as u64);
        stamps
            .iter()
            .zip([&0].into_iter().chain(stamps))
            .for_each(|(stamp, earlier)| put_varint(output, stamp - earlier));
        let find_index = |event_stamp| stamps.partition_point(|&stamp| stamp < event_stamp) as u8;
        put_bytes(output, &Vec::from_iter(event_stamps.into_iter().map(find_index)));
    })
}
