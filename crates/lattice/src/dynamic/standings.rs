//! Monotone queries on the scores of a map of `max`, `counter` or `tally`, in time independent of its size.

use std::ops::ControlFlow;

use crate::Value;
use crate::map_index::IndexReference;
use crate::score_index::ScoreIndex;

/// A map up to this size keeps no index: each query builds one.
const UNINDEXED_MEMBER_COUNT: usize = 64;
/// The number of members that one call of [`Value::backfill_standings`] indexes.
const STEP_MEMBER_COUNT: usize = 128;

/// How far the standings of a map reach.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StandingsLimits {
    /// The number of highest scores that can be listed.
    pub top_count: u32,
    /// The members above a score are counted up to the greater of this and `top_count`.
    pub above_count: u32,
}

/// The scores of a map, each clamped to a cap. Every answer only grows with the map.
#[derive(Debug)]
pub struct Standings<'a> {
    index: IndexReference<'a>,
    cap: i64,
}

impl Value {
    /// Returns the standings of a map, or of bottom. A large map gives `None` until
    /// [`update_standings`](Value::update_standings) or [`backfill_standings`](Value::backfill_standings) has indexed it.
    /// From then on, every change updates the index. Other `limits` need another backfill. The result can hold a lock, so drop
    /// it before the next call.
    pub fn get_standings(&self, limits: StandingsLimits, cap: i64) -> Option<Standings<'_>> {
        let mut index = match self {
            Value::Map(map) if map.len() > UNINDEXED_MEMBER_COUNT => {
                return map
                    .get_score_index()
                    .filter(|index| index.get_limits() == limits)
                    .map(|index| Standings { index: index.read_index(), cap });
            }
            _ => ScoreIndex::new(limits),
        };
        if let Value::Map(map) = self {
            map.copy_scores(&mut index, map.len());
        }
        Some(Standings { index: IndexReference::Owned(index), cap })
    }

    /// Indexes a map that a change has made large, in time proportional to that change. Before the change, it had
    /// `old_member_count` members.
    #[inline]
    pub fn update_standings(&mut self, limits: StandingsLimits, old_member_count: usize) {
        if let Value::Map(map) = self
            && (old_member_count..map.len()).contains(&UNINDEXED_MEMBER_COUNT)
        {
            map.index_scores(limits, map.len());
        }
    }

    /// Indexes a bounded number of members. Returns whether more remain.
    pub fn backfill_standings(&mut self, limits: StandingsLimits) -> bool {
        let Value::Map(map) = self else { return false };
        map.index_scores(limits, STEP_MEMBER_COUNT);
        map.get_score_index().is_none()
    }
}

impl Standings<'_> {
    /// Yields up to `top_count` scores, from the highest.
    pub fn iter_top_scores(&self) -> impl Iterator<Item = i64> {
        self.index.get_leaders().iter_scores().map(|score| score.min(self.cap))
    }

    /// Returns up to `count` of the `top_count` highest members with at least `minimum_score`. Equal scores are in byte order.
    pub fn list_leaders(&self, minimum_score: i64, count: usize) -> Vec<(Vec<u8>, i64)> {
        let (leaders, mut members) = (self.index.get_leaders(), Vec::new());
        let capped_count = leaders.iter_scores().take(count).take_while(|&score| score >= self.cap).count();
        // The cap makes these scores equal, and any number of members can have it.
        if capped_count > 0 {
            self.visit_members(self.cap.max(minimum_score), &[], |member, score| {
                members.push((member.to_vec(), score));
                if members.len() < capped_count { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
            });
        }
        let others = leaders.iter_members().take(count).skip(capped_count);
        members.extend(
            others.take_while(|&(_, score)| score >= minimum_score).map(|(member, score)| (member.to_vec(), score)),
        );
        members
    }

    /// Returns the number of members with more than `score`, up to the greater of the two limits.
    pub fn count_members_above(&self, score: i64) -> usize {
        if score < self.cap { self.index.count_members_above(score) } else { 0 }
    }

    /// Visits the members from `start` on that have at least `minimum_score`, in byte order, each with its score.
    pub fn visit_members(
        &self,
        minimum_score: i64,
        start: &[u8],
        mut visit_member: impl FnMut(&[u8], i64) -> ControlFlow<()>,
    ) {
        if minimum_score <= self.cap {
            self.index.visit_members(minimum_score, start, |member, score| visit_member(member, score.min(self.cap)));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;
    use crate::{Counter, LatticeType, Reader, Releaser, Update};

    const CAP: i64 = 90;

    fn assert_standings(standings: &Standings<'_>, model: &BTreeMap<Vec<u8>, i64>, limits: StandingsLimits) {
        let mut scores = Vec::from_iter(model.values().map(|&score| score.min(CAP)));
        scores.sort_unstable_by(|left, right| right.cmp(left));
        scores.truncate(limits.top_count.max(limits.above_count) as usize);
        assert_eq!(Vec::from_iter(standings.iter_top_scores()), scores[..scores.len().min(limits.top_count as usize)]);
        let mut leaders = Vec::from_iter(model.iter().map(|(member, &score)| (member.clone(), score.min(CAP))));
        leaders.sort_by_key(|&(_, score)| std::cmp::Reverse(score));
        for (bound, count) in [(i64::MIN, limits.top_count as usize), (85, limits.top_count.div_ceil(2) as usize)] {
            let expected = leaders.iter().take(count).filter(|&&(_, score)| score >= bound);
            assert_eq!(standings.list_leaders(bound, count), Vec::from_iter(expected.cloned()));
        }
        for (bound, start) in [(i64::MIN, ""), (0, "5"), (70, "123"), (CAP - 1, ""), (CAP, "77"), (CAP + 1, "")] {
            assert_eq!(standings.count_members_above(bound), scores.iter().filter(|&&score| score > bound).count());
            let mut members = Vec::new();
            standings.visit_members(bound, start.as_bytes(), |member, score| {
                members.push((member.to_vec(), score));
                ControlFlow::Continue(())
            });
            let clamped = model.range(Vec::from(start)..).map(|(member, &score)| (member.clone(), score.min(CAP)));
            assert_eq!(members, Vec::from_iter(clamped.filter(|&(_, score)| score >= bound)));
        }
    }

    #[test]
    fn deferred_index_matches_model_in_the_map_and_in_its_clones() {
        let (limits, lattice_type) =
            (StandingsLimits { top_count: 50, above_count: 30_000 }, "map(max)".parse().unwrap());
        let (mut value, mut model, mut clones) = (Value::default(), BTreeMap::new(), Vec::new());
        for step in 0..100_000_u64 {
            let random = crate::combine_words([step]);
            let (member, score) =
                ((random % 25_000).to_string().into_bytes(), (random >> 40) as i64 % (1 + step as i64 / 1050));
            let old_member_count = value.count_members();
            value.apply_update(&lattice_type, [&member[..]], &Update::Max(score)).unwrap();
            value.update_standings(limits, old_member_count);
            model.entry(member).and_modify(|old: &mut i64| *old = score.max(*old)).or_insert(score);
            clones.extend((step % 30_011 == 30_000).then(|| (value.clone(), model.clone())));
        }
        for (clone, expected) in clones.into_iter().chain([(value, model)]) {
            let standings = clone.get_standings(limits, CAP).unwrap();
            assert!(matches!(standings.index, IndexReference::Locked(_)));
            assert_standings(&standings, &expected, limits);
            let Value::Map(map) = &clone else { panic!("expected a map") };
            let size_percent = map.get_score_index().unwrap().get_heap_size() * 100 / standings.index.get_heap_size();
            assert!((90..150).contains(&size_percent), "the estimate is {size_percent}% of the size");
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(64))]

        #[test]
        fn matches_model_through_updates_joins_backfill_and_clones(
            updates in prop::collection::vec((0..1500u32, -20..100i64), 0..2500),
            top_count in 1..200u32,
            above_count in prop_oneof![Just(0), 0..2000u32],
            is_backfilled: bool,
        ) {
            let limits = StandingsLimits { top_count, above_count };
            let lattice_type: LatticeType = "map(max)".parse().unwrap();
            let (mut value, mut model, mut clones) = (Value::default(), BTreeMap::new(), Vec::new());
            for (index, (number, score)) in updates.into_iter().enumerate() {
                let (member, old_member_count) = (format!("{}{number}", "5".repeat(number as usize % 3 * 20)).into_bytes(), value.count_members());
                if index % 3 == 0 {
                    let (mut delta, mut encoding) = (Value::default(), Vec::new());
                    delta.apply_update(&lattice_type, [&member[..]], &Update::Max(score)).unwrap();
                    delta.encode(&mut encoding);
                    value.join_encoded(&lattice_type, &mut Reader::new(&encoding), Counter::ALL_COLUMNS).unwrap();
                } else {
                    value.apply_update(&lattice_type, [&member[..]], &Update::Max(score)).unwrap();
                }
                model.entry(member).and_modify(|old: &mut i64| *old = score.max(*old)).or_insert(score);
                if !is_backfilled {
                    value.update_standings(limits, old_member_count);
                } else if index > 600 && index % 100 == 0 {
                    value.backfill_standings(limits);
                }
                if index % 500 == 40 {
                    clones.push((value.clone(), model.clone()));
                }
            }
            for (mut clone, expected) in clones.into_iter().chain([(value, model)]) {
                while is_backfilled && clone.get_standings(limits, CAP).is_none() {
                    clone.backfill_standings(limits);
                }
                assert_standings(&clone.get_standings(limits, CAP).unwrap(), &expected, limits);
                let mut releaser = Releaser::default();
                releaser.push(clone);
                while releaser.poll() {}
            }
        }
    }
}
