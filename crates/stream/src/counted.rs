//! Which streams count, and the lowest bounds over them.
//!
//! The counted streams of a scope are the open streams that are reachable from its genesis streams through applied
//! `Close` records and admissions. Each inherits the bounds of its predecessors: the maximum along a path, and the
//! minimum over paths. Both watermarks are therefore monotone functions of the frontier.
//!
//! Edges are only ever added, so an entry changes what the streams after it inherit, and nothing else. Streams are
//! identified by their index in the stream table.

use std::collections::VecDeque;

use latchdb_command::RegionId;

use crate::watermark::{Scope, StreamBounds};

#[derive(Debug)]
struct Node {
    region: RegionId,
    /// The admitted streams and the successor, each with this stream's bounds at that entry.
    edges: Vec<(usize, [StreamBounds; 2])>,
    /// By scope, and `None` while the stream is unreachable.
    inherited: [Option<StreamBounds>; 2],
}

/// The open streams of one region. Every turn reads their bounds, so those are contiguous.
#[derive(Debug, Default)]
struct OpenStreams {
    indexes: Vec<usize>,
    /// By scope, parallel to `indexes`. Inherited bounds are included, and a stream that does not count has `StreamBounds::MAX`.
    bounds: Vec<[StreamBounds; 2]>,
    /// The minimum of `bounds`, or `None` if they have changed since.
    lowest: Option<[StreamBounds; 2]>,
}

#[derive(Debug, Default)]
pub(crate) struct CountedStreams {
    nodes: Vec<Node>,
    /// The position of each open stream in its region's `OpenStreams`.
    slots: Vec<Option<u32>>,
    regions: Vec<OpenStreams>,
}

impl CountedStreams {
    /// Adds the next stream of the table, as open and unreachable.
    pub fn add_stream(&mut self, region: RegionId) {
        let region_index = usize::from(region.0);
        self.regions.resize_with(self.regions.len().max(region_index + 1), OpenStreams::default);
        let open = &mut self.regions[region_index];
        self.slots.push(Some(open.indexes.len() as u32));
        open.indexes.push(self.nodes.len());
        open.bounds.push([StreamBounds::MAX; 2]);
        self.nodes.push(Node { region, edges: Vec::new(), inherited: [None; 2] });
    }

    pub fn close_stream(&mut self, index: usize) {
        let Some(slot) = self.slots[index].take() else { return };
        let open = &mut self.regions[usize::from(self.nodes[index].region.0)];
        open.indexes.swap_remove(slot as usize);
        open.bounds.swap_remove(slot as usize);
        open.lowest = None;
        if let Some(&moved) = open.indexes.get(slot as usize) {
            self.slots[moved] = Some(slot);
        }
    }

    /// Records the `bounds` of the next batch of the stream `index`, which are at least those of its previous batch.
    pub fn raise_bounds(&mut self, index: usize, region: RegionId, bounds: [StreamBounds; 2]) {
        let Some(slot) = self.slots[index] else { return };
        let open = &mut self.regions[usize::from(region.0)];
        open.bounds[slot as usize].iter_mut().zip(bounds).for_each(|(known, shown)| *known = known.join(shown));
        open.lowest = None;
    }

    /// Records that the stream `source` named `target` when it had `bounds`.
    pub fn add_edge(
        &mut self,
        source: usize,
        target: usize,
        bounds: [StreamBounds; 2],
        get_bounds: impl Fn(usize) -> [StreamBounds; 2],
    ) {
        self.nodes[source].edges.push((target, bounds));
        for scope in Scope::BOTH {
            if let Some(offered) = self.follow_edge(source, (target, bounds), scope) {
                self.offer_bounds(target, scope, offered, &get_bounds);
            }
        }
    }

    /// Returns what the target of an edge inherits through it, if the edge is reachable in `scope`.
    fn follow_edge(
        &self,
        source: usize,
        (target, bounds): (usize, [StreamBounds; 2]),
        scope: Scope,
    ) -> Option<StreamBounds> {
        let source = &self.nodes[source];
        let is_in_scope = scope == Scope::Global || self.nodes[target].region == source.region;
        Some(source.inherited[scope.get_index()].filter(|_| is_in_scope)?.join(bounds[scope.get_index()]))
    }

    /// Lowers what the stream `index` inherits to at most `offered`, and likewise for the streams after it.
    /// `get_bounds` returns the bounds of a stream's last applied batch.
    pub fn offer_bounds(
        &mut self,
        index: usize,
        scope: Scope,
        offered: StreamBounds,
        get_bounds: impl Fn(usize) -> [StreamBounds; 2],
    ) {
        let mut worklist = VecDeque::from([(index, offered)]);
        while let Some((index, offered)) = worklist.pop_front() {
            let node = &mut self.nodes[index];
            let lowest = node.inherited[scope.get_index()].map_or(offered, |known| known.meet(offered));
            if node.inherited[scope.get_index()].replace(lowest) == Some(lowest) {
                continue;
            }
            if let Some(slot) = self.slots[index] {
                let open = &mut self.regions[usize::from(node.region.0)];
                open.bounds[slot as usize][scope.get_index()] = lowest.join(get_bounds(index)[scope.get_index()]);
                open.lowest = None;
            }
            let edges = self.nodes[index].edges.iter();
            worklist.extend(edges.filter_map(|&edge| Some((edge.0, self.follow_edge(index, edge, scope)?))));
        }
    }

    /// Returns the lowest bounds of each region by scope, which are `StreamBounds::MAX` if none of its streams counts.
    pub fn compute_lowest_bounds(&mut self) -> impl Iterator<Item = [StreamBounds; 2]> {
        let meet_scopes =
            |left: [StreamBounds; 2], right: &[StreamBounds; 2]| [left[0].meet(right[0]), left[1].meet(right[1])];
        self.regions.iter_mut().map(move |OpenStreams { bounds, lowest, .. }| {
            *lowest.get_or_insert_with(|| bounds.iter().fold([StreamBounds::MAX; 2], meet_scopes))
        })
    }

    pub fn get_open_streams(&self, region: RegionId) -> &[usize] {
        &self.regions[usize::from(region.0)].indexes
    }

    /// Returns the counted streams of `region`, each with its own bounds or the inherited ones, whichever are greater.
    pub fn list_counted_streams(&self, region: RegionId, scope: Scope) -> impl Iterator<Item = (usize, StreamBounds)> {
        let open = &self.regions[usize::from(region.0)];
        let bounds = open.bounds.iter().map(move |bounds| bounds[scope.get_index()]);
        open.indexes.iter().copied().zip(bounds).filter(|&(_, bounds)| bounds != StreamBounds::MAX)
    }

    /// Returns what the stream `index` inherits, or `None` if it is not counted.
    pub fn get_inherited_bounds(&self, index: usize, scope: Scope) -> Option<StreamBounds> {
        self.slots[index].and(self.get_path_bounds(index, scope))
    }

    /// Returns what the stream `index`, open or closed, inherits, or `None` if it is unreachable.
    pub fn get_path_bounds(&self, index: usize, scope: Scope) -> Option<StreamBounds> {
        self.nodes[index].inherited[scope.get_index()]
    }
}
