//! The packed encoding of request items.

use bytes::Bytes;

use crate::{CommandError, Query, Update};

/// A validated sequence of updates.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PackedUpdates {
    bytes: Bytes,
    count: u32,
}

impl PackedUpdates {
    /// Validates the syntax and limits of every item in `bytes`.
    pub fn parse(_bytes: Bytes) -> Result<PackedUpdates, CommandError> {
        todo!()
    }

    pub fn as_bytes(&self) -> &Bytes {
        &self.bytes
    }

    pub fn get_count(&self) -> u32 {
        self.count
    }

    pub fn iter(&self) -> impl Iterator<Item = Update<'_>> {
        std::iter::from_fn(|| todo!())
    }
}

#[derive(Debug, Default)]
pub struct UpdatePacker {}

impl UpdatePacker {
    /// Appends `update`, or leaves the packer unchanged if `update` exceeds a limit.
    pub fn push(&mut self, _update: &Update<'_>) -> Result<(), CommandError> {
        todo!()
    }

    /// Returns the packed items and resets the packer.
    pub fn finish(&mut self) -> PackedUpdates {
        todo!()
    }
}

/// A validated sequence of queries.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PackedQueries {
    bytes: Bytes,
    count: u32,
}

impl PackedQueries {
    /// Validates the syntax and limits of every item in `bytes`.
    pub fn parse(_bytes: Bytes) -> Result<PackedQueries, CommandError> {
        todo!()
    }

    pub fn as_bytes(&self) -> &Bytes {
        &self.bytes
    }

    pub fn get_count(&self) -> u32 {
        self.count
    }

    pub fn iter(&self) -> impl Iterator<Item = Query<'_>> {
        std::iter::from_fn(|| todo!())
    }
}

#[derive(Debug, Default)]
pub struct QueryPacker {}

impl QueryPacker {
    /// Appends `query`, or leaves the packer unchanged if `query` exceeds a limit.
    pub fn push(&mut self, _query: &Query<'_>) -> Result<(), CommandError> {
        todo!()
    }

    /// Returns the packed items and resets the packer.
    pub fn finish(&mut self) -> PackedQueries {
        todo!()
    }
}
