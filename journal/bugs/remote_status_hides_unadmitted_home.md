# Other regions do not report a home region that is not admitted (open)

- **Found** as the limit of [an earlier fix](status_hides_refused_rounds.md).
- **Symptom:** every `FILL` at us-1 for a keyspace whose home is eu gets `not_admitted`, while us-1 is ready and lists no refusing keyspace.
- **Cause:** `list_refusing_keyspaces` asks only whether an ordinary home region is reachable. No fix has been attempted.
- **Test:** the script of this name, which is expected to fail.
