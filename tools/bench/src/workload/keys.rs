//! The names of keys, and the translation of scheduled writes to updates.

use std::sync::LazyLock;

use latchdb_command::shards::compute_slot;
use latchdb_command::{Condition, Dot, Operation, Path, Query, Threshold, Update, WriterId};
use latchdb_encoding::format_eight_digits;
use serde::{Deserialize, Serialize};
use strum::{EnumCount, VariantArray};

use super::options::MAX_PLAYER_COUNT;
use super::random::mix_bits;
use super::{Dataset, NameStyle, SeriesKind, SplitMix, TALLY_CAP, Write};

// Multiplication scatters the names of popular players, and the modular inverse recovers a player from a name.
const NUMERIC_MULTIPLIER: u64 = 61_803_399;
const NUMERIC_INVERSE: u64 = 82_636_599;
const UUID_MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;
const UUID_INVERSE: u64 = 0xf1de_83e1_9937_733d;

/// What the first and the last four digits of a numeric name contribute to its hash slot. That is a CRC, and so the XOR of
/// the slots of a key's parts, each padded with zero bytes.
static DIGIT_SLOTS: LazyLock<[Vec<u16>; 2]> = LazyLock::new(|| {
    ["\0\0\0\0", ""]
        .map(|padding| (0..10_000).map(|digits| compute_slot(format!("{digits:04}{padding}").as_bytes())).collect())
});

/// The event ID that the preload uses.
const PRELOAD_EVENT: u64 = 0;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, EnumCount, VariantArray)]
pub enum Family {
    Wins,
    Shots,
    Best,
    /// The members of the leaderboard.
    Board,
    HotCounter,
}

impl Family {
    pub const ALL: [Family; Family::COUNT] = *Family::VARIANTS.as_array().unwrap();

    /// Whether the join is a maximum, as opposed to a sum.
    pub fn is_maximum(self) -> bool {
        matches!(self, Family::Best | Family::Board)
    }
}

/// The location of one number: a key, or a member of the leaderboard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Cell {
    pub family: Family,
    pub player: u64,
}

impl Cell {
    pub const MAX_PRELOAD_SCORE: u32 = 1_000;
    pub(super) const UNIQUE_BITS: u32 = 48;

    /// Returns a cell outside the dataset that no other run or arrival uses.
    pub(super) fn new_unique(family: Family, run_number: u64, arrival_id: u64) -> Cell {
        let scattered = arrival_id.wrapping_mul(UUID_MULTIPLIER) % (1 << Self::UNIQUE_BITS);
        Cell { family, player: (run_number + 1) << Self::UNIQUE_BITS | scattered }
    }

    pub fn is_unique(self) -> bool {
        self.player >> Self::UNIQUE_BITS > 0
    }

    pub fn get_preload_amount(self) -> u32 {
        let limit = if self.family == Family::Wins { TALLY_CAP / 2 } else { Self::MAX_PRELOAD_SCORE };
        1 + SplitMix::new(self.family as u64, self.player).draw_below(limit.into()) as u32
    }

    pub fn get_preload_write(self) -> Write {
        Write::Number { cell: self, amount: self.get_preload_amount(), event: PRELOAD_EVENT, is_redelivery: false }
    }
}

/// What the key of a feed event denotes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ParsedKey {
    Player(u64),
    /// The key of a series in this run.
    Numbered(SeriesKind, u64),
}

/// Scratch space that an update or a query borrows.
#[derive(Default)]
pub struct UpdateBuffer {
    key: Vec<u8>,
    path: Vec<u8>,
    argument: Vec<u8>,
}

#[derive(Clone)]
pub struct KeyNamer {
    pub dataset: Dataset,
    run_number: u64,
    family_prefixes: [String; 5],
    series_prefixes: [String; 3],
    /// What a prefix contributes to the hash slot, if the keys of its family have no tag and end in a numeric name.
    prefix_slots: [Option<u16>; 5],
}

impl KeyNamer {
    pub fn new(dataset: &Dataset, run_number: u64) -> KeyNamer {
        let name = &dataset.name;
        let mut namer = KeyNamer {
            prefix_slots: Default::default(),
            dataset: dataset.clone(),
            run_number,
            family_prefixes: [
                format!("wins:{name}:"),
                format!("shots:{name}:"),
                format!("best:{name}:"),
                format!("board:{name}:season"),
                format!("shots:{name}:hot"),
            ],
            series_prefixes: [
                format!("wins:{name}:probe:{run_number}:"),
                format!("rounds:{name}:{run_number}:"),
                format!("home_rounds:{name}:{run_number}:"),
            ],
        };
        if dataset.names == NameStyle::Numeric && !name.contains('{') {
            for index in [Family::Wins, Family::Shots, Family::Best].map(|family| family as usize) {
                namer.prefix_slots[index] =
                    Some(compute_slot(&[namer.family_prefixes[index].as_bytes(), &[0; 8]].concat()));
            }
        }
        namer
    }

    /// Returns the hash slot of the key of `cell`.
    #[inline]
    pub fn compute_cell_slot(&self, cell: Cell, buffer: &mut UpdateBuffer) -> u16 {
        match self.prefix_slots[cell.family as usize] {
            Some(prefix_slot) if cell.player < MAX_PLAYER_COUNT => {
                let number = scatter_player(cell.player) as usize;
                prefix_slot ^ DIGIT_SLOTS[0][number / 10_000] ^ DIGIT_SLOTS[1][number % 10_000]
            }
            _ => compute_slot(self.format_key(cell, buffer)),
        }
    }

    /// The dot of an increment is a placeholder, which the sender replaces.
    pub fn build_update<'a>(&self, write: Write, buffer: &'a mut UpdateBuffer) -> Update<'a> {
        match write {
            Write::Number { cell, amount, event, .. } => {
                let (key, path, argument) = self.name_cell(cell, buffer);
                let operation = match cell.family {
                    Family::Wins => {
                        match self.dataset.names {
                            NameStyle::Numeric => append_hexadecimal(argument, mix_bits(event), 16),
                            NameStyle::Uuid => self.append_player_name(argument, event),
                        }
                        Operation::Tally { event_id: argument, amount: amount.into() }
                    }
                    Family::Shots | Family::HotCounter => {
                        Operation::Increment { amount: amount.into(), dot: Dot { writer_id: WriterId(0), sequence: 1 } }
                    }
                    Family::Best | Family::Board => Operation::Max(amount.into()),
                };
                Update { key, path, operation }
            }
            Write::Step { kind, number, step } => {
                self.write_series_key(kind, number, &mut buffer.key);
                let operation = match (kind, step) {
                    (SeriesKind::Probe, 0 | 1) => {
                        Operation::Tally { event_id: b"earlier-matches", amount: u64::from(TALLY_CAP) - 1 }
                    }
                    (SeriesKind::Probe, _) => Operation::Tally { event_id: b"deciding-match", amount: 1 },
                    _ => {
                        buffer.argument.clear();
                        buffer.argument.extend(format_slot_value(self.run_number, number, step));
                        Operation::Fill { index: step.saturating_sub(1).into(), value: &buffer.argument }
                    }
                };
                Update { key: &buffer.key, path: Path::ROOT, operation }
            }
        }
    }

    pub fn build_threshold_query<'a>(&self, cell: Cell, threshold: u64, buffer: &'a mut UpdateBuffer) -> Query<'a> {
        let (key, path, _) = self.name_cell(cell, buffer);
        Query::Condition(Condition::Threshold { key, path, threshold: Threshold::AtLeast(threshold as i64) })
    }

    /// Returns the query that the deciding update of a probe or round decides.
    pub fn build_series_query<'a>(&self, kind: SeriesKind, number: u64, buffer: &'a mut UpdateBuffer) -> Query<'a> {
        self.write_series_key(kind, number, &mut buffer.key);
        let (key, path) = (buffer.key.as_slice(), Path::ROOT);
        match kind {
            SeriesKind::Probe => {
                Query::Condition(Condition::Threshold { key, path, threshold: Threshold::AtLeast(TALLY_CAP.into()) })
            }
            SeriesKind::Round | SeriesKind::HomeRound => Query::Final { key, path, cursor: None, count: None },
        }
    }

    pub fn format_key<'a>(&self, cell: Cell, buffer: &'a mut UpdateBuffer) -> &'a [u8] {
        self.name_cell(cell, buffer).0
    }

    pub fn format_series_key<'a>(&self, kind: SeriesKind, number: u64, buffer: &'a mut UpdateBuffer) -> &'a [u8] {
        self.write_series_key(kind, number, &mut buffer.key);
        &buffer.key
    }

    /// Returns the key of `cell`, followed by its member if it is in the leaderboard.
    pub fn describe_cell(&self, cell: Cell) -> String {
        let mut buffer = UpdateBuffer::default();
        let (key, path, _) = self.name_cell(cell, &mut buffer);
        Vec::from_iter(std::iter::once(key).chain(path.iter()).map(String::from_utf8_lossy)).join(" AT ")
    }

    pub fn describe_series_key(&self, kind: SeriesKind, number: u64) -> String {
        format!("{}{number}", self.series_prefixes[kind as usize])
    }

    pub fn is_in_dataset(&self, key: &[u8]) -> bool {
        key.split(|&byte| byte == b':').nth(1) == Some(self.dataset.name.as_bytes())
    }

    /// Returns `None` for a key of another dataset, of another run's series, or of a family without a feed.
    pub fn parse_key(&self, key: &[u8]) -> Option<ParsedKey> {
        let key = str::from_utf8(key).ok()?;
        for (kind, prefix) in SeriesKind::ALL.into_iter().zip(&self.series_prefixes) {
            if let Some(number) = key.strip_prefix(prefix) {
                return Some(ParsedKey::Numbered(kind, number.parse().ok()?));
            }
        }
        let name = key.strip_prefix(&self.family_prefixes[Family::Wins as usize])?;
        Some(ParsedKey::Player(match self.dataset.names {
            NameStyle::Numeric => match name.parse().ok()? {
                number @ 0..MAX_PLAYER_COUNT => number * NUMERIC_INVERSE % MAX_PLAYER_COUNT,
                unique => unique,
            },
            NameStyle::Uuid => {
                u64::from_str_radix(&name.get(..18)?.replace('-', ""), 16).ok()?.wrapping_mul(UUID_INVERSE)
            }
        }))
    }

    /// Returns the key, the path and an empty scratch vector.
    fn name_cell<'a>(&self, cell: Cell, buffer: &'a mut UpdateBuffer) -> (&'a [u8], Path<'a>, &'a mut Vec<u8>) {
        let UpdateBuffer { key, path: path_buffer, argument } = buffer;
        key.clear();
        argument.clear();
        key.extend_from_slice(self.family_prefixes[cell.family as usize].as_bytes());
        let mut path = Path::ROOT;
        match cell.family {
            Family::HotCounter => {}
            Family::Board => {
                self.append_player_name(argument, cell.player);
                path = Path::pack([&argument], path_buffer);
                argument.clear();
            }
            _ => self.append_player_name(key, cell.player),
        }
        (key, path, argument)
    }

    fn write_series_key(&self, kind: SeriesKind, number: u64, key: &mut Vec<u8>) {
        key.clear();
        key.extend_from_slice(self.series_prefixes[kind as usize].as_bytes());
        append_decimal(key, number);
    }

    fn append_player_name(&self, output: &mut Vec<u8>, player: u64) {
        match self.dataset.names {
            NameStyle::Numeric if player < MAX_PLAYER_COUNT => {
                output.extend_from_slice(&format_eight_digits(scatter_player(player)))
            }
            NameStyle::Numeric => append_decimal(output, player),
            NameStyle::Uuid => {
                let (high, low) = (player.wrapping_mul(UUID_MULTIPLIER), mix_bits(!player));
                for (bits, digit_count) in [(high >> 32, 8), (high >> 16, 4), (high, 4), (low >> 48, 4)] {
                    append_hexadecimal(output, bits, digit_count);
                    output.push(b'-');
                }
                append_hexadecimal(output, low, 12);
            }
        }
    }
}

/// Returns the value that `step` of round `number` writes. The first digits are the step, so no two steps are equal.
pub fn format_slot_value(run_number: u64, number: u64, step: u8) -> [u8; 12] {
    let bits = u64::from(step) << 40 | SplitMix::new(run_number, number << 8 | u64::from(step)).draw_bits() >> 24;
    std::array::from_fn(|index| get_hexadecimal_digit(bits, 11 - index as u32))
}

fn scatter_player(player: u64) -> u32 {
    (player * NUMERIC_MULTIPLIER % MAX_PLAYER_COUNT) as u32
}

fn append_decimal(output: &mut Vec<u8>, number: u64) {
    output.extend_from_slice(itoa::Buffer::new().format(number).as_bytes());
}

fn append_hexadecimal(output: &mut Vec<u8>, bits: u64, digit_count: u32) {
    output.extend((0..digit_count).rev().map(|position| get_hexadecimal_digit(bits, position)));
}

fn get_hexadecimal_digit(bits: u64, position: u32) -> u8 {
    b"0123456789abcdef"[(bits >> (4 * position) & 15) as usize]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slot_of_a_cell_is_that_of_its_key() {
        for (name, names) in [("player", NameStyle::Numeric), ("{tag}", NameStyle::Numeric), ("p", NameStyle::Uuid)] {
            let namer = KeyNamer::new(&Dataset::new(name, 1_000, names), 0);
            let mut buffer = UpdateBuffer::default();
            for (player, family) in
                (0..1_000).chain(MAX_PLAYER_COUNT - 5..MAX_PLAYER_COUNT + 5).zip(Family::ALL.into_iter().cycle())
            {
                let expected = compute_slot(namer.format_key(Cell { family, player }, &mut buffer));
                assert_eq!(namer.compute_cell_slot(Cell { family, player }, &mut buffer), expected);
            }
        }
    }

    #[test]
    fn parsing_a_key_recovers_its_player() {
        for names in [NameStyle::Numeric, NameStyle::Uuid] {
            let namer = KeyNamer::new(&Dataset::new("player", 1_000, names), 4);
            for player in [0, 1, 12_345_678, MAX_PLAYER_COUNT - 1, Cell::new_unique(Family::Wins, 4, 77).player] {
                let key = namer.describe_cell(Cell { family: Family::Wins, player });
                assert_eq!(namer.parse_key(key.as_bytes()), Some(ParsedKey::Player(player)), "{key}");
            }
            assert_eq!(namer.parse_key(b"rounds:player:4:9"), Some(ParsedKey::Numbered(SeriesKind::Round, 9)));
            assert_eq!(namer.parse_key(b"wins:player:probe:3:9"), None);
        }
    }
}
