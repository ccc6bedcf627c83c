//! Times the checker on a valid synthetic history of counters: `measure_speed EVENT_COUNT KEY_COUNT [FILE]`.
//!
//! With `FILE`, it writes the history there and checks the file. Otherwise it checks the events in memory.

use std::error::Error;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use latchdb_checker::history::*;
use latchdb_checker::{Schema, check_events, check_files};

const SCHEMA: &str = "[keyspaces.shots]\ntype = 'counter'\nprogress_cap = 1_000_000_000";
const SESSION_COUNT: u64 = 61;

/// Increments the keys in turn, and reads each one's exact value after its increment.
fn build_event(index: u64, key_count: u64) -> Event {
    let pair_index = index / 2;
    let key = format!("shots:player:{}", pair_index % key_count);
    let session = Some(SessionOrder::sequential(pair_index % SESSION_COUNT, index));
    let (replica, invoke_us, complete_us, path) = ("eu-1".to_owned(), 10 * index, 10 * index + 5, Vec::new());
    if index.is_multiple_of(2) {
        let operation = Operation::Increment { amount: 1, dot: Some(Dot { writer_id: 1, sequence: index + 1 }) };
        let outcome = Outcome::Acknowledged;
        return Event::Update(Update { session, replica, invoke_us, complete_us, key, path, operation, outcome });
    }
    let (request, answer) = (Request::Progress { key, path }, Answer::Progress((pair_index / key_count + 1) as i64));
    Event::Query(Query { session, replica, invoke_us, complete_us, is_final_read: false, request, answer })
}

fn main() -> Result<(), Box<dyn Error>> {
    let mut arguments = std::env::args().skip(1);
    let event_count: u64 = arguments.next().ok_or("EVENT_COUNT is missing")?.parse()?;
    let key_count: u64 = arguments.next().ok_or("KEY_COUNT is missing")?.parse()?;
    let events = (0..event_count).map(|index| build_event(index, key_count));
    let elapsed = if let Some(path) = arguments.next().map(PathBuf::from) {
        let mut writer = HistoryWriter::create(&path, &Header::new(SCHEMA, 0))?;
        events.into_iter().try_for_each(|event| writer.write_event(&event))?;
        writer.finish_history()?;
        let start = Instant::now();
        assert!(check_files(&[path])?.is_valid());
        start.elapsed()
    } else {
        let (schema, events) = (Schema::parse(SCHEMA)?, events.collect::<Vec<_>>());
        let (start, mut run_count) = (Instant::now(), 0);
        while start.elapsed() < Duration::from_secs(1) {
            assert!(check_events(&schema, &events)?.is_valid());
            run_count += 1;
        }
        start.elapsed() / run_count
    };
    println!("{elapsed:.2?} for {event_count} events, {:.0} ns each", elapsed.as_nanos() as f64 / event_count as f64);
    Ok(())
}
