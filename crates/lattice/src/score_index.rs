//! An index of the rising scores of a map's members. It is derived from the map, and is not part of its value.
//!
//! The members are in a copy-on-write B-tree in byte order. A branch has the highest score below each child, so a search
//! for the members that have reached a score enters only subtrees that have one. See `journal/live-standings.md`.

use std::ops::ControlFlow;

use arrayvec::ArrayVec;
use triomphe::Arc;

use crate::Member;
use crate::lattice::get_arc_size;
use crate::pieces::Position;

const NODE_CAPACITY: usize = 32;

#[derive(Clone, Debug, Default)]
struct Node {
    /// The score of each member, or the highest score below each child.
    scores: ArrayVec<i64, NODE_CAPACITY>,
    /// In a branch, the lowest member below each child. The first one is never compared.
    members: ArrayVec<Member, NODE_CAPACITY>,
    /// Empty in a leaf.
    children: Vec<Arc<Node>>,
}

impl Node {
    fn find_child_index(&self, member: &Member) -> usize {
        self.members[1..].partition_point(|lowest| lowest <= member)
    }

    /// Sets the score of `member`, and returns its previous one. `self` must not be full, and may become full.
    fn raise_score(&mut self, member: &Member, score: i64, node_count: &mut usize) -> Option<i64> {
        if self.children.is_empty() {
            return match self.members.binary_search(member) {
                Ok(index) => Some(std::mem::replace(&mut self.scores[index], score)),
                Err(index) => {
                    self.members.insert(index, member.clone());
                    self.scores.insert(index, score);
                    None
                }
            };
        }
        let index = self.find_child_index(member);
        self.scores[index] = self.scores[index].max(score);
        let old_score = Arc::make_mut(&mut self.children[index]).raise_score(member, score, node_count);
        if self.children[index].members.is_full() {
            self.split_child(index);
            *node_count += 1;
        }
        old_score
    }

    fn split_child(&mut self, index: usize) {
        let lower = Arc::make_mut(&mut self.children[index]);
        let upper = Node {
            scores: lower.scores.drain(NODE_CAPACITY / 2..).collect(),
            members: lower.members.drain(NODE_CAPACITY / 2..).collect(),
            children: lower.children.split_off(lower.children.len() / 2),
        };
        self.scores[index] = lower.find_highest_score();
        self.insert_child(index + 1, Arc::new(upper));
    }

    fn insert_child(&mut self, index: usize, child: Arc<Node>) {
        self.scores.insert(index, child.find_highest_score());
        self.members.insert(index, child.members[0].clone());
        self.children.insert(index, child);
    }

    fn find_highest_score(&self) -> i64 {
        self.scores.iter().copied().fold(i64::MIN, i64::max)
    }

    fn visit_members(
        &self,
        minimum_score: i64,
        start: Option<&Member>,
        visit_member: &mut impl FnMut(&[u8], i64) -> ControlFlow<()>,
    ) -> ControlFlow<()> {
        let start_index = match start {
            None => 0,
            Some(start) if self.children.is_empty() => self.members.partition_point(|member| member < start),
            Some(start) => self.find_child_index(start),
        };
        for index in (start_index..self.scores.len()).filter(|&index| self.scores[index] >= minimum_score) {
            match self.children.get(index) {
                Some(child) => {
                    child.visit_members(minimum_score, start.filter(|_| index == start_index), visit_member)?
                }
                None => visit_member(&self.members[index], self.scores[index])?,
            }
        }
        ControlFlow::Continue(())
    }

    /// Drops one descendant that has no children or is shared with a clone. Returns whether there was one.
    fn release_descendant(&mut self) -> bool {
        self.children.last_mut().and_then(Arc::get_mut).is_some_and(Node::release_descendant)
            || self.children.pop().is_some()
    }
}

#[derive(Clone, Debug)]
pub(crate) struct ScoreIndex {
    root: Arc<Node>,
    node_count: usize,
    /// The highest `top_count` scores, descending.
    top_scores: Vec<i64>,
    top_count: usize,
    /// The members of the map from this position on may be missing, unless they have changed since the index was created.
    pub backfill_position: Option<Position>,
}

impl ScoreIndex {
    pub fn new(top_count: usize) -> ScoreIndex {
        let backfill_position = Some(Position::default());
        ScoreIndex { root: Arc::default(), node_count: 1, top_scores: Vec::new(), top_count, backfill_position }
    }

    /// Sets the score of `member`, which must not be lower than its previous one.
    #[inline(never)]
    pub fn raise_score(&mut self, member: &Member, score: i64) {
        let old_score = Arc::make_mut(&mut self.root).raise_score(member, score, &mut self.node_count);
        if self.root.members.is_full() {
            let child = std::mem::take(&mut self.root);
            let root = Arc::make_mut(&mut self.root);
            root.insert_child(0, child);
            root.split_child(0);
            self.node_count += 2;
        }
        if old_score.is_none() && self.top_scores.len() < self.top_count {
            self.top_scores.push(i64::MIN);
        }
        // Scores have no names, so a member that was not among them replaces the lowest one.
        if let Some(replaced) = self.top_scores.last().map(|&lowest| lowest.max(old_score.unwrap_or(lowest)))
            && score > replaced
        {
            let old_index = self.top_scores.partition_point(|&other| other > replaced);
            let new_index = self.top_scores.partition_point(|&other| other >= score);
            self.top_scores.copy_within(new_index..old_index, new_index + 1);
            self.top_scores[new_index] = score;
        }
    }

    pub fn get_top_scores(&self) -> &[i64] {
        &self.top_scores
    }

    /// Visits the members from `start` on that have at least `minimum_score`, in byte order.
    pub fn visit_members(
        &self,
        minimum_score: i64,
        start: &[u8],
        mut visit_member: impl FnMut(&[u8], i64) -> ControlFlow<()>,
    ) {
        _ = self.root.visit_members(minimum_score, Some(&start.into()), &mut visit_member);
    }

    /// Frees one node. Returns `false` if only the root is left. The index may only be dropped afterwards.
    pub fn release_node(&mut self) -> bool {
        Arc::get_mut(&mut self.root).is_some_and(Node::release_descendant)
    }

    /// Long members are shared with the map, which accounts for them.
    pub fn get_heap_size(&self) -> usize {
        size_of::<ScoreIndex>()
            + self.node_count * (get_arc_size::<Node>() + size_of::<Arc<Node>>())
            + size_of_val(self.top_scores.as_slice())
    }
}
