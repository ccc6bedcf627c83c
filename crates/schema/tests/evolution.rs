//! Parsing schema files, and planning and applying changes.

use latchdb_schema::{Schema, SchemaChange, SchemaError, TriggerCondition};

const WINS: &str = "[keyspaces.wins]\ntype = 'tally(100)'\ntriggers.prize = { at_least = 100, groups = ['payer'] }\n";

fn parse_schema(text: &str) -> Result<Schema, SchemaError> {
    Schema::parse(text, &["eu".to_owned()])
}

/// Returns the example schema file of the manual.
fn get_documented_file() -> &'static str {
    let manual = include_str!("../../../docs/data-modelling.md");
    manual.split("```toml").nth(1).and_then(|rest| rest.split("```").next()).unwrap()
}

fn apply_file(schema: &mut Schema, text: &str, backfill: Option<bool>) {
    for change in schema.plan_changes(text, &[], backfill).unwrap() {
        schema.apply_change(&change).unwrap();
    }
}

fn assert_rejected(schema: &Schema, text: &str, expected: &str) {
    let error = schema.plan_changes(text, &["eu".to_owned()], None).unwrap_err().to_string();
    assert!(error.contains(expected), "{text}\nexpected {expected:?} in: {error}");
}

#[test]
fn parses_documented_file() {
    let schema = parse_schema(get_documented_file()).unwrap();
    let rounds = schema.find_keyspace(b"rounds_eu").unwrap();
    assert_eq!((rounds.is_sealable, rounds.home_region.as_deref()), (true, Some("eu")));
    let trigger = schema.find_trigger("fast_lap").unwrap();
    assert_eq!(trigger.condition, TriggerCondition::AtMost(80_000));
    assert_eq!(trigger.path, ["lap_ms", "monza"]);
    assert_eq!(schema.get_keyspaces()[trigger.keyspace_index as usize].name, "players");
}

#[test]
fn formatted_schema_parses_to_same_schema() {
    let quoted = "[keyspaces.'a.b']\ntype = 'map(set)'\ntriggers.'c.d' = { contains = \"\\\"'\\n\", at = [\"é\\n\"] }";
    for text in [get_documented_file(), quoted, ""] {
        let schema = parse_schema(text).unwrap();
        assert_eq!(parse_schema(&schema.format_toml()), Ok(schema));
    }
}

#[test]
fn accepts_byte_order_mark_and_crlf() {
    assert_eq!(parse_schema(&format!("\u{feff}{}", WINS.replace('\n', "\r\n"))).unwrap(), parse_schema(WINS).unwrap());
}

#[test]
fn keeps_indexes_when_definitions_are_added_or_retired() {
    let mut schema = parse_schema(WINS).unwrap();
    schema.apply_change(&SchemaChange::RetireKeyspace { keyspace: "wins".into() }).unwrap();
    apply_file(&mut schema, &WINS.replace("wins", "assists").replace("prize", "bonus"), None);
    assert_eq!([b"wins".as_slice(), b"assists"].map(|name| schema.find_keyspace(name).unwrap().index), [0, 1]);
    assert_eq!(["prize", "bonus"].map(|name| schema.find_group(name, "payer").unwrap().index), [0, 1]);
    assert_rejected(&schema, WINS, "\"wins\" is retired");
    assert_rejected(&schema, &WINS.replace("wins", "other"), "already belongs to keyspace \"wins\"");
}

#[test]
fn equivalent_definition_needs_no_change() {
    let text = WINS.replace("'tally(100)'", "'tally( 100 )'\nsealable = false");
    assert_eq!(parse_schema(WINS).unwrap().plan_changes(&text, &[], None), Ok(Vec::new()));
}

#[test]
fn group_on_existing_keyspace_requires_backfill_choice() {
    let text = WINS.replace("'payer'", "'payer', 'audit'");
    for (backfill, expected) in [(true, vec![]), (false, vec![("prize".to_owned(), "audit".to_owned())])] {
        let mut schema = parse_schema(WINS).unwrap();
        assert_rejected(&schema, &text, "backfill");
        assert_rejected(&schema, &WINS.replace("prize", "bonus"), "backfill");
        apply_file(&mut schema, &text, Some(backfill));
        assert_eq!(schema.list_inactive_groups(), expected);
        schema.apply_change(&SchemaChange::ActivateGroup { trigger: "prize".into(), group: "audit".into() }).unwrap();
        assert_eq!(schema.list_inactive_groups(), []);
    }
}

#[test]
fn repeated_file_cannot_change_the_backfill_choice() {
    let [second_text, third_text] =
        ["'payer', 'audit'", "'payer', 'audit', 'mail'"].map(|x| WINS.replace("'payer'", x));
    for backfill in [true, false] {
        let mut schema = parse_schema(WINS).unwrap();
        assert_eq!(schema.plan_changes(WINS, &[], Some(backfill)), Ok(Vec::new()));
        apply_file(&mut schema, &second_text, Some(backfill));
        assert_eq!(schema.plan_changes(&third_text, &[], Some(!backfill)).is_ok(), backfill);
        schema.apply_change(&SchemaChange::ActivateGroup { trigger: "prize".into(), group: "audit".into() }).unwrap();
        let error = schema.plan_changes(&second_text, &[], Some(!backfill)).unwrap_err().to_string();
        assert!(error.contains(if backfill { "added with backfill" } else { "added without backfill" }), "{error}");
        apply_file(&mut schema, &third_text, Some(!backfill));
        assert_eq!(schema.plan_changes(&third_text, &[], Some(!backfill)), Ok(Vec::new()));
    }
}

#[test]
fn retired_definitions_do_not_count_toward_the_limit() {
    let groups: Vec<String> = (0..64).map(|index| format!("group{index}")).collect();
    let format_schema = |keyspace: &str| {
        let triggers = (0..Schema::DEFINITION_LIMIT / groups.len())
            .map(|index| format!("triggers.{keyspace}{index} = {{ at_least = 1, groups = {groups:?} }}\n"));
        format!("[keyspaces.{keyspace}]\ntype = 'tally'\n{}", triggers.collect::<String>())
    };
    let mut schema = parse_schema(&format_schema("monday")).unwrap();
    assert_rejected(&schema, &format_schema("tuesday"), "at most 4096 groups");
    schema.apply_change(&SchemaChange::RetireKeyspace { keyspace: "monday".into() }).unwrap();
    apply_file(&mut schema, &format_schema("tuesday"), None);
}

#[test]
fn rejects_changed_definition() {
    let schema = parse_schema(WINS).unwrap();
    assert_rejected(&schema, &WINS.replace("(100)", "(200)"), "cannot change to type = \"tally(200)\"");
    assert_rejected(&schema, &format!("{WINS}sealable = true"), "cannot change to sealable = true");
    assert_rejected(&schema, &WINS.replace("= 100", "= 50"), "at_least = 100, which cannot change to at_least = 50");
}

#[test]
fn change_that_lost_race_leaves_schema_unchanged() {
    let mut schema = parse_schema(WINS).unwrap();
    for change in Schema::default().plan_changes(&WINS.replace("tally(100)", "counter"), &[], None).unwrap() {
        assert!(schema.apply_change(&change).is_err(), "{change:?}");
    }
    assert_eq!(Ok(schema), parse_schema(WINS));
}

#[test]
fn rejects_invalid_file_with_cause() {
    for (text, expected) in [
        ("[keyspace.a]", "unknown field `keyspace`"),
        ("[keyspaces.a]", "missing field `type`"),
        ("[keyspaces.'$catalog']\ntype = 'max'", "reserved"),
        ("[keyspaces.'a:b']\ntype = 'max'", "contains ':'"),
        ("[keyspaces.'']\ntype = 'max'", "expected 1 to 64"),
    ] {
        assert_rejected(&Schema::default(), text, expected);
    }
    for (lattice_type, setting, expected) in [
        ("sum", "", "has an invalid type: expected counter"),
        ("max", "sealed = true", "unknown field `sealed`"),
        ("max", "home_region = 'us'", "home_region \"us\" is not a region"),
        ("slots(2)", "sealable = false", "always seal when full"),
        ("min", "progress_cap = 5", "progress_cap does not apply"),
        ("counter", "progress_cap = 0", "progress_cap is 0"),
        ("tally(4)", "progress_cap = 5", "above the cap"),
        ("tally(4)", "triggers.t = { at_least = 5 }", "above the cap 4"),
        ("counter", "triggers.t = { at_least = 0 }", "before its first update"),
        ("max", "triggers.t = { at_most = 5 }", "use at_least"),
        ("max", "triggers.t = { groups = ['g'] }", "0 conditions"),
        ("set", "triggers.t = { at_least = 1, contains = 'a' }", "2 conditions"),
        ("max", "triggers.t = { at_least = 1, group = 'g' }", "unknown field `group`"),
        ("max", "triggers.t = { at_least = 1, groups = ['g', 'g'] }", "listed twice"),
        ("max", "triggers.t = { at_least = 1, groups = ['g h'] }", "invalid group name"),
        ("max", "triggers.t = { outcome = 'sealed' }", "requires sealable = true"),
        ("max", "sealable = true\ntriggers.t = { outcome = 'conflict' }", "requires type slots(n)"),
        ("slots(2)", "triggers.t = { outcome = 'sealed', at = ['a'] }", "sealed as a whole"),
        ("record(a: max)", "triggers.t = { at_least = 1, at = ['b'] }", "\"b\" is not a field"),
    ] {
        assert_rejected(&Schema::default(), &format!("[keyspaces.a]\ntype = '{lattice_type}'\n{setting}"), expected);
    }
}

#[test]
fn inactive_group_prevents_the_plan_of_a_move_but_not_its_replay() {
    let source_text = "keyspaces.wins = { type = 'tally', triggers.prize = { at_least = 1, groups = ['payer'] } }";
    let mut schema = Schema::parse(source_text, &[]).unwrap();
    let plan_move = |schema: &Schema| schema.plan_move("wins", "moved", "keyspaces.moved.type = 'tally'", &[]);
    let change = plan_move(&schema).unwrap().remove(0);
    let addition = SchemaChange::AddGroup { trigger: "prize".into(), group: "mailer".into(), is_active: false };
    schema.apply_change(&addition).unwrap();
    assert!(plan_move(&schema).unwrap_err().to_string().contains("is not active yet"));
    schema.apply_change(&change).unwrap();
}

#[test]
fn existing_race_without_a_group_still_loads_and_can_be_applied_again() {
    let text = "keyspaces.wins = { type = 'tally', triggers.race = { at_least = 1, first = 3 } }";
    let mut schema = Schema::default();
    Schema::plan_genesis(text, false).unwrap().iter().for_each(|change| schema.apply_change(change).unwrap());
    assert_eq!(schema.find_trigger("race").unwrap().winner_count, Some(3));
    assert_eq!(schema.plan_changes(text, &[], None), Ok(Vec::new()));
}

#[test]
fn rejects_invalid_or_changed_tournament_settings() {
    let existing = "[keyspaces]\nrounds.type = 'slots(2)'\n\
        wins = { type = 'map(tally)', max_amount = 1, triggers.race = { at_least = 1, first = 3 } }";
    let schema = parse_schema(existing).unwrap();
    assert_eq!(parse_schema(&schema.format_toml()).as_ref(), Ok(&schema));
    for (table, expected) in [
        ("new = { type = 'max', requires_seal = true }", "requires_seal does not apply to type max"),
        ("new = { type = 'slots(65536)', requires_seal = true }", "with n below 65536"),
        ("new = { type = 'counter', max_amount = 1 }", "max_amount does not apply to type counter"),
        ("new = { type = 'tally', max_amount = 0 }", "max_amount is 0"),
        ("new = { type = 'tally', triggers.t = { at_least = 1, first = 0 } }", "first"),
        ("new = { type = 'tally', triggers.t = { at_least = 1, first = 1_000_001 } }", "first"),
        ("new = { type = 'tally', triggers.t = { at_least = 1, first = 1 } }", "groups is empty"),
        ("new = { type = 'slots(2)', triggers.t = { outcome = 'decided', first = 1 } }", "first"),
        ("new = { type = 'slots(2)', triggers.t = { disputed = false } }", "disputed"),
        ("new = { type = 'set', triggers.t = { disputed = true } }", "slots"),
        ("rounds = { type = 'slots(2)', requires_seal = true }", "no requires_seal setting"),
        ("wins = { type = 'map(tally)', max_amount = 2 }", "max_amount = 1"),
        ("wins = { type = 'map(tally)' }", "no max_amount setting"),
        ("wins = { type = 'map(tally)', max_amount = 1, triggers.race = { at_least = 1, first = 4 } }", "first = 3"),
    ] {
        assert_rejected(&schema, &format!("keyspaces.{table}"), expected);
    }
}

#[test]
fn adds_progress_settings_once_and_only_where_no_path_has_a_top() {
    let format_table = |settings: &str| format!("keyspaces.board = {{ type = {settings} }}");
    let extend_keyspace = |current: &str, requested: &str| {
        let mut schema = Schema::parse(&format_table(current), &[]).unwrap();
        for change in schema.plan_changes(&format_table(requested), &[], None).map_err(|error| error.to_string())? {
            schema.apply_change(&change).unwrap();
        }
        Ok::<_, String>(schema)
    };
    let standings = "'map(max)', progress_cap = 9, progress_top = 3";
    for current in ["'map(max)'", "'map(max)', progress_cap = 9", standings] {
        let schema = extend_keyspace(current, standings).unwrap();
        let keyspace = &schema.get_keyspaces()[0];
        assert_eq!((keyspace.progress_cap, keyspace.progress_top), (Some(9), Some(3)));
        assert_eq!(Schema::parse_formatted(&schema.format_toml()).unwrap(), schema);
    }
    for (current, requested, expected) in [
        (standings, "'map(max)', progress_cap = 8, progress_top = 3", "progress_cap = 9, which cannot change"),
        (standings, "'map(max)', progress_cap = 9, progress_top = 4", "progress_top = 3, which cannot change"),
        (standings, "'map(max)', progress_cap = 9", "cannot change to no progress_top"),
        ("'map(max)'", "'map(counter)', progress_cap = 9", "cannot change to type"),
        ("'map(tally(20))'", "'map(tally(20))', progress_cap = 9", "already uses a tally's cap"),
        ("'map(max)'", "'map(max)', progress_top = 3", "requires progress_cap"),
        ("'map(max)'", "'map(max)', progress_cap = 9, progress_top = 0", "expected 1 to 10000"),
        ("'map(max)'", "'map(max)', progress_cap = 9, progress_top = 10001", "expected 1 to 10000"),
        ("'map(min)'", "'map(min)', progress_cap = 9, progress_top = 3", "expected a map of max, counter or tally"),
        ("'max'", "'max', progress_cap = 9, progress_top = 3", "expected a map of max, counter or tally"),
    ] {
        let error = extend_keyspace(current, requested).unwrap_err();
        assert!(error.contains(expected), "{requested}: {error}");
    }
}

#[test]
fn errors_have_the_position_that_an_editor_shows() {
    for (text, expected) in [
        ("[keyspaces.a]\ntype = 'map(sum)'", "line 2, column 13:"),
        ("[keyspaces.a]\ntype = \"m\\u0061p(\\tsum)\"", "line 2, column 20:"),
        ("[keyspaces.a]\r\ntype = '''\r\nrecord(\r\n  a: max,\r\n  b: sum)'''", "line 5, column 6:"),
        ("[keyspaces.a]\ntype = \"\"\"map(\\\n\n   sum)\"\"\"", "line 4, column 4:"),
        ("[keyspaces.a]\ntype = 'map(max'", "line 2, column 16:"),
        ("\u{feff}keyspaces.a.type = 7", "line 1, column 20:"),
        ("[keyspaces.a]\nhome_region = 'éé' é", "line 2, column 20:"),
    ] {
        let message = Schema::parse_formatted(text).unwrap_err().to_string();
        assert!(message.contains(expected), "{text:?}: {message}");
    }
}

#[test]
fn formatted_schema_is_readable_beyond_the_limits_of_a_file_and_a_type() {
    let fields = Vec::from_iter((0..64).map(|index| format!("{index:f>58}:max"))).join(",");
    let mut schema = Schema::default();
    for index in 0..300 {
        let text = format!("keyspaces.k{index:03}.type = 'record({fields})'");
        schema.plan_changes(&text, &[], None).unwrap().iter().for_each(|change| schema.apply_change(change).unwrap());
    }
    let text = schema.format_toml();
    assert_eq!(Schema::parse_formatted(&text).unwrap(), schema);
    assert!(Schema::parse(&text, &[]).unwrap_err().to_string().contains("expected at most 1048576"));
}
