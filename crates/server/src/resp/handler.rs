//! Interprets the commands of one connection, without I/O.

use std::time::{Duration, Instant};

use latchdb_command::admin::{AdminRequest, AdminResponse};
use latchdb_command::limits::validate_key;
use latchdb_command::shards::compute_slot;
use latchdb_command::{CommandError, ErrorCode, ResponseBody, ShardedToken};
use latchdb_protocol::{
    Command, CommandParser, ConnectionCommand, MAX_FRAME_BYTES, ReplyWriter, RequestParser, RespVersion, Secret,
};
use latchdb_replica::RequestId;

use super::arrivals::ArrivalTimes;
use super::batches::Batches;
use super::cluster::write_cluster_report;
use super::context::Context;
use super::info::format_info;
use super::pipeline::Pipeline;
use super::session::Session;
use crate::engine::{Completion, ReplySender};
use crate::gateway::Gateway;
use crate::metrics::Listener;

/// Beyond either limit the connection reads no further command. The output limit is generous, because stock clients
/// send a whole pipeline before they read any reply.
pub(super) const MAX_UNANSWERED_BYTES: usize = 8 << 20;
pub(super) const MAX_OUTPUT_BYTES: usize = 32 << 20;
/// Beyond this much output, plain queries are deferred, unless that would keep the client from sending its pipeline.
const MAX_READ_AHEAD_BYTES: usize = 1 << 20;
/// Limits both a request and the output until the client has authenticated.
const MAX_UNAUTHENTICATED_BYTES: usize = 16 << 10;

/// A load balancer moves a client to another replica only when it reconnects. This outlasts the replacement of a stream.
const MAX_REFUSAL_DURATION: Duration = Duration::from_secs(3);

const NO_TRANSACTIONS: &str = "transactions are not supported, because updates take effect one by one. Use a pipeline \
    without a transaction, such as pipeline(transaction=False) in redis-py";

/// The parsers are apart from the handler, because a command borrows from them.
#[derive(Default)]
pub(super) struct Parsers {
    requests: RequestParser,
    commands: CommandParser,
}

/// Why `handle_input` stopped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Stop {
    /// The rest of the input is an incomplete command.
    NeedsInput,
    /// The next command has to wait for a response or for room in the output.
    Blocked,
    /// No further command may be read.
    Closing,
}

#[derive(Clone, Copy)]
enum AdminFormat {
    Json,
    Writer,
    Info,
}

pub(super) struct Handler<'a> {
    pub context: Context<'a>,
    name: Option<Vec<u8>>,
    pipeline: Pipeline,
    batches: Batches,
    /// An admin request runs alone: after all earlier plain commands, and before all later ones.
    pending_admin: Option<AdminFormat>,
    /// Between `MULTI` and `EXEC`. Clients send a whole transaction before they read a reply, and some stop reading
    /// if `MULTI` fails. So `MULTI` succeeds, and the rest is refused in the way that Redis aborts a transaction.
    is_in_transaction: bool,
    /// With several shards, when the first and the last of the latest consecutive responses to plain commands were `LAGGING`
    /// while this replica was not ready.
    lagging_period: Option<(Instant, Instant)>,
}

impl<'a> Handler<'a> {
    pub fn new(gateway: &'a Gateway, sender: ReplySender, connection_id: u64) -> Handler<'a> {
        let identity = gateway.authenticate_client(None);
        let (session, version) = (Session::default(), RespVersion::default());
        Handler {
            context: Context {
                gateway,
                connection_id,
                sender,
                identity,
                session,
                version,
                arrivals: ArrivalTimes::default(),
                output: Vec::new(),
            },
            name: None,
            pipeline: Pipeline::default(),
            batches: Batches::default(),
            pending_admin: None,
            is_in_transaction: false,
            lagging_period: None,
        }
    }

    /// Whether every command that was read has its reply in the output.
    pub fn is_idle(&self) -> bool {
        self.pipeline.is_empty() && self.batches.is_empty() && self.pending_admin.is_none()
    }

    /// Returns the memory of plain commands that have no reply yet, and of the tokens that the client has sent.
    pub fn get_pipeline_bytes(&self) -> usize {
        let token_bytes = self.context.session.get_imported_bytes() + self.batches.get_token_bytes();
        self.pipeline.get_heap_size() + self.context.arrivals.get_heap_size() + token_bytes
    }

    /// Whether the replica has refused this connection's plain commands for so long that the client should reconnect.
    pub fn should_reconnect(&self, has_input: bool) -> bool {
        let lagging_duration = self.lagging_period.map_or(Duration::ZERO, |(start, end)| end - start);
        // A client of shards silently reopens an idle connection. It reads the slots again only if a command fails, and they
        // name another master only if this replica is not ready.
        self.pipeline.get_refusal_duration().max(lagging_duration) >= MAX_REFUSAL_DURATION
            && self.context.gateway.shards.as_ref().is_none_or(|shards| has_input && !shards.is_local_replica_ready())
    }

    fn record_lag(&mut self, body: &ResponseBody) {
        let is_lagging = matches!(body, ResponseBody::Failed(error) if error.code == ErrorCode::Lagging)
            && self.context.gateway.shards.as_ref().is_some_and(|shards| !shards.is_local_replica_ready());
        self.lagging_period = is_lagging.then(|| {
            let now = Instant::now();
            (self.lagging_period.map_or(now, |(start, _)| start), now)
        });
    }

    /// Whether an error in the output blocks updates until `record_drained_input`.
    pub fn is_awaiting_drained_input(&mut self) -> bool {
        self.pipeline.find_open_barriers().is_some()
    }

    /// Records that `handle_input` has seen all input that has arrived.
    pub fn record_drained_input(&mut self) {
        if let Some(barriers) = self.pipeline.find_open_barriers() {
            barriers.record_drained_input(self.context.arrivals.get_read_bytes());
        }
    }

    /// Executes the commands at the start of `input`, and returns their size in bytes.
    pub fn handle_input(&mut self, parsers: &mut Parsers, input: &[u8]) -> (usize, Stop) {
        self.context.arrivals.record_input(input.len(), Instant::now);
        let (byte_count, stop) = self.handle_commands(parsers, input);
        if stop == Stop::NeedsInput {
            self.context.arrivals.forget_reads();
        }
        (byte_count, stop)
    }

    fn handle_commands(&mut self, parsers: &mut Parsers, input: &[u8]) -> (usize, Stop) {
        self.refresh_identity();
        self.advance_pipeline();
        let (mut offset, mut advanced_offset) = (0, 0);
        loop {
            match self.handle_command(parsers, &input[offset..]) {
                Ok(byte_count) => {
                    offset += byte_count;
                    self.context.arrivals.record_command(byte_count);
                }
                Err(stop) if offset == advanced_offset => {
                    if stop == Stop::Blocked {
                        self.advance_pipeline_within(MAX_OUTPUT_BYTES);
                    }
                    return (offset, stop);
                }
                Err(stop) => {
                    self.advance_pipeline();
                    advanced_offset = offset;
                    // Submitting the open groups may have unblocked the command.
                    if stop != Stop::Blocked {
                        return (offset, stop);
                    }
                }
            }
        }
    }

    /// Call `handle_input` afterwards, to write the replies and to continue with blocked commands.
    pub fn handle_completion(&mut self, id: RequestId, completion: Completion) {
        match self.batches.complete_batch(&mut self.context, id, completion) {
            None => {}
            Some(Completion::Response(response)) => {
                let response = response.expand();
                self.record_lag(&response.body);
                self.pipeline.complete_request(&mut self.context, id, response)
            }
            Some(Completion::RacesResolved) => self.pipeline.record_resolved_races(id),
            Some(Completion::Admin(result)) => {
                let format = self.pending_admin.take().expect("an admin request is pending");
                self.write_admin_reply(format, result);
            }
        }
    }

    /// Answers with `error` the queries that would keep a closing connection open. Call it again whenever the output changes.
    pub fn cancel_waiting_queries(&mut self, error: &CommandError) {
        if self.context.output.len() < MAX_READ_AHEAD_BYTES {
            self.batches.cancel_waiting_queries(&mut self.context, error);
        }
        while self.pipeline.cancel_waiting_query(&self.context, error) {
            self.advance_pipeline();
        }
    }

    fn push_reply(&mut self, write_reply: impl FnOnce(&mut ReplyWriter<'_>)) {
        self.pipeline.push_literal(&mut self.context, write_reply);
    }

    fn refresh_identity(&mut self) {
        if let Ok(identity) = &mut self.context.identity
            && let Err(error) = self.context.gateway.security.refresh_identity(identity)
        {
            self.context.identity = Err(error);
        }
    }

    fn advance_pipeline(&mut self) {
        self.advance_pipeline_within(MAX_READ_AHEAD_BYTES);
    }

    /// Writes the replies that are ready, and submits what follows them. Queries need less than `max_output_bytes` of output.
    fn advance_pipeline_within(&mut self, max_output_bytes: usize) {
        if self.pipeline.is_unused() {
            return;
        }
        self.pipeline.write_replies(&mut self.context.output, self.context.version);
        self.pipeline.submit_groups(&self.context, self.context.output.len() < max_output_bytes);
        // A group that was refused at submission is answered already.
        self.pipeline.write_replies(&mut self.context.output, self.context.version);
        self.pipeline.record_written_groups(&self.context);
    }

    /// Executes the command at the start of `input`, and returns its size in bytes.
    #[inline]
    fn handle_command(&mut self, parsers: &mut Parsers, input: &[u8]) -> Result<usize, Stop> {
        let (max_request_bytes, max_output_bytes) = match self.context.identity {
            Ok(_) => (MAX_FRAME_BYTES, MAX_OUTPUT_BYTES),
            Err(_) => (MAX_UNAUTHENTICATED_BYTES, MAX_UNAUTHENTICATED_BYTES),
        };
        if input.is_empty() {
            return Err(Stop::NeedsInput);
        }
        if self.pending_admin.is_some()
            || self.batches.is_ahead_of_engine()
            || self.pipeline.get_charged_bytes() + self.batches.get_charged_bytes() >= MAX_UNANSWERED_BYTES
            || self.context.output.len() >= max_output_bytes
        {
            return Err(Stop::Blocked);
        }
        parsers.requests.set_max_request_bytes(max_request_bytes);
        let (mut arguments, byte_count) = match parsers.requests.parse(input) {
            Ok(Some(request)) => request,
            Ok(None) => return Err(Stop::NeedsInput),
            Err(error) => return Err(self.close_with_error(error.into())),
        };
        if arguments.is_empty() {
            return Ok(byte_count);
        }
        let command = parsers.commands.parse(arguments.clone());
        // The commands of a pipeline share a request instead, whose lookups overlap.
        if let Ok(Command::Query { query, wait_ms: 0, after }) = &command
            && byte_count == input.len()
            && self.is_idle()
            && !self.is_in_transaction
            && self.context.output.is_empty()
            && self.context.answer_query_immediately(query, after).is_some()
        {
            self.lagging_period = None;
            return Ok(byte_count);
        }
        match command.and_then(|command| self.execute_command(command, byte_count)) {
            Ok(None) => {}
            Ok(Some(stop)) => return Err(stop),
            Err(error) => {
                // After a rejected token, queries must not go on in the previous session, which may be behind it.
                if arguments.next().is_some_and(|name| name.eq_ignore_ascii_case(b"SESSION")) {
                    self.context.session.end_session();
                }
                self.push_reply(|writer| writer.write_error(&error));
            }
        }
        Ok(byte_count)
    }

    fn close_with_error(&mut self, error: CommandError) -> Stop {
        self.push_reply(|writer| writer.write_error(&error));
        Stop::Closing
    }

    /// An error is the command's reply. With `Stop::Blocked`, the command had no effect and must be repeated.
    #[inline]
    fn execute_command(&mut self, command: Command<'_>, byte_count: usize) -> Result<Option<Stop>, CommandError> {
        use ConnectionCommand::{Auth, Discard, Exec, Hello, Info, Multi, Quit, Reset, SuppressReplies};
        match command {
            // These decide how the client reads later replies, whether or not it is authenticated.
            Command::Connection(Multi | Exec | Discard | SuppressReplies | Quit | Reset) => {}
            _ if self.is_in_transaction => return Err(CommandError::new_malformed(NO_TRANSACTIONS)),
            Command::Batch(_) | Command::Connection(Hello { .. } | Auth(_)) => {}
            _ => _ = self.context.get_identity()?,
        }
        let is_blocked = match &command {
            Command::Update { update, .. } => self.pipeline.is_update_blocked(&self.context, update),
            Command::FeedAck { updates, .. } => self.pipeline.are_combined_updates_blocked(&self.context, updates),
            // These commands read or change state that the replies to earlier commands depend on.
            Command::Session(_)
            | Command::Writer { .. }
            | Command::Admin(_)
            | Command::Connection(Hello { .. } | Auth(_) | Info | Quit | Reset) => !self.pipeline.is_empty(),
            Command::Query { .. } | Command::Batch(_) | Command::Connection(_) => false,
        };
        if is_blocked {
            return Ok(Some(Stop::Blocked));
        }

        let context = &mut self.context;
        match command {
            Command::Update { update, after } => self.pipeline.push_update(context, &update, after, byte_count)?,
            Command::FeedAck { updates, after } => {
                if let Some(mut ownership) = context.gateway.start_ownership_check(Listener::Resp) {
                    ownership.check_slots(updates.iter().map(|update| compute_slot(update.key)))?;
                }
                self.pipeline.push_combined_updates(context, &updates, after, byte_count)?;
            }
            Command::Query { query, wait_ms, after } => {
                self.pipeline.push_query(context, &query, wait_ms, after, byte_count)?;
            }
            Command::Batch(payload) => {
                if !self.pipeline.is_empty() {
                    self.advance_pipeline();
                }
                if let Err(error) = self.batches.submit_batch(&mut self.context, payload) {
                    return Ok(Some(self.close_with_error(error.into())));
                }
            }
            Command::Session(start) => self.execute_session(start)?,
            Command::Writer { key } => {
                key.map_or(Ok(()), validate_key)?;
                if let Some((key, mut ownership)) = key.zip(context.gateway.start_ownership_check(Listener::Resp)) {
                    ownership.check_key(key)?;
                }
                self.submit_admin(AdminRequest::CreateWriter, AdminFormat::Writer, byte_count)?;
            }
            Command::Admin(request) => self.submit_admin(request, AdminFormat::Json, byte_count)?,
            Command::Connection(command) => return self.execute_connection_command(command),
        }
        Ok(None)
    }

    fn execute_session(&mut self, start: Option<ShardedToken>) -> Result<(), CommandError> {
        let context = &mut self.context;
        if let Some(start) = start {
            context.gateway.accept_session_parts(&start)?;
            match start.get_parts() {
                [] => context.session.start_new_session(),
                _ => context.session.join_token(start, context.gateway.identity.cluster_id)?,
            }
            context.get_writer().write_ok();
        } else {
            context.session.require_started()?;
            let text = context.session.get_token(context.gateway.identity.cluster_id).format_text();
            context.get_writer().write_bulk(text);
        }
        Ok(())
    }

    fn execute_connection_command(&mut self, command: ConnectionCommand<'_>) -> Result<Option<Stop>, CommandError> {
        let (gateway, connection_id) = (self.context.gateway, self.context.connection_id);
        match command {
            ConnectionCommand::Hello { version, token, name } => {
                token.map_or(Ok(()), |token| self.authenticate_client(token))?;
                self.context.get_identity()?;
                self.context.version = version.unwrap_or(self.context.version);
                self.name = name.map(<[u8]>::to_vec).or(self.name.take());
                self.push_reply(|writer| writer.write_hello(connection_id, &gateway.identity));
            }
            ConnectionCommand::Auth(token) => {
                self.authenticate_client(token)?;
                self.push_reply(|writer| writer.write_ok());
            }
            ConnectionCommand::SetName(name) => {
                self.name = Some(name.to_vec()).filter(|name| !name.is_empty());
                self.push_reply(|writer| writer.write_ok());
            }
            ConnectionCommand::GetName => self.pipeline.push_literal(&mut self.context, |writer| match &self.name {
                Some(name) => writer.write_bulk(name),
                None => writer.write_null(),
            }),
            ConnectionCommand::GetId => self.push_reply(|writer| writer.write_integer(connection_id as i64)),
            ConnectionCommand::Ignored => self.push_reply(|writer| writer.write_ok()),
            ConnectionCommand::SuppressReplies => {
                let message = "CLIENT REPLY OFF and SKIP are not supported: only its reply tells an update's outcome";
                return Ok(Some(self.close_with_error(CommandError::new_malformed(message))));
            }
            ConnectionCommand::Multi => {
                self.is_in_transaction = true;
                self.push_reply(|writer| writer.write_ok());
            }
            ConnectionCommand::Exec => {
                self.end_transaction("EXEC")?;
                self.push_reply(|writer| writer.write_transaction_abort(NO_TRANSACTIONS));
            }
            ConnectionCommand::Discard => {
                self.end_transaction("DISCARD")?;
                self.push_reply(|writer| writer.write_ok());
            }
            ConnectionCommand::Ping(None) => self.push_reply(|writer| writer.write_status("PONG")),
            ConnectionCommand::Ping(Some(message)) | ConnectionCommand::Echo(message) => {
                self.push_reply(|writer| writer.write_bulk(message));
            }
            ConnectionCommand::Info => {
                self.submit_admin(AdminRequest::GetStatus { include_digest: false }, AdminFormat::Info, 0)?;
            }
            ConnectionCommand::Describe(describe) => self.push_reply(|writer| writer.write_description(describe)),
            ConnectionCommand::ListKeys(keys) => self.push_reply(|writer| {
                writer.write_array_header(keys.len());
                keys.iter().for_each(|key| writer.write_bulk(key));
            }),
            ConnectionCommand::GetKeySlot(key) => {
                self.push_reply(|writer| writer.write_integer(compute_slot(key).into()))
            }
            ConnectionCommand::Cluster(report) => {
                // Stock clients recognize the start of this message.
                const MESSAGE: &str =
                    "This instance has cluster support disabled: it has one shard, so use a plain client";
                let directory = gateway.shards.as_ref().ok_or_else(|| CommandError::new_malformed(MESSAGE))?;
                self.push_reply(|writer| write_cluster_report(writer, directory, report));
            }
            ConnectionCommand::Quit => {
                self.push_reply(|writer| writer.write_ok());
                return Ok(Some(Stop::Closing));
            }
            ConnectionCommand::Reset => {
                self.context.identity = gateway.authenticate_client(None);
                self.context.session = Session::default();
                (self.context.version, self.name, self.is_in_transaction) = (RespVersion::default(), None, false);
                self.push_reply(|writer| writer.write_status("RESET"));
            }
        }
        Ok(None)
    }

    fn end_transaction(&mut self, command_name: &str) -> Result<(), CommandError> {
        match std::mem::take(&mut self.is_in_transaction) {
            true => Ok(()),
            false => Err(CommandError::new_malformed(format!("{command_name} without MULTI"))),
        }
    }

    /// A failed attempt leaves the connection's identity unchanged, as in Redis.
    fn authenticate_client(&mut self, token: Secret<'_>) -> Result<(), CommandError> {
        self.context.identity = Ok(self.context.gateway.authenticate_client(Some(token.0))?);
        Ok(())
    }

    fn submit_admin(
        &mut self,
        request: AdminRequest,
        format: AdminFormat,
        byte_count: usize,
    ) -> Result<(), CommandError> {
        self.context.submit_admin(request, byte_count)?;
        self.pending_admin = Some(format);
        Ok(())
    }

    fn write_admin_reply(&mut self, format: AdminFormat, result: Result<AdminResponse, CommandError>) {
        let gateway = self.context.gateway;
        let mut writer = self.context.get_writer();
        match (format, result) {
            (_, Err(error)) => writer.write_error(&error),
            (AdminFormat::Info, Ok(AdminResponse::Status(status))) => writer.write_bulk(format_info(&status, gateway)),
            // Not an integer: JavaScript clients round those above 2^53, which would give two writers one ID.
            (AdminFormat::Writer, Ok(AdminResponse::Writer { writer_id, .. })) => writer.write_bulk(writer_id),
            (_, Ok(response)) => writer.write_admin_response(&response),
        }
    }
}

impl Drop for Handler<'_> {
    fn drop(&mut self) {
        self.batches.abandon_batches(&self.context);
        self.context.gateway.engine.cancel_requests(self.pipeline.list_query_ids());
    }
}
