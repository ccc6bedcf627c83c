//! The defaults and the rejections of `survives`.

use latchdb_command::SPANNING_REGION_NAME;
use latchdb_schema::Schema;

const SCHEMA: &str = r#"
    keyspaces.rounds = { type = "slots(2)" }
    keyspaces.podium = { type = "top(3)", sealable = true }
    keyspaces.wins = { type = "tally(3)", triggers.prize = { at_least = 3, groups = ["payer"] } }
    keyspaces.shots = { type = "counter" }
    keyspaces.home = { type = "slots(2)", home_region = "eu" }
    keyspaces.local = { type = "slots(2)", survives = "failure_group" }
"#;

fn list_regions() -> [String; 2] {
    ["eu", SPANNING_REGION_NAME].map(str::to_owned)
}

fn list_spanning_keyspaces(schema: &Schema) -> Vec<&str> {
    schema.get_keyspaces().iter().filter(|keyspace| keyspace.is_spanning()).map(|keyspace| &*keyspace.name).collect()
}

#[test]
fn new_keyspace_with_a_seal_or_a_trigger_survives_a_region_by_default() {
    let text = format!("{SCHEMA}keyspaces.best = {{ type = 'max', survives = 'region' }}");
    let schema = Schema::parse(&text, &list_regions()).unwrap();
    assert_eq!(list_spanning_keyspaces(&schema), ["best", "podium", "rounds", "wins"]);
    assert_eq!(schema.plan_changes(&text, &list_regions(), None).unwrap(), []);
    assert_eq!(schema.plan_changes("keyspaces.best.type = 'max'", &list_regions(), None).unwrap(), []);

    let formatted = schema.format_toml();
    assert!(!formatted.contains(SPANNING_REGION_NAME), "{formatted}");
    assert_eq!(Schema::parse_formatted(&formatted).unwrap(), schema);
    assert_eq!(Schema::parse(&formatted, &list_regions()).unwrap(), schema);
}

#[test]
fn existing_keyspace_keeps_its_value_after_spanning_members_are_added() {
    let schema = Schema::parse(SCHEMA, &list_regions()[..1]).unwrap();
    assert!(list_spanning_keyspaces(&schema).is_empty());
    assert_eq!(schema.plan_changes(SCHEMA, &list_regions(), None).unwrap(), []);
}

#[test]
fn destination_of_a_move_gets_the_default_of_its_inherited_trigger() {
    let mut schema = Schema::parse(SCHEMA, &list_regions()[..1]).unwrap();
    let text = "keyspaces.moved.type = 'tally(3)'";
    for change in schema.plan_move("wins", "moved", text, &list_regions()).unwrap() {
        schema.apply_change(&change).unwrap();
    }
    assert_eq!(list_spanning_keyspaces(&schema), ["moved"]);
    assert_eq!(schema.plan_move("wins", "moved", text, &list_regions()).unwrap(), []);
}

#[test]
fn rejects_invalid_or_changed_value() {
    let schema = Schema::parse(SCHEMA, &list_regions()).unwrap();
    for (text, region_count, expected) in [
        ("new = { type = 'max', survives = 'region' }", 1, "requires replicas with spanning = true"),
        ("new = { type = 'max', survives = 'region', home_region = 'eu' }", 2, "contradicts home_region \"eu\""),
        ("new = { type = 'max', survives = 'zone' }", 2, "expected `failure_group` or `region`"),
        ("local = { type = 'slots(2)', survives = 'region' }", 2, "schema move"),
        ("rounds = { type = 'slots(2)', survives = 'failure_group' }", 2, "survives = \"region\""),
    ] {
        let result = schema.plan_changes(&format!("keyspaces.{text}"), &list_regions()[..region_count], None);
        let message = result.unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
}
