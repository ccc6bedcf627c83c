//! Routes the messages and the timers of state deltas.

use latchdb_command::{Frontier, ReplicaId};
use latchdb_replication::Micros;
use latchdb_store::Epoch;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::forecast::RepairForecast;
use crate::history::{EpochHistory, SavedHistory};
use crate::host::Host;
use crate::keepalive::KeepaliveSender;
use crate::message::{ChunkContent, DeltaMessage};
use crate::pacing::{RepairPacer, RepairShare, is_busy_origin};
use crate::receiver::{DeltaCounters, DeltaReceiver};
use crate::source::DeltaSource;
use crate::stripe::{Reply, StripeCache};

/// The three roles of a replica in state deltas.
pub struct DeltaExchange {
    receiver: DeltaReceiver,
    source: DeltaSource,
    stripes: StripeCache,
    forecast: RepairForecast,
    keepalives: KeepaliveSender,
    pacer: RepairPacer,
    /// Whether installation waits for eviction or for a scan, whose progress causes turns.
    is_install_waiting: bool,
}

impl DeltaExchange {
    pub fn new(now: Micros, history: SavedHistory, random: &mut ChaCha8Rng) -> DeltaExchange {
        DeltaExchange {
            receiver: DeltaReceiver::new(now, ChaCha8Rng::from_rng(random)),
            source: DeltaSource::new(EpochHistory::restore_samples(now, history), ChaCha8Rng::from_rng(random)),
            stripes: StripeCache::default(),
            forecast: RepairForecast::default(),
            keepalives: KeepaliveSender::default(),
            pacer: RepairPacer::default(),
            is_install_waiting: false,
        }
    }

    /// Returns the epochs with which to stamp a checkpoint, and what to pass to `new` after loading it.
    pub fn save_history(&self, now: Micros) -> (Vec<Epoch>, SavedHistory) {
        self.source.history.save_samples(now)
    }

    /// Returns an epoch from which on the changes of the store complete any state that has all of `full_frontier`.
    pub fn find_base_epoch(&self, full_frontier: &Frontier) -> Epoch {
        self.source.history.find_base(full_frontier, 0).0
    }

    pub fn get_counters(&self) -> DeltaCounters {
        self.receiver.get_counters()
    }

    pub fn is_receiving(&self) -> bool {
        self.receiver.is_active()
    }

    /// Whether no state delta is past the point at which it could be abandoned.
    pub fn can_suspend(&self) -> bool {
        self.receiver.can_suspend()
    }

    /// A suspension pauses every region, abandons the state deltas that are being received, and begins no other. It requires
    /// `can_suspend`.
    pub fn set_suspended(&mut self, host: &mut impl Host, is_suspended: bool) {
        self.receiver.set_suspended(host, is_suspended);
    }

    /// Whether a download, an installation or a scan for another region needs all of this replica's spare time.
    pub fn has_priority(&self, now: Micros) -> bool {
        self.receiver.has_offer() || self.has_urgent_scan(now)
    }

    pub fn is_idle(&self) -> bool {
        !self.is_receiving() && !self.source.snapshot_shards.is_scanning()
    }

    /// Whether a scan needs most of this replica's time.
    pub fn has_urgent_scan(&self, now: Micros) -> bool {
        self.source.snapshot_shards.has_urgent_scan(now)
    }

    pub fn get_expected_repair_bytes(&self) -> u64 {
        self.forecast.expected_bytes
    }

    pub fn handle_message(&mut self, host: &mut impl Host, sender: ReplicaId, message: DeltaMessage) {
        match message {
            _ if !message.is_valid(host.get_membership()) => {
                tracing::warn!("dropped an invalid state delta message")
            }
            DeltaMessage::Request(request) => self.source.handle_request(host, sender, request),
            DeltaMessage::RequestWithForgottenStreams { mut request, forgotten_sets } => {
                let mut forgotten = host.get_table().get_full_frontier();
                forgotten.retain(|stream, _| forgotten_sets.iter().any(|set| set.contains(stream)));
                request.frontier.join(&forgotten);
                self.source.handle_request(host, sender, request)
            }
            DeltaMessage::Delegate { requester, request } => {
                self.source.accept_request(host, requester, sender, request)
            }
            DeltaMessage::Offer { addressee, offer, .. }
                if (offer.id.source == sender || host.is_local(sender))
                    && offer
                        .list_sources()
                        .all(|source| source != host.get_id() && host.get_replicator().may_copy_from(source)) =>
            {
                self.receiver.handle_offer(host, addressee, *offer)
            }
            DeltaMessage::Assign(assignment) => self.source.snapshot_shards.handle_assignment(host, assignment),
            // The sender may be a delegate, to which this replica has no connection for its requests.
            DeltaMessage::Keepalive { is_bulk: true } => {
                host.send_message(sender, DeltaMessage::Keepalive { is_bulk: false })
            }
            DeltaMessage::Offer { .. } | DeltaMessage::Keepalive { .. } => {}
            DeltaMessage::Decline { addressee } => self.receiver.handle_decline(host, addressee),
            DeltaMessage::RequestChunks { id, indexes } if id.source == host.get_id() => {
                self.source.snapshot_shards.handle_chunk_request(host, sender, id, indexes)
            }
            DeltaMessage::RequestChunks { id, indexes } => {
                let replies = self.stripes.request_chunks(host, sender, id, indexes);
                self.deliver_messages(host, replies);
            }
            DeltaMessage::Chunk { id, index, content } if host.is_local(sender) => {
                self.receiver.handle_chunk(host, sender, id, index, content)
            }
            DeltaMessage::Chunk { id, index, content } => {
                let replies = self.stripes.handle_chunk(host.get_time(), id, index, content);
                self.deliver_messages(host, replies);
            }
            DeltaMessage::StripeComplete { id, chunk_count } => {
                self.receiver.handle_chunk(host, sender, id, chunk_count, ChunkContent::End { chunk_count })
            }
        }
    }

    /// Sends each message, and handles it here if this replica is among its destinations.
    fn deliver_messages(&mut self, host: &mut impl Host, messages: Vec<Reply>) {
        for (mut destinations, message) in messages {
            let own_id = host.get_id();
            if destinations.extract_if(.., |destination| *destination == own_id).count() > 0 {
                self.handle_message(host, own_id, message.clone());
            }
            host.multicast_message(destinations, message);
        }
    }

    pub fn run_timers(&mut self, host: &mut impl Host) {
        self.receiver.run_timers(host);
        self.source.run_timers(host);
        self.stripes.expire_chunks(host);
        self.forecast.run_timers(host);
        self.keepalives.run_timers(host);
    }

    pub fn run_turn(&mut self, host: &mut impl Host) {
        // A scan for one replica of this region paces itself.
        let is_paced = is_busy_origin(host) && self.has_priority(host.get_time());
        let share = self.pacer.take_share(host.get_time(), is_paced);
        self.source.run_turn(host, share);
        self.receiver.advance_overflows(host);
        let is_scanning = self.has_urgent_scan(host.get_time());
        let requests = self.receiver.plan_requests(host, is_scanning).into_iter();
        let messages =
            requests.map(|((supplier, id), indexes)| (vec![supplier], DeltaMessage::RequestChunks { id, indexes }));
        self.deliver_messages(host, messages.collect());
        host.defer_eviction(self.has_priority(host.get_time()));
        self.is_install_waiting = is_scanning || host.get_store().is_eviction_behind();
        if !self.is_install_waiting && share != RepairShare::Nothing && self.receiver.install_chunks(host) {
            // A peer that has installed the same snapshot must not be sent its keys again.
            self.source.history.take_sample(host);
        }
        // An installation that has taken the last chunks in memory causes no turn until a read ends.
        self.receiver.advance_overflows(host);
    }

    pub fn get_deadline(&self) -> Option<Micros> {
        let is_install_due = self.receiver.has_installable_chunks() && !self.is_install_waiting;
        let deadline = if is_install_due { Some(0) } else { self.source.snapshot_shards.get_deadline() };
        deadline.map(|deadline| self.pacer.delay_deadline(deadline))
    }
}
