//! The two hashes of a key's name.

use std::hash::{BuildHasher, Hasher, RandomState};

use foldhash::SharedSeed;
use foldhash::quality::FoldHasher;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::index::{Tag, compute_tag};

#[derive(Clone, Copy, Debug)]
pub struct HashedName<'a> {
    pub name: &'a [u8],
    /// Equal at all replicas. Its seed is public, so a client can choose any number of names with one value.
    pub hash: u64,
    /// Depends on a secret of this process. An index cannot separate names with equal tags.
    pub(super) tag: Tag,
}

/// Returns `HashedName::hash`.
#[inline(always)]
pub fn compute_public_hash(name: &[u8], public_seed: u64) -> u64 {
    xxh3_64_with_seed(name, public_seed)
}

#[derive(Clone)]
pub struct NameHasher {
    public_seed: u64,
    secret_seed: u64,
    expanded_secret_seed: SharedSeed,
}

impl NameHasher {
    /// The secret seed is random.
    pub fn new(public_seed: u64) -> NameHasher {
        NameHasher::with_seeds(public_seed, RandomState::new().hash_one(public_seed))
    }

    fn with_seeds(public_seed: u64, secret_seed: u64) -> NameHasher {
        NameHasher { public_seed, secret_seed, expanded_secret_seed: SharedSeed::from_u64(secret_seed) }
    }

    pub fn get_public_seed(&self) -> u64 {
        self.public_seed
    }

    pub fn set_secret_seed(&mut self, secret_seed: u64) {
        *self = NameHasher::with_seeds(self.public_seed, secret_seed);
    }

    #[inline(always)]
    pub fn hash_name<'a>(&self, name: &'a [u8]) -> HashedName<'a> {
        let mut tag_hasher = FoldHasher::with_seed(self.secret_seed, &self.expanded_secret_seed);
        tag_hasher.write(name);
        HashedName {
            name,
            hash: compute_public_hash(name, self.public_seed),
            tag: compute_tag(tag_hasher.finish() as u32),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    /// XXH3 multiplies bytes 8 to 15 of a name of 32 bytes by 0 if the name starts with this word plus the seed.
    const XXH3_FIRST_SECRET_WORD: u64 = 0xbe4b_a423_396c_feb8;

    #[test]
    fn names_with_equal_public_hashes_have_distinct_tags() {
        let hasher = NameHasher::with_seeds(11, 5);
        let names = Vec::from_iter((0..1000).map(|index| [XXH3_FIRST_SECRET_WORD + 11, index, 0, 0]));
        let keys = Vec::from_iter(names.iter().map(|words| hasher.hash_name(bytemuck::bytes_of(words))));
        assert_eq!(BTreeSet::from_iter(keys.iter().map(|key| key.hash)).len(), 1);
        assert_eq!(BTreeSet::from_iter(keys.iter().map(|key| key.tag)).len(), names.len());
    }

    #[test]
    fn secret_seed_changes_only_the_tag() {
        let [first, second] = [5, 6].map(|secret_seed| NameHasher::with_seeds(11, secret_seed).hash_name(b"ada"));
        assert_eq!(first.hash, second.hash);
        assert_ne!(first.tag, second.tag);
    }
}
