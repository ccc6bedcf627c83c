# An export during a move is partial

**Found by** an independent tester (a model).

**Symptom.** An export of the destination of a running move succeeded with a third of the rows. An export of all keyspaces had the
copied keys twice, and one of a retired keyspace succeeded without a row.

**Cause.** `write_rows` visited every keyspace, also one that is still receiving keys.

**Fix.** An export skips such a destination, and fails if `--keyspace` names it or a retired keyspace.

**Tests.** `import/export_during_move_is_partial`.
