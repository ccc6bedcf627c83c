//! Combines the rows that wait for a connection into one transaction, so that the latency of a commit does not limit the rate.
//!
//! A batch that one row may have failed is halved until that row is alone. Those halves and the retried rows use at most half
//! of the connections, and share no transaction with a new row.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Instant;

use anyhow::anyhow;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};

use super::destination::DeliveryError;
use super::postgres::{CONNECTION_COUNT, InsertError, Ledger, REQUEST_TIMEOUT, Row};

const MAX_ROW_COUNT: usize = 512;
const MAX_BATCH_BYTES: usize = 1 << 20;
/// Enough to fill a batch for each connection.
pub const MAX_PENDING_ROW_COUNT: usize = CONNECTION_COUNT * MAX_ROW_COUNT;

struct PendingRow {
    row: Row,
    start_time: Instant,
    result_sender: oneshot::Sender<Result<(), DeliveryError>>,
}

/// The permit of a retry, if the transaction is one, and the permit of its connection.
type Permits = (Option<OwnedSemaphorePermit>, OwnedSemaphorePermit);

struct BatchExecutor {
    ledger: Ledger,
    connection_permits: Arc<Semaphore>,
    retry_permits: Arc<Semaphore>,
    /// It shrinks after a timeout, because a slow trigger could otherwise fail every batch.
    max_row_count: AtomicUsize,
}

pub struct RowBatcher {
    /// For new rows, and for retried ones.
    senders: [mpsc::UnboundedSender<PendingRow>; 2],
}

impl RowBatcher {
    pub fn new(ledger: Ledger) -> RowBatcher {
        let executor = Arc::new(BatchExecutor {
            ledger,
            connection_permits: Arc::new(Semaphore::new(CONNECTION_COUNT)),
            retry_permits: Arc::new(Semaphore::new(CONNECTION_COUNT / 2)),
            max_row_count: AtomicUsize::new(MAX_ROW_COUNT),
        });
        let senders = [false, true].map(|is_retry| {
            let (sender, receiver) = mpsc::unbounded_channel();
            tokio::spawn(executor.clone().collect_batches(receiver, is_retry));
            sender
        });
        RowBatcher { senders }
    }

    /// The caller makes at most `MAX_PENDING_ROW_COUNT` concurrent calls.
    pub async fn insert_row(&self, row: Row, is_retry: bool) -> Result<(), DeliveryError> {
        let (result_sender, receiver) = oneshot::channel();
        _ = self.senders[usize::from(is_retry)].send(PendingRow { row, start_time: Instant::now(), result_sender });
        receiver.await.unwrap_or_else(|_| Err(DeliveryError::Unreachable(anyhow!("the connector is stopping"))))
    }
}

fn fail_rows(rows: impl IntoIterator<Item = PendingRow>, build_error: impl Fn() -> DeliveryError) {
    rows.into_iter().for_each(|row| _ = row.result_sender.send(Err(build_error())));
}

impl BatchExecutor {
    async fn acquire_permits(&self, is_retry: bool) -> Permits {
        let acquire_permit =
            async |permits: &Arc<Semaphore>| permits.clone().acquire_owned().await.expect("it is never closed");
        let retry_permit = if is_retry { Some(acquire_permit(&self.retry_permits).await) } else { None };
        (retry_permit, acquire_permit(&self.connection_permits).await)
    }

    async fn collect_batches(self: Arc<Self>, mut receiver: mpsc::UnboundedReceiver<PendingRow>, is_retry: bool) {
        while let Some(first_row) = receiver.recv().await {
            let permits = self.acquire_permits(is_retry).await;
            let (mut byte_count, mut rows) = (first_row.row.values.len(), vec![first_row]);
            while rows.len() < self.max_row_count.load(Ordering::Relaxed)
                && byte_count < MAX_BATCH_BYTES
                && let Ok(row) = receiver.try_recv()
            {
                byte_count += row.row.values.len();
                rows.push(row);
            }
            // Two instances that insert the same rows in one order cannot deadlock.
            rows.sort_unstable_by(|first, second| first.row.event_id.cmp(&second.row.event_id));
            self.clone().spawn_batch(rows, Some(permits));
        }
    }

    fn spawn_batch(self: Arc<Self>, rows: Vec<PendingRow>, permits: Option<Permits>) {
        tokio::spawn(async move {
            let _permits = match permits {
                Some(permits) => permits,
                None => self.acquire_permits(true).await,
            };
            self.execute_batch(rows).await;
        });
    }

    async fn execute_batch(self: Arc<Self>, mut rows: Vec<PendingRow>) {
        let expired_rows = rows.extract_if(.., |row| row.start_time.elapsed() >= REQUEST_TIMEOUT);
        fail_rows(expired_rows, || {
            DeliveryError::Unreachable(anyhow!("its row has waited for PostgreSQL for {REQUEST_TIMEOUT:?}"))
        });
        if rows.is_empty() {
            return;
        }
        match self.ledger.insert_rows(&Vec::from_iter(rows.iter().map(|row| &row.row))).await {
            Ok(()) => {
                self.max_row_count.fetch_max((rows.len() + 1).min(MAX_ROW_COUNT), Ordering::Relaxed);
                rows.into_iter().for_each(|row| _ = row.result_sender.send(Ok(())));
            }
            Err(InsertError::Row(_) | InsertError::Statement(_)) if rows.len() > 1 => {
                let second_half = rows.split_off(rows.len() / 2);
                [rows, second_half].into_iter().for_each(|half| self.clone().spawn_batch(half, None));
            }
            Err(InsertError::Row(error)) => fail_rows(rows, || DeliveryError::Rejected(anyhow!("{error:#}"))),
            Err(InsertError::Timeout) => {
                self.max_row_count.fetch_min(rows.len().div_ceil(4), Ordering::Relaxed);
                fail_rows(rows, || {
                    DeliveryError::Unreachable(anyhow!("PostgreSQL did not reply within {REQUEST_TIMEOUT:?}"))
                });
            }
            Err(InsertError::Statement(error) | InsertError::Server(error)) => {
                fail_rows(rows, || DeliveryError::Unreachable(anyhow!("{error:#}")));
            }
        }
    }
}
