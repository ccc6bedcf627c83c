//! A connection's handler against a model engine that answers its requests in any order.

use std::collections::{HashMap, HashSet};
use std::time::{Duration, Instant};

use latchdb_command::{
    Answer, ClusterId, EARLIER_UPDATE_FAILED, ErrorCode, Frontier, Operation, Query, Request, Response, ResponseBody,
    RetryBarrier, SessionToken, StreamId, UpdateTokens,
};
use latchdb_replica::{Input, RequestId};
use proptest::prelude::*;

use super::handler::{Handler, Parsers, Stop};
use super::*;
use crate::engine::{Completion, Event};
use crate::testing::{CLUSTER_ID, create_gateway};

mod backpressure;
mod retry_barriers;
mod shared_limits;

const ISSUER: u64 = 5;

/// A connection to a store of sealable `max` values. An update with a negative value is invalid, and any
/// other fires the event of its key.
struct Harness<'a> {
    handler: Handler<'a>,
    parsers: Parsers,
    input: Vec<u8>,
    unanswered: Vec<(RequestId, Request)>,
    cancelled: Vec<RequestId>,
    request_count: usize,
    overdue_count: usize,
    last_delay: u64,
    last_tokens: UpdateTokens,
    has_unread_input: bool,
    /// By request, the keys whose `failed_updates` the model does not contain.
    unsettled_keys: HashMap<RequestId, HashSet<Vec<u8>>>,
    values: HashMap<Vec<u8>, i64>,
    sealed_keys: HashSet<Vec<u8>>,
}

fn build_token(issuer: u64, stream: u64) -> SessionToken {
    let frontier = Frontier::from(vec![(StreamId(stream), 1)]);
    SessionToken { cluster_id: CLUSTER_ID, issuer, catalog_version: 0, frontier }
}

impl Harness<'_> {
    fn new(gateway: &Gateway) -> Harness<'_> {
        Harness {
            handler: Handler::new(gateway, tokio::sync::mpsc::unbounded_channel().0, 1),
            parsers: Parsers::default(),
            input: Vec::new(),
            unanswered: Vec::new(),
            cancelled: Vec::new(),
            request_count: 0,
            overdue_count: 0,
            last_delay: 0,
            last_tokens: UpdateTokens::default(),
            has_unread_input: false,
            unsettled_keys: HashMap::new(),
            values: HashMap::new(),
            sealed_keys: HashSet::new(),
        }
    }

    fn send_input(&mut self, text: &str) -> Stop {
        self.input.extend(text.as_bytes());
        let (byte_count, stop) = self.handler.handle_input(&mut self.parsers, &self.input);
        self.input.drain(..byte_count);
        if !self.has_unread_input {
            self.handler.record_drained_input();
        }
        for event in self.handler.context.gateway.engine.take_events() {
            match event {
                Event::Request { id, input: Input::Request { request, .. }, .. } => {
                    self.request_count += 1;
                    self.unanswered.push((id, request));
                }
                Event::Request { id, input: Input::UpdatesWithContext { updates, context, .. }, .. } => {
                    self.request_count += 1;
                    self.overdue_count += usize::from(context.is_overdue);
                    self.last_delay = context.delay;
                    self.last_tokens = context.tokens;
                    let failed_updates = context.failed_updates.iter().flat_map(|updates| updates.iter());
                    let unsettled = failed_updates.filter(|update| match update.operation {
                        Operation::Max(value) => self.values.get(update.key).is_none_or(|&stored| stored < value),
                        _ => true,
                    });
                    self.unsettled_keys.insert(id, unsettled.map(|update| update.key.to_vec()).collect());
                    self.unanswered.push((id, Request::Updates(updates)));
                }
                Event::Input(Input::BackdateQueries { .. }) => {}
                Event::Cancel(ids) => self.cancelled.extend(ids),
                _ => panic!("expected a request"),
            }
        }
        stop
    }

    /// Sends `text` as if it had been read 2 s ago.
    fn send_old_input(&mut self, text: &str) -> Stop {
        let get_time = || Instant::now() - Duration::from_secs(2);
        self.handler.context.arrivals.record_input(self.input.len() + text.len(), get_time);
        self.send_input(text)
    }

    fn answer_request(&mut self, choice: usize) {
        let (id, request) = self.unanswered.remove(choice % self.unanswered.len());
        let body = match request {
            Request::Updates(updates) => {
                let mut failures = Vec::new();
                let unsettled_keys = self.unsettled_keys.remove(&id).unwrap_or_default();
                let blocked_offsets = RetryBarrier::list_blocked_offsets(updates.iter(), |_, update| {
                    unsettled_keys.contains(update.key).then_some(RetryBarrier::Seals)
                });
                for (index, update) in (0..).zip(updates.iter()) {
                    match update.operation {
                        _ if blocked_offsets.contains(&index) => failures.push((index, EARLIER_UPDATE_FAILED)),
                        Operation::FeedAck { .. } if update.key.starts_with(b"k") => {
                            if !self.values.contains_key(update.key) {
                                failures.push((index, CommandError::new(ErrorCode::Lagging, "model")));
                            }
                        }
                        Operation::Seal => _ = self.sealed_keys.insert(update.key.to_vec()),
                        _ if self.sealed_keys.contains(update.key) => {
                            failures.push((index, CommandError::new(ErrorCode::Sealed, "model")));
                        }
                        Operation::Add { .. } => {}
                        Operation::Max(..0) => failures.push((index, CommandError::new_malformed("model"))),
                        Operation::Max(value @ 0..) => {
                            let entry = self.values.entry(update.key.to_vec()).or_default();
                            *entry = value.max(*entry);
                        }
                        Operation::FeedAck { .. } if update.key.ends_with(b"fired") => {}
                        Operation::FeedAck { .. } if update.key == b"unknown" => {
                            failures.push((index, CommandError::new(ErrorCode::Unknown, "model")));
                        }
                        _ => failures.push((index, CommandError::new(ErrorCode::Refused, "model"))),
                    }
                }
                ResponseBody::Updates { failures }
            }
            Request::Queries { queries, .. } => {
                let answer_query = |query| {
                    let Query::Progress { key, .. } = query else { return Ok(Answer::Pending) };
                    Ok(Answer::Progress(self.values.get(key).copied().unwrap_or(0)))
                };
                ResponseBody::Queries(queries.iter().map(answer_query).collect())
            }
        };
        self.send_response(id, body);
    }

    fn send_response(&mut self, id: RequestId, body: ResponseBody) {
        self.send_response_with_token(id, body, build_token(ISSUER, 1));
    }

    fn send_response_with_token(&mut self, id: RequestId, body: ResponseBody, token: SessionToken) {
        let response = Response { body, token: Arc::new(token) };
        self.handler.handle_completion(id, Completion::Response(response.into()));
        self.send_input("");
    }

    /// Answers every request, and returns the replies since the last call.
    fn take_replies(&mut self) -> String {
        while !self.unanswered.is_empty() {
            self.answer_request(0);
        }
        assert!(self.handler.is_idle() && self.input.is_empty(), "the connection is stuck");
        String::from_utf8(std::mem::take(&mut self.handler.context.output)).unwrap()
    }

    fn get_required_token(&self) -> Option<SessionToken> {
        let [(_, Request::Queries { after, .. })] = &self.unanswered[..] else { panic!("expected one query") };
        after.as_deref().cloned()
    }
}

fn generate_command() -> impl Strategy<Value = String> {
    let after = || prop_oneof![4 => Just(""), 1 => Just(" AFTER new")];
    prop_oneof![
        8 => (0..4, -5..100, after()).prop_map(|(key, value, after)| format!("MAX k{key} {value}{after}\r\n")),
        8 => (0..4, after()).prop_map(|(key, after)| format!("PROGRESS k{key}{after}\r\n")),
        1 => (0..4, after()).prop_map(|(key, after)| format!("SEAL k{key}{after}\r\n")),
        2 => (0..4, after()).prop_map(|(key, after)| format!("FEEDACK t g k{key}{after}\r\n")),
        3 => prop::sample::select(vec![
            "PING\r\n",
            "\r\n",
            "GET k0\r\n",
            "SADD k0 member\r\n",
            "MULTI\r\nMAX k0 999\r\nEXEC\r\n",
            "SESSION NEW\r\n",
            "SESSION damaged\r\n",
            "HELLO 3\r\n",
            "ATLEAST k0 1\r\n",
            "ATLEAST k0 1 WAIT 10\r\n",
            "FEED t g\r\n",
            "FEED t g COUNT 0\r\n",
            "TALLY k0 \"\"\r\n",
            "FEEDACK t g fired fired\r\n",
            "FEEDACK t g fired refused unknown\r\n",
        ])
        .prop_map(str::to_owned),
    ]
}

#[test]
fn pipeline_replies_as_if_commands_ran_one_at_a_time() {
    let gateway = create_gateway();
    let steps = prop::collection::vec((1..120usize, prop::collection::vec(any::<usize>(), 0..3)), 1..20);
    proptest!(ProptestConfig::with_cases(2000), |(commands in prop::collection::vec(generate_command(), 1..60), steps in steps)| {
        let script = format!("SESSION NEW\r\n{}", commands.concat());
        let mut sequential = Harness::new(&gateway);
        let mut expected = String::new();
        for command in script.split_inclusive('\n') {
            sequential.send_input(command);
            expected += &sequential.take_replies();
        }

        let mut pipelined = Harness::new(&gateway);
        let mut remainder = script.as_str();
        for (read_size, choices) in steps.iter().cycle() {
            if remainder.is_empty() {
                break;
            }
            let chunk;
            (chunk, remainder) = remainder.split_at(remainder.len().min(*read_size));
            pipelined.send_input(chunk);
            for &choice in choices {
                if !pipelined.unanswered.is_empty() {
                    pipelined.answer_request(choice);
                }
            }
        }
        prop_assert_eq!(pipelined.take_replies(), expected);
    });
}

#[test]
fn coalesces_alternating_updates_and_queries_into_two_requests() {
    let gateway = create_gateway();
    let mut harness = Harness::new(&gateway);
    harness.send_input("SESSION NEW\r\n");
    harness.send_input(
        &(0..500).map(|index| format!("MAX k{index} {index}\r\nPROGRESS k{index}\r\n")).collect::<String>(),
    );
    let expected: String = (0..500).map(|index| format!("+OK\r\n:{index}\r\n")).collect();
    assert_eq!(harness.take_replies(), format!("+OK\r\n{expected}"));
    assert_eq!(harness.request_count, 2);
}

#[test]
fn updates_with_different_tokens_share_a_request_and_get_their_own_tokens() {
    let gateway = create_gateway();
    let mut harness = Harness::new(&gateway);
    let tokens = [build_token(6, 2), build_token(7, 3)];
    harness
        .send_input(&String::from_iter(tokens.iter().map(|token| format!("SEAL k AFTER {}\r\n", token.format_text()))));
    let replies = harness.take_replies();
    assert_eq!(harness.request_count, 1);
    let expected = tokens.map(|mut token| {
        token.join(&build_token(ISSUER, 1));
        token
    });
    assert_eq!(Vec::from_iter(replies.lines().filter_map(|line| SessionToken::parse_text(line).ok())), expected);
}

#[test]
fn holds_only_updates_that_conflict_with_a_request_in_flight() {
    let gateway = create_gateway();
    let keyspaces =
        ["a", "b", "c", "d"].map(|name| format!("keyspaces.{name} = {{ type = 'max', sealable = true }}\n"));
    let schema = latchdb_schema::Schema::parse(&keyspaces.concat(), &[]).unwrap();
    Arc::make_mut(&mut gateway.engine.triggers.write().unwrap()).update_triggers(&schema);
    let mut harness = Harness::new(&gateway);
    for command in ["MAX a 1", "MAX a 2", "SEAL b", "MAX c 1"] {
        harness.send_input(&format!("{command}\r\n"));
    }
    assert_eq!(harness.request_count, 4);
    for command in ["SEAL a", "MAX d 1", "MAX b 1"] {
        assert_eq!(harness.send_input(&format!("{command}\r\n")), Stop::NeedsInput);
    }
    assert_eq!(harness.request_count, 4);
    assert_eq!(harness.take_replies(), format!("{}-SEALED model\r\n", "+OK\r\n".repeat(6)));
    assert_eq!(harness.request_count, 5, "the held updates share one request");
}

#[test]
fn held_updates_report_their_delay() {
    let gateway = create_gateway();
    let mut harness = Harness::new(&gateway);
    harness.send_input("MAX a 1\r\n");
    harness.send_input("SEAL a\r\n");
    std::thread::sleep(Duration::from_millis(150));
    harness.take_replies();
    assert!(harness.last_delay >= 150_000, "the delay is {} µs", harness.last_delay);
}

#[test]
fn each_update_has_the_token_of_its_own_session() {
    let gateway = create_gateway();
    let mut harness = Harness::new(&gateway);
    let [imported, given] = [build_token(6, 2), build_token(7, 3)];
    harness.send_input(&format!("SESSION {}\r\nFILL z 0 x\r\n", imported.format_text()));
    // The `SEAL` is refused before its submission, which shifts the indexes of the others.
    harness.send_input(&format!("SEAL z\r\nMAX a 1\r\nMAX b 1 AFTER new\r\nMAX c 1 AFTER {}\r\n", given.format_text()));
    harness.take_replies();
    let tokens = [0, 1, 2].map(|index| harness.last_tokens.find_token(index).map(|token| &**token));
    assert_eq!(tokens, [Some(&imported), None, Some(&given)]);
}

#[test]
fn acknowledgement_waits_for_the_earlier_ones_only_in_the_keyspace_of_an_undecided_race() {
    let gateway = create_gateway();
    *gateway.engine.triggers.write().unwrap() = Arc::new(crate::engine::TriggerIndex {
        keyspace_names: [b"laps".to_vec(), b"wins".to_vec()].into(),
        race_keyspaces: [b"laps".to_vec()].into(),
        ..Default::default()
    });
    for (keyspace, expected_request_count) in [("laps", 1), ("wins", 2), ("unknown", 1)] {
        let mut harness = Harness::new(&gateway);
        for name in ["first-fired", "second-fired"] {
            harness.send_input(&format!("FEEDACK trigger group {keyspace}:{name}\r\n"));
        }
        assert_eq!(harness.unanswered.len(), expected_request_count);
        assert_eq!((harness.take_replies().lines().count(), harness.request_count), (2, 2));
    }
}

#[test]
fn replies_once_to_each_command_of_a_transaction_and_executes_none() {
    let gateway = create_gateway();
    let mut harness = Harness::new(&gateway);
    for (script, expected) in [
        ("MULTI,MAX k 1,PROGRESS k AFTER new,BATCH x,EXEC,PING", "+OK -ERR -ERR -ERR -EXECABORT +PONG"),
        ("MULTI,SEAL k,DISCARD,DISCARD,EXEC,PING", "+OK -ERR +OK -ERR -ERR +PONG"),
        ("WATCH k,UNWATCH,MULTI,RESET,PING", "-ERR +OK +OK +RESET +PONG"),
    ] {
        harness.send_input(&format!("{script},").replace(',', "\r\n"));
        let replies = harness.take_replies();
        assert_eq!(Vec::from_iter(replies.lines().filter_map(|line| line.split(' ').next())).join(" "), expected);
    }
    assert_eq!(harness.request_count, 0);
}

#[test]
fn error_of_a_feed_acknowledgement_counts_the_keys_that_took_effect() {
    let gateway = create_gateway();
    let mut harness = Harness::new(&gateway);
    harness.send_input("FEEDACK t g fired refused fired\r\nFEEDACK t g refused\r\n");
    assert_eq!(harness.take_replies(), "-REFUSED model; 2 of the 3 updates took effect\r\n-REFUSED model\r\n");
}

#[test]
fn wait_includes_the_time_behind_earlier_queries() {
    let gateway = create_gateway();
    let mut harness = Harness::new(&gateway);
    harness.send_old_input("ATLEAST k 1 WAIT 2000 AFTER new\r\nATLEAST k 1 WAIT 3600000 AFTER new\r\n");
    assert!(matches!(harness.unanswered[..], [(_, Request::Queries { wait_ms: 0, .. })]));
    harness.answer_request(0);
    assert!(matches!(harness.unanswered[..], [(_, Request::Queries { wait_ms: 1..=3_598_000, .. })]));
}

#[test]
fn later_input_does_not_restart_the_wait_of_a_command_behind_a_blocked_one() {
    let gateway = create_gateway();
    let mut harness = Harness::new(&gateway);
    let query = "ATLEAST k 1 WAIT 3600000 AFTER new\r\n";
    assert_eq!(harness.send_old_input(&format!("{query}SESSION NEW\r\n{query}ATLEAST")), Stop::Blocked);
    harness.send_input(query.strip_prefix("ATLEAST").unwrap());
    harness.answer_request(0);
    assert!(matches!(harness.unanswered[..], [(_, Request::Queries { wait_ms: 1..=3_598_000, .. })]));
    let arrivals = &mut harness.handler.context.arrivals;
    let now = Instant::now();
    arrivals.record_input(4, || now - Duration::from_secs(2));
    arrivals.record_input(8, || now);
    assert_eq!(arrivals.get_arrival_time(5), now, "a command arrives with its last byte");
}

#[test]
fn update_waits_for_the_answer_to_an_earlier_query_of_its_key() {
    let gateway = create_gateway();
    for query in ["PROGRESS k", "ATLEAST k 1 WAIT 1000", "FEED t g"] {
        let mut harness = Harness::new(&gateway);
        harness.send_input(&format!("{query} AFTER new\r\n"));
        assert_eq!(harness.send_input("MAX k 1\r\n"), Stop::Blocked, "{query}");
        assert_eq!(harness.request_count, 1, "{query}");
        assert!(harness.take_replies().ends_with("+OK\r\n"), "{query}");
    }
}

#[test]
fn update_of_an_unknown_keyspace_waits_for_the_answer_to_any_earlier_query() {
    let gateway = create_gateway();
    let schema = latchdb_schema::Schema::parse("keyspaces.old.type = 'max'", &[]).unwrap();
    Arc::make_mut(&mut gateway.engine.triggers.write().unwrap()).update_triggers(&schema);
    let mut harness = Harness::new(&gateway);
    assert_eq!(harness.send_input("PROGRESS new:a AFTER new\r\nMAX old:b 1\r\n"), Stop::NeedsInput);
    assert_eq!(harness.send_input("MAX new:b 1\r\n"), Stop::Blocked);
    assert!(harness.take_replies().ends_with("+OK\r\n+OK\r\n"));
}

#[test]
fn keeps_an_imported_token_while_responses_have_no_issuer() {
    let gateway = create_gateway();
    let mut harness = Harness::new(&gateway);
    let imported = build_token(6, 2);
    harness.send_input(&format!("SESSION {}\r\nATLEAST k 1\r\n", imported.format_text()));
    let (id, _) = harness.unanswered.remove(0);
    harness.send_response_with_token(id, ResponseBody::Queries(vec![Ok(Answer::Yes)]), build_token(0, 2));
    harness.send_input("PROGRESS k\r\n");
    assert_eq!(harness.get_required_token(), Some(imported));
}

#[test]
fn exported_token_covers_a_read_before_an_acknowledgement_without_an_issuer() {
    let gateway = create_gateway();
    let mut harness = Harness::new(&gateway);
    harness.send_input("SESSION NEW\r\nPROGRESS k\r\n");
    harness.take_replies();
    harness.send_input("MAX k 1\r\nSESSION\r\n");
    let (id, _) = harness.unanswered.remove(0);
    harness.send_response_with_token(id, ResponseBody::Updates { failures: Vec::new() }, build_token(0, 2));
    let token = SessionToken::parse_text(harness.take_replies().lines().last().unwrap()).unwrap();
    assert!(token.covers(&build_token(ISSUER, 1)) && token.covers(&build_token(0, 2)), "{token:?}");
}

#[test]
fn joins_repeated_tokens_until_a_new_session_starts() {
    let gateway = create_gateway();
    let mut harness = Harness::new(&gateway);
    let [first, second] = [build_token(6, 2), build_token(7, 3)].map(|token| token.format_text());
    let mut joined = build_token(6, 2);
    joined.join(&build_token(7, 3));
    for (script, expected) in [
        (format!("PROGRESS k AFTER {first} AFTER new AFTER {second}"), Some(&joined)),
        (format!("SESSION {first},SESSION {second},PROGRESS k"), Some(&joined)),
        (format!("SESSION {first},SESSION damaged,SESSION {second},PROGRESS k"), Some(&joined)),
        (format!("SESSION {first},SESSION NEW,PROGRESS k"), None),
    ] {
        harness.send_input(&format!("{script},").replace(',', "\r\n"));
        assert_eq!(harness.get_required_token().as_ref(), expected, "{script}");
        harness.take_replies();
    }
    let foreign = SessionToken { cluster_id: ClusterId(2), ..joined }.format_text();
    harness.send_input(&format!("MAX k 1 AFTER {first} AFTER {foreign}\r\nMAX k 1{}\r\n", " AFTER new".repeat(129)));
    assert_eq!(harness.take_replies().matches("-ERR").count(), 2);
}

#[test]
fn holds_a_query_back_behind_a_waiting_query() {
    let gateway = create_gateway();
    let mut harness = Harness::new(&gateway);
    harness.send_input("SESSION NEW\r\nATLEAST k 9 WAIT 1000\r\nPROGRESS k\r\n");
    assert_eq!(harness.unanswered.len(), 1);
    harness.values.insert(b"k".to_vec(), 9);
    assert!(harness.take_replies().ends_with(":9\r\n"));
}

#[test]
fn sends_an_imported_token_until_a_query_is_answered_after_it() {
    let gateway = create_gateway();
    let mut harness = Harness::new(&gateway);
    let imported = build_token(6, 2);
    harness.send_input(&format!("SESSION {}\r\nMAX k 1\r\nSESSION\r\n", imported.format_text()));
    let token = SessionToken::parse_text(harness.take_replies().lines().last().unwrap()).unwrap();
    assert!(token.covers(&imported) && token.covers(&build_token(ISSUER, 1)) && token.issuer == 0);

    harness.send_input("PROGRESS k\r\n");
    assert_eq!(harness.get_required_token().as_ref(), Some(&imported));
    let (id, _) = harness.unanswered.remove(0);
    harness.send_response(id, ResponseBody::Failed(CommandError::new(ErrorCode::Lagging, "model")));
    harness.send_input("PROGRESS k\r\n");
    assert_eq!(harness.get_required_token(), Some(imported));
    assert_eq!(harness.take_replies(), "-LAGGING model\r\n:1\r\n");
    harness.send_input("PROGRESS k\r\n");
    assert_eq!(harness.get_required_token(), None);
}

#[test]
fn joins_the_after_token_into_the_reply_to_an_update() {
    let gateway = create_gateway();
    let mut harness = Harness::new(&gateway);
    let after = build_token(6, 2);
    harness.send_input(&format!("MAX k 1 AFTER {}\r\n", after.format_text()));
    let token = SessionToken::parse_text(harness.take_replies().lines().last().unwrap()).unwrap();
    assert!(token.covers(&after) && token.covers(&build_token(ISSUER, 1)) && token.issuer == 0);
}

#[test]
fn joins_the_after_token_when_neither_token_has_an_issuer() {
    let gateway = create_gateway();
    let mut harness = Harness::new(&gateway);
    let (after, token) = (build_token(0, 2), Arc::new(build_token(0, 1)));
    harness.send_input(&format!("MAX k 1 AFTER {}\r\n", after.format_text()));
    let response = Response { body: ResponseBody::Updates { failures: Vec::new() }, token: token.clone() };
    harness.handler.handle_completion(harness.unanswered.remove(0).0, Completion::Response(response.into()));
    harness.send_input("");
    let joined = SessionToken::parse_text(harness.take_replies().lines().last().unwrap()).unwrap();
    assert!(joined.covers(&after) && joined.covers(&token), "{joined:?}");
}

#[test]
fn exports_an_imported_token_that_this_process_issued_after_the_last_response() {
    let gateway = create_gateway();
    let mut harness = Harness::new(&gateway);
    harness.send_input("MAX k 1\r\n");
    harness.take_replies();
    let imported = build_token(ISSUER, 2);
    harness.send_input(&format!("SESSION {}\r\nSESSION\r\n", imported.format_text()));
    let token = SessionToken::parse_text(harness.take_replies().lines().last().unwrap()).unwrap();
    assert!(token.covers(&imported) && token.covers(&build_token(ISSUER, 1)), "{token:?}");
}

#[test]
fn rejects_a_token_from_another_cluster_and_ends_the_session() {
    let gateway = create_gateway();
    let mut harness = Harness::new(&gateway);
    let text = SessionToken { cluster_id: ClusterId(2), ..build_token(6, 2) }.format_text();
    harness.send_input(&format!(
        "SESSION NEW\r\nMAX k 1 AFTER {text}\r\nPROGRESS k AFTER {text}\r\nSESSION {text}\r\nPROGRESS k\r\n"
    ));
    let replies = harness.take_replies();
    assert_eq!(replies.matches("-ERR session token belongs to another cluster").count(), 3, "{replies}");
    assert!(replies.lines().last().unwrap().starts_with("-NOSESSION"), "{replies}");
    assert_eq!(harness.request_count, 0);
}

#[test]
fn stops_reading_while_too_many_commands_are_unanswered() {
    let gateway = create_gateway();
    let mut harness = Harness::new(&gateway);
    assert_eq!(harness.send_input(&"MAX k 1\r\n".repeat(300_000)), Stop::Blocked);
    assert!(harness.handler.get_pipeline_bytes() < 9 << 20 && !harness.input.is_empty());
    assert!(harness.take_replies() == "+OK\r\n".repeat(300_000));
}

#[test]
fn cancels_waiting_queries_and_ignores_their_late_responses() {
    let gateway = create_gateway();
    let mut harness = Harness::new(&gateway);
    harness.send_input("ATLEAST k 1 WAIT 1000 AFTER new\r\nATLEAST k 2 WAIT 1000 AFTER new\r\nPING\r\n");
    harness.handler.cancel_waiting_queries(&CommandError::new(ErrorCode::Refused, "closing"));
    harness.send_input("");
    assert_eq!(harness.cancelled, harness.unanswered.iter().map(|request| request.0).collect::<Vec<_>>());
    assert_eq!(harness.take_replies(), "-REFUSED closing\r\n-REFUSED closing\r\n+PONG\r\n");
}
