//! Compresses chunks only while that pays. Front-coded names and varints shrink by a tenth, which is not worth the
//! source's time, while large values can shrink severalfold.

use std::borrow::Cow;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

const MAX_CHUNK_BYTES: usize = 16 << 20;
/// After a chunk that did not shrink by a quarter, this many are sent as they are.
const SKIPPED_CHUNK_COUNT: usize = 31;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum EncodedChunk {
    Plain(Bytes),
    /// An LZ4 block, prefixed with its uncompressed size.
    Compressed(Bytes),
}

impl EncodedChunk {
    pub fn get_size(&self) -> usize {
        let (EncodedChunk::Plain(bytes) | EncodedChunk::Compressed(bytes)) = self;
        bytes.len()
    }

    /// Returns `None` for a malformed block.
    pub fn decode(&self) -> Option<Cow<'_, [u8]>> {
        match self {
            EncodedChunk::Plain(bytes) => Some(Cow::Borrowed(bytes)),
            EncodedChunk::Compressed(bytes) => {
                let (size, block) = lz4_flex::block::uncompressed_size(bytes).ok()?;
                (size <= MAX_CHUNK_BYTES).then(|| lz4_flex::block::decompress(block, size).ok())?.map(Cow::Owned)
            }
        }
    }
}

#[derive(Default)]
pub(crate) struct ChunkEncoder {
    remaining_skip_count: usize,
}

impl ChunkEncoder {
    pub fn encode_chunk(&mut self, chunk: Vec<u8>) -> EncodedChunk {
        if self.remaining_skip_count > 0 {
            self.remaining_skip_count -= 1;
            return EncodedChunk::Plain(chunk.into());
        }
        let compressed = lz4_flex::block::compress_prepend_size(&chunk);
        if 4 * compressed.len() > 3 * chunk.len() {
            self.remaining_skip_count = SKIPPED_CHUNK_COUNT;
            return EncodedChunk::Plain(chunk.into());
        }
        // The copy releases the spare capacity.
        EncodedChunk::Compressed(Bytes::copy_from_slice(&compressed))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn compression_resumes_after_chunks_that_do_not_shrink() {
        let mut encoder = ChunkEncoder::default();
        let mut is_compressed = |chunk: Vec<u8>| {
            let encoded = encoder.encode_chunk(chunk.clone());
            assert_eq!(encoded.decode().as_deref(), Some(&chunk[..]));
            encoded.get_size() < chunk.len()
        };
        assert!(is_compressed(vec![7; 1000]));
        assert!(!is_compressed((0..=255).collect()));
        assert_eq!((0..100).position(|_| is_compressed(vec![7; 1000])), Some(SKIPPED_CHUNK_COUNT));
    }

    #[test]
    fn rejects_a_block_that_claims_an_excessive_size() {
        let block = lz4_flex::block::compress_prepend_size(&vec![0; MAX_CHUNK_BYTES + 1]);
        assert_eq!(EncodedChunk::Compressed(block.into()).decode(), None);
    }
}
