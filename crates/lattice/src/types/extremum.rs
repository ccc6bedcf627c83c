//! The greatest and the least of signed integers.

use crate::Lattice;

macro_rules! define_extremum {
    ($(#[$documentation:meta])* $name:ident, $update:ident, $is_better:tt) => {
        $(#[$documentation])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
        pub struct $name(Option<i64>);

        impl $name {
            pub fn new(value: i64) -> $name {
                $name(Some(value))
            }

            /// Returns `None` until a value has been joined.
            #[inline]
            pub fn get(self) -> Option<i64> {
                self.0
            }

            /// Joins `value`; returns whether `self` changed.
            #[inline]
            pub fn $update(&mut self, value: i64) -> bool {
                let is_changed = !self.has_reached(value);
                if is_changed {
                    self.0 = Some(value);
                }
                is_changed
            }

            /// Returns whether joining `value` would change nothing.
            #[inline]
            pub fn has_reached(self, value: i64) -> bool {
                self.0.is_some_and(|current| current $is_better value)
            }
        }

        impl Lattice for $name {
            type Parameters = ();

            fn join_with(&mut self, other: &$name, _: &()) -> bool {
                other.0.is_some_and(|value| self.$update(value))
            }

            fn is_bottom(&self) -> bool {
                self.0.is_none()
            }

            #[inline]
            fn compute_checksum(&self) -> u64 {
                self.0.map_or(0, |value| !value as u64)
            }

            fn get_heap_size(&self) -> usize {
                0
            }
        }
    };
}

define_extremum!(
    /// The greatest value joined so far.
    Max, raise, >=
);
define_extremum!(
    /// The least value joined so far.
    Min, lower, <=
);
