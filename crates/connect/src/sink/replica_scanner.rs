//! Delivers the events that only some replicas of a region have.
//!
//! Each writable part of a split region answers a feed with only its own events, so no client fails over. A scanner probes
//! the connected replicas in turn. It uses one only while that has updates which the preferred replica lacks, so a
//! replica that is merely outdated causes no repeated call.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use futures::future::join_all;
use latchdb_client::{Client, FeedEvent};
use latchdb_command::ShardedToken;

use super::feed::FeedReader;
use super::standby::{POLL_INTERVAL, PendingEvents, WatcherContext, take_over_feed};

/// Returns once `reader` is stopped.
pub async fn scan_replicas(context: Arc<WatcherContext>, reader: Arc<FeedReader>, is_delivering: Arc<AtomicBool>) {
    for scan_index in 0.. {
        let search = find_hidden_events(&context, &reader, scan_index);
        let Some(result) = reader.get_stop_token().run_until_cancelled(search).await else { return };
        // The reader or the watcher of the preferred replica reports a feed that cannot be read.
        let Ok(Some((client, events))) = result else {
            is_delivering.store(false, Ordering::Relaxed);
            continue;
        };
        is_delivering.store(true, Ordering::Relaxed);
        if join_all(events.iter().map(|event| reader.retry_event(&client, event))).await.contains(&true) {
            take_over_feed(&reader, &client).await;
        }
    }
}

/// Returns a session of the replica that `scan_index` selects and its overdue events, if the preferred replica lacks its updates.
async fn find_hidden_events(
    context: &WatcherContext,
    reader: &FeedReader,
    scan_index: usize,
) -> anyhow::Result<Option<(Client, Vec<FeedEvent>)>> {
    tokio::time::sleep(POLL_INTERVAL).await;
    let (client, shard_index) = (reader.create_session(), reader.get_shard_index());
    let names = client.list_connected_replicas(shard_index)?;
    if names.len() < 2 {
        return Ok(None);
    }
    let client = client.create_replica_session(shard_index, &names[scan_index % names.len()]);
    if !reader.probe_feed(&client).await? {
        return Ok(None);
    }
    let token = ShardedToken::parse_text(client.export_session())?;
    tokio::time::sleep(POLL_INTERVAL).await;
    if check_preferred_coverage(reader, &token).await? {
        return Ok(None);
    }
    let (mut pending_events, overdue_timeout) = (PendingEvents::default(), context.get_overdue_timeout());
    pending_events.record_page(reader.read_page(&client, &mut Vec::new()).await?, Instant::now());
    tokio::time::sleep(overdue_timeout).await;
    if check_preferred_coverage(reader, &token).await? {
        return Ok(None);
    }
    pending_events.record_page(reader.read_page(&client, &mut Vec::new()).await?, Instant::now());
    let events = pending_events.list_overdue_events(Instant::now(), overdue_timeout).into_iter().cloned().collect();
    Ok(Some((client, events)))
}

/// Returns whether the replica that answers the session of the feed's reader or watcher has every update of `token`.
async fn check_preferred_coverage(reader: &FeedReader, token: &ShardedToken) -> anyhow::Result<bool> {
    let client = reader.copy_reader_session()?;
    reader.probe_feed(&client).await?;
    let preferred_token = ShardedToken::parse_text(client.export_session())?;
    let mut parts = token.get_parts().iter();
    Ok(parts.all(|part| preferred_token.find_part(part.cluster_id).is_some_and(|other| other.covers(part))))
}
