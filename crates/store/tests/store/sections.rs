//! The urgent and the bulk section of a batch.

use latchdb_command::Operation;
use latchdb_store::Sections;

use crate::harness::{Batch, Replica, create_fill, create_increment, create_tally, create_update};

fn create_replica(region: u8) -> Replica {
    let mut replica = Replica::new(region);
    replica.extend_schema("keyspaces.hits = { type = 'counter' }", None);
    replica
}

fn split_batch(batch: &Batch) -> [Batch; 2] {
    let sections = Sections::split_payload(&batch.payload);
    [sections.urgent, sections.bulk].map(|section| Batch { payload: section.to_vec(), ..*batch })
}

#[test]
fn urgent_section_has_the_sealable_and_triggered_keyspaces() {
    let updates = [
        create_update("best:a", Operation::Max(1)),
        create_update("wins:a", create_tally("match")),
        create_update("friends:a", Operation::Add { member: b"b" }),
        create_update("rounds:a", create_fill(0, "result")),
        create_update("best:b", Operation::Max(1)),
    ];
    let (mut origin, mut receiver) = (create_replica(0), create_replica(1));
    let batch = origin.commit_updates(&updates, 2);
    assert_eq!(Sections::split_payload(&batch.payload).list_bulk_keyspaces().count(), 2);
    let [urgent, bulk] = split_batch(&batch);
    receiver.apply_batches([&urgent]);
    assert_eq!(receiver.get_key_count(), 2);
    receiver.assert_total("wins:a", 1);
    receiver.apply_batches([&bulk]);
    assert_eq!(receiver.compute_digest(), origin.compute_digest());
}

#[test]
fn writer_stays_in_the_urgent_section_so_that_its_dots_form_runs() {
    const INCREMENT_COUNT: u64 = 10_000;
    let create_item =
        |sequence| create_update(["shots:a", "hits:a"][sequence as usize % 2], create_increment(0, sequence, 1));
    let updates = Vec::from_iter((1..=INCREMENT_COUNT).map(create_item));
    let (mut origin, mut successor) = (create_replica(0), create_replica(0));
    let batch = origin.commit_updates(&updates, 2);
    assert!(batch.payload.len() < 6 * INCREMENT_COUNT as usize, "{} bytes", batch.payload.len());
    split_batch(&batch).iter().for_each(|section| successor.apply_batches([section]));
    successor.assert_total("hits:a", INCREMENT_COUNT as i64 / 2);
    let (retry, exceptions) = successor.prepare_batch(&updates, 3);
    assert_eq!((retry.payload.len(), exceptions.len()), (0, 0));
}

#[test]
fn number_block_has_the_effect_and_the_dots_of_its_records() {
    let create_item = |index: u64| {
        let name = format!("{}{}", "player:".repeat(1 + index as usize % 2 * 30), 10_000_000 + index * 7919 % 1000);
        match index % 4 {
            0 => create_update(format!("best:{name}"), Operation::Max(index as i64 - 500)),
            1 => create_update(format!("fastest:{name}"), Operation::Min(-(index as i64))),
            2 if index % 100 == 2 => create_update(format!("friends:{name}"), Operation::Add { member: b"b" }),
            _ => create_update(format!("hits:{name}"), create_increment(0, 1 + index / 2, index)),
        }
    };
    // Only one of two neighbours can have each dot.
    let updates = Vec::from_iter((0..4000).filter(|index| index % 4 != 2 || index % 100 == 2).map(create_item));
    let [mut plain, mut packing, mut successor] = [0; 3].map(create_replica);
    packing.packs_numbers = true;
    let [plain_batch, packed_batch] = [&mut plain, &mut packing].map(|origin| origin.commit_updates(&updates, 2));
    assert!(packed_batch.payload.len() < plain_batch.payload.len() / 2);
    split_batch(&packed_batch).iter().for_each(|section| successor.apply_batches([section]));
    assert_eq!([packing.compute_digest(), successor.compute_digest()], [plain.compute_digest(); 2]);
    let (retry, exceptions) = successor.prepare_batch(&updates, 3);
    assert_eq!((retry.payload.len(), exceptions.len()), (0, 0));
}

#[test]
fn congestion_mark_does_not_change_the_effect_of_a_payload() {
    let (score, win) = (create_update("best:a", Operation::Max(1)), create_update("wins:a", create_tally("match")));
    for updates in [vec![], vec![win.clone()], vec![score, win]] {
        let (mut origin, mut receiver) = (create_replica(0), create_replica(1));
        let mut batch = origin.commit_updates(&updates, 2);
        assert_eq!(Sections::split_payload(&batch.payload).congestion_mark, None);
        Sections::add_congestion_mark(&mut batch.payload, 1 << 20);
        assert_eq!(Sections::split_payload(&batch.payload).congestion_mark, Some(1 << 20));
        receiver.apply_batches([&batch]);
        assert_eq!(
            (receiver.get_key_count() as usize, receiver.compute_digest()),
            (updates.len(), origin.compute_digest())
        );
    }
}
