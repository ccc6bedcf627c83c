//! The memory that an access to a value is about to read, one dependent level at a time.

use std::ops::Range;

use crate::Value;
use crate::score_index::IndexDescent;
use crate::trie::Descent;
use crate::types::map::MapEntry;
use crate::types::set::Presence;

/// Lists the memory of an access without reading it. A caller with many accesses advances each in turn and prefetches
/// what it reports, so that the cache misses of one level overlap.
pub struct AccessPlan<'a>(Stage<'a>);

enum Stage<'a> {
    /// The one allocation of a small tally or slot array.
    Flat(Range<*const u8>),
    Map(Descent<'a, MapEntry<Value>>),
    IndexedMap(Descent<'a, MapEntry<Value>>, IndexDescent<'a>),
    Set(Descent<'a, MapEntry<Presence>>),
}

impl Value {
    /// Plans an access to `member` of a map or set, or to a tally or slot array. Returns `None` if the access reads
    /// nothing outside `self` that can be predicted.
    #[inline]
    pub fn plan_access<'a>(&'a self, member: Option<&'a [u8]>) -> Option<AccessPlan<'a>> {
        let plan_flat_access = |range: Range<*const u8>| (!range.is_empty()).then_some(Stage::Flat(range));
        Some(AccessPlan(match self {
            Value::Tally(tally) => plan_flat_access(tally.get_search_range())?,
            Value::Slots(slots) => plan_flat_access(slots.get_search_range())?,
            Value::Map(map) => match map.get_score_index() {
                None => Stage::Map(map.begin_descent(member?)),
                Some(index) => Stage::IndexedMap(map.begin_descent(member?), index.begin_descent(member?)),
            },
            Value::Set(set) => Stage::Set(set.begin_descent(member?)),
            _ => return None,
        }))
    }
}

impl AccessPlan<'_> {
    /// Calls `visit_range` with the memory of the next level, reading only that of the earlier ones. Returns whether
    /// another level follows.
    #[inline]
    pub fn advance_level(&mut self, mut visit_range: impl FnMut(Range<*const u8>)) -> bool {
        match &mut self.0 {
            Stage::Flat(range) => visit_range(range.clone()),
            Stage::Map(descent) => return descent.advance_level(visit_range),
            Stage::IndexedMap(descent, index_descent) => {
                return descent.advance_level(&mut visit_range) | index_descent.advance_level(visit_range);
            }
            Stage::Set(descent) => return descent.advance_level(visit_range),
        }
        false
    }
}
