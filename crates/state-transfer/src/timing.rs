//! The durations from which the timeouts of a state delta follow.

use latchdb_replication::{MILLISECOND, Micros, SECOND};

/// About the longest round trip between two regions. Repeating a step sooner cannot use the outcome of the last one.
pub(crate) const ROUND_TRIP: Micros = 250 * MILLISECOND;
/// A peer that has sent nothing for this long is asked again. It covers a new TLS connection and one reply.
pub(crate) const RESPONSE_TIMEOUT: Micros = 4 * ROUND_TRIP;
/// The members of a region are cut off, or reconnected, within this time of each other.
pub(crate) const EVENT_SPREAD: Micros = 2 * SECOND;
/// The time within which a repair should end. For this long, a snapshot is shared, has priority, and outlasts its
/// last request.
pub(crate) const REPAIR_PERIOD: Micros = 10 * SECOND;
