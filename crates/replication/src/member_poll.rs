//! The bookkeeping of an exchange that asks members a question, and repeats it.
//!
//! The caller builds the messages, selects the addressees, and decides which replies suffice.

use std::collections::BTreeMap;

use latchdb_command::ReplicaId;

use crate::clock::{MILLISECOND, Micros};

/// Bounds the repeated requests per second in a large region.
const RETRY_INTERVAL_PER_ADDRESSEE: Micros = 10 * MILLISECOND;

/// Returns the interval after which a request is repeated to `addressee_count` members.
pub(crate) fn scale_retry_interval(min_interval: Micros, addressee_count: usize) -> Micros {
    min_interval.max(RETRY_INTERVAL_PER_ADDRESSEE * addressee_count as u64)
}

/// The replies to one round of requests, and the time of the next request.
///
/// A reply counts only if it has the ID of the current round, so it describes its sender at a time after that round began.
/// `Key` is the sender, and may include the subject if the messages name one instead of a round.
pub struct MemberPoll<Reply = (), Key = ReplicaId> {
    round_id: u64,
    replies: BTreeMap<Key, Reply>,
    next_request_at: Micros,
}

impl<Reply, Key: Ord> Default for MemberPoll<Reply, Key> {
    fn default() -> Self {
        MemberPoll::new(0)
    }
}

impl<Reply, Key: Ord> MemberPoll<Reply, Key> {
    /// The first request is due at once.
    pub fn new(round_id: u64) -> Self {
        MemberPoll::new_scheduled(round_id, 0)
    }

    pub fn new_scheduled(round_id: u64, next_request_at: Micros) -> Self {
        MemberPoll { round_id, replies: BTreeMap::new(), next_request_at }
    }

    pub fn get_round_id(&self) -> u64 {
        self.round_id
    }

    /// Returns the replies of the previous round, and ignores further ones.
    pub fn begin_round(&mut self, round_id: u64) -> BTreeMap<Key, Reply> {
        self.round_id = round_id;
        self.take_replies()
    }

    pub fn is_request_due(&self, now: Micros) -> bool {
        now >= self.next_request_at
    }

    pub fn schedule_request(&mut self, time: Micros) {
        self.next_request_at = time;
    }

    /// Returns whether a request is due, and then schedules the next one after `interval`.
    pub fn poll_request(&mut self, now: Micros, interval: Micros) -> bool {
        let is_due = self.is_request_due(now);
        if is_due {
            self.schedule_request(now + interval);
        }
        is_due
    }

    /// Whether `record_reply` would return `true`.
    pub fn is_expected(&self, key: Key, round_id: u64) -> bool {
        round_id == self.round_id && !self.has_reply(key)
    }

    /// Stores `reply` if it belongs to the current round. Returns whether it is also the first one for `key`.
    pub fn record_reply(&mut self, key: Key, round_id: u64, reply: Reply) -> bool {
        round_id == self.round_id && self.insert_reply(key, reply)
    }

    /// Like `record_reply`, for this replica's own reply, or one that names no round.
    pub fn insert_reply(&mut self, key: Key, reply: Reply) -> bool {
        self.replies.insert(key, reply).is_none()
    }

    pub fn has_reply(&self, key: Key) -> bool {
        self.replies.contains_key(&key)
    }

    pub fn has_all_replies(&self, keys: impl IntoIterator<Item = Key>) -> bool {
        keys.into_iter().all(|key| self.has_reply(key))
    }

    pub fn get_replies(&self) -> &BTreeMap<Key, Reply> {
        &self.replies
    }

    pub fn take_replies(&mut self) -> BTreeMap<Key, Reply> {
        std::mem::take(&mut self.replies)
    }

    pub fn retain_replies(&mut self, is_retained: impl Fn(&Key) -> bool) {
        self.replies.retain(|key, _| is_retained(key));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keeps_the_last_reply_of_each_member_to_the_current_round() {
        let (mut poll, member) = (MemberPoll::new(1), ReplicaId(0));
        assert_eq!(
            [(2, 'a'), (1, 'b'), (1, 'c')].map(|(id, reply)| poll.record_reply(member, id, reply)),
            [false, true, false]
        );
        assert_eq!(poll.begin_round(2), BTreeMap::from([(member, 'c')]));
        assert!(!poll.record_reply(member, 1, 'd') && poll.is_expected(member, 2));
    }

    #[test]
    fn repeats_a_request_only_after_its_interval() {
        let mut poll: MemberPoll = MemberPoll::default();
        assert_eq!([5, 14, 15, 15].map(|now| poll.poll_request(now, 10)), [true, false, true, false]);
    }
}
