//! Counters whose columns lose their meaning.

use crate::{Counter, LatticeType, Map, Record, Value};

impl Counter {
    /// Returns a counter with the same total, in which each column `i` is added to column `map_column(i)`.
    pub fn map_columns(&self, map_column: &impl Fn(u8) -> u8) -> Counter {
        let mut mapped = Counter::default();
        (0..).zip(self.get_columns()).for_each(|(column, &amount)| _ = mapped.add(map_column(column), amount));
        mapped
    }
}

impl Value {
    /// Returns a value with the same answers, in which each counter has its total in `column`.
    pub fn merge_columns(&self, lattice_type: &LatticeType, column: u8) -> Value {
        self.map_columns(lattice_type, &|_| column)
    }

    /// Returns a value with the same answers, in which each column `i` of a counter is added to column `map_column(i)`.
    pub fn map_columns(&self, lattice_type: &LatticeType, map_column: &impl Fn(u8) -> u8) -> Value {
        let assign_child = |child: &Value, child_type: &LatticeType, target: &mut Value| {
            *target = child.map_columns(child_type, map_column);
            *target != Value::Bottom
        };
        match (self, lattice_type) {
            (Value::Counter(counter), _) => counter.map_columns(map_column).into(),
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
