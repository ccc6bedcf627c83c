//! Counters whose columns lose their meaning.

use crate::{Counter, LatticeType, Map, Record, Value};

impl Value {
    /// Returns a value with the same answers, in which each counter has its total in `column`.
    pub fn merge_columns(&self, lattice_type: &LatticeType, column: u8) -> Value {
        let assign_child = |child: &Value, child_type: &LatticeType, target: &mut Value| {
            *target = child.merge_columns(child_type, column);
            *target != Value::Bottom
        };
        match (self, lattice_type) {
            (Value::Counter(counter), _) => {
                let mut merged = Counter::default();
                merged.add(column, counter.get_total());
                merged.into()
            }
            (Value::Map(map), LatticeType::Map(element)) if element.has_counter() => {
                let mut merged = Map::default();
                for (member, child) in map.iter() {
                    merged.update(member, |target| assign_child(child, element, target));
                }
                merged.into()
            }
            (Value::Record(record), LatticeType::Record(fields)) => {
                let mut merged = Record::default();
                for (index, field) in fields.iter().enumerate() {
                    merged.update(index, |target| assign_child(record.get(index), &field.lattice_type, target));
                }
                merged.into()
            }
            _ => self.clone(),
        }
    }
}
