//! One key of a keyspace, with real timestamps, admissions and state deltas. The key is final once the finality watermark reaches
//! the lower of its own close timestamp and that of its keyspace.

use crate::explorer::{Scenario, Search, Violation};
use crate::watermarks::{ABSENT, Answers, Cluster, Protocol, Timestamp, View};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Variant {
    Correct,
    /// As in a keyspace that is not sealable.
    UpdateNeedsNoAdmission,
    SealNeedsNoAdmission,
    ClosedKeyspaceAcceptsUpdates,
    FinalOnceClosed,
}

#[derive(Clone, Copy, PartialEq, Hash)]
struct Value {
    /// A bit for each member of the key's set.
    members: u8,
    key_close: Timestamp,
    keyspace_close: Timestamp,
}

#[derive(Clone, Copy, Debug, Hash)]
enum Update {
    Add { member: u8 },
    SealKey,
    SealKeyspace,
}

struct CloseTimestamp(Variant);

impl Protocol for CloseTimestamp {
    type Value = Value;
    type Update = Update;

    fn build_initial_value(&self) -> Value {
        Value { members: 0, key_close: ABSENT, keyspace_close: ABSENT }
    }

    fn list_updates(&self, view: &View<Value>) -> Vec<Update> {
        let Value { members, key_close, keyspace_close } = view.value;
        let mut updates = Vec::new();
        if key_close == ABSENT
            && (keyspace_close == ABSENT || self.0 == Variant::ClosedKeyspaceAcceptsUpdates)
            && (view.is_admitted || self.0 == Variant::UpdateNeedsNoAdmission)
        {
            updates.extend((0..2).find(|member| members & 1 << member == 0).map(|member| Update::Add { member }));
            updates.push(Update::SealKey);
        }
        if keyspace_close == ABSENT && (view.is_admitted || self.0 == Variant::SealNeedsNoAdmission) {
            updates.push(Update::SealKeyspace);
        }
        updates
    }

    fn apply_update(&self, value: &mut Value, update: Update, timestamp: Timestamp) {
        match update {
            Update::Add { member } => value.members |= 1 << member,
            Update::SealKey => value.key_close = value.key_close.min(timestamp),
            Update::SealKeyspace => value.keyspace_close = value.keyspace_close.min(timestamp),
        }
    }

    fn join_values(&self, value: Value, other: Value) -> Value {
        Value {
            members: value.members | other.members,
            key_close: value.key_close.min(other.key_close),
            keyspace_close: value.keyspace_close.min(other.keyspace_close),
        }
    }

    fn read_answers(&self, view: &View<Value>) -> Result<Answers, Violation> {
        let Value { members, key_close, keyspace_close } = view.value;
        let is_sealed = keyspace_close <= view.watermarks.finality
            || self.0 == Variant::FinalOnceClosed && keyspace_close != ABSENT;
        let is_key_final = is_sealed || key_close <= view.watermarks.finality;
        Ok([is_sealed.then_some(members), is_key_final.then_some(members), None])
    }
}

fn build_cluster(variant: Variant, replica_count: usize, max_entry_count: usize) -> Cluster<CloseTimestamp> {
    Cluster { protocol: CloseTimestamp(variant), replica_count, max_entry_count, max_clock_skew: 0 }
}

pub fn list_scenarios() -> Vec<Scenario> {
    let random = Search::Random { execution_count: 20_000, step_count: 60 };
    let mut scenarios = vec![
        Scenario::expect_safety("two_streams", build_cluster(Variant::Correct, 2, 6), Search::Exhaustive),
        Scenario::expect_safety("joining_stream", build_cluster(Variant::Correct, 3, 4), Search::Exhaustive),
        Scenario::expect_safety(
            "random",
            Cluster { max_clock_skew: 2, ..build_cluster(Variant::Correct, 3, 14) },
            random,
        ),
    ];
    let mutants = [
        Variant::UpdateNeedsNoAdmission,
        Variant::SealNeedsNoAdmission,
        Variant::ClosedKeyspaceAcceptsUpdates,
        Variant::FinalOnceClosed,
    ];
    scenarios
        .extend(mutants.map(|variant| Scenario::expect_random_violation(variant, build_cluster(variant, 3, 14), 60)));
    scenarios
}
