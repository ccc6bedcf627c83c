//! The memory that an access to a value is about to read, one dependent level at a time.

use std::ops::Range;

use crate::Value;
use crate::lattice::get_address_range;
use crate::map_index::MapIndex;
use crate::score_index::IndexDescent;
use crate::trie::Descent;
use crate::types::map::MapEntry;
use crate::types::set::Presence;
use crate::types::tally::{EventDescent, Events};

/// Lists the memory of an access without reading it. A caller with many accesses advances each in turn and prefetches
/// what it reports, so that the cache misses of one level overlap.
pub struct AccessPlan<'a>(Stage<'a>);

enum Stage<'a> {
    /// The one allocation of a small tally or slot array, or the header of a large tally.
    Flat(Range<*const u8>),
    /// The levels of a large tally, with the hash of an event.
    EventsHeader(&'a Events, u64),
    EventsRoot(&'a Events, u64),
    Events(EventDescent<'a>),
    Map(Descent<'a, MapEntry<Value>>),
    IndexedMap(Option<Descent<'a, MapEntry<Value>>>, IndexDescent<'a>),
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
            Value::Map(map) => Stage::Map(map.begin_descent(member?)),
            Value::Set(set) => Stage::Set(set.begin_descent(member?)),
            _ => return None,
        }))
    }

    /// Like `plan_access`, for a change to `member`, which also changes the standings of a map.
    #[inline]
    pub fn plan_member_update<'a>(&'a self, member: &'a [u8]) -> Option<AccessPlan<'a>> {
        if let Value::Map(map) = self
            && let Some(MapIndex::Inline(index)) = map.get_score_index()
        {
            return Some(AccessPlan(Stage::IndexedMap(Some(map.begin_descent(member)), index.begin_descent(member))));
        }
        self.plan_access(Some(member))
    }

    /// Like `plan_access`, for the event `event_hash` of a tally.
    #[inline]
    pub fn plan_event_access(&self, event_hash: u64) -> Option<AccessPlan<'_>> {
        if let Value::Tally(tally) = self
            && let Some(events) = tally.get_large_events()
        {
            return Some(AccessPlan(Stage::EventsHeader(events, event_hash)));
        }
        self.plan_access(None)
    }
}

impl AccessPlan<'_> {
    /// Calls `visit_range` with the memory of the next level, reading only that of the earlier ones. Returns whether
    /// another level follows.
    #[inline]
    pub fn advance_level(&mut self, mut visit_range: impl FnMut(Range<*const u8>)) -> bool {
        match &mut self.0 {
            Stage::Flat(range) => visit_range(range.clone()),
            &mut Stage::EventsHeader(events, hash) => {
                visit_range(get_address_range(std::slice::from_ref(events)));
                self.0 = Stage::EventsRoot(events, hash);
                return true;
            }
            &mut Stage::EventsRoot(events, hash) => {
                let mut descent = events.begin_descent(hash);
                let has_next_level = descent.advance_level(visit_range);
                self.0 = Stage::Events(descent);
                return has_next_level;
            }
            Stage::Events(descent) => return descent.advance_level(visit_range),
            Stage::Map(descent) => return descent.advance_level(visit_range),
            Stage::IndexedMap(descent, index_descent) => {
                descent.take_if(|descent| !descent.advance_level(&mut visit_range));
                return descent.is_some() | index_descent.advance_level(visit_range);
            }
            Stage::Set(descent) => return descent.advance_level(visit_range),
        }
        false
    }
}
