//! Lets a key with counters leave memory while it is closed and not final, as during the outage of a region.
//!
//! Such a key can still get a **late increment**, from an origin that had not applied its seal. An increment is not a join:
//! the record needs it too. A joined batch leaves it in `deferred_increments`. A batch is previewed only after
//! `load_incremented_keys` has returned `true`.

use std::collections::{BTreeMap, BTreeSet};

use latchdb_command::{Path, Timestamp};
use latchdb_lattice::Update;

use crate::Store;
use crate::codec::payload::{Change, UpdateBatch};
use crate::codec::sections::iter_sections;
use crate::keyspace::{Keyspace, Requirement, Target};
use crate::table::HashedName;

/// The keys of a waiting batch stay in memory for this long after its last check, so that all are there at once.
const PIN_DURATION: Timestamp = 1_000_000;
/// Deferred increments may take this fraction of the eviction threshold, within these bounds. A checkpoint has them all in
/// its first chunk.
const DEFERRAL_DIVISOR: u64 = 8;
const MIN_DEFERRED_BYTES: u64 = 1 << 20;
const MAX_DEFERRED_BYTES: u64 = 32 << 20;

#[derive(Default)]
pub struct LateIncrements {
    /// See `Store::enable_closed_counter_eviction`.
    is_enabled: bool,
    /// The indexes of the sealable keyspaces with counters that have cold files.
    keyspace_indexes: BTreeSet<usize>,
    /// The time of the last check, by keyspace index and name hash.
    pins: BTreeMap<(u32, u64), Timestamp>,
}

impl LateIncrements {
    pub fn is_enabled(&self) -> bool {
        self.is_enabled
    }

    /// Call it when `keyspace` gets a cold file.
    pub fn track_keyspace(&mut self, keyspace: &Keyspace) {
        if keyspace.definition.is_sealable && keyspace.get_type().has_counter() {
            self.keyspace_indexes.insert(keyspace.index as usize);
        }
    }

    pub fn is_key_pinned(&self, keyspace: &Keyspace, key: HashedName<'_>) -> bool {
        self.pins.contains_key(&(keyspace.index, key.hash))
    }

    pub fn remove_expired_pins(&mut self, now: Timestamp) {
        self.pins.retain(|_, checked_at| now.abs_diff(*checked_at) < PIN_DURATION);
    }
}

fn may_get_late_increments(keyspace: &Keyspace) -> bool {
    let cold = &keyspace.cold;
    keyspace.definition.is_sealable
        && !keyspace.is_retired()
        && (cold.totals.has_closed_keys(keyspace.watermark) || !cold.deferred_increments.is_empty())
}

impl Keyspace {
    /// Call it after `update` has been applied to the cell of `target`.
    #[inline(never)]
    pub(crate) fn defer_late_increment(&mut self, target: &Target<'_>, path: Path<'_>, update: &Update<'_>) {
        if matches!(update, Update::Increment { amount: 1.., .. })
            && may_get_late_increments(self)
            && !self.meets_requirement(target, Requirement::Value)
        {
            self.cold.deferred_increments.add_update(target.key.name, path, update);
        }
    }
}

impl Store {
    /// Lets a closed key with counters leave memory before it is final. Release 0.4.0 would lose the late increments of such a key.
    pub fn enable_closed_counter_eviction(&mut self) {
        self.cold.late_increments.is_enabled = true;
    }

    /// Returns whether `batch` may be joined now. Otherwise, ask again once `get_load_count` has risen.
    pub fn can_join_batch(&mut self, batch: UpdateBatch<'_>) -> bool {
        let late_increments = &self.cold.late_increments;
        let keyspaces = late_increments.keyspace_indexes.iter().map(|&index| &self.keyspaces[index]);
        let deferred_bytes: u64 = (keyspaces.filter(|keyspace| !keyspace.is_retired()))
            .map(|keyspace| keyspace.cold.deferred_increments.get_memory_bytes())
            .sum();
        let max_bytes = (self.cold.threshold_bytes / DEFERRAL_DIVISOR).clamp(MIN_DEFERRED_BYTES, MAX_DEFERRED_BYTES);
        let is_full = deferred_bytes >= max_bytes;
        // Release 0.4.0 would ignore deferred increments in a checkpoint. Those of a damaged block never drain.
        if !late_increments.is_enabled || is_full && self.get_cold_damage().is_some() {
            return self.load_incremented_keys(&[batch]);
        }
        let mut can_join = true;
        if is_full {
            self.visit_incremented_keys(&[batch], |keyspace, target| {
                can_join &= keyspace.meets_requirement(target, Requirement::Value);
            });
        }
        can_join
    }

    /// Returns whether memory has the whole value of each key that `batches` increment. Otherwise it requests the loads,
    /// whose ends raise `get_load_count`.
    pub fn load_incremented_keys(&mut self, batches: &[UpdateBatch<'_>]) -> bool {
        let (mut keys, mut is_loaded) = (Vec::new(), true);
        self.visit_incremented_keys(batches, |keyspace, target| {
            is_loaded &= !keyspace.request_if_cold(target, Requirement::Value);
            keys.push((keyspace.index, target.key.hash));
        });
        let pins = &mut self.cold.late_increments.pins;
        if is_loaded {
            keys.iter().for_each(|key| _ = pins.remove(key));
        } else {
            pins.extend(keys.into_iter().map(|key| (key, self.wall_clock)));
        }
        is_loaded
    }

    /// Visits each increment of `batches` whose keyspace may get late increments.
    fn visit_incremented_keys(&self, batches: &[UpdateBatch<'_>], mut visit: impl FnMut(&Keyspace, &Target<'_>)) {
        let (keyspace_indexes, keyspaces) = (&self.cold.late_increments.keyspace_indexes, &self.keyspaces);
        if !keyspace_indexes.iter().any(|&index| may_get_late_increments(&keyspaces[index])) {
            return;
        }
        for section in iter_sections(batches) {
            // `join_batches` rejects a corrupt payload.
            section.visit_records(|record| {
                let index = record.keyspace_index;
                if matches!(record.change, Change::Update(Update::Increment { .. }))
                    && keyspace_indexes.contains(&(index as usize))
                    && may_get_late_increments(&keyspaces[index as usize])
                {
                    visit(&keyspaces[index as usize], &keyspaces.locate_name(index, record.name));
                }
            });
        }
    }
}
