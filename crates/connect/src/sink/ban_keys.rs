//! Derives the keys that can ban the owner of a prize from the key of its event.
//!
//! Without a `KeyLayout`, several parts of a key can be the player, as in `quests:team/eve` and `wins:{cup}:ada`. Each is a
//! *candidate*, and a verdict needs the same answer for all of them.

use anyhow::{Context, bail, ensure};
use latchdb_command::limits::MAX_KEY_BYTES;
use latchdb_command::shards::find_hash_tag;
use latchdb_template::{Part, Template, iter_columns};

use super::key_layout::KeyLayout;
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

/// How to read a name whose hash tag is separated from the rest by colons.
#[derive(Clone, Copy)]
struct TagReading<'a> {
    /// Whether the player is the tag, as in `{ada}:solo`, and not the rest, as in `{cup}:ada`.
    is_player: bool,
    /// The setting `hash_tag`. All keys share that tag, so it is no player.
    keyspace_tag: Option<&'a [u8]>,
}

/// Returns the player in a `name` whose tag is separated by colons, and any other `name` unchanged. The tag ends at the
/// closing brace at `end`.
fn select_player(name: &[u8], end: Option<usize>, reading: TagReading<'_>, keeps_braces: bool) -> Vec<u8> {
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
    } else if reading.keyspace_tag != Some(tag) && (reading.is_player || braced_tag == name) {
        if keeps_braces { braced_tag } else { tag }.to_vec()
    } else {
        after
            .strip_prefix(b":")
            .map_or(before.strip_suffix(b":").unwrap_or(name).to_vec(), |after| [before, after].concat())
    }
}

/// Returns the index of the first opening brace of `text`, and those of the first and the last closing brace after it. A player's
/// name can contain braces, so the text that a template has enclosed can extend to the last one.
fn find_braces(text: &[u8]) -> (usize, [Option<usize>; 2]) {
    let start = text.iter().position(|byte| *byte == b'{').unwrap_or(text.len());
    let ends = (start..text.len()).filter(|index| text[*index] == b'}');
    (start, [ends.clone().min(), ends.max()])
}

/// Returns the players that `layout` finds in `key` without the braces of its hash tag, such as `eve` in `w:{09/eve}`.
/// If `key` itself matches, only a player that lacks one brace at its start or end is new: see `list_interpretations` for both.
fn list_unbraced_players(layout: &KeyLayout, key: &[u8]) -> Vec<Vec<u8>> {
    let ((start, ends), literal_player) = (find_braces(key), layout.find_player(key));
    let keys = ends.into_iter().flatten().map(|end| [&key[..start], &key[start + 1..end], &key[end + 1..]].concat());
    let is_new = |player: &Vec<u8>| {
        literal_player.is_none_or(|text| [text.strip_prefix(b"{"), text.strip_suffix(b"}")].contains(&Some(player)))
    };
    keys.filter_map(|key| layout.find_player(&key).map(Vec::from)).filter(is_new).collect()
}

/// Returns `name` unchanged, and then each interpretation of its hash tag, always in the same order.
fn list_interpretations(name: &[u8], reading: TagReading<'_>) -> Vec<Vec<u8>> {
    let mut names = vec![name.to_vec(), remove_hash_tag(name)];
    for end in find_braces(name).1 {
        names.extend([false, true].map(|keeps_braces| select_player(name, end, reading, keeps_braces)));
    }
    names
}

/// The keys of one candidate, each of which bans it.
pub type CandidateKeys = Vec<Vec<u8>>;

pub struct BanKeyTemplate {
    template: Template<KeyPart>,
    layouts: Vec<KeyLayout>,
}

impl BanKeyTemplate {
    pub fn parse_text(text: &str, layout_texts: &[String]) -> anyhow::Result<BanKeyTemplate> {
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
        let parse_layout = |text: &String| KeyLayout::parse_text(text).with_context(|| format!("key layout {text:?}"));
        Ok(BanKeyTemplate {
            template: template.into_iter().map(resolve_part).collect::<Result<_, _>>()?,
            layouts: layout_texts.iter().map(parse_layout).collect::<Result<_, _>>()?,
        })
    }

    /// Returns at least one candidate. Keys that are too long or have no name are omitted, since no ban can have them.
    /// `keyspace_tag` is the setting `hash_tag` of the event's keyspace, and `previous_names` are its names before its moves.
    pub fn list_candidates(
        &self,
        event_key: &[u8],
        keyspace_tag: Option<&[u8]>,
        previous_names: &[String],
    ) -> Vec<CandidateKeys> {
        let name = skip_prefix(event_key, b':');
        let mut equivalent_keys = vec![event_key.to_vec()];
        equivalent_keys.extend(previous_names.iter().map(|keyspace| [keyspace.as_bytes(), b":", name].concat()));
        let find_player = |keys: &'_ [Vec<u8>]| {
            self.layouts.iter().find_map(|layout| keys.iter().find_map(|key| layout.find_player(key))).map(Vec::from)
        };
        let readings = [true, false].map(|is_player| TagReading { is_player, keyspace_tag });
        // An earlier layout of a previous name can disagree with a later one of the current name.
        let players = [find_player(&equivalent_keys), find_player(&equivalent_keys[..1])];
        let list_player_candidates = |player: &Vec<u8>| match find_hash_tag(player) == find_hash_tag(name) {
            true => Vec::from(readings.map(|reading| self.render_names(&list_interpretations(player, reading)))),
            // The hash tag is outside `player`, so any braces in it are part of the player's name.
            false => vec![vec![self.render_key(player, player)]],
        };
        let mut candidates = Vec::from_iter(players.iter().flatten().flat_map(list_player_candidates));
        if candidates.is_empty() {
            candidates.extend(readings.into_iter().flat_map(|reading| self.infer_candidates(name, reading)));
        }
        // A hash tag can enclose several parts of a layout that does not mention it.
        for layout in &self.layouts {
            let players = equivalent_keys.iter().flat_map(|key| list_unbraced_players(layout, key));
            candidates.extend(players.map(|player| vec![self.render_key(&player, &player)]));
            if layout.find_player(event_key).is_some() {
                break;
            }
        }
        for keys in &mut candidates {
            keys.retain(|key| key.len() <= MAX_KEY_BYTES && !skip_prefix(key, b':').is_empty());
            keys.sort();
            keys.dedup();
        }
        candidates.sort();
        candidates.dedup();
        candidates
    }

    /// Returns the candidates for a first slash that is part of the player's name, and for one that ends a prefix. Each has
    /// its keys with and without the hash tag.
    fn infer_candidates(&self, name: &[u8], reading: TagReading<'_>) -> [CandidateKeys; 2] {
        let (names, suffixes) =
            (list_interpretations(name, reading), list_interpretations(skip_prefix(name, b'/'), reading));
        // The slash can precede the tag, as in `09/{ada}`, or be inside it, as in `{09/ada}`.
        let suffix_keys = (names.iter().zip(&suffixes))
            .flat_map(|(name, suffix)| [suffix, skip_prefix(name, b'/')].map(|suffix| self.render_key(name, suffix)));
        [self.render_names(&names), suffix_keys.collect()]
    }

    fn render_names(&self, names: &[Vec<u8>]) -> CandidateKeys {
        names.iter().map(|name| self.render_key(name, name)).collect()
    }

    fn render_key(&self, name: &[u8], suffix: &[u8]) -> Vec<u8> {
        let parts = self.template.iter().map(|part| match part {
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
            ("b:{name}", "wins:{ada}:solo", "b::solo b:ada b:{ada} b:{ada}:solo | b::solo b:solo b:{ada}:solo"),
            ("b:{name}", "wins:solo:{ada}", "b:ada b:solo: b:solo:{ada} b:{ada} | b:solo b:solo: b:solo:{ada}"),
            ("b:{name}", "wins:{clan}ada", "b:ada b:{clan}ada"),
            ("b:{name}", "race:{cup}:ada", "b::ada b:ada b:{cup}:ada"),
            ("b:{name}", "race:ada:{cup}", "b:ada b:ada: b:ada:{cup}"),
            ("b:{name}", "wins:{{clan}eve}", "b:eve} b:{clan}eve b:{{clan}eve}"),
            ("b:{name}", "wins:{}eve}", "b:{}eve} b:}eve"),
            (
                "b:{name}",
                "wins:{e}ve}:solo",
                "b:e}ve b:ve}:solo b:{e}ve} b:{e}ve}:solo | b:solo b:ve}:solo b:{e}ve}:solo",
            ),
            ("b:{suffix}", "quests:{09/ada}", "b:09/ada b:{09/ada} | b:ada b:ada}"),
            ("b:{suffix}", "quests:09/{e}ve}", "b:09/ve} b:09/{e}ve} | b:e}ve b:ve} b:{e}ve}"),
            ("b:{suffix}", "quests:AC/DC", "b:AC/DC | b:DC"),
            ("b:{suffix}", "quests:09/{ada}", "b:09/ b:09/{ada} | b:ada b:{ada}"),
            ("b:{suffix}", "quests:09/", " | b:09/"),
            ("b:{suffix}", "daily:team/eve", "b:team/eve"),
            ("b:{name}", "monthly:09/{team}/eve", "b:/eve b:{team}/eve"),
            ("b:{name}", "monthly:09/{eve}", "b:eve b:{eve}"),
            ("b:{name}", "monthly:09/{cup}:eve", "b::eve b:eve b:{cup}:eve"),
            ("b:{name}", "monthly:{09}/{team}eve", "b:{team}eve"),
            ("b:{name}", "monthly_v3:09/eve", "b:eve"),
            ("b:{name}", "monthly:{09}/eve", "b:eve"),
            ("b:{name}", "monthly:{09/eve}", "b:eve | b:eve}"),
            ("b:{name}", "monthly_v3:{09/eve}", "b:eve | b:eve}"),
            ("b:{name}", "monthly:{09/e}ve}", "b:e}ve | b:e}ve}"),
            ("b:{name}", "modes:{eve/solo}", "b:eve | b:{eve"),
            ("b:{name}", "weekly:{w1/eve}", "b:eve | b:w1/eve b:{w1/eve}"),
            ("b:{name}", "tagged:{09/eve}}", "b:eve}"),
        ] {
            let layouts = [
                "daily:{player}",
                "monthly:{day}/{player}",
                "modes:{player}/{mode}",
                "weekly:w{week}/{player}",
                "tagged:{{{day}/{player}}}",
            ]
            .map(str::to_owned);
            let template = BanKeyTemplate::parse_text(template, &layouts).unwrap();
            let previous_names = ["monthly_v2", "monthly"].map(str::to_owned);
            let previous_names = if event_key.starts_with("monthly_v3:") { &previous_names[..] } else { &[] };
            let candidates = template.list_candidates(event_key.as_bytes(), Some(b"cup"), previous_names);
            let texts = Vec::from_iter(candidates.iter().map(|keys| String::from_utf8(keys.join(&b' ')).unwrap()));
            assert_eq!(texts.join(" | "), expected);
        }
    }
}
