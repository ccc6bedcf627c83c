//! Which right each command needs.

use hashbrown::HashMap;
use latchdb_command::admin::AdminRequest;
use latchdb_command::{CommandError, ErrorCode, Operation, Query, Update, get_keyspace, quote_bytes};
use strum::VariantArray;

use super::{ALL_KEYSPACES, Right, TokenEntry};
use crate::engine::TriggerIndex;
use crate::query_keys::visit_keys;

#[derive(Clone, Copy, Default)]
struct RightSet(u8);

impl RightSet {
    fn new(rights: &[Right]) -> RightSet {
        RightSet(rights.iter().fold(0, |bits, &right| bits | 1 << right as u8))
    }

    fn contains(self, right: Right) -> bool {
        self.0 & 1 << right as u8 != 0
    }
}

/// The rights of one access token.
pub(crate) struct Rights {
    token_name: String,
    on_all_keyspaces: RightSet,
    by_keyspace: HashMap<Vec<u8>, RightSet>,
}

impl Rights {
    pub fn new_unrestricted() -> Rights {
        Rights {
            token_name: String::new(),
            on_all_keyspaces: RightSet::new(Right::VARIANTS),
            by_keyspace: HashMap::new(),
        }
    }

    pub fn from_entry(entry: &TokenEntry) -> Rights {
        let mut by_keyspace: HashMap<_, _> = entry
            .rights
            .iter()
            .map(|(keyspace, rights)| (keyspace.clone().into_bytes(), RightSet::new(rights)))
            .collect();
        let on_all_keyspaces = by_keyspace.remove(ALL_KEYSPACES.as_bytes()).unwrap_or_default();
        Rights { token_name: entry.name.clone(), on_all_keyspaces, by_keyspace }
    }

    /// Whether `authorize_update` succeeds for every update, so that a caller need not decode the items.
    pub fn allows_all_updates(&self) -> bool {
        self.on_all_keyspaces.contains(Right::Write) && self.on_all_keyspaces.contains(Right::Seal)
    }

    /// Whether every query is allowed, so that a caller need not decode the items.
    pub fn allows_all_queries(&self) -> bool {
        self.on_all_keyspaces.contains(Right::Read)
    }

    pub fn authorize_update(&self, update: &Update<'_>) -> Result<(), CommandError> {
        let right = if update.operation == Operation::Seal { Right::Seal } else { Right::Write };
        self.require_right(right, get_keyspace(update.key))
    }

    /// `session_catalog_version` is that of the query's session token.
    pub fn authorize_query(
        &self,
        query: &Query<'_>,
        triggers: &TriggerIndex,
        session_catalog_version: u32,
    ) -> Result<(), CommandError> {
        match *query {
            Query::Feed { trigger, .. } => match triggers.keyspace_by_trigger.get(trigger) {
                Some(keyspace) => self.require_right(Right::Read, keyspace.as_bytes()),
                None => {
                    let is_behind = session_catalog_version > triggers.catalog_version;
                    let message = format!("trigger {} is not defined at this replica", quote_bytes(trigger.as_bytes()));
                    Err(CommandError::new(if is_behind { ErrorCode::Lagging } else { ErrorCode::NoPerm }, message))
                }
            },
            _ => {
                let mut result = Ok(());
                visit_keys(query, &mut |key| {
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
            AdminRequest::GetStatus { include_digest: false } | AdminRequest::GetSchema => Ok(()),
            AdminRequest::GetStatus { include_digest: true } => {
                self.require_right(Right::Read, ALL_KEYSPACES.as_bytes())
            }
            AdminRequest::Explain { key } => self.require_right(Right::Read, get_keyspace(key.as_bytes())),
            AdminRequest::CreateWriter if self.by_keyspace.values().any(|rights| rights.contains(Right::Write)) => {
                Ok(())
            }
            AdminRequest::CreateWriter => self.require_right(Right::Write, ALL_KEYSPACES.as_bytes()),
            AdminRequest::RetireKeyspace { keyspace } => self.require_right(Right::Admin, keyspace.as_bytes()),
            _ => self.require_right(Right::Admin, ALL_KEYSPACES.as_bytes()),
        }
    }

    fn require_right(&self, right: Right, keyspace: &[u8]) -> Result<(), CommandError> {
        if self.on_all_keyspaces.contains(right)
            || self.by_keyspace.get(keyspace).is_some_and(|set| set.contains(right))
        {
            return Ok(());
        }
        let (token_name, keyspace) = (&self.token_name, quote_bytes(keyspace));
        let message = format!("token {token_name:?} lacks the {right} right on keyspace {keyspace}");
        Err(CommandError::new(ErrorCode::NoPerm, message))
    }
}
