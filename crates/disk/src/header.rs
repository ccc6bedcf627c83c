//! The header that starts the contents of every file, and the checksum that binds a record to its file and offset.

use std::io;

/// The version of the layouts that follow a header. Storage version 2 adds a label before them, and changes none.
pub(crate) const LAYOUT_VERSION: u32 = 1;

const COPY_BYTES: usize = 24;

/// The header is stored twice, because losing the salt would lose every record of the file.
pub(crate) const HEADER_BYTES: usize = 2 * COPY_BYTES;

pub(crate) type Magic = [u8; 8];

/// Its encoding is the same in every version.
pub(crate) struct Header {
    pub magic: Magic,
    pub salt: u64,
    pub version: u32,
}

impl Header {
    pub fn encode(&self) -> Vec<u8> {
        let mut copy = [&self.magic[..], &self.salt.to_le_bytes(), &self.version.to_le_bytes()].concat();
        copy.extend(crc32fast::hash(&copy).to_le_bytes());
        copy.repeat(2)
    }

    /// Returns `None` if both copies are corrupt.
    pub fn decode(contents: &[u8]) -> Option<Header> {
        let is_intact = |copy: &&[u8]| crc32fast::hash(&copy[..20]) == read_u32(copy, 20);
        let copy = contents.get(..HEADER_BYTES)?.chunks(COPY_BYTES).find(is_intact)?;
        Some(Header { magic: *copy.first_chunk()?, salt: read_u64(copy, 8), version: read_u32(copy, 16) })
    }
}

pub(crate) fn encode_header(magic: &Magic, salt: u64) -> Vec<u8> {
    Header { magic: *magic, salt, version: LAYOUT_VERSION }.encode()
}

/// Returns the salt, or `None` if the header is corrupt or has another magic. Fails if it has another version.
pub(crate) fn decode_header(magic: &Magic, name: &str, contents: &[u8]) -> io::Result<Option<u64>> {
    match Header::decode(contents).filter(|header| header.magic == *magic) {
        Some(Header { version, .. }) if version != LAYOUT_VERSION => {
            Err(build_version_error(name, version, LAYOUT_VERSION))
        }
        header => Ok(header.map(|header| header.salt)),
    }
}

pub(crate) fn build_version_error(name: &str, version: u32, expected: u32) -> io::Error {
    let message = format!("file {name:?} has format version {version}, but this release reads version {expected}");
    io::Error::new(io::ErrorKind::Unsupported, message)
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
