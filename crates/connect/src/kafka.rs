//! The settings and the producer that Kafka sources and sinks share.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, anyhow, ensure};
use rdkafka::ClientConfig;
use rdkafka::error::KafkaError;
use rdkafka::producer::FutureProducer;

use crate::config::read_secret;

/// With other values, a message could be lost.
const FIXED_PROPERTIES: [&str; 5] =
    ["enable.auto.offset.store", "enable.auto.commit", "acks", "request.required.acks", "enable.idempotence"];

/// Returns the librdkafka configuration with `defaults`, which the user's `properties` override.
pub fn build_client_config(
    brokers: &[String],
    defaults: &[(&str, &str)],
    properties: &BTreeMap<String, String>,
    password_file: Option<&Path>,
) -> anyhow::Result<ClientConfig> {
    ensure!(!brokers.is_empty(), "kafka.brokers is empty: expected at least one host:port");
    let mut config = ClientConfig::new();
    config.set("bootstrap.servers", brokers.join(",")).set("client.id", "latchdb-connect");
    for (name, value) in defaults {
        config.set(*name, *value);
    }
    for (name, value) in properties {
        let base_name = name.strip_prefix("topic.").unwrap_or(name);
        ensure!(!FIXED_PROPERTIES.contains(&base_name), "kafka.properties sets {name:?}, which the connector controls");
        config.set(name, value);
    }
    if let Some(path) = password_file {
        config.set("sasl.password", read_secret("kafka.password_file", path)?);
    }
    config.create_native_config().map_err(|error| match error {
        // The other fields repeat the value, which may be a secret.
        KafkaError::ClientConfig(_, description, ..) => anyhow!("kafka.properties: {description}"),
        error => error.into(),
    })?;
    Ok(config)
}

/// The broker's own size limit applies. The partitioner is that of the Java client.
pub const PRODUCER_DEFAULTS: &[(&str, &str)] = &[
    ("message.timeout.ms", "10000"),
    ("message.max.bytes", "100000000"),
    ("compression.type", "lz4"),
    ("partitioner", "murmur2_random"),
];

pub fn create_producer(config: &ClientConfig) -> anyhow::Result<FutureProducer> {
    config.clone().set("acks", "all").create().context("cannot create the Kafka producer")
}
