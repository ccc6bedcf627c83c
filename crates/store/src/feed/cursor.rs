//! The position of a consumer in a feed. Replicas keep no state for consumers.
//!
//! A cursor has a fingerprint of its group, its shard and the set of events that it has passed. With another of these,
//! it restarts at the first pending event, so it only ever skips events that its consumer has been given. Those that
//! stay unacknowledged are delivered again.

use latchdb_command::{CommandError, Timestamp, quote_bytes};
use xxhash_rust::xxh3::xxh3_64;

use super::{Feed, Shard};

/// An unacknowledged event is delivered again after between one and two times this period.
const REDELIVERY_TIMEOUT_MS: u64 = 10_000;

#[derive(Default)]
struct Position {
    /// The events up to this sequence number had been delivered at `returned_at_ms`.
    sequence: u64,
    returned_at_ms: u64,
    /// The events after `redelivery_start` and up to `redelivery_end` are the next to be delivered again. They had been
    /// delivered at `delivered_at_ms`.
    redelivery_start: u64,
    redelivery_end: u64,
    delivered_at_ms: u64,
}

pub struct Cursor<'a> {
    feed: Feed<'a>,
    shard: Shard,
    position: Position,
}

fn parse_fields(text: &[u8]) -> Option<Vec<u64>> {
    str::from_utf8(text).ok()?.split_terminator('-').map(|field| u64::from_str_radix(field, 16).ok()).collect()
}

/// Returns the wall clock time at which the events that `cursor_text` delivers again next are due, if it has passed any.
pub fn find_redelivery_time(cursor_text: &[u8]) -> Option<Timestamp> {
    let [.., redelivery_start, redelivery_end, delivered_at_ms] = parse_fields(cursor_text)?[..] else { return None };
    (redelivery_start < redelivery_end)
        .then(|| delivered_at_ms.saturating_add(REDELIVERY_TIMEOUT_MS).saturating_mul(1000))
}

impl<'a> Cursor<'a> {
    pub fn parse(text: &[u8], feed: Feed<'a>, shard: Shard) -> Result<Cursor<'a>, CommandError> {
        let fields = parse_fields(text).ok_or_else(|| {
            CommandError::new_malformed(format!("cursor {} was not returned by FEED", quote_bytes(text)))
        })?;
        let mut cursor = Cursor { feed, shard, position: Position::default() };
        if let [fingerprint, sequence, returned_at_ms, redelivery_start, redelivery_end, delivered_at_ms] = fields[..]
            && [redelivery_start, redelivery_end, sequence, feed.events.get_last_sequence()].is_sorted()
            && cursor.compute_fingerprint(sequence) == Some(fingerprint)
        {
            cursor.position = Position { sequence, returned_at_ms, redelivery_start, redelivery_end, delivered_at_ms };
        }
        Ok(cursor)
    }

    pub fn format_text(&self) -> Vec<u8> {
        let Position { sequence, returned_at_ms, redelivery_start, redelivery_end, delivered_at_ms } = self.position;
        let fingerprint = self.compute_fingerprint(sequence).expect("a cursor moves to a pending event or to the last");
        let range = format!("{redelivery_start:x}-{redelivery_end:x}");
        format!("{fingerprint:x}-{sequence:x}-{returned_at_ms:x}-{range}-{delivered_at_ms:x}").into_bytes()
    }

    fn compute_fingerprint(&self, sequence: u64) -> Option<u64> {
        let [group_index, shard_index, shard_count] =
            [self.feed.group_index, self.shard.index, self.shard.count].map(u64::from);
        let fields = [
            self.feed.events.find_hash_sum(sequence)?,
            self.feed.skipped_hash_sum,
            group_index,
            shard_index,
            shard_count,
        ];
        Some(xxh3_64(fields.map(u64::to_le_bytes).as_flattened()))
    }

    /// Returns the names of up to `limit` events, and moves past them. New events come first, so that those which a
    /// consumer cannot handle do not starve the others.
    pub fn read_page(&mut self, limit: usize, wall_clock: Timestamp) -> Vec<&'a [u8]> {
        let (feed, shard, position, now_ms) = (self.feed, self.shard, &mut self.position, wall_clock / 1000);
        let list_range = |start, end| feed.list_events(shard, start).take_while(move |event| event.0 <= end);
        if position.redelivery_start == position.redelivery_end
            || list_range(position.redelivery_start, position.redelivery_end).next().is_none()
        {
            (position.redelivery_start, position.redelivery_end) = (0, position.sequence);
            position.delivered_at_ms = position.returned_at_ms;
        }
        let mut names = Vec::new();
        for (sequence, name) in feed.list_events(shard, position.sequence).take(limit) {
            position.sequence = sequence;
            names.push(name);
        }
        if names.len() < limit {
            position.sequence = feed.events.get_last_sequence();
            // The cursor may be from a replica whose clock is ahead.
            if now_ms.abs_diff(position.delivered_at_ms) >= REDELIVERY_TIMEOUT_MS {
                let overdue = list_range(position.redelivery_start, position.redelivery_end);
                for (sequence, name) in overdue.take(limit - names.len()) {
                    position.redelivery_start = sequence;
                    names.push(name);
                }
            }
        }
        position.returned_at_ms = now_ms;
        names
    }
}
