//! postcard implements the same encodings independently, so it pins the bytes.

use latchdb_encoding::varint::{get_varint_size, iter_varint_bytes};
use latchdb_encoding::{Reader, put_bytes, put_fixed, put_signed, put_varint};
use proptest::collection::vec;
use proptest::prelude::*;

proptest! {
    #![proptest_config(ProptestConfig::with_cases(5_000))]

    #[test]
    fn writes_and_reads_the_bytes_of_postcard(bits: u64, shift in 0..64u32, text in vec(any::<u8>(), 0..200)) {
        let (unsigned, signed, mut output) = (bits >> shift, bits as i64 >> shift, Vec::new());
        put_varint(&mut output, unsigned);
        assert_eq!((output.len(), &output), (get_varint_size(unsigned), &iter_varint_bytes(unsigned).collect()));
        put_bytes(&mut output, &text);
        put_fixed(&mut output, bits);
        put_signed(&mut output, signed);
        assert_eq!(output, postcard::to_stdvec(&(unsigned, &text, bits.to_le_bytes(), signed)).unwrap());
        let mut reader = Reader::new(&output);
        assert_eq!((reader.read_varint(), reader.read_bytes()), (Some(unsigned), Some(&text[..])));
        assert_eq!((reader.read_fixed(), reader.read_signed(), reader.is_empty()), (Some(bits), Some(signed), true));
    }

    #[test]
    fn rejects_the_varints_that_postcard_rejects(prefix in vec(0x80..=0xffu8, 0..12), suffix in vec(0..4u8, 0..9)) {
        let input = [prefix, suffix].concat();
        let mut reader = Reader::new(&input);
        let actual = reader.read_varint().map(|value| (value, reader.get_remainder()));
        assert_eq!(actual, postcard::take_from_bytes::<u64>(&input).ok());
    }
}
