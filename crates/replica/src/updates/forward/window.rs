//! Limits the forwarded bytes that a target may not have received yet, because the queue of its connection drops any excess.
//! It can also pace the requests, so that several share a packet.

use std::collections::{BTreeMap, VecDeque};

use latchdb_replication::Micros;

/// The queue of the control lane holds 8 MiB, and also has the probes of the target.
const MAX_WINDOW_BYTES: usize = 6 << 20;
/// The rest of the window is reserved for small requests, so that batches do not delay them.
const MAX_LARGE_WINDOW_BYTES: usize = 5 << 20;
const MAX_SMALL_REQUEST_BYTES: usize = 64 << 10;

/// The requests of type `T` for one target.
pub(super) struct Window<T> {
    /// By request ID, the size and the send time of each message that may still be queued.
    unreceived_sizes: BTreeMap<u64, (usize, Micros)>,
    unreceived_bytes: usize,
    /// The small and the large requests that wait for room, each with its size.
    waiting: [VecDeque<(T, usize)>; 2],
    sent_at: Option<Micros>,
    /// When the requests that only the pace holds back are due.
    paced_until: Option<Micros>,
}

impl<T> Default for Window<T> {
    fn default() -> Window<T> {
        let (unreceived_sizes, waiting) = Default::default();
        Window { unreceived_sizes, unreceived_bytes: 0, waiting, sent_at: None, paced_until: None }
    }
}

impl<T> Window<T> {
    pub fn is_empty(&self) -> bool {
        self.unreceived_sizes.is_empty() && !self.has_waiting_requests()
    }

    pub fn has_waiting_requests(&self) -> bool {
        self.waiting.iter().any(|queue| !queue.is_empty())
    }

    pub fn push_request(&mut self, request: T, byte_count: usize) {
        self.waiting[usize::from(byte_count > MAX_SMALL_REQUEST_BYTES)].push_back((request, byte_count));
    }

    /// Returns whether requests may be sent at `now`: together with the last one, or `interval` after it.
    pub fn check_pace(&mut self, now: Micros, interval: Micros) -> bool {
        let due_at = self.sent_at.filter(|&sent_at| sent_at != now).map(|sent_at| sent_at + interval);
        self.paced_until = due_at.filter(|&due_at| due_at > now);
        self.paced_until.is_none()
    }

    pub fn get_deadline(&self) -> Option<Micros> {
        self.paced_until.filter(|_| self.has_waiting_requests())
    }

    /// Removes a request that fits the window. The caller sends it, and calls `record_message`.
    pub fn pop_sendable_request(&mut self) -> Option<(T, usize)> {
        let used_bytes = self.unreceived_bytes;
        let mut queues = self.waiting.iter_mut().zip([MAX_WINDOW_BYTES, MAX_LARGE_WINDOW_BYTES]);
        queues.find_map(|(queue, limit)| queue.pop_front_if(|entry| used_bytes == 0 || used_bytes + entry.1 <= limit))
    }

    pub fn record_message(&mut self, id: u64, byte_count: usize, sent_at: Micros) {
        self.unreceived_sizes.insert(id, (byte_count, sent_at));
        self.unreceived_bytes += byte_count;
        self.sent_at = Some(sent_at);
    }

    /// A connection keeps its order, so a reply also frees the earlier requests, which may wait for seals at the target.
    pub fn record_reply(&mut self, id: u64) {
        while let Some(entry) = self.unreceived_sizes.first_entry().filter(|entry| *entry.key() <= id) {
            self.unreceived_bytes -= entry.remove().0;
        }
    }

    /// Frees the messages that precede an answered probe on their connection. `is_confirmed_since` gets a send time.
    pub fn free_received_messages(&mut self, is_confirmed_since: impl Fn(Micros) -> bool) {
        while let Some(entry) = self.unreceived_sizes.first_entry().filter(|entry| is_confirmed_since(entry.get().1)) {
            self.unreceived_bytes -= entry.remove().0;
        }
    }

    /// Frees a request that has failed without a reply.
    pub fn forget_message(&mut self, id: u64) {
        self.unreceived_bytes -= self.unreceived_sizes.remove(&id).map_or(0, |entry| entry.0);
    }

    pub fn take_waiting_requests(&mut self, mut is_selected: impl FnMut(&T) -> bool) -> Vec<T> {
        let mut selected = Vec::new();
        for queue in &mut self.waiting {
            let taken: VecDeque<_>;
            (taken, *queue) = queue.drain(..).partition(|entry| is_selected(&entry.0));
            selected.extend(taken.into_iter().map(|entry| entry.0));
        }
        selected
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Sends what fits, and returns the IDs.
    fn send_requests(window: &mut Window<u64>) -> Vec<u64> {
        let send_request = || {
            let (id, byte_count) = window.pop_sendable_request()?;
            window.record_message(id, byte_count, id);
            Some(id)
        };
        std::iter::from_fn(send_request).collect()
    }

    #[test]
    fn small_request_passes_waiting_batches_and_its_reply_frees_the_window() {
        let mut window = Window::default();
        [1, 2, 4, 5, 6].into_iter().for_each(|id| window.push_request(id, MAX_LARGE_WINDOW_BYTES / 2));
        assert_eq!(send_requests(&mut window), [1, 2]);
        window.push_request(3, MAX_SMALL_REQUEST_BYTES);
        assert_eq!(send_requests(&mut window), [3]);
        window.record_reply(3);
        assert_eq!(send_requests(&mut window), [4, 5]);
        assert_eq!(window.take_waiting_requests(|_| true), [6]);
        [4, 5].into_iter().for_each(|id| window.forget_message(id));
        assert!(window.is_empty());
    }

    #[test]
    fn answered_probe_frees_only_the_messages_that_were_sent_before_it() {
        let mut window = Window::default();
        (1..=4).for_each(|id| window.push_request(id, MAX_LARGE_WINDOW_BYTES / 2));
        assert_eq!(send_requests(&mut window), [1, 2]);
        window.free_received_messages(|sent_at| sent_at < 2);
        assert_eq!(send_requests(&mut window), [3]);
    }

    #[test]
    fn requests_after_the_turn_of_a_message_wait_for_the_interval() {
        let mut window = Window::default();
        window.push_request(100, 1);
        assert!(window.check_pace(100, 10));
        assert_eq!(send_requests(&mut window), [100]);
        window.push_request(110, 1);
        let results = [100, 101, 109, 110].map(|now| (window.check_pace(now, 10), window.get_deadline()));
        assert_eq!(results, [(true, None), (false, Some(110)), (false, Some(110)), (true, None)]);
    }

    #[test]
    fn request_that_exceeds_the_window_is_sent_alone() {
        let mut window = Window::default();
        [1, 2].into_iter().for_each(|id| window.push_request(id, MAX_WINDOW_BYTES + 1));
        assert_eq!(send_requests(&mut window), [1]);
    }
}
