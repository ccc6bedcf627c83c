//! Publishes events and dead letters, and waits until the broker has stored them.

use std::time::Duration;

use anyhow::Context;
use async_nats::jetstream::context::{PublishError, PublishErrorKind};
use async_nats::{HeaderMap, jetstream};
use bytes::Bytes;
use rdkafka::error::{KafkaError, RDKafkaErrorCode};
use rdkafka::message::{Header, OwnedHeaders};
use rdkafka::producer::{FutureProducer, FutureRecord};

const KAFKA_QUEUE_TIMEOUT: Duration = Duration::from_secs(5);

pub enum Publisher {
    Kafka { producer: FutureProducer, topic: String },
    Nats { context: Box<jetstream::Context>, subject: String },
}

pub struct OutgoingMessage<'a> {
    /// The same for each attempt. It and the header values must have no control characters.
    pub idempotency_key: &'a str,
    /// Selects the Kafka partition.
    pub key: Option<&'a [u8]>,
    pub headers: &'a [(&'static str, &'a str)],
    pub payload: &'a [u8],
}

impl Publisher {
    pub async fn publish_message(&self, message: OutgoingMessage<'_>) -> anyhow::Result<()> {
        let header_list = [message.headers, &[("Idempotency-Key", message.idempotency_key)]].concat();
        match self {
            Publisher::Kafka { producer, topic } => {
                let mut headers = OwnedHeaders::new();
                for (key, value) in header_list {
                    headers = headers.insert(Header { key, value: Some(value) });
                }
                let record = FutureRecord { key: message.key, ..FutureRecord::to(topic).payload(message.payload) };
                let result = producer.send(record.headers(headers), KAFKA_QUEUE_TIMEOUT).await;
                result.map_err(|(error, _)| error).with_context(|| format!("cannot publish to topic {topic:?}"))?;
            }
            Publisher::Nats { context, subject } => {
                let mut headers = HeaderMap::new();
                // JetStream deduplicates within a stream, which can also have the subject of another sink.
                headers.insert(async_nats::header::NATS_MESSAGE_ID, format!("{subject}/{}", message.idempotency_key));
                for (name, value) in header_list {
                    headers.insert(name, value);
                }
                let payload = Bytes::copy_from_slice(message.payload);
                let publication =
                    async { context.publish_with_headers(subject.clone(), headers, payload).await?.await };
                publication.await.with_context(|| format!("cannot publish to subject {subject:?}"))?;
            }
        }
        Ok(())
    }
}

/// Whether `publish_message` has failed because of the size of its message.
pub fn is_size_error(error: &anyhow::Error) -> bool {
    use RDKafkaErrorCode::{MessageBatchTooLarge, MessageSizeTooLarge};
    error.chain().any(|cause| {
        matches!(cause.downcast_ref(), Some(KafkaError::MessageProduction(MessageSizeTooLarge | MessageBatchTooLarge)))
            || cause.downcast_ref().map(PublishError::kind) == Some(PublishErrorKind::MaxPayloadExceeded)
            || cause.downcast_ref().map(jetstream::Error::error_code)
                == Some(jetstream::ErrorCode::STREAM_MESSAGE_EXCEEDS_MAXIMUM)
    })
}
