//! Times convergence, and then repeats every query at every replica.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::{Duration, Instant};

use futures::future::{join_all, try_join_all};
use latchdb_checker::CONVERGENCE_LIMIT_US;
use latchdb_checker::history::{Answer, Digest, Event, Query, Request};
use latchdb_command::admin::Status;

use crate::WorkloadError;
use crate::endpoint::{Endpoint, NEW_TOKEN, QueryBatch};
use crate::recorder::Recorder;
use crate::scan::{ShardScan, start_scan};
use crate::schema::FEEDS;

/// Far beyond the promised time, so that a slow run shows how slow it was.
const CONVERGENCE_TIMEOUT: Duration = Duration::from_micros(6 * CONVERGENCE_LIMIT_US);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Longer than `POLL_INTERVAL`, because each digest scans every key and delays the final reads.
const READ_POLL_INTERVAL: Duration = Duration::from_millis(500);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
const QUERIES_PER_REQUEST: usize = 1_000;
/// The number of pages after which a feed that does not end is an error.
const MAX_FEED_PAGES: usize = 100_000;

/// `session_scans` are the shards that sessions consumed during the run.
pub(crate) async fn read_converged_state(
    recorder: &Recorder,
    session_scans: &[ShardScan],
) -> Result<(), WorkloadError> {
    let deadline = Instant::now() + CONVERGENCE_TIMEOUT;
    let (requests, shards) = (recorder.list_all_requests(), recorder.list_shards());
    loop {
        let (digests, obstacle) = wait_for_convergence(recorder, deadline).await;
        let reads = shards.iter().flatten().zip(assign_scans(recorder, &shards, session_scans));
        let reads = reads.map(|(endpoint, scans)| read_replica(recorder, endpoint, &requests, scans));
        let queries = tokio::select! {
            queries = try_join_all(reads) => queries,
            never = poll_digests(recorder) => match never {},
        };
        // An unknown update can take effect after the digests were first equal. The reads are then not final.
        let is_stable =
            recorder.list_members().into_iter().zip(fetch_statuses(recorder).await).all(|(endpoint, status)| {
                status.is_ok_and(|status| status.digest == digests[&endpoint.get_shard_index()])
            });
        if is_stable && queries.is_ok() || Instant::now() >= deadline {
            let queries = queries.map_err(|cause| WorkloadError::Cluster { action: "read the final state", cause })?;
            for query in queries.into_iter().flatten() {
                recorder.log.append_event(&Event::Query(Query { is_final_read: true, ..query }));
            }
            return obstacle
                .map_or(Ok(()), |cause| Err(WorkloadError::Cluster { action: "reach a converged state", cause }));
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Returns the feed parts that each member of `shards` reads: some of `session_scans`, and a new scan of every feed.
fn assign_scans(recorder: &Recorder, shards: &[Vec<&Endpoint>], session_scans: &[ShardScan]) -> Vec<Vec<ShardScan>> {
    let mut assignment = Vec::from_iter(shards.iter().map(|members| vec![Vec::new(); members.len()]));
    let mut assign_scan = |index: usize, scan: ShardScan| {
        assignment[scan.serving_shard][index % shards[scan.serving_shard].len()].push(scan)
    };
    session_scans.iter().enumerate().for_each(|(index, scan)| assign_scan(index, scan.clone()));
    for index in 0..shards.iter().map(Vec::len).max().unwrap_or(0) {
        let new_scans = FEEDS.iter().flat_map(|&feed| start_scan(recorder, feed, 1 + index as u32 % 2));
        new_scans.for_each(|scan| assign_scan(index, scan));
    }
    assignment.concat()
}

/// Returns the digest of each shard's first replica, and at the deadline also what kept the cluster from converging.
async fn wait_for_convergence(
    recorder: &Recorder,
    deadline: Instant,
) -> (BTreeMap<usize, Option<String>>, Option<String>) {
    loop {
        let (statuses, mut digests) = (fetch_statuses(recorder).await, BTreeMap::new());
        let describe_obstacle = |(endpoint, status): (&Endpoint, &Result<Status, String>)| {
            let own_digest = status.as_ref().ok().and_then(|status| status.digest.clone());
            let digest = digests.entry(endpoint.get_shard_index()).or_insert(own_digest).clone();
            let obstacle = match status {
                Err(cause) => format!("reports no status: {cause}"),
                Ok(status) if !status.is_ready => format!("is not ready: {:?}", status.refusal_reason),
                Ok(status) if status.digest != digest => format!("has digest {:?}, not {digest:?}", status.digest),
                Ok(status) if status.closed_key_count > 0 => {
                    format!("has {} closed keys that wait for {:?}", status.closed_key_count, status.seal_blockers)
                }
                Ok(_) => return None,
            };
            Some(format!("replica {} {obstacle}", endpoint.name))
        };
        let obstacles: Vec<_> =
            recorder.list_members().into_iter().zip(&statuses).filter_map(describe_obstacle).collect();
        if obstacles.is_empty() || Instant::now() >= deadline {
            return (digests, (!obstacles.is_empty()).then(|| obstacles.join("; ")));
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Records digests until it is cancelled. If an unknown update takes effect during the reads, the checker times
/// convergence by the next equal digests, and that time must not include the reads.
async fn poll_digests(recorder: &Recorder) -> Infallible {
    loop {
        tokio::time::sleep(READ_POLL_INTERVAL).await;
        fetch_statuses(recorder).await;
    }
}

/// Fetches every replica's status, and records the digests.
async fn fetch_statuses(recorder: &Recorder) -> Vec<Result<Status, String>> {
    let fetch_status = async |endpoint: &Endpoint| {
        let invoke_us = recorder.log.get_time_us();
        let status = endpoint.fetch_status(true, REQUEST_TIMEOUT).await?;
        let (replica, complete_us) = (endpoint.name.clone(), recorder.log.get_time_us());
        let digest = status.digest.clone().ok_or("the status has no digest")?;
        recorder.log.append_event(&Event::Digest(Digest { replica, invoke_us, complete_us, digest }));
        Ok(status)
    };
    join_all(recorder.list_members().into_iter().map(fetch_status)).await
}

async fn read_replica(
    recorder: &Recorder,
    endpoint: &Endpoint,
    requests: &[Request],
    scans: Vec<ShardScan>,
) -> Result<Vec<Query>, String> {
    let mut queries = Vec::new();
    let requests = Vec::from_iter(requests.iter().filter(|request| endpoint.serves_request(request)).cloned());
    for requests in requests.chunks(QUERIES_PER_REQUEST) {
        send_final_queries(recorder, endpoint, requests, &[], &mut queries).await?;
    }
    let pages = try_join_all(scans.into_iter().map(|scan| read_shard(recorder, endpoint, scan))).await?;
    queries.extend(pages.into_iter().flatten());
    Ok(queries)
}

/// Returns the pages of `scan`, from its cursor up to the first empty one.
async fn read_shard(recorder: &Recorder, endpoint: &Endpoint, scan: ShardScan) -> Result<Vec<Query>, String> {
    let ShardScan { request, mut cursor, .. } = scan;
    let mut pages = Vec::new();
    while pages.len() < MAX_FEED_PAGES {
        let next_cursor =
            send_final_queries(recorder, endpoint, std::slice::from_ref(&request), &cursor, &mut pages).await?;
        match (pages.last().map(|page| &page.answer), next_cursor) {
            (Some(Answer::Feed(events)), Some(next_cursor)) if !events.is_empty() => cursor = next_cursor,
            _ => return Ok(pages),
        }
    }
    Err(format!("{request:?} has over {MAX_FEED_PAGES} pages"))
}

/// Appends to `queries`, and returns a feed's next cursor.
/// An error answer is a failure, because it would leave a key unchecked.
async fn send_final_queries(
    recorder: &Recorder,
    endpoint: &Endpoint,
    requests: &[Request],
    feed_cursor: &[u8],
    queries: &mut Vec<Query>,
) -> Result<Option<Vec<u8>>, String> {
    let batch = QueryBatch { requests, feed_cursor, token: NEW_TOKEN, wait: Duration::ZERO };
    let reply = endpoint.send_queries(&recorder.log, batch, REQUEST_TIMEOUT).await;
    for query in reply.queries {
        match &query.answer {
            Answer::Error(code) if code != "RETIRED" => {
                return Err(format!("replica {} answered {:?} with {code}", endpoint.name, query.request));
            }
            _ => queries.push(query),
        }
    }
    Ok(reply.feed_cursor)
}
