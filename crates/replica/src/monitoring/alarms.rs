//! The faults that need an operator's attention.

use std::collections::BTreeMap;

#[derive(Default)]
pub struct Alarms {
    /// The latest description of each kind of fault.
    descriptions: BTreeMap<&'static str, String>,
}

impl Alarms {
    pub fn raise_alarm(&mut self, kind: &'static str, description: String) {
        if self.descriptions.get(kind) != Some(&description) {
            tracing::error!(kind, description, "alarm");
            self.descriptions.insert(kind, description);
        }
    }

    pub fn clear_alarm(&mut self, kind: &str) {
        self.descriptions.remove(kind);
    }

    pub fn is_raised(&self, kind: &str) -> bool {
        self.descriptions.contains_key(kind)
    }

    pub fn list_descriptions(&self) -> Vec<String> {
        self.descriptions.values().cloned().collect()
    }
}
