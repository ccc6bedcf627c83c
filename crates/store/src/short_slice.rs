//! Copies and comparisons of byte strings that are usually as short as a key's name, without a library call.

#[inline(always)]
fn read_word(bytes: &[u8], offset: usize) -> [u8; 8] {
    *bytes[offset..].first_chunk().expect("offset is at least 8 bytes before the end")
}

/// Returns the offsets of three words that cover `length` bytes, if there are such words.
#[inline(always)]
fn get_word_offsets(length: usize) -> Option<[usize; 3]> {
    (8..=24).contains(&length).then(|| [0, (length - 8) / 2, length - 8])
}

#[inline(always)]
pub fn is_same_slice(left: &[u8], right: &[u8]) -> bool {
    if left.len() != right.len() {
        return false;
    }
    let Some([first, middle, last]) = get_word_offsets(left.len()) else { return left == right };
    let compare_words =
        |offset| u64::from_ne_bytes(read_word(left, offset)) ^ u64::from_ne_bytes(read_word(right, offset));
    compare_words(first) | compare_words(middle) | compare_words(last) == 0
}

/// Does what `copy_from_slice` does.
#[inline(always)]
pub fn copy_short_slice(target: &mut [u8], source: &[u8]) {
    match get_word_offsets(source.len()) {
        Some(offsets) if target.len() == source.len() => {
            for offset in offsets {
                target[offset..offset + 8].copy_from_slice(&read_word(source, offset));
            }
        }
        _ => target.copy_from_slice(source),
    }
}
