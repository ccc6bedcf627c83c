//! Which streams count, and the watermarks over them.
//!
//! The counted streams of a scope are the open streams that are reachable from its genesis streams through applied
//! `Close` records and admissions. Each inherits the marks of its predecessors: the maximum along a path, and the
//! minimum over paths. Both watermarks are therefore monotone functions of the frontier.

use latchdb_command::Timestamp;
use serde::{Deserialize, Serialize};

/// The streams that a seal waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scope {
    Global,
    /// Only the streams of one region, for keyspaces that have it as their home.
    Regional,
}

impl Scope {
    pub const BOTH: [Scope; 2] = [Scope::Global, Scope::Regional];

    pub(crate) fn get_index(self) -> usize {
        self as usize
    }
}

/// Two promises of a stream about its later batches. Over all counted streams, the minimum `timestamp` is a replica's
/// watermark, and the minimum `watermark` is its finality watermark.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Marks {
    /// Later batches have greater timestamps.
    pub timestamp: Timestamp,
    /// Later batches change no key whose close timestamp is at most this.
    pub watermark: Timestamp,
}

impl Marks {
    pub(crate) fn join(self, other: Marks) -> Marks {
        Marks { timestamp: self.timestamp.max(other.timestamp), watermark: self.watermark.max(other.watermark) }
    }

    pub(crate) fn meet(self, other: Marks) -> Marks {
        Marks { timestamp: self.timestamp.min(other.timestamp), watermark: self.watermark.min(other.watermark) }
    }
}

/// Returns the marks that each of `node_count` streams inherits, or `None` for one that is unreachable from `roots`.
/// `list_edges` returns the streams that a stream names, each with its own marks at that point.
pub(crate) fn compute_inherited_marks(
    node_count: usize,
    roots: impl Iterator<Item = usize>,
    list_edges: impl Fn(usize) -> Vec<(usize, Marks)>,
) -> Vec<Option<Marks>> {
    let mut inherited: Vec<Option<Marks>> = vec![None; node_count];
    let mut worklist: std::collections::VecDeque<(usize, Marks)> = roots.map(|root| (root, Marks::default())).collect();
    while let Some((node, offered)) = worklist.pop_front() {
        let lowest = inherited[node].map_or(offered, |known| known.meet(offered));
        if inherited[node].replace(lowest) != Some(lowest) {
            worklist.extend(list_edges(node).into_iter().map(|(target, marks)| (target, lowest.join(marks))));
        }
    }
    inherited
}
