//! The parity with which a cold file repairs a damaged sector by itself. `journal/block-repair.md` has the alternatives.
//!
//! The file is a sequence of **segments** of about 1 MiB. Each consists of whole chunks, and is followed by a parity record.
//! Both start at a sector of the disk, so that no sector has data and its own parity.
//!
//! | Bytes of a record | Contents |
//! |---|---|
//! | 8 | `PARITY_MARKER` |
//! | 4 | The checksum of the next two rows |
//! | 8 | The offset of the segment |
//! | 4 for each sector | Its CRC-32 |
//! | A sector for each lane | The XOR of the sectors whose index, modulo the number of lanes, is that of the lane |

use std::io;
use std::ops::Range;

use crate::header::{compute_checksum, read_u32, read_u64};
use crate::{File, LABEL_BYTES, MAX_CHUNK_BYTES};

pub const PARITY_MARKER: &[u8; 8] = b"LTCHPRTY";
const CHECKSUM_OFFSET: usize = PARITY_MARKER.len();
const START_OFFSET: usize = CHECKSUM_OFFSET + size_of::<u32>();
const HEADER_BYTES: usize = START_OFFSET + size_of::<u64>();

const SECTOR_BYTES: u64 = 4096;
/// One sector of each lane can be restored. A whole block spans at most three.
const MAX_LANE_COUNT: usize = 4;
/// A short segment has fewer lanes.
const SECTORS_PER_LANE: usize = 16;
const MAX_SEGMENT_BYTES: u64 = 2 * MAX_CHUNK_BYTES as u64;

/// Returns the first offset from `offset` on at which a sector starts. Offsets do not count the label of the file.
fn align_to_sector(offset: u64) -> u64 {
    (offset + LABEL_BYTES as u64).next_multiple_of(SECTOR_BYTES) - LABEL_BYTES as u64
}

fn list_sectors(segment: &Range<u64>) -> Vec<Range<u64>> {
    let starts = std::iter::successors(Some(segment.start), |start| Some(align_to_sector(start + 1)));
    starts.take_while(|&start| start < segment.end).map(|start| start..align_to_sector(start + 1)).collect()
}

fn count_lanes(sector_count: usize) -> usize {
    sector_count.div_ceil(SECTORS_PER_LANE).min(MAX_LANE_COUNT)
}

fn xor_into(destination: &mut [u8], source: &[u8]) {
    destination.iter_mut().zip(source).for_each(|(byte, other)| *byte ^= other);
}

/// Pads `segment`, which will be written at the offset `start`, and appends its record. Unless it `is_last`, the result ends
/// with a sector.
pub(crate) fn append_parity(segment: &mut Vec<u8>, salt: u64, start: u64, is_last: bool) {
    let pad_to_sector = |bytes: &mut Vec<u8>| {
        bytes.resize((align_to_sector(start + bytes.len() as u64) - start) as usize, 0);
    };
    let data_bytes = segment.len();
    pad_to_sector(segment);
    let end = start + segment.len() as u64;
    let (sectors, mut fields) = (list_sectors(&(start..end)), start.to_le_bytes().to_vec());
    let mut lanes = vec![[0; SECTOR_BYTES as usize]; count_lanes(sectors.len())];
    for (index, sector) in sectors.iter().enumerate() {
        let bytes = &segment[(sector.start - start) as usize..(sector.end - start) as usize];
        fields.extend(crc32fast::hash(bytes).to_le_bytes());
        xor_into(&mut lanes[index % count_lanes(sectors.len())], bytes);
    }
    segment.extend(PARITY_MARKER);
    segment.extend(compute_checksum(salt, end, &[&fields]).to_le_bytes());
    segment.extend(fields);
    // The rest of the only lane of a short segment is zero.
    segment.extend(lanes.as_flattened().iter().take(data_bytes));
    if !is_last {
        pad_to_sector(segment);
    }
}

/// Returns `None` if the range is permanently unreadable. Any other error is an outage, which proves no damage.
fn read_range(file: &dyn File, offset: u64, length: usize) -> io::Result<Option<Vec<u8>>> {
    let mut bytes = vec![0; length];
    match file.read_exact_at(&mut bytes, offset) {
        Err(error) if matches!(error.kind(), io::ErrorKind::InvalidData | io::ErrorKind::UnexpectedEof) => Ok(None),
        result => result.map(|()| Some(bytes)),
    }
}

struct ParityRecord {
    /// Each with its checksum.
    sectors: Vec<(Range<u64>, u32)>,
    lanes_offset: u64,
}

impl ParityRecord {
    fn read(file: &dyn File, salt: u64, offset: u64) -> io::Result<Option<ParityRecord>> {
        let header = read_range(file, offset, HEADER_BYTES)?.filter(|header| header.starts_with(PARITY_MARKER));
        let Some(header) = header else { return Ok(None) };
        let start = read_u64(&header, START_OFFSET);
        if !(offset.saturating_sub(MAX_SEGMENT_BYTES)..offset).contains(&start) {
            return Ok(None);
        }
        let (sectors, table_offset) = (list_sectors(&(start..offset)), offset + HEADER_BYTES as u64);
        let table = read_range(file, table_offset, sectors.len() * size_of::<u32>())?.filter(|table| {
            compute_checksum(salt, offset, &[&header[START_OFFSET..], table]) == read_u32(&header, CHECKSUM_OFFSET)
        });
        Ok(table.map(|table| ParityRecord {
            sectors: sectors.into_iter().zip(table.as_chunks().0.iter().copied().map(u32::from_le_bytes)).collect(),
            lanes_offset: table_offset + table.len() as u64,
        }))
    }

    /// Returns the first intact record after `offset`.
    fn find_next(file: &dyn File, salt: u64, offset: u64) -> io::Result<Option<ParityRecord>> {
        let end = file.get_size()?.min(offset.saturating_add(MAX_SEGMENT_BYTES));
        let offsets = (align_to_sector(offset.min(end) + 1)..end).step_by(SECTOR_BYTES as usize);
        offsets.map(|offset| ParityRecord::read(file, salt, offset)).find_map(Result::transpose).transpose()
    }

    /// Returns the offset and the original bytes of the sector of the lane that is damaged, if there is exactly one.
    fn restore_sector(&self, file: &dyn File, lane_index: usize) -> io::Result<Option<(u64, Vec<u8>)>> {
        let (mut restored, mut damaged) = (vec![0; SECTOR_BYTES as usize], Vec::new());
        for (sector, checksum) in self.sectors.iter().skip(lane_index).step_by(count_lanes(self.sectors.len())) {
            match read_range(file, sector.start, (sector.end - sector.start) as usize)? {
                Some(bytes) if crc32fast::hash(&bytes) == *checksum => xor_into(&mut restored, &bytes),
                _ => damaged.push((sector, *checksum)),
            }
        }
        let [(sector, checksum)] = damaged[..] else { return Ok(None) };
        let lane_offset = self.lanes_offset + lane_index as u64 * SECTOR_BYTES;
        let lane_bytes = SECTOR_BYTES.min(file.get_size()?.saturating_sub(lane_offset));
        xor_into(&mut restored, &read_range(file, lane_offset, lane_bytes as usize)?.unwrap_or_default());
        restored.truncate((sector.end - sector.start) as usize);
        Ok((crc32fast::hash(&restored) == checksum).then_some((sector.start, restored)))
    }
}

/// Rewrites the damaged sectors of the segment at `offset` that its parity can restore, and returns their number.
///
/// It writes only bytes that the file had, and only to damaged sectors. So concurrent calls are harmless, and a repair that a
/// power loss has undone is repeated by the next read.
pub(crate) fn repair_segment(file: &dyn File, salt: u64, offset: u64) -> io::Result<usize> {
    let Some(record) = ParityRecord::find_next(file, salt, offset)? else { return Ok(0) };
    let mut repaired_count = 0;
    for lane_index in 0..count_lanes(record.sectors.len()) {
        if let Some((sector_offset, bytes)) = record.restore_sector(file, lane_index)? {
            file.write_all_at(&bytes, sector_offset)?;
            repaired_count += 1;
        }
    }
    Ok(repaired_count)
}
