//! The producers' end of the outbound queues. The engine has one, and so has each connection that passes frames on.

use std::sync::Arc;

use bytes::Bytes;
use latchdb_command::ReplicaId;
use latchdb_command::admin::MemberDefinition;
use latchdb_replica::{Lane, MAX_MESSAGE_BYTES};
use tokio::runtime::Handle;
use tokio::task::AbortHandle;

use super::Transport;
use super::frame::Frame;
use super::outbound::{Link, run_writer};

pub(crate) struct PeerSender {
    transport: Arc<Transport>,
    runtime: Handle,
    /// The links whose queues have become non-empty since `wake_writers`.
    links_to_wake: Vec<Arc<Link>>,
}

pub(super) struct Writer {
    link: Arc<Link>,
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

    /// Closes the connections to and from removed members, and those to a member's previous address.
    pub fn set_members(&mut self, members: Vec<Option<MemberDefinition>>) {
        let mut links = self.transport.links.lock().unwrap();
        links.resize_with(members.len(), Default::default);
        for (writers, member) in links.iter_mut().zip(&members) {
            for writer in writers {
                writer.take_if(|writer| Some(&writer.link.member) != member.as_ref());
            }
        }
        self.transport.members.send_replace(members);
    }

    /// Never blocks. The message may stay queued until `wake_writers`.
    pub fn queue_message(&mut self, destinations: &[ReplicaId], lane: Lane, message: Bytes) {
        let byte_count = message.len();
        let Some(frame) = Frame::new(message) else {
            tracing::error!(byte_count, ?lane, "dropped a peer message of more than {MAX_MESSAGE_BYTES} bytes");
            self.transport.metrics.dropped_peer_messages[lane as usize].inc_by(destinations.len() as u64);
            return;
        };
        let mut links = self.transport.links.lock().unwrap();
        for &destination in destinations {
            let Some(writers) = links.get_mut(usize::from(destination.0)) else { continue };
            let writer = match &mut writers[lane as usize] {
                Some(writer) => writer,
                slot @ None => {
                    let Some(member) = self.transport.get_member(destination) else { continue };
                    let link = Arc::new(Link::new(destination, member, lane));
                    let task = run_writer(link.clone(), self.transport.clone());
                    slot.insert(Writer {
                        link,
                        task: self.transport.writers.spawn_on(task, &self.runtime).abort_handle(),
                    })
                }
            };
            match writer.link.push_frame(&frame) {
                Some(1) => self.links_to_wake.push(writer.link.clone()),
                Some(_) => {}
                None => {
                    self.transport.metrics.dropped_peer_messages[lane as usize].inc();
                }
            }
        }
    }

    pub fn wake_writers(&mut self) {
        for link in self.links_to_wake.drain(..) {
            link.wake_writer();
        }
    }
}
