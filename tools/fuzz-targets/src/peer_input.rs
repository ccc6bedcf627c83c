//! Targets for what peers send: frames, and the messages in them.

/// The framing is private to the server. Including the file also keeps TLS and HTTP out of the instrumented build.
#[path = "../../../crates/server/src/peer/frame.rs"]
#[allow(dead_code)]
mod frame;

use std::collections::BTreeMap;

use bytes::Bytes;
use futures::executor::block_on;
use latchdb_command::ReplicaId;
use latchdb_replica::describe_message;

use self::frame::{Frame, FrameReader, write_frames};
use crate::assertions::catch_invariant_violation;
use crate::parts::{join_parts, split_parts};
use crate::recording::{Process, RECORDING, REPLICA_COUNT, Step, create_disk};

/// The recording continues after the input, so that a mutated message can start an exchange that then completes.
const FOLLOWING_STEP_COUNT: usize = 120;
const SEEDS_PER_MESSAGE_KIND: usize = 3;

fn encode_frames(messages: impl IntoIterator<Item = Bytes>) -> Vec<u8> {
    let mut bytes = Vec::new();
    block_on(write_frames(&mut bytes, &messages.into_iter().map(Frame::new).collect::<Vec<_>>())).unwrap();
    bytes
}

/// The delivered messages are exactly those that a prefix of the input encodes.
pub(crate) fn check_peer_frames(input: &[u8]) -> bool {
    let (first_read, second_read) = input.split_at(input.len() / 2);
    let mut reader = FrameReader::new(tokio::io::AsyncReadExt::chain(first_read, second_read));
    let messages = std::iter::from_fn(|| block_on(reader.read_messages()).ok()).flatten();
    let encoded = encode_frames(messages);
    assert!(input.starts_with(&encoded));
    encoded.len() == input.len()
}

pub(crate) fn build_frame_seeds() -> Vec<Vec<u8>> {
    let build_message = |length: &usize| Bytes::from(vec![7; *length]);
    [&[0][..], &[1, 0, 40], &[3, 70_000]].map(|lengths| encode_frames(lengths.iter().map(build_message))).into()
}

/// The first two bytes are the number of recorded steps to replay. Each part is a source byte and a message.
pub(crate) fn check_peer_messages(input: &[u8]) -> bool {
    let Some((step_count, parts)) = input.split_first_chunk() else { return false };
    let parts = split_parts(parts);
    let decode_part = |part: &&[u8]| {
        let (&source, message) = part.split_first()?;
        let source = ReplicaId(1 + u16::from(source.wrapping_sub(1)) % (REPLICA_COUNT - 1));
        let is_decodable = !describe_message(message).starts_with("malformed");
        is_decodable.then(|| Step::Message { source, message: Bytes::copy_from_slice(message) })
    };
    // The replay is slow, so it is reserved for inputs in which every message gets past the decoder.
    let Some(steps) = parts.iter().map(decode_part).collect::<Option<Vec<_>>>() else { return false };
    let (preceding, following) =
        RECORDING.steps.split_at(usize::from(u16::from_le_bytes(*step_count)) % RECORDING.steps.len());
    catch_invariant_violation(|| {
        let mut process = Process::start(0, create_disk(0)).unwrap();
        for step in preceding.iter().chain(&steps).chain(following.iter().take(FOLLOWING_STEP_COUNT)).cloned() {
            process.execute_step(step);
        }
        process.exercise_state();
        true
    })
}

/// Each seed has a recorded message of some kind, and the next message to the same destination.
pub(crate) fn build_message_seeds() -> Vec<Vec<u8>> {
    let deliveries = &RECORDING.deliveries;
    // Replica 0 does not receive every kind of message, so those to the other replicas are sampled too.
    let mut indexes_by_kind = BTreeMap::<(String, bool), Vec<usize>>::new();
    for (index, delivery) in deliveries.iter().enumerate() {
        let kind = describe_message(&delivery.message).split(' ').nth(2).unwrap().to_owned();
        indexes_by_kind.entry((kind, delivery.destination.0 == 0)).or_default().push(index);
    }
    let build_seed = |&index: &usize| {
        let first = &deliveries[index];
        let selected = deliveries[index..].iter().filter(|delivery| delivery.destination == first.destination).take(2);
        let parts = join_parts(selected.map(|delivery| [&[delivery.source.0 as u8][..], &delivery.message].concat()));
        [&(first.step_count as u16).to_le_bytes()[..], &parts].concat()
    };
    let sampled = indexes_by_kind
        .values()
        .flat_map(|indexes| indexes.iter().step_by(indexes.len().div_ceil(SEEDS_PER_MESSAGE_KIND)));
    sampled.map(build_seed).collect()
}
