//! The keyspaces of a store, by index and by name.

use std::ops::{Deref, DerefMut};

use hashbrown::HashTable;
use latchdb_command::{CommandError, ErrorCode};
use latchdb_lattice::LatticeType;
use latchdb_schema::{Keyspace as Definition, SealState};

use super::{Keyspace, Target};
use crate::cold::{LoadRequests, QueuedLoadFlag};
use crate::store::build_key_error;
use crate::table::{Candidate, HashedName, NameHasher};

/// A built-in `slots(1)` keyspace whose values may be 1 MiB. Only privileged requests can name it.
pub const CATALOG_KEYSPACE: &str = "$catalog";
/// Starts the keys of that keyspace whose home is the spanning region. The keyspace's watermark does not apply to them.
pub const SPANNING_CATALOG_PREFIX: &str = "$catalog:spanning-";
pub const CATALOG_INDEX: u32 = 0;
const OUTDATED_SCHEMA_SUFFIX: &str = ", but this replica may lack a schema change";

/// The length and the first 8 bytes of a keyspace's name, which identify a short name without a string comparison.
#[derive(Clone, Copy, PartialEq, Eq)]
struct NamePrefix {
    length: usize,
    word: u64,
}

impl NamePrefix {
    fn new(name: &[u8]) -> NamePrefix {
        NamePrefix {
            length: name.len(),
            word: name.iter().take(8).rev().fold(0, |word, &byte| word << 8 | u64::from(byte)),
        }
    }

    /// Describes the part of `key` before its first colon.
    #[inline(always)]
    fn from_key(key: &[u8]) -> Option<NamePrefix> {
        const ONES: u64 = u64::MAX / 0xff;
        if let Some(&bytes) = key.first_chunk() {
            let word = u64::from_le_bytes(bytes);
            let difference = word ^ (ONES * u64::from(b':'));
            // The lowest set bit marks the first zero byte of `difference`.
            let colons = difference.wrapping_sub(ONES) & !difference & ONES << 7;
            if colons != 0 {
                let length = colons.trailing_zeros() as usize / 8;
                return Some(NamePrefix { length, word: word & ((1 << (8 * length)) - 1) });
            }
        }
        Some(NamePrefix::new(&key[..key.iter().position(|&byte| byte == b':')?]))
    }

    #[inline(always)]
    fn compute_hash(self) -> u64 {
        let product = (self.word ^ self.length as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        product ^ product >> 32
    }
}

pub struct Keyspaces {
    keyspaces: Vec<Keyspace>,
    indexes: HashTable<(NamePrefix, u32)>,
    /// The keyspaces that have not been retired and freed. Recurring work visits only these.
    resident_indexes: Vec<usize>,
    hasher: NameHasher,
    /// Whether no replica can have a newer schema.
    pub is_schema_current: bool,
    /// See `Store::set_proposed_races`.
    pub proposed_races: Vec<String>,
    /// The names of the keyspaces with `is_seal_requested`.
    pub requested_seals: Vec<String>,
    pub queued_load_flag: QueuedLoadFlag,
    /// The change count of the catalog keyspace and the number of keyspaces, when no keyspace had an unprocessed close.
    pub closes_checked_at: Option<(u64, usize)>,
}

/// Returns the permanent error that `Keyspaces::reject_unknown_name` has converted to `error`, if it has.
pub fn find_unknown_name_error(error: &CommandError) -> Option<CommandError> {
    let message = error.message.strip_suffix(OUTDATED_SCHEMA_SUFFIX).filter(|_| error.code == ErrorCode::Lagging)?;
    Some(CommandError::new_malformed(message.to_owned()))
}

impl Keyspaces {
    /// Creates the catalog keyspace.
    pub fn new(hash_seed: u64) -> Keyspaces {
        let mut keyspaces = Keyspaces {
            keyspaces: Vec::new(),
            indexes: HashTable::new(),
            resident_indexes: Vec::new(),
            hasher: NameHasher::new(hash_seed),
            is_schema_current: true,
            proposed_races: Vec::new(),
            requested_seals: Vec::new(),
            queued_load_flag: QueuedLoadFlag::default(),
            closes_checked_at: None,
        };
        keyspaces.add_keyspace(Definition {
            // The catalog is not part of the schema.
            index: u32::MAX,
            name: CATALOG_KEYSPACE.to_owned(),
            lattice_type: LatticeType::Slots { slot_count: 1 },
            is_sealable: true,
            home_region: None,
            progress_cap: None,
            progress_top: None,
            progress_above: None,
            requires_seal: false,
            max_amount: None,
            hash_tag: None,
            seal_state: SealState::Open,
            closes_at: None,
            seal_after: None,
            is_retiring: false,
            is_retired: false,
            moved_to: None,
            moved_from: None,
            trigger_indexes: Vec::new(),
            is_derived: false,
            is_ranked: false,
            has_rules: false,
            rule_writes: Default::default(),
        });
        keyspaces
    }

    pub fn add_keyspace(&mut self, definition: Definition) {
        let (prefix, index) = (NamePrefix::new(definition.name.as_bytes()), self.keyspaces.len() as u32);
        self.indexes.insert_unique(prefix.compute_hash(), (prefix, index), |(prefix, _)| prefix.compute_hash());
        let mut keyspace = Keyspace::new(index, definition);
        keyspace.cold.requests = LoadRequests::new(self.queued_load_flag.clone()).into();
        keyspace.cold.name_seed = self.hasher.get_public_seed();
        self.keyspaces.push(keyspace);
        self.resident_indexes.push(index as usize);
    }

    pub fn get_resident_indexes(&self) -> &[usize] {
        &self.resident_indexes
    }

    pub fn iter_resident(&self) -> impl Iterator<Item = &Keyspace> {
        self.resident_indexes.iter().map(|&index| &self.keyspaces[index])
    }

    pub fn iter_with_cold_files(&self) -> impl Iterator<Item = &Keyspace> {
        self.iter_resident().filter(|keyspace| keyspace.cold.has_files() && !keyspace.is_retired())
    }

    pub fn modify_resident(&mut self, modify_keyspace: impl FnMut(&mut Keyspace)) {
        self.modify_resident_from(0, modify_keyspace);
    }

    pub fn modify_resident_from(&mut self, first_index: usize, mut modify_keyspace: impl FnMut(&mut Keyspace)) {
        let start = self.resident_indexes.partition_point(|&index| index < first_index);
        self.resident_indexes[start..].iter().for_each(|&index| modify_keyspace(&mut self.keyspaces[index]));
    }

    /// Replaces a retired keyspace with one that has only its definition, and returns it.
    pub fn evict_keyspace(&mut self, index: usize) -> Keyspace {
        self.resident_indexes.retain(|&other| other != index);
        let keyspace = &mut self.keyspaces[index];
        let empty = Keyspace::new(keyspace.index, keyspace.definition.clone());
        std::mem::replace(keyspace, Keyspace { retirement_epoch: keyspace.retirement_epoch, ..empty })
    }

    /// Converts an index of the schema, which does not count the catalog.
    pub fn convert_schema_index(schema_index: u32) -> usize {
        schema_index as usize + 1
    }

    pub fn get_hasher(&self) -> &NameHasher {
        &self.hasher
    }

    /// # Panics
    /// If a keyspace has a key.
    pub fn set_index_seed(&mut self, index_seed: u64) {
        assert!(self.keyspaces.iter().all(|keyspace| keyspace.table.get_key_count() == 0), "a keyspace has a key");
        self.hasher.set_secret_seed(index_seed);
    }

    #[inline(always)]
    pub fn hash_name<'a>(&self, name: &'a [u8]) -> HashedName<'a> {
        self.hasher.hash_name(name)
    }

    #[inline(always)]
    pub fn locate_name<'a>(&self, keyspace_index: u32, name: &'a [u8]) -> Target<'a> {
        Target { keyspace_index, key: self.hash_name(name), candidate: Candidate::NONE }
    }

    /// Splits `key` and calls [`locate_name`](Keyspaces::locate_name). [`reject_key`](Keyspaces::reject_key) explains
    /// a result of `None`.
    #[inline(always)]
    pub fn locate_key<'a>(&self, key: &'a [u8], is_privileged: bool) -> Option<Target<'a>> {
        self.split_valid_key(key, is_privileged).map(|(keyspace, name)| self.locate_name(keyspace.index, name))
    }

    /// Accepts the same keys as [`locate_key`](Keyspaces::locate_key), and hashes no name.
    #[inline(always)]
    pub fn split_valid_key<'a>(&self, key: &'a [u8], is_privileged: bool) -> Option<(&Keyspace, &'a [u8])> {
        self.split_key(key, is_privileged).filter(|(keyspace, name)| {
            !name.is_empty() && !keyspace.is_retired() && keyspace.definition.accepts_key(name)
        })
    }

    #[inline(always)]
    pub fn split_key<'a>(&self, key: &'a [u8], is_privileged: bool) -> Option<(&Keyspace, &'a [u8])> {
        let prefix = NamePrefix::from_key(key)?;
        let &(_, index) = self.indexes.find(prefix.compute_hash(), |&(other, index)| {
            other == prefix
                && (prefix.length <= 8 || key.starts_with(self.keyspaces[index as usize].definition.name.as_bytes()))
        })?;
        (index != CATALOG_INDEX || is_privileged).then(|| (&self.keyspaces[index as usize], &key[prefix.length + 1..]))
    }

    /// Makes `error`, which says that the schema lacks a name, transient if a newer schema may have that name.
    #[cold]
    pub fn reject_unknown_name(&self, error: CommandError) -> CommandError {
        if self.is_schema_current {
            return error;
        }
        CommandError::new(ErrorCode::Lagging, format!("{}{OUTDATED_SCHEMA_SUFFIX}", error.message))
    }

    #[cold]
    pub fn reject_key(&self, key: &[u8], is_privileged: bool) -> CommandError {
        let problem = match self.split_key(key, is_privileged) {
            Some((keyspace, _)) => {
                match (keyspace.check_not_retired(), keyspace.definition.describe_missing_tag(key)) {
                    (Err(error), _) => return error,
                    (_, Some(problem)) => return build_key_error(ErrorCode::Malformed, key, &problem),
                    _ => "has an empty name: expected keyspace:name",
                }
            }
            None if key.contains(&b':') => {
                return self.reject_unknown_name(build_key_error(
                    ErrorCode::Malformed,
                    key,
                    "is not in a keyspace of the schema",
                ));
            }
            None => "has no keyspace: expected keyspace:name",
        };
        build_key_error(ErrorCode::Malformed, key, problem)
    }
}

impl Deref for Keyspaces {
    type Target = [Keyspace];

    #[inline(always)]
    fn deref(&self) -> &[Keyspace] {
        &self.keyspaces
    }
}

impl DerefMut for Keyspaces {
    #[inline(always)]
    fn deref_mut(&mut self) -> &mut [Keyspace] {
        &mut self.keyspaces
    }
}
