//! Lets `quinn` use a `CongestionControl`, which its connection's owner reads too.

use std::any::Any;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use latchdb_datagram::{CongestionControl, PathStatistics, Priority};
use quinn::congestion::{Controller, ControllerFactory};
use quinn_proto::RttEstimator;

/// Several seconds of feedback at its highest rate.
const FEEDBACK_WINDOW_BYTES: u64 = 256 << 10;

/// Clones share their state. It serves one connection.
#[derive(Clone)]
pub(super) struct SharedController {
    control: Arc<Mutex<CongestionControl>>,
    /// Only `quinn` updates it, in its own clone.
    mtu: u16,
}

impl SharedController {
    pub fn new(control: CongestionControl) -> SharedController {
        SharedController { control: Arc::new(Mutex::new(control)), mtu: 0 }
    }

    pub fn set_priority(&self, priority: Priority) {
        self.control.lock().unwrap().set_priority(priority);
    }

    pub fn assume_capacity(&self, now: Instant, bytes_per_second: f64) {
        self.control.lock().unwrap().assume_capacity(now, bytes_per_second);
    }

    pub fn record_feedback(&self, now: Instant, receiver_time: Duration) {
        self.control.lock().unwrap().record_feedback(now, receiver_time);
    }

    pub fn get_statistics(&self) -> PathStatistics {
        self.control.lock().unwrap().get_statistics()
    }
}

impl Controller for SharedController {
    fn on_ack(&mut self, _: Instant, sent_at: Instant, byte_count: u64, _: bool, _: &RttEstimator) {
        // `quinn` reads its clock before the socket. One preemption between the two would lower the base round trip for good.
        self.control.lock().unwrap().record_acknowledgement(Instant::now(), sent_at, byte_count);
    }

    fn on_congestion_event(&mut self, _: Instant, sent_at: Instant, _: bool, lost_bytes: u64) {
        self.control.lock().unwrap().record_loss(Instant::now(), sent_at, lost_bytes);
    }

    fn on_mtu_update(&mut self, mtu: u16) {
        self.mtu = mtu;
    }

    fn window(&self) -> u64 {
        // `quinn` sends nothing unless a whole packet fits.
        self.control.lock().unwrap().get_window_bytes().max(2 * u64::from(self.mtu))
    }

    fn initial_window(&self) -> u64 {
        self.window()
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(self.clone())
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}

impl ControllerFactory for SharedController {
    fn build(self: Arc<Self>, _: Instant, _: u16) -> Box<dyn Controller> {
        self.clone_box()
    }
}

/// The controller of an acceptor, which sends only feedback.
#[derive(Clone)]
pub(super) struct FixedWindow;

impl Controller for FixedWindow {
    fn on_congestion_event(&mut self, _: Instant, _: Instant, _: bool, _: u64) {}

    fn on_mtu_update(&mut self, _: u16) {}

    fn window(&self) -> u64 {
        FEEDBACK_WINDOW_BYTES
    }

    fn initial_window(&self) -> u64 {
        FEEDBACK_WINDOW_BYTES
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(FixedWindow)
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}

impl ControllerFactory for FixedWindow {
    fn build(self: Arc<Self>, _: Instant, _: u16) -> Box<dyn Controller> {
        self.clone_box()
    }
}
