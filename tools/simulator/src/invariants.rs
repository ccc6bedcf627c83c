//! Invariants of the replicas' internal state, which no client can observe.
//!
//! The checks see every record on its way to a log, and the stream table of a replica after each of its turns.

use std::collections::{BTreeMap, BTreeSet};

use latchdb_command::{Frontier, SessionToken, StreamId};
use latchdb_replica::{LogCommand, Replica, Settings};
use latchdb_stream::{Batch, BatchOutcome, Close, Record, Scope, StreamBounds, StreamMap, StreamState, StreamTable};

use crate::cluster::{Node, NodeIndex};
use crate::coverage::Coverage;
use crate::durability::{check_copies, get_stream_region, has_removed};
use crate::time::Micros;
use crate::violation::{Violation, ensure, violation};

/// How many entries may exceed a byte limit: those accepted just below it, and the next one of each stream.
const LIMIT_SLACK_ENTRY_COUNT: usize = 64;

/// What the previous check saw of one process.
#[derive(Default)]
pub struct ProcessView {
    table_version: u64,
    sequences: StreamMap<u64>,
    /// The number of `sequences` that the table lacked at the last check.
    forgotten_count: usize,
    /// By scope.
    lowest_bounds: [StreamBounds; 2],
    digested_position: Option<Position>,
    held_bytes: usize,
    /// A log is truncated by whole segments, so a process may start with more than its predecessor held.
    replayed_bytes: usize,
}

impl ProcessView {
    pub fn new(replica: &Replica) -> ProcessView {
        ProcessView { replayed_bytes: replica.get_replicator().get_held_bytes(), ..ProcessView::default() }
    }
}

/// Everything that any replica has logged or applied of one stream.
#[derive(Default)]
struct StreamHistory {
    region: usize,
    batches: BTreeMap<u64, Batch>,
    /// The sequences of the batches that are not empty.
    update_sequences: BTreeSet<u64>,
    applied_count: u64,
    /// The length of the `Close` that was applied last. It is below `applied_count` if applied batches were lost.
    closed_length: Option<u64>,
    close: Option<Close>,
    /// The shortest lossy `Close` since the last loss in its region.
    lossy_close: Option<Close>,
}

fn get_history<'a>(
    streams: &'a mut BTreeMap<StreamId, StreamHistory>,
    nodes: &[Node],
    stream: StreamId,
) -> &'a mut StreamHistory {
    streams
        .entry(stream)
        .or_insert_with(|| StreamHistory { region: get_stream_region(nodes, stream), ..StreamHistory::default() })
}

impl StreamHistory {
    /// Returns the sequence of the last batch with updates among the first `batch_count`, or 0.
    fn find_last_update(&self, batch_count: u64) -> u64 {
        self.update_sequences.range(..=batch_count).next_back().copied().unwrap_or(0)
    }

    fn check_close(&mut self, node: NodeIndex, close: &Close) -> Result<(), Violation> {
        let first = self.close.get_or_insert_with(|| close.clone());
        ensure!(first == close, "two_closes", "n{node} has {close:?}, but another replica has {first:?}");
        let applied_count = self.applied_count;
        ensure!(applied_count <= close.length, "applied_beyond_close", "batch {applied_count} follows {close:?}");
        Ok(())
    }

    /// Only the loss of its batches lets another `Close` replace a lossy one.
    fn check_lossy_close(&mut self, node: NodeIndex, close: &Close) -> Result<(), Violation> {
        let first = self.lossy_close.get_or_insert_with(|| close.clone());
        if close.supersedes(first) {
            first.clone_from(close);
        }
        ensure!(
            first == close || first.supersedes(close),
            "two_closes",
            "n{node} has {close:?}, but another replica has {first:?}"
        );
        Ok(())
    }
}

/// Checks `state`, which `node` has just applied, against the processes and the checkpoints that have survived a loss.
/// Its `Close` must also keep the next of the `applied_count` batches that were ever applied, if a survivor has logged that.
fn check_survivors(nodes: &[Node], node: NodeIndex, state: &StreamState, applied_count: u64) -> Result<(), Violation> {
    let (stream, close) = (state.descriptor.stream, state.close.as_ref());
    let replicas = nodes.iter().filter_map(|state| Some(&state.process.as_ref()?.replica));
    let is_survivor =
        |node: NodeIndex| !nodes[node].is_lost && !replicas.clone().any(|replica| has_removed(replica, node));
    for (other, survivor) in nodes.iter().enumerate().filter(|&(other, _)| is_survivor(node) && is_survivor(other)) {
        let table = survivor.process.as_ref().map(|process| process.replica.get_replicator().get_table());
        let other_state = table.and_then(|table| table.get_stream(stream));
        let other_close = other_state.and_then(|state| state.close.as_ref());
        let is_same = close.zip(other_close).is_none_or(|(own, other)| own == other);
        ensure!(is_same, "two_closes", "n{node} has {close:?}, but n{other} has {other_close:?}");
        let next = close.filter(|close| close.length < applied_count).map(|close| (stream, close.length + 1));
        let is_logged = next.is_some_and(|next| survivor.contents.list_logged_batches().any(|logged| logged == next));
        ensure!(!is_logged, "applied_beyond_close", "n{other} has logged the batch that follows {close:?}");
        let checkpointed = survivor.contents.list_checkpoints().map(|checkpoint| checkpoint.get_sequence(stream));
        let counts = checkpointed
            .chain(other_state.map(StreamState::get_batch_count))
            .filter(|&count| count < u64::from(u32::MAX));
        let count = counts.fold(state.get_batch_count(), u64::max);
        let close = close.or(other_close);
        ensure!(
            close.is_none_or(|close| count <= close.length),
            "applied_beyond_close",
            "n{node} or n{other} has batch {count}, which follows {close:?}"
        );
    }
    Ok(())
}

pub struct Invariants {
    streams: BTreeMap<StreamId, StreamHistory>,
    /// The positions of the batches with updates, in the order in which they were first logged.
    update_batches: Vec<(StreamId, u64)>,
    /// The first digest that was computed at each catalog version and session frontier, with its node. In such a frontier,
    /// a lossy `Close` differs from the lost batch that had its sequence.
    digests: Vec<(Position, u128, NodeIndex)>,
    max_held_bytes: usize,
    max_inbox_bytes: usize,
    max_entry_bytes: usize,
    /// The region that has lost more than one failure group, and whose updates may have one copy for now.
    pub damaged_region: Option<usize>,
    /// The same region, if it may also have lost applied entries.
    pub lossy_region: Option<usize>,
}

impl Invariants {
    pub fn new(settings: &Settings) -> Invariants {
        Invariants {
            streams: BTreeMap::new(),
            update_batches: Vec::new(),
            digests: Vec::new(),
            max_held_bytes: 2 * settings.replication.log_limit_bytes,
            max_inbox_bytes: 2 * settings.replication.inbox_bytes,
            max_entry_bytes: size_of::<Close>(),
            damaged_region: None,
            lossy_region: None,
        }
    }

    /// Checks the records that `node` is about to write. Returns the positions of their batches.
    pub fn check_log_commands(
        &mut self,
        nodes: &[Node],
        node: NodeIndex,
        commands: &[LogCommand],
    ) -> Result<Vec<(StreamId, u64)>, Violation> {
        let mut positions = Vec::new();
        for record in commands.iter().filter_map(LogCommand::get_record).filter(|_| !nodes[node].is_lost) {
            if let Record::Close(close) = record {
                let history = get_history(&mut self.streams, nodes, close.descriptor.stream);
                if self.lossy_region != Some(history.region) {
                    history.check_close(node, close)?;
                } else if close.loss.is_some() {
                    history.check_lossy_close(node, close)?;
                }
            }
            for batch in record.list_batches() {
                let history = get_history(&mut self.streams, nodes, batch.stream);
                let first = &*history.batches.entry(batch.sequence).or_insert_with(|| batch.clone());
                ensure!(first == batch, "forked_stream", "n{node} logs {batch:?}, but another log has {first:?}");
                if !batch.payload.is_empty() && history.update_sequences.insert(batch.sequence) {
                    self.update_batches.push((batch.stream, batch.sequence));
                }
                positions.push((batch.stream, batch.sequence));
                self.max_entry_bytes = self.max_entry_bytes.max(batch.get_size());
            }
        }
        Ok(positions)
    }

    /// Returns the last batch with updates that any replica has applied of each stream.
    pub fn get_applied_updates(&self) -> Frontier {
        let streams = self.streams.iter().filter(|(_, history)| self.damaged_region != Some(history.region));
        streams.map(|(&stream, history)| (stream, history.find_last_update(history.applied_count))).collect()
    }

    /// Returns the number of batches that `table` has of each stream.
    pub fn get_batch_counts(&self, table: &StreamTable) -> Frontier {
        let streams = self.streams.iter().filter_map(|(&stream, history)| {
            let batch_count = if table.is_forgotten(stream) {
                history.closed_length.unwrap_or(history.applied_count)
            } else {
                table.get_stream(stream)?.get_batch_count()
            };
            Some((stream, batch_count))
        });
        streams.collect()
    }

    /// Lowers each position of a stream in `frontier` to its last batch with updates.
    pub fn find_last_updates(&self, frontier: &Frontier) -> Frontier {
        let lower_position = |&(stream, sequence): &(StreamId, u64)| {
            (stream, self.streams.get(&stream).map_or(sequence, |history| history.find_last_update(sequence)))
        };
        frontier.get_positions().iter().map(lower_position).collect()
    }

    /// Returns the last batch with updates that `table` has of each stream.
    pub fn get_updates_in_table(&self, table: &StreamTable) -> Frontier {
        self.find_last_updates(&self.get_batch_counts(table))
    }

    pub fn list_update_batches(&self) -> &[(StreamId, u64)] {
        &self.update_batches
    }

    #[cfg(test)]
    pub fn get_batch(&self, (stream, sequence): (StreamId, u64)) -> Option<&Batch> {
        self.streams.get(&stream)?.batches.get(&sequence)
    }

    /// Returns the positions of the logged batches whose payload contains `bytes`.
    pub fn list_batches_containing(&self, bytes: &[u8]) -> impl Iterator<Item = (StreamId, u64)> {
        (self.streams.values())
            .flat_map(|history| history.update_sequences.iter().filter_map(|sequence| history.batches.get(sequence)))
            .filter(move |batch| batch.payload.windows(bytes.len()).any(|window| window == bytes))
            .map(|batch| (batch.stream, batch.sequence))
    }

    /// Replaces what was applied of the streams of `lossy_region` with what has survived in `tables`.
    pub fn resume_region_checks(&mut self, tables: &[&StreamTable]) {
        self.damaged_region = None;
        let region = self.lossy_region.take();
        for (&stream, history) in self.streams.iter_mut().filter(|(_, history)| region == Some(history.region)) {
            if tables.iter().all(|table| table.is_forgotten(stream)) {
                continue;
            }
            let state = tables.iter().filter_map(|table| table.get_stream(stream)).max_by_key(|state| state.sequence);
            history.applied_count = state.map_or(0, StreamState::get_batch_count);
            history.close = state.and_then(|state| state.close.as_ref().cloned());
            history.lossy_close = None;
        }
    }

    /// Checks what `node` has applied since its previous turn.
    pub fn check_turn(&mut self, nodes: &mut [Node], node: NodeIndex) -> Result<(), Violation> {
        let process = nodes[node].process.as_mut().expect("the node has just run a turn");
        if process.view.table_version == process.replica.get_replicator().get_table().get_version() {
            return Ok(());
        }
        let mut view = std::mem::take(&mut process.view);
        let result = self.check_table(nodes, node, &mut view);
        nodes[node].process.as_mut().expect("the node has just run a turn").view = view;
        result
    }

    fn check_table(&mut self, nodes: &[Node], node: NodeIndex, view: &mut ProcessView) -> Result<(), Violation> {
        let replica = &nodes[node].process.as_ref().expect("the node has just run a turn").replica;
        let table = replica.get_replicator().get_table();
        view.table_version = table.get_version();
        for state in table.get_streams() {
            let previous = view.sequences.insert(state.descriptor.stream, state.sequence).unwrap_or(0);
            ensure!(previous <= state.sequence, "frontier_regressed", "n{node} went from {previous} to {state:?}");
            if previous < state.sequence {
                self.check_stream(nodes, node, state)?;
            }
        }
        let forgotten_count = view.sequences.len() - table.get_streams().len();
        if std::mem::replace(&mut view.forgotten_count, forgotten_count) != forgotten_count {
            let is_missing = |stream: &&_| table.get_stream(**stream).is_none() && !table.is_forgotten(**stream);
            let missing = view.sequences.keys().filter(is_missing).min();
            ensure!(missing.is_none(), "frontier_regressed", "n{node} lacks {missing:?}, which is not forgotten");
        }
        let region = replica.get_replicator().get_membership().get_region(replica.get_id());
        for (scope, previous) in Scope::BOTH.into_iter().zip(&mut view.lowest_bounds) {
            let bounds = StreamBounds {
                timestamp: table.get_watermark(scope, region),
                watermark: table.get_finality_watermark(scope, region),
            };
            let is_monotone = bounds.timestamp >= previous.timestamp && bounds.watermark >= previous.watermark;
            ensure!(is_monotone, "watermark_regressed", "n{node}, {scope:?}: {previous:?} became {bounds:?}");
            *previous = bounds;
        }
        Ok(())
    }

    fn check_stream(&mut self, nodes: &[Node], node: NodeIndex, state: &StreamState) -> Result<(), Violation> {
        let history = get_history(&mut self.streams, nodes, state.descriptor.stream);
        let batch_count = state.get_batch_count();
        // The data of a restored backup counts as the one batch of a genesis stream, and is in no log.
        let is_restored = state.descriptor.is_genesis() && batch_count == 1;
        history.update_sequences.extend(is_restored.then_some(1));
        let has_new_update = history.find_last_update(batch_count) > history.applied_count;
        history.applied_count = history.applied_count.max(batch_count);
        history.closed_length = state.close.as_ref().map(|close| close.length).or(history.closed_length);
        let logged_timestamp = history.batches.get(&batch_count).map_or(0, |batch| batch.timestamp);
        ensure!(
            is_restored || logged_timestamp == state.get_timestamp(),
            "forked_stream",
            "n{node} applied an unlogged batch: {state:?}"
        );
        if self.lossy_region == Some(history.region) {
            return check_survivors(nodes, node, state, history.applied_count);
        }
        state
            .close
            .as_ref()
            .cloned()
            .or(history.close.clone())
            .map_or(Ok(()), |close| history.check_close(node, &close))?;
        if has_new_update { check_copies(nodes, &self.get_applied_updates(), None, "single_copy") } else { Ok(()) }
    }

    /// Checks the deadlines, the limits and the digests of all processes.
    pub fn check_cluster(&mut self, nodes: &mut [Node], now: Micros, coverage: &mut Coverage) -> Result<(), Violation> {
        let (mut positions, slack) = (Vec::new(), LIMIT_SLACK_ENTRY_COUNT * self.max_entry_bytes);
        let remaining_nodes = nodes.iter_mut().enumerate().filter(|(_, state)| !state.is_lost);
        for (node, process) in remaining_nodes.filter_map(|(node, state)| Some((node, state.process.as_mut()?))) {
            let reading = process.clock.get_reading(now);
            let overdue = process.request_deadlines.iter().find(|request| *request.1 < reading);
            if let Some((id, _)) = overdue.filter(|_| process.paused_inputs.is_none()) {
                return Err(violation!("late_reply", "n{node} has not answered request {id}"));
            }
            let replicator = process.replica.get_replicator();
            let mismatch_count = process.replica.get_digest_mismatch_count();
            ensure!(mismatch_count == 0, "digest_mismatch", "n{node} has reported {mismatch_count} mismatches");
            let (held_bytes, inbox_bytes) = (replicator.get_held_bytes(), replicator.get_inbox_bytes());
            let max_held_bytes = self.max_held_bytes.max(process.view.replayed_bytes);
            ensure!(held_bytes <= max_held_bytes + slack, "unbounded_log", "n{node} holds {held_bytes} bytes");
            ensure!(
                inbox_bytes <= self.max_inbox_bytes + slack,
                "unbounded_inbox",
                "n{node} queues {inbox_bytes} bytes"
            );
            if replicator.is_behind_announced_watermark() {
                coverage.count_event("protocol.watermark_promised_ahead");
            }
            if held_bytes < std::mem::replace(&mut process.view.held_bytes, held_bytes) {
                coverage.count_event("protocol.truncation");
            }
            if process.replica.is_at_frontier() {
                let frontier = replicator.get_table().get_session_frontier();
                positions.push((node, (process.replica.get_catalog_version(), frontier)));
            }
        }
        for (node, position) in &positions {
            if positions.iter().any(|other| other.0 != *node && other.1 == *position) {
                let process = nodes[*node].process.as_mut().expect("the node has a position");
                if process.view.digested_position.replace(position.clone()).as_ref() != Some(position)
                    && let Some(digest) = process.replica.compute_digest()
                {
                    self.check_digest(*node, position, digest)?;
                    coverage.count_event("check.digest_at_equal_frontiers");
                }
            }
        }
        Ok(())
    }

    fn check_digest(&mut self, node: NodeIndex, position: &Position, digest: u128) -> Result<(), Violation> {
        match self.digests.iter().rfind(|known| known.0 == *position) {
            None => self.digests.push((position.clone(), digest, node)),
            Some(known) => {
                ensure!(known.1 == digest, "digest_mismatch", "n{node} and n{} differ at {position:?}", known.2)
            }
        }
        Ok(())
    }

    /// Returns the position of a batch with updates that was logged, and that is undecided in `table`.
    pub fn find_undecided_update(&self, table: &StreamTable) -> Option<(StreamId, u64)> {
        self.streams.iter().find_map(|(&stream, history)| {
            let &sequence = history.update_sequences.last()?;
            let is_known = table.get_stream(stream).is_some();
            (is_known && table.get_batch_outcome(stream, sequence) == BatchOutcome::Undecided)
                .then_some((stream, sequence))
        })
    }

    pub fn get_closed_stream_count(&self) -> u64 {
        self.streams.values().filter(|history| history.close.is_some()).count() as u64
    }
}

/// A process serves its own tokens without a comparison, so it may name itself only in those that it has applied.
pub fn check_token(node: NodeIndex, replica: &Replica, token: &SessionToken) -> Result<(), Violation> {
    let is_justified = token.issuer == 0 || replica.get_replicator().get_table().dominates(&token.frontier);
    ensure!(is_justified, "unjustified_issuer", "n{node} has not applied {token:?}");
    Ok(())
}

/// A catalog version and a frontier, which together determine the state.
pub type Position = (u32, Frontier);

pub fn get_position(replica: &Replica) -> Position {
    (replica.get_catalog_version(), replica.get_replicator().get_table().get_frontier())
}
