//! The header that starts every file, and the checksum that binds a record to its file and offset.

use std::io;

/// The format that this release writes. The header layout is the same in every version.
pub const FORMAT_VERSION: u32 = 1;

const COPY_BYTES: usize = 24;

/// The header is stored twice, because losing the salt would lose every record of the file.
pub(crate) const HEADER_BYTES: usize = 2 * COPY_BYTES;

pub(crate) type Magic = [u8; 8];

pub(crate) fn encode_header(magic: &Magic, salt: u64) -> Vec<u8> {
    let mut copy = [&magic[..], &salt.to_le_bytes(), &FORMAT_VERSION.to_le_bytes()].concat();
    copy.extend(crc32fast::hash(&copy).to_le_bytes());
    copy.repeat(2)
}

/// Returns the salt, or `None` if both copies are corrupt. Fails if the file has another format version.
pub(crate) fn decode_header(magic: &Magic, name: &str, contents: &[u8]) -> io::Result<Option<u64>> {
    let is_intact = |copy: &&[u8]| copy.starts_with(magic) && crc32fast::hash(&copy[..20]) == read_u32(copy, 20);
    let Some(copy) = contents.get(..HEADER_BYTES).and_then(|header| header.chunks(COPY_BYTES).find(is_intact)) else {
        return Ok(None);
    };
    match read_u32(copy, 16) {
        FORMAT_VERSION => Ok(Some(read_u64(copy, 8))),
        version => Err(io::Error::new(
            io::ErrorKind::Unsupported,
            format!("file {name:?} has format version {version}, but this release reads version {FORMAT_VERSION}"),
        )),
    }
}

/// A record that is copied to another file or offset, or left over in a recycled file, fails this checksum.
pub(crate) fn compute_checksum(salt: u64, offset: u64, parts: &[&[u8]]) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&salt.to_le_bytes());
    hasher.update(&offset.to_le_bytes());
    parts.iter().for_each(|part| hasher.update(part));
    hasher.finalize()
}

pub(crate) fn read_u32(bytes: &[u8], offset: usize) -> u32 {
    u32::from_le_bytes(*bytes[offset..].first_chunk().expect("the caller checks the length"))
}

pub(crate) fn read_u64(bytes: &[u8], offset: usize) -> u64 {
    u64::from_le_bytes(*bytes[offset..].first_chunk().expect("the caller checks the length"))
}
