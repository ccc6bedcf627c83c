//! Which right each command needs.

use hashbrown::HashMap;
use latchdb_command::admin::AdminRequest;
use latchdb_command::{CommandError, ErrorCode, Operation, PackedUpdates, Query, Update, get_keyspace, quote_bytes};

use super::{ALL_GROUPS, ALL_KEYSPACES, Right, TokenEntry};
use crate::engine::TriggerIndex;

/// The rights of one access token.
pub(crate) struct Rights {
    token_name: String,
    on_all_keyspaces: Vec<Right>,
    by_keyspace: HashMap<Vec<u8>, Vec<Right>>,
}

impl Rights {
    pub fn new_unrestricted() -> Rights {
        Rights { token_name: String::new(), on_all_keyspaces: Right::list_all(), by_keyspace: HashMap::new() }
    }

    pub fn from_entry(entry: &TokenEntry) -> Rights {
        let mut by_keyspace: HashMap<_, _> =
            entry.rights.iter().map(|(keyspace, rights)| (keyspace.clone().into_bytes(), rights.clone())).collect();
        let on_all_keyspaces = by_keyspace.remove(ALL_KEYSPACES.as_bytes()).unwrap_or_default();
        Rights { token_name: entry.name.clone(), on_all_keyspaces, by_keyspace }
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
            AdminRequest::GetStatus { include_digest: false } | AdminRequest::GetSchema | AdminRequest::ListOrigins => {
                Ok(())
            }
            AdminRequest::GetStatus { include_digest: true } => {
                self.require_right(Right::Read, ALL_KEYSPACES.as_bytes())
            }
            AdminRequest::Explain { key } => self.require_right(Right::Read, get_keyspace(key)),
            AdminRequest::CreateWriter if self.by_keyspace.values().any(|rights| rights.contains(&Right::Write)) => {
                Ok(())
            }
            AdminRequest::CreateWriter => self.require_right(Right::Write, ALL_KEYSPACES.as_bytes()),
            AdminRequest::RetireKeyspace { keyspace, .. } | AdminRequest::SealKeyspace { keyspace } => {
                self.require_right(Right::Admin, keyspace.as_bytes())
            }
            _ => self.require_right(Right::Admin, ALL_KEYSPACES.as_bytes()),
        }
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
            || self.by_keyspace.get(keyspace).is_some_and(|rights| rights.iter().any(is_sufficient))
    }

    fn build_denial(&self, right: Right, keyspace: &[u8]) -> CommandError {
        let (token_name, keyspace) = (&self.token_name, quote_bytes(keyspace));
        CommandError::new(
            ErrorCode::NoPerm,
            format!("token {token_name:?} lacks the {right} right on keyspace {keyspace}"),
        )
    }
}
