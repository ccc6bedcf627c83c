//! Queries on a value.

use crate::{LatticeType, MAX_TOTAL, Threshold, TypeError, Update, Value};

impl Value {
    /// Returns the value at `path`, which is bottom if it is absent or if `path` is invalid.
    #[inline]
    pub fn get_path<'a>(&self, lattice_type: &LatticeType, path: impl IntoIterator<Item = &'a [u8]>) -> &Value {
        self.descend_path(lattice_type, path).map_or(Value::BOTTOM, |(value, _)| value)
    }

    #[inline]
    fn descend_path<'a, 't>(
        &self,
        lattice_type: &'t LatticeType,
        path: impl IntoIterator<Item = &'a [u8]>,
    ) -> Option<(&Value, &'t LatticeType)> {
        path.into_iter().try_fold((self, lattice_type), |(value, lattice_type), segment| {
            let (field_index, child_type) = lattice_type.resolve_segment(segment).ok()?;
            let child = match value {
                Value::Map(map) => map.get(segment).unwrap_or(Value::BOTTOM),
                Value::Record(record) => record.get(field_index),
                _ => Value::BOTTOM,
            };
            Some((child, child_type))
        })
    }

    /// Returns whether `self` is known to account for the valid `update`, so that applying it is unnecessary.
    ///
    /// The timestamp of a `Fill` is ignored. No value contains a positive `Increment`, and a frozen tally contains no
    /// event: see [`Tally::contains`](crate::Tally::contains).
    #[inline]
    pub fn contains_update<'a>(
        &self,
        lattice_type: &LatticeType,
        path: impl IntoIterator<Item = &'a [u8]>,
        update: &Update<'_>,
    ) -> bool {
        let Some((leaf, leaf_type)) = self.descend_path(lattice_type, path) else { return false };
        match (leaf, *update, leaf_type) {
            (_, Update::Tally { amount: 0, .. } | Update::Increment { amount: 0, .. }, _) => true,
            (Value::Max(max), Update::Max(value), _) => max.has_reached(value),
            (Value::Min(min), Update::Min(value), _) => min.has_reached(value),
            (Value::Tally(tally), Update::Tally { event_hash, amount }, _) => tally.contains(event_hash, amount),
            (Value::Set(set), Update::Add { member }, _) => set.contains(member),
            (Value::Slots(slots), Update::Fill { index, value, .. }, _) => slots.contains(index, value),
            (Value::Top(top), Update::Score { member, score }, LatticeType::Top { capacity }) => {
                top.contains(member, score, *capacity)
            }
            _ => false,
        }
    }

    /// Returns the number that a `max`, `min`, `counter` or `tally` holds. A bottom `max` or `min` has none.
    #[inline]
    pub fn get_number(&self, lattice_type: &LatticeType) -> Option<i64> {
        match (self, lattice_type) {
            (Value::Max(max), _) => max.get(),
            (Value::Min(min), _) => min.get(),
            (Value::Counter(counter), _) => Some(counter.get_total() as i64),
            (Value::Tally(tally), _) => Some(tally.get_total() as i64),
            (Value::Bottom, LatticeType::Counter | LatticeType::Tally { .. }) => Some(0),
            _ => None,
        }
    }

    /// Returns the rising quantity that `AtLeast` compares.
    #[inline]
    fn get_magnitude(&self, lattice_type: &LatticeType) -> Option<i64> {
        match (self, lattice_type) {
            (Value::Set(set), _) => Some(set.len() as i64),
            (Value::Map(map), _) => Some(map.len() as i64),
            (Value::Bottom, LatticeType::Set | LatticeType::Map(_)) => Some(0),
            (Value::Min(_), _) => None,
            _ => self.get_number(lattice_type),
        }
    }

    /// Returns whether `threshold` holds. One that [`LatticeType::check_threshold`] rejects never holds.
    #[inline]
    pub fn meets_threshold(&self, lattice_type: &LatticeType, threshold: &Threshold<'_>) -> bool {
        match (self, *threshold) {
            (_, Threshold::AtLeast(bound)) => self.get_magnitude(lattice_type).is_some_and(|value| value >= bound),
            (Value::Min(min), Threshold::AtMost(bound)) => min.has_reached(bound),
            (Value::Set(set), Threshold::Contains(member)) => set.contains(member),
            (Value::Map(map), Threshold::Contains(member)) => map.get(member).is_some(),
            _ => false,
        }
    }

    /// Returns the lesser of the quantity that `AtLeast` compares and the type's top, or `None` for a bottom `max`. The
    /// top is the lesser of a tally's cap and `progress_cap`; it is an error to have neither.
    pub fn get_progress(
        &self,
        lattice_type: &LatticeType,
        progress_cap: Option<u64>,
    ) -> Result<Option<i64>, TypeError> {
        if lattice_type.check_threshold(&Threshold::AtLeast(0)).is_err() {
            return Err(lattice_type.reject_query("PROGRESS"));
        }
        if progress_cap.is_none() && !matches!(lattice_type, LatticeType::Tally { cap: Some(_) }) {
            let alternative = "it has no known top; use ATLEAST, or a keyspace with tally(cap) or a progress_cap";
            return Err(lattice_type.reject_operation("PROGRESS", alternative));
        }
        let top = progress_cap.unwrap_or(MAX_TOTAL).min(MAX_TOTAL) as i64;
        Ok(self.get_magnitude(lattice_type).map(|magnitude| magnitude.min(top)))
    }
}
