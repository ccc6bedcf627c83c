//! The list of the files that a data directory must have, by which a start notices a deleted or truncated one.
//!
//! It is overwritten in place, so that files can be removed from a full disk. Without it, nothing is reported.

use std::collections::BTreeMap;
use std::io;

use crate::FileSystem;
use crate::header::{compute_checksum, read_u32};
use crate::label::LABEL_BYTES;

pub(crate) const NAME: &str = "manifest";

/// Returns the minimum size of each file, or nothing if the manifest is absent, torn or unreadable.
pub(crate) fn read_manifest(file_system: &dyn FileSystem) -> BTreeMap<String, u64> {
    let read_sizes = || -> Option<BTreeMap<_, _>> {
        let contents = file_system.open_file(NAME).ok()??.read_all().ok()?;
        let (header, remainder) = contents.get(LABEL_BYTES..)?.split_at_checked(8)?;
        let text = remainder.get(..read_u32(header, 4) as usize)?;
        (compute_checksum(0, text.len() as u64, &[text]) == read_u32(header, 0)).then_some(())?;
        let parse_line =
            |line: &str| line.split_once(' ').and_then(|(name, size)| Some((name.into(), size.parse().ok()?)));
        str::from_utf8(text).ok()?.lines().map(parse_line).collect()
    };
    read_sizes().unwrap_or_default()
}

/// On success, no power loss brings back an earlier manifest. One that cannot be written is removed instead.
pub(crate) fn write_manifest<'a>(
    file_system: &dyn FileSystem,
    label: &[u8],
    minimum_sizes: impl Iterator<Item = (&'a str, u64)>,
) -> io::Result<()> {
    let text: String = minimum_sizes.map(|(name, size)| format!("{name} {size}\n")).collect();
    let checksum = compute_checksum(0, text.len() as u64, &[text.as_bytes()]);
    let contents = [label, &checksum.to_le_bytes(), &(text.len() as u32).to_le_bytes(), text.as_bytes()].concat();
    let overwrite_file = || {
        let file = file_system.open_file(NAME)?.map_or_else(|| file_system.create_file(NAME), Ok)?;
        file.write_all_at(&contents, 0)?;
        file.sync_data()
    };
    overwrite_file().or_else(|_| file_system.remove_file(NAME).and_then(|()| file_system.sync_directory()))
}
