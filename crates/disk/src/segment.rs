//! The records of one log segment: encoding, and scanning past damage.
//!
//! Every record states how much of the segment was synced when it was written. Unreadable bytes below that length are
//! corruption. Unreadable bytes above it are a torn write, or space that was never used.

use std::io;
use std::ops::Range;

use bytes::Bytes;

use crate::header::{HEADER_BYTES, Magic, compute_checksum, decode_header, encode_header, read_u32, read_u64};

pub(crate) const MAGIC: &Magic = b"LTCH_LOG";

/// The maximum size of `LogRecord::payload`.
pub const MAX_PAYLOAD_BYTES: usize = 1 << 30;

pub(crate) const RECORD_HEADER_BYTES: usize = 36;

/// Records start at multiples of this, which shortens the search for the next record after damage.
const ALIGNMENT: usize = 4;

/// The payload length of a sync marker, which carries only a synced length.
const MARKER_LENGTH: u32 = u32::MAX;

/// One log record. `stream` and `sequence` decide when its segment can be deleted.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LogRecord {
    pub stream: u64,
    pub sequence: u64,
    pub payload: Bytes,
}

pub(crate) fn get_encoded_size(payload_length: usize) -> usize {
    RECORD_HEADER_BYTES + payload_length.next_multiple_of(ALIGNMENT)
}

/// The first field of every record. It is never zero, and a client cannot predict it.
fn get_tag(salt: u64) -> u32 {
    (salt >> 32) as u32 | 1
}

/// Appends `record`, or a sync marker for `None`, to `buffer`. The buffer will be written at offset `synced_length`.
pub(crate) fn encode_record(buffer: &mut Vec<u8>, salt: u64, synced_length: u64, record: Option<&LogRecord>) {
    let start = buffer.len();
    buffer.extend(get_tag(salt).to_le_bytes());
    buffer.extend([0; 4]);
    buffer.extend(record.map_or(MARKER_LENGTH, |record| record.payload.len() as u32).to_le_bytes());
    buffer.extend(synced_length.to_le_bytes());
    buffer.extend(record.map_or(0, |record| record.stream).to_le_bytes());
    buffer.extend(record.map_or(0, |record| record.sequence).to_le_bytes());
    buffer.extend_from_slice(record.map_or(&[], |record| &record.payload));
    buffer.resize(buffer.len().next_multiple_of(ALIGNMENT), 0);
    let checksum = compute_checksum(salt, synced_length + start as u64, &[&buffer[start + 8..]]);
    buffer[start + 4..start + 8].copy_from_slice(&checksum.to_le_bytes());
}

/// Returns a whole segment with `records`. It must be synced before it gets its name, because its marker says so.
pub(crate) fn encode_segment(salt: u64, records: &[LogRecord]) -> Vec<u8> {
    let (mut body, mut marker) = (Vec::new(), Vec::new());
    records.iter().for_each(|record| encode_record(&mut body, salt, HEADER_BYTES as u64, Some(record)));
    encode_record(&mut marker, salt, (HEADER_BYTES + body.len()) as u64, None);
    [encode_header(MAGIC, salt), body, marker].concat()
}

struct DecodedRecord {
    encoded_size: usize,
    synced_length: u64,
    /// `None` for a sync marker.
    record: Option<LogRecord>,
}

fn decode_record(contents: &[u8], salt: u64, offset: usize) -> Option<DecodedRecord> {
    let header = contents.get(offset..offset + RECORD_HEADER_BYTES)?;
    if read_u32(header, 0) != get_tag(salt) {
        return None;
    }
    let payload_length = Some(read_u32(header, 8)).filter(|&length| length != MARKER_LENGTH);
    let encoded = contents.get(offset..offset + get_encoded_size(payload_length.unwrap_or(0) as usize))?;
    (compute_checksum(salt, offset as u64, &[&encoded[8..]]) == read_u32(header, 4)).then(|| DecodedRecord {
        encoded_size: encoded.len(),
        synced_length: read_u64(header, 12),
        record: payload_length.map(|length| LogRecord {
            stream: read_u64(header, 20),
            sequence: read_u64(header, 28),
            // A copy, so that a retained record does not keep the whole segment in memory.
            payload: Bytes::copy_from_slice(&encoded[RECORD_HEADER_BYTES..][..length as usize]),
        }),
    })
}

/// Passes every intact record to `visit`, and returns the corrupt byte ranges.
pub(crate) fn scan_segment(
    name: &str,
    contents: &[u8],
    mut visit: impl FnMut(LogRecord),
) -> io::Result<Vec<Range<usize>>> {
    let Some(salt) = decode_header(MAGIC, name, contents)? else {
        return Ok(std::iter::once(0..contents.len()).collect());
    };
    let mut gaps = Vec::new();
    let mut synced_length = 0;
    let mut previous_end = HEADER_BYTES;
    let mut offset = HEADER_BYTES;
    while offset < contents.len() {
        let Some(decoded) = decode_record(contents, salt, offset) else {
            offset += ALIGNMENT;
            continue;
        };
        if offset > previous_end {
            gaps.push(previous_end..offset);
        }
        synced_length = decoded.synced_length.max(synced_length);
        offset += decoded.encoded_size;
        previous_end = offset;
        decoded.record.into_iter().for_each(&mut visit);
    }
    gaps.retain(|gap| (gap.start as u64) < synced_length);
    Ok(gaps)
}
