//! Why a schema file or a change is rejected.

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SchemaError {
    #[error("invalid schema file: {0}")]
    InvalidFile(String),
    #[error("invalid {kind} name {name:?}: {reason}")]
    InvalidName { kind: &'static str, name: String, reason: String },
    #[error("keyspace {keyspace:?}: {reason}")]
    InvalidKeyspace { keyspace: String, reason: String },
    #[error("trigger {trigger:?}: {reason}")]
    InvalidTrigger { trigger: String, reason: String },
    #[error("trigger {trigger:?}: {reason}")]
    InvalidRule { trigger: String, entry_index: usize, reason: String },
    #[error(
        "the updates of trigger {trigger:?} can still write to keyspace {keyspace:?}: first seal or retire keyspace \
         {source_keyspace:?}. `latchdb explain {keyspace}:KEY` names what the rules wait for"
    )]
    RuleCanWrite { keyspace: String, trigger: String, source_keyspace: String },
    #[error(
        "trigger {trigger:?} gets updates on the existing keyspace {keyspace:?}, and they also apply to the keys that \
         already meet the condition: confirm that with the backfill option, or use a new keyspace"
    )]
    RuleBackfillRequired { keyspace: String, trigger: String },
    #[error("{kind} {name:?} already exists")]
    Duplicate { kind: &'static str, name: String },
    #[error("trigger {trigger:?} already belongs to keyspace {keyspace:?}: trigger names are unique in a cluster")]
    TriggerNameInUse { trigger: String, keyspace: String },
    #[error("{kind} {name:?} does not exist")]
    NotFound { kind: &'static str, name: String },
    #[error("keyspace {keyspace:?} is retired, and its name cannot be used again")]
    Retired { keyspace: String },
    #[error("{kind} {name:?} was dropped, and its name cannot be used again")]
    Dropped { kind: &'static str, name: String },
    #[error("{kind} {name:?} has {current}, which cannot change to {requested}: define a {kind} with another name{}", if *kind == "keyspace" { ", to which `schema move` can copy the keys" } else { "" })]
    Redefined { kind: &'static str, name: String, current: String, requested: String },
    #[error(
        "group {group:?} of trigger {trigger:?} is added to the existing keyspace {keyspace:?}: choose with the \
         backfill option whether it receives events for the keys that already meet the condition"
    )]
    BackfillRequired { keyspace: String, trigger: String, group: String },
    #[error(
        "group {group:?} of trigger {trigger:?} has already been added {} backfill, which cannot change: add a group \
         with another name",
        if *has_backfill { "with" } else { "without" }
    )]
    BackfillMismatch { trigger: String, group: String, has_backfill: bool },
    #[error("keyspace {keyspace:?} cannot be moved: {reason}")]
    InvalidMove { keyspace: String, reason: String },
    #[error("keyspace {keyspace:?} is part of an unfinished move: repeat `schema move`, or run `schema cancel-move`")]
    Moving { keyspace: String },
    #[error("cannot add {kind} {name:?}: a cluster has at most {limit} {kind}s that are not retired")]
    LimitReached { kind: &'static str, name: String, limit: usize },
}
