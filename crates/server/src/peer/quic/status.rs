//! What an operator sees of the links to other sites.

use std::sync::Arc;
use std::time::Instant;

use latchdb_command::admin::{LinkStatus, LinkTransport, Status};

use super::get_site;
use super::queue::Mode;
use crate::metrics::LANE_NAMES;
use crate::peer::Transport;
use crate::peer::outbound::Link;

const ALARM_KIND: &str = "udp_blocked";

impl Transport {
    /// Returns the first connection of each lane to each member of another site, with that site.
    fn list_wide_area_links(&self) -> Vec<(String, Arc<Link>)> {
        let (links, members) = (self.links.lock().unwrap(), self.members.borrow());
        let local_site = members.get(usize::from(self.local_id.0)).and_then(Option::as_ref).map(get_site);
        let peers = links
            .iter()
            .zip(members.iter())
            .filter_map(|(links, member)| Some((links.as_ref()?, get_site(member.as_ref()?))));
        let writers = peers.filter(|&(_, site)| Some(site) != local_site).flat_map(|(links, site)| {
            links.writers.iter().filter_map(move |writers| Some((site, writers[0].as_ref()?)))
        });
        writers.map(|(site, writer)| (site.to_owned(), writer.link.clone())).collect()
    }

    /// Adds the open links to other sites, the detours, and the alarm for blocked UDP.
    pub fn complete_status(&self, status: &mut Status) {
        let mut links = self.list_wide_area_links();
        links.retain(|(_, link)| link.is_connected());
        status.links = links.iter().map(|(site, link)| describe_link(site, link)).collect();
        let find_site = |id| Some(get_site(&self.get_member(id)?).to_owned());
        let detours =
            self.engine.get_frame_router().get_router().list_detours(self.engine.convert_instant(Instant::now()));
        status.detours =
            detours.into_iter().filter_map(|[target, via]| find_site(target).zip(find_site(via))).collect();

        let failure = links.iter().find_map(|(_, link)| Some((link, link.quic.failure.lock().unwrap().clone()?)));
        let mut alarms = self.alarms.lock().unwrap();
        match failure {
            Some((link, error)) => alarms.raise_alarm(
                ALARM_KIND,
                format!(
                    "UDP to replica {} at {} fails ({error}), so messages between regions use TCP, which packet loss slows: \
                     open the peer port for UDP",
                    link.peer_name,
                    link.dialer.get_address()
                ),
            ),
            None => alarms.clear_alarm(ALARM_KIND),
        }
        status.alarms.extend(alarms.list_descriptions());
    }
}

fn describe_link(site: &str, link: &Link) -> LinkStatus {
    let is_answering = link.quic.queue.lock().unwrap().mode == Mode::Quic;
    let statistics =
        link.quic.controller.borrow().as_ref().filter(|_| is_answering).map(|controller| controller.get_statistics());
    LinkStatus {
        peer: link.peer_name.clone(),
        peer_region: site.to_owned(),
        lane: LANE_NAMES[link.lane as usize].to_owned(),
        transport: if is_answering { LinkTransport::Quic } else { LinkTransport::Tcp },
        round_trip_ms: statistics.map(|path| path.round_trip.as_micros() as f64 / 1e3),
        queue_delay_ms: statistics.map(|path| path.queue_delay.as_micros() as f64 / 1e3),
        loss_percent: statistics.map(|path| (path.loss_fraction * 1e4).round() / 1e2),
        capacity_bytes_per_s: statistics.and_then(|path| Some(path.capacity_bytes_per_second? as u64)),
    }
}
