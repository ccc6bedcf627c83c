//! Keeps `mutations.toml` in step with the code that it edits.

use std::fs;
use std::path::Path;

use serde::Deserialize;

#[derive(Deserialize)]
struct Document {
    mutations: Vec<Mutation>,
}

#[derive(Deserialize)]
struct Mutation {
    name: String,
    edits: Vec<Edit>,
}

#[derive(Deserialize)]
struct Edit {
    file: String,
    search: String,
    replace: String,
}

#[test]
fn every_mutation_pattern_occurs_exactly_once() {
    let root_directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let document: Document = toml::from_str(include_str!("../mutations.toml")).unwrap();
    assert!(!document.mutations.is_empty());
    for Mutation { name, edits } in document.mutations {
        assert!(!edits.is_empty(), "mutation {name} has no edit");
        for Edit { file, search, replace } in edits {
            let match_count = fs::read_to_string(root_directory.join(&file)).unwrap().matches(&search).count();
            assert_eq!(match_count, 1, "mutation {name}: update {search:?} in mutations.toml to match {file}");
            assert_ne!(search, replace, "mutation {name} changes nothing");
        }
    }
}
