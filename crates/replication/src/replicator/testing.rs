//! Replicators and batches for unit tests.

use latchdb_command::{RegionId, ReplicaId};
use latchdb_stream::{Batch, Control, Descriptor, LogId, Membership};

use super::{Replicator, ReplicatorOptions};
use crate::view::ClusterView;

/// Returns replica 1 of a new cluster. The members of each region alternate between three failure groups.
pub(crate) fn build_replicator(region_sizes: &[usize]) -> Replicator {
    let mut membership = Membership::default();
    for (region, &size) in (0..).zip(region_sizes) {
        for failure_group in ["a", "b", "c"].into_iter().cycle().take(size) {
            membership.add_member(RegionId(region), failure_group);
        }
    }
    let options = ReplicatorOptions {
        replica: ReplicaId(1),
        membership,
        initial_region_count: region_sizes.len() as _,
        may_vote_on_genesis: true,
        log_id: LogId::UNKNOWN,
        settings: Default::default(),
        seed: [0; 32],
        wall_clock: 0,
    };
    Replicator::new(options, 0)
}

pub(crate) fn build_view(region_sizes: &[usize]) -> ClusterView {
    build_replicator(region_sizes).view
}

pub(crate) fn build_batch(descriptor: Descriptor, sequence: u64) -> Batch {
    Batch {
        stream: descriptor.stream,
        sequence,
        timestamp: 5,
        watermark_lags: [5; 2],
        has_sealable_update: false,
        checksum: None,
        control: (sequence == 1).then(|| Control { descriptor: Some(descriptor), ..Control::default() }.into()),
        payload: Default::default(),
    }
}
