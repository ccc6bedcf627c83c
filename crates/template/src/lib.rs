//! Builds updates from the rows of `latchdb import` and the messages of `latchdb-connect`.

mod null_markers;
mod operation;
mod template;

pub use null_markers::is_missing_value;
pub use operation::OperationFields;
pub use template::{Part, Template, iter_columns, normalize_column_name, parse_template};
