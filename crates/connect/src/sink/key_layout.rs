//! An entry of `verdict.key_layouts`, such as `quests_{month}:{day}/{player}`. It locates the player's name in a key.

use anyhow::{bail, ensure};
use latchdb_template::{Part, parse_template};

/// Literal texts, with one field between each pair.
type Literals = Vec<Vec<u8>>;

pub struct KeyLayout {
    prefix: Literals,
    /// The part after `{player}`, with the literals and their bytes in reverse order.
    reversed_suffix: Literals,
}

/// Returns the length of the start of `text` that `literals` match. A field has no colon, and ends at the next literal.
fn match_prefix(literals: &Literals, text: &[u8]) -> Option<usize> {
    let mut rest = text.strip_prefix(&literals[0][..])?;
    for literal in &literals[1..] {
        let field_length = rest.windows(literal.len()).position(|window| window == literal)?;
        if rest[..field_length].contains(&b':') {
            return None;
        }
        rest = &rest[field_length + literal.len()..];
    }
    Some(text.len() - rest.len())
}

impl KeyLayout {
    pub fn parse_text(text: &str) -> anyhow::Result<KeyLayout> {
        let (mut literals, mut player_indexes) = (vec![Vec::new()], Vec::new());
        for part in parse_template(text)? {
            let last_index = literals.len() - 1;
            match part {
                Part::Text(text) => literals[last_index].extend(text.bytes()),
                Part::Column(name) => {
                    ensure!(last_index == 0 || !literals[last_index].is_empty(), "no text precedes the field {name:?}");
                    player_indexes.extend((name == "player").then_some(literals.len()));
                    literals.push(Vec::new());
                }
            }
        }
        let [player_index] = player_indexes[..] else { bail!("expected the field {{player}} exactly once") };
        let suffix = literals.split_off(player_index);
        ensure!(literals.concat().contains(&b':'), "expected a keyspace and a colon before {{player}}");
        let reversed_suffix = suffix.into_iter().rev().map(|literal| literal.into_iter().rev().collect()).collect();
        Ok(KeyLayout { prefix: literals, reversed_suffix })
    }

    /// Returns `None` if `key` has another layout.
    pub fn find_player<'a>(&self, key: &'a [u8]) -> Option<&'a [u8]> {
        let rest = &key[match_prefix(&self.prefix, key)?..];
        let suffix_length = match_prefix(&self.reversed_suffix, &Vec::from_iter(rest.iter().rev().copied()))?;
        Some(&rest[..rest.len() - suffix_length])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn player_has_every_character_between_the_other_parts() {
        for (layout, key, expected) in [
            ("quests_{month}:{day}/{player}", "quests_01:09/AC/DC", Some("AC/DC")),
            ("quests_{month}-{day}:{player}", "quests_01-09:team/eve", Some("team/eve")),
            ("quests_{month}-{day}:{player}", "quests_01:09/a-b:c", None),
            ("wins:{{{tag}}}:{player}", "wins:{cup}:a}:b", Some("a}:b")),
            ("wins:{{{player}}}:{mode}", "wins:{a}:b}:solo", Some("a}:b")),
            ("wins:{{{player}}}:{mode}", "wins:{ada}", None),
            ("{keyspace}:{player}", "wins:{ada}:solo", Some("{ada}:solo")),
        ] {
            let player = KeyLayout::parse_text(layout).unwrap().find_player(key.as_bytes());
            assert_eq!(player, expected.map(str::as_bytes), "{layout} {key}");
        }
    }

    #[test]
    fn rejects_layouts_that_locate_no_player() {
        for layout in ["wins:{{player}}", "wins:{day}{player}", "wins:{player}/{player}", "{player}", "wins_{player}:x"]
        {
            assert!(KeyLayout::parse_text(layout).is_err(), "{layout}");
        }
    }
}
