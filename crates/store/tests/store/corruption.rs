//! Corrupt payloads and chunks give an error or some valid state, and never a panic.

use latchdb_command::{Operation, RegionId, RegionSet};
use latchdb_encoding::put_varint;
use latchdb_store::UpdateBatch;
use proptest::prelude::*;
use proptest::sample::Index;

use crate::convergence::{NAMES, generate_update};
use crate::harness::{Replica, create_final_query, create_increment, create_tally, create_update};

#[derive(Clone, Debug)]
enum Mutation {
    Replace(Index, u8),
    Insert(Index, Vec<u8>),
    Truncate(Index),
}

fn generate_mutations() -> impl Strategy<Value = Vec<Mutation>> {
    let bytes = || prop_oneof![any::<u8>(), 0..4u8, Just(0xff)];
    let mutation = prop_oneof![
        6 => (any::<Index>(), bytes()).prop_map(|(index, byte)| Mutation::Replace(index, byte)),
        2 => (any::<Index>(), prop::collection::vec(bytes(), 1..12))
            .prop_map(|(index, bytes)| Mutation::Insert(index, bytes)),
        1 => any::<Index>().prop_map(Mutation::Truncate),
    ];
    prop::collection::vec(mutation, 1..4)
}

fn mutate_bytes(mut bytes: Vec<u8>, mutations: &[Mutation]) -> Vec<u8> {
    for mutation in mutations {
        let length = bytes.len();
        match mutation {
            _ if length == 0 => {}
            Mutation::Replace(index, byte) => bytes[index.index(length)] = *byte,
            Mutation::Insert(index, inserted) => {
                _ = bytes.splice(index.index(length)..index.index(length), inserted.clone())
            }
            Mutation::Truncate(index) => bytes.truncate(index.index(length)),
        }
    }
    bytes
}

/// Whatever was joined can be finalized, queried and copied.
fn assert_state_is_valid(replica: &mut Replica) {
    replica.finalize_keys(u64::MAX);
    for keyspace in replica.get_schema().clone().get_keyspaces() {
        NAMES.iter().for_each(|name| _ = replica.run_query(&create_final_query(&format!("{}:{name}", keyspace.name))));
    }
    assert_eq!(Replica::from_snapshot(0, &replica.take_snapshot(0)).compute_digest(), replica.compute_digest());
}

proptest! {
    #![proptest_config(ProptestConfig { cases: ProptestConfig::default().cases * 8, ..Default::default() })]

    #[test]
    fn survives_corrupt_payload(
        updates in prop::collection::vec(generate_update(), 1..30),
        mutations in generate_mutations(),
    ) {
        let mut replica = Replica::new(0);
        let payload = mutate_bytes(replica.prepare_batch(&updates, 1).0.payload, &mutations);
        let _ = replica.join_batches(&[UpdateBatch { region: RegionId(0), timestamp: 1, payload: &payload }]);
        assert_state_is_valid(&mut replica);
    }

    #[test]
    fn samples_hold_after_further_updates(updates in [(); 2].map(|()| prop::collection::vec(generate_update(), 1..30))) {
        let mut replica = Replica::new(0);
        let (batch, _) = replica.prepare_batch(&updates[0], 2);
        let (concurrent_batch, _) = Replica::new(0).prepare_batch(&updates[1], 1);
        replica.apply_batches([&batch]);
        let samples = replica.sample_keys(create_bit_source());
        replica.apply_batches([&concurrent_batch]);
        samples.iter().for_each(|sample| assert_eq!(replica.verify_sample(sample), Some(true), "{sample:?}"));
    }

    #[test]
    fn survives_corrupt_chunk(
        updates in prop::collection::vec(generate_update(), 1..30),
        mutations in generate_mutations(),
    ) {
        let mut replica = Replica::new(0);
        let (batch, _) = replica.prepare_batch(&updates, 1);
        replica.apply_batches([&batch]);
        for chunk in replica.take_snapshot(0) {
            let chunk = mutate_bytes(chunk, &mutations);
            for replica in [&mut Replica::new(0), &mut replica] {
                let _ = replica.install_chunk(&chunk, RegionSet::ALL);
                assert_state_is_valid(replica);
            }
        }
    }
}

fn create_bit_source() -> impl FnMut() -> u64 {
    let mut counter = 0u64;
    move || {
        counter += 1;
        xxhash_rust::xxh3::xxh3_64(&counter.to_le_bytes())
    }
}

#[test]
fn samples_of_a_final_key_do_not_hold_at_a_greater_value() {
    let (mut sampler, mut peer) = (Replica::new(0), Replica::new(0));
    peer.commit_update("prizes:a", create_tally("extra"), 1);
    peer.apply_batches([&sampler.commit_update("prizes:a", Operation::Seal, 2)]);
    [&mut sampler, &mut peer].into_iter().for_each(|replica| replica.finalize_keys(2));
    let samples = sampler.sample_keys(create_bit_source());
    assert!(samples.iter().any(|sample| peer.verify_sample(sample) == Some(false)), "{samples:?}");
}

#[test]
fn samples_find_one_extra_member_of_a_large_set() {
    let create_addition =
        |index| create_update("friends:a", Operation::Add { member: format!("member-{index}").leak().as_bytes() });
    let (mut sampler, mut peer, mut draw_bits) = (Replica::new(0), Replica::new(0), create_bit_source());
    peer.apply_batches([&sampler.commit_updates(&Vec::from_iter((1..5000).map(create_addition)), 1)]);
    let mut count_mismatches = |sampler: &Replica| {
        let samples = (0..500).flat_map(|_| sampler.sample_keys(&mut draw_bits));
        samples.filter(|sample| peer.verify_sample(sample) != Some(true)).count()
    };
    assert_eq!(count_mismatches(&sampler), 0);
    sampler.commit_updates(&[create_addition(0)], 2);
    assert!(count_mismatches(&sampler) > 0);
}

#[test]
fn rejects_truncated_input_and_unknown_version_region_or_keyspace() {
    let mut source = Replica::new(0);
    source.extend_schema("keyspaces.later = { type = 'tally' }", None);
    let (known, unknown) =
        (source.commit_update("wins:a", create_tally("e"), 1), source.commit_update("later:a", create_tally("e"), 1));
    let apply_payload = |region, payload| {
        Replica::new(0).join_batches(&[UpdateBatch { region: RegionId(region), timestamp: 1, payload }])
    };
    assert!(apply_payload(0, &known.payload).is_ok());
    assert!(apply_payload(32, &known.payload).is_err());
    assert!(apply_payload(0, &unknown.payload).is_err());
    assert!((1..known.payload.len()).all(|length| apply_payload(0, &known.payload[..length]).is_err()));

    let mut chunk = source.take_snapshot(0).remove(0);
    assert!(Replica::new(0).install_chunk(&chunk, RegionSet::ALL).is_err());
    assert!(source.install_chunk(&chunk[..chunk.len() - 1], RegionSet::ALL).is_err());
    chunk[0] = 9;
    let error = source.install_chunk(&chunk, RegionSet::ALL).unwrap_err();
    assert_eq!(error.to_string(), "snapshot chunk has version 9: expected 1 or 2");
}

#[test]
fn rejects_increment_that_continues_no_dot_of_its_own_payload() {
    let prepare_payload = |sequences: &[u64]| {
        let create_item = |(key, &sequence)| create_update(key, create_increment(0, sequence, 1));
        // The names share no prefix, so the second record depends on the first only for its dot.
        let updates: Vec<_> = ["shots:a", "shots:b"].into_iter().zip(sequences).map(create_item).collect();
        Replica::new(0).prepare_batch(&updates, 1).0.payload
    };
    let apply_payloads = |payloads: &[&[u8]]| {
        let batches = payloads.iter().map(|&payload| UpdateBatch { region: RegionId(0), timestamp: 1, payload });
        Replica::new(0).join_batches(&batches.collect::<Vec<_>>())
    };
    let first_record = prepare_payload(&[1]);
    let continuation = prepare_payload(&[1, 2]).split_off(first_record.len());
    assert!(apply_payloads(&[&[&first_record[..], &continuation].concat()]).is_ok());
    assert!(apply_payloads(&[&first_record, &continuation]).is_err());
    // The first record ends with its sequence number, and `u64::MAX` has no successor.
    let mut last_record = first_record[..first_record.len() - 1].to_vec();
    put_varint(&mut last_record, u64::MAX);
    assert!(apply_payloads(&[&last_record]).is_ok());
    assert!(apply_payloads(&[&[last_record, continuation].concat()]).is_err());
}
