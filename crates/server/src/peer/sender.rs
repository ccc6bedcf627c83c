//! The producers' end of the outbound queues. The engine has one, and so has each connection that passes frames on.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use latchdb_command::ReplicaId;
use latchdb_command::admin::{MemberDefinition, Status};
use latchdb_dialer::Dialer;
use latchdb_replica::{Lane, MAX_MESSAGE_BYTES};
use tokio::runtime::Handle;
use tokio::task::AbortHandle;

use super::frame::Frame;
use super::outbound::{Link, run_writer};
use super::{LANES, ROTATION_LENGTH, Transport};

/// Under BBR, broadcast to another region moves to its next connection after this long.
///
/// A BBR connection that has been busy for 10 s sends only four packets for 200 ms and a round trip, to measure the latter.
/// One that has rested for 10 s measures it on resuming. See `journal/frame-path.md`.
const ROTATION_PERIOD: Duration = Duration::from_millis(5_300);

pub(super) struct PeerLinks {
    dialer: Arc<Dialer>,
    /// By lane and connection index. Each starts with its first message.
    pub writers: [[Option<Writer>; ROTATION_LENGTH]; LANES.len()],
}

pub(crate) struct PeerSender {
    transport: Arc<Transport>,
    runtime: Handle,
    /// The links whose queues have become non-empty since `wake_writers`.
    links_to_wake: Vec<Arc<Link>>,
}

pub(super) struct Writer {
    pub link: Arc<Link>,
    task: AbortHandle,
}

impl Drop for Writer {
    fn drop(&mut self) {
        self.task.abort();
    }
}

impl PeerSender {
    pub fn new(transport: Arc<Transport>, runtime: Handle) -> PeerSender {
        PeerSender { transport, runtime, links_to_wake: Vec::new() }
    }

    /// Closes the connections to and from removed members, and those to a member's previous address. `definitions`
    /// also has the removed members.
    pub fn set_members(&mut self, members: Vec<Option<MemberDefinition>>, definitions: &[MemberDefinition]) {
        let mut links = self.transport.links.lock().unwrap();
        links.resize_with(members.len(), Default::default);
        for (peer, member) in links.iter_mut().zip(&members) {
            let address = member.as_ref().map(|member| member.peer_address.as_str());
            if peer.as_ref().map(|peer| peer.dialer.get_address()) != address {
                *peer = address.map(|address| {
                    let dialer = Arc::new(Dialer::new(address, self.transport.resolver.clone()));
                    // The first message to this peer may be due during a DNS outage.
                    dialer.start_lookup();
                    PeerLinks { dialer, writers: Default::default() }
                });
            }
        }
        let names = definitions[..members.len()].iter().map(|member| member.name.clone()).collect();
        self.transport.members.send_replace(members);
        *self.transport.member_names.lock().unwrap() = names;
    }

    /// `version` is the result of `Replica::get_empty_catalog_version`.
    pub fn set_empty_catalog_version(&self, version: Option<u32>) {
        *self.transport.empty_catalog_version.lock().unwrap() = version;
    }

    pub fn complete_status(&self, status: &mut Status) {
        self.transport.complete_status(status);
    }

    /// Never blocks. The message may stay queued until `wake_writers`.
    pub fn queue_message(&mut self, destinations: &[ReplicaId], lane: Lane, message: Bytes) {
        if message.len() > MAX_MESSAGE_BYTES {
            // Probes would be dropped while the fragments fill the queue of the control lane.
            return self.queue_frames(destinations, Lane::Repair, &Frame::split_message(&message));
        }
        self.queue_frames(destinations, lane, &[Frame::new(message)]);
    }

    fn queue_frames(&mut self, destinations: &[ReplicaId], lane: Lane, frames: &[Frame]) {
        let transport = self.transport.clone();
        let (mut links, members) = (transport.links.lock().unwrap(), transport.members.borrow());
        let find_member = |id: ReplicaId| members.get(usize::from(id.0))?.as_ref();
        for &destination in destinations {
            let Some(member) = find_member(destination) else { continue };
            let Some(PeerLinks { dialer, writers }) = &mut links[usize::from(destination.0)] else { continue };
            let mut get_link = |lane: Lane, index: usize| {
                let start_writer = || {
                    self.start_writer(Link::new(destination, member.name.clone(), dialer.clone(), lane, index as u8))
                };
                writers[lane as usize][index].get_or_insert_with(start_writer).link.clone()
            };
            let is_remote = || find_member(transport.local_id).is_some_and(|local| local.region != member.region);
            if lane != Lane::Broadcast || !is_remote() {
                let link = get_link(lane, 0);
                self.push_frames(link, frames);
                continue;
            }
            let (first_link, control_link) = (get_link(lane, 0), get_link(Lane::Control, 0));
            if first_link.quic.is_active() {
                self.push_frames(first_link, frames);
                continue;
            }
            let expects_quic = control_link.quic.is_active();
            let uses_bbr = !expects_quic && transport.uses_bbr.load(Ordering::Relaxed);
            let link = get_link(lane, get_rotation_index(transport.started_at.elapsed(), uses_bbr));
            if expects_quic || !link.is_connected() {
                // Probes keep the control lane open, while dialing takes round trips. One duplicate starts the dialing.
                self.push_frames(control_link, frames);
                if link.has_frames() || link.is_connected() {
                    continue;
                }
            }
            self.push_frames(link, frames);
        }
    }

    fn start_writer(&self, link: Link) -> Writer {
        let link = Arc::new(link);
        let task = self.transport.writers.spawn_on(run_writer(link.clone(), self.transport.clone()), &self.runtime);
        Writer { link, task: task.abort_handle() }
    }

    fn push_frames(&mut self, link: Arc<Link>, frames: &[Frame]) {
        match link.push_frames(frames) {
            Some(true) => self.links_to_wake.push(link),
            Some(false) => {}
            None => _ = self.transport.metrics.dropped_peer_messages[link.lane as usize].inc(),
        }
    }

    /// The writers run in the order of their first messages.
    pub fn wake_writers(&mut self) {
        // A worker of the runtime first runs the task that it has woken last.
        if self.links_to_wake.len() > 1 && Handle::try_current().is_ok() {
            self.links_to_wake.rotate_left(1);
        }
        for link in self.links_to_wake.drain(..) {
            link.wake_writer();
        }
    }
}

/// Other algorithms restart slow start on a connection that has been idle, so they keep the first connection.
fn get_rotation_index(uptime: Duration, uses_bbr: bool) -> usize {
    if !uses_bbr {
        return 0;
    }
    (uptime.as_millis() / ROTATION_PERIOD.as_millis()) as usize % ROTATION_LENGTH
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn connections_rotate_only_under_bbr() {
        let list_indexes = |uses_bbr| [0, 1, 2, 3].map(|period| get_rotation_index(ROTATION_PERIOD * period, uses_bbr));
        assert_eq!(list_indexes(true), [0, 1, 2, 0]);
        assert_eq!(list_indexes(false), [0; 4]);
    }
}
