//! Copies and comparisons of byte strings that are usually as short as a key's name, without a library call.

#[inline(always)]
fn read_array<const N: usize>(bytes: &[u8], offset: usize) -> [u8; N] {
    *bytes[offset..].first_chunk().expect("offset is at least N bytes before the end")
}

#[inline(always)]
pub fn is_same_slice(left: &[u8], right: &[u8]) -> bool {
    if left.len() != right.len() {
        return false;
    }
    let is_same_word = |offset| read_array::<8>(left, offset) == read_array::<8>(right, offset);
    let is_same_vector = |offset| read_array::<16>(left, offset) == read_array::<16>(right, offset);
    match left.len() {
        length @ 8..=16 => is_same_word(0) && is_same_word(length - 8),
        length @ 17..=48 => is_same_vector(0) && is_same_vector(length / 2 - 8) && is_same_vector(length - 16),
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
    let mut copy_word = |offset: usize| target[offset..offset + 8].copy_from_slice(&read_array::<8>(source, offset));
    copy_word(0);
    if length > 16 {
        copy_word(8);
    }
    copy_word(length - 8);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn comparison_detects_a_difference_at_every_index() {
        for length in 0..64 {
            let left = Vec::from_iter(0..length);
            assert!(is_same_slice(&left, &left.clone()));
            for index in 0..left.len() {
                let mut right = left.clone();
                right[index] ^= 1;
                assert!(!is_same_slice(&left, &right), "length {length}, index {index}");
            }
        }
    }
}
