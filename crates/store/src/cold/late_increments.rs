//! Lets a key with counters leave memory while it is closed and not final, as during the outage of a region.
//!
//! Such a key can still get a **late increment**, from an origin that had not applied its seal. An increment is not a join:
//! it needs the whole value. So its batch is joined or previewed only after `load_incremented_keys` has returned `true`.

use std::collections::{BTreeMap, BTreeSet};

use latchdb_command::Timestamp;
use latchdb_lattice::Update;

use crate::Store;
use crate::codec::payload::{Change, UpdateBatch};
use crate::codec::sections::iter_sections;
use crate::keyspace::{Keyspace, Requirement};
use crate::table::HashedName;

/// The keys of a waiting batch stay in memory for this long after its last check, so that all are there at once.
const PIN_DURATION: Timestamp = 1_000_000;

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
    !keyspace.is_retired() && keyspace.cold.totals.has_closed_keys(keyspace.watermark)
}

impl Store {
    /// Lets a closed key with counters leave memory before it is final. The caller must use `load_incremented_keys` from
    /// then on, and after each restart. Release 0.4.0 would lose the late increments of such a key.
    pub fn enable_closed_counter_eviction(&mut self) {
        self.cold.late_increments.is_enabled = true;
    }

    /// Returns whether memory has the whole value of each key that `batches` increment. Otherwise it requests the loads,
    /// whose ends raise `get_load_count`.
    pub fn load_incremented_keys(&mut self, batches: &[UpdateBatch<'_>]) -> bool {
        let (LateIncrements { keyspace_indexes, pins, .. }, keyspaces) =
            (&mut self.cold.late_increments, &self.keyspaces);
        if !keyspace_indexes.iter().any(|&index| may_get_late_increments(&keyspaces[index])) {
            return true;
        }
        let (mut keys, mut is_loaded) = (Vec::new(), true);
        for section in iter_sections(batches) {
            // `join_batches` rejects a corrupt payload.
            section.visit_records(|record| {
                let index = record.keyspace_index;
                if matches!(record.change, Change::Update(Update::Increment { .. }))
                    && keyspace_indexes.contains(&(index as usize))
                    && may_get_late_increments(&keyspaces[index as usize])
                {
                    let target = keyspaces.locate_name(index, record.name);
                    is_loaded &= !keyspaces[index as usize].request_if_cold(&target, Requirement::Value);
                    keys.push((index, target.key.hash));
                }
            });
        }
        if is_loaded {
            keys.iter().for_each(|key| _ = pins.remove(key));
        } else {
            pins.extend(keys.into_iter().map(|key| (key, self.wall_clock)));
        }
        is_loaded
    }
}
