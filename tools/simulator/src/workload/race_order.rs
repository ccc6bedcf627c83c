//! Checks that a finisher that is sent with the token of an acknowledged one ranks after it.
//!
//! `latchdb-checker` cannot check this, since its histories do not say whether clients sent their tokens with updates.

use std::collections::BTreeMap;

use latchdb_checker::history::{Answer, Event, Operation, Outcome, Query, Request, Update};

use crate::violation::{Violation, ensure};

/// The keyspace of a race that any single `MAX` of at least 1 finishes, and its trigger.
const RACES: [(&str, &str); 2] = [("home_laps:", "home_race"), ("speeds:", "speed_race")];

fn has_token_of(later: &Update, earlier: &Update) -> bool {
    earlier.outcome == Outcome::Acknowledged
        && earlier
            .session
            .zip(later.session)
            .is_some_and(|(earlier, later)| earlier.id == later.id && earlier.complete_step < later.invoke_step)
}

/// Returns the number of pairs of keys whose order `history` determines.
pub fn check_race_order(history: &[Event]) -> Result<u64, Violation> {
    let mut pair_count = 0;
    for (key_prefix, race_trigger) in RACES {
        let (mut finishers, mut positions) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::new());
        for event in history {
            match event {
                Event::Update(update @ Update { operation: Operation::Max(1..), key, outcome, .. })
                    if key.starts_with(key_prefix) && !matches!(outcome, Outcome::Refused(_)) =>
                {
                    finishers.entry(key).or_default().push(update)
                }
                Event::Query(Query {
                    request: Request::Feed { trigger, .. }, answer: Answer::Feed(events), ..
                }) if trigger == race_trigger => {
                    positions.extend(events.iter().map(|event| (&event.key, event.position)))
                }
                _ => {}
            }
        }
        let winners =
            Vec::from_iter(finishers.iter().filter_map(|(key, updates)| Some((key, updates, positions.get(key)?))));
        for (key, updates, position) in &winners {
            for (earlier_key, earlier_updates, earlier_position) in &winners {
                if updates.iter().all(|update| earlier_updates.iter().any(|earlier| has_token_of(update, earlier))) {
                    pair_count += 1;
                    ensure!(
                        earlier_position < position,
                        "race_order",
                        "{key} has position {position:?}, and the token of {earlier_key} with {earlier_position:?}"
                    );
                }
            }
        }
    }
    Ok(pair_count)
}
