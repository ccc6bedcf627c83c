use latchdb_client::{Client, CommandError, Operation, Path, Update, UpdateBatch};

async fn record_match(client: &Client) -> Result<(), CommandError> {
    let mut batch = UpdateBatch::default();
    batch.push_increment(b"shots:alice", Path::ROOT, 12)?;
    batch.push(&Update { key: b"best:alice", path: Path::ROOT, operation: Operation::Max(5100) })?;
    let mut next_batch = Some(batch);
    while let Some(batch) = next_batch {
        let outcome = client.submit_updates(batch).await;
        for failure in outcome.get_failures().iter().filter(|failure| !failure.needs_retry()) {
            eprintln!("update {} is not acknowledged: {}", failure.index, failure.error);
        }
        next_batch = outcome.build_retry();
    }
    Ok(())
}
