//! The syntax of commands.

use latchdb_command::admin::AdminRequest;
use latchdb_command::*;
use latchdb_protocol::*;
use proptest::prelude::*;

fn parse_line<T>(line: &str, inspect: impl FnOnce(Result<Command<'_>, CommandError>) -> T) -> T {
    let (mut frames, input) = (RequestParser::default(), format!("{line}\n"));
    let (arguments, _) = frames.parse(input.as_bytes()).unwrap().unwrap();
    inspect(CommandParser::default().parse(arguments))
}

#[track_caller]
fn assert_parses(line: &str, expected: Command<'_>) {
    parse_line(line, |command| assert_eq!(command, Ok(expected), "{line}"));
}

#[track_caller]
fn assert_rejects(line: &str, expected: &str) {
    let error = parse_line(line, |command| command.unwrap_err());
    assert!(error.code == ErrorCode::Malformed && error.message.contains(expected), "{line}: {error}");
}

fn build_query(query: Query<'_>, wait_ms: u32) -> Command<'_> {
    Command::Query { query, wait_ms, after: None }
}

const KEY: &[u8] = b"k:a";

#[test]
fn parses_every_update_with_and_without_options() {
    let mut buffer = Vec::new();
    let path = Path::pack(["x", "AT"], &mut buffer);
    for (line, operation) in [
        ("TALLY k:a e1", Operation::Tally { event_id: b"e1", amount: 1 }),
        ("tally k:a AT 5", Operation::Tally { event_id: b"AT", amount: 5 }),
        ("IncrBy k:a 0 dot 7 9", Operation::Increment { amount: 0, dot: Dot { writer_id: WriterId(7), sequence: 9 } }),
        ("MAX k:a -9223372036854775808", Operation::Max(i64::MIN)),
        ("MIN k:a 9223372036854775807", Operation::Min(i64::MAX)),
        ("SADD k:a AFTER", Operation::Add { member: b"AFTER" }),
        ("SCORE k:a m -3", Operation::Score { member: b"m", score: -3 }),
        ("FILL k:a 63 ''", Operation::Fill { index: 63, value: b"" }),
    ] {
        assert_parses(line, Command::Update { update: Update { key: KEY, path: Path::ROOT, operation }, after: None });
        let expected =
            Command::Update { update: Update { key: KEY, path, operation }, after: Some(ShardedToken::default()) };
        assert_parses(&format!("{line} at x after NEW AT AT"), expected);
    }
    let update = Update { key: KEY, path: Path::ROOT, operation: Operation::Seal };
    assert_parses("SEAL k:a", Command::Update { update, after: None });
    let operation = Operation::FeedAck { trigger: "t", group: "g" };
    let updates = [KEY, b"k:b"].map(|key| Update { key, path: Path::ROOT, operation }).to_vec();
    assert_parses("FEEDACK t g k:a k:b AFTER new", Command::FeedAck { updates, after: Some(ShardedToken::default()) });
}

#[test]
fn parses_every_query() {
    let mut buffer = Vec::new();
    let (key, path) = (KEY, Path::pack(["x"], &mut buffer));
    let build_leaf = |path, threshold| Condition::Threshold { key, path, threshold };
    let nested = Condition::AllOf(vec![
        Condition::AnyOf(vec![
            build_leaf(path, Threshold::AtMost(2)),
            build_leaf(Path::ROOT, Threshold::Contains(b"m")),
        ]),
        build_leaf(path, Threshold::AtLeast(1)),
    ]);
    let build_feed = |shard_index, shard_count, cursor, count| Query::Feed {
        trigger: "t",
        group: "g",
        shard_index,
        shard_count,
        cursor,
        count,
    };
    let build_ranked = |shard_index, query| Query::Ranked { keyspace: b"k", shard_index, query };
    let reached = RankedQuery::Reached { score: 5, is_descending: true, cursor: Some("0"), count: Some(2) };
    for (line, query, wait_ms) in [
        ("ATLEAST k:a 100 WAIT 50 AT x", Query::Condition(build_leaf(path, Threshold::AtLeast(100))), 50),
        ("atmost k:a -1", Query::Condition(build_leaf(Path::ROOT, Threshold::AtMost(-1))), 0),
        ("CONTAINS k:a WAIT AT x", Query::Condition(build_leaf(path, Threshold::Contains(b"WAIT"))), 0),
        ("ALLOF 2 anyof 2 ATMOST k:a 2 AT x CONTAINS k:a m ATLEAST k:a 1 AT x WAIT 9", Query::Condition(nested), 9),
        ("PROGRESS k:a AT x", Query::Progress { key, path }, 0),
        ("FILLED k:a", Query::Filled { key }, 0),
        ("FINAL k:a", Query::Final { key, path: Path::ROOT, cursor: None, count: None }, 0),
        (
            "FINAL k:a COUNT 5 CURSOR 18446744073709551615 AT x WAIT 1",
            Query::Final { key, path, cursor: Some(u64::MAX), count: Some(5) },
            1,
        ),
        ("RANK k:a m AT x WAIT 2", Query::Rank { key, path, member: b"m" }, 2),
        ("RANK k:a WAIT", Query::Rank { key, path: Path::ROOT, member: b"WAIT" }, 0),
        ("RANK k:a WAIT 2 SHARD 1", Query::KeyRank { key, shard_index: Some(1) }, 2),
        ("STANDINGS k top 3", build_ranked(None, RankedQuery::Top { count: 3 }), 0),
        ("STANDINGS k ABOVE -1 SHARD 2", build_ranked(Some(2), RankedQuery::Above { score: -1 }), 0),
        ("STANDINGS k ABOVE 1 WAIT 4 FINAL", build_ranked(None, RankedQuery::FinalAbove { score: 1 }), 4),
        ("STANDINGS k REACHED 5 COUNT 2 DESCENDING CURSOR 0", build_ranked(None, reached), 0),
        ("CONFLICTS k:a WAIT 3", Query::Conflicts { key }, 3),
        ("FEED t g CURSOR 0", build_feed(0, 1, b"", DEFAULT_FEED_COUNT), 0),
        ("FEED t g SHARD 1 4 CURSOR _w COUNT 7 WAIT 8", build_feed(1, 4, b"\xff", 7), 8),
    ] {
        assert_parses(line, build_query(query, wait_ms));
    }
}

#[test]
fn parses_session_admin_and_connection_commands() {
    let token = SessionToken { issuer: 5, ..SessionToken::default() };
    assert_parses(
        &format!("SESSION {}", token.format_text()),
        Command::Session(Some(ShardedToken::from_iter([token]))),
    );
    assert_parses("session new", Command::Session(Some(ShardedToken::default())));
    assert_parses("SESSION", Command::Session(None));
    assert_parses("WRITER", Command::Writer { key: None });
    assert_parses("EXPLAIN k:a", Command::Admin(AdminRequest::Explain { key: "k:a".into() }));
    assert_parses(r#"ADMIN {"request":"get_schema"}"#, Command::Admin(AdminRequest::GetSchema));
    let hello =
        ConnectionCommand::Hello { version: Some(RespVersion::Resp3), token: Some(Secret(b"s")), name: Some(b"n") };
    for (line, command) in [
        ("HELLO 3 AUTH default s SETNAME n", hello),
        ("AUTH s", ConnectionCommand::Auth(Secret(b"s"))),
        ("AUTH default s", ConnectionCommand::Auth(Secret(b"s"))),
        ("client setinfo lib-name redis-py", ConnectionCommand::Ignored),
        ("SELECT 0", ConnectionCommand::Ignored),
        ("PING hi", ConnectionCommand::Ping(Some(b"hi"))),
        ("INFO server clients", ConnectionCommand::Info),
        ("COMMAND DOCS", ConnectionCommand::Describe(Describe::Docs)),
    ] {
        assert_parses(line, Command::Connection(command));
    }
}

#[test]
fn errors_name_the_parameter_the_value_and_the_usage() {
    assert_rejects("MAX k:a", "missing value. Usage: MAX key value");
    assert_rejects("MAX k:a 9223372036854775808", "invalid value \"9223372036854775808\"");
    assert_rejects("TALLY k:a e -1", "invalid amount \"-1\": expected a non-negative");
    assert_rejects("INCRBY k:a 18446744073709551616 DOT 1 1", "invalid amount");
    assert_rejects("FILL k:a 4294967296 v", "invalid index");
    assert_rejects("SADD k:a first second", "unexpected or repeated argument \"second\"");
    assert_rejects("STANDINGS k BELOW 3", "invalid query \"BELOW\": expected TOP, ABOVE or REACHED");
    assert_rejects("STANDINGS k ABOVE 3 WAIT 5", "WAIT requires FINAL");
    assert_rejects("PROGRESS k:a REACHED 3 DESCENDING", "DESCENDING requires COUNT");
    assert_rejects("SEAL k:a AT x", "argument \"AT\"");
    assert_rejects("ATLEAST k:a 1 WAIT 1 WAIT 2", "repeated argument \"WAIT\"");
    assert_rejects("ATLEAST k:a 1 WAIT 3600001", "wait_ms 3600001 is out of range");
    assert_rejects("ATLEAST k:a 1 AFTER AAAAAAAA", "checksum mismatch");
    assert_rejects("ALLOF 2 ATLEAST k:a 1", "missing condition");
    assert_rejects("ALLOF 1 NOT ATLEAST k:a 1", "invalid condition \"NOT\": expected a monotone condition");
    assert_rejects(&"ANYOF 1 ".repeat(5000), "condition depth 9 is out of range");
    assert_rejects(&format!("ANYOF 129{}", " ATLEAST k:a 1".repeat(129)), "limit of 128");
    assert_rejects("FEEDACK t g", "missing key");
    assert_rejects("\"NO\\r\\nSUCH\"", "unknown command \"NO\\r\\nSUCH\"");
}

#[test]
fn non_monotone_commands_name_the_safe_alternative() {
    for (line, alternative) in [
        ("get k:a", "ATLEAST key n"),
        ("SMEMBERS k:a", "CONTAINS key member"),
        ("DECR k:a", "second key"),
        ("DEL k:a", "SEAL key"),
        ("SET k:a 1", "MAX key value"),
        ("NOT ATLEAST k:a 1", "NEVER"),
        ("EXACTLY k:a 1", "FINAL key"),
        ("ZRANGE k:a 0 9", "RANK key member"),
        ("INCR k:a", "DOT writer_id sequence"),
        ("INCRBY k:a 1", "WRITER"),
    ] {
        assert_rejects(line, alternative);
    }
}

#[test]
fn access_token_appears_in_no_error_and_no_debug_output() {
    for line in [
        "AUTH hunter2",
        "AUTH a b hunter2",
        "HELLO hunter2",
        "HELLO 3 hunter2",
        "HELLO 3 AUTH hunter2",
        "HELLO 3 AUTH a hunter2",
    ] {
        let text = parse_line(line, |command| format!("{command:?}"));
        assert!(!text.contains("hunter2") && !text.contains("104, 117"), "{text}");
    }
}

#[test]
fn every_described_command_is_known_and_documented() {
    let manual = include_str!("../../../docs/commands.md");
    for command in COMMANDS {
        let text = parse_line(command.name, |command| format!("{command:?}"));
        assert!(!text.contains("unknown command") && !text.contains("not supported"), "{text}");
        assert!(manual.contains(&format!("`{}", command.name)), "{} is not in docs/commands.md", command.name);
    }
}

proptest! {
    #[test]
    fn arbitrary_arguments_give_a_command_or_a_printable_error(
        command in prop::sample::select(COMMANDS),
        words in prop::collection::vec("AT|DOT|WAIT|AFTER|CURSOR|COUNT|SHARD|ALLOF|ATLEAST|new|-?[0-9]{1,21}|[0-2]|''|é", 0..9),
    ) {
        if let Some(error) = parse_line(&format!("{} {}", command.name, words.join(" ")), |command| command.err()) {
            prop_assert!(error.message.contains("Usage: ") && !error.message.contains(char::is_control), "{}", error);
        }
    }
}
