//! The keys that a query names.

use latchdb_command::{Condition, Query};

/// A `FEED` names no key.
#[inline]
pub(crate) fn visit_keys(query: &Query<'_>, visit: &mut impl FnMut(&[u8])) {
    match *query {
        Query::Condition(ref condition) => visit_condition_keys(condition, visit),
        Query::Progress { key, .. }
        | Query::Standings { key, .. }
        | Query::Filled { key }
        | Query::Disputed { key }
        | Query::Outcome { key, .. }
        | Query::Final { key, .. }
        | Query::Rank { key, .. }
        | Query::Conflicts { key } => visit(key),
        Query::Feed { .. } => {}
    }
}

fn visit_condition_keys(condition: &Condition<'_>, visit: &mut impl FnMut(&[u8])) {
    match condition {
        Condition::Threshold { key, .. } => visit(key),
        Condition::AllOf(operands) | Condition::AnyOf(operands) => {
            operands.iter().for_each(|operand| visit_condition_keys(operand, visit));
        }
    }
}
