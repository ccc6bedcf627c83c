//! An index of the rising scores of a map's members. It is derived from the map, and is not part of its value.
//!
//! The members are in a copy-on-write B-tree in byte order. A branch has the highest score below each child, so a search
//! for the members that have reached a score enters only subtrees that have one. See `journal/live-standings.md`.

use std::ops::{ControlFlow, Range};

use arrayvec::ArrayVec;
use triomphe::Arc;

use crate::checksum::{require_integrity, sum_words};
use crate::lattice::{get_address_range, get_arc_size, preload_words};
use crate::leaders::Leaders;
use crate::member::hash_member;
use crate::pieces::Position;
use crate::score_counts::ScoreCounts;
use crate::{BatchedIndex, Member, StandingsLimits};

const NODE_CAPACITY: usize = 32;
const SCORES_PER_CACHE_LINE: usize = 8;
const MEMBERS_PER_CACHE_LINE: usize = 2;
const PRELOAD_COUNT: usize = 32;
/// The mean length of a node after insertions in random order.
const TYPICAL_NODE_LENGTH: usize = 21;

#[derive(Clone, Debug, Default)]
struct Node {
    /// The score of each member, or the highest score below each child.
    scores: ArrayVec<i64, NODE_CAPACITY>,
    /// In a branch, the lowest member below each child. The first one is never compared.
    members: ArrayVec<Member, NODE_CAPACITY>,
    /// Empty in a leaf.
    children: Vec<Arc<Node>>,
    /// The sum of `scores` and of the hashes of `members`. An update adjusts it, so a wrong one stays wrong.
    checksum: u64,
}

impl Node {
    fn compute_checksum(&self) -> u64 {
        let scores = self.scores.iter().map(|&score| score as u64);
        sum_words(scores.chain(self.members.iter().map(|member| hash_member(member))))
    }

    fn verify_checksum(&self) {
        require_integrity(self.checksum == self.compute_checksum());
    }

    fn replace_score(&mut self, index: usize, score: i64) -> i64 {
        self.checksum = self.checksum.wrapping_add_signed(score.wrapping_sub(self.scores[index]));
        std::mem::replace(&mut self.scores[index], score)
    }

    fn insert_member(&mut self, index: usize, member: &Member, score: i64) {
        self.checksum = sum_words([self.checksum, hash_member(member), score as u64]);
        self.members.insert(index, member.clone());
        self.scores.insert(index, score);
    }

    fn find_child_index(&self, member: &Member) -> usize {
        member.search_slice(&self.members[1..]).map_or_else(|index| index, |index| index + 1)
    }

    /// Sets the score of `member`, and returns its previous one. `self` must not be full, and may become full.
    fn raise_score(&mut self, member: &Member, score: i64, node_count: &mut usize) -> Option<i64> {
        if self.children.is_empty() {
            return match member.search_slice(&self.members) {
                Ok(index) => Some(self.replace_score(index, score)),
                Err(index) => {
                    self.insert_member(index, member, score);
                    None
                }
            };
        }
        let index = self.find_child_index(member);
        self.replace_score(index, self.scores[index].max(score));
        let old_score = Arc::make_mut(&mut self.children[index]).raise_score(member, score, node_count);
        if self.children[index].members.is_full() {
            self.split_child(index);
            *node_count += 1;
        }
        old_score
    }

    fn split_child(&mut self, index: usize) {
        let lower = Arc::make_mut(&mut self.children[index]);
        lower.verify_checksum();
        let mut upper = Node {
            scores: lower.scores.drain(NODE_CAPACITY / 2..).collect(),
            members: lower.members.drain(NODE_CAPACITY / 2..).collect(),
            children: lower.children.split_off(lower.children.len() / 2),
            checksum: 0,
        };
        upper.checksum = upper.compute_checksum();
        lower.checksum = lower.checksum.wrapping_sub(upper.checksum);
        let highest_score = lower.find_highest_score();
        self.replace_score(index, highest_score);
        self.insert_child(index + 1, Arc::new(upper));
    }

    fn insert_child(&mut self, index: usize, child: Arc<Node>) {
        self.insert_member(index, &child.members[0], child.find_highest_score());
        self.children.insert(index, child);
    }

    fn find_highest_score(&self) -> i64 {
        self.scores.iter().copied().fold(i64::MIN, i64::max)
    }

    /// Yields the indexes of the members or children from `start` on that have at least `minimum_score`.
    fn select_indexes(&self, minimum_score: i64, start: Option<&Member>) -> impl Iterator<Item = usize> {
        let start_index = match start {
            None => 0,
            Some(start) if self.children.is_empty() => self.members.partition_point(|member| member < start),
            Some(start) => self.find_child_index(start),
        };
        (start_index..self.scores.len()).filter(move |&index| self.scores[index] >= minimum_score)
    }

    /// Drops one descendant that has no children or is shared with a clone. Returns whether there was one.
    fn release_descendant(&mut self) -> bool {
        self.children.last_mut().and_then(Arc::get_mut).is_some_and(Node::release_descendant)
            || self.children.pop().is_some()
    }
}

/// Visits the selected members below `nodes`, which are in order and of one level. `start` applies to the first node.
/// Descending from many nodes at once overlaps their cache misses.
fn visit_nodes(
    nodes: &[&Node],
    minimum_score: i64,
    mut start: Option<&Member>,
    visit_member: &mut impl FnMut(&[u8], i64) -> ControlFlow<()>,
) -> ControlFlow<()> {
    preload_words(nodes, |node| node.scores.len() ^ node.members.len() ^ node.children.len());
    for index in (0..NODE_CAPACITY).step_by(SCORES_PER_CACHE_LINE) {
        preload_words(nodes, |node| node.scores[(index + SCORES_PER_CACHE_LINE).min(node.scores.len()) - 1] as usize);
    }
    let mut selected = Vec::new();
    for (node_index, &node) in nodes.iter().enumerate() {
        node.verify_checksum();
        let indexes = node.select_indexes(minimum_score, start.filter(|_| node_index == 0));
        selected.extend(indexes.map(|index| (node, index)));
    }
    if nodes[0].children.is_empty() {
        preload_words(&selected, |&(node, index)| node.members[index].len());
        return selected.iter().try_for_each(|&(node, index)| visit_member(&node.members[index], node.scores[index]));
    }
    let children = Vec::from_iter(selected.iter().map(|&(node, index)| &*node.children[index]));
    children
        .chunks(2 * NODE_CAPACITY)
        .try_for_each(|nodes| visit_nodes(nodes, minimum_score, start.take(), visit_member))
}

/// A search that pauses before it reads each node, so that the node can be prefetched.
pub(crate) struct IndexDescent<'a> {
    node: &'a Node,
    member: Member,
    /// The child to enter next. The list of children is an allocation of its own.
    child: Option<&'a Arc<Node>>,
}

impl IndexDescent<'_> {
    /// Calls `visit_range` with the next node, or with the reference to it. Returns `false` after the leaf.
    #[inline(never)]
    pub fn advance_level(&mut self, mut visit_range: impl FnMut(Range<*const u8>)) -> bool {
        if let Some(child) = self.child.take() {
            self.node = child;
            visit_range(get_address_range(std::slice::from_ref(self.node)));
        } else if self.node.children.is_empty() {
            return false;
        } else {
            let child = self.child.insert(&self.node.children[self.node.find_child_index(&self.member)]);
            visit_range(get_address_range(std::slice::from_ref(*child)));
        }
        true
    }
}

/// The arguments of `ScoreIndex::raise_score`.
pub(crate) struct ScoreChange {
    pub member: Member,
    pub map_score: Option<i64>,
    pub score: i64,
}

#[derive(Clone, Debug)]
pub(crate) struct ScoreIndex {
    root: Arc<Node>,
    node_count: usize,
    /// The first `top_count` members.
    leaders: Leaders,
    /// Every score, if `leaders` has too few to count up to `above_count`.
    all_scores: Option<ScoreCounts>,
    pub limits: StandingsLimits,
    /// The members of the map from this position on may be missing, unless they have changed since the index was created.
    pub backfill_position: Option<Position>,
}

impl ScoreIndex {
    pub fn new(limits: StandingsLimits) -> ScoreIndex {
        let backfill_position = Some(Position::default());
        let all_scores = (limits.above_count > limits.top_count).then(ScoreCounts::default);
        ScoreIndex {
            root: Arc::default(),
            node_count: 1,
            leaders: Leaders::default(),
            all_scores,
            limits,
            backfill_position,
        }
    }

    /// Sets the score of `member`, which must not be lower than its previous one. `map_score` is that previous one in the map.
    #[inline(never)]
    pub fn raise_score(&mut self, member: &Member, map_score: Option<i64>, score: i64) {
        let old_score = Arc::make_mut(&mut self.root).raise_score(member, score, &mut self.node_count);
        require_integrity(old_score == map_score || old_score.is_none() && self.backfill_position.is_some());
        if self.root.members.is_full() {
            let child = std::mem::take(&mut self.root);
            let root = Arc::make_mut(&mut self.root);
            root.insert_child(0, child);
            root.split_child(0);
            self.node_count += 2;
        }
        if let Some(all_scores) = &mut self.all_scores {
            all_scores.replace_score(old_score, score);
        }
        self.leaders.raise_score(member, old_score, score, self.limits.top_count as usize);
    }

    /// Loads the nodes that `changes` will read, one level of all at a time, so that their cache misses overlap.
    fn preload_nodes(&self, changes: &[ScoreChange]) {
        let mut nodes = ArrayVec::<&Node, PRELOAD_COUNT>::from_iter(changes.iter().map(|_| &*self.root));
        while !nodes[0].children.is_empty() {
            let children =
                nodes.iter().zip(changes).map(|(node, change)| &node.children[node.find_child_index(&change.member)]);
            let children = ArrayVec::<_, PRELOAD_COUNT>::from_iter(children);
            nodes = children.into_iter().map(|child| &**child).collect();
            preload_words(&nodes, |node| node.members.len() ^ node.scores.len() ^ node.children.len());
            for index in (0..NODE_CAPACITY).step_by(MEMBERS_PER_CACHE_LINE) {
                preload_words(&nodes, |node| node.members[index.min(node.members.len() - 1)].get_heap_size());
            }
            for index in (0..NODE_CAPACITY).step_by(SCORES_PER_CACHE_LINE) {
                preload_words(&nodes, |node| node.scores[index.min(node.scores.len() - 1)] as usize);
            }
        }
    }

    pub fn count_members_above(&self, score: i64) -> usize {
        match &self.all_scores {
            Some(all_scores) => all_scores.count_scores_above(score).min(self.limits.above_count as usize),
            None => self.leaders.count_scores_above(score),
        }
    }

    pub fn get_leaders(&self) -> &Leaders {
        &self.leaders
    }

    /// Visits the members from `start` on that have at least `minimum_score`, in byte order.
    pub fn visit_members(
        &self,
        minimum_score: i64,
        start: &[u8],
        mut visit_member: impl FnMut(&[u8], i64) -> ControlFlow<()>,
    ) {
        if !self.root.members.is_empty() {
            _ = visit_nodes(&[&self.root], minimum_score, Some(&start.into()), &mut visit_member);
        }
    }

    pub fn begin_descent(&self, member: &[u8]) -> IndexDescent<'_> {
        IndexDescent { node: &self.root, member: member.into(), child: None }
    }

    /// Frees one node. Returns `false` if only the root is left. The index may only be dropped afterwards.
    pub fn release_node(&mut self) -> bool {
        Arc::get_mut(&mut self.root).is_some_and(Node::release_descendant)
            || self.all_scores.as_mut().is_some_and(ScoreCounts::release_chunk)
    }

    /// Long members are shared with the map, which accounts for them.
    pub fn get_heap_size(&self) -> usize {
        size_of::<ScoreIndex>()
            + self.node_count * (get_arc_size::<Node>() + size_of::<Arc<Node>>())
            + self.leaders.get_heap_size()
            + self.all_scores.as_ref().map_or(0, ScoreCounts::get_heap_size)
    }

    pub fn estimate_member_bytes(limits: StandingsLimits) -> usize {
        let count_bytes = if limits.above_count > limits.top_count { 2 * size_of::<i64>() } else { 0 };
        get_arc_size::<Node>() / TYPICAL_NODE_LENGTH + count_bytes
    }
}

impl BatchedIndex for ScoreIndex {
    type Change = ScoreChange;
    const BATCH_LENGTH: usize = 128;

    fn apply_changes(&mut self, changes: &[ScoreChange]) {
        for group in changes.chunks(PRELOAD_COUNT) {
            self.preload_nodes(group);
            group.iter().for_each(|change| self.raise_score(&change.member, change.map_score, change.score));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::checksum::is_corruption_reported;

    #[test]
    fn changed_score_is_detected_before_it_is_read_or_replaced() {
        let (mut index, member) =
            (ScoreIndex::new(StandingsLimits { top_count: 3, above_count: 0 }), b"ada"[..].into());
        index.raise_score(&member, None, 7);
        index.leaders.corrupt_first_score();
        assert!(is_corruption_reported(|| index.get_leaders().iter_scores().sum::<i64>()));
        assert!(is_corruption_reported(|| index.count_members_above(6)));
        index.leaders.corrupt_first_score();
        Arc::make_mut(&mut index.root).scores[0] ^= 1;
        assert!(is_corruption_reported(|| index.visit_members(7, b"", |_, _| ControlFlow::Continue(()))));
        assert!(is_corruption_reported(|| index.raise_score(&member, Some(7), 8)));
    }
}
