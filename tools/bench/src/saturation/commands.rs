//! Times each command by itself, through plain RESP and through the client library.

use std::fmt;
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use clap::Args;
use latchdb_client::UpdateBatch;
use latchdb_command::QueryPacker;
use latchdb_protocol::{Command, CommandParser, Reply, ReplyWriter, RequestParser, RespVersion, parse_reply};
use serde::Serialize;

use super::counters::generate_dataset_name;
use super::driver::describe_reply;
use crate::cluster::{Cluster, ClusterOptions};
use crate::connection::Connection;
use crate::latency::{Latencies, LatencySummary};
use crate::model::WrongAnswers;
use crate::progress::create_progress_bar;
use crate::resp::RespConnection;
use crate::router::Router;

/// Each command and its expected reply, in which a final `..` matches anything. A command may read what earlier ones
/// wrote. `#` stands for a name that is different for each repetition, and `@` for a new dot.
const CASES: &[(&str, &str)] = &[
    ("TALLY wins:# match 7", "OK"),
    ("INCRBY shots:# 7 DOT @", "OK"),
    ("MAX best:# 7", "OK"),
    ("MAX board:# 7 AT alice", "OK"),
    ("MIN fastest:# 7", "OK"),
    ("SADD badges:# gold", "0"),
    ("SCORE podium:# alice 7", "OK"),
    ("SEAL podium:#", "OK"),
    ("FILL duels:# 0 alice", "OK"),
    ("ATLEAST shots:# 7", "1"),
    ("ATLEAST shots:# 8", "nil"),
    ("ATLEAST board:# 7 AT alice", "1"),
    ("ATMOST fastest:# 7", "1"),
    ("CONTAINS badges:# gold", "1"),
    ("ALLOF 2 ATLEAST wins:# 7 ATLEAST best:# 7", "1"),
    ("ANYOF 2 ATLEAST wins:# 8 ATLEAST best:# 7", "1"),
    ("PROGRESS wins:#", "7"),
    ("FILLED duels:#", "[0]"),
    ("FINAL duels:# WAIT 10000", "[alice]"),
    ("FINAL podium:# WAIT 10000", "[[alice 7]]"),
    ("RANK podium:# alice", "[1 7]"),
    ("CONFLICTS duels:#", "[]"),
    ("FEED duel_sealed judge COUNT 10", "[.."),
    ("FEEDACK duel_sealed judge duels:#", "OK"),
];

#[derive(Clone, Debug, Args)]
pub struct CommandsOptions {
    #[command(flatten)]
    pub cluster: ClusterOptions,
    /// Requests for each command and interface, one at a time at the first replica
    #[arg(long, default_value_t = 200, value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
    pub requests: u32,
    /// Commands in each batch or pipeline
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..=10_000))]
    pub pipeline: u32,
}

#[derive(Debug, Serialize)]
pub struct CommandTiming {
    pub command: &'static str,
    pub interface: &'static str,
    pub commands_per_s: u64,
    pub latency: LatencySummary,
}

#[derive(Debug, Default, Serialize)]
pub struct CommandsReport {
    pub timings: Vec<CommandTiming>,
    pub wrong_answers: WrongAnswers,
}

impl fmt::Display for CommandsReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "{:<50} commands/s{}  (ms)", "", LatencySummary::HEADER)?;
        for CommandTiming { command, interface, commands_per_s, latency } in &self.timings {
            writeln!(formatter, "{command:<43} {interface:<6} {commands_per_s:>10}{latency}")?;
        }
        write!(formatter, "{}", self.wrong_answers)
    }
}

enum Interface {
    Resp(RespConnection),
    Client(Connection),
}

pub async fn time_commands(options: &CommandsOptions) -> anyhow::Result<CommandsReport> {
    let cluster = Cluster::read_file(&options.cluster.cluster_file)?;
    let (replica, credentials) = (cluster.get_first_replica(), &options.cluster.credentials);
    let (resp_connection, writer_id) = RespConnection::start_session(&replica.resp_address, credentials).await?;
    let client_connection = Connection::connect(&[replica], credentials, false).await?;
    let router = Router::fetch(&cluster, credentials).await?;
    let mut interfaces = [
        ("resp", generate_dataset_name(&router, replica.shard), Interface::Resp(resp_connection)),
        ("client", generate_dataset_name(&router, replica.shard), Interface::Client(client_connection)),
    ];
    let (mut report, mut sequences) = (CommandsReport::default(), 1u64..);
    for &(command, expected) in create_progress_bar("commands", CASES.len() as u64).wrap_iter(CASES.iter()) {
        for (name, prefix, interface) in &mut interfaces {
            let (mut latencies, mut total) = (<Latencies>::default(), Duration::ZERO);
            for request in 0..options.requests {
                let lines = Vec::from_iter((0..options.pipeline).map(|position| {
                    let mut line = command.replace('#', &format!("{prefix}:{request}:{position}"));
                    if line.starts_with("FEED ") {
                        line += &format!(" SHARD {} {}", replica.shard, router.get_shard_count());
                    }
                    let dot = line.contains('@').then(|| format!("{writer_id} {}", sequences.next().unwrap_or(0)));
                    line.replace('@', &dot.unwrap_or_default())
                }));
                let (replies, duration) =
                    interface.send_commands(&lines).await.with_context(|| format!("{command} failed"))?;
                total += duration;
                latencies.record_samples(Some(duration.as_micros() as u64), options.pipeline.into());
                let is_expected = |reply: &str| {
                    expected.strip_suffix("..").map_or(reply == expected, |start| reply.starts_with(start))
                };
                for (line, reply) in lines.iter().zip(replies).filter(|(_, reply)| !is_expected(reply)) {
                    report
                        .wrong_answers
                        .record_answer(format!("{line} replied {reply} through {name}: expected {expected}"));
                }
            }
            let latency = latencies.compute_summary();
            let commands_per_s = (latency.sample_count as f64 / total.as_secs_f64()) as u64;
            report.timings.push(CommandTiming { command, interface: name, commands_per_s, latency });
        }
    }
    Ok(report)
}

impl Interface {
    /// Returns a description of each reply, and the time from sending the request until its last reply.
    async fn send_commands(&mut self, lines: &[String]) -> anyhow::Result<(Vec<String>, Duration)> {
        let connection = match self {
            Interface::Client(connection) => return send_through_client(connection, lines).await,
            Interface::Resp(connection) => connection,
        };
        lines.iter().for_each(|line| connection.queue_command(&Vec::from_iter(line.split(' '))));
        let (mut replies, start) = (Vec::new(), Instant::now());
        let handle_reply = |_, reply: Reply<'_>| {
            replies.push(describe_reply(&reply));
            Ok(())
        };
        connection.exchange_pipeline(handle_reply).await?;
        Ok((replies, start.elapsed()))
    }
}

/// Translates `lines` with the server's own parser, and the answers with its own writer, outside the timed interval.
async fn send_through_client(connection: &Connection, lines: &[String]) -> anyhow::Result<(Vec<String>, Duration)> {
    let (mut batch, mut packer, mut wait) = (UpdateBatch::default(), QueryPacker::default(), Duration::ZERO);
    let (mut request_parser, mut command_parser) = (RequestParser::default(), CommandParser::default());
    for line in lines.iter().map(|line| format!("{line}\r\n")) {
        let (arguments, _) = request_parser.parse(line.as_bytes())?.context("the command is incomplete")?;
        match command_parser.parse(arguments)? {
            Command::Update { update, .. } => Connection::push_update(&mut batch, &update)?,
            Command::FeedAck { updates, .. } => updates.iter().try_for_each(|update| batch.push(update))?,
            Command::Query { query, wait_ms, .. } => {
                packer.push(&query)?;
                wait = Duration::from_millis(wait_ms.into());
            }
            other => bail!("{other:?} is neither an update nor a query"),
        }
    }
    let describe_acknowledgement = |line: &String| if line.starts_with("SADD") { "0" } else { "OK" }.to_owned();
    let (mut replies, start) = (Vec::from_iter(lines.iter().map(describe_acknowledgement)), Instant::now());
    let failures = connection.send_updates(batch).await;
    let answers = connection.send_queries(packer.finish(), wait).await;
    let duration = start.elapsed();
    failures.into_iter().for_each(|failure| replies[failure.index] = failure.error.to_string());
    for (reply, answer) in replies.iter_mut().zip(answers) {
        let mut output = Vec::new();
        ReplyWriter::new(&mut output, RespVersion::Resp2).write_result(answer.as_ref().map(Some), None);
        *reply = describe_reply(&parse_reply(&output)?.context("the reply is incomplete")?.0);
    }
    Ok((replies, duration))
}
