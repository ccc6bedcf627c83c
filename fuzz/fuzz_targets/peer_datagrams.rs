#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    (latchdb_fuzz_targets::find_target("peer_datagrams").check_input)(input);
});
