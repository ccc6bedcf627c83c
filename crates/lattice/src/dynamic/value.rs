//! A value of any lattice type, and the operations that raise it.

use crate::checksum::combine_words;
use crate::lattice::Stamp;
use crate::{
    Counter, Lattice, LatticeType, MAX_TOTAL, Map, Max, Min, Record, Set, Slots, Tally, TopK, TypeError, Update,
};

/// A value of a [`LatticeType`], which the caller passes to each operation.
///
/// The bottom of every type is `Bottom`: no other variant holds a bottom value. The `From` conversions keep that
/// invariant. Changing a value under a type other than its own panics.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum Value {
    #[default]
    Bottom,
    Max(Max),
    Min(Min),
    Counter(Counter),
    Tally(Tally),
    Set(Set),
    Slots(Slots),
    Top(TopK),
    Map(Map<Value>),
    Record(Record),
}

/// A lattice that a variant of `Value` holds.
pub(super) trait Variant: Lattice + Into<Value> {
    fn get_mut(value: &mut Value) -> Option<&mut Self>;
}

macro_rules! define_variants {
    ($($variant:ident($lattice:ty)),*) => {
        $(
            impl From<$lattice> for Value {
                #[inline]
                fn from(inner: $lattice) -> Value {
                    if inner.is_bottom() { Value::Bottom } else { Value::$variant(inner) }
                }
            }

            impl Variant for $lattice {
                #[inline]
                fn get_mut(value: &mut Value) -> Option<&mut Self> {
                    if let Value::$variant(inner) = value { Some(inner) } else { None }
                }
            }
        )*

        impl Value {
            #[inline]
            fn compute_variant_checksum(&self) -> u64 {
                enum Tag { $($variant),* }
                match self {
                    Value::Bottom => 0,
                    $(Value::$variant(inner) => combine_words([Tag::$variant as u64, inner.compute_checksum()]),)*
                }
            }

            /// Returns what [`Lattice::get_heap_size`] returns, without the trait in scope.
            #[inline]
            pub fn get_heap_size(&self) -> usize {
                match self {
                    Value::Bottom => 0,
                    $(Value::$variant(inner) => inner.get_heap_size(),)*
                }
            }
        }
    };
}

define_variants!(
    Max(Max),
    Min(Min),
    Counter(Counter),
    Tally(Tally),
    Set(Set),
    Slots(Slots),
    Top(TopK),
    Map(Map<Value>),
    Record(Record)
);

impl Value {
    pub const BOTTOM: &'static Value = &Value::Bottom;

    #[inline(always)]
    pub(super) fn raise<T: Variant>(&mut self, raise_inner: impl FnOnce(&mut T) -> bool) -> bool {
        if let Some(inner) = T::get_mut(self) {
            return raise_inner(inner);
        }
        assert!(self.is_bottom(), "the value is not of type {}", std::any::type_name::<T>());
        let mut inner = T::default();
        let is_changed = raise_inner(&mut inner);
        *self = inner.into();
        is_changed
    }

    /// Applies `update` at `path`; returns whether `self` changed. An error leaves `self` unchanged.
    pub fn apply_update<'a>(
        &mut self,
        lattice_type: &LatticeType,
        path: impl IntoIterator<Item = &'a [u8]>,
        update: &Update<'_>,
    ) -> Result<bool, TypeError> {
        let mut error = None;
        let is_changed = self.apply_nested(lattice_type, &mut path.into_iter(), update, &mut error);
        error.map_or(Ok(is_changed), Err)
    }

    fn apply_nested<'a>(
        &mut self,
        lattice_type: &LatticeType,
        path: &mut impl Iterator<Item = &'a [u8]>,
        update: &Update<'_>,
        error: &mut Option<TypeError>,
    ) -> bool {
        let result = match path.next() {
            None => lattice_type.check_update([], update).map(|()| self.apply_checked(lattice_type, update)),
            Some(segment) => lattice_type.resolve_segment(segment).map(|(field_index, child_type)| {
                let raise_child = |child: &mut Value| child.apply_nested(child_type, path, update, error);
                match lattice_type {
                    LatticeType::Map(_) => self.raise(|map: &mut Map<Value>| map.update(segment, raise_child)),
                    _ => self.raise(|record: &mut Record| record.update(field_index, raise_child)),
                }
            }),
        };
        result.unwrap_or_else(|cause| {
            *error = Some(cause);
            false
        })
    }

    #[inline]
    fn apply_checked(&mut self, lattice_type: &LatticeType, update: &Update<'_>) -> bool {
        match (*update, lattice_type) {
            (Update::Max(value), _) => self.raise(|max: &mut Max| max.raise(value)),
            (Update::Min(value), _) => self.raise(|min: &mut Min| min.lower(value)),
            (Update::Increment { column, amount }, _) => {
                self.raise(|counter: &mut Counter| counter.add(column, amount))
            }
            (Update::Tally { event_hash, amount }, LatticeType::Tally { cap }) => {
                self.raise(|tally: &mut Tally| tally.add(event_hash, amount, cap.unwrap_or(MAX_TOTAL)))
            }
            (Update::Add { member }, _) => self.raise(|set: &mut Set| set.insert(member)),
            (Update::Score { member, score }, LatticeType::Top { capacity }) => {
                self.raise(|top: &mut TopK| top.insert(member, score, *capacity))
            }
            (Update::Fill { index, value, timestamp }, _) => {
                self.raise(|slots: &mut Slots| slots.fill(index, value, timestamp))
            }
            _ => unreachable!("check_update accepted {update:?} for {lattice_type}"),
        }
    }

    /// Joins `other` into `self`, but of each counter only the columns whose bit is set in `column_mask`. Returns
    /// whether `self` changed.
    pub fn join_columns(&mut self, other: &Value, lattice_type: &LatticeType, column_mask: u32) -> bool {
        if self.is_bottom() && (column_mask == Counter::ALL_COLUMNS || !lattice_type.has_counter()) {
            self.clone_from(other);
            return !other.is_bottom();
        }
        match (other, lattice_type) {
            (Value::Bottom, _) => false,
            (Value::Max(other), LatticeType::Max) => self.raise(|max: &mut Max| max.join(other)),
            (Value::Min(other), LatticeType::Min) => self.raise(|min: &mut Min| min.join(other)),
            (Value::Counter(other), LatticeType::Counter) => {
                self.raise(|counter: &mut Counter| counter.join_columns(other, column_mask))
            }
            (Value::Tally(other), LatticeType::Tally { cap }) => {
                self.raise(|tally: &mut Tally| tally.join_with(other, &cap.unwrap_or(MAX_TOTAL)))
            }
            (Value::Set(other), LatticeType::Set) => self.raise(|set: &mut Set| set.join(other)),
            (Value::Slots(other), LatticeType::Slots { .. }) => self.raise(|slots: &mut Slots| slots.join(other)),
            (Value::Top(other), LatticeType::Top { capacity }) => {
                self.raise(|top: &mut TopK| top.join_with(other, capacity))
            }
            (Value::Map(other), LatticeType::Map(element)) => self.raise(|map: &mut Map<Value>| {
                map.join_by(other, |value, other_value| value.join_columns(other_value, element, column_mask))
            }),
            (Value::Record(other), LatticeType::Record(fields)) => {
                self.raise(|record: &mut Record| record.join_columns(other, fields, column_mask))
            }
            _ => panic!("the joined value is not of type {lattice_type}"),
        }
    }

    /// Joins `other` into `self` without cloning it if `self` is bottom.
    pub(crate) fn join_owned(&mut self, other: Value, lattice_type: &LatticeType) -> bool {
        if !self.is_bottom() {
            return self.join_with(&other, lattice_type);
        }
        *self = other;
        !self.is_bottom()
    }
}

impl Lattice for Value {
    type Parameters = LatticeType;

    fn join_with(&mut self, other: &Value, lattice_type: &LatticeType) -> bool {
        self.join_columns(other, lattice_type, Counter::ALL_COLUMNS)
    }

    #[inline]
    fn is_bottom(&self) -> bool {
        matches!(self, Value::Bottom)
    }

    #[inline]
    fn get_heap_size(&self) -> usize {
        Value::get_heap_size(self)
    }

    #[inline]
    fn compute_checksum(&self) -> u64 {
        self.compute_variant_checksum()
    }

    #[inline]
    fn set_stamp(&mut self, stamp: Stamp) {
        match self {
            Value::Tally(tally) => tally.set_stamp(stamp),
            Value::Set(set) => set.set_stamp(stamp),
            Value::Map(map) => map.set_stamp(stamp),
            Value::Record(record) => record.set_stamp(stamp),
            _ => {}
        }
    }

    #[inline]
    fn get_score(&self) -> i64 {
        // The type only matters for bottom, which is not a member's value.
        self.get_number(&LatticeType::Counter).unwrap_or(0)
    }
}
