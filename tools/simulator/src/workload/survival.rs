//! Records the batches on which each reply rests, so that the history keeps the replies whose batches survive a loss.

use std::collections::BTreeMap;

use latchdb_checker::history::{Answer, Event, Operation, Outcome};
use latchdb_command::{Frontier, StreamId};
use latchdb_stream::StreamTable;

use crate::cluster::{Cluster, NodeIndex};
use crate::time::Micros;

#[derive(Default)]
struct Basis {
    /// What the replica had applied, and what its token covered.
    state: Frontier,
    /// Each `Close` without a loss that the replica had applied. A token omits those of retired streams.
    closes: Frontier,
    /// The batches with updates that were first logged while the request was open.
    concurrent_batches: Frontier,
}

/// The bases of the replies, by their time and their replica's name.
#[derive(Default)]
pub struct ReplyBases(BTreeMap<(Micros, String), Basis>);

impl ReplyBases {
    /// `node` has replied with `token` to a request from when `Invariants::list_update_batches` had `first_batch_index` items.
    pub fn record_reply(&mut self, cluster: &Cluster, node: NodeIndex, token: &Frontier, first_batch_index: usize) {
        // The invariants do not see the batches of a lost node that keeps running.
        let Some(replica) = cluster.get_replica(node).filter(|_| !cluster.get_node(node).is_lost) else { return };
        let invariants = cluster.get_invariants();
        let basis = self.0.entry((cluster.get_time(), cluster.get_name(node).to_owned())).or_default();
        basis.state.join(token);
        let table = replica.get_replicator().get_table();
        basis.state.join(&invariants.get_batch_counts(table));
        let mut closes = table.get_full_frontier();
        closes.retain(|stream, _| table.get_close(stream).is_some_and(|close| close.loss.is_none()));
        basis.closes.join(&closes);
        basis.concurrent_batches.join(&invariants.list_update_batches()[first_batch_index..].iter().copied().collect());
    }

    /// Whether the reply in `event` may rest on a batch that the converged `table` lacks.
    pub fn is_lost(&self, cluster: &Cluster, table: &StreamTable, event: &Event) -> bool {
        let is_lost = |&(stream, sequence): &(StreamId, u64)| is_position_lost(table, stream, sequence);
        let has_lost_batch = |frontier: &Frontier| frontier.get_positions().iter().any(is_lost);
        let has_lost_update =
            |frontier: &Frontier| has_lost_batch(&cluster.get_invariants().find_last_updates(frontier));
        match event {
            Event::Query(query) => self.0.get(&(query.complete_us, query.replica.clone())).is_none_or(|basis| {
                // Any other answer may rest on the watermark of an empty batch, or on a `Close`.
                match query.answer {
                    Answer::Yes => has_lost_update(&basis.state),
                    _ => has_lost_batch(&basis.state) || has_lost_batch(&basis.closes),
                }
            }),
            Event::Update(update) => {
                self.0.get(&(update.complete_us, update.replica.clone())).is_none_or(|basis| {
                    match (&update.outcome, &update.operation) {
                        (Outcome::Acknowledged, Operation::Max(_) | Operation::Fill { .. })
                            if !basis.concurrent_batches.is_empty() =>
                        {
                            has_lost_batch(&basis.concurrent_batches)
                        }
                        _ => has_lost_batch(&basis.state) || has_lost_batch(&basis.concurrent_batches),
                    }
                })
            }
            _ => true,
        }
    }
}

/// Whether the converged `table` shows that the entry at `sequence` of `stream` was lost.
fn is_position_lost(table: &StreamTable, stream: StreamId, sequence: u64) -> bool {
    table.get_sequence(stream) < sequence || table.is_lost_position(stream, sequence)
}
