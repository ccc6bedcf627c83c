//! Explores every reachable state of small clusters that run the code of this crate.
//!
//! Each model replaces timers and policy by a free choice at every step. Its mutants break one rule each, and must
//! violate an invariant. The ignored tests have larger bounds; `docs/testing.md` says how to run them.

mod closing;
mod explorer;
mod forgetting;
mod sealing;
mod storage;

use latchdb_command::{RegionId, ReplicaId, StreamId};
use latchdb_stream::{Descriptor, Holder, Membership};

/// Gives each member its own failure group.
fn build_membership(region_sizes: &[usize]) -> Membership {
    let mut membership = Membership::default();
    for (region, &size) in (0..).zip(region_sizes) {
        for group in 0..size {
            membership.add_member(RegionId(region), &group.to_string());
        }
    }
    membership
}

fn to_replica(index: usize) -> ReplicaId {
    ReplicaId(index as u16)
}

/// Returns a stream that the first incarnations of `holders` hold.
fn build_descriptor(generation: u64, holders: [usize; 3]) -> Descriptor {
    let holders = holders.map(|index| Holder { replica: to_replica(index), incarnation: 1 });
    Descriptor { stream: StreamId::new(holders[0].replica, generation), generation, holders }
}

/// Returns the indexes of the set bits of `bits`.
fn list_bits(mut bits: u8) -> impl Iterator<Item = usize> + Clone {
    std::iter::from_fn(move || {
        let index = bits.trailing_zeros() as usize;
        bits &= bits.checked_sub(1)?;
        Some(index)
    })
}
