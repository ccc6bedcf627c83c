//! Bounds the memory that parsing a JSON text needs, before it is parsed.

/// serde copies an internally tagged item into a tree of generic values. The vector of an array or an object with one
/// element has a capacity of four.
const MAX_BYTES_PER_ELEMENT: usize = 128;
/// What remains of an element once its item has been converted from that tree.
const MAX_CONVERTED_BYTES_PER_ELEMENT: usize = 64;
/// The number of brackets that enclose an item, as in `{"updates": [ITEM]}`.
const ITEM_DEPTH: usize = 2;

/// Counts the elements of the arrays, and the names and values of the objects, of a text that arrives in pieces. An empty
/// array or object counts as if it had one.
#[derive(Default)]
pub struct JsonElementCounter {
    element_count: usize,
    depth: usize,
    /// The value of `element_count` at the start of the current item.
    item_start: usize,
    max_item_element_count: usize,
    is_in_string: bool,
    is_escaped: bool,
}

impl JsonElementCounter {
    pub fn add_bytes(&mut self, bytes: &[u8]) {
        for &byte in bytes {
            match byte {
                _ if std::mem::take(&mut self.is_escaped) => {}
                b'"' => self.is_in_string = !self.is_in_string,
                b'\\' => self.is_escaped = self.is_in_string,
                _ if self.is_in_string => {}
                b'[' | b'{' | b',' | b':' => self.count_element(byte),
                b']' | b'}' => self.depth = self.depth.saturating_sub(1),
                _ => {}
            }
        }
    }

    fn count_element(&mut self, punctuation: u8) {
        self.element_count += 1;
        self.depth += usize::from(matches!(punctuation, b'[' | b'{'));
        if self.depth <= ITEM_DEPTH {
            self.item_start = self.element_count;
        }
        self.max_item_element_count = self.max_item_element_count.max(self.element_count - self.item_start);
    }

    pub fn get_element_count(&self) -> usize {
        self.element_count
    }

    /// Returns an upper bound on the size of the parsed elements, without the content of their strings.
    pub fn estimate_parsed_bytes(&self) -> usize {
        self.element_count * MAX_BYTES_PER_ELEMENT
    }

    /// Like `estimate_parsed_bytes`, for a struct with a list of items. Only one of those is a tree at a time.
    pub fn estimate_item_list_bytes(&self) -> usize {
        self.max_item_element_count * MAX_BYTES_PER_ELEMENT
            + (self.element_count - self.max_item_element_count) * MAX_CONVERTED_BYTES_PER_ELEMENT
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_largest_item_counts_as_a_tree() {
        let mut counter = JsonElementCounter::default();
        counter.add_bytes(br#"{"items":[{"a":1},{"a":["]]]",[2]]},{"a":3}]}"#);
        assert_eq!(counter.estimate_item_list_bytes(), 5 * MAX_BYTES_PER_ELEMENT + 9 * MAX_CONVERTED_BYTES_PER_ELEMENT);
    }

    #[test]
    fn counts_no_punctuation_in_strings_wherever_the_text_is_divided() {
        let text = br#"{"a\"[":[[1],"{,:\\"],"b":2}"#;
        for index in 0..text.len() {
            let mut counter = JsonElementCounter::default();
            counter.add_bytes(&text[..index]);
            counter.add_bytes(&text[index..]);
            assert_eq!(counter.get_element_count(), 7, "index {index}");
        }
    }
}
