//! Applies batches of messages to the cluster, and publishes the rejected ones as dead letters.

use std::collections::{BTreeMap, HashSet};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Instant;

use anyhow::Context;
use futures::future::join_all;
use latchdb_client::{CommandError, ErrorCode, UpdateBatch};
use latchdb_command::{get_keyspace, quote_bytes};
use prometheus_client::metrics::counter::Counter;

use super::dead_letters::publish_dead_letter;
use super::keyspaces::KnownMoves;
use super::mapping::{MappedUpdate, Mapping};
use super::reader::QueueMessage;
use super::route_breakers::{Reply, RouteBreakers};
use super::shard_health::ShardFailures;
use super::stages::{Pipeline, PipelineBuilder, StagedItem};
use crate::cluster::Cluster;
use crate::monitoring::{Health, Monitor, format_single_line};
use crate::publisher::Publisher;

/// The result of one attempt for a message. That of several updates is their maximum, so that a message is rejected
/// only once each of its other updates is settled.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Disposition {
    Applied,
    Rejected(String),
    Retried,
}

/// The messages of a batch after one attempt.
pub struct AttemptResult<M> {
    /// Applied, or stored as dead letters. They must be acknowledged.
    pub finished: Vec<M>,
    pub unfinished: Vec<M>,
}

pub struct SourceMetrics {
    health: Arc<Health>,
    applied: Counter,
    dead_lettered: Counter,
    retried: Counter,
}

impl SourceMetrics {
    pub fn new(name: &str, monitor: &mut Monitor) -> SourceMetrics {
        let [applied, dead_lettered, retried] =
            ["applied", "dead_lettered", "retried"].map(|result| monitor.add_message_counter(name, result));
        let health = monitor.add_component(format!("sources.{name}.updates"));
        health.record_success();
        SourceMetrics { health, applied, dead_lettered, retried }
    }
}

/// One request to the cluster, for one keyspace of one shard.
#[derive(Default)]
struct Request {
    batch: UpdateBatch,
    items: Vec<StagedItem>,
}

pub struct Ingester {
    cluster: Cluster,
    mapping: Mapping,
    moves: KnownMoves,
    metrics: SourceMetrics,
    breakers: RouteBreakers,
    shard_failures: Mutex<ShardFailures>,
}

impl Ingester {
    pub fn new(cluster: Cluster, mapping: Mapping, metrics: SourceMetrics) -> Ingester {
        let moves = KnownMoves::new(cluster.clone());
        Ingester {
            cluster,
            mapping,
            moves,
            metrics,
            breakers: RouteBreakers::default(),
            shard_failures: Mutex::default(),
        }
    }

    fn lock_shard_failures(&self) -> MutexGuard<'_, ShardFailures> {
        self.shard_failures.lock().expect("a panic aborts the process")
    }

    /// See `RouteBreakers::is_outage`.
    pub fn is_cluster_unavailable(&self) -> bool {
        self.breakers.is_outage(self.cluster.get_shard_count())
    }

    /// Without `dead_letters`, a rejected message is retried.
    pub async fn ingest_messages<M: QueueMessage>(
        &self,
        messages: Vec<M>,
        dead_letters: Option<&Publisher>,
    ) -> AttemptResult<M> {
        let (pipelines, mut dispositions) = self.build_pipelines(&messages);
        let submissions = pipelines.into_pipelines().map(|pipeline| self.submit_pipeline(pipeline));
        for (index, disposition) in join_all(submissions).await.into_iter().flatten() {
            if disposition > dispositions[index] {
                dispositions[index] = disposition;
            }
        }

        let mut publications = Vec::new();
        for (message, disposition) in messages.iter().zip(&mut dispositions) {
            if let Disposition::Rejected(reason) = disposition {
                let reason = format_single_line(reason);
                publications.push(async move {
                    let publisher = dead_letters.context("the stream of the dead letters is not ready");
                    if let Err(error) = async { publish_dead_letter(publisher?, message, &reason).await }.await {
                        self.metrics.health.record_failure(&error);
                        *disposition = Disposition::Retried;
                        return;
                    }
                    self.metrics.dead_lettered.inc();
                    let position = message.format_position();
                    self.metrics.health.log_warning(&format_args!("message {position} is a dead letter: {reason}"));
                });
            }
        }
        join_all(publications).await;

        let applied_count = dispositions.iter().filter(|disposition| **disposition == Disposition::Applied).count();
        self.metrics.applied.inc_by(applied_count as u64);
        let (mut finished, mut dispositions) = (messages, dispositions.into_iter());
        let unfinished = Vec::from_iter(finished.extract_if(.., |_| dispositions.next() == Some(Disposition::Retried)));
        self.metrics.retried.inc_by(unfinished.len() as u64);
        if !finished.is_empty() {
            self.metrics.health.record_success();
        }
        AttemptResult { finished, unfinished }
    }

    fn build_pipelines(&self, messages: &[impl QueueMessage]) -> (PipelineBuilder, Vec<Disposition>) {
        let (keyspaces, mut pipelines) = (self.moves.create_resolver(), PipelineBuilder::default());
        let mut dispositions = Vec::with_capacity(messages.len());
        for (index, message) in messages.iter().enumerate() {
            let add_message = |updates: &[MappedUpdate<'_>]| pipelines.add_message(&self.cluster, index, updates);
            dispositions.push(match self.mapping.visit_updates(message.get_payload(), &keyspaces, add_message) {
                Ok(()) => Disposition::Applied,
                Err(error) => Disposition::Rejected(format!("INVALID {error:#}")),
            });
        }
        (pipelines, dispositions)
    }

    /// Returns the message index and the disposition of each update that was sent and not applied.
    async fn submit_pipeline(&self, pipeline: Pipeline) -> Vec<(usize, Disposition)> {
        let (mut dispositions, mut stopped_indexes) = (Vec::new(), HashSet::new());
        for stage in pipeline {
            let ((packed_updates, items), mut requests) = (stage.finish_packing(), BTreeMap::<_, Vec<Request>>::new());
            for (update, item) in packed_updates.iter().flat_map(|updates| updates.iter()).zip(items) {
                if stopped_indexes.contains(&item.message_index) {
                    continue;
                }
                let requests =
                    requests.entry((self.cluster.find_shard(update.key), get_keyspace(update.key))).or_default();
                if requests.last().is_none_or(|request| request.batch.is_full()) {
                    requests.push(Request::default());
                }
                let request = requests.last_mut().expect("a request was added");
                request.batch.push(&update).expect("the update is validated, and the batch is not full");
                request.items.push(item);
            }
            let submissions = requests.into_iter().flat_map(|((shard_index, keyspace), requests)| {
                requests.into_iter().map(move |request| self.submit_request(shard_index, keyspace, request))
            });
            for (item, disposition) in join_all(submissions).await.into_iter().flatten() {
                // A late update, such as that of an expired quest, does not contradict its message.
                if disposition == Disposition::Retried {
                    stopped_indexes.insert(item.message_index);
                }
                dispositions.push((item.message_index, disposition));
            }
        }
        dispositions
    }

    /// Returns the disposition of each update that was not applied.
    async fn submit_request(
        &self,
        shard_index: usize,
        keyspace: &[u8],
        Request { batch, items }: Request,
    ) -> Vec<(StagedItem, Disposition)> {
        let submission = async {
            let outcome = self.cluster.create_session().submit_updates(batch).await;
            let transient_count =
                outcome.get_failures().iter().filter(|failure| failure.error.code.is_transient()).count();
            (Reply::classify_failures(transient_count, items.len()), outcome)
        };
        let Some(outcome) = self.breakers.run_request(shard_index, keyspace, submission).await else {
            self.lock_shard_failures().record_failure(shard_index, &self.metrics.health, Instant::now());
            let keyspace = quote_bytes(keyspace);
            self.metrics
                .health
                .record_failure(&format_args!("keyspace {keyspace} of shard {shard_index} accepts no update"));
            return items.into_iter().map(|item| (item, Disposition::Retried)).collect();
        };
        if outcome.get_failures().is_empty() && !items.iter().any(|item| item.is_probe) {
            self.lock_shard_failures().record_success(shard_index, Instant::now());
            return Vec::new();
        }
        let (mut failures, mut dispositions) = (outcome.get_failures().iter().peekable(), Vec::new());
        let (mut retry_reason, mut has_settled_update) = (None, false);
        for (index, (update, item)) in outcome.get_updates().iter().zip(items).enumerate() {
            let error = failures.next_if(|failure| failure.index as usize == index).map(|failure| &failure.error);
            if error.is_some_and(|error| self.moves.record_move(update.key, error)) {
                dispositions.push((item, Disposition::Retried));
            } else if let Some(error) = error.filter(|error| is_rejection(error, item.is_probe)) {
                dispositions.push((item, Disposition::Rejected(format!("{error} (key {})", quote_bytes(update.key)))));
            } else if item.is_probe || error.is_some() {
                retry_reason.get_or_insert_with(|| match error.filter(|_| !item.is_probe) {
                    Some(error) => format!("retrying key {}: {error}", quote_bytes(update.key)),
                    None => format!("retrying key {}: its keyspace does not exist yet", quote_bytes(update.key)),
                });
                dispositions.push((item, Disposition::Retried));
                continue;
            }
            has_settled_update = true;
        }
        let (mut shard_failures, now) = (self.lock_shard_failures(), Instant::now());
        if let Some(reason) = retry_reason {
            shard_failures.record_failure(shard_index, &self.metrics.health, now);
            self.metrics.health.record_failure(&reason);
        }
        if has_settled_update {
            shard_failures.record_success(shard_index, now);
        }
        dispositions
    }
}

/// Whether no later attempt can succeed. The update fits the schema, so no other error is the message's fault: a missing
/// right can be granted, and `ERR` comes from a replica whose schema lacks the keyspace.
fn is_rejection(error: &CommandError, is_probe: bool) -> bool {
    error.code == ErrorCode::Retired || error.code == ErrorCode::Sealed && !is_probe
}
