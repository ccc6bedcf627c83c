//! Holds a query back until memory has what it reads.

use latchdb_command::{CommandError, Condition, ErrorCode, Query, Threshold};

use super::{Evaluation, get_watch};
use crate::keyspace::{Requirement, Target};
use crate::store::build_key_error;

pub(super) fn build_loading_error(key: &[u8]) -> CommandError {
    build_key_error(ErrorCode::Lagging, key, "is on disk, and this replica has not read it yet")
}

impl Evaluation<'_> {
    /// Fails if `query` needs a cold record, and then requests and watches every such key. `target` is its single key.
    pub(super) fn check_residency(
        &mut self,
        query: &Query<'_>,
        target: Option<Target<'_>>,
    ) -> Result<(), CommandError> {
        let requirement = match query {
            Query::Condition(condition) => return self.check_operands(condition, target),
            Query::SessionCheck { .. } | Query::KeyRank { .. } => return Ok(()),
            Query::Progress { .. } => Requirement::Total,
            Query::Final { .. }
            | Query::UnrankedFinal { .. }
            | Query::Outcome { .. }
            | Query::Rank { .. }
            | Query::Conflicts { .. } => Requirement::FinalValue,
            _ => Requirement::Value,
        };
        self.check_key(query.get_single_key().unwrap_or_default(), target, requirement, None)
    }

    fn check_operands(&mut self, condition: &Condition<'_>, target: Option<Target<'_>>) -> Result<(), CommandError> {
        match *condition {
            Condition::Threshold { key, path, threshold } => {
                let target = target.or_else(|| self.store.keyspaces.locate_key(key, self.is_privileged));
                let requirement = if let Threshold::AtLeast(bound) = threshold {
                    Requirement::Bound(bound)
                } else {
                    Requirement::Value
                };
                let member = path.iter().next().filter(|_| matches!(threshold, Threshold::Contains(_)));
                self.check_key(key, target, requirement, member)
            }
            Condition::AllOf(ref operands) | Condition::AnyOf(ref operands) => {
                operands.iter().map(|operand| self.check_operands(operand, None)).reduce(Result::and).unwrap_or(Ok(()))
            }
        }
    }

    /// Returns whether the split map `target` lacks what a query needs: the events of `member`, or else the totals.
    fn request_split_map(&mut self, target: &Target<'_>, requirement: Requirement, member: Option<&[u8]>) -> bool {
        let (store, version) = (self.store, self.store.get_version());
        let keyspace = &store.keyspaces[target.keyspace_index as usize];
        match (member, requirement) {
            (Some(member), _) => store.request_split_member(target, member),
            _ if keyspace.is_final(&keyspace.read_key(target)) => store.request_split_totals(target, u64::MAX),
            (None, Requirement::FinalValue) => false,
            _ if self.may_lack_updates => store.request_split_totals(target, version),
            _ => store.request_split_totals(target, *self.feed_wait.min_version.get_or_insert(version)),
        }
    }

    /// `member` is that of a map whose events the query reads.
    fn check_key(
        &mut self,
        key: &[u8],
        target: Option<Target<'_>>,
        requirement: Requirement,
        member: Option<&[u8]>,
    ) -> Result<(), CommandError> {
        let is_cold = |target: &Target<'_>| {
            let keyspace = &self.store.keyspaces[target.keyspace_index as usize];
            match keyspace.is_key_split(target) {
                true => self.request_split_map(target, requirement, member),
                false => keyspace.request_if_cold(target, requirement),
            }
        };
        let Some(target) = target.filter(is_cold) else { return Ok(()) };
        self.add_watch(get_watch(target));
        Err(build_loading_error(key))
    }
}
