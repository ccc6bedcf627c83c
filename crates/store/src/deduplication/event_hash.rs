//! The 64-bit hash under which a tally stores an event ID.
//!
//! Some pairs of IDs have equal XXH3 hashes under many seeds, so a client can find a collision without knowing the seed.
//! New keyspaces therefore use SipHash. An older one keeps XXH3, since a redelivered event must get its stored hash.

use siphasher::sip::SipHasher13;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Store;
use crate::keyspace::Keyspace;

impl Store {
    /// Makes the keyspaces that are added from now on use SipHash, except the destinations of moves from earlier ones.
    /// Every replica must call it at the same schema.
    pub fn enable_keyed_event_hash(&mut self) {
        self.first_keyed_index.get_or_insert(self.schema.get_keyspaces().len() as u32);
    }

    #[inline(always)]
    pub(crate) fn hash_event_id(&self, keyspace: &Keyspace, event_id: &[u8]) -> u64 {
        let original_index = self.schema.get_original_keyspace(&keyspace.definition).index;
        if self.first_keyed_index.is_some_and(|first_index| original_index >= first_index) {
            SipHasher13::new_with_keys(self.event_seed, !self.event_seed).hash(event_id)
        } else {
            xxh3_64_with_seed(event_id, self.event_seed)
        }
    }
}
