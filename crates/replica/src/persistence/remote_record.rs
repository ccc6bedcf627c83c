//! Frames the records of the files that hold entries and state deltas of other regions.

use latchdb_command::ClusterId;
use latchdb_disk::File;
use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::wire::encoding::encode_with_prefix;

/// The length and the checksum of a record.
const HEADER_BYTES: usize = 16;

pub(super) fn format_file_name(prefix: &str, number: u64) -> String {
    format!("{prefix}{number:012}")
}

/// Returns the numbers of the `names` that `format_file_name` yields for `prefix`.
pub(super) fn parse_file_numbers(prefix: &str, names: &[String]) -> Vec<u64> {
    let parse_name = |name: &String| {
        name.strip_prefix(prefix)?.parse().ok().filter(|&number| format_file_name(prefix, number) == *name)
    };
    names.iter().filter_map(parse_name).collect()
}

/// The seed rejects the files of another cluster.
pub(super) fn encode_record(record: &impl Serialize, cluster_id: ClusterId) -> Vec<u8> {
    let mut encoded = encode_with_prefix(&[0; HEADER_BYTES], record);
    let (header, payload) = encoded.split_at_mut(HEADER_BYTES);
    let fields = [payload.len() as u64, xxh3_64_with_seed(payload, cluster_id.0)].map(u64::to_le_bytes);
    header.copy_from_slice(fields.as_flattened());
    encoded
}

/// Returns the record at `offset`, and advances that. Returns `None` at the end of the intact records.
pub(super) fn read_record<T: DeserializeOwned>(file: &dyn File, offset: &mut u64, cluster_id: ClusterId) -> Option<T> {
    let mut header = [[0; HEADER_BYTES / 2]; 2];
    file.read_exact_at(header.as_flattened_mut(), *offset).ok()?;
    let [length, checksum] = header.map(u64::from_le_bytes);
    let start = *offset + HEADER_BYTES as u64;
    let mut payload = (length <= file.get_size().ok()?.saturating_sub(start)).then(|| vec![0; length as usize])?;
    file.read_exact_at(&mut payload, start).ok()?;
    *offset = start + length;
    (xxh3_64_with_seed(&payload, cluster_id.0) == checksum).then(|| postcard::from_bytes(&payload).ok())?
}
