//! Detects a change of a value that no join has made, such as a flipped bit, in time independent of its size.
//!
//! [`Lattice::compute_checksum`](crate::Lattice::compute_checksum) covers the bounded part of a value, and the owner of the
//! value stores and verifies it. An unbounded collection verifies the elements that an operation reads. No checksum is
//! ever encoded.

/// Combines `words`. A change of one word always changes the result, and its low 32 bits except by chance.
#[inline(always)]
pub fn combine_words<const N: usize>(words: [u64; N]) -> u64 {
    words.into_iter().fold(N as u64, |state, word| {
        let product = (state ^ word).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        product ^ product >> u32::BITS
    })
}

/// Returns a checksum that is independent of the order of `words`, and can be adjusted when one of them changes.
#[inline(always)]
pub(crate) fn sum_words(words: impl IntoIterator<Item = u64>) -> u64 {
    words.into_iter().fold(0, u64::wrapping_add)
}

/// # Panics
/// Unless `is_intact`. A replica then stops, so its files keep the right value, and its next start loads that.
#[inline(always)]
#[track_caller]
pub fn require_integrity(is_intact: bool) {
    assert!(
        is_intact,
        "a value differs from its checksum, so the memory of this machine is faulty. The data directory is intact: start \
         the replica again"
    );
}

#[cfg(test)]
pub(crate) fn is_corruption_reported<T>(operation: impl FnOnce() -> T) -> bool {
    let payload = std::panic::catch_unwind(std::panic::AssertUnwindSafe(operation)).err();
    payload.is_some_and(|payload| payload.downcast_ref::<&str>().is_some_and(|text| text.contains("its checksum")))
}
