//! Small checksummed files that are replaced as a whole, such as the identity of a data directory.

use std::io;

use crate::FileSystem;
use crate::file_system::replace_file;
use crate::header::{HEADER_BYTES, Magic, compute_checksum, decode_header, encode_header, read_u32};

pub(crate) const MAGIC: &Magic = b"LTCHFILE";

/// Durably replaces the file `name`. A crash leaves the old or the new contents.
pub fn write_small_file(file_system: &dyn FileSystem, name: &str, contents: &[u8]) -> io::Result<()> {
    let salt = file_system.generate_salt();
    let checksum = compute_checksum(salt, contents.len() as u64, &[contents]);
    let bytes = [&encode_header(MAGIC, salt), &checksum.to_le_bytes()[..], contents].concat();
    replace_file(file_system, &format!("{name}.partial"), name, &bytes)
}

/// Returns `None` if the file does not exist. The error kind is `InvalidData` if it is corrupt, and `Unsupported` if it
/// has another format version.
pub fn read_small_file(file_system: &dyn FileSystem, name: &str) -> io::Result<Option<Vec<u8>>> {
    let Some(file) = file_system.open_file(name)? else { return Ok(None) };
    let bytes = file.read_all()?;
    match (decode_header(MAGIC, name, &bytes)?, bytes.get(HEADER_BYTES + 4..)) {
        (Some(salt), Some(contents))
            if compute_checksum(salt, contents.len() as u64, &[contents]) == read_u32(&bytes, HEADER_BYTES) =>
        {
            Ok(Some(contents.to_vec()))
        }
        _ => Err(io::Error::new(io::ErrorKind::InvalidData, format!("file {name:?} is corrupt: checksum mismatch"))),
    }
}
