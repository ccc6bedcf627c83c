//! The systems that receive events.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::bail;
use async_nats::jetstream;
use rdkafka::ClientConfig;
use serde::Deserialize;
use tokio::sync::OnceCell;

use super::SinkConfig;
use super::event::EventBody;
use super::postgres::{self, Ledger, Row};
use super::rate_limiter::RateLimiter;
use super::row_batcher::{MAX_PENDING_ROW_COUNT, RowBatcher};
use super::webhook::{RateLimiters, Webhook};
use crate::kafka::{PRODUCER_DEFAULTS, build_client_config, create_producer};
use crate::nats::{NatsConnector, check_subject};
use crate::publisher::{OutgoingMessage, Publisher, is_size_error};

const BROKER_CONCURRENCY: usize = 1024;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct KafkaSinkConfig {
    brokers: Vec<String>,
    topic: String,
    #[serde(default)]
    properties: BTreeMap<String, String>,
    password_file: Option<PathBuf>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NatsSinkConfig {
    url: String,
    subject: String,
    ca_file: Option<PathBuf>,
    token_file: Option<PathBuf>,
    credentials_file: Option<PathBuf>,
}

/// All kinds are retried.
pub enum DeliveryError {
    /// It may affect every event, and another instance may not have it.
    Unreachable(anyhow::Error),
    /// The destination works, and has rejected this event.
    Rejected(anyhow::Error),
    /// The destination asks for fewer calls, and may say how long the next one must wait.
    Throttled { error: anyhow::Error, retry_after: Option<Duration> },
}

pub enum Broker {
    Kafka { config: ClientConfig, topic: String },
    Nats { connector: NatsConnector, subject: String },
}

impl Broker {
    async fn create_publisher(&self) -> anyhow::Result<Publisher> {
        Ok(match self {
            Broker::Kafka { config, topic } => {
                Publisher::Kafka { producer: create_producer(config)?, topic: topic.clone() }
            }
            Broker::Nats { connector, subject } => Publisher::Nats {
                context: jetstream::new(connector.open_connection().await?).into(),
                subject: subject.clone(),
            },
        })
    }
}

/// Each connects when it delivers its first event.
pub enum Destination {
    Webhook(Box<Webhook>),
    Postgres(RowBatcher),
    Broker(Broker, Box<OnceCell<Publisher>>),
}

impl Destination {
    pub fn new(name: &str, config: &SinkConfig, limiters: &mut RateLimiters) -> anyhow::Result<Destination> {
        let broker = match (&config.webhook, &config.postgres, &config.kafka, &config.nats) {
            (Some(config), None, None, None) => {
                return Ok(Destination::Webhook(Box::new(Webhook::new(config, limiters)?)));
            }
            (None, Some(config), None, None) => {
                return Ok(Destination::Postgres(RowBatcher::new(Ledger::new(config, name)?)));
            }
            (None, None, Some(KafkaSinkConfig { brokers, topic, properties, password_file }), None) => {
                let config = build_client_config(brokers, PRODUCER_DEFAULTS, properties, password_file.as_deref())?;
                Broker::Kafka { config, topic: topic.clone() }
            }
            (None, None, None, Some(NatsSinkConfig { url, subject, ca_file, token_file, credentials_file })) => {
                let connector =
                    NatsConnector::new(url, ca_file.as_deref(), token_file.as_deref(), credentials_file.as_deref())?;
                check_subject("nats.subject", subject)?;
                Broker::Nats { connector, subject: subject.clone() }
            }
            _ => bail!("expected exactly one of the settings webhook, postgres, kafka and nats"),
        };
        Ok(Destination::Broker(broker, Box::default()))
    }

    /// Returns the maximum number of simultaneous calls of `deliver_event`.
    pub fn get_concurrency(&self) -> usize {
        match self {
            Destination::Webhook(webhook) => webhook.concurrency,
            Destination::Postgres(_) => MAX_PENDING_ROW_COUNT,
            Destination::Broker(..) => BROKER_CONCURRENCY,
        }
    }

    /// Returns about how long a call of `deliver_event` can take.
    pub fn get_call_timeout(&self) -> Duration {
        match self {
            Destination::Webhook(webhook) => webhook.timeout,
            Destination::Postgres(_) | Destination::Broker(..) => postgres::REQUEST_TIMEOUT,
        }
    }

    pub fn get_rate_limiter(&self) -> Option<&RateLimiter> {
        match self {
            Destination::Webhook(webhook) => Some(&webhook.rate_limiter),
            Destination::Postgres(_) | Destination::Broker(..) => None,
        }
    }

    /// Succeeds once the destination has confirmed the event.
    pub async fn deliver_event(&self, body: &EventBody<'_>, is_retry: bool) -> Result<(), DeliveryError> {
        match self {
            Destination::Webhook(webhook) => webhook.post_event(body).await,
            Destination::Postgres(batcher) => batcher.insert_row(Row::new(body), is_retry).await,
            Destination::Broker(broker, publisher) => {
                let (idempotency_key, payload) = (body.event_id, &body.encode_json());
                let message = OutgoingMessage { idempotency_key, key: Some(body.key_bytes), headers: &[], payload };
                let publisher = publisher.get_or_try_init(|| broker.create_publisher()).await;
                let result = async { publisher?.publish_message(message).await }.await;
                result.map_err(|error| match is_size_error(&error) {
                    true => DeliveryError::Rejected(error),
                    false => DeliveryError::Unreachable(error),
                })
            }
        }
    }
}
