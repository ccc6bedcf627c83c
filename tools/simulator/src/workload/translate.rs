//! Converts between the checker's owned history types and the replica's requests and answers.

use latchdb_checker::history;
use latchdb_command::{
    Answer, CommandError, Condition, Dot, FinalValue, Operation, PackedQueries, PackedUpdates, Path, Query,
    QueryPacker, Ruling, StandingsQuery, Threshold, Update, UpdatePacker, WriterId,
};

use super::generator::UpdateItem;

/// The page size of feed queries, small enough for scans to take several pages.
const FEED_PAGE_EVENT_COUNT: u32 = 3;

pub fn pack_updates(items: &[UpdateItem]) -> PackedUpdates {
    let (mut packer, mut buffer, mut ruling_buffer) = (UpdatePacker::default(), Vec::new(), Vec::new());
    for item in items {
        let path = Path::pack(&item.path, &mut buffer);
        let update = Update {
            key: item.key.as_bytes(),
            path,
            operation: convert_operation(&item.operation, &mut ruling_buffer),
        };
        packer.push(&update).expect("generated updates are within the limits");
    }
    packer.finish()
}

fn convert_operation<'a>(operation: &'a history::Operation, ruling_buffer: &'a mut Vec<u8>) -> Operation<'a> {
    match *operation {
        history::Operation::Tally { ref event_id, amount } => {
            Operation::Tally { event_id: event_id.as_bytes(), amount }
        }
        history::Operation::Increment { amount, dot } => {
            let dot = dot.expect("generated increments have a dot");
            Operation::Increment { amount, dot: Dot { writer_id: WriterId(dot.writer_id), sequence: dot.sequence } }
        }
        history::Operation::Max(value) => Operation::Max(value),
        history::Operation::Min(value) => Operation::Min(value),
        history::Operation::Add { ref member } => Operation::Add { member: member.as_bytes() },
        history::Operation::Score { ref member, score } => Operation::Score { member: member.as_bytes(), score },
        history::Operation::Fill { index, ref value } => Operation::Fill { index, value: value.as_bytes() },
        history::Operation::Seal => Operation::Seal,
        history::Operation::Rule { ref slots } => Operation::Rule(Ruling::pack(slots.clone(), ruling_buffer)),
        history::Operation::FeedAck { ref trigger, ref group } => Operation::FeedAck { trigger, group },
    }
}

/// `feed_cursor` applies to every feed request in `requests`.
pub fn pack_queries(requests: &[history::Request], feed_cursor: &[u8]) -> PackedQueries {
    let mut packer = QueryPacker::default();
    for request in requests {
        let leaf_count = if let history::Request::Condition(condition) = request { count_leaves(condition) } else { 1 };
        let mut buffers = vec![Vec::new(); leaf_count];
        let query = convert_request(request, feed_cursor, &mut buffers.iter_mut());
        packer.push(&query).expect("generated queries are within the limits");
    }
    packer.finish()
}

/// One buffer for each path that remains to be packed.
type PathBuffers<'a> = std::slice::IterMut<'a, Vec<u8>>;

fn pack_path<'a>(segments: &[String], buffers: &mut PathBuffers<'a>) -> Path<'a> {
    Path::pack(segments, buffers.next().expect("there is one buffer for each path"))
}

fn count_leaves(condition: &history::Condition) -> usize {
    match condition {
        history::Condition::Threshold { .. } => 1,
        history::Condition::AllOf(children) | history::Condition::AnyOf(children) => {
            children.iter().map(count_leaves).sum()
        }
    }
}

fn convert_request<'a>(request: &'a history::Request, cursor: &'a [u8], buffers: &mut PathBuffers<'a>) -> Query<'a> {
    match request {
        history::Request::Condition(condition) => Query::Condition(convert_condition(condition, buffers)),
        history::Request::Progress { key, path } => {
            Query::Progress { key: key.as_bytes(), path: pack_path(path, buffers) }
        }
        history::Request::Standings { key, query } => {
            Query::Standings { key: key.as_bytes(), query: convert_standings_query(*query) }
        }
        history::Request::Ranked { keyspace, query } => {
            let query = convert_standings_query(*query).into();
            Query::Ranked { keyspace: keyspace.as_bytes(), shard_index: None, query }
        }
        history::Request::KeyRank { key } => Query::KeyRank { key: key.as_bytes(), shard_index: None },
        history::Request::Filled { key } => Query::Filled { key: key.as_bytes() },
        history::Request::Disputed { key } => Query::Disputed { key: key.as_bytes() },
        history::Request::Outcome { key } => Query::Outcome { key: key.as_bytes(), cursor: None, count: None },
        history::Request::Final { key, path } => {
            Query::Final { key: key.as_bytes(), path: pack_path(path, buffers), cursor: None, count: None }
        }
        history::Request::Rank { key, path, member } => {
            Query::Rank { key: key.as_bytes(), path: pack_path(path, buffers), member: member.as_bytes() }
        }
        history::Request::Conflicts { key } => Query::Conflicts { key: key.as_bytes() },
        &history::Request::Feed { ref trigger, ref group, shard_index, shard_count, .. } => {
            Query::Feed { trigger, group, shard_index, shard_count, cursor, count: FEED_PAGE_EVENT_COUNT }
        }
    }
}

fn convert_standings_query(query: history::StandingsQuery) -> StandingsQuery<'static> {
    match query {
        history::StandingsQuery::Top(count) => StandingsQuery::Top { count },
        history::StandingsQuery::Reached(score) => StandingsQuery::Reached { score, cursor: None, count: None },
        history::StandingsQuery::Above(score) => StandingsQuery::Above { score },
    }
}

fn convert_condition<'a>(condition: &'a history::Condition, buffers: &mut PathBuffers<'a>) -> Condition<'a> {
    let mut convert_all =
        |children: &'a [history::Condition]| children.iter().map(|child| convert_condition(child, buffers)).collect();
    match condition {
        history::Condition::AllOf(children) => Condition::AllOf(convert_all(children)),
        history::Condition::AnyOf(children) => Condition::AnyOf(convert_all(children)),
        history::Condition::Threshold { key, path, threshold } => {
            let threshold = match threshold {
                history::Threshold::AtLeast(bound) => Threshold::AtLeast(*bound),
                history::Threshold::AtMost(bound) => Threshold::AtMost(*bound),
                history::Threshold::Contains(member) => Threshold::Contains(member.as_bytes()),
            };
            Condition::Threshold { key: key.as_bytes(), path: pack_path(path, buffers), threshold }
        }
    }
}

fn decode_text(bytes: &[u8]) -> String {
    String::from_utf8_lossy(bytes).into_owned()
}

fn decode_list(values: &[Vec<u8>]) -> Vec<String> {
    values.iter().map(|value| decode_text(value)).collect()
}

pub fn convert_answer(result: &Result<Answer, CommandError>) -> history::Answer {
    match result {
        Err(error) => history::Answer::from_error_code(error.code.as_str()),
        Ok(Answer::Pending) => history::Answer::Pending,
        Ok(Answer::Yes) => history::Answer::Yes,
        Ok(Answer::Progress(value)) => history::Answer::Progress(*value),
        Ok(Answer::Scores(scores)) => history::Answer::Scores(scores.clone()),
        Ok(Answer::Reached { members, .. }) => {
            history::Answer::Reached(members.iter().map(|(member, score)| (decode_text(member), *score)).collect())
        }
        Ok(Answer::Filled(indexes)) => history::Answer::Filled(indexes.clone()),
        Ok(Answer::Disputed(indexes)) => history::Answer::Disputed(indexes.clone()),
        Ok(Answer::Final(value)) => history::Answer::Final(convert_final_value(value)),
        Ok(Answer::FinalPage { .. }) => unreachable!("every generated value fits one page"),
        &Ok(Answer::Rank { rank, score }) => history::Answer::Rank { rank, score },
        Ok(Answer::Conflicts(slots)) => {
            history::Answer::Conflicts(slots.iter().map(|(index, values)| (*index, decode_list(values))).collect())
        }
        Ok(Answer::Feed { events, .. }) => history::Answer::Feed(
            (events.iter())
                .map(|event| history::FeedEvent {
                    key: decode_text(&event.key),
                    event_id: event.event_id.clone(),
                    position: event.position,
                })
                .collect(),
        ),
    }
}

fn convert_final_value(value: &FinalValue) -> history::FinalValue {
    match value {
        FinalValue::Empty => history::FinalValue::Empty,
        FinalValue::Integer(value) => history::FinalValue::Integer(*value),
        FinalValue::List(values) => history::FinalValue::List(decode_list(values)),
        FinalValue::Entries(entries) => history::FinalValue::Entries(
            entries.iter().map(|(name, value)| (decode_text(name), convert_final_value(value))).collect(),
        ),
    }
}
