//! Rules on the rounds that clients find in conflict.

use latchdb_checker::history::{Operation, Request};
use latchdb_command::{Answer, CommandError, ErrorCode};

use crate::random::Random;

/// What a referee does after an answer.
pub enum RefereeAction {
    Query(Request),
    /// Sends rulings that race, each to its own replica.
    Rule {
        key: String,
        rulings: Vec<Operation>,
    },
}

/// A ruling after `DISPUTED` is premature: more slots can be disputed until the key is final.
pub fn choose_referee_action(
    random: &mut Random,
    request: &Request,
    result: &Result<Answer, CommandError>,
) -> Option<RefereeAction> {
    let (key, indexes) = match (request, result) {
        (Request::Final { key, .. }, Err(error)) if error.code == ErrorCode::Conflict => {
            return Some(RefereeAction::Query(Request::Conflicts { key: key.clone() }));
        }
        (Request::Conflicts { key }, Ok(Answer::Conflicts(slots))) => (key, slots.iter().map(|slot| slot.0).collect()),
        (Request::Disputed { key }, Ok(Answer::Disputed(indexes))) => (key, indexes.clone()),
        _ => return None,
    };
    let draw_ruling = |_| {
        let draw_slot = |&index| (index, random.choose_item(&["home", "away", "replay"]).to_owned());
        Operation::Rule { slots: indexes.iter().map(draw_slot).collect() }
    };
    (!indexes.is_empty()).then(|| RefereeAction::Rule { key: key.clone(), rulings: (0..2).map(draw_ruling).collect() })
}
