//! RESP framing of requests and replies.

use latchdb_command::{Answer, CommandError, ErrorCode, FeedEvent, FinalValue, SessionToken, ShardedToken};
use latchdb_protocol::*;
use proptest::collection::vec;
use proptest::prelude::*;

type Request = Vec<Vec<u8>>;

/// Feeds `input` to a parser `chunk_size` bytes at a time, as a server would.
fn parse_stream(input: &[u8], chunk_size: usize) -> Result<Vec<Request>, FrameError> {
    let (mut parser, mut requests, mut start) = (RequestParser::default(), Vec::new(), 0);
    for end in (0..input.len()).step_by(chunk_size).chain([input.len()]) {
        while let Some((arguments, size)) = parser.parse(&input[start..end])? {
            requests.push(arguments.map(<[u8]>::to_vec).collect());
            start += size;
        }
    }
    Ok(requests)
}

fn generate_noise() -> impl Strategy<Value = Vec<u8>> {
    let fragments =
        ["*", "$", "%", ":", "_", "-", "+", "0", "1", "2", "999999999", "\r\n", "\r", "\n", " ", "\"", "'", "\\", "x"];
    vec(prop::sample::select(fragments.to_vec()), 0..30).prop_map(|fragments| fragments.concat().into_bytes())
}

fn format_reply(version: RespVersion, write: impl FnOnce(&mut ReplyWriter<'_>)) -> String {
    let mut output = Vec::new();
    write(&mut ReplyWriter::new(&mut output, version));
    assert_eq!(parse_reply(&output).unwrap().map(|reply| reply.1), Some(output.len()));
    assert!((0..output.len()).all(|length| parse_reply(&output[..length]) == Ok(None)));
    String::from_utf8(output).unwrap().replace("\r\n", " ").trim_end().to_owned()
}

proptest! {
    #[test]
    fn requests_round_trip_at_any_chunk_size(requests in vec(vec(vec(any::<u8>(), 0..150), 0..12), 0..6), chunk_size in 1..40usize) {
        let mut input = Vec::new();
        requests.iter().for_each(|request| write_request(&mut input, request));
        prop_assert_eq!(parse_stream(&input, chunk_size)?, requests);
    }

    #[test]
    fn chunk_size_does_not_change_the_result_for_malformed_input(input in generate_noise(), chunk_size in 1..5usize) {
        prop_assert_eq!(parse_stream(&input, chunk_size), parse_stream(&input, usize::MAX));
    }

    #[test]
    fn reply_parser_stays_within_malformed_input(input in generate_noise()) {
        if let Ok(Some((_, size))) = parse_reply(&input) {
            prop_assert!((3..=input.len()).contains(&size));
        }
    }
}

#[test]
fn inline_commands_are_unquoted_as_in_redis_cli() {
    let requests = parse_stream(b"  FILL\tr:1 0 \"a b\\x41\\n\\\"\" 'it\\'s\\n' \"\"\r\n\r\nPING\n", 3).unwrap();
    let expected: [&[&[u8]]; 3] = [&[b"FILL", b"r:1", b"0", b"a bA\n\"", b"it's\\n", b""], &[], &[b"PING"]];
    assert_eq!(requests, expected);
    for line in ["ECHO \"a\n", "ECHO 'a'b\n", "ECHO \"a\\\"\n"] {
        assert_eq!(parse_stream(line.as_bytes(), 1), Err(FrameError::UnbalancedQuotes), "{line}");
    }
}

#[test]
fn rejects_oversized_frames_before_their_content_arrives() {
    let long_line = "x".repeat(MAX_INLINE_BYTES);
    for (input, expected) in [
        ("*65537\r\n", "argument count 65537 exceeds"),
        ("*1\r\n$999999999\r\n", "request size 1000000017 exceeds"),
        ("*1\r\n$0000000000", "a length of 1 to 9 digits"),
        ("*-1\r\n", "a length of 1 to 9 digits"),
        ("*1\r\n*1\r\n", "expected '$' at byte 4"),
        ("*1\r\n$1\r\nabc", "expected CRLF at byte 9"),
        ("POST / HTTP/1.1\r\n", "an HTTP request"),
        (&long_line, "inline command size 65537 exceeds"),
    ] {
        let error = parse_stream(input.as_bytes(), 1).unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
    }
    let mut parser = RequestParser::default();
    parser.set_max_request_bytes(100);
    assert!(parser.parse(b"*1\r\n$90\r\n").is_err());
}

#[test]
fn largest_array_is_parsed_one_byte_at_a_time() {
    let mut input = Vec::new();
    write_request(&mut input, &vec![[b'k'; 60]; MAX_ARGUMENT_COUNT]);
    assert_eq!(parse_stream(&input, 1).unwrap()[0].len(), MAX_ARGUMENT_COUNT);
}

#[test]
fn reply_parser_rejects_deep_nesting() {
    assert!(matches!(parse_reply(&b"*1\r\n".repeat(100_000)), Err(FrameError::LimitExceeded { .. })));
}

#[test]
fn answers_have_the_documented_shapes() {
    let list = FinalValue::List(vec![b"a".to_vec()]);
    let events = vec![FeedEvent { key: b"w:a".to_vec(), event_id: "e1".into(), position: None }];
    for (answer, expected) in [
        (Answer::Yes, ":1"),
        (Answer::Progress(i64::MIN), ":-9223372036854775808"),
        (Answer::Filled(vec![0, 63]), "*2 :0 :63"),
        (Answer::Final(FinalValue::Empty), "*0"),
        (Answer::Final(FinalValue::Entries(vec![(b"m".to_vec(), FinalValue::Integer(-1))])), "*1 *2 $1 m :-1"),
        (Answer::FinalPage { next_cursor: 10, page: list }, "*2 $2 10 *1 $1 a"),
        (Answer::Rank { rank: 1, score: 50 }, "*2 :1 :50"),
        (Answer::Conflicts(vec![(3, vec![b"a".to_vec(), b"b".to_vec()])]), "*1 *2 :3 *2 $1 a $1 b"),
        (Answer::Feed { cursor: vec![0xff], events }, "*2 $2 _w *1 *2 $3 w:a $2 e1"),
    ] {
        for version in [RespVersion::Resp2, RespVersion::Resp3] {
            assert_eq!(format_reply(version, |writer| writer.write_answer(&answer)), expected);
        }
    }
    assert_eq!(format_reply(RespVersion::Resp2, |writer| writer.write_answer(&Answer::Pending)), "$-1");
    assert_eq!(format_reply(RespVersion::Resp3, |writer| writer.write_answer(&Answer::Pending)), "_");
}

#[test]
fn nil_or_error_with_after_is_never_nested_in_an_array() {
    let token = SessionToken::default();
    let text = token.format_text();
    let format_result = |result: Result<_, &_>| {
        format_reply(RespVersion::Resp3, |writer| {
            writer.write_result(result, Some(&ShardedToken::from_iter([token.clone()])))
        })
    };
    assert_eq!(format_result(Ok(Some(&Answer::Pending))), "_");
    assert_eq!(format_result(Ok(None)), format!("*2 +OK ${} {text}", text.len()));
    assert_eq!(
        format_result(Err(&CommandError::new(ErrorCode::Never, "below"))),
        format!("-NEVER below; token {text}")
    );
    assert_eq!(format_result(Err(&CommandError::new(ErrorCode::Lagging, "behind"))), "-LAGGING behind");
}

#[test]
fn line_break_in_an_error_cannot_forge_a_reply() {
    let error = CommandError::new_malformed("key\r\n:1");
    assert_eq!(format_reply(RespVersion::Resp2, |writer| writer.write_error(&error)), "-ERR key  :1");
}

#[test]
fn hello_carries_the_identity_in_both_versions() {
    let [name, region, failure_group] = ["eu-1", "eu", "a"].map(String::from);
    let identity =
        ReplicaIdentity { cluster_id: latchdb_command::ClusterId(u64::MAX), name, region, failure_group, shard: None };
    for version in [RespVersion::Resp2, RespVersion::Resp3] {
        let mut output = Vec::new();
        ReplyWriter::new(&mut output, version).write_hello(1, &identity);
        assert_eq!(ReplicaIdentity::parse_hello(&parse_reply(&output).unwrap().unwrap().0), Some(identity.clone()));
        for describe in [Describe::Info, Describe::List, Describe::Docs] {
            assert!(format_reply(version, |writer| writer.write_description(describe)).contains("atleast"));
        }
    }
}
