//! The streams that a NATS source creates. Each has as many replicas as the source's stream, which may delete a message
//! once that is acknowledged.

use anyhow::{Context, ensure};
use async_nats::jetstream;
use async_nats::jetstream::context::GetStreamByNameErrorKind;
use async_nats::jetstream::stream::{self, RetentionPolicy, Stream};

use crate::publisher::Publisher;

pub const RETRY_SUBJECT_PREFIX: &str = "latchdb.retries.";

#[derive(Clone)]
pub struct OwnStreams {
    pub context: jetstream::Context,
    pub source: stream::Config,
    pub consumer: String,
}

impl OwnStreams {
    pub fn create_publisher(&self, subject: String) -> Publisher {
        Publisher::Nats { context: self.context.clone().into(), subject }
    }

    pub fn format_retry_subject(&self) -> String {
        format!("{RETRY_SUBJECT_PREFIX}{}.{}", self.source.name, self.consumer)
    }

    pub fn format_record_subject(&self) -> String {
        format!("latchdb.sequences.{}.{}", self.source.name, self.consumer)
    }

    fn format_name(&self, suffix: &str) -> String {
        format!("{}_{}_{suffix}", self.source.name, self.consumer)
    }

    pub async fn provide_retry_stream(&self) -> anyhow::Result<Stream> {
        let config = stream::Config { retention: RetentionPolicy::WorkQueue, ..Default::default() };
        self.provide_stream("RETRIES", &self.format_retry_subject(), config).await
    }

    /// Its only message is a `SequenceRecord`.
    pub async fn provide_record_stream(&self) -> anyhow::Result<Stream> {
        let config = stream::Config { max_messages_per_subject: 1, ..Default::default() };
        self.provide_stream("SEQUENCES", &self.format_record_subject(), config).await
    }

    /// Creates or extends the connector's own stream for the dead letters, unless another has their `subject`.
    pub async fn provide_dead_letter_stream(&self, subject: &str) -> anyhow::Result<()> {
        const SUFFIX: &str = "DEAD_LETTERS";
        match self.context.stream_by_subject(subject).await {
            Ok(name) if name != self.format_name(SUFFIX) => {
                ensure!(name != self.source.name, "dead_letter_subject {subject:?} is in the source stream {name:?}");
                Ok(())
            }
            Err(error) if error.kind() != GetStreamByNameErrorKind::NotFound => {
                Err(error).context("cannot find the stream of dead_letter_subject")
            }
            _ => self.provide_stream(SUFFIX, subject, stream::Config::default()).await.map(drop),
        }
    }

    /// `defaults` applies only to a new stream.
    async fn provide_stream(&self, suffix: &str, subject: &str, defaults: stream::Config) -> anyhow::Result<Stream> {
        let (context, name, subject) = (&self.context, self.format_name(suffix), subject.to_owned());
        let (subjects, num_replicas, placement) =
            (vec![subject.clone()], self.source.num_replicas, self.source.placement.clone());
        let config = stream::Config { name: name.clone(), subjects, num_replicas, placement, ..defaults };
        let stream = context.get_or_create_stream(config).await;
        let stream = stream.with_context(|| format!("cannot create stream {name:?}"))?;
        let mut config = stream.cached_info().config.clone();
        config.num_replicas = config.num_replicas.max(num_replicas);
        if context.stream_by_subject(&subject).await.is_err() && !config.subjects.contains(&subject) {
            config.subjects.push(subject.clone());
        }
        if config != stream.cached_info().config {
            context.update_stream(config).await.with_context(|| {
                format!("cannot give stream {name:?} the subject {subject:?} and {num_replicas} replicas")
            })?;
        }
        Ok(stream)
    }
}
