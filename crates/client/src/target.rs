//! The addressee of an update or a query.

use latchdb_command::{Condition, Path, PathBuffer, Threshold};

/// A key, and a path into its map or record. A reference to a string or to bytes converts to a target with no path.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Target<'a> {
    pub(crate) key: &'a [u8],
    path: PathBuffer,
}

impl<'a> Target<'a> {
    pub fn new<K: AsRef<[u8]> + ?Sized>(key: &'a K) -> Target<'a> {
        Target { key: key.as_ref(), path: PathBuffer::default() }
    }

    /// Descends into the member or field `segment`, like the `AT` option.
    #[must_use]
    pub fn at(mut self, segment: impl AsRef<[u8]>) -> Target<'a> {
        self.path.push(segment.as_ref());
        self
    }

    pub fn get_path(&self) -> Path<'_> {
        self.path.as_path()
    }

    /// Returns an operand for `Condition::AllOf` or `Condition::AnyOf`.
    pub fn build_condition<'b>(&'b self, threshold: Threshold<'b>) -> Condition<'b> {
        Condition::Threshold { key: self.key, path: self.get_path(), threshold }
    }
}

impl<'a, K: AsRef<[u8]> + ?Sized> From<&'a K> for Target<'a> {
    fn from(key: &'a K) -> Target<'a> {
        Target::new(key)
    }
}
