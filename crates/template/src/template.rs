//! Text with `{column}` placeholders.

use anyhow::{Context, bail, ensure};

/// `C` identifies a column: by its name on the command line, and by its index once the header is known.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Part<C> {
    Text(String),
    Column(C),
}

pub type Template<C> = Vec<Part<C>>;

/// Column names are compared without letter case or surrounding white space.
pub fn normalize_column_name(name: &str) -> String {
    name.trim().to_lowercase()
}

pub fn parse_template(text: &str) -> anyhow::Result<Template<String>> {
    ensure!(!text.is_empty(), "the template is empty");
    let (mut parts, mut rest) = (Vec::new(), text);
    while !rest.is_empty() {
        let (part, length) = match rest.find(['{', '}']).unwrap_or(rest.len()) {
            0 if rest.starts_with("{{") || rest.starts_with("}}") => (Part::Text(rest[..1].to_owned()), 2),
            0 if rest.starts_with('}') => bail!("a \"}}\" has no \"{{\": write a literal brace twice"),
            0 => {
                let end = rest.find('}').context("a \"{\" has no \"}\": write a literal brace twice")?;
                ensure!(!rest[1..end].trim().is_empty(), "\"{{}}\" names no column");
                (Part::Column(normalize_column_name(&rest[1..end])), end + 1)
            }
            length => (Part::Text(rest[..length].to_owned()), length),
        };
        parts.push(part);
        rest = &rest[length..];
    }
    Ok(parts)
}

pub fn iter_columns<C>(template: &Template<C>) -> impl Iterator<Item = &C> {
    template.iter().filter_map(|part| if let Part::Column(column) = part { Some(column) } else { None })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_columns_and_escaped_braces() {
        let [open, close, prefix] = ["{", "}", "é:"].map(|text| Part::Text(text.to_owned()));
        let expected = [prefix, open, Part::Column("home team".to_owned()), close];
        assert_eq!(parse_template("é:{{{ Home Team}}}").unwrap(), expected);
    }

    #[test]
    fn rejects_unbalanced_braces() {
        for text in ["", "{a", "a}", "{}", "{a}}"] {
            assert!(parse_template(text).is_err(), "{text}");
        }
    }
}
