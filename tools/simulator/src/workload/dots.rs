//! Chooses the dots of increments, and checks the replies to them. Some writers break every rule.

use latchdb_checker::history::Dot;
use latchdb_command::ErrorCode;

use crate::coverage::Coverage;
use crate::random::Random;
use crate::violation::{Violation, ensure};

/// The sequence of every dot with an invented writer ID, and of no other.
const INVENTED_SEQUENCE: u64 = 1 << 62;

/// Whether each dot of this writer stands for one increment. Writer IDs are random, so it holds for two in three.
fn is_well_behaved(dot: Dot) -> bool {
    !dot.writer_id.is_multiple_of(3) && !is_invented(dot)
}

fn is_invented(dot: Dot) -> bool {
    dot.sequence == INVENTED_SEQUENCE
}

/// Returns the dot of a new increment, and advances `next_dot`.
pub fn draw_dot(random: &mut Random, next_dot: &mut Dot) -> Dot {
    let Dot { mut writer_id, mut sequence } = *next_dot;
    match if is_well_behaved(*next_dot) { 0 } else { random.draw_range(0..=9) } {
        0..=2 => next_dot.sequence += 1,
        3 => next_dot.sequence += random.draw_logarithmic(2..=1 << 40),
        4..=5 => next_dot.sequence = (sequence - 1).max(1),
        6..=8 => sequence = sequence.saturating_sub(random.draw_range(0..=2)).max(1),
        _ => (writer_id, sequence) = (writer_id ^ random.draw_range(1..=255), INVENTED_SEQUENCE),
    }
    Dot { writer_id, sequence }
}

/// Checks the error code of an increment with `dot`, and returns the one that its client records.
pub fn interpret_outcome(
    dot: Dot,
    code: Option<ErrorCode>,
    coverage: &mut Coverage,
) -> Result<Option<ErrorCode>, Violation> {
    let has_counted = matches!(code, None | Some(ErrorCode::Duplicate));
    ensure!(!(has_counted && is_invented(dot)), "wrong_dot_reply", "the invented {dot:?} has counted");
    match code {
        Some(ErrorCode::Malformed) => {
            ensure!(
                !is_well_behaved(dot),
                "wrong_dot_reply",
                "the only increment with {dot:?} was rejected as another"
            );
            coverage.count_event("dot.reused");
        }
        Some(ErrorCode::Expired) => coverage.count_event(if is_invented(dot) { "dot.invented" } else { "dot.expired" }),
        Some(ErrorCode::Duplicate) => coverage.count_event("dot.duplicate"),
        _ => {}
    }
    Ok(code.filter(|_| !(has_counted && is_well_behaved(dot))))
}
