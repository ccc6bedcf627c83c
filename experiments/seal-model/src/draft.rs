//! Sections 3 and 4 of the draft design: `End`, `Fence`, `Open` and heirs.

use crate::log_event;
use crate::state::*;

impl World {
    pub fn compute_draft_minimum(&self, node: NodeId, get_field: fn(&Batch) -> u64) -> u64 {
        let streams = self.nodes[node].view.streams.iter().enumerate();
        let open_streams = streams.filter(|(stream, entry)| entry.is_counted && !self.is_fully_applied(node, *stream));
        open_streams
            .map(|(_, entry)| get_field(&self.batches[entry.head]))
            .min()
            .unwrap_or(self.nodes[node].view.max_timestamp)
    }

    fn compute_draft_watermark(&self, node: NodeId) -> u64 {
        self.compute_draft_minimum(node, |batch| batch.timestamp).max(self.nodes[node].view.max_watermark)
    }

    pub fn update_draft_watermark(&mut self, node: NodeId) -> u64 {
        self.nodes[node].view.max_watermark = self.compute_draft_watermark(node);
        self.nodes[node].view.max_watermark
    }

    /// Returns the fences that close a stream, or an empty vector if `entry.fences` is insufficient.
    fn get_closing_fences(entry: &StreamView) -> Vec<(Fence, StreamId)> {
        match entry.fences {
            [_, Some(first), Some(second)] if first.0.is_certain && second.0.is_certain => vec![first, second],
            [Some(origin), Some(first), Some(second)] => vec![origin, first, second],
            _ => Vec::new(),
        }
    }

    pub fn is_admitted_in_draft(&self, node: NodeId, stream: StreamId) -> bool {
        let streams = &self.nodes[node].view.streams;
        let is_sponsored = streams[stream]
            .sponsor_frontier_index
            .is_some_and(|index| self.dominates_frontier(node, &self.sponsor_frontiers[index]));
        stream < self.genesis_count
            || is_sponsored
            || streams.iter().enumerate().any(|(parent, entry)| {
                let last_batch = &self.batches[entry.head];
                self.is_fully_applied(node, parent)
                    && (parent < self.genesis_count || entry.sponsor_frontier_index.is_some() || last_batch.is_admitted)
                    && Self::get_closing_fences(entry).iter().any(|&(_, carrier)| carrier == stream)
                    && self.compute_draft_watermark(node) >= last_batch.watermark
            })
    }

    pub fn apply_draft_record(&mut self, node: NodeId, carrier: StreamId, batch_id: BatchId) {
        let mut register_stream = |stream: StreamId, frontier_index: Option<usize>| {
            let entry = &mut self.nodes[node].view.streams[stream];
            entry.is_known = true;
            entry.is_counted = true;
            entry.sponsor_frontier_index = entry.sponsor_frontier_index.or(frontier_index);
        };
        match self.batches[batch_id].record {
            Record::Open { stream, frontier_index } => register_stream(stream, Some(frontier_index)),
            Record::End { successor, frontier_index } => {
                register_stream(successor, frontier_index);
                self.record_close(node, carrier, Close { head: batch_id, successors: [None; 2] });
            }
            Record::Fence { stream, holder_index, fence } => {
                register_stream(stream, None);
                let entry = &mut self.nodes[node].view.streams[stream];
                entry.fences[holder_index].get_or_insert((fence, carrier));
                if entry.close.is_none() {
                    let heads = Self::get_closing_fences(entry).into_iter().map(|(fence, _)| fence.head);
                    if let Some(head) = heads.max_by_key(|&head| self.get_length(head)) {
                        self.record_close(node, stream, Close { head, successors: [None; 2] });
                    }
                }
            }
            record => unreachable!("record {record:?} is not a draft control record"),
        }
    }

    /// Stores the frontier of `node`, including the batch that it appends next.
    fn store_sponsor_frontier(&mut self, node: NodeId) -> usize {
        let mut frontier = self.get_frontier(node);
        let writer = self.nodes[node].writer.as_ref().unwrap();
        frontier[writer.stream] = self.get_length(writer.head) + 1;
        self.sponsor_frontiers.push(frontier);
        self.sponsor_frontiers.len() - 1
    }

    pub fn append_end(&mut self, node: NodeId) {
        if self.can_append(node) {
            let frontier_index = self.is_admitted(node).then(|| self.store_sponsor_frontier(node));
            let successor = self.create_stream(node);
            self.append_batch(node, Record::End { successor, frontier_index });
            self.nodes[node].writer.as_mut().unwrap().successor = Some(successor);
        }
    }

    /// The fence is write-once on disk. It is appended again to each new stream until it is applied.
    pub fn fence_stream(&mut self, node: NodeId, stream: StreamId) {
        let holder_index = self.get_holder_index(node, stream).unwrap();
        let is_certain = self.is_original_holder(node, stream);
        if holder_index == 0 && is_certain && !self.rules.allow_live_origin_fence {
            return;
        }
        let log = self.nodes[node].disk.logs[stream];
        if log.fence.is_none() {
            log_event!(
                self,
                "n{node} fences s{stream} at length {} is_certain={is_certain}",
                self.get_length(log.head)
            );
        }
        let fence = *self.nodes[node].disk.logs[stream].fence.get_or_insert(Fence { head: log.head, is_certain });
        if self.can_append(node) && self.nodes[node].view.streams[stream].fences[holder_index].is_none() {
            let fenced_streams = &mut self.nodes[node].writer.as_mut().unwrap().fenced_streams;
            if !fenced_streams.contains(&stream) {
                fenced_streams.push(stream);
                self.append_batch(node, Record::Fence { stream, holder_index, fence });
            }
        }
    }

    fn rotate_draft_stream(&mut self, node: NodeId) {
        let Some(writer) = &self.nodes[node].writer else { return self.open_stream(node) };
        let stream = writer.stream;
        let mirrors = &self.descriptors[stream].holders[1..];
        let fenced_count = mirrors
            .iter()
            .filter(|mirror| self.is_alive(**mirror) && self.nodes[mirror.node].disk.logs[stream].is_fenced())
            .count();
        let alive_count = mirrors.iter().filter(|mirror| self.is_alive(**mirror)).count();
        let can_select_mirror = self.is_alive(self.select_holders(node)[1]);
        match writer.successor {
            Some(successor) if self.nodes[node].view.streams[stream].head == writer.head => {
                self.switch_stream(node, successor)
            }
            _ if alive_count == fenced_count && can_select_mirror => self.open_stream(node),
            _ if fenced_count > 0 || self.has_replaceable_mirror(stream) => self.append_end(node),
            _ => {}
        }
    }

    pub fn run_draft_timers(&mut self, node: NodeId) {
        self.rotate_draft_stream(node);
        for stream in 0..self.descriptors.len() {
            let entry = self.nodes[node].view.streams[stream];
            if let Some(close) = entry.close {
                self.apply_log(node, stream, close.head);
                continue;
            }
            let origin_node = self.descriptors[stream].holders[0].node;
            let origin_writer = self.nodes[origin_node].writer.as_ref();
            let is_in_use =
                origin_writer.is_some_and(|writer| writer.stream == stream || writer.successor == Some(stream));
            if !entry.is_known {
                continue;
            }
            if !is_in_use && self.get_holder_index(node, stream).is_some() {
                self.fence_stream(node, stream);
            }
            let needs_sponsor = is_in_use
                && origin_node != node
                && stream >= self.genesis_count
                && entry.sponsor_frontier_index.is_none();
            if needs_sponsor && self.can_append(node) && self.is_admitted(node) {
                let sponsored_streams = &mut self.nodes[node].writer.as_mut().unwrap().sponsored_streams;
                if !sponsored_streams.contains(&stream) {
                    sponsored_streams.push(stream);
                    let frontier_index = self.store_sponsor_frontier(node);
                    self.append_batch(node, Record::Open { stream, frontier_index });
                }
            }
        }
    }
}
