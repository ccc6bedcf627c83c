//! **Auxiliary records** hold the parts of a large key, so that a request reads a few blocks. See `journal/large-cold-values.md`.
//!
//! They share the files of their keyspace. The name of one is the length-prefixed name of its key, its kind and a suffix.

use latchdb_disk::{ColdError, ColdLookup, ColdRecord};
use latchdb_encoding::{Reader, put_bytes};
use xxhash_rust::xxh3::xxh3_64;

use super::Record;
use crate::table::compute_public_hash;

/// Starts the body. The body of a key starts with a varint, which never ends with a second byte of 0.
const BODY_PREFIX: [u8; 2] = [0x80, 0];

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum AuxiliaryKind {
    /// The tally of one member of a split map. The suffix is the member.
    Member = 0,
    /// The three kinds of `rank_index`. The suffix is the index of the block.
    RankDirectory = 1,
    RankBucket = 2,
    RankPage = 3,
}

/// Compares like `ColdRecord::get_key`.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct AuxiliaryKey {
    pub hash: u64,
    pub name: Vec<u8>,
}

impl AuxiliaryKey {
    /// The hashes of the members of one key rise in the order of their map, so a pass over it reads no block twice.
    pub fn new(name_seed: u64, key_name: &[u8], kind: AuxiliaryKind, suffix: &[u8]) -> AuxiliaryKey {
        let mut name = Vec::with_capacity(key_name.len() + suffix.len() + 3);
        put_bytes(&mut name, key_name);
        name.push(kind as u8);
        let hash = compute_public_hash(&name, name_seed).wrapping_add(xxh3_64(suffix));
        name.extend_from_slice(suffix);
        // A client can create a key with this name.
        AuxiliaryKey { hash: hash ^ u64::from(hash == compute_public_hash(&name, name_seed)), name }
    }

    /// Returns the newest record, without its name.
    pub fn find_record(&self, lookup: &mut ColdLookup<'_>) -> Result<Option<Record>, ColdError> {
        let convert_record = |record: ColdRecord<'_>| {
            let payload = record.body.strip_prefix(&BODY_PREFIX)?.to_vec();
            Some(Record { name: Vec::new(), stamp: record.stamp, group_indexes: Vec::new(), payload })
        };
        Ok(lookup.find_record(self.hash, &self.name)?.and_then(convert_record))
    }

    /// Returns the payload of the newest record.
    pub fn find_payload<'a>(&self, lookup: &'a mut ColdLookup<'_>) -> Result<Option<&'a [u8]>, ColdError> {
        Ok(lookup.find_record(self.hash, &self.name)?.and_then(|record| record.body.strip_prefix(&BODY_PREFIX)))
    }
}

pub fn encode_auxiliary_body(payload: &[u8]) -> Vec<u8> {
    [&BODY_PREFIX, payload].concat()
}

pub struct AuxiliaryRecord<'a> {
    pub key_name: &'a [u8],
    /// `None` unless the kind is `Member`.
    pub member: Option<&'a [u8]>,
    pub payload: &'a [u8],
}

impl<'a> AuxiliaryRecord<'a> {
    /// Returns `None` for the record of a key.
    pub fn decode(record: ColdRecord<'a>) -> Option<AuxiliaryRecord<'a>> {
        let (payload, mut name) = (record.body.strip_prefix(&BODY_PREFIX)?, Reader::new(record.name));
        let key_name = name.read_bytes()?;
        let is_member = name.read_byte()? == AuxiliaryKind::Member as u8;
        Some(AuxiliaryRecord { key_name, member: is_member.then(|| name.get_remainder()), payload })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_key_has_the_hash_and_the_name_of_an_auxiliary_record() {
        for kind in [AuxiliaryKind::Member, AuxiliaryKind::RankDirectory] {
            for suffix in [&b""[..], b"ada"] {
                let key = AuxiliaryKey::new(7, b"season-1", kind, suffix);
                assert_ne!(key.hash, compute_public_hash(&key.name, 7));
            }
        }
    }
}
