//! The interfaces through which a closed loop increments and reads counters.

use std::time::Duration;

use anyhow::{bail, ensure};
use futures::future::join_all;
use latchdb_client::UpdateOutcome;
use latchdb_command::{CommandError, ErrorCode};
use latchdb_protocol::Reply;

use crate::connection::{Connection, Failure};
use crate::model::Outcome;
use crate::resp::RespConnection;
use crate::workload::{Cell, KeyNamer, UpdateBuffer, Write};

pub(super) enum Driver {
    /// The client library's explicit batches.
    Batches(Connection),
    /// Concurrent single calls, which the client library batches itself.
    Calls(Connection),
    Resp {
        connection: RespConnection,
        writer_id: String,
        last_sequence: u64,
    },
    /// Each pipeline of updates ends with `WAITAOF`, which returns once the primary and one replica have synced it.
    Valkey(RespConnection),
}

impl Driver {
    /// Returns the updates that were not acknowledged. An `Err` means that the driver is unusable.
    pub async fn increment_counters(
        &mut self,
        namer: &KeyNamer,
        amounts: &[(Cell, u64)],
    ) -> anyhow::Result<Vec<Failure>> {
        let mut buffer = UpdateBuffer::default();
        let (mut amount_text, mut sequence_text) = (itoa::Buffer::new(), itoa::Buffer::new());
        match self {
            Driver::Batches(connection) => {
                let convert =
                    |&(cell, amount)| Write::Number { cell, amount: amount as u32, event: 0, is_redelivery: false };
                Ok(connection.send_updates(Connection::pack_writes(namer, amounts.iter().map(convert))).await)
            }
            Driver::Calls(connection) => {
                let keys =
                    Vec::from_iter(amounts.iter().map(|&(cell, _)| namer.format_key(cell, &mut buffer).to_vec()));
                let calls =
                    keys.iter().zip(amounts).map(|(key, item)| connection.client.increment_counter(&key[..], item.1));
                let convert = |(index, outcome)| match outcome {
                    UpdateOutcome::Acknowledged => None,
                    UpdateOutcome::Refused(error) => Some(Failure { index, outcome: Outcome::Refused, error }),
                    UpdateOutcome::Unknown { error, .. } => Some(Failure { index, outcome: Outcome::Unknown, error }),
                };
                Ok(join_all(calls).await.into_iter().enumerate().filter_map(convert).collect())
            }
            Driver::Resp { connection, writer_id, last_sequence } => {
                for &(cell, amount) in amounts {
                    *last_sequence += 1;
                    let (amount, sequence) = (amount_text.format(amount), sequence_text.format(*last_sequence));
                    let key = namer.format_key(cell, &mut buffer);
                    let (amount, writer_id, sequence) = (amount.as_bytes(), writer_id.as_bytes(), sequence.as_bytes());
                    connection.queue_command(&[b"INCRBY", key, amount, b"DOT", writer_id, sequence]);
                }
                let mut failures = Vec::new();
                let handle_reply = |index, reply: Reply<'_>| {
                    if reply != Reply::Status(b"OK") {
                        let error = convert_error_reply(&reply)?;
                        let outcome =
                            if error.code == ErrorCode::Unknown { Outcome::Unknown } else { Outcome::Refused };
                        failures.push(Failure { index, outcome, error });
                    }
                    Ok(())
                };
                connection.exchange_pipeline(handle_reply).await.map(|()| failures)
            }
            Driver::Valkey(connection) => {
                for &(cell, amount) in amounts {
                    let key = namer.format_key(cell, &mut buffer);
                    connection.queue_command(&[b"INCRBY", key, amount_text.format(amount).as_bytes()]);
                }
                connection.queue_command(&["WAITAOF", "1", "1", "0"]);
                let handle_reply = |index, reply: Reply<'_>| {
                    let is_expected = match &reply {
                        Reply::Array(counts) => matches!(counts[..], [Reply::Integer(1), Reply::Integer(1..)]),
                        other => index < amounts.len() && matches!(other, Reply::Integer(_)),
                    };
                    ensure!(is_expected, "Valkey replied {}", describe_reply(&reply));
                    Ok(())
                };
                connection.exchange_pipeline(handle_reply).await.map(|()| Vec::new())
            }
        }
    }

    /// Returns whether each threshold is reached, or the error of a query that was not answered.
    pub async fn check_thresholds(
        &mut self,
        namer: &KeyNamer,
        thresholds: &[(Cell, u64)],
    ) -> anyhow::Result<Result<Vec<bool>, CommandError>> {
        let (connection, is_valkey) = match self {
            Driver::Batches(connection) | Driver::Calls(connection) => {
                return Ok(connection.check_thresholds(namer, thresholds, Duration::ZERO).await);
            }
            Driver::Resp { connection, .. } => (connection, false),
            Driver::Valkey(connection) => (connection, true),
        };
        let (mut buffer, mut threshold_text) = (UpdateBuffer::default(), itoa::Buffer::new());
        for &(cell, threshold) in thresholds {
            let key = namer.format_key(cell, &mut buffer);
            match is_valkey {
                true => connection.queue_command(&[b"GET", key]),
                false => connection.queue_command(&[b"ATLEAST", key, threshold_text.format(threshold).as_bytes()]),
            }
        }
        let (mut answers, mut error) = (Vec::with_capacity(thresholds.len()), None);
        let handle_reply = |index: usize, reply: Reply<'_>| {
            match reply {
                Reply::Null => answers.push(false),
                Reply::Integer(1) => answers.push(true),
                Reply::Bulk(value) if is_valkey => {
                    answers.push(str::from_utf8(value)?.parse::<u64>()? >= thresholds[index].1)
                }
                _ => error = Some(convert_error_reply(&reply)?),
            }
            Ok(())
        };
        connection.exchange_pipeline(handle_reply).await?;
        Ok(error.map_or(Ok(answers), Err))
    }
}

/// Makes a Valkey primary ask its replicas for their synced offsets continuously. Otherwise `WAITAOF` can wait up to a
/// second for a replica's periodic report. Returns only on an error.
pub(super) async fn request_valkey_acknowledgements(address: String) -> anyhow::Result<()> {
    let mut connection = RespConnection::connect(&address).await?;
    loop {
        connection.queue_command(&["PUBLISH", "acknowledgements", ""]);
        connection.queue_command(&["WAIT", "1", "0"]);
        let handle_reply = |_, reply: Reply<'_>| {
            ensure!(matches!(reply, Reply::Integer(_)), "Valkey replied {}", describe_reply(&reply));
            Ok(())
        };
        connection.exchange_pipeline(handle_reply).await?;
    }
}

pub(super) fn describe_reply(reply: &Reply<'_>) -> String {
    match reply {
        Reply::Status(text) | Reply::Error(text) | Reply::Bulk(text) => text.escape_ascii().to_string(),
        Reply::Integer(number) => number.to_string(),
        Reply::Null => "nil".to_owned(),
        Reply::Array(elements) => format!("[{}]", Vec::from_iter(elements.iter().map(describe_reply)).join(" ")),
    }
}

fn convert_error_reply(reply: &Reply<'_>) -> anyhow::Result<CommandError> {
    match reply {
        Reply::Error(text) => Ok(CommandError::parse_text(&String::from_utf8_lossy(text))),
        _ => bail!("unexpected reply {}", describe_reply(reply)),
    }
}
