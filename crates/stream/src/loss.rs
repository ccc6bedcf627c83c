//! Detects that two holders of a stream have lost their logs, which is outside the fault model.
//!
//! Any two holders can commit a batch or decide a `Close` that no third disk has. That survives the loss of both logs
//! only if the first holder to lose its log copied the second in between. A restart loses no log. A rollback is detected
//! if the copy is older than the process that the stream names, or if a [witness](crate::witness) has later batches.

use std::collections::BTreeMap;

use latchdb_command::ReplicaId;

use crate::entry::{Descriptor, Holder, Loss};
use crate::log_history::LogHistory;
use crate::membership::Membership;

/// Returns the holders whose logs `acceptor`, which has `history`, has not copied since it lost its own log of the stream.
/// The result is empty if it has lost nothing.
pub(crate) fn list_uncopied_holders(acceptor: Holder, descriptor: &Descriptor, history: &LogHistory) -> Vec<ReplicaId> {
    if !(descriptor.has_lost_log(acceptor) || history.is_rolled_back(acceptor, descriptor)) {
        return Vec::new();
    }
    let is_copied = |other: &Holder| history.has_copied(*other, descriptor.generation);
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
    use latchdb_command::StreamId;

    use super::*;
    use crate::log_history::CopiedLog;
    use crate::log_id::{LogId, ProcessTag};

    const PEERS: [ReplicaId; 2] = [ReplicaId(1), ReplicaId(2)];

    fn build_holder(replica: u16, log_number: u64, process_number: u64) -> Holder {
        let tag = ProcessTag::from_random_bits(process_number << 60);
        let incarnation = LogId::from_random_bits(log_number << 60).create_tagged_incarnation(tag);
        Holder { replica: ReplicaId(replica), incarnation }
    }

    /// Names the first log and the second process of each holder.
    fn build_descriptor() -> Descriptor {
        let holders = [0, 1, 2].map(|replica| build_holder(replica, 1, 2));
        Descriptor { stream: StreamId::new(ReplicaId(0), 1), generation: 5, holders }
    }

    #[test]
    fn copy_counts_only_for_the_named_process_and_after_the_stream_was_opened() {
        for (log_number, process_number, generation, expected) in
            [(1, 2, 5, &PEERS[1..]), (1, 2, 4, &PEERS), (2, 2, 5, &PEERS), (1, 3, 5, &PEERS)]
        {
            let mut history = LogHistory::default();
            history.add_copy(CopiedLog { process: build_holder(1, log_number, process_number), generation });
            assert_eq!(list_uncopied_holders(build_holder(0, 2, 3), &build_descriptor(), &history), expected);
        }
    }

    #[test]
    fn log_is_lost_if_its_history_lacks_the_named_process() {
        for (process_numbers, expected) in [(&[1, 2, 3][..], &[][..]), (&[1, 3], &PEERS)] {
            let mut history = LogHistory::default();
            process_numbers
                .iter()
                .for_each(|number: &u64| history.add_process(ProcessTag::from_random_bits(number << 60)));
            assert_eq!(list_uncopied_holders(build_holder(0, 1, 3), &build_descriptor(), &history), expected);
        }
    }
}
