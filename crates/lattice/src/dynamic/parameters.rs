//! Types that differ only in the caps of their tallies and the capacities of their tops.

use crate::{LatticeType, MAX_TOTAL, Value};

impl LatticeType {
    /// Whether the types are equal, except for caps and capacities. Each can then decode the other's encodings.
    pub fn has_same_structure(&self, other: &LatticeType) -> bool {
        match (self, other) {
            (Self::Tally { .. }, Self::Tally { .. }) | (Self::Top { .. }, Self::Top { .. }) => true,
            (Self::Map(element), Self::Map(other_element)) => element.has_same_structure(other_element),
            (Self::Record(fields), Self::Record(other_fields)) => {
                fields.len() == other_fields.len()
                    && fields.iter().zip(other_fields).all(|(field, other_field)| {
                        field.name == other_field.name
                            && field.lattice_type.has_same_structure(&other_field.lattice_type)
                    })
            }
            _ => self == other,
        }
    }
}

impl Value {
    /// Whether the updates that gave this value of `own_type` give the same value under `other_type`, which has the
    /// same structure. A tally at its cap has dropped its events, and a full top may have dropped members.
    pub fn is_convertible(&self, own_type: &LatticeType, other_type: &LatticeType) -> bool {
        use LatticeType::{Map, Record, Tally, Top};
        match (self, own_type, other_type) {
            _ if own_type == other_type => true,
            (Value::Tally(tally), Tally { cap }, Tally { cap: other_cap }) => {
                tally.get_total() < cap.unwrap_or(MAX_TOTAL).min(other_cap.unwrap_or(MAX_TOTAL))
            }
            (Value::Top(top), Top { capacity }, Top { capacity: other_capacity }) => {
                top.count_entries() as u32 <= (capacity - 1).min(*other_capacity)
            }
            (Value::Map(map), Map(element), Map(other_element)) => {
                map.iter().all(|(_, child)| child.is_convertible(element, other_element))
            }
            (Value::Record(record), Record(fields), Record(other_fields)) => (0..fields.len()).all(|index| {
                record.get(index).is_convertible(&fields[index].lattice_type, &other_fields[index].lattice_type)
            }),
            _ => true,
        }
    }
}
