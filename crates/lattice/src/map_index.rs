//! The score index of one map. A small one changes with its map, and a large one on another thread.

use std::ops::Deref;
use std::sync::MutexGuard;

use crate::deferred_index::DeferredIndex;
use crate::score_index::{ScoreChange, ScoreIndex};
use crate::{Member, StandingsLimits};

/// From about 10,000 members on, the queued changes are a small part of the memory.
const MIN_DEFERRED_BYTES: usize = 512 << 10;

#[derive(Clone, Debug)]
pub(crate) enum MapIndex {
    Inline(ScoreIndex),
    /// It has every member. `heap_size` is an estimate, which does not depend on the progress of the other thread.
    Deferred {
        index: DeferredIndex<ScoreIndex>,
        limits: StandingsLimits,
        heap_size: usize,
    },
}

#[derive(Debug)]
pub(crate) enum IndexReference<'a> {
    Owned(ScoreIndex),
    Borrowed(&'a ScoreIndex),
    Locked(MutexGuard<'a, ScoreIndex>),
}

impl Deref for IndexReference<'_> {
    type Target = ScoreIndex;

    fn deref(&self) -> &ScoreIndex {
        match self {
            IndexReference::Owned(index) => index,
            IndexReference::Borrowed(index) => index,
            IndexReference::Locked(index) => index,
        }
    }
}

impl MapIndex {
    /// See `ScoreIndex::raise_score`.
    #[inline]
    pub fn raise_score(&mut self, member: &Member, map_score: Option<i64>, score: i64) {
        match self {
            MapIndex::Inline(index) => {
                index.raise_score(member, map_score, score);
                let (limits, heap_size) = (index.limits, index.get_heap_size());
                if heap_size >= MIN_DEFERRED_BYTES && index.backfill_position.is_none() {
                    let index = DeferredIndex::new(std::mem::replace(index, ScoreIndex::new(limits)));
                    *self = MapIndex::Deferred { index, limits, heap_size };
                }
            }
            MapIndex::Deferred { index, limits, heap_size } => {
                *heap_size += if map_score.is_none() { ScoreIndex::estimate_member_bytes(*limits) } else { 0 };
                index.push_change(ScoreChange { member: member.clone(), map_score, score });
            }
        }
    }

    pub fn get_limits(&self) -> StandingsLimits {
        match self {
            MapIndex::Inline(index) => index.limits,
            MapIndex::Deferred { limits, .. } => *limits,
        }
    }

    pub fn has_every_member(&self) -> bool {
        !matches!(self, MapIndex::Inline(index) if index.backfill_position.is_some())
    }

    pub fn read_index(&self) -> IndexReference<'_> {
        match self {
            MapIndex::Inline(index) => IndexReference::Borrowed(index),
            MapIndex::Deferred { index, .. } => IndexReference::Locked(index.lock_index()),
        }
    }

    /// See `ScoreIndex::release_node`.
    pub fn release_node(&mut self) -> bool {
        match self {
            MapIndex::Inline(index) => index.release_node(),
            MapIndex::Deferred { index, .. } => index.lock_index().release_node(),
        }
    }

    pub fn get_heap_size(&self) -> usize {
        match self {
            MapIndex::Inline(index) => index.get_heap_size(),
            MapIndex::Deferred { heap_size, .. } => *heap_size,
        }
    }
}
