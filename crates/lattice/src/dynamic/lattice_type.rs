//! Descriptions of lattice types.

use std::fmt;

/// The type of a [`Value`](crate::Value). Parsing one, such as `record(a: max, b: map(counter))`, checks its limits.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum LatticeType {
    Max,
    Min,
    Counter,
    /// Without a `cap`, the total saturates at [`MAX_TOTAL`](crate::MAX_TOTAL).
    Tally {
        cap: Option<u64>,
    },
    Set,
    /// Never inside a map or a record.
    Slots {
        slot_count: u32,
    },
    Top {
        capacity: u32,
    },
    Map(Box<LatticeType>),
    Record(Vec<Field>),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Field {
    pub name: String,
    pub lattice_type: LatticeType,
}

/// Returns the index of the field `name`.
pub(crate) fn find_field(fields: &[Field], name: &[u8]) -> Option<usize> {
    fields.iter().position(|field| field.name.as_bytes() == name)
}

impl LatticeType {
    /// The greatest number of maps and records around a type, which is also the greatest length of a path.
    pub const NESTING_LIMIT: usize = 8;
    /// The greatest number of fields in one record.
    pub const FIELD_LIMIT: usize = 64;
    /// The greatest `k` in `top(k)`.
    pub const TOP_LIMIT: u32 = 1000;
    /// The greatest length of a type's text, in bytes.
    pub const TEXT_LIMIT: usize = 4096;

    /// Returns whether a value of this type is one number: `max`, `min`, `counter` or `tally`.
    pub fn is_numeric(&self) -> bool {
        matches!(self, Self::Max | Self::Min | Self::Counter | Self::Tally { .. })
    }

    pub fn has_counter(&self) -> bool {
        self.has_leaf(&|leaf| *leaf == Self::Counter)
    }

    /// Returns whether `predicate` holds for this type, or for a nested one, that is not a map or a record.
    pub fn has_leaf(&self, predicate: &impl Fn(&LatticeType) -> bool) -> bool {
        match self {
            Self::Map(element) => element.has_leaf(predicate),
            Self::Record(fields) => fields.iter().any(|field| field.lattice_type.has_leaf(predicate)),
            leaf => predicate(leaf),
        }
    }
}

impl fmt::Display for LatticeType {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Max => formatter.write_str("max"),
            Self::Min => formatter.write_str("min"),
            Self::Counter => formatter.write_str("counter"),
            Self::Tally { cap: None } => formatter.write_str("tally"),
            Self::Tally { cap: Some(cap) } => write!(formatter, "tally({cap})"),
            Self::Set => formatter.write_str("set"),
            Self::Slots { slot_count } => write!(formatter, "slots({slot_count})"),
            Self::Top { capacity } => write!(formatter, "top({capacity})"),
            Self::Map(element) => write!(formatter, "map({element})"),
            Self::Record(fields) => {
                formatter.write_str("record(")?;
                for (index, Field { name, lattice_type }) in fields.iter().enumerate() {
                    write!(formatter, "{}{name}: {lattice_type}", if index == 0 { "" } else { ", " })?;
                }
                formatter.write_str(")")
            }
        }
    }
}
