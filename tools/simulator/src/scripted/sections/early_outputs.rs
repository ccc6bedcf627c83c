//! The outputs of a turn that precede its bulk joins.

use latchdb_command::{Operation, Path, QueryPacker, Request, Update, UpdatePacker};
use latchdb_replica::{Input, Output, RequestId, Settings};

use super::build_threshold;
use crate::scripted::script::run_scripts;
use crate::time::MILLISECOND;

#[test]
fn batch_and_waiting_answer_leave_before_the_bulk_joins_of_their_turn() {
    const QUERY_ID: RequestId = RequestId::MAX;
    run_scripts(&[3], &Settings::default(), |script| {
        script.cluster.pause_bulk_joins(2, true);
        let id = script.submit_scores(0, 1000);
        script.wait_for_acknowledgement(id);
        script.run_for(100 * MILLISECOND);
        let replica = script.cluster.get_replica_mut(2).unwrap();
        let now = replica.get_next_deadline();
        let (mut queries, mut updates) = (QueryPacker::default(), UpdatePacker::default());
        queries.push(&build_threshold(1)).unwrap();
        let request = Request::Queries { queries: queries.finish(), after: None, wait_ms: 1 };
        replica.handle_input(now, Input::Request { id: QUERY_ID, request });
        replica.run_turn(now);
        while let Some(output) = replica.poll_output() {
            assert!(!matches!(output, Output::Response { .. }), "the query has not waited");
        }

        let operation = Operation::Fill { index: 0, value: b"result" };
        updates.push(&Update { key: b"rounds:a", path: Path::ROOT, operation }).unwrap();
        replica.handle_input(now, Input::Request { id: QUERY_ID - 1, request: Request::Updates(updates.finish()) });
        replica.pause_bulk_joins(false);
        let key_count = replica.get_status(None).key_count;
        assert!(replica.begin_turn(now + MILLISECOND));
        let outputs = Vec::from_iter(std::iter::from_fn(|| replica.poll_output()));
        assert!(outputs.iter().any(|output| matches!(output, Output::Log(_))));
        assert!(outputs.iter().any(|output| matches!(output, Output::Response { id: QUERY_ID, .. })));
        assert_eq!(replica.get_status(None).key_count, key_count);
        replica.finish_turn();
        assert_eq!(replica.get_status(None).key_count, key_count + 1000);
    });
}
