//! Recognizes a snapshot shard that would mostly repeat what its receiver has.
//!
//! A replica that was rebuilt from an empty disk has stamped every key at its repair, and so has no useful base for a
//! receiver that was cut off before that. Its peers have one.

use latchdb_command::Frontier;

use crate::host::Host;
use crate::position::SnapshotPosition;

/// Repeating less than this costs no more than a request to another replica.
const MIN_REPEATED_BYTES: u64 = 64 << 20;

/// Whether `base` omits most of the entries that both this replica and the snapshot at `position` have.
pub(crate) fn is_base_wasteful(host: &impl Host, base: &Frontier, position: &SnapshotPosition) -> bool {
    let table = host.get_table();
    let base = table.expand_frontier(base, position.streams.iter().map(|state| state.descriptor.stream));
    let (mut common_bytes, mut repeated_bytes) = (0, 0);
    for state in &position.streams {
        let Some(own) = table.get_stream(state.descriptor.stream) else { continue };
        let common = if own.sequence < state.sequence { own } else { state };
        let repeated_count = common.sequence.saturating_sub(base.get_sequence(state.descriptor.stream));
        common_bytes += common.get_byte_count();
        repeated_bytes += common.get_byte_count() / common.sequence.max(1) * repeated_count;
    }
    repeated_bytes > MIN_REPEATED_BYTES.max(common_bytes / 2)
}
