//! Which right each command needs.

use std::sync::Arc;

use hashbrown::HashMap;
use latchdb_command::admin::{AdminRequest, ImportMode};
use latchdb_command::{
    CommandError, CreatorId, ErrorCode, Operation, PackedUpdates, Query, Update, get_keyspace, quote_bytes,
};
use latchdb_schema::NamePattern;

use super::tokens::parse_prefix_pattern;
use super::{ALL_GROUPS, ALL_KEYSPACES, Right, TokenEntry, compute_sha256};
use crate::engine::TriggerIndex;

/// The rights of one access token.
pub(crate) struct Rights {
    token_name: String,
    on_all_keyspaces: Vec<Right>,
    by_keyspace: HashMap<Vec<u8>, Vec<Right>>,
    by_prefix: Vec<(NamePattern, Vec<Right>)>,
    /// What the writers of this token record. `None` without a tokens file.
    pub creator: Option<CreatorId>,
    /// See `UpdateContext::denied_creators`. `None` if there are none.
    pub denied_creators: Option<Arc<[CreatorId]>>,
}

/// It depends only on the name, so a token keeps its writers if its secret or its rights change.
fn compute_creator_id(entry: &TokenEntry) -> CreatorId {
    let hash = compute_sha256(entry.name.as_bytes());
    CreatorId(u64::from_le_bytes(*hash.first_chunk().expect("a hash has 32 bytes")))
}

impl Rights {
    pub fn new_unrestricted() -> Rights {
        Rights {
            token_name: String::new(),
            on_all_keyspaces: Right::list_all(),
            by_keyspace: HashMap::new(),
            by_prefix: Vec::new(),
            creator: None,
            denied_creators: None,
        }
    }

    /// `all_entries` are those of the tokens file.
    pub fn from_entry(entry: &TokenEntry, all_entries: &[TokenEntry]) -> Rights {
        let mut by_keyspace: HashMap<_, _> =
            entry.rights.iter().map(|(keyspace, rights)| (keyspace.clone().into_bytes(), rights.clone())).collect();
        let on_all_keyspaces = by_keyspace.remove(ALL_KEYSPACES.as_bytes()).unwrap_or_default();
        let by_prefix = (entry.rights.keys())
            .filter_map(|keyspace| Some((parse_prefix_pattern(keyspace)?, by_keyspace.remove(keyspace.as_bytes())?)))
            .collect();
        let (token_name, creator) = (entry.name.clone(), Some(compute_creator_id(entry)));
        let rights = Rights { token_name, on_all_keyspaces, by_keyspace, by_prefix, creator, denied_creators: None };
        let denied = all_entries.iter().filter(|other| other.name != entry.name && !rights.has_write_rights_of(other));
        let denied_creators = Arc::from_iter(denied.map(compute_creator_id));
        Rights { denied_creators: (!denied_creators.is_empty()).then_some(denied_creators), ..rights }
    }

    /// A prefix matches the text of every pattern that it covers, since that text starts with it.
    fn has_write_rights_of(&self, other: &TokenEntry) -> bool {
        let mut grants = other.rights.iter().filter(|(_, rights)| rights.contains(&Right::Write));
        grants.all(|(pattern, _)| self.has_right(pattern.as_bytes(), |right| *right == Right::Write))
    }

    /// Whether `authorize_update` succeeds for all of `updates`, so that a caller need not decode the items.
    pub fn allows_all_updates(&self, updates: &PackedUpdates) -> bool {
        !updates.needs_special_right()
            && self.on_all_keyspaces.contains(&Right::Write)
            && self.on_all_keyspaces.contains(&Right::Seal)
    }

    /// Whether every query is allowed, so that a caller need not decode the items.
    pub fn allows_all_queries(&self) -> bool {
        self.on_all_keyspaces.contains(&Right::Read)
    }

    pub fn authorize_update(&self, update: &Update<'_>) -> Result<(), CommandError> {
        let keyspace = get_keyspace(update.key);
        match update.operation {
            Operation::Seal => self.require_right(Right::Seal, keyspace),
            Operation::Rule(_) => self.require_right(Right::Rule, keyspace),
            // The store rejects a trigger of another keyspace than the key's.
            Operation::FeedAck { group, .. } => self.require_consume_right(group, keyspace),
            _ => self.require_right(Right::Write, keyspace),
        }
    }

    /// `session_catalog_version` is that of the query's session token.
    pub fn authorize_query(
        &self,
        query: &Query<'_>,
        triggers: &TriggerIndex,
        session_catalog_version: u32,
    ) -> Result<(), CommandError> {
        match *query {
            Query::Feed { trigger, group, .. } => match triggers.keyspace_by_trigger.get(trigger) {
                Some(keyspace) if self.has_right(keyspace.as_bytes(), |right| *right == Right::Read) => Ok(()),
                Some(keyspace) => self.require_consume_right(group, keyspace.as_bytes()),
                None => {
                    let is_behind = session_catalog_version > triggers.catalog_version || !triggers.is_schema_current;
                    let message = format!("trigger {} is not defined at this replica", quote_bytes(trigger.as_bytes()));
                    Err(CommandError::new(if is_behind { ErrorCode::Lagging } else { ErrorCode::NoPerm }, message))
                }
            },
            Query::Ranked { keyspace, .. } => self.require_right(Right::Read, keyspace),
            Query::SessionCheck { key } => self.require_right(Right::Write, get_keyspace(key)),
            _ => {
                let mut result = Ok(());
                query.visit_keys(&mut |key| {
                    if result.is_ok() {
                        result = self.require_right(Right::Read, get_keyspace(key));
                    }
                });
                result
            }
        }
    }

    pub fn authorize_admin(&self, request: &AdminRequest) -> Result<(), CommandError> {
        match request {
            AdminRequest::GetStatus { include_digest: false }
            | AdminRequest::GetSchema
            | AdminRequest::GetConfirmedSchema
            | AdminRequest::ListOrigins
            | AdminRequest::CheckPeerSyncs
            | AdminRequest::ListShards => Ok(()),
            AdminRequest::GetStatus { include_digest: true } => {
                self.require_right(Right::Read, ALL_KEYSPACES.as_bytes())
            }
            AdminRequest::Explain { key } => self.require_right(Right::Read, get_keyspace(key)),
            AdminRequest::CreateWriter | AdminRequest::CreateSpanningWriter if self.can_write_some_keyspace() => Ok(()),
            AdminRequest::CreateWriter | AdminRequest::CreateSpanningWriter => {
                self.require_right(Right::Write, ALL_KEYSPACES.as_bytes())
            }
            AdminRequest::ImportWithSchema { updates, mode: ImportMode::Client, .. } => {
                PackedUpdates::parse(updates.0.clone())?.iter().try_for_each(|update| match update.operation {
                    // An admin request has no `denied_creators`.
                    Operation::Increment { .. } => Err(CommandError::new_malformed("an import cannot have increments")),
                    _ => self.authorize_update(&update),
                })
            }
            AdminRequest::ApplyRuleUpdates { .. } => {
                Err(CommandError::new(ErrorCode::NoPerm, "only a replica can send the updates of a rule"))
            }
            AdminRequest::InShard { inner, .. } => self.authorize_admin(inner),
            AdminRequest::RetireKeyspace { keyspace, .. }
            | AdminRequest::SealKeyspace { keyspace }
            | AdminRequest::CheckKeyspace { keyspace } => self.require_right(Right::Admin, keyspace.as_bytes()),
            _ => self.require_right(Right::Admin, ALL_KEYSPACES.as_bytes()),
        }
    }

    fn can_write_some_keyspace(&self) -> bool {
        let mut grants = self.by_keyspace.values().chain(self.by_prefix.iter().map(|(_, rights)| rights));
        grants.any(|rights| rights.contains(&Right::Write))
    }

    fn require_right(&self, right: Right, keyspace: &[u8]) -> Result<(), CommandError> {
        if self.has_right(keyspace, |granted| *granted == right) {
            Ok(())
        } else {
            Err(self.build_denial(right, keyspace))
        }
    }

    fn require_consume_right(&self, group: &str, keyspace: &[u8]) -> Result<(), CommandError> {
        let covers_group =
            |right: &Right| matches!(right, Right::Consume(granted) if granted == group || granted == ALL_GROUPS);
        match self.has_right(keyspace, covers_group) {
            true => Ok(()),
            false => Err(self.build_denial(Right::Consume(group.escape_default().to_string()), keyspace)),
        }
    }

    fn has_right(&self, keyspace: &[u8], is_sufficient: impl Fn(&Right) -> bool) -> bool {
        self.on_all_keyspaces.iter().any(&is_sufficient)
            || self.by_keyspace.get(keyspace).is_some_and(|rights| rights.iter().any(&is_sufficient))
            || self
                .by_prefix
                .iter()
                .any(|(pattern, rights)| pattern.matches_name(keyspace) && rights.iter().any(&is_sufficient))
    }

    fn build_denial(&self, right: Right, keyspace: &[u8]) -> CommandError {
        let (token_name, keyspace) = (&self.token_name, quote_bytes(keyspace));
        CommandError::new(
            ErrorCode::NoPerm,
            format!("token {token_name:?} lacks the {right} right on keyspace {keyspace}"),
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn token_may_use_the_writers_of_tokens_whose_write_rights_it_has() {
        let patterns = ["*", "q*", "quests_*", "quests_1", "wins"];
        let entries = patterns.map(|name| TokenEntry::generate(name, [(name.to_owned(), vec![Right::Write])].into()).0);
        let expected: [&[usize]; 5] = [&[], &[0, 4], &[0, 1, 4], &[0, 1, 2, 4], &[0, 1, 2, 3]];
        for (entry, indexes) in entries.iter().zip(expected) {
            let denied = Rights::from_entry(entry, &entries).denied_creators.unwrap_or_default();
            let expected = Vec::from_iter(indexes.iter().map(|&index| compute_creator_id(&entries[index])));
            assert_eq!(*denied, expected, "{}", entry.name);
        }
    }

    #[test]
    fn write_right_allows_only_a_session_check_of_its_keyspace() {
        let (entry, _) = TokenEntry::generate("game", [("duels".to_owned(), vec![Right::Write])].into());
        let rights = Rights::from_entry(&entry, &[]);
        for (query, expected) in [
            (Query::SessionCheck { key: b"duels:1" }, true),
            (Query::SessionCheck { key: b"other:1" }, false),
            (Query::Filled { key: b"duels:1" }, false),
        ] {
            assert_eq!(rights.authorize_query(&query, &TriggerIndex::default(), 0).is_ok(), expected, "{query:?}");
        }
    }

    #[test]
    fn import_needs_the_admin_right_or_the_rights_of_its_updates() {
        let (entry, _) = TokenEntry::generate("game", [("best".to_owned(), vec![Right::Write])].into());
        let dot = latchdb_command::Dot { writer_id: latchdb_command::WriterId(1), sequence: 1 };
        for (key, operation, mode, expected) in [
            ("best:ada", Operation::Max(1), ImportMode::Client, true),
            ("best:ada", Operation::Max(1), ImportMode::Admin, false),
            ("best:ada", Operation::Max(1), ImportMode::Baseline, false),
            ("best:ada", Operation::Seal, ImportMode::Client, false),
            ("best:ada", Operation::Increment { amount: 1, dot }, ImportMode::Client, false),
            ("other:ada", Operation::Max(1), ImportMode::Client, false),
        ] {
            let mut packer = latchdb_command::UpdatePacker::default();
            packer.push(&Update { key: key.as_bytes(), path: latchdb_command::Path::ROOT, operation }).unwrap();
            let updates = latchdb_command::admin::Binary(packer.finish().as_bytes().clone());
            let request = AdminRequest::ImportWithSchema { updates, mode, group_count: 0 };
            assert_eq!(Rights::from_entry(&entry, &[]).authorize_admin(&request).is_ok(), expected, "{request:?}");
        }
    }

    #[test]
    fn a_prefix_grants_its_rights_on_exactly_the_keyspaces_that_start_with_it() {
        let grants = [("quests_*", Right::Write), ("quests_2027*", Right::Seal), ("q*", Right::Admin)];
        let (entry, _) =
            TokenEntry::generate("game", grants.map(|(name, right)| (name.to_owned(), vec![right])).into());
        let rights = Rights::from_entry(&entry, &[]);
        for (keyspace, expected) in [
            ("quests_2027-01", [true, true, false]),
            ("quests_2028-01", [true, false, false]),
            ("quests", [false; 3]),
            ("old_quests_2027", [false; 3]),
        ] {
            let is_granted = |right| rights.require_right(right, keyspace.as_bytes()).is_ok();
            assert_eq!([Right::Write, Right::Seal, Right::Read].map(is_granted), expected, "{keyspace}");
        }
        assert!(rights.authorize_admin(&AdminRequest::CreateWriter).is_ok());
        assert!(
            rights
                .authorize_admin(&AdminRequest::BeginBackup {
                    allow_incomplete: false,
                    is_spanning_only: false,
                    base_position: None
                })
                .is_err()
        );
    }
}
