//! Keyspace and trigger definitions.
//!
//! A [`Schema`] only grows, through a sequence of [`SchemaChange`]s. Keyspaces, triggers and groups are numbered in
//! order of creation, so replicas that apply the same sequence agree on every index.
//!
//! ```
//! use latchdb_schema::Schema;
//!
//! let text = r#"
//!     [keyspaces.wins]
//!     type = "tally(100)"
//!     max_amount = 1
//!     triggers.prize = { at_least = 100, groups = ["payer"] }
//! "#;
//! let mut schema = Schema::default();
//! for change in schema.plan_changes(text, &[], None)? {
//!     schema.apply_change(&change)?;
//! }
//! assert!(schema.find_group("prize", "payer").is_some_and(|group| group.is_active));
//! assert_eq!(schema.plan_changes(text, &[], None)?, []);
//! # Ok::<(), latchdb_schema::SchemaError>(())
//! ```

#![forbid(unsafe_code)]

mod amount_limit;
mod change;
mod deadline;
mod dropping;
mod error;
mod file;
mod hash_tag;
mod key_move;
mod name_pattern;
mod plan;
mod progress;
mod ranked;
mod rendered_update;
mod rule;
mod schema;
mod sealing;
mod string_literal;
mod survival;
mod validate;

pub use change::{KeyspaceDefinition, SchemaChange, TriggerCondition, TriggerDefinition};
pub use error::SchemaError;
pub use file::{SEAL_REQUEST_COMMENT, parse_move_sources};
pub use key_move::MoveSource;
pub use name_pattern::NamePattern;
pub use ranked::{DecidedRanks, TopScores, merge_top_scores};
pub use rule::{Rule, RuleDefinition, RuleInput, RuleWrites};
pub use schema::{Group, Keyspace, Schema, Trigger};
pub use sealing::SealState;
pub use validate::check_name;
