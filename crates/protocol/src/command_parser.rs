//! The syntax of updates and queries.

use latchdb_command::admin::AdminRequest;
use latchdb_command::limits::{MAX_CONDITION_THRESHOLDS, validate_condition_depth, validate_update, validate_wait_ms};
use latchdb_command::{
    CommandError, Condition, Dot, Operation, Path, PathBuffer, Query, RankedQuery, Ruling, ShardedToken,
    StandingsQuery, Threshold, Update, WriterId,
};

use crate::arguments::{UpperCaseName, build_value_error};
use crate::command::parse_admin_request;
use crate::command_table::{append_usage, build_unsupported_error};
use crate::connection_command::parse_connection_command;
use crate::{Arguments, Command, DEFAULT_FEED_COUNT, parse_feed_cursor};

/// Parses requests into commands that borrow from them. A command on one key allocates nothing, unless it has a token.
#[derive(Debug, Default)]
pub struct CommandParser {
    path_buffer: PathBuffer,
    cursor_buffer: Vec<u8>,
    ruling_buffer: Vec<u8>,
    /// Backs the paths of the thresholds of an `ALLOF` or `ANYOF`, one for each.
    threshold_buffers: Vec<PathBuffer>,
}

impl CommandParser {
    #[inline(always)]
    pub fn parse<'a>(&'a mut self, mut arguments: Arguments<'a>) -> Result<Command<'a>, CommandError> {
        let original_name = arguments.take_bytes("command name")?;
        let name = UpperCaseName::new(original_name);
        self.parse_named(name.as_bytes(), original_name, &mut arguments)
            .map_err(|error| append_usage(name.as_bytes(), error))
    }

    #[inline(always)]
    fn parse_named<'a>(
        &'a mut self,
        name: &[u8],
        original_name: &[u8],
        arguments: &mut Arguments<'a>,
    ) -> Result<Command<'a>, CommandError> {
        let command = match name {
            b"TALLY" | b"INCRBY" | b"MAX" | b"MIN" | b"SADD" | b"SCORE" | b"FILL" | b"SEAL" => {
                return parse_update(name, arguments, &mut self.path_buffer);
            }
            b"ATLEAST" | b"ATMOST" | b"CONTAINS" | b"PROGRESS" | b"FILLED" | b"FINAL" | b"RANK" | b"CONFLICTS"
            | b"DISPUTED" | b"OUTCOME" => {
                return parse_key_query(name, arguments, &mut self.path_buffer);
            }
            b"ALLOF" | b"ANYOF" => {
                let condition = parse_compound_condition(name, arguments, &mut self.threshold_buffers)?;
                let options = Options::parse(arguments, WAIT, &mut self.path_buffer)?;
                options.build_query(Query::Condition(condition))
            }
            b"STANDINGS" => parse_ranked_query(arguments)?,
            b"FEED" => parse_feed(arguments, &mut self.cursor_buffer)?,
            b"FEEDACK" => parse_feed_ack(arguments)?,
            b"RULE" => parse_ruling(arguments, &mut self.ruling_buffer)?,
            b"BATCH" => Command::Batch(arguments.take_bytes("payload")?),
            b"SESSION" => Command::Session(arguments.next().map(ShardedToken::parse_session).transpose()?),
            b"WRITER" => Command::Writer { key: arguments.next() },
            b"ADMIN" => Command::Admin(parse_admin_request(arguments.take_bytes("json")?)?),
            b"EXPLAIN" => Command::Admin(AdminRequest::Explain { key: arguments.take_bytes("key")?.to_owned() }),
            _ => Command::Connection(
                parse_connection_command(name, arguments)?
                    .ok_or_else(|| build_unsupported_error(name, original_name))?,
            ),
        };
        arguments.expect_end().map(|()| command)
    }
}

/// Bounds the work of joining the tokens of one command.
const MAX_AFTER_COUNT: u32 = 128;

// The options that a command accepts besides `AFTER`.
const AT: u16 = 1;
const WAIT: u16 = 2;
const DOT: u16 = 4;
const CURSOR: u16 = 8;
const COUNT: u16 = 16;
const SHARD: u16 = 32;
const UNRANKED: u16 = 64;
const DESCENDING: u16 = 128;
const FINAL: u16 = 256;
/// `SHARD` with only an index.
const SHARD_INDEX: u16 = 512;

/// The keyword options after a command's positional arguments. They may come in any order.
#[derive(Default)]
struct Options<'a, 'b> {
    path: Path<'a>,
    after: Option<ShardedToken>,
    wait_ms: Option<u32>,
    dot: Option<Dot>,
    /// Positioned at the value, whose type depends on the command.
    cursor: Option<Arguments<'b>>,
    count: Option<u32>,
    shard: Option<(u32, u32)>,
    is_unranked: bool,
    is_descending: bool,
    is_final: bool,
    shard_index: Option<u32>,
}

impl<'a, 'b> Options<'a, 'b> {
    /// Consumes all remaining arguments.
    #[inline(always)]
    fn parse(
        arguments: &mut Arguments<'b>,
        accepted: u16,
        path_buffer: &'a mut PathBuffer,
    ) -> Result<Options<'a, 'b>, CommandError> {
        let (mut options, mut after_count) = (Options::default(), 0);
        path_buffer.clear();
        while !arguments.is_empty() {
            if accepted & DOT != 0 && options.dot.is_none() && arguments.take_keyword("DOT") {
                let writer_id = WriterId(arguments.take_u64("writer_id")?);
                options.dot = Some(Dot { writer_id, sequence: arguments.take_u64("sequence")? });
            } else if accepted & AT != 0 && arguments.take_keyword("AT") {
                path_buffer.push(arguments.take_bytes("segment")?);
            } else if accepted & WAIT != 0 && options.wait_ms.is_none() && arguments.take_keyword("WAIT") {
                options.wait_ms = Some(validate_wait_ms(arguments.take_u64("wait_ms")?)?);
            } else if arguments.take_keyword("AFTER") {
                after_count += 1;
                options.after = Some(parse_after(arguments, options.after.take(), after_count)?);
            } else if accepted & CURSOR != 0 && options.cursor.is_none() && arguments.take_keyword("CURSOR") {
                options.cursor = Some(arguments.clone());
                arguments.take_bytes("cursor")?;
            } else if accepted & COUNT != 0 && options.count.is_none() && arguments.take_keyword("COUNT") {
                options.count = Some(arguments.take_u32("count")?);
            } else if accepted & SHARD != 0 && options.shard.is_none() && arguments.take_keyword("SHARD") {
                options.shard = Some((arguments.take_u32("shard_index")?, arguments.take_u32("shard_count")?));
            } else if accepted & UNRANKED != 0 && !options.is_unranked && arguments.take_keyword("UNRANKED") {
                options.is_unranked = true;
            } else if accepted & DESCENDING != 0 && !options.is_descending && arguments.take_keyword("DESCENDING") {
                options.is_descending = true;
            } else if accepted & FINAL != 0 && !options.is_final && arguments.take_keyword("FINAL") {
                options.is_final = true;
            } else if accepted & SHARD_INDEX != 0 && options.shard_index.is_none() && arguments.take_keyword("SHARD") {
                options.shard_index = Some(arguments.take_u32("shard_index")?);
            } else {
                arguments.expect_end()?;
            }
        }
        options.path = path_buffer.as_path();
        Ok(options)
    }

    fn take_page_cursor(&mut self) -> Result<Option<u64>, CommandError> {
        self.cursor.take().map(|mut value| value.take_u64("cursor")).transpose()
    }

    fn take_text_cursor(&mut self) -> Result<Option<&'b str>, CommandError> {
        self.cursor.take().map(|mut value| value.take_text("cursor")).transpose()
    }

    #[inline(always)]
    fn build_query<'c>(self, query: Query<'c>) -> Command<'c> {
        Command::Query { query, wait_ms: self.wait_ms.unwrap_or(0), after: self.after }
    }
}

/// Parses the token of `AFTER` option number `after_count`, and joins it with the `previous` ones.
fn parse_after(
    arguments: &mut Arguments<'_>,
    previous: Option<ShardedToken>,
    after_count: u32,
) -> Result<ShardedToken, CommandError> {
    if after_count > MAX_AFTER_COUNT {
        return Err(CommandError::new_malformed(format!("AFTER count exceeds the limit of {MAX_AFTER_COUNT}")));
    }
    previous.unwrap_or_default().join_token(ShardedToken::parse_session(arguments.take_bytes("token")?)?)
}

#[inline(always)]
fn parse_update<'a>(
    name: &[u8],
    arguments: &mut Arguments<'a>,
    path_buffer: &'a mut PathBuffer,
) -> Result<Command<'a>, CommandError> {
    let key = arguments.take_bytes("key")?;
    let operation = match name {
        b"INCRBY" => {
            let amount = arguments.take_u64("amount")?;
            let Options { path, dot, after, .. } = Options::parse(arguments, AT | DOT, path_buffer)?;
            let operation = Operation::Increment { amount, dot: dot.ok_or_else(build_missing_dot_error)? };
            return Ok(Command::Update { update: Update { key, path, operation }, after });
        }
        b"TALLY" => {
            let event_id = arguments.take_bytes("event_id")?;
            let has_amount =
                !arguments.is_empty() && !["AT", "AFTER"].iter().any(|word| arguments.clone().take_keyword(word));
            Operation::Tally { event_id, amount: if has_amount { arguments.take_u64("amount")? } else { 1 } }
        }
        b"MAX" => Operation::Max(arguments.take_i64("value")?),
        b"MIN" => Operation::Min(arguments.take_i64("value")?),
        b"SADD" => Operation::Add { member: arguments.take_bytes("member")? },
        b"SCORE" => Operation::Score { member: arguments.take_bytes("member")?, score: arguments.take_i64("score")? },
        b"FILL" => Operation::Fill { index: arguments.take_u32("index")?, value: arguments.take_bytes("value")? },
        _ => Operation::Seal,
    };
    let accepted = if matches!(operation, Operation::Seal) { 0 } else { AT };
    let Options { path, after, .. } = Options::parse(arguments, accepted, path_buffer)?;
    Ok(Command::Update { update: Update { key, path, operation }, after })
}

#[cold]
fn build_missing_dot_error() -> CommandError {
    CommandError::new_malformed(
        "missing DOT: a resent increment would count twice. Get a writer_id from WRITER, or use TALLY key event_id",
    )
}

fn parse_ruling<'a>(arguments: &mut Arguments<'a>, buffer: &'a mut Vec<u8>) -> Result<Command<'a>, CommandError> {
    let (key, mut slots) = (arguments.take_bytes("key")?, Vec::new());
    // An index is a number, so it cannot be mistaken for `AFTER`.
    while slots.is_empty() || !(arguments.is_empty() || arguments.clone().take_keyword("AFTER")) {
        slots.push((arguments.take_u32("index")?, arguments.take_bytes("value")?));
    }
    let update = Update { key, path: Path::ROOT, operation: Operation::Rule(Ruling::pack(slots, buffer)) };
    Ok(Command::Update { update, after: Options::parse(arguments, 0, &mut PathBuffer::default())?.after })
}

fn parse_feed_ack<'a>(arguments: &mut Arguments<'a>) -> Result<Command<'a>, CommandError> {
    let operation =
        Operation::FeedAck { trigger: arguments.take_text("trigger")?, group: arguments.take_text("group")? };
    let mut updates = Vec::new();
    // A key contains a colon, so it cannot be mistaken for `AFTER`.
    while updates.is_empty() || !(arguments.is_empty() || arguments.clone().take_keyword("AFTER")) {
        let update = Update { key: arguments.take_bytes("key")?, path: Path::ROOT, operation };
        validate_update(&update)?;
        updates.push(update);
    }
    Ok(Command::FeedAck { updates, after: Options::parse(arguments, 0, &mut PathBuffer::default())?.after })
}

#[inline(always)]
fn parse_threshold<'a>(name: &[u8], arguments: &mut Arguments<'a>) -> Result<Option<Threshold<'a>>, CommandError> {
    Ok(match name {
        b"ATLEAST" => Some(Threshold::AtLeast(arguments.take_i64("n")?)),
        b"ATMOST" => Some(Threshold::AtMost(arguments.take_i64("n")?)),
        b"CONTAINS" => Some(Threshold::Contains(arguments.take_bytes("member")?)),
        _ => None,
    })
}

#[inline(always)]
fn parse_key_query<'a>(
    name: &[u8],
    arguments: &mut Arguments<'a>,
    path_buffer: &'a mut PathBuffer,
) -> Result<Command<'a>, CommandError> {
    let key = arguments.take_bytes("key")?;
    if let Some(threshold) = parse_threshold(name, arguments)? {
        let options = Options::parse(arguments, AT | WAIT, path_buffer)?;
        let path = options.path;
        return Ok(options.build_query(Query::Condition(Condition::Threshold { key, path, threshold })));
    }
    if name == b"PROGRESS"
        && let Some(command) = parse_standings_query(key, arguments)?
    {
        return Ok(command);
    }
    // Each option of `RANK` is two arguments, so their number shows whether a member precedes them.
    if name == b"RANK" && arguments.clone().count().is_multiple_of(2) {
        let options = Options::parse(arguments, WAIT | SHARD_INDEX, path_buffer)?;
        let shard_index = options.shard_index;
        return Ok(options.build_query(Query::KeyRank { key, shard_index }));
    }
    let member = if name == b"RANK" { arguments.take_bytes("member")? } else { &[] };
    let accepted = match name {
        b"PROGRESS" => AT,
        b"FILLED" | b"DISPUTED" => 0,
        b"OUTCOME" => WAIT | CURSOR | COUNT,
        b"FINAL" => AT | WAIT | CURSOR | COUNT | UNRANKED,
        b"RANK" => AT | WAIT,
        _ => WAIT,
    };
    let mut options = Options::parse(arguments, accepted, path_buffer)?;
    let path = options.path;
    let query = match name {
        b"PROGRESS" => Query::Progress { key, path },
        b"FILLED" => Query::Filled { key },
        b"DISPUTED" => Query::Disputed { key },
        b"FINAL" if options.is_unranked => {
            Query::UnrankedFinal { key, path, cursor: options.take_page_cursor()?, count: options.count }
        }
        b"FINAL" => Query::Final { key, path, cursor: options.take_page_cursor()?, count: options.count },
        b"OUTCOME" => Query::Outcome { key, cursor: options.take_page_cursor()?, count: options.count },
        b"RANK" => Query::Rank { key, path, member },
        _ => Query::Conflicts { key },
    };
    Ok(options.build_query(query))
}

/// Returns `None`, and consumes nothing, unless the next argument is `TOP`, `REACHED` or `ABOVE`.
fn parse_standings_query<'a>(
    key: &'a [u8],
    arguments: &mut Arguments<'a>,
) -> Result<Option<Command<'a>>, CommandError> {
    let (mut query, accepted) = if arguments.take_keyword("TOP") {
        (StandingsQuery::Top { count: arguments.take_u32("count")? }, 0)
    } else if arguments.take_keyword("REACHED") {
        (
            StandingsQuery::Reached { score: arguments.take_i64("score")?, cursor: None, count: None },
            CURSOR | COUNT | DESCENDING,
        )
    } else if arguments.take_keyword("ABOVE") {
        (StandingsQuery::Above { score: arguments.take_i64("score")? }, 0)
    } else {
        return Ok(None);
    };
    let mut path_buffer = PathBuffer::default();
    let mut options = Options::parse(arguments, accepted, &mut path_buffer)?;
    if let StandingsQuery::Reached { score, .. } = query {
        query =
            StandingsQuery::build_reached(score, options.is_descending, options.take_text_cursor()?, options.count)?;
    }
    Ok(Some(options.build_query(Query::Standings { key, query })))
}

fn parse_ranked_query<'a>(arguments: &mut Arguments<'a>) -> Result<Command<'a>, CommandError> {
    let (keyspace, kind) = (arguments.take_bytes("keyspace")?, arguments.take_bytes("TOP, ABOVE or REACHED")?);
    let (query, accepted) = match UpperCaseName::new(kind).as_bytes() {
        b"TOP" => (RankedQuery::Top { count: arguments.take_u32("count")? }, 0),
        b"ABOVE" => (RankedQuery::Above { score: arguments.take_i64("score")? }, FINAL | WAIT),
        b"REACHED" => {
            let score = arguments.take_i64("score")?;
            (
                RankedQuery::Reached { score, is_descending: false, cursor: None, count: None },
                DESCENDING | CURSOR | COUNT,
            )
        }
        _ => return Err(build_value_error("query", kind, "TOP, ABOVE or REACHED")),
    };
    let mut path_buffer = PathBuffer::default();
    let mut options = Options::parse(arguments, accepted | SHARD_INDEX, &mut path_buffer)?;
    let Options { shard_index, is_descending, count, .. } = options;
    let query = match query {
        RankedQuery::Above { score } if options.is_final => RankedQuery::FinalAbove { score },
        RankedQuery::Above { .. } if options.wait_ms.is_some() => {
            return Err(CommandError::new_malformed("WAIT requires FINAL"));
        }
        RankedQuery::Reached { score, .. } => {
            RankedQuery::Reached { score, is_descending, cursor: options.take_text_cursor()?, count }
        }
        query => query,
    };
    Ok(options.build_query(Query::Ranked { keyspace, shard_index, query }))
}

fn parse_feed<'a>(arguments: &mut Arguments<'a>, cursor_buffer: &'a mut Vec<u8>) -> Result<Command<'a>, CommandError> {
    let (trigger, group) = (arguments.take_text("trigger")?, arguments.take_text("group")?);
    let mut path_buffer = PathBuffer::default();
    let mut options = Options::parse(arguments, SHARD | CURSOR | COUNT | WAIT, &mut path_buffer)?;
    *cursor_buffer = parse_feed_cursor(options.cursor.take().and_then(|mut value| value.next()).unwrap_or_default())?;
    let (shard_index, shard_count) = options.shard.unwrap_or((0, 1));
    let count = options.count.unwrap_or(DEFAULT_FEED_COUNT);
    Ok(options.build_query(Query::Feed { trigger, group, shard_index, shard_count, cursor: cursor_buffer, count }))
}

fn parse_compound_condition<'a>(
    name: &[u8],
    arguments: &mut Arguments<'a>,
    path_buffers: &'a mut Vec<PathBuffer>,
) -> Result<Condition<'a>, CommandError> {
    path_buffers.clear();
    path_buffers.resize(MAX_CONDITION_THRESHOLDS, PathBuffer::default());
    parse_condition(name, arguments, &mut path_buffers.iter_mut(), 0)
}

/// Parses the arguments of the condition called `name`, which has `depth` combinations around it.
fn parse_condition<'a>(
    name: &[u8],
    arguments: &mut Arguments<'a>,
    path_buffers: &mut std::slice::IterMut<'a, PathBuffer>,
    depth: usize,
) -> Result<Condition<'a>, CommandError> {
    if let b"ALLOF" | b"ANYOF" = name {
        validate_condition_depth(depth)?;
        let operands = (0..arguments.take_u32("operand_count")?)
            .map(|_| {
                let operand_name = UpperCaseName::new(arguments.take_bytes("condition")?);
                parse_condition(operand_name.as_bytes(), arguments, path_buffers, depth + 1)
            })
            .collect::<Result<_, _>>()?;
        return Ok(if name == b"ALLOF" { Condition::AllOf(operands) } else { Condition::AnyOf(operands) });
    }
    let key = arguments.take_bytes("key")?;
    let threshold = parse_threshold(name, arguments)?.ok_or_else(|| {
        build_value_error("condition", name, "a monotone condition: ATLEAST, ATMOST, CONTAINS, ALLOF or ANYOF")
    })?;
    let path_buffer = path_buffers.next().ok_or_else(|| {
        CommandError::new_malformed(format!("threshold count exceeds the limit of {MAX_CONDITION_THRESHOLDS}"))
    })?;
    while arguments.take_keyword("AT") {
        path_buffer.push(arguments.take_bytes("segment")?);
    }
    Ok(Condition::Threshold { key, path: path_buffer.as_path(), threshold })
}
