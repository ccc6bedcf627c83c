//! The trait that every lattice implements.

/// The value at which counters and tallies saturate: 2^63 - 1.
pub const MAX_TOTAL: u64 = i64::MAX as u64;

/// A time on the clock of a value's owner, which never runs backward. See [`Lattice::set_stamp`].
pub type Stamp = u32;
/// The stamp of the parts that were changed without one. It counts as later than any other.
pub(crate) const UNKNOWN_STAMP: Stamp = Stamp::MAX;

/// A join-semilattice whose `Default` value is bottom.
pub trait Lattice: Clone + Default + Eq {
    /// What selects one lattice of a family, such as a tally's cap. It is passed in, so that values need not store it.
    /// Every operation on a value must use the same parameters.
    type Parameters;

    /// Joins `other` into `self`; returns `true` exactly when `self` changed.
    fn join_with(&mut self, other: &Self, parameters: &Self::Parameters) -> bool;

    /// Calls [`join_with`](Lattice::join_with) on a lattice without parameters.
    fn join(&mut self, other: &Self) -> bool
    where
        Self: Lattice<Parameters = ()>,
    {
        self.join_with(other, &())
    }

    /// Returns whether `self` equals `Self::default()`.
    fn is_bottom(&self) -> bool;

    /// Returns the bytes allocated for this value, in time independent of its size. Clones share them until changed.
    fn get_heap_size(&self) -> usize;

    /// Returns a checksum of the representation, in bounded time. It omits the elements that a collection verifies itself,
    /// and changes with no operation but a join or a freeze. Equal values can have different checksums.
    fn compute_checksum(&self) -> u64;

    /// Sets the time that the following changes record in the parts of a collection, so that a
    /// [`Splitter`](crate::Splitter) can omit older parts. It is no part of the value, and takes constant time.
    #[inline]
    fn set_stamp(&mut self, _: Stamp) {}

    /// Returns the number by which a map ranks a member with this value.
    fn get_score(&self) -> i64 {
        0
    }
}

/// Returns the size of the allocation behind an `Arc<T>`, including its two reference counts.
pub(crate) const fn get_arc_size<T>() -> usize {
    2 * size_of::<usize>() + size_of::<T>()
}

#[inline]
pub(crate) fn get_address_range<T>(elements: &[T]) -> std::ops::Range<*const u8> {
    let range = elements.as_ptr_range();
    range.start.cast()..range.end.cast()
}

/// Loads what `read_word` reads into the cache. The loop is short, so the processor overlaps its cache misses.
#[inline]
pub(crate) fn preload_words<T>(items: &[T], read_word: impl Fn(&T) -> usize) {
    std::hint::black_box(items.iter().fold(0, |sum, item| sum ^ read_word(item)));
}
