//! Targets for what clients send: RESP, `BATCH`, packed items and session tokens.

use std::sync::Arc;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use bytes::Bytes;
use latchdb_command::admin::AdminRequest;
use latchdb_command::{
    ClusterId, PackedQueries, PackedUpdates, QueryPacker, SessionToken, ShardedToken, StreamId, UpdatePacker,
    UpdateTokens,
};
use latchdb_protocol::{
    BatchRequest, BatchRequestDecoder, BatchRequestEncoder, CommandParser, ReplyWriter, RequestParser, RespVersion,
    SessionStart, parse_reply, write_request,
};

use crate::parts::{join_parts, split_parts};
use crate::samples::{OTHER_COMMANDS, QUERIES, UPDATES, pack_commands};
use crate::store_input::{create_filled_store, prepare_payload, try_join_payload, verify_store};

/// Returns the arguments of each request in `input`, which arrives `read_size` bytes at a time, and whether the stream
/// is free of protocol errors.
fn split_requests(input: &[u8], read_size: usize) -> (Vec<Vec<Vec<u8>>>, bool) {
    let (mut parser, mut requests) = (RequestParser::default(), Vec::new());
    let (mut start, mut end) = (0, 0);
    loop {
        match parser.parse(&input[start..end]) {
            Ok(Some((arguments, size))) => {
                requests.push(arguments.map(<[u8]>::to_vec).collect());
                start += size;
            }
            Ok(None) if end < input.len() => end = input.len().min(end + read_size),
            result => return (requests, result.is_ok()),
        }
    }
}

/// Read boundaries do not change the requests, and no argument can make an error span two replies.
pub(crate) fn check_resp_requests(input: &[u8]) -> bool {
    let (requests, mut is_valid) = split_requests(input, input.len());
    assert_eq!((requests.clone(), is_valid), split_requests(input, 1));
    let (mut request_parser, mut command_parser) = (RequestParser::default(), CommandParser::default());
    for request in requests.iter().filter(|request| !request.is_empty()) {
        let mut encoded = Vec::new();
        write_request(&mut encoded, request);
        let (arguments, _) = request_parser.parse(&encoded).unwrap().unwrap();
        assert!(arguments.clone().eq(request));
        if let Err(error) = command_parser.parse(arguments) {
            is_valid = false;
            let mut reply = Vec::new();
            ReplyWriter::new(&mut reply, RespVersion::Resp2).write_error(&error);
            assert_eq!(parse_reply(&reply).unwrap().unwrap().1, reply.len());
        }
    }
    is_valid
}

pub(crate) fn build_resp_seeds() -> Vec<Vec<u8>> {
    let session_command = format!("SESSION {}", build_token(3).format_text());
    let commands = UPDATES.into_iter().chain(QUERIES).chain(OTHER_COMMANDS).chain([&*session_command]);
    let encode_both_forms = |command| {
        let mut seed = format!("{command}\r\n").into_bytes();
        let (requests, _) = split_requests(&seed, 1);
        write_request(&mut seed, &requests[0]);
        seed
    };
    commands.map(encode_both_forms).collect()
}

fn encode_batch_payload(encoder: &mut BatchRequestEncoder, request: &BatchRequest) -> Vec<u8> {
    let mut command = Vec::new();
    encoder.write_request(&mut command, 7, request);
    split_requests(&command, command.len()).0.remove(0).remove(1)
}

/// The parts are the payloads on one connection. Each accepted request survives encoding and decoding.
pub(crate) fn check_batch_requests(input: &[u8]) -> bool {
    let mut decoder = BatchRequestDecoder::default();
    let (mut second_encoder, mut second_decoder) = (BatchRequestEncoder::default(), BatchRequestDecoder::default());
    let mut is_valid = true;
    for payload in split_parts(input) {
        match decoder.decode_request(Bytes::copy_from_slice(payload)) {
            Ok((_, Ok(request))) => {
                let encoded = encode_batch_payload(&mut second_encoder, &request);
                assert_eq!(second_decoder.decode_request(encoded.into()).unwrap().1, Ok(request));
            }
            Ok((_, Err(_))) => is_valid = false,
            Err(_) => return false,
        }
    }
    is_valid
}

pub(crate) fn build_batch_seeds() -> Vec<Vec<u8>> {
    let build_queries =
        |session| BatchRequest::Queries { queries: pack_commands(&QUERIES[..4]).1, wait_ms: 5, session };
    let build_session_queries = |count| build_queries(Some(SessionStart::After(Arc::new(build_token(count)))));
    let build_session_updates = |count| {
        let tokens = UpdateTokens::from_token(Some(Arc::new(build_token(count))));
        BatchRequest::Updates(pack_commands(&UPDATES[..2]).0, Some(tokens))
    };
    let connections = [
        vec![BatchRequest::Updates(pack_commands(&UPDATES).0, None)],
        vec![build_queries(None), build_queries(Some(SessionStart::New))],
        [2, 2, 4, 1].map(build_session_queries).into(),
        vec![BatchRequest::Admin(AdminRequest::Explain { key: "rounds:1".into() })],
        [2, 2, 4].map(build_session_updates).into(),
    ];
    let encode_connection = |requests: Vec<BatchRequest>| {
        let mut encoder = BatchRequestEncoder::default();
        join_parts(requests.iter().map(|request| encode_batch_payload(&mut encoder, request)))
    };
    connections.map(encode_connection).into()
}

/// Accepted items survive repacking, and a store executes them. Every batch that an origin prepares can be applied.
pub(crate) fn check_packed_items(input: &[u8]) -> bool {
    let input = Bytes::copy_from_slice(input);
    let (updates, queries) = (PackedUpdates::parse(input.clone()), PackedQueries::parse(input));
    if let Ok(updates) = &updates {
        let mut packer = UpdatePacker::default();
        updates.iter().for_each(|update| packer.push(&update).unwrap());
        assert_eq!(packer.get_count(), updates.get_count());
        assert!(packer.finish().iter().eq(updates.iter()));

        let mut store = create_filled_store();
        let batch = prepare_payload(&mut store, updates);
        assert!(try_join_payload(&mut store, &batch));
        verify_store(&mut store);
    }
    if let Ok(queries) = &queries {
        let mut packer = QueryPacker::default();
        queries.iter().for_each(|query| packer.push(&query).unwrap());
        assert!(packer.finish().iter().eq(queries.iter()));

        let (mut store, mut results) = (create_filled_store(), Vec::new());
        store.advance_finality(u64::MAX, &[u64::MAX; 2]);
        while store.run_maintenance() {}
        store.evaluate_queries(queries, false, &mut results, Some(&mut Vec::new()));
        assert_eq!(results.len(), queries.get_count() as usize);
    }
    updates.is_ok() || queries.is_ok()
}

pub(crate) fn build_packed_seeds() -> Vec<Vec<u8>> {
    let updates = UPDATES.chunks(2).map(|commands| pack_commands(commands).0.as_bytes().to_vec());
    updates.chain(QUERIES.chunks(1).map(|commands| pack_commands(commands).1.as_bytes().to_vec())).collect()
}

fn build_token(stream_count: u64) -> SessionToken {
    let positions: Vec<_> =
        (1..=stream_count).map(|index| (StreamId(index << 40), 100 * stream_count + index)).collect();
    SessionToken { cluster_id: ClusterId(11), issuer: 22, catalog_version: 3, frontier: positions.into() }
}

/// The input is tried as token text, and as the bytes of a token before its checksum.
pub(crate) fn check_session_token(input: &[u8]) -> bool {
    let checksummed = URL_SAFE_NO_PAD.encode([input, &crc32fast::hash(input).to_le_bytes()].concat());
    let Ok(token) = ShardedToken::parse_text(input).or_else(|_| ShardedToken::parse_text(checksummed)) else {
        return false;
    };
    assert_eq!(ShardedToken::parse_text(token.format_text()).as_ref(), Ok(&token));
    for part in token.get_parts() {
        assert_eq!(token.find_part(part.cluster_id), Some(part));
        let mut joined = build_token(2);
        joined.join(part);
        assert!(joined.covers(part) && joined.covers(&build_token(2)));
    }
    true
}

pub(crate) fn build_token_seeds() -> Vec<Vec<u8>> {
    let encode_both_forms = |token: ShardedToken| {
        let text = token.format_text();
        let bytes = URL_SAFE_NO_PAD.decode(&text).unwrap();
        [bytes[..bytes.len() - size_of::<u32>()].to_vec(), text.into_bytes()]
    };
    let sharded =
        ShardedToken::from_iter([build_token(2), SessionToken { cluster_id: ClusterId(12), ..build_token(1) }]);
    let tokens = [0, 1, 9].map(|stream_count| ShardedToken::from_iter([build_token(stream_count)]));
    tokens.into_iter().chain([sharded]).flat_map(encode_both_forms).collect()
}
