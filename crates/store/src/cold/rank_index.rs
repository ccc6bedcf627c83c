//! The **rank index** of a large map of numbers that is closed: auxiliary records from which its queries are answered.
//!
//! | Record | Payload |
//! |---|---|
//! | Directory | The header of the cell, the member count, the mean length of a member, and the second score |
//! | Bucket | The members of one range of hashes, each with its index in rank order and its score |
//! | Page | `PAGE_LENGTH` members in rank order, each with its score |
//!
//! The index is derived from the record of its key. Every flush that changes that record replaces or empties the directory.

use latchdb_encoding::{Reader, put_bytes, put_signed, put_varint};
use latchdb_lattice::{LatticeType, RankingBuilder};
use xxhash_rust::xxh3::xxh3_64;

use super::auxiliary::{AuxiliaryKey, AuxiliaryKind};
use crate::keyspace::cell::Cell;

const BUCKET_LENGTH: usize = 128;
pub const PAGE_LENGTH: usize = 256;

/// Identifies a record within the index of one key.
pub type RankBlockId = (AuxiliaryKind, usize);

pub const DIRECTORY_ID: RankBlockId = (AuxiliaryKind::RankDirectory, 0);

pub fn build_block_key(name_seed: u64, key_name: &[u8], (kind, index): RankBlockId) -> AuxiliaryKey {
    AuxiliaryKey::new(name_seed, key_name, kind, &(index as u64).to_le_bytes())
}

/// Returns the type of the members, if `lattice_type` is a map of numbers.
#[inline(always)]
pub fn find_score_type(lattice_type: &LatticeType) -> Option<&LatticeType> {
    match lattice_type {
        LatticeType::Map(element) if element.is_numeric() => Some(element),
        _ => None,
    }
}

pub struct RankDirectory {
    /// It has only the close timestamp.
    pub cell: Cell,
    pub member_count: usize,
    pub mean_member_bytes: usize,
    pub second_score: i64,
}

impl RankDirectory {
    /// Returns `None` for the empty payload of an outdated index.
    pub fn decode(payload: &[u8]) -> Option<RankDirectory> {
        let (mut reader, mut cell) = (Reader::new(payload), Cell::default());
        cell.close_at(Cell::read_header(&mut reader)?);
        let (member_count, mean_member_bytes) = (reader.read_varint()? as usize, reader.read_varint()? as usize);
        Some(RankDirectory { cell, member_count, mean_member_bytes, second_score: reader.read_signed()? })
    }

    pub fn find_bucket(&self, member: &[u8]) -> RankBlockId {
        (AuxiliaryKind::RankBucket, compute_bucket_index(member, self.member_count))
    }
}

fn compute_bucket_index(member: &[u8], member_count: usize) -> usize {
    ((u128::from(xxh3_64(member)) * member_count.div_ceil(BUCKET_LENGTH) as u128) >> 64) as usize
}

/// Returns the payloads of the index of `cell`, which has at least two members.
pub fn encode_rank_index(cell: &Cell, lattice_type: &LatticeType) -> Vec<(RankBlockId, Vec<u8>)> {
    let (ranking, member_count) =
        (RankingBuilder::new(cell.value.clone(), lattice_type).finish(), cell.value.count_members());
    let mut buckets = vec![Vec::new(); member_count.div_ceil(BUCKET_LENGTH)];
    let (mut pages, mut member_bytes) = (vec![Vec::new(); member_count.div_ceil(PAGE_LENGTH)], 0);
    for (index, (member, score)) in ranking.iter_from(0).enumerate() {
        let (bucket, page) =
            (&mut buckets[compute_bucket_index(member, member_count)], &mut pages[index / PAGE_LENGTH]);
        put_bytes(bucket, member);
        put_varint(bucket, index as u64);
        put_signed(bucket, score);
        put_bytes(page, member);
        put_signed(page, score);
        member_bytes += member.len();
    }
    let mut directory = Vec::new();
    Cell::put_header(cell.get_close_timestamp(), &mut directory);
    put_varint(&mut directory, member_count as u64);
    put_varint(&mut directory, member_bytes.div_ceil(member_count) as u64);
    put_signed(&mut directory, ranking.iter_from(1).next().expect("the map has two members").1);
    let number_blocks = |kind, blocks: Vec<Vec<u8>>| (0..).map(move |index| (kind, index)).zip(blocks);
    let blocks = number_blocks(AuxiliaryKind::RankBucket, buckets).chain(number_blocks(AuxiliaryKind::RankPage, pages));
    blocks.chain([(DIRECTORY_ID, directory)]).collect()
}

/// Returns the index and the score of `member`, if `bucket` has it. The outer result is `None` if `bucket` is malformed.
pub fn search_bucket(bucket: &[u8], member: &[u8]) -> Option<Option<(u64, i64)>> {
    let mut reader = Reader::new(bucket);
    while !reader.is_empty() {
        let (other, index, score) = (reader.read_bytes()?, reader.read_varint()?, reader.read_signed()?);
        if other == member {
            return Some(Some((index, score)));
        }
    }
    Some(None)
}

/// Returns `None` if `page` is malformed.
pub fn decode_page(page: &[u8]) -> Option<Vec<(&[u8], i64)>> {
    let (mut reader, mut entries) = (Reader::new(page), Vec::with_capacity(PAGE_LENGTH));
    while !reader.is_empty() {
        entries.push((reader.read_bytes()?, reader.read_signed()?));
    }
    Some(entries)
}
