//! Pins the bytes of every stored type and of every message. See `docs/compatibility.md`.

mod samples;

use std::collections::BTreeSet;
use std::fs;

use bytes::Bytes;
use latchdb_state_transfer::SavedHistory;
use latchdb_store::ColdManifest;
use latchdb_stream::{Batch, LogId, Record};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use self::samples::build_samples;
use crate::persistence::checkpoint::CheckpointHeader;
use crate::persistence::disk::LogPayload;
use crate::persistence::identity::Identity;
use crate::recovery::disk_losses::{PeerLogs, PeerLogsVersion};
use crate::wire::encoding::encode_value;
use crate::wire::{Envelope, MessageHeader, PeerMessage};
use crate::{BackupHeader, WireVersions};

const FIRST_PINNED_VERSION: u16 = 4;

fn format_samples<T: DeserializeOwned>(root_label: &str, encode: impl Fn(&T) -> Bytes) -> BTreeSet<String> {
    let format_line = |(label, sample)| {
        format!("{label} {}", String::from_iter(encode(&sample).iter().map(|byte| format!("{byte:02x}"))))
    };
    build_samples(root_label).into_iter().map(format_line).collect()
}

fn format_values<T: DeserializeOwned + Serialize>(root_label: &str) -> BTreeSet<String> {
    format_samples(root_label, |value: &T| encode_value(value))
}

/// Asserts that `lines` has every line of the versions from `oldest_version` on, and no other than those of the newest.
fn assert_pinned(kind: &str, oldest_version: u16, lines: &BTreeSet<String>) {
    let list_labels = |left: &BTreeSet<String>, right| {
        Vec::from_iter(left.difference(right).filter_map(|line| line.split(' ').next())).join(", ")
    };
    let newest_version = WireVersions::SUPPORTED.newest;
    let files = Vec::from_iter((oldest_version..=newest_version).map(|version| {
        let path = format!("{}/formats/{kind}-{version}.txt", env!("CARGO_MANIFEST_DIR"));
        if version == newest_version && !fs::exists(&path).unwrap() {
            fs::write(&path, String::from_iter(lines.iter().map(|line| format!("{line}\n")))).unwrap();
            panic!("created {path}: review and commit it");
        }
        (BTreeSet::from_iter(fs::read_to_string(&path).unwrap().lines().map(str::to_owned)), path)
    }));
    for (pinned, path) in &files {
        let changed = list_labels(pinned, lines);
        assert!(changed.is_empty(), "these encodings differ from {path}; see docs/compatibility.md: {changed}");
    }
    let added = list_labels(lines, &files.last().unwrap().0);
    assert!(added.is_empty(), "these variants need a new wire version; see docs/compatibility.md: {added}");
}

#[test]
fn stored_types_keep_their_encoding() {
    let lines = [
        format_values::<LogPayload>("log"),
        // The sections of `FirstChunk`. Each one that follows those of wire version 4 has its own line.
        format_values::<(CheckpointHeader, Vec<Batch>, SavedHistory, ColdManifest)>("checkpoint"),
        format_values::<latchdb_replication::CheckpointProvenance>("checkpoint_provenance"),
        format_values::<std::collections::BTreeMap<u32, latchdb_store::DeferredIncrements>>("checkpoint_increments"),
        format_values::<BackupHeader>("backup"),
        format_values::<Identity>("identity"),
        format_values::<LogId>("log_id"),
        format_values::<crate::persistence::identity::LogIdFile>("log_id_with_processes"),
        format_values::<PeerLogs>("peer_logs"),
        format_values::<PeerLogsVersion>("peer_logs_version"),
        format_values::<crate::membership::fences::StoredFences>("fences"),
        format_values::<Option<crate::membership::tie_pledges::TiePledge>>("tie_pledge"),
        format_values::<crate::catalog::operations::window_marks::StoredMarks>("appeal_windows"),
        format_values::<crate::persistence::remote_log::RemoteRecord>("remote"),
        format_values::<crate::persistence::delta_log::ChunkRecord>("delta_chunk"),
        format_values::<crate::persistence::delta_log::DeltaCommit>("delta_commit"),
    ];
    assert_pinned("stored", FIRST_PINNED_VERSION, &lines.into_iter().flatten().collect());
}

#[test]
fn messages_keep_their_encoding() {
    let WireVersions { oldest, newest } = WireVersions::SUPPORTED;
    let header = encode_value(&MessageHeader { wire_version: newest, catalog_version: 0, history_ids: &[] });
    let lines = format_samples("message", |message: &PeerMessage| {
        let encoded = message.encode(&header);
        let envelope = Envelope::decode(&encoded).unwrap();
        assert_eq!(envelope.decode_body().unwrap().encode(&header), encoded);
        assert_eq!(envelope.is_catalog(), matches!(message, PeerMessage::Catalog { .. }));
        assert_ne!(envelope.is_versioned(), envelope.is_catalog() || matches!(message, PeerMessage::RequestCatalog));
        encoded.slice(header.len()..)
    });
    assert_pinned("messages", oldest, &lines);
}

#[test]
fn message_header_keeps_its_encoding() {
    let header = MessageHeader { wire_version: 4, catalog_version: 300, history_ids: &[7, 8] };
    assert_eq!(encode_value(&header)[..], [4, 0xac, 2, 2, 7, 8]);
}

/// Returns a batch with every optional field, and a valid checksum.
fn build_checksummed_batch() -> Batch {
    let (_, batch) = build_samples::<Batch>("batch").remove(0);
    Batch { checksum: Some(batch.compute_checksum()), ..batch }
}

#[test]
fn batch_checksum_keeps_its_definition() {
    assert_eq!(build_checksummed_batch().checksum, Some([14, 46, 36, 115]));
}

#[test]
fn no_bit_flip_in_a_log_record_yields_another_batch() {
    let full = build_checksummed_batch();
    let plain = Batch { control: None, ..full.clone() };
    for batch in [full, Batch { checksum: Some(plain.compute_checksum()), ..plain }] {
        let record = Record::Batch { batch: batch.clone(), committed: 0, descriptor: None };
        let encoded = encode_value(&LogPayload::Replication { catalog_version: 1, record });
        assert!(LogPayload::decode(&encoded).unwrap().is_some());
        for bit_index in 0..8 * encoded.len() {
            let mut corrupt = encoded.to_vec();
            corrupt[bit_index / 8] ^= 1 << (bit_index % 8);
            if let Ok(Some(LogPayload::Replication { record, .. })) = LogPayload::decode(&corrupt) {
                assert!(record.list_batches().iter().all(|decoded| *decoded == batch), "bit_index {bit_index}");
            }
        }
    }
}

#[test]
fn samples_show_every_change_of_a_nested_type() {
    macro_rules! format_variants {
        ($($variants:tt)*) => {{
            #[derive(Serialize, Deserialize)]
            enum Inner { Empty, $($variants)* }
            format_values::<Result<u8, Vec<Option<Inner>>>>("root")
        }};
    }
    let original = format_variants!(Fields { count: u32, is_first: bool, is_last: bool });
    for changed in [
        format_variants!(Fields { count: u64, is_first: bool, is_last: bool }),
        format_variants!(Fields { count: u32, is_last: bool, is_first: bool }),
        format_variants!(Fields { count: u32, is_first: bool }),
        format_variants!(Inserted, Fields { count: u32, is_first: bool, is_last: bool }),
    ] {
        assert!(!original.is_subset(&changed), "{changed:?}");
    }
    let extended = format_variants!(Fields { count: u32, is_first: bool, is_last: bool }, Appended);
    assert!(original.is_subset(&extended) && extended.len() == original.len() + 1);
}
