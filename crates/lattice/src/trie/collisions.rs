//! The leaves of many entries with one hash, which a client can craft because the hash has no seed.

use triomphe::Arc;

use super::leaf::Leaf;
use super::{Entry, Node};
use crate::lattice::get_arc_size;

#[derive(Clone)]
pub(super) struct Collisions<E> {
    /// Each is a `Node::Leaf`. They are in key order.
    leaves: Vec<Node<E>>,
    /// For each leaf after the first, the least key that belongs to it.
    separators: Vec<Box<[u8]>>,
}

impl<E> Collisions<E> {
    pub fn iter_leaves(&self) -> std::slice::Iter<'_, Node<E>> {
        self.leaves.iter()
    }
}

impl<E: Entry> Collisions<E> {
    fn find_leaf_index(&self, key: &[u8]) -> usize {
        self.separators.partition_point(|separator| **separator <= *key)
    }

    #[cold]
    pub fn get_leaf(&self, key: &[u8]) -> &Leaf<E> {
        self.leaves[self.find_leaf_index(key)].get_leaf(key)
    }

    #[cold]
    pub fn get_leaf_mut(&mut self, key: &[u8]) -> &mut Leaf<E> {
        let index = self.find_leaf_index(key);
        self.leaves[index].get_leaf_mut(key)
    }

    /// Like `Node::release_leaf`.
    pub fn release_leaf(&mut self) -> Option<Leaf<E>> {
        std::iter::from_fn(|| self.leaves.pop()).find_map(|mut node| node.release_leaf())
    }

    /// Halves the leaf of `key` in `node`, which is a leaf or has collisions. Returns the size of the memory that this adds.
    pub fn split_leaf(node: &mut Node<E>, key: &[u8]) -> usize {
        let Node::Collisions(collisions) = node else {
            let leaves = vec![std::mem::replace(node, Node::Leaf(Leaf::default()))];
            *node = Node::Collisions(Arc::new(Collisions { leaves, separators: Vec::new() }));
            return get_arc_size::<Collisions<E>>() + size_of::<Node<E>>() + Collisions::split_leaf(node, key);
        };
        let collisions = Arc::make_mut(collisions);
        let index = collisions.find_leaf_index(key);
        let leaf = collisions.leaves[index].get_leaf_mut(key);
        let (stamp, entries) = (leaf.stamp, leaf.get_entries_mut());
        let (lower, upper) = entries.split_at_mut(entries.len() / 2);
        let separator = Box::<[u8]>::from(upper[0].get_key());
        let added_size = size_of::<Node<E>>() + size_of_val(&separator) + separator.len();
        let halves = [lower, upper].map(|half| Node::Leaf(Leaf::take_entries(half, 0, stamp)));
        collisions.leaves.splice(index..=index, halves);
        collisions.separators.insert(index, separator);
        added_size
    }
}
