//! Says which columns of a file give each field of a row.

use anyhow::{Context, anyhow, bail, ensure};
use latchdb_template::{
    Part, Template, find_constant_hash_tag, is_missing_value, iter_columns, normalize_column_name,
    parse_tagged_template, parse_template, parse_value_template,
};

use super::truncation::UnterminatedCell;
use crate::row::{EXPORT_STATES, OPEN_STATE, TALLY_TOTAL_COLUMN};

/// A column with one of these names gives that field, unless an option says otherwise.
pub const FIELD_NAMES: [&str; 8] = ["key", "path", "member", "index", "value", "event_id", "encoding", "state"];
/// The last two fields only describe an export.
const MAPPABLE_FIELD_NAMES: &[&str] = FIELD_NAMES.split_at(6).0;
/// The CSV header of the exports of releases 0.1.0 and 0.2.0.
const EXPORT_COLUMNS_WITHOUT_TOTAL: [&str; 7] = ["key", "path", "member", "index", "value", "state", "encoding"];

type Assignment<C> = (&'static str, Template<C>);

#[derive(Clone)]
struct TemplateOption {
    text: String,
    assignment: Assignment<String>,
}

#[derive(Debug, Default, PartialEq, Eq)]
pub struct Row {
    pub key: Option<String>,
    pub path: Vec<String>,
    pub member: Option<String>,
    pub index: Option<String>,
    pub value: Option<String>,
    pub event_id: Option<String>,
    pub encoding: Option<String>,
    /// Marks a row of an export.
    pub state: Option<String>,
    /// Whether white space around `value` may belong to the delimiters.
    pub may_have_padding: bool,
    /// `None` if the row is known to be complete.
    pub unterminated_cell: Option<UnterminatedCell>,
}

impl Row {
    /// Other systems have a field `state` too, so its value decides.
    pub fn has_export_state(&self) -> bool {
        self.state.as_deref().is_some_and(|state| EXPORT_STATES.contains(&state))
    }
}

#[derive(clap::Args)]
#[command(next_help_heading = "Columns")]
pub struct Mapping {
    /// Take key, member, index, value or event_id from this column. Each use with path adds a segment.
    #[arg(long = "map", value_name = "FIELD=COLUMN", value_parser = parse_column_assignment)]
    columns: Vec<Assignment<String>>,
    /// Build a field from text and columns, as in 'key=rounds:{season}/{round}' or value=1.
    #[arg(long = "template", value_name = "FIELD=TEMPLATE", value_parser = parse_template_assignment)]
    templates: Vec<TemplateOption>,
    /// Skip this column.
    #[arg(long = "ignore", value_name = "COLUMN")]
    ignored_columns: Vec<String>,
    /// Skip every column that no option uses, and whose name is not that of a field.
    #[arg(long)]
    pub ignore_others: bool,
    /// Take cells with exactly this text as data, although it usually marks a missing value, as NULL or NA does.
    #[arg(long = "literal", value_name = "TEXT", allow_hyphen_values = true)]
    pub literals: Vec<String>,
}

fn split_assignment(text: &str) -> anyhow::Result<(&'static str, &str)> {
    let (name, source) = text.split_once('=').context("expected a field, \"=\" and its source")?;
    let field = MAPPABLE_FIELD_NAMES.iter().find(|field| **field == name);
    Ok((field.ok_or_else(|| anyhow!("the field is {name:?}: expected one of {MAPPABLE_FIELD_NAMES:?}"))?, source))
}

fn parse_column_assignment(text: &str) -> anyhow::Result<Assignment<String>> {
    split_assignment(text).map(|(field, column)| (field, vec![Part::Column(normalize_column_name(column))]))
}

fn parse_template_assignment(text: &str) -> anyhow::Result<TemplateOption> {
    let (field, text) = split_assignment(text)?;
    let template = parse_template(text)?;
    ensure!(
        field != "event_id" || iter_columns(&template).next().is_some(),
        "the template has no {{column}}, so only one row of each tally would count: use --event-id for totals"
    );
    Ok(TemplateOption { text: text.to_owned(), assignment: (field, template) })
}

fn reject_null_marker(cell: &str, literals: &[String]) -> anyhow::Result<()> {
    ensure!(
        !is_missing_value(cell, literals),
        "'{cell}' usually marks a missing value: remove it or its row, or pass --literal '{cell}' if it is data"
    );
    Ok(())
}

/// What a cell is used for, which decides how suspicious a format is of it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum CellUsage {
    /// It says whom the row is about.
    Subject,
    Identifier,
    Content,
}

/// The cells of one row, by column index.
pub trait Cells {
    /// Returns `None` for an absent value.
    fn get_text(&self, index: usize, usage: CellUsage) -> anyhow::Result<Option<String>>;
    fn get_path(&self, index: usize) -> anyhow::Result<Vec<String>>;
}

/// A `Mapping` for one list of columns.
pub struct Layout {
    pub columns: Vec<String>,
    assignments: Vec<Assignment<usize>>,
    /// The column that holds a whole path as a JSON array.
    path_index: Option<usize>,
    /// The column `state` of a file that may be an export, if an option has taken or skipped it.
    hidden_state_index: Option<usize>,
    /// The column `TALLY_TOTAL_COLUMN`, which no option turns off either.
    tally_total_index: Option<usize>,
    has_constant_key: bool,
    literals: Vec<String>,
}

impl Mapping {
    /// `columns` must be normalized. An empty name belongs to no field.
    pub fn resolve_layout(&self, columns: Vec<String>) -> anyhow::Result<Layout> {
        let find_column = |name: &str| match Vec::from_iter((0..columns.len()).filter(|&i| columns[i] == name))[..] {
            [index] => Ok(index),
            [] => Err(anyhow!("has no column {name:?}, only {columns:?}")),
            _ => Err(anyhow!("has the column {name:?} twice")),
        };
        if let Some(tag) = self.find_key_template().and_then(find_constant_hash_tag) {
            let name = normalize_column_name(tag);
            ensure!(
                !columns.contains(&name),
                "has the column {name:?}, but {{{{{tag}}}}} in the template of key is a constant hash tag: write the column \
                 as {{{tag}}}, or as {{{{{{{tag}}}}}}} to make it the hash tag"
            );
        }
        let resolve_sub_request = |part: &Part<String>| match part {
            Part::Text(text) => Ok(Part::Text(text.clone())),
            Part::Column(name) => find_column(name).map(Part::Column),
        };
        let mut assignments = Vec::new();
        for (field, template) in self.iter_assignments() {
            assignments.push((*field, template.iter().map(resolve_sub_request).collect::<Result<Vec<_>, _>>()?));
        }
        let (mut path_index, mut hidden_state_index) = (None, None);
        let tally_total_index = columns.iter().position(|name| name == TALLY_TOTAL_COLUMN);
        let other_columns = columns.iter().enumerate().filter(|&(index, _)| Some(index) != tally_total_index);
        for (index, name) in other_columns.filter(|(_, name)| !name.is_empty()) {
            if self.mentions_column(name) {
                if name == "state" && columns.iter().any(|name| name == "key") {
                    hidden_state_index = Some(index);
                }
                continue;
            }
            match FIELD_NAMES.into_iter().find(|field| field == name && self.count_assignments(field) == 0) {
                Some("path") => path_index = Some(find_column(name)?),
                Some(field) => assignments.push((field, vec![Part::Column(find_column(name)?)])),
                None if self.ignore_others => {}
                None => bail!(
                    "has the column {name:?}, which gives no field: name it as one of {FIELD_NAMES:?}, use it in \
                     --map or --template, or skip it with --ignore or --ignore-others"
                ),
            }
        }
        let key = assignments.iter().find(|assignment| assignment.0 == "key");
        let key = key.context("has no column \"key\": pass --map key=COLUMN or --template key=TEMPLATE")?;
        let has_constant_key = iter_columns(&key.1).next().is_none();
        Ok(Layout {
            columns,
            assignments,
            path_index,
            hidden_state_index,
            tally_total_index,
            has_constant_key,
            literals: self.literals.clone(),
        })
    }

    /// `keyspace` is the value of `--keyspace`.
    pub fn validate_options(&self, keyspace: Option<&str>) -> anyhow::Result<()> {
        for TemplateOption { text, assignment } in &self.templates {
            match (assignment.0, keyspace) {
                ("key", Some(keyspace)) => parse_tagged_template(&format!("{keyspace}:{text}")),
                ("key", None) => parse_tagged_template(text),
                _ => parse_value_template(text),
            }?;
        }
        for field in MAPPABLE_FIELD_NAMES.iter().filter(|field| **field != "path") {
            ensure!(self.count_assignments(field) <= 1, "--map and --template give the field {field} twice");
        }
        let mapped_count = self.columns.iter().filter(|assignment| assignment.0 == "path").count();
        ensure!(
            mapped_count == 0 || mapped_count == self.count_assignments("path"),
            "--map and --template both give path segments: use one of them for all segments, in order"
        );
        Ok(())
    }

    fn find_key_template(&self) -> Option<&str> {
        self.templates.iter().find(|option| option.assignment.0 == "key").map(|option| option.text.as_str())
    }

    fn iter_assignments(&self) -> impl Iterator<Item = &Assignment<String>> {
        self.columns.iter().chain(self.templates.iter().map(|option| &option.assignment))
    }

    fn count_assignments(&self, field: &str) -> usize {
        self.iter_assignments().filter(|assignment| assignment.0 == field).count()
    }

    pub fn mentions_column(&self, name: &String) -> bool {
        self.ignored_columns.iter().any(|ignored| normalize_column_name(ignored) == *name)
            || self.iter_assignments().any(|assignment| iter_columns(&assignment.1).any(|used| used == name))
    }
}

impl Layout {
    /// Whether the header is that of an export. Other systems have a column `state` too, even with the same values.
    pub fn is_export(&self) -> bool {
        self.has_tally_total() || self.columns == EXPORT_COLUMNS_WITHOUT_TOTAL
    }

    /// Returns what the last of `cells` gives.
    pub fn classify_last_cell(&self, cells: &[String]) -> UnterminatedCell {
        let (index, cell) = (cells.len() - 1, cells.last().expect("a record has a cell"));
        let is_partial_state = EXPORT_STATES.iter().any(|state| state != cell && state.starts_with(cell));
        let is_affected = |(field, template): &Assignment<usize>| {
            template.contains(&Part::Column(index)) && (*field != "state" || is_partial_state)
        };
        let gives_field = self.assignments.iter().any(is_affected)
            || (self.tally_total_index == Some(index) && !cell.is_empty())
            // Any other prefix of a JSON array is invalid.
            || (self.path_index == Some(index) && cell.is_empty())
            || (self.hidden_state_index == Some(index) && is_partial_state);
        if gives_field { UnterminatedCell::Field } else { UnterminatedCell::Irrelevant }
    }

    pub fn iter_used_columns(&self) -> impl Iterator<Item = &String> {
        self.assignments.iter().flat_map(|assignment| iter_columns(&assignment.1)).map(|&index| &self.columns[index])
    }

    pub fn has_tally_total(&self) -> bool {
        self.tally_total_index.is_some()
    }

    /// With `is_export`, no text marks a missing value.
    pub fn build_row(&self, cells: &impl Cells, is_export: bool) -> anyhow::Result<Row> {
        let mut row = Row::default();
        if let Some(index) = self.path_index {
            row.path = cells.get_path(index).map_err(|error| anyhow!("path {error}"))?;
        }
        // The rules for exports prevent double counting, so no option turns them off.
        if let Some(index) = self.hidden_state_index {
            let state = cells.get_text(index, CellUsage::Content).unwrap_or_default();
            row.state = state.filter(|state| EXPORT_STATES.contains(&state.as_str()));
        }
        for (field, template) in &self.assignments {
            let text = self.render_template(field, template, cells, is_export)?;
            match *field {
                "key" => row.key = text,
                "path" => row.path.push(text.context("a path segment is missing")?),
                "member" => row.member = text,
                "index" => row.index = text,
                "value" => row.value = text,
                "event_id" => row.event_id = text,
                "encoding" => row.encoding = text,
                _ => row.state = text,
            }
        }
        if let Some(index) = self.tally_total_index
            && let Some(total) =
                cells.get_text(index, CellUsage::Content).map_err(|error| anyhow!("{TALLY_TOTAL_COLUMN} {error}"))?
        {
            row.value.get_or_insert(total);
            row.state.get_or_insert_with(|| OPEN_STATE.to_owned());
        }
        Ok(row)
    }

    /// Returns `None` if `template` is one column, whose value is absent.
    fn render_template(
        &self,
        field: &str,
        template: &Template<usize>,
        cells: &impl Cells,
        is_export: bool,
    ) -> anyhow::Result<Option<String>> {
        let usage = match field {
            "key" => CellUsage::Subject,
            "member" | "path" if self.has_constant_key => CellUsage::Subject,
            "member" | "path" | "event_id" => CellUsage::Identifier,
            _ => CellUsage::Content,
        };
        let read_cell = |index| match cells.get_text(index, usage)? {
            Some(text) if !is_export => reject_null_marker(&text, &self.literals).map(|()| Some(text)),
            text => Ok(text),
        };
        let get_text = |index: usize| read_cell(index).map_err(|error| anyhow!("{} {error}", self.columns[index]));
        if let [Part::Column(index)] = template[..] {
            return get_text(index);
        }
        let render_part = |part: &Part<usize>| match *part {
            Part::Text(ref text) => Ok(text.clone()),
            Part::Column(index) => get_text(index)?
                .with_context(|| format!("{} is missing, and the template of {field} needs it", self.columns[index])),
        };
        template.iter().map(render_part).collect::<Result<_, _>>().map(Some)
    }
}
