//! Session tokens: their text form and their order.

use latchdb_command::{ClusterId, SessionToken, StreamId};
use proptest::collection::vec;
use proptest::prelude::*;

fn build_token(issuer: u64, positions: &[(u64, u64)]) -> SessionToken {
    let frontier = positions.iter().map(|&(stream, sequence)| (StreamId(stream), sequence)).collect();
    SessionToken { cluster_id: ClusterId(7), issuer, catalog_version: 1, frontier }
}

fn generate_token() -> impl Strategy<Value = SessionToken> {
    (0..3u64, 0..3u32, vec((0..4u64, 0..4u64), 0..6)).prop_map(|(issuer, catalog_version, positions)| SessionToken {
        catalog_version,
        ..build_token(issuer, &positions)
    })
}

proptest! {
    #[test]
    fn text_round_trips_and_is_url_safe(issuer: u64, positions: Vec<(u64, u64)>) {
        let token = build_token(issuer, &positions);
        let text = token.format_text();
        prop_assert!(text.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte)));
        prop_assert_eq!(SessionToken::parse_text(text)?, token);
    }

    #[test]
    fn covers_agrees_with_comparison_of_each_stream(left in generate_token(), right in generate_token()) {
        let dominates = (0..4).map(StreamId).all(|id| left.frontier.get_sequence(id) >= right.frontier.get_sequence(id));
        prop_assert_eq!(left.covers(&right), dominates && left.catalog_version >= right.catalog_version);
    }

    #[test]
    fn advance_covers_the_session_and_the_reply(tokens in [generate_token(), generate_token(), generate_token()]) {
        let [sent, mut session, mut reply] = tokens;
        session.join(&sent);
        reply.join(&sent);
        let mut advanced = session.clone();
        advanced.advance(&sent, &reply);
        prop_assert!(advanced.covers(&session) && advanced.covers(&reply));
        let is_issuer_justified = advanced.issuer == reply.issuer && (reply.covers(&session) || session.issuer == reply.issuer);
        prop_assert!(advanced.issuer == 0 || is_issuer_justified);
    }
}

#[test]
fn rejects_every_truncation_and_every_changed_character() {
    let text = build_token(9, &[(1, 5), (u64::MAX, 300)]).format_text().into_bytes();
    for index in 0..text.len() {
        assert!(SessionToken::parse_text(&text[..index]).is_err(), "length {index}");
        let mut altered = text.clone();
        altered[index] = if text[index] == b'A' { b'B' } else { b'A' };
        assert!(SessionToken::parse_text(altered).is_err(), "index {index}");
    }
}

#[test]
fn advance_drops_a_retired_stream_unless_it_moved_after_the_query_was_sent() {
    let (sent, reply) = (build_token(1, &[(1, 5), (2, 5)]), build_token(2, &[(2, 6), (3, 1)]));
    for (session, expected) in [
        (sent.clone(), reply.clone()),
        (build_token(1, &[(1, 5), (2, 9)]), build_token(0, &[(2, 9), (3, 1)])),
        (build_token(1, &[(1, 6), (2, 5)]), build_token(0, &[(1, 6), (2, 6), (3, 1)])),
    ] {
        let mut advanced = session;
        advanced.advance(&sent, &reply);
        assert_eq!(advanced, expected);
    }
}
