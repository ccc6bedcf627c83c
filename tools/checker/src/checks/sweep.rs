//! Evaluates claims against the bound that the preceding claims establish.

use crate::claim::KeyClaim;
use crate::model::KeyBound;
use crate::schema::Keyspace;

/// The number of violations after which a sweep stops. Explaining one replays the sweep, and later ones mostly repeat.
pub(super) const MAX_VIOLATIONS_PER_SWEEP: usize = 3;

/// Claims with their positions, which are times or session steps, in ascending order.
pub(super) type Timeline<'c, 'a> = Vec<(u64, &'c KeyClaim<'a>)>;

/// Orders the claims to which `get_position` gives a position.
pub(super) fn build_timeline<'c, 'a>(
    claims: impl IntoIterator<Item = &'c KeyClaim<'a>>,
    get_position: impl Fn(&KeyClaim) -> Option<u64>,
) -> Timeline<'c, 'a> {
    let mut timeline: Timeline = claims.into_iter().filter_map(|claim| Some((get_position(claim)?, claim))).collect();
    timeline.sort_by_key(|&(position, _)| position);
    timeline
}

/// Yields the facts of a timeline as a position advances.
pub(super) struct Sweep<'t, 'c, 'a> {
    facts: &'t [(u64, &'c KeyClaim<'a>)],
    passed_count: usize,
}

impl<'t, 'c, 'a> Sweep<'t, 'c, 'a> {
    pub fn new(facts: &'t [(u64, &'c KeyClaim<'a>)]) -> Self {
        Sweep { facts, passed_count: 0 }
    }

    /// Returns the facts before `position` that no earlier call returned.
    pub fn advance_to(&mut self, position: u64) -> &'t [(u64, &'c KeyClaim<'a>)] {
        let remaining = &self.facts[self.passed_count..];
        let count = remaining.iter().take_while(|&&(fact_position, _)| fact_position < position).count();
        self.passed_count += count;
        &remaining[..count]
    }

    pub fn get_passed_facts(&self) -> &'t [(u64, &'c KeyClaim<'a>)] {
        &self.facts[..self.passed_count]
    }
}

/// Finds the first of `facts` after which `predicate` holds. It must be monotone in the bound.
pub(super) fn find_deciding_fact<'c, 'a>(
    keyspace: &'a Keyspace,
    facts: &[&'c KeyClaim<'a>],
    join: impl Fn(&mut KeyBound<'a>, &KeyClaim<'a>),
    predicate: impl Fn(&KeyBound<'a>) -> bool,
) -> Option<&'c KeyClaim<'a>> {
    let indexes: Vec<usize> = (0..facts.len()).collect();
    let index = indexes.partition_point(|&last_index| {
        let mut bound = KeyBound::new(keyspace);
        facts[..=last_index].iter().for_each(|fact| join(&mut bound, fact));
        !predicate(&bound)
    });
    facts.get(index).copied()
}
