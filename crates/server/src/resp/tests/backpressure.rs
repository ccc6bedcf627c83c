//! A connection that sends many requests, or reads no replies.

use latchdb_command::{FinalValue, Path, QueryPacker};
use latchdb_protocol::{BatchRequest, ClientBatchCodec, SessionStart};

use super::*;
use crate::resp::batches::WAITS_PER_FENCE;
use crate::resp::handler::MAX_OUTPUT_BYTES;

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
