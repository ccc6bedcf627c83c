//! The `BATCH` codec.

use std::sync::Arc;

use bytes::Bytes;
use latchdb_command::admin::{AdminRequest, AdminResponse};
use latchdb_command::*;
use latchdb_protocol::*;
use proptest::collection::vec;
use proptest::prelude::*;

fn build_token(issuer: u64, positions: impl IntoIterator<Item = (u64, u64)>) -> Arc<SessionToken> {
    let frontier = positions.into_iter().map(|(stream, sequence)| (StreamId(stream), sequence)).collect();
    Arc::new(SessionToken { cluster_id: ClusterId(1), issuer, catalog_version: issuer as u32, frontier })
}

fn build_queries(session: Option<SessionStart>) -> BatchRequest {
    let mut packer = QueryPacker::default();
    packer.push(&Query::Filled { key: b"r:1" }).unwrap();
    BatchRequest::Queries { queries: packer.finish(), wait_ms: 300, session }
}

fn build_results() -> ResponseBody {
    let entries =
        FinalValue::Entries(vec![(b"a".to_vec(), FinalValue::Integer(-5)), (b"b".to_vec(), FinalValue::Empty)]);
    ResponseBody::Queries(vec![
        Ok(Answer::Pending),
        Ok(Answer::Yes),
        Err(CommandError::new(ErrorCode::Never, "final below 100")),
        Ok(Answer::Progress(99)),
        Ok(Answer::Filled(vec![0, 200])),
        Ok(Answer::Final(FinalValue::List(vec![b"x".to_vec(), Vec::new()]))),
        Ok(Answer::FinalPage { next_cursor: 2, page: FinalValue::Entries(vec![(b"outer".to_vec(), entries)]) }),
        Ok(Answer::Rank { rank: 3, score: -4 }),
        Ok(Answer::Conflicts(vec![(1, vec![b"a".to_vec(), b"b".to_vec()])])),
        Ok(Answer::Feed {
            cursor: vec![1],
            events: vec![FeedEvent { key: b"w:a".to_vec(), event_id: "e".into(), position: None }],
        }),
    ])
}

/// Both ends of one connection.
#[derive(Default)]
struct Link {
    client: ClientBatchCodec,
    server: ServerBatchCodec,
}

impl Link {
    fn encode_request(&mut self, request_id: u64, request: &BatchRequest) -> Bytes {
        let (mut frame, mut parser) = (Vec::new(), RequestParser::default());
        self.client.encoder.write_request(&mut frame, request_id, request);
        let (arguments, _) = parser.parse(&frame).unwrap().unwrap();
        match CommandParser::default().parse(arguments) {
            Ok(Command::Batch(payload)) => Bytes::copy_from_slice(payload),
            other => panic!("expected BATCH, got {other:?}"),
        }
    }

    fn encode_reply(&mut self, write: impl FnOnce(&mut BatchReplyEncoder, &mut Vec<u8>)) -> Vec<u8> {
        let mut frame = Vec::new();
        write(&mut self.server.encoder, &mut frame);
        match parse_reply(&frame) {
            Ok(Some((Reply::Bulk(payload), _))) => payload.to_vec(),
            other => panic!("expected a bulk string, got {other:?}"),
        }
    }

    #[track_caller]
    fn transfer_request(&mut self, request: BatchRequest) {
        let payload = self.encode_request(u64::MAX, &request);
        assert_eq!(self.server.decoder.decode_request(payload), Ok((u64::MAX, Ok(request))));
    }

    /// Returns the size of the payload.
    #[track_caller]
    fn transfer_response(&mut self, body: ResponseBody, token: &Arc<SessionToken>) -> usize {
        let response = Response { body, token: token.clone() };
        let payload = self.encode_reply(|encoder, frame| encoder.write_response(frame, 9, &response));
        let Ok((9, BatchReply::Response(decoded))) = self.client.decoder.decode_reply(&payload) else {
            panic!("no response")
        };
        assert_eq!((decoded.body, decoded.token), (response.body, response.token));
        payload.len()
    }
}

const ACKNOWLEDGED: ResponseBody = ResponseBody::Updates { failures: Vec::new() };

#[test]
fn every_kind_of_request_and_reply_round_trips() {
    let (mut link, token) = (Link::default(), build_token(1, [(1, 1)]));
    let mut packer = UpdatePacker::default();
    packer.push(&Update { key: b"m:a", path: Path::ROOT, operation: Operation::Max(1) }).unwrap();
    link.transfer_request(BatchRequest::Updates(packer.finish(), None));
    link.transfer_request(BatchRequest::Updates(packer.finish(), None));
    let mut tokens = latchdb_command::UpdateTokens::default();
    for (index, token) in (0..).zip([None, Some(&token), None, Some(&token)]) {
        packer.push(&Update { key: b"best:a", path: Path::ROOT, operation: Operation::Seal }).unwrap();
        tokens.push_token(index, token);
    }
    link.transfer_request(BatchRequest::Updates(packer.finish(), Some(tokens)));
    link.transfer_request(BatchRequest::Admin(AdminRequest::GetStatus { include_digest: true }));
    link.transfer_request(build_queries(None));
    link.transfer_request(build_queries(Some(SessionStart::New)));

    let error = CommandError::new(ErrorCode::Overloaded, "queue is full");
    link.transfer_response(build_results(), &token);
    link.transfer_response(ResponseBody::Failed(error.clone()), &token);
    let payload = link.encode_reply(|encoder, frame| encoder.write_error(frame, 1, &error));
    assert!(
        matches!(link.client.decoder.decode_reply(&payload), Ok((1, BatchReply::Error(decoded))) if decoded == error)
    );
    let response = AdminResponse::Done(vec!["added".into()]);
    let payload = link.encode_reply(|encoder, frame| encoder.write_admin_response(frame, 2, &response));
    assert!(
        matches!(link.client.decoder.decode_reply(&payload), Ok((2, BatchReply::Admin(decoded))) if decoded == response)
    );
}

#[test]
fn advancing_token_costs_one_byte_per_stream_and_an_unchanged_one_nothing() {
    let mut link = Link::default();
    let build_frontier = |sequence| build_token(7, (0..200).map(move |index| (index << 52, sequence)));
    assert_eq!(link.transfer_response(ACKNOWLEDGED, &build_frontier(1_000_000)), 2222);
    assert_eq!(link.transfer_response(ACKNOWLEDGED, &build_frontier(1_000_063)), 205);
    assert_eq!(link.transfer_response(ACKNOWLEDGED, &build_frontier(1_000_063)), 3);
}

#[test]
fn request_with_an_invalid_item_keeps_the_token_state_in_step() {
    let mut link = Link::default();
    let mut payload =
        link.encode_request(4, &build_queries(Some(SessionStart::After(build_token(1, [(1, 5)]))))).to_vec();
    payload.push(0xff);
    assert!(matches!(link.server.decoder.decode_request(payload.into()), Ok((4, Err(_)))));
    link.transfer_request(build_queries(Some(SessionStart::After(build_token(1, [(1, 6)])))));
}

#[test]
fn example_of_the_manual_is_what_the_codec_produces() {
    let example = include_str!("../../../docs/batch-format.md").split("```").nth(1).unwrap();
    let hex_bytes = example.lines().flat_map(|line| line.split("  ").next().unwrap().split_whitespace());
    let expected: Vec<u8> = hex_bytes.map(|hex| u8::from_str_radix(hex, 16).unwrap()).collect();
    let mut packer = UpdatePacker::default();
    for (sequence, amount) in [(1, 5), (2, 300)] {
        let operation = Operation::Increment { amount, dot: Dot { writer_id: WriterId(9), sequence } };
        packer.push(&Update { key: b"c:a", path: Path::ROOT, operation }).unwrap();
    }
    assert_eq!(Link::default().encode_request(7, &BatchRequest::Updates(packer.finish(), None)), expected);
}

#[test]
fn rejects_invalid_headers() {
    for payload in
        [&b""[..], b"\x02\x00\x00", b"\x01\x00\x09", b"\x01\x00\x01\x00\x02", b"\x01\x00\x01\x00\x03\x00\x00"]
    {
        assert!(BatchRequestDecoder::default().decode_request(Bytes::from_static(payload)).is_err(), "{payload:?}");
    }
}

proptest! {
    #[test]
    fn any_sequence_of_tokens_round_trips(
        tokens in vec((0..3u64, vec((0..2u64, prop_oneof![1..3u64, any::<u64>()]), 0..5)), 1..20),
    ) {
        let mut link = Link::default();
        for (issuer, positions) in tokens {
            let token = build_token(issuer, positions);
            link.transfer_response(ACKNOWLEDGED, &token);
            link.transfer_request(build_queries(Some(SessionStart::After(token))));
        }
    }

    #[test]
    fn any_pattern_of_update_failures_round_trips(codes in vec(prop::option::of(0..2usize), 0..40)) {
        let failures = (0..).zip(codes).filter_map(|(index, code)| Some((index, CommandError::new(ErrorCode::ALL[code?], "x"))));
        Link::default().transfer_response(ResponseBody::Updates { failures: failures.collect() }, &build_token(1, []));
    }

    #[test]
    fn truncated_or_corrupted_reply_is_rejected_or_can_be_encoded_again(index: prop::sample::Index, byte: u8) {
        let response = Response { body: build_results(), token: build_token(1, [(1, 1)]) };
        let mut payload = Link::default().encode_reply(|encoder, frame| encoder.write_response(frame, 9, &response));
        prop_assert!(BatchReplyDecoder::default().decode_reply(&payload[..index.index(payload.len())]).is_err());
        *index.get_mut(&mut payload) = byte;
        if let Ok((_, BatchReply::Response(decoded))) = BatchReplyDecoder::default().decode_reply(&payload) {
            Link::default().transfer_response(decoded.body, &decoded.token);
        }
    }
}
