//! The session tokens of the tasks that read the feeds of one shard continuously.
//!
//! A token keeps its session in one part of a split region, which need not be the part that answers a new session.

use std::collections::HashMap;
use std::sync::{Mutex, MutexGuard};

/// The name of a trigger, and the region of its reader. `None` selects the preferred replica.
type FeedKey = (String, Option<String>);

#[derive(Default)]
pub struct ReaderTokens(Mutex<HashMap<FeedKey, String>>);

impl ReaderTokens {
    fn lock_tokens(&self) -> MutexGuard<'_, HashMap<FeedKey, String>> {
        self.0.lock().expect("a panic aborts the process")
    }

    pub fn record_token(&self, key: FeedKey, token_text: String) {
        self.lock_tokens().insert(key, token_text);
    }

    pub fn find_token(&self, key: &FeedKey) -> Option<String> {
        self.lock_tokens().get(key).cloned()
    }

    pub fn retain_triggers(&self, is_retained: impl Fn(&str) -> bool) {
        self.lock_tokens().retain(|(trigger, _), _| is_retained(trigger));
    }
}
