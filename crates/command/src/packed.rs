//! Sequences of packed request items, and the packers that build them. `docs/batch-format.md` defines the bytes.

use bytes::Bytes;
use latchdb_encoding::Reader;

use crate::limits::{
    DEFAULT_PAGE_COUNT, MAX_ITEM_BYTES, MAX_PAGE_COUNT, MAX_REQUEST_BYTES, MAX_REQUEST_ITEMS, validate_query,
    validate_range, validate_update,
};
use crate::query_codec::{put_query, read_query};
use crate::update_codec::{put_update, read_update};
use crate::{Answer, CommandError, Dot, Operation, Query, RankedQuery, StandingsQuery, Update, quote_bytes};

/// A validated sequence of updates.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PackedUpdates {
    bytes: Bytes,
    count: u32,
    needs_special_right: bool,
}

impl PackedUpdates {
    /// Validates the syntax and limits of every item in `bytes`.
    pub fn parse(bytes: Bytes) -> Result<PackedUpdates, CommandError> {
        let (mut previous_dot, mut needs_special_right) = (None, false);
        let count = validate_items(&bytes, |reader| {
            let update = read_update(reader, &mut previous_dot)?;
            needs_special_right |= matches!(update.operation, Operation::FeedAck { .. } | Operation::Rule(_));
            Some(validate_update(&update))
        })?;
        Ok(PackedUpdates { bytes, count, needs_special_right })
    }

    /// Whether an update needs another right than `write` and `seal`.
    pub fn needs_special_right(&self) -> bool {
        self.needs_special_right
    }

    pub fn as_bytes(&self) -> &Bytes {
        &self.bytes
    }

    pub fn get_count(&self) -> u32 {
        self.count
    }

    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = Update<'_>> {
        UpdateIterator { reader: Reader::new(&self.bytes), previous_dot: None }
    }
}

/// A named type, because the decoder must be inlined into the caller's loop and a closure cannot require that.
struct UpdateIterator<'a> {
    reader: Reader<'a>,
    previous_dot: Option<Dot>,
}

impl<'a> Iterator for UpdateIterator<'a> {
    type Item = Update<'a>;

    #[inline(always)]
    fn next(&mut self) -> Option<Update<'a>> {
        read_update(&mut self.reader, &mut self.previous_dot)
    }
}

#[derive(Clone, Debug, Default)]
pub struct UpdatePacker {
    buffer: ItemBuffer,
    previous_dot: Option<Dot>,
    needs_special_right: bool,
}

impl UpdatePacker {
    /// Appends `update`, or leaves the packer unchanged if `update` exceeds a limit.
    #[inline(always)]
    pub fn push(&mut self, update: &Update<'_>) -> Result<(), CommandError> {
        validate_update(update)?;
        let (start_offset, mut previous_dot) = (self.buffer.bytes.len(), self.previous_dot);
        put_update(&mut self.buffer.bytes, update, &mut previous_dot);
        self.buffer.commit_item(start_offset)?;
        self.previous_dot = previous_dot;
        self.needs_special_right |= matches!(update.operation, Operation::FeedAck { .. } | Operation::Rule(_));
        Ok(())
    }

    pub fn get_count(&self) -> u32 {
        self.buffer.count
    }

    pub fn get_byte_count(&self) -> usize {
        self.buffer.bytes.len()
    }

    /// Until this returns `true`, the next item cannot exceed a limit of the request as a whole.
    pub fn is_full(&self) -> bool {
        self.buffer.is_full()
    }

    /// Returns the packed items and resets the packer.
    pub fn finish(&mut self) -> PackedUpdates {
        self.previous_dot = None;
        let (bytes, count) = self.buffer.take_items();
        PackedUpdates { bytes, count, needs_special_right: std::mem::take(&mut self.needs_special_right) }
    }
}

/// A validated sequence of queries.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PackedQueries {
    bytes: Bytes,
    count: u32,
    page_element_count: u32,
}

impl PackedQueries {
    /// Validates the syntax and limits of every item in `bytes`.
    pub fn parse(bytes: Bytes) -> Result<PackedQueries, CommandError> {
        let mut page_element_count = 0;
        let count = validate_items(&bytes, |reader| {
            let query = read_query(reader)?;
            add_page_size(&mut page_element_count, &query);
            Some(validate_query(&query))
        })?;
        Ok(PackedQueries { bytes, count, page_element_count })
    }

    /// Returns the sum of the page sizes that the queries ask for.
    pub fn get_page_element_count(&self) -> u32 {
        self.page_element_count
    }

    pub fn as_bytes(&self) -> &Bytes {
        &self.bytes
    }

    pub fn get_count(&self) -> u32 {
        self.count
    }

    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = Query<'_>> {
        iter_queries(&self.bytes)
    }

    /// Returns the queries after the first `query_count`, in time proportional to `query_count`.
    pub fn skip_queries(&self, query_count: u32) -> PackedQueries {
        let (mut reader, mut skipped_element_count) = (Reader::new(&self.bytes), 0);
        for _ in 0..query_count {
            add_page_size(
                &mut skipped_element_count,
                &read_query(&mut reader).expect("query_count is at most the count"),
            );
        }
        PackedQueries {
            bytes: self.bytes.slice_ref(reader.get_remainder()),
            count: self.count - query_count,
            page_element_count: self.page_element_count - skipped_element_count,
        }
    }

    /// Replaces each page in `results` whose query has no cursor with an error, so that no client takes it for the whole answer.
    ///
    /// Every interface calls it, except for `BATCH` itself, whose encoding marks a page so that a library can read on.
    pub fn reject_unrequested_pages(&self, results: &mut [Result<Answer, CommandError>]) {
        if self.page_element_count == 0 {
            return;
        }
        for (query, result) in self.iter().zip(results) {
            if let Query::Final { key, cursor: None, .. }
            | Query::UnrankedFinal { key, cursor: None, .. }
            | Query::Outcome { key, cursor: None, .. }
            | Query::Ranked { keyspace: key, query: RankedQuery::Reached { cursor: None, .. }, .. }
            | Query::Standings { key, query: StandingsQuery::Reached { cursor: None, .. } } = query
                && let Ok(Answer::FinalPage { .. } | Answer::Reached { next_cursor: Some(_), .. }) = result
            {
                *result = Err(CommandError::new_malformed(format!(
                    "the answer for {} exceeds one page: read its pages from CURSOR 0 on, or raise COUNT, up to \
                     {MAX_PAGE_COUNT}",
                    quote_bytes(key)
                )));
            }
        }
    }
}

#[inline]
fn add_page_size(element_count: &mut u32, query: &Query<'_>) {
    match *query {
        Query::Final { count, .. }
        | Query::UnrankedFinal { count, .. }
        | Query::Outcome { count, .. }
        | Query::Ranked { query: RankedQuery::Reached { count, .. }, .. }
        | Query::Standings { query: StandingsQuery::Reached { count, .. }, .. } => {
            *element_count = element_count.saturating_add(count.unwrap_or(DEFAULT_PAGE_COUNT))
        }
        Query::Feed { count, .. }
        | Query::Ranked { query: RankedQuery::Top { count }, .. }
        | Query::Standings { query: StandingsQuery::Top { count } | StandingsQuery::Leaders { count, .. }, .. } => {
            *element_count = element_count.saturating_add(count)
        }
        _ => {}
    }
}

#[inline]
fn iter_queries(bytes: &[u8]) -> impl Iterator<Item = Query<'_>> {
    let mut reader = Reader::new(bytes);
    std::iter::from_fn(move || read_query(&mut reader))
}

#[derive(Clone, Debug, Default)]
pub struct QueryPacker {
    buffer: ItemBuffer,
    page_element_count: u32,
}

impl QueryPacker {
    /// Appends `query`, or leaves the packer unchanged if `query` exceeds a limit.
    #[inline]
    pub fn push(&mut self, query: &Query<'_>) -> Result<(), CommandError> {
        validate_query(query)?;
        let start_offset = self.buffer.bytes.len();
        put_query(&mut self.buffer.bytes, query);
        self.buffer.commit_item(start_offset).map(|()| add_page_size(&mut self.page_element_count, query))
    }

    pub fn get_count(&self) -> u32 {
        self.buffer.count
    }

    pub fn get_byte_count(&self) -> usize {
        self.buffer.bytes.len()
    }

    /// Until this returns `true`, the next item cannot exceed a limit of the request as a whole.
    pub fn is_full(&self) -> bool {
        self.buffer.is_full()
    }

    /// Returns the sum of the page sizes that the pushed queries ask for.
    pub fn get_page_element_count(&self) -> u32 {
        self.page_element_count
    }

    /// Returns the queries that have been pushed since `finish`.
    pub fn iter(&self) -> impl Iterator<Item = Query<'_>> {
        iter_queries(&self.buffer.bytes)
    }

    /// Returns the packed items and resets the packer.
    pub fn finish(&mut self) -> PackedQueries {
        let (bytes, count) = self.buffer.take_items();
        PackedQueries { bytes, count, page_element_count: std::mem::take(&mut self.page_element_count) }
    }
}

#[derive(Clone, Debug, Default)]
struct ItemBuffer {
    bytes: Vec<u8>,
    count: u32,
}

impl ItemBuffer {
    /// A buffer up to this capacity is kept for the next request, and its content is copied out.
    const MAX_RETAINED_BYTES: usize = 64 << 10;

    /// Counts the item that starts at `start_offset`, or removes it if the request is now too large.
    #[inline]
    fn commit_item(&mut self, start_offset: usize) -> Result<(), CommandError> {
        validate_request_size(self.count + 1, self.bytes.len()).inspect_err(|_| self.bytes.truncate(start_offset))?;
        self.count += 1;
        Ok(())
    }

    #[inline]
    fn is_full(&self) -> bool {
        self.count == MAX_REQUEST_ITEMS || self.bytes.len() > MAX_REQUEST_BYTES - MAX_ITEM_BYTES
    }

    fn take_items(&mut self) -> (Bytes, u32) {
        let bytes = if self.bytes.capacity() > Self::MAX_RETAINED_BYTES {
            std::mem::take(&mut self.bytes).into()
        } else {
            Bytes::copy_from_slice(&self.bytes)
        };
        self.bytes.clear();
        (bytes, std::mem::take(&mut self.count))
    }
}

#[inline]
fn validate_request_size(item_count: u32, byte_count: usize) -> Result<(), CommandError> {
    validate_range("request item count", item_count.into(), 0..=MAX_REQUEST_ITEMS.into())?;
    validate_range("request byte count", byte_count as u64, 0..=MAX_REQUEST_BYTES as u64)
}

/// Returns the item count. `validate_item` returns `None` for a syntax error, and an error for an exceeded limit.
fn validate_items<'a>(
    bytes: &'a [u8],
    mut validate_item: impl FnMut(&mut Reader<'a>) -> Option<Result<(), CommandError>>,
) -> Result<u32, CommandError> {
    let mut reader = Reader::new(bytes);
    let mut count = 0;
    while !reader.is_empty() {
        validate_request_size(count + 1, bytes.len())?;
        let reason = match validate_item(&mut reader) {
            Some(Ok(())) => {
                count += 1;
                continue;
            }
            Some(Err(error)) => error.message,
            None => "truncated, nested too deeply, or has an invalid tag or field".into(),
        };
        return Err(CommandError::new_malformed(format!("packed item {count}: {reason}")));
    }
    Ok(count)
}
