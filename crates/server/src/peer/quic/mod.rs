//! Messages between sites as QUIC datagrams with parity, so that a lost packet delays nothing.
//!
//! Each QUIC connection belongs to one TCP connection, and ends with it. The TCP handshake has checked the dialer's
//! membership. The acceptor then offers a ticket, with which the dialer opens the QUIC connection to the same port number, and
//! both prove their certificates again. A packet without an unused ticket is ignored. A release that knows no QUIC neither
//! makes nor gets an offer.
//!
//! TCP carries the messages until the QUIC connection is open, and whenever it does not answer. Repair stays there as long as
//! that is faster and harms nothing: under BBR, on a path without congestion.

mod controller;
mod endpoint;
mod inbound;
mod outbound;
mod queue;
mod site_congestion;
mod status;

use std::time::Duration;

use latchdb_command::SPANNING_REGION_NAME;
use latchdb_command::admin::MemberDefinition;

pub(super) use endpoint::QuicEndpoint;
pub(super) use inbound::serve_datagrams;
pub(super) use outbound::{QuicPath, send_datagrams};

use super::Transport;
use super::handshake::Preamble;

/// The first wire version whose releases understand an offer. It need not be active.
const OFFER_WIRE_VERSION: u16 = 8;
/// An unused ticket is replaced after this long.
const OFFER_INTERVAL: Duration = Duration::from_secs(4);

/// A random value that admits one QUIC connection, as its first destination connection ID.
pub(super) type Ticket = [u8; 16];

/// Returns the geographic region of `member`.
pub(super) fn get_site(member: &MemberDefinition) -> &str {
    if member.region == SPANNING_REGION_NAME { &member.failure_group } else { &member.region }
}

/// Whether the acceptor of a connection makes offers.
pub(super) fn is_offer_due(transport: &Transport, preamble: &Preamble) -> bool {
    let members = transport.get_member(preamble.source).zip(transport.get_member(transport.local_id));
    transport.quic.is_some()
        && preamble.wire_versions.newest.min(transport.wire_versions.newest) >= OFFER_WIRE_VERSION
        && preamble.requests_acknowledgements
        && preamble.connection_index == 0
        && members.is_some_and(|(source, local)| get_site(&source) != get_site(&local))
}
