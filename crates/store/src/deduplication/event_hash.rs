//! The 64-bit hash under which a tally stores an event ID.
//!
//! Some pairs of IDs have equal XXH3 hashes under many seeds, so a client can find a collision without knowing the seed.
//! New keyspaces therefore use SipHash. An older one cannot convert its hashes, since it has no IDs. It switches to SipHash for
//! every event whose XXH3 hash is absent, once that absence is final: one event under both hashes would count twice.

use latchdb_lattice::{LatticeType, Value};
use siphasher::sip::SipHasher13;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Store;
use crate::keyspace::Keyspace;

/// How the keyspaces from before `Store::enable_keyed_event_hash` hash a new event.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum RekeyingPhase {
    /// With XXH3.
    #[default]
    NotBegun,
    /// They accept none, because another origin may have logged the same event with XXH3. The replay after a loss
    /// uses XXH3 again.
    Draining,
    /// With SipHash. This store has every event that any origin has logged with XXH3.
    Finished,
}

impl Store {
    /// Makes the keyspaces that are added from now on use SipHash, except the destinations of moves from earlier ones.
    /// Every replica must call it at the same schema.
    pub fn enable_keyed_event_hash(&mut self) {
        self.first_keyed_index.get_or_insert(self.schema.get_keyspaces().len() as u32);
    }

    /// Stops new events in the earlier keyspaces until `SchemaChange::FinishRekeying`. Returns whether any has a tally.
    pub fn begin_rekeying(&mut self) -> bool {
        let has_unkeyed_tally = self.keyspaces.iter_resident().any(|keyspace| {
            !keyspace.is_retired()
                && self.has_unkeyed_events(keyspace)
                && keyspace.get_type().has_leaf(&|leaf| matches!(leaf, LatticeType::Tally { .. }))
        });
        if has_unkeyed_tally {
            self.rekeying_phase = RekeyingPhase::Draining;
        }
        has_unkeyed_tally
    }

    /// Whether the earlier keyspaces accept no new event at this replica.
    pub fn is_rekeying(&self) -> bool {
        self.rekeying_phase == RekeyingPhase::Draining
    }

    /// Whether they accept new events nonetheless, with XXH3.
    pub(crate) fn is_replaying_unkeyed_events(&self) -> bool {
        self.is_rekeying() && self.gate.is_rekeying_suspended()
    }

    #[inline(always)]
    pub(crate) fn has_unkeyed_events(&self, keyspace: &Keyspace) -> bool {
        let original_index = self.schema.get_original_keyspace(&keyspace.definition).index;
        self.first_keyed_index.is_none_or(|first_index| original_index < first_index)
    }

    /// Whether a tally of `keyspace` can have events under both hashes, so that only its whole value shows an event's hash.
    #[inline(always)]
    pub(crate) fn has_two_event_hashes(&self, keyspace: &Keyspace) -> bool {
        self.rekeying_phase != RekeyingPhase::NotBegun && self.has_unkeyed_events(keyspace)
    }

    /// Returns the hash of the event, unless `has_two_event_hashes`.
    #[inline(always)]
    pub(crate) fn hash_event_id(&self, keyspace: &Keyspace, event_id: &[u8]) -> u64 {
        match self.has_unkeyed_events(keyspace) {
            true => xxh3_64_with_seed(event_id, self.event_seed),
            false => self.compute_keyed_hash(event_id),
        }
    }

    /// Returns the hash of the event in `tally`, a whole value of `keyspace` at the path of the event.
    pub(crate) fn select_event_hash(&self, keyspace: &Keyspace, tally: &Value, event_id: &[u8]) -> u64 {
        let hash = self.hash_event_id(keyspace, event_id);
        let is_stored = matches!(tally, Value::Tally(tally) if tally.get_amount(hash).is_some_and(|amount| amount > 0));
        if self.has_two_event_hashes(keyspace) && !is_stored && !self.is_replaying_unkeyed_events() {
            self.compute_keyed_hash(event_id)
        } else {
            hash
        }
    }

    #[inline(always)]
    fn compute_keyed_hash(&self, event_id: &[u8]) -> u64 {
        SipHasher13::new_with_keys(self.event_seed, !self.event_seed).hash(event_id)
    }
}
