//! A limit on bytes that is shared between threads.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};

pub(crate) struct ByteBudget {
    limit_bytes: usize,
    used_bytes: AtomicUsize,
    refusal_count: AtomicU64,
}

impl ByteBudget {
    pub fn new(limit_bytes: usize) -> ByteBudget {
        ByteBudget { limit_bytes, used_bytes: AtomicUsize::new(0), refusal_count: AtomicU64::new(0) }
    }

    /// Succeeds while usage is below the limit, so small items cannot starve a large one, and usage exceeds the limit
    /// by one item at most.
    pub fn try_acquire(&self, byte_count: usize) -> bool {
        self.try_acquire_with_allowance(byte_count, 0)
    }

    /// Like `try_acquire`, with a limit that is `allowance_bytes` higher.
    fn try_acquire_with_allowance(&self, byte_count: usize, allowance_bytes: usize) -> bool {
        let limit_bytes = self.limit_bytes.saturating_add(allowance_bytes);
        let add_bytes = |used_bytes| (used_bytes < limit_bytes).then_some(used_bytes + byte_count);
        let is_acquired = self.used_bytes.fetch_update(Ordering::Relaxed, Ordering::Relaxed, add_bytes).is_ok();
        if !is_acquired {
            self.refusal_count.fetch_add(1, Ordering::Relaxed);
        }
        is_acquired
    }

    pub fn get_limit_bytes(&self) -> usize {
        self.limit_bytes
    }

    pub fn get_refusal_count(&self) -> u64 {
        self.refusal_count.load(Ordering::Relaxed)
    }

    pub fn release_bytes(&self, byte_count: usize) {
        self.used_bytes.fetch_sub(byte_count, Ordering::Relaxed);
    }

    pub fn get_used_bytes(&self) -> usize {
        self.used_bytes.load(Ordering::Relaxed)
    }
}

/// A share of a budget that is returned when it is dropped.
pub(crate) struct Reservation {
    budget: Arc<ByteBudget>,
    byte_count: usize,
}

impl Reservation {
    pub fn new(budget: &Arc<ByteBudget>) -> Reservation {
        Reservation { budget: budget.clone(), byte_count: 0 }
    }

    /// Returns `false`, and keeps its size, if the budget has no room to grow.
    pub fn try_resize(&mut self, byte_count: usize) -> bool {
        self.try_resize_item(byte_count, 0)
    }

    /// Like `try_resize`, for one item that grows in steps. Up to `max_item_bytes` of its own share do not count as usage, so an
    /// item of that size is admitted even if it exceeds the whole budget.
    pub fn try_resize_item(&mut self, byte_count: usize, max_item_bytes: usize) -> bool {
        let allowance_bytes = self.byte_count.min(max_item_bytes);
        if byte_count < self.byte_count {
            self.budget.release_bytes(self.byte_count - byte_count);
        } else if byte_count > self.byte_count
            && !self.budget.try_acquire_with_allowance(byte_count - self.byte_count, allowance_bytes)
        {
            return false;
        }
        self.byte_count = byte_count;
        true
    }

    /// Resizes it even if the budget has no room, for a reply that reports effects.
    pub fn force_resize(&mut self, byte_count: usize) {
        self.budget.used_bytes.fetch_add(byte_count, Ordering::Relaxed);
        self.budget.release_bytes(std::mem::replace(&mut self.byte_count, byte_count));
    }

    pub fn get_budget(&self) -> &ByteBudget {
        &self.budget
    }

    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.try_resize(0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_one_growing_item_exceeds_the_limit() {
        let budget = Arc::new(ByteBudget::new(10));
        let [mut first, mut second] = [(); 2].map(|()| Reservation::new(&budget));
        assert!(second.try_resize_item(5, 30));
        assert!((1..=30).all(|byte_count| first.try_resize_item(byte_count, 30)));
        assert!(!second.try_resize_item(6, 30));
        assert!(first.try_resize_item(35, 30) && !first.try_resize_item(36, 30));
    }
}
