//! The delay between the engine's answer to a waiting query and the client's thread.

use std::collections::VecDeque;
use std::sync::Mutex;

use crate::record::{Kind, Record};
use crate::{hash_position, is_enabled, push_bounded, read_clock};

const REPLY_SAMPLE_DIVISOR: u64 = 16;
const MAX_PENDING_ANSWERS: usize = 256;

/// The request ID and the time of sampled answers.
static ANSWERS: Mutex<VecDeque<(u64, u64)>> = Mutex::new(VecDeque::new());

#[inline]
fn is_reply_sampled(request_id: u64) -> bool {
    is_enabled() && hash_position((0, request_id)).is_multiple_of(REPLY_SAMPLE_DIVISOR)
}

#[inline]
pub fn record_answer(request_id: u64) {
    if is_reply_sampled(request_id) {
        push_bounded(&mut ANSWERS.lock().unwrap(), (request_id, read_clock()), MAX_PENDING_ANSWERS);
    }
}

#[inline]
pub fn record_reply(request_id: u64) {
    if is_reply_sampled(request_id) {
        let mut answers = ANSWERS.lock().unwrap();
        let index = answers.iter().position(|&(id, _)| id == request_id);
        if let Some((_, time)) = index.and_then(|index| answers.remove(index)) {
            Record::new(time, Kind::ReplyDelay, (0, read_clock().saturating_sub(time))).submit();
        }
    }
}
