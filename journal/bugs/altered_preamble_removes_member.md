# An altered preamble stopped a member for good

- **Found by** an independent tester (a model).
- **Symptom:** in a TLS cluster from which a replica had been removed, a proxy without any key replaced the source number in
  the cleartext preamble with that of the removed replica. Each dialer wrote the `removed` marker, and never started again.
- **Cause:** `accept_handshake` derived the verdict "removed" from the unauthenticated `Preamble::source`, and checked the
  certificate only for a source that was a member.
- **Fix:** the acceptor keeps the names of removed members. It sends that verdict only if the dialer's certificate has the
  removed name and its genesis hash matches, which also covers an altered cluster ID.
- **The other fields:** the dialer verifies the destination by its certificate, and each message carries its own wire version.
  An altered lane or connection index closes another connection of the same dialer, which a proxy can do anyway.
- **Cost:** none. The handshake has the same bytes. A replica of 0.2.0 still sends the unchecked verdict.
- **Tests:** `tests/faults/security/altered_preamble_removes_member.py`, and
  `reports_a_removal_only_to_the_authenticated_removed_member` in `crates/server/src/peer/tests.rs`.
