//! A connection that sends many requests, or reads no replies.

use latchdb_command::admin::AdminRequest;
use latchdb_command::limits::{MAX_ADMIN_ELEMENTS, MAX_TOKEN_STREAMS};
use latchdb_command::{FinalValue, Path, QueryPacker};
use latchdb_protocol::{BatchRequest, ClientBatchCodec, SessionStart};

use super::*;
use crate::resp::batches::WAITS_PER_FENCE;
use crate::resp::handler::{MAX_OUTPUT_BYTES, MAX_UNANSWERED_BYTES};

const PAGE_BYTES: usize = 4 << 20;

impl Harness<'_> {
    fn send_batches(&mut self, batch_count: usize, wait_ms: u32) -> Stop {
        let (mut codec, mut packer) = (ClientBatchCodec::default(), QueryPacker::default());
        packer.push(&Query::Final { key: b"k", path: Path::ROOT, cursor: None, count: None }).unwrap();
        let request = BatchRequest::Queries { queries: packer.finish(), wait_ms, session: Some(SessionStart::New) };
        (0..batch_count).for_each(|id| codec.encoder.write_request(&mut self.input, id as u64, &request));
        self.send_input("")
    }

    /// Answers every request with a page of `PAGE_BYTES`, and returns the number of pages in the output.
    fn answer_with_pages(&mut self) -> usize {
        while let Some((id, _)) = self.unanswered.pop() {
            let page = Answer::Final(FinalValue::List(vec![vec![0; PAGE_BYTES]]));
            self.send_response(id, ResponseBody::Queries(vec![Ok(page)]));
        }
        self.handler.context.output.len() / PAGE_BYTES
    }
}

#[test]
fn waiting_queries_are_read_no_faster_than_the_engine_evaluates_them() {
    let gateway = create_gateway();
    let mut harness = Harness::new(&gateway);
    assert_eq!(harness.send_batches(5 * WAITS_PER_FENCE, 1000), Stop::Blocked);
    assert_eq!(harness.unanswered.len(), 2 * (WAITS_PER_FENCE + 1));
    let is_fence = |(_, request): &(_, Request)| matches!(request, Request::Queries { wait_ms: 0, .. });
    while let Some(index) = harness.unanswered.iter().position(is_fence) {
        let (id, _) = harness.unanswered.remove(index);
        harness.send_response(id, ResponseBody::Queries(Vec::new()));
    }
    assert_eq!((harness.unanswered.len(), harness.handler.context.output.len()), (5 * WAITS_PER_FENCE, 0));
}

#[test]
fn unread_page_defers_later_queries_unless_the_input_is_blocked() {
    let gateway = create_gateway();
    let mut harness = Harness::new(&gateway);
    harness.send_input(&"FINAL k COUNT 100000 AFTER new\r\n".repeat(20));
    assert_eq!(harness.answer_with_pages(), 1);
    assert_eq!(harness.send_input("MAX k 1\r\n"), Stop::Blocked);
    assert_eq!(harness.answer_with_pages(), MAX_OUTPUT_BYTES / PAGE_BYTES);
}

#[test]
fn batches_in_flight_are_refused_once_the_output_is_full() {
    let gateway = create_gateway();
    let mut harness = Harness::new(&gateway);
    harness.send_batches(40, 0);
    assert_eq!(harness.answer_with_pages(), 2 * MAX_OUTPUT_BYTES / PAGE_BYTES);
    assert!(
        harness.handler.is_idle()
            && harness.handler.context.output.ends_with(b"on this connection [reason=buffer_budget]\r\n")
    );
}

fn build_largest_token() -> SessionToken {
    let frontier = (0..MAX_TOKEN_STREAMS as u64).map(|stream| (StreamId(stream), 1)).collect();
    SessionToken { frontier, ..build_token(0, 0) }
}

#[test]
fn requests_are_charged_for_a_token_that_they_do_not_repeat() {
    let (gateway, token) = (create_gateway(), Arc::new(build_largest_token()));
    let token_bytes = size_of_val(token.frontier.get_positions());
    let mut packer = latchdb_command::UpdatePacker::default();
    packer.push(&latchdb_command::Update { key: b"k", path: Path::ROOT, operation: Operation::Max(1) }).unwrap();
    let updates = BatchRequest::Updates(packer.finish(), Some(UpdateTokens::from_token(Some(token.clone()))));
    let wait =
        BatchRequest::Queries { queries: Default::default(), wait_ms: 1, session: Some(SessionStart::After(token)) };
    for (request, max_bytes) in [(updates, MAX_UNANSWERED_BYTES), (wait, 3 * MAX_UNANSWERED_BYTES)] {
        let (mut harness, mut codec) = (Harness::new(&gateway), ClientBatchCodec::default());
        (0..100).for_each(|id| codec.encoder.write_request(&mut harness.input, id, &request));
        assert_eq!(harness.send_input(""), Stop::Blocked);
        assert!(harness.unanswered.len() <= max_bytes / token_bytes, "{} requests", harness.unanswered.len());
    }
}

#[test]
fn update_behind_the_size_limit_of_tokens_keeps_its_own_token_in_another_request() {
    let (gateway, token) = (create_gateway(), build_token(0, u64::MAX));
    let mut harness = Harness::new(&gateway);
    let session = build_largest_token().format_text();
    harness.send_input(&format!("*2\r\n$7\r\nSESSION\r\n${}\r\n{session}\r\n", session.len()));
    harness.send_input(&format!("MAX a 1\r\nMAX b 1 AFTER {}\r\n", token.format_text()));
    assert_eq!(harness.unanswered.len(), 2);
    assert_eq!(harness.last_tokens, UpdateTokens::from_token(Some(Arc::new(token))));
    let commands = String::from_iter((0..100).map(|index| format!("MAX k{index} 1\r\n")));
    assert_eq!(harness.send_input(&commands), Stop::Blocked);
    assert_eq!(harness.take_replies().matches("+OK").count(), 103);
}

#[test]
fn request_for_a_writer_is_charged_for_the_keyspaces_of_its_reply() {
    let gateway = create_gateway();
    Arc::make_mut(&mut gateway.engine.triggers.write().unwrap()).spanning_counter_name_bytes =
        MAX_UNANSWERED_BYTES / 10;
    let (mut harness, mut codec) = (Harness::new(&gateway), ClientBatchCodec::default());
    let request = BatchRequest::Admin(AdminRequest::CreateWriter);
    (0..100).for_each(|id| codec.encoder.write_request(&mut harness.input, id, &request));
    let (_, stop) = harness.handler.handle_input(&mut harness.parsers, &harness.input);
    assert_eq!((stop, gateway.engine.take_events().len()), (Stop::Blocked, 10));
}

#[test]
fn admin_request_with_too_many_elements_is_rejected_before_it_is_parsed() {
    let gateway = create_gateway();
    let mut harness = Harness::new(&gateway);
    let json = format!(r#"{{"request":"get_schema","extra":[{}0]}}"#, "[0],".repeat(MAX_ADMIN_ELEMENTS / 2));
    harness.send_input(&format!("*2\r\n$5\r\nADMIN\r\n${}\r\n{json}\r\n", json.len()));
    assert!(harness.take_replies().contains("JSON names and values: expected at most"));
}
