//! Derives the keys that can ban the owner of a prize from the key of its event.

use anyhow::{bail, ensure};
use latchdb_command::limits::MAX_KEY_BYTES;
use latchdb_command::shards::find_hash_tag;
use latchdb_template::{Part, Template, iter_columns};

use crate::config::parse_key_template;

/// A part of the event's key, such as `quests:09/ada`.
#[derive(Clone, Copy)]
enum KeyPart {
    /// After the first colon: `09/ada`.
    Name,
    /// After the first slash of the name, or the whole name if it has none: `ada`.
    Suffix,
}

fn skip_prefix(text: &[u8], delimiter: u8) -> &[u8] {
    text.iter().position(|byte| *byte == delimiter).map_or(text, |index| &text[index + 1..])
}

/// Returns `ada` for both `{cup}ada` and `{ada}`.
fn remove_hash_tag(name: &[u8]) -> Vec<u8> {
    match find_hash_tag(name).zip(name.iter().position(|byte| *byte == b'{')) {
        Some((tag, _)) if tag.len() + 2 == name.len() => tag.to_vec(),
        Some((tag, start)) => [&name[..start], &name[start + tag.len() + 2..]].concat(),
        None => name.to_vec(),
    }
}

/// Returns the player in a `name` whose tag is separated by colons, and any other `name` unchanged. The player is the
/// tag, as in `{ada}:solo`, unless that is `keyspace_tag`, which all keys share. It is then the rest, as in `{cup}:ada`.
/// The tag ends at the closing brace at `end`.
fn select_player(name: &[u8], end: Option<usize>, keyspace_tag: Option<&[u8]>, keeps_braces: bool) -> Vec<u8> {
    let Some((start, end)) =
        name.iter().position(|byte| *byte == b'{').zip(end).filter(|(start, end)| start + 1 < *end)
    else {
        return name.to_vec();
    };
    let tag = &name[start + 1..end];
    let (before, rest) = name.split_at(start);
    let (braced_tag, after) = rest.split_at(tag.len() + 2);
    if before.last().into_iter().chain(after.first()).any(|byte| *byte != b':') {
        name.to_vec()
    } else if keyspace_tag != Some(tag) {
        if keeps_braces { braced_tag } else { tag }.to_vec()
    } else {
        after
            .strip_prefix(b":")
            .map_or(before.strip_suffix(b":").unwrap_or(name).to_vec(), |after| [before, after].concat())
    }
}

/// Returns `name` unchanged, and then each interpretation of its hash tag, always in the same order.
fn list_interpretations(name: &[u8], keyspace_tag: Option<&[u8]>) -> Vec<Vec<u8>> {
    let mut names = vec![name.to_vec(), remove_hash_tag(name)];
    // A player's name can contain braces, so the text that a template has enclosed can extend to the last one.
    let start = name.iter().position(|byte| *byte == b'{').unwrap_or(name.len());
    let ends = (start..name.len()).filter(|index| name[*index] == b'}');
    for end in [ends.clone().min(), ends.max()] {
        names.extend([false, true].map(|keeps_braces| select_player(name, end, keyspace_tag, keeps_braces)));
    }
    names
}

pub struct BanKeyTemplate(Template<KeyPart>);

impl BanKeyTemplate {
    pub fn parse_text(text: &str) -> anyhow::Result<BanKeyTemplate> {
        let template = parse_key_template(text)?;
        ensure!(
            iter_columns(&template).next().is_some(),
            "it has neither {{name}} nor {{suffix}}, so it names no player"
        );
        let resolve_part = |part: Part<String>| match part {
            Part::Text(text) => Ok(Part::Text(text)),
            Part::Column(name) if name == "name" => Ok(Part::Column(KeyPart::Name)),
            Part::Column(name) if name == "suffix" => Ok(Part::Column(KeyPart::Suffix)),
            Part::Column(name) => bail!("it has the placeholder {name:?}: expected {{name}} or {{suffix}}"),
        };
        template.into_iter().map(resolve_part).collect::<Result<_, _>>().map(BanKeyTemplate)
    }

    /// Returns the key with and without the hash tag. A slash can be part of a player's name, so `{suffix}` also
    /// stands for the whole name. Keys that are too long or have no name are omitted, since no ban can have them.
    /// `keyspace_tag` is the setting `hash_tag` of the event's keyspace.
    pub fn list_keys(&self, event_key: &[u8], keyspace_tag: Option<&[u8]>) -> Vec<Vec<u8>> {
        let (name, mut keys) = (skip_prefix(event_key, b':'), Vec::new());
        let suffixes = list_interpretations(skip_prefix(name, b'/'), keyspace_tag);
        for (name, suffix) in list_interpretations(name, keyspace_tag).iter().zip(&suffixes) {
            // The slash can precede the tag, as in `09/{ada}`, or be inside it, as in `{09/ada}`.
            keys.extend([suffix, skip_prefix(name, b'/'), name].map(|suffix| self.render_key(name, suffix)));
        }
        keys.retain(|key| key.len() <= MAX_KEY_BYTES && !skip_prefix(key, b':').is_empty());
        keys.sort();
        keys.dedup();
        keys
    }

    fn render_key(&self, name: &[u8], suffix: &[u8]) -> Vec<u8> {
        let parts = self.0.iter().map(|part| match part {
            Part::Text(text) => text.as_bytes(),
            Part::Column(KeyPart::Name) => name,
            Part::Column(KeyPart::Suffix) => suffix,
        });
        parts.flatten().copied().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lists_each_reading_of_the_players_name() {
        for (template, event_key, expected) in [
            ("b:{name}", "wins:team/eve", "b:team/eve"),
            ("b:{name}", "wins:{ada}", "b:ada b:{ada}"),
            ("b:{name}", "race:ada{cup}", "b:ada b:ada{cup}"),
            ("b:{name}", "wins:{}ada", "b:{}ada"),
            ("b:{name}", "wins:{ada}:solo", "b::solo b:ada b:{ada} b:{ada}:solo"),
            ("b:{name}", "wins:solo:{ada}", "b:ada b:solo: b:solo:{ada} b:{ada}"),
            ("b:{name}", "wins:{clan}ada", "b:ada b:{clan}ada"),
            ("b:{name}", "race:{cup}:ada", "b::ada b:ada b:{cup}:ada"),
            ("b:{name}", "race:ada:{cup}", "b:ada b:ada: b:ada:{cup}"),
            ("b:{name}", "wins:{{clan}eve}", "b:eve} b:{clan}eve b:{{clan}eve}"),
            ("b:{name}", "wins:{}eve}", "b:{}eve} b:}eve"),
            ("b:{name}", "wins:{e}ve}:solo", "b:e}ve b:ve}:solo b:{e}ve} b:{e}ve}:solo"),
            ("b:{suffix}", "quests:{09/ada}", "b:09/ada b:ada b:ada} b:{09/ada}"),
            ("b:{suffix}", "quests:09/{e}ve}", "b:09/ve} b:09/{e}ve} b:e}ve b:ve} b:{e}ve}"),
            ("b:{suffix}", "quests:AC/DC", "b:AC/DC b:DC"),
            ("b:{suffix}", "quests:09/{ada}", "b:09/ b:09/{ada} b:ada b:{ada}"),
            ("b:{suffix}", "quests:09/", "b:09/"),
        ] {
            let keys = BanKeyTemplate::parse_text(template).unwrap().list_keys(event_key.as_bytes(), Some(b"cup"));
            assert_eq!(String::from_utf8(keys.join(&b' ')).unwrap(), expected);
        }
    }
}
