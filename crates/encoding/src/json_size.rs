//! Bounds the memory that parsing a JSON text needs, before it is parsed.

/// serde copies an internally tagged item into a tree of generic values. The vector of an array or an object with one
/// element has a capacity of four.
const MAX_BYTES_PER_ELEMENT: usize = 128;

/// Counts the elements of the arrays, and the names and values of the objects, of a text that arrives in pieces. An empty
/// array or object counts as if it had one.
#[derive(Default)]
pub struct JsonElementCounter {
    element_count: usize,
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
                b'[' | b'{' | b',' | b':' => self.element_count += usize::from(!self.is_in_string),
                _ => {}
            }
        }
    }

    pub fn get_element_count(&self) -> usize {
        self.element_count
    }

    /// Returns an upper bound on the size of the parsed elements, without the content of their strings.
    pub fn estimate_parsed_bytes(&self) -> usize {
        self.element_count * MAX_BYTES_PER_ELEMENT
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
