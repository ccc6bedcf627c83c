//! A queue whose consumer takes all items at once.

use std::sync::{Condvar, Mutex};
use std::time::Duration;

/// A push makes a system call only if the consumer is asleep. Producers bound the queue with their own budgets.
pub(super) struct Mailbox<T> {
    state: Mutex<State<T>>,
    condition: Condvar,
}

struct State<T> {
    items: Vec<T>,
    is_consumer_asleep: bool,
}

impl<T> Mailbox<T> {
    pub fn new() -> Mailbox<T> {
        Mailbox { state: Mutex::new(State { items: Vec::new(), is_consumer_asleep: false }), condition: Condvar::new() }
    }

    pub fn push_all(&self, items: impl IntoIterator<Item = T>) {
        let mut state = self.state.lock().unwrap();
        state.items.extend(items);
        let must_wake = !state.items.is_empty() && std::mem::take(&mut state.is_consumer_asleep);
        drop(state);
        if must_wake {
            self.condition.notify_one();
        }
    }

    /// The consumer gets `item` when it wakes for another reason.
    pub fn push_without_wakeup(&self, item: T) {
        self.state.lock().unwrap().items.push(item);
    }

    pub fn is_consumer_asleep(&self) -> bool {
        self.state.lock().unwrap().is_consumer_asleep
    }

    /// Swaps the queued items into the empty `buffer`, after waiting up to `timeout` for one. It may return early.
    pub fn take_all(&self, buffer: &mut Vec<T>, timeout: Duration) {
        let mut state = self.state.lock().unwrap();
        if state.items.is_empty() && !timeout.is_zero() {
            state.is_consumer_asleep = true;
            state = self.condition.wait_timeout(state, timeout).unwrap().0;
            state.is_consumer_asleep = false;
        }
        std::mem::swap(&mut state.items, buffer);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delivers_every_item_in_order_without_losing_a_wakeup() {
        let mailbox = Mailbox::new();
        let (mut received, mut buffer) = (Vec::new(), Vec::new());
        std::thread::scope(|scope| {
            scope.spawn(|| (0..100_000).for_each(|item| mailbox.push_all([item])));
            while received.len() < 100_000 {
                mailbox.take_all(&mut buffer, Duration::MAX);
                received.append(&mut buffer);
            }
        });
        assert!(received.into_iter().eq(0..100_000));
    }
}
