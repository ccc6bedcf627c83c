//! Freeing large values in bounded steps.

use crate::Value;

/// A value up to this heap size is dropped at once.
const SMALL_VALUE_BYTES: usize = 2 << 10;

/// Drops values a leaf at a time. Dropping a map of a million members at once takes over 10 milliseconds.
#[derive(Debug, Default)]
pub struct Releaser {
    values: Vec<Value>,
}

impl Releaser {
    /// Takes ownership of `value`. The parts that it shares with clones are left to them.
    pub fn push(&mut self, value: Value) {
        if value.get_heap_size() > SMALL_VALUE_BYTES {
            self.values.push(value);
        }
    }

    /// Frees a few dozen members. Returns `false` if nothing was left to free.
    pub fn poll(&mut self) -> bool {
        let Some(mut value) = self.values.pop() else { return false };
        let mut nested_values = Vec::new();
        let has_more = match &mut value {
            Value::Map(map) => map.release_leaf().map(|values| nested_values.extend(values)).is_some(),
            Value::Set(set) => set.release_leaf(),
            Value::Tally(tally) => tally.release_leaf(),
            Value::Record(record) => {
                nested_values.extend_from_slice(record.get_values());
                false
            }
            _ => false,
        };
        // A record is dropped before its fields are polled, so that the clones of its fields are the only owners.
        self.values.extend(has_more.then_some(value));
        nested_values.into_iter().for_each(|value| self.push(value));
        true
    }
}
