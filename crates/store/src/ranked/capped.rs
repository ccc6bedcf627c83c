//! The keys that have reached `progress_cap`, in the order of a page of `STANDINGS`.
//!
//! A cursor has only the clamped score of its row. So the position of such a key must not depend on its exact score.

use std::sync::MutexGuard;

use latchdb_lattice::DeferredIndex;

use super::tree::{Item, ItemChange, ScoreTree};

pub struct CappedItems {
    cap: i64,
    /// Each item has `cap` as its score.
    tree: DeferredIndex<ScoreTree>,
    item_count: usize,
}

impl CappedItems {
    pub fn new(cap: i64) -> CappedItems {
        CappedItems { cap, tree: DeferredIndex::default(), item_count: 0 }
    }

    pub fn get_cap(&self) -> i64 {
        self.cap
    }

    pub fn get_item_count(&self) -> usize {
        self.item_count
    }

    /// Drop the result before the next call.
    pub fn get_tree(&self) -> MutexGuard<'_, ScoreTree> {
        self.tree.lock_index()
    }

    /// Follows `ScoreIndex::replace_item`. `old_item` and `item` have exact scores.
    #[inline(always)]
    pub fn replace_item(&mut self, old_item: Option<Item>, item: Option<Item>) {
        let clamp_item = |item: Item| (item.get_score() >= self.cap).then(|| item.with_score(self.cap));
        let (old_item, item) = (old_item.and_then(clamp_item), item.and_then(clamp_item));
        if old_item != item {
            self.item_count = self.item_count + usize::from(item.is_some()) - usize::from(old_item.is_some());
            old_item.inspect(|&item| self.tree.push_change(ItemChange::new(item, false)));
            item.inspect(|&item| self.tree.push_change(ItemChange::new(item, true)));
        }
    }
}
