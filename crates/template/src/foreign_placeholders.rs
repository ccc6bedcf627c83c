//! Rejects the placeholders of other template languages, which would otherwise be taken as literal text.

use anyhow::ensure;

use crate::template::{Template, iter_columns, parse_template};

/// Parses the template of anything but a key.
pub fn parse_value_template(text: &str) -> anyhow::Result<Template<String>> {
    parse_checked_template(text, false)
}

/// Like `parse_value_template`, but the first `{{cup}}` after the keyspace is a constant hash tag if a field follows it.
pub fn parse_tagged_template(text: &str) -> anyhow::Result<Template<String>> {
    let keyspace = text.split_once(':').map_or("", |(keyspace, _)| keyspace);
    let suffix = split_at_hash_tag(text).map_or("", |(_, suffix)| suffix);
    let has_field = parse_template(suffix).is_ok_and(|template| iter_columns(&template).next().is_some());
    parse_checked_template(text, has_field && !keyspace.contains("{{"))
}

/// Returns the text between the first `{{` of the template of a key and the next `}}`, and the text after that.
fn split_at_hash_tag(text: &str) -> Option<(&str, &str)> {
    text.split_once("{{")?.1.split_once("}}")
}

/// Returns `cup` for the template `race:{{cup}}{winner}`.
pub fn find_constant_hash_tag(text: &str) -> Option<&str> {
    split_at_hash_tag(text).map(|(tag, _)| tag).filter(|tag| !tag.contains('{'))
}

fn parse_checked_template(text: &str, may_have_hash_tag: bool) -> anyhow::Result<Template<String>> {
    let template = parse_template(text)?;
    let has_braced_text = (text.split("{{").skip(1 + usize::from(may_have_hash_tag)))
        .any(|rest| rest.split_once("}}").is_some_and(|(inner, _)| !inner.contains('{')));
    ensure!(
        !text.contains("${") && !has_braced_text,
        "the template {text:?} has ${{..}} or {{{{..}}}}: write a field as {{name}}"
    );
    Ok(template)
}
