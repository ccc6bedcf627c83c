//! Makes every pass over a file return the bytes of the first, so that no row is written without its validation.

use std::io::{self, Cursor, Read};

use xxhash_rust::xxh3::xxh3_128;

const BLOCK_BYTES: u64 = 1 << 20;

/// Returns a block only after comparing it with that of the first pass.
pub struct VerifiedReader<'a, R> {
    source: R,
    /// The hash of each block that any pass has read. The last block of a file is shorter, and can be empty.
    block_hashes: &'a mut Vec<u128>,
    block_count: usize,
    block: Cursor<Vec<u8>>,
}

impl<'a, R: Read> VerifiedReader<'a, R> {
    pub fn new(source: R, block_hashes: &'a mut Vec<u128>) -> VerifiedReader<'a, R> {
        VerifiedReader { source, block_hashes, block_count: 0, block: Cursor::default() }
    }

    fn read_block(&mut self) -> io::Result<()> {
        let mut bytes = Vec::new();
        self.source.by_ref().take(BLOCK_BYTES).read_to_end(&mut bytes)?;
        let hash = xxh3_128(&bytes);
        match self.block_hashes.get(self.block_count) {
            None => self.block_hashes.push(hash),
            Some(&expected) if expected == hash => {}
            Some(_) => {
                return Err(io::Error::other("the file has changed since its validation: wait until it is complete"));
            }
        }
        self.block_count += 1;
        self.block = Cursor::new(bytes);
        Ok(())
    }
}

impl<R: Read> Read for VerifiedReader<'_, R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.block_count == 0 || self.block.position() == BLOCK_BYTES {
            self.read_block()?;
        }
        self.block.read(buffer)
    }
}
