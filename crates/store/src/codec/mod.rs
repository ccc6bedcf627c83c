//! The byte formats of batch payloads and snapshot chunks.

pub mod chunk;
pub mod name;
pub mod number_block;
pub mod packing;
pub mod payload;
mod records;
pub mod sections;

/// A payload or chunk that is corrupt, or that does not match the schema. Part of it may have been joined.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct DecodeError(String);

impl DecodeError {
    #[cold]
    pub(crate) fn new(message: impl Into<String>) -> DecodeError {
        DecodeError(message.into())
    }
}
