//! Triggers with `updates`, and derived keyspaces.

use latchdb_command::{Operation, Path, Ruling, Update};
use latchdb_schema::{RuleInput, RuleWrites, Schema, SchemaChange};

const SEASON: &str = r#"
[keyspaces.results]
type = "slots(1)"

[keyspaces.results.triggers.count_result]
outcome = "decided"
updates = [
  { key = "wins:{value.winner}", event_id = "{name}/{index}" },
  { key = "rounds:{value.round}", index = "{value.match}", value = "{value.winner}", optional = true },
]

[keyspaces.rounds]
type = "slots(64)"
derived = true

[keyspaces.wins]
type = "tally"
derived = true
"#;

const TARGETS: &str = r#"
keyspaces.wins = { type = "tally", max_amount = 1 }
keyspaces.spend.type = "counter"
keyspaces.podium.type = "slots(3)"
keyspaces.best.type = "max"
keyspaces.cup = { type = "set", hash_tag = "cup" }
"#;

fn apply_text(schema: &mut Schema, text: &str, backfill: Option<bool>) -> Result<(), String> {
    let regions = ["eu".to_owned()];
    let changes = schema.plan_changes(text, &regions, backfill).map_err(|error| error.to_string())?;
    changes.iter().for_each(|change| schema.apply_change(change).unwrap());
    Ok(())
}

fn check_operation(schema: &Schema, key: &str, operation: Operation<'_>) -> Result<(), String> {
    let keyspace = schema.find_keyspace(key.split_once(':').unwrap().0.as_bytes()).unwrap();
    let update = Update { key: key.as_bytes(), path: Path::ROOT, operation };
    schema.check_rule_inputs(&update, keyspace).map_err(|error| format!("{error:#}"))
}

fn check_result(schema: &Schema, value: &str) -> Result<(), String> {
    check_operation(schema, "results:m17", Operation::Fill { index: 0, value: value.as_bytes() })
}

#[test]
fn renders_each_update_and_skips_an_optional_one() {
    let schema = Schema::parse(SEASON, &[]).unwrap();
    let render_updates = |value: &str| {
        let input = RuleInput { name: b"m17", event_id: b"", position: None, slot: Some((0, value.as_bytes())) };
        let (rule, mut texts) = (schema.iter_rules().next().unwrap().1, Vec::new());
        let visit = |update: &Update<'_>, _: &_| {
            texts.push(match update.operation {
                Operation::Tally { event_id, amount } => {
                    format!("TALLY {} {} {amount}", update.key.escape_ascii(), event_id.escape_ascii())
                }
                Operation::Fill { index, value } => {
                    format!("FILL {} {index} {}", update.key.escape_ascii(), value.escape_ascii())
                }
                other => panic!("unexpected operation {other:?}"),
            });
            Ok(())
        };
        schema.visit_rule_updates(rule, input, visit).unwrap();
        texts
    };
    let expected = ["TALLY wins:ada m17/0 1", "FILL rounds:r3 5 ada"];
    assert_eq!(render_updates(r#"{"winner":"ada","round":"r3","match":5}"#), expected);
    assert_eq!(render_updates(r#"{"winner":"ada"}"#), expected[..1]);
}

#[test]
fn formatted_schema_has_the_same_rules_and_no_built_in_group() {
    let schema = Schema::parse(SEASON, &[]).unwrap();
    let text = schema.format_toml();
    assert!(!text.contains("$rule") && !text.contains("sealable"), "{text}");
    assert_eq!(Schema::parse_formatted(&text).unwrap(), schema);
    assert_eq!(schema.plan_changes(&text, &[], None).unwrap(), []);
    assert!(schema.find_keyspace(b"wins").unwrap().is_sealable);
    for changed in [SEASON.replace("{name}/{index}", "{name}"), SEASON.replace("derived = true", "")] {
        assert!(schema.plan_changes(&changed, &[], None).unwrap_err().to_string().contains("cannot change"));
    }
}

#[test]
fn rejects_an_entry_that_cannot_work_with_its_line() {
    let (decided, threshold) =
        ("type = 'slots(4)', triggers.t = { outcome = 'decided'", "type = 'max', triggers.t = { at_least = 1");
    let race = format!("{threshold}, first = 3, groups = ['payer']");
    for (source, entry, expected) in [
        (decided, "key = 'spend:{value}', value = 1", "is a counter"),
        (decided, "key = 'source:{value}', index = 0, value = 'a'", "cycle source -> source"),
        (decided, "key = 'absent:{value}', value = 1", "does not exist"),
        (decided, "key = '{value}:a', value = 1", "no field in the keyspace"),
        (decided, "key = 'best:', value = 1", "expected keyspace:name"),
        (decided, "key = 'wins:{winner}', event_id = '{name}'", "{winner} is not a field"),
        (decided, "key = 'wins:${value}', event_id = '{name}'", "write a field as {name}"),
        (decided, "key = 'wins:{value}', event_id = 'win'", "event_id has no {field}"),
        (decided, "key = 'wins:{value}', event_id = '{index}'", "same for every key"),
        (decided, "key = 'wins:{value}', event_id = '{name}', value = 2", "max_amount"),
        (decided, "key = 'wins:{value}', member = '{name}'", "value is missing"),
        (decided, "key = 'best:{name}', value = '{event_id}'", "64-bit integer"),
        (decided, "key = 'best:{name}', value = '{position}'", "requires a trigger with first"),
        (decided, "key = 'podium:{name}', index = '{index}', value = '{value}'", "index is 3"),
        (decided, "key = 'cup:{name}', member = 'a'", "lacks the hash_tag"),
        (decided, "key = 'best:{{cup}}{name}', value = 1", "not the hash_tag"),
        (threshold, "key = 'best:{name}', value = '{value}'", "only then is a slot final"),
        (&race, "key = 'podium:a', index = '{position}', value = '{name}'", "index is 3"),
    ] {
        let text = format!("{TARGETS}keyspaces.source = {{ {source}, updates = [\n{{ {entry} }}] }} }}");
        let message = apply_text(&mut Schema::default(), &text, None).unwrap_err();
        assert!(message.contains(expected) && message.contains("line 8, column 1"), "{entry}: {message}");
    }
}

#[test]
fn rejects_a_cycle_through_earlier_rules() {
    let mut schema = Schema::parse(SEASON, &[]).unwrap();
    let text = "[keyspaces.wins]\ntype = 'tally'\nderived = true\n\
                triggers.rematch = { at_least = 9, updates = [{ key = 'results:{name}', index = 0, value = 'a' }] }";
    let message = apply_text(&mut schema, text, Some(true)).unwrap_err();
    assert!(message.contains("cycle wins -> results -> wins") && message.contains("line 4"), "{message}");
}

#[test]
fn rejects_a_target_that_survives_less() {
    let regions = ["eu".to_owned(), latchdb_command::SPANNING_REGION_NAME.to_owned()];
    assert!(Schema::parse(SEASON, &regions).unwrap().get_keyspaces().iter().all(|keyspace| keyspace.is_spanning()));
    let message = Schema::parse(&format!("{SEASON}survives = 'failure_group'"), &regions).unwrap_err().to_string();
    assert!(message.contains("survives less") && message.contains("line 8"), "{message}");
}

#[test]
fn rejects_a_chain_of_too_many_updates() {
    let format_level = |level: usize| {
        let entries = vec![format!("{{ key = 'k{}:{{name}}', value = 1 }}", level + 1); 2].join(",");
        format!(
            "keyspaces.k{level} = {{ type = 'max', triggers.t{level} = {{ at_least = 1, updates = [{entries}] }} }}\n"
        )
    };
    let format_chain =
        |length| String::from_iter((0..length).map(format_level)) + &format!("keyspaces.k{length}.type = 'max'");
    assert!(Schema::parse(&format_chain(7), &[]).is_ok());
    assert!(Schema::parse(&format_chain(8), &[]).unwrap_err().to_string().contains("over 256"));
}

#[test]
fn rejects_a_value_that_a_rule_cannot_render() {
    let schema = Schema::parse(SEASON, &[]).unwrap();
    assert_eq!(check_result(&schema, r#"{"winner":"ada","round":"r3","match":63}"#), Ok(()));
    for (value, expected) in [
        ("ada", "not a valid JSON object"),
        (r#"{"round":"r3","match":5}"#, "\"value.winner\" is missing"),
        (r#"{"winner":""}"#, "marks a missing value"),
        (r#"{"winner":"undefined"}"#, "marks a missing value"),
        (r#"{"winner":["ada"]}"#, "not a string"),
        (r#"{"winner":"ada","round":"r3","match":64}"#, "index is 64"),
        (&format!(r#"{{"winner":"{}"}}"#, "a".repeat(1020)), "key length"),
    ] {
        let message = check_result(&schema, value).unwrap_err();
        assert!(message.contains(expected), "{value}: {message}");
        let mut buffer = Vec::new();
        let ruling = Operation::Rule(Ruling::pack([(0, value)], &mut buffer));
        assert_eq!(check_operation(&schema, "results:m17", ruling), Err(message));
    }
    let with_literal = Schema::parse(&SEASON.replace("updates =", "literals = ['Nan']\nupdates ="), &[]).unwrap();
    assert!(check_result(&schema, r#"{"winner":"Nan"}"#).is_err());
    assert_eq!(check_result(&with_literal, r#"{"winner":"Nan"}"#), Ok(()));
}

#[test]
fn rejects_a_value_that_a_later_rule_of_the_chain_cannot_render() {
    let chain = "triggers.rank = { at_least = 9, updates = [{ key = 'best:id', value = '{name}' }] }\n[keyspaces.best]\ntype = 'max'";
    let schema = Schema::parse(&format!("{SEASON}{chain}"), &[]).unwrap();
    assert_eq!(check_result(&schema, r#"{"winner":17}"#), Ok(()));
    assert!(check_result(&schema, r#"{"winner":"ada"}"#).unwrap_err().contains("trigger \"rank\""));
}

#[test]
fn rule_on_an_existing_keyspace_requires_backfill() {
    let mut schema = Schema::parse("keyspaces.results.type = 'slots(1)'", &[]).unwrap();
    for backfill in [None, Some(false)] {
        assert!(apply_text(&mut schema, SEASON, backfill).unwrap_err().contains("backfill"));
    }
    assert_eq!(apply_text(&mut schema, SEASON, Some(true)), Ok(()));
}

#[test]
fn target_is_protected_until_its_rules_finish_and_again_after_a_rerun() {
    let mut schema = Schema::parse(SEASON, &[]).unwrap();
    assert!(schema.check_no_rule_writes("wins").is_err() && schema.plan_retirement("wins").is_err());
    for name in ["results", "wins"] {
        assert!(schema.plan_move(name, "copy", "keyspaces.copy = { type = 'tally', sealable = true }", &[]).is_err());
    }
    schema.apply_change(&SchemaChange::FinishRules { keyspace: "wins".into() }).unwrap();
    assert!(schema.find_keyspace(b"wins").unwrap().is_derived_seal_due() && schema.plan_retirement("wins").is_ok());
    let get_group_index =
        |schema: &Schema| schema.find_rule_group(schema.iter_rules().next().unwrap().0).unwrap().index;
    let first_group_index = get_group_index(&schema);
    schema.apply_change(&SchemaChange::RerunRules { loss_ids: vec![7] }).unwrap();
    assert_ne!(get_group_index(&schema), first_group_index);
    assert_eq!(schema.find_keyspace(b"wins").unwrap().rule_writes, RuleWrites::Possible);
}

#[test]
fn formatted_schema_omits_a_retired_target() {
    let mut schema = Schema::parse(SEASON, &[]).unwrap();
    schema.apply_change(&SchemaChange::RetireKeyspace { keyspace: "rounds".into() }).unwrap();
    let text = schema.format_toml();
    assert_eq!(Schema::parse_formatted(&text).unwrap().iter_rules().next().unwrap().1.target_indexes.len(), 1);
    assert_eq!(schema.plan_changes(&text, &[], None).unwrap(), []);
}

#[test]
fn file_may_omit_the_existing_target_of_its_rule() {
    let text = "[keyspaces.cups]\ntype = 'slots(1)'\n\
                triggers.count_cup = { outcome = 'decided', updates = [{ key = 'wins:{value}', event_id = '{event_id}' }] }";
    assert_eq!(apply_text(&mut Schema::parse(SEASON, &[]).unwrap(), text, None), Ok(()));
    assert!(Schema::parse_formatted(text).unwrap().find_trigger("count_cup").is_some());
    assert!(Schema::parse(text, &[]).is_err() && Schema::plan_genesis(text, false).is_err());
}

#[test]
fn field_cannot_leave_its_string_in_a_json_value() {
    let text = r#"
keyspaces.copies.type = "slots(1)"
keyspaces.results.type = "slots(1)"
keyspaces.results.triggers.copy = { outcome = "decided", updates = [{ key = "copies:{value}", index = 0, value = '{{"winner":"{value}"}}' }] }
"#;
    let schema = Schema::parse(text, &[]).unwrap();
    let winner = br#"x","bonus":"\u0061"#;
    let input = RuleInput { name: b"m17", event_id: b"", position: None, slot: Some((0, winner)) };
    let mut rendered = Vec::new();
    let visit = |update: &Update<'_>, _: &_| {
        let Operation::Fill { value, .. } = update.operation else { panic!("expected a fill") };
        rendered.extend([update.key.to_vec(), value.to_vec()]);
        Ok(())
    };
    schema.visit_rule_updates(schema.iter_rules().next().unwrap().1, input, visit).unwrap();
    assert_eq!(rendered, [&br#"copies:x","bonus":"\u0061"#[..], br#"{"winner":"x\",\"bonus\":\"\\u0061"}"#]);
}

#[test]
fn update_fits_a_rule_with_the_rank_as_its_position() {
    let text = r#"
keyspaces.medals.type = "min"
keyspaces.best = { type = "max", ranked = true, progress_cap = 9, triggers.podium = { rank_at_most = 3, updates = [{ key = "medals:{name}", value = "{position}" }] } }
"#;
    assert_eq!(check_operation(&Schema::parse(text, &[]).unwrap(), "best:ada", Operation::Max(1)), Ok(()));
}

#[test]
fn rules_follow_the_move_of_their_source_and_of_their_target() {
    let text = r#"
        keyspaces.wins = { type = "tally", derived = true }
        keyspaces.results.type = "slots(1)"
        keyspaces.results.triggers.count = { outcome = "decided", updates = [{ key = "wins:{value}", event_id = "{name}" }] }
    "#;
    let (mut schema, mut text) = (Schema::parse(text, &[]).unwrap(), text.to_owned());
    for invalid_settings in ["sealable = true", "derived = true, max_amount = 1", "derived = true, hash_tag = 'a'"] {
        let text = format!("keyspaces.totals = {{ type = 'tally', {invalid_settings} }}");
        assert!(schema.plan_move("wins", "totals", &text, &[]).is_err(), "{invalid_settings}");
    }
    let other_rule = text.replace("results", "matches").replace("{name}", "{event_id}");
    assert!(schema.plan_move("results", "matches", &other_rule, &[]).is_err());
    for (source, destination) in [("wins", "totals"), ("results", "matches")] {
        text = text.replace(source, destination);
        let changes = schema.plan_move(source, destination, &text, &[]).unwrap();
        changes.iter().for_each(|change| schema.apply_change(change).unwrap());
        schema.apply_change(&SchemaChange::FinishMove { source: source.into(), copy_timestamp: 1 }).unwrap();
        assert!(schema.check_no_rule_writes("totals").is_err());
        let unchanged = schema.clone();
        assert_eq!(apply_text(&mut schema, &text, None), Ok(()));
        assert_eq!(schema, unchanged);
    }
    let ([(trigger, rule)], mut keys) = (<[_; 1]>::try_from(Vec::from_iter(schema.iter_rules())).unwrap(), Vec::new());
    assert_eq!(schema.get_keyspaces()[trigger.keyspace_index as usize].name, "matches");
    assert!(schema.find_rule_group(trigger).is_some() && schema.find_keyspace(b"matches").unwrap().has_rules);
    let input = RuleInput { name: b"m1", event_id: b"e", position: None, slot: Some((0, b"ada")) };
    schema
        .visit_rule_updates(rule, input, |update, _| {
            keys.push(update.key.to_vec());
            Ok(())
        })
        .unwrap();
    assert_eq!(keys, [b"totals:ada"]);
}
