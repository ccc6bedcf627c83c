//! Checks ranked keyspaces.
//!
//! The live standings of a keyspace are those of a map that has its keys as members. So each update and each `STANDINGS` implies an
//! event of such a *mirror* map, which the other checks cover. Final ranks are compared with bounds on the final scores.

use std::collections::BTreeMap;

use crate::checks::Firing;
use crate::history::{Answer, Event, FeedEvent, FinalValue, Operation, Outcome, Query, Request, Update};
use crate::model::compute_score;
use crate::record::Record;
use crate::schema::{Keyspace, Trigger, TriggerCondition, Type};
use crate::{Check, Report, Schema};

/// No client writes this key of a ranked keyspace, so only the seal of the keyspace makes it final.
const UNWRITTEN_NAME: &str = "$keyspace";
const MIRROR_PREFIX: &str = "$standings-";

impl Keyspace {
    pub fn is_mirror(&self) -> bool {
        self.name.starts_with(MIRROR_PREFIX)
    }
}

/// Returns the definition of the keyspace that holds the mirror of the ranked `keyspace`.
pub(crate) fn define_mirror(keyspace: &Keyspace) -> Keyspace {
    Keyspace {
        name: format!("{MIRROR_PREFIX}{}", keyspace.name),
        value_type: Type::Map(Box::new(keyspace.value_type.clone())),
        progress_top: Some(usize::MAX),
        progress_above: Some(usize::MAX),
        triggers: Vec::new(),
        is_ranked: false,
        is_derived: false,
        ..keyspace.clone()
    }
}

fn format_mirror_key(keyspace_name: &str) -> String {
    format!("{MIRROR_PREFIX}{keyspace_name}:keys")
}

pub(crate) fn has_ranked_keyspace(schema: &Schema) -> bool {
    schema.iter_keyspaces().any(|keyspace| keyspace.is_ranked)
}

/// Returns the ranked keyspace of a change to a score that was not refused, with the change.
fn find_score_update<'a>(schema: &'a Schema, event: &'a Event) -> Option<(&'a Keyspace, &'a Update)> {
    let Event::Update(update) = event else { return None };
    let is_score =
        matches!(update.operation, Operation::Tally { .. } | Operation::Increment { .. } | Operation::Max(_));
    let keyspace = schema.find_keyspace_of(&update.key).filter(|keyspace| keyspace.is_ranked)?;
    (is_score && !matches!(update.outcome, Outcome::Refused(_))).then_some((keyspace, update))
}

fn find_rank_trigger<'a>(schema: &'a Schema, name: &str) -> Option<(&'a Keyspace, &'a Trigger, u64)> {
    let (keyspace, trigger) = schema.find_trigger(name)?;
    let TriggerCondition::RankAtMost(max_rank) = trigger.condition else { return None };
    Some((keyspace, trigger, max_rank.into()))
}

/// Returns the queries that `query` implies, or `None` if its answer is malformed.
fn list_implied_queries(schema: &Schema, query: &Query) -> Option<Vec<(Request, Answer)>> {
    let build_final = |key: String, answer| (Request::Final { key, path: Vec::new() }, answer);
    let build_final_score = |keyspace: &Keyspace, key, score: Option<i64>| {
        let score = score.or((keyspace.value_type != Type::Max).then_some(0));
        build_final(key, Answer::Final(score.map_or(FinalValue::Empty, FinalValue::Integer)))
    };
    let format_unwritten_key = |keyspace: &Keyspace| format!("{}:{UNWRITTEN_NAME}", keyspace.name);
    Some(match (&query.request, &query.answer) {
        (_, Answer::Error(_)) => Vec::new(),
        (&Request::Ranked { ref keyspace, query }, answer) => {
            let mut answer = answer.clone();
            if let Answer::Reached(rows) = &mut answer {
                rows.is_sorted_by_key(|&(_, score)| score).then(|| rows.sort())?;
            }
            vec![(Request::Standings { key: format_mirror_key(keyspace), query }, answer)]
        }
        (Request::KeyRank { key }, answer) => {
            let keyspace = schema.find_keyspace_of(key).filter(|keyspace| keyspace.is_ranked)?;
            let score = match *answer {
                Answer::Pending => return Some(vec![build_final(format_unwritten_key(keyspace), Answer::Pending)]),
                Answer::Rank { score, .. } => Some(score),
                Answer::Never => None,
                _ => return None,
            };
            let seal = build_final_score(keyspace, format_unwritten_key(keyspace), None);
            vec![seal, build_final_score(keyspace, key.clone(), score)]
        }
        (Request::Feed { trigger, .. }, Answer::Feed(events)) if !events.is_empty() => {
            let keyspace = find_rank_trigger(schema, trigger).map(|(keyspace, ..)| keyspace);
            Vec::from_iter(keyspace.map(|keyspace| build_final_score(keyspace, format_unwritten_key(keyspace), None)))
        }
        _ => Vec::new(),
    })
}

/// Returns the events that `records` imply, each with the index of its cause.
pub(crate) fn list_implied_events(schema: &Schema, records: &[Record], report: &mut Report) -> Vec<(Event, usize)> {
    let mut events = Vec::new();
    for (index, record) in records.iter().enumerate() {
        if let Some((keyspace, update)) = find_score_update(schema, record.event) {
            let (key, path) =
                (format_mirror_key(&keyspace.name), vec![update.key[keyspace.name.len() + 1..].to_owned()]);
            // The code `SEALED` would show the whole mirror to be final.
            let is_acknowledged = update.outcome == Outcome::Acknowledged;
            let outcome = if is_acknowledged { Outcome::Acknowledged } else { Outcome::Unknown(String::new()) };
            events.push((Event::Update(Update { key, path, outcome, ..update.clone() }), index));
        } else if let Event::Query(query) = record.event {
            let implied_queries = list_implied_queries(schema, query).unwrap_or_else(|| {
                let message = "the answer does not fit a ranked keyspace, or its rows are not in order".to_owned();
                report.add_violation(Check::RepliesAreWellFormed, message, vec![record.to_evidence("reply")]);
                Vec::new()
            });
            let build_event = |(request, answer)| (Event::Query(Query { request, answer, ..query.clone() }), index);
            events.extend(implied_queries.into_iter().map(build_event));
        }
    }
    events
}

/// The lowest and the highest possible final score of each key of one keyspace. `None` is no score.
struct FinalScores<'a> {
    by_key: BTreeMap<&'a str, [Option<i64>; 2]>,
    /// The lowest scores of all keys and their highest ones, each sorted.
    sorted: [Vec<Option<i64>>; 2],
}

impl<'a> FinalScores<'a> {
    fn new(schema: &'a Schema, keyspace: &Keyspace, records: &[Record<'a>]) -> FinalScores<'a> {
        let mut updates_by_key = BTreeMap::<&str, Vec<&Update>>::new();
        let updates = records.iter().filter_map(|record| find_score_update(schema, record.event));
        for (_, update) in updates.filter(|(other, _)| other.name == keyspace.name) {
            updates_by_key.entry(&update.key).or_default().push(update);
        }
        let compute_bounds = |updates: Vec<&Update>| {
            [false, true].map(|is_upper_bound| {
                let updates = updates.iter().filter(|update| is_upper_bound || update.outcome == Outcome::Acknowledged);
                compute_score(&keyspace.value_type, updates.map(|update| &update.operation))
            })
        };
        let by_key =
            BTreeMap::from_iter(updates_by_key.into_iter().map(|(key, updates)| (key, compute_bounds(updates))));
        let mut sorted = [0, 1].map(|index| Vec::from_iter(by_key.values().map(|bounds: &[_; 2]| bounds[index])));
        sorted.iter_mut().for_each(|scores| scores.sort_unstable());
        FinalScores { by_key, sorted }
    }

    /// Returns the best and the worst possible rank of `key`. An answer may have revealed its `score`.
    fn compute_rank_bounds(&self, key: &str, score: Option<i64>) -> [u64; 2] {
        let bounds = self.by_key.get(key).copied().unwrap_or_default();
        [0, 1].map(|index| {
            let (own_score, others) = (score.or(bounds[1 - index]), &self.sorted[index]);
            let higher_count = others.len() - others.partition_point(|&other| other <= own_score);
            1 + (higher_count - usize::from(bounds[index] > own_score)) as u64
        })
    }
}

/// Yields each key of which `record` reveals a rank, with that rank and any score.
fn list_revealed_ranks<'a>(
    schema: &Schema,
    keyspace: &Keyspace,
    record: Record<'a>,
) -> Vec<(&'a str, u64, Option<i64>)> {
    let Event::Query(Query { request, answer, .. }) = record.event else { return Vec::new() };
    match (request, answer) {
        (Request::KeyRank { key }, &Answer::Rank { rank, score }) if schema.find_keyspace_of(key) == Some(keyspace) => {
            vec![(key, rank, Some(score))]
        }
        (Request::Feed { trigger, .. }, Answer::Feed(events))
            if let Some((_, _, max_rank)) = find_rank_trigger(schema, trigger).filter(|found| found.0 == keyspace) =>
        {
            // No key can have the rank of an event whose position is absent or above `rank_at_most`.
            let get_rank = |position: Option<u32>| position.map(u64::from).filter(|&rank| rank <= max_rank);
            let convert_event =
                |FeedEvent { key, position, .. }: &'a _| (&key[..], get_rank(*position).unwrap_or(u64::MAX), None);
            events.iter().map(convert_event).collect()
        }
        _ => Vec::new(),
    }
}

/// Checks every revealed rank, and returns the events that the triggers with `rank_at_most` have certainly fired.
pub(crate) fn check_ranks(schema: &Schema, records: &[Record<'_>], report: &mut Report) -> Vec<Firing> {
    let mut firings = Vec::new();
    for keyspace in schema.iter_keyspaces().filter(|keyspace| keyspace.is_ranked) {
        let (scores, mut first_ranks) = (FinalScores::new(schema, keyspace, records), BTreeMap::new());
        for &record in records {
            for (key, rank, score) in list_revealed_ranks(schema, keyspace, record) {
                let [best_rank, worst_rank] = scores.compute_rank_bounds(key, score);
                let first_rank = *first_ranks.entry(key).or_insert(rank);
                let check = match rank {
                    _ if rank < best_rank => Check::OutcomesIncludeAcknowledged,
                    _ if rank > worst_rank => Check::AnswersAreJustified,
                    _ if rank != first_rank => Check::OutcomesAreIdentical,
                    _ => continue,
                };
                let message = format!(
                    "key {key:?} has rank {rank}: the updates allow {best_rank} to {worst_rank}, and its first answer is {first_rank}"
                );
                report.add_violation(check, message, vec![record.to_evidence("answer")]);
            }
        }
        firings.extend(list_firings(keyspace, &scores, records));
    }
    firings
}

fn list_firings(keyspace: &Keyspace, scores: &FinalScores<'_>, records: &[Record<'_>]) -> Vec<Firing> {
    let seals = records.iter().filter(|record| {
        matches!(record.event, Event::KeyspaceSeal(seal) if seal.keyspace == keyspace.name && seal.outcome == Outcome::Acknowledged)
    });
    let (Some(fired_us), mut firings) = (seals.map(Record::get_end_us).min(), Vec::new()) else { return Vec::new() };
    let mut acknowledged_times = BTreeMap::new();
    for record in records {
        if let Event::Update(Update { key, operation: Operation::FeedAck { trigger, group }, outcome, .. }) =
            record.event
            && !matches!(outcome, Outcome::Refused(_))
        {
            let time = acknowledged_times.entry((trigger, group, &key[..])).or_insert(u64::MAX);
            *time = record.get_start_us().min(*time);
        }
    }
    for trigger in &keyspace.triggers {
        let TriggerCondition::RankAtMost(max_rank) = trigger.condition else { continue };
        let is_winner = |key: &str| scores.compute_rank_bounds(key, None)[1] <= max_rank.into();
        for (&key, _) in scores.by_key.iter().filter(|(key, [lowest, _])| lowest.is_some() && is_winner(key)) {
            firings.extend(trigger.groups.iter().map(|group| Firing {
                trigger: trigger.name.clone(),
                group: group.clone(),
                key: key.to_owned(),
                fired_us,
                first_update_us: 0,
                settled_us: None,
                acknowledged_us: acknowledged_times.get(&(&trigger.name, group, key)).copied(),
            }));
        }
    }
    firings
}
