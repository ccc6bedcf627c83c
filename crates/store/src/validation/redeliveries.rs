//! Finds the events of tallies that have counted already. Nothing here changes a value.

use arrayvec::ArrayVec;
use latchdb_command::{Operation, PackedUpdates, RegionId, Update};
use latchdb_lattice as lattice;

use crate::keyspace::{Access, Keyspace, Requirement, Target};
use crate::{GROUP_LENGTH, Store};

const SAMPLE_LENGTH: usize = 16;
/// A full tally contains every event, so only this many stored ones tell a redelivery from the new wins of the best players.
const MIN_STORED_SAMPLE_COUNT: usize = 2;
/// This many suffice while other keys of the sample are cold. It is also the number of loads that one call requests.
const MIN_PARTIAL_SAMPLE_COUNT: usize = 4;

/// What the first updates of a request look like.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EventSample {
    Ordinary,
    Redelivered,
    /// Only cold records can tell.
    Cold,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Containment {
    /// The event is new, or only a cold record has it.
    Absent,
    Stored,
    /// The tally has reached its cap.
    Capped,
}

impl Store {
    /// Most requests cost at most one lookup. With `may_load`, the result `Cold` requests the load of some keys.
    pub fn sample_request(&self, updates: &PackedUpdates, region: RegionId, may_load: bool) -> EventSample {
        let (mut stored_count, mut cold_targets) = (0, ArrayVec::<_, SAMPLE_LENGTH>::new());
        let get_keyspace = |target: &Target<'_>| &self.keyspaces[target.keyspace_index as usize];
        for update in updates.iter().take(SAMPLE_LENGTH) {
            let Some((target, event)) = self.locate_event(&update, region) else { return EventSample::Ordinary };
            let keyspace = get_keyspace(&target);
            match self.find_event(&update, &target, &event) {
                Containment::Stored => stored_count += 1,
                Containment::Capped => {}
                Containment::Absent
                    if keyspace.cold.has_files() && !keyspace.meets_requirement(&target, Requirement::Value) =>
                {
                    cold_targets.push(target);
                }
                Containment::Absent => return EventSample::Ordinary,
            }
        }
        if cold_targets.is_empty() || stored_count >= MIN_PARTIAL_SAMPLE_COUNT {
            let is_redelivered = stored_count >= MIN_STORED_SAMPLE_COUNT.min(updates.get_count().max(1) as usize);
            return if is_redelivered { EventSample::Redelivered } else { EventSample::Ordinary };
        }
        for target in cold_targets.iter().take(if may_load { MIN_PARTIAL_SAMPLE_COUNT } else { 0 }) {
            get_keyspace(target).request_if_cold(target, Requirement::Value);
        }
        EventSample::Cold
    }

    /// Returns the offsets of the `updates` that the state is not known to contain. An origin of `region` would acknowledge
    /// the others, and their records would change nothing. Returns `None` unless all are events of ordinary tallies.
    pub fn list_new_events(&self, updates: &PackedUpdates, region: RegionId) -> Option<Vec<u32>> {
        let (mut offsets, mut remaining_updates) = (Vec::new(), updates.iter());
        for first_offset in (0..updates.get_count()).step_by(GROUP_LENGTH) {
            let (mut group, mut targets) = (ArrayVec::<_, GROUP_LENGTH>::new(), ArrayVec::<_, GROUP_LENGTH>::new());
            for update in remaining_updates.by_ref().take(GROUP_LENGTH) {
                let (target, event) = self.locate_event(&update, region)?;
                targets.push(target);
                group.push((update, event));
            }
            self.keyspaces.prefetch_targets(&mut targets, |index| {
                Access::from_path(group[index].0.path, Access::Event(group[index].1.hash))
            });
            for (offset, ((update, event), target)) in (first_offset..).zip(group.iter().zip(&targets)) {
                offsets.extend((self.find_event(update, target, event) == Containment::Absent).then_some(offset));
            }
        }
        Some(offsets)
    }

    /// Whether the only effect of a contained update of `keyspace` is a second record, and an origin of `region` answers it.
    fn has_plain_repetitions(&self, keyspace: &Keyspace, region: RegionId) -> bool {
        keyspace.home_region.is_none_or(|home_region| home_region == region)
            && !(keyspace.is_moving || keyspace.definition.is_derived)
            && !(self.is_marking_keys(keyspace) || self.has_two_event_hashes(keyspace) || self.is_replay_open())
            && keyspace.triggers.iter().all(|trigger| trigger.winner_count.is_none())
    }

    /// Returns `None` unless `update` is a valid event of a keyspace that `has_plain_repetitions`.
    fn locate_event<'a>(&self, update: &Update<'a>, region: RegionId) -> Option<(Target<'a>, Event)> {
        let Operation::Tally { event_id, amount } = update.operation else { return None };
        let (keyspace, name) = self.keyspaces.split_valid_key(update.key, false)?;
        let hash = self.hash_event_id(keyspace, event_id);
        let lattice_update = lattice::Update::Tally { event_hash: hash, amount };
        let is_valid = self.has_plain_repetitions(keyspace, region)
            && keyspace.definition.max_amount.is_none_or(|max_amount| amount <= max_amount)
            && keyspace.get_type().check_update(update.path.iter(), &lattice_update).is_ok();
        is_valid.then(|| (self.keyspaces.locate_name(keyspace.index, name), Event { hash, amount }))
    }

    fn find_event(&self, update: &Update<'_>, target: &Target<'_>, event: &Event) -> Containment {
        let keyspace = &self.keyspaces[target.keyspace_index as usize];
        match keyspace.read_key(target).value.get_path(keyspace.get_type(), update.path.iter()) {
            lattice::Value::Tally(tally) if tally.contains(event.hash, event.amount) => {
                if tally.iter_events().is_some() { Containment::Stored } else { Containment::Capped }
            }
            _ => Containment::Absent,
        }
    }
}

struct Event {
    hash: u64,
    amount: u64,
}
