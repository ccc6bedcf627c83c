use std::fs;
use std::path::{Path, PathBuf};

use latchdb_checker::history::{Answer, Condition, Event, Header, HistoryWriter, Operation, Request};
use latchdb_checker::{Check, Schema, check_files};

use crate::builder::*;

fn write_file(directory: &Path, name: &str, clock_uncertainty_us: u64, events: &[Event]) -> PathBuf {
    let path = directory.join(name);
    let mut writer = HistoryWriter::create(&path, &Header::new(SCHEMA, clock_uncertainty_us)).unwrap();
    events.iter().for_each(|event| writer.write_event(event).unwrap());
    writer.finish_history().unwrap();
    path
}

#[test]
fn tolerates_clock_difference_up_to_stated_uncertainty() {
    let directory = tempfile::tempdir().unwrap();
    // The answer arrives 50 us before the update is sent.
    let history =
        History::default().add_at_least("best:a", 9, Answer::Yes).add_acknowledged("best:a", Operation::Max(9));
    for (clock_uncertainty_us, is_valid) in [(24, false), (25, true)] {
        let reader_path = write_file(directory.path(), "reader", clock_uncertainty_us, &history.events[..1]);
        let writer_path = write_file(directory.path(), "writer", clock_uncertainty_us, &history.events[1..]);
        assert_eq!(check_files(&[reader_path, writer_path]).unwrap().is_valid(), is_valid);
    }
}

#[test]
fn locates_violation_in_history_of_several_partitions() {
    const KEY_COUNT: usize = 30_000;
    let mut events = Vec::new();
    for index in 0..KEY_COUNT {
        let (key, other_key) = (format!("best:{index}"), format!("best:{}", index / 2));
        let any_of = Condition::AnyOf(vec![build_at_least(&key, 10), build_at_least(&other_key, 9)]);
        let history = History::default().add_acknowledged(&key, Operation::Max(9));
        let history = history.add_query(Request::Condition(any_of), Answer::Yes);
        events.extend(history.add_at_least(&key, if index == KEY_COUNT - 1 { 10 } else { 9 }, Answer::Yes).events);
    }
    let directory = tempfile::tempdir().unwrap();
    let path = write_file(directory.path(), "large", 0, &events);
    assert!(fs::metadata(&path).unwrap().len() > 12 << 20);

    let report = check_files(std::slice::from_ref(&path)).unwrap();
    assert_eq!((report.event_count, report.key_count), (events.len() as u64, KEY_COUNT as u64));
    let [violation] = &report.violations[..] else { panic!("{report}") };
    assert_eq!(violation.check, Check::AnswersAreJustified);
    assert_eq!(violation.evidence[0].location, format!("{}:{}", path.display(), events.len() + 1));
}

#[test]
fn accepts_byte_order_mark_crlf_and_blank_lines() {
    let directory = tempfile::tempdir().unwrap();
    let history =
        History::default().add_acknowledged("best:é\n", Operation::Max(9)).add_at_least("best:é\n", 9, Answer::Yes);
    let path = write_file(directory.path(), "history", 0, &history.events);
    let text = fs::read_to_string(&path).unwrap();
    fs::write(&path, format!("\u{feff}{}", text.trim_end().replace('\n', "\r\n\r\n"))).unwrap();
    let report = check_files(&[path]).unwrap();
    assert!(report.is_valid() && report.event_count == 2, "{report}");
}

#[test]
fn names_line_of_invalid_input() {
    let directory = tempfile::tempdir().unwrap();
    let history = History::default().add_acknowledged("best:a", Operation::Max(9));
    let path = write_file(directory.path(), "history", 0, &history.events);
    let text = fs::read_to_string(&path).unwrap();
    for (invalid_text, expected) in [
        (String::new(), "history:1: invalid header"),
        (text.replace("\"format_version\":1", "\"format_version\":2"), "history:1: format_version is 2"),
        (text.replace("top(2)", "top(k)"), "cannot parse type \"top(k)\""),
        (text[..text.len() - 5].to_owned(), "history:2: invalid event"),
        (text.replace("\"invoke_us\":0", "\"invoke_us\":70"), "history:2: complete_us 50 is before invoke_us 70"),
    ] {
        fs::write(&path, invalid_text).unwrap();
        let message = check_files(std::slice::from_ref(&path)).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn rejects_deeply_nested_type() {
    let type_text = format!("{}max{}", "map(".repeat(100_000), ")".repeat(100_000));
    assert!(Schema::parse(&format!("[keyspaces.deep]\ntype = '{type_text}'")).is_err());
}

#[test]
fn accepts_documented_example_and_documents_every_check() {
    let manual = include_str!("../../../../docs/testing.md");
    let example = manual.split("```json\n").nth(1).and_then(|rest| rest.split("```").next()).unwrap();
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("example");
    fs::write(&path, example).unwrap();
    let report = check_files(&[path]).unwrap();
    assert!(report.is_valid() && report.convergence_times_us == [30], "{report}");
    for check in Check::ALL {
        assert!(manual.contains(check.get_name()), "{check:?}");
    }
}
