//! The file formats of `import` and `export`, and the rejection of bad files and backups.

mod common;

use std::fs;
use std::io::Write;
use std::process::{Command, Stdio};

use common::{BINARY, RespConnection, WAIT_MS, assert_contains, run_against_cluster, run_latchdb};
use latchdb_cluster::{ClusterOptions, TestCluster, WAIT_TIMEOUT, wait_until};

const SCHEMA: &str = r#"
[keyspaces]
wins = { type = "tally", triggers.prize = { at_least = 100, groups = ["payer"] } }
badges = { type = "set", triggers.collector = { at_least = 3, groups = ["payer"] } }
friends = { type = "set" }
rounds = { type = "slots(2)" }
leaders = { type = "top(2)" }
seasons = { type = "map(record(best: max, fastest: min))", sealable = true }
shots = { type = "counter", home_region = "eu" }
"#;

/// Sorted, in the exact form of an export.
const ROWS: &str = r#"{"key":"ZnJpZW5kczphZGE=","member":"/wA=","state":"open","encoding":"base64"}
{"key":"friends:ada","member":"=HYPERLINK(\"x\"),\n;é","state":"open"}
{"key":"leaders:may","member":"ada","value":"-5","state":"open"}
{"key":"rounds:1","index":0,"value":"+ada","state":"final"}
{"key":"rounds:1","index":1,"value":"'@bob","state":"final"}
{"key":"rounds:2","index":1,"value":"a","state":"open"}
{"key":"seasons:1","path":["ada","best"],"value":"9223372036854775807","state":"open"}
{"key":"seasons:1","path":["ada","fastest"],"value":"-3","state":"open"}
"#;

async fn start_cluster() -> TestCluster {
    TestCluster::start(BINARY, &ClusterOptions::new(&["eu"], SCHEMA)).await
}

fn import_file(cluster: &TestCluster, arguments: &str, content: impl AsRef<[u8]>) -> Result<String, String> {
    fs::write(cluster.get_directory().join(arguments.split(' ').next().unwrap()), content).unwrap();
    run_against_cluster(cluster, &format!("import {arguments}"))
}

fn export_sorted_rows(cluster: &TestCluster) -> String {
    let mut rows: Vec<_> =
        run_against_cluster(cluster, "export").unwrap().lines().map(|line| format!("{line}\n")).collect();
    rows.sort();
    rows.concat()
}

async fn wait_for_round(cluster: &TestCluster) {
    let connection = RespConnection::open(cluster, "eu-1").await;
    assert_eq!(
        connection.run_command::<Vec<String>>(&format!("FINAL rounds:1 WAIT {WAIT_MS}")).await,
        ["+ada", "'@bob"]
    );
}

#[tokio::test]
async fn round_trips_every_type_through_both_formats() {
    let source = start_cluster().await;
    for _ in 0..2 {
        assert_eq!(import_file(&source, "rows.jsonl", ROWS).unwrap(), "Imported 8 rows.\n");
        wait_for_round(&source).await;
        assert_eq!(export_sorted_rows(&source), ROWS);
    }
    let csv = run_against_cluster(&source, "export --format csv").unwrap();
    assert_contains(&csv, r#""friends:ada","","'=HYPERLINK(""x""),"#);
    assert_contains(&csv, r#""rounds:1","","",0,"'+ada","final","","""#);
    assert_contains(&csv, r#""leaders:may","","ada","",-5,"open","","""#);

    let copy = source.start_sibling(BINARY, &ClusterOptions::new(&["eu"], SCHEMA)).await;
    import_file(&copy, "rows.csv", csv).unwrap();
    wait_for_round(&copy).await;
    assert_eq!(export_sorted_rows(&copy), ROWS);

    let late_rows = "key,index,value\nrounds:1,0,eve\nrounds:2,0,b\n";
    let error = import_file(&copy, "late.csv", late_rows).unwrap_err();
    assert_contains(&error, "line 2: SEALED");
    assert_contains(&error, "1 of 2 rows were rejected");
}

/// Each type, with updates that reach its top or its extreme values. The key is left out.
const TYPES: [(&str, &[&[&str]]); 9] = [
    ("max", &[&["MAX", "-9223372036854775808"]]),
    ("min", &[&["MIN", "9223372036854775807"]]),
    ("tally", &[&["TALLY", "a", "9223372036854775807"], &["TALLY", "b"]]),
    ("tally(2)", &[&["TALLY", "a", "3"]]),
    ("set", &[&["SADD", ""], &["SADD", " a"], &["SADD", "'"], &["SADD", "="], &["SADD", "\0\x1a\u{fffd}"]]),
    ("top(2)", &[&["SCORE", "", "1"], &["SCORE", "a\n", "1"]]),
    ("map(set)", &[&["SADD", "", "AT", ""], &["SADD", "a", "AT", " "]]),
    ("map(tally(2))", &[&["TALLY", "a", "2", "AT", "x"]]),
    ("record(a: max, b: tally)", &[&["TALLY", "a", "AT", "b"]]),
];

#[tokio::test]
async fn imports_its_export_of_every_type_but_tallies_in_every_state() {
    let define_keyspace =
        |(index, (lattice_type, _))| format!("k{index} = {{ type = '{lattice_type}', sealable = true }}\n");
    let keyspaces: String = TYPES.into_iter().enumerate().map(define_keyspace).collect();
    let options = ClusterOptions::new(&["eu"], &format!("[keyspaces]\nrounds = {{ type = 'slots(2)' }}\n{keyspaces}"));
    let source = TestCluster::start(BINARY, &options).await;
    let mut commands = redis::pipe();
    for (index, (_, updates)) in TYPES.into_iter().enumerate() {
        for (name, update) in ["open ", "sealed"].into_iter().flat_map(|name| updates.iter().map(move |x| (name, x))) {
            let key = format!("k{index}:{name}");
            commands.cmd(update[0]).arg(key).arg(&update[1..]);
        }
        commands.cmd("SEAL").arg(format!("k{index}:sealed")).cmd("SEAL").arg(format!("k{index}:empty"));
        commands.cmd("SEAL").arg([format!("k{index}:").as_bytes(), b"\xff"].concat());
    }
    let client = redis::Client::open(format!("redis://{}", source.find_replica("eu-1").unwrap().resp_address)).unwrap();
    commands.exec(&mut client.get_connection().unwrap()).unwrap();
    let slots = [("open", 0, ""), ("sealed", 0, ""), ("sealed", 1, " "), ("conflict", 0, "a"), ("conflict", 1, "b")];
    let rows = slots.into_iter().chain([("conflict", 1, "c")]);
    let rows =
        rows.map(|(name, index, value)| format!(r#"{{"key":"rounds:{name}","index":{index},"value":"{value}"}}"#));
    import_file(&source, "rounds.jsonl --literal=", Vec::from_iter(rows).join("\n")).unwrap();
    wait_until_final(&source).await;
    let exported = export_sorted_rows(&source);
    assert_contains(&exported, r#"{"key":"k4:empty","state":"final"}"#);
    assert_contains(&exported, r#""value":"c","state":"conflict""#);

    // An import seals nothing, so a key that was sealed without a value stays absent.
    let has_value = |row: &&str| (row.contains("\"value\"") || row.contains("\"member\"")) && !row.contains("\"0\"");
    let reopen_row = |row: &str| if row.contains("rounds:") { row.to_owned() } else { row.replace("final", "open") };
    // The keyspaces with a tally, and the base64 of their prefixes.
    let tally_prefixes = ["k2:", "k3:", "k7:", "k8:", "azI6", "azM6", "azc6", "azg6"];
    let has_no_tally = |row: &&str| !tally_prefixes.iter().any(|prefix| row.contains(prefix));
    let expected: Vec<_> = exported.lines().filter(has_no_tally).filter(has_value).map(reopen_row).collect();
    for format in ["jsonl", "csv"] {
        let content = run_against_cluster(&source, &format!("export --format {format}")).unwrap();
        let copy = source.start_sibling(BINARY, &options).await;
        let error = import_file(&copy, &format!("rows.{format} --event-id copy"), &content).unwrap_err();
        assert_contains(&error, "a redelivered event would count twice");
        assert_eq!(export_sorted_rows(&copy), "");
        let content = Vec::from_iter(content.lines().filter(has_no_tally)).join("\n") + "\n";
        let output = import_file(&copy, &format!("rows.{format}"), content).unwrap();
        assert_contains(&output, "Skipped 10 rows of keys without a value");
        wait_until_final(&copy).await;
        assert_eq!(Vec::from_iter(export_sorted_rows(&copy).lines()), expected, "{format}");
    }
}

async fn wait_until_final(cluster: &TestCluster) {
    wait_until("every closed key is final", async || {
        let status = cluster.wait_until_converged(WAIT_TIMEOUT).await.unwrap();
        (status.closed_key_count == 0).then_some(()).ok_or(status.closed_key_count)
    })
    .await
}

#[tokio::test]
async fn keeps_a_conflict_whose_rows_are_in_different_batches() {
    let cluster = start_cluster().await;
    let other_rows: String = (0..5_000).map(|index| format!("rounds:other{index},0,a\n")).collect();
    let content = format!("key,index,value\nrounds:1,0,ada\nrounds:1,1,bob\n{other_rows}rounds:1,1,eve\n");
    assert_eq!(import_file(&cluster, "rounds.csv", content).unwrap(), "Imported 5003 rows.\n");
    let connection = RespConnection::open(&cluster, "eu-1").await;
    assert_eq!(connection.get_error_code(&format!("FINAL rounds:1 WAIT {WAIT_MS}")).await.unwrap(), "CONFLICT");
}

#[tokio::test]
async fn rejects_tsv_cells_on_which_databases_and_spreadsheets_disagree() {
    let cluster = start_cluster().await;
    let arguments = "friends.tsv --template key=friends:all";
    for (content, expected) in [
        ("member\tvalue\nada\\\\eu\t\n", "has a backslash"),
        ("member\nada\\tbob\n", "has a backslash"),
        ("member\tvalue\n\"Ace\"\t\n", "is enclosed in quotes"),
        ("member\tvalue\n\\N\t\n", "marks a missing value"),
    ] {
        assert_contains(&import_file(&cluster, arguments, content).unwrap_err(), expected);
    }
    for content in ["member\tvalue\n\"\"\"Ace\"\"\"\t\n", "\"member\"\t\"value\"\n\"ada\\eu\"\t\n"] {
        import_file(&cluster, arguments, content).unwrap();
    }
    let expected = r#"{"key":"friends:all","member":"\"Ace\"","state":"open"}
{"key":"friends:all","member":"ada\\eu","state":"open"}
"#;
    assert_eq!(export_sorted_rows(&cluster), expected);
}

#[tokio::test]
async fn takes_double_braces_for_a_hash_tag_unless_they_name_a_column() {
    let cluster = start_cluster().await;
    let import_friends = |key: &str| {
        let arguments = format!("friends.csv --keyspace friends --template key={key} --ignore-others");
        import_file(&cluster, &arguments, "cup,player,member\noslo,ada,bob\n")
    };
    assert_contains(&import_friends("{{cup}}:{player}").unwrap_err(), "write the column as {cup}, or as {{{cup}}}");
    import_friends("{{all}}:{player}").unwrap();
    import_friends("{{{cup}}}:{player}").unwrap();
    let expected = r#"{"key":"friends:{all}:ada","member":"bob","state":"open"}
{"key":"friends:{oslo}:ada","member":"bob","state":"open"}
"#;
    assert_eq!(export_sorted_rows(&cluster), expected);
}

#[tokio::test]
async fn reads_csv_as_spreadsheets_save_it() {
    let cluster = start_cluster().await;
    let utf16: Vec<u8> = "\u{feff}key\tvalue\r\nzoë\t3\r\n".encode_utf16().flat_map(u16::to_le_bytes).collect();
    for content in [&utf16[..], "\u{feff}Value ; Key\r\n120;ada\r\n;\r\n".as_bytes(), b"key;value\rada;5\r"] {
        import_file(&cluster, "wins.csv --keyspace wins --event-id redis --deliver-events", content).unwrap();
    }
    let expected = r#"{"key":"wins:ada","value":"120","state":"open","tally_total":"120"}
{"key":"wins:zoë","value":"3","state":"open","tally_total":"3"}
"#;
    assert_eq!(export_sorted_rows(&cluster), expected);
    assert_eq!(
        RespConnection::open(&cluster, "eu-1").await.read_feed("prize", "payer", WAIT_MS).await[0].0,
        "wins:ada"
    );
}

const MATCHES: &str = "\
,Cup,Match,Winner,\"Score; sets\",Aces,State
0,oslo,1,ada,6-4,3,open
1,oslo,2,ada,6-0,5,open
1,oslo,2,ada,6-0,5,open
2,bergen,1,zoë,7-5,2,open
";
const WIN_OPTIONS: &str = "--keyspace wins --map key=winner --template event_id={cup}/{MATCH} --template value=1 \
    --ignore state --ignore-others --deliver-events";

#[tokio::test]
async fn maps_the_columns_of_another_system() {
    let cluster = start_cluster().await;
    let output = import_file(&cluster, &format!("matches.csv {WIN_OPTIONS}"), MATCHES.repeat(2)).unwrap();
    assert_contains(&output, "5 rows repeat the key and event ID");
    let arguments = "matches.jsonl --template key=seasons:1 --template path={player} --template path=best --map \
        value=aces --ignore odds";
    import_file(&cluster, arguments, r#"{"Player":"ada","aces":5,"odds":[1.5]}"#).unwrap();
    let expected = r#"{"key":"seasons:1","path":["ada","best"],"value":"5","state":"open"}
{"key":"wins:ada","value":"2","state":"open","tally_total":"2"}
{"key":"wins:zoë","value":"1","state":"open","tally_total":"1"}
"#;
    assert_eq!(export_sorted_rows(&cluster), expected);
}

#[tokio::test]
async fn writes_nothing_under_a_mapping_that_does_not_fit() {
    let cluster = start_cluster().await;
    let leader_options = "--template key=leaders:1 --map member=winner --map value=aces --ignore state --ignore-others";
    for (options, row, expected) in [
        (WIN_OPTIONS, "3,,1,bob,6-0,1,open", "line 6: cup is missing, and the template of event_id needs it"),
        (WIN_OPTIONS, "3,oslo,3,Smith, Bob,6-0,1,open", "line 6: cell 8 is \"open\""),
        (WIN_OPTIONS, "3,oslo ,3,bob,6-0,1,open", "line 6: cup \"oslo \" starts or ends with white space"),
        (WIN_OPTIONS, "winner,cup,match,loser", "line 6 is a second header"),
        (leader_options, ",,,Total,,15,", "line 6: winner \"Total\" looks like a row of totals"),
        ("--map key=loser", "", "has no column \"loser\", only [\"\", \"cup\""),
        ("--map key=winner", "", "has the column \"cup\", which gives no field"),
        ("--map winner=key", "", "the field is \"winner\""),
        ("--map key=winner --template key={cup}", "", "give the field key twice"),
        ("--template event_id=match", "", "only one row of each tally would count"),
    ] {
        let error = import_file(&cluster, &format!("matches.csv {options}"), format!("{MATCHES}{row}")).unwrap_err();
        assert_contains(&error, expected);
    }
    for (row, expected) in [
        (r#"{"key":"wins:ada","value":"1","state":"open"}"#, "an export lacks event IDs"),
        (r#"{"key":"wins:ada","value":1,"value":2}"#, "line 1 has the column \"value\" twice"),
        (r#"{"key":"wins:zoë" "value":1}"#, "line 1: expected `,` or `}` at column 19"),
    ] {
        let error = import_file(&cluster, "rows.jsonl --ignore state --event-id a --deliver-events", row).unwrap_err();
        assert_contains(&error, expected);
    }
    assert_eq!(cluster.wait_until_converged(WAIT_TIMEOUT).await.unwrap().key_count, 0);
}

#[tokio::test]
async fn reads_both_formats_from_a_pipe() {
    let cluster = start_cluster().await;
    let address = cluster.find_replica("eu-1").unwrap().resp_address.to_string();
    for (path, content) in [("-", "key;member\nfriends:a;b\n"), ("/dev/stdin", r#"{"key":"friends:a","member":"c"}"#)] {
        let arguments = ["import", path, "--address", &address];
        let mut child = Command::new(BINARY).args(arguments).stdin(Stdio::piped()).spawn().unwrap();
        child.stdin.take().unwrap().write_all(content.as_bytes()).unwrap();
        assert!(child.wait().unwrap().success());
    }
    assert_eq!(export_sorted_rows(&cluster).lines().count(), 2);
}

#[tokio::test]
async fn repeats_an_import_after_its_keys_are_sealed() {
    let schema = r#"
        [keyspaces]
        wins = { type = "tally", sealable = true }
        leaders = { type = "top(1)", sealable = true }
        rounds = { type = "slots(1)" }
    "#;
    let cluster = TestCluster::start(BINARY, &ClusterOptions::new(&["eu"], schema)).await;
    let content = "key,member,index,value,event_id\nwins:a,,,1,m1\nleaders:1,a,,5,\nleaders:1,b,,9,\n\
        rounds:1,,0,a,\nrounds:2,,0,a,\nrounds:2,,0,b,\nrounds:2,,0,c,\n";
    import_file(&cluster, "rows.csv", content).unwrap();
    let connection = RespConnection::open(&cluster, "eu-1").await;
    for key in ["wins:a", "leaders:1"] {
        connection.retry_update(&format!("SEAL {key}")).await;
    }
    wait_until_final(&cluster).await;
    assert_eq!(import_file(&cluster, "rows.csv", content).unwrap(), "Imported 7 rows.\n");
    let error = import_file(&cluster, "rows.csv", format!("{content}wins:a,,,1,m2\n")).unwrap_err();
    assert_contains(&error, "1 of 8 rows were rejected");
}

#[tokio::test]
async fn repeated_import_keeps_the_events_of_a_keyspace_seal() {
    let schema = "keyspaces.wins = { type = 'tally', sealable = true, triggers.over = { outcome = 'sealed', groups = ['payer'] } }";
    let cluster = TestCluster::start(BINARY, &ClusterOptions::new(&["eu"], schema)).await;
    let import_wins =
        || import_file(&cluster, "wins.csv --event-id redis --acknowledge-events", "key,value\nwins:ada,5\n");
    import_wins().unwrap();
    run_against_cluster(&cluster, "schema seal wins --yes").unwrap();
    import_wins().unwrap();
    assert_eq!(RespConnection::open(&cluster, "eu-1").await.read_feed("over", "payer", WAIT_MS).await.len(), 1);
}

#[tokio::test]
async fn takes_no_total_row_or_repeated_header_as_key() {
    let cluster = start_cluster().await;
    let arguments = "wins.csv --keyspace wins --event-id redis --deliver-events";
    for label in ["Total", "TOTAL:", "Grand Total", "ada Total", "Summe"] {
        let error = import_file(&cluster, arguments, format!("key,value\nada,1\n{label},1\n")).unwrap_err();
        assert_contains(&error, &format!("line 3: key {label:?} looks like a row of totals"));
    }
    let arguments = "friends.csv --keyspace friends";
    let error = import_file(&cluster, arguments, "key,member\nada,bob\nmember,key\nada,eve\n").unwrap_err();
    assert_contains(&error, "line 3 is a second header with other columns");
    assert_contains(&import_file(&cluster, arguments, "member\nbob\n").unwrap_err(), "has no column \"key\"");

    let list_arguments = "friends.csv --template key=friends:all --map member=player";
    let error = import_file(&cluster, list_arguments, "player\nada\nPlayer\n").unwrap_err();
    assert_contains(&error, "line 3 is \"Player\", which can be a value or a second header");

    let output = import_file(&cluster, arguments, "key,member\ntotally,total\n\u{feff}Key,Member\nkey,bob\n").unwrap();
    assert_contains(&output, "Skipped 1 lines that repeat the header");
    import_file(&cluster, "friends.csv", "key,member\nfriends:Grand Total,ada\n").unwrap();
    import_file(&cluster, "friends.jsonl --keyspace friends", r#"{"key":"Total","member":"ada"}"#).unwrap();
    let expected = r#"{"key":"friends:Grand Total","member":"ada","state":"open"}
{"key":"friends:Total","member":"ada","state":"open"}
{"key":"friends:key","member":"bob","state":"open"}
{"key":"friends:totally","member":"total","state":"open"}
"#;
    assert_eq!(export_sorted_rows(&cluster), expected);
}

#[tokio::test]
async fn rejects_invalid_utf16_in_both_formats() {
    let cluster = start_cluster().await;
    for (name, prefix, suffix) in [
        ("rows.csv", "key,member\nfriends:a,b", "\n"),
        ("rows.jsonl", "\n{\"key\":\"friends:a\",\"member\":\"b", "\"}"),
    ] {
        let units = [0xfeff].into_iter().chain(prefix.encode_utf16()).chain([0xd83d]).chain(suffix.encode_utf16());
        let error = import_file(&cluster, name, Vec::from_iter(units.flat_map(u16::to_le_bytes))).unwrap_err();
        assert_contains(&error, "line 2");
        assert_contains(&error, "U+FFFD");
    }
}

#[tokio::test]
async fn recognizes_an_export_whose_state_is_ignored_or_deleted() {
    let cluster = start_cluster().await;
    let connection = RespConnection::open(&cluster, "eu-1").await;
    connection.retry_update("TALLY wins:ada match 50").await;
    let csv = run_against_cluster(&cluster, "export --format csv").unwrap();
    assert_contains(&csv, r#""wins:ada","","","","","open","",50"#);
    for options in ["", " --ignore-others", " --map value=tally_total"] {
        let arguments = format!("wins.csv --event-id copy --deliver-events{options}");
        let error = import_file(&cluster, &arguments, "key,tally_total\nwins:bob,50\n").unwrap_err();
        assert_contains(&error, "a redelivered event would count twice");
    }
    let rows = "key,index,value,state\nrounds:1,0,a,conflict\nrounds:1,0,b,conflict\nrounds:1,1,c,conflict\n\
        rounds:1,0,d,ruling\n";
    import_file(&cluster, "rounds.csv --ignore state", rows).unwrap();
    assert_eq!(connection.run_command::<Vec<String>>(&format!("OUTCOME rounds:1 WAIT {WAIT_MS}")).await, ["d", "c"]);
}

#[tokio::test]
async fn acknowledges_exactly_the_events_that_the_rows_of_a_key_fire_together() {
    let schema = r#"
        [keyspaces.badges]
        type = "set"
        triggers.collector = { at_least = 3, groups = ["payer", "mailer"] }
        [keyspaces.rounds]
        type = "slots(2)"
        triggers.sealed = { outcome = "sealed", groups = ["payer"] }
        triggers.conflict = { outcome = "conflict", groups = ["payer"] }
    "#;
    let cluster = TestCluster::start(BINARY, &ClusterOptions::new(&["eu"], schema)).await;
    let connection = RespConnection::open(&cluster, "eu-1").await;
    for update in ["SADD badges:lifted z", "SADD badges:paid y", "SADD badges:paid z", "FILL rounds:lifted 1 b"] {
        connection.retry_update(update).await;
    }
    // The first row of `badges:paid` fires its event, and its other rows are in a later request.
    let other_rows: String = (0..5_000).map(|index| format!("badges:other{index},a,,\n")).collect();
    let content = format!(
        "key,member,index,value\nbadges:paid,a,,\nbadges:lifted,a,,\nrounds:paid,,0,a\nrounds:lifted,,0,a\n\
         rounds:disputed,,0,a\nrounds:disputed,,1,a\n{other_rows}badges:paid,b,,\nbadges:paid,c,,\nbadges:lifted,b,,\n\
         badges:lifted,b,,\nrounds:paid,,1,b\nrounds:disputed,,1,b\n"
    );
    for _ in 0..2 {
        assert_eq!(import_file(&cluster, "rows.csv --acknowledge-events", &content).unwrap(), "Imported 5012 rows.\n");
        wait_until_final(&cluster).await;
        for (trigger, group, expected) in [
            ("collector", "payer", &["badges:lifted"][..]),
            ("collector", "mailer", &["badges:lifted"]),
            ("sealed", "payer", &["rounds:lifted"]),
            ("conflict", "payer", &[]),
        ] {
            let events = connection.read_feed(trigger, group, 0).await;
            assert_eq!(Vec::from_iter(events.iter().map(|event| event.0.as_str())), expected, "{trigger} {group}");
        }
    }
}

#[tokio::test]
async fn acknowledges_the_event_of_a_closed_key_only_if_it_contains_all_of_its_rows() {
    let schema =
        "keyspaces.rounds = { type = 'slots(2)', triggers.sealed = { outcome = 'sealed', groups = ['payer'] } }";
    let cluster = TestCluster::start(BINARY, &ClusterOptions::new(&["eu"], schema)).await;
    let connection = RespConnection::open(&cluster, "eu-1").await;
    for update in ["rounds:same 0 a", "rounds:same 1 b", "rounds:other 0 a", "rounds:other 1 b"] {
        connection.retry_update(&format!("FILL {update}")).await;
    }
    wait_until_final(&cluster).await;
    let open_rows: String = (0..5_000).map(|index| format!("rounds:open{index},0,a\n")).collect();
    let content =
        format!("key,index,value\nrounds:same,0,a\nrounds:other,0,a\n{open_rows}rounds:same,1,b\nrounds:other,1,c\n");
    let error = import_file(&cluster, "rows.csv --acknowledge-events", content).unwrap_err();
    assert_contains(&error, "1 of 5004 rows were rejected");
    let events = connection.read_feed("sealed", "payer", 0).await;
    assert_eq!(Vec::from_iter(events.into_iter().map(|event| event.0)), ["rounds:other"]);
}

#[tokio::test]
async fn writes_nothing_from_file_with_one_bad_row() {
    let cluster = start_cluster().await;
    let baseline = "bad.csv --event-id redis --acknowledge-events";
    for (arguments, row, expected) in [
        (baseline, "wins:bob,,1.5", "line 3: value is \"1.5\": expected a non-negative integer"),
        (baseline, "wins:bob,,-1", "line 3: value is \"-1\""),
        (baseline, "wins:bob,,", "line 3: value is missing"),
        (baseline, "wins:bob,,1,000", "line 3: cell 4 is \"000\""),
        (baseline, "wins:bob,x,1", "line 3: member is set"),
        (baseline, "wins:bob ,,1", "line 3: key \"wins:bob \" starts or ends with white space"),
        (baseline, "wins:bob,,1\nwins:bob,,2", "line 4: key \"wins:bob\" has an earlier row"),
        (baseline, "friends:bob,\"Ace\nfriends:cy,dan,", "line 3: cell 2 has no closing quote"),
        (baseline, "friends:bob,\"Ace\" Smith,", "line 3: cell 2 has text after its closing quote"),
        (baseline, "\r\nfriends:bob,cy,\r\nwins:bob,,-1", "line 5: value is \"-1\""),
        (baseline, "bob,,1", "expected keyspace:name"),
        (baseline, "losses:bob,,1", "no keyspace is named \"losses\""),
        (baseline, "shots:bob,,1", "use a keyspace of type tally"),
        (baseline, "seasons:1,,1", "extend path"),
        (baseline, "friends:bob,c", "line 3: the row ends with \"c\", before the column \"value\""),
        (baseline, "wins:bob,,1\0\0", "line 3: value \"1\\0\\0\" has the character U+0000"),
        (baseline, "friends:bob,c\u{1a},", "has the character U+001A"),
        (baseline, "friends:bob,'@cy,", "line 3: member \"'@cy\" starts with an apostrophe"),
        ("bad.csv --keyspace friends", "", "line 2: key \"friends:ada\" already starts with its keyspace"),
        ("bad.csv --event-id redis", "wins:bob,,1", "pass --acknowledge-events"),
        ("bad.csv --deliver-events", "wins:bob,,1", "pass --event-id"),
        ("bad.jsonl", "", "line 1: expected one JSON object per line"),
        ("bad.txt", "", "pass --format"),
    ] {
        let content = format!("key,member,value\nfriends:ada,bob,\n{row}\n");
        assert_contains(&import_file(&cluster, arguments, content).unwrap_err(), expected);
    }
    for (row, expected) in
        [("badges:ada,gold,open", "lacks acknowledgements"), (",,incomplete", "marked as incomplete")]
    {
        let content = format!("key,member,state\nfriends:ada,bob,open\n{row}\n");
        assert_contains(&import_file(&cluster, "bad.csv --deliver-events", content).unwrap_err(), expected);
    }
    let error = import_file(&cluster, "bad.csv", "key, index, value\nrounds:1, 0, ada\n").unwrap_err();
    assert_contains(&error, "line 2: value \" ada\" starts or ends with white space");
    for row in ["rounds:1,1,bob", "rounds:1,1,\"bob\""] {
        let error = import_file(&cluster, "bad.csv", format!("key,index,value\nrounds:1,0,ada\n{row}")).unwrap_err();
        assert_contains(&error, "line 3: the row has no line end");
    }
    assert_contains(&import_file(&cluster, "bad.csv", "key,wins\n").unwrap_err(), "has the column \"wins\"");
    assert_eq!(cluster.wait_until_converged(WAIT_TIMEOUT).await.unwrap().key_count, 0);
}

#[tokio::test]
async fn accepts_a_row_without_line_end_only_if_its_last_cell_gives_no_field() {
    let cluster = start_cluster().await;
    for (content, is_harmless) in [
        ("key,event_id,value\nwins:ada,a,13", false),
        ("key,value,event_id\nwins:ada,13,a", false),
        ("key,value,event_id\nwins:ada,13,", false),
        ("value,key\n13,wins:ada", false),
        ("key,member,value\nleaders:may,ada,13", false),
        ("key,member,value\nleaders:may,ada,-13", false),
        ("key,path,value\nseasons:1,\"[\"\"ada\"\",\"\"best\"\"]\",13", false),
        ("key,path,value\nseasons:1,\"[\"\"ada\"\",\"\"fastest\"\"]\",13", false),
        ("key,value,path\nseasons:1,13,\"[\"\"ada\"\",\"\"fastest\"\"]\"", true),
        ("key,member\nfriends:ada,bob", false),
        ("key,member,note\nfriends:ada,bob,che", true),
        ("key,member,state\nfriends:ada,bob,open", true),
        ("key,member,state\nfriends:ada,bob,op", false),
        ("key,member,index,value,note\nrounds:1,,0,ada,\nfriends:ada,bob,,,che", false),
    ] {
        let arguments = "rows.csv --event-id redis --deliver-events --ignore-others --dry-run";
        match import_file(&cluster, arguments, content) {
            Ok(_) => assert!(is_harmless, "{content}"),
            Err(error) => assert!(!is_harmless && error.contains("--allow-missing-line-end"), "{content}: {error}"),
        }
        import_file(&cluster, &format!("{arguments} --allow-missing-line-end"), content).unwrap();
    }
}

#[tokio::test]
async fn takes_a_null_marker_for_data_only_if_it_is_declared_literal() {
    let cluster = start_cluster().await;
    for marker in [r"\N", "NULL", "null", "NA", "#N/A", "nan", "None", "<NA>", "(nil)", "[NULL]", "#REF!", "TBD", "-"] {
        for (options, rows) in [
            ("", format!("key,index,value\nrounds:1,0,{marker}\n")),
            ("", format!("key,member\nfriends:ada,\"{marker}\"\n")),
            (" --keyspace friends", format!("key,member\n{marker},ada\n")),
            (" --template event_id=cup/{id} --deliver-events", format!("key,id,value\nwins:ada,{marker},1\n")),
        ] {
            let arguments = format!("rows.csv --dry-run{options}");
            assert_contains(&import_file(&cluster, &arguments, &rows).unwrap_err(), "marks a missing value");
            import_file(&cluster, &format!("{arguments} --literal {marker}"), &rows).unwrap();
        }
    }
    import_file(&cluster, "rows.csv --ignore note", "key,member,note\nfriends:ada,Nana,NULL\n").unwrap();
    import_file(&cluster, "export.csv", "key,member,state,tally_total\nfriends:ada,NULL,open,\n").unwrap();
    import_file(&cluster, "export.jsonl", r#"{"key":"friends:ada","member":"NULL","state":"open"}"#).unwrap();
    for (options, fields) in
        [("", r#""value":"""#), ("", r#""value":"\\N""#), (" --ignore state", r#""value":"NULL","state":"open""#)]
    {
        let row = format!(r#"{{"key":"rounds:1","index":0,{fields}}}"#);
        assert_contains(
            &import_file(&cluster, &format!("rows.jsonl{options}"), row).unwrap_err(),
            "marks a missing value",
        );
    }
}

#[tokio::test]
async fn restores_without_the_home_region_of_a_retired_keyspace() {
    let cluster = start_cluster().await;
    import_file(&cluster, "rows.jsonl", ROWS).unwrap();
    wait_for_round(&cluster).await;
    run_against_cluster(&cluster, "schema retire shots --yes").unwrap();
    run_against_cluster(&cluster, "backup retired.backup").unwrap();
    let backup_file = Some(cluster.get_directory().join("retired.backup"));
    let restored =
        cluster.start_sibling(BINARY, &ClusterOptions { backup_file, ..ClusterOptions::new(&["us"], "") }).await;
    let connection = RespConnection::open(&restored, "us-1").await;
    assert_eq!(connection.run_command::<Vec<String>>("FINAL rounds:1").await, ["+ada", "'@bob"]);
    assert_eq!(connection.get_error_code("PROGRESS shots:ada").await.unwrap(), "RETIRED");
    connection.retry_update("TALLY wins:ada match").await;
}

#[tokio::test]
async fn restores_only_intact_backup_with_its_home_regions() {
    let cluster = start_cluster().await;
    import_file(&cluster, "rows.jsonl", ROWS).unwrap();
    run_against_cluster(&cluster, "backup good.backup").unwrap();
    let directory = cluster.get_directory();
    let restore_backup = |name: &str, region: &str| {
        let describe_replica = |index| {
            let addresses =
                ["peer", "resp", "http"].map(|kind| format!("{kind}_address = '{kind}{index}.invalid:1'\n"));
            format!(
                "[[replicas]]\nname = 'r{index}'\nregion = '{region}'\nfailure_group = 'g{index}'\n{}",
                addresses.concat()
            )
        };
        fs::write(directory.join("topology.toml"), [1, 2, 3].map(describe_replica).concat()).unwrap();
        run_latchdb(directory, &format!("restore {name} --topology topology.toml --output-directory restored"))
    };
    let backup = fs::read(directory.join("good.backup")).unwrap();
    let mut altered = backup.clone();
    altered[backup.len() - 20] ^= 1;
    for damaged in [&altered[..], &backup[..backup.len() - 12], b"key,value\n"] {
        fs::write(directory.join("damaged.backup"), damaged).unwrap();
        assert_contains(&restore_backup("damaged.backup", "eu").unwrap_err(), "the backup is corrupt at offset");
        assert_contains(
            &run_against_cluster(&cluster, "export --backup-file damaged.backup").unwrap_err(),
            "is corrupt",
        );
    }
    assert_contains(&restore_backup("good.backup", "us").unwrap_err(), "the topology lacks region \"eu\"");
    assert!(!directory.join("restored").exists());
    assert_contains(&restore_backup("good.backup", "eu").unwrap(), "with 3 replicas");
    assert!(directory.join("restored/replicas/r3/data/checkpoint").exists());
}
