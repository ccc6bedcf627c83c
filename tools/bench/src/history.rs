//! Records every operation on a sample of the keys, for `latchdb check`.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::{Mutex, MutexGuard};

use anyhow::Context;
use clap::Args;
use latchdb_checker::history::{self as recorded, Event, Header, HistoryWriter, SessionOrder};
use latchdb_command::{Answer, CommandError, Condition, FinalValue, Operation, Path, Query, Threshold, Update};
use xxhash_rust::xxh3::xxh3_64;

use crate::connection::{Connection, Failure};
use crate::coordination::Clock;
use crate::model::Outcome;
use crate::workload::{Cell, KeyNamer, UpdateBuffer, Write};

/// Bounds the final reads.
const MAX_REMEMBERED_CELL_COUNT: usize = 2_000;

#[derive(Clone, Debug, Args)]
#[command(next_help_heading = "History")]
pub struct HistoryOptions {
    /// Records a history. `latchdb check` needs the files of every generator, preload and run on the dataset
    #[arg(long = "history", value_name = "FILE")]
    pub history_file: Option<PathBuf>,
    /// Records one key in this many, chosen by a hash of its name, with all its operations
    #[arg(long, default_value_t = 1, requires = "history_file", value_parser = clap::value_parser!(u64).range(1..))]
    pub history_sample: u64,
}

struct Output {
    /// Holds the first error once a write has failed.
    writer: std::io::Result<HistoryWriter>,
    written_cells: BTreeSet<Cell>,
}

/// Without `--history`, every method does nothing.
pub struct History {
    output: Option<Mutex<Output>>,
    sample_divisor: u64,
    clock: Clock,
}

/// The interval of one request, in real time and in its session.
pub struct Call<'a> {
    history: &'a History,
    connection: &'a Connection,
    session: SessionOrder,
    invoke_us: u64,
    complete_us: u64,
}

impl History {
    pub fn create(options: &HistoryOptions, schema: String, clock: &Clock) -> anyhow::Result<History> {
        let header = Header::new(schema, clock.get_error().bound_us);
        let create_output = |path: &PathBuf| {
            let writer = HistoryWriter::create(path, &header);
            let writer = writer.with_context(|| format!("cannot create --history {}", path.display()))?;
            anyhow::Ok(Mutex::new(Output { writer: Ok(writer), written_cells: BTreeSet::new() }))
        };
        let output = options.history_file.as_ref().map(create_output).transpose()?;
        Ok(History { output, sample_divisor: options.history_sample, clock: clock.clone() })
    }

    /// Awaits `request`, which must use `connection` and must not have started.
    pub async fn time_call<'a, T>(
        &'a self,
        connection: &'a Connection,
        request: impl Future<Output = T>,
    ) -> (T, Call<'a>) {
        let (invoke_us, invoke_step) = (self.clock.get_time_us(), connection.advance_step());
        let reply = request.await;
        let session = SessionOrder { id: connection.session_id, invoke_step, complete_step: connection.advance_step() };
        // The calibration may have moved the clock back.
        let complete_us = self.clock.get_time_us().max(invoke_us);
        (reply, Call { history: self, connection, session, invoke_us, complete_us })
    }

    pub fn record_quiescence(&self, replicas: Vec<String>) {
        // A generator whose replicas are all down has no digests to compare, which the checker would report.
        if !replicas.is_empty() {
            self.write_event(Event::Quiesce { time_us: self.clock.get_time_us(), replicas });
        }
    }

    pub fn record_digest(&self, replica: &str, invoke_us: u64, digest: &str) {
        let (replica, digest) = (replica.to_owned(), digest.to_owned());
        let complete_us = self.clock.get_time_us().max(invoke_us);
        self.write_event(Event::Digest(recorded::Digest { replica, invoke_us, complete_us, digest }));
    }

    /// Returns some of the recorded cells that this generator has written.
    pub fn list_written_cells(&self) -> Vec<Cell> {
        self.lock_output().map_or(Vec::new(), |output| output.written_cells.iter().copied().collect())
    }

    /// Flushes the file, and returns the first error of any write. Later events are dropped.
    pub fn finish_file(&self) -> anyhow::Result<()> {
        let Some(mut output) = self.lock_output() else { return Ok(()) };
        let writer = std::mem::replace(&mut output.writer, Err(std::io::Error::other("the history is finished")));
        writer.and_then(HistoryWriter::finish_history).map(drop).context("cannot write --history")
    }

    fn is_sampled(&self, key: &[u8]) -> bool {
        self.output.is_some() && xxh3_64(key).is_multiple_of(self.sample_divisor)
    }

    fn write_event(&self, event: Event) {
        if let Some(mut output) = self.lock_output()
            && let Ok(writer) = &mut output.writer
            && let Err(error) = writer.write_event(&event)
        {
            output.writer = Err(error);
        }
    }

    fn lock_output(&self) -> Option<MutexGuard<'_, Output>> {
        self.output.as_ref().map(|output| output.lock().expect("a task panicked while it wrote the history"))
    }
}

impl Call<'_> {
    pub fn get_complete_us(&self) -> u64 {
        self.complete_us
    }

    pub fn is_recorded(&self) -> bool {
        self.history.output.is_some()
    }

    /// `failures` must be sorted by index.
    pub fn record_writes(&self, namer: &KeyNamer, writes: impl Iterator<Item = Write>, failures: &[Failure]) {
        let mut buffer = UpdateBuffer::default();
        for (index, write) in writes.enumerate().take_while(|_| self.is_recorded()) {
            if self.record_update(&namer.build_update(write, &mut buffer), index, failures)
                && let Write::Number { cell, .. } = write
                && let Some(mut output) = self.history.lock_output()
                && output.written_cells.len() < MAX_REMEMBERED_CELL_COUNT
            {
                output.written_cells.insert(cell);
            }
        }
    }

    /// Records item `index` of a request if its key is in the sample, and returns whether it is.
    pub fn record_update(&self, update: &Update<'_>, index: usize, failures: &[Failure]) -> bool {
        if !self.history.is_sampled(update.key) {
            return false;
        }
        let failure = failures.binary_search_by_key(&index, |failure| failure.index).map(|found| &failures[found]);
        self.history.write_event(Event::Update(recorded::Update {
            session: Some(self.session),
            replica: self.connection.name.clone(),
            invoke_us: self.invoke_us,
            complete_us: self.complete_us,
            key: decode_text(update.key),
            path: convert_path(update.path),
            operation: convert_operation(update.operation),
            outcome: match failure.map(|failure| (failure.outcome, failure.error.code.as_str().to_owned())) {
                Ok((Outcome::Refused, code)) => recorded::Outcome::Refused(code),
                Ok((_, code)) => recorded::Outcome::Unknown(code),
                Err(_) => recorded::Outcome::Acknowledged,
            },
        }));
        true
    }

    /// Records a threshold, `FINAL` or `FEED` query. `is_final_read` asserts that the cluster had converged.
    pub fn record_query(&self, query: &Query<'_>, answer: &Result<Answer, CommandError>, is_final_read: bool) {
        let request = match *query {
            Query::Condition(Condition::Threshold { key, path, threshold: Threshold::AtLeast(minimum) })
                if self.history.is_sampled(key) =>
            {
                let (key, path, threshold) =
                    (decode_text(key), convert_path(path), recorded::Threshold::AtLeast(minimum));
                recorded::Request::Condition(recorded::Condition::Threshold { key, path, threshold })
            }
            Query::Final { key, path, .. } if self.history.is_sampled(key) => {
                recorded::Request::Final { key: decode_text(key), path: convert_path(path) }
            }
            Query::Feed { trigger, group, shard_index, shard_count, .. } if self.is_recorded() => {
                let (trigger, group) = (trigger.to_owned(), group.to_owned());
                let scan_id = self.session.id.wrapping_add(self.session.invoke_step);
                recorded::Request::Feed { trigger, group, shard_index, shard_count, scan_id }
            }
            _ => return,
        };
        self.history.write_event(Event::Query(recorded::Query {
            session: Some(self.session),
            replica: self.connection.name.clone(),
            invoke_us: self.invoke_us,
            complete_us: self.complete_us,
            is_final_read,
            request,
            answer: self.convert_answer(answer),
        }));
    }

    fn convert_answer(&self, answer: &Result<Answer, CommandError>) -> recorded::Answer {
        match answer {
            Ok(Answer::Pending) => recorded::Answer::Pending,
            Ok(Answer::Yes) => recorded::Answer::Yes,
            Ok(Answer::Final(FinalValue::List(values))) => {
                recorded::Answer::Final(recorded::FinalValue::List(values.iter().map(|v| decode_text(v)).collect()))
            }
            Ok(Answer::Feed { events, .. }) => recorded::Answer::Feed(
                (events.iter().filter(|event| self.history.is_sampled(&event.key)))
                    .map(|event| recorded::FeedEvent {
                        key: decode_text(&event.key),
                        event_id: event.event_id.clone(),
                        position: event.position,
                    })
                    .collect(),
            ),
            // The run's own verification reports an answer of the wrong kind.
            Ok(_) => recorded::Answer::Error("UNEXPECTED".to_owned()),
            Err(error) => recorded::Answer::from_error_code(error.code.as_str()),
        }
    }
}

fn decode_text(bytes: &[u8]) -> String {
    String::from_utf8_lossy(bytes).into_owned()
}

fn convert_path(path: Path<'_>) -> Vec<String> {
    path.iter().map(decode_text).collect()
}

fn convert_operation(operation: Operation<'_>) -> recorded::Operation {
    match operation {
        Operation::Tally { event_id, amount } => recorded::Operation::Tally { event_id: decode_text(event_id), amount },
        Operation::Increment { amount, .. } => recorded::Operation::Increment { amount, dot: None },
        Operation::Max(value) => recorded::Operation::Max(value),
        Operation::Min(value) => recorded::Operation::Min(value),
        Operation::Add { member } => recorded::Operation::Add { member: decode_text(member) },
        Operation::Score { member, score } => recorded::Operation::Score { member: decode_text(member), score },
        Operation::Fill { index, value } | Operation::ConcurrentFill { index, value } => {
            recorded::Operation::Fill { index, value: decode_text(value) }
        }
        Operation::Join { .. } | Operation::JoinProposal { .. } | Operation::Rule(_) => {
            unreachable!("the workload has no {operation:?}")
        }
        Operation::Seal => recorded::Operation::Seal,
        Operation::FeedAck { trigger, group } => {
            recorded::Operation::FeedAck { trigger: trigger.to_owned(), group: group.to_owned() }
        }
    }
}
