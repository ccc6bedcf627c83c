//! The timeouts and the jitter that several parts of a replica share.

use latchdb_replication::{MILLISECOND, Micros};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

/// Leaves the interfaces a margin within the 5 s in which every command replies.
pub(crate) const REQUEST_TIMEOUT: Micros = 3500 * MILLISECOND;
/// The reply to a `RULE` waits for every region, so it has a smaller margin.
pub(crate) const RULING_TIMEOUT: Micros = 4700 * MILLISECOND;

/// Returns a time between `delay` and twice `delay` after `now`.
pub(crate) fn draw_deadline(random: &mut ChaCha8Rng, now: Micros, delay: Micros) -> Micros {
    now + random.random_range(delay..=2 * delay)
}
