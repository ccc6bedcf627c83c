//! The plain RESP commands and their replies, as `docs/commands.md` describes them.

use latchdb_checker::history::{Answer, Condition, Dot, FinalValue, Operation, Request, StandingsQuery, Threshold};
use latchdb_command::limits::MAX_PAGE_COUNT;
use redis::{Cmd, FromRedisValue, Value};

use crate::generator::PlannedUpdate;
use crate::schema::get_empty_value;

pub(crate) fn encode_update(PlannedUpdate { key, path, operation }: &PlannedUpdate) -> Cmd {
    let mut command = Cmd::new();
    match operation {
        Operation::Tally { event_id, amount } => command.arg(("TALLY", key, event_id, amount)),
        Operation::Increment { amount, dot } => {
            let Dot { writer_id, sequence } = dot.expect("only a failover client assigns dots");
            command.arg(("INCRBY", key, amount, "DOT", writer_id, sequence))
        }
        Operation::Max(value) => command.arg(("MAX", key, value)),
        Operation::Min(value) => command.arg(("MIN", key, value)),
        Operation::Add { member } => command.arg(("SADD", key, member)),
        Operation::Score { member, score } => command.arg(("SCORE", key, member, score)),
        Operation::Fill { index, value } => command.arg(("FILL", key, index, value)),
        Operation::Seal => command.arg(("SEAL", key)),
        Operation::Rule { slots } => command.arg(("RULE", key, slots)),
        Operation::FeedAck { trigger, group } => command.arg(("FEEDACK", trigger, group, key)),
    };
    append_path(&mut command, path);
    command
}

/// Returns `None` for a feed, whose cursor has another form in `BATCH`.
pub(crate) fn encode_query(request: &Request, wait_ms: u64) -> Option<Cmd> {
    let mut command = Cmd::new();
    match request {
        Request::Condition(condition) => append_condition(&mut command, condition),
        Request::Progress { key, path } => append_path(command.arg(("PROGRESS", key)), path),
        Request::Standings { key, query } | Request::Ranked { keyspace: key, query } => {
            let name = if matches!(request, Request::Ranked { .. }) { "STANDINGS" } else { "PROGRESS" };
            _ = match query {
                StandingsQuery::Top(count) => command.arg((name, key, "TOP", count)),
                StandingsQuery::Reached(score) => command.arg((name, key, "REACHED", score, "COUNT", MAX_PAGE_COUNT)),
                StandingsQuery::Above(score) => command.arg((name, key, "ABOVE", score)),
            }
        }
        Request::Filled { key } => _ = command.arg(("FILLED", key)),
        Request::Final { key, path } => append_path(command.arg(("FINAL", key)), path),
        Request::Rank { key, path, member } => append_path(command.arg(("RANK", key, member)), path),
        Request::KeyRank { key } => _ = command.arg(("RANK", key)),
        Request::Conflicts { key } => _ = command.arg(("CONFLICTS", key)),
        Request::Disputed { key } => _ = command.arg(("DISPUTED", key)),
        Request::Outcome { key } => _ = command.arg(("OUTCOME", key)),
        Request::Feed { .. } => return None,
    }
    if wait_ms > 0
        && !matches!(
            request,
            Request::Progress { .. }
                | Request::Standings { .. }
                | Request::Ranked { .. }
                | Request::Filled { .. }
                | Request::Disputed { .. }
        )
    {
        command.arg(("WAIT", wait_ms));
    }
    Some(command)
}

fn append_path(command: &mut Cmd, path: &[String]) {
    for segment in path {
        command.arg(("AT", segment));
    }
}

fn append_condition(command: &mut Cmd, condition: &Condition) {
    match condition {
        Condition::Threshold { key, path, threshold } => {
            match threshold {
                Threshold::AtLeast(bound) => command.arg(("ATLEAST", key, bound)),
                Threshold::AtMost(bound) => command.arg(("ATMOST", key, bound)),
                Threshold::Contains(member) => command.arg(("CONTAINS", key, member)),
            };
            append_path(command, path);
        }
        Condition::AllOf(children) | Condition::AnyOf(children) => {
            command.arg(if matches!(condition, Condition::AllOf(_)) { "ALLOF" } else { "ANYOF" }).arg(children.len());
            children.iter().for_each(|child| append_condition(command, child));
        }
    }
}

/// Returns `None` if `reply`, which is not an error, has no documented meaning for `request`.
pub(crate) fn decode_answer(request: &Request, reply: Value) -> Option<Answer> {
    Some(match (request, reply) {
        (_, Value::Nil) => Answer::Pending,
        (Request::Condition(_), Value::Int(1)) => Answer::Yes,
        (Request::Progress { .. } | Request::Standings { .. } | Request::Ranked { .. }, Value::Int(value)) => {
            Answer::Progress(value)
        }
        (
            Request::Standings { query: StandingsQuery::Top(_), .. }
            | Request::Ranked { query: StandingsQuery::Top(_), .. },
            reply,
        ) => Answer::Scores(decode_value(reply)?),
        (Request::Standings { .. } | Request::Ranked { .. }, Value::Array(members)) => {
            Answer::Reached(members.into_iter().map(decode_value).collect::<Option<_>>()?)
        }
        (Request::Filled { .. }, reply) => Answer::Filled(decode_value(reply)?),
        (Request::Disputed { .. }, reply) => Answer::Disputed(decode_value(reply)?),
        (Request::Outcome { .. }, reply) => Answer::Final(FinalValue::List(decode_value(reply)?)),
        (Request::Final { key, path }, reply) => Answer::Final(decode_final_value(key, path.last(), reply)?),
        (Request::Rank { .. } | Request::KeyRank { .. }, reply) => {
            decode_value(reply).map(|(rank, score)| Answer::Rank { rank, score })?
        }
        (Request::Conflicts { .. }, Value::Array(slots)) => {
            Answer::Conflicts(slots.into_iter().map(decode_value).collect::<Option<_>>()?)
        }
        _ => return None,
    })
}

fn decode_final_value(key: &str, last_segment: Option<&String>, reply: Value) -> Option<FinalValue> {
    let decode_entry = |entry| {
        let (name, value): (String, Value) = decode_value(entry)?;
        let value = decode_final_value(key, Some(&name), value)?;
        Some((name, value))
    };
    match reply {
        Value::Int(number) => Some(FinalValue::Integer(number)),
        Value::Array(elements) => match elements.first() {
            None => Some(get_empty_value(key, last_segment.map(String::as_str))),
            Some(Value::Array(_)) => {
                elements.into_iter().map(decode_entry).collect::<Option<_>>().map(FinalValue::Entries)
            }
            Some(_) => decode_value(Value::Array(elements)).map(FinalValue::List),
        },
        _ => None,
    }
}

pub(crate) fn decode_value<T: FromRedisValue>(reply: Value) -> Option<T> {
    T::from_redis_value(reply).ok()
}
