//! Cold files: immutable tables of records in the order of their name hashes.
//!
//! A cold file has the chunks of a checkpoint. It is divided into **partitions**, each with an equal range of hashes, whose
//! blocks of records are found through one page of the filter and one list of blocks. Only the index of those stays in
//! memory. A chunk that cannot be read or fails its checksum is an error, and never an absent record.

mod filter;
mod index;
mod lookup;
mod merger;
mod reader;
mod record;
mod writer;

use std::io;

pub use lookup::ColdLookup;
pub use merger::ColdMerger;
pub use reader::{BlockCursor, ColdFile};
pub use record::{ColdBlock, ColdRecord};
use serde::{Deserialize, Serialize};
pub use writer::{ColdLayout, ColdWriter};

use crate::FileSystem;
use crate::header::Magic;

const MAGIC: &Magic = b"LTCHCOLD";
pub const COLD_FILE_PREFIX: &str = "cold-";

/// What a checkpoint records of a cold file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ColdFileId {
    pub number: u64,
    /// Distinguishes the file from any other that has had its number.
    pub salt: u64,
    pub index_offset: u64,
}

#[derive(Debug, thiserror::Error)]
pub enum ColdError {
    #[error("{file_name} is damaged: {reason}")]
    Damaged { file_name: String, reason: String },
    #[error(transparent)]
    Io(#[from] io::Error),
}

fn build_damage_error(number: u64, reason: impl ToString) -> ColdError {
    ColdError::Damaged { file_name: format_file_name(number), reason: reason.to_string() }
}

pub(crate) fn format_file_name(number: u64) -> String {
    format!("{COLD_FILE_PREFIX}{number:016x}")
}

pub(crate) fn is_cold_file_name(name: &str) -> bool {
    let number = name.strip_prefix(COLD_FILE_PREFIX).and_then(|digits| u64::from_str_radix(digits, 16).ok());
    number.is_some_and(|number| format_file_name(number) == name)
}

/// Removes every complete or partial cold file whose number is not in `kept_numbers`.
pub fn remove_other_cold_files(file_system: &dyn FileSystem, kept_numbers: &[u64]) -> io::Result<()> {
    let kept_names = std::collections::BTreeSet::from_iter(kept_numbers.iter().copied().map(format_file_name));
    let mut names = file_system.list_files()?;
    names.retain(|name| name.starts_with(COLD_FILE_PREFIX) && !kept_names.contains(name));
    names.iter().try_for_each(|name| file_system.remove_file(name))
}
