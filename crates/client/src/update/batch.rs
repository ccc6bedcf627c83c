//! A batch of updates under construction.

use std::sync::Arc;

use latchdb_command::limits::{MAX_ITEM_BYTES, MAX_REQUEST_BYTES};
use latchdb_command::{
    CommandError, Dot, Operation, PackedUpdates, Path, ShardedToken, Update, UpdatePacker, UpdateTokens, WriterId,
};

use super::writers::Writer;
use crate::batcher::Batch;

/// Where the dot of an item comes from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum DotSource {
    /// The item is not an increment, or the caller chose its dot.
    Caller,
    /// The packed dot is a placeholder.
    Unassigned,
    /// The index, among the batch's writers, of the one that issued the dot.
    Writer(u16),
}

/// What the client knows about an item besides its packed form.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct ItemHistory {
    pub(super) dot_source: DotSource,
    /// Whether some attempt was not refused. From then on the dot is fixed, and the outcome cannot be refused.
    pub(super) may_have_effect: bool,
    /// Whether `list_late_fills` or `list_fills_after_unknown` has returned it, or it is the retry of an update after an
    /// acknowledged `SEAL`. That makes it subject to `UpdateBatch::required_token`.
    pub(super) is_late_fill: bool,
}

impl ItemHistory {
    fn new(dot_source: DotSource) -> ItemHistory {
        ItemHistory { dot_source, may_have_effect: false, is_late_fill: false }
    }
}

/// Updates that are sent in one request, and succeed or fail one by one. Adding one allocates only to grow a buffer.
#[derive(Clone, Debug, Default)]
pub struct UpdateBatch {
    pub(super) packer: UpdatePacker,
    pub(super) histories: Vec<ItemHistory>,
    pub(super) writers: Vec<Arc<Writer>>,
    /// Numbers the placeholder dots consecutively, which packs them as one run.
    pub(super) increment_count: u64,
    /// What a replica's state must cover before a late fill is sent to it.
    pub(super) required_token: ShardedToken,
    /// The token that the session of each update had at its submission.
    pub(super) session_tokens: UpdateTokens,
    /// Whether the updates are those of concurrent calls, which can belong to different sessions.
    pub(super) is_merged: bool,
}

impl UpdateBatch {
    /// Appends `update`, or leaves the batch unchanged if it exceeds a limit. An increment keeps the caller's dot.
    #[inline]
    pub fn push(&mut self, update: &Update<'_>) -> Result<(), CommandError> {
        self.push_with_history(update, ItemHistory::new(DotSource::Caller))
    }

    /// Appends a counter increment, to which the client assigns a dot when the batch is submitted.
    #[inline]
    pub fn push_increment(&mut self, key: &[u8], path: Path<'_>, amount: u64) -> Result<(), CommandError> {
        let placeholder = Dot { writer_id: WriterId(0), sequence: self.increment_count + 1 };
        let update = Update { key, path, operation: Operation::Increment { amount, dot: placeholder } };
        self.push_with_history(&update, ItemHistory::new(DotSource::Unassigned))?;
        self.increment_count += 1;
        Ok(())
    }

    #[inline(always)]
    fn push_with_history(&mut self, update: &Update<'_>, history: ItemHistory) -> Result<(), CommandError> {
        if self.is_full() {
            return Err(build_full_error(&self.packer));
        }
        self.packer.push(update)?;
        self.histories.push(history);
        Ok(())
    }

    pub fn get_count(&self) -> u32 {
        self.packer.get_count()
    }

    pub fn is_empty(&self) -> bool {
        self.histories.is_empty()
    }

    /// Whether the batch accepts no more updates. It leaves room for every increment to carry its own dot, so that
    /// the batch, or any part of it, can be packed again with other dots.
    #[inline]
    pub fn is_full(&self) -> bool {
        let max_byte_count = self.packer.get_byte_count() + self.histories.len() * size_of::<Dot>();
        self.packer.is_full() || max_byte_count > MAX_REQUEST_BYTES - MAX_ITEM_BYTES
    }
}

impl Batch for UpdateBatch {
    fn get_item_count(&self) -> u32 {
        self.get_count()
    }

    fn is_full(&self) -> bool {
        UpdateBatch::is_full(self)
    }
}

#[cold]
fn build_full_error(packer: &UpdatePacker) -> CommandError {
    let (item_count, byte_count) = (packer.get_count(), packer.get_byte_count());
    CommandError::new_malformed(format!("the batch is full with {item_count} updates in {byte_count} bytes"))
}

/// Appends an item of an existing batch to a packer that holds only other items of that batch.
#[inline(always)]
pub(super) fn repack_update(packer: &mut UpdatePacker, update: &Update<'_>) {
    packer.push(update).expect("the item is valid, and UpdateBatch::is_full leaves room for its dot");
}

/// Packs the items of `updates` that are at `ascending_indexes`.
pub(super) fn pack_selection(updates: &PackedUpdates, ascending_indexes: impl Iterator<Item = usize>) -> UpdatePacker {
    let mut packer = UpdatePacker::default();
    let mut items = updates.iter().enumerate();
    for (_, update) in ascending_indexes.filter_map(|index| items.find(|item| item.0 == index)) {
        repack_update(&mut packer, &update);
    }
    packer
}
