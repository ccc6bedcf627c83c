//! Keeps the `SequenceRecord` of a NATS source in a stream of its own, and reports the losses that it shows.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use async_nats::jetstream::consumer::PullConsumer;
use async_nats::jetstream::context::PublishErrorKind;
use async_nats::jetstream::message::PublishMessage;
use async_nats::jetstream::stream::{LastRawMessageErrorKind, RetentionPolicy, Stream};
use roaring::RoaringTreemap;
use tokio::sync::{mpsc, oneshot};
use tokio::time::timeout;

use super::nats_streams::OwnStreams;
use super::reader::{QueueReader, QueueRole};
use super::sequence_record::{Observation, SequenceRecord};

const MIN_AUDIT_INTERVAL: Duration = Duration::from_secs(1);
/// After this time, messages are acknowledged before they are recorded. If the instance then stops, and the stream deletes
/// them before the next audit, they count as lost.
const RECORD_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_CONFLICT_COUNT: usize = 64;

/// Finished sequence numbers, and a sender that is dropped once the attempt to record them has ended.
type RecordRequest = (Vec<u64>, oneshot::Sender<()>);

/// Dropping it ends its task.
pub struct StreamAuditor {
    sender: mpsc::UnboundedSender<RecordRequest>,
    is_failing: Arc<AtomicBool>,
}

impl StreamAuditor {
    pub fn spawn_task(streams: OwnStreams, consumer: PullConsumer, reader: Arc<QueueReader>) -> StreamAuditor {
        let ((sender, receiver), is_failing) = (mpsc::unbounded_channel(), Arc::<AtomicBool>::default());
        let (record_stream, stored_record, unrecorded) = Default::default();
        let task = AuditTask { streams, consumer, reader, record_stream, stored_record, unrecorded };
        tokio::spawn(task.serve_requests(receiver, is_failing.clone()));
        StreamAuditor { sender, is_failing }
    }

    /// Call it before the acknowledgement of these messages. While the record cannot be written, it does not wait.
    /// Call it regularly even without `sequences`, because only a call starts an audit.
    pub async fn record_sequences(&self, sequences: Vec<u64>) {
        let (sender, receiver) = oneshot::channel();
        _ = self.sender.send((sequences, sender));
        if !self.is_failing.load(Ordering::Relaxed) && timeout(RECORD_TIMEOUT, receiver).await.is_err() {
            self.is_failing.store(true, Ordering::Relaxed);
        }
    }
}

struct AuditTask {
    streams: OwnStreams,
    consumer: PullConsumer,
    reader: Arc<QueueReader>,
    record_stream: Option<Stream>,
    /// The last known record, and its sequence number in `record_stream`.
    stored_record: (SequenceRecord, u64),
    unrecorded: RoaringTreemap,
}

impl AuditTask {
    async fn serve_requests(
        mut self,
        mut receiver: mpsc::UnboundedReceiver<RecordRequest>,
        is_failing: Arc<AtomicBool>,
    ) {
        let (mut audit_time, mut failure) = (Instant::now(), None);
        loop {
            let mut requests = Vec::new();
            if receiver.recv_many(&mut requests, usize::MAX).await == 0 {
                return;
            }
            self.unrecorded.extend(requests.iter().flat_map(|(sequences, _)| sequences));
            let result = if Instant::now() >= audit_time {
                let result = self.audit_stream().await;
                audit_time = Instant::now() + MIN_AUDIT_INTERVAL;
                result
            } else if failure.is_none() {
                self.update_record(None).await
            } else {
                continue;
            };
            is_failing.store(result.is_err(), Ordering::Relaxed);
            match result {
                Ok(()) => failure = None,
                Err(error) => {
                    self.record_stream = None;
                    failure.get_or_insert_with(|| self.reader.health.begin_task_failure());
                    self.reader.health.log_warning(&error.context("cannot check the stream for deleted messages"));
                }
            }
        }
    }

    async fn audit_stream(&mut self) -> anyhow::Result<()> {
        if self.record_stream.is_none() {
            self.record_stream = Some(self.streams.provide_record_stream().await?);
        }
        let observation = self.observe_stream().await?;
        self.load_record().await?;
        self.update_record(Some(observation)).await?;
        let (record, name) = (&self.stored_record.0, &self.streams.source.name);
        let description = match record.get_lost_bounds() {
            Some((first, last)) => format!("stream {name:?}, from sequence number {first} to {last}"),
            None => format!("stream {name:?}"),
        };
        self.reader.losses.report_loss(QueueRole::Source, record.count_lost_messages(), &description);
        Ok(())
    }

    /// The consumer is read first. So a message that it has passed, and that the stream then still has, was not deleted.
    async fn observe_stream(&self) -> anyhow::Result<Observation> {
        let fetch_source = async || self.streams.context.get_stream(&self.streams.source.name).await;
        let config = &self.consumer.cached_info().config;
        let is_filtered = !config.filter_subject.is_empty() || !config.filter_subjects.is_empty();
        // A consumer without pending messages has passed all earlier ones that its filter omits.
        let earlier_last_sequence =
            if is_filtered { fetch_source().await?.cached_info().state.last_sequence } else { 0 };
        let (consumer, source) = (self.consumer.get_info().await?, fetch_source().await?);
        let (source, delivered_sequence) = (source.cached_info(), consumer.delivered.stream_sequence);
        let creation_times_us =
            [source.created, consumer.created].map(|time| (time.unix_timestamp_nanos() / 1000) as i64);
        let settled_sequence = match (consumer.num_ack_pending, consumer.num_pending) {
            (0, 0) => delivered_sequence.max(earlier_last_sequence),
            (0, _) => delivered_sequence,
            _ => consumer.ack_floor.stream_sequence,
        }
        .min(source.state.last_sequence);
        let deleted_prefix = source.state.first_sequence.saturating_sub(1);
        let deleted_sequence = match is_filtered {
            // Such a stream deletes the messages of other subjects once their own consumers have acknowledged them.
            true if source.config.retention != RetentionPolicy::Limits => 0,
            false if source.state.deleted_count.unwrap_or(0) > 0 => deleted_prefix.max(settled_sequence),
            _ => deleted_prefix,
        };
        let is_truncated = source.state.last_sequence < self.stored_record.0.get_audited_sequence();
        let delivered_sequence = delivered_sequence.min(source.state.last_sequence);
        Ok(Observation { creation_times_us, settled_sequence, delivered_sequence, deleted_sequence, is_truncated })
    }

    async fn load_record(&mut self) -> anyhow::Result<()> {
        let stream = self.record_stream.as_ref().context("the stream of the record is not ready")?;
        self.stored_record = match stream.get_last_raw_message_by_subject(&self.streams.format_record_subject()).await {
            Ok(message) => {
                let record = SequenceRecord::decode_bytes(&message.payload);
                let name = &stream.cached_info().config.name;
                (record.with_context(|| format!("the message of stream {name:?} is invalid"))?, message.sequence)
            }
            Err(error) if error.kind() == LastRawMessageErrorKind::NoMessageFound => Default::default(),
            Err(error) => return Err(error.into()),
        };
        Ok(())
    }

    /// Writes the record with compare-and-swap, because other instances write it too.
    async fn update_record(&mut self, observation: Option<Observation>) -> anyhow::Result<()> {
        for _ in 0..MAX_CONFLICT_COUNT {
            let (mut record, revision) = self.stored_record.clone();
            record.add_finished_messages(&self.unrecorded);
            observation.inspect(|observation| record.apply_observation(*observation));
            // Without an observation, the known record can be outdated, and lack a loss that these messages undo.
            if record != self.stored_record.0 || observation.is_none() && !self.unrecorded.is_empty() {
                let message = PublishMessage::build()
                    .payload(record.encode_bytes().into())
                    .expected_last_subject_sequence(revision);
                let (context, subject) = (&self.streams.context, self.streams.format_record_subject());
                match async { context.send_publish(subject, message).await?.await }.await {
                    Ok(acknowledgement) => self.stored_record = (record, acknowledgement.sequence),
                    Err(error) if error.kind() == PublishErrorKind::WrongLastSequence => {
                        self.load_record().await?;
                        continue;
                    }
                    Err(error) => return Err(error.into()),
                }
            }
            self.unrecorded.clear();
            return Ok(());
        }
        bail!("{MAX_CONFLICT_COUNT} attempts to write the record have conflicted with other instances")
    }
}
