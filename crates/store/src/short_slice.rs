//! Copies and comparisons of byte strings that are usually as short as a key's name, without a library call.

#[inline(always)]
fn read_word(bytes: &[u8], offset: usize) -> [u8; 8] {
    *bytes[offset..].first_chunk().expect("offset is at least 8 bytes before the end")
}

#[inline(always)]
pub fn is_same_slice(left: &[u8], right: &[u8]) -> bool {
    if left.len() != right.len() {
        return false;
    }
    let is_same_word = |offset| read_word(left, offset) == read_word(right, offset);
    match left.len() {
        length @ 8..=16 => is_same_word(0) && is_same_word(length - 8),
        length @ 17..=24 => is_same_word(0) && is_same_word(8) && is_same_word(length - 8),
        _ => left == right,
    }
}

/// Does what `copy_from_slice` does.
#[inline(always)]
pub fn copy_short_slice(target: &mut [u8], source: &[u8]) {
    let length = source.len();
    if target.len() != length || !(8..=24).contains(&length) {
        return target.copy_from_slice(source);
    }
    let mut copy_word = |offset: usize| target[offset..offset + 8].copy_from_slice(&read_word(source, offset));
    copy_word(0);
    if length > 16 {
        copy_word(8);
    }
    copy_word(length - 8);
}
