//! Extracts the fields that the templates name from a JSON message, without copying the others.

use std::borrow::Cow;
use std::fmt;

use anyhow::{Context, anyhow, bail};
use latchdb_encoding::describe_json_error;
use serde::de::{Error, IgnoredAny, MapAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;

use crate::template::normalize_column_name;

/// Borrows from the message unless the string has an escape sequence.
#[derive(Deserialize)]
struct JsonString<'a>(#[serde(borrow)] Cow<'a, str>);

/// Returns the text of each of the normalized `names`, or `None` if the field is absent or null.
///
/// A dot in a name descends into an object, or is part of the field's name.
pub fn extract_fields<'a>(payload: &'a [u8], names: &[String]) -> anyhow::Result<Vec<Option<Cow<'a, str>>>> {
    let text = str::from_utf8(payload).context("the message is not UTF-8")?.trim_start_matches('\u{feff}');
    let mut values = vec![None; names.len()];
    (ObjectVisitor { prefix: "", names, values: &mut values }.visit_text(text)).map_err(|error| {
        anyhow!("the message is not a valid JSON object: {}", describe_json_error(text.as_bytes(), error))
    })?;
    let decode_field = |(value, name): (Option<&'a RawValue>, &String)| match value.map(RawValue::get) {
        None | Some("null") => Ok(None),
        Some(json) => decode_scalar(json).map(Some).with_context(|| format!("field {name:?}")),
    };
    values.into_iter().zip(names).map(decode_field).collect()
}

fn decode_scalar(json: &str) -> anyhow::Result<Cow<'_, str>> {
    if json.starts_with('"') {
        Ok(serde_json::from_str::<JsonString<'_>>(json)?.0)
    } else if json.parse::<i64>().is_ok() || json.parse::<u64>().is_ok() {
        Ok(json.into())
    } else {
        bail!("{json:.100} is not a string or a 64-bit integer")
    }
}

struct ObjectVisitor<'a, 'de> {
    /// The names of the enclosing objects, each followed by a dot.
    prefix: &'a str,
    names: &'a [String],
    values: &'a mut [Option<&'de RawValue>],
}

impl<'de> ObjectVisitor<'_, 'de> {
    fn visit_text(self, text: &'de str) -> serde_json::Result<()> {
        let mut deserializer = serde_json::Deserializer::from_str(text);
        deserializer.deserialize_map(self)?;
        deserializer.end()
    }
}

impl<'de> Visitor<'de> for ObjectVisitor<'_, 'de> {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an object")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<(), A::Error> {
        while let Some(JsonString(mut key)) = map.next_key()? {
            if !key.bytes().all(|byte| byte.is_ascii_graphic() && !byte.is_ascii_uppercase()) {
                key = normalize_column_name(&key).into();
            }
            let (mut field_index, mut nested_prefix) = (None, None);
            for (index, name) in self.names.iter().enumerate() {
                match name.strip_prefix(self.prefix).and_then(|name| name.strip_prefix(&*key)) {
                    Some("") => field_index = Some(index),
                    Some(rest) if rest.starts_with('.') => nested_prefix = Some(&name[..=name.len() - rest.len()]),
                    _ => {}
                }
            }
            if field_index.is_none() && nested_prefix.is_none() {
                map.next_value::<IgnoredAny>()?;
                continue;
            }
            let value: &RawValue = map.next_value()?;
            if let Some(index) = field_index
                && self.values[index].replace(value).is_some()
            {
                return Err(A::Error::custom(format!("the field {:?} occurs twice", self.names[index])));
            }
            if let Some(prefix) = nested_prefix.filter(|_| value.get() != "null") {
                let visitor = ObjectVisitor { prefix, names: self.names, values: self.values };
                visitor
                    .visit_text(value.get())
                    .map_err(|error| A::Error::custom(format!("{error} of field {key:?}")))?;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn extract_texts(payload: &str) -> Result<Vec<Option<String>>, String> {
        let fields = extract_fields(payload.as_bytes(), &["id".to_owned(), "result.winner".to_owned()]);
        Ok(fields.map_err(|error| format!("{error:#}"))?.into_iter().map(|text| text.map(String::from)).collect())
    }

    #[test]
    fn reads_nested_and_dotted_fields_in_any_letter_case() {
        for payload in [
            r#"{"other": [1.5, {"id": 2}], "ID": 18446744073709551615, "result": {"Winner": "\u00e5se"}}"#,
            "\u{feff} {\"result.winner\": \"åse\", \"id\": \"18446744073709551615\"}\r\n",
        ] {
            assert_eq!(extract_texts(payload), Ok(vec![Some(u64::MAX.to_string()), Some("åse".to_owned())]));
        }
        assert_eq!(extract_texts(r#"{"id": null, "result": null, "winner": "x"}"#), Ok(vec![None, None]));
    }

    #[test]
    fn names_the_defect_of_an_invalid_message() {
        for (payload, expected) in [
            (r#"{"id": 1, "Id": 2}"#, "\"id\" occurs twice"),
            (r#"{"result": {"winner": "a"}, "result.winner": "b"}"#, "\"result.winner\" occurs twice"),
            (r#"{"result": "a"}"#, "of field \"result\""),
            (r#"{"id": 1.0}"#, "1.0 is not a string or a 64-bit integer"),
            (r#"{"id": 1}{"id": 2}"#, "trailing characters"),
            (r#"[{"id": 1}]"#, "expected an object"),
            ("", "EOF"),
        ] {
            let message = extract_texts(payload).unwrap_err();
            assert!(message.contains(expected), "{message}");
        }
    }
}
