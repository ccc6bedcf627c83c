//! Encodes chunks as LZ4 blocks, and searches for no matches in data that has few. See `journal/engine-cost.md`.

/// A smaller chunk says little about the next one.
const MIN_SAMPLE_BYTES: usize = 4 << 10;
/// After a chunk that shrinks by less than `1 / MIN_SAVING_DIVISOR`, `SKIP_FACTOR` times its size stays uncompressed.
const MIN_SAVING_DIVISOR: usize = 10;
const SKIP_FACTOR: usize = 15;
/// The value of a token's literal length from which further length bytes follow.
const LONG_LITERAL_LENGTH: usize = 15;

#[derive(Default)]
pub(crate) struct ChunkCompressor {
    skippable_bytes: usize,
}

/// Returns what precedes `literal_count` bytes in an LZ4 block that has nothing else.
pub(crate) fn encode_literal_header(literal_count: usize) -> Vec<u8> {
    let mut header = vec![(literal_count.min(LONG_LITERAL_LENGTH) << 4) as u8];
    if let Some(excess_count) = literal_count.checked_sub(LONG_LITERAL_LENGTH) {
        header.resize(1 + excess_count / 255, 255);
        header.push((excess_count % 255) as u8);
    }
    header
}

impl ChunkCompressor {
    /// Returns two parts whose concatenation is an LZ4 block of `chunk`.
    pub fn compress_chunk<'a>(&mut self, chunk: &'a [u8]) -> (Vec<u8>, &'a [u8]) {
        if (1..=self.skippable_bytes).contains(&chunk.len()) {
            self.skippable_bytes -= chunk.len();
            return (encode_literal_header(chunk.len()), chunk);
        }
        let block = lz4_flex::block::compress(chunk);
        let is_incompressible =
            chunk.len() >= MIN_SAMPLE_BYTES && block.len() > chunk.len() - chunk.len() / MIN_SAVING_DIVISOR;
        self.skippable_bytes = if is_incompressible { SKIP_FACTOR * chunk.len() } else { 0 };
        (block, &[])
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    fn create_random_chunk(length: usize) -> Vec<u8> {
        let mut chunk = vec![0; length];
        ChaCha8Rng::seed_from_u64(1).fill_bytes(&mut chunk);
        chunk
    }

    /// Returns the size of the block, after checking that it decompresses to `chunk`.
    fn measure_block(compressor: &mut ChunkCompressor, chunk: &[u8]) -> usize {
        let (head, tail) = compressor.compress_chunk(chunk);
        let block = [&head, tail].concat();
        assert_eq!(lz4_flex::block::decompress(&block, chunk.len()).unwrap(), chunk, "length {}", chunk.len());
        block.len()
    }

    #[test]
    fn uncompressed_block_of_any_length_is_valid() {
        for length in (1..600).chain([65_536]) {
            let mut compressor = ChunkCompressor { skippable_bytes: length };
            assert!(measure_block(&mut compressor, &vec![7; length]) > length);
        }
    }

    #[test]
    fn compression_resumes_after_incompressible_data() {
        let mut compressor = ChunkCompressor::default();
        measure_block(&mut compressor, &create_random_chunk(MIN_SAMPLE_BYTES));
        let sizes = [(); 2 * SKIP_FACTOR].map(|()| measure_block(&mut compressor, &[0; MIN_SAMPLE_BYTES]));
        assert_eq!(sizes.map(|size| size > MIN_SAMPLE_BYTES), std::array::from_fn(|index| index < SKIP_FACTOR));
    }
}
