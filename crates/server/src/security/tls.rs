//! TLS configurations for peer and client connections.

/// Returns the DNS name by which a certificate identifies `replica_name` to its peers. It is never resolved.
pub(crate) fn format_peer_name(replica_name: &str) -> String {
    format!("{replica_name}.replica.latchdb.internal")
}
