//! Builds updates from the rows of `latchdb import`, the messages of `latchdb-connect` and the events of rules.

mod foreign_placeholders;
mod json_fields;
mod mapping;
mod null_markers;
mod operation;
mod template;

pub use foreign_placeholders::{find_constant_hash_tag, parse_tagged_template, parse_value_template};
pub use json_fields::extract_fields;
pub use mapping::{Mapping, RenderedUpdate, UpdateConfig, UpdateEntry, UpdateFields, UpdateTemplate};
pub use null_markers::is_missing_value;
pub use operation::OperationFields;
pub use template::{Part, Template, iter_columns, normalize_column_name, parse_template};
