//! What a connection refuses after a retryable error. The model refuses every `MIN` and `FILL`.

use super::*;

const UNKNOWN: CommandError = CommandError::new_static(ErrorCode::Unknown, "model");

impl Harness<'_> {
    /// Sends `text`, and fails its first request with `error`. Returns all replies.
    fn fail_first_request(&mut self, text: &str, error: CommandError) -> String {
        self.send_input(text);
        let (id, _) = self.unanswered.remove(0);
        self.send_response(id, ResponseBody::Failed(error));
        self.take_replies()
    }

    /// Sends `text`, and returns the number of its commands that a barrier refuses.
    fn count_blocked_commands(&mut self, text: &str) -> usize {
        self.send_input(text);
        self.take_replies().matches("[reason=earlier_update]").count()
    }
}

#[test]
fn every_seal_is_refused_after_a_transient_error_of_its_key() {
    let gateway = create_gateway();
    for separator in ["", "PROGRESS a AFTER new\r\n", "SESSION NEW\r\n"] {
        let mut harness = Harness::new(&gateway);
        harness.send_input("MIN a 1\r\nMAX b -1\r\n");
        harness.send_input(&format!("{separator}SEAL a\r\nSEAL b\r\n"));
        let replies = harness.take_replies();
        assert!(replies.ends_with("retry that one first [reason=earlier_update]\r\n+OK\r\n"), "{replies:?}");
        assert_eq!([(); 2].map(|()| harness.count_blocked_commands("SEAL a\r\n")), [1, 1]);
        assert!(!harness.sealed_keys.contains(&b"a"[..]));
    }
}

#[test]
fn seal_and_its_successors_run_only_once_the_failed_update_is_settled() {
    let gateway = create_gateway();
    let cases = [("MAX a 2\r\n", 0, 0, 2), ("MAX a 1\r\n", 0, 2, 1), ("", 2, 0, 2)];
    for (next_input, stored_value, expected_count, expected_value) in cases {
        let mut harness = Harness::new(&gateway);
        harness.fail_first_request("MAX a 2\r\n", UNKNOWN);
        assert_eq!(harness.count_blocked_commands("SEAL a\r\n"), 1);
        // Another connection has written it.
        harness.values.insert(b"a".to_vec(), stored_value);
        harness.send_input(&format!("{next_input}SEAL a\r\nMAX a 3\r\n"));
        let replies = harness.take_replies();
        let counts = ["-REFUSED", "[reason=earlier_update]"].map(|text| replies.matches(text).count());
        assert_eq!(counts, [expected_count; 2], "{replies:?}");
        assert_eq!(harness.values[&b"a"[..]], expected_value);
        assert_eq!(harness.sealed_keys.contains(&b"a"[..]), expected_count == 0);
    }
}

#[test]
fn seal_and_its_successors_run_directly_after_the_retry_of_the_failed_update() {
    let gateway = create_gateway();
    for (next_value, expected_refusal_count) in [(1, 0), (2, 2)] {
        let mut harness = Harness::new(&gateway);
        harness.fail_first_request("MAX a 1\r\n", UNKNOWN);
        assert_eq!(harness.count_blocked_commands(&format!("MAX a {next_value}\r\n")), 0);
        harness.send_input("SEAL a\r\nMAX a 3\r\n");
        assert_eq!(harness.take_replies().matches("-REFUSED").count(), expected_refusal_count);
        assert_eq!(harness.values[&b"a"[..]], next_value);
    }
}

#[test]
fn expired_update_blocks_one_seal() {
    let gateway = create_gateway();
    let mut harness = Harness::new(&gateway);
    harness.fail_first_request("MAX a 1\r\n", CommandError::new(ErrorCode::Expired, "model"));
    assert_eq!([(); 2].map(|()| harness.count_blocked_commands("SEAL a\r\n")), [1, 0]);
}

#[test]
fn update_after_a_failed_seal_does_not_block_the_retries_in_their_order() {
    let gateway = create_gateway();
    let mut harness = Harness::new(&gateway);
    harness.fail_first_request("MAX a 1\r\nSEAL a\r\nMAX a 2\r\n", UNKNOWN);
    assert_eq!([(); 2].map(|()| harness.count_blocked_commands("SEAL a\r\n")), [1, 1]);
    assert_eq!(harness.count_blocked_commands("MAX a 1\r\nSEAL a\r\n"), 0);
    assert_eq!(harness.values[&b"a"[..]], 1);
}

#[test]
fn update_that_was_read_before_the_error_of_a_seal_was_written_is_refused() {
    let gateway = create_gateway();
    for separator in ["PROGRESS a AFTER new\r\n", "SESSION NEW\r\n", "FEED trigger group AFTER new\r\n"] {
        let mut harness = Harness::new(&gateway);
        let replies = harness.fail_first_request(&format!("SEAL a\r\n{separator}MAX a 1\r\n"), UNKNOWN);
        assert!(replies.ends_with("[reason=earlier_update]\r\n"), "{replies:?}");
        assert_eq!(harness.count_blocked_commands("SEAL a\r\n"), 0);
    }
    // The error waits for the reply to an earlier query.
    let mut harness = Harness::new(&gateway);
    harness.send_input("PROGRESS b AFTER new\r\n");
    harness.send_input("SEAL a\r\n");
    let (id, _) = harness.unanswered.remove(1);
    harness.send_response(id, ResponseBody::Failed(UNKNOWN));
    assert_eq!([(); 2].map(|()| harness.count_blocked_commands("MAX a 1\r\n")), [1, 0]);
}

#[test]
fn update_that_was_unread_at_the_error_of_a_seal_is_refused_until_a_retry_or_the_end_of_the_input() {
    let gateway = create_gateway();
    for has_retry in [true, false] {
        let mut harness = Harness::new(&gateway);
        harness.has_unread_input = true;
        harness.fail_first_request("SEAL a\r\n", UNKNOWN);
        assert_eq!(harness.count_blocked_commands("MAX a 1\r\nMAX b 1\r\n"), 1);
        assert!(!harness.values.contains_key(&b"a"[..]));
        harness.has_unread_input = has_retry;
        assert_eq!(harness.count_blocked_commands(if has_retry { "SEAL a\r\n" } else { "" }), 0);
        assert_eq!(harness.count_blocked_commands("MAX a 2\r\n"), 0);
    }
}

#[test]
fn acknowledgement_is_refused_behind_a_failed_one_of_its_undecided_race() {
    let gateway = create_gateway();
    *gateway.engine.triggers.write().unwrap() = Arc::new(crate::engine::TriggerIndex {
        keyspace_names: [b"laps".to_vec()].into(),
        race_keyspaces: [b"laps".to_vec()].into(),
        ..Default::default()
    });
    for (trigger, expected_count) in [("race", 1), ("other", 0)] {
        let mut harness = Harness::new(&gateway);
        harness.send_input("FEEDACK race group laps:unfinished\r\n");
        let command = format!("FEEDACK {trigger} group laps:fired\r\n");
        assert_eq!([(); 2].map(|()| harness.count_blocked_commands(&command)), [expected_count, 0]);
    }
}

#[test]
fn replayed_acknowledgement_that_arrives_after_an_error_is_refused_until_a_retry() {
    let gateway = create_gateway();
    for (is_replay_open, expected_counts) in [(true, [1, 0, 0, 1, 1, 0, 0]), (false, [0; 7])] {
        *gateway.engine.triggers.write().unwrap() = Arc::new(crate::engine::TriggerIndex {
            keyspace_names: [b"laps".to_vec()].into(),
            race_keyspaces: [b"laps".to_vec()].into(),
            is_replay_open,
            ..Default::default()
        });
        let mut harness = Harness::new(&gateway);
        let mut send_command = |arguments| harness.count_blocked_commands(&format!("FEEDACK {arguments}\r\n"));
        let [failing, second, third] = ["race g laps:unfinished", "race g laps:b-fired", "race g laps:c-fired"];
        send_command(failing);
        // The first retry fails again, and the second one omits the key that has not finished.
        let commands = [second, "other g laps:fired", failing, second, third, second, third];
        assert_eq!(commands.map(send_command), expected_counts);
    }
}

/// No connection can pass this: see `journal/bugs/unread_update_passes_failed_seal.md`.
#[test]
#[should_panic(expected = "the update has passed the SEAL")]
fn update_that_arrives_after_a_pause_in_the_input_does_not_pass_a_failed_seal() {
    let gateway = create_gateway();
    let mut harness = Harness::new(&gateway);
    assert!(harness.fail_first_request("SEAL a\r\n", UNKNOWN).starts_with("-UNKNOWN"));
    assert_eq!(harness.count_blocked_commands("MAX a 1\r\n"), 1, "the update has passed the SEAL");
}
