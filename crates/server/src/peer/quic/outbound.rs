//! The dialer's end: it connects with each offered ticket, and sends the frames of its link as blocks.

mod backlog;

use std::collections::VecDeque;
use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use latchdb_datagram::{CongestionControl, MIN_DATAGRAM_BYTES, Pacer, PathStatistics, Priority, Sender};
use latchdb_replica::Lane;
use quinn::congestion::Controller;
use quinn::{Connection, SendDatagramError};
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, sleep_until, timeout};

use super::controller::SharedController;
use super::endpoint::{CongestionLevel, SEND_BUFFER_BYTES};
use super::queue::{DatagramQueue, Mode, fits_block};
use super::{QuicEndpoint, Ticket, get_site};
use crate::peer::Transport;
use crate::peer::frame::{Frame, build_error};
use crate::peer::outbound::Link;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(3);
/// Frames go over TCP too once feedback is missing for this long and two round trips.
const STALL_TIMEOUT: Duration = Duration::from_millis(400);
/// TCP would not yield, and a few packets on a congested path are often all lost.
const YIELDING_STALL_TIMEOUT: Duration = Duration::from_secs(3);
/// A second copy on a link that cannot carry the first sends only enough to keep its connection.
const SUSPENDED_SEND_INTERVAL: Duration = Duration::from_millis(200);
/// How often a full send buffer of `quinn` is checked.
const BUFFER_POLL_INTERVAL: Duration = Duration::from_millis(1);
/// A pause or a partition can fail one handshake. After this many, an offer shows that only UDP is blocked.
const ALARM_FAILURE_COUNT: u32 = 2;
/// How often a connection exchanges its priority and its congestion with the rest of the replica.
const REFRESH_INTERVAL: Duration = Duration::from_millis(100);
/// How often a control lane on TCP checks whether it needs QUIC.
const DEMAND_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// A new connection ignores a shorter queue on the control lane.
const MAX_IGNORED_QUEUE_DELAY: Duration = Duration::from_millis(20);

/// The state that a link shares with its QUIC connection.
#[derive(Default)]
pub(in crate::peer) struct QuicPath {
    pub(super) queue: Mutex<DatagramQueue>,
    wakeup: Notify,
    /// `None` without a connection.
    pub(super) controller: watch::Sender<Option<SharedController>>,
    /// Why QUIC fails, while TCP works.
    pub(super) failure: Mutex<Option<String>>,
    has_sent: AtomicBool,
}

impl QuicPath {
    /// Queues the `frames` of one message here, with `push_to_tcp`, or both. Either returns whether its queue was empty, or
    /// `None` if it is full.
    pub fn push_frames(
        &self,
        frames: &[Frame],
        limit_bytes: usize,
        push_to_tcp: impl Fn() -> Option<bool>,
    ) -> Option<bool> {
        let mut queue = self.queue.lock().unwrap();
        if queue.mode == Mode::Tcp || !fits_block(&frames[0]) {
            return push_to_tcp();
        }
        let was_empty = queue.push_frame(&frames[0], limit_bytes);
        if queue.mode == Mode::Both { was_empty.max(push_to_tcp()) } else { was_empty }
    }

    pub fn wake_writer(&self) {
        self.wakeup.notify_one();
    }

    /// Whether new frames go over QUIC.
    pub fn is_active(&self) -> bool {
        self.queue.lock().unwrap().mode != Mode::Tcp
    }

    /// Returns whether a frame has been sent since the last call.
    pub fn take_activity(&self) -> bool {
        self.has_sent.swap(false, Ordering::Relaxed)
    }

    pub async fn wait_until_closed(&self) {
        let _ = self.controller.subscribe().wait_for(Option::is_none).await;
    }
}

/// Runs beside the TCP connection of `link` to `address`, whose latest offer is in `tickets`.
pub(in crate::peer) async fn send_datagrams(
    link: &Link,
    transport: &Transport,
    address: SocketAddr,
    mut tickets: watch::Receiver<Ticket>,
) -> Infallible {
    let (peer, lane) = (&*link.peer_name, link.lane);
    let site = transport.get_member(link.destination).map(|member| get_site(&member).to_owned()).unwrap_or_default();
    let (mut failure_count, mut last_error) = (0, String::new());
    let _clear_failure = scopeguard::guard((), |()| *link.quic.failure.lock().unwrap() = None);
    while let Some(endpoint) = &transport.quic
        && tickets.changed().await.is_ok()
    {
        while !needs_quic(link, transport, endpoint) {
            sleep(DEMAND_CHECK_INTERVAL).await;
        }
        if transport.shutdown.is_cancelled() {
            break;
        }
        if failure_count >= ALARM_FAILURE_COUNT {
            *link.quic.failure.lock().unwrap() = Some(last_error.clone());
        }
        let (ticket, controller) = (
            *tickets.borrow_and_update(),
            create_controller(link, transport, find_congestion(link, transport, endpoint, &site)),
        );
        let connect = endpoint.connect_peer(transport, (address, peer), (ticket, lane), controller.clone());
        match timeout(HANDSHAKE_TIMEOUT, connect).await.unwrap_or_else(|_| Err(io::Error::other("no reply"))) {
            Ok(connection) => {
                (failure_count, *link.quic.failure.lock().unwrap()) = (0, None);
                tracing::debug!(peer, ?lane, "peer is connected over QUIC");
                while prefers_tcp(link, transport, endpoint, &site) && connection.close_reason().is_none() {
                    sleep(REFRESH_INTERVAL).await;
                }
                if connection.close_reason().is_none()
                    && let Err(error) =
                        BlockWriter::new(link, transport, connection, controller).write_blocks(endpoint, &site).await
                {
                    tracing::info!(peer, ?lane, %error, "the QUIC connection has ended");
                }
            }
            Err(error) => (failure_count, last_error) = (failure_count + 1, error.to_string()),
        }
    }
    std::future::pending().await
}

/// A control lane with only the probes and the gossip of a learner stays on TCP, which needs a third of the packets. One
/// beside a repair measures the congestion to which that yields.
fn needs_quic(link: &Link, transport: &Transport, endpoint: &QuicEndpoint) -> bool {
    link.lane != Lane::Control
        || transport.engine.get_frame_router().get_router().needs_datagrams()
        || endpoint.has_accepted(link.destination)
        || transport.has_data_link(link.destination)
}

fn find_narrow_capacity(link: &Link, transport: &Transport) -> Option<u64> {
    let (router, now) = (transport.engine.get_frame_router(), transport.engine.convert_instant(Instant::now()));
    router.get_router().find_narrow_capacity(now, link.destination)
}

/// While a hub limits the updates, it keeps the queue too short for the other replicas to notice.
fn find_congestion(link: &Link, transport: &Transport, endpoint: &QuicEndpoint, site: &str) -> Option<CongestionLevel> {
    find_narrow_capacity(link, transport).map(|_| CongestionLevel::Overflow).or_else(|| endpoint.find_congestion(site))
}

/// Under BBR, TCP carries a large repair with less CPU. But it does not yield.
fn prefers_tcp(link: &Link, transport: &Transport, endpoint: &QuicEndpoint, site: &str) -> bool {
    link.lane == Lane::Repair
        && transport.uses_bbr.load(Ordering::Relaxed)
        && find_congestion(link, transport, endpoint, site).is_none()
}

fn select_priority(link: &Link, transport: &Transport, congestion: Option<CongestionLevel>) -> Priority {
    match link.lane {
        Lane::Repair if congestion == Some(CongestionLevel::Overflow) => Priority::YieldingRepair,
        Lane::Repair => Priority::Repair,
        Lane::Broadcast if transport.engine.get_frame_router().get_router().is_second_hub() => Priority::SecondCopy,
        _ => Priority::Live,
    }
}

/// A connection that opens on a congested path would take the queue for its length, so it starts from what others know.
fn create_controller(link: &Link, transport: &Transport, congestion: Option<CongestionLevel>) -> SharedController {
    let mut control = CongestionControl::new(Instant::now(), select_priority(link, transport, congestion));
    let control_link = transport.find_control_link(link.destination);
    let statistics = control_link.and_then(|link| Some(link.quic.controller.borrow().as_ref()?.get_statistics()));
    let has_queue = |path: PathStatistics| {
        path.base_round_trip.is_some_and(|base| path.round_trip > base + MAX_IGNORED_QUEUE_DELAY)
    };
    if congestion.is_some() || statistics.is_some_and(has_queue) {
        control.assume_queue(statistics.and_then(|path| path.base_round_trip));
    }
    SharedController::new(control)
}

/// One QUIC connection. Dropping it passes the frames that may not have arrived to TCP.
struct BlockWriter<'a> {
    link: &'a Link,
    transport: &'a Transport,
    connection: Connection,
    controller: SharedController,
    sender: Sender,
    /// The frames of each undelivered block.
    sent_frames: VecDeque<Vec<Frame>>,
    /// Whether TCP has every frame that is queued or undelivered.
    is_stalled: bool,
    pacer: Pacer,
    /// Whether this is a second copy on a link that cannot carry the first.
    is_suspended: bool,
}

impl Drop for BlockWriter<'_> {
    fn drop(&mut self) {
        self.set_stalled(true);
        *self.link.quic.queue.lock().unwrap() = DatagramQueue::default();
        self.link.quic.controller.send_replace(None);
    }
}

impl<'a> BlockWriter<'a> {
    fn new(link: &'a Link, transport: &'a Transport, connection: Connection, controller: SharedController) -> Self {
        let mut queue = link.quic.queue.lock().unwrap();
        queue.mode = Mode::Quic;
        // A new TCP connection is slow, and under loss it may stay so.
        link.extract_frames(fits_block).iter().for_each(|frame| _ = queue.push_frame(frame, usize::MAX));
        link.quic.controller.send_replace(Some(controller.clone()));
        let (sender, sent_frames) = Default::default();
        BlockWriter {
            link,
            transport,
            connection,
            controller,
            sender,
            sent_frames,
            is_stalled: false,
            pacer: Pacer::default(),
            is_suspended: false,
        }
    }

    /// Returns `Ok` once repair prefers TCP, or once the transport shuts down and the live frames before that are delivered.
    async fn write_blocks(mut self, endpoint: &QuicEndpoint, site: &str) -> io::Result<()> {
        let (path, transport) = (&self.link.quic, self.transport);
        let mut shutdown = std::pin::pin!(transport.shutdown.cancelled());
        let (mut timer, mut is_closing) = (std::pin::pin!(sleep_until(Instant::now().into())), false);
        let (mut priority, mut refresh_at) = (Priority::Live, Instant::now());
        loop {
            let (now, mut statistics) = (Instant::now(), self.get_statistics());
            if now >= refresh_at {
                (priority, refresh_at) = (
                    select_priority(self.link, transport, find_congestion(self.link, transport, endpoint, site)),
                    now + REFRESH_INTERVAL,
                );
                self.controller.set_priority(priority);
                let narrow_capacity = find_narrow_capacity(self.link, transport);
                self.is_suspended = priority == Priority::SecondCopy && narrow_capacity.is_some();
                if let Some(bytes_per_second) = narrow_capacity {
                    self.controller.assume_capacity(now, bytes_per_second as f64);
                    statistics = self.get_statistics();
                }
                // A busy CPU alone can cause the short delay at which the other priorities yield.
                if statistics.is_congested && priority == Priority::Live {
                    endpoint.record_congestion(site);
                } else if statistics.has_standing_queue && priority == Priority::Live {
                    endpoint.record_level(site, CongestionLevel::Queue);
                }
                is_closing |= prefers_tcp(self.link, transport, endpoint, site);
            }
            if self.link.lane == Lane::Broadcast {
                self.manage_backlog(now, priority, &statistics);
            }
            let send_deadline = self.send_due_datagrams(now, &statistics)?;
            let is_yielding =
                statistics.is_narrow && priority != Priority::Live || priority == Priority::YieldingRepair;
            let stall_timeout =
                if is_yielding { YIELDING_STALL_TIMEOUT } else { STALL_TIMEOUT + 2 * statistics.round_trip };
            let stall_deadline = self.sender.get_silence_start().map(|start| start + stall_timeout);
            self.set_stalled(stall_deadline.is_some_and(|deadline| deadline <= now));
            if is_closing {
                let mut queue = path.queue.lock().unwrap();
                if queue.get_byte_count() == 0 {
                    queue.mode = Mode::Tcp;
                }
                if self.is_stalled
                    || self.link.lane == Lane::Repair
                    || (queue.mode == Mode::Tcp && self.sent_frames.is_empty())
                {
                    return Ok(());
                }
            }
            let deadline = send_deadline.into_iter().chain(stall_deadline.filter(|_| !self.is_stalled)).min();
            // A timer that expires too early is cheaper than one that is moved for every block.
            if let Some(deadline) =
                deadline.filter(|&deadline| timer.is_elapsed() || deadline < timer.deadline().into_std())
            {
                timer.as_mut().reset(deadline.into());
            }
            tokio::select! {
                biased;
                feedback = self.connection.read_datagram() => self.handle_feedback(&feedback?)?,
                () = path.wakeup.notified() => {}
                () = &mut timer, if deadline.is_some() => {}
                () = &mut shutdown, if !is_closing => is_closing = true,
            }
        }
    }

    fn get_statistics(&self) -> PathStatistics {
        let statistics = self.controller.get_statistics();
        // The other lanes keep their parity.
        PathStatistics { is_narrow: statistics.is_narrow && self.link.lane == Lane::Broadcast, ..statistics }
    }

    /// Returns when more datagrams can be due without a new frame.
    fn send_due_datagrams(&mut self, now: Instant, statistics: &PathStatistics) -> io::Result<Option<Instant>> {
        let max_bytes = self.connection.max_datagram_size().filter(|&byte_count| byte_count >= MIN_DATAGRAM_BYTES);
        let max_bytes =
            max_bytes.ok_or_else(|| build_error(format!("the peer takes no {MIN_DATAGRAM_BYTES}-byte datagram")))?;
        let buffer_bytes = (self.controller.window() as usize / 8).clamp(2 * max_bytes, SEND_BUFFER_BYTES);
        let suspended_rate = self.is_suspended.then(|| max_bytes as f64 / SUSPENDED_SEND_INTERVAL.as_secs_f64());
        let pacing_rate = suspended_rate.or(statistics.pacing_bytes_per_second);
        while self.connection.datagram_send_buffer_space() + buffer_bytes >= SEND_BUFFER_BYTES + max_bytes {
            if let Some(time) = self.pacer.get_deadline(now) {
                return Ok(Some(time));
            }
            if let Some(datagram) = self.sender.take_datagram(now, max_bytes, statistics) {
                self.pacer.record_datagram(now, datagram.len(), pacing_rate);
                match self.connection.send_datagram(datagram) {
                    // The MTU has just shrunk, and the datagram counts as lost.
                    Ok(()) | Err(SendDatagramError::TooLarge) => continue,
                    Err(error) => return Err(io::Error::other(error)),
                }
            }
            let frames = self.sender.has_room().then(|| self.link.quic.queue.lock().unwrap().take_block_frames());
            let Some(frames) = frames.filter(|frames| !frames.is_empty()) else {
                return Ok(self.sender.get_deadline());
            };
            for tag in frames.iter().filter_map(|frame| frame.trace_tag.as_ref()) {
                latchdb_trace::record_written(tag, self.link.destination.0);
            }
            self.sender.push_block(now, Frame::join_frames(&frames), max_bytes, statistics);
            self.sent_frames.push_back(frames);
            self.link.quic.has_sent.store(true, Ordering::Relaxed);
        }
        Ok(Some(now + BUFFER_POLL_INTERVAL))
    }

    fn handle_feedback(&mut self, feedback: &[u8]) -> io::Result<()> {
        let now = Instant::now();
        if !self.sender.handle_feedback(now, feedback) {
            return Err(build_error(format!("feedback of {} bytes is malformed", feedback.len())));
        }
        self.controller.record_feedback(now, self.sender.get_receiver_time());
        self.sent_frames.drain(..self.sent_frames.len() - self.sender.count_undelivered_blocks());
        self.transport.metrics.retransmitted_peer_blocks.inc_by(self.sender.take_retransmitted_block_count());
        Ok(())
    }

    fn set_stalled(&mut self, is_stalled: bool) {
        if std::mem::replace(&mut self.is_stalled, is_stalled) == is_stalled {
            return;
        }
        let mut queue = self.link.quic.queue.lock().unwrap();
        queue.mode = if is_stalled { Mode::Both } else { Mode::Quic };
        if is_stalled {
            for frame in self.sent_frames.iter().flatten().chain(queue.list_frames()) {
                if self.link.push_tcp_frames(std::slice::from_ref(frame)).is_none() {
                    self.transport.metrics.dropped_peer_messages[self.link.lane as usize].inc();
                }
            }
            self.link.wake_writer();
        }
    }
}
