//! Builds updates from the rows of `latchdb import` and the messages of `latchdb-connect`.

mod foreign_placeholders;
mod null_markers;
mod operation;
mod template;

pub use foreign_placeholders::{find_constant_hash_tag, parse_tagged_template, parse_value_template};
pub use null_markers::is_missing_value;
pub use operation::OperationFields;
pub use template::{Part, Template, iter_columns, normalize_column_name, parse_template};
