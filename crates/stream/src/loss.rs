//! Detects that two holders of a stream have lost their logs, which is outside the fault model.
//!
//! Any two holders can commit a batch or decide a `Close` that no third disk has. That survives the loss of both logs
//! only if the first holder to lose its log caught up with the second in between. A restart loses no log, and a
//! rollback to an old copy of the same log cannot be detected.

use std::collections::BTreeMap;

use latchdb_command::ReplicaId;

use crate::entry::{Descriptor, Holder, Loss};
use crate::membership::Membership;
use crate::table::StreamTable;

/// Returns the holders whose logs `acceptor` has not caught up with since it lost its own log of the stream. The result
/// is empty if it has lost nothing.
pub(crate) fn list_uncopied_holders(acceptor: Holder, descriptor: &Descriptor, table: &StreamTable) -> Vec<ReplicaId> {
    if !descriptor.has_lost_log(acceptor) {
        return Vec::new();
    }
    // A replica catches up with its reachable peers before it opens a stream, and chooses the mirrors among them.
    // What an earlier log of `acceptor` has copied was lost with that log.
    let is_copied = |other: &Holder| {
        table.get_streams().iter().map(|state| state.descriptor).any(|later| {
            let [origin, mirrors @ ..] = later.holders;
            later.generation > descriptor.generation
                && !later.has_lost_log(acceptor)
                && origin.replica == acceptor.replica
                && descriptor.has_lost_log(origin)
                && mirrors.iter().any(|&mirror| {
                    mirror.replica == other.replica && mirror.incarnation != 0 && !descriptor.has_lost_log(mirror)
                })
        })
    };
    let others = descriptor.list_known_holders().filter(|other| other.replica != acceptor.replica);
    others.filter(|other| !is_copied(other)).map(|other| other.replica).collect()
}

/// `uncopied_holders` has the result of `list_uncopied_holders` at each acceptor that has promised.
pub(crate) fn classify_loss(
    membership: &Membership,
    descriptor: &Descriptor,
    uncopied_holders: &BTreeMap<ReplicaId, Vec<ReplicaId>>,
) -> Option<Loss> {
    let is_pair_lost = |first: &ReplicaId, second: &ReplicaId| {
        !membership.is_member(*second) || uncopied_holders.get(second).is_some_and(|others| others.contains(first))
    };
    if uncopied_holders.iter().any(|(first, others)| others.iter().any(|second| is_pair_lost(first, second))) {
        return Some(Loss::Detected);
    }
    let removed = descriptor.list_known_holders().filter(|holder| !membership.is_member(holder.replica));
    (removed.count() >= 2).then_some(Loss::Declared)
}

#[cfg(test)]
mod tests {
    use latchdb_command::{RegionId, StreamId};

    use super::*;
    use crate::entry::{Close, Entry};
    use crate::log_id::LogId;

    #[test]
    fn copy_counts_only_for_the_log_that_made_it() {
        let mut membership = Membership::default();
        let members = ["a", "b", "c"].map(|group| membership.add_member(RegionId(0), group));
        let build_holder = |index: usize, log_number: u64| Holder {
            replica: members[index],
            incarnation: LogId::from_random_bits(log_number << 60).create_incarnation(0),
        };
        // The origin has a new log in each generation.
        let build_descriptor = |generation| Descriptor {
            stream: StreamId::new(members[0], generation),
            generation,
            holders: [build_holder(0, generation), build_holder(1, 1), build_holder(2, 1)],
        };
        let mut table = StreamTable::new(&membership, 1);
        let descriptor = membership.get_genesis_descriptor(RegionId(0));
        let close =
            Close { descriptor, length: 0, successor: Some(build_descriptor(2)), loss: None, admitted: Vec::new() };
        table.apply_entry(&Entry::Close(close.into()), &membership);
        assert_eq!(list_uncopied_holders(build_holder(0, 2), &build_descriptor(1), &table), []);
        assert_eq!(list_uncopied_holders(build_holder(0, 3), &build_descriptor(1), &table), members[1..]);
    }
}
