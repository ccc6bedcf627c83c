//! Converts between the checker's history types and the client's commands.

use latchdb_checker::history;
use latchdb_client::UpdateOutcome;
use latchdb_command::limits::MAX_PAGE_COUNT;
use latchdb_command::{self as command, CommandError, Path, StandingsQuery};

use crate::generator::PlannedUpdate;

/// The page size of `FEED`. It is small, so that scans need cursors.
const FEED_PAGE_COUNT: u32 = 16;

/// Calls `use_update` with `planned` as a command. An increment without a dot gets a placeholder.
pub(crate) fn with_update<T>(planned: &PlannedUpdate, use_update: impl FnOnce(&command::Update) -> T) -> T {
    use command::Operation as Target;
    use history::Operation;
    let mut ruling_buffer = Vec::new();
    let operation = match planned.operation {
        Operation::Tally { ref event_id, amount } => Target::Tally { event_id: event_id.as_bytes(), amount },
        Operation::Increment { amount, dot } => {
            let history::Dot { writer_id, sequence } = dot.unwrap_or(history::Dot { writer_id: 0, sequence: 1 });
            Target::Increment { amount, dot: command::Dot { writer_id: command::WriterId(writer_id), sequence } }
        }
        Operation::Max(value) => Target::Max(value),
        Operation::Min(value) => Target::Min(value),
        Operation::Add { ref member } => Target::Add { member: member.as_bytes() },
        Operation::Score { ref member, score } => Target::Score { member: member.as_bytes(), score },
        Operation::Fill { index, ref value } => Target::Fill { index, value: value.as_bytes() },
        Operation::Seal => Target::Seal,
        Operation::Rule { ref slots } => Target::Rule(command::Ruling::pack(slots.clone(), &mut ruling_buffer)),
        Operation::FeedAck { ref trigger, ref group } => Target::FeedAck { trigger, group },
    };
    let mut path_buffer = Vec::new();
    use_update(&command::Update {
        key: planned.key.as_bytes(),
        path: Path::pack(&planned.path, &mut path_buffer),
        operation,
    })
}

/// Calls `use_query` with `request` as a command. Only a feed uses `feed_cursor`.
pub(crate) fn with_query<T>(
    request: &history::Request,
    feed_cursor: &[u8],
    use_query: impl FnOnce(&command::Query) -> T,
) -> T {
    use command::Query;
    use history::Request;
    let path_count = if let Request::Condition(condition) = request { count_thresholds(condition) } else { 1 };
    let mut buffers = vec![Vec::new(); path_count];
    use_query(&match request {
        Request::Condition(condition) => Query::Condition(convert_condition(condition, &mut buffers.iter_mut())),
        Request::Progress { key, path } => {
            Query::Progress { key: key.as_bytes(), path: Path::pack(path, &mut buffers[0]) }
        }
        Request::Standings { key, query } => {
            Query::Standings { key: key.as_bytes(), query: convert_standings_query(*query) }
        }
        Request::Ranked { keyspace, query } => {
            let query = convert_standings_query(*query).into();
            Query::Ranked { keyspace: keyspace.as_bytes(), shard_index: None, query }
        }
        Request::KeyRank { key } => Query::KeyRank { key: key.as_bytes(), shard_index: None },
        Request::Filled { key } => Query::Filled { key: key.as_bytes() },
        Request::Disputed { key } => Query::Disputed { key: key.as_bytes() },
        Request::Outcome { key } => Query::Outcome { key: key.as_bytes(), cursor: None, count: None },
        Request::Final { key, path } => {
            Query::Final { key: key.as_bytes(), path: Path::pack(path, &mut buffers[0]), cursor: None, count: None }
        }
        Request::Rank { key, path, member } => {
            Query::Rank { key: key.as_bytes(), path: Path::pack(path, &mut buffers[0]), member: member.as_bytes() }
        }
        Request::Conflicts { key } => Query::Conflicts { key: key.as_bytes() },
        &Request::Feed { ref trigger, ref group, shard_index, shard_count, .. } => {
            Query::Feed { trigger, group, shard_index, shard_count, cursor: feed_cursor, count: FEED_PAGE_COUNT }
        }
    })
}

fn convert_standings_query(query: history::StandingsQuery) -> StandingsQuery<'static> {
    match query {
        history::StandingsQuery::Top(count) => StandingsQuery::Top { count },
        history::StandingsQuery::Reached(score) => {
            StandingsQuery::Reached { score, cursor: None, count: Some(MAX_PAGE_COUNT) }
        }
        history::StandingsQuery::Above(score) => StandingsQuery::Above { score },
    }
}

fn count_thresholds(condition: &history::Condition) -> usize {
    match condition {
        history::Condition::Threshold { .. } => 1,
        history::Condition::AllOf(children) | history::Condition::AnyOf(children) => {
            children.iter().map(count_thresholds).sum()
        }
    }
}

fn convert_condition<'a>(
    condition: &'a history::Condition,
    buffers: &mut std::slice::IterMut<'a, Vec<u8>>,
) -> command::Condition<'a> {
    use history::{Condition, Threshold};
    let mut convert_all =
        |children: &'a [Condition]| children.iter().map(|child| convert_condition(child, buffers)).collect();
    match condition {
        Condition::AllOf(children) => command::Condition::AllOf(convert_all(children)),
        Condition::AnyOf(children) => command::Condition::AnyOf(convert_all(children)),
        Condition::Threshold { key, path, threshold } => command::Condition::Threshold {
            key: key.as_bytes(),
            path: Path::pack(path, buffers.next().expect("each threshold has a path buffer")),
            threshold: match threshold {
                Threshold::AtLeast(bound) => command::Threshold::AtLeast(*bound),
                Threshold::AtMost(bound) => command::Threshold::AtMost(*bound),
                Threshold::Contains(member) => command::Threshold::Contains(member.as_bytes()),
            },
        },
    }
}

/// The outcome of a single attempt that got the error `code`.
pub(crate) fn convert_error_code(code: &str) -> history::Outcome {
    match code {
        "UNKNOWN" => history::Outcome::Unknown(code.to_owned()),
        // No session gives one dot to two increments.
        "DUPLICATE" => history::Outcome::Acknowledged,
        _ => history::Outcome::Refused(code.to_owned()),
    }
}

pub(crate) fn convert_outcome(outcome: UpdateOutcome) -> history::Outcome {
    match outcome {
        UpdateOutcome::Acknowledged => history::Outcome::Acknowledged,
        UpdateOutcome::Refused(error) => convert_error_code(error.code.as_str()),
        UpdateOutcome::Unknown { error, .. } => history::Outcome::Unknown(error.code.as_str().to_owned()),
    }
}

/// Stores the cursor of a feed page in `feed_cursor`.
pub(crate) fn convert_answer(
    result: Result<command::Answer, CommandError>,
    feed_cursor: &mut Option<Vec<u8>>,
) -> history::Answer {
    use command::Answer as Source;
    use history::Answer;
    match result {
        Err(error) => Answer::from_error_code(error.code.as_str()),
        Ok(Source::Pending) => Answer::Pending,
        Ok(Source::Yes) => Answer::Yes,
        Ok(Source::Progress(value)) => Answer::Progress(value),
        Ok(Source::Scores(scores)) => Answer::Scores(scores),
        Ok(Source::Reached { members, .. }) => {
            Answer::Reached(members.into_iter().map(|(member, score)| (decode_text(member), score)).collect())
        }
        Ok(Source::Filled(indexes)) => Answer::Filled(indexes),
        Ok(Source::Disputed(indexes)) => Answer::Disputed(indexes),
        // The workload's final values fit one page, so the checker reports a page that omits anything.
        Ok(Source::Final(value) | Source::FinalPage { page: value, .. }) => Answer::Final(convert_final_value(value)),
        Ok(Source::Rank { rank, score }) => Answer::Rank { rank, score },
        Ok(Source::Conflicts(slots)) => {
            Answer::Conflicts(slots.into_iter().map(|(index, values)| (index, decode_texts(values))).collect())
        }
        Ok(Source::Feed { cursor, events }) => {
            let convert_event = |event: command::FeedEvent| history::FeedEvent {
                key: decode_text(event.key),
                event_id: event.event_id,
                position: event.position,
            };
            *feed_cursor = Some(cursor);
            Answer::Feed(events.into_iter().map(convert_event).collect())
        }
    }
}

fn convert_final_value(value: command::FinalValue) -> history::FinalValue {
    match value {
        command::FinalValue::Empty => history::FinalValue::Empty,
        command::FinalValue::Integer(number) => history::FinalValue::Integer(number),
        command::FinalValue::List(values) => history::FinalValue::List(decode_texts(values)),
        command::FinalValue::Entries(entries) => history::FinalValue::Entries(
            entries.into_iter().map(|(name, value)| (decode_text(name), convert_final_value(value))).collect(),
        ),
    }
}

fn decode_texts(values: Vec<Vec<u8>>) -> Vec<String> {
    values.into_iter().map(decode_text).collect()
}

/// The workload writes only ASCII, so a replacement character makes the checker report the answer.
fn decode_text(bytes: Vec<u8>) -> String {
    String::from_utf8_lossy(&bytes).into_owned()
}
