//! The commands of a pipeline share neither a reply's size limit nor a timeout.

use latchdb_command::NOT_FINAL;

use super::*;

/// Answers the only request with `values`, and its other queries with `OVERLOADED`. Returns the number of its queries.
fn answer_prefix(harness: &mut Harness<'_>, values: &[i64]) -> u32 {
    let (id, Request::Queries { queries, .. }) = harness.unanswered.remove(0) else { panic!("expected queries") };
    assert!(harness.unanswered.is_empty());
    let mut results: Vec<_> = values.iter().map(|&value| Ok(Answer::Progress(value))).collect();
    results.resize(queries.get_count() as usize, Err(CommandError::new(ErrorCode::Overloaded, "model")));
    harness.send_response(id, ResponseBody::Queries(results));
    queries.get_count()
}

#[test]
fn overloaded_suffix_is_submitted_again_before_later_updates_of_its_keys() {
    let gateway = create_gateway();
    let mut harness = Harness::new(&gateway);
    harness.send_input("SESSION NEW\r\nPROGRESS a\r\nPING\r\nPROGRESS b\r\nPROGRESS c\r\nPROGRESS d\r\nMAX d 9\r\n");
    assert_eq!(answer_prefix(&mut harness, &[1, 2]), 4);
    assert_eq!(answer_prefix(&mut harness, &[3]), 2);
    assert_eq!(harness.take_replies(), "+OK\r\n:1\r\n+PONG\r\n:2\r\n:3\r\n:0\r\n+OK\r\n");
}

#[test]
fn query_that_is_overloaded_as_the_first_of_its_request_is_not_submitted_again() {
    let gateway = create_gateway();
    let mut harness = Harness::new(&gateway);
    harness.send_input("SESSION NEW\r\nPROGRESS a\r\nPROGRESS b\r\nPROGRESS c\r\n");
    assert_eq!(answer_prefix(&mut harness, &[1]), 3);
    assert_eq!(answer_prefix(&mut harness, &[]), 2);
    assert_eq!(harness.take_replies(), "+OK\r\n:1\r\n-OVERLOADED model\r\n-OVERLOADED model\r\n");
}

#[test]
fn only_updates_that_were_read_before_a_finality_timeout_are_overdue() {
    let gateway = create_gateway();
    let mut harness = Harness::new(&gateway);
    harness.send_old_input("SESSION NEW\r\nMAX k 1\r\nPROGRESS k\r\nMAX k 2\r\n");
    assert_eq!(harness.overdue_count, 0);
    let id = harness.unanswered.remove(0).0;
    harness.send_response(id, ResponseBody::Updates { failures: vec![(0, NOT_FINAL)] });
    harness.take_replies();
    assert_eq!(harness.overdue_count, 1);
    harness.send_input("MAX k 3\r\n");
    assert_eq!((harness.take_replies().as_str(), harness.overdue_count), ("+OK\r\n", 1));
}
