//! Detects a stalled peer connection end to end. `TCP_USER_TIMEOUT` covers only the next hop, which may be a proxy, and
//! takes backpressure for a stall.
//!
//! If the preamble asks for it, the acceptor follows its verdict with one `ACKNOWLEDGEMENT`, and sends another within
//! `INTERVAL` of reading any bytes. An acceptor of release 0.2.0 sends none, and its connections have no such timeout.
//!
//! The offers of `quic` travel between the acknowledgements: `OFFER` and a ticket.

use std::convert::Infallible;
use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::{Notify, mpsc, watch};
use tokio::time::sleep;

use super::quic::Ticket;

pub(super) const ACKNOWLEDGEMENT: u8 = 6;
const OFFER: u8 = 7;
pub(super) const INTERVAL: Duration = Duration::from_millis(500);
/// It exceeds `INTERVAL`, so that the timer of a working connection does not expire.
const STALL_CHECK_INTERVAL: Duration = Duration::from_millis(900);
/// Counting intervals instead of time excuses a pause of the dialer's own process.
const MAX_UNACKNOWLEDGED_INTERVALS: u32 = 3;

/// Acknowledges each notification of `progress`, and offers each of `tickets`. A failed write ends only the acknowledgements, since the messages of a
/// dialer that has exited are still readable.
pub(super) async fn send_acknowledgements(
    mut writer: impl AsyncWrite + Unpin,
    progress: &Notify,
    mut tickets: mpsc::Receiver<Ticket>,
) -> Infallible {
    let wait_until_due = || async {
        progress.notified().await;
        sleep(INTERVAL).await;
    };
    let mut due = std::pin::pin!(wait_until_due());
    loop {
        let bytes = tokio::select! {
            Some(ticket) = tickets.recv() => [&[OFFER][..], &ticket].concat(),
            () = &mut due => {
                due.set(wait_until_due());
                vec![ACKNOWLEDGEMENT]
            }
        };
        if writer.write_all(&bytes).await.is_err() || writer.flush().await.is_err() {
            return std::future::pending().await;
        }
    }
}

/// The dialer's side of one connection.
#[derive(Default)]
pub(super) struct AcknowledgementMonitor {
    is_enabled: AtomicBool,
    has_unacknowledged_write: AtomicBool,
    /// Notified when `has_unacknowledged_write` becomes `true`, so that an idle connection needs no timer.
    first_write: Notify,
}

impl AcknowledgementMonitor {
    /// Call before each write.
    pub fn record_write(&self) {
        if !self.has_unacknowledged_write.swap(true, Ordering::Relaxed) {
            self.first_write.notify_one();
        }
    }

    /// Whether the acceptor sends acknowledgements.
    pub fn is_enabled(&self) -> bool {
        self.is_enabled.load(Ordering::Relaxed)
    }

    /// Reads the acknowledgement that follows the verdict. Call it before `read_acknowledgements`.
    pub async fn wait_until_enabled(&self, mut reader: impl AsyncRead + Unpin) -> io::Result<()> {
        check_byte(reader.read_u8().await?)?;
        self.is_enabled.store(true, Ordering::Relaxed);
        Ok(())
    }

    /// Returns once the connection has ended or stalled. `is_writing` tells whether a write has yet to complete.
    pub async fn read_acknowledgements(
        &self,
        mut reader: impl AsyncRead + Unpin,
        is_writing: impl Fn() -> bool,
        tickets: watch::Sender<Ticket>,
    ) -> io::Result<Infallible> {
        let is_waiting = || self.has_unacknowledged_write.load(Ordering::Relaxed) || is_writing();
        let wait_for_stall = async || {
            let mut interval_count = 0;
            while interval_count < MAX_UNACKNOWLEDGED_INTERVALS {
                while !is_waiting() {
                    self.first_write.notified().await;
                }
                sleep(STALL_CHECK_INTERVAL).await;
                interval_count += u32::from(is_waiting());
            }
        };
        let mut read_acknowledgement = async || loop {
            let (byte, mut ticket) = (reader.read_u8().await?, Ticket::default());
            if byte != OFFER {
                return check_byte(byte);
            }
            reader.read_exact(&mut ticket).await?;
            tickets.send_replace(ticket);
        };
        loop {
            tokio::select! {
                biased;
                result = read_acknowledgement() => result?,
                () = wait_for_stall() => break,
            }
            self.has_unacknowledged_write.store(false, Ordering::Relaxed);
        }
        let duration = STALL_CHECK_INTERVAL * MAX_UNACKNOWLEDGED_INTERVALS;
        Err(io::Error::new(io::ErrorKind::TimedOut, format!("the peer has acknowledged no byte for {duration:?}")))
    }
}

fn check_byte(byte: u8) -> io::Result<()> {
    match byte {
        ACKNOWLEDGEMENT => Ok(()),
        _ => Err(super::frame::build_error(format!("the acceptor sent the byte {byte}, expected {ACKNOWLEDGEMENT}"))),
    }
}
