//! The recently used writers of one region, as one replica remembers them.
//!
//! Invariant: if a writer has a `stream`, its window accounts for every dot of it that this replica has applied.

use std::cell::Cell;
use std::collections::BTreeMap;

use hashbrown::HashTable;
use latchdb_command::{CreatorId, StreamId, Timestamp, WriterId};
use latchdb_encoding::{Reader, put_fixed, put_varint};

use super::other_regions::OtherRegions;
use super::validation::ALIAS_FLAG;
use super::window::{DotWindow, Run, WindowSize};
use crate::codec::payload::Registration;

/// A full table has at most this many runs for each writer, on average, and as many fingerprints.
const MAX_MEAN_WINDOW_LENGTH: usize = 16;
/// Fingerprints do not compress, so a snapshot has about this many of a table's: the newest of each writer.
const ENCODED_FINGERPRINT_COUNT: usize = 1 << 15;
/// An encoded piece is complete at this size.
const PIECE_BYTES: usize = 4 << 10;
/// The ID of no writer or alias. The floor of its record is `WriterTable::alias_horizon`. Release 0.2.0 takes that record
/// for its least recently used writer, and so drops it as soon as it forgets any alias.
const ALIAS_HORIZON_ID: WriterId = WriterId(u64::MAX);
/// In the stream count of an encoded writer, it means that a `creator` follows the streams. Wire version 7 introduces it.
const CREATOR_FLAG: u8 = 0x80;
/// In the same byte, it is `Writer::is_moved`. Only a restore sets it, whose cluster starts with wire version 7 or later.
const MOVED_FLAG: u8 = 0x40;

/// The fields that every applied run accesses come first, in one cache line.
#[derive(Debug, Default)]
#[repr(C, align(64))]
pub struct Writer {
    pub id: WriterId,
    /// The timestamp of the writer's latest batch. It is at least `issued_at`.
    used_at: Timestamp,
    pub window: DotWindow,
    /// The timestamp of the batch that issued the writer, or 0 if a restore before release 0.5.0 moved it to another region.
    pub issued_at: Timestamp,
    /// The stream that owns the writer, or one from which applied `Close` entries lead to it. `None` if this replica
    /// has not applied the writer's registration, or may have forgotten some of its dots.
    pub stream: Cell<Option<StreamId>>,
    /// A stream of a home region that registers the writer's alias there, for as long as it is open. It is fixed at the
    /// issue, so all origins of that region agree on it.
    pub alias_stream: Option<StreamId>,
    /// `None` for a writer that was issued without an access token, or before wire version 7. Every token may use that.
    pub creator: Option<CreatorId>,
    /// Whether a restore moved the writer to another region, and kept its `issued_at`.
    pub is_moved: bool,
}

#[derive(Debug, Default)]
pub struct WriterTable {
    writers: HashTable<Writer>,
    /// The number of aliases among `writers`. They have a limit of their own.
    alias_count: usize,
    /// The greatest `used_at` of a forgotten writer or alias.
    horizon: Timestamp,
    /// The greatest `used_at` of a forgotten alias, or `None` if only `horizon` bounds that.
    alias_horizon: Option<Timestamp>,
    window_size: WindowSize,
    /// The last result of following `Close` entries from the region's genesis stream.
    pub genesis_successor: Cell<Option<StreamId>>,
}

/// Writer IDs are random, and clients cannot choose them.
#[inline]
fn hash_writer_id(id: WriterId) -> u64 {
    id.0.wrapping_mul(0x9e37_79b9_7f4a_7c15)
}

#[inline]
fn is_alias(id: WriterId) -> bool {
    id.0 & ALIAS_FLAG != 0
}

#[inline]
fn find_or_insert_writer<'a>(
    writers: &'a mut HashTable<Writer>,
    alias_count: &mut usize,
    id: WriterId,
) -> &'a mut Writer {
    let entry = writers.entry(hash_writer_id(id), |writer| writer.id == id, |writer| hash_writer_id(writer.id));
    let create_writer = || {
        *alias_count += usize::from(is_alias(id));
        Writer { id, ..Writer::default() }
    };
    entry.or_insert_with(create_writer).into_mut()
}

#[inline]
fn modify_window(window: &mut DotWindow, total_size: &mut WindowSize, modify: impl FnOnce(&mut DotWindow)) {
    let old_size = window.get_size();
    modify(window);
    total_size.replace_summand(old_size, window.get_size());
}

impl Writer {
    /// Whether the region of this table is known to have issued the writer. Otherwise it can also have an alias of it.
    #[inline]
    pub fn is_issued_in_region(&self) -> bool {
        self.issued_at > 0 && !self.is_moved
    }

    /// Returns a value that rises with every record that changes the writer.
    fn get_progress(&self) -> impl Ord + use<> {
        (self.window.get_progress(), self.stream.get().is_some())
    }

    fn encode(&self, fingerprint_divisor: usize, output: &mut Vec<u8>) {
        put_fixed(output, self.id.0);
        put_varint(output, self.issued_at);
        put_varint(output, self.used_at - self.issued_at);
        let streams = [self.stream.get(), self.stream.get().and(self.alias_stream)].into_iter().flatten();
        let flags = self.creator.map_or(0, |_| CREATOR_FLAG) | if self.is_moved { MOVED_FLAG } else { 0 };
        output.push(streams.clone().count() as u8 | flags);
        streams.for_each(|stream| put_fixed(output, stream.0));
        self.creator.into_iter().for_each(|creator| put_fixed(output, creator.0));
        self.window.encode(fingerprint_divisor, output);
    }

    fn decode(reader: &mut Reader<'_>) -> Option<Writer> {
        let (id, issued_at) = (WriterId(reader.read_fixed()?), reader.read_varint()?);
        let used_at = issued_at.checked_add(reader.read_varint()?)?;
        let header = reader.read_byte()?;
        let (stream_count, is_moved) = (header & !(CREATOR_FLAG | MOVED_FLAG), header & MOVED_FLAG != 0);
        let stream = if stream_count == 0 { None } else { Some(StreamId(reader.read_fixed()?)) };
        let alias_stream = if stream_count < 2 { None } else { Some(StreamId(reader.read_fixed()?)) };
        let creator = if header & CREATOR_FLAG == 0 { None } else { Some(CreatorId(reader.read_fixed()?)) };
        let window = DotWindow::decode(reader)?;
        Some(Writer { id, used_at, window, issued_at, stream: stream.into(), alias_stream, creator, is_moved })
    }
}

impl WriterTable {
    #[inline]
    pub fn find_writer(&self, id: WriterId) -> Option<&Writer> {
        self.writers.find(hash_writer_id(id), |writer| writer.id == id)
    }

    #[inline]
    pub fn has_aliases(&self) -> bool {
        self.alias_count > 0
    }

    pub fn has_forgotten_writers(&self) -> bool {
        self.horizon > 0
    }

    fn get_alias_horizon(&self) -> Timestamp {
        self.alias_horizon.unwrap_or(self.horizon)
    }

    /// Returns whether `id`, whose writer was issued at `issued_at`, cannot have been forgotten: no use precedes the issue.
    pub fn is_complete_since(&self, id: WriterId, issued_at: Timestamp) -> bool {
        if is_alias(id) { issued_at > self.get_alias_horizon() } else { issued_at > self.horizon }
    }

    /// Streams are applied in any order, so the writer's increments in a successor stream may have come first.
    pub fn register_writer(&mut self, registration: Registration, timestamp: Timestamp) {
        let issued_at = registration.issued_at.unwrap_or(timestamp);
        if self.is_complete_since(registration.writer_id, issued_at) {
            let writer = find_or_insert_writer(&mut self.writers, &mut self.alias_count, registration.writer_id);
            (writer.issued_at, writer.used_at) = (issued_at, writer.used_at.max(issued_at).max(timestamp));
            writer.stream.set(Some(registration.stream));
            (writer.alias_stream, writer.creator) = (registration.alias_stream, registration.creator);
        }
    }

    /// `fingerprints` is empty, or has one element for each sequence of `run`.
    #[inline]
    pub fn record_run(
        &mut self,
        id: WriterId,
        timestamp: Timestamp,
        run: Run,
        fingerprints: &[u64],
        other_regions: OtherRegions<'_>,
    ) {
        let writer = find_or_insert_writer(&mut self.writers, &mut self.alias_count, id);
        writer.used_at = writer.used_at.max(timestamp);
        let (window, total_size) = (&mut writer.window, &mut self.window_size);
        if !window.extend_newest_run(run) {
            modify_window(window, total_size, |window| window.insert_run(run, other_regions.iter_windows(id)));
        }
        if !fingerprints.is_empty() {
            modify_window(window, total_size, |window| window.insert_fingerprints(run, fingerprints));
        }
    }

    /// Each step visits every writer and frees a constant fraction, so the amortized cost of an insertion is constant.
    #[inline]
    pub fn enforce_limits(&mut self, max_writer_count: usize, other_regions: OtherRegions<'_>) {
        for (are_aliases, count) in [(false, self.writers.len() - self.alias_count), (true, self.alias_count)] {
            if count > max_writer_count {
                self.forget_writers(are_aliases, count - max_writer_count * 7 / 8);
            }
        }
        while self.window_size.run_count > max_writer_count * MAX_MEAN_WINDOW_LENGTH {
            self.modify_windows(|id, window| window.halve_runs(other_regions.iter_windows(id)));
        }
        while self.window_size.fingerprint_count > max_writer_count * MAX_MEAN_WINDOW_LENGTH {
            self.modify_windows(|_, window| window.halve_fingerprints());
        }
    }

    /// Forgets the `count` least recently used writers or aliases, and the others of the last one's batch.
    #[cold]
    fn forget_writers(&mut self, are_aliases: bool, count: usize) {
        let is_selected = |writer: &Writer| is_alias(writer.id) == are_aliases;
        let selected = self.writers.iter().filter(|writer| is_selected(writer));
        let mut timestamps = Vec::from_iter(selected.map(|writer| writer.used_at));
        let last_forgotten = *timestamps.select_nth_unstable(count - 1).1;
        self.alias_horizon = Some(self.get_alias_horizon().max(if are_aliases { last_forgotten } else { 0 }));
        self.horizon = self.horizon.max(last_forgotten);
        self.remove_writers(|writer| is_selected(writer) && writer.used_at <= last_forgotten);
    }

    fn remove_writers(&mut self, predicate: impl Fn(&Writer) -> bool) {
        for writer in self.writers.extract_if(|writer| predicate(writer)) {
            self.alias_count -= usize::from(is_alias(writer.id));
            self.window_size.replace_summand(writer.window.get_size(), WindowSize::default());
        }
    }

    #[cold]
    fn modify_windows(&mut self, modify: impl Fn(WriterId, &mut DotWindow)) {
        for Writer { id, window, .. } in &mut self.writers {
            modify_window(window, &mut self.window_size, |window| modify(*id, window));
        }
    }

    /// Replaces each stream with its open successor, if `find_open_stream` has one.
    pub fn advance_owners(&mut self, find_open_stream: impl Fn(StreamId) -> Option<StreamId>) {
        self.genesis_successor.set(None);
        let mut owners = BTreeMap::new();
        for stream in self.writers.iter_mut().filter_map(|writer| writer.stream.get_mut().as_mut()) {
            *stream = owners.entry(*stream).or_insert_with(|| find_open_stream(*stream)).unwrap_or(*stream);
        }
    }

    /// Gives every writer to `genesis_stream` of a restored cluster. With `is_moved`, that is in another region.
    pub fn reassign_writers(&mut self, genesis_stream: StreamId, is_moved: bool) {
        // The other region can have an alias of the same writer. These served only retired keyspaces, because a restore
        // needs the home region of every other one.
        self.remove_writers(|writer| is_moved && is_alias(writer.id));
        // The restored table can combine those of several regions.
        self.alias_horizon = None;
        // Fingerprints are seeded with the cluster ID.
        self.modify_windows(|_, window| window.clear_fingerprints());
        for writer in &mut self.writers {
            writer.stream.set(writer.stream.get().and(Some(genesis_stream)));
            writer.alias_stream = None;
            writer.is_moved |= is_moved;
        }
    }

    /// Passes the encoding of the table to `write_piece`, in pieces that can be decoded in any order.
    pub fn encode_pieces(&self, mut write_piece: impl FnMut(&[u8])) {
        let fingerprint_divisor = 1 + self.window_size.fingerprint_count / ENCODED_FINGERPRINT_COUNT;
        let horizon_record = (self.alias_horizon).map(|floor| Writer {
            id: ALIAS_HORIZON_ID,
            window: DotWindow::from_floor(floor),
            ..Writer::default()
        });
        let (mut writers, mut piece) = (self.writers.iter().chain(&horizon_record).peekable(), Vec::new());
        while writers.peek().is_some() || (piece.is_empty() && self.horizon > 0) {
            piece.clear();
            put_varint(&mut piece, self.horizon);
            while let Some(writer) = writers.next_if(|_| piece.len() < PIECE_BYTES) {
                writer.encode(fingerprint_divisor, &mut piece);
            }
            write_piece(&piece);
        }
    }

    /// Adds the writers of `piece`, or returns `None` if it is corrupt. A backup can have a writer twice, in its snapshot
    /// and in a preview, of which the later state is kept.
    pub fn decode_piece(&mut self, piece: &[u8]) -> Option<()> {
        let mut reader = Reader::new(piece);
        self.horizon = self.horizon.max(reader.read_varint()?);
        while !reader.is_empty() {
            let decoded = Writer::decode(&mut reader)?;
            if decoded.id == ALIAS_HORIZON_ID {
                self.alias_horizon = self.alias_horizon.max(Some(decoded.window.get_floor()));
                continue;
            }
            let writer = find_or_insert_writer(&mut self.writers, &mut self.alias_count, decoded.id);
            if decoded.get_progress() >= writer.get_progress() {
                self.window_size.replace_summand(writer.window.get_size(), decoded.window.get_size());
                *writer = decoded;
            }
        }
        Some(())
    }

    pub fn get_writer_count(&self) -> usize {
        self.writers.len()
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.writers.allocation_size() + self.window_size.heap_bytes
    }
}
