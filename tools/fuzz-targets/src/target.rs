//! The list of fuzz targets.

use crate::{client_input, cold_input, datagram_input, disk_input, peer_input, schema_input, store_input};

pub struct Target {
    /// The name of the binary in `fuzz/`, and of its corpus directory.
    pub name: &'static str,
    /// Panics if the input violates a property. Returns whether the input was accepted as valid.
    pub check_input: fn(&[u8]) -> bool,
    /// Returns valid inputs, made by the current encoders.
    pub build_seeds: fn() -> Vec<Vec<u8>>,
}

const fn define_target(
    name: &'static str,
    check_input: fn(&[u8]) -> bool,
    build_seeds: fn() -> Vec<Vec<u8>>,
) -> Target {
    Target { name, check_input, build_seeds }
}

pub const TARGETS: [Target; 15] = [
    define_target("resp_requests", client_input::check_resp_requests, client_input::build_resp_seeds),
    define_target("batch_requests", client_input::check_batch_requests, client_input::build_batch_seeds),
    define_target("packed_items", client_input::check_packed_items, client_input::build_packed_seeds),
    define_target("session_token", client_input::check_session_token, client_input::build_token_seeds),
    define_target("schema_text", schema_input::check_schema_text, schema_input::build_schema_seeds),
    define_target("peer_frames", peer_input::check_peer_frames, peer_input::build_frame_seeds),
    define_target("peer_datagrams", datagram_input::check_peer_datagrams, datagram_input::build_datagram_seeds),
    define_target("peer_messages", peer_input::check_peer_messages, peer_input::build_message_seeds),
    define_target("batch_payloads", store_input::check_payloads, store_input::build_payload_seeds),
    define_target("snapshot_chunks", store_input::check_chunks, store_input::build_chunk_seeds),
    define_target("log_segment", disk_input::check_log_segment, disk_input::build_segment_seeds),
    define_target("log_records", disk_input::check_log_records, disk_input::build_record_seeds),
    define_target("cold_file", cold_input::check_cold_file, cold_input::build_cold_seeds),
    define_target("checkpoint_file", disk_input::check_checkpoint_file, disk_input::build_file_seeds),
    define_target("checkpoint_chunks", disk_input::check_checkpoint_chunks, disk_input::build_chunk_seeds),
];

/// Panics if no target has this name.
pub fn find_target(name: &str) -> &'static Target {
    TARGETS.iter().find(|target| target.name == name).unwrap_or_else(|| panic!("no fuzz target is named {name:?}"))
}
