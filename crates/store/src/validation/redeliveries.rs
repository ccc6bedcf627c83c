//! Finds the events of tallies that have counted already. Nothing here changes the store or loads a cold key.

use arrayvec::ArrayVec;
use latchdb_command::{Operation, PackedUpdates, RegionId, Update};
use latchdb_lattice as lattice;

use crate::keyspace::{Access, Keyspace, Target};
use crate::{GROUP_LENGTH, Store};

const SAMPLE_LENGTH: usize = 16;
/// A full tally contains every event, so only this many stored ones tell a redelivery from the new wins of the best players.
const MIN_STORED_SAMPLE_COUNT: usize = 2;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Containment {
    /// The event is new, or only a cold record has it.
    Absent,
    Stored,
    /// The tally has reached its cap.
    Capped,
}

impl Store {
    /// Whether `updates` begin like a redelivery. Most other requests cost at most one lookup.
    pub fn starts_with_redelivery(&self, updates: &PackedUpdates, region: RegionId) -> bool {
        let mut stored_count = 0;
        for update in updates.iter().take(SAMPLE_LENGTH) {
            match self.locate_event(&update, region).map(|(target, event)| self.find_event(&update, &target, &event)) {
                None | Some(Containment::Absent) => return false,
                Some(containment) => stored_count += usize::from(containment == Containment::Stored),
            }
        }
        stored_count >= MIN_STORED_SAMPLE_COUNT.min(updates.get_count().max(1) as usize)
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
